//! With fewer copies: saying which payloads this member has stored (V10), and withholding its vote
//! until enough members have stored the others (V11).
//!
//! A vote is signed and synced as in any network, together with all that the member has of its block.
//! Only sending it waits. To the rules of agreement, a vote that is withheld is one that the network
//! has delayed or lost. So the wait costs no second sync, and changes nothing in `signer.rs`.

use std::collections::VecDeque;

use larkspur_chain::{Ballot, BlockId, Load, View};
use larkspur_proof::{MemberId, MemberSet};

use super::Safety;
use crate::{Durable, Node, Unsynced, VotingMessage};

/// How many of the newest blocks need no verdicts for a vote (V12). Checks then have about 60 ms more than
/// storage claims.
const UNCHECKED_BLOCKS: usize = 2;

/// The votes that are synced and have not been sent.
#[derive(Default)]
pub(super) struct Withheld {
    /// In the order in which they were signed.
    votes: VecDeque<(Ballot, Durable)>,
    /// The block of the last vote that was released since the member started.
    last_released: Option<BlockId>,
}

impl Withheld {
    pub fn drop_through(&mut self, view: View) {
        self.votes.retain(|(ballot, _)| ballot.view > view);
    }
}

impl Safety {
    /// Notes which lanes of a block a member says that it has stored (V10).
    pub fn on_stored(&mut self, from: MemberId, block: BlockId, lanes: MemberSet) {
        assert!(self.committee.member(from).is_some(), "only a member can be a witness");
        self.stored.add(from, block, lanes);
    }

    /// Each member that has claimed to have written a block, and the lanes that it has stored whole.
    pub fn stored_by(&self, block: BlockId) -> impl Iterator<Item = (MemberId, MemberSet)> {
        self.stored.of(block)
    }

    /// Just the members.
    pub fn writers_of(&self, block: BlockId) -> MemberSet {
        self.stored.of(block).map(|(member, _)| member).collect()
    }

    /// The members that say that they have stored one lane of a block.
    pub fn holders_of(&self, block: BlockId, lane: MemberId) -> MemberSet {
        self.stored.naming(block, lane)
    }

    /// The lanes of a block that this member has not stored, and too few others have.
    pub fn lanes_short_of_copies(&self, id: BlockId) -> MemberSet {
        let unstored = self.tree.get(&id).map_or_else(MemberSet::default, Node::unstored_lanes);
        self.stored.lacking(id, unstored)
    }

    /// Writes and claims the lanes that have become whole since the member signed its vote for a
    /// block. It does nothing once the block is committed, as nobody then needs the claim.
    pub fn store_more(&mut self, id: BlockId) {
        let is_open = id.height > self.committed_state().ballot.block.height;
        let has_more = |node: &Node| {
            node.claimed_lanes.is_some_and(|claimed| claimed != node.contents().whole_lanes())
        };
        if is_open && self.tree.get(&id).is_some_and(has_more) {
            self.write_and_claim(id);
        }
    }

    /// Storage claims (V10): with fewer copies, a member that writes a block tells everyone which of
    /// its lanes it has whole. Like a vote, the claim leaves only once that write is synced.
    pub(super) fn write_and_claim(&mut self, id: BlockId) {
        self.write_body(id);
        let node = self.tree.get_mut(&id).expect("it has just been written");
        if self.committee.has_fewer_copies() && !node.block().bundles.is_empty() {
            let lanes = node.written_lanes();
            node.claimed_lanes = Some(lanes);
            self.writes.hold([Unsynced(VotingMessage::Stored(id, lanes))]);
        }
    }

    /// Takes the messages that a sync has released, and passes on all but the votes that must wait.
    pub(super) fn withhold_votes(&mut self, synced: Vec<Durable>) -> Vec<Durable> {
        if !self.committee.has_fewer_copies() {
            return synced;
        }
        let mut released = Vec::new();
        for message in synced {
            match *message.peek() {
                VotingMessage::Vote(vote) => {
                    self.withheld.votes.push_back((vote.ballot, message));
                    released.extend(self.release_votes(false));
                    continue;
                }
                VotingMessage::Stored(id, lanes) => {
                    self.tree.get_mut(&id).into_iter().for_each(|it| it.stored_lanes = lanes);
                }
                // Peers see a member give up a view in order (D2).
                VotingMessage::Timeout(timeout, _) => self.withheld.drop_through(timeout.view),
                _ => {}
            }
            released.push(message);
        }
        released
    }

    /// The blocks whose votes are withheld, oldest first.
    pub fn withheld_votes(&self) -> impl Iterator<Item = BlockId> {
        self.withheld.votes.iter().map(|(ballot, _)| ballot.block)
    }

    /// Whether [`Self::release_votes`] would release any.
    pub fn can_release_a_vote(&self, counts_claims: bool) -> bool {
        let oldest = self.withheld.votes.front().filter(|_| self.phase.halt().is_none());
        oldest.is_some_and(|(ballot, _)| self.may_send_vote(ballot, counts_claims))
    }

    /// Releases the withheld votes that may now be sent, and drops those of views that have ended.
    /// Unless it `counts_claims`, the member needs every payload itself.
    pub fn release_votes(&mut self, counts_claims: bool) -> Vec<Durable> {
        let mut released = Vec::new();
        while let Some(&(ballot, _)) = self.withheld.votes.front() {
            if self.can_release_a_vote(counts_claims) {
                released.extend(self.withheld.votes.pop_front().map(|(_, vote)| vote));
                self.withheld.last_released = Some(ballot.block);
            } else if ballot.view < self.view() {
                self.withheld.drop_through(ballot.view);
            } else {
                break;
            }
        }
        released
    }

    /// Enough copies (V11): a vote leaves only if, for each lane of its block, the member has stored
    /// the lane whole, or has `copies` members' claims to have stored it. The block's parent must have
    /// a QC, or be the block of the last vote that left.
    ///
    /// Neither is needed once the vote's view has a QC at its height or above. The block then has a QC
    /// already, or lies below one, or can never get one.
    fn may_send_vote(&self, ballot: &Ballot, counts_claims: bool) -> bool {
        let (id, high) = (ballot.block, self.signer.high_qc().ballot);
        if ballot.view == high.view && id.height <= high.block.height {
            return true;
        }
        let Some(node) = self.tree.get(&id) else { return false };
        let parent = node.block().parent;
        let is_parent_stored = self.withheld.last_released == Some(parent) || self.has_qc(parent);
        let is_stored = node.unstored_lanes().is_empty()
            || (counts_claims && self.lanes_short_of_copies(id).is_empty());
        is_parent_stored && is_stored && !self.is_far_past_verdicts(ballot)
    }

    /// Verdicts in time (V12): the vote also waits while the view's older blocks have more than the largest
    /// block's worth in lanes that lack a verdict, and that this member has not stored. Few honest members
    /// may have those payloads, so a leader must not be able to have many of them committed.
    fn is_far_past_verdicts(&self, ballot: &Ballot) -> bool {
        let is_open = |(id, node): &(&BlockId, &Node)| {
            node.block().view == ballot.view && id.height > self.tree.height()
        };
        let older = self.tree.ancestry(ballot.block).skip(UNCHECKED_BLOCKS).take_while(is_open);
        let unchecked = older.flat_map(|(&id, node)| {
            let lanes = self.verdicts.undecided_lanes(id, node).intersection(node.unstored_lanes());
            node.block().bundles.iter().filter(move |it| lanes.contains(it.lane)).map(|it| it.load)
        });
        !unchecked.sum::<Load>().fits(Load::BLOCK_LIMIT)
    }
}

#[cfg(test)]
mod tests;
