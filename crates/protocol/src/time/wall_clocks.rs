//! Clocks (T5): telling the time when this member's own wall clock is wrong.
//!
//! Only a whole quorum of other members can overrule it. A quorum could give log time any value
//! anyway, so this gives Byzantine members no new power.
//!
//! Log time never goes back, so a member also doubts a jump forward of its own clock for a while.
//! That covers a brief error of a time source that a quorum shares. A member that starts during such
//! an error sees no jump, so it marks its time as unconfirmed until something confirms its clock. Such
//! times can only put another member's time back, so they never help log time forward.
//!
//! The ledger's clock is a second opinion, and may be wrong, so no member ever goes by it. It can make a
//! member wait at its start, and can confirm a jump of a clock that log time does not support.

use std::cmp::Reverse;

use larkspur_proof::{Committee, MemberId};
use larkspur_safety::tally::nth_highest;

use crate::{
    Now,
    clock::{Clock, Repeat},
    tuning::TIME_REQUEST_MS,
};

/// How long an answer is believed.
const BELIEVED_MS: u64 = 10_000;
/// A slower answer is ignored, so none is out by more than half of this.
const MAX_ROUND_TRIP_MS: u64 = 500;
/// A clock that is out by no more than this is left alone.
const TOLERANCE_MS: i128 = 500;
/// A smaller jump forward is believed at once. If it is wrong, it costs a sixth of a usual lifetime.
const MAX_JUMP_MS: i128 = 10_000;
/// How long a larger one must last. It is also how late a committee follows a true correction.
const DOUBT_MS: u64 = 30_000;
/// The bit that marks a reported time which nothing has confirmed yet.
const UNCONFIRMED: u64 = 1 << 63;

#[derive(Clone, Copy)]
struct Reading {
    /// What the peer's wall clock showed when this member's steady clock was at zero. It does not
    /// change when this member's wall clock jumps, so a jump is noticed at once.
    zero_ms: i128,
    taken_ms: u64,
    is_confirmed: bool,
}

impl Reading {
    fn is_fresh(&self, now_ms: u64) -> bool {
        now_ms <= self.taken_ms + BELIEVED_MS
    }
}

/// What a member takes into its next epoch, so that a change ends no doubt and begins none. The times
/// are those at which it left.
#[derive(Clone, Copy)]
pub struct Belief {
    believed_ms: u64,
    shared_ms: Option<u64>,
    has_settled: bool,
}

pub struct WallClocks {
    quorum: usize,
    max_faulty: usize,
    readings: Vec<Option<Reading>>,
    /// A quorum of the confirmed readings are at least this.
    at_least_ms: Option<i128>,
    /// A quorum of all the readings are at most this.
    at_most_ms: Option<i128>,
    /// f+1 of the confirmed readings, so an honest member's, are at least this.
    confirmed_ms: Option<i128>,
    /// The committed log time, as a `zero_ms`. Only a quorum can move it.
    log_ms: i128,
    /// The furthest ahead that this member's clock, f+1 others and log time have been together.
    /// It never falls, so that the return from a jump back is believed at once.
    shared_ms: Option<i128>,
    /// This member's clock when it was last believed, or `shared_ms` if that is later. So an error of
    /// this clock alone is forgotten once it has been put right.
    believed_ms: Option<i128>,
    doubted_since_ms: Option<u64>,
    /// The ledger's clock as it last told it, as a `zero_ms`.
    ledger_ms: Option<i128>,
    /// The first that it told, unless that was behind the log.
    first_ledger_ms: Option<i128>,
    started_ms: Option<u64>,
    /// Whether log time or f+1 others have confirmed the clock since the start, or it has lasted.
    has_settled: bool,
    asks: Repeat,
}

impl WallClocks {
    pub fn new(committee: &Committee) -> Self {
        Self {
            quorum: committee.quorum(),
            max_faulty: committee.max_faulty(),
            readings: vec![None; committee.size()],
            at_least_ms: None,
            at_most_ms: None,
            confirmed_ms: None,
            log_ms: i128::MAX,
            shared_ms: None,
            believed_ms: None,
            doubted_since_ms: None,
            ledger_ms: None,
            first_ledger_ms: None,
            started_ms: None,
            has_settled: false,
            asks: Repeat::default(),
        }
    }

    pub fn note_log_time(&mut self, log_time_ms: u64, now_ms: u64) {
        self.log_ms = zero_ms(Now { steady_ms: now_ms, unix_ms: log_time_ms });
    }

    /// A ledger that is behind the log is itself slow.
    pub fn note_ledger_time(&mut self, unix_ms: u64, log_time_ms: u64, now_ms: u64) {
        let ledger_ms = zero_ms(Now { steady_ms: now_ms, unix_ms });
        let is_first = self.ledger_ms.replace(ledger_ms).is_none();
        let is_slow = i128::from(unix_ms) + MAX_JUMP_MS < log_time_ms.into();
        if is_first && !is_slow {
            self.first_ledger_ms = Some(ledger_ms);
        }
    }

    /// Whether this time is far ahead of the ledger's, and nothing has confirmed the clock since the start.
    /// Either may be wrong, so the member then neither proposes nor votes.
    pub fn is_disputed(&self, now: Now) -> bool {
        !self.has_settled && self.first_ledger_ms.is_some_and(|ms| ms + MAX_JUMP_MS < zero_ms(now))
    }

    /// Believes this member's own clock, unless it has jumped ahead only lately.
    pub fn watch_own(&mut self, clock: &Clock) {
        let own_ms = zero_ms(clock.now());
        self.has_settled |= clock.passed(*self.started_ms.get_or_insert(clock.now_ms), DOUBT_MS)
            || self.confirmed_ms.max(Some(self.log_ms)) >= Some(own_ms - MAX_JUMP_MS);
        let is_doubted = self.has_jumped(own_ms)
            && !clock.passed(*self.doubted_since_ms.get_or_insert(clock.now_ms), DOUBT_MS);
        if !is_doubted {
            self.shared_ms =
                self.shared_ms.max(self.confirmed_ms.min(Some(own_ms.min(self.log_ms))));
            (self.believed_ms, self.doubted_since_ms) = (self.shared_ms.max(Some(own_ms)), None);
        }
    }

    /// `None` unless the clock is far from what is believed, so that a new replica would misjudge it.
    pub fn belief(&self, now: Now) -> Option<Belief> {
        let believed_ms = self.believed_ms.filter(|ms| (ms - zero_ms(now)).abs() > MAX_JUMP_MS)?;
        let shared_ms = self.shared_ms.map(|ms| time_ms(ms, now));
        Some(Belief {
            believed_ms: time_ms(believed_ms, now),
            shared_ms,
            has_settled: self.has_settled,
        })
    }

    pub fn inherit(&mut self, belief: Belief, steady_ms: u64) {
        let zero = |unix_ms| zero_ms(Now { steady_ms, unix_ms });
        (self.believed_ms, self.shared_ms) =
            (Some(zero(belief.believed_ms)), belief.shared_ms.map(zero));
        self.has_settled = belief.has_settled;
    }

    fn has_jumped(&self, own_ms: i128) -> bool {
        let is_below = |known_ms: i128| known_ms + MAX_JUMP_MS < own_ms;
        self.believed_ms.is_some_and(is_below)
            && self.confirmed_ms.is_none_or(is_below)
            && !self.is_corrected(own_ms)
    }

    /// Whether a clock that was unconfirmed, or behind the log, has jumped to the ledger's time. The
    /// ledger confirms no other jump, as it may have restarted with the same wrong time source.
    fn is_corrected(&self, own_ms: i128) -> bool {
        let was_slow = self.believed_ms.is_some_and(|ms| ms + MAX_JUMP_MS < self.log_ms);
        (was_slow || !self.has_settled)
            && self.ledger_ms.is_some_and(|ms| (ms - own_ms).abs() <= MAX_JUMP_MS)
    }

    /// This member's wall clock, or what it would show without a jump that is in doubt.
    pub fn own_ms(&self, now: Now) -> u64 {
        let before_ms = self.believed_ms.filter(|_| self.has_jumped(zero_ms(now)));
        before_ms.map_or(now.unix_ms, |zero_ms| time_ms(zero_ms, now))
    }

    /// What it tells its peers. f+1 members that started during a jump would end everyone's doubt.
    /// An empty log, whose time is 0, gives no reason to doubt a clock, though the ledger may.
    pub fn reported_ms(&self, now: Now, log_time_ms: u64) -> u64 {
        let unix_ms = self.own_ms(now);
        let is_confirmed =
            self.has_settled || (log_time_ms == 0 && !self.is_disputed(Now { unix_ms, ..now }));
        unix_ms | if is_confirmed { 0 } else { UNCONFIRMED }
    }

    /// Whether it is time to ask everyone again.
    pub fn should_ask(&mut self, clock: &Clock) -> bool {
        let is_due = self.asks.due(clock, TIME_REQUEST_MS);
        if is_due {
            self.find_bounds(clock.now_ms);
        }
        is_due
    }

    /// Notes a peer's answer to a question asked at `asked_ms`. A false one spoils only its own reading.
    pub fn note(&mut self, peer: MemberId, asked_ms: u64, reported_ms: u64, now_ms: u64) {
        let (unix_ms, is_confirmed) = (reported_ms & !UNCONFIRMED, reported_ms & UNCONFIRMED == 0);
        let reading = &mut self.readings[peer.index()];
        // What a peer said before it restarted during a jump holds this member back for a while longer.
        let has_confirmed = reading.is_some_and(|it| it.is_confirmed && it.is_fresh(now_ms));
        if let Some(trip_ms) = now_ms.checked_sub(asked_ms).filter(|&ms| ms <= MAX_ROUND_TRIP_MS)
            && (is_confirmed || !has_confirmed)
        {
            let zero_ms = i128::from(unix_ms) - i128::from(now_ms - trip_ms / 2);
            *reading = Some(Reading { zero_ms, taken_ms: now_ms, is_confirmed });
            self.find_bounds(now_ms);
        }
    }

    fn find_bounds(&mut self, now_ms: u64) {
        let fresh = self.readings.iter().flatten().filter(|it| it.is_fresh(now_ms));
        let confirmed = fresh.clone().filter(|it| it.is_confirmed).map(|it| it.zero_ms);
        self.at_most_ms =
            nth_highest(fresh.map(|it| Reverse(it.zero_ms)), self.quorum).map(|it| it.0);
        self.at_least_ms = nth_highest(confirmed.clone(), self.quorum);
        self.confirmed_ms = nth_highest(confirmed, self.max_faulty + 1);
    }

    /// This member's own time, unless a quorum's are all ahead of it or all behind. Then it is
    /// the nearest of theirs.
    pub fn agreed_ms(&self, now: Now) -> u64 {
        let own_ms = zero_ms(Now { unix_ms: self.own_ms(now), ..now });
        let zero_ms = match (self.at_least_ms, self.at_most_ms) {
            (Some(at_least_ms), _) if own_ms + TOLERANCE_MS < at_least_ms => at_least_ms,
            (_, Some(at_most_ms)) if own_ms - TOLERANCE_MS > at_most_ms => at_most_ms,
            _ => own_ms,
        };
        time_ms(zero_ms, now)
    }
}

fn zero_ms(now: Now) -> i128 {
    i128::from(now.unix_ms) - i128::from(now.steady_ms)
}

fn time_ms(zero_ms: i128, now: Now) -> u64 {
    u64::try_from(zero_ms + i128::from(now.steady_ms)).unwrap_or(now.unix_ms)
}

#[cfg(test)]
mod tests {
    use larkspur_proof::fixtures::Fixture;
    use rand_chacha::{
        ChaCha20Rng,
        rand_core::{Rng, SeedableRng},
    };

    use super::*;
    use crate::{fixtures::Member, time::Timekeeper};

    const HOUR_MS: u64 = 3_600_000;
    const NOON_MS: u64 = 12 * HOUR_MS;
    const LATEST_MS: u64 = !UNCONFIRMED;

    /// Member 0 of seven, whose six peers showed these times when its steady clock was at 1,000.
    fn told(times_ms: [u64; 6], trip_ms: u64) -> WallClocks {
        let mut clocks = WallClocks::new(&Fixture::new(7).committee);
        for (peer, unix_ms) in (1..).map(MemberId).zip(times_ms) {
            clocks.note(peer, 1_000 - trip_ms / 2, unix_ms, 1_000 + trip_ms / 2);
        }
        clocks
    }

    fn a_second_later(clocks: &WallClocks, unix_ms: u64) -> u64 {
        clocks.agreed_ms(Now { steady_ms: 2_000, unix_ms }) - 1_000
    }

    #[test]
    fn a_quorum_overrules_a_clock_that_jumps_either_way_whatever_a_liar_says() {
        for lie_ms in [0, LATEST_MS, u64::MAX] {
            let clocks = told([NOON_MS, NOON_MS, NOON_MS, NOON_MS, NOON_MS, lie_ms], 70);
            assert_eq!(a_second_later(&clocks, NOON_MS + HOUR_MS), NOON_MS);
            assert_eq!(a_second_later(&clocks, NOON_MS - HOUR_MS), NOON_MS);
            assert_eq!(a_second_later(&clocks, NOON_MS + 1_400), NOON_MS + 400);
        }
    }

    #[test]
    fn one_short_of_a_quorum_cannot_move_a_right_clock() {
        for lie_ms in [NOON_MS - HOUR_MS, NOON_MS + HOUR_MS] {
            let clocks = told([lie_ms, lie_ms, lie_ms, lie_ms, NOON_MS, NOON_MS], 70);
            assert_eq!(a_second_later(&clocks, NOON_MS + 1_000), NOON_MS);
        }
    }

    /// Whether a member follows its clock `after_ms` after that was put forward from 11:00 to noon.
    fn follows_jump(mut clocks: WallClocks, after_ms: u64) -> bool {
        let at = |ms, from_ms: u64| Now { steady_ms: 1_000 + ms, unix_ms: from_ms + ms };
        for now in [at(0, NOON_MS - HOUR_MS), at(0, NOON_MS), at(after_ms, NOON_MS)] {
            clocks.watch_own(&Clock::new(now));
        }
        clocks.own_ms(at(after_ms, NOON_MS)) == NOON_MS + after_ms
    }

    #[test]
    fn a_jump_forward_is_believed_once_it_has_lasted_or_more_than_f_others_show_that_time() {
        let (old, new) = (NOON_MS - HOUR_MS, NOON_MS);
        assert!(!follows_jump(told([new, LATEST_MS, old, old, old, old], 70), DOUBT_MS - 1));
        assert!(follows_jump(told([old; 6], 70), DOUBT_MS));
        assert!(follows_jump(told([new, new, new, old, old, old], 70), 0));
    }

    #[test]
    fn a_ledger_whose_clock_is_wrong_holds_a_member_back_for_one_doubt_at_most() {
        let (old, new) = (NOON_MS - HOUR_MS, NOON_MS);
        // The ledger's time, log time, and whether the member waits at first.
        for (ledger_ms, log_ms, waits) in
            [(old, old, true), (0, old, false), (u64::MAX, old, false)]
        {
            let mut clocks = WallClocks::new(&Fixture::new(4).committee);
            clocks.note_log_time(log_ms, 0);
            for (steady_ms, waits) in [(0, waits), (DOUBT_MS, false), (DOUBT_MS + 1, false)] {
                let now = Now { steady_ms, unix_ms: new + steady_ms };
                clocks.note_ledger_time(ledger_ms.saturating_add(steady_ms), log_ms, steady_ms);
                clocks.watch_own(&Clock::new(now));
                assert_eq!(clocks.own_ms(now), now.unix_ms, "it goes by the ledger's clock");
                assert_eq!(clocks.is_disputed(now), waits);
            }
        }
    }

    /// The ledger shares the time source, and has restarted, so it has seen no jump.
    #[test]
    fn the_ledger_does_not_confirm_a_jump_of_a_clock_that_agreed_with_log_time() {
        for (before_ms, after_ms) in [(NOON_MS, NOON_MS), (NOON_MS - HOUR_MS, NOON_MS + HOUR_MS)] {
            let mut clocks = WallClocks::new(&Fixture::new(4).committee);
            let [before, jumped] =
                [before_ms, NOON_MS + HOUR_MS].map(|unix_ms| Now { steady_ms: 0, unix_ms });
            clocks.note_log_time(NOON_MS, 0);
            for (ledger_ms, now) in [(NOON_MS, before), (jumped.unix_ms, jumped)] {
                clocks.note_ledger_time(ledger_ms, NOON_MS, 0);
                clocks.watch_own(&Clock::new(now));
            }
            assert_eq!(clocks.own_ms(jumped), after_ms);
        }
    }

    /// Its clock was an hour ahead at its start, and was put right. Then it jumps by as much again.
    #[test]
    fn a_clock_that_was_once_ahead_is_doubted_again_whatever_liars_say() {
        for lie_ms in [0, LATEST_MS, u64::MAX] {
            let mut clocks = told([NOON_MS, NOON_MS, NOON_MS, NOON_MS, lie_ms, lie_ms], 70);
            let [ahead, right] =
                [NOON_MS + HOUR_MS, NOON_MS].map(|unix_ms| Now { steady_ms: 1_000, unix_ms });
            for now in [ahead, right, ahead] {
                clocks.watch_own(&Clock::new(now));
            }
            assert_eq!(clocks.own_ms(ahead), NOON_MS);
        }
    }

    #[test]
    fn the_end_of_a_jump_back_that_all_clocks_made_is_believed_at_once() {
        let mut clocks = told([NOON_MS; 6], 0);
        let [right, behind] =
            [NOON_MS, NOON_MS - HOUR_MS].map(|unix_ms| Now { steady_ms: 1_000, unix_ms });
        clocks.watch_own(&Clock::new(right));
        (1..7).for_each(|peer| clocks.note(MemberId(peer), 1_000, behind.unix_ms, 1_000));
        [behind, right].into_iter().for_each(|now| clocks.watch_own(&Clock::new(now)));
        assert_eq!(clocks.own_ms(right), NOON_MS);
    }

    /// It and f+1 others were an hour ahead, which is no quorum, so log time did not follow.
    #[test]
    fn a_time_that_the_log_never_reached_is_doubted_again() {
        let Member { cx, safety, .. } = &mut Member::leader_of(1);
        let mut time = Timekeeper::new(&cx.committee);
        let peers = Vec::from_iter(cx.committee.ids().filter(|&it| it != cx.me).take(3));
        let (ahead, right) = (NOON_MS + HOUR_MS, NOON_MS);
        for (unix_ms, peers_ms) in [(ahead, ahead), (right, right), (ahead, right)] {
            cx.clock = Clock::new(Now { steady_ms: 1_000, unix_ms });
            peers.iter().for_each(|&peer| time.wall_clocks.note(peer, 1_000, peers_ms, 1_000));
            time.ask(cx, safety);
        }
        assert_eq!(time.agreed_ms(cx), right);
    }

    /// What a member reports `after_ms` after it started at noon.
    fn reported_after_start(mut clocks: WallClocks, log_time_ms: u64, after_ms: u64) -> u64 {
        let at = |ms| Now { steady_ms: 1_000 + ms, unix_ms: NOON_MS + ms };
        clocks.note_log_time(log_time_ms, 1_000);
        [0, after_ms].into_iter().for_each(|ms| clocks.watch_own(&Clock::new(at(ms))));
        clocks.reported_ms(at(after_ms), log_time_ms)
    }

    #[test]
    fn a_starting_member_marks_its_time_until_its_clock_is_confirmed_or_has_lasted() {
        let (old, new) = (NOON_MS - HOUR_MS, NOON_MS);
        let two_liars = || told([new, new, old, old, old, old], 0);
        assert_eq!(
            reported_after_start(two_liars(), old, DOUBT_MS - 1),
            (new + DOUBT_MS - 1) | UNCONFIRMED
        );
        assert_eq!(reported_after_start(two_liars(), old, DOUBT_MS), new + DOUBT_MS);
        assert_eq!(reported_after_start(two_liars(), new - 5_000, 0), new);
        assert_eq!(reported_after_start(told([new, new, new, old, old, old], 0), old, 0), new);
        // After an outage no time is confirmed, and each member goes by its own clock.
        assert_eq!(a_second_later(&told([new | UNCONFIRMED; 6], 0), new + 1_000), new);
    }

    #[test]
    fn a_quorum_of_unconfirmed_times_can_put_a_clock_back_and_not_forward() {
        let (old, new) = (NOON_MS - HOUR_MS, NOON_MS);
        let goes_by = |times_ms: [u64; 6], own_ms| {
            a_second_later(&told(times_ms.map(|ms| ms | UNCONFIRMED), 0), own_ms + 1_000)
        };
        assert_eq!(goes_by([old, old, old, old, old, new], new), old);
        assert_eq!(goes_by([0, 0, 0, 0, new, new], new), new);
        assert_eq!(goes_by([new; 6], old), old);
    }

    /// Every peer and the member's own clock jump at random. A twin hears only the confirmed answers.
    #[test]
    fn unconfirmed_times_never_put_a_time_forward_or_change_what_a_member_reports() {
        let (committee, mut rng) = (Fixture::new(4).committee, ChaCha20Rng::from_seed([0; 32]));
        let mut draw = |below: u64| rng.next_u64() % below;
        let mut put_back = 0;
        for _ in 0..2_000 {
            let [mut hearing, mut deaf] = [(); 2].map(|()| WallClocks::new(&committee));
            let mut zeros_ms = [NOON_MS; 4];
            let mut marks = [UNCONFIRMED; 4];
            for steady_ms in (1..60).map(|second| second * 1_000) {
                let who = draw(4) as usize;
                zeros_ms[who] = NOON_MS - HOUR_MS
                    + [0, HOUR_MS, HOUR_MS + 6_000, 2 * HOUR_MS][draw(4) as usize];
                marks[who] = [0, UNCONFIRMED][draw(2) as usize];
                let now = Now { steady_ms, unix_ms: zeros_ms[0] + steady_ms };
                for clocks in [&mut hearing, &mut deaf] {
                    clocks.note_log_time(NOON_MS - 20_000, steady_ms);
                    clocks.should_ask(&Clock::new(now));
                    clocks.watch_own(&Clock::new(now));
                }
                for peer in (1..4).filter(|_| draw(4) > 0) {
                    let (id, said_ms) =
                        (MemberId(peer as u8), (zeros_ms[peer] + steady_ms) | marks[peer]);
                    hearing.note(id, steady_ms, said_ms, steady_ms);
                    if marks[peer] == 0 {
                        deaf.note(id, steady_ms, said_ms, steady_ms);
                    }
                }
                assert!(hearing.agreed_ms(now) <= deaf.agreed_ms(now));
                assert_eq!(hearing.reported_ms(now, 1), deaf.reported_ms(now, 1));
                put_back += u64::from(hearing.agreed_ms(now) < deaf.agreed_ms(now));
            }
        }
        assert!(put_back > 0);
    }

    /// After a pause, all that a member reads is old, and would make its own clock look fast.
    #[test]
    fn slow_and_old_answers_are_not_believed() {
        assert_eq!(a_second_later(&told([0; 6], 600), NOON_MS + 1_000), NOON_MS);
        let (mut clocks, later) = (told([0; 6], 70), Now { steady_ms: 12_000, unix_ms: NOON_MS });
        assert!(clocks.should_ask(&Clock::new(later)));
        assert_eq!(clocks.agreed_ms(later), NOON_MS);
    }
}
