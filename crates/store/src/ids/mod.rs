//! The index of the ids that have a position. They stay in a memtable until they expire, and are
//! then flushed to sorted files called runs. All of it is derived from the log.

mod flushed;
mod index;
mod memtable;
mod run;
mod searchable;
mod unrestored;
mod watermark;

pub(crate) use flushed::Flushed;
pub use index::Ids;
pub(crate) use watermark::{BUCKET_MS, Watermark};
