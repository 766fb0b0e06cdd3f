//! Making fewer, larger blocks and bundles while the member is short of CPU.
//!
//! Each block costs a pairing, three syncs and three broadcasts, however little it holds. A member
//! cannot see its machine, but it can see how late it is woken.

/// The most by which an interval is multiplied.
const MAX_STRETCH: u64 = 5;
/// Every `STEP_US` of mean lateness beyond `prompt_us` adds one to that multiplier.
const STEP_US: u64 = 500;
/// The mean follows about this many wake-ups, which is a few tenths of a second under load.
const MEMORY: u64 = 32;
const MAX_LATE_MS: u64 = 20;

pub struct Pace {
    /// The mean lateness of a member that has CPU to spare is below this.
    prompt_us: u64,
    /// When the last step asked for the next.
    wake_ms: u64,
    mean_late_us: u64,
}

impl Pace {
    pub fn new(prompt_ms: u64) -> Self {
        Self { prompt_us: prompt_ms.saturating_mul(1_000), wake_ms: u64::MAX, mean_late_us: 0 }
    }

    pub fn expect_step_at(&mut self, wake_ms: u64) {
        self.wake_ms = wake_ms;
    }

    /// Records how late a step is. It ignores early steps, and caps the effect of one long pause.
    pub fn note_step(&mut self, now_ms: u64) {
        if let Some(late_ms) = now_ms.checked_sub(self.wake_ms) {
            let late_us = late_ms.min(MAX_LATE_MS) * 1_000;
            self.mean_late_us = (self.mean_late_us * (MEMORY - 1) + late_us) / MEMORY;
        }
    }

    pub fn is_short_of_cpu(&self) -> bool {
        self.mean_late_us > self.prompt_us
    }

    /// `wait_ms`, multiplied according to how late the member has been woken.
    pub fn stretch(&self, wait_ms: u64) -> u64 {
        let excess_us = self.mean_late_us.saturating_sub(self.prompt_us);
        wait_ms.saturating_mul((STEP_US + excess_us).min(STEP_US * MAX_STRETCH)) / STEP_US
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn wake(pace: &mut Pace, times: usize, late_ms: u64) -> u64 {
        pace.expect_step_at(100);
        (0..times).for_each(|_| pace.note_step(100 + late_ms));
        pace.stretch(20)
    }

    #[test]
    fn only_lasting_lateness_stretches_a_wait_and_only_while_it_lasts() {
        let pace = &mut Pace::new(2);
        assert_eq!(wake(pace, 200, 1), 20);
        assert_eq!(wake(pace, 1, 60_000), 20);
        assert_eq!(wake(pace, 300, 3), 58);
        assert_eq!(wake(pace, 200, 1_000), 20 * MAX_STRETCH);
        assert_eq!(wake(pace, 100, 1), 20);
    }
}
