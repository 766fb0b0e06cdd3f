//! Whether a member takes manifests in place of bundles (H1).

/// A high load is forgotten once the log has not grown for this long. Attacks that stall the log thus
/// bring back whole bundles, and with them the default's argument for liveness.
const STALL_MS: u64 = 10_000;
/// Members find that the load has fallen at different times, and manifests are on their way meanwhile.
const LINGER_MS: u64 = 1_000;

#[derive(Default)]
pub struct ManifestMode {
    until_ms: u64,
}

impl ManifestMode {
    /// The log has grown by a batch, and its rate is high or not (R21).
    pub fn on_appended(&mut self, is_rate_high: bool, now_ms: u64) {
        self.until_ms = match is_rate_high {
            true => now_ms + STALL_MS,
            false => self.until_ms.min(now_ms + LINGER_MS),
        };
    }

    pub fn is_on(&self, now_ms: u64) -> bool {
        now_ms < self.until_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
}
