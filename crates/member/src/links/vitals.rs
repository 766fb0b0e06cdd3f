//! What one link's signals show: whether its payloads move, and how long its packets queue.

use std::time::Duration;

use tokio::time::Instant;

use super::{
    congestion::Switch,
    wire::{Signal, unread},
};

/// The least round trip is that of this many probes, or of up to twice as many. So a route that has
/// grown longer stops looking like a queue: within 10 s while that matters, as probes are then frequent.
const PROBES_PER_SPAN: u32 = 50;
/// Payloads that stay unread for longer than a continent's round trip have met a queue.
const BEHIND_AFTER: Duration = Duration::from_millis(100);

pub struct Vitals {
    pub switch: Option<Switch>,
    /// Pieces written to the payload connection, and the peer's newest read count for them.
    sent: u64,
    read_count: u32,
    /// How many pieces had been sent or queued at some time, until the peer has read that many.
    timed: Option<(u64, Instant)>,
    /// For how many of the monitor's ticks some have been unread, and the read count has not changed.
    stuck_ticks: u32,
    /// Pieces read from the payload connection, how many the peer has been told of, and whether it
    /// has been told since the last tick.
    received: u64,
    reported: u64,
    has_reported: bool,
    /// When the last probe left, and whether it has been answered.
    probe: Option<(Instant, bool)>,
    probes: u32,
    /// The last two round trips, and the least in each of the last two spans. The newer is first.
    trips: [Duration; 2],
    least_trips: [Duration; 2],
}

impl Default for Vitals {
    fn default() -> Self {
        Self {
            switch: None,
            sent: 0,
            read_count: 0,
            timed: None,
            stuck_ticks: 0,
            received: 0,
            reported: 0,
            has_reported: false,
            probe: None,
            probes: 0,
            trips: [Duration::ZERO; 2],
            least_trips: [Duration::MAX; 2],
        }
    }
}

impl Vitals {
    pub fn on_sent(&mut self, pieces: usize) {
        self.sent += pieces as u64;
    }

    pub fn on_read_count(&mut self, read_count: u32) {
        if std::mem::replace(&mut self.read_count, read_count) != read_count {
            self.stuck_ticks = 0;
        }
        let read = self.sent.saturating_sub(unread(self.sent, read_count));
        self.timed.take_if(|(pieces, _)| read >= self.sent.min(*pieces));
    }

    pub fn on_received(&mut self) {
        self.received += 1;
    }

    /// A read count, if one is owed. It goes with the next write to the control connection.
    pub fn take_read_count(&mut self) -> Option<Signal> {
        let is_owed = std::mem::replace(&mut self.reported, self.received) != self.received;
        self.has_reported |= is_owed;
        is_owed.then(|| Signal::read_count(self.received))
    }

    /// Ends one of the monitor's ticks. Returns a read count if one is owed, and no write has taken one.
    pub fn tick(&mut self, now: Instant, queued_pieces: usize) -> Option<Signal> {
        let is_unread = unread(self.sent, self.read_count) > 0;
        self.timed = self.timed.or(is_unread.then_some((self.sent + queued_pieces as u64, now)));
        self.stuck_ticks = if is_unread { self.stuck_ticks.saturating_add(1) } else { 0 };
        let read_count = if self.has_reported { None } else { self.take_read_count() };
        self.has_reported = false;
        read_count
    }

    pub fn stuck_ticks(&self) -> u32 {
        self.stuck_ticks
    }

    /// Whether a piece has been unread for so long that a probe could show why.
    pub fn is_behind(&self, now: Instant) -> bool {
        self.timed.is_some_and(|(_, since)| now >= since + BEHIND_AFTER)
    }

    /// Whether a probe is due, which then counts as sent. Only one is under way at a time.
    pub fn begin_probe(&mut self, now: Instant, interval: Duration) -> bool {
        let is_due = self.probe.is_none_or(|(at, is_answered)| is_answered && now >= at + interval);
        if is_due {
            self.probe = Some((now, false));
        }
        is_due
    }

    pub fn on_echo(&mut self, now: Instant) {
        let Some((at, is_answered @ false)) = &mut self.probe else { return };
        (*is_answered, self.trips) = (true, [now - *at, self.trips[0]]);
        self.probes = (self.probes + 1) % PROBES_PER_SPAN;
        if self.probes == 0 {
            self.least_trips = [Duration::MAX, self.least_trips[0]];
        }
        self.least_trips[0] = self.least_trips[0].min(self.trips[0]);
    }

    /// The round trip without queues, once it has been measured.
    pub fn least_trip(&self) -> Option<Duration> {
        self.least_trips.into_iter().min().filter(|&trip| trip < Duration::MAX)
    }

    /// How much longer both of the last two round trips were. One alone may have met a busy thread.
    pub fn queueing(&self) -> Option<Duration> {
        Some(self.trips[0].min(self.trips[1]).saturating_sub(self.least_trip()?))
    }
}
