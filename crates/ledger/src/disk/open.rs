//! Opening the directory (G13). It first decides where each file ends, and only then cuts any.

use std::{path::Path, sync::Arc};

use larkspur_proof::{Committee, Height, Round, codec::Codec};
use larkspur_store::{Damage, Opening, Options, Outline, ResumesFrom};

use super::{
    At, BatchWriter, CommitPoint, Disk, DiskError, Rounds, STORE, Scrubber,
    batches::{HEADER_BYTES, HeaderRecord},
    header_tree::HeaderTree,
    label::{Kind, Label, LedgerId},
    mirror::Mirror,
    recovery,
    rounds::ROUND_BYTES,
    validity,
};
use crate::{LedgerState, poster::Source as _};

impl Disk {
    /// Opens the directory, and rebuilds the ledger state as it stood at the last sync.
    pub(crate) fn open(
        dir: &Path,
        committee: &Arc<Committee>,
    ) -> Result<(Self, LedgerState), DiskError> {
        let ledger = validity::check(dir, &committee.file().ledger.key)?;
        let store = open_store(dir, committee)?;
        let saved = saved_commit_point(dir, &store, ledger)?;
        let open = |kind| Mirror::open(dir, Label { ledger, kind }).map(Arc::new);
        let headers = open(Kind::Headers)?;
        let rounds = Arc::new(Rounds { rounds: open(Kind::Rounds)?, forced: open(Kind::Forced)? });

        // Every intact round and forced transaction is kept, whatever the commit point says.
        let committed_rounds = saved.map_or(0, |point| point.round.0.saturating_mul(ROUND_BYTES));
        let last_committed = committed_rounds.saturating_sub(ROUND_BYTES);
        let round = Round(rounds.rounds.find_end(last_committed, committed_rounds)? / ROUND_BYTES);
        let last = (round > Round(0)).then(|| rounds.record(round)).transpose()?;
        last.iter().try_for_each(|last| last.round.verify(committee))?;
        let (open_start, settled) =
            last.map(|it| (it.forced_end, it.round.header.settled_height)).unwrap_or_default();
        let committed_forced = saved.map_or(0, |point| point.forced_end);
        let forced_end = rounds.forced.find_end(open_start, committed_forced)?;
        let posted = posted_height(dir, &headers, &store, settled, saved)?;

        let store = store.finish(Some(outline(dir, headers.clone(), posted)))?;

        // A round is written only once all that it covers, and the round before, have been synced.
        let synced_rounds = committed_rounds.max(round.0.saturating_sub(1) * ROUND_BYTES);
        let synced_headers = saved.map_or(settled, |point| point.posted);
        rounds.rounds.resume_at(synced_rounds, round.0 * ROUND_BYTES)?;
        rounds.forced.resume_at(committed_forced.max(open_start), forced_end)?;
        headers.resume_at(synced_headers.0 * HEADER_BYTES, posted.0 * HEADER_BYTES)?;
        let tree = HeaderTree::open(&dir.join("header-tree"))?;
        super::sync_with_parent(dir)?;
        let mut batches = BatchWriter::new(store, headers.clone(), tree);
        let committed = CommitPoint { ledger, posted, round, forced_end };
        batches.commit(Vec::new(), &committed)?;

        let _scrubber =
            Scrubber::spawn([rounds.rounds.clone(), rounds.forced.clone(), headers]).at(dir)?;
        let (dir, unsynced_forced) = (dir.to_owned(), Vec::new());
        let disk = Self { _scrubber, dir, batches, rounds, open_start, unsynced_forced, committed };
        let state = recovery::state(&disk, committee)?;
        Ok((disk, state))
    }
}

/// The store's lock guards the other files.
fn open_store(dir: &Path, committee: &Arc<Committee>) -> Result<Opening, DiskError> {
    let path = dir.join(STORE);
    // A volume that is not mounted is likelier than a lost one, and members have pruned old batches.
    if !path.try_exists().at(&path)? {
        let advice = "put it back, or create it empty to have members post what they still hold";
        return Err(DiskError::Damaged(format!("{} is missing: {advice}", path.display())));
    }
    // A damaged newest batch is repaired in place, as long as its header is intact.
    let options = Options { resumes_from: ResumesFrom::Header, ..Options::default() };
    Ok(Opening::begin(path, committee, options)?)
}

/// `None` if the store is new, or has lost its safety state.
fn saved_commit_point(
    dir: &Path,
    store: &Opening,
    ledger: LedgerId,
) -> Result<Option<CommitPoint>, DiskError> {
    let Some(bytes) = store.safety_state().cloned() else { return Ok(None) };
    let point = CommitPoint::from_bytes(bytes).ok();
    let point = point.filter(|point| point.ledger == ledger);
    point.map(Some).ok_or_else(|| DiskError::Misplaced(dir.join(STORE)))
}

/// With this, the store can do without any of the batches up to `posted` (G17).
fn outline(dir: &Path, headers: Arc<Mirror>, posted: Height) -> Outline {
    let path = dir.to_owned();
    let last_expiry_ms = move |height| match HeaderRecord::at(&headers, height) {
        Ok(record) => Ok(record.last_expiry_ms),
        Err(error) => Err(Damage { path: path.clone(), what: error.to_string() }.into()),
    };
    Outline { newest: posted, last_expiry_ms: Box::new(last_expiry_ms) }
}

/// The last header to keep. Headers are written before their batches, so those beyond both the
/// commit point and the store are of a post that was interrupted.
fn posted_height(
    dir: &Path,
    headers: &Mirror,
    store: &Opening,
    settled: Height,
    saved: Option<CommitPoint>,
) -> Result<Height, DiskError> {
    let reader = store.reader();
    let stored = reader.newest();
    let needed = settled.max(stored).max(saved.map(|point| point.posted).unwrap_or_default());
    let end_of = |height: Height| height.0.saturating_mul(HEADER_BYTES);
    let intact = headers.find_end(end_of(settled), end_of(needed))?;
    // Each header names the one before, so the newest vouches for the whole store.
    if let Some(heights) = reader.heights()
        && (*heights.start() > Height(1)
            || reader.header(stored)? != Some(HeaderRecord::at(headers, stored)?.header))
    {
        return Err(DiskError::Misplaced(dir.join(STORE)));
    }
    Ok(if saved.is_some() { needed } else { Height(intact / HEADER_BYTES) })
}
