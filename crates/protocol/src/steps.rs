//! When the replica next needs a step.
//!
//! Each block brings about six messages from every peer, and most only add to a count. A step looks
//! at every lane and peer. So while blocks are streaming, such a message gets a step at once only if
//! it completes something that an early certificate waits for. Otherwise it waits for the next step.

use larkspur_chain::{BlockId, Rank};
use larkspur_proof::Height;
use larkspur_safety::Safety;

use crate::{Event, Message, context::Context, mempool::Mempool};

/// No event waits for a step for longer than this.
const LONGEST_WAIT_MS: u64 = 3;

/// On what condition an event needs a step at once.
#[derive(Clone, Copy)]
pub enum Urgency {
    Always,
    Never,
    IfQcAbove(Rank),
    IfVerdictsAreIn(BlockId),
    IfVoteIsFree,
    IfEarlyQuorum(Height),
    IfContentsAreMissing,
    IfBundleIsDue,
}

impl Urgency {
    /// Call it before the event is handled.
    pub fn of(event: &Event, safety: &Safety) -> Self {
        match event {
            Event::Submit(_) => Self::IfBundleIsDue,
            Event::FinalWanted => Self::Never,
            Event::Message(_, message) => match message {
                Message::Bundle(_) | Message::Manifest(_) => Self::IfContentsAreMissing,
                Message::Vote(_) => Self::IfQcAbove(safety.signer().high_qc().ballot.rank()),
                Message::Claim(block, _) => Self::IfVerdictsAreIn(*block),
                Message::Stored(..) => Self::IfVoteIsFree,
                Message::EarlyShare(rank, ..) => Self::IfEarlyQuorum(rank.height),
                Message::Acknowledgements(_)
                | Message::OrderVote(_)
                | Message::Committed(_)
                | Message::Share(..)
                | Message::FinalWanted
                | Message::Holders(_)
                | Message::Time(..) => Self::Never,
                _ => Self::Always,
            },
            _ => Self::Always,
        }
    }
}

pub struct Steps {
    last_ms: u64,
    due_ms: u64,
    /// Whether the last step found a block that lacks some of its contents.
    are_contents_missing: bool,
    /// The highest block whose last verdict has had its step.
    decided: Height,
}

impl Steps {
    pub fn new(now_ms: u64) -> Self {
        Self { last_ms: now_ms, due_ms: now_ms, are_contents_missing: false, decided: Height(0) }
    }

    pub fn last_ms(&self) -> u64 {
        self.last_ms
    }

    pub fn due_ms(&self) -> u64 {
        self.due_ms
    }

    /// Call it once the event has been handled.
    pub fn on_event(&mut self, cx: &Context, safety: &Safety, mempool: &Mempool, urgency: Urgency) {
        let may_wait = cx.is_streaming() && !self.is_urgent(cx, safety, mempool, urgency);
        let wait_ms = if may_wait { LONGEST_WAIT_MS.min(cx.tuning.linger_ms) } else { 0 };
        self.due_ms = self.due_ms.min(self.last_ms + wait_ms).max(cx.clock.now_ms);
    }

    pub fn begin(&mut self) {
        self.are_contents_missing = false;
    }

    pub fn on_missing_contents(&mut self) {
        self.are_contents_missing = true;
    }

    /// The next step is due at the earliest timer that this one has polled.
    pub fn end(&mut self, cx: &Context) {
        self.last_ms = cx.clock.now_ms;
        self.due_ms = cx.clock.wake_ms().min(self.last_ms + cx.tuning.timeout_ms);
    }

    fn is_urgent(
        &mut self,
        cx: &Context,
        safety: &Safety,
        mempool: &Mempool,
        urgency: Urgency,
    ) -> bool {
        match urgency {
            Urgency::Always => true,
            Urgency::Never => false,
            Urgency::IfQcAbove(rank) => safety.signer().high_qc().ballot.rank() > rank,
            Urgency::IfVerdictsAreIn(id) => {
                let are_in = id.height > self.decided
                    && safety.tree().get(&id).is_some()
                    && safety.undecided_lanes(id).is_empty();
                if are_in {
                    self.decided = id.height;
                }
                are_in || safety.can_release_a_vote(cx.takes_manifests())
            }
            Urgency::IfVoteIsFree => safety.can_release_a_vote(cx.takes_manifests()),
            Urgency::IfEarlyQuorum(height) => safety.has_early_quorum(height),
            Urgency::IfContentsAreMissing => self.are_contents_missing,
            Urgency::IfBundleIsDue => mempool.is_bundle_due(cx),
        }
    }
}
