//! Opening the directories (G13, G23). It first checks that they hold one history and decides where
//! each file ends, and only then changes any.

use std::{ops::Range, path::PathBuf, sync::Arc, thread, time::Duration};

use larkspur_proof::{Committee, FinalRound, Height, Round, codec::Codec};
use larkspur_store::OpenError;

use super::{
    At, BatchWriter, CommitPoint, Directories, Disk, DiskError, Rounds, STORE, Scrubber,
    SmallFiles,
    batches::{HEADER_BYTES, HeaderRecord},
    filling::Filler,
    header_repair,
    header_tree::HeaderTree,
    interrupted,
    label::{Kind, Label, LedgerId},
    last_copy::{LastCopies, Origin, are_others_lost},
    mirror::Mirror,
    noted_on, pairing, recent, recovery,
    repeats::Repeats,
    restore::{self, FoundStore},
    rounds::ROUND_BYTES,
    target, validity,
};
use crate::LedgerState;

/// How long, and how often, it waits for the last reads of the ledger that has just been closed.
const LOCK_PAUSE: Duration = Duration::from_millis(100);
const LOCK_ATTEMPTS: usize = 100;

impl Disk {
    /// As [`Self::open`], but it fails at any file that it needs and cannot read.
    pub(super) fn open_once(
        dirs: &Directories,
        committee: &Arc<Committee>,
        origin: Origin,
        min_free_bytes: u64,
    ) -> Result<(Self, LedgerState), DiskError> {
        let key = committee.file().ledger.key().ok_or(DiskError::NotTheLedger)?;
        let ledger = validity::check(dirs, key)?;
        let stores = find_stores(dirs, committee, min_free_bytes)?;
        let points = [commit_point(&stores[0], ledger)?, commit_point(&stores[1], ledger)?];
        let open = |kind| Mirror::open(dirs, Label { ledger, kind }).map(Arc::new);
        let headers = open(Kind::Headers)?;
        let rounds = Arc::new(Rounds::new(open(Kind::Rounds)?, open(Kind::Forced)?));

        let shared = CommitPoint::reached_by_both(ledger, points);
        let saved = points.into_iter().flatten().reduce(CommitPoint::max);
        interrupted::disregard(&rounds, &headers, points);
        let is_new_pair = !pairing::is_unchanged(dirs)?;
        let checks_all = is_new_pair
            && !pairing::is_upgrade_in_place(dirs, &rounds)
            && !are_others_lost(dirs, origin);
        let [shared_rounds, shared_forced, mut shared_headers] =
            compare(&rounds, &headers, Some(shared).filter(|_| !checks_all))?;
        shared_headers.end =
            header_repair::find_end(&headers, shared_headers.end, &stores, committee)?;

        // Every other intact round and forced transaction is kept, whatever the commit point says.
        let committed_rounds = saved.map_or(0, |point| point.round.0.saturating_mul(ROUND_BYTES));
        let last_committed = committed_rounds.saturating_sub(ROUND_BYTES);
        let round = Round(rounds.rounds.find_end(last_committed, committed_rounds)? / ROUND_BYTES);
        let last = (round > Round(0)).then(|| rounds.record(round)).transpose()?;
        let mut signed =
            last.iter().filter(|last| last.round.signature != FinalRound::NO_SIGNATURE);
        signed.try_for_each(|last| last.round.verify(committee))?;
        for point in points.iter().flatten().filter(|point| point.round < round) {
            check_receipts_kept(dirs, &rounds, point)?;
        }
        let (open_start, settled) =
            last.map(|it| (it.forced_end, it.round.header.settled_height)).unwrap_or_default();
        let committed_forced = saved.map_or(0, |point| point.forced_end);
        let forced_end = rounds.forced.find_end(open_start, committed_forced)?;
        let posted = posted_height(&headers, &stores, settled, saved)?;
        let last_copies = LastCopies {
            dirs,
            committee,
            headers: &headers,
            rounds: &rounds,
            settled,
            origin,
            is_new_pair,
            checks_all,
        };
        last_copies.may_copy(&rounds.rounds, shared_rounds.end, round.0 * ROUND_BYTES)?;
        last_copies.may_copy(&rounds.forced, shared_forced.end, forced_end)?;
        last_copies.may_copy(&headers, shared_headers.end, posted.0 * HEADER_BYTES)?;

        target::pass_on(dirs, points, is_new_pair)?;
        noted_on::pass_on(dirs);
        // First, as the newer commit point would make it look like a record that has left.
        [&rounds.rounds, &rounds.forced].iter().try_for_each(|file| file.cut_disregarded())?;

        // The newer commit point goes to both directories before any own file is restored. So one
        // whose restore is interrupted ends before its commit point, and cannot start alone.
        let point = saved.unwrap_or(CommitPoint { posted, ..shared });
        let (stores, behind) =
            restore::open_stores(stores, &headers, committee, (posted, &point), &last_copies)?;
        if is_new_pair {
            pairing::save(dirs)?;
        }
        last_copies.use_up_marks()?;

        // A round is written only once all that it covers, and the round before, have been synced.
        let synced_rounds = committed_rounds.max(round.0.saturating_sub(1) * ROUND_BYTES);
        let synced_headers = saved.map_or(settled, |point| point.posted).0 * HEADER_BYTES;
        headers.resume_at(shared_headers.start, synced_headers, posted.0 * HEADER_BYTES)?;
        rounds.forced.resume_at(
            shared_forced.start,
            committed_forced.max(open_start),
            forced_end,
        )?;
        rounds.rounds.resume_at(shared_rounds.start, synced_rounds, round.0 * ROUND_BYTES)?;
        let tree = HeaderTree::open(&dirs.data.join("header-tree"))?;
        dirs.both().into_iter().try_for_each(super::sync_with_parent)?;

        // What lies beyond stays there until the wait is over, so that a second start finds it too.
        let committed = CommitPoint { posted, ..point };
        let is_provisional = committed != CommitPoint { ledger, posted, round, forced_end };
        let small_files = Arc::new(SmallFiles::new(dirs.clone()));
        let newest =
            (posted > Height(0)).then(|| HeaderRecord::at(&headers, posted)).transpose()?;
        let end_index = newest.map_or(0, |it| it.header.end_index());
        let repeats = Repeats::open(dirs, small_files.clone(), end_index)?;
        let batches = BatchWriter::new(
            stores,
            headers.clone(),
            small_files.clone(),
            repeats,
            tree,
            rounds.clone(),
        );
        let filler = behind
            .map(|at| Filler::new(batches.writers.clone(), (at, dirs.both()[at].into()), settled));
        batches.commit_later(vec![super::stores::write_of([], &committed)], Vec::new())()?;
        for (at, dir) in dirs.both().into_iter().enumerate() {
            recent::repair_from(dir, batches.reader())?;
            if behind != Some(at) {
                recent::remove(dir, &batches.reader().stores)?;
            }
        }

        let files = [rounds.rounds.clone(), rounds.forced.clone(), headers];
        let _scrubber =
            Scrubber::spawn(files, small_files.clone(), batches.reader().clone(), filler)
                .at(&dirs.data)?;
        let (dirs, unsynced_forced) = (dirs.clone(), Vec::new());
        let disk = Self {
            _scrubber,
            dirs,
            small_files,
            batches,
            rounds,
            open_start,
            unsynced_forced,
            committed,
            is_provisional,
        };
        let state = recovery::state(&disk, committee)?;
        Ok((disk, state))
    }
}

pub(super) fn once_unlocked<T>(open: impl Fn() -> Result<T, DiskError>) -> Result<T, DiskError> {
    for _ in 0..LOCK_ATTEMPTS {
        match open() {
            Err(DiskError::Open(OpenError::Locked(_))) => thread::sleep(LOCK_PAUSE),
            opened => return opened,
        }
    }
    open()
}

/// Each store's lock guards the other files of its directory.
pub(super) fn find_stores(
    dirs: &Directories,
    committee: &Committee,
    min_free_bytes: u64,
) -> Result<[FoundStore; 2], DiskError> {
    let [first, second] = dirs.both().map(|dir| dir.join(STORE));
    let exists = |path: &PathBuf| path.try_exists().at(path);
    // A volume that is not mounted is likelier than a lost one, and members have pruned old batches.
    if !exists(&first)? && !exists(&second)? {
        let advice = "put one back, or create it empty to have members post what they still hold";
        let (first, second) = (first.display(), second.display());
        return Err(DiskError::Damaged(format!("{first} and {second} are missing: {advice}")));
    }
    dirs.create()?;
    let read = |path: PathBuf| FoundStore::keeping_free(&path, committee, min_free_bytes);
    Ok([read(first)?, read(second)?])
}

/// `None` if the store is new, or has lost its safety state.
pub(super) fn commit_point(
    store: &FoundStore,
    ledger: LedgerId,
) -> Result<Option<CommitPoint>, DiskError> {
    let Some(bytes) = store.opening.safety_state().cloned() else { return Ok(None) };
    let point = CommitPoint::from_bytes(bytes).ok();
    let point = point.filter(|point| point.ledger == ledger);
    point.map(Some).ok_or_else(|| DiskError::Misplaced(store.path.clone()))
}

/// Compares the directories from the last round and the last header that both have committed, each
/// of which vouches for all before it. Returns the offsets that it compared of the rounds, the forced
/// transactions and the headers. Each range ends at the first record that neither has intact.
/// Without `shared`, it compares them from the beginning.
fn compare(
    rounds: &Rounds,
    headers: &Mirror,
    shared: Option<CommitPoint>,
) -> Result<[Range<u64>; 3], DiskError> {
    let (round, posted) = shared.map(|it| (it.round, it.posted)).unwrap_or_default();
    let start_of_last = |count: u64, bytes| count.saturating_sub(1).saturating_mul(bytes);
    let compare_from = |file: &Mirror, offset: u64| {
        let ends_sooner = file.only_copy_at(offset.saturating_sub(1))?.is_some();
        let start = if ends_sooner { 0 } else { offset };
        Ok::<_, DiskError>(start..file.find_end(start, 0)?)
    };
    let of_rounds = compare_from(&rounds.rounds, start_of_last(round.0, ROUND_BYTES))?;
    let last = (round > Round(0)).then(|| rounds.record(round)).transpose()?;
    let of_forced = compare_from(&rounds.forced, last.map_or(0, |last| last.forced_end))?;
    Ok([of_rounds, of_forced, compare_from(headers, start_of_last(posted.0, HEADER_BYTES))?])
}

/// The directory that saved `point` gave receipts for the round after it. If the other directory
/// has closed that round without them, the two have diverged, although no two records differ.
fn check_receipts_kept(
    dirs: &Directories,
    rounds: &Rounds,
    point: &CommitPoint,
) -> Result<(), DiskError> {
    if rounds.record(point.round.next())?.forced_end < point.forced_end {
        return Err(DiskError::Diverged(dirs.data.clone(), dirs.mirror.clone()));
    }
    Ok(())
}

/// The last header to keep. Headers are written before their batches, so those beyond both the
/// commit point and the stores are of a post that was interrupted.
fn posted_height(
    headers: &Mirror,
    stores: &[FoundStore; 2],
    settled: Height,
    saved: Option<CommitPoint>,
) -> Result<Height, DiskError> {
    let stored = stores[0].newest().max(stores[1].newest());
    let needed = settled.max(stored).max(saved.map(|point| point.posted).unwrap_or_default());
    let end_of = |height: Height| height.0.saturating_mul(HEADER_BYTES);
    let intact = headers.find_end(end_of(settled), end_of(needed))?;
    for store in stores {
        let (reader, newest) = (store.opening.reader(), store.newest());
        // Each header names the one before, so the newest vouches for the whole store.
        if reader.heights().is_some()
            && reader.header(newest)? != Some(HeaderRecord::at(headers, newest)?.header)
        {
            return Err(DiskError::Misplaced(store.path.clone()));
        }
    }
    Ok(if saved.is_some() { needed } else { Height(intact / HEADER_BYTES) })
}
