//! The closing proof of each posted epoch (G26). The ledger needs them to know its committee, and
//! goes on without the batches that they come from (G17).

use std::{fs, sync::Arc};

use larkspur_proof::{ClosingProof, Committee, Committees, Height};

use super::{Disk, DiskError};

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
        for dir in self.dirs.both() {
            let bytes = fs::read(dir.join(FILE_NAME)).unwrap_or_default();
            for proof in ClosingProof::all_from_bytes(bytes).unwrap_or_default() {
                let height = proof.header().height;
                let is_posted = (Height(1)..=batches.posted()).contains(&height)
                    && batches.header(height)? == *proof.header();
                // The other directory may have what is damaged here.
                _ = is_posted.then(|| known.learn(&proof));
            }
        }
        let (newest, epoch) = (batches.header(batches.posted())?, known.newest().epoch());
        if newest.epoch_of_child().is_some_and(|(needed, _)| needed > epoch) {
            return Err(DiskError::Damaged(format!(
                "neither directory has the closing proof of epoch {epoch}: write {} with \
                 `larkspur epoch fetch --out`",
                self.dirs.data.join(FILE_NAME).display()
            )));
        }
        if epoch > first.epoch() {
            self.save_closing_proofs(&known)?;
        }
        Ok(known)
    }
}
