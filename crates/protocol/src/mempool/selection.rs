//! Which bundles a leader proposes (L3, L8), and since when it has owed them (L5).

use std::iter;

use larkspur_chain::{BundleRef, ChainState, Cursor, Load, rules::BLOCK_BUNDLES};
use larkspur_proof::MemberId;
use larkspur_safety::Safety;

use super::{
    Mempool,
    availability::Tally,
    pool::{Pool, PooledLane},
    window::REOPEN_MS,
};
use crate::context::Context;

/// A lane's turn has at most this many bundles, so that tiny ones cannot fill a block either.
const TURN_BUNDLES: usize = BLOCK_BUNDLES / 8;
/// Optimistic proposals (L8) only save the time that acknowledgements take. A bundle that has no quorum
/// after this long has been kept from some members, and they would have to fetch it.
const OPTIMISTIC_MS: u64 = 500;
/// Optimistic proposals (L8) pause for 1 ms for each this much that had to be served, so that
/// serving them takes at most an eighth of a link of 1 Gbit/s.
const SERVED_BYTES_PER_MS: usize = 16 << 10;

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
    /// Until when it proposes only available bundles (L8).
    cautious_until_ms: u64,
}

impl Mempool {
    /// The bundles for a child of `parent` (L3, L8).
    pub fn select(&mut self, cx: &Context, safety: &Safety, parent: &ChainState) -> Selection {
        let (committed, now_ms) = (&safety.committed_state().cursors, cx.clock.now_ms);
        let allowed_bytes =
            if self.selector.cautious_until_ms <= now_ms { cx.optimistic_bytes() } else { 0 };
        let out_bytes = self.pool.optimistic_bytes(committed, &parent.cursors);
        let limits = (cx.full_block(), allowed_bytes.saturating_sub(out_bytes));
        self.selector.select((&self.pool.lanes, &parent.cursors), limits, now_ms)
    }

    /// Optimistic proposals (L8): this member is serving a bundle. If too few have acknowledged it,
    /// some lane is giving its bundles to the leader alone.
    pub fn on_served(&mut self, cx: &Context, name: &BundleRef) {
        if self.bundle(name).is_some() && !self.is_available(name) {
            let pause_ms = name.load.bytes.div_ceil(SERVED_BYTES_PER_MS) as u64;
            let until_ms = self.selector.cautious_until_ms.max(cx.clock.now_ms) + pause_ms;
            self.selector.cautious_until_ms = until_ms.min(cx.clock.now_ms + REOPEN_MS);
        }
    }

    /// Slow leaders (T10): since when a quorum has acknowledged this member's first bundle after
    /// `proposed`. Only one that it has sent since it started counts, as all were sent that.
    pub fn unproposed_since_ms(&self, me: MemberId, proposed: &ChainState) -> Option<u64> {
        let tallies =
            self.pool.lanes[me.index()].availability.next_tallies(proposed.cursors[me.index()]);
        tallies.filter(|it| it.acknowledged.contains(me)).filter_map(|it| it.acknowledged_ms).min()
    }

    /// Since when a leader has owed a commit after `committed`: of a due bundle (L5), or of a round.
    pub fn due_since_ms(&self, me: MemberId, committed: &ChainState) -> Option<u64> {
        let lanes = (0..).map(MemberId).zip(&self.pool.lanes).zip(&committed.cursors);
        let bundles_ms = lanes.flat_map(|((id, lane), &cursor)| {
            let tallies = lane.availability.next_tallies(cursor);
            // All were sent a bundle of its own that it holds, but perhaps not one from before a restart.
            let is_own = move |it: &Tally| id == me && it.acknowledged.contains(me);
            tallies.filter_map(move |it| if is_own(it) { it.acknowledged_ms } else { it.due_ms })
        });
        bundles_ms.chain(self.round_due_since_ms(committed)).min()
    }
}

impl Selector {
    /// On full links a proposal overtakes its bundles, and voters fetch what is on its way (L8).
    pub fn on_full_links(&mut self, now_ms: u64) {
        self.cautious_until_ms = now_ms + REOPEN_MS;
    }

    /// Selection (L3): every lane first gets an equal share of the block, so a light lane never
    /// waits behind heavy ones. What is left goes round in turns of one full bundle's load,
    /// starting where the last full block stopped. At most `optimistic_bytes` are at risk (L8).
    pub fn select(
        &mut self,
        (lanes, cursors): (&[PooledLane], &[Cursor]),
        (most, mut optimistic_bytes): (Load, usize),
        now_ms: u64,
    ) -> Selection {
        let size = cursors.len();
        let share = Load { transactions: most.transactions / size, bytes: most.bytes / size };
        let (mut turn_limit, mut turn_bundles) = (share, (BLOCK_BUNDLES / size).min(TURN_BUNDLES));
        let (mut cursors, mut bundles, mut load) = (cursors.to_vec(), Vec::new(), Load::default());
        for pass in 0.. {
            let before = bundles.len();
            for index in (0..size).map(|step| (self.cut_off + step) % size) {
                let mut turn = Load::default();
                for name in lanes[index].run(cursors[index], now_ms).take(turn_bundles) {
                    let at_risk_bytes = lanes[index].availability.at_risk_bytes(name);
                    turn += name.load;
                    if !turn.fits(turn_limit) || at_risk_bytes > optimistic_bytes {
                        break;
                    }
                    load += name.load;
                    if !load.fits(most) || bundles.len() == BLOCK_BUNDLES {
                        self.cut_off = index;
                        return Selection { bundles, is_full: true };
                    }
                    optimistic_bytes -= at_risk_bytes;
                    cursors[index] = name.cursor.next();
                    bundles.push(*name);
                }
            }
            if pass > 0 && bundles.len() == before {
                break;
            }
            (turn_limit, turn_bundles) = (Load::BUNDLE_LIMIT, TURN_BUNDLES);
        }
        Selection { bundles, is_full: false }
    }
}

impl Pool {
    /// How much of the chain between two states is optimistic.
    pub fn optimistic_bytes(&self, committed: &[Cursor], proposed: &[Cursor]) -> usize {
        let lanes = self.lanes.iter().zip(committed.iter().zip(proposed));
        lanes.map(|(lane, (&from, &to))| lane.optimistic_bytes(from, to)).sum()
    }
}

impl PooledLane {
    /// The bundles with which a leader may continue the lane from `from`.
    fn run(&self, from: Cursor, now_ms: u64) -> impl Iterator<Item = &BundleRef> {
        let next = move |cursor: Cursor| {
            let optimistic = || {
                let held = self.acknowledged.names(cursor..).next().filter(|_| !self.is_quiet);
                let is_new =
                    |name: &&_| self.arrived_ms(name) >= Some(now_ms.saturating_sub(OPTIMISTIC_MS));
                held.filter(|name| cursor.admits(name.cursor) && self.barred_until_ms <= now_ms)
                    .filter(is_new)
            };
            self.availability.next(cursor).or_else(optimistic)
        };
        iter::successors(next(from), move |name| {
            next(name.cursor.next()).filter(|_| name.cursor.next() > name.cursor)
        })
    }

    /// How much of the bundles from `from` to `to` a leader may have to serve.
    fn optimistic_bytes(&self, from: Cursor, to: Cursor) -> usize {
        let names = self.acknowledged.names(from..to.max(from));
        names.map(|name| self.availability.at_risk_bytes(name)).sum()
    }
}

#[cfg(test)]
mod tests;
