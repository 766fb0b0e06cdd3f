//! How long work queues at a quorum, which is what the window is steered by (L6).
//!
//! Each member times its own CPU and disk, and says so with its acknowledgements. A queue on the way
//! to a peer shows as acknowledgements that take longer than they have before, and longer than small
//! messages do now. The honest members are a quorum, so Byzantine ones cannot make the queue look
//! longer than it is at some honest member.
//! As in CoDel, only the least of the recent readings counts: a queue that empties now and then is
//! jitter, which less load would not cure.

use std::cmp::Reverse;

use larkspur_proof::{Committee, MemberId, MemberSet};
use larkspur_safety::tally::nth_highest;

/// A reading counts for one to two of these, which is a few blocks.
const PERIOD_MS: u64 = 100;
/// The route's delay is the least of this many round trips, which are a second apart. On a full link
/// a single one often meets a queue or a lost packet.
const ROUTE_TRIPS: usize = 8;

/// The least readings of the last two periods.
#[derive(Clone, Copy, Default)]
struct Standing {
    least_ms: [u64; 2],
    period_began_ms: u64,
}

impl Standing {
    fn note(&mut self, queue_ms: u64, now_ms: u64) {
        if now_ms >= self.period_began_ms + PERIOD_MS {
            let before_ms = if self.is_fresh(now_ms) { self.least_ms[0] } else { 0 };
            *self = Self { least_ms: [queue_ms, before_ms], period_began_ms: now_ms };
        }
        self.least_ms[0] = self.least_ms[0].min(queue_ms);
    }

    /// Without load there are no readings, and no queue.
    fn is_fresh(self, now_ms: u64) -> bool {
        now_ms < self.period_began_ms + 5 * PERIOD_MS
    }

    fn queue_ms(self, now_ms: u64) -> u64 {
        if self.is_fresh(now_ms) { self.least_ms[0].min(self.least_ms[1]) } else { 0 }
    }
}

#[derive(Clone, Copy, Default)]
struct Peer {
    reported: Standing,
    on_the_way: Standing,
    /// The least that it has taken to acknowledge one of this member's bundles.
    least_trip_ms: Option<u64>,
    /// The newest round trips of messages that wait behind no bundle.
    route_trips_ms: [u64; ROUTE_TRIPS],
}

impl Peer {
    fn queue_ms(&self, now_ms: u64) -> u64 {
        self.reported.queue_ms(now_ms).max(self.on_the_way.queue_ms(now_ms))
    }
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
        self.peers[from.index()].reported.note(queue_ms, now_ms);
    }

    pub fn on_round_trip(&mut self, peer: MemberId, trip_ms: u64) {
        let trips_ms = &mut self.peers[peer.index()].route_trips_ms;
        trips_ms.rotate_right(1);
        trips_ms[0] = trip_ms;
    }

    /// A peer has acknowledged a bundle that this member sent `trip_ms` ago.
    pub fn on_acknowledged(&mut self, from: MemberId, trip_ms: u64, now_ms: u64) {
        let peer = &mut self.peers[from.index()];
        let least_ms = peer.least_trip_ms.map_or(trip_ms, |least_ms| least_ms.min(trip_ms));
        peer.least_trip_ms = Some(least_ms);
        // A route can grow longer, and less load would not bring the least trip back.
        let route_ms = peer.route_trips_ms.into_iter().min().unwrap_or(0);
        peer.on_the_way.note(trip_ms.saturating_sub(least_ms.max(route_ms)), now_ms);
    }

    /// The queue that a quorum of the `working` members stay within. It is 0 if they are too few,
    /// as nothing is certified then anyway.
    pub fn of_quorum_ms(&self, working: MemberSet, now_ms: u64) -> u64 {
        self.within_ms(working, |it| it.queue_ms(now_ms))
    }

    /// The queue at one member, or on the way to it, if its acknowledgements now take `trip_ms` at least.
    pub fn of_member_ms(&self, member: MemberId, trip_ms: Option<u64>, now_ms: u64) -> u64 {
        let peer = &self.peers[member.index()];
        let excess_ms = trip_ms.unwrap_or(0).saturating_sub(peer.least_trip_ms.unwrap_or(0));
        peer.queue_ms(now_ms).max(excess_ms)
    }

    /// The queue of a quorum's CPUs and disks alone.
    pub fn of_work_ms(&self, working: MemberSet, now_ms: u64) -> u64 {
        self.within_ms(working, |it| it.reported.queue_ms(now_ms))
    }

    fn within_ms(&self, working: MemberSet, queue_ms: impl Fn(&Peer) -> u64) -> u64 {
        let queues_ms = working.iter().map(|member| Reverse(queue_ms(&self.peers[member.index()])));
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
        let mut hear = |now_ms, trip_ms| {
            queueing.on_reported(MemberId(3), u64::MAX, now_ms);
            queueing.on_acknowledged(MemberId(2), trip_ms, now_ms);
            queueing.of_quorum_ms(all, now_ms)
        };
        let trips =
            [(0, 220), (100, 220), (200, 900), (250, 230), (300, 300), (400, 310), (999, 900)];
        assert_eq!(trips.map(|(now_ms, trip_ms)| hear(now_ms, trip_ms)), [0, 0, 0, 0, 10, 80, 0]);
    }

    #[test]
    fn a_delay_that_small_messages_meet_too_is_no_queue_for_as_long_as_they_do() {
        let mut queueing = Queueing::new(&Fixture::new(4).committee);
        let mut hear = |now_ms: u64, (count, route_ms), trip_ms| {
            for peer in [1, 2].map(MemberId) {
                (0..count).for_each(|_| queueing.on_round_trip(peer, route_ms));
                queueing.on_acknowledged(peer, trip_ms, now_ms);
                queueing.on_acknowledged(peer, trip_ms, now_ms + 100);
            }
            queueing.of_quorum_ms(MemberSet(0b1111), now_ms + 100)
        };
        assert_eq!(hear(0, (1, 20), 20), 0);
        // The eighth round trip shows that the route is longer, and the first that it is shorter.
        assert_eq!(hear(200, (7, 70), 70), 50);
        assert_eq!(hear(400, (1, 70), 70), 0);
        assert_eq!(hear(600, (1, 70), 110), 40);
        assert_eq!(hear(800, (1, 20), 110), 90);
    }

    #[test]
    fn a_few_slow_round_trips_on_a_full_link_do_not_hide_its_queue() {
        let mut queueing = Queueing::new(&Fixture::new(4).committee);
        for peer in [1, 2].map(MemberId) {
            [20; ROUTE_TRIPS]
                .into_iter()
                .chain([400, 900, 300])
                .for_each(|ms| queueing.on_round_trip(peer, ms));
            for (now_ms, trip_ms) in [(0, 20), (100, 320), (200, 320)] {
                queueing.on_acknowledged(peer, trip_ms, now_ms);
            }
        }
        assert_eq!(queueing.of_quorum_ms(MemberSet(0b1111), 200), 300);
    }
}
