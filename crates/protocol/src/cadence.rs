//! Whether blocks are *streaming*: following each other almost as fast as a leader may make them.
//!
//! Work that can be shared between blocks is put off only then, as another block is sure to come
//! soon. In a quiet committee it would only wait. A Byzantine leader can bring about either state,
//! and so cost a member the bounded waits of the one, or the CPU of the other for a few blocks.

/// Blocks are streaming while this many have been sequenced in the time for twice as many.
const BLOCKS: usize = 4;

#[derive(Default)]
pub struct Cadence {
    /// Oldest first.
    sequenced_ms: [Option<u64>; BLOCKS],
}

impl Cadence {
    pub fn on_sequenced(&mut self, now_ms: u64) {
        self.sequenced_ms[0] = Some(now_ms);
        self.sequenced_ms.rotate_left(1);
    }

    pub fn is_streaming(&self, now_ms: u64, block_ms: u64) -> bool {
        self.sequenced_ms[0].is_some_and(|at_ms| (now_ms - at_ms) / (2 * BLOCKS as u64) < block_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_stream_only_while_they_come_at_half_of_the_greatest_rate() {
        let mut cadence = Cadence::default();
        let sequence = |at_ms| {
            cadence.on_sequenced(at_ms);
            cadence.is_streaming(at_ms, 10)
        };
        let streams = [0, 10, 20, 30, 70, 110, 120, 130].map(sequence);
        assert_eq!(streams, [false, false, false, true, true, false, false, true]);
        assert!(!cadence.is_streaming(150, 10));
    }
}
