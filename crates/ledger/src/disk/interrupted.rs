//! A write that reached one directory only, after which the ledger went on without that directory
//! (G23). Its record never left (G12), so it contradicts nothing.

use std::ptr;

use bytes::Bytes;

use super::{
    CommitPoint, DiskError, Rounds,
    batches::HEADER_BYTES,
    mirror::{FRAME_BYTES, Mirror},
    rounds::ROUND_BYTES,
};

/// Has reads pass over such records, if there are any. It changes no file.
pub(super) fn disregard(rounds: &Rounds, headers: &Mirror, points: [Option<CommitPoint>; 2]) {
    let [Some(first), Some(second)] = points else { return };
    let (behind, own, other) =
        if first.max(second) == first { (1, second, first) } else { (0, first, second) };
    // A copy that cannot be read is neither believed nor changed (G20).
    if own == other {
        // The other directory's first write was interrupted too.
        if let [Ok(Some(a)), Ok(Some(b))] = [0, 1].map(|dir| sole_record(rounds, dir, own))
            && ptr::eq(a.file, b.file)
            && a.payload != b.payload
        {
            (0..2).for_each(|dir| a.file.disregard_from(dir, a.offset));
        }
    } else if own.max(other) == other
        && let Ok(Some(record)) = find(rounds, headers, behind, own, other)
    {
        record.file.disregard_from(behind, record.offset);
    }
}

struct Record<'a> {
    file: &'a Mirror,
    offset: u64,
    payload: Bytes,
}

/// The record beyond `point` in the directory `dir`, if there is exactly one.
fn sole_record(
    Rounds { rounds, forced, .. }: &Rounds,
    dir: usize,
    point: CommitPoint,
) -> Result<Option<Record<'_>>, DiskError> {
    let rounds_end = point.round.0.saturating_mul(ROUND_BYTES);
    let (file, offset, payload) =
        match (rounds.read_in(dir, rounds_end)?, forced.read_in(dir, point.forced_end)?) {
            (Some(payload), None) => (rounds, rounds_end, payload),
            (None, Some(payload)) => (forced, point.forced_end, payload),
            _ => return Ok(None),
        };
    // Each record is committed before the next is written. A second one means that the commit point
    // is stale, and that the first may have left.
    let second = file.read_in(dir, offset + FRAME_BYTES + payload.len() as u64)?;
    Ok(second.is_none().then_some(Record { file, offset, payload }))
}

/// The record that never left, in the directory `behind`, whose commit point is `own`.
fn find<'a>(
    rounds: &'a Rounds,
    headers: &Mirror,
    behind: usize,
    own: CommitPoint,
    other: CommitPoint,
) -> Result<Option<Record<'a>>, DiskError> {
    let Some(record) = sole_record(rounds, behind, own)? else { return Ok(None) };
    let is_only_here = match record.file.read_in(1 - behind, record.offset)? {
        Some(theirs) => theirs != record.payload,
        None if ptr::eq(record.file, &*rounds.rounds) => own.round >= other.round,
        None => own.forced_end >= other.forced_end,
    };
    // The other directory has committed something that never came here. Otherwise it is merely old.
    let last_header = other.posted.0.saturating_sub(1).saturating_mul(HEADER_BYTES);
    let went_on = other.round > own.round
        || other.forced_end > own.forced_end
        || (other.posted > own.posted && headers.read_in(behind, last_header)?.is_none());
    Ok((is_only_here && went_on).then_some(record))
}
