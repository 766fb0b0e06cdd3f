//! Chooses the congestion control of a payload connection.
//!
//! CUBIC sends each bundle at once, so it is the faster on a clean link. But it shrinks its window at
//! every lost packet, and a lossy link then carries too little. BBR does not, but paces every bundle.
//! So with `auto` a connection uses BBR only while it loses packets often (journal 2760).

use std::{collections::VecDeque, io, net::TcpStream, os::fd::AsFd, sync::Once, time::Duration};

use larkspur_api::socket::CongestionControl;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::loss::{self, Totals};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);
/// A link is *lossy* if this many samples find new losses, within both spans below. A queue that
/// overflows drops many packets at once, and so counts once.
const LOSSY_SAMPLES: usize = 3;
/// That is one loss in 1,000 packets of 1,500 bytes. It holds CUBIC's window to about 55 KB, which is
/// little more than 40,000 transactions a second need on each link of 70 ms.
const SPAN_BYTES: u64 = 3_000_000;
const SPAN: Duration = Duration::from_secs(10);
/// A link returns to CUBIC once it has not been lossy for this long.
const CLEAN_AFTER: Duration = Duration::from_secs(120);

/// The setting `payload_congestion_control`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum PayloadCongestionControl {
    /// CUBIC, and BBR on each link that loses packets.
    #[default]
    Auto,
    /// Always CUBIC.
    // Gains nothing on a clean link. Off because half a percent of loss then collapses the committee.
    // Turn it on only where BBR is not wanted at all (journal 2462).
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
    /// The most that any sample has shown. The count falls when a packet turns out to arrive twice.
    lost_packets: u32,
    /// The recent samples that found new losses: their time, and the bytes sent by then.
    losses: VecDeque<(Instant, u64)>,
    bbr_until: Option<Instant>,
}

impl Chooser {
    /// Returns the algorithm to change to, if any.
    fn sample(&mut self, totals: Totals, now: Instant) -> Option<CongestionControl> {
        if totals.lost_packets > self.lost_packets {
            self.lost_packets = totals.lost_packets;
            self.losses
                .retain(|&(at, bytes)| now < at + SPAN && totals.sent_bytes < bytes + SPAN_BYTES);
            self.losses.push_back((now, totals.sent_bytes));
            if self.losses.len() >= LOSSY_SAMPLES {
                let was_cubic = self.bbr_until.replace(now + CLEAN_AFTER).is_none();
                return was_cubic.then_some(CongestionControl::Bbr);
            }
        }
        self.bbr_until.take_if(|until| now >= *until).map(|_| CongestionControl::Cubic)
    }
}

/// A payload connection whose congestion control may change.
pub struct Switch {
    connection: TcpStream,
    next_sample: Instant,
    chooser: Chooser,
}

impl Switch {
    /// Applies the setting to a connection that uses CUBIC. `None` if that leaves nothing to decide.
    pub fn start(setting: PayloadCongestionControl, connection: &impl AsFd) -> Option<Self> {
        match setting {
            PayloadCongestionControl::Auto => Some(Self {
                connection: connection.as_fd().try_clone_to_owned().ok()?.into(),
                next_sample: Instant::now(),
                chooser: Chooser::default(),
            }),
            PayloadCongestionControl::Cubic => None,
            PayloadCongestionControl::Bbr => {
                CongestionControl::Bbr.apply(connection).unwrap_or_else(warn_of_bbr);
                None
            }
        }
    }

    /// Returns the algorithm that it has changed to, if any.
    pub fn tick(&mut self, now: Instant) -> Option<CongestionControl> {
        if now < self.next_sample {
            return None;
        }
        self.next_sample = now + SAMPLE_INTERVAL;
        let totals = loss::totals(&self.connection).map_err(warn_of_totals).ok()?;
        let chosen = self.chooser.sample(totals, now)?;
        chosen.apply(&self.connection).map_err(warn_of_bbr).ok().map(|()| chosen)
    }
}

fn warn_of_bbr(error: io::Error) {
    static WARNED: Once = Once::new();
    WARNED.call_once(|| {
        tracing::warn!(%error, "the kernel refuses BBR, which a link needs: load the module tcp_bbr");
    });
}

fn warn_of_totals(error: io::Error) {
    static WARNED: Once = Once::new();
    if error.kind() != io::ErrorKind::NotConnected {
        WARNED.call_once(|| {
            tracing::warn!(%error, "cannot see whether links lose packets: load the module tcp_diag");
        });
    }
}

#[cfg(test)]
mod tests {
    use CongestionControl::{Bbr, Cubic};

    use super::*;

    /// The changes and their seconds, on a link of so many bytes a second, given each sample's count of
    /// lost packets.
    fn changes(bytes_per_s: u64, lost: impl Fn(u32) -> u32) -> Vec<(u32, CongestionControl)> {
        let (mut chooser, began) = (Chooser::default(), Instant::now());
        let sample = |sample| {
            let sent_bytes = bytes_per_s * u64::from(sample) / 5;
            let totals = Totals { sent_bytes, lost_packets: lost(sample) };
            Some((sample / 5, chooser.sample(totals, began + sample * SAMPLE_INTERVAL)?))
        };
        (0..5_000).filter_map(sample).collect()
    }

    #[test]
    fn a_link_has_bbr_for_as_long_as_it_is_lossy() {
        assert_eq!(changes(490_000, |sample| sample.min(4_000) / 3), [(1, Bbr), (919, Cubic)]);
    }

    #[test]
    fn losses_that_are_few_for_the_bytes_or_the_time_keep_cubic() {
        assert_eq!(changes(5_000_000, |sample| sample / 3), []);
        assert_eq!(changes(1_000, |sample| sample / 50), []);
    }

    #[test]
    fn a_queue_that_overflows_once_keeps_cubic() {
        assert_eq!(changes(490_000, |sample| if sample < 10 { 0 } else { 500 }), []);
    }

    #[test]
    fn packets_that_turn_out_to_arrive_twice_keep_cubic() {
        assert_eq!(changes(490_000, |sample| sample % 2), []);
    }
}
