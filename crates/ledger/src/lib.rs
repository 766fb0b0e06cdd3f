//! What Larkspur needs from a base ledger, and the stand-in service.
//!
//! `docs/spec/ledger.md` numbers the rules (G1 to G25) that the code cites. [`LedgerState`] applies
//! them, and [`Service`] adds storage and networking. Members use only
//! [`BaseLedger`], [`poster`], [`refetch`] and [`witness`].

mod archive;
mod base_ledger;
mod disk;
mod excerpt;
mod key;
mod posted_height;
pub mod poster;
pub mod refetch;
mod rejection;
mod replace_file;
mod service;
mod state;
pub mod witness;

pub use archive::{Archive, MemoryArchive};
pub use base_ledger::{BaseLedger, MAX_POST_BATCHES, Posted, Status};
pub use disk::{Directories, DiskError, LastStart, create_directories};
pub use key::{generate_key, load_key, load_seed};
pub use larkspur_store::key_file::KeysError;
pub use rejection::Rejection;
use replace_file::replace_file;
pub use service::{Config, SEEN_RECEIPT_HEADER, SEEN_ROUND_HEADER, Service, ServiceError};
pub use state::{Accepted, Forced, LedgerState};
