//! One member's process: peers, disk, client API, posting.

mod config;
pub mod gateway;
mod keys;
mod status;

pub use config::{Config, ConfigError, Limits, TlsFiles};
pub use keys::{Keys, KeysError};
pub use status::Status;
