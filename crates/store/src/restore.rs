//! Putting back into the memtable, at a start, the ids that are in no run (W8).

use std::{sync::Arc, thread};

use larkspur_chain::{HeldEntries, UncertifiedBatch};
use larkspur_proof::Height;

use crate::{
    catalog,
    error::{Error, NO_PANIC, UnlessDamaged},
    ids::{Ids, Watermark},
    log::{Log, Stored},
    manifest::Manifest,
};

/// Restoring ids is many small reads, which a disk serves faster in parallel.
const THREADS: usize = 4;
/// How many batches' ids a thread inserts at once.
const RESTORED_TOGETHER: usize = 16;

/// A batch whose ids cannot be read is excluded from runs, which the caller must save in the
/// manifest. The index is incomplete until that batch is repaired.
pub fn restore_ids(
    log: &Arc<Log>,
    manifest: &mut Manifest,
    uncertified: &[UncertifiedBatch<HeldEntries>],
) -> Result<Ids, Error> {
    let certified_end = log.catalog().newest().map_or(0, |batch| batch.end_index());
    let end_index = uncertified.last().map_or(certified_end, |batch| batch.header.end_index());
    let ids = Ids::new(log.clone(), manifest.id_seed, manifest.flushed.clone(), end_index);
    ids.restore(uncertified.iter().flat_map(|it| {
        let index = |slot: u32| it.header.first_index.saturating_add(slot.into());
        it.entries.live_ids().map(move |(slot, id)| (*id, index(slot)))
    }));

    let (mut excluded, missing) = (manifest.flushed.excluded(), log.catalog().missing.clone());
    // Those that have been pruned or cut off no longer matter.
    let held =
        log.catalog().heights().map_or(Height(0)..Height(0), |it| *it.start()..it.end().next());
    catalog::remove(&mut excluded, Height(0)..held.start);
    catalog::remove(&mut excluded, held.end..Height(u64::MAX));
    for height in missing.iter().flat_map(|run| run.start.0..run.end.0).map(Height) {
        if log.locate(height).unless_damaged()?.is_none() {
            excluded.insert(height..height.next());
        }
    }
    let mut batches = unflushed_batches(log, manifest.flushed.watermark)?;
    batches.retain(|stored| !excluded.contains(&stored.info().height));
    thread::scope(|scope| {
        let shares = batches.chunks(batches.len() / THREADS + 1);
        let threads: Vec<_> = shares.map(|it| scope.spawn(|| restore(log, &ids, it))).collect();
        threads.into_iter().try_for_each(|thread| {
            let damaged = thread.join().expect(NO_PANIC)?;
            excluded.extend(damaged.into_iter().map(|height| height..height.next()));
            Ok::<_, Error>(())
        })
    })?;
    ids.exclude(&excluded)?;
    manifest.flushed.set_excluded(&excluded);
    ids.adopt(manifest.flushed.clone());
    Ok(ids)
}

/// Returns the heights whose ids could not be read.
fn restore(log: &Log, ids: &Ids, batches: &[Stored]) -> Result<Vec<Height>, Error> {
    let mut damaged = Vec::new();
    for batches in batches.chunks(RESTORED_TOGETHER) {
        let mut found = Vec::new();
        for stored in batches {
            let height = stored.info().height;
            match log.ids(stored) {
                Err(damage @ Error::Damaged(_)) => {
                    log.mark_missing(height, &damage);
                    damaged.push(height);
                }
                ids => found.extend(ids?),
            }
        }
        ids.restore(found.into_iter());
    }
    Ok(damaged)
}

/// The certified batches that have an id above the watermark.
fn unflushed_batches(log: &Log, watermark: Watermark) -> Result<Vec<Stored>, Error> {
    let (summaries, mut in_log, replaced) = {
        let catalog = log.catalog();
        (catalog.summaries.clone(), catalog.recent.clone(), catalog.replaced.clone())
    };
    for summary in &summaries {
        if !watermark.covers(summary.last_expiry_ms, summary.last.end_index()) {
            in_log.extend(
                log.index(summary)?.iter().filter(|it| !watermark.covers_batch(&it.batch.info)),
            );
        }
    }
    in_log.retain(|it| replaced.binary_search_by_key(&it.height(), |it| it.height).is_err());
    let stored =
        in_log.into_iter().map(Stored::InLog).chain(replaced.into_iter().map(Stored::Replaced));
    Ok(stored.filter(|stored| !watermark.covers_batch(stored.info())).collect())
}
