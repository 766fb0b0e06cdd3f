//! Fewer copies: which members get the payloads of this member's lane (J2), and how that duty moves (J3, J6).
//!
//! Each member chooses for its own lane, and nobody has to agree. A bad choice costs time, never safety:
//! a vote needs claims that the payloads are stored (V11), whoever was appointed.

mod claims;
mod ring;

use larkspur_proof::{Committee, MemberId, MemberSet};
use larkspur_safety::tally::nth_highest;
use rand_chacha::rand_core::Rng;

pub use self::claims::Claims;
use self::ring::{own_site, ring_from};
use crate::{Appointment, Recipient, clock::Repeat, context::Context, message::NonVoting};

/// A vote waits for the slowest of `COPIES` holders of every lane. With this many to spare, that is about
/// as long as it takes to hear from a quorum.
const SPARE_HOLDERS: usize = 2;
/// A member that was too slow, or failed as a holder, is chosen last for once to twice this time. Each
/// lane draws its own, or those that left a member together would all come back together.
const PASSED_OVER_MS: u64 = 60_000;
/// Queues (L6) are averaged over about this time, so that a short stall moves nothing.
const MEAN_MS: u64 = 400;
/// A holder is replaced by a member whose mean queue is this much shorter.
const SLOWER_MS: u64 = 20;
/// The mean time between such moves. It is random, or all lanes would leave a member at once.
const MOVE_MS: u64 = 1_000;
/// A member that returns is appointed after a random part of this time. Otherwise all its lanes would send
/// it their backlogs at once, and over cold connections.
const RETURN_MS: u64 = 3_000;
/// An appointment is repeated this often, as a peer that throttles this member reads none.
const REPEAT_MS: u64 = 1_000;

/// What this member knows of another, or of itself.
#[derive(Clone, Default)]
struct Member {
    /// Its last word. That outlasts its link, as its bundles do.
    appointment: Option<Appointment>,
    refuses_manifests: bool,
    slow_until_ms: u64,
    failed_until_ms: u64,
    /// When it counts as working again. It is in the far future for as long as it does not work.
    returns_ms: u64,
    mean_queue_us: u64,
}

pub struct Holders {
    members: Vec<Member>,
    everyone: MemberSet,
    /// From this member on. It is empty when a site has changed.
    ring: Vec<MemberId>,
    /// The leaders that get this lane whole, whether or not they hold it (J6).
    near_leaders: MemberSet,
    passed_over_ms: u64,
    next_move_ms: u64,
    averaged_ms: u64,
    repeats: Repeat,
}

impl Holders {
    pub fn new(committee: &Committee, random: u64) -> Self {
        Self {
            members: vec![Member::default(); committee.size()],
            everyone: committee.ids().collect(),
            ring: Vec::new(),
            near_leaders: MemberSet::default(),
            passed_over_ms: PASSED_OVER_MS + random % PASSED_OVER_MS,
            next_move_ms: 0,
            averaged_ms: 0,
            repeats: Repeat::default(),
        }
    }

    /// The holders that a lane's member last named, in its order. With `None`, everyone holds the lane.
    pub fn appointed(&self, lane: MemberId) -> Option<&[MemberId]> {
        let appointment = self.members[lane.index()].appointment.as_ref()?;
        Some(&appointment.holders[..]).filter(|it| !it.is_empty())
    }

    pub fn of(&self, lane: MemberId) -> MemberSet {
        self.appointed(lane).map_or(self.everyone, |it| it.iter().copied().collect())
    }

    /// The members that get only the manifests of this member's lane.
    pub fn manifest_takers(&self, me: MemberId) -> MemberSet {
        let others = self.everyone.difference(self.of(me).union(self.near_leaders));
        others.iter().filter(|it| !self.members[it.index()].refuses_manifests).collect()
    }

    /// Whether an honest member could have sent it: it names members, each once, and itself first.
    pub fn is_well_formed(
        &self,
        from: MemberId,
        Appointment { holders, .. }: &Appointment,
    ) -> bool {
        let mut named = MemberSet::default();
        holders.first().is_none_or(|&first| first == from)
            && holders.iter().all(|&it| it.index() < self.members.len() && named.insert(it))
    }

    pub fn on_appointment(&mut self, me: MemberId, from: MemberId, appointment: Appointment) {
        let member = &mut self.members[from.index()];
        if member.appointment.as_ref().map(|it| it.site) != Some(appointment.site) {
            self.ring.clear();
        }
        member.refuses_manifests =
            !appointment.takes_manifests || appointment.volunteers_for.contains(me);
        member.appointment = Some(appointment);
    }

    /// A peer that has yet to speak over a new link is taken to see the same load as this member.
    pub fn on_link_up(&mut self, cx: &mut Context, peer: MemberId) {
        self.members[peer.index()].refuses_manifests = false;
        if let Some(own) = self.members[cx.me.index()].appointment.clone() {
            cx.outbox.send(Recipient::One(peer), NonVoting::Holders(own));
        }
    }

    /// These members were appointed, and have not done what a holder must.
    pub fn on_failed(&mut self, members: MemberSet, now_ms: u64) {
        for member in members.iter() {
            self.members[member.index()].failed_until_ms = now_ms + self.passed_over_ms;
        }
    }

    /// Takes a reading of each member's queue. None counts as longer than the mean's span.
    pub fn note_queues(&mut self, queue_ms: impl Fn(MemberId) -> u64, now_ms: u64) {
        let weight = (now_ms - std::mem::replace(&mut self.averaged_ms, now_ms)).min(MEAN_MS);
        for (id, member) in (0..).map(MemberId).zip(&mut self.members).filter(|_| weight > 0) {
            let queue_us = 1_000 * queue_ms(id).min(MEAN_MS);
            member.mean_queue_us =
                (member.mean_queue_us * (MEAN_MS - weight) + queue_us * weight) / MEAN_MS;
        }
    }

    /// Near leaders (J6): a leader that has only a manifest must wait for f+1 holders' acknowledgements (J4).
    /// For a distant leader those are hardly later than the manifest, but for a near one they take a round
    /// trip to a far site. So those of the `leaders` that are near get the payloads, while they keep up.
    pub fn follow_leaders(&mut self, cx: &Context, leaders: MemberSet) {
        let (now_ms, holders) = (cx.clock.now_ms, self.of(cx.me));
        let queues_us = holders.iter().map(|it| self.members[it.index()].mean_queue_us);
        let usual_us = nth_highest(queues_us, holders.len().div_ceil(2)).unwrap_or(0);
        for leader in self.near_leaders.difference(holders).iter() {
            let member = &mut self.members[leader.index()];
            if member.mean_queue_us >= usual_us + 1_000 * SLOWER_MS {
                member.slow_until_ms = now_ms + self.passed_over_ms;
            }
        }
        let is_near = |&leader: &MemberId| {
            let trip_ms = cx.peers.measured_trip_ms(leader);
            trip_ms.is_some_and(|ms| ms < cx.peers.least_quorum_trip_ms() * 3 / 4)
        };
        let has_room = |leader: &MemberId| {
            let Member { failed_until_ms, slow_until_ms, returns_ms, .. } =
                self.members[leader.index()];
            failed_until_ms.max(slow_until_ms).max(returns_ms) <= now_ms
        };
        self.near_leaders = leaders.iter().filter(is_near).filter(has_room).collect();
    }

    /// Appoints the lane's holders, which are everyone if it `needs_all`, and announces any change.
    pub fn appoint(&mut self, cx: &mut Context, needs_all: bool) {
        let is_busy = |lane: &MemberId| {
            self.members[lane.index()].appointment.as_ref().is_some_and(|it| it.is_lane_busy)
        };
        if cx.responsive().iter().filter(is_busy).count() >= cx.committee.quorum() {
            cx.manifest_mode.on_busy_quorum(cx.clock.now_ms);
        }
        let (takes_manifests, is_lane_busy) =
            (cx.takes_manifests(), cx.manifest_mode.is_lane_busy(cx.clock.now_ms));
        let holders = match takes_manifests && !needs_all {
            true => self.choose(cx),
            false => Vec::new(),
        };
        let (site, volunteers_for) = (own_site(cx), cx.held_lanes.lanes(cx.clock.now_ms));
        let own = Appointment { holders, site, takes_manifests, is_lane_busy, volunteers_for };
        let has_changed = self.members[cx.me.index()].appointment.as_ref() != Some(&own);
        if self.repeats.due(&cx.clock, REPEAT_MS) || has_changed {
            self.on_appointment(cx.me, cx.me, own.clone());
            cx.outbox.send(Recipient::All, NonVoting::Holders(own));
        }
    }

    fn choose(&mut self, cx: &mut Context) -> Vec<MemberId> {
        let working = self.count_working(cx);
        let mut row = self.row(cx);
        let others = holder_count(&cx.committee, working).saturating_sub(1).min(row.len());
        if cx.clock.now_ms >= self.next_move_ms {
            self.next_move_ms = cx.clock.now_ms + MOVE_MS / 2 + cx.rng.next_u64() % MOVE_MS;
            self.replace_slowest(row.split_at(others), cx.clock.now_ms);
            row = self.row(cx);
        }
        [cx.me].into_iter().chain(row).take(1 + others).collect()
    }

    /// Notes who has stopped working or started again, and counts those that have worked for a while.
    fn count_working(&mut self, cx: &mut Context) -> usize {
        let (responsive, now_ms) = (cx.responsive(), cx.clock.now_ms);
        for (id, member) in (0..).map(MemberId).zip(&mut self.members) {
            if id != cx.me && !responsive.contains(id) {
                member.returns_ms = u64::MAX;
            } else if member.returns_ms == u64::MAX {
                member.returns_ms = now_ms + cx.rng.next_u64() % RETURN_MS;
            }
        }
        self.members.iter().filter(|it| it.returns_ms <= now_ms).count()
    }

    /// The working peers, in the order in which they are appointed: that of the ring, except that those
    /// that were lately passed over, or have just returned, come last, and the latest of them last of all.
    fn row(&mut self, cx: &Context) -> Vec<MemberId> {
        if self.ring.is_empty() {
            let members = cx.committee.ids().zip(&self.members);
            let sites = members.map(|(id, it)| it.appointment.as_ref().map_or(id, |it| it.site));
            self.ring = ring_from(cx.me, &Vec::from_iter(sites));
        }
        let is_working = |peer: &MemberId| self.members[peer.index()].returns_ms < u64::MAX;
        let mut row = Vec::from_iter(self.ring[1..].iter().copied().filter(is_working));
        row.sort_by_key(|peer| {
            let Member { failed_until_ms, slow_until_ms, returns_ms, .. } =
                self.members[peer.index()];
            [failed_until_ms, returns_ms, slow_until_ms]
                .map(|ms| ms.saturating_sub(cx.clock.now_ms))
        });
        row
    }

    /// Moving (J3): passes over the slowest holder, if one of the `rest` of the row is faster, and over
    /// all that come before that one.
    fn replace_slowest(&mut self, (holders, rest): (&[MemberId], &[MemberId]), now_ms: u64) {
        let queue_ms = |peer: MemberId| self.members[peer.index()].mean_queue_us / 1_000;
        let Some(slowest) = holders.iter().max_by_key(|&&it| queue_ms(it)) else { return };
        let is_faster = |&peer: &MemberId| {
            let Member { failed_until_ms, returns_ms, .. } = self.members[peer.index()];
            failed_until_ms.max(returns_ms) <= now_ms
                && queue_ms(peer) + SLOWER_MS <= queue_ms(*slowest)
        };
        if let Some(at) = rest.iter().position(is_faster) {
            for peer in rest[..at].iter().chain([slowest]) {
                self.members[peer.index()].slow_until_ms = now_ms + self.passed_over_ms;
            }
        }
    }
}

/// Appointing (J2): holders are to the working members as `COPIES` is to a quorum.
fn holder_count(committee: &Committee, working: usize) -> usize {
    let (copies, quorum) = (committee.copies(), committee.quorum());
    let spare_members = working.saturating_sub(quorum);
    copies + ((copies * spare_members + quorum / 2) / quorum).max(spare_members.min(SPARE_HOLDERS))
}

#[cfg(test)]
mod tests;
