//! A write that reached one directory only, after which the ledger went on without that directory
//! (G23). Its records never left (G12), so they contradict nothing.

use std::ptr;

use bytes::Bytes;

use super::{
    CommitPoint, DiskError, Rounds, batches::HEADER_BYTES, mirror::Mirror, rounds::ROUND_BYTES,
};

/// Has reads pass over such records, if there are any. It changes no file.
pub(super) fn disregard(rounds: &Rounds, headers: &Mirror, points: [Option<CommitPoint>; 2]) {
    let [Some(first), Some(second)] = points else { return };
    let (behind, own, other) =
        if first.max(second) == first { (1, second, first) } else { (0, first, second) };
    // A copy that cannot be read is neither believed nor changed (G20).
    for (dir, point) in [(0, first), (1, second)] {
        _ = disregard_torn(&rounds.forced, dir, point.forced_end);
    }
    if own == other {
        // The other directory's first write was interrupted too.
        if let [Ok(Some(a)), Ok(Some(b))] = [0, 1].map(|dir| sole_write(rounds, dir, own))
            && ptr::eq(a.file, b.file)
            && let Some(((offset, _), _)) = a.records.iter().zip(&b.records).find(|(a, b)| a != b)
        {
            (0..2).for_each(|dir| a.file.disregard_from(dir, *offset));
        }
    } else if own.max(other) == other
        && let Ok(Some((file, offset))) = find(rounds, headers, behind, own, other)
    {
        file.disregard_from(behind, offset);
    }
}

/// A torn write can leave intact records after a broken one. They must not be taken to follow what
/// the other directory has in that one's place, which may be of another write.
fn disregard_torn(forced: &Mirror, dir: usize, committed: u64) -> Result<(), DiskError> {
    let (mut offset, mut broken, mut has_more) = (committed, None, false);
    loop {
        let record = forced.read_in(dir, offset)?;
        match &record {
            // A second write means that the commit point is stale, and that the first may have left.
            Some(record) if offset > committed && !record.continues => return Ok(()),
            Some(_) => has_more |= broken.is_some(),
            None => broken = broken.or(Some(offset)),
        }
        // It goes on where a read of both copies would.
        match record.map_or_else(|| forced.read_in(1 - dir, offset), |it| Ok(Some(it)))? {
            Some(record) => offset += record.bytes(),
            None => break,
        }
    }
    broken.filter(|_| has_more).into_iter().for_each(|offset| forced.disregard_from(dir, offset));
    Ok(())
}

struct Write<'a> {
    file: &'a Mirror,
    /// The offset and the payload of each.
    records: Vec<(u64, Bytes)>,
}

/// The write beyond `point` in the directory `dir`, if there is exactly one.
fn sole_write(
    Rounds { rounds, forced, .. }: &Rounds,
    dir: usize,
    point: CommitPoint,
) -> Result<Option<Write<'_>>, DiskError> {
    let rounds_end = point.round.0.saturating_mul(ROUND_BYTES);
    let (file, mut offset) =
        match (rounds.read_in(dir, rounds_end)?, forced.read_in(dir, point.forced_end)?) {
            (Some(_), None) => (rounds, rounds_end),
            (None, Some(_)) => (forced, point.forced_end),
            _ => return Ok(None),
        };
    let mut records = Vec::new();
    while let Some(record) = file.read_in(dir, offset)? {
        // Each write is committed before the next. A second one means that the commit point is
        // stale, and that the first may have left.
        if !records.is_empty() && !record.continues {
            return Ok(None);
        }
        records.push((offset, record.payload.clone()));
        offset += record.bytes();
    }
    Ok(Some(Write { file, records }))
}

/// The first record that never left, in the directory `behind`, whose commit point is `own`.
fn find<'a>(
    rounds: &'a Rounds,
    headers: &Mirror,
    behind: usize,
    own: CommitPoint,
    other: CommitPoint,
) -> Result<Option<(&'a Mirror, u64)>, DiskError> {
    let Some(Write { file, records }) = sole_write(rounds, behind, own)? else { return Ok(None) };
    // The other directory has committed something that never came here. Otherwise it is merely old.
    let last_header = other.posted.0.saturating_sub(1).saturating_mul(HEADER_BYTES);
    let went_on = other.round > own.round
        || other.forced_end > own.forced_end
        || (other.posted > own.posted && headers.read_in(behind, last_header)?.is_none());
    for (offset, payload) in records {
        let is_only_here = match file.read_in(1 - behind, offset)? {
            Some(theirs) => theirs.payload != payload,
            None if ptr::eq(file, &*rounds.rounds) => own.round >= other.round,
            None => offset >= other.forced_end,
        };
        if is_only_here {
            return Ok(went_on.then_some((file, offset)));
        }
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use std::{fs, path::Path, sync::Arc};

    use larkspur_proof::{Height, Round};

    use super::{
        super::{
            Directories,
            label::{Kind, LABEL_BYTES, Label, LedgerId},
        },
        *,
    };

    const LEDGER: LedgerId = LedgerId { bytes: [0; 16] };
    /// Of a record that holds one byte.
    const RECORD_BYTES: usize = 9;

    fn open(dir: &Path, kind: Kind) -> Arc<Mirror> {
        Arc::new(Mirror::open(&Directories::under(dir), Label { ledger: LEDGER, kind }).unwrap())
    }

    /// The file `forced` after these writes.
    fn written(writes: &[&[u8]]) -> Vec<u8> {
        let dir = tempfile::tempdir().unwrap();
        Directories::under(dir.path()).create().unwrap();
        let forced = open(dir.path(), Kind::Forced);
        forced.resume_at(0, 0, 0).unwrap();
        writes.iter().for_each(|write| forced.append(write).unwrap());
        fs::read(dir.path().join("data/forced")).unwrap()
    }

    /// Breaks the records whose bits are set in `broken`.
    fn torn(mut file: Vec<u8>, broken: u8) -> Vec<u8> {
        let records = file[LABEL_BYTES..].chunks_mut(RECORD_BYTES).enumerate();
        records.filter(|(at, _)| broken >> at & 1 == 1).for_each(|(_, record)| record.fill(0));
        file
    }

    /// What a start keeps of two files, each with how many records its directory has committed.
    /// `None` if they have diverged. The order of the directories must not matter.
    fn kept(copies: [(&[u8], usize); 2]) -> Option<Vec<u8>> {
        let [one, other] = [copies, [copies[1], copies[0]]].map(|copies| {
            let dir = tempfile::tempdir().unwrap();
            let dirs = Directories::under(dir.path());
            dirs.create().unwrap();
            for (dir, (file, _)) in dirs.both().into_iter().zip(copies) {
                fs::write(dir.join("forced"), file).unwrap();
            }
            let points = copies.map(|(_, committed)| {
                let forced_end = (committed * RECORD_BYTES) as u64;
                Some(CommitPoint { ledger: LEDGER, posted: Height(0), round: Round(0), forced_end })
            });
            let [headers, forced, rounds] = Kind::ALL.map(|kind| open(dir.path(), kind));
            disregard(&Rounds::new(rounds, forced.clone()), &headers, points);
            let offsets = (0..forced.find_end(0, 0).ok()?).step_by(RECORD_BYTES);
            Some(Vec::from_iter(offsets.map(|offset| forced.read(offset).unwrap()[0])))
        });
        assert_eq!(one, other);
        one
    }

    /// The senders try again, in any order.
    const RETRIES: [&[&[u8]]; 6] =
        [&[&[1]], &[&[2]], &[&[3], &[1]], &[&[1], &[3]], &[&[1, 2]], &[&[1], &[2, 3, 4]]];

    #[test]
    fn however_a_write_was_torn_it_adds_nothing_to_a_directory_that_went_on_without_it() {
        let interrupted = written(&[&[1, 2, 3]]);
        for writes in RETRIES {
            let (current, slots) = (written(writes), writes.concat());
            for torn in (0..8).map(|broken| torn(interrupted.clone(), broken)) {
                assert_eq!(kept([(&torn, 0), (&current, slots.len())]).as_ref(), Some(&slots));
            }
        }
    }

    #[test]
    fn of_two_torn_writes_it_keeps_only_the_start_of_one() {
        let first = written(&[&[1, 2, 3]]);
        for slots in [[1, 2, 3], [2, 1, 3], [1, 3, 2], [3, 2, 1]] {
            let second = written(&[&slots]);
            for broken in 0..64 {
                let [a, b] = [torn(first.clone(), broken & 7), torn(second.clone(), broken >> 3)];
                let kept = kept([(&a, 0), (&b, 0)]).unwrap();
                assert!([1, 2, 3].starts_with(&kept) || slots.starts_with(&kept), "{kept:?}");
            }
        }
    }

    /// The other directory has caught up, and so has synced at other times.
    #[test]
    fn damage_and_a_stale_commit_point_in_one_directory_lose_nothing() {
        let (own, other) = (written(&[&[1, 2], &[3, 4]]), written(&[&[1], &[2, 3, 4]]));
        for (broken, committed) in (0..16).flat_map(|it| [0, 2, 4].map(|point| (it, point))) {
            let damaged = torn(own.clone(), broken);
            assert_eq!(kept([(&damaged, committed), (&other, 4)]), Some(vec![1, 2, 3, 4]));
        }
    }

    #[test]
    fn two_writes_beyond_a_commit_point_can_diverge() {
        assert_eq!(kept([(&written(&[&[1, 2], &[3]]), 0), (&written(&[&[1, 3]]), 2)]), None);
    }
}
