//! Which parts the newest batches have whole (W29).
//!
//! With fewer copies, every member is asked that about every new batch. The answer is a few hundred bytes
//! of a record that has 40 for each transaction, so it is kept in memory.

use std::{collections::VecDeque, sync::Mutex};

use larkspur_chain::PartialEntries;

use crate::{error::NO_PANIC, record::BatchRef};

/// Several seconds of batches, which is longer than posting takes while it keeps up.
const RECENT_BATCHES: usize = 256;

/// Newest first, each by the file and offset of its batch's record.
#[derive(Default)]
pub struct HeldParts(Mutex<VecDeque<(Place, Vec<u32>)>>);

type Place = (u64, u64);

fn place(batch: &BatchRef) -> Place {
    (batch.metadata.file, batch.metadata.offset)
}

impl HeldParts {
    pub fn note(&self, batch: &BatchRef, entries: &PartialEntries) {
        let numbers = entries.held_parts().map(|(number, ..)| number).collect();
        let mut recent = self.0.lock().expect(NO_PANIC);
        recent.truncate(RECENT_BATCHES - 1);
        recent.push_front((place(batch), numbers));
    }

    /// The numbers of the whole parts in the batch's own record, if that is recent.
    pub fn of(&self, batch: &BatchRef) -> Option<Vec<u32>> {
        let recent = self.0.lock().expect(NO_PANIC);
        recent.iter().find(|(at, _)| *at == place(batch)).map(|(_, numbers)| numbers.clone())
    }
}
