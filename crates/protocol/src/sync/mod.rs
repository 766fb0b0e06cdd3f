//! Getting what this member has missed: single blocks and bundles, or whole runs of batches.

mod bundle_requests;
mod catch_up;
mod fetcher;
mod joining;

pub use fetcher::{Fetcher, serve_blocks, serve_contents};
pub use joining::{Joining, serve_batches, serve_report};
