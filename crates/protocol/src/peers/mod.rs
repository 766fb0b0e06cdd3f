//! This member's opinion of the others: who is there, who has misbehaved, who asks for too much.
//! A wrong opinion costs time, never safety.

mod buckets;

use larkspur_proof::{MemberId, MemberSet};

pub use self::buckets::{Buckets, PROOF_TOKENS};
use crate::clock::Clock;

/// How long a peer that was caught misbehaving is ignored.
pub const BAN_MS: u64 = 60_000;
/// How long a peer that says it cannot lead is believed. It repeats itself well before.
const UNABLE_MS: u64 = 1_500;
/// A peer that has left a ping unanswered for this long is not merely busy.
const ABSENT_MS: u64 = 2_000;

#[derive(Clone, Default)]
struct Peer {
    linked_since_ms: Option<u64>,
    heard_ms: u64,
    /// When the first and the last ping since then went out.
    pinged_ms: Option<(u64, u64)>,
    unable_until_ms: u64,
    banned_until_ms: u64,
}

pub struct Peers {
    me: MemberId,
    peers: Vec<Peer>,
    /// As of the last survey.
    silent: MemberSet,
}

impl Peers {
    pub fn new(me: MemberId, size: usize) -> Self {
        let silent = (0..size as u8).map(MemberId).filter(|&member| member != me).collect();
        Self { me, peers: vec![Peer::default(); size], silent }
    }

    pub fn link_up(&mut self, member: MemberId, now_ms: u64) {
        self.peers[member.index()].linked_since_ms = Some(now_ms);
        self.hear(member, now_ms);
    }

    pub fn link_down(&mut self, member: MemberId) {
        self.peers[member.index()].linked_since_ms = None;
    }

    /// Notes that a message came, and says whether to read it.
    pub fn hear(&mut self, member: MemberId, now_ms: u64) -> bool {
        let peer = &mut self.peers[member.index()];
        (peer.heard_ms, peer.pinged_ms) = (now_ms, None);
        peer.banned_until_ms <= now_ms
    }

    pub fn set_able(&mut self, member: MemberId, able: bool, now_ms: u64) {
        self.peers[member.index()].unable_until_ms = if able { 0 } else { now_ms + UNABLE_MS };
    }

    pub fn ban(&mut self, member: MemberId, now_ms: u64) {
        self.peers[member.index()].banned_until_ms = now_ms + BAN_MS;
    }

    /// Decides who is silent, and returns whom to ping. Only a `busy` member pings, so an idle
    /// committee is quiet; and only an unanswered ping counts, so a quiet peer is not suspected.
    pub fn survey(&mut self, clock: &Clock, busy: bool, silence_ms: u64) -> Vec<MemberId> {
        let (mut to_ping, ping_ms) = (Vec::new(), silence_ms / 3);
        self.silent = MemberSet::default();
        for (member, peer) in (0..).map(MemberId).zip(&mut self.peers) {
            if member == self.me {
                continue;
            }
            let (first_ms, last_ms) = peer.pinged_ms.unwrap_or((clock.now_ms, peer.heard_ms));
            let linked = peer.linked_since_ms.is_some();
            if busy && linked && clock.passed(last_ms, ping_ms) {
                peer.pinged_ms = Some((first_ms, clock.now_ms));
                clock.wake_in(ping_ms);
                to_ping.push(member);
            }
            let unanswered = peer.pinged_ms.is_some() && clock.passed(first_ms, 2 * ping_ms);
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

    pub fn linked(&self) -> MemberSet {
        self.others().filter(|&member| self.is_linked_since(member, u64::MAX)).collect()
    }

    fn others(&self) -> impl Iterator<Item = MemberId> {
        (0..self.peers.len() as u8).map(MemberId).filter(|&member| member != self.me)
    }
}
