//! The part of the queue that less load does not drain (L6).
//!
//! A member whose host takes its cores away reads a queue at any load. If every quorum needs that member,
//! a window that kept narrowing would take the rate down with it. A queue that load has caused is gone
//! before the rate falls. So one that has stood for long, and has cost a tenth of the rate, is counted as a
//! part of the delay without load. Rates are noisy, so that is on trial: it widens the window, and a real
//! queue then grows at once.

/// A queue must have stayed over its target for this long, and for [`DELAYS`].
const LEAST_MS: u64 = 1_500;
/// One of these passes before a change of the window shows, and the queue follows in the other.
const DELAYS: u64 = 2;
/// A real queue has grown beyond its target this long after the trial began.
const TRIAL_MS: u64 = 1_000;
/// Each trial that fails makes light clients wait a little, so the time to the next doubles, this often at most.
const MOST_DOUBLINGS: u32 = 3;
/// A longer queue is always taken to be real, as the committee would otherwise risk its deadlines (T6).
const MOST_MS: u64 = 250;
/// While there is a queue beyond it, it fades over about this time, as more of that may have become real.
const FADE_MS: u64 = 4_000;

/// What the window has found over its last samples.
#[derive(Clone, Copy)]
pub struct Means {
    pub queue_ms: u64,
    pub target_ms: u64,
    /// The time to a certificate.
    pub delay_ms: u64,
    /// The certified rate.
    pub per_ms: u64,
    /// Whether the window can narrow no further.
    pub is_narrowest: bool,
}

/// The time since the queue was last within its target.
#[derive(Default)]
struct Excess {
    ms: u64,
    certified: u64,
    longest_delay_ms: u64,
    /// Whether the window had room to narrow.
    was_wide: bool,
}

#[derive(Default)]
pub struct Residual {
    residual_us: u64,
    excess: Excess,
    /// How much is left of the trial.
    trial_ms: u64,
    failed_trials: u32,
}

impl Residual {
    pub fn ms(&self) -> u64 {
        self.residual_us / 1_000
    }

    /// Whether the queue has stood for long. The window then narrows even below its floor, until the queue
    /// is gone or the rate falls.
    pub fn is_draining(&self) -> bool {
        self.excess.ms
            >= (LEAST_MS << self.failed_trials).max(DELAYS * self.excess.longest_delay_ms)
    }

    pub fn review(&mut self, passed_ms: u64, means: Means) {
        let Means { queue_ms, target_ms, delay_ms, per_ms, is_narrowest } = means;
        self.trial_ms = self.trial_ms.saturating_sub(passed_ms);
        if queue_ms <= self.ms() + target_ms {
            let fading_ms = if queue_ms > self.ms() + target_ms / 2 { passed_ms } else { 0 };
            let faded_us = self.residual_us * FADE_MS.saturating_sub(fading_ms) / FADE_MS;
            (self.residual_us, self.excess) = (faded_us.min(1_000 * queue_ms), Excess::default());
            self.failed_trials = if self.trial_ms == 0 { 0 } else { self.failed_trials };
        } else if self.trial_ms > 0 {
            let failed_trials = MOST_DOUBLINGS.min(self.failed_trials + 1);
            *self = Self { failed_trials, ..Self::default() };
        } else if queue_ms > MOST_MS {
            self.excess = Excess::default();
        } else {
            let excess = &mut self.excess;
            excess.ms += passed_ms;
            excess.certified += per_ms * passed_ms;
            excess.longest_delay_ms = delay_ms.max(excess.longest_delay_ms);
            excess.was_wide |= !is_narrowest;
            let has_lost_rate = 10 * per_ms < 9 * (excess.certified / excess.ms);
            let is_stubborn = has_lost_rate || !excess.was_wide;
            if self.is_draining() && is_stubborn {
                (self.residual_us, self.trial_ms) = (1_000 * queue_ms, TRIAL_MS);
                self.excess = Excess::default();
            }
        }
    }
}
