//! How long a quorum takes to answer, which scales the leader's deadline (T6).

use std::cmp::Reverse;

use larkspur_proof::{Committee, MemberId};
use larkspur_safety::tally::nth_highest;

use crate::tuning::TIME_REQUEST_MS;

/// A slower answer counts as this slow.
const MAX_ROUND_TRIP_MS: u64 = 1_000;
/// How long an answer counts.
const BELIEVED_MS: u64 = 3 * TIME_REQUEST_MS;

pub struct RoundTrips {
    quorum: usize,
    /// Each member's newest round trip, and when it ended.
    newest: Vec<Option<(u64, u64)>>,
    of_quorum_ms: u64,
}

impl RoundTrips {
    pub fn new(committee: &Committee) -> Self {
        Self { quorum: committee.quorum(), newest: vec![None; committee.size()], of_quorum_ms: 0 }
    }

    pub fn note(&mut self, member: MemberId, asked_ms: u64, now_ms: u64) {
        let trip_ms = now_ms.saturating_sub(asked_ms).min(MAX_ROUND_TRIP_MS);
        self.newest[member.index()] = Some((trip_ms, now_ms));
        let recent = self.newest.iter().flatten().filter(|(_, at_ms)| now_ms < at_ms + BELIEVED_MS);
        let fastest = nth_highest(recent.map(|&(trip_ms, _)| Reverse(trip_ms)), self.quorum);
        self.of_quorum_ms = fastest.map_or(0, |trip_ms| trip_ms.0);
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
    }
}
