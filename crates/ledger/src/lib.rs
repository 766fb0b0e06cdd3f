//! What Larkspur needs from a base ledger, and the stand-in service.

mod archive;
mod book;
mod rejection;

pub use archive::{Archive, MemoryArchive};
pub use book::{Accepted, Book, Forced};
pub use rejection::Rejection;
