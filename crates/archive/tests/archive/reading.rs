//! Readers, and an archive whose owner forges it.

use futures::StreamExt;
use larkspur_archive::{Chunk, Object, fixtures::Behaviour};
use larkspur_proof::{Batch, Digest, Entries, Height, Round, fixtures::Fixture};

use crate::stage::{BATCHES_PER_ROUND, Chain, Stage, objects};

/// The batches, and the kind of the fault that ended them.
async fn read(stage: &Stage, from: u64, count: u32) -> (Vec<Batch>, Option<&'static str>) {
    let mut read: Vec<_> = stage.archive.batches(Height(from), count).collect().await;
    let fault = read.pop_if(|it| it.is_err()).map(|it| it.unwrap_err().fault.kind());
    (read.into_iter().map(Result::unwrap).collect(), fault)
}

#[tokio::test]
async fn any_range_reads_back_and_verifies() {
    let chain = Chain::of(100);
    let stage = Stage::with(&chain).await;
    let edges = [1, 2, 20, 21, 31, 32, 33, 64, 65, 80, 81, 96];
    for (from, to) in edges.iter().flat_map(|&a| edges.map(|b| (a, b))).filter(|(a, b)| a <= b) {
        let expected = &chain.batches[from as usize - 1..to as usize];
        assert_eq!(read(&stage, from, expected.len() as u32).await, (expected.to_vec(), None));
        let (report, faults) = stage.verify(from, Some(to)).await;
        let transactions = expected.iter().map(|it| u64::from(it.header().count)).sum();
        assert_eq!((report.batches, report.transactions), (to - from + 1, transactions));
        assert_eq!(report.last.as_ref(), expected.last().map(Batch::header));
        assert_eq!((report.settled, faults), ((from <= 80).then_some(Height(to.min(80))), vec![]));
    }
    let (report, faults) = stage.verify(1, None).await;
    assert_eq!((report.batches, report.rounds, faults), (96, 4, vec![]));
}

#[tokio::test]
async fn a_range_beyond_the_end_stops_there_however_long_it_is() {
    let chain = Chain::of(100);
    let stage = Stage::with(&chain).await;
    assert_eq!(read(&stage, 90, u32::MAX).await, (chain.batches[89..96].to_vec(), Some("missing")));
    assert_eq!(read(&stage, 5, 0).await, (vec![], None));
    assert_eq!(read(&stage, u64::MAX - 1, 1).await, (vec![], Some("missing")));
    for (from, to) in [(90, Some(97)), (1, Some(u64::MAX)), (97, None)] {
        assert_eq!(stage.verify(from, to).await.1, [(Object::Headers(Chunk(3)), "missing")]);
    }
    assert_eq!(stage.verify(u64::MAX, None).await.0.faults, 1);
    assert_eq!(Stage::empty(&chain).faults().await[0], (Object::Head, "missing"));
}

#[tokio::test]
async fn damage_to_one_batch_costs_a_reader_no_other() {
    let chain = Chain::of(64);
    let stage = Stage::with(&chain).await;
    let transaction = chain.batches[10].entries.transactions()[0].bytes().clone();
    let damage = |bytes: &mut Vec<u8>| {
        let at = bytes.windows(transaction.len()).position(|it| *it == transaction).unwrap();
        bytes[at + transaction.len() - 1] ^= 1;
    };
    stage.edit(Object::Batches(Chunk(0)), damage).await;
    assert_eq!(read(&stage, 1, 64).await, (chain.batches[..10].to_vec(), Some("damaged")));
    assert_eq!(read(&stage, 12, 53).await, (chain.batches[11..].to_vec(), None));
}

#[tokio::test]
async fn a_store_that_is_down_gives_no_verdict() {
    let stage = Stage::with(&Chain::of(32)).await;
    stage.store.behave(Behaviour::Down);
    let verdict = stage.archive.verify(Height(1), None, |fault| panic!("{fault}")).await;
    assert_eq!(verdict.unwrap_err().fault.kind(), "unavailable");
    assert_eq!(read(&stage, 1, 1).await, (vec![], Some("unavailable")));
}

/// The head's round is left out: it is not signed, and a lower one is only an older hint.
#[tokio::test]
async fn no_byte_can_be_forged_even_with_the_right_checksum() {
    let chain = Chain::of(32);
    let stage = Stage::with(&chain).await;
    for object in objects() {
        let Some(good) = stage.store.peek(object).await else { continue };
        let signed = good.len() - 4 - if object == Object::Head { 8 } else { 0 };
        // Every field of the first entries, and a sample of the rest.
        for at in
            (0..signed).filter(|&at| at < 420 && at % 4 == 0 || at % 397 == 0 || at + 1 == signed)
        {
            stage.forge(object, |bytes| bytes[at] ^= 0x80).await;
            assert_ne!(stage.faults().await, [], "byte {at} of {object}");
            let (batches, _) = read(&stage, 1, 32).await;
            assert!(batches.iter().zip(&chain.batches).all(|(a, b)| a.entries == b.entries));
            stage.store.poke(object, Some(good.clone())).await;
        }
    }
}

#[tokio::test]
async fn a_log_that_too_few_members_signed_does_not_verify() {
    let mut chain = Chain::of(40);
    chain.log.signers = vec![0, 1];
    let mut chain = chain.grown_to(41);
    chain.log.signers = vec![0, 1, 2];
    let stage = Stage::with(&chain.grown_to(96)).await;
    assert_eq!(stage.faults().await, [(Object::Headers(Chunk(1)), "foreign")]);
}

#[tokio::test]
async fn certified_chunks_of_two_forks_do_not_pass_for_one_log() {
    // Both are in the segment of round 4, which no round settles.
    let common = Chain::of(85);
    let (theirs, ours) = (common.fork().grown_to(128), common.grown_to(128));
    let stage = Stage::with(&Chain::of(96)).await;
    stage.archive.write_chunk(&theirs.chunk(3)).await.unwrap();
    let [fifth, sixth] = [5, 6].map(|it| (Object::Round(Round(it)), "missing"));
    let faults = [(Object::Headers(Chunk(3)), "foreign"), fifth, sixth];
    assert_eq!(stage.verify(1, Some(128)).await.1, faults);

    let stage = Stage::with(&ours).await;
    let head =
        larkspur_archive::Head { certified: theirs.chunk(3).last().clone(), round: Round(0) };
    stage.archive.write_head(&head).await.unwrap();
    assert_eq!(stage.faults().await, [(Object::Head, "foreign")]);
}

#[tokio::test]
async fn a_header_with_a_false_history_does_not_verify() {
    let mut chain = Chain::of(31);
    let empty = Entries::new(Vec::new(), Vec::new());
    chain
        .batches
        .push(chain.log.append_with(32_000, empty, |it| it.history_root = Digest([1; 32])));
    assert_eq!(Stage::with(&chain).await.faults().await, [(Object::Headers(Chunk(0)), "foreign")]);
}

#[tokio::test]
async fn a_certified_log_that_lost_a_fork_is_exposed_by_the_round_that_settles_the_other() {
    let common = Chain::of(2 * BATCHES_PER_ROUND + 5);
    let (winner, loser) = (common.fork().grown_to(96), common.grown_to(96));
    let (stage, settled) = (Stage::with(&loser).await, Stage::with(&winner).await);
    let round = Object::Round(Round(3));
    stage.store.poke(round, settled.store.peek(round).await).await;
    let (report, faults) = stage.verify(42, Some(50)).await;
    assert_eq!(faults, [(Object::Headers(Chunk(1)), "foreign")]);
    assert_eq!(report.settled, Some(Height(46)));
}

#[tokio::test]
async fn a_round_from_an_abandoned_copy_of_the_ledger_does_not_verify() {
    let chain = Chain::of(96);
    let mut abandoned = Chain::new(Fixture::new(4)).grown_to(40).fork().grown_to(41);
    abandoned.batches.clone_from(&chain.batches);
    let (stage, other) = (Stage::with(&chain).await, Stage::empty(&chain));
    abandoned.batches.truncate(64);
    abandoned.rounds.push(chain.rounds[2].clone());
    abandoned.write(&other.archive).await.unwrap();
    let round = Object::Round(Round(2));
    stage.store.poke(round, other.store.peek(round).await).await;
    assert_eq!(stage.faults().await, [(Object::Round(Round(3)), "foreign"), (round, "foreign")]);
}

#[tokio::test]
async fn an_old_head_hides_neither_a_later_loss_nor_a_cut() {
    let stage = Stage::with(&Chain::of(256)).await;
    let old = Stage::with(&Chain::of(32)).await.store.peek(Object::Head).await;
    stage.store.poke(Object::Head, old).await;
    let (report, faults) = stage.verify(1, None).await;
    assert_eq!((report.batches, report.rounds, faults), (256, 12, vec![]));

    for lost in [Object::Headers(Chunk(1)), Object::Batches(Chunk(7)), Object::Round(Round(5))] {
        let good = stage.store.peek(lost).await;
        stage.store.poke(lost, None).await;
        assert_eq!(stage.faults().await, [(lost, "missing")]);
        stage.store.poke(lost, good).await;
    }
    // The rounds show that there were more chunks.
    for cut in (1..8).rev().map(|it| Object::Headers(Chunk(it))) {
        stage.store.poke(cut, None).await;
        assert_eq!(stage.faults().await, [(cut, "missing")]);
    }
}

#[tokio::test]
async fn a_cut_copys_missing_rounds_are_all_listed_beside_any_other_fault() {
    let stage = Stage::with(&Chain::of(96)).await;
    let lost = [Object::Head, Object::Round(Round(3)), Object::Round(Round(4))];
    for object in lost {
        stage.store.poke(object, None).await;
    }
    let mut expected = Vec::from(lost.map(|object| (object, "missing")));
    assert_eq!(stage.verify(1, Some(96)).await.1, expected);
    stage.store.poke(Object::Round(Round(2)), Some("rotten".into())).await;
    expected.insert(1, (Object::Round(Round(2)), "damaged"));
    assert_eq!(stage.verify(1, Some(96)).await.1, expected);
}

#[tokio::test]
async fn a_gap_among_the_chunks_that_are_being_written_is_no_fault() {
    let stage = Stage::with(&Chain::of(32)).await;
    stage.archive.write_chunk(&Chain::of(160).chunk(4)).await.unwrap();
    let (report, faults) = stage.verify(1, None).await;
    assert_eq!((report.batches, faults), (32, vec![]));
}

#[tokio::test]
async fn an_old_head_hides_no_gap_though_no_round_lies_beyond_it() {
    let chain = Chain::of(32 * 24);
    for beyond in [6, 7, 11, 23] {
        let stage = Stage::with(&Chain::of(32)).await;
        stage.archive.write_chunk(&chain.chunk(beyond)).await.unwrap();
        assert_eq!(stage.faults().await.first(), Some(&(Object::Headers(Chunk(1)), "missing")));
    }
}

#[tokio::test]
async fn a_bad_sector_is_reported_as_damage_and_repaired() {
    let chain = Chain::of(96);
    let stage = Stage::with(&chain).await;
    for object in [Object::Batches(Chunk(1)), Object::Headers(Chunk(1)), Object::Head] {
        stage.store.make_unreadable(object);
        assert_eq!(stage.faults().await, [(object, "damaged")]);
        chain.write(&stage.archive).await.unwrap();
        assert_eq!(stage.faults().await, []);
    }
}

#[tokio::test]
async fn an_old_head_hides_no_missing_round_of_a_given_range() {
    let stage = Stage::with(&Chain::of(256)).await;
    let old = Stage::with(&Chain::of(32)).await.store.peek(Object::Head).await;
    stage.store.poke(Object::Head, old).await;
    let mut missing = Vec::new();
    for cut in (9..=12).rev().map(|it| Object::Round(Round(it))) {
        stage.store.poke(cut, None).await;
        missing.insert(0, (cut, "missing"));
        assert_eq!(stage.verify(1, Some(256)).await.1, missing);
    }
    assert_eq!(stage.verify(1, Some(180)).await.1, []);
    let settling = Object::Round(Round(5));
    stage.store.poke(settling, None).await;
    assert_eq!(stage.verify(1, Some(100)).await.1, [(settling, "missing")]);
}
