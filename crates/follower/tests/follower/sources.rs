//! A follower whose sources fail it.

use std::{fs, sync::Arc};

use larkspur_archive::{
    Access, Archive, Chunk, Location, Object,
    fixtures::{Behaviour, FaultyStore},
};
use larkspur_follower::{Begin, Role};
use larkspur_proof::Height;

use crate::{
    archive::{archive, archiving, fill, grow, until_metric},
    archive_losses::damage_at_the_ledger,
    member::Script,
    stage::{Chain, Stage, eventually},
};

#[tokio::test]
async fn a_follower_that_waits_says_what_it_lacks_and_whom_it_has_asked() {
    let (mut stage, mut chain) = Stage::new().await;
    stage.config.begin = Begin::First;
    stage.serve(0..4, chain.add(0..1));
    stage.start();
    until_metric(&stage, "waits_for_history", 1).await;
    let said = String::from_utf8(stage.http("GET /readyz", b"").await.1).unwrap();
    let members = stage.committee.file().members.iter().map(|it| it.url.as_str());
    for part in members.chain(["lacks batch 2", "the ledger"]) {
        assert!(said.contains(part), "{said}");
    }
    stage.serve(0..4, chain.add(1..2));
    let has_it = async || (stage.metric("waits_for_history").await == 0).then_some(());
    eventually("it waits no longer", has_it).await;
}

#[tokio::test]
async fn a_wiped_follower_gives_up_no_history_while_an_archive_is_down() {
    let ((mut stage, mut chain, own), other) = (archiving().await, FaultyStore::new());
    (stage.config.role, stage.config.retention) = (Role::Follower, None);
    let second = Archive::new(other.clone(), stage.committee.clone());
    fill(archive(&stage), grow(&mut chain, 100)).await;
    fill(&second, &chain).await;
    own.poke(Object::Batches(Chunk(1)), None).await;
    other.behave(Behaviour::Down);
    stage.config.read_archive = Some(second);
    let pruned = Script { chain: chain.batches.clone(), pruned: 64, ..Script::default() };
    stage.script(0..4, pruned.clone());
    stage.start();
    let refused = || pruned.asked.lock().unwrap().iter().filter(|&&it| it == 33).count();
    let has_decided = async || (refused() > 8 || stage.status().await["height"] != 0).then_some(());
    eventually("it asks again, or begins", has_decided).await;
    other.behave(Behaviour::Honest);
    stage.until_height(Height(100)).await;
    assert_eq!(stage.status().await["oldest_height"], 1);
}

/// Where a wiped follower's log begins, if only the ledger's archive has batch 33. That archive is
/// down at first, or else looks empty.
async fn oldest_height_after_an_outage_at_the_ledger(looks_empty: bool) -> serde_json::Value {
    let (own, other) = (FaultyStore::new(), FaultyStore::new());
    let (mut stage, mut chain) = Stage::with_ledger_archive(Some(other.clone())).await;
    stage.config.archive = Some(Archive::new(own.clone(), stage.committee.clone()));
    (stage.config.role, stage.config.retention) = (Role::Follower, None);
    stage.config.begin = Begin::First;
    fill(archive(&stage), grow(&mut chain, 100)).await;
    own.poke(Object::Batches(Chunk(1)), None).await;
    stage.settle(&chain).await;
    let ledgers = Archive::new(other.clone(), stage.committee.clone());
    if !looks_empty {
        fill(&ledgers, &chain).await;
        other.behave(Behaviour::Down);
    }
    damage_at_the_ledger(&stage, chain.batches[32].entries.transactions()[0].bytes());
    let pruned = Script { chain: chain.batches.clone(), pruned: 64, ..Script::default() };
    stage.script(0..4, pruned.clone());
    stage.start();
    let refused = || pruned.asked.lock().unwrap().iter().filter(|&&it| it == 33).count();
    let has_decided = async || (refused() > 8 || stage.status().await["height"] != 0).then_some(());
    eventually("it asks again, or begins", has_decided).await;
    if looks_empty {
        fill(&ledgers, &chain).await;
    }
    other.behave(Behaviour::Honest);
    stage.until_height(Height(100)).await;
    stage.status().await["oldest_height"].take()
}

#[tokio::test]
async fn a_wiped_follower_gives_up_no_history_while_the_ledgers_archive_is_down() {
    assert_eq!(oldest_height_after_an_outage_at_the_ledger(false).await, 1);
}

#[tokio::test]
async fn a_wiped_follower_gives_up_history_while_the_ledgers_archive_looks_empty() {
    assert_eq!(oldest_height_after_an_outage_at_the_ledger(true).await, 1, "it gave up history");
}

/// A wiped follower whose own archive has lost the second chunk, which the members have pruned.
struct Loss {
    stage: Stage,
    chain: Chain,
    own: Arc<FaultyStore>,
    members: Script,
}

impl Loss {
    async fn new(ledgers_archive: Option<Arc<FaultyStore>>) -> Self {
        let ((mut stage, mut chain), own) =
            (Stage::with_ledger_archive(ledgers_archive).await, FaultyStore::new());
        stage.config.archive = Some(Archive::new(own.clone(), stage.committee.clone()));
        (stage.config.role, stage.config.retention) = (Role::Follower, None);
        stage.config.begin = Begin::First;
        fill(archive(&stage), grow(&mut chain, 100)).await;
        own.poke(LOST, None).await;
        let members = Script { chain: chain.batches.clone(), pruned: 64, ..Script::default() };
        stage.script(0..4, members.clone());
        Self { stage, chain, own, members }
    }

    /// Where its log begins, if `mend` comes only after it has asked for the chunk many times.
    async fn oldest_height(&mut self, mend: impl FnOnce()) -> serde_json::Value {
        let Self { stage, members, .. } = self;
        stage.start();
        let refused = || members.asked.lock().unwrap().iter().filter(|&&it| it == 33).count();
        let has_decided =
            async || (refused() > 40 || stage.status().await["height"] != 0).then_some(());
        eventually("it asks again, or begins", has_decided).await;
        mend();
        stage.until_height(Height(100)).await;
        stage.status().await["oldest_height"].take()
    }
}

const LOST: Object = Object::Batches(Chunk(1));

#[tokio::test]
async fn a_wiped_follower_waits_for_a_cold_chunk_only_if_its_own_archive_has_lost_it() {
    for (is_own_cold, expected) in [(false, 1), (true, 65)] {
        let other = FaultyStore::new();
        let mut loss = Loss::new(Some(other.clone())).await;
        let Loss { stage, chain, own, .. } = &loss;
        fill(&Archive::new(other.clone(), stage.committee.clone()), chain).await;
        other.freeze(Some(LOST));
        stage.settle(chain).await;
        damage_at_the_ledger(stage, chain.batches[32].entries.transactions()[0].bytes());
        if is_own_cold {
            fill(archive(stage), chain).await;
            own.freeze(Some(LOST));
        }
        assert_eq!(
            loss.oldest_height(|| other.freeze(is_own_cold.then_some(LOST))).await,
            expected
        );
    }
}

#[tokio::test]
async fn a_wiped_follower_gives_up_no_history_while_the_archive_that_it_reads_is_not_mounted() {
    let (mut loss, dir) = (Loss::new(None).await, tempfile::tempdir().unwrap());
    let [path, volume] = ["archive", "volume"].map(|it| dir.path().join(it));
    let store = Location::Directory(path.clone()).open(Access::Write, |_| None).unwrap();
    let other = Archive::new(store, loss.stage.committee.clone());
    fill(&other, &loss.chain).await;
    loss.stage.config.read_archive = Some(other);
    fs::rename(&path, &volume).and_then(|()| fs::create_dir(&path)).unwrap();
    assert_eq!(loss.oldest_height(|| fs::rename(&volume, &path).unwrap()).await, 1);
}

/// The two must not wait for each other.
#[tokio::test]
async fn an_empty_archive_that_the_ledger_reads_too_gets_past_a_chunk_that_nobody_has() {
    let store = FaultyStore::new();
    let Loss { mut stage, chain, .. } = Loss::new(Some(store.clone())).await;
    stage.config.archive = Some(Archive::new(store, stage.committee.clone()));
    stage.config.begin = Begin::Settled;
    stage.settle(&chain).await;
    damage_at_the_ledger(&stage, chain.batches[0].entries.transactions()[0].bytes());
    stage.start();
    let head = async || archive(&stage).head().await.ok().map(|it| it.certified.header.height);
    eventually("the head passes it", async || head().await.filter(|&it| it == Height(96))).await;
}
