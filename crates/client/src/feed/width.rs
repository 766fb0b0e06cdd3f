//! Over how many connections a feed is read ([stripes](larkspur_api::stripes)).
//!
//! Each takes one of its server's feeds, so a reader uses only as many as the log's growth and its
//! own backlog call for. It measures both from the verified batches, so no source can inflate them.

use std::time::Duration;

use larkspur_api::stripes::MAX_STRIPES;
use tokio::time::Instant;

/// What one connection carries across a continent: 2 MiB in 80 ms.
const CONNECTION_BYTES_PER_S: f64 = 26e6;
/// A reader that is in sync can read this many times as fast as the log grows.
const HEADROOM: f64 = 1.5;
/// A reader that is behind tries to clear its backlog in this time.
const CATCH_UP_TIME: Duration = Duration::from_secs(1);
/// Growth is measured over this much log time, or in a backlog over this many bytes if fewer.
const SAMPLE_MS: u64 = 1_000;
const SAMPLE_BYTES: usize = 2 << 20;
/// A failure halves the limit on connections, and this long without one doubles it.
const RECOVERY_TIME: Duration = Duration::from_secs(10);

pub struct Width {
    connections: usize,
    limit: usize,
    limit_changed: Instant,
    growth_bytes_per_s: f64,
    /// The log time at which the sample began, and the bytes since.
    sample: Option<(u64, usize)>,
    /// What has been read since the reader was last in sync.
    backlog_bytes: usize,
}

impl Width {
    pub fn new(now: Instant) -> Self {
        Self {
            connections: 1,
            limit: MAX_STRIPES,
            limit_changed: now,
            growth_bytes_per_s: 0.0,
            sample: None,
            backlog_bytes: 0,
        }
    }

    pub fn connections(&self) -> usize {
        self.connections
    }

    /// Takes the next batch, after which the reader is `behind` by this much log time.
    ///
    /// A change costs a few round trips and whatever is in flight. So the width changes only by a
    /// large step, and narrows only once the backlog has been read.
    pub fn note_batch(&mut self, bytes: usize, log_time_ms: u64, behind: Duration, now: Instant) {
        self.measure_growth(bytes, log_time_ms, !behind.is_zero());
        if now >= self.limit_changed + RECOVERY_TIME {
            (self.limit, self.limit_changed) = (MAX_STRIPES.min(2 * self.limit), now);
        }
        let to_read = |times_growth: f64| {
            let connections = times_growth * self.growth_bytes_per_s / CONNECTION_BYTES_PER_S;
            (connections.ceil() as usize).clamp(1, self.limit)
        };
        // An old log time alone does not show a backlog, since the committee may have stalled.
        self.backlog_bytes =
            if behind.is_zero() { 0 } else { self.backlog_bytes.saturating_add(bytes) };
        let to_clear = if self.backlog_bytes < SAMPLE_BYTES { Duration::ZERO } else { behind };
        let wanted = to_read(HEADROOM + to_clear.div_duration_f64(CATCH_UP_TIME));
        let is_narrow = self.connections < to_read(1.0) || 2 * self.connections <= wanted;
        let is_wide = behind.is_zero() && self.connections > to_read(2.0 * HEADROOM);
        if is_narrow || is_wide {
            self.connections = wanted;
        }
    }

    /// The server or the link could not bear this many connections.
    pub fn back_off(&mut self, now: Instant) {
        self.connections = self.connections.div_ceil(2);
        (self.limit, self.limit_changed) = (self.connections, now);
    }

    fn measure_growth(&mut self, bytes: usize, log_time_ms: u64, is_behind: bool) {
        let Some((began_ms, total_bytes)) = &mut self.sample else {
            self.sample = Some((log_time_ms, 0));
            return;
        };
        *total_bytes += bytes;
        let span_ms = log_time_ms.saturating_sub(*began_ms);
        if span_ms >= SAMPLE_MS || (is_behind && span_ms > 0 && *total_bytes >= SAMPLE_BYTES) {
            self.growth_bytes_per_s = *total_bytes as f64 * 1e3 / span_ms as f64;
            self.sample = Some((log_time_ms, 0));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Reads 3 s of a log with 50 batches a second, and returns the width.
    fn read(width: &mut Width, megabytes_per_s: usize, behind_s: u64, now: Instant) -> usize {
        let began_ms = width.sample.map_or(0, |(began_ms, _)| began_ms) + SAMPLE_MS;
        for log_time_ms in (began_ms..).step_by(20).take(150) {
            let behind = Duration::from_secs(behind_s);
            width.note_batch(megabytes_per_s * 20_000, log_time_ms, behind, now);
        }
        width.connections()
    }

    #[test]
    fn a_reader_holds_many_connections_only_while_the_log_calls_for_them() {
        let now = Instant::now();
        let mut width = Width::new(now);
        assert_eq!(read(&mut width, 15, 0, now), 1);
        assert_eq!(read(&mut width, 15, 60, now), MAX_STRIPES);
        assert_eq!(read(&mut width, 15, 1, now), MAX_STRIPES, "the backlog is in flight");
        assert_eq!(read(&mut width, 15, 0, now), 1);
        assert!((6..=9).contains(&read(&mut width, 150, 0, now)));
        assert_eq!(read(&mut width, 1, 0, now), 1);
        assert_eq!(read(&mut width, 1, 10, now), 1, "the backlog is small");
        assert_eq!(read(&mut width, 1, 0, now), 1);
        width.note_batch(20_000, width.sample.unwrap().0, Duration::from_secs(3_600), now);
        assert_eq!(width.connections(), 1, "one old batch is no backlog");
    }

    #[test]
    fn a_reader_that_was_refused_asks_for_more_only_after_a_while() {
        let now = Instant::now();
        let mut width = Width::new(now);
        read(&mut width, 15, 60, now);
        width.back_off(now);
        width.back_off(now);
        assert_eq!(read(&mut width, 15, 60, now + RECOVERY_TIME / 2), MAX_STRIPES / 4);
        assert_eq!(read(&mut width, 15, 60, now + RECOVERY_TIME), MAX_STRIPES / 2);
        assert_eq!(read(&mut width, 15, 60, now + RECOVERY_TIME * 2), MAX_STRIPES);
    }
}
