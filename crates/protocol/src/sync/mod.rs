//! Getting what this member has missed: single blocks and bundles, or whole runs of batches.

mod catch_up;
mod fetcher;
mod joining;
mod requests;

pub use fetcher::{Fetcher, serve_blocks, serve_contents};
pub use joining::{Joining, on_report_request, serve_batches, serve_report};
