//! A member's store of version 7, whose blocks have bundles of version 2. `testing/released/README.md`
//! says what it holds.

use std::{fs, process::Command, sync::Arc};

use larkspur_chain::{Contents, IdIndex, Log, PartialBatch, UncertifiedBatch};
use larkspur_proof::{Batch, Committee, Committees, Height, codec::Codec};
use larkspur_store::Store;

use crate::support::*;

const ARCHIVE: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/released/4e01fe61.tar.xz");
const LOG: &str = "000000000001.log";

struct Released {
    data: Disk,
    first: Arc<Committee>,
    known: Committees,
}

impl Released {
    fn unpack() -> Self {
        let (dir, data) = (Disk::new(), Disk::new());
        let mut tar = Command::new("tar");
        tar.args(["-xf", ARCHIVE, "./member-0", "./epochs.lkcp"]).current_dir(dir.path());
        assert!(tar.status().unwrap().success());
        for name in ["manifest", "manifest.copy", "safety.0", "log.end"] {
            fs::copy(dir.file("member-0/data").join(name), data.file(name)).unwrap();
        }
        fs::copy(dir.file("member-0/mirror/safety.1"), data.file("safety.1")).unwrap();
        // Without the zeros that it was preallocated with.
        let log = fs::read(dir.file("member-0/data").join(LOG)).unwrap();
        let used = log.chunks(4096).rposition(|it| it != [0; 4096]).unwrap() + 2;
        fs::write(data.file(LOG), &log[..used * 4096]).unwrap();

        let file = fs::read_to_string(dir.file("member-0/committee.json")).unwrap();
        let first = Arc::new(Committee::from_json(&file).unwrap());
        let mut known = Committees::from(first.clone());
        known.learn_file(fs::read(dir.file("epochs.lkcp")).unwrap()).unwrap();
        Self { data, first, known }
    }

    fn open(&self, data: &Disk) -> Store {
        Store::open(data.path(), self.first.clone(), options()).unwrap()
    }
}

fn batches(store: &Store) -> Vec<Batch> {
    let heights = 1..=store.reader.heights().unwrap().end().0;
    heights.map(|height| store.reader.batch(Height(height)).unwrap().unwrap()).collect()
}

#[test]
fn its_batches_can_be_served_as_bare_parts_and_as_whole_ones() {
    let released = Released::unpack();
    let store = released.open(&released.data);
    let mut parts = 0;
    for batch in batches(&store) {
        let (reader, height) = (&store.reader, batch.header().height);
        let bare = reader.bare_bytes(height).unwrap().unwrap();
        let mut partial = PartialBatch::from_bytes(bare).unwrap();
        let numbers = Vec::from_iter(partial.bare_parts());
        assert_eq!(reader.whole_part_numbers(height).unwrap().unwrap(), numbers);
        reader
            .whole_parts(height)
            .unwrap()
            .unwrap()
            .iter()
            .for_each(|it| partial.fill(it).unwrap());
        assert_eq!(partial.to_batch(), Some(batch));
        parts += numbers.len();
    }
    assert_eq!((parts, damage_found(&store)), (62, 0));
}

/// Its records have only a part of each id.
#[test]
fn an_ordered_transaction_can_name_its_unexpired_ids_and_only_in_whole() {
    let released = Released::unpack();
    let store = released.open(&released.data);
    let batches = batches(&store);
    let log_time_ms = batches.last().unwrap().header().log_time_ms;
    let ids = batches.iter().flat_map(ids_of).map(|(id, _)| id);
    let (expired, unexpired): (Vec<_>, Vec<_>) = ids.partition(|id| id.expiry_ms() < log_time_ms);
    assert_eq!((expired.len(), unexpired.len()), (43, 20));
    assert_eq!(store.ids.are_known(&expired), Ok(vec![true; 43]));
    for id in unexpired {
        let mut mistyped = *id;
        mistyped.0[39] ^= 1;
        assert_eq!(store.ids.are_known_whole(&[id, &mistyped]), Ok(vec![true, false]));
    }
}

/// The log is cut after each of its first frames, as a crash would have left it.
#[test]
fn its_blocks_become_the_batches_that_the_release_derived() {
    let released = Released::unpack();
    let whole = fs::read(released.data.file(LOG)).unwrap();
    let batches = batches(&released.open(&released.data.copy()));
    let mut derived = Vec::new();
    for &end in frame_headers(&whole).iter().step_by(2).skip(1).take(60) {
        let data = released.data.copy();
        fs::write(data.file(LOG), &whole[..end]).unwrap();
        let Store { ids, recovered, .. } = released.open(&data);
        let certified = recovered.certified.as_ref().map_or(0, |it| it.header().height.0 as usize);
        let expected = &batches[certified + recovered.uncertified.len()];
        let committees = match expected.header().epoch {
            1 => released.first.clone().into(),
            _ => released.known.clone(),
        };
        let committee = committees.newest().clone();
        let (log, state) =
            Log::new(committees, Box::new(ids), recovered.certified, recovered.uncertified)
                .unwrap();
        for body in recovered.bodies.iter().filter(|it| it.height == expected.header().height) {
            let contents = Contents::from_body(body).unwrap();
            let Some(after) = state.after(&committee, contents.block()) else { continue };
            let good = contents.block().lanes();
            let batch = log.deriver(Vec::new()).derive(&contents, after.into(), good).unwrap();
            assert_eq!(batch.with_payloads(&contents).0, UncertifiedBatch::of(expected).into());
            let forced = expected.header().forced > 0;
            derived.extend(expected.entries.slots().map(|tx| (forced, tx.after().is_some())));
        }
    }
    let kinds = [(false, false), (true, false), (false, true)];
    assert!(kinds.iter().all(|kind| derived.contains(kind)), "{derived:?}");
}
