//! A checksum of each id that was recently certified, or taken in by this member.
//!
//! The index compares only a part of an id, so a predecessor with a mistake in the rest would pass for
//! the true one (S6). Reading its batch instead would let any client make the checkers wait for the disk.

use std::collections::VecDeque;

use hashbrown::HashMap;
use larkspur_chain::IdKey;
use larkspur_proof::{Batch, TxId};

/// They take 8 MiB, and cover 100 s at 40,000 transactions a second.
const MAX_ENTRIES: usize = 1 << 22;
/// At least this many of the member's own are kept, which covers the time until they are certified.
const MAX_ADMITTED: usize = 50_000;

#[derive(Default)]
pub(super) struct IdChecks {
    /// Of the entries just before `end_index`, newest first.
    checksums: VecDeque<u16>,
    end_index: u64,
    /// The newer generation, and the older.
    admitted: [HashMap<IdKey, u16>; 2],
}

impl IdChecks {
    pub(super) fn add(&mut self, batch: &Batch) {
        let header = batch.header();
        if std::mem::replace(&mut self.end_index, header.end_index()) != header.first_index {
            self.checksums.clear();
        }
        self.checksums.truncate(MAX_ENTRIES.saturating_sub(header.count as usize));
        for transaction in batch.entries.slots() {
            self.checksums.push_front(checksum(transaction.id()));
        }
    }

    pub(super) fn admit(&mut self, id: &TxId) {
        if self.admitted[0].len() >= MAX_ADMITTED {
            self.admitted.swap(0, 1);
            self.admitted[0].clear();
        }
        self.admitted[0].insert(IdKey::of(id), checksum(id));
    }

    /// Whether the member has taken in another id that the index would take for this one.
    pub(super) fn has_admitted_another(&self, id: &TxId) -> bool {
        let key = IdKey::of(id);
        self.admitted.iter().find_map(|it| it.get(&key)).is_some_and(|&it| it != checksum(id))
    }

    /// Whether the entry with this running index is known to have another id.
    pub(super) fn rules_out(&self, index: u64, id: &TxId) -> bool {
        let age = self.end_index.checked_sub(index + 1);
        age.and_then(|age| self.checksums.get(age as usize)).is_some_and(|&it| it != checksum(id))
    }
}

/// Any change within two adjacent bytes changes it.
fn checksum(id: &TxId) -> u16 {
    id.0.as_chunks().0.iter().fold(0, |sum, pair| sum ^ u16::from_le_bytes(*pair))
}
