//! The batches that a member must have whole before it is ready (W30).

use std::{
    ops::RangeInclusive,
    sync::{Mutex, Weak},
};

use larkspur_chain::{PartialBatch, Record};
use larkspur_proof::{Batch, Height};

use crate::{
    catalog,
    error::{Error, NO_PANIC},
    reader::Reader,
    space::Room,
    writer::Head,
};

/// Adds the payloads that certified batches lack, beside the store's owner. It does nothing once the
/// writer has been dropped.
#[derive(Clone)]
pub struct Completer {
    pub(crate) reader: Reader,
    pub(crate) head: Weak<Mutex<Head>>,
}

impl Completer {
    /// Durably stores the parts of `batch` that are bare here (W27), and takes it off the list of owed
    /// batches. The safety state stays as it is. While the disk is short of room, it fails and writes
    /// nothing (W32).
    pub fn complete(&self, batch: &Batch) -> Result<(), Error> {
        let height = batch.header().height;
        let (Some(head), Some(own)) = (self.head.upgrade(), self.reader.header(height)?) else {
            return Ok(());
        };
        if own != *batch.header() {
            return Err(Error::Misfit("the log has another batch at that height"));
        }
        let held = self.reader.whole_part_numbers(height)?.unwrap_or_default();
        let mut lacking = PartialBatch::whole(batch);
        lacking.retain(|number| held.binary_search(&number).is_err());
        if batch.entries.parts().is_some_and(|all| held.len() < all.len()) {
            let directory = &self.reader.0.directory;
            if directory.room_after(batch.data_bytes() as u64) <= Room::Short {
                return Err(Error::Full(directory.named("")));
            }
            let append = |head: &mut Head| head.append_records(&[Record::Parts(lacking)], None);
            head.lock().expect(NO_PANIC).unless_failed(append)?;
        }
        self.reader.discharge(height..=height);
        Ok(())
    }
}

/// A start lists every certified batch that was marked when it was written. None of these blocks.
impl Reader {
    /// How many batches are listed as owed.
    pub fn owed_batches(&self) -> u64 {
        self.0.catalog().owed.iter().map(|run| run.end.0 - run.start.0).sum()
    }

    /// The lowest of them.
    pub fn first_owed(&self) -> Option<Height> {
        self.0.catalog().owed.iter().next().map(|run| run.start)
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
