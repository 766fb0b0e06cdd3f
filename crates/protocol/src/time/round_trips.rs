//! How long a quorum takes to answer, which scales the leader's deadline (T6).

use std::cmp::Reverse;

use larkspur_proof::{Committee, MemberId};
use larkspur_safety::tally::nth_highest;

use crate::{distance::Distance, tuning::TIME_REQUEST_MS};

/// A slower answer counts as this slow.
const MAX_ROUND_TRIP_MS: u64 = 1_000;
/// How long an answer counts.
const BELIEVED_MS: u64 = 3 * TIME_REQUEST_MS;

pub struct RoundTrips {
    quorum: usize,
    /// Each member's newest round trip, and when it ended.
    newest: Vec<Option<(u64, u64)>>,
    of_quorum_ms: u64,
    /// Each member's shortest.
    least_ms: Vec<u64>,
    distance: Distance,
}

impl RoundTrips {
    pub fn new(committee: &Committee) -> Self {
        Self {
            quorum: committee.quorum(),
            newest: vec![None; committee.size()],
            of_quorum_ms: 0,
            least_ms: vec![u64::MAX; committee.size()],
            distance: Distance::default(),
        }
    }

    pub fn note(&mut self, member: MemberId, asked_ms: u64, now_ms: u64) {
        let trip_ms = now_ms.saturating_sub(asked_ms).min(MAX_ROUND_TRIP_MS);
        self.newest[member.index()] = Some((trip_ms, now_ms));
        self.least_ms[member.index()] = trip_ms.min(self.least_ms[member.index()]);
        let recent = self.newest.iter().zip(&self.least_ms).filter_map(|(&newest, &least_ms)| {
            newest.filter(|(_, at_ms)| now_ms < at_ms + BELIEVED_MS).map(|it| [it.0, least_ms])
        });
        let of_quorum = |nth: usize| {
            nth_highest(recent.clone().map(|it| Reverse(it[nth])), self.quorum).map(|it| it.0)
        };
        self.of_quorum_ms = of_quorum(0).unwrap_or(0);
        self.distance =
            of_quorum(1).map_or(self.distance, |round_trip_ms| Distance { round_trip_ms });
    }

    /// It goes by each member's shortest round trip, so neither load nor Byzantine members can raise it.
    pub fn distance(&self) -> Distance {
        self.distance
    }

    /// Byzantine members cannot raise this above the round trip to the slowest honest member, as
    /// the honest ones are a quorum. It is 0 while no quorum answers.
    pub fn of_quorum_ms(&self) -> u64 {
        self.of_quorum_ms
    }
}

#[cfg(test)]
mod tests {
    use larkspur_proof::fixtures::Fixture;

    use super::*;

    #[test]
    fn slow_answers_from_f_members_do_not_lengthen_it() {
        let mut trips = RoundTrips::new(&Fixture::new(7).committee);
        for (member, trip_ms) in (0..).map(MemberId).zip([0, 900, 20, 900, 70, 40, 10]) {
            trips.note(member, 1_000 - trip_ms, 1_000);
        }
        assert_eq!(trips.of_quorum_ms(), 70);
        (0..7).for_each(|member| trips.note(MemberId(member), 1_500, 2_000));
        assert_eq!((trips.of_quorum_ms(), trips.distance().round_trip_ms), (500, 70), "under load");
    }
}
