//! How long a feed waits for its source. Only waiting counts, so a slow reader is not held against it.
//!
//! A source has two deadlines. It must keep pace with log time, which catches one that is silent or
//! slow. And it must soon deliver any batch that some server has proved to be certified, which
//! catches one that replays the true log late.
//!
//! A faulty server cannot use the second deadline against an honest source that is in sync, since
//! whatever is certified reaches that source at once. While a reader is too far behind for any
//! source to meet it, all sources take equal turns, so f of 3f+1 waste at most a third of its time.

use std::time::Duration;

use larkspur_proof::Height;

pub struct Lag {
    limit: Duration,
    /// Waiting uses it up, and log time earns it back.
    pace_left: Duration,
    /// A certified height that the feed lacks, and the time left to deliver it.
    target: Option<(Height, Duration)>,
}

impl Lag {
    pub fn new(limit: Duration) -> Self {
        Self { limit, pace_left: limit, target: None }
    }

    /// How much longer to wait.
    pub fn left(&self) -> Duration {
        self.target.map_or(self.pace_left, |(_, left)| left.min(self.pace_left))
    }

    pub fn has_missed_target(&self) -> bool {
        self.target.is_some_and(|(_, left)| left.is_zero())
    }

    pub fn charge(&mut self, waited: Duration) {
        self.pace_left = self.pace_left.saturating_sub(waited);
        if let Some((_, left)) = &mut self.target {
            *left = left.saturating_sub(waited);
        }
    }

    /// Lowers the limit, and what is left of both deadlines with it.
    pub fn narrow(&mut self, limit: Duration) {
        (self.limit, self.pace_left) = (limit, self.pace_left.min(limit));
        self.target = self.target.map(|(height, left)| (height, left.min(limit / 2)));
    }

    pub fn credit(&mut self, log_time: Duration) {
        self.pace_left = self.limit.min(self.pace_left.saturating_add(log_time));
    }

    /// Makes `certified` the target once the last one is reached. It gets half of the limit, so that
    /// a source that just meets it still leaves its reader in sync.
    pub fn update_target(&mut self, next: Height, certified: Height) {
        self.target = (self.target.filter(|&(target, _)| next <= target))
            .or((next <= certified).then_some((certified, self.limit / 2)));
    }
}
