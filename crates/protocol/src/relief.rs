//! Relief (K4): under a high load, the members with the longest queues are assigned no checks.
//!
//! Checking signatures is the largest part of a member's work, and the only part that others can do
//! for it. With f members down, the slowest machine sets the pace of all.
//!
//! With fewer copies only a lane's holders can do that, and slow members lose lanes anyway (J3). So nobody
//! is relieved, but a holder checks as a spare wherever those before it are slower than it is.

use std::cmp::Reverse;

use larkspur_proof::{MemberId, MemberSet};

use crate::mempool::QUEUE_MS;

/// A member's queue is a mean over about this time. That is many message delays, so members nearly
/// agree on it, and the spare checkers cover the difference.
const MEAN_MS: u64 = 1_000;
/// A longer queue counts as this long, so that one pause is soon forgotten.
const LONGEST_MS: u64 = 500;

/// A member whose queue is so much longer than another's is slower.
const SLOWER_MS: u64 = 20;

/// The queue that each member has lately reported with its acknowledgements (L6).
pub struct Relief {
    queues: Vec<Queue>,
}

#[derive(Clone, Copy, Default)]
struct Queue {
    mean_us: u64,
    reported_ms: u64,
}

impl Relief {
    pub fn new(size: usize) -> Self {
        Self { queues: vec![Queue::default(); size] }
    }

    pub fn on_reported(&mut self, from: MemberId, queue_ms: u64, now_ms: u64) {
        let Queue { mean_us, reported_ms } = &mut self.queues[from.index()];
        let weight_ms = (now_ms - std::mem::replace(reported_ms, now_ms)).min(MEAN_MS / 4);
        let queue_us = 1_000 * queue_ms.min(LONGEST_MS);
        *mean_us = (*mean_us * (MEAN_MS - weight_ms) + queue_us * weight_ms) / MEAN_MS;
    }

    /// The members that are not slower than `me`.
    pub fn as_prompt_as(&self, me: MemberId, among: MemberSet) -> MemberSet {
        let most_us = self.queues[me.index()].mean_us + 1_000 * SLOWER_MS;
        among.iter().filter(|it| self.queues[it.index()].mean_us <= most_us).collect()
    }

    /// Those whose queues are long, and over twice the median. They are at most a fifth of the
    /// `working` members, so the others' checks grow by at most a quarter, whatever anyone reports.
    pub fn relieved(&self, working: MemberSet) -> MemberSet {
        let mean_us = |member: &MemberId| self.queues[member.index()].mean_us;
        let mut slowest = Vec::from_iter(working.iter());
        slowest.sort_by_key(|member| Reverse(mean_us(member)));
        let median_us = slowest.get(slowest.len() / 2).map_or(0, mean_us);
        slowest.truncate(slowest.len() / 5);
        slowest
            .into_iter()
            .filter(|it| mean_us(it) > (2 * median_us).max(1_000 * QUEUE_MS))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Who of ten members is relieved once they have reported these queues for three seconds.
    fn relieved(relief: &mut Relief, from_ms: u64, queues_ms: [u64; 10]) -> Vec<u8> {
        for now_ms in (from_ms..from_ms + 3_000).step_by(20) {
            for (member, queue_ms) in (0..).map(MemberId).zip(queues_ms) {
                relief.on_reported(member, queue_ms, now_ms);
            }
        }
        relief.relieved(MemberSet(0x3ff)).iter().map(|member| member.0).collect()
    }

    #[test]
    fn only_a_few_members_that_are_much_slower_than_the_rest_are_relieved_and_only_for_so_long() {
        let relief = &mut Relief::new(10);
        let table: [(_, &[u8]); 5] = [
            ([0, 0, 20, 0, 0, 0, 0, 0, 0, 0], &[]),
            ([9, 9, 60, 9, 9, 9, 9, 9, 9, 9], &[2]),
            ([9, 9, 60, 9, u64::MAX, 9, 9, 90, 9, 9], &[4, 7]),
            ([70, 70, 90, 70, 70, 70, 70, 99, 70, 70], &[]),
            ([0; 10], &[]),
        ];
        for (nth, (queues_ms, expected)) in (0..).zip(table) {
            assert_eq!(relieved(relief, nth * 3_000, queues_ms), expected, "{queues_ms:?}");
        }
    }
}
