//! The rule that tells a client's burst from an overload.
//!
//! As in CoDel (Nichols and Jacobson, 2012), a backlog is judged by how it stands, not by how long
//! it is. A burst makes a long queue that then drains, and this rule keeps it. An overload makes one
//! that is still growing after a second. From then on, the client may queue only what it is served
//! in a period. Unlike CoDel, we refuse on arrival, so refusals are prompt.

/// Backlogs are reviewed this often.
pub const PERIOD_MS: u64 = 250;
/// A backlog may grow freely for this many periods: a burst takes less time to arrive.
const GRACE_PERIODS: u8 = 3;
/// After that it may grow by this many periods of service, or by a quarter of itself if that is more.
/// Traffic and service are uneven, and a long backlog drains through many ups and downs.
const TOLERATED_PERIODS: u64 = 2;

/// What may wait for a lane while the committee's work queues (L6).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BacklogLimit {
    /// The most, as a [cost](super::cost).
    pub cost: u64,
    /// A queue may be a burst, and is kept, until its first transaction has waited for this long.
    pub grace_ms: u64,
}

/// One client's backlog, over all its connections. Amounts are costs.
#[derive(Default)]
pub struct Backlog {
    waiting: u64,
    period: Period,
    /// What it is served in a period, as a moving average.
    usually_served: u64,
    /// For how many periods in a row it has not been empty.
    standing_periods: u8,
    /// How far it would have grown from its lowest point since the grace, had nothing been refused.
    growth: u64,
    /// It has been shed, and every period since then has had refusals.
    was_shed: bool,
}

/// What has happened since the last review.
#[derive(Default)]
struct Period {
    offered: u64,
    served: u64,
    was_empty: bool,
    has_refused: bool,
}

impl Backlog {
    /// The most that the client may queue, if it is overloading the member.
    pub fn limit(&self) -> Option<u64> {
        (self.was_shed || self.growth > self.tolerance()).then_some(self.usually_served)
    }

    pub fn waiting(&self) -> u64 {
        self.waiting
    }

    fn tolerance(&self) -> u64 {
        (TOLERATED_PERIODS * self.usually_served).max(self.waiting / 4)
    }

    pub fn note_offered(&mut self, offered: u64, has_refused: bool) {
        self.period.offered += offered;
        self.period.has_refused |= has_refused;
        self.period.was_empty |= self.waiting == 0;
    }

    pub fn note_diverted(&mut self, cost: u64) {
        self.period.offered = self.period.offered.saturating_sub(cost);
    }

    pub fn note_queued(&mut self, cost: u64) {
        self.waiting += cost;
    }

    pub fn note_served(&mut self, cost: u64) {
        self.waiting -= cost;
        self.period.served += cost;
    }

    pub fn note_withdrawn(&mut self, cost: u64) {
        self.waiting -= cost;
    }

    /// A backlog that could not be served in time is an overload, whether or not it is growing.
    pub fn note_overdue(&mut self, cost: u64) {
        self.waiting -= cost;
        (self.period.has_refused, self.standing_periods) = (true, u8::MAX);
        self.growth = self.most_growth();
    }

    pub fn note_shed(&mut self) {
        (self.was_shed, self.period.has_refused) = (true, true);
    }

    /// Growth is remembered only a little beyond the tolerance, so that relief comes soon.
    fn most_growth(&self) -> u64 {
        self.tolerance() + self.usually_served + 1
    }

    /// Ends a period.
    pub fn review(&mut self) {
        let Period { offered, served, was_empty, has_refused } = std::mem::take(&mut self.period);
        self.usually_served = self.usually_served.midpoint(served);
        self.was_shed &= has_refused;
        let has_stood = has_refused || !(was_empty || self.waiting == 0);
        self.standing_periods = if has_stood { self.standing_periods.saturating_add(1) } else { 0 };
        self.growth = match self.standing_periods > GRACE_PERIODS {
            true => (self.growth + offered).saturating_sub(served).min(self.most_growth()),
            false => 0,
        };
    }
}
