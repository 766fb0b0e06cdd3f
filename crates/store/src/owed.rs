//! The batches that a member must have whole before it is ready (W29).

use std::ops::RangeInclusive;

use larkspur_proof::Height;

use crate::{catalog, reader::Reader};

/// A start lists every certified batch that was marked when it was written. None of these blocks.
impl Reader {
    /// How many batches are listed as owed.
    pub fn owed_batches(&self) -> u64 {
        self.0.catalog().owed.iter().map(|run| run.end.0 - run.start.0).sum()
    }

    /// The highest of them below `below`.
    pub fn last_owed_below(&self, below: Height) -> Option<Height> {
        let catalog = self.0.catalog();
        let run = catalog.owed.iter().rev().find(|run| run.start < below)?;
        Some(Height(run.end.min(below).0 - 1))
    }

    /// Takes batches off that list until the next start, as they are whole here or kept elsewhere.
    pub fn discharge(&self, heights: RangeInclusive<Height>) {
        catalog::remove(&mut self.0.catalog_mut().owed, *heights.start()..heights.end().next());
    }
}
