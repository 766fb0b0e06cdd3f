//! The members' clocks, as their tokens tell them (G25).

use std::{collections::VecDeque, sync::Mutex};

use larkspur_api::uptime::Uptime;
use larkspur_proof::{Committee, MemberId};

use super::clock::{MAX_JUMP, Reading};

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
    pub(super) fn note(&self, committee: &Committee, member: MemberId, told: Reading) {
        let (mut all, epoch) = (self.0.lock().expect(NO_PANIC), Some(committee.epoch()));
        if all.epoch < epoch {
            let of_members = vec![VecDeque::new(); committee.size()];
            *all = Readings { epoch, quorum: committee.quorum(), of_members };
        }
        if all.epoch == epoch {
            let own = &mut all.of_members[member.index()];
            own.truncate(KEPT_READINGS - 1);
            own.push_front(told);
        }
    }

    /// The earliest time that the clocks of a quorum have not passed. `None` until a quorum has called.
    pub(super) fn time_ms(&self, now: Reading) -> Option<u64> {
        let all = self.0.lock().expect(NO_PANIC);
        let mut times = Vec::from_iter(all.of_members.iter().filter_map(|own| latest_ms(own, now)));
        times.sort_unstable();
        times.get(all.quorum.checked_sub(1)?).copied()
    }

    /// The last moment since which a quorum has called whose clocks are all a jump behind the wall clock.
    pub(super) fn quorum_behind_at(&self, now: Reading) -> Option<Uptime> {
        let all = self.0.lock().expect(NO_PANIC);
        let limit_ms = now.wall_ms.saturating_sub(MAX_JUMP.as_millis() as u64);
        let behind = all.of_members.iter().filter(|own| latest_ms(own, now) < Some(limit_ms));
        let mut calls = Vec::from_iter(behind.filter_map(|own| Some(own.front()?.steady)));
        calls.sort_unstable();
        calls.into_iter().nth_back(all.quorum.checked_sub(1)?)
    }
}

fn latest_ms(readings: &VecDeque<Reading>, now: Reading) -> Option<u64> {
    readings.iter().map(|it| it.carried_to(now)).max()
}
