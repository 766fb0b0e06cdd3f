//! This member's opinion of the others: who is there, who has misbehaved, who asks for too much.
//! A wrong opinion costs time, never safety.

mod buckets;
mod speed;

use std::cmp::Reverse;

use larkspur_proof::{MemberId, MemberSet};
use larkspur_safety::tally::nth_highest;

pub use self::buckets::{Buckets, PROOF_TOKENS};
pub use self::speed::PeerSpeed;
use crate::{clock::Clock, heartbeat};

/// How long a peer that was caught misbehaving is ignored.
pub const BAN_MS: u64 = 60_000;
/// How long a peer that says it cannot lead is believed. It repeats itself well before.
const UNABLE_MS: u64 = 1_500;
/// A peer that has left a ping unanswered for this long is not merely busy.
const ABSENT_MS: u64 = 2_000;
/// Heartbeats shorten the wait for a peer by this much at most, as a longer route also varies more.
const MOST_SAVED_MS: u64 = 100;

#[derive(Clone, Default)]
struct Peer {
    linked_since_ms: Option<u64>,
    heard_ms: u64,
    /// When the first and the last ping since then went out.
    pinged_ms: Option<(u64, u64)>,
    /// About the longest that it has lately taken to answer.
    round_trip_ms: Option<u64>,
    /// The shortest over this link.
    least_trip_ms: u64,
    /// The last three over this link.
    recent_trips_ms: [Option<u64>; 3],
    /// Until when it is sure to send heartbeats.
    beats_until_ms: u64,
    unable_until_ms: u64,
    banned_until_ms: u64,
}

impl Peer {
    /// The part of the round trip that a ping sent at `pinged_ms` need not be given, as a heartbeat
    /// should be on its way already.
    fn saved_ms(&self, pinged_ms: u64) -> u64 {
        if pinged_ms < self.beats_until_ms { self.least_trip_ms.min(MOST_SAVED_MS) } else { 0 }
    }
}

pub struct Peers {
    me: MemberId,
    peers: Vec<Peer>,
    /// As of the last survey.
    silent: MemberSet,
    /// Those whose answers to a ping are overdue, by their own round trips.
    overdue: MemberSet,
    /// Those that a quorum suspects (T9), as of the last step. They need not be silent yet.
    pub frozen: MemberSet,
    /// Those that read nothing of the payloads that wait for them (T11).
    pub stuck: MemberSet,
    least_quorum_trip_ms: u64,
}

impl Peers {
    pub fn new(me: MemberId, size: usize) -> Self {
        let silent = (0..size as u8).map(MemberId).filter(|&member| member != me).collect();
        let (overdue, frozen, stuck) = Default::default();
        Self {
            me,
            peers: vec![Peer::default(); size],
            silent,
            overdue,
            frozen,
            stuck,
            least_quorum_trip_ms: 0,
        }
    }

    pub fn link_up(&mut self, member: MemberId, now_ms: u64) {
        let peer = &mut self.peers[member.index()];
        (peer.linked_since_ms, peer.round_trip_ms) = (Some(now_ms), None);
        (peer.least_trip_ms, peer.beats_until_ms) = (u64::MAX, 0);
        peer.recent_trips_ms = Default::default();
        self.hear(member, now_ms);
    }

    pub fn link_down(&mut self, member: MemberId) {
        self.peers[member.index()].linked_since_ms = None;
    }

    /// Notes that a message came, and says whether to read it.
    pub fn hear(&mut self, member: MemberId, now_ms: u64) -> bool {
        let peer = &mut self.peers[member.index()];
        // A peer that was suspected by mistake is given longer the next time.
        if let Some(((first_ms, _), trip_ms)) = peer.pinged_ms.zip(peer.round_trip_ms) {
            peer.round_trip_ms = Some(trip_ms.max(now_ms - first_ms + peer.saved_ms(first_ms)));
        }
        (peer.heard_ms, peer.pinged_ms) = (now_ms, None);
        peer.banned_until_ms <= now_ms
    }

    /// Takes the round trip that is measured each second (T5). A slow one is forgotten by eighths.
    pub fn on_round_trip(&mut self, member: MemberId, trip_ms: u64) {
        let Peer { round_trip_ms: longest_ms, least_trip_ms, .. } = &mut self.peers[member.index()];
        *least_trip_ms = trip_ms.min(*least_trip_ms);
        *longest_ms = longest_ms.map(|ms| ms.min(ABSENT_MS) * 7 / 8).max(Some(trip_ms));
        let recent_ms = &mut self.peers[member.index()].recent_trips_ms;
        *recent_ms = [Some(trip_ms), recent_ms[0], recent_ms[1]];
    }

    /// Works out how near a quorum is. The honest members are one, so Byzantine ones cannot lengthen that.
    pub fn measure_quorum(&mut self, quorum: usize) {
        let measured = self.peers.iter().filter(|it| it.round_trip_ms.is_some());
        let trips_ms = measured.map(|it| it.least_trip_ms).chain([0]).map(Reverse);
        self.least_quorum_trip_ms = nth_highest(trips_ms, quorum).map_or(0, |it| it.0);
    }

    /// The round trip to a quorum, without queues.
    pub fn least_quorum_trip_ms(&self) -> u64 {
        self.least_quorum_trip_ms
    }

    /// The shortest round trip over the present link, or 0 if none has been measured.
    pub fn least_trip_ms(&self, member: MemberId) -> u64 {
        self.measured_trip_ms(member).unwrap_or(0)
    }

    /// The same, or `None`.
    pub fn measured_trip_ms(&self, member: MemberId) -> Option<u64> {
        let peer = &self.peers[member.index()];
        peer.round_trip_ms.map(|_| peer.least_trip_ms)
    }

    /// The least of its last three round trips, so that one stall does not show. `None` without a link.
    pub fn recent_trip_ms(&self, member: MemberId) -> Option<u64> {
        let peer = &self.peers[member.index()];
        peer.linked_since_ms.and(peer.recent_trips_ms.into_iter().flatten().min())
    }

    /// It has proposed bundles.
    pub fn expect_heartbeats(&mut self, member: MemberId, now_ms: u64) {
        self.peers[member.index()].beats_until_ms = now_ms + heartbeat::EXPECTED_MS;
    }

    pub fn set_able(&mut self, member: MemberId, able: bool, now_ms: u64) {
        self.peers[member.index()].unable_until_ms = if able { 0 } else { now_ms + UNABLE_MS };
    }

    pub fn ban(&mut self, member: MemberId, now_ms: u64) {
        self.peers[member.index()].banned_until_ms = now_ms + BAN_MS;
    }

    /// Decides who is silent, and returns whom to ping. Only a `busy` member pings, so an idle
    /// committee is quiet; and only an unanswered ping counts, so a quiet peer is not suspected.
    /// A peer may be quiet for `slack_ms`. It then has that long, or half of that beyond its round trip.
    pub fn survey(
        &mut self,
        clock: &Clock,
        busy: bool,
        (silence_ms, slack_ms): (u64, u64),
    ) -> Vec<MemberId> {
        let (mut to_ping, ping_ms) = (Vec::new(), silence_ms / 3);
        let quiet_ms = slack_ms.min(ping_ms);
        (self.silent, self.overdue) = Default::default();
        for (member, peer) in (0..).map(MemberId).zip(&mut self.peers) {
            if member == self.me {
                continue;
            }
            let (first_ms, last_ms) = peer.pinged_ms.unwrap_or((clock.now_ms, peer.heard_ms));
            let linked = peer.linked_since_ms.is_some();
            let wait_ms = if peer.pinged_ms.is_some() { ping_ms } else { quiet_ms };
            if busy && linked && clock.passed(last_ms, wait_ms) {
                peer.pinged_ms = Some((first_ms, clock.now_ms));
                clock.wake_in(ping_ms);
                to_ping.push(member);
            }
            let has_waited = |ms| peer.pinged_ms.is_some() && clock.passed(first_ms, ms);
            let trip_ms = peer.round_trip_ms.map(|ms| ms.saturating_sub(peer.saved_ms(first_ms)));
            if trip_ms.is_some_and(|ms| has_waited(slack_ms.max(ms + slack_ms / 2))) {
                self.overdue.insert(member);
            }
            let unanswered = has_waited(silence_ms - quiet_ms);
            if !linked || unanswered || peer.banned_until_ms > clock.now_ms {
                self.silent.insert(member);
            }
        }
        to_ping
    }

    /// The silent peers that a quorum cannot count on (F3).
    pub fn absent(&self, now_ms: u64) -> MemberSet {
        let is_absent = |member: &MemberId| {
            let peer = &self.peers[member.index()];
            peer.linked_since_ms.is_none()
                || peer.banned_until_ms > now_ms
                || peer.pinged_ms.is_some_and(|(first_ms, _)| first_ms + ABSENT_MS <= now_ms)
        };
        self.silent.iter().filter(is_absent).collect()
    }

    /// Until the next survey.
    pub fn count_as_silent(&mut self, members: MemberSet) {
        self.silent.0 |= members.0;
    }

    pub fn is_silent(&self, member: MemberId) -> bool {
        self.silent.contains(member)
    }

    /// The peers that are silent, overdue or stuck. That has no effect until a quorum agrees (T9).
    pub fn suspected(&self) -> MemberSet {
        MemberSet(self.silent.0 | self.overdue.0 | self.stuck.0)
    }

    /// Stuck payloads (T11): whether this member's payloads reach too few of the peers that it hears.
    /// Faulty peers can refuse to read, and so can neither cause that alone, nor hide it.
    pub fn are_payloads_stuck(&self, max_faulty: usize) -> bool {
        let (heard, stuck) = (self.heard(), self.heard().intersection(self.stuck));
        stuck.len() > max_faulty && heard.len() - stuck.len() <= max_faulty
    }

    /// Whether it is there, and says that it has caught up.
    pub fn is_working(&self, member: MemberId, now_ms: u64) -> bool {
        !self.is_silent(member) && self.peers[member.index()].unable_until_ms <= now_ms
    }

    /// Whether all that it has sent since `since_ms` must have come, or still be coming.
    pub fn is_linked_since(&self, member: MemberId, since_ms: u64) -> bool {
        self.peers[member.index()].linked_since_ms.is_some_and(|linked_ms| linked_ms <= since_ms)
    }

    /// The other members that are not silent.
    pub fn heard(&self) -> MemberSet {
        self.others().filter(|&member| !self.is_silent(member)).collect()
    }

    pub fn unheard_for(&self, wait_ms: u64, now_ms: u64) -> MemberSet {
        self.others().filter(|it| self.peers[it.index()].heard_ms + wait_ms < now_ms).collect()
    }

    pub fn linked(&self) -> MemberSet {
        self.others().filter(|&member| self.is_linked_since(member, u64::MAX)).collect()
    }

    fn others(&self) -> impl Iterator<Item = MemberId> {
        (0..self.peers.len() as u8).map(MemberId).filter(|&member| member != self.me)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Now;

    const PEER: MemberId = MemberId(1);

    /// How long after it was last heard, at `heard_ms`, the peer is suspected, and is silent.
    fn waits_ms(peers: &mut Peers, heard_ms: u64, for_ms: u64) -> [Option<u64>; 2] {
        peers.hear(PEER, heard_ms);
        let mut waits_ms = [None; 2];
        for ms in 0..=for_ms {
            peers.survey(
                &Clock::new(Now { steady_ms: heard_ms + ms, unix_ms: 0 }),
                true,
                (300, 50),
            );
            let holds = [peers.suspected().contains(PEER), peers.is_silent(PEER)];
            waits_ms = [0, 1].map(|nth| waits_ms[nth].or(holds[nth].then_some(ms)));
        }
        waits_ms
    }

    #[test]
    fn payloads_are_stuck_once_only_peers_that_may_be_faulty_read_them() {
        let mut peers = Peers::new(MemberId(0), 7);
        (1..7).for_each(|peer| peers.link_up(MemberId(peer), 0));
        peers.survey(&Clock::new(Now { steady_ms: 0, unix_ms: 0 }), false, (300, 50));
        let verdicts = [2, 3, 4, 6].map(|count| {
            peers.stuck = (1..=count).map(MemberId).collect();
            assert_eq!(peers.suspected(), peers.stuck);
            peers.are_payloads_stuck(2)
        });
        assert_eq!(verdicts, [false, false, true, true]);
    }

    fn linked() -> Peers {
        let mut peers = Peers::new(MemberId(0), 2);
        peers.link_up(PEER, 0);
        peers
    }

    #[test]
    fn a_peer_is_suspected_by_its_own_round_trip_and_silent_by_the_setting() {
        for (trip_ms, suspected_ms) in
            [(None, 300), (Some(2), 100), (Some(70), 145), (Some(900), 300)]
        {
            let mut peers = linked();
            trip_ms.into_iter().for_each(|ms| peers.on_round_trip(PEER, ms));
            assert_eq!(waits_ms(&mut peers, 0, 400), [Some(suspected_ms), Some(300)]);
        }
    }

    #[test]
    fn a_peer_that_owes_heartbeats_is_given_only_the_spread_of_its_round_trips() {
        for (trips_ms, heard_ms, suspected_ms) in
            [([70, 70], 0, 100), ([70, 130], 0, 135), ([200, 200], 0, 175), ([70, 70], 200, 145)]
        {
            let mut peers = linked();
            trips_ms.into_iter().for_each(|ms| peers.on_round_trip(PEER, ms));
            peers.expect_heartbeats(PEER, 0);
            assert_eq!(waits_ms(&mut peers, heard_ms, 400), [Some(suspected_ms), Some(300)]);
        }
    }

    #[test]
    fn a_late_answer_lengthens_the_wait_until_prompt_ones_have_followed() {
        let mut peers = linked();
        peers.on_round_trip(PEER, 20);
        assert_eq!(waits_ms(&mut peers, 0, 200), [Some(100), None]);
        assert_eq!(waits_ms(&mut peers, 200, 200), [None, None]);
        peers.hear(PEER, 400);
        (0..20).for_each(|_| peers.on_round_trip(PEER, 20));
        assert_eq!(waits_ms(&mut peers, 400, 200), [Some(100), None]);
    }
}
