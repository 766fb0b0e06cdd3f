//! Data directories, as a failing disk might leave them.

mod damage;

use std::{path::Path, sync::LazyLock};

use bytes::Bytes;
use larkspur_proof::{Batch, Height};
use larkspur_protocol::{Body, IdIndex, Record, Source, UncertifiedBatch, Write};
use larkspur_store::{OpenError, Options, Store};

pub use self::damage::Snapshot;
use self::damage::{Damage, FLIP};
use crate::{
    Target, decode_steps, encode_steps,
    sample::{SAMPLE, START_MS, committee},
    servers::{Ledger, ask},
};

const SAFETY_STATE: Bytes = Bytes::from_static(b"promises");

/// For each file, a damage that does nothing yet.
fn seeds(snapshot: &Snapshot) -> Vec<Vec<u8>> {
    (0..snapshot.files())
        .map(|file| encode_steps(&[Damage { kind: FLIP, file, ..Damage::default() }]))
        .collect()
}

/// Small files, and expired ids in a run, so that the directory has every kind of file.
pub fn open_store(dir: &Path) -> Result<Store, OpenError> {
    Store::open(
        dir,
        committee().clone(),
        Options { file_bytes: 20 << 10, run_ids: 1, ..Options::default() },
    )
}

/// Writes a batch as a member does: the body, the batch, the certificate.
pub fn append(store: &mut Store, batch: &Batch) {
    let (header, entries) = (batch.header().clone(), batch.entries.clone());
    for (entry, transaction) in entries.live() {
        let index = header.first_index + u64::from(entry);
        assert_eq!(store.ids.claim(transaction.id(), index), Ok(true));
    }
    let parts: Vec<_> = entries.transactions().iter().map(|tx| tx.bytes().clone()).collect();
    let (key, whole) = (header.digest(), 0..parts.iter().map(Bytes::len).sum());
    let records = [
        Record::Body(Body { height: header.height, key, parts }),
        Record::Batch(
            UncertifiedBatch { header, checkpoint: batch.checkpoint.clone(), entries },
            Source::Body(key, vec![whole]),
        ),
        Record::Certificate(batch.certified.clone()),
    ];
    for record in records {
        store
            .writer
            .commit(&Write { records: vec![record], safety_state: SAFETY_STATE })
            .expect("it fits");
    }
}

static LOG: LazyLock<Vec<Batch>> = LazyLock::new(|| {
    let mut log = SAMPLE.fixture.log();
    let batch = |second: u64| {
        let time_ms = START_MS + second * 1_000;
        log.append(time_ms, vec![SAMPLE.fixture.transaction(second, time_ms + 1)])
    };
    (0..5).map(batch).collect()
});

static STORE: LazyLock<Snapshot> = LazyLock::new(|| {
    let dir = tempfile::tempdir().expect("there is a temporary directory");
    let mut store = open_store(dir.path()).expect("it is empty");
    LOG.iter().for_each(|batch| append(&mut store, batch));
    drop(store);
    Snapshot::of(dir.path())
});

/// Says whether the store serves all of `LOG`. Unless it was `deceived`, it serves nothing else.
fn read_back(store: &Store, deceived: bool) -> bool {
    let (reader, mut is_whole) = (&store.reader, true);
    assert!(
        deceived
            || store
                .recovered
                .safety_state
                .iter()
                .all(|safety_state| *safety_state == SAFETY_STATE)
    );
    for batch in LOG.iter() {
        let (header, id) = (batch.header(), batch.entries.transactions()[0].id());
        let index = store.ids.get(id).ok();
        let answers = [
            reader.batch(header.height).ok().flatten().map(|read| read == *batch),
            reader.height_of_index(header.first_index).ok().flatten().map(|at| at == header.height),
            reader.height_of_position(header.first).ok().flatten().map(|at| at == header.height),
            index.flatten().map(|index| index == header.first_index),
        ];
        assert!(deceived || !answers.contains(&Some(false)), "{}: {answers:?}", header.height);
        // Calling an id new would give it a second position.
        let is_denied = answers[0].is_some() && index == Some(None);
        assert!(deceived || !is_denied, "the id in batch {} is unknown", header.height);
        is_whole &= answers == [Some(true); 4];
    }
    _ = reader.heights().map(|heights| reader.batch(*heights.end()));
    reader.release(Height(3), u64::MAX, u64::MAX);
    #[expect(clippy::disallowed_methods, reason = "nobody needs these batches")]
    reader.prune(&larkspur_store::Proof::new(Height(0)..=Height(u64::MAX)));
    is_whole
}

pub const STORE_FILES: Target = Target {
    name: "store_files",
    seeds: || seeds(&STORE),
    run: |input| {
        let damages: Vec<Damage> = decode_steps(input, 4);
        let (dir, deceived) =
            (STORE.restore_with(&damages), damages.iter().any(Damage::is_disguised));
        open_store(dir.path()).is_ok_and(|store| read_back(&store, deceived))
    },
};

static LEDGER: LazyLock<Snapshot> = LazyLock::new(|| {
    let dir = tempfile::tempdir().expect("there is a temporary directory");
    Ledger::create(dir.path()).fill();
    Snapshot::of(dir.path())
});

pub const LEDGER_FILES: Target = Target {
    name: "ledger_files",
    seeds: || seeds(&LEDGER),
    run: |input| {
        let dir = LEDGER.restore_with(&decode_steps(input, 4));
        let Ok(ledger) = Ledger::start(dir.path()) else { return false };
        let paths = ["positions/0:1", "positions/1:0", "positions/2:0", "rounds/1", "rounds/2"];
        let statuses = paths.map(|path| ask(ledger.api, format!("GET /v1/{path}\n").as_bytes()));
        statuses == [Some(200); 5] && ledger.close_round()
    },
};
