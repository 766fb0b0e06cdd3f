//! Serves the certified log to readers: look-ups, feeds and the explorer. Members and followers
//! both use it, so a reader gets the same API from either.
//!
//! [`log`] holds what has been published. [`grpc`] and [`http`] are the two forms of the API.
//! [`ledger`] does the same for the settled log.

mod elsewhere;
mod encoding;
mod explorer;
mod feed;
pub mod forensics;
pub mod grpc;
mod host;
pub mod http;
pub mod json;
pub mod ledger;
pub mod log;
pub mod lookup;
pub mod parts;

pub use host::Host;
