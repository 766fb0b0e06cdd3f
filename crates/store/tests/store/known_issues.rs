//! Open bugs of the store. `docs/known-issues.md` describes each.

use std::fs;

use larkspur_chain::{Record, Source};
use larkspur_proof::Height;
use larkspur_store::{Error, OpenError, fixtures::FailingReads};

use crate::support::*;

#[test]
#[should_panic(expected = "a synced batch is gone without a report")]
fn known_issue_after_a_power_cut_damage_to_the_last_frame_passes_for_a_torn_write() {
    let (disk, last) = (Disk::with(&CHAIN[..2]), &CHAIN[2]);
    let mut store = disk.open();
    let earlier_end = fs::read(disk.file("log.end")).unwrap();
    claim(&mut store, last);
    let records = vec![Record::Batch(uncertified(last), Source::Inline), certificate(last)];
    store.writer.commit(&write(records)).unwrap();
    // A power cut can leave this, as `log.end` is not synced (W3).
    let cut = disk.copy();
    fs::write(cut.file("log.end"), earlier_end).unwrap();
    assert_eq!(cut.copy().open().reader.heights(), Some(Height(1)..=Height(3)));
    drop(store);

    let is_reported = |disk: &Disk| {
        disk.flip_in(last.entries.transactions()[0].bytes());
        let store = disk.open();
        let read = store.reader.batch(Height(3));
        matches!(read, Err(Error::Damaged(_))) || damage_found(&store) > 0
    };
    assert!(is_reported(&disk));
    assert!(is_reported(&cut), "a synced batch is gone without a report");
}

/// If the same bytes are zeros, the store opens, and asks for the batches that they held.
#[test]
#[should_panic(expected = "the store does not open")]
fn known_issue_a_log_file_that_cannot_be_read_stops_every_start() {
    let disk = Disk::with(&CHAIN[..6]);
    let zeroed = disk.copy();
    edit(&zeroed.newest_log(), |bytes| bytes.fill(0));
    drop(zeroed.open());

    let _reads = FailingReads::of(disk.newest_log(), 0..u64::MAX);
    let is_stopped = |_| matches!(disk.try_open(), Err(OpenError::Disk(Error::ReadFailed { .. })));
    assert!(!(0..3).all(is_stopped), "the store does not open");
}
