//! What a released build has stored must open in every later one.

use larkspur_archive::{Chunk, Object};
use larkspur_proof::{Height, Round};

use crate::stage::{Chain, Stage, objects};

#[test]
fn names_follow_from_heights_and_rounds() {
    let chunk = |height| Object::Batches(Chunk::of(Height(height))).to_string();
    assert_eq!([chunk(1), chunk(32)], ["batches/00000000/0000"; 2]);
    assert_eq!([chunk(33), chunk(320_001)], ["batches/00000000/0001", "batches/00000001/0000"]);
    assert_eq!(Object::Round(Round(12_345)).to_string(), "rounds/00000001/2345");
}

/// If this fails, the layout has changed. That takes a new version, and a reader for the old one.
#[tokio::test]
async fn the_bytes_of_version_1_are_fixed() {
    let contents = Stage::with(&Chain::of(96)).await.contents().await;
    let summary = |(object, bytes): (Object, Option<bytes::Bytes>)| {
        let bytes = bytes.unwrap();
        let checksum = u32::from_be_bytes(*bytes.last_chunk().unwrap());
        format!("{object} {} {} {checksum:08x}", bytes[..5].escape_ascii(), bytes.len())
    };
    let expected = include_str!("version-1.txt");
    assert_eq!(Vec::from_iter(objects().zip(contents).map(summary)).join("\n"), expected.trim());
}
