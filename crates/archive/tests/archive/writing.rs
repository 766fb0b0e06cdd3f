//! Writers that are killed, race or disagree, and stores that lose what they were given.

use larkspur_archive::{Chunk, EncodedChunk, Fault, Object, fixtures::Behaviour};
use larkspur_proof::{
    NetworkId, Parameters, Round, codec::Codec, fixtures::Fixture, merkle::History,
};

use crate::stage::{Chain, Stage, objects};

#[tokio::test]
async fn a_writer_that_is_killed_after_any_write_leaves_what_the_next_one_completes() {
    let chain = Chain::of(96);
    let whole = Stage::with(&chain).await.contents().await;
    assert!(whole.iter().all(Option::is_some));
    for writes in 0..whole.len() {
        let stage = Stage::empty(&chain);
        stage.store.behave(Behaviour::DownAfterWrites(writes));
        assert_eq!(chain.write(&stage.archive).await.unwrap_err().fault.kind(), "unavailable");
        // The objects come in the order of writing, so no chunk has its headers alone (X1).
        let left = stage.contents().await;
        assert!(left[..writes] == whole[..writes] && left[writes..].iter().all(Option::is_none));
        stage.store.behave(Behaviour::Honest);
        chain.write(&stage.archive).await.unwrap();
        assert_eq!(stage.contents().await, whole);
    }
}

#[tokio::test]
async fn a_store_that_acknowledges_and_forgets_is_not_believed() {
    let chain = Chain::of(96);
    let stage = Stage::with(&Chain::of(32)).await;
    stage.store.behave(Behaviour::Forgets);
    let chunk = chain.chunk(1);
    assert_eq!(stage.archive.write_chunk(&chunk).await.unwrap_err().fault.kind(), "missing");
    assert_eq!(stage.archive.confirm_chunk(&chunk).await.unwrap_err().fault.kind(), "missing");
    stage.store.poke(Object::Round(Round(1)), None).await;
    let round = stage.archive.write_round(chain.rounds[0].clone(), History::default()).await;
    assert_eq!(round.unwrap_err().fault.kind(), "missing");
}

#[tokio::test]
async fn a_store_that_keeps_wrong_bytes_has_no_chunk_confirmed_until_it_keeps_right_ones() {
    let chain = Chain::of(32);
    let (stage, chunk) = (Stage::empty(&chain), chain.chunk(0));
    stage.store.behave(Behaviour::Garbles);
    stage.archive.write_chunk(&chunk).await.unwrap();
    assert_eq!(stage.archive.confirm_chunk(&chunk).await.unwrap_err().fault.kind(), "damaged");
    stage.store.behave(Behaviour::Honest);
    stage.archive.confirm_chunk(&chunk).await.unwrap();
    assert_eq!(stage.contents().await[..2], Stage::with(&chain).await.contents().await[..2]);
}

#[tokio::test]
async fn each_lost_damaged_or_misplaced_object_is_reported_and_then_repaired() {
    let chain = Chain::of(96);
    let stage = Stage::with(&chain).await;
    let whole = stage.contents().await;
    for (at, object) in objects().enumerate() {
        let good = whole[at].clone().unwrap();
        let flipped = |at: usize| {
            let mut bytes = good.to_vec();
            bytes[at] ^= 1;
            Some(bytes.into())
        };
        for wrong in [
            None,
            Some(good.slice(..0)),
            Some(good.slice(..good.len() / 2)),
            Some([&good[..], b"\n"].concat().into()),
            // The letters, the version, the network, the contents and the checksum.
            flipped(0),
            flipped(4),
            flipped(5),
            flipped(good.len() / 2),
            flipped(good.len() - 1),
            whole[(at + 2) % whole.len()].clone(),
        ] {
            let kind = if wrong.is_some() { "damaged" } else { "missing" };
            stage.store.poke(object, wrong).await;
            assert_eq!(stage.verify(1, Some(96)).await.1, [(object, kind)]);
            chain.write(&stage.archive).await.unwrap();
            assert_eq!(stage.contents().await, whole);
        }
    }
}

#[tokio::test]
async fn writers_with_different_certificates_share_an_archive() {
    let (ours, mut theirs) = (Chain::of(96), Chain::new(Fixture::new(4)));
    theirs.log.signers = vec![1, 2, 3];
    let (theirs, stage) = (theirs.grown_to(96), Stage::empty(&ours));
    assert_ne!(ours.batches[0].certified, theirs.batches[0].certified);
    tokio::try_join!(ours.write(&stage.archive), theirs.write(&stage.archive)).unwrap();
    let repairs = stage.archive.repairs();
    for chain in [ours, theirs] {
        stage.archive.confirm_chunk(&chain.chunk(1)).await.unwrap();
    }
    assert_eq!((stage.faults().await, stage.archive.repairs()), (vec![], repairs));
}

#[tokio::test]
async fn a_writer_on_the_other_side_of_a_fork_is_shown_the_rival_and_changes_nothing() {
    let common = Chain::of(44);
    let (theirs, ours) = (common.fork().grown_to(96), common.grown_to(96));
    let stage = Stage::with(&theirs).await;
    let before = stage.contents().await;
    let error = ours.write(&stage.archive).await.unwrap_err();
    assert!(matches!(error.fault, Fault::Rival(rival) if rival == theirs.batches[44].certified));
    assert_eq!(stage.contents().await, before);

    // The rival writer was killed between a chunk's two objects.
    stage.store.poke(Object::Headers(Chunk(1)), None).await;
    let before = stage.contents().await;
    assert_eq!(ours.write(&stage.archive).await.unwrap_err().fault.kind(), "foreign");
    assert_eq!(stage.contents().await, before);
}

#[tokio::test]
async fn a_round_that_settles_another_log_is_not_written() {
    let (ours, theirs) = (Chain::of(32), Chain::of(5).fork().grown_to(32));
    let stage = Stage::empty(&ours);
    stage.archive.write_chunk(&ours.chunk(0)).await.unwrap();
    let written = stage.archive.write_round(theirs.rounds[0].clone(), History::default()).await;
    assert_eq!(written.unwrap_err().fault.kind(), "foreign");
    assert_eq!(stage.store.peek(Object::Round(Round(1))).await, None);
}

#[tokio::test]
async fn objects_of_another_network_or_a_later_version_are_never_replaced() {
    let ours = Chain::of(96);
    let other = Fixture::with(4, NetworkId(*b"another1"), Parameters::default());
    let mut another_network = Stage::with(&Chain::new(other).grown_to(96)).await;
    another_network.archive = larkspur_archive::Archive::new(
        another_network.store.clone(),
        ours.fixture.committee.clone(),
    );
    let later_version = Stage::with(&ours).await;
    for object in objects() {
        later_version.forge(object, |bytes| bytes[4] = 2).await;
    }
    for (stage, why) in [(another_network, "written for network"), (later_version, "version 2")] {
        let before = stage.contents().await;
        for error in [
            stage.archive.head().await.unwrap_err(),
            ours.write(&stage.archive).await.unwrap_err(),
            stage.archive.resume_rounds(Round(4)).await.unwrap_err(),
        ] {
            assert!(error.fault.kind() == "foreign" && error.to_string().contains(why), "{error}");
        }
        assert_eq!(stage.contents().await, before);
    }
}

#[tokio::test]
async fn a_writer_resumes_after_the_last_intact_round() {
    let chain = Chain::of(96);
    let stage = Stage::with(&chain).await;
    stage.store.poke(Object::Round(Round(4)), None).await;
    stage.edit(Object::Round(Round(3)), |bytes| bytes[20] ^= 1).await;
    let (round, history) = stage.archive.resume_rounds(Round(4)).await.unwrap();
    assert_eq!((round, history.root()), (Round(2), chain.rounds[1].round.header.settled_root));
}

#[test]
fn only_a_whole_chunk_of_one_chain_is_encoded() {
    let (ours, theirs) = (Chain::of(64), Chain::of(5).fork().grown_to(32));
    let spliced = [&ours.batches[..16], &theirs.batches[16..]].concat();
    for batches in [&[][..], &ours.batches[..31], &ours.batches[1..33], &spliced] {
        let batches = batches.iter().map(|batch| batch.to_bytes().into()).collect();
        assert!(EncodedChunk::new(Chunk(0), batches).is_err());
    }
}

#[tokio::test]
async fn a_store_that_ignores_conditional_writes_has_no_rival_replaced() {
    let common = Chain::of(44);
    let (theirs, ours) = (common.fork().grown_to(96), common.grown_to(96));
    let stage = Stage::with(&theirs).await;
    let before = stage.contents().await;
    stage.store.behave(Behaviour::Overwrites);
    assert_eq!(ours.write(&stage.archive).await.unwrap_err().fault.kind(), "rival");
    assert_eq!(stage.contents().await, before);
}
