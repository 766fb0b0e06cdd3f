//! One member's process: peers, disk, client API, posting.

mod background;
mod config;
mod driver;
mod engine;
pub mod gateway;
mod input;
mod keys;
mod ledger_reads;
mod links;
mod metrics;
mod pruning;
mod reload;
mod repair;
mod run;
mod serving;
mod stages;
mod status;
mod witnessing;
mod workers;

pub use config::{Clients, Config, ConfigError, Limits, TlsFiles};
pub use engine::Engine;
pub use keys::Keys;
pub use larkspur_store::key_file::KeysError;
pub use links::tls_endpoints;
pub use reload::ReloadError;
pub use run::{FIRST_START, RunError, init_data, run, run_with};
pub use stages::STAGES;
pub use status::Status;
