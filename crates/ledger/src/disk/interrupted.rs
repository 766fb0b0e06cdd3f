//! A write that reached one directory only, after which the ledger went on without that directory
//! (G23). Its record never left (G12), so it contradicts nothing.

use super::{
    CommitPoint, DiskError, Rounds,
    batches::HEADER_BYTES,
    mirror::{FRAME_BYTES, Mirror},
    rounds::ROUND_BYTES,
};

/// Has reads pass over such a record, if there is one. It changes no file.
pub(super) fn disregard(rounds: &Rounds, headers: &Mirror, points: [Option<CommitPoint>; 2]) {
    let [Some(first), Some(second)] = points else { return };
    let (behind, own, other) =
        if first.max(second) == first { (1, second, first) } else { (0, first, second) };
    // A copy that cannot be read is neither believed nor changed (G20).
    if own.max(other) == other
        && let Ok(Some((file, offset))) = find(rounds, headers, behind, own, other)
    {
        file.disregard_from(behind, offset);
    }
}

/// The file and offset of the record, in the directory `behind`, whose commit point is `own`.
fn find<'a>(
    Rounds { rounds, forced, .. }: &'a Rounds,
    headers: &Mirror,
    behind: usize,
    own: CommitPoint,
    other: CommitPoint,
) -> Result<Option<(&'a Mirror, u64)>, DiskError> {
    let [own_rounds, other_rounds] = [own, other].map(|it| it.round.0.saturating_mul(ROUND_BYTES));
    let (file, offset, other_end, record) =
        match (rounds.read_in(behind, own_rounds)?, forced.read_in(behind, own.forced_end)?) {
            (Some(record), None) => (rounds, own_rounds, other_rounds, record),
            (None, Some(record)) => (forced, own.forced_end, other.forced_end, record),
            _ => return Ok(None),
        };
    // Each record is committed before the next is written. A second one means that the commit point
    // is stale, and that the first may have left.
    if file.read_in(behind, offset + FRAME_BYTES + record.len() as u64)?.is_some() {
        return Ok(None);
    }
    let is_only_here = match file.read_in(1 - behind, offset)? {
        Some(theirs) => theirs != record,
        None => offset >= other_end,
    };
    // The other directory has committed something that never came here. Otherwise it is merely old.
    let last_header = other.posted.0.saturating_sub(1).saturating_mul(HEADER_BYTES);
    let went_on = other.round > own.round
        || other.forced_end > own.forced_end
        || (other.posted > own.posted && headers.read_in(behind, last_header)?.is_none());
    Ok((is_only_here && went_on).then_some((file, offset)))
}
