//! Judges early shares by C7 and C9, and final shares by the early ones that came before.

use std::collections::{BTreeMap, BTreeSet};

use larkspur_chain::{BlockId, Checkpoint, UncertifiedBatch};
use larkspur_proof::{CertificateKind, Digest, Height};

use super::peers::Peers;
use crate::sample::committee;

/// Every batch that the member has derived or adopted, in any of its lives.
#[derive(Default)]
pub struct Batches {
    by_digest: BTreeMap<Digest, UncertifiedBatch>,
    /// Those that have joined its log.
    committed: BTreeSet<Digest>,
}

impl Batches {
    pub fn note_derived(&mut self, batch: &UncertifiedBatch) {
        self.by_digest.entry(batch.header.digest()).or_insert_with(|| batch.clone());
    }

    pub fn note_committed(&mut self, batch: &UncertifiedBatch) {
        self.note_derived(batch);
        self.committed.insert(batch.header.digest());
    }

    pub fn get(&self, digest: Digest) -> &UncertifiedBatch {
        self.by_digest.get(&digest).expect("C7: a share over a header that was never derived")
    }

    /// A batch and its ancestors with their digests, newest first, as far as they are known.
    fn chain(&self, digest: Digest) -> impl Iterator<Item = (&Digest, &UncertifiedBatch)> {
        let find = |digest: &Digest| self.by_digest.get_key_value(digest);
        std::iter::successors(find(&digest), move |(_, batch)| find(&batch.header.parent))
    }

    fn conflict(&self, a: Digest, b: Digest) -> bool {
        let height = self.get(a).header.height.min(self.get(b).header.height);
        let at = |digest| self.chain(digest).find(|(_, batch)| batch.header.height == height);
        at(a).zip(at(b)).is_some_and(|((a, _), (b, _))| a != b)
    }

    /// The chain that an early share is for. The member's log begins at `start`.
    pub fn judge_early(&self, digest: Digest, start: Height, peers: &Peers) {
        let mut ids = BTreeSet::new();
        for (digest, batch) in self.chain(digest).take_while(|(_, it)| it.header.height >= start) {
            let is_unique = batch.entries.live().all(|(_, tx)| ids.insert(*tx.id()));
            assert!(is_unique, "S4: an early share gives a transaction two positions");
            if !self.committed.contains(digest) {
                let Checkpoint { tc, state, .. } = checkpoint(batch);
                assert!(tc.is_none(), "C7: an early share rests on an uncommitted TC");
                let leads_to_it = |qc: BlockId| {
                    let parent = |&id: &BlockId| Some(peers.block(id)?.block.parent);
                    std::iter::successors(Some(qc), parent).any(|id| id == state.ballot.block)
                };
                let is_under_qc = peers.qcs().any(|qc| leads_to_it(qc.block));
                assert!(is_under_qc, "C7: an early share for a block that no QC covers");
            }
        }
    }

    /// Two shares of the member may conflict only if evidence would not name it for them (A1, A3).
    pub fn judge_pair(&self, a: (CertificateKind, Digest), b: (CertificateKind, Digest)) {
        if !self.conflict(a.1, b.1) {
            return;
        }
        let is_in_order = self.get(a.1).header.view <= self.get(b.1).header.view;
        let ((kind, abandoned), (_, rival)) = if is_in_order { (a, b) } else { (b, a) };
        assert_eq!(kind, CertificateKind::Early, "C1: an early share contradicts a final one");
        let rank = self.get(abandoned).header.rank();
        let opening = self.chain(rival).take_while(|(_, it)| it.header.view > rank.view).last();
        let tc = opening.and_then(|(_, batch)| checkpoint(batch).tc);
        let is_excused =
            tc.is_some_and(|tc| tc.drops(rank) && tc.signers.len() >= committee().quorum());
        assert!(is_excused, "C9: an early share was abandoned without a TC that drops it");
    }
}

fn checkpoint(batch: &UncertifiedBatch) -> Checkpoint {
    Checkpoint::of(committee(), &batch.header, &batch.checkpoint).expect("the member took it")
}
