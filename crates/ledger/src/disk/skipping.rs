//! Restoring (G29): adding headers without their batches, as if those had been pruned (G28).
//!
//! The headers lie beyond the commit point until the last step, so an interruption undoes them.

use std::sync::Arc;

use larkspur_proof::{Batch, Committee, Committees, FinalRound, Header, Height};
use larkspur_store::Store;

use super::{
    CommitPoint, Directories, Disk, DiskError, Origin, STORE,
    batches::{HEADER_BYTES, HeaderRecord},
    label::{Kind, Label},
    mirror::Mirror,
    open::once_unlocked,
    restore::FoundStore,
    stores,
};
use crate::witness::Seen;

pub(crate) struct Skipping {
    dirs: Directories,
    committee: Arc<Committee>,
    headers: Arc<Mirror>,
    committed: CommitPoint,
    lifetime_ms: u64,
    /// The mirror's store, whose lock keeps a ledger from starting meanwhile.
    _locked: FoundStore,
}

impl Skipping {
    /// `known` must reach the batch that ends the skip. The ledger will sign nothing before it has
    /// `target`, by whose close the skipped ids have expired.
    pub(crate) fn begin(
        dirs: Directories,
        committee: Arc<Committee>,
        known: &Committees,
        target: FinalRound,
    ) -> Result<Self, DiskError> {
        let (disk, _) = once_unlocked(|| Disk::open(&dirs, &committee, Origin::Backup, 0))?;
        let target = Seen { round: Some(target), ..Seen::default() };
        disk.save_target(&disk.target(known.newest())?.unwrap_or_default().merge(target))?;
        if known.last_closing().is_some() {
            disk.save_closing_proofs(known)?;
        }
        let committed = disk.committed;
        drop(disk);
        let _locked = FoundStore::read(&dirs.mirror.join(STORE), &committee)?;
        let headers =
            Arc::new(Mirror::open(&dirs, Label { ledger: committed.ledger, kind: Kind::Headers })?);
        let end = committed.posted.0 * HEADER_BYTES;
        headers.resume_at(end, end, end)?;
        let lifetime_ms = known.newest().parameters().max_lifetime_ms.into();
        Ok(Self { dirs, committee, headers, committed, lifetime_ms, _locked })
    }

    pub(crate) fn append(&self, headers: Vec<Header>) -> Result<(), DiskError> {
        let record = |header| HeaderRecord::without_batch(header, self.lifetime_ms);
        self.headers.append(&Vec::from_iter(headers.into_iter().map(record)))
    }

    /// Begins the first store again with the batch of the last header. The next start fills the other (G24).
    pub(crate) fn finish(self, batch: Batch) -> Result<(), DiskError> {
        let path = self.dirs.data.join(STORE);
        Store::set_aside(&path)?;
        let folder = path.join("set-aside");
        tracing::warn!(folder = %folder.display(), "set any earlier batches aside");
        let mut store = FoundStore::read(&path, &self.committee)?.open(
            (&self.headers, &self.committee),
            Height(0),
            &self.committed,
        )?;
        let point = CommitPoint { posted: batch.header().height, ..self.committed };
        store.ids.add(batch.header(), &batch.entries);
        store.writer.commit(&stores::write_of([batch], &self.committed))?;
        Ok(store.writer.commit(&stores::write_of([], &point))?)
    }
}
