//! When a poster polls the ledger. All its times scale with the ledger's round.

use std::time::Duration;

use larkspur_proof::Committee;

use super::Role;

/// What all members may upload redundantly each second while the ledger is behind. It is also
/// the lowest rate at which a Byzantine member must post to keep honest ones from taking over.
const PROBE_BYTES_PER_S: f64 = 32e6;
/// Every change of poster leaves a backlog this long for the next one to clear.
const MAX_GRACE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
pub(super) struct Schedule {
    /// The poster polls once per cycle, at this phase of it.
    pub(super) cycle: Duration,
    phase: Duration,
    /// How long a batch may go unposted before the poster takes over.
    pub(super) grace: Duration,
    /// The size of its first post, which shows whether another poster is active.
    pub(super) probe_bytes: usize,
    /// How long it lets batches gather while it is the one posting.
    pub(super) interval: Duration,
}

impl Schedule {
    /// Any f+1 members poll within a third of a round, and grace is at most a quarter (G14).
    pub(super) fn new(committee: &Committee, role: Role, round: Duration) -> Self {
        let round = round.clamp(Duration::from_millis(100), Duration::from_secs(3600));
        let step = round / (3 * (committee.max_faulty() as u32 + 1));
        let step = step.min(Duration::from_millis(250));
        let cycle = step * committee.size() as u32;
        let (phase, grace) = match role {
            // Half a cycle at most, so that one poll never makes it miss the next.
            Role::Member(member) => {
                (step * member.0.into(), (round / 4).min(cycle / 2).min(MAX_GRACE))
            }
            // Long enough for the members to have taken over from each other.
            Role::NonMember => (cycle.mul_f64(rand::random()), (round * 2 / 3).min(cycle * 2)),
        };
        let probe_bytes = (PROBE_BYTES_PER_S * step.as_secs_f64()) as usize;
        let interval = (round / 20).min(Duration::from_millis(100));
        Self { cycle, phase, grace, probe_bytes, interval }
    }

    /// How long after `unix_time` the next poll is. Wrong clocks only shuffle the members' order.
    pub(super) fn until_poll(&self, unix_time: Duration) -> Duration {
        let cycle_ns = self.cycle.as_nanos();
        let since_ns = (unix_time + self.cycle - self.phase).as_nanos() % cycle_ns;
        Duration::from_nanos_u128(cycle_ns - since_ns)
    }
}

#[cfg(test)]
mod tests {
    use larkspur_proof::fixtures::Fixture;

    use super::*;

    #[test]
    fn whichever_f_members_fail_another_takes_over_within_two_thirds_of_a_round() {
        for size in [4, 7, 31] {
            let committee = Fixture::new(size).committee;
            for round in [1, 2, 60, 720].map(Duration::from_secs) {
                for now in (0..8_000).step_by(37).map(Duration::from_millis) {
                    let takes_over = |member| {
                        let schedule = Schedule::new(&committee, Role::Member(member), round);
                        schedule.until_poll(now) + schedule.grace
                    };
                    let mut waits: Vec<_> = committee.ids().map(takes_over).collect();
                    waits.sort();
                    assert!(waits.is_sorted_by(|a, b| a < b), "no two take over together");
                    assert!(waits[committee.max_faulty()] < round * 2 / 3);
                }
            }
        }
    }
}
