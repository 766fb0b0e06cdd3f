//! How far each member's log was behind that of the median member.

use std::collections::BTreeSet;

/// More heights than this are not compared, as the work grows with heights times members.
const MAX_HEIGHTS: usize = 4_096;

/// The longest that one member reached a height after the median member.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Lag {
    pub ms: u64,
    /// When the median member reached that height.
    pub from_ms: u64,
}

/// Each member has its samples of time and height. A height that it never reached counts as reached
/// when the last sample of any member was taken.
pub(super) fn longest(members: &[&[(u64, u64)]]) -> Vec<Lag> {
    let samples = members.iter().copied().flatten();
    let end_ms = samples.clone().map(|&(at_ms, _)| at_ms).max().unwrap_or(0);
    let heights = BTreeSet::from_iter(samples.map(|&(_, height)| height));
    let mut lags = vec![Lag::default(); members.len()];
    for &height in heights.iter().step_by(heights.len() / MAX_HEIGHTS + 1) {
        let reached_ms = |samples: &&[(u64, u64)]| {
            let first = samples.partition_point(|&(_, it)| it < height);
            samples.get(first).map_or(end_ms, |&(at_ms, _)| at_ms)
        };
        let each = Vec::from_iter(members.iter().map(reached_ms));
        let from_ms = *each.clone().select_nth_unstable((each.len() - 1) / 2).1;
        for (lag, at_ms) in lags.iter_mut().zip(each) {
            *lag = Lag { ms: at_ms.saturating_sub(from_ms), from_ms }.max(*lag);
        }
    }
    lags
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_member_lags_until_it_catches_up_or_the_load_ends() {
        let level = [(200, 1), (400, 5), (600, 9), (2_000, 12)];
        let (late, stuck) = ([(200, 1), (1_000, 9), (2_000, 12)], [(200, 1), (400, 5)]);
        let lags = longest(&[&level, &late, &level, &stuck, &level]);
        assert_eq!(Vec::from_iter(lags.iter().map(|it| it.ms)), [0, 600, 0, 1_400, 0]);
        assert_eq!([lags[1].from_ms, lags[3].from_ms], [400, 600]);
        assert_eq!(longest(&[&[], &[]]), [Lag::default(); 2]);
    }
}
