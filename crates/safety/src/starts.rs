//! What a peer's start means for early shares (R13).
//!
//! Any start may be from an old disk, and nobody can tell. So each start has a random nonce, which
//! leaders put in their blocks. A block that carries it, or extends one that does, was made after
//! that start, so the member cannot have forgotten a share for it.

use std::collections::BTreeMap;

use larkspur_chain::{Checkpoint, Rank, RecoveryNonce};
use larkspur_proof::{Committee, MemberId};

use crate::tally::Recent;

/// How many of each member's nonces in the log are remembered. One start can have three: its own,
/// and two for recovery (R3).
const KEPT_NONCES: usize = 3;

struct Start {
    nonce: u128,
    /// The member's word that no block above this rank had a QC before it started.
    bound: Option<Rank>,
    /// The nonce of its start before this one, until that is in the log.
    previous: Option<u128>,
}

pub struct Starts {
    me: MemberId,
    /// Each member's last known start, this member's included, until its nonce is in the log.
    pending: BTreeMap<MemberId, Start>,
    /// A nonce can reach the log before its member's request reaches this one.
    logged: Recent<u128>,
}

impl Starts {
    pub fn new(committee: &Committee, me: MemberId) -> Self {
        let logged = Recent::new(committee.size(), KEPT_NONCES);
        Self { me, pending: BTreeMap::new(), logged }
    }

    pub fn is_news(&self, member: MemberId, nonce: u128) -> bool {
        !self.logged.has(member, &nonce)
            && self.pending.get(&member).is_none_or(|start| start.nonce != nonce)
    }

    /// Notes a member's start, and says whether it is news.
    pub fn add(&mut self, member: MemberId, nonce: u128) -> bool {
        let is_news = self.is_news(member, nonce);
        if is_news {
            let previous = self.pending.get(&member).map(|start| start.nonce);
            self.pending.insert(member, Start { nonce, bound: None, previous });
        }
        is_news
    }

    pub fn bound(&mut self, member: MemberId, nonce: u128, rank: Rank) {
        self.find(member, nonce).into_iter().for_each(|start| start.bound = Some(rank));
    }

    fn find(&mut self, member: MemberId, nonce: u128) -> Option<&mut Start> {
        self.pending.get_mut(&member).filter(|start| start.nonce == nonce)
    }

    /// Whether this member's own nonce is in a batch that is about to join the log.
    pub fn has_own_nonce(&self, checkpoint: &Checkpoint) -> bool {
        self.pending().any(|it| it.member == self.me && checkpoint.recovery_nonces.contains(&it))
    }

    pub fn pending(&self) -> impl Iterator<Item = RecoveryNonce> {
        self.pending.iter().map(|(&member, start)| RecoveryNonce { member, nonce: start.nonce })
    }

    pub fn on_appended(&mut self, committee: &Committee, checkpoint: &Checkpoint) {
        for &RecoveryNonce { member, nonce } in &checkpoint.recovery_nonces {
            if committee.member(member).is_some() && !self.logged.has(member, &nonce) {
                self.logged.push(member, nonce);
            }
            if let Some(start) = self.pending.get_mut(&member) {
                start.previous.take_if(|previous| *previous == nonce);
            }
            if self.find(member, nonce).is_some() {
                self.pending.remove(&member);
            }
        }
    }

    /// Whether the block of this rank may have an early share. `chain` leads from the log to it, and
    /// `has_order_voted` says whether a peer has order-voted for it since it started.
    ///
    /// A peer's start (R13): a member gives none for a block that the peer may have signed and forgotten.
    pub fn allow_early_share<'a>(
        &self,
        rank: Rank,
        chain: impl Iterator<Item = &'a Checkpoint> + Clone,
        has_order_voted: impl Fn(MemberId) -> bool,
    ) -> bool {
        let is_harmless = |(&member, start): (&MemberId, &Start)| {
            let is_before_block = |nonce| {
                let nonce = RecoveryNonce { member, nonce };
                chain.clone().any(|checkpoint| checkpoint.recovery_nonces.contains(&nonce))
            };
            // An order vote shows that it holds the QC again. But if it has started twice since the
            // block was made, it may have timed out in between, and forgotten that too.
            is_before_block(start.nonce)
                || start.bound.is_some_and(|bound| rank > bound)
                || (has_order_voted(member) && start.previous.is_none_or(is_before_block))
        };
        let mut peers = self.pending.iter().filter(|(member, _)| **member != self.me);
        peers.all(is_harmless)
    }
}

#[cfg(test)]
mod tests {
    use larkspur_proof::{Height, View, fixtures::Fixture};

    use super::*;

    const PEER: MemberId = MemberId(1);
    const RANK: Rank = Rank { view: View(1), height: Height(5) };

    fn after_starts(nonces: &[u128]) -> Starts {
        let mut starts = Starts::new(&Fixture::new(4).committee, MemberId(0));
        nonces.iter().for_each(|&nonce| _ = starts.add(PEER, nonce));
        starts
    }

    #[test]
    fn an_order_vote_makes_up_for_one_start_but_not_for_two() {
        for (nonces, is_allowed) in [(&[1][..], true), (&[1, 1], true), (&[1, 3], false)] {
            assert_eq!(
                after_starts(nonces).allow_early_share(RANK, [].iter(), |_| true),
                is_allowed
            );
        }
    }

    #[test]
    fn a_bound_counts_only_for_the_last_start_and_for_blocks_above_it() {
        for (nonce, height, is_allowed) in [(3, 4, true), (3, 5, false), (1, 4, false)] {
            let mut starts = after_starts(&[1, 3]);
            starts.bound(PEER, nonce, Rank { height: Height(height), ..RANK });
            assert_eq!(starts.allow_early_share(RANK, [].iter(), |_| false), is_allowed);
        }
    }
}
