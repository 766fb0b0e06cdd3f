//! Each member's last few votes, and who is among them for each block. No signature is verified here.

use std::collections::BTreeMap;

use larkspur_chain::{Ballot, BlockId};
use larkspur_proof::{MemberId, MemberSet, Signature};

use crate::{Vote, tally::Recent};

/// How many of each member's votes are kept. It is several times what a leader has in flight.
const KEPT_VOTES: usize = 32;

pub struct RecentVotes {
    votes: Recent<Vote>,
    /// An index of those, so that counting a vote does not search every member's.
    voters: BTreeMap<BlockId, MemberSet>,
}

impl RecentVotes {
    pub fn new(members: usize) -> Self {
        Self { votes: Recent::new(members, KEPT_VOTES), voters: BTreeMap::new() }
    }

    /// At the bound, a member pushes out only its own oldest vote.
    pub fn push(&mut self, member: MemberId, vote: Vote) {
        self.keep_newest(member, KEPT_VOTES - 1);
        self.votes.push(member, vote);
        self.voters.entry(vote.ballot.block).or_default().insert(member);
    }

    pub fn forget(&mut self, member: MemberId) {
        self.keep_newest(member, 0);
    }

    pub fn newest(&self, member: MemberId) -> Option<&Vote> {
        self.votes.newest(member)
    }

    pub fn voters_for(&self, block: BlockId) -> MemberSet {
        self.voters.get(&block).copied().unwrap_or_default()
    }

    /// The signatures for a ballot in the order of their members, if there are `enough`.
    pub fn signatures(&self, ballot: Ballot, enough: usize) -> Option<Vec<(MemberId, Signature)>> {
        if self.voters_for(ballot.block).len() < enough {
            return None;
        }
        let agreeing = self.votes.find(|vote| vote.ballot == ballot);
        let signatures = Vec::from_iter(agreeing.map(|(member, vote)| (member, vote.signature)));
        (signatures.len() >= enough).then_some(signatures)
    }

    fn keep_newest(&mut self, member: MemberId, count: usize) {
        let votes = self.votes.of(member);
        while votes.len() > count {
            let block = votes.pop_back().expect("there are too many").ballot.block;
            if votes.iter().all(|vote| vote.ballot.block != block) {
                let voters = self.voters.get_mut(&block).expect("every vote is in the index");
                voters.remove(member);
                if voters.is_empty() {
                    self.voters.remove(&block);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use larkspur_proof::Height;

    use super::*;

    fn vote(height: usize) -> Vote {
        let block = BlockId { height: Height(height as u64), ..Ballot::GENESIS.block };
        Vote { ballot: Ballot { block, ..Ballot::GENESIS }, signature: Signature([0; 64]) }
    }

    #[test]
    fn a_member_is_a_voter_until_its_last_vote_for_the_block_is_pushed_out() {
        let (mut votes, member) = (RecentVotes::new(4), MemberId(2));
        [0].into_iter().chain(0..KEPT_VOTES).for_each(|height| votes.push(member, vote(height)));
        assert_eq!(votes.signatures(vote(0).ballot, 1), Some(vec![(member, vote(0).signature)]));
        votes.push(member, vote(KEPT_VOTES));
        assert!(votes.voters_for(vote(0).ballot.block).is_empty());
        assert_eq!(votes.voters.len(), KEPT_VOTES);
        votes.forget(member);
        assert!(votes.voters.is_empty());
    }
}
