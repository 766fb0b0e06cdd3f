//! The certified log and the ledger's rounds, in a directory or an S3 bucket.
//!
//! `docs/spec/archive.md` specifies the objects (`layout.rs`), and numbers the rules that the code
//! cites. A follower writes them (`write.rs`). Readers trust none of them (`read.rs`, `verify.rs`).
//!
//! Every call here makes one attempt and can be repeated. The caller decides when to try again.

mod archives;
mod covered;
mod custody;
mod error;
#[cfg(feature = "fixtures")]
pub mod fixtures;
mod layout;
mod location;
mod presence;
mod pruning;
mod read;
mod remnants;
mod verify;
mod write;

use std::{
    path::Path,
    sync::{Arc, atomic::AtomicU64},
};

use larkspur_proof::{CertifiedHeader, Committee, Committees, NetworkId};
use object_store::ObjectStore;
use parking_lot::RwLock;

pub use archives::Archives;
pub use custody::Custody;
pub use error::{Error, Fault};
pub use layout::{Chunk, Head, Object, SettlingRound};
pub use location::{Access, Location, LocationError};
pub use presence::mark;
pub use pruning::{Checks, Keeper, PruningGate, Retention, Unneeded};
pub use verify::Report;
pub use write::EncodedChunk;

/// One network's archive.
#[derive(Clone, Debug)]
pub struct Archive {
    store: Arc<dyn ObjectStore>,
    /// What the caller trusts.
    given: Arc<Committees>,
    /// Those, and the committees that the closing proofs read so far hand over to.
    committees: Arc<RwLock<Committees>>,
    repairs: Arc<AtomicU64>,
    /// Present if it is a directory, which only an operator can mark (X15).
    directory: Option<Arc<Path>>,
    /// Other archives, whose `headers/` let it give batches where it has lost its own.
    others: Arc<[Archive]>,
}

impl Archive {
    /// The archive that is in `store`, which counts as a bucket. This makes no request.
    pub fn new(store: Arc<dyn ObjectStore>, committees: impl Into<Committees>) -> Self {
        let given = committees.into();
        let committees = Arc::new(RwLock::new(given.clone()));
        let (repairs, directory, others) = Default::default();
        Self { store, given: Arc::new(given), committees, repairs, directory, others }
    }

    /// The archive at `location`, which it [opens](Location::open).
    pub fn open(
        location: &Location,
        access: Access,
        committees: impl Into<Committees>,
        variable: impl Fn(&str) -> Option<String>,
    ) -> Result<Self, LocationError> {
        let archive = Self::new(location.open(access, variable)?, committees);
        Ok(Self { directory: location.directory().map(Arc::from), ..archive })
    }

    /// Its directory, if it was opened as one.
    pub fn directory(&self) -> Option<&Path> {
        self.directory.as_deref()
    }

    /// Each of `archives`, such that [`Self::batches`] takes the headers that it has lost from the rest.
    pub fn sharing_headers(archives: &[Self]) -> Vec<Self> {
        let but = |own| archives.iter().enumerate().filter(move |it| it.0 != own);
        let share = |(number, archive): (usize, &Self)| Self {
            others: but(number).map(|(_, other)| other.clone()).collect(),
            ..archive.clone()
        };
        archives.iter().enumerate().map(share).collect()
    }

    /// The committee of `epoch`, or the nearest that is known.
    fn committee(&self, epoch: u64) -> Arc<Committee> {
        self.committees.read().nearest(epoch).clone()
    }

    fn network(&self) -> NetworkId {
        self.committees.read().pinned().network()
    }

    /// Call [`Self::learn_committee`] for its epoch first.
    fn verify_certificate(&self, certified: &CertifiedHeader) -> Result<(), larkspur_proof::Error> {
        let committee = self.committees.read().of(&certified.header)?.clone();
        certified.verify(&committee)
    }

    /// Runs work that hashes a whole chunk, or checks certificates, where it holds up no other task.
    async fn off_thread<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let archive = self.clone();
        match tokio::task::spawn_blocking(move || work(&archive)).await {
            Ok(result) => result,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            // The runtime is shutting down, and will drop the caller.
            Err(_) => std::future::pending().await,
        }
    }
}
