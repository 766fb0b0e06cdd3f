//! Opening both stores, and giving each what only the other has (G24).

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use larkspur_proof::{Batch, Committee, Height};
use larkspur_store::{Damage, Error, Opening, Options, Outline, Reader, ResumesFrom, Room, Store};

use super::{
    CommitPoint, DiskError,
    batches::{HEADER_BYTES, HeaderRecord},
    last_copy::{LastCopies, Origin},
    mirror::Mirror,
    stores::{self, StoreCopy, Stores},
};
use crate::poster::Source as _;

/// Nearly four times what the log grows by at peak load, so that every pass ends.
const SCRUB_BYTES_PER_S: u32 = 64 << 20;
/// A restore syncs after this many bytes of transactions, or this many batches.
const COMMIT_BYTES: usize = 8 << 20;
const COMMIT_BATCHES: usize = 1_024;
/// A start syncs so many times, which takes about a second. It copies the rest while it serves (G23b).
const COMMITS_AT_START: usize = 16;

/// A store that has been read and locked, and is not open yet.
pub(super) struct FoundStore {
    pub(super) path: PathBuf,
    pub(super) opening: Opening,
    min_free_bytes: u64,
}

impl FoundStore {
    /// It creates the store if it is missing.
    pub(super) fn read(path: &Path, committee: &Committee) -> Result<Self, DiskError> {
        Self::keeping_free(path, committee, 0)
    }

    /// The same for a store that the ledger will run on.
    pub(super) fn keeping_free(
        path: &Path,
        committee: &Committee,
        min_free_bytes: u64,
    ) -> Result<Self, DiskError> {
        let options = Options {
            min_free_bytes,
            // A damaged newest batch is repaired in place, as long as its header is intact.
            resumes_from: ResumesFrom::Header,
            scrub_bytes_per_s: SCRUB_BYTES_PER_S,
            ..Options::default()
        };
        Ok(Self {
            path: path.into(),
            opening: Opening::begin(path, committee, options)?,
            min_free_bytes,
        })
    }

    pub(super) fn newest(&self) -> Height {
        self.opening.reader().newest()
    }

    /// Opens it to append after `newest`. Any batch up to there that it lacks awaits repair (G17).
    pub(super) fn open(
        self,
        (headers, committee): (&Arc<Mirror>, &Arc<Committee>),
        newest: Height,
        point: &CommitPoint,
    ) -> Result<Store, DiskError> {
        let (Self { path, opening, .. }, headers, committee) =
            (self, headers.clone(), committee.clone());
        let last_expiry_ms = move |height| {
            HeaderRecord::last_expiry_ms(&headers, height, &committee)
                .map_err(|error| Damage { path: path.clone(), what: error.to_string() }.into())
        };
        let outline = Outline { newest, last_expiry_ms: Box::new(last_expiry_ms) };
        let mut store = opening.finish(Some(outline))?;
        store.writer.commit(&stores::write_of([], point))?;
        Ok(store)
    }
}

/// Opens both stores so that each ends at `posted`, and saves `point` in each. A store's
/// height says how far its restore has come, so one that is interrupted continues at the next start.
/// It also returns which store, if any, it has left behind for a [`super::filling::Filler`].
pub(super) fn open_stores(
    [first, second]: [FoundStore; 2],
    headers: &Arc<Mirror>,
    committee: &Arc<Committee>,
    (posted, point): (Height, &CommitPoint),
    last_copies: &LastCopies,
) -> Result<([Store; 2], Option<usize>), DiskError> {
    if first.newest() < second.newest() {
        let ([second, first], behind) =
            open_stores([second, first], headers, committee, (posted, point), last_copies)?;
        return Ok(([first, second], behind.map(|it| 1 - it)));
    }
    let min_free_bytes = second.min_free_bytes;
    let read_again = |path: &Path| FoundStore::keeping_free(path, committee, min_free_bytes);
    let (source_end, source_path) = (first.newest(), first.path.clone());
    let one_lacks_later_headers = headers.only_copy_at(source_end.0 * HEADER_BYTES)?.is_some();
    if source_end < posted && (second.newest() < source_end || one_lacks_later_headers) {
        last_copies.may_pass_over(&source_path, source_end.next())?;
    }
    let (source, mut shorter) = (first.open((headers, committee), posted, point)?, second);
    let mut height = shorter.newest();
    if height < source_end {
        let (path, from, to) = (shorter.path.display(), height.next(), source_end);
        tracing::warn!(%path, %from, %to, "restoring batches from the other directory");
    }
    // A store cannot have a gap where the other has pruned (G28), so it begins again after that.
    let source_start = source.reader.heights().map_or(Height(1), |it| *it.start());
    let mut begins_midway = height.next() < source_start;
    if begins_midway {
        let path = shorter.path.clone();
        drop(shorter);
        tracing::warn!(path = %path.display(), "deleting batches that the other directory has pruned");
        Store::discard(&path)?;
        (shorter, height) = (read_again(&path)?, Height(source_start.0 - 1));
    }
    // A commit point follows its batches in both stores, so no crash leaves a store behind one.
    let is_copy = height < source_end.min(point.posted);
    let mut is_unchecked = last_copies.checks_all;
    let may_lag = source_end == posted && matches!(last_copies.origin, Origin::LastRun);
    let mut commits = if may_lag { COMMITS_AT_START } else { usize::MAX };
    // A store passes over a batch only as it is opened, so each gap in the source takes a turn.
    loop {
        while height < posted && intact(&source.reader, height.next())?.is_none() {
            if height < source_end {
                height = height.next();
                last_copies.may_pass_over(&source_path, height)?;
            } else {
                height = posted;
            }
        }
        let path = shorter.path.clone();
        let is_empty = std::mem::take(&mut begins_midway) && height.next() == source_start;
        let mut store =
            shorter.open((headers, committee), if is_empty { Height(0) } else { height }, point)?;
        if std::mem::take(&mut is_unchecked) {
            unreadable_in_both(&store.reader, &source.reader)
                .take_while(|&lacking| lacking <= source_end)
                .try_for_each(|lacking| last_copies.may_pass_over(&source_path, lacking))?;
        }
        // Before anything is appended, as holes are looked for most closely in the newest files.
        fill_holes(&Stores([&source, &store].map(StoreCopy::of)), headers)?;
        if (is_copy || last_copies.is_new_pair)
            && let Some(hole) = first_lacking_in_both(&store, &source.reader)
            && (is_copy || hole <= source_end)
        {
            last_copies.may_pass_over(&source_path, hole)?;
        }
        // W32: on a full disk it leaves the copy until pruning has made room. The first commit may use
        // more of the disk, as that is all that a crash leaves undone. An empty store cannot wait for it.
        if may_lag && height < posted {
            let fits = |&count: &usize| {
                let too_little = if count == 1 { Room::Exhausted } else { Room::Full };
                store.reader.make_room((count * COMMIT_BYTES) as u64) > too_little
            };
            commits = (1..=commits).take_while(fits).count().max(is_empty.into());
        }
        height = append_from(&source.reader, &mut store, (height, posted), point, &mut commits)?;
        if height == posted || commits == 0 {
            return Ok(([source, store], (height < posted).then_some(1)));
        }
        drop(store);
        shorter = read_again(&path)?;
    }
}

/// Gives each store what it lacks below its newest batch, and the other has. An operator who has
/// copied a directory may give up the original as soon as the ledger answers.
fn fill_holes(stores: &Stores, headers: &Mirror) -> Result<(), DiskError> {
    stores.0.iter().for_each(|copy| copy.reader.find_holes());
    let mut group = Vec::new();
    for (height, source) in stores.repairable() {
        // A batch that cannot be read must not stop the start. The scrubber tries it again.
        if let Ok(Some(batch)) = source.batch(height)
            && HeaderRecord::at(headers, height).is_ok_and(|it| it.header == *batch.header())
        {
            group.push(batch);
        }
        if stores::is_full_group(&group) {
            stores.repair(&std::mem::take(&mut group))?;
        }
    }
    stores.repair(&group)
}

/// Reads all of `store`, and from `source` whatever fails. Each read marks the damage that it finds.
fn unreadable_in_both(store: &Reader, source: &Reader) -> impl Iterator<Item = Height> {
    let heights = store.heights().into_iter().flat_map(|it| it.start().0..=it.end().0).map(Height);
    heights.filter(move |&height| [store, source].iter().all(|it| it.batch_bytes(height).is_err()))
}

/// The lowest batch that `store` is known to lack, and that `source` cannot supply.
fn first_lacking_in_both(store: &Store, source: &Reader) -> Option<Height> {
    let repairer = store.writer.repairer();
    let below = |&above: &Height| repairer.wanted(above, 1).map(|it| it.0);
    let wanted = std::iter::successors(below(&Height(u64::MAX)), below);
    wanted.filter(|&height| source.batch(height).is_err()).last()
}

/// Appends the batches after `height` up to `last`, or until `source` lacks one or it has used up its
/// `commits`. Returns the height reached.
pub(super) fn append_from(
    source: &Reader,
    store: &mut Store,
    (mut height, last): (Height, Height),
    point: &CommitPoint,
    commits: &mut usize,
) -> Result<Height, DiskError> {
    while *commits > 0 {
        let batches = next_group(source, (height, last))?;
        if batches.is_empty() {
            break;
        }
        batches.iter().for_each(|batch| store.ids.add(batch.header(), &batch.entries));
        height = height.plus(batches.len() as u64);
        store.writer.commit(&stores::write_of(batches, point))?;
        *commits -= 1;
    }
    Ok(height)
}

/// As many of those batches as one commit takes.
pub(super) fn next_group(
    source: &Reader,
    (mut height, last): (Height, Height),
) -> Result<Vec<Batch>, DiskError> {
    let (mut batches, mut bytes) = (Vec::new(), 0);
    while bytes < COMMIT_BYTES
        && batches.len() < COMMIT_BATCHES
        && height < last
        && let Some(batch) = intact(source, height.next())?
    {
        bytes += batch.data_bytes();
        batches.push(batch);
        height = height.next();
    }
    Ok(batches)
}

/// `None` if the batch is damaged, lost or beyond the end. A read error is none of those (G20).
fn intact(source: &Reader, height: Height) -> Result<Option<Batch>, DiskError> {
    match source.batch(height) {
        Err(Error::Damaged(_)) => Ok(None),
        read => Ok(read?),
    }
}
