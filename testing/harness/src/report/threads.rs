//! Which of the members' threads were busy during the load, and so what limited it.

use std::collections::BTreeMap;

use larkspur_proof::MemberId;
use serde::Serialize;

use crate::events::Measured;

/// What the threads of one name used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct ThreadLoad {
    /// The cores that they used together, in the mean member.
    pub cores: f64,
    /// How many of them were waiting for a core, in the mean member.
    pub waiting: f64,
    /// The share of the time for which the busiest one ran, in any member. Near 1, it is a limit.
    pub busiest: f64,
    /// That member.
    pub busiest_member: u8,
}

/// By the threads' names, over the members that ran throughout the load.
pub(super) fn loads<'a>(
    members: impl Iterator<Item = (MemberId, &'a Measured)>,
) -> BTreeMap<String, ThreadLoad> {
    let members = Vec::from_iter(members.filter(|(_, it)| it.ran_throughout()));
    let mut loads = BTreeMap::<_, ThreadLoad>::new();
    for (member, measured) in &members {
        let share = |us: u64| measured.share(us);
        for (name, usage) in &measured.threads {
            let load = loads.entry(name.clone()).or_default();
            load.cores += share(usage.cpu_us) / members.len() as f64;
            load.waiting += share(usage.waited_us) / members.len() as f64;
            if share(usage.busiest_us) > load.busiest {
                (load.busiest, load.busiest_member) = (share(usage.busiest_us), member.0);
            }
        }
    }
    loads
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::events::ThreadUsage;

    #[test]
    fn one_saturated_thread_shows_although_the_mean_is_low() {
        let member = |(id, busiest_us)| {
            let usage = ThreadUsage { cpu_us: busiest_us, waited_us: 250, busiest_us };
            let (threads, counters) = ([("derive".into(), usage)].into(), Some(BTreeMap::new()));
            (MemberId(id), Measured { counters, for_us: 1_000, threads, ..Measured::default() })
        };
        let members = [(0, 0), (5, 1_000)].map(member);
        let load = loads(members.iter().map(|(id, it)| (*id, it)))["derive"];
        assert_eq!(load, ThreadLoad { cores: 0.5, waiting: 0.25, busiest: 1.0, busiest_member: 5 });
    }
}
