//! The closing proof of each posted epoch (G26). The ledger needs them to know its committee, and
//! goes on without the batches that they come from (G17).

use std::{fs, sync::Arc};

use larkspur_proof::{ClosingProof, Committee, Committees, Height};
use larkspur_store::durable;

use super::{At, Batches, Directories, Disk, DiskError};

/// A `.lkcp` file. It needs no checksum, as its signatures are verified.
const FILE_NAME: &str = "closing-proofs";

impl Disk {
    /// Call it before the last one's batch is written. If that never is, a start ignores the proof.
    pub(crate) fn save_closing_proofs(&self, known: &Committees) -> Result<(), DiskError> {
        self.small_files.replace(FILE_NAME, known.closing_proofs())
    }

    /// The committees of the posted log, by the closing proofs that either directory has.
    pub(super) fn committees(&self, first: &Arc<Committee>) -> Result<Committees, DiskError> {
        let (batches, mut known) = (self.batches.reader(), Committees::from(first.clone()));
        if batches.posted() == Height(0) {
            return Ok(known);
        }
        for proof in saved(&self.dirs) {
            let height = proof.header().height;
            let is_posted = (Height(1)..=batches.posted()).contains(&height)
                && batches.digest(height)? == proof.header().digest();
            // The other directory may have what is damaged here.
            _ = is_posted.then(|| known.learn(&proof));
        }
        while let Ok(Some(proof)) = of_own_batch(batches, known.newest().epoch())
            && known.learn(&proof).is_ok()
        {}
        let (newest, epoch) = (batches.header(batches.posted())?, known.newest().epoch());
        if newest.epoch_of_child().is_some_and(|(needed, _)| needed > epoch) {
            return Err(DiskError::Damaged(format!(
                "neither directory has the closing proof of epoch {epoch}: write {} with \
                 `larkspur epoch fetch --overwrite --out`",
                self.dirs.data.join(FILE_NAME).display()
            )));
        }
        if epoch > first.epoch() {
            self.save_closing_proofs(&known)?;
        }
        Ok(known)
    }
}

fn saved(dirs: &Directories) -> impl Iterator<Item = ClosingProof> {
    let files = dirs.both().map(|dir| fs::read(dir.join(FILE_NAME)).unwrap_or_default());
    files.into_iter().flat_map(|bytes| ClosingProof::all_from_bytes(bytes).unwrap_or_default())
}

/// The committees that the saved proofs lead to, whether or not their batches are posted.
pub(crate) fn saved_committees(dirs: &Directories, first: &Arc<Committee>) -> Committees {
    let mut known = Committees::from(first.clone());
    saved(dirs).for_each(|proof| _ = known.learn(&proof));
    known
}

/// As [`Disk::save_closing_proofs`], for directories that are not open.
pub(super) fn save(dirs: &Directories, known: &Committees) -> Result<(), DiskError> {
    if known.last_closing().is_none() {
        return Ok(());
    }
    let paths = dirs.both().map(|dir| dir.join(FILE_NAME));
    paths.iter().try_for_each(|path| durable::replace(path, &known.closing_proofs()).at(path))
}

/// `None` if no posted batch closes `epoch`.
fn of_own_batch(batches: &Batches, epoch: u64) -> Result<Option<ClosingProof>, DiskError> {
    let is_closed = |height| {
        Ok(batches.header(Height(height))?.epoch_of_child().is_some_and(|(next, _)| next > epoch))
    };
    if !is_closed(batches.posted().0)? {
        return Ok(None);
    }
    let batch = batches.batch(Height(super::first_where(batches.posted().0, is_closed)?))?;
    Ok(ClosingProof::of(&batch).filter(|it| it.header().epoch == epoch))
}
