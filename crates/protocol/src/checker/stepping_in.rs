//! Stepping in (K5): with fewer copies, which lanes of a block a member fetches although it does not
//! hold them, because their holders' claims do not come.
//!
//! A fetched copy takes room on links that may be full, and so makes other claims late. To keep that
//! from feeding on itself, few members step in at first, and the wait starts only when a quorum has
//! written the block. So what delays every member makes nobody step in.

use larkspur_chain::BlockId;
use larkspur_proof::{MemberId, MemberSet};
use larkspur_safety::Safety;

use crate::{context::Context, mempool::Mempool};

/// This member's part in making up for the claims that one block lacks.
#[derive(Clone, Copy, Default)]
pub struct SteppingIn {
    /// Since when the block's claims should all have been on their way.
    due_ms: Option<u64>,
    /// The lanes for which this member's turn has come.
    lanes: MemberSet,
}

/// What a block lacks, and this member could supply.
#[derive(Clone, Copy)]
pub struct Lacks {
    pub block: BlockId,
    /// The lanes that have too few copies for a vote (V11).
    pub copies: MemberSet,
    /// The lanes that have no verdict (K2).
    pub verdicts: MemberSet,
    /// Whether no block waits for this member's checks, and how long others are given for theirs.
    pub can_check: bool,
    pub check_grace_ms: u64,
}

impl SteppingIn {
    pub fn due_ms(&self) -> Option<u64> {
        self.due_ms
    }

    /// Claims are due once a quorum has made some. Links that break can lose them, so they are also
    /// due half of `timeout_ms` after the block was `complete_ms` here.
    pub fn review(&mut self, cx: &Context, safety: &Safety, id: BlockId, complete_ms: u64) {
        if self.due_ms.is_none()
            && (safety.stored_by(id).count() >= cx.committee.quorum()
                || cx.clock.passed(complete_ms, cx.tuning.timeout_ms / 2))
        {
            self.due_ms = Some(cx.clock.now_ms);
        }
    }

    /// The lanes to fetch now, and how many of them are new.
    pub fn lanes_to_fetch(
        &mut self,
        cx: &Context,
        (safety, mempool): (&Safety, &Mempool),
        lacks: Lacks,
    ) -> (MemberSet, usize) {
        let (lacking, before) = (lacks.copies.union(lacks.verdicts), self.lanes.len());
        if lacking.difference(self.lanes).is_empty() {
            return (lacking, 0);
        }
        let copy_grace_ms =
            cx.pace.extend(cx.tuning.check_grace_ms) + 2 * cx.disk.sync_ms(cx.clock.now_ms);
        let copy_rounds = self.rounds(cx, copy_grace_ms, !lacks.copies.is_empty());
        // The holders that were not asked to check have the first round (K3).
        let may_check = lacks.can_check && !lacks.verdicts.is_empty();
        let check_rounds = self.rounds(cx, lacks.check_grace_ms, may_check).saturating_sub(1);
        for lane in lacking.difference(self.lanes).iter() {
            let has_turn = if lacks.copies.contains(lane) && copy_rounds == 0 {
                is_called_at_once(cx, mempool, lacks.block, lane)
            } else {
                let for_copies = if lacks.copies.contains(lane) { copy_rounds } else { 0 };
                let for_verdict = if lacks.verdicts.contains(lane) { check_rounds } else { 0 };
                is_called(cx, safety, (lacks.block, lane), for_copies, for_verdict)
            };
            if has_turn {
                self.lanes.insert(lane);
            }
        }
        (self.lanes.intersection(lacking), self.lanes.len() - before)
    }

    /// How many rounds have begun. Those after the first allow for the last one's fetch and claim.
    fn rounds(&self, cx: &Context, grace_ms: u64, is_needed: bool) -> u32 {
        let Some(due_ms) = self.due_ms.filter(|_| is_needed) else { return 0 };
        let round_ms = grace_ms + 3 * cx.round_trip_ms / 2;
        let has_begun = |&nth: &u64| cx.clock.passed(due_ms, grace_ms + nth * round_ms);
        // The last of these rounds calls every member of the largest committee.
        (0..7).take_while(has_begun).count() as u32
    }
}

/// A lane's own member replaces the holders that fail (H3). If it has failed itself, as many others
/// step in as it lacks working holders.
fn is_called_at_once(cx: &Context, mempool: &Mempool, block: BlockId, lane: MemberId) -> bool {
    let working = cx.responsive();
    let Some(holders) = mempool.appointed(lane).filter(|_| !working.contains(lane)) else {
        return false;
    };
    let holders = working.intersection(holders.iter().copied().collect());
    let missing = cx.committee.copies().saturating_sub(holders.len());
    !holders.contains(cx.me) && place(cx.me, working.difference(holders), block, lane) < missing
}

/// The first round calls one member for each missing copy, or one for a missing verdict. Each further
/// round calls twice as many as the last. Members that have written the block are known to be able.
fn is_called(
    cx: &Context,
    safety: &Safety,
    (block, lane): (BlockId, MemberId),
    copy_rounds: u32,
    check_rounds: u32,
) -> bool {
    if copy_rounds + check_rounds == 0 {
        return false;
    }
    let writers = MemberSet::from_iter(safety.stored_by(block).map(|(member, _)| member));
    let holders = safety.holders_of(block, lane);
    let able = if writers.len() >= cx.committee.quorum() { writers } else { cx.responsive() };
    let missing = cx.committee.copies().saturating_sub(holders.len());
    let called = (missing * ((1 << copy_rounds) - 1)).max((1 << check_rounds) - 1);
    place(cx.me, able.difference(holders), block, lane) < called
}

/// How many of the `candidates` come before `me`, in an order that changes with the block and the lane.
fn place(me: MemberId, candidates: MemberSet, block: BlockId, lane: MemberId) -> usize {
    let key = |member: MemberId| {
        let seed = block.height.0 << 16 | u64::from(lane.0) << 8 | u64::from(member.0);
        // Multiplying by 2^64 over the golden ratio scatters neighbouring numbers.
        let scatter = |it: u64| (it ^ it >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        scatter(scatter(seed))
    };
    candidates.iter().filter(|&other| key(other) < key(me)).count()
}
