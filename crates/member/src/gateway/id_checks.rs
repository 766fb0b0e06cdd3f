//! A checksum of each recently certified id.
//!
//! The index compares only a part of an id, so a predecessor with a mistake in the rest would pass for
//! the true one (S6). Reading its batch instead would let any client make the checkers wait for the disk.

use std::collections::VecDeque;

use larkspur_proof::{Batch, TxId};

/// They take 8 MiB, and cover 100 s at 40,000 transactions a second.
const MAX_ENTRIES: usize = 1 << 22;

#[derive(Default)]
pub(super) struct IdChecks {
    /// Of the entries just before `end_index`, newest first.
    checksums: VecDeque<u16>,
    end_index: u64,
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
