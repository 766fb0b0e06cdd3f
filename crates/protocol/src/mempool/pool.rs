//! Every lane's unsequenced bundles, and which of them to acknowledge (L4).

use std::{
    ops::{Index, IndexMut},
    sync::Arc,
};

use larkspur_chain::{Bundle, BundleRef, Cursor, Lane, Load};
use larkspur_proof::{Committee, MemberId, MemberSet};

use super::{
    advance::Shortage,
    availability::Availability,
    queue::{Held, Queue},
    stockpiles::LastTurn,
};
use crate::scale::Growth;

/// How long a lane that forged a signature is not acknowledged.
const BARRED_MS: u64 = 60_000;
/// A light lane that has had no acknowledgement for this long may open an incarnation without room.
const STUCK_MS: u64 = 500;

/// One lane, as this member sees it.
pub struct PooledLane {
    /// What came over its member's own link, and is not acknowledged yet. At the bound it loses its
    /// oldest, which only a Byzantine member, or one far behind, can notice.
    waiting: Queue,
    /// What this member has promised to keep. At the bound it acknowledges no more.
    pub acknowledged: Queue,
    /// The bulk bundles for which it has given a receipt (L13). Most are in one of the queues above too,
    /// but their member cannot push them out of this one. At the bound it gives no more receipts.
    receipted: Queue,
    /// For each of those queues.
    limit: Load,
    pub availability: Availability,
    /// When this member last acknowledged a bundle that had waited.
    pub promised_ms: u64,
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
    pub fn get(&self, name: &BundleRef) -> Option<&Arc<Bundle>> {
        self.held(name)
            .map(|it| &it.bundle)
            .or_else(|| self.availability.tally(name)?.fetched.as_ref())
    }

    /// Whether the lane's own member has sent a bundle at this cursor that is still here.
    pub fn has_received(&self, cursor: Cursor) -> bool {
        self.acknowledged.at(cursor).or_else(|| self.waiting.at(cursor)).is_some()
    }

    /// The cursor after that of the newest bundle that has come. Bundles come in order, so one before
    /// it is not on its way.
    pub fn awaited_cursor(&self) -> Cursor {
        self.acknowledged
            .newest()
            .max(self.waiting.newest())
            .map_or(Cursor::default(), Cursor::next)
    }

    /// Since when a quorum has acknowledged the next bundle that has yet to come.
    pub fn awaited_since_ms(&self) -> Option<u64> {
        self.availability.first_from(self.awaited_cursor())?.acknowledged_ms
    }

    /// The acknowledged bundles from `cursor` on, and when each arrived.
    pub fn acknowledged_from(&self, cursor: Cursor) -> impl Iterator<Item = (&Arc<Bundle>, u64)> {
        let held = self.acknowledged.iter().skip_while(move |it| it.bundle.name().cursor < cursor);
        held.map(|it| (&it.bundle, it.arrived_ms))
    }

    /// The waiting bundles that there is room to acknowledge, in order, and when each arrived.
    pub fn unacknowledged(&self, now_ms: u64) -> impl Iterator<Item = (&Arc<Bundle>, u64)> {
        let (mut load, is_barred) = (self.acknowledged.load(), now_ms < self.barred_until_ms);
        let places = if is_barred { 0 } else { Queue::MAX_BUNDLES - self.acknowledged.len() };
        let fits = move |held: &&Held| {
            load += held.bundle.load();
            load.fits(self.limit)
        };
        self.waiting.iter().take(places).take_while(fits).map(|it| (&it.bundle, it.arrived_ms))
    }

    /// Promises to keep one of those until the log passes it.
    pub fn promise(&mut self, cursor: Cursor, now_ms: u64) {
        self.promised_ms = now_ms;
        self.acknowledged.insert(self.waiting.remove(cursor).expect("it is waiting"));
    }

    /// When a waiting bundle arrived.
    pub fn waiting_since_ms(&self, name: &BundleRef) -> Option<u64> {
        self.waiting.get(name).map(|held| held.arrived_ms)
    }

    /// The first bundle from `cursor` on that a leader may propose before it is available (L8). A light
    /// one must be acknowledged. A bulk one may still wait for its check.
    pub fn first_held(&self, cursor: Cursor) -> Option<&Held> {
        self.receipted.first_from(cursor).or_else(|| self.acknowledged.first_from(cursor))
    }

    /// Keeps a bulk bundle until the log passes it, if there is room and no rival, and says whether it does.
    pub fn keep_for_receipt(&mut self, bundle: Arc<Bundle>, now_ms: u64) -> bool {
        let has_room = (self.receipted.load() + bundle.load()).fits(self.limit)
            && self.receipted.len() < Queue::MAX_BUNDLES
            && self.receipted.at(bundle.name().cursor).is_none();
        if has_room {
            self.receipted.insert(Held {
                bundle,
                arrived_ms: now_ms,
                receipts: MemberSet::default(),
            });
        }
        has_room
    }

    /// Those of them that are not available yet.
    pub fn unavailable(&self) -> impl Iterator<Item = &Held> {
        self.receipted.iter().filter(|it| !self.availability.is_available(it.bundle.name()))
    }

    /// Counts another member's receipt if this one has kept the bundle too, and says whether it has.
    pub fn add_receipt(&mut self, member: MemberId, name: &BundleRef) -> bool {
        self.receipted.get_mut(name).map(|it| it.receipts.insert(member)).is_some()
    }

    pub fn receipts(&self, name: &BundleRef) -> MemberSet {
        self.receipted.get(name).map_or(MemberSet::default(), |it| it.receipts)
    }

    /// The bundle of this name, if it has come from the lane's own member.
    pub fn held(&self, name: &BundleRef) -> Option<&Held> {
        [&self.acknowledged, &self.waiting, &self.receipted].into_iter().find_map(|it| it.get(name))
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

    /// A lane that forged a signature is not acknowledged for a while.
    pub fn bar(&mut self, now_ms: u64) {
        self.barred_until_ms = now_ms + BARRED_MS;
    }
}

pub struct Pool {
    /// By [`Lane::index`].
    pub lanes: Vec<PooledLane>,
}

impl Pool {
    pub fn new(committee: &Committee) -> Self {
        let most = Load::lane_limit(committee);
        let lane = |_| PooledLane {
            waiting: Queue::default(),
            acknowledged: Queue::default(),
            receipted: Queue::default(),
            limit: most + most,
            availability: Availability::new(committee),
            promised_ms: 0,
            barred_until_ms: 0,
            is_quiet: false,
            shortage: Shortage::default(),
            last_turn: LastTurn::default(),
            growth: Growth::default(),
        };
        Self { lanes: Lane::all(committee.size()).map(lane).collect() }
    }

    /// A lane, if it is one of those here.
    pub fn get(&self, lane: Lane) -> Option<&PooledLane> {
        self.lanes.get(lane.index(self.lanes.len() / 2))
    }

    /// Adds an unsequenced bundle that came from its own member.
    pub fn insert(&mut self, bundle: Arc<Bundle>, now_ms: u64) {
        let BundleRef { lane, cursor, .. } = *bundle.name();
        let PooledLane { waiting, acknowledged, limit, .. } = &mut self[lane];
        // Its member has restarted, and nobody is waiting for the old incarnation any more.
        waiting.drop_while(|at| at.incarnation != cursor.incarnation);
        if acknowledged.at(cursor).is_none() {
            waiting.insert(Held { bundle, arrived_ms: now_ms, receipts: MemberSet::default() });
        }
        while !waiting.load().fits(*limit) || waiting.len() > Queue::MAX_BUNDLES {
            waiting.pop_oldest();
        }
    }

    /// Acknowledgements (L4): promises to keep a light lane's next bundle, if it continues the lane and
    /// fits in its `room`. What a restart left behind may fill that. So the bundle that the log needs next
    /// takes no room, nor does the first of an incarnation if it is empty or the lane is stuck.
    pub fn acknowledge(
        &mut self,
        member: MemberId,
        (sequenced, room): (Cursor, Load),
        now_ms: u64,
    ) -> Option<BundleRef> {
        let lane = &mut self[Lane::light(member)];
        let name = *lane.unacknowledged(now_ms).next()?.0.name();
        let before =
            name.cursor.sequence.checked_sub(1).map(|sequence| Cursor { sequence, ..name.cursor });
        let has_room = (lane.acknowledged.load() + name.load).fits(room);
        let may_promise = match before {
            Some(before) => {
                name.cursor == sequenced || (has_room && lane.acknowledged.at(before).is_some())
            }
            None => {
                has_room || name.load.transactions == 0 || lane.promised_ms + STUCK_MS <= now_ms
            }
        };
        may_promise.then(|| {
            lane.promise(name.cursor, now_ms);
            name
        })
    }

    pub fn longest_queue(&self) -> usize {
        let len =
            |it: &PooledLane| it.receipted.len().max(it.waiting.len() + it.acknowledged.len());
        self.lanes.iter().map(len).max().unwrap_or(0)
    }

    /// Drops what the log has passed.
    pub fn advance(&mut self, sequenced: &[Cursor]) {
        for (lane, &cursor) in self.lanes.iter_mut().zip(sequenced) {
            lane.waiting.drop_while(|at| at < cursor);
            lane.acknowledged.drop_while(|at| at < cursor);
            lane.receipted.drop_while(|at| at < cursor);
            lane.availability.advance(cursor);
        }
    }
}

impl Index<Lane> for Pool {
    type Output = PooledLane;

    fn index(&self, lane: Lane) -> &PooledLane {
        &self.lanes[lane.index(self.lanes.len() / 2)]
    }
}

impl IndexMut<Lane> for Pool {
    fn index_mut(&mut self, lane: Lane) -> &mut PooledLane {
        let size = self.lanes.len() / 2;
        &mut self.lanes[lane.index(size)]
    }
}

#[cfg(test)]
mod tests;
