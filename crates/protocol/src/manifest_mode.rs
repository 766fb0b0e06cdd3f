//! Whether a member takes manifests in place of bundles (J1).

/// A high load is forgotten once the log has not grown for this long. Attacks that stall the log thus
/// bring back whole bundles, and with them the default's argument for liveness.
const STALL_MS: u64 = 10_000;
/// Members find that the load has fallen at different times, and manifests are on their way meanwhile.
const LINGER_MS: u64 = 1_000;
/// A lane is judged busy by what it sends within this time.
const BUSY_SPAN_MS: u64 = 100;
/// A lane's load is new for this long after it becomes busy, unless it was busy within [`STALL_MS`] before.
const NEW_LOAD_MS: u64 = 2_000;

#[derive(Default)]
pub struct ManifestMode {
    until_ms: u64,
    /// When the current span began, and what this member's lane has sent in it.
    span: (u64, u64),
    busy_until_ms: u64,
    new_until_ms: u64,
}

impl ManifestMode {
    /// The log has grown by a batch, and its rate is high or not (R21).
    pub fn on_appended(&mut self, is_rate_high: bool, now_ms: u64) {
        self.until_ms = match is_rate_high {
            true => now_ms + STALL_MS,
            false => self.until_ms.min(now_ms + LINGER_MS),
        };
    }

    /// This member's lane has sent a bundle. From `busy_mbit` on, the lane is busy.
    pub fn on_sent(&mut self, bytes: usize, busy_mbit: u64, now_ms: u64) {
        let (began_ms, sent) =
            Some(self.span).filter(|it| now_ms < it.0 + BUSY_SPAN_MS).unwrap_or((now_ms, 0));
        self.span = (began_ms, sent + bytes as u64);
        if self.span.1 >= busy_mbit.saturating_mul(BUSY_SPAN_MS * 1_000 / 8) {
            if self.busy_until_ms == 0 || self.busy_until_ms + STALL_MS <= now_ms {
                self.new_until_ms = now_ms + NEW_LOAD_MS;
            }
            self.busy_until_ms = now_ms + LINGER_MS;
        }
    }

    pub fn is_lane_busy(&self, now_ms: u64) -> bool {
        now_ms < self.busy_until_ms
    }

    /// Whether the lane has only just become busy. No other member can bring that about.
    pub fn is_load_new(&self, now_ms: u64) -> bool {
        now_ms < self.new_until_ms
    }

    /// A quorum says that their lanes are busy. The log will show that load only half a second later, and
    /// whole bundles would by then have filled the slower links.
    pub fn on_busy_quorum(&mut self, now_ms: u64) {
        self.until_ms = self.until_ms.max(now_ms + LINGER_MS);
    }

    pub fn is_on(&self, now_ms: u64) -> bool {
        now_ms < self.until_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_load_is_new_for_two_seconds_and_again_only_after_a_long_pause() {
        let mut mode = ManifestMode::default();
        let is_new = [100, 2_099, 2_100, 9_000, 20_000].map(|now_ms| {
            mode.on_sent(1 << 20, 8, now_ms);
            mode.is_load_new(now_ms)
        });
        assert_eq!(is_new, [true, true, false, false, true]);
    }

    #[test]
    fn it_ends_a_second_after_the_high_load_or_ten_into_a_stall() {
        let mut mode = ManifestMode::default();
        let mut ends_ms = |is_high, now_ms| {
            mode.on_appended(is_high, now_ms);
            (now_ms..).find(|&ms| !mode.is_on(ms)).unwrap()
        };
        assert_eq!(ends_ms(false, 100), 100);
        assert_eq!(ends_ms(true, 200), 10_200);
        assert_eq!(ends_ms(false, 300), 1_300);
        assert_eq!(ends_ms(false, 900), 1_300);
    }

    #[test]
    fn a_lane_is_busy_for_a_second_after_one_span_at_the_rate() {
        let mut mode = ManifestMode::default();
        let are_busy = [(1_000, 99_999), (1_100, 50_000), (1_199, 50_000), (2_198, 0), (2_199, 0)];
        let are_busy = are_busy.map(|(now_ms, bytes)| {
            mode.on_sent(bytes, 8, now_ms);
            mode.is_lane_busy(now_ms)
        });
        assert_eq!(are_busy, [false, false, true, true, false]);
    }
}
