//! The excluded batches whose ids are unknown until they are repaired (W8).

use std::collections::{BTreeMap, BTreeSet};

use larkspur_proof::Height;

/// A ledger that has lost its store has millions of these for good, and asks about every new id.
/// So they are also sorted by expiry, and a look-up reads only the last.
#[derive(Default)]
pub struct Unrestored {
    last_expiry_ms: BTreeMap<Height, u64>,
    by_expiry: BTreeSet<(u64, Height)>,
}

impl Unrestored {
    /// No id in the batch at `height` expires after `last_expiry_ms`.
    pub fn insert(&mut self, height: Height, last_expiry_ms: u64) {
        self.remove(height);
        self.last_expiry_ms.insert(height, last_expiry_ms);
        self.by_expiry.insert((last_expiry_ms, height));
    }

    pub fn contains(&self, height: Height) -> bool {
        self.last_expiry_ms.contains_key(&height)
    }

    /// Says whether the batch was here.
    pub fn remove(&mut self, height: Height) -> bool {
        self.last_expiry_ms.remove(&height).is_some_and(|ms| self.by_expiry.remove(&(ms, height)))
    }

    pub fn remove_below(&mut self, height: Height) {
        for (height, ms) in self.last_expiry_ms.extract_if(..height, |_, _| true) {
            self.by_expiry.remove(&(ms, height));
        }
    }

    /// Whether any of these batches could hold an id with this expiry, or a later one.
    pub fn may_hold(&self, expiry_ms: u64) -> bool {
        self.by_expiry.last().is_some_and(|&(latest_ms, _)| expiry_ms <= latest_ms)
    }
}
