//! Every lane's unsequenced bundles, and which of them to acknowledge (L4).

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::{Index, IndexMut},
    sync::Arc,
};

use larkspur_chain::{Bundle, BundleRef, Cursor, Load};
use larkspur_proof::{Committee, MemberId};

use super::{
    advance::Shortage,
    availability::{Availability, Tally},
    queue::{Held, Queue},
    received::Received,
    stockpiles::LastTurn,
};
use crate::{admission::cost, scale::Growth};

/// How long a lane that forged a signature is not acknowledged.
const BARRED_MS: u64 = 60_000;

/// One lane, as this member sees it.
pub struct PooledLane {
    /// What came over its member's own link, and is not acknowledged yet. At the bound it loses its
    /// oldest, which only a Byzantine member, or one far behind, can notice.
    waiting: Queue,
    /// What this member has promised to keep. At the bound it acknowledges no more.
    pub acknowledged: Queue,
    pub availability: Availability,
    /// The bundles that this member has whole, but has acknowledged only as manifests so far (J4).
    pub completed: BTreeSet<BundleRef>,
    /// Since when f+1 members have voted for bundles that had yet to come (L13).
    voted_ms: BTreeMap<Cursor, u64>,
    pub barred_until_ms: u64,
    /// Whether its member may have failed while it was sending its last bundle to everyone (L8).
    pub is_quiet: bool,
    pub shortage: Shortage,
    pub last_turn: LastTurn,
    /// What it has lately added to the log (L12).
    pub growth: Growth,
}

impl PooledLane {
    /// The bundle of this name, if it is known to be from the lane's own member.
    pub fn get(&self, name: &BundleRef) -> Option<&Received> {
        let held = self.held(name).map(|it| &it.bundle);
        if held.is_some_and(|it| it.whole().is_some()) {
            return held;
        }
        self.availability.tally(name).and_then(|it| it.fetched.as_ref()).or(held)
    }

    /// The same, if it has come over that member's own link.
    pub fn held(&self, name: &BundleRef) -> Option<&Held> {
        self.acknowledged.get(name).or_else(|| self.waiting.get(name))
    }

    /// Whether the lane's own member has sent a bundle at this cursor whole, and that is still here.
    pub fn has_received(&self, cursor: Cursor) -> bool {
        let held = self.acknowledged.at(cursor).or_else(|| self.waiting.at(cursor));
        held.is_some_and(|it| it.bundle.whole().is_some())
    }

    /// Adds a bundle's payloads to its manifest, if that is here.
    pub fn complete(&mut self, bundle: &Received) {
        self.waiting.complete(bundle);
        if self.acknowledged.complete(bundle) {
            self.completed.insert(*bundle.name());
        }
    }

    /// Whole acknowledgements (J4): whether `me` has acknowledged whole all the uncommitted bundles of an
    /// incarnation before `cursor`. A bundle that is due then never follows one that nobody holds.
    pub fn is_whole_before(&self, me: MemberId, cursor: Cursor, committed: Cursor) -> bool {
        let Some(sequence) = cursor.sequence.checked_sub(1) else { return true };
        let before = Cursor { sequence, ..cursor };
        let held = self.acknowledged.at(before).map(|it| it.bundle.name());
        let names = held.into_iter().chain(self.availability.available_at(before));
        let mut tallies = names.filter_map(|name| self.availability.tally(name));
        cursor <= committed || tallies.any(|it: &Tally| it.whole.contains(me))
    }

    /// The cursor after that of the newest bundle that has come. Bundles come in order, so one before
    /// it is not on its way.
    pub fn awaited_cursor(&self) -> Cursor {
        self.acknowledged
            .newest()
            .max(self.waiting.newest())
            .map_or(Cursor::default(), Cursor::next)
    }

    /// Since when the others have been known to have the next bundle that has yet to come.
    pub fn awaited_since_ms(&self) -> Option<u64> {
        let cursor = self.awaited_cursor();
        let quorum_ms = self.availability.first_from(cursor).and_then(|it| it.acknowledged_ms);
        quorum_ms.into_iter().chain(self.voted_ms.range(cursor..).next().map(|it| *it.1)).min()
    }

    /// The same for one bundle: since a quorum acknowledged it, or f+1 voted for it.
    pub fn known_since_ms(&self, name: &BundleRef) -> Option<u64> {
        let quorum_ms = self.availability.tally(name).and_then(|it| it.acknowledged_ms);
        quorum_ms.into_iter().chain(self.voted_ms.get(&name.cursor).copied()).min()
    }

    pub fn on_voted(&mut self, cursor: Cursor, now_ms: u64) {
        if cursor >= self.awaited_cursor() {
            self.voted_ms.entry(cursor).or_insert(now_ms);
        }
    }

    /// The whole acknowledged bundles from `cursor` on, and when each arrived.
    pub fn acknowledged_from(&self, cursor: Cursor) -> impl Iterator<Item = (&Arc<Bundle>, u64)> {
        let held = self.acknowledged.iter().skip_while(move |it| it.bundle.name().cursor < cursor);
        held.filter_map(|it| Some((it.bundle.whole()?, it.arrived_ms)))
    }

    /// When an acknowledged bundle arrived.
    pub fn arrived_ms(&self, name: &BundleRef) -> Option<u64> {
        self.acknowledged.get(name).map(|held| held.arrived_ms)
    }

    /// Whether this member's oldest promise has stood since before `then_ms`.
    pub fn is_stuck_since(&self, then_ms: u64) -> bool {
        let oldest = self.acknowledged.names(..).next();
        oldest.and_then(|name| self.arrived_ms(name)).is_some_and(|at_ms| at_ms <= then_ms)
    }

    /// What the lane has in flight (L6). A bundle that came before `since_ms` and is still not
    /// available may never be, so it would only keep the window from narrowing.
    pub fn cost_in_flight(&self, since_ms: u64) -> u64 {
        let old = self.acknowledged.iter().filter(|held| held.arrived_ms < since_ms);
        let stale = old.map(|it| it.bundle.name()).filter(|it| !self.availability.is_available(it));
        cost(self.acknowledged.load()) - stale.map(|name| cost(name.load)).sum::<u64>()
    }

    /// A lane that forged a signature is not acknowledged for a while.
    pub fn bar(&mut self, now_ms: u64) {
        self.barred_until_ms = now_ms + BARRED_MS;
    }
}

pub struct Pool {
    /// By member.
    pub lanes: Vec<PooledLane>,
    /// For each of a lane's two queues.
    limit: Load,
}

impl Pool {
    pub fn new(committee: &Committee) -> Self {
        let lane = |_| PooledLane {
            waiting: Queue::default(),
            acknowledged: Queue::default(),
            availability: Availability::new(committee),
            completed: BTreeSet::new(),
            voted_ms: BTreeMap::new(),
            barred_until_ms: 0,
            is_quiet: false,
            shortage: Shortage::default(),
            last_turn: LastTurn::default(),
            growth: Growth::default(),
        };
        let most = Load::lane_limit(committee);
        Self { lanes: committee.ids().map(lane).collect(), limit: most + most }
    }

    /// A lane, if it is one of those here.
    pub fn get(&self, lane: MemberId) -> Option<&PooledLane> {
        self.lanes.get(lane.index())
    }

    /// Adds an unsequenced bundle that came from its own member.
    pub fn insert(&mut self, bundle: Received, now_ms: u64) {
        let BundleRef { lane, cursor, .. } = *bundle.name();
        self.lanes[lane.index()].complete(&bundle);
        let PooledLane { waiting, acknowledged, .. } = &mut self.lanes[lane.index()];
        // Its member has restarted, and nobody is waiting for the old incarnation any more.
        waiting.drop_while(|at| at.incarnation != cursor.incarnation);
        if acknowledged.at(cursor).is_none() {
            waiting.insert(Held { bundle, arrived_ms: now_ms });
        }
        while !waiting.load().fits(self.limit) || waiting.len() > Queue::MAX_BUNDLES {
            waiting.pop_oldest();
        }
    }

    /// Acknowledgements (L4): promises to keep a lane's next bundle, if it continues the lane and
    /// the lane holds less than its `allowance`. What a restart left behind may use that up, so the
    /// first bundle of an incarnation needs only that some is left.
    pub fn acknowledge(
        &mut self,
        lane: MemberId,
        (sequenced, allowance): (Cursor, u64),
        takes_manifests: bool,
        now_ms: u64,
    ) -> Option<BundleRef> {
        let PooledLane { waiting, acknowledged, barred_until_ms, .. } =
            &mut self.lanes[lane.index()];
        let next = &waiting.iter().next()?.bundle;
        let name = *Some(next.name()).filter(|_| takes_manifests || next.whole().is_some())?;
        let (continues, held) = match name.cursor.sequence.checked_sub(1) {
            None => (true, 0),
            Some(sequence) => {
                let follows = acknowledged.at(Cursor { sequence, ..name.cursor }).is_some();
                (follows || name.cursor == sequenced, cost(acknowledged.load()))
            }
        };
        let has_room = (acknowledged.load() + name.load).fits(self.limit)
            && acknowledged.len() < Queue::MAX_BUNDLES;
        let is_allowed = (held < allowance || name.cursor == sequenced) && allowance > 0;
        (continues && has_room && is_allowed && *barred_until_ms <= now_ms).then(|| {
            acknowledged.insert(waiting.pop_oldest().expect("it was just seen"));
            name
        })
    }

    pub fn longest_queue(&self) -> usize {
        self.lanes.iter().map(|it| it.waiting.len() + it.acknowledged.len()).max().unwrap_or(0)
    }

    /// Drops what the log has passed.
    pub fn advance(&mut self, sequenced: &[Cursor]) {
        for (lane, &cursor) in self.lanes.iter_mut().zip(sequenced) {
            lane.waiting.drop_while(|at| at < cursor);
            lane.acknowledged.drop_while(|at| at < cursor);
            lane.voted_ms.retain(|&at, _| at >= cursor);
            lane.completed.retain(|name| name.cursor >= cursor);
            lane.availability.advance(cursor);
        }
    }
}

impl Index<MemberId> for Pool {
    type Output = PooledLane;

    fn index(&self, lane: MemberId) -> &PooledLane {
        &self.lanes[lane.index()]
    }
}

impl IndexMut<MemberId> for Pool {
    fn index_mut(&mut self, lane: MemberId) -> &mut PooledLane {
        &mut self.lanes[lane.index()]
    }
}

#[cfg(test)]
mod tests;
