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

/// A lane's turns keep their order for this many blocks, so that the same members step in for a lasting
/// shortage, and volunteer (K6).
const ORDER_BLOCKS: u64 = 256;

/// This member's part in making up for the claims that one block lacks.
#[derive(Clone, Copy)]
pub struct SteppingIn {
    block: BlockId,
    complete_ms: u64,
    /// Since when its storage claims, and its verdicts, should all have been on their way.
    copies_due_ms: Option<u64>,
    verdicts_due_ms: Option<u64>,
    /// The lanes for which this member's turn has come.
    lanes: MemberSet,
}

impl SteppingIn {
    pub fn new(block: BlockId, complete_ms: u64) -> Self {
        let (copies_due_ms, verdicts_due_ms, lanes) = Default::default();
        Self { block, complete_ms, copies_due_ms, verdicts_due_ms, lanes }
    }

    pub fn lanes(&self) -> MemberSet {
        self.lanes
    }

    /// Of the lanes that are `bare` here, those to fetch now. Others are given `check_grace_ms` for their
    /// checks. That is `None` while a block waits for this member's own, as it then has no CPU to offer.
    pub fn lanes_to_fetch(
        &mut self,
        cx: &Context,
        (safety, mempool): (&Safety, &Mempool),
        bare: MemberSet,
        check_grace_ms: Option<u64>,
    ) -> MemberSet {
        // A volunteer does not wait for its turn (K6).
        self.lanes = self.lanes.union(bare.intersection(cx.held_lanes.lanes(cx.clock.now_ms)));
        let undecided = safety.undecided_lanes(self.block).intersection(bare);
        let for_verdicts = self.lanes.intersection(undecided);
        if safety.committed().contains(&self.block) {
            self.for_verdicts(cx, safety, undecided, check_grace_ms)
        } else if !safety.withheld_votes().any(|it| it == self.block) {
            for_verdicts
        } else if cx.takes_manifests() {
            self.for_copies(cx, safety, mempool, bare).union(for_verdicts)
        } else {
            bare
        }
    }

    /// Storage claims are due once a quorum has made some. Links that break can lose them, so they are
    /// also due half of `timeout_ms` after the block was complete here. The first round calls a member
    /// for each missing copy, and each further round twice as many more.
    fn for_copies(
        &mut self,
        cx: &Context,
        safety: &Safety,
        mempool: &Mempool,
        bare: MemberSet,
    ) -> MemberSet {
        let (block, now_ms) = (self.block, cx.clock.now_ms);
        let short = safety.lanes_short_of_copies(block).intersection(bare);
        if self.copies_due_ms.is_none()
            && (safety.writers_of(block).len() >= cx.committee.quorum()
                || cx.clock.passed(self.complete_ms, cx.tuning.timeout_ms / 2))
        {
            self.copies_due_ms = Some(now_ms);
        }
        let grace_ms = cx.pace.extend(cx.tuning.check_grace_ms) + 2 * cx.disk.sync_ms(now_ms);
        let round = self.copies_due_ms.map_or(0, |due_ms| round(cx, due_ms, grace_ms));
        self.take_turns(short, |lane| {
            if round == 0 {
                return is_called_at_once(cx, mempool, block, lane);
            }
            let missing =
                cx.committee.copies().saturating_sub(safety.holders_of(block, lane).len());
            is_among_first(cx, safety, (block, lane), missing * ((1 << round) - 1))
        })
    }

    /// At the commit, the holders that were not asked to check step in (K3). Their claims are then due.
    /// If a member for each missing claim does not help, the lane is probably bad, and everyone needs it.
    fn for_verdicts(
        &mut self,
        cx: &Context,
        safety: &Safety,
        undecided: MemberSet,
        grace_ms: Option<u64>,
    ) -> MemberSet {
        let block = self.block;
        let due_ms = *self.verdicts_due_ms.get_or_insert(cx.clock.now_ms + cx.round_trip_ms / 2);
        let grace_ms = grace_ms.filter(|_| !undecided.is_empty());
        let round = grace_ms.map_or(0, |grace_ms| round(cx, due_ms, grace_ms));
        self.take_turns(undecided, |lane| {
            let witnesses = || safety.checkers_of(block, lane).len();
            let missing = || (cx.committee.max_faulty() + 1).saturating_sub(witnesses()).max(1);
            round > 1 || (round == 1 && is_among_first(cx, safety, (block, lane), missing()))
        })
    }

    /// Those of the `lacking` lanes for which this member is called now, or has been.
    fn take_turns(
        &mut self,
        lacking: MemberSet,
        is_called: impl Fn(MemberId) -> bool,
    ) -> MemberSet {
        let called = lacking.difference(self.lanes).iter().filter(|&lane| is_called(lane));
        self.lanes = self.lanes.union(called.collect());
        self.lanes.intersection(lacking)
    }
}

/// How many rounds have begun. Those after the first allow for the last one's fetch and claim.
fn round(cx: &Context, due_ms: u64, grace_ms: u64) -> u32 {
    let round_ms = grace_ms + 3 * cx.round_trip_ms / 2;
    let has_begun = |&nth: &u64| cx.clock.passed(due_ms, grace_ms + nth * round_ms);
    // The last of these calls every member of the largest committee.
    (0..7).take_while(has_begun).count() as u32
}

/// A lane's own member replaces the holders that fail (J3). If it has failed itself, as many others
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

/// Whether this member is one of the first `count` that could add a claim for a lane. Members that have
/// written the block are known to be able.
fn is_among_first(
    cx: &Context,
    safety: &Safety,
    (block, lane): (BlockId, MemberId),
    count: usize,
) -> bool {
    let writers = safety.writers_of(block);
    let able = if writers.len() >= cx.committee.quorum() { writers } else { cx.responsive() };
    let done = safety.holders_of(block, lane).union(safety.checkers_of(block, lane));
    place(cx.me, able.difference(done), block, lane) < count
}

/// How many of the `candidates` come before `me`, in an order that changes with the height and the lane.
fn place(me: MemberId, candidates: MemberSet, block: BlockId, lane: MemberId) -> usize {
    let key = |member: MemberId| {
        let seed =
            (block.height.0 / ORDER_BLOCKS) << 16 | u64::from(lane.0) << 8 | u64::from(member.0);
        // Multiplying by 2^64 over the golden ratio scatters neighbouring numbers.
        let scatter = |it: u64| (it ^ it >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        scatter(scatter(seed))
    };
    candidates.iter().filter(|&other| key(other) < key(me)).count()
}
