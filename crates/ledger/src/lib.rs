//! What Larkspur needs from a base ledger, and the stand-in service.

mod archive;
mod base_ledger;
mod book;
mod key;
pub mod poster;
mod rejection;

pub use archive::{Archive, MemoryArchive};
pub use base_ledger::{BaseLedger, MAX_POST_BATCHES, Posted, Status};
pub use book::{Accepted, Book, Forced};
pub use key::{KeyError, generate_key, load_key};
pub use rejection::Rejection;
