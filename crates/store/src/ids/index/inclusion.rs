//! Ending the exclusion of batches that have been repaired (W8).
//!
//! A run may have the ids of a batch that is still excluded. So each step leaves a correct index, and
//! the manifest drops the exclusion last.

use std::collections::BTreeMap;

use larkspur_proof::{Height, TxId};
use rangemap::RangeSet;

use super::{Flushed, Ids, Run, Slot, Watermark, covers};
use crate::{
    error::{Error, NO_PANIC},
    manifest::Manifest,
    record::ShortId,
};

/// The most batches, and about the most ids, that are included at once.
const MAX_BATCHES: usize = 4_096;
const MAX_IDS: usize = 1 << 18;

/// An id, and its running index.
type Indexed = (TxId, u64);

impl Ids {
    /// Puts the ids of some repaired batches where they would be if those had never been lost.
    /// Only the thread that flushes may call it.
    pub(crate) fn include_repaired(&self, manifest: &mut Manifest) -> Result<(), Error> {
        let (heights, ids) = self.repaired(&manifest.flushed)?;
        if heights.is_empty() {
            return Ok(());
        }
        // A claim that waits for the lock below holds its shard, so no shard is locked under it.
        self.restore(ids.iter().copied());
        let rebuilding = self.0.rebuilding.lock();
        for (place, slots) in self.by_run(&manifest.flushed, &ids) {
            self.add_to_run(&mut manifest.flushed, place, slots)?;
            self.adopt(manifest.flushed.clone());
            manifest.save(&self.0.log.directory)?;
        }
        let mut excluded = manifest.flushed.excluded();
        heights.into_iter().for_each(|run| excluded.remove(run));
        manifest.flushed.set_excluded(&excluded);
        manifest.save(&self.0.log.directory)?;
        self.adopt(manifest.flushed.clone());
        drop(rebuilding);
        // A claim holds its shard through all its looks, so it cannot miss an id in both places.
        let ids = ids.iter().map(|(id, _)| (ShortId::of(id), ()));
        for (_shard, slots) in self.0.memtable.by_shard(ids) {
            slots.iter().for_each(|&(_, key, ())| self.0.excluded.shard(key).remove(key));
        }
        Ok(())
    }

    /// The first excluded batches whose ids are known again, and those ids.
    fn repaired(&self, flushed: &Flushed) -> Result<(RangeSet<Height>, Vec<Indexed>), Error> {
        let (log, mut heights, mut ids) = (&self.0.log, RangeSet::new(), Vec::new());
        let mut intact = flushed.excluded();
        log.catalog().missing.iter().for_each(|run| intact.remove(run.clone()));
        let is_known = |it: &Height| !self.0.unrestored.lock().expect(NO_PANIC).contains(*it);
        let known =
            intact.iter().flat_map(|run| run.start.0..run.end.0).map(Height).filter(is_known);
        for height in known.take(MAX_BATCHES) {
            ids.extend(log.read(height, |stored| log.ids(stored))?.unwrap_or_default());
            heights.insert(height..height.next());
            if ids.len() >= MAX_IDS {
                break;
            }
        }
        Ok((heights, ids))
    }

    /// The ids that the watermark covers, by the place of the first run that does.
    fn by_run(&self, flushed: &Flushed, ids: &[Indexed]) -> BTreeMap<usize, Vec<Slot>> {
        let mut by_run = BTreeMap::<_, Vec<_>>::new();
        for &(id, index) in ids.iter().filter(|&&id| covers(flushed.watermark, id)) {
            let place = flushed.runs.partition_point(|run| !covers(run.to, (id, index)));
            by_run
                .entry(place)
                .or_default()
                .push(Slot { key: self.0.memtable.key(ShortId::of(&id)), index });
        }
        by_run
    }

    /// A flush that found no ids wrote no run. So the run grows over any gap before it, and the place
    /// after the last gets a new one.
    fn add_to_run(
        &self,
        flushed: &mut Flushed,
        place: usize,
        mut slots: Vec<Slot>,
    ) -> Result<(), Error> {
        let (directory, old) = (&self.0.log.directory, flushed.runs.get(place).copied());
        let from = flushed.runs[..place].last().map_or(Watermark::default(), |run| run.to);
        let (number, to) =
            old.map_or((flushed.next_run, flushed.watermark), |it| (it.number, it.to));
        slots.extend(old.map(|run| run.slots(directory)).transpose()?.unwrap_or_default());
        // It has a new id, so after a crash the old manifest takes it for damage, and has it rebuilt.
        let run = Run::replace(directory, number, (from, to), slots)?;
        flushed.runs.splice(place..place + usize::from(old.is_some()), [run]);
        flushed.next_run = flushed.next_run.max(number + 1);
        Ok(())
    }
}
