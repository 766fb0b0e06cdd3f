//! What clients are told of a batch whose payloads only other members have (W26).

use larkspur_api::Code;
use larkspur_chain::{PartialBatch, Record, Write};
use larkspur_logserver::log::Log;
use larkspur_proof::{
    Entries, Height,
    fixtures::{Fixture, in_bundles},
};
use larkspur_store::Store;

/// The store would say that it has no such batch, which for a published one means that it is pruned.
#[test]
fn a_batch_with_bare_parts_that_is_not_stored_yet_is_not_called_pruned() {
    let (fixture, dir) = (Fixture::new(4), tempfile::tempdir().unwrap());
    let entries = Entries::new(vec![fixture.transaction(0, 9_000)], Vec::new());
    let batch = fixture.log().append_with(1_000, in_bundles(entries, &["1"]), |_| ());
    let store = Store::open(dir.path(), fixture.committee, Default::default()).unwrap();
    let log = Log::new(store.reader, store.ids).unwrap();
    log.push(PartialBatch::bare(&batch));
    let refusals = [
        log.batch(Height(1)).err(),
        log.batch_bytes(Height(1)).err(),
        log.entry(0).err(),
        log.entry_at(batch.header().first).err(),
    ];
    assert_eq!(refusals.map(|it| it.map(|it| it.code)), [Some(Code::CatchingUp); 4]);
    assert_eq!(log.certified(Height(1)).unwrap(), batch.certified);
}

#[test]
fn a_bare_part_sends_a_client_to_another_member_until_its_payload_has_come() {
    let (fixture, dir) = (Fixture::new(4), tempfile::tempdir().unwrap());
    let entries = Entries::new(vec![fixture.transaction(0, 9_000)], Vec::new());
    let batch = fixture.log().append_with(1_000, in_bundles(entries, &["1"]), |_| ());
    let Store { mut writer, reader, ids, .. } =
        Store::open(dir.path(), fixture.committee, Default::default()).unwrap();
    let mut commit =
        |records| writer.commit(&Write { records, safety_state: Default::default() }).unwrap();
    let certificate = Record::Certificate(batch.certified.clone());
    commit(vec![Record::partial(&PartialBatch::bare(&batch)), certificate]);

    let log = Log::new(reader, ids).unwrap();
    let refusals =
        [log.batch(Height(1)).err(), log.batch_bytes(Height(1)).err(), log.entry(0).err()];
    assert_eq!(refusals.map(|it| it.map(|it| it.code)), [Some(Code::CatchingUp); 3]);
    assert_eq!(log.certified(Height(1)).unwrap(), batch.certified);

    commit(vec![Record::Parts(PartialBatch::whole(&batch))]);
    assert_eq!(log.batch(Height(1)).unwrap(), batch);
}
