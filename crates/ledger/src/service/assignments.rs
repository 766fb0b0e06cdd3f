//! Striped posting (G15a): at high rates the ledger tells each member which heights to post.
//!
//! It decides only who uploads what. Every post is checked in the same way, whoever sends it.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    time::Duration,
};

use larkspur_proof::{Committee, Height, MemberId};
use tokio::time::Instant;

use crate::poster::POST_BYTES;

/// One poster carries about 100 MB/s across a continent. Striping starts at half of that, and ends
/// at a quarter, so that a rate near either does not switch it back and forth.
const START_BYTES_PER_S: f64 = 48e6;
const STOP_BYTES_PER_S: f64 = 24e6;
/// Striping goes on for this long at a lower rate. Posts that share a full link all arrive at once.
const STOP_DELAY: Duration = Duration::from_secs(5);
/// Batches may suddenly be larger than those before, so no assignment has more.
const MAX_BATCHES: usize = 8;
/// The most that one member has yet to deliver. With one, its link would idle for a round trip.
const MAX_HELD: usize = 2;
/// The most assignments that are not yet on disk, and at most two for each member. Each can hold one
/// post in the memory that is reserved for members (G16).
const WINDOW: usize = 64;
/// An assignment is late after twice the median member's delivery time, and this much more. It is
/// also the delivery time of a member that has not delivered yet.
const MARGIN: Duration = Duration::from_millis(200);

/// Who has been asked for which of the heights after the posted one.
#[derive(Default)]
pub(super) struct Assignments {
    /// Posted bytes, each decaying with a time constant of 1 s, which makes the sum a rate.
    bytes_per_s: f64,
    measured_at: Option<Instant>,
    active_until: Option<Instant>,
    /// See [`Service::always_assigning`](super::Service::always_assigning).
    pub(super) ignores_rate: bool,
    /// The mean size of the batches in the last post.
    batch_bytes: usize,
    /// Consecutive, from the lowest.
    open: VecDeque<Assignment>,
    /// The heights of each post that has been checked, and waits for its turn or for the disk.
    arrived: Vec<Range<Height>>,
    /// How long each member's last delivery took.
    delivery_times: BTreeMap<MemberId, Duration>,
    /// The last f members that were late. They are given nothing.
    suspended: VecDeque<MemberId>,
}

struct Assignment {
    heights: Range<Height>,
    /// Who was asked and when. All but the last were late.
    holders: Vec<(MemberId, Instant)>,
}

impl Assignments {
    /// Whether members should post only what they are assigned.
    pub(super) fn is_active(&mut self, now: Instant) -> bool {
        let elapsed = now - self.measured_at.replace(now).unwrap_or(now);
        self.bytes_per_s *= (-elapsed.as_secs_f64()).exp();
        let was_active = self.active_until > Some(now);
        if self.bytes_per_s >= if was_active { STOP_BYTES_PER_S } else { START_BYTES_PER_S } {
            self.active_until = Some(now + STOP_DELAY);
        } else if !was_active && !self.ignores_rate {
            self.open.clear();
            return false;
        }
        true
    }

    /// Counts a member's post. Repeats count too, as rivals' copies can crowd out all that is new.
    pub(super) fn note_post(&mut self, batches: usize, bytes: usize, now: Instant) {
        self.is_active(now);
        self.bytes_per_s += bytes as f64;
        self.batch_bytes = bytes.checked_div(batches).unwrap_or(self.batch_bytes);
    }

    /// Notes a post that has been checked. Call [`Self::depart`] when it is stored or given up.
    pub(super) fn arrive(&mut self, heights: Range<Height>, from: Option<MemberId>, now: Instant) {
        let assignment = self.open.iter().find(|it| it.heights.end == heights.end);
        let holder = assignment.and_then(|it| it.holders.iter().rfind(|it| Some(it.0) == from));
        self.delivery_times.extend(holder.map(|&(member, since)| (member, now - since)));
        self.arrived.push(heights);
    }

    pub(super) fn depart(&mut self, heights: &Range<Height>) {
        let index = self.arrived.iter().position(|it| it == heights);
        self.arrived.swap_remove(index.expect("it has arrived"));
    }

    /// The heights that `member` should post now, if any. Its log ends at `newest`.
    pub(super) fn assign(
        &mut self,
        committee: &Committee,
        (member, newest): (MemberId, Height),
        posted: Height,
        now: Instant,
    ) -> Option<Range<Height>> {
        self.open.retain_mut(|it| {
            it.heights.start = it.heights.start.max(posted.next());
            !it.heights.is_empty()
        });
        if !self.is_active(now) || self.suspended.contains(&member) {
            return None;
        }
        let (timeout, mut late, mut held) = (self.timeout(committee, now), None, 0);
        for (index, it) in self.open.iter().enumerate().filter(|(_, it)| self.is_awaited(it)) {
            let &(holder, since) = it.holders.last()?;
            held += usize::from(holder == member);
            let may_take_over =
                holder != member && now - since > timeout && it.heights.end <= newest.next();
            late = late.or(may_take_over.then_some((index, holder)));
        }
        if held >= MAX_HELD {
            return None;
        }
        if let Some((index, holder)) = late {
            self.suspended.retain(|&it| it != holder);
            self.suspended.push_front(holder);
            self.suspended.truncate(committee.max_faulty());
            let Assignment { heights, holders } = &mut self.open[index];
            holders.retain(|&(it, _)| it != member);
            holders.push((member, now));
            return Some(heights.clone());
        }
        let start = self.open.back().map_or(posted.next(), |last| last.heights.end);
        let count = (POST_BYTES / self.batch_bytes.max(1)).clamp(1, MAX_BATCHES);
        let heights = start..start.plus(count as u64).min(newest.next());
        if heights.is_empty() || self.open.len() >= WINDOW.min(2 * committee.size()) {
            return None;
        }
        self.open.push_back(Assignment { heights: heights.clone(), holders: vec![(member, now)] });
        Some(heights)
    }

    /// A holder that needs several posts sends each once the one before is stored.
    fn is_awaited(&self, assignment: &Assignment) -> bool {
        !self.arrived.iter().any(|post| post.contains(&assignment.heights.start))
    }

    /// Each member counts once, so f of them cannot move the median beyond an honest member's time.
    /// A delivery that is under way counts too, or a link that has just filled would make all late.
    fn timeout(&self, committee: &Committee, now: Instant) -> Duration {
        let mut longest = self.delivery_times.clone();
        let awaited = self.open.iter().filter(|it| self.is_awaited(it));
        for &(member, since) in awaited.filter_map(|it| it.holders.last()) {
            let time = longest.entry(member).or_insert(MARGIN);
            *time = (now - since).max(*time);
        }
        let time = |member| longest.get(&member).copied().unwrap_or(MARGIN);
        let mut times = Vec::from_iter(committee.ids().map(time));
        times.sort_unstable();
        2 * times[times.len() / 2] + MARGIN
    }
}

#[cfg(test)]
mod tests {
    use larkspur_proof::fixtures::Fixture;

    use super::*;

    const BATCH_BYTES: usize = 3_800_000;
    const BATCH_MS: u64 = 20;
    const BACKLOG: u64 = 500;

    /// What members 0 to 9 do. They ask every millisecond, for heights that need not exist.
    #[derive(Clone, Copy, PartialEq)]
    enum Faulty {
        Never,
        DeliverAfterMs(u64),
        /// Each post is cancelled once it has been checked.
        Withdraw,
    }

    /// Plays 20 s at 500,000 transactions a second, after a backlog of 10 s, with honest members that
    /// ask every 100 ms. Returns how many batches are not stored, and how many were assigned again.
    fn play(delivery_ms: u64, faulty: Faulty) -> (u64, u64) {
        let (committee, began) = (Fixture::new(31).committee, Instant::now());
        let (mut table, mut posted, mut under_way) = (Assignments::default(), Height(0), vec![]);
        let (mut highest, mut again, mut newest) = (Height(0), 0, Height(0));
        table.note_post(26, 26 * BATCH_BYTES, began);
        for ms in 0..20_000 {
            let now = began + Duration::from_millis(ms);
            newest = Height(BACKLOG + ms / BATCH_MS);
            // As a lone poster does, when striping has stopped.
            if !table.is_active(now) {
                table.note_post(1, BATCH_BYTES, now);
            }
            for member in committee.ids() {
                let (claimed, takes_ms) = match faulty {
                    Faulty::DeliverAfterMs(ms) if member.0 < 10 => (Height(u64::MAX), ms),
                    Faulty::Withdraw if member.0 < 10 => (newest, 1),
                    _ if ms % 100 == u64::from(member.0) * 3 => (newest, delivery_ms),
                    _ => continue,
                };
                if let Some(heights) = table.assign(&committee, (member, claimed), posted, now) {
                    again += u64::from(heights.start <= highest);
                    highest = highest.max(heights.start);
                    under_way.push((ms + takes_ms, member, heights));
                }
            }
            let has_come = |it: &mut (u64, _, Range<Height>)| it.0 <= ms && it.2.start <= newest;
            for (_, member, heights) in under_way.extract_if(.., has_come) {
                table.arrive(heights.clone(), Some(member), now);
                if faulty == Faulty::Withdraw && member.0 < 10 {
                    table.depart(&heights);
                }
            }
            while let Some(post) =
                table.arrived.iter().find(|it| it.start <= posted.next()).cloned()
            {
                table.depart(&post);
                if post.start > posted {
                    posted = post.start;
                    table.note_post(1, BATCH_BYTES, now);
                }
            }
            assert!(table.open.len() <= WINDOW);
        }
        (newest.0 - posted.0, again)
    }

    #[test]
    fn honest_members_clear_a_backlog_with_no_copies() {
        let (unposted, again) = play(250, Faulty::Never);
        assert!(unposted < 20 && again == 0, "{unposted}, {again}");
    }

    #[test]
    fn ten_faulty_members_cannot_keep_a_backlog_from_clearing() {
        let delays = [600, 690, 800, 60_000].map(Faulty::DeliverAfterMs);
        for faulty in delays.into_iter().chain([Faulty::Withdraw]) {
            let (unposted, again) = play(250, faulty);
            assert!(unposted < 50 && again < 150, "{unposted}, {again}");
        }
    }

    #[test]
    fn members_that_are_all_slow_are_not_taken_for_late() {
        let (unposted, again) = play(1_000, Faulty::Never);
        assert!(unposted < BACKLOG + 550 && again == 0, "{unposted}, {again}");
    }

    #[test]
    fn striping_outlasts_a_few_seconds_in_which_nothing_arrives() {
        let (mut table, began) = (Assignments::default(), Instant::now());
        table.note_post(13, 13 * BATCH_BYTES, began);
        let active = [0, 4, 6].map(|seconds| table.is_active(began + Duration::from_secs(seconds)));
        assert_eq!(active, [true, true, false]);
    }

    #[test]
    fn nothing_is_assigned_at_a_rate_that_one_poster_carries() {
        let (mut table, began) = (Assignments::default(), Instant::now());
        for now in (0..100).map(|tenth| began + Duration::from_millis(100 * tenth)) {
            table.note_post(5, 4_000_000, now);
            assert!(!table.is_active(now));
        }
    }
}
