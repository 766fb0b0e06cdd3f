//! Submitting transactions.
//!
//! A `session` is one stream to one member, and verifies all that the member says on it. The
//! `router` decides where each transaction goes and when it has ended; it keeps a `link` for each
//! member. Those two do no I/O and read no clock. The `driver` is the task that joins them to the
//! sessions.

mod driver;
mod link;
mod pending;
mod router;
mod session;
mod stream;
mod submission;
mod submitter;

pub(crate) use self::driver::Driver;
pub use self::{
    stream::Stream,
    submission::{Answer, Outcome, Route, Submission},
    submitter::{Answers, Submitter},
};
