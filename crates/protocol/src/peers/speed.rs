//! Which peers are slow, for operators. No rule of the protocol reads it.

use std::cmp::Reverse;

use larkspur_safety::tally::nth_highest;

use crate::{context::Context, pacemaker::Pacemaker};

/// A peer is far away if it takes this much more than twice a quorum's round trip. Less does not matter
/// to a latency of 300 ms.
const FAR_MS: u64 = 50;

/// How fast one peer is, as this member sees it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PeerSpeed {
    /// The least of its last three round trips, which are a second apart. `None` without a link.
    pub round_trip_ms: Option<u64>,
    /// How late it says that it is woken, if it is short of CPU (E8), and otherwise 0.
    pub late_ms: u8,
    /// Whether it is much farther away than a quorum, or much shorter of CPU than most.
    pub is_slow: bool,
    /// Whether f+1 members asked it to hand over in its latest term (T10).
    pub led_slowly: bool,
    /// In how many terms they have done so, since this member entered the epoch.
    pub slow_terms: u64,
}

impl PeerSpeed {
    pub(crate) fn of_all(cx: &Context, pacemaker: &Pacemaker) -> Vec<Self> {
        let trips_ms = Vec::from_iter(cx.committee.ids().map(|it| cx.peers.recent_trip_ms(it)));
        let nearest = trips_ms.iter().flatten().copied().chain([0]).map(Reverse);
        let quorum_ms = nth_highest(nearest, cx.committee.quorum()).map_or(u64::MAX, |it| it.0);
        let common_ms = pacemaker.common_late_ms(cx.clock.now_ms);
        let with_trip = |(speed, round_trip_ms)| Self { round_trip_ms, ..speed };
        let speeds = pacemaker.speeds(cx.clock.now_ms).zip(trips_ms).map(with_trip);
        speeds.map(|it| it.compared_with(quorum_ms, common_ms)).collect()
    }

    /// Sets `is_slow`, by a quorum's round trip and the lateness that f+1 members report.
    fn compared_with(self, quorum_trip_ms: u64, common_late_ms: u8) -> Self {
        let is_far =
            self.round_trip_ms > Some(quorum_trip_ms.saturating_mul(2).saturating_add(FAR_MS));
        Self { is_slow: is_far || u64::from(self.late_ms) > 2 * u64::from(common_late_ms), ..self }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_is_slow_only_by_comparison_with_the_others() {
        // Its round trip and lateness, those of the others, and whether it is slow.
        let table = [
            ((Some(201), 0), (1, 0), true),
            ((Some(40), 0), (1, 0), false),
            ((Some(201), 0), (90, 0), false),
            ((None, 0), (1, 0), false),
            ((Some(1), 3), (1, 0), true),
            ((Some(1), 6), (1, 3), false),
        ];
        for ((round_trip_ms, late_ms), (quorum_ms, common_ms), is_slow) in table {
            let peer = PeerSpeed { round_trip_ms, late_ms, ..PeerSpeed::default() };
            assert_eq!(peer.compared_with(quorum_ms, common_ms).is_slow, is_slow, "{peer:?}");
        }
    }
}
