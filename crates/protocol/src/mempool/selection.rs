//! Which bundles a leader proposes (L3, L8), and since when it has owed them (L5).

use std::iter;

use larkspur_chain::{BundleRef, ChainState, Cursor, Load, rules::BLOCK_BUNDLES};
use larkspur_proof::MemberId;
use larkspur_safety::Safety;

use super::{
    Mempool,
    advance::{advance_bytes, is_link_full},
    availability::Tally,
    pool::PooledLane,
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
        let (committed, now_ms) = (&safety.committed_state().cursors, cx.clock.now_ms);
        let lanes = self.pool.lanes.iter().zip(committed.iter().zip(&parent.cursors));
        let left = |(lane, (&from, &to)): (&PooledLane, (&Cursor, &Cursor))| {
            let is_held_up = is_link_full(cx, lane.unavailable_since_ms(from));
            match lane.shortage.is_paused(now_ms) || is_held_up {
                true => 0,
                false => advance_bytes(cx, lane.growth.peak(now_ms))
                    .saturating_sub(lane.at_risk_bytes(from, to)),
            }
        };
        let limits = (cx.full_block(), lanes.map(left).collect());
        let budgets = Budgets::after(cx, safety, &self.pool.lanes, parent.ballot.block);
        self.selector.select((&self.pool.lanes, &parent.cursors), limits, budgets, now_ms)
    }

    /// Takes note of a newly committed block's bundles (L12).
    pub fn on_committed(&mut self, bundles: &[BundleRef], now_ms: u64) {
        for name in bundles {
            self.pool[name.lane].last_turn.on_committed(name.load, now_ms);
        }
    }

    /// Optimistic proposals (L8): this member is serving a bundle to a peer that has asked for it.
    pub fn on_served(&mut self, cx: &Context, to: MemberId, name: &BundleRef) {
        if self.manifest(name).is_some() && !self.is_available(name) {
            let shortage = &mut self.pool[name.lane].shortage;
            shortage.on_asked(to, cx.committee.max_faulty(), cx.clock.now_ms, cx.tuning.term_ms);
        }
    }

    /// Slow leaders (T10): the load of this member's first bundle after `proposed`, and since when a quorum
    /// has acknowledged it. Only one that it has sent since it started counts, as all were sent that.
    pub fn unproposed(&self, me: MemberId, proposed: &ChainState) -> Option<(Load, u64)> {
        let next =
            self.pool.lanes[me.index()].availability.next_tallies(proposed.cursors[me.index()]);
        let sent = next.filter(|(_, tally)| tally.acknowledged.contains(me));
        sent.filter_map(|(name, it)| Some((name.load, it.acknowledged_ms?))).min_by_key(|it| it.1)
    }

    /// Since when a leader has owed a commit after `committed`: of a due bundle (L5), or of a round.
    pub fn due_since_ms(&self, me: MemberId, committed: &ChainState) -> Option<u64> {
        let lanes = (0..).map(MemberId).zip(&self.pool.lanes).zip(&committed.cursors);
        let bundles_ms = lanes.flat_map(|((id, lane), &cursor)| {
            let tallies = lane.availability.next_tallies(cursor);
            // All were sent a bundle of its own that it holds, but perhaps not one from before a restart.
            let is_own = move |it: &Tally| id == me && it.acknowledged.contains(me);
            let due_ms = |it: &Tally| Some(it.due_ms?.max(lane.last_turn.reached_ms()));
            // Until all have been sent its payloads, the leader may not see the same quorum (J5).
            let own_ms = move |name: &BundleRef, it: &Tally| {
                let spread_ms = it.acknowledged_ms.zip(self.dispersal.whole_since_ms(name.cursor));
                spread_ms.map(|(a, b)| a.max(b)).into_iter().chain(it.due_ms).min()
            };
            tallies.filter_map(
                move |(name, it)| if is_own(it) { own_ms(name, it) } else { due_ms(it) },
            )
        });
        bundles_ms.chain(self.round_due_since_ms(committed)).min()
    }
}

impl Selector {
    /// Selection (L3): every lane first gets an equal share of the block, so a light lane never
    /// waits behind heavy ones. What is left goes round in turns of one full bundle's load,
    /// starting where the last full block stopped. Each lane may put its `advances` at risk (L8).
    pub fn select(
        &mut self,
        (lanes, cursors): (&[PooledLane], &[Cursor]),
        (most, mut advances): (Load, Vec<usize>),
        mut budgets: Budgets,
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
                let (lane, from) = (&lanes[index], cursors[index]);
                // Committing it passes whichever another member finds due. One that is held back may
                // never be reported, so it must not hide an earlier incarnation.
                let latest =
                    lane.availability.continuations(from).find(|it| budgets.allow(lane, it));
                for name in lane.run(from, latest, now_ms).take(turn_bundles) {
                    let at_risk_bytes = lane.availability.at_risk_bytes(name);
                    turn += name.load;
                    if !turn.fits(turn_limit)
                        || at_risk_bytes > advances[index]
                        || !budgets.allow(lane, name)
                    {
                        break;
                    }
                    load += name.load;
                    if !load.fits(most) || bundles.len() == BLOCK_BUNDLES {
                        self.cut_off = index;
                        return Selection { bundles, is_full: true };
                    }
                    advances[index] -= at_risk_bytes;
                    budgets.take(lane, name);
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

impl PooledLane {
    /// The bundles with which a leader may continue the lane from `from`. They begin with the available
    /// one `first`, if there is one.
    fn run<'a>(
        &'a self,
        from: Cursor,
        first: Option<&'a BundleRef>,
        now_ms: u64,
    ) -> impl Iterator<Item = &'a BundleRef> {
        let optimistic = move |cursor: Cursor| {
            let held = self.acknowledged.names(cursor..).next().filter(|_| !self.is_quiet);
            let is_new =
                |name: &&_| self.arrived_ms(name) >= Some(now_ms.saturating_sub(OPTIMISTIC_MS));
            held.filter(|name| cursor.admits(name.cursor) && self.barred_until_ms <= now_ms)
                .filter(is_new)
                .filter(|name| self.can_be_served(name))
        };
        iter::successors(first.or_else(|| optimistic(from)), move |name| {
            let cursor = Some(name.cursor.next()).filter(|&next| next > name.cursor)?;
            self.availability.available_at(cursor).or_else(|| optimistic(cursor))
        })
    }

    /// Whether voters can get a bundle's payloads from this member, or from some honest one (J4).
    fn can_be_served(&self, name: &BundleRef) -> bool {
        self.get(name).is_some_and(|it| it.whole().is_some())
            || self.availability.has_honest_holder(name)
    }

    /// When the first bundle from `from` on that is not available came.
    fn unavailable_since_ms(&self, from: Cursor) -> Option<u64> {
        let mut names = self.acknowledged.names(from..);
        self.arrived_ms(names.find(|name| !self.availability.is_available(name))?)
    }

    /// How much of the bundles from `from` to `to` a leader may have to serve.
    fn at_risk_bytes(&self, from: Cursor, to: Cursor) -> usize {
        let names = self.acknowledged.names(from..to.max(from));
        names.map(|name| self.availability.at_risk_bytes(name)).sum()
    }
}

#[cfg(test)]
mod tests;
