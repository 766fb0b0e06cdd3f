//! An archive of three committees, read with the first one's file.

use larkspur_archive::{Archive, Chunk, Object};
use larkspur_proof::{ClosingProof, Committees, Round};

use crate::stage::{Chain, Stage};

/// Epoch 1 closes at the end of a chunk, and epoch 2 inside one.
fn three_epochs() -> (Chain, Chain) {
    let mut chain = Chain::of(31);
    let second = chain.fixture.successor(4..11, |_| ());
    let third = second.successor(20..24, |_| ());
    let retired = chain.clone();
    chain.batches.push(chain.log.close(32_000, &second));
    let mut chain = chain.grown_to(70);
    chain.batches.push(chain.log.close(71_000, &third));
    (chain.grown_to(128), retired)
}

#[tokio::test]
async fn any_range_verifies_from_the_first_committee_file_or_a_later_one() {
    let (chain, _) = three_epochs();
    let mut stage = Stage::with(&chain).await;
    for (from, to) in [(1, 128), (32, 32), (33, 40), (100, 128)] {
        let (report, faults) = stage.verify(from, Some(to)).await;
        assert_eq!((report.batches, faults), (to - from + 1, vec![]));
    }
    stage.archive =
        Archive::new(stage.store.clone(), chain.fixture.successor(4..11, |_| ()).committee);
    assert_eq!(stage.verify(33, None).await.1, []);
    assert_eq!(stage.faults().await, [(Object::Headers(Chunk(0)), "foreign")]);
}

#[tokio::test]
async fn a_lost_damaged_or_forged_closing_proof_is_reported_and_only_damage_is_repaired() {
    let (chain, _) = three_epochs();
    let (stage, object) = (Stage::with(&chain).await, Object::Epoch(2));
    let good = stage.store.peek(object).await;
    for (wrong, kind) in [(None, "missing"), (stage.store.peek(Object::Epoch(1)).await, "damaged")]
    {
        stage.store.poke(object, wrong).await;
        assert!(stage.verify(100, Some(128)).await.1.contains(&(object, kind)));
        stage.archive.confirm_chunk(&chain.chunk(2)).await.unwrap();
        assert_eq!(stage.store.peek(object).await, good);
    }
    stage.forge(object, |bytes| *bytes.iter_mut().nth_back(100).unwrap() ^= 1).await;
    assert!(stage.verify(65, Some(96)).await.1.contains(&(object, "foreign")));
    assert_eq!(stage.archive.confirm_chunk(&chain.chunk(2)).await.unwrap_err().object, object);
}

#[tokio::test]
async fn retired_keys_cannot_add_to_the_log() {
    let (chain, retired) = three_epochs();
    let (stage, forged) = (Stage::with(&chain).await, Stage::with(&retired.grown_to(128)).await);
    for object in [Object::Batches(Chunk(3)), Object::Headers(Chunk(3))] {
        stage.store.poke(object, forged.store.peek(object).await).await;
    }
    assert_eq!(stage.verify(97, None).await.1, [(Object::Headers(Chunk(3)), "foreign")]);
}

#[tokio::test]
async fn the_readers_closing_proofs_expose_a_whole_archive_of_retired_keys() {
    let (chain, retired) = three_epochs();
    let mut known = Committees::from(chain.fixture.committee.clone());
    for proof in chain.batches.iter().filter_map(ClosingProof::of) {
        known.learn(&proof).unwrap();
    }
    let mut forged = Stage::with(&retired.grown_to(64)).await;
    assert_eq!(forged.faults().await, [], "the first file alone cannot tell");
    forged.archive = Archive::new(forged.store.clone(), known.clone());
    assert!(forged.faults().await.contains(&(Object::Headers(Chunk(0)), "foreign")));

    let mut honest = Stage::with(&chain).await;
    honest.archive = Archive::new(honest.store.clone(), known);
    assert_eq!(honest.faults().await, []);
    honest.store.poke(Object::Epoch(2), None).await;
    assert_eq!(honest.faults().await, [(Object::Epoch(2), "missing")]);
}

#[tokio::test]
async fn a_round_by_a_key_that_the_first_file_cannot_reach_is_verified_by_the_closing_proofs() {
    let mut chain = Chain::of(32);
    let (first, mut last) = (chain.fixture.clone(), chain.fixture.clone());
    for number in 1..=3 {
        last = last.successor(0..4, |file| first.name_ledger_key(file, number));
        chain.batches.push(chain.log.close(32_000 + u64::from(number), &last));
    }
    let mut chain = chain.grown_to(64);
    for inbox in &mut chain.rounds {
        inbox.round = inbox.round.header.clone().sign(&first.ledger_key(3));
    }
    let stage = Stage::with(&chain).await;
    let reader = || Archive::new(stage.store.clone(), first.committee.clone());
    assert_eq!(reader().round(Round(1)).await.unwrap().inbox, chain.rounds[0]);

    stage.store.poke(Object::Epoch(2), None).await;
    let error = reader().round(Round(1)).await.unwrap_err();
    assert!(error.to_string().contains("takes closing proofs"), "{error}");
}
