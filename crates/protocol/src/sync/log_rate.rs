//! How fast the log grows, which decides whether a member that is behind asks for bare parts (R21).
//!
//! The rate is by log time. By its own clock, a member whose link is too slow for the load would
//! measure only that link.

use std::collections::VecDeque;

use larkspur_chain::Load;

/// The rate is a mean over this much log time.
const SPAN_MS: u64 = 500;
/// A high rate is remembered for this much log time, so that it outlasts a few failed views.
const MEMORY_MS: u64 = 10_000;
/// The size that a transaction is taken to have until one has been seen. With fewer copies a member may
/// catch up from ids alone, and must then know that the load is high before it is sent any bundle.
const ORDINARY_BYTES: usize = 382;

pub struct LogRate {
    /// What the batches of one span hold at the least rate that counts as high.
    high_bytes: u64,
    /// The batches of the last span, oldest first. Log time rises with each, which bounds them.
    batches: VecDeque<(u64, Load)>,
    /// The mean size of a transaction in the last span that ended with a whole batch.
    mean_bytes: usize,
    /// The log time at which the rate was last high, unless that is forgotten.
    high_ms: Option<u64>,
}

impl LogRate {
    pub fn new(high_mbit: u64) -> Self {
        let high_bytes = high_mbit.saturating_mul(SPAN_MS * 1_000 / 8);
        Self { high_bytes, batches: VecDeque::new(), mean_bytes: ORDINARY_BYTES, high_ms: None }
    }

    /// What a batch holds. Bare parts do not say how large their transactions are, so that is estimated.
    pub fn load_of(&self, count: u32, bytes: Option<usize>) -> Load {
        let transactions = count as usize;
        Load { transactions, bytes: bytes.unwrap_or(transactions * self.mean_bytes) }
    }

    /// Takes the next batch of the log, and returns its load.
    pub fn on_appended(&mut self, log_time_ms: u64, count: u32, bytes: Option<usize>) -> Load {
        let load = self.load_of(count, bytes);
        while self.batches.pop_front_if(|it| log_time_ms.abs_diff(it.0) >= SPAN_MS).is_some() {}
        self.batches.push_back((log_time_ms, load));
        let recent: Load = self.batches.iter().map(|&(_, load)| load).sum();
        if bytes.is_some() && recent.transactions > 0 {
            self.mean_bytes = recent.bytes / recent.transactions;
        }
        self.high_ms = match recent.bytes as u64 >= self.high_bytes {
            true => Some(log_time_ms),
            false => self.high_ms.filter(|at_ms| log_time_ms.abs_diff(*at_ms) < MEMORY_MS),
        };
        load
    }

    /// Whether so many transactions are more than a span holds at the least rate that counts as high.
    pub fn is_large_backlog(&self, transactions: u64) -> bool {
        transactions.saturating_mul(self.mean_bytes as u64) > self.high_bytes
    }

    pub fn is_high(&self) -> bool {
        self.high_ms.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Appends a batch of `count` ordinary transactions every 25 ms of these seconds.
    fn append(rate: &mut LogRate, seconds: std::ops::Range<u64>, count: u32, is_whole: bool) {
        for ms in (seconds.start * 1_000..seconds.end * 1_000).step_by(25) {
            rate.on_appended(ms, count, is_whole.then_some(count as usize * 382));
        }
    }

    #[test]
    fn a_high_rate_lasts_through_bare_batches_and_is_forgotten_ten_seconds_after_it_ends() {
        let mut rate = LogRate::new(500);
        append(&mut rate, 0..2, 160 * 25, true);
        assert!(!rate.is_high());
        append(&mut rate, 2..3, 170 * 25, true);
        assert!(rate.is_high());
        append(&mut rate, 3..30, 170 * 25, false);
        append(&mut rate, 30..39, 25, false);
        assert!(rate.is_high());
        append(&mut rate, 39..41, 25, false);
        assert!(!rate.is_high());
    }
}
