//! The Rust SDK. It trusts the committee file and nothing else: whatever it returns, it has
//! verified, and a member that lies or falls silent costs only time.

mod certificates;
mod client;
mod submit;

pub use certificates::Certificates;
pub use client::{Client, Options};
pub use larkspur_api::{ChannelError, Code, Refusal, Retry};
pub use submit::{Answer, Answers, Outcome, Route, Submission, Submitter};
