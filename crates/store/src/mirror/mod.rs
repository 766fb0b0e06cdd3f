//! The second copy of the log, on another disk.
//!
//! The writer gives both directories the same frames (W19), so they differ only after a crash,
//! damage, or a change of disk. Nothing here decides what the log holds. A read takes whichever copy
//! passes its checksum, so the store is right before, during and after a resync (W20).

mod import;
mod mend;
mod resync;
pub mod unreadable;

pub use import::OldMirror;
pub use mend::mend_file;
pub use resync::{Resync, check_room, ends_alike};
