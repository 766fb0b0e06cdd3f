//! All that one honest member has signed in one epoch, over all its restarts and wipes.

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
    /// The highest rank of each view that it has order-voted or signed early.
    backed: BTreeMap<View, Rank>,
    /// The same since it last lost its disk.
    remembered: BTreeMap<View, Rank>,
    /// Whether a roll call of its own has succeeded since then (R15).
    pub follows_survivors: bool,
}

impl SigningHistory {
    /// The member has lost its safety state, or has an old one.
    pub fn note_loss(&mut self) {
        (self.remembered, self.follows_survivors) = Default::default();
    }

    /// The member's disk has gone back to when it had signed `earlier`. It must still cast no second
    /// vote at any rank (R12).
    pub fn go_back_to(&mut self, earlier: Self) {
        *self = Self { votes: std::mem::take(&mut self.votes), ..earlier };
    }

    /// The highest rank that this member has backed in a view up to `view`, and that some `honest`
    /// member remembers, or that `enough` of them have backed for a commit.
    pub fn surviving_rank(&self, view: View, honest: &[&Self], enough: usize) -> Rank {
        let surviving = |(view, &own): (&View, &Rank)| {
            let remembered = honest.iter().filter_map(|it| it.remembered.get(view)).max();
            let mut backed = Vec::from_iter(honest.iter().filter_map(|it| it.backed.get(view)));
            backed.sort_unstable();
            let committed = backed.into_iter().nth_back(enough.saturating_sub(1));
            Some(own.min(*remembered.max(committed)?))
        };
        self.backed.range(..=view).rev().find_map(surviving).unwrap_or_default()
    }

    /// Holds the member's timeouts to this rank, as only lost disks held its higher QCs (R16).
    pub fn hold_to(&mut self, rank: Rank) {
        (self.signed_early, self.ordered) = (self.signed_early.min(rank), rank);
    }

    fn back(&mut self, rank: Rank) {
        for ranks in [&mut self.backed, &mut self.remembered] {
            let highest = ranks.entry(rank.view).or_default();
            *highest = rank.max(*highest);
        }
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
                self.back(rank);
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
                self.back(rank);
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
