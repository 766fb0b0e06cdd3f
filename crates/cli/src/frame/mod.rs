//! What all commands share: how they find the committee, print, log and fail.

mod committee;
mod failure;
mod output;

pub use committee::CommitteeArg;
pub use failure::{Advise, Exit, Failure, Result};
pub use output::{LogFormat, Output};
