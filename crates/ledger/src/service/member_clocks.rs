//! The members' clocks, as their tokens tell them (G25).

use std::{collections::VecDeque, sync::Mutex};

use larkspur_proof::{Committee, MemberId};

use super::clock::Reading;

/// A call can be delayed or replayed, so the latest time among this many counts.
const KEPT_READINGS: usize = 8;
const NO_PANIC: &str = "nothing panics while the lock is held";

#[derive(Default)]
pub(super) struct MemberClocks(Mutex<Readings>);

#[derive(Default)]
struct Readings {
    epoch: Option<u64>,
    quorum: usize,
    /// By member number.
    of_members: Vec<VecDeque<Reading>>,
}

impl MemberClocks {
    pub(super) fn note(&self, committee: &Committee, member: MemberId, time_ms: u64) {
        let (mut all, epoch) = (self.0.lock().expect(NO_PANIC), Some(committee.epoch()));
        if all.epoch < epoch {
            let of_members = vec![VecDeque::new(); committee.size()];
            *all = Readings { epoch, quorum: committee.quorum(), of_members };
        }
        if all.epoch == epoch {
            let own = &mut all.of_members[member.index()];
            own.truncate(KEPT_READINGS - 1);
            own.push_front(Reading { wall_ms: time_ms, ..Reading::now() });
        }
    }

    /// The earliest time that the clocks of a quorum have not passed. `None` until a quorum has called.
    pub(super) fn time_ms(&self, now: Reading) -> Option<u64> {
        let all = self.0.lock().expect(NO_PANIC);
        let latest = |own: &VecDeque<Reading>| own.iter().map(|it| it.carried_to(now)).max();
        let mut times = Vec::from_iter(all.of_members.iter().filter_map(latest));
        times.sort_unstable();
        times.get(all.quorum.checked_sub(1)?).copied()
    }
}
