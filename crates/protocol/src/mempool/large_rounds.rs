//! Large rounds (L9): a leader waits for the other members to get one from the ledger.
//!
//! Each member downloads rounds at its own pace, and anyone can make the ledger close dozens of full
//! ones in a row. A block with a round that voters lack holds up every block after it while they fetch
//! that round a second time. So members say which rounds they hold. The wait is bounded, so f members
//! who stay silent can only prolong it to that bound, and those who lie only end it for themselves.
//!
//! An unsigned round cannot be fetched before its block has a QC (L10). So it is announced whatever its
//! size, and the wait begins only once a quorum holds it (L11).

use larkspur_chain::Load;
use larkspur_proof::{Committee, Inbox, MemberId, MemberSet, Round};

use super::unsigned_rounds;
use crate::{Recipient, clock::Repeat, context::Context, message::NonVoting};

/// The longest that a leader waits, from when it has the round. A member holds 8 rounds, so leaders
/// that have them can absorb 32 in a minute even so, and the ledger closes at most 29 (G10).
pub const WAIT_MS: u64 = 15_000;
/// From when a member has the round until it is due (T4). The leader may have got it later.
pub const DUE_AFTER_MS: u64 = 2 * WAIT_MS;
/// In place of [`WAIT_MS`], for a small unsigned round. Members ask their Ethereum nodes once a second.
const UNSIGNED_WAIT_MS: u64 = 2_000;

/// How long a leader may wait for others to get this round. It is large if it costs more to fetch
/// than a bundle can.
pub fn wait_ms(inbox: &Inbox, is_unsigned: bool) -> Option<u64> {
    let sizes = inbox.entries.transactions().iter().map(|it| it.bytes().len());
    let is_large = sizes.sum::<usize>() > Load::BUNDLE_LIMIT.bytes;
    if is_large { Some(WAIT_MS) } else { is_unsigned.then_some(UNSIGNED_WAIT_MS) }
}

pub struct Holders {
    /// By member: it has absorbed, or holds, every round up to this one.
    held: Vec<Round>,
    /// How many members must hold a round before it is proposed or due (L11).
    needed: usize,
    /// Whose word counts toward that. One that is down could not vote for the round.
    working: MemberSet,
    repeats: Repeat,
}

impl Holders {
    pub fn new(committee: &Committee) -> Self {
        let needed = if unsigned_rounds::applies_to(committee) { committee.quorum() } else { 0 };
        Self {
            held: vec![Round(0); committee.size()],
            needed,
            working: MemberSet::default(),
            repeats: Repeat::default(),
        }
    }

    pub fn are_enough(&self, round: Round) -> bool {
        self.working.iter().filter(|it| self.held[it.index()] >= round).count() >= self.needed
    }

    pub fn note(&mut self, member: MemberId, through: Round) {
        self.held[member.index()] = through;
    }

    /// Tells the peers what this member holds, when that changes and again after each `timeout_ms`.
    pub fn announce(&mut self, cx: &mut Context, through: Round) {
        self.working = cx.committee.ids().filter(|&it| it == cx.me || cx.is_working(it)).collect();
        let is_new = std::mem::replace(&mut self.held[cx.me.index()], through) != through;
        if self.repeats.due(&cx.clock, cx.tuning.timeout_ms) || is_new {
            cx.outbox.send(Recipient::All, NonVoting::RoundsHeld(through));
        }
    }

    /// Whether every working peer holds the round. One that lacked it would stall its own clients.
    pub fn all_hold(&self, cx: &Context, round: Round) -> bool {
        let mut peers = cx.committee.ids().filter(|&it| it != cx.me && cx.is_working(it));
        peers.all(|peer| self.held[peer.index()] >= round)
    }
}
