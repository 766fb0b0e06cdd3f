//! Which bundles a leader proposes (L3, L8), and since when it has owed them (L5).

use std::iter;

use larkspur_chain::{BundleRef, ChainState, Cursor, Lane, LaneKind, Load, rules::BLOCK_BUNDLES};
use larkspur_proof::MemberId;
use larkspur_safety::Safety;

use super::{
    Mempool,
    advance::Advances,
    availability::Tally,
    pool::{Pool, PooledLane},
    stockpiles::Budgets,
};
use crate::context::Context;

/// A lane's turn has at most this many bundles, so that tiny ones cannot fill a block either.
pub const TURN_BUNDLES: usize = BLOCK_BUNDLES / 8;
/// Optimistic proposals (L8) only save the time that acknowledgements take. A bundle that has no quorum
/// after this long has been kept from some members, and they would have to fetch it.
const OPTIMISTIC_MS: u64 = 500;

/// The bundles for one block.
#[derive(Default)]
pub struct Selection {
    pub bundles: Vec<BundleRef>,
    /// Whether more were ready than a block can name.
    pub is_full: bool,
}

/// What a leader remembers from one selection to the next.
#[derive(Default)]
pub struct Selector {
    /// The lane whose turn it was when a block last became full.
    cut_off: usize,
}

impl Mempool {
    /// The bundles for a child of `parent` (L3, L8).
    pub fn select(&mut self, cx: &Context, safety: &Safety, parent: &ChainState) -> Selection {
        self.count_receipts(safety);
        let (mut advances, mut budgets) = (
            Advances::full(cx, &self.pool, !self.flow_control.is_holding_back),
            Budgets::full(cx, &self.pool),
        );
        let (tree, committed) = (safety.tree(), safety.committed_state().ballot.block.height);
        let blocks = tree.ancestry(parent.ballot.block);
        for (id, node) in blocks.take_while(|(id, _)| id.height > tree.height()) {
            for name in &node.block().bundles {
                advances.take(&self.pool, name);
                if id.height > committed {
                    budgets.take(&self.pool, name);
                }
            }
        }
        let limits = (cx.full_block(), advances, budgets);
        self.selector.select((&self.pool, &parent.cursors), limits, cx.clock.now_ms)
    }

    /// Takes note of a newly committed block's bundles (L12).
    pub fn on_committed(&mut self, bundles: &[BundleRef], now_ms: u64) {
        for name in bundles {
            self.pool[name.lane].last_turn.on_committed(name.load, now_ms);
        }
    }

    /// Optimistic proposals (L8): this member is serving a bundle to a peer that has asked for it.
    pub fn on_served(&mut self, cx: &Context, to: MemberId, name: &BundleRef) {
        if self.bundle(name).is_some() && !self.is_available(name) {
            let shortage = &mut self.pool[name.lane].shortage;
            shortage.on_asked(to, cx.committee.max_faulty(), cx.clock.now_ms, cx.tuning.term_ms);
        }
    }

    /// Slow leaders (T10): this member's first bundles after `proposed`, and since when a quorum has
    /// acknowledged each. Only those that it has sent since it started count, as all were sent them.
    pub fn unproposed(
        &self,
        me: MemberId,
        proposed: &ChainState,
    ) -> impl Iterator<Item = (&BundleRef, u64)> {
        let lanes = LaneKind::ALL.map(|kind| Lane::of(me, kind));
        let lanes = lanes.map(|it| (&self.pool[it].availability, proposed.cursor(it)));
        let next =
            lanes.into_iter().flat_map(|(lane, at)| lane.next_tallies(at.unwrap_or_default()));
        let sent = next.filter(move |(_, tally)| tally.acknowledged.contains(me));
        sent.filter_map(|(name, tally)| Some((name, tally.acknowledged_ms?)))
    }

    /// Since when a leader has owed a commit after `committed`: of a due bundle (L5), or of a round.
    pub fn due_since_ms(&self, me: MemberId, committed: &ChainState) -> Option<u64> {
        let lanes =
            Lane::all(self.pool.lanes.len() / 2).zip(&self.pool.lanes).zip(&committed.cursors);
        let bundles_ms = lanes.flat_map(|((id, lane), &cursor)| {
            let tallies = lane.availability.next_tallies(cursor).map(|(_, tally)| tally);
            // All were sent a bundle of its own that it holds, but perhaps not one from before a restart.
            let is_own = move |it: &Tally| id.member() == me && it.acknowledged.contains(me);
            let due_ms = |it: &Tally| Some(it.due_ms?.max(lane.last_turn.reached_ms()));
            tallies.filter_map(move |it| if is_own(it) { it.acknowledged_ms } else { due_ms(it) })
        });
        bundles_ms.chain(self.round_due_since_ms(committed)).min()
    }
}

/// What each light lane gets of a block before any bulk lane gets anything. The shares of all leave room
/// for a turn, so light lanes cannot starve bulk ones.
pub fn light_share(full_block: Load, members: usize) -> Load {
    let Load { transactions, bytes } = full_block.saturating_sub(Load::BUNDLE_LIMIT);
    Load { transactions: transactions / members, bytes: bytes / members }
}

impl Selector {
    /// Selection (L3): every light lane first gets an equal share of the block, so it never waits behind
    /// heavy ones. What is left goes round all lanes in turns of one full bundle's load, starting where
    /// the last full block stopped.
    pub fn select(
        &mut self,
        (pool, cursors): (&Pool, &[Cursor]),
        (most, mut advances, mut budgets): (Load, Advances, Budgets),
        now_ms: u64,
    ) -> Selection {
        let (lanes, members) = (cursors.len(), cursors.len() / 2);
        let share_bundles = ((BLOCK_BUNDLES - TURN_BUNDLES) / members).min(TURN_BUNDLES);
        let (mut cursors, mut bundles, mut load) = (cursors.to_vec(), Vec::new(), Load::default());
        for pass in 0.. {
            let before = bundles.len();
            let (first, count, turn_limit, turn_bundles) = match pass {
                0 => (0, members, light_share(most, members), share_bundles),
                _ => (self.cut_off, lanes, Load::BUNDLE_LIMIT, TURN_BUNDLES),
            };
            for index in (first..first + count).map(|index| index % lanes) {
                let mut turn = Load::default();
                for name in pool.lanes[index].run(cursors[index], now_ms).take(turn_bundles) {
                    turn += name.load;
                    if !(turn.fits(turn_limit)
                        && advances.allow(pool, name)
                        && budgets.allow(pool, name))
                    {
                        break;
                    }
                    load += name.load;
                    if !load.fits(most) || bundles.len() == BLOCK_BUNDLES {
                        self.cut_off = index;
                        return Selection { bundles, is_full: true };
                    }
                    advances.take(pool, name);
                    budgets.take(pool, name);
                    cursors[index] = name.cursor.next();
                    bundles.push(*name);
                }
            }
            if pass > 0 && bundles.len() == before {
                break;
            }
        }
        Selection { bundles, is_full: false }
    }
}

impl PooledLane {
    /// The bundles with which a leader may continue the lane from `from`.
    fn run(&self, from: Cursor, now_ms: u64) -> impl Iterator<Item = &BundleRef> {
        let has_advance =
            !self.is_quiet && self.barred_until_ms <= now_ms && !self.shortage.is_paused(now_ms);
        let next = move |cursor: Cursor| {
            let optimistic = || {
                let held = self.first_held(cursor).filter(|_| has_advance);
                let new = held.filter(|it| now_ms <= it.arrived_ms + OPTIMISTIC_MS);
                new.map(|it| it.bundle.name()).filter(|name| cursor.admits(name.cursor))
            };
            self.availability.next(cursor).or_else(optimistic)
        };
        iter::successors(next(from), move |name| {
            next(name.cursor.next()).filter(|_| name.cursor.next() > name.cursor)
        })
    }
}

#[cfg(test)]
mod tests;
