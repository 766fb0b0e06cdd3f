//! A stopped member's part in a restart (`docs/spec/restart.md`): what its disks show (Z5), and its
//! seal (Z6).

mod uncertified;

use std::{
    io,
    path::{Path, PathBuf},
};

use larkspur_chain::PartialBatch;
use larkspur_proof::{ClosingProof, Committee, Height, MemberId, codec::Codec, restart::Seal};
use larkspur_protocol::{highest_qc, is_recovering, newest_headers};
use larkspur_store::{
    Error, Opening,
    small_file::{self, Writing},
};

use crate::{Config, KeyRing, RunError};

/// A bridge of two million batches.
const MAX_SEAL_MIB: u64 = 64;

/// Why a member counts as faulty for a restart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Loss {
    /// It cannot know what it has signed.
    #[error("it has no safety state, or was recovering from the loss of one")]
    SafetyState,
    /// It had synced this batch, and can no longer read it.
    #[error("it had stored batch {0}, which is now damaged or gone")]
    Batch(Height),
    /// It has signed an earlier restart, and so will never take part in this epoch again.
    #[error("it is sealed for an earlier attempt")]
    Sealed,
}

/// The disks of a member that is not running, and cannot start while this exists. Its log is only read.
pub struct Stopped<'a> {
    config: &'a Config,
    store: Opening,
    first_epoch: u64,
}

impl<'a> Stopped<'a> {
    /// Fails if the member is running. `first` is the network's first committee.
    pub fn open(config: &'a Config, keys: &KeyRing, first: &Committee) -> Result<Self, RunError> {
        let (mirror, options) = (config.mirror.as_deref(), crate::run::store_options(keys, first));
        Ok(Self {
            config,
            store: Opening::begin_with_mirror(&config.data, mirror, first, options)?,
            first_epoch: first.epoch(),
        })
    }

    /// Whether it remembers all that it has signed, as far as it can know.
    pub fn has_safety_state(&self) -> bool {
        self.store.safety_state().is_some_and(|state| !is_recovering(state.clone()))
    }

    /// What it has lost, if anything, when the ledger has settled up to `base` (Z5). A seal is left out.
    ///
    /// Merely to lack the next batch is no loss. A sound member can sign a header whose block it has not
    /// synced (D2), and can keep a batch without its payloads (S8).
    pub fn loss(&self, base: Height) -> Result<Option<Loss>, Error> {
        if !self.has_safety_state() {
            return Ok(Some(Loss::SafetyState));
        }
        let (next, on_disk) = (base.next(), self.store.recovered());
        let is_gone = match self.store.reader().partial_batch(next) {
            Ok(Some(_)) => false,
            Err(Error::Damaged(_)) => true,
            Ok(None) => {
                self.heights().is_some_and(|(synced, _)| synced >= next)
                    && on_disk.uncertified.iter().all(|it| it.header.height != next)
                    && on_disk.bodies.iter().all(|it| it.height != next)
            }
            Err(error) => return Err(error),
        };
        Ok(is_gone.then_some(Loss::Batch(next)))
    }

    /// The loss of a block after `base` that was too new for [`Self::loss`] to know of, when the member has
    /// the seat `me` in `epoch` (Z5).
    ///
    /// A vote leaves a member only once its block is synced (V7). So a QC with this member's vote proves
    /// that it had the block, whereas the vote in its safety state does not.
    pub fn lost_block(
        &self,
        base: Height,
        epoch: u64,
        me: MemberId,
    ) -> Result<Option<Loss>, Error> {
        let state = self.store.safety_state().cloned().and_then(highest_qc);
        let Some((qc, _)) = state.filter(|(_, of)| of.unwrap_or(self.first_epoch) == epoch) else {
            return Ok(None);
        };
        let (block, bodies) = (qc.ballot.block, &self.store.recovered().bodies);
        let first = base.max(self.log_height()).next();
        let has_it = bodies.iter().any(|it| it.key == block.digest);
        if block.height >= first && qc.signers.contains(me) && !has_it {
            return Ok(Some(Loss::Batch(block.height)));
        }
        // An earlier block may be damaged, while the one with the highest QC is intact.
        let lacks = |height: &Height| bodies.iter().all(|it| it.height != *height);
        let Some(height) = (first.0..=block.height.0).map(Height).find(lacks) else {
            return Ok(None);
        };
        Ok(self.store.reader().has_lost_a_body(height)?.then_some(Loss::Batch(height)))
    }

    /// The height of its last batch, certified or not, and readable or not.
    pub fn log_height(&self) -> Height {
        let last = self.store.recovered().uncertified.last();
        last.map_or(self.certified_height(), |it| it.header.height)
    }

    fn certified_height(&self) -> Height {
        self.store.reader().heights().map_or(Height(0), |held| *held.end())
    }

    /// Whether it has saved a closing proof of this epoch.
    pub fn knows_the_end_of(&self, epoch: u64) -> Result<bool, Error> {
        let copies = self.store.reader().closing_proofs()?.into_iter();
        let mut proofs = copies.flat_map(ClosingProof::all_from_bytes).flatten();
        Ok(proofs.any(|proof| proof.header().epoch == epoch))
    }

    /// The height of the last header that it knows that it has signed, tentative ones included.
    pub fn signed_through(&self) -> Height {
        self.heights().map_or(Height(0), |(_, head)| head)
    }

    /// A height that its log on disk had reached, and that of its head. The safety state has the
    /// digests of the headers between, and lets one go only once a later batch is synced (A5).
    fn heights(&self) -> Option<(Height, Height)> {
        let (first, digests) = newest_headers(self.store.safety_state()?.clone())?;
        Some((first, first.plus(digests.len() as u64 - 1)))
    }

    /// All that it can read of its certified batches after `height`, oldest first.
    pub fn batches_after(
        &self,
        height: Height,
    ) -> impl Iterator<Item = Result<PartialBatch, Error>> {
        let (reader, last) = (self.store.reader(), self.certified_height());
        (height.next().0..=last.0).filter_map(move |it| match reader.partial_batch(Height(it)) {
            Err(Error::Damaged(_)) => None,
            read => read.transpose(),
        })
    }

    /// Each copy of its seal that can be read. It fails if there are only damaged ones.
    pub fn seals(&self) -> Result<Vec<Seal>, RunError> {
        let read = |path: &PathBuf| {
            Seal::from_bytes(small_file::read_at_most(path, MAX_SEAL_MIB).ok()?).ok()
        };
        let seals = Vec::from_iter(seal_files(self.config).iter().filter_map(read));
        if seals.is_empty() {
            require_unsealed(self.config)?;
        }
        Ok(seals)
    }

    /// The seal (Z6): syncs it beside the key and to both directories. No share may leave before.
    pub fn seal(&self, seal: &Seal) -> Result<(), RunError> {
        let write = |path: PathBuf| {
            let written = small_file::write(&path, &seal.to_bytes(), Writing::REPLACING);
            written.map_err(|error| RunError::Seal(path, error))
        };
        seal_files(self.config).into_iter().try_for_each(write)
    }
}

/// The seal (Z6): fails if there is any copy of one. Call it with the store locked.
pub(crate) fn require_unsealed(config: &Config) -> Result<(), RunError> {
    for path in seal_files(config) {
        match path.symlink_metadata() {
            Ok(_) => return Err(RunError::Sealed(path)),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => return Err(RunError::Seal(path, error)),
        }
    }
    Ok(())
}

/// The key's comes first. It outlasts a wiped disk, and is the likeliest to be read-only.
fn seal_files(config: &Config) -> Vec<PathBuf> {
    let directories = [&*config.data].into_iter().chain(config.mirror.as_deref());
    let others = directories.map(|directory: &Path| directory.join("sealed"));
    [config.key.with_added_extension("sealed")].into_iter().chain(others).collect()
}
