//! A follower that writes an archive, on a store that misbehaves.

use std::{path::Path, sync::Arc, time::Duration};

use futures::StreamExt;
use larkspur_archive::{
    Access, Archive, Chunk, EncodedChunk, Head, Location, Object,
    fixtures::{Behaviour, FaultyStore},
};
use larkspur_follower::Begin;
use larkspur_proof::{Height, Round, TransactionDraft, Via, codec::Codec};
use serde_json::json;

use crate::stage::{Chain, Stage, eventually};

/// The watcher keeps nothing for longer than it must.
pub async fn archiving() -> (Stage, Chain, Arc<FaultyStore>) {
    let ((mut stage, chain), store) = (Stage::new().await, FaultyStore::new());
    stage.config.archive = Some(Archive::new(store.clone(), stage.committee.clone()));
    (stage.config.begin, stage.config.retention) = (Begin::First, Some(Duration::ZERO));
    (stage, chain, store)
}

/// Has the follower write to a directory that nobody has marked.
pub fn use_directory(stage: &mut Stage, path: &Path) {
    let (location, committee) = (Location::Directory(path.into()), stage.committee.clone());
    stage.config.archive = Archive::open(&location, Access::Write, committee, |_| None).ok();
}

pub fn archive(stage: &Stage) -> &Archive {
    stage.config.archive.as_ref().unwrap()
}

pub fn grow(chain: &mut Chain, to: u64) -> &mut Chain {
    (chain.log.last.height.0..to).fold(chain, |chain, height| chain.add(height..height + 1))
}

/// The most batches in the first file: a small one, 31 large ones, and then one write of eight.
pub const FIRST_FILE: u64 = 40;
/// The store prunes a file at the first write after the next is full, here of a small batch and 32 large.
pub const TWO_FILES: u64 = FIRST_FILE + 33;

/// Batches of 1 MiB, whose transactions expire at once. The store prunes files of 32 MiB.
pub fn grow_large(chain: &mut Chain, to: u64) -> &mut Chain {
    let (network, payload) = (chain.fixture.committee.network(), &[7; 64 << 10]);
    for _ in chain.log.last.height.0..to {
        let expiry_ms = chain.log.last.log_time_ms + 1_000;
        let draft = |salt| TransactionDraft { network, via: Via::Either, expiry_ms, salt, payload };
        let transactions = (0..16).map(|salt| draft(salt).sign(&chain.fixture.sender)).collect();
        chain.batches.push(chain.log.append(expiry_ms, transactions));
    }
    chain
}

/// Settles `chain`, and has it absorb the round that did, which is when a follower prunes.
pub async fn settle_and_absorb(stage: &Stage, chain: &mut Chain) {
    stage.serve(0..4, chain);
    stage.until_settled(chain).await;
    // So what is added below takes a write of its own.
    stage.until_height(chain.log.last.height).await;
    let (height, mut rounds) =
        (chain.log.last.height, stage.ledger.rounds(chain.log.last.round().next()));
    while let Some(inbox) = rounds.next().await {
        chain.batches.push(chain.log.absorb(
            chain.log.last.log_time_ms + 1_000,
            &inbox,
            Vec::new(),
        ));
        if inbox.round.header.settled_height >= height {
            break;
        }
    }
    stage.serve(0..4, chain);
    stage.until_status("checked_round", json!(chain.log.last.round().0)).await;
}

pub async fn until_metric(stage: &Stage, name: &str, least: u64) {
    eventually(name, async || (stage.metric(name).await >= least).then_some(())).await;
}

pub async fn until_more_failures(stage: &Stage) {
    let name = "archive_failures_total";
    until_metric(stage, name, stage.metric(name).await + 4).await;
}

pub async fn until_whole(stage: &Stage, height: u64) -> Head {
    let reached = async || {
        archive(stage).head().await.ok().filter(|it| {
            it.certified.header.height.0 >= height && it.round == it.certified.header.round()
        })
    };
    let head = eventually("the archive's head", reached).await;
    let report = archive(stage).verify(Height(1), None, |fault| panic!("{fault}")).await.unwrap();
    assert!(report.batches >= height);
    head
}

pub fn has_first_file(stage: &Stage) -> bool {
    stage.watcher_file("log/000000000001.log").exists()
}

pub async fn until_pruned(stage: &Stage) {
    eventually("it prunes", async || (!has_first_file(stage)).then_some(())).await;
}

#[tokio::test]
async fn it_archives_batches_and_rounds_and_goes_on_after_a_restart() {
    let (mut stage, mut chain, _) = archiving().await;
    stage.start();
    settle_and_absorb(&stage, grow(&mut chain, 10)).await;
    let whole = Chunk::of(chain.log.last.height).next().last().0;
    stage.serve(0..4, grow(&mut chain, whole + 5));
    let head = until_whole(&stage, whole).await;
    assert!(head.round > Round(0) && head.certified == chain.batches[whole as usize - 1].certified);
    stage.until_height(Height(whole + 5)).await;
    assert_eq!(stage.metric("archive_lag_seconds").await, 5);

    stage.start();
    settle_and_absorb(&stage, &mut chain).await;
    let whole = Chunk::of(chain.log.last.height).last().0;
    stage.serve(0..4, grow(&mut chain, whole));
    assert!(until_whole(&stage, whole).await.round > head.round);
    let read = archive(&stage).batches(Height(1), whole as u32).map(Result::unwrap);
    assert_eq!(read.collect::<Vec<_>>().await, chain.batches);
    assert_eq!(stage.metric("archive_failures_total").await, 0);
}

/// Pauses that went on doubling would take minutes to get there.
#[tokio::test]
async fn it_keeps_trying_at_a_steady_pace_while_the_archive_is_down() {
    let (mut stage, _, store) = archiving().await;
    store.behave(Behaviour::Down);
    stage.start();
    until_metric(&stage, "archive_failures_total", 13).await;
}

/// A second follower, with no archive, shows when the first would have pruned.
#[tokio::test]
async fn it_prunes_nothing_while_the_archive_is_down_forgets_or_keeps_wrong_bytes() {
    let (mut stage, mut chain, store) = archiving().await;
    let (dir, listener) =
        (tempfile::tempdir().unwrap(), tokio::net::TcpListener::bind("127.0.0.1:0"));
    let plain = larkspur_follower::Config {
        archive: None,
        data: dir.path().into(),
        ..stage.config.clone()
    };
    let plain = larkspur_follower::Follower::open(plain, &larkspur_ledger::StandInBackend).unwrap();
    tokio::spawn(plain.run(listener.await.unwrap()));
    store.behave(Behaviour::Down);
    stage.start();
    settle_and_absorb(&stage, grow_large(&mut chain, TWO_FILES)).await;
    let first_file = dir.path().join("log/000000000001.log");
    eventually("the other follower prunes", async || (!first_file.exists()).then_some(())).await;

    for behaviour in [Behaviour::Down, Behaviour::Forgets, Behaviour::Garbles] {
        store.behave(behaviour);
        stage.start();
        stage.until_status("checked_round", json!(chain.log.last.round().0)).await;
        until_more_failures(&stage).await;
        assert_eq!(stage.metric("archive_confirmed_height").await, 0, "{behaviour:?}");
        // Closing the store lets it prune all that it may.
        stage.stop();
        assert!(has_first_file(&stage), "{behaviour:?}");
    }
    stage.start();
    until_more_failures(&stage).await;
    store.behave(Behaviour::Honest);
    until_pruned(&stage).await;
    let read = archive(&stage).batches(Height(1), 32).map(Result::unwrap);
    assert_eq!(read.collect::<Vec<_>>().await, chain.batches[..32]);
}

#[tokio::test]
async fn what_the_store_lost_long_after_it_was_written_is_written_again_before_it_is_pruned() {
    let (mut stage, mut chain, store) = archiving().await;
    stage.start();
    stage.serve(0..4, grow_large(&mut chain, TWO_FILES));
    until_whole(&stage, 64).await;
    store.poke(Object::Batches(Chunk(0)), None).await;
    store.poke(Object::Batches(Chunk(1)), Some("not a chunk".into())).await;
    settle_and_absorb(&stage, &mut chain).await;
    until_pruned(&stage).await;
    until_metric(&stage, "archive_confirmed_height", 64).await;
    assert_eq!(stage.metric("archive_repairs_total").await, 2);
    until_whole(&stage, 64).await;

    // Without a head it compares everything, and the ledger supplies what it has pruned.
    stage.stop();
    store.poke(Object::Batches(Chunk(0)), None).await;
    store.poke(Object::Head, None).await;
    stage.start();
    until_whole(&stage, 64).await;
}

/// The store keeps a batch until its ids have expired, whatever the retention.
#[tokio::test]
async fn a_chunk_is_not_read_back_while_an_unexpired_id_keeps_it_from_being_pruned() {
    let (mut stage, mut chain, _) = archiving().await;
    stage.start();
    let unexpired = grow(&mut chain, 40).fixture.transaction(1_000, u64::MAX / 2);
    chain.batches.push(chain.log.append(chain.log.last.log_time_ms + 1, vec![unexpired]));
    for _ in 0..3 {
        settle_and_absorb(&stage, grow(&mut chain, 70)).await;
        until_metric(&stage, "archive_height", 64).await;
        until_metric(&stage, "archive_confirmed_height", 32).await;
    }
    assert_eq!(stage.metric("archive_confirmed_height").await, 32);
}

#[tokio::test]
async fn a_follower_that_skipped_history_archives_it_from_the_ledger() {
    let (mut stage, mut chain, _) = archiving().await;
    stage.config.begin = Begin::Settled;
    stage.settle(grow(&mut chain, 40)).await;
    stage.serve(0..4, grow(&mut chain, 64));
    stage.start();
    until_whole(&stage, 64).await;
}

#[tokio::test]
async fn an_archive_of_the_other_side_of_a_fork_raises_an_alarm_and_is_not_added_to() {
    let (mut stage, mut ours, store) = archiving().await;
    let mut theirs = grow(&mut ours, 10).fork();
    grow(theirs.add(1_000..1_002), 32);
    let head = Head { certified: theirs.batches[31].certified.clone(), round: Round(0) };
    fill(archive(&stage), &theirs).await;
    archive(&stage).write_head(&head).await.unwrap();

    stage.serve(0..4, grow(&mut ours, 96));
    stage.start();
    assert_eq!(stage.until_evidence("two_headers").await, [1, 2]);
    stage.until_height(Height(96)).await;
    stage.stop();
    assert_eq!(until_whole(&stage, 32).await, head);
    assert_eq!(store.peek(Object::Batches(Chunk(1))).await, None);
}

/// Writes the whole chunks of `chain`, with no head and no round.
pub async fn fill(archive: &Archive, chain: &Chain) {
    for (number, batches) in (0..).zip(chain.batches.chunks_exact(Chunk::LEN as usize)) {
        let batches = batches.iter().map(|batch| batch.to_bytes().into()).collect();
        archive.write_chunk(&EncodedChunk::new(Chunk(number), batches).unwrap()).await.unwrap();
    }
}

/// The ledger is silent, and no member has a batch yet.
async fn reading() -> (Stage, Chain, Arc<FaultyStore>, Archive) {
    let (mut stage, chain, store) = archiving().await;
    let archive = stage.config.archive.take().unwrap();
    stage.config.read_archive = Some(archive.clone());
    stage.silence_ledger();
    (stage, chain, store, archive)
}

#[tokio::test]
async fn an_empty_follower_starts_from_the_archive_alone_and_returns_to_it_when_nobody_has_more() {
    let (mut stage, mut chain, store, archive) = reading().await;
    fill(&archive, grow(&mut chain, 70)).await;
    stage.start();
    stage.until_height(Height(64)).await;
    fill(&archive, grow(&mut chain, 100)).await;
    stage.until_height(Height(96)).await;

    store.behave(Behaviour::Down);
    stage.serve(0..4, &chain);
    stage.start();
    stage.until_height(Height(100)).await;
    assert_eq!(stage.hand_in(&chain.confirmed(33)).await.1["finding"], "consistent");
}

#[tokio::test]
async fn the_archive_alone_leads_a_follower_through_changes_of_committee() {
    let (mut stage, mut chain, _, archive) = reading().await;
    stage.hand_over(grow(&mut chain, 10), 4..8).await;
    stage.hand_over(grow(&mut chain, 31), 8..12).await;
    fill(&archive, grow(&mut chain, 64)).await;
    stage.start();
    stage.until_height(Height(64)).await;

    stage.serve(8..12, grow(&mut chain, 70));
    stage.until_height(Height(70)).await;
    assert_eq!(stage.alarms().await, []);
}

#[tokio::test]
async fn it_archives_a_log_of_several_epochs() {
    let (mut stage, mut chain, _) = archiving().await;
    stage.hand_over(grow(&mut chain, 10), 4..8).await;
    stage.serve(0..8, grow(&mut chain, 70));
    stage.start();
    stage.until_height(Height(70)).await;
    assert_eq!(until_whole(&stage, 64).await.certified.header.epoch, 2);
}

#[tokio::test]
async fn a_batch_of_the_archive_that_no_quorum_signed_is_not_taken() {
    let (mut stage, mut ours, _, archive) = reading().await;
    let mut forged = grow(&mut ours, 40).clone();
    forged.log.signers = vec![0, 1];
    fill(&archive, grow(forged.add(1_000..1_002), 64)).await;
    stage.serve(0..4, grow(&mut ours, 70));
    stage.start();
    stage.until_height(Height(70)).await;
    assert_eq!(stage.hand_in(&ours.confirmed(41)).await.1["finding"], "consistent");
    assert_eq!(stage.alarms().await, []);
}

#[tokio::test]
async fn an_archive_that_goes_on_with_another_side_of_a_fork_raises_an_alarm() {
    let (mut stage, mut ours, _, archive) = reading().await;
    let mut theirs = grow(&mut ours, 10).fork();
    stage.serve(0..4, grow(&mut ours, 20));
    stage.start();
    stage.until_height(Height(20)).await;
    fill(&archive, grow(theirs.add(1_000..1_002), 32)).await;
    assert_eq!(stage.until_evidence("broken_chain").await, [1, 2]);
}
