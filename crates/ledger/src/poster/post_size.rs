//! How large a poster's probes and posts are (G15). A post counts only once all of it has arrived, so on
//! a narrow link large ones would time out together. The size begins small, as in TCP's slow start.

use std::time::Duration;

use super::POST_BYTES;

/// The probes of 31 members then pass a link of 3 Mbit/s before any times out.
const INITIAL_BYTES: usize = 256 << 10;
/// A post that took less may be doubled.
const BRISK: Duration = Duration::from_secs(2);
/// A third of the time after which a call is given up.
const SLOW: Duration = Duration::from_secs(10);

pub(super) struct PostSize {
    /// A post is this large at most, unless it is one batch.
    pub(super) bytes: usize,
}

impl PostSize {
    pub(super) fn new() -> Self {
        Self { bytes: INITIAL_BYTES }
    }

    /// Notes a post that has been answered, or has failed.
    pub(super) fn note(&mut self, bytes: usize, took: Duration, was_new: bool) {
        if took > if was_new { SLOW } else { BRISK } {
            self.bytes = self.bytes.min(bytes / 4).min(INITIAL_BYTES);
        } else if took <= BRISK {
            self.bytes = self.bytes.max(2 * bytes).min(POST_BYTES);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_doubles_on_a_link_with_room_and_one_slow_probe_makes_the_next_small() {
        let mut size = PostSize::new();
        (0..4).for_each(|_| size.note(size.bytes, Duration::from_millis(100), true));
        assert_eq!(size.bytes, POST_BYTES);
        size.note(POST_BYTES, Duration::from_secs(10), false);
        assert_eq!(size.bytes, INITIAL_BYTES);
    }
}
