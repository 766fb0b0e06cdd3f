//! A power loss in the middle of a commit, which writes three files at once.

use std::{fs, ops::Range, path::PathBuf};

use proptest::{collection::vec, prelude::*, sample::Index};

use crate::{model::*, support::*};

const HEADER_BYTES: usize = 68;
const SLOT_BYTES: usize = 20 << 10;

/// Found from the layout in `docs/spec/storage.md`.
struct LastFrame {
    path: PathBuf,
    headers: [Range<usize>; 2],
    blobs: Range<usize>,
    tables: [Range<usize>; 2],
}

impl LastFrame {
    fn of(disk: &Disk) -> Self {
        let path = disk.newest_log();
        let bytes = fs::read(&path).unwrap();
        let starts: [usize; 2] = *frame_headers(&bytes).last_chunk().unwrap();
        let headers = starts.map(|at| at..at + HEADER_BYTES);
        let field =
            |at| u32::from_be_bytes(*bytes[starts[0] + at..].first_chunk().unwrap()) as usize;
        let blobs = headers[0].end..headers[0].end + field(48);
        let tables = [blobs.end, headers[1].end].map(|at| at..at + field(56));
        Self { path, headers, blobs, tables }
    }

    fn at(&self, index: Index) -> usize {
        let whole = self.headers[0].start..self.tables[1].end;
        whole.start + index.index(whole.len())
    }
}

/// Which sectors of the last write reached one safety file. `None` stands for all.
type Reached = Option<u64>;

fn reached() -> impl Strategy<Value = [Reached; 2]> {
    let one = || prop_oneof![3 => Just(None), 1 => Just(Some(0)), 2 => any::<u64>().prop_map(Some)];
    (one(), one()).prop_map(Into::into)
}

/// Takes the safety files back to the middle of the last commit. Says whether every sector of that
/// write reached at least one of them.
fn interrupt_safety_write(played: &Played, reached: [Reached; 2]) -> bool {
    let (old, new) = (&played.safety_before, fs::read(played.disk.file("safety.0")).unwrap());
    // The write went to the slot with the lower sequence number.
    let slot = if old[..8] < old[SLOT_BYTES..][..8] { 0 } else { SLOT_BYTES };
    for (name, reached) in ["safety.0", "safety.1"].into_iter().zip(reached) {
        let mut bytes = old.clone();
        for sector in (0..SLOT_BYTES / 512).filter(|it| reached.unwrap_or(u64::MAX) >> it & 1 == 1)
        {
            let at = slot + sector * 512;
            bytes[at..at + 512].copy_from_slice(&new[at..at + 512]);
        }
        fs::write(played.disk.file(name), bytes).unwrap();
    }
    let needed = (1 << (62 + played.after.safety_state.as_ref().unwrap().len()).div_ceil(476)) - 1;
    reached.iter().fold(0, |all, it| all | it.unwrap_or(u64::MAX)) & needed == needed
}

/// Interrupts the last commit, and checks that exactly what was written whole comes back, for good.
/// The safety state is never lost, and the records are never newer than it.
fn crash(played: &Played, reached: [Reached; 2], tear: impl FnOnce(&LastFrame, &mut Vec<u8>)) {
    let Played { disk, before, after, .. } = played;
    let frame = LastFrame::of(disk);
    let whole = fs::read(&frame.path).unwrap();
    edit(&frame.path, |bytes| tear(&frame, bytes));
    let torn = fs::read(&frame.path).unwrap();
    let intact = |range: &Range<usize>| torn.get(range.clone()) == whole.get(range.clone());
    let has_frame =
        frame.headers.iter().any(intact) && intact(&frame.blobs) && frame.tables.iter().any(intact);
    fs::write(disk.file("log.end"), &played.end_note_before).unwrap();
    let has_state = interrupt_safety_write(played, reached);

    let mut model = if has_frame && has_state { after } else { before }.clone();
    model.safety_state = if has_state { after } else { before }.safety_state.clone();
    for _ in 0..2 {
        let store = disk.open();
        assert_eq!(store.recovered.safety_state, model.safety_state);
        assert!(model.matches(&store).unwrap());
        assert_eq!(damage_found(&store), 0);
    }
    model.commit(&mut disk.open(), &[Step::Body(0), Step::Batch, Step::Certificate], 10);
    assert!(model.matches(&disk.open()).unwrap());
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(96))]

    #[test]
    fn a_last_frame_cut_short_loses_only_itself(history in history(), reached in reached(), at: Index) {
        crash(&play(&history), reached, |frame, bytes| bytes.truncate(frame.at(at)));
    }

    #[test]
    fn a_last_frame_with_holes_loses_only_itself(
        history in history(),
        reached in reached(),
        holes in vec(any::<(Index, Index)>(), 0..4),
    ) {
        crash(&play(&history), reached, |frame, bytes| {
            let holes = holes.into_iter().map(|(from, to)| (frame.at(from), frame.at(to)));
            holes.for_each(|(a, b)| bytes[a.min(b)..=a.max(b)].fill(0));
        });
    }

    #[test]
    fn a_flipped_bit_in_the_last_frame_loses_no_safety_state(
        history in history(),
        at: Index,
        bit in 0..8_u8,
    ) {
        crash(&play(&history), [None; 2], |frame, bytes| bytes[frame.at(at)] ^= 1_u8 << bit);
    }
}

#[test]
fn a_whole_frame_whose_safety_state_was_not_saved_is_dropped() {
    crash(&two_commits(), [Some(0); 2], |_, _| {});
}

#[test]
fn every_byte_of_a_frame_header_can_be_hit_without_loss() {
    for at in 0..HEADER_BYTES {
        let Played { disk, after, .. } = two_commits();
        let frame = LastFrame::of(&disk);
        edit(&frame.path, |bytes| bytes[frame.headers[0].start + at] ^= 0x10);
        let store = disk.open();
        assert_eq!(store.recovered.safety_state, after.safety_state);
        assert!(after.matches(&store).unwrap());
    }
}

#[test]
fn a_crash_while_a_start_writes_its_preamble_loses_nothing() {
    for torn in [0..4096, 0..512, 100..4096] {
        let played = two_commits();
        let disk = &played.disk;
        edit(&disk.newest_log(), |bytes| bytes[LastFrame::of(disk).blobs.start] ^= 1);
        fs::write(disk.file("log.end"), &played.end_note_before).unwrap();
        drop(disk.open());
        // As it was before the preamble's sync returned: torn, and with no spare file yet.
        let mut files = disk.files(".log");
        fs::remove_file(files.pop().unwrap()).unwrap();
        edit(&files.pop().unwrap(), |bytes| bytes[torn].fill(0));

        let store = disk.open();
        assert_eq!(store.recovered.safety_state, played.after.safety_state);
        assert!(played.before.matches(&store).unwrap());
    }
}
