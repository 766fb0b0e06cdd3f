//! Which members check which lane (K1, K4).
//!
//! A lane's *row* is its own member and then the members after it, by number, without those that are
//! not working. It depends on no block, so a member knows its part when a bundle arrives. Only a lane
//! that dominates a block has a row that turns with the height, or its few checkers would set its rate.
//!
//! With fewer copies, a row begins with the lane's holders, in the order in which its member names them.

use larkspur_chain::{Block, Load};
use larkspur_proof::{Height, MemberId, MemberSet};

use crate::{context::Context, mempool::Mempool};

/// The members who were not asked to check a lane step in for it in this many groups (K3).
pub const RESERVES: usize = 3;
/// A lane can do without this many of its checkers, unless work queues.
const LEAST_SPARE: usize = 2;
/// A lane with fewer signatures in a block is no burden, whatever part of the block it is.
const DOMINANT_SIGNATURES: usize = Load::BUNDLE_LIMIT.transactions / 2;

/// The lanes that dominate one block, and its height.
#[derive(Clone, Copy, Default)]
pub struct Dominant {
    pub lanes: MemberSet,
    height: Height,
}

impl Dominant {
    /// Those of a linked block that have a third of it, or four times an equal share.
    pub fn in_block(block: &Block, size: usize) -> Self {
        let mut parts = vec![0; size];
        for name in &block.bundles {
            parts[name.lane.index()] += name.load.transactions;
        }
        let all = block.load().transactions;
        let least = DOMINANT_SIGNATURES.max((all / 3).min(4 * all / size));
        let lanes = (0..).map(MemberId).zip(parts).filter(|(_, part)| *part >= least);
        Self { lanes: lanes.map(|(lane, _)| lane).collect(), height: block.id().height }
    }
}

/// As much of one lane's row as this member needs.
#[derive(Clone, Copy)]
struct Row {
    holders: MemberSet,
    /// The members that come before this one, whether or not they are working.
    ahead: MemberSet,
}

impl Row {
    fn new(me: MemberId, all: MemberSet, lane: MemberId, appointed: Option<&[MemberId]>) -> Self {
        let below = |member: MemberId| (1 << member.0) - 1;
        let between = below(lane) ^ below(me);
        let by_number = all.intersection(MemberSet(if lane <= me { between } else { !between }));
        let Some(appointed) = appointed else { return Self { holders: all, ahead: by_number } };
        let holders = MemberSet::from_iter(appointed.iter().copied());
        let ahead = match holders.contains(me) {
            true => appointed.iter().copied().take_while(|&it| it != me).collect(),
            false => holders.union(by_number),
        };
        Self { holders, ahead }
    }
}

/// This member's view of the rows, for one step.
pub struct Rows {
    me: MemberId,
    /// By lane.
    rows: Vec<Row>,
    max_faulty: usize,
    working: MemberSet,
    relieved: MemberSet,
    /// The lanes for which this member is a further spare, with fewer copies (K4, K6).
    covered: MemberSet,
    /// How many members check each lane at once, and how many would with the spares.
    checkers: usize,
    with_spares: usize,
}

impl Rows {
    /// With CPU to spare, a lane's checkers are to the working members as f+1 is to a quorum. The quorum
    /// whose votes come first then has f+1 of them, and no verdict waits for a more distant member.
    ///
    /// A member that `is_busy` is no spare, and takes those lanes up again as soon as it is not.
    pub fn new(cx: &Context, mempool: &Mempool, is_busy: bool) -> Self {
        let (size, max_faulty, quorum) =
            (cx.committee.size(), cx.committee.max_faulty(), cx.committee.quorum());
        let (all, working) = (cx.committee.ids().collect(), cx.responsive());
        let row = |lane| Row::new(cx.me, all, lane, mempool.appointed(lane));
        let rows = Vec::from_iter(cx.committee.ids().map(row));
        let (needed, is_high) = (max_faulty + 1, cx.is_load_high());
        let spare = match is_high || cx.pace.is_short_of_cpu() {
            true => LEAST_SPARE,
            false => LEAST_SPARE.max(needed * working.len().saturating_sub(quorum) / quorum),
        };
        let with_spares =
            size.min(needed.saturating_add(cx.tuning.spare_checkers.unwrap_or(spare)));
        let checkers = if is_busy { needed } else { with_spares };
        let relieves = is_high && !cx.takes_manifests();
        let relieved = if relieves { cx.relief.relieved(working) } else { MemberSet::default() };
        let covered = match cx.takes_manifests() && !is_busy {
            true => {
                let prompt = cx.relief.as_prompt_as(cx.me, working);
                short_of(needed, prompt, cx.me, &rows).union(cx.held_lanes.lanes(cx.clock.now_ms))
            }
            false => MemberSet::default(),
        };
        Self { me: cx.me, rows, max_faulty, working, relieved, covered, checkers, with_spares }
    }

    /// The lanes that this member checks without waiting for others.
    pub fn assigned(&self, dominant: Dominant) -> MemberSet {
        if self.relieved.contains(self.me) {
            return MemberSet::default();
        }
        self.lanes(self.working.difference(self.relieved), self.checkers, dominant)
            .union(self.covered)
    }

    /// The lanes that it checks once so many groups of `reserves` have been called. With all of them,
    /// that is every lane.
    pub fn called(&self, reserves: usize, dominant: Dominant) -> MemberSet {
        let group = (self.rows.len() - self.with_spares).div_ceil(RESERVES);
        self.lanes(self.working, self.with_spares + reserves * group, dominant)
    }

    /// Whether there are members that a turning row could bring in.
    pub fn has_reserves(&self) -> bool {
        self.checkers < self.working.len()
    }

    /// The lanes in whose rows fewer than `checkers` of the `counted` members come before this one.
    fn lanes(&self, counted: MemberSet, checkers: usize, dominant: Dominant) -> MemberSet {
        let is_near = |&(lane, row): &(MemberId, &Row)| {
            let turns = dominant.lanes.contains(lane) && row.holders.contains(self.me);
            let ahead = match turns {
                true => self.ahead_at(dominant.height, lane).intersection(row.holders),
                false => row.ahead,
            };
            ahead.intersection(counted).len() < checkers
        };
        (0..).map(MemberId).zip(&self.rows).filter(is_near).map(|(lane, _)| lane).collect()
    }

    /// The members before this one in a row that turns. Each height's checkers begin where the last
    /// one's ended, so the lane loads all members alike.
    fn ahead_at(&self, height: Height, lane: MemberId) -> MemberSet {
        let (size, others) = (self.rows.len(), self.rows.len().max(2) - 1);
        let first = (height.0 % others as u64) as usize * self.max_faulty;
        let id = |nth: usize| MemberId(((lane.index() + 1 + nth % others) % size) as u8);
        let row = [lane].into_iter().chain((first..first + others).map(id));
        row.take_while(|&it| it != self.me).collect()
    }
}

/// The lanes that `me` holds, and in whose rows fewer than `needed` of the `prompt` members come before it.
fn short_of(needed: usize, prompt: MemberSet, me: MemberId, rows: &[Row]) -> MemberSet {
    let is_short =
        |row: &Row| row.holders.contains(me) && row.ahead.intersection(prompt).len() < needed;
    (0..).map(MemberId).zip(rows).filter(|(_, row)| is_short(row)).map(|(lane, _)| lane).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const ALL: MemberSet = MemberSet(0x7fff_ffff);

    /// The lanes of one of 31 members, with twelve checkers for each lane.
    fn lanes(me: MemberId, working: MemberSet, dominant: Dominant) -> MemberSet {
        let (relieved, checkers, with_spares) = (MemberSet::default(), 12, 12);
        let rows = ALL.iter().map(|lane| Row::new(me, ALL, lane, None)).collect();
        Rows {
            me,
            rows,
            max_faulty: 10,
            working,
            relieved,
            covered: relieved,
            checkers,
            with_spares,
        }
        .assigned(dominant)
    }

    #[test]
    fn each_lane_has_as_many_working_checkers_and_each_of_those_as_many_working_lanes() {
        for down in [0, 0x3ff, 0x2222_2222, 0x7000_0007] {
            let working = MemberSet(ALL.0 & !down);
            let lanes = |me| lanes(me, working, Dominant::default());
            for id in ALL.iter() {
                assert_eq!(working.iter().filter(|&me| lanes(me).contains(id)).count(), 12);
            }
            for me in working.iter() {
                assert!(lanes(me).contains(me));
                assert_eq!(lanes(me).intersection(working).len(), 12);
            }
        }
    }

    #[test]
    fn a_row_begins_with_the_holders_and_later_ones_cover_for_those_that_are_slow() {
        let holders = [3, 9, 1, 7, 5].map(MemberId);
        let covering = |slow: &[u8]| {
            let prompt = ALL.difference(slow.iter().copied().map(MemberId).collect());
            let covers = |&me: &MemberId| {
                let row = Row::new(me, ALL, holders[0], Some(&holders));
                !short_of(3, prompt, me, &[row]).is_empty()
            };
            Vec::from_iter(ALL.iter().filter(covers).map(|it| it.0))
        };
        assert_eq!(covering(&[]), [1, 3, 9]);
        assert_eq!(covering(&[9]), [1, 3, 7, 9]);
        assert_eq!(covering(&[9, 1, 7]), [1, 3, 5, 7, 9]);
    }

    #[test]
    fn a_dominant_lane_loads_all_other_members_about_alike() {
        let lane = MemberId(4);
        let checks = |me, height| {
            let dominant = Dominant { lanes: [lane].into_iter().collect(), height: Height(height) };
            lanes(me, ALL, dominant).contains(lane)
        };
        for height in 0..30 {
            assert_eq!(ALL.iter().filter(|&me| checks(me, height)).count(), 12);
        }
        for me in ALL.iter().filter(|&me| me != lane) {
            assert!((1..=2).contains(&(0..3).filter(|&height| checks(me, height)).count()));
        }
    }
}
