//! Which members the others find slow.

use std::time::Duration;

use larkspur_client::MemberStatus;
use larkspur_proof::{MemberId, MemberSet};
use serde::Serialize;

/// What the members that answered say of one member's speed. No f of them can make it look slow.
#[derive(Debug, Default, PartialEq, Eq, Serialize)]
pub struct Slowness {
    /// The median of their round trips to it.
    round_trip_ms: Option<u128>,
    /// Whether more than f find it much farther away, or shorter of CPU, than most.
    slow: bool,
    /// Whether more than f say that it was asked to hand over in its latest term.
    slow_leader: bool,
}

impl Slowness {
    pub fn of(member: MemberId, statuses: &[&MemberStatus], max_faulty: usize) -> Self {
        let is_listed = |list: fn(&MemberStatus) -> MemberSet| {
            statuses.iter().filter(|it| list(it).contains(member)).count() > max_faulty
        };
        let mut trips =
            Vec::from_iter(statuses.iter().filter_map(|it| it.round_trips.get(&member)));
        trips.sort_unstable();
        Self {
            round_trip_ms: trips.get(trips.len() / 2).copied().map(Duration::as_millis),
            slow: is_listed(|it| it.slow_peers),
            slow_leader: is_listed(|it| it.slow_leaders),
        }
    }

    /// What to say of the member, if it is slow.
    pub fn describe(&self, name: &str) -> Option<String> {
        let what = match (self.slow, self.slow_leader) {
            (true, true) => {
                "is far away or short of CPU, and was asked to hand over when it last led"
            }
            (true, false) => "is far away or short of CPU",
            (false, true) => "was asked to hand over when it last led",
            (false, false) => return None,
        };
        let trip = self.round_trip_ms.map(|ms| format!(" (round trip {ms} ms)"));
        Some(format!("slow: {name} {what}{}\n", trip.unwrap_or_default()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_member_is_named_only_if_more_than_f_others_find_it_slow() {
        let member = MemberId(3);
        let status = |trip_ms| {
            let listed = MemberSet::from_iter((trip_ms > 100).then_some(member));
            let round_trips = [(member, Duration::from_millis(trip_ms))].into();
            MemberStatus { round_trips, slow_peers: listed, ..MemberStatus::default() }
        };
        let line = |trips_ms: [u64; 3]| {
            Slowness::of(member, &trips_ms.map(status).each_ref(), 1).describe("dee")
        };
        assert_eq!(line([1, 900, 1]), None);
        assert_eq!(
            line([201, 900, 1]).unwrap(),
            "slow: dee is far away or short of CPU (round trip 201 ms)\n"
        );
    }
}
