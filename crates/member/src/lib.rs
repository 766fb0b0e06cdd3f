//! One member's process: peers, disk, client API, posting.

mod background;
mod config;
mod driver;
pub mod gateway;
mod keys;
mod links;
mod metrics;
mod run;
mod skew;
mod status;

pub use config::{Config, ConfigError, Limits, TlsFiles};
pub use keys::{Keys, KeysError};
pub use run::{RunError, init_data, run};
pub use status::Status;
