//! Open bugs of a log whose next batch every member has pruned.

use std::{path::Path, sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use larkspur_api::{ChannelError, Code};
use larkspur_archive::Chunk;
use larkspur_base::{Backend, Base, Batches, Node, fetch::Run};
use larkspur_follower::{Begin, Config, Follower};
use larkspur_ledger::StandInBackend;
use larkspur_proof::{Committee, Height};
use tokio::{net::TcpListener, time::timeout};

use crate::{
    archive::{archive, archiving, fill, grow},
    member::Script,
    stage::{Chain, Stage, eventually},
};

/// How long a test waits for what its bug prevents. The follower tries again every 50 ms.
const PATIENCE: Duration = Duration::from_secs(4);

fn serve_pruned(stage: &Stage, chain: &Chain, pruned: usize) {
    stage.script(0..4, Script { chain: chain.batches.clone(), pruned, ..Script::default() });
}

/// The ledger at this URL as a contract: it settles batches, and gives none back.
struct Contract(String);

struct NoBatches;

impl Batches for NoBatches {
    fn read(&self, _: Height, _: u32) -> Run {
        stream::iter([Err(Code::Unreachable.into())]).boxed()
    }
}

impl Backend for Contract {
    fn create(&self, dir: &Path, committee: &Committee) {
        StandInBackend.create(dir, committee);
    }

    fn distrust(&self, dir: &Path, committee: &Committee) -> Result<(), larkspur_store::Error> {
        StandInBackend.distrust(dir, committee)
    }

    fn connect(&self, node: Node<'_>) -> Result<Base, ChannelError> {
        let base = StandInBackend.connect(Node { url: &self.0, ..node })?;
        Ok(Base { batches: Arc::new(NoBatches), ..base })
    }
}

/// Runs a watcher on `data` until `chain` has settled. The follower that the committee file names is down.
async fn post_without_the_follower(stage: &Stage, data: &Path, chain: &Chain) {
    let (mut file, follower) = (stage.committee.file().clone(), TcpListener::bind("127.0.0.1:0"));
    let follower = follower.await.unwrap();
    let contract = Contract(file.ledger.url);
    file.ledger.url = format!("http://{}", follower.local_addr().unwrap());
    let config = Config {
        poll_interval: Duration::from_millis(50),
        ..Config::watcher(Committee::new(file).unwrap().into(), data.into())
    };
    let watcher = Follower::open(config, &contract).unwrap();
    let hang_up = async {
        loop {
            drop(follower.accept().await);
        }
    };
    tokio::select! {
        Err(error) = watcher.run(TcpListener::bind("127.0.0.1:0").await.unwrap()) => panic!("{error}"),
        never = hang_up => never,
        () = stage.until_settled(chain) => {}
    }
}

/// A watcher has stopped at height 2. Members have since pruned up to 6, and all but batch 9 has settled.
async fn after_a_watchers_absence() -> (Stage, Chain) {
    let (mut stage, mut chain) = Stage::new().await;
    stage.serve(0..4, grow(&mut chain, 2));
    stage.start();
    stage.until_settled(&chain).await;
    stage.stop();
    stage.settle(grow(&mut chain, 8)).await;
    serve_pruned(&stage, grow(&mut chain, 9), 6);
    (stage, chain)
}

#[tokio::test]
async fn a_watcher_on_an_empty_disk_posts_while_the_follower_is_down() {
    let ((stage, chain), empty) = (after_a_watchers_absence().await, tempfile::tempdir().unwrap());
    post_without_the_follower(&stage, empty.path(), &chain).await;
}

#[tokio::test]
#[should_panic(expected = "the watcher waits for batches that have settled")]
async fn known_issue_a_watcher_that_was_away_posts_nothing_while_the_follower_is_down() {
    let (stage, chain) = after_a_watchers_absence().await;
    let posted = post_without_the_follower(&stage, &stage.config.data, &chain);
    let posted = timeout(PATIENCE, posted).await;
    assert!(posted.is_ok(), "the watcher waits for batches that have settled");
}

#[tokio::test]
#[should_panic(expected = "the follower waits where its archive ends")]
async fn known_issue_skipping_history_by_a_stale_archive_stalls_a_follower() {
    let (mut stage, mut chain, _) = archiving().await;
    fill(archive(&stage), grow(&mut chain, Chunk::LEN)).await;
    serve_pruned(&stage, grow(&mut chain, Chunk::LEN + 8), Chunk::LEN as usize + 4);
    stage.config.read_archive = stage.config.archive.take();
    stage.config.begin = Begin::Settled;
    stage.silence_ledger();
    stage.start();
    let has_begun = async || (stage.status().await["height"].as_u64()? >= Chunk::LEN).then_some(());
    eventually("it begins", has_begun).await;
    let is_level = timeout(PATIENCE, stage.until_height(chain.log.last.height)).await;
    assert!(is_level.is_ok(), "the follower waits where its archive ends");
}
