//! How long work queues at a quorum, which is what the window is steered by (L6).
//!
//! Each member times its own CPU and disk, and says so with its acknowledgements. A queue on the way
//! to a peer shows as acknowledgements that take longer than they have before. The honest members are a
//! quorum, so Byzantine ones cannot make the queue look longer than it is at some honest member.

use std::cmp::Reverse;

use larkspur_proof::{Committee, MemberId, MemberSet};
use larkspur_safety::tally::nth_highest;

/// A reading counts for this long. Without load there are no readings, and no queue.
const BELIEVED_MS: u64 = 500;

#[derive(Clone, Copy, Default)]
struct Reading {
    queue_ms: u64,
    taken_ms: u64,
}

#[derive(Clone, Copy, Default)]
struct Peer {
    reported: Reading,
    on_the_way: Reading,
    /// The least that it has taken to acknowledge one of this member's bundles.
    least_trip_ms: Option<u64>,
}

pub struct Queueing {
    quorum: usize,
    peers: Vec<Peer>,
}

impl Queueing {
    pub fn new(committee: &Committee) -> Self {
        Self { quorum: committee.quorum(), peers: vec![Peer::default(); committee.size()] }
    }

    pub fn forget(&mut self, member: MemberId) {
        self.peers[member.index()] = Peer::default();
    }

    pub fn on_reported(&mut self, from: MemberId, queue_ms: u64, now_ms: u64) {
        self.peers[from.index()].reported = Reading { queue_ms, taken_ms: now_ms };
    }

    /// A peer has acknowledged a bundle that this member sent `trip_ms` ago.
    pub fn on_acknowledged(&mut self, from: MemberId, trip_ms: u64, now_ms: u64) {
        let peer = &mut self.peers[from.index()];
        let least_ms = peer.least_trip_ms.map_or(trip_ms, |least_ms| least_ms.min(trip_ms));
        peer.least_trip_ms = Some(least_ms);
        peer.on_the_way = Reading { queue_ms: trip_ms - least_ms, taken_ms: now_ms };
    }

    /// The queue that a quorum of the `working` members stay within. It is 0 if they are too few,
    /// as nothing is certified then anyway.
    pub fn of_quorum_ms(&self, working: MemberSet, now_ms: u64) -> u64 {
        let fresh = |it: Reading| if now_ms < it.taken_ms + BELIEVED_MS { it.queue_ms } else { 0 };
        let peers = working.iter().map(|member| self.peers[member.index()]);
        let queues_ms = peers.map(|it| Reverse(fresh(it.reported).max(fresh(it.on_the_way))));
        nth_highest(queues_ms, self.quorum).map_or(0, |it| it.0)
    }
}

#[cfg(test)]
mod tests {
    use larkspur_proof::fixtures::Fixture;

    use super::*;

    #[test]
    fn f_members_cannot_make_up_a_queue_and_a_distant_one_has_none() {
        let (mut queueing, all) = (Queueing::new(&Fixture::new(4).committee), MemberSet(0b1111));
        queueing.on_reported(MemberId(3), u64::MAX, 0);
        queueing.on_acknowledged(MemberId(2), 220, 0);
        assert_eq!(queueing.of_quorum_ms(all, 0), 0);
        queueing.on_acknowledged(MemberId(2), 300, 0);
        assert_eq!(queueing.of_quorum_ms(all, 0), 80);
        assert_eq!(queueing.of_quorum_ms(all, BELIEVED_MS), 0);
    }
}
