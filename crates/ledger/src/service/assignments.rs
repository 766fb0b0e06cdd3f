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
/// Striping is reviewed each time that it has been on for this long, in one spell or in several.
const REVIEW_AFTER: Duration = Duration::from_secs(20);
/// If it has stored less than [`STOP_BYTES_PER_S`] in that time, it stays off for this long. So a faulty
/// member that keeps it on with repeats cannot keep honest ones from taking turns (G14).
const PAUSE: Duration = Duration::from_secs(120);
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
/// A delivery that is under way counts toward the median for this long at most, as its post may be lost.
/// Twice this is less than [`STOP_DELAY`], so it is taken over before striping ends.
const LONGEST_UNDER_WAY: Duration = Duration::from_millis(1_500);
/// A faulty member can cost one timeout in this time.
const SUSPENSION: Duration = Duration::from_secs(60);

/// Who has been asked for which of the heights after the posted one.
#[derive(Default)]
pub(super) struct Assignments {
    /// Posted bytes, each decaying with a time constant of 1 s, which makes the sum a rate.
    bytes_per_s: f64,
    /// The same for the new bytes that were stored.
    stored_bytes_per_s: f64,
    measured_at: Option<Instant>,
    active_until: Option<Instant>,
    /// Since the last review: for how long striping has been on, and the new bytes stored meanwhile.
    unreviewed: (Duration, usize),
    paused_until: Option<Instant>,
    /// See [`Service::always_assigning`](super::Service::always_assigning).
    pub(super) ignores_rate: bool,
    /// The mean size of the batches that were stored last. Repeats do not count, as they may be padded.
    batch_bytes: usize,
    /// That of the members who are named below.
    epoch: u64,
    /// Consecutive, from the lowest.
    open: VecDeque<Assignment>,
    /// The heights of each post that has been checked, and waits for its turn or for the disk.
    arrived: Vec<Range<Height>>,
    /// How long each member's last delivery took.
    delivery_times: BTreeMap<MemberId, Duration>,
    /// The last f members that were late, and when. They are given nothing.
    suspended: VecDeque<(MemberId, Instant)>,
}

struct Assignment {
    heights: Range<Height>,
    /// Who was asked and when. All but the last were late.
    holders: Vec<(MemberId, Instant)>,
    /// The last of them has given it back.
    is_declined: bool,
}

impl Assignment {
    fn is_held_by(&self, member: MemberId) -> bool {
        self.holders.last().is_some_and(|holder| holder.0 == member)
    }
}

impl Assignments {
    /// Whether members should post only what they are assigned.
    pub(super) fn is_active(&mut self, now: Instant) -> bool {
        let before = self.measured_at.replace(now).unwrap_or(now);
        let decay = (-(now - before).as_secs_f64()).exp();
        self.bytes_per_s *= decay;
        self.stored_bytes_per_s *= decay;
        self.review(before, now);
        let was_active = self.active_until > Some(now);
        let threshold = if was_active { STOP_BYTES_PER_S } else { START_BYTES_PER_S };
        if self.bytes_per_s >= threshold && self.paused_until <= Some(now) {
            self.active_until = Some(now + STOP_DELAY);
        } else if !was_active && !self.ignores_rate {
            self.forget_members();
            return false;
        }
        true
    }

    /// No judgement of a member outlives a spell of striping, or an epoch.
    fn forget_members(&mut self) {
        (self.open, self.delivery_times, self.suspended) = Default::default();
    }

    /// Pauses striping if it has stored less than one poster would have carried, whatever the cause.
    fn review(&mut self, before: Instant, now: Instant) {
        let ended = self.active_until.unwrap_or(before).min(now);
        self.unreviewed.0 += ended.saturating_duration_since(before);
        if self.unreviewed.0 < REVIEW_AFTER {
            return;
        }
        let (time, stored_bytes) = std::mem::take(&mut self.unreviewed);
        if (stored_bytes as f64) < STOP_BYTES_PER_S * time.as_secs_f64() {
            tracing::warn!(stored_bytes, "pausing striped posting, which has stored too little");
            (self.active_until, self.paused_until) = (None, Some(now + PAUSE));
        }
    }

    /// Counts batches that were new, and are now on disk.
    pub(super) fn note_stored(&mut self, batches: usize, bytes: usize, now: Instant) {
        if self.is_active(now) {
            self.unreviewed.1 += bytes;
        }
        self.batch_bytes = bytes.checked_div(batches).unwrap_or(self.batch_bytes);
        self.stored_bytes_per_s += bytes as f64;
        if self.stored_bytes_per_s >= START_BYTES_PER_S {
            self.paused_until = None;
        }
    }

    /// Counts a member's post. Repeats count too, as rivals' copies can crowd out all that is new.
    pub(super) fn note_post(&mut self, bytes: usize, now: Instant) {
        self.is_active(now);
        self.bytes_per_s += bytes as f64;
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

    /// Takes back the assignment that has `height`, and says whether `member` held it. It is then late at once,
    /// so a faulty member is suspended for declining too, and gains nothing by it.
    pub(super) fn decline(&mut self, member: MemberId, height: Height) -> bool {
        let mut held = self.open.iter_mut().filter(|it| it.is_held_by(member));
        held.find(|it| it.heights.contains(&height)).map(|it| it.is_declined = true).is_some()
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
        if self.epoch < committee.epoch() {
            self.epoch = committee.epoch();
            self.forget_members();
        }
        self.suspended.retain(|&(_, since)| now - since < SUSPENSION);
        if !self.is_active(now) || self.suspended.iter().any(|it| it.0 == member) {
            return None;
        }
        let (usual, mut late, mut held) = (self.median_time(committee, now), None, 0);
        let is_full = self.open.len() >= WINDOW.min(2 * committee.size());
        let awaited =
            Vec::from_iter(self.open.iter().enumerate().filter(|(_, it)| self.is_awaited(it)));
        for &(index, it) in &awaited {
            let &(holder, since) = it.holders.last()?;
            // The link idles while a full window waits for its first, so a second copy of that costs nothing.
            let holds_all_up = index == 0 && is_full && 2 * awaited.len() <= self.open.len();
            let margin = if holds_all_up { Duration::ZERO } else { MARGIN };
            if now - since <= 2 * usual + margin && !it.is_declined {
                held += usize::from(holder == member);
            } else if holder != member && it.heights.start <= newest {
                late = late.or(Some((index, holder)));
            }
        }
        if held >= MAX_HELD {
            return None;
        }
        if let Some((index, holder)) = late {
            self.suspended.retain(|it| it.0 != holder);
            self.suspended.push_front((holder, now));
            self.suspended.truncate(committee.max_faulty());
            return Some(self.take_over(index, (member, newest), now));
        }
        let start = self.open.back().map_or(posted.next(), |last| last.heights.end);
        let count = (POST_BYTES / self.batch_bytes.max(1)).clamp(1, MAX_BATCHES);
        let heights = start..start.plus(count as u64).min(newest.next());
        // It would probably decline the next heights too.
        let is_declining = self.open.iter().any(|it| it.is_declined && it.is_held_by(member));
        if heights.is_empty() || is_full || is_declining {
            return None;
        }
        let holders = vec![(member, now)];
        self.open.push_back(Assignment { heights: heights.clone(), holders, is_declined: false });
        Some(heights)
    }

    /// Gives `member` as much of a late assignment as it has. The holder may have claimed heights that do not exist.
    fn take_over(
        &mut self,
        index: usize,
        (member, newest): (MemberId, Height),
        now: Instant,
    ) -> Range<Height> {
        let Assignment { heights, holders, is_declined } = &mut self.open[index];
        let end = heights.end.min(newest.next());
        let rest = Assignment {
            heights: end..heights.end,
            holders: holders.clone(),
            is_declined: std::mem::take(is_declined),
        };
        heights.end = end;
        holders.retain(|&(it, _)| it != member);
        holders.push((member, now));
        if !rest.heights.is_empty() {
            self.open.insert(index + 1, rest);
        }
        self.open[index].heights.clone()
    }

    /// A holder that needs several posts sends each once the one before is stored.
    fn is_awaited(&self, assignment: &Assignment) -> bool {
        !self.arrived.iter().any(|post| post.contains(&assignment.heights.start))
    }

    /// Each member counts once, so f of them cannot move the median beyond an honest member's time.
    /// A delivery that is under way counts too, or a link that has just filled would make all late.
    fn median_time(&self, committee: &Committee, now: Instant) -> Duration {
        let mut longest = self.delivery_times.clone();
        let awaited = self.open.iter().filter(|it| self.is_awaited(it));
        for &(member, since) in awaited.filter_map(|it| it.holders.last()) {
            let time = longest.entry(member).or_insert(MARGIN);
            *time = (now - since).min(LONGEST_UNDER_WAY).max(*time);
        }
        let time = |member| longest.get(&member).copied().unwrap_or(MARGIN);
        let mut times = Vec::from_iter(committee.ids().map(time));
        times.sort_unstable();
        times[times.len() / 2]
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

    /// As after a lone poster has stored a backlog.
    fn start(table: &mut Assignments, now: Instant) {
        table.note_post(26 * BATCH_BYTES, now);
        table.note_stored(26, 26 * BATCH_BYTES, now);
    }

    /// Plays 20 s at 500,000 transactions a second, after a backlog of 10 s, with honest members that
    /// ask every 100 ms. Returns how many batches are not stored, and how many were assigned again.
    fn play(delivery_ms: u64, faulty: Faulty) -> (u64, u64) {
        let (committee, began) = (Fixture::new(31).committee, Instant::now());
        let (mut table, mut posted, mut under_way) = (Assignments::default(), Height(0), vec![]);
        let (mut highest, mut again, mut newest) = (Height(0), 0, Height(0));
        start(&mut table, began);
        for ms in 0..20_000 {
            let now = began + Duration::from_millis(ms);
            newest = Height(BACKLOG + ms / BATCH_MS);
            // As a lone poster does, when striping has stopped.
            if !table.is_active(now) {
                table.note_post(BATCH_BYTES, now);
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
                    table.note_post(BATCH_BYTES, now);
                    table.note_stored(1, BATCH_BYTES, now);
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
        table.note_post(13 * BATCH_BYTES, began);
        let active = [0, 4, 6].map(|seconds| table.is_active(began + Duration::from_secs(seconds)));
        assert_eq!(active, [true, true, false]);
    }

    /// In which of 600 seconds striping is on, if so many megabytes of repeats and of new batches come.
    fn active_seconds(megabytes: impl Fn(u64) -> (usize, usize)) -> Vec<bool> {
        let (mut table, began) = (Assignments::default(), Instant::now());
        Vec::from_iter((0..600).map(|second| {
            let (now, (repeats, new)) = (began + Duration::from_secs(second), megabytes(second));
            table.note_post((repeats + new) * 1_000_000, now);
            table.note_stored(1, new * 1_000_000, now);
            table.is_active(now)
        }))
    }

    #[test]
    fn repeats_cannot_keep_striping_on_while_it_stores_little() {
        let stalled = active_seconds(|_| (64, 0));
        let trickling = active_seconds(|_| (64, 20));
        let in_short_spells = active_seconds(|second| (if second % 6 == 0 { 49 } else { 0 }, 0));
        for seconds in [stalled, trickling, in_short_spells] {
            let count = |span: &[bool]| span.iter().filter(|&&is_on| is_on).count();
            assert_eq!(seconds.windows(140).map(count).max(), Some(20));
        }
    }

    #[test]
    fn striping_stays_on_while_it_stores_enough_and_through_a_stall_of_half_a_review() {
        assert!(!active_seconds(|_| (64, 30)).contains(&false));
        let stalling = |second| if second % 30 < 20 { (0, 190) } else { (190, 0) };
        assert!(!active_seconds(stalling).contains(&false));
    }

    /// Posts are refused when they overtake the one that closes an epoch, and are lost in a restart.
    #[test]
    fn assignments_are_taken_over_if_half_of_the_members_lose_a_post() {
        let (committee, began) = (Fixture::new(4).committee, Instant::now());
        let mut table = Assignments::default();
        start(&mut table, began);
        let mut ask =
            |member, now| table.assign(&committee, (MemberId(member), Height(2)), Height(0), now);
        assert!(ask(0, began).is_some() && ask(1, began).is_some());
        assert!(ask(2, began + Duration::from_secs(4)).is_some(), "nobody was asked again");
    }

    #[test]
    fn assignments_are_taken_over_after_all_members_have_restarted() {
        let (committee, began) = (Fixture::new(4).committee, Instant::now());
        let mut table = Assignments::default();
        start(&mut table, began);
        let mut ask =
            |member, now| table.assign(&committee, (MemberId(member), Height(99)), Height(0), now);
        assert!((0..8).all(|turn| ask(turn % 4, began).is_some()));
        assert_eq!(ask(1, began + Duration::from_secs(4)), Some(Height(1)..Height(2)));
    }

    #[test]
    fn heights_that_a_member_has_falsely_claimed_are_taken_over_as_they_come() {
        let (committee, began) = (Fixture::new(4).committee, Instant::now());
        let mut table = Assignments { ignores_rate: true, ..Assignments::default() };
        let mut ask = |member, newest, second| {
            let now = began + Duration::from_secs(second);
            table.assign(&committee, (MemberId(member), Height(newest)), Height(0), now)
        };
        assert_eq!(ask(0, u64::MAX, 0), Some(Height(1)..Height(9)));
        assert_eq!(ask(1, 1, 1), Some(Height(1)..Height(2)));
        assert_eq!(ask(2, 3, 1), Some(Height(2)..Height(4)));
    }

    #[test]
    fn a_declined_assignment_goes_to_the_next_member_that_asks() {
        let (committee, now) = (Fixture::new(4).committee, Instant::now());
        let mut table = Assignments { ignores_rate: true, ..Assignments::default() };
        let mut ask = |member, declined| {
            table.decline(MemberId(member), Height(declined));
            let heights = table.assign(&committee, (MemberId(member), Height(99)), Height(0), now);
            heights.map(|it| it.start.0..it.end.0)
        };
        assert_eq!(ask(0, 0), Some(1..9));
        assert_eq!(ask(1, 3), Some(9..17), "only its holder can decline it");
        assert_eq!(ask(0, 3), None);
        assert_eq!(ask(2, 0), Some(1..9));
        assert_eq!(ask(0, 3), None, "it is suspended");
        assert_eq!(ask(3, 0), Some(17..25));
    }

    #[test]
    fn members_that_have_all_declined_can_take_over_from_each_other() {
        let (committee, now) = (Fixture::new(4).committee, Instant::now());
        let mut table = Assignments { ignores_rate: true, ..Assignments::default() };
        let ask = |table: &mut Assignments, member| {
            table.assign(&committee, (MemberId(member), Height(99)), Height(0), now)
        };
        let held = [0, 1].map(|member| ask(&mut table, member).unwrap());
        table.decline(MemberId(0), held[0].start);
        table.decline(MemberId(1), held[1].start);
        assert_eq!(ask(&mut table, 1).as_ref(), Some(&held[0]));
    }

    #[test]
    fn a_suspension_ends_with_its_epoch_or_after_a_minute() {
        let (fixture, began) = (Fixture::new(4), Instant::now());
        let (first, next) = (&fixture.committee, &fixture.successor(0..4, |_| ()).committee);
        for (committee, second, is_asked) in [(first, 2, false), (first, 62, true), (next, 2, true)]
        {
            let mut table = Assignments { ignores_rate: true, ..Assignments::default() };
            let mut ask = |committee, member, second| {
                let now = began + Duration::from_secs(second);
                table.assign(committee, (MemberId(member), Height(99)), Height(0), now)
            };
            assert_eq!(ask(first, 0, 0), ask(first, 1, 1));
            assert_eq!(ask(committee, 0, second).is_some(), is_asked);
        }
    }

    #[test]
    fn a_true_peak_ends_a_pause() {
        let seconds = active_seconds(|second| if second < 30 { (64, 0) } else { (0, 100) });
        assert!(!seconds[29] && !seconds[30..].contains(&false));
    }

    /// The member pads a repeat, and delivers just in time. An assignment is one batch.
    #[test]
    fn a_faulty_member_that_delivers_just_in_time_does_not_slow_posting() {
        let (committee, began) = (Fixture::new(4).committee, Instant::now());
        let (mut table, mut posted, mut under_way) = (Assignments::default(), Height(0), vec![]);
        start(&mut table, began);
        for ms in 0..19_000 {
            let (now, newest) = (began + Duration::from_millis(ms), Height(ms / BATCH_MS));
            if ms % 100 == 0 {
                table.note_post(8_000_000, now);
            }
            for member in committee.ids().filter(|it| it.0 == 0 || ms % 8 == 7) {
                let heights = table.assign(&committee, (member, newest), posted, now);
                let due_ms = ms + if member.0 == 0 { 330 } else { 70 };
                under_way.extend(heights.map(|heights| (due_ms, member, heights)));
            }
            for (_, member, heights) in under_way.extract_if(.., |it| it.0 <= ms) {
                table.arrive(heights, Some(member), now);
            }
            while let Some(post) =
                table.arrived.iter().find(|it| it.start <= posted.next()).cloned()
            {
                table.depart(&post);
                posted = posted.max(post.start);
            }
            assert!((newest.0 - posted.0) * BATCH_MS < 5_000, "the ledger fell behind");
            assert!(ms < 4_000 || posted > Height(0), "striping never began");
        }
    }

    #[test]
    fn nothing_is_assigned_at_a_rate_that_one_poster_carries() {
        let (mut table, began) = (Assignments::default(), Instant::now());
        for now in (0..100).map(|tenth| began + Duration::from_millis(100 * tenth)) {
            table.note_post(4_000_000, now);
            assert!(!table.is_active(now));
        }
    }

    /// How much of a backlog is stored in 4 s, if member 0 delivers after `delay_ms` and the others after 70 ms.
    fn batches_stored(delay_ms: u64) -> u64 {
        let (committee, began) = (Fixture::new(4).committee, Instant::now());
        let (mut table, mut posted, mut under_way) = (Assignments::default(), Height(0), vec![]);
        start(&mut table, began);
        for ms in 0..4_000 {
            let now = began + Duration::from_millis(ms);
            for member in committee.ids() {
                let heights = table.assign(&committee, (member, Height(BACKLOG)), posted, now);
                let due_ms = ms + if member.0 == 0 { delay_ms } else { 70 };
                under_way.extend(heights.map(|heights| (due_ms, member, heights)));
            }
            for (_, member, heights) in under_way.extract_if(.., |it| it.0 <= ms) {
                table.arrive(heights, Some(member), now);
            }
            while let Some(post) =
                table.arrived.iter().find(|it| it.start <= posted.next()).cloned()
            {
                table.depart(&post);
                posted = posted.max(post.start);
            }
        }
        posted.0
    }

    #[test]
    #[should_panic(expected = "one member of four cost over a third of the rate")]
    fn known_issue_a_member_that_delivers_just_in_time_halves_striped_posting() {
        let [prompt, silent, just_in_time] = [70, 60_000, 139].map(batches_stored);
        assert!(3 * silent > 2 * prompt, "{silent} of {prompt}");
        assert!(
            3 * just_in_time > 2 * prompt,
            "one member of four cost over a third of the rate: {just_in_time} of {prompt}"
        );
    }
}
