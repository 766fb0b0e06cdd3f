//! What a member may sign after it starts, and when it may say that it is ready (R12).
//!
//! Any start may be from an old disk, and nobody can tell. So the member abstains in every view
//! that may have begun before it started, as it may have signed in those. It may still time out
//! naming too low a QC, until it has committed a block that was made after its start.

use std::collections::BTreeMap;

use larkspur_chain::{Rank, View};
use larkspur_proof::{Committee, MemberId};

pub struct OwnStart {
    /// How many peers make a quorum with this member.
    peers_needed: usize,
    /// The last view that each peer has entered or helped to begin, by its answer to this start.
    reaches: BTreeMap<MemberId, View>,
    /// The first block in the log that is known to have been made after the start.
    fresh_block: Option<Rank>,
    /// The number of the sync that completes the start, once nothing else is needed.
    last_sync: Option<u64>,
}

impl OwnStart {
    pub fn new(committee: &Committee) -> Self {
        let peers_needed = committee.quorum() - 1;
        Self { peers_needed, reaches: BTreeMap::new(), fresh_block: None, last_sync: None }
    }

    pub fn add_reach(&mut self, peer: MemberId, reach: View) {
        self.reaches.entry(peer).or_insert(reach);
    }

    pub fn has_answered(&self, peer: MemberId) -> bool {
        self.reaches.contains_key(&peer)
    }

    pub fn note_fresh_block(&mut self, rank: Rank) {
        self.fresh_block.get_or_insert(rank);
    }

    pub fn fresh_block(&self) -> Option<Rank> {
        self.fresh_block
    }

    /// No later view had begun before the start. It takes a quorum to begin one, so any quorum's
    /// answers bound it, and the lowest will do: Byzantine members cannot raise that. So does the
    /// view of a fresh block, which could not have committed if a later one had begun.
    pub fn last_view_begun(&self) -> View {
        let mut reaches = Vec::from_iter(self.reaches.values().copied());
        reaches.push(View(0));
        reaches.sort_unstable();
        let by_answers = reaches.get(self.peers_needed).copied().unwrap_or(View(u64::MAX));
        self.fresh_block.map_or(by_answers, |block| by_answers.min(block.view))
    }

    pub fn complete_with_sync(&mut self, number: u64) {
        self.last_sync = Some(number);
    }

    pub fn last_sync(&self) -> Option<u64> {
        self.last_sync
    }
}

#[cfg(test)]
mod tests {
    use larkspur_proof::{Height, fixtures::Fixture};

    use super::*;

    #[test]
    fn the_lowest_answers_of_a_quorum_or_a_fresh_block_bound_the_views_that_had_begun() {
        let mut start = OwnStart::new(&Fixture::new(4).committee);
        for (peer, reach, last) in [(1, 3, u64::MAX), (2, 900, 900), (2, 1, 900), (3, 4, 4)] {
            start.add_reach(MemberId(peer), View(reach));
            assert_eq!(start.last_view_begun(), View(last));
        }
        start.note_fresh_block(Rank { view: View(3), height: Height(9) });
        assert_eq!(start.last_view_begun(), View(3));
    }
}
