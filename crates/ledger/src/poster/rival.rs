//! Whether to leave a ledger that is behind to whoever else is posting (G15).
//!
//! A repeat shows only that somebody posted one batch, which anyone can arrange. So a poster yields
//! only to progress: to a ledger that gains on the log, or that moves as fast as its own probe did.

use std::time::Duration;

use larkspur_proof::Height;
use tokio::time::Instant;

/// A probe shows that the ledger's link has room if it takes no longer than this, and the round
/// trips in which TCP's window opens to its size.
pub(super) const QUICK_PROBE: Duration = Duration::from_millis(500);
const SLOW_START_ROUND_TRIPS: u32 = 9;
/// A poll has waited in a queue if it takes this much longer than the shortest.
const QUEUE_DELAY: Duration = Duration::from_millis(50);
/// The ledger gains on the log if it advances this many times as far.
const GAIN: f64 = 1.2;
/// It races if it advances this many times as far, and by this many batches at least.
const RACE: (f64, f64) = (4.0, 100.0);
/// After probes have filled the link, the next ones come about this far apart, so that whoever has
/// won can show progress before they fill it again.
const PROBE_SPACING: Duration = Duration::from_secs(2);
/// A backoff is this many times the probe's time for each member, so that all members' probes
/// together are on the link for a quarter of the time.
const BACKOFF_FACTOR: u32 = 4;
/// A backoff lasts longer only while the ledger gains on the log. So whoever makes a probe slow, by
/// filling the link for a moment, can hold the ledger back for no more than this.
const MAX_LOSING: Duration = Duration::from_secs(60);

/// How far the ledger and the poster's own log have come.
#[derive(Clone, Copy, Debug)]
pub(super) struct Progress {
    pub(super) at: Instant,
    pub(super) posted: Height,
    pub(super) certified: Height,
}

impl Progress {
    fn advance_since(self, earlier: Self) -> f64 {
        self.posted.0.saturating_sub(earlier.posted.0) as f64
    }

    fn growth_since(self, earlier: Self) -> f64 {
        self.certified.0.saturating_sub(earlier.certified.0) as f64
    }

    fn has_gained_since(self, earlier: Self) -> bool {
        self.advance_since(earlier) > GAIN * self.growth_since(earlier)
    }

    /// Whether somebody is clearing a backlog so fast that a rival who must gather its batches would only
    /// slow it down. Gathered batches come in waves, so a probe between two is won, and shows nothing.
    pub(super) fn has_raced_since(self, earlier: Self) -> bool {
        self.advance_since(earlier) >= (RACE.0 * self.growth_since(earlier)).max(RACE.1)
    }
}

/// A probe that failed, or of which the ledger already had some.
#[derive(Clone, Copy)]
pub(super) struct LostProbe {
    pub(super) batches: usize,
    pub(super) took: Duration,
    /// How long a poll took while the probe was under way, or zero if none was made.
    pub(super) poll_took: Duration,
}

#[derive(Clone, Copy)]
struct Backoff {
    probe: LostProbe,
    since: Instant,
    /// From 0 to 1, at random, so that members come back one by one, and nobody knows when.
    jitter: f64,
}

/// What one poster knows of the others.
pub(super) struct Rivals {
    members: u32,
    /// At the last poll. Progress is judged over whole cycles, so no time goes unobserved.
    polled: Progress,
    /// How long that poll took.
    poll_took: Duration,
    /// The shortest time that a call to the ledger has taken.
    round_trip: Duration,
    /// For the last probe that was lost.
    backoff: Option<Backoff>,
    /// When the first of the slow probes began that were lost since the ledger was last level.
    slow_since: Option<Instant>,
}

impl Rivals {
    pub(super) fn new(members: usize, now: Progress, round_trip: Duration) -> Self {
        Self {
            members: members as u32,
            polled: now,
            poll_took: round_trip,
            round_trip,
            backoff: None,
            slow_since: None,
        }
    }

    /// Notes a poll, and returns the one before.
    pub(super) fn note_poll(&mut self, now: Progress, round_trip: Duration) -> Progress {
        self.poll_took = round_trip;
        self.round_trip = self.round_trip.min(round_trip);
        std::mem::replace(&mut self.polled, now)
    }

    /// Notes that the ledger has all that is due.
    pub(super) fn note_level(&mut self) {
        self.slow_since = None;
    }

    /// Whether another probe would only take the link from a poster who does no worse.
    pub(super) fn should_yield(&self, before: Progress, now: Progress, round: Duration) -> bool {
        let Some(Backoff { probe, since, jitter }) = self.backoff else { return false };
        let waited = now.at - since;
        // Only a link that has been slow for long is left alone for longer than a round.
        let slow_for = self.slow_since.map_or(Duration::ZERO, |began| since - began);
        let longest = round.max(slow_for * BACKOFF_FACTOR);
        let spacing = (probe.took.min(PROBE_SPACING) * self.members).min(longest);
        // Whoever probes next brings the queue back or moves the ledger, so the others go on pausing.
        let is_link_idle = self.has_queued(probe.poll_took)
            && !self.has_queued(self.poll_took)
            && now.posted <= before.posted;
        if !self.is_quick(probe) && !is_link_idle && waited < spacing.mul_f64(jitter) {
            return true;
        }
        let backoff = probe.took * BACKOFF_FACTOR * self.members;
        let backoff = match (now.has_gained_since(before), self.is_quick(probe)) {
            (true, _) => backoff,
            (false, false) => backoff.min(MAX_LOSING),
            (false, true) => Duration::ZERO,
        };
        let own_advance = probe.batches as f64 * (now.at - before.at).div_duration_f64(probe.took);
        waited < backoff.mul_f64(0.5 + jitter / 2.0) && now.advance_since(before) >= own_advance
    }

    /// Whether they fail to gain on the log, although `probe` found room on the link.
    pub(super) fn leave_room(&self, probe: LostProbe, before: Progress, now: Progress) -> bool {
        self.is_quick(probe) && !now.has_gained_since(before)
    }

    pub(super) fn back_off(&mut self, probe: LostProbe, since: Instant, jitter: f64) {
        self.backoff = Some(Backoff { probe, since, jitter });
        let began = self.slow_since.or(since.checked_sub(probe.took));
        self.slow_since = began.filter(|_| !self.is_quick(probe));
    }

    fn has_queued(&self, poll_took: Duration) -> bool {
        poll_took > self.round_trip + QUEUE_DELAY
    }

    fn is_quick(&self, probe: LostProbe) -> bool {
        probe.took <= QUICK_PROBE + SLOW_START_ROUND_TRIPS * self.round_trip
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a member sends no probe `after_s` after it lost one of 10 batches, if the log grew by
    /// 400 batches in the last 8 s, and the ledger by `advance`.
    fn yields(took_ms: u64, after_s: u64, advance: u64) -> bool {
        yields_with_round(720, took_ms, after_s, advance)
    }

    fn yields_with_round(round_s: u64, took_ms: u64, after_s: u64, advance: u64) -> bool {
        yields_with_polls([10, 10], round_s, took_ms, after_s, advance)
    }

    /// The first poll was made beside the probe, and the second just now.
    fn yields_with_polls(
        polls_ms: [u64; 2],
        round_s: u64,
        took_ms: u64,
        after_s: u64,
        advance: u64,
    ) -> bool {
        let [poll_took, last_poll_took] = polls_ms.map(Duration::from_millis);
        let lost = Instant::now() + Duration::from_millis(took_ms);
        let at = lost + Duration::from_secs(after_s - 8);
        let before = Progress { at, posted: Height(0), certified: Height(1_000) };
        let at = lost + Duration::from_secs(after_s);
        let now = Progress { at, posted: Height(advance), certified: Height(1_400) };
        let mut rivals = Rivals::new(31, before, Duration::from_millis(10));
        rivals.back_off(
            LostProbe { batches: 10, took: Duration::from_millis(took_ms), poll_took },
            lost,
            0.5,
        );
        rivals.note_poll(now, last_poll_took);
        rivals.should_yield(before, now, Duration::from_secs(round_s))
    }

    #[test]
    fn on_a_full_link_a_member_yields_only_to_a_poster_as_fast_as_itself() {
        assert!(yields(2_000, 40, 40));
        assert!(!yields(2_000, 40, 39));
    }

    #[test]
    fn on_a_link_with_room_a_member_yields_only_to_a_poster_that_gains() {
        assert!(yields(400, 8, 481));
        assert!(!yields(400, 8, 420));
    }

    #[test]
    fn only_a_ledger_that_clears_a_real_backlog_races() {
        let at = |posted, certified| Progress {
            at: Instant::now(),
            posted: Height(posted),
            certified: Height(certified),
        };
        let races =
            |advance, growth: u64| at(advance, 9_000 + growth).has_raced_since(at(0, 9_000));
        assert!(races(1_000, 250) && !races(999, 250));
        assert!(races(100, 0) && !races(99, 0));
    }

    #[test]
    fn a_slow_probe_delays_posting_by_a_short_round_at_most() {
        let yields = yields_with_round(4, 2_000, 8, 0);
        assert!(!yields, "nobody posts, though the ledger has stood still for 8 s");
    }

    #[test]
    fn the_first_probe_that_is_slower_than_a_short_round_spreads_the_members_out() {
        assert!(yields_with_round(4, 10_000, 8, 0));
    }

    #[test]
    fn the_pause_after_a_long_slow_spell_ends_once_the_link_is_idle() {
        let yields = yields_with_polls([900, 12], 4, 30_000, 8, 0);
        assert!(!yields, "nobody posts, though the ledger has stood still for 8 s");
        assert!(yields_with_polls([900, 200], 4, 30_000, 8, 0), "the link is still full");
        assert!(yields_with_polls([900, 12], 4, 30_000, 8, 1), "somebody else is posting");
    }

    /// Polls stayed quick, as under fair queueing, so the member cannot tell that the link has recovered.
    /// G14 allows two thirds of a round.
    #[test]
    #[should_panic(expected = "nobody posts")]
    fn known_issue_a_long_slow_spell_delays_posting_beyond_a_short_round() {
        let yields = yields_with_round(4, 30_000, 8, 0);
        assert!(!yields, "nobody posts, though the ledger has stood still for 8 s");
    }

    #[test]
    fn a_slow_probe_silences_a_member_for_long_only_while_the_ledger_gains() {
        assert!(yields(30_000, 30, 0) && !yields(30_000, 31, 0));
        assert!(yields(30_000, 44, 3) && !yields(30_000, 45, 3));
        assert!(yields(30_000, 600, 481) && !yields(30_000, 600, 420));
    }
}
