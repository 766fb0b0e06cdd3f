//! Restoring (G29) a backup that was copied while the ledger ran. Its files end at different times,
//! but each only grows, so each is true as far as it goes.

use std::{fs, sync::Arc};

use larkspur_proof::{Committees, Height, Round};

use super::{
    CommitPoint, Directories, DiskError, Rounds,
    batches::{HEADER_BYTES, HeaderRecord},
    closing_proofs,
    label::{Kind, LABEL_BYTES, Label},
    mirror::Mirror,
    open::{commit_point, find_stores},
    restore::FoundStore,
    rounds::ROUND_BYTES,
    target,
    unplaced::{self, Committed},
    validity,
};

/// So many headers are written with one sync.
const HEADERS_IN_A_WRITE: usize = 1_024;

/// Makes the files end together: it adds the headers of the stores' last batches, and goes back to the
/// last round that has all that it covers. Archives have the rounds up to `archived`, and may have
/// given more closing proofs to `known` than the backup has.
pub(crate) fn mend_backup(
    dirs: &Directories,
    known: &Committees,
    archived: Round,
) -> Result<(), DiskError> {
    let committee = known.pinned();
    let key = committee.file().ledger.key().ok_or(DiskError::NotTheLedger)?;
    let ledger = validity::check(dirs, key)?;
    let stores = find_stores(dirs, committee, 0)?;
    let points = [commit_point(&stores[0], ledger)?, commit_point(&stores[1], ledger)?];
    let open = |kind| Mirror::open(dirs, Label { ledger, kind }).map(Arc::new);
    let (headers, rounds) =
        (open(Kind::Headers)?, Rounds::new(open(Kind::Rounds)?, open(Kind::Forced)?));
    closing_proofs::save(dirs, known)?;
    let length = |kind: Kind| {
        let lengths =
            dirs.both().map(|dir| fs::metadata(dir.join(kind.name())).map_or(0, |it| it.len()));
        lengths[0].max(lengths[1]).saturating_sub(LABEL_BYTES as u64)
    };

    let listed = Height(length(Kind::Headers) / HEADER_BYTES);
    let posted = listed.max(stores[0].newest()).max(stores[1].newest());
    let newest_round = Round(length(Kind::Rounds) / ROUND_BYTES);
    let mut point = CommitPoint { ledger, posted, round: Round(0), forced_end: 0 };
    let mut settled = Height(0);
    for round in (1..=newest_round.0).rev().map(Round) {
        if let Ok(record) = rounds.record(round)
            && record.round.header.settled_height <= posted
            && record.forced_end <= length(Kind::Forced)
        {
            (point.round, point.forced_end) = (round, record.forced_end);
            settled = record.round.header.settled_height;
            break;
        }
    }
    let saved = points.into_iter().flatten().reduce(CommitPoint::max);
    // `forced` may have been copied rounds later. Only a commit point says that a slot is in the open round.
    let (open_start, intact) = (point.forced_end, rounds.forced.find_end(point.forced_end, 0)?);
    if let Some(saved) = saved.filter(|it| it.round == point.round && archived <= point.round) {
        point.forced_end = saved.forced_end.clamp(open_start, intact);
    }
    let is_torn = listed < posted
        || point.round < newest_round
        || point.forced_end < intact
        || saved.is_some_and(|it| it.max(point) != point);
    if !is_torn && (archived <= point.round || point.forced_end == length(Kind::Forced)) {
        return Ok(());
    }

    tracing::warn!(round = %point.round, "going back to the backup's last whole round");
    if !dirs.both().iter().all(|dir| dir.join(target::FILE_NAME).exists()) {
        target::write(dirs, &Default::default())?;
    }
    let committed = saved.map(Committed::of).unwrap_or_default();
    if point.forced_end < intact || point.round < newest_round || Committed::of(point) < committed {
        let cut = (point.round, newest_round);
        unplaced::save(dirs, &rounds, cut, (open_start, intact), committed)?;
    }
    let ends = [point.round.0 * ROUND_BYTES, point.forced_end, listed.0 * HEADER_BYTES];
    for (file, end) in [&rounds.rounds, &rounds.forced, &headers].into_iter().zip(ends) {
        file.resume_at(end, end, end)?;
    }
    add_headers(&headers, &stores, listed, posted)?;
    point.posted = settled.max(stores[0].newest()).max(stores[1].newest());
    stores.into_iter().try_for_each(|store| {
        let newest = store.newest();
        store.open((&headers, committee), newest, &point).map(drop)
    })
}

fn add_headers(
    headers: &Mirror,
    stores: &[FoundStore; 2],
    after: Height,
    last: Height,
) -> Result<(), DiskError> {
    let record = |height| {
        let batch = stores.iter().find_map(|it| it.opening.reader().batch(Height(height)).ok()?);
        let what = || {
            format!(
                "the backup lacks batch {height} and its header: restore into empty directories"
            )
        };
        batch.map(|it| HeaderRecord::of(&it)).ok_or_else(|| DiskError::Damaged(what()))
    };
    (after.0 + 1..=last.0).step_by(HEADERS_IN_A_WRITE).try_for_each(|first| {
        let records = (first..=last.0).take(HEADERS_IN_A_WRITE).map(record);
        headers.append(&records.collect::<Result<Vec<_>, _>>()?)
    })
}
