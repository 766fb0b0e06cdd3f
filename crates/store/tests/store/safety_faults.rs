//! Safety states of every size, under power losses, lost writes and damage, in every mix.

use std::{fs, ops::Range};

use bytes::Bytes;
use larkspur_chain::{Record, Write};
use proptest::{prelude::*, sample::Index};

use crate::support::*;

const FILES: [&str; 2] = ["safety.0", "safety.1"];
const SECTOR_BYTES: usize = 512;
const SAVES: usize = 6;

/// States that were saved one after another, and a safety file as it was after each.
struct Saves {
    disk: Disk,
    states: Vec<Bytes>,
    files: Vec<Vec<u8>>,
}

impl Saves {
    fn of(sizes: [usize; SAVES]) -> Self {
        let disk = Disk::new();
        let safety = disk.open().writer.safety();
        let states: Vec<Bytes> = (1..).zip(sizes).map(|(n, size)| vec![n; size].into()).collect();
        let save = |state: &Bytes| {
            safety.save(0, state.clone()).unwrap();
            fs::read(disk.file(FILES[0])).unwrap()
        };
        Self { files: states.iter().map(save).collect(), states, disk }
    }

    /// The bytes that save number `save` overwrote.
    fn written_by(&self, save: usize) -> Range<usize> {
        let differs = |at: &usize| self.files[save][*at] != self.files[save - 1][*at];
        let mut changed = (0..self.files[save].len()).filter(differs).map(|it| it / SECTOR_BYTES);
        let first = changed.next().unwrap();
        first * SECTOR_BYTES..(changed.next_back().unwrap() + 1) * SECTOR_BYTES
    }

    /// A file that had taken the saves up to `save`, and then these sectors of the last one.
    fn torn(&self, save: usize, reached: u64) -> Vec<u8> {
        let mut file = self.files[save].clone();
        let sectors = self.written_by(SAVES - 1).step_by(SECTOR_BYTES).enumerate();
        for (_, at) in sectors.filter(|(sector, _)| reached >> sector & 1 == 1) {
            file[at..][..SECTOR_BYTES]
                .copy_from_slice(&self.files[SAVES - 1][at..][..SECTOR_BYTES]);
        }
        file
    }

    /// The number of the save that a start finds in these files.
    fn recover(&self, files: [Vec<u8>; 2]) -> Option<usize> {
        FILES
            .iter()
            .zip(files)
            .for_each(|(it, bytes)| fs::write(self.disk.file(it), bytes).unwrap());
        let state = self.disk.open().recovered.safety_state?;
        Some(self.states.iter().position(|it| *it == state).unwrap())
    }
}

fn sizes() -> impl Strategy<Value = [usize; SAVES]> {
    prop::array::uniform(prop_oneof![1..400_usize, 3_000..9_000_usize, Just(16 << 10)])
}

/// Which sectors of the interrupted write reached a file: none, all, whole blocks, or any.
fn reached() -> impl Strategy<Value = u64> {
    prop_oneof![Just(0), Just(u64::MAX), Just(0xff), Just(!0xff), any::<u64>()]
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    Flip(Index),
    ZeroBlock(Index),
    Empty,
    /// The file missed this many writes.
    Stale(usize),
}

fn fault() -> impl Strategy<Value = Fault> {
    use Fault::*;
    let at = any::<Index>;
    prop_oneof![
        at().prop_map(Flip),
        at().prop_map(ZeroBlock),
        Just(Empty),
        (1..4_usize).prop_map(Stale)
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(128))]

    #[test]
    fn a_power_loss_never_costs_the_state(sizes in sizes(), a in reached(), b in reached()) {
        let saves = Saves::of(sizes);
        let found = saves.recover([a, b].map(|reached| saves.torn(SAVES - 2, reached)));
        assert!(found >= Some(SAVES - 2), "{found:?}");
    }

    /// It is known to be lost only if the fault hides how far the interrupted write had got.
    #[test]
    fn a_power_loss_and_one_fault_never_bring_back_an_older_state(
        sizes in sizes(),
        reached in [reached(), reached()],
        fault in fault(),
        struck in 0..2_usize,
        in_last_write: bool,
    ) {
        let saves = Saves::of(sizes);
        let mut files = reached.map(|reached| saves.torn(SAVES - 2, reached));
        let aim = saves.written_by(if in_last_write { SAVES - 1 } else { SAVES - 2 });
        let at = |index: Index| aim.start + index.index(aim.len());
        match fault {
            Fault::Flip(index) => files[struck][at(index)] ^= 1,
            Fault::ZeroBlock(index) => files[struck][at(index) / 4096 * 4096..][..4096].fill(0),
            Fault::Empty => files[struck].clear(),
            Fault::Stale(missed) => files[struck] = saves.torn(SAVES - 2 - missed, reached[struck]),
        }
        let is_hidden = in_last_write
            && reached[struck] != 0
            && matches!(fault, Fault::Flip(_) | Fault::ZeroBlock(_));
        let found = saves.recover(files);
        assert!(found >= Some(SAVES - 2) || (found.is_none() && is_hidden), "{found:?}");
    }

    #[test]
    fn a_stale_file_and_a_bad_bit_in_the_other_never_bring_back_an_older_state(
        sizes in sizes(),
        missed in 1..5_usize,
        at: Index,
        stale in 0..2_usize,
    ) {
        let saves = Saves::of(sizes);
        let mut files = [0, 1].map(|_| saves.files[SAVES - 1].clone());
        files[stale] = saves.files[SAVES - 1 - missed].clone();
        files[1 - stale][saves.written_by(SAVES - 1).start + at.index(sizes[SAVES - 1])] ^= 1;
        let found = saves.recover(files);
        assert!(found.is_none_or(|it| it == SAVES - 1), "{found:?}");
    }
}

#[test]
fn a_file_that_is_known_to_be_stale_does_not_vouch_for_an_older_state() {
    let saves = Saves::of([100; SAVES]);
    let mut damaged = saves.files[SAVES - 1].clone();
    damaged[saves.written_by(SAVES - 1)].fill(0);
    assert_eq!(saves.recover([saves.files[SAVES - 4].clone(), damaged]), None);
}

#[test]
fn an_unchanged_state_is_not_written_again_until_the_log_begins_a_file() {
    let disk = Disk::new();
    let mut store = disk.open();
    let mut commit = |at: usize| {
        let records = vec![Record::Body(body(&CHAIN[at]).0)];
        let write = Write { records, safety_state: "same".into() };
        store.writer.commit_version(at as u64, &write).unwrap();
        fs::read(disk.file(FILES[0])).unwrap()
    };
    let first = commit(0);
    assert!(commit(1) == first);
    assert!((2..10).map(commit).last().unwrap() != first);
    drop(store);
    let recovered = disk.open().recovered;
    assert_eq!((recovered.safety_state.unwrap(), recovered.bodies.len()), ("same".into(), 10));
}
