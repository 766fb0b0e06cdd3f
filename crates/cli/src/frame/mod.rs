//! What all commands share: how they find the committee, print, log and fail.

mod committee;
mod failure;
mod output;
mod serving;

pub use committee::CommitteeArg;
pub use failure::{Advise, Exit, Failure, Result};
pub use output::{LogFormat, Output};
pub use serving::{bind, reserve_descriptors, stop_signal};
