//! The durable log and its indexes. Every call may block on the disk, unless it says otherwise.
//!
//! The log is a row of files, and a file is a row of frames. One [`Writer::commit`] is one frame
//! and one sync. `docs/spec/storage.md` gives the layouts, and numbers the rules (W1 to W9) that
//! the code cites. To audit what survives a crash, read `frame.rs`, `writer.rs` and `open.rs`.

mod catalog;
mod directory;
mod error;
mod frame;
mod ids;
pub mod key_file;
mod log_file;
mod manifest;
mod open;
mod reader;
mod record;
mod tail;
mod upkeep;
mod writer;

use larkspur_proof::MemberId;
use larkspur_protocol::Recovered;

pub use error::{Damage, Error, OpenError};
pub use ids::Ids;
pub use reader::Reader;
pub use writer::Writer;

/// An open data directory. It stays locked until the writer and every reader and `Ids` are dropped.
pub struct Store {
    /// Appends to the log.
    pub writer: Writer,
    /// Serves the certified batches.
    pub reader: Reader,
    /// Knows the ids that have a position.
    pub ids: Ids,
    /// What the disk held.
    pub recovered: Recovered,
}

/// Who opens a store, and sizes, which may change from one start to the next.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// The first member to open a store owns it. Another's keys would sign under the wrong promises.
    pub owner: Option<MemberId>,
    /// A log file takes no more frames once it is this long. The log is pruned by whole files.
    pub file_bytes: u64,
    /// Expired ids move from memory to a file once there are this many.
    pub run_ids: usize,
}

impl Default for Options {
    fn default() -> Self {
        Self { owner: None, file_bytes: 32 << 20, run_ids: 1 << 18 }
    }
}
