//! What a member does while it is short of CPU (E8). It cannot see its machine, but it can see how
//! late it is woken.
//!
//! Each block costs a pairing, three syncs and three broadcasts, however little it holds. So a
//! committee that is short of CPU makes fewer, larger blocks and bundles. One member alone does not, as
//! all clients would wait for it. It gives up the lead instead.

/// The most by which an interval is multiplied.
const MAX_STRETCH: u64 = 5;
/// Every `STEP_US` of mean lateness beyond `prompt_us` adds one to that multiplier.
const STEP_US: u64 = 500;
/// The mean follows about this many wake-ups, which is a few tenths of a second under load.
const MEMORY: u64 = 32;
const MAX_LATE_MS: u64 = 20;
/// What the member tells the others changes no more often than this, as each change is a broadcast.
const REPORT_MS: u64 = 250;

pub struct Pace {
    /// The mean lateness of a member that has CPU to spare is below this.
    prompt_us: u64,
    /// When the last step asked for the next.
    wake_ms: u64,
    mean_late_us: u64,
    is_busy: bool,
    /// What it tells the others, and since when.
    reported: (u8, u64),
    /// The lateness that f+1 members report, so at least one honest one.
    common_late_us: u64,
}

impl Pace {
    pub fn new(prompt_ms: u64) -> Self {
        Self {
            prompt_us: prompt_ms.saturating_mul(1_000),
            wake_ms: u64::MAX,
            mean_late_us: 0,
            is_busy: false,
            reported: (0, 0),
            common_late_us: 0,
        }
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
        let late_ms = if self.is_busy && self.is_short_of_cpu() {
            self.mean_late_us.div_ceil(1_000)
        } else {
            0
        };
        if late_ms != u64::from(self.reported.0) && self.reported.1 + REPORT_MS <= now_ms {
            self.reported = (late_ms as u8, now_ms);
        }
    }

    /// Without bundles nobody waits for a late member, and an idle committee should stay quiet.
    pub fn set_busy(&mut self, is_busy: bool) {
        self.is_busy = is_busy;
    }

    /// Its mean lateness, for the others. It is 0 unless the member is busy and short of CPU.
    pub fn reported_late_ms(&self) -> u8 {
        self.reported.0
    }

    /// Takes the lateness that f+1 members report.
    pub fn set_common_late_ms(&mut self, late_ms: u8) {
        self.common_late_us = u64::from(late_ms) * 1_000;
    }

    pub fn is_short_of_cpu(&self) -> bool {
        self.mean_late_us > self.prompt_us
    }

    /// Whether it is so much shorter of CPU than most members that it should not lead.
    pub fn is_straggling(&self) -> bool {
        self.is_busy && self.mean_late_us > self.prompt_us.max(2 * self.common_late_us)
    }

    /// The interval for work that others wait for. It grows only if f+1 members are as late as this one.
    pub fn stretch(&self, interval_ms: u64) -> u64 {
        self.multiply(interval_ms, self.mean_late_us.min(self.common_late_us))
    }

    /// How long to wait for a peer. It grows with this member's own lateness, as it reads late too.
    pub fn extend(&self, wait_ms: u64) -> u64 {
        self.multiply(wait_ms, self.mean_late_us)
    }

    fn multiply(&self, ms: u64, late_us: u64) -> u64 {
        let excess_us = late_us.saturating_sub(self.prompt_us);
        ms.saturating_mul((STEP_US + excess_us).min(STEP_US * MAX_STRETCH)) / STEP_US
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
        pace.set_common_late_ms(20);
        assert_eq!(wake(pace, 200, 1), 20);
        assert_eq!(wake(pace, 1, 60_000), 20);
        assert_eq!(wake(pace, 300, 3), 58);
        assert_eq!(wake(pace, 200, 1_000), 20 * MAX_STRETCH);
        assert_eq!(wake(pace, 100, 1), 20);
    }

    #[test]
    fn only_a_busy_member_reports_its_lateness_or_straggles() {
        for (is_busy, expected) in [(false, (0, false)), (true, (9, true))] {
            let pace = &mut Pace::new(2);
            pace.set_busy(is_busy);
            wake(pace, 300, 9);
            pace.expect_step_at(u64::MAX);
            pace.note_step(REPORT_MS);
            assert_eq!((pace.reported_late_ms(), pace.is_straggling()), expected);
        }
    }

    #[test]
    fn a_member_that_alone_is_late_keeps_its_intervals_and_straggles() {
        // The lateness of f+1 members, then the interval, the wait and whether it straggles.
        for (common_ms, expected) in
            [(0, (20, 100, true)), (3, (60, 100, true)), (5, (100, 100, false))]
        {
            let pace = &mut Pace::new(2);
            pace.set_busy(true);
            pace.set_common_late_ms(common_ms);
            assert_eq!((wake(pace, 300, 9), pace.extend(20), pace.is_straggling()), expected);
        }
    }
}
