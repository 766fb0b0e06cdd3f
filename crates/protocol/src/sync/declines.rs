//! Passing over a probe that peers have pruned, without waiting for its timeout (R4).

use std::collections::BTreeSet;

use larkspur_proof::{Height, MemberId, MemberSet};

use crate::{Load, Recipient, context::Context, message::NonVoting};

/// A bisection takes at most 64 probes. Beyond this many, every probe waits for its timeout.
const MAX_PASSED: usize = 256;

#[derive(Default)]
pub struct Declines {
    height: Height,
    /// The peers that say that they have caught up, and that they lack that batch.
    peers: MemberSet,
    /// No height is passed over twice in this way, as its one honest witness may have had a damaged disk.
    passed: BTreeSet<Height>,
}

impl Declines {
    /// Notes that a peer lacks the probe. After the second, enough others are asked at once for f+1.
    pub fn note(&mut self, cx: &mut Context, from: MemberId, height: Height) {
        if std::mem::replace(&mut self.height, height) != height {
            self.peers = MemberSet::default();
        }
        if !cx.is_working(from) || self.peers.contains(from) || self.passed.contains(&height) {
            return;
        }
        self.peers.insert(from);
        if self.peers.len() == 2 {
            let others =
                cx.peers.heard().iter().filter(|&it| cx.is_working(it) && !self.peers.contains(it));
            for peer in Vec::from_iter(others.take(cx.committee.max_faulty().saturating_sub(1))) {
                cx.buckets.refund(peer, Load::BLOCK_LIMIT.bytes);
                cx.outbox.send(Recipient::One(peer), NonVoting::BatchesRequest(height, 1, false));
            }
        }
    }

    /// Whether to pass over this probe now, because an honest peer lacks it.
    pub fn pass_over(&mut self, cx: &Context, height: Height) -> bool {
        self.height == height
            && self.peers.len() > cx.committee.max_faulty()
            && self.passed.len() < MAX_PASSED
            && self.passed.insert(height)
    }
}
