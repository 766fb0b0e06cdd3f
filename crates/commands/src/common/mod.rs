//! What all commands share: how they find or describe a committee, print, log and fail.

mod committee;
mod ethereum;
mod failure;
mod logs;
mod output;
mod parameters;
mod patience;
mod serving;
mod signer;
mod time;

pub use committee::{CommitteeArg, TrustArgs};
pub use ethereum::{AccountArgs, NAME_A_NODE, NodeArg, for_client, open_node};
pub use failure::{Advise, Exit, Failure, Result};
pub use logs::{LogFormat, Stderr};
pub use output::Output;
pub use parameters::ParameterArgs;
pub use patience::{once_caught_up, while_busy};
pub use serving::{
    affordable_connections, bind, on_hangup, reload_tls_on_hangup, reserve_descriptors,
    stop_signal, survive_hangups,
};
pub use signer::{SignerArgs, exit_without_signer};
pub use time::{format_time, parse_time};
