//! Chooses the congestion control of a payload connection.
//!
//! CUBIC sends each bundle at once, so it is the faster on a clean link. But it shrinks its window at
//! every lost packet and after every pause, and a lossy link then carries too little. BBR does neither,
//! but paces every bundle. So with `auto` a connection uses BBR only once CUBIC has shown that it
//! cannot keep up (journal 2462).

use std::{collections::VecDeque, io, os::fd::OwnedFd, sync::Once, time::Duration};

use larkspur_api::socket::CongestionControl;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// A *setback* is a moment at which a probe has overtaken the payloads (see `Vitals::take_overtaken`), at
/// least this long after the last. So the slow start of a sudden peak is one or two.
const SETBACK_GAP: Duration = Duration::from_millis(700);
/// This many setbacks within this time mean that CUBIC cannot keep up.
const SETBACKS: (usize, Duration) = (3, Duration::from_secs(10));
/// BBR cannot show whether CUBIC would do again, so that is tried after this long.
const RETRY_AFTER: Duration = Duration::from_secs(600);

/// The setting `payload_congestion_control`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum PayloadCongestionControl {
    /// CUBIC, and BBR on each link on which that cannot keep up.
    // Keeps a committee confirming at 0.5% loss, where CUBIC alone collapses. Off because it also moves
    // links that lose nothing under a high load, and those runs were slower. Turn it on wherever links
    // between members can lose packets (journals 2396 and 2462).
    Auto,
    /// Always CUBIC.
    #[default]
    Cubic,
    /// Always BBR.
    // Gains the seconds that `auto` takes to notice loss. Off because its pacing delays confirmations on
    // clean links. Turn it on where all links are known to lose packets (journal 2462).
    Bbr,
}

impl PayloadCongestionControl {
    pub(crate) fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

#[derive(Default)]
struct Chooser {
    bbr_since: Option<Instant>,
    setbacks: VecDeque<Instant>,
}

impl Chooser {
    /// Returns the algorithm to change to, if any.
    fn sample(&mut self, is_overtaken: bool, now: Instant) -> Option<CongestionControl> {
        if let Some(since) = self.bbr_since {
            return (now >= since + RETRY_AFTER).then(|| {
                *self = Self::default();
                CongestionControl::Cubic
            });
        }
        if is_overtaken && self.setbacks.back().is_none_or(|&last| now >= last + SETBACK_GAP) {
            self.setbacks.retain(|&at| now < at + SETBACKS.1);
            self.setbacks.push_back(now);
        }
        self.bbr_since = (self.setbacks.len() >= SETBACKS.0).then_some(now);
        self.bbr_since.map(|_| CongestionControl::Bbr)
    }
}

/// A payload connection whose congestion control may change.
pub struct Switch {
    socket: OwnedFd,
    chooser: Chooser,
}

impl Switch {
    /// Applies the setting to a socket that uses CUBIC. `None` if that leaves nothing to decide.
    pub fn start(setting: PayloadCongestionControl, socket: OwnedFd) -> Option<Self> {
        if setting == PayloadCongestionControl::Bbr {
            CongestionControl::Bbr.apply(&socket).unwrap_or_else(warn);
        }
        (setting == PayloadCongestionControl::Auto)
            .then(|| Self { socket, chooser: Chooser::default() })
    }

    /// Returns the algorithm that it has changed to, if any.
    pub fn tick(&mut self, is_overtaken: bool, now: Instant) -> Option<CongestionControl> {
        let chosen = self.chooser.sample(is_overtaken, now)?;
        chosen.apply(&self.socket).map_err(warn).ok().map(|()| chosen)
    }
}

fn warn(error: io::Error) {
    static WARNED: Once = Once::new();
    WARNED.call_once(|| {
        tracing::warn!(%error, "the kernel refuses BBR, which a link needs: load the module tcp_bbr");
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The changes and their seconds, given whether the payloads are overtaken at each tick of 50 ms.
    fn changes(seconds: u32, is_overtaken: impl Fn(u32) -> bool) -> Vec<(u32, CongestionControl)> {
        let (mut chooser, began) = (Chooser::default(), Instant::now());
        let sample = |tick| {
            let now = began + tick * Duration::from_millis(50);
            Some((tick / 20, chooser.sample(is_overtaken(tick), now)?))
        };
        (0..seconds * 20).filter_map(sample).collect()
    }

    #[test]
    fn a_link_with_a_lasting_backlog_gets_bbr_and_tries_cubic_again_much_later() {
        use CongestionControl::{Bbr, Cubic};
        assert_eq!(changes(605, |_| true), [(1, Bbr), (601, Cubic), (602, Bbr)]);
    }

    #[test]
    fn so_does_one_whose_bursts_each_start_slowly() {
        assert_eq!(changes(10, |tick| tick % 20 < 2), [(2, CongestionControl::Bbr)]);
    }

    #[test]
    fn a_sudden_peak_and_rare_bursts_keep_cubic() {
        assert_eq!(changes(60, |tick| tick < 25), []);
        assert_eq!(changes(60, |tick| tick % 120 < 5), []);
    }
}
