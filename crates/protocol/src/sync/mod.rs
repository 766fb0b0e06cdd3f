//! Getting what this member has missed: single blocks and bundles, or whole runs of batches.

mod aside;
mod catch_up;
mod declines;
mod fetcher;
mod held_starts;
mod joining;
mod log_rate;
mod lost_quorum;
mod requests;
mod route;

pub use aside::Aside;
pub use fetcher::{Fetcher, serve_blocks, serve_contents};
pub use held_starts::HeldStarts;
pub use joining::{Joining, serve_batches, serve_report};
pub use log_rate::LogRate;
pub use lost_quorum::LostQuorum;
