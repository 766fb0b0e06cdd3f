//! All that one honest member has signed, over all its restarts and wipes.

use std::collections::BTreeMap;

use larkspur_proof::{Digest, Height, MemberId};
use larkspur_protocol::{Ballot, Message, Rank, View};

use super::{Promise, Verdict, ensure};

#[derive(Clone, Default)]
pub struct SigningHistory {
    votes: BTreeMap<Rank, Ballot>,
    shares: BTreeMap<Height, Digest>,
    early_shares: BTreeMap<Rank, Digest>,
    timed_out: View,
    /// The highest early share.
    signed_early: Rank,
    ordered: Rank,
}

impl SigningHistory {
    /// No longer holds the member to the QCs that it has order-voted or signed early for (R16).
    pub fn forget_qcs(&mut self) {
        (self.signed_early, self.ordered) = Default::default();
    }

    /// Takes in a message as it leaves the member.
    pub fn observe(&mut self, member: MemberId, message: &Message) -> Verdict {
        match *message {
            Message::Vote(vote) => {
                let rank = vote.ballot.rank();
                let is_only = *self.votes.entry(rank).or_insert(vote.ballot) == vote.ballot;
                ensure!(is_only, Promise::Blameless, "{member} voted for two blocks at {rank:?}");
                let is_open = rank.view > self.timed_out;
                ensure!(is_open, Promise::Rules, "{member} voted at {rank:?} after a timeout");
            }
            Message::OrderVote(rank) => {
                self.ordered = self.ordered.max(rank);
                let is_open = rank.view > self.timed_out;
                ensure!(
                    is_open,
                    Promise::Rules,
                    "{member} order-voted at {rank:?} after a timeout"
                );
            }
            Message::Timeout(timeout, _) => {
                self.timed_out = self.timed_out.max(timeout.view);
                // Evidence (A2) would name a member for either order of these two messages.
                let early = self.signed_early;
                let is_true = timeout.high >= early;
                ensure!(is_true, Promise::Blameless, "{member} hid its early share at {early:?}");
                let is_newest = timeout.high >= self.ordered;
                ensure!(is_newest, Promise::Rules, "{member} hid the QC of {:?}", self.ordered);
            }
            Message::Share(height, header, _) => {
                let is_only = *self.shares.entry(height).or_insert(header) == header;
                ensure!(is_only, Promise::Blameless, "{member} signed two headers at {height}");
            }
            Message::EarlyShare(rank, header, _) => {
                self.signed_early = self.signed_early.max(rank);
                let is_only = *self.early_shares.entry(rank).or_insert(header) == header;
                ensure!(is_only, Promise::Blameless, "{member} signed two headers at {rank:?}");
                let is_open = rank.view > self.timed_out;
                ensure!(is_open, Promise::Blameless, "{member} signed {rank:?} after a timeout");
            }
            _ => {}
        }
        Ok(())
    }
}
