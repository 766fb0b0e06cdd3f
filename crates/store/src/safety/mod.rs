//! The safety state: what a member has signed, and so must never forget. It lives in two files of
//! its own, so that no damage to the log can cost it (W2).

mod found;
mod slots;
mod writer;

pub(crate) use found::{Found, SafetyFiles};
pub(crate) use slots::{Contents, LogPosition};
pub use writer::SafetyWriter;
