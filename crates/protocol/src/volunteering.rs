//! Volunteering (K6): a member that keeps having to step in for a lane becomes its holder for a while.
//!
//! Stepping in costs each block a wait, which Byzantine members could cause for ever by claiming nothing.
//! Nobody has to find out who they are. A volunteer does the missing work when a bundle arrives, and a
//! lane that keeps its payloads from volunteers loses their acknowledgements.

use larkspur_proof::{MemberId, MemberSet};

/// Stepping in for a block counts as this many blocks that needed none.
const STEP: u32 = 2;
/// As long as a lane passes over a holder that has failed (J3).
const VOLUNTEER_MS: u64 = 60_000;

pub struct Volunteering {
    /// By lane.
    lanes: Vec<Lane>,
}

#[derive(Clone, Copy, Default)]
struct Lane {
    /// It stays above 0 while this member steps in for at least half of the lane's blocks.
    score: u32,
    since_ms: u64,
    until_ms: u64,
}

impl Volunteering {
    pub fn new(size: usize) -> Self {
        Self { lanes: vec![Lane::default(); size] }
    }

    /// The member has stepped in for these lanes of one block. A failure leaves only the blocks in
    /// flight short of claims, so it volunteers only once that has gone on for `wait_ms`.
    pub fn on_stepped_in(&mut self, lanes: MemberSet, now_ms: u64, wait_ms: u64) {
        for id in lanes.iter() {
            let lane = &mut self.lanes[id.index()];
            if lane.score == 0 {
                lane.since_ms = now_ms;
            }
            lane.score += STEP;
            if lane.since_ms + wait_ms <= now_ms {
                *lane = Lane { until_ms: now_ms + VOLUNTEER_MS, ..Lane::default() };
            }
        }
    }

    /// A block that names these lanes is committed.
    pub fn on_committed(&mut self, lanes: MemberSet) {
        for id in lanes.iter() {
            let score = &mut self.lanes[id.index()].score;
            *score = score.saturating_sub(1);
        }
    }

    pub fn includes(&self, lane: MemberId, now_ms: u64) -> bool {
        now_ms < self.lanes[lane.index()].until_ms
    }

    pub fn lanes(&self, now_ms: u64) -> MemberSet {
        (0..self.lanes.len() as u8).map(MemberId).filter(|&it| self.includes(it, now_ms)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_member_volunteers_for_a_lasting_shortage_and_not_for_a_failure_or_for_a_few_blocks() {
        let mut duty = Volunteering::new(3);
        for block in 0..40 {
            // Lane 0 needs it always, lane 1 for eight blocks, and lane 2 for every third.
            let needs = [true, block < 8, block % 3 == 0];
            let lanes = (0..).map(MemberId).zip(needs).filter(|it| it.1).map(|it| it.0).collect();
            duty.on_stepped_in(lanes, 32 * block, 500);
            duty.on_committed(MemberSet(0b111));
            assert_eq!(duty.lanes(32 * block), MemberSet((block >= 16).into()), "block {block}");
        }
        assert!(duty.lanes(62_000).is_empty());
    }
}
