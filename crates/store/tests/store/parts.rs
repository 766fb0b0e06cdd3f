//! Batches with bare parts, and payloads that come later (W26, W27).

use std::{fs, sync::LazyLock, time::Duration};

use bytes::Bytes;
use larkspur_chain::{BareEntries, Body, IdIndex, PartialBatch, Record, Source};
use larkspur_proof::{Batch, Digest, Entries, Height, codec::Codec, fixtures::in_bundles};
use larkspur_store::{Error, OpenError, Options, ResumesFrom, Store, Trees};
use proptest::{collection::vec, prelude::*, sample::Index};

use crate::{
    damage::{harm, inflict},
    support::*,
};

/// Which of a batch's three parts are whole, as a bit for each.
type Mask = u8;
const ALL: Mask = 0b111;

/// Twenty-four batches of three parts, a second apart. Every third has two forced slots before those.
static PARTED: LazyLock<Vec<Batch>> = LazyLock::new(|| {
    let mut log = FIXTURE.log();
    let batch = |height: u64| {
        let forced = 2 * u64::from(height.is_multiple_of(3));
        let expiring = |slot| transaction(height * 100 + slot, height * 1000 + slot * 400);
        let voids = Vec::from_iter((forced > 0).then_some(1));
        let entries = Entries::new((0..forced + 5).map(expiring).collect(), voids);
        let entries = in_bundles(entries, &["101", "1", "0110"]);
        log.append_with(height * 1000, entries, |header| header.forced = forced as u32)
    };
    (1..=24).map(batch).collect()
});

fn partial(batch: &Batch, mask: Mask) -> PartialBatch {
    let mut partial = PartialBatch::whole(batch);
    partial.retain(|number| mask >> number & 1 == 1);
    partial
}

fn member_options() -> Options {
    Options { resumes_from: ResumesFrom::PartialBatch, ..options() }
}

fn open_with(disk: &Disk, mirror: Option<&Disk>, options: Options) -> Store {
    let (mirror, committee) = (mirror.map(Disk::path), FIXTURE.committee.clone());
    Store::open_with_mirror(disk.path(), mirror, committee, options).unwrap()
}

fn open(disk: &Disk) -> Store {
    open_with(disk, None, member_options())
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Append(Mask),
    /// Gives one of the batches more parts.
    Fill(Index, Mask),
    Reopen,
}

fn steps() -> impl Strategy<Value = Vec<Step>> {
    let step = prop_oneof![
        4 => (0..=ALL).prop_map(Step::Append),
        4 => (any::<Index>(), 0..=ALL).prop_map(|(at, mask)| Step::Fill(at, mask)),
        1 => Just(Step::Reopen),
    ];
    vec(step, 1..PARTED.len() - 2)
}

/// What a store should have of each batch.
#[derive(Clone, Debug, Default)]
struct Model(Vec<Mask>);

impl Model {
    fn append(&mut self, store: &mut Store, mask: Mask) {
        let batch = &PARTED[self.0.len()];
        let entries = BareEntries::of(&batch.entries);
        assert_eq!(store.ids.claim_all(batch.header().first_index, &entries), Ok(true));
        let records = vec![Record::partial(&partial(batch, mask)), certificate(batch)];
        store.writer.commit(&write(records)).unwrap();
        self.0.push(mask);
    }

    fn fill(&mut self, store: &mut Store, at: usize, mask: Mask) {
        store.writer.commit(&write(vec![Record::Parts(partial(&PARTED[at], mask))])).unwrap();
        self.0[at] |= mask;
    }

    /// Plays `steps` after a first batch that is all bare.
    fn play(steps: &[Step], open: impl Fn() -> Store) -> (Self, Store) {
        let (mut model, mut store) = (Self::default(), open());
        model.append(&mut store, 0);
        for &step in steps {
            match step {
                Step::Append(mask) => model.append(&mut store, mask),
                Step::Fill(at, mask) => model.fill(&mut store, at.index(model.0.len()), mask),
                Step::Reopen => {
                    drop(store);
                    store = open();
                }
            }
        }
        (model, store)
    }

    /// Sixteen batches, with each mask twice. The first eight get their first part after all of those.
    fn usual(open: impl Fn() -> Store) -> (Self, Store) {
        let appends = Vec::from_iter((1..16).map(|at| Step::Append(at % 8)));
        let (mut model, mut store) = Self::play(&appends, open);
        (0..8).for_each(|at| model.fill(&mut store, at, 1));
        (model, store)
    }

    /// The store has exactly this from its oldest batch on, and has found no damage.
    fn assert_in(&self, store: &Store) {
        let heights = store.reader.heights().unwrap();
        assert_eq!(heights.end().0 as usize, self.0.len());
        for at in heights.start().0 as usize - 1..self.0.len() {
            assert_eq!(read(store, at).unwrap(), self.0[at], "batch {at} of {self:?}");
            for (id, index) in ids_of(&PARTED[at]) {
                assert_eq!(store.ids.get(id).unwrap(), Some(index));
            }
        }
        assert_eq!(store.writer.repairer().missing_batches(), 0);
    }
}

/// Reads a batch in every way, and says which parts are here. Each answer must be right.
fn read(store: &Store, at: usize) -> Result<Mask, Error> {
    let (reader, batch) = (&store.reader, &PARTED[at]);
    let height = batch.header().height;
    assert_eq!(reader.bare_bytes(height)?.unwrap(), PartialBatch::bare(batch).to_bytes());
    let mask = reader.whole_part_numbers(height)?.unwrap().iter().map(|it| 1 << it).sum();
    let expected = partial(batch, mask);
    assert_eq!(reader.whole_parts(height)?.unwrap(), Vec::from_iter(expected.whole_parts()));
    assert_eq!(reader.partial_batch(height)?.unwrap(), expected);
    match (reader.batch(height), reader.batch_bytes(height)) {
        (Err(Error::HeldElsewhere(a)), Err(Error::HeldElsewhere(b))) => {
            assert!(mask != ALL && [a, b] == [height; 2]);
        }
        (whole, bytes) => {
            assert_eq!((mask, whole?.as_ref()), (ALL, Some(batch)));
            assert_eq!(bytes?.unwrap(), batch.to_bytes());
        }
    }
    Ok(mask)
}

/// The bytes of the transaction that is a batch's second part.
fn second_part(at: usize) -> &'static [u8] {
    let batch = &PARTED[at];
    let bytes = batch.entries.slot(batch.header().forced + 2).unwrap().bytes();
    &bytes[..bytes.len() - 64]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn a_store_gives_back_exactly_the_parts_that_it_was_given(steps in steps()) {
        let disk = Disk::new();
        let (model, store) = Model::play(&steps, || open(&disk));
        model.assert_in(&store);
        drop(store);
        let store = open(&disk);
        model.assert_in(&store);
        assert_eq!(store.recovered.certified.as_ref().map(|it| it.whole().is_some()), model.0.last().map(|&it| it == ALL));
        assert_eq!(damage_found(&store), 0);
    }

    #[test]
    fn a_crash_loses_only_the_last_write_and_is_no_damage(
        steps in steps(),
        (mask, fill, cut) in (1..=ALL, any::<Option<Index>>(), any::<Index>()),
    ) {
        let disk = Disk::new();
        let (before, mut store) = Model::play(&steps, || open(&disk));
        let (mut after, end_note) = (before.clone(), fs::read(disk.file("log.end")).unwrap());
        match fill {
            Some(at) => after.fill(&mut store, at.index(after.0.len()), mask),
            None => after.append(&mut store, mask),
        }
        drop(store);
        after.assert_in(&open(&disk.copy()));

        fs::write(disk.file("log.end"), end_note).unwrap();
        edit(&disk.newest_log(), |bytes| {
            let [start, again] = *frame_headers(bytes).last_chunk().unwrap();
            bytes.truncate(start + cut.index(again - start));
        });
        // A cut in the padding before the second header leaves the frame whole.
        let store = open(&disk);
        let newest = store.reader.heights().unwrap().end().0 as usize;
        let found = Model((0..newest).map(|at| read(&store, at).unwrap()).collect());
        prop_assert!(found.0 == before.0 || found.0 == after.0);
        found.assert_in(&store);
        assert_eq!(damage_found(&store), 0);
    }

    #[test]
    fn any_damage_is_reported_or_harmless_and_whole_batches_repair_it(
        steps in steps(),
        harms in vec((harm(), any::<Index>(), any::<Index>()), 1..4),
    ) {
        let disk = Disk::new();
        let (model, _) = Model::play(&steps, || open(&disk));
        harms.into_iter().for_each(|harm| drop(inflict(&disk, harm)));
        let store = open(&disk);
        let newest = store.reader.heights().map_or(0, |it| it.end().0 as usize);
        let found = Vec::from_iter((0..newest).map(|at| match read(&store, at) {
            Err(Error::Damaged(_)) => None,
            mask => Some(mask.unwrap()),
        }));
        let is_same = found == Vec::from_iter(model.0.iter().copied().map(Some));
        prop_assert!(is_same || damage_found(&store) > 0);

        wait_until(|| {
            repair(&store, &PARTED);
            (0..newest).all(|at| read(&store, at).is_ok()) && store.ids.is_complete()
        });
        if newest > 0 {
            Model((0..newest).map(|at| read(&store, at).unwrap()).collect()).assert_in(&store);
        }
    }

    #[test]
    fn either_directory_of_a_mirrored_store_has_every_part(steps in steps(), lost in 0..2_usize) {
        let mut disks = [Disk::new(), Disk::new()];
        let open = |disks: &[Disk; 2]| open_with(&disks[0], Some(&disks[1]), member_options());
        let (model, _) = Model::play(&steps, || open(&disks));
        for lost in [lost, 1 - lost] {
            disks[lost] = Disk::new();
            let store = open(&disks);
            model.assert_in(&store);
            wait_until(|| store.reader.unmirrored_batches() == 0);
        }
    }
}

#[test]
fn a_mirror_mends_a_frame_of_later_parts_that_is_broken_in_both_directories() {
    let mut disks = [Disk::new(), Disk::new()];
    let open = |disks: &[Disk; 2]| open_with(&disks[0], Some(&disks[1]), member_options());
    let (mut model, mut store) = Model::play(&[Step::Append(0)], || open(&disks));
    let records = [0, 1].map(|at| Record::Parts(partial(&PARTED[at], 0b010)));
    store.writer.commit(&write(records.into())).unwrap();
    model.0 = vec![0b010; 2];
    model.append(&mut store, 0);
    drop(store);
    (0..2).for_each(|at| disks[at].flip_in(second_part(at)));

    let store = open(&disks);
    wait_until(|| store.reader.unmirrored_batches() == 0);
    drop(store);
    disks[1] = Disk::new();
    model.assert_in(&open(&disks));
}

#[test]
fn the_scrubber_takes_no_bare_part_for_damage_and_finds_what_is_damaged() {
    let options = Options { scrub_period: Duration::from_millis(1), ..member_options() };
    let disk = Disk::new();
    let (mut model, mut store) = Model::usual(|| open(&disk));
    model.fill(&mut store, 8, 0b010);
    drop(store);
    let store = open_with(&disk, None, options);
    let repairer = store.writer.repairer();
    wait_until(|| repairer.is_scrubbed());
    store.reader.find_holes();
    assert_eq!((repairer.missing_batches(), damage_found(&store)), (0, 0));

    // One came later, and the other with its batch.
    for at in [8, 10] {
        disk.flip_in(second_part(at));
        wait_until(|| repairer.wants(PARTED[at].header().height));
        assert!(matches!(store.reader.batch(Height(at as u64 + 1)), Err(Error::Damaged(_))));
        assert!(repairer.repair(&PARTED[at]).unwrap());
        model.0[at] = ALL;
    }
    model.assert_in(&store);
}

#[test]
fn later_parts_are_found_without_the_preamble_that_lists_them() {
    let disk = Disk::new();
    let (model, _) = Model::usual(|| open(&disk));
    drop(open(&disk));
    for path in disk.files(".log") {
        let copy = disk.copy();
        let path = copy.path().join(path.file_name().unwrap());
        edit(&path, |bytes| bytes[..4096].fill(0));
        model.assert_in(&open(&copy));
    }
}

#[test]
fn a_running_store_notices_that_a_file_of_later_parts_is_gone() {
    let disk = Disk::new();
    let (mut model, _) = Model::usual(|| open(&disk));
    model.fill(&mut open(&disk), 0, 0b010);
    let file = disk.newest_log();
    let store = open(&disk);
    wait_until(|| store.writer.repairer().is_scrubbed());
    fs::remove_file(file).unwrap();
    wait_until(|| store.writer.repairer().wants(Height(1)));
}

#[test]
fn pruning_takes_later_parts_with_their_batches_and_no_sooner() {
    let disk = Disk::new();
    let (mut model, store) = Model::usual(|| open(&disk));
    store.reader.prune_unproved(Height(5), u64::MAX, u64::MAX);
    drop(store);
    let mut store = open(&disk);
    assert!((2..=6).contains(&store.reader.heights().unwrap().start().0));
    model.assert_in(&store);
    // Parts may arrive for a batch that has just been pruned.
    model.fill(&mut store, 0, ALL);
    assert_eq!(store.reader.partial_batch(Height(1)).unwrap(), None);
    assert_eq!(store.reader.batch(Height(1)).unwrap(), None);
    drop(store);
    let store = open(&disk);
    model.assert_in(&store);
    assert_eq!(damage_found(&store), 0);
}

#[test]
fn whole_batches_can_be_read_by_parts_however_they_were_written() {
    let disk = Disk::with(&PARTED[..6]);
    disk.flip_in(second_part(2));
    let store = open(&disk);
    assert!(matches!(read(&store, 2), Err(Error::Damaged(_))));
    repair(&store, &PARTED);
    Model(vec![ALL; 6]).assert_in(&store);

    let store = Disk::with(&CHAIN[..5]);
    let reader = open(&store).reader;
    for batch in &CHAIN[..5] {
        let bare = reader.bare_bytes(batch.header().height).unwrap().unwrap();
        assert_eq!(PartialBatch::from_bytes(bare).unwrap().to_batch().as_ref(), Some(batch));
    }
}

#[test]
fn a_look_up_finds_a_transaction_that_came_later_and_never_denies_one_that_is_held_elsewhere() {
    let disk = Disk::new();
    let (mut model, mut store) = Model::play(&[Step::Append(0b100)], || open(&disk));
    let (trees, batch) = (Trees::new(&store.reader), &PARTED[1]);
    for (_, index) in ids_of(batch) {
        assert!(matches!(trees.entry(index), Err(Error::HeldElsewhere(Height(2)))));
    }
    model.fill(&mut store, 1, 0b011);
    trees.add(batch).unwrap();
    for ((_, index), transaction) in ids_of(batch).zip(batch.entries.slots()) {
        let proof = trees.entry(index).unwrap().unwrap().into_preconfirmation().unwrap();
        assert_eq!(proof.transaction.as_ref(), Some(transaction));
    }
}

#[test]
fn the_parts_of_a_rival_batch_are_never_served() {
    let disk = Disk::new();
    let (model, mut store) = Model::play(&[], || open(&disk));
    let entries = Entries::new((0..5).map(|salt| transaction(salt, 1_000)).collect(), Vec::new());
    let rival = FIXTURE.log().append_with(1_000, in_bundles(entries, &["11", "1", "11"]), |_| ());
    store.writer.commit(&write(vec![Record::Parts(PartialBatch::whole(&rival))])).unwrap();
    model.assert_in(&store);
}

#[test]
fn an_owner_that_takes_no_bare_parts_refuses_a_log_that_ends_with_one_and_loses_nothing() {
    let disk = Disk::new();
    let (model, _) = Model::play(&[], || open(&disk));
    let refusal = disk.try_open().map(drop);
    assert!(matches!(refusal, Err(OpenError::Disk(Error::HeldElsewhere(Height(1))))));
    model.assert_in(&open(&disk));
}

#[test]
fn later_parts_need_their_batch() {
    let disk = Disk::new();
    let result = open(&disk).writer.commit(&write(vec![Record::Parts(partial(&PARTED[0], 1))]));
    assert!(matches!(result, Err(Error::Misfit(_))));
    assert_eq!(open(&disk).reader.heights(), None);
}

#[test]
fn partial_batches_in_their_bodies_outlast_a_restart_and_get_their_certificates_later() {
    let disk = Disk::new();
    let batches =
        Vec::from_iter((0..).zip(&PARTED[..ALL as usize]).map(|(at, it)| partial(it, at)));
    let mut store = open(&disk);
    for batch in &batches {
        let (batch, height, key) = (batch.uncertified(), batch.header().height, Digest::ZERO);
        let mut parts = vec![Bytes::from_static(b"head")];
        parts.extend(batch.entries.transactions().map(|tx| tx.bytes().clone()));
        // A range for each transaction, as if others had been dropped between them.
        let mut range = 0..parts[0].len();
        let ranges = parts[1..].iter().map(|part| {
            range = range.end..range.end + part.len();
            range.clone()
        });
        let batch = Record::PartialBatch(batch, Source::Body(key, ranges.collect()));
        store
            .writer
            .commit(&write(vec![Record::Body(Body { height, key, parts }), batch]))
            .unwrap();
    }
    drop(store);
    let mut store = open(&disk);
    let expected = Vec::from_iter(batches.iter().map(|it| it.uncertified().into()));
    assert_eq!(store.recovered.uncertified, expected);
    store.writer.commit(&write(PARTED[..batches.len()].iter().map(certificate).collect())).unwrap();
    Model((0..ALL).collect()).assert_in(&store);
}

#[test]
fn owed_batches_are_listed_once_certified_and_again_after_every_restart() {
    let disk = Disk::new();
    let mut store = open(&disk);
    for (batch, is_owed) in PARTED.iter().zip([true, false, true, true]) {
        let mut held = partial(batch, 1);
        if is_owed {
            held.mark_owed();
        }
        let mut records = vec![Record::partial(&held)];
        records.extend((batch.header().height < Height(4)).then(|| certificate(batch)));
        store.writer.commit(&write(records)).unwrap();
    }
    for _ in 0..2 {
        let listed = [9, 3, 1].map(|below| store.reader.last_owed_below(Height(below)));
        assert_eq!(listed, [Some(Height(3)), Some(Height(1)), None]);
        store.reader.discharge(Height(0)..=Height(2));
        assert_eq!(store.reader.owed_batches(), 1);
        drop(store);
        store = open(&disk);
    }
    store.writer.commit(&write(vec![certificate(&PARTED[3])])).unwrap();
    assert_eq!(store.reader.owed_batches(), 3);
    let read = store.reader.partial_batch(Height(4)).unwrap().unwrap();
    assert!(read.is_owed() && read.header().count == 5);
}

#[test]
fn an_owed_batch_is_not_stored_below_the_minimum_and_the_log_goes_on() {
    let disk = Disk::new();
    let mut store =
        open_with(&disk, None, Options { min_free_bytes: u64::MAX, ..member_options() });
    let mut owed = partial(&PARTED[0], 0b010);
    owed.mark_owed();
    store.writer.commit(&write(vec![Record::partial(&owed), certificate(&PARTED[0])])).unwrap();
    assert!(matches!(store.writer.completer().complete(&PARTED[0]), Err(Error::Full(_))));
    assert_eq!(store.reader.owed_batches(), 1);
    store.writer.commit(&write(vec![Record::partial(&partial(&PARTED[1], ALL))])).unwrap();
}

#[test]
fn completing_a_batch_stores_its_bare_parts_and_leaves_the_safety_state() {
    let disk = Disk::new();
    let (mut store, mut owed) = (open(&disk), partial(&PARTED[0], 0b010));
    owed.mark_owed();
    let first = write(vec![Record::partial(&owed), certificate(&PARTED[0])]);
    store.writer.commit(&first).unwrap();
    let (completer, rival) = (store.writer.completer(), FIXTURE.log().append(5, Vec::new()));
    assert!(matches!(completer.complete(&rival), Err(Error::Misfit(_))));
    assert_eq!(store.reader.owed_batches(), 1);
    completer.complete(&PARTED[0]).unwrap();
    assert_eq!(store.reader.owed_batches(), 0);
    drop((store, completer));

    let store = open(&disk);
    assert_eq!(store.reader.batch(Height(1)).unwrap().as_ref(), Some(&PARTED[0]));
    assert_eq!(store.recovered.safety_state, Some(first.safety_state));
}
