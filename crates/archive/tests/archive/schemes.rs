//! Chunks that leave out the certificates of ML-DSA that a later one covers (X17).

use larkspur_archive::{Chunk, Object};
use larkspur_proof::{Height, fixtures::Fixture};

use crate::stage::{Chain, Stage};

/// Writes the first chunk in short form, and gives the length of its headers.
async fn write_short(chain: &Chain, stage: &Stage) -> usize {
    let known = chain.fixture.committee.clone().into();
    let chunk = chain.chunk(0).without_covered_certificates(&known);
    stage.archive.write_chunk(&chunk).await.unwrap();
    stage.archive.confirm_chunk(&chunk).await.unwrap();
    stage.store.peek(Object::Headers(Chunk(0))).await.unwrap().len()
}

#[tokio::test]
async fn every_header_of_a_short_chunk_verifies_and_a_writer_of_whole_ones_accepts_it() {
    let chain = Chain::new(Fixture::new(4).with_ml_dsa()).grown_to(32);
    let stage = Stage::empty(&chain);
    assert!(write_short(&chain, &stage).await < 4 * 3 * 3_309);
    for (height, batch) in (1..).map(Height).zip(&chain.batches) {
        let read = stage.archive.header(height).await.unwrap();
        assert_eq!((&read.header, read.verify(&chain.fixture.committee)), (batch.header(), Ok(())));
    }
    chain.write(&stage.archive).await.unwrap();
    assert_eq!(stage.faults().await, []);
}

#[tokio::test]
async fn bls_and_a_committee_with_no_lookback_keep_every_certificate() {
    for fixture in [Fixture::new(4), Fixture::with_lifetime(4, 255_999).with_ml_dsa()] {
        let chain = Chain::new(fixture).grown_to(32);
        let (short, whole) = (Stage::empty(&chain), Stage::with(&chain).await);
        write_short(&chain, &short).await;
        let object = Object::Headers(Chunk(0));
        assert_eq!(short.store.peek(object).await, whole.store.peek(object).await);
    }
}
