//! Some of one lane's unsequenced bundles, as one member holds them.

use std::{collections::BTreeMap, ops::RangeBounds};

use larkspur_chain::{BundleRef, Cursor, Load};

use super::received::Received;
use crate::limits::LANE_BUNDLES;

pub struct Held {
    pub bundle: Received,
    pub arrived_ms: u64,
}

/// Bundles by cursor.
#[derive(Default)]
pub struct Queue {
    bundles: BTreeMap<Cursor, Held>,
    load: Load,
}

impl Queue {
    /// Twice what a member may have out: its log may be ahead of this one, or it may have restarted.
    pub const MAX_BUNDLES: usize = 2 * LANE_BUNDLES;

    pub fn load(&self) -> Load {
        self.load
    }

    pub fn len(&self) -> usize {
        self.bundles.len()
    }

    pub fn at(&self, cursor: Cursor) -> Option<&Held> {
        self.bundles.get(&cursor)
    }

    pub fn get(&self, name: &BundleRef) -> Option<&Held> {
        self.at(name.cursor).filter(|held| held.bundle.name() == name)
    }

    pub fn newest(&self) -> Option<Cursor> {
        self.bundles.keys().next_back().copied()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Held> {
        self.bundles.values()
    }

    /// The names of the bundles at these cursors, in order.
    pub fn names(&self, cursors: impl RangeBounds<Cursor>) -> impl Iterator<Item = &BundleRef> {
        self.bundles.range(cursors).map(|(_, held)| held.bundle.name())
    }

    /// Adds a bundle, unless one is at its cursor already.
    pub fn insert(&mut self, held: Held) {
        let cursor = held.bundle.name().cursor;
        if self.at(cursor).is_none() {
            self.load += held.bundle.name().load;
            self.bundles.insert(cursor, held);
        }
    }

    /// Adds the payloads to the manifest of the same bundle, and says whether that was here.
    pub fn complete(&mut self, bundle: &Received) -> bool {
        self.bundles.get_mut(&bundle.name().cursor).is_some_and(|it| it.bundle.complete(bundle))
    }

    pub fn pop_oldest(&mut self) -> Option<Held> {
        let (_, held) = self.bundles.pop_first()?;
        self.load -= held.bundle.name().load;
        Some(held)
    }

    /// Drops bundles from the oldest on, for as long as `is_stale` accepts their cursors.
    pub fn drop_while(&mut self, is_stale: impl Fn(Cursor) -> bool) {
        while self.bundles.keys().next().is_some_and(|&at| is_stale(at)) {
            self.pop_oldest();
        }
    }
}
