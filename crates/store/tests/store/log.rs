//! Writing batches, and finding them again.

use bytes::Bytes;
use larkspur_chain::{Body, Record, Source, Write};
use larkspur_proof::{Entries, Height, Position, Round, codec::Codec};
use larkspur_store::{Error, Reader};

use crate::support::*;

fn assert_serves_the_chain(reader: &Reader) {
    assert_eq!(reader.heights(), Some(Height(1)..=Height(40)));
    for batch in CHAIN.iter() {
        let header = batch.header();
        let height = header.height;
        assert_eq!(reader.batch_bytes(height).unwrap().unwrap(), batch.to_bytes());
        assert_eq!(reader.certified_header(height).unwrap().unwrap(), batch.certified);
        for slot in 0..header.count {
            let index = header.first_index + u64::from(slot);
            assert_eq!(reader.height_of_index(index).unwrap(), Some(height));
            assert_eq!(reader.height_of_position(header.first.plus(slot)).unwrap(), Some(height));
        }
    }
    let last = CHAIN[39].header();
    assert_eq!(reader.batch(Height(0)).unwrap(), None);
    assert_eq!(reader.batch(Height(41)).unwrap(), None);
    assert_eq!(reader.height_of_index(last.end_index()).unwrap(), None);
    assert_eq!(reader.height_of_position(last.end()).unwrap(), None);
}

#[test]
fn batches_are_found_by_height_index_and_position() {
    let disk = Disk::new();
    let mut store = disk.open();
    append(&mut store, &CHAIN);
    assert_serves_the_chain(&store.reader);
    drop(store);
    assert_serves_the_chain(&disk.open().reader);
}

#[test]
fn a_position_past_the_end_of_a_closed_segment_is_in_no_batch() {
    let mut log = FIXTURE.log();
    let first = log.append(1000, vec![transaction(1, 5000)]);
    let next_segment = Position { round: Round(1), offset: 0 };
    let entries = Entries::new(vec![transaction(2, 5000)], Vec::new());
    let second = log.append_with(2000, entries, |header| header.first = next_segment);
    let disk = Disk::with(&[first.clone(), second]);
    let reader = disk.open().reader;
    assert_eq!(reader.height_of_position(first.header().end()).unwrap(), None);
    assert_eq!(reader.height_of_position(next_segment).unwrap(), Some(Height(2)));
}

#[test]
fn an_empty_disk_starts_at_any_height() {
    let disk = Disk::with(&CHAIN[20..]);
    let store = disk.open();
    assert_eq!(store.reader.heights(), Some(Height(21)..=Height(40)));
    assert_eq!(store.reader.height_of_index(0).unwrap(), None);
}

#[test]
fn a_frame_may_be_far_larger_than_a_file() {
    let batch = FIXTURE.log().append(1, (0..50_000).map(|salt| transaction(salt, 9)).collect());
    let disk = Disk::with(std::slice::from_ref(&batch));
    assert!(disk.open().recovered.certified == Some(batch.into()));
}

#[test]
fn a_payload_cannot_pose_as_a_frame() {
    let other = Disk::with(&CHAIN[..3]);
    let frames = Bytes::from(std::fs::read(&other.files("002.log")[0]).unwrap());
    let shifted = |shift| [Bytes::from(vec![1; shift]), frames.clone()];
    let parts = std::iter::repeat_n(1, 512).flat_map(shifted).collect();
    let disk = Disk::new();
    let forged = Record::Body(Body { parts, ..body(&CHAIN[0]).0 });
    disk.open().writer.commit(&write(vec![forged])).unwrap();
    // With the real first header gone, recovery searches through the payload for the second.
    edit(&disk.files("002.log")[0], |bytes| bytes[4096] ^= 1);
    assert_eq!(disk.open().recovered.bodies.len(), 1);
}

#[test]
fn a_write_that_does_not_fit_is_refused_whole_and_ends_the_writer() {
    let next = &CHAIN[1];
    let (body, source) = body(next);
    let inline = |at: usize| Record::Batch(uncertified(&CHAIN[at]), Source::Inline);
    let outside = Source::Body(body.key, vec![0..1, 0..1 << 20]);
    let misfits = [
        write(vec![inline(2)]),
        write(vec![certificate(next)]),
        write(vec![inline(1), inline(2), certificate(&CHAIN[2])]),
        write(vec![Record::Batch(uncertified(next), source)]),
        write(vec![Record::Body(body), Record::Batch(uncertified(next), outside)]),
        Write { records: Vec::new(), safety_state: vec![0; (16 << 10) + 1].into() },
    ];
    let disk = Disk::with(&CHAIN[..1]);
    for misfit in misfits {
        let mut store = disk.open();
        assert!(store.recovered.uncertified.is_empty() && store.recovered.bodies.is_empty());
        assert!(matches!(store.writer.commit(&misfit), Err(Error::Misfit(_))));
        assert!(store.writer.commit(&write(Vec::new())).is_err());
    }
}
