//! On Ethereum the archives have the only lasting copy of the log, and perhaps of old rounds.

use std::{fs, sync::Arc, time::Duration};

use larkspur_archive::{Archive, Chunk, Object};
use larkspur_client::{Client, EthereumNode, Key, Options};
use larkspur_ethereum::Ethereum;
use larkspur_harness::faults::Action;
use larkspur_proof::{Inbox, Round, merkle::History};
use object_store::memory::InMemory;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use super::{
    bare::Bare,
    faults::{chain, final_round, settle_a_payment},
    node::{Node, quantity},
    on_ethereum,
};
use crate::{
    followers::start_follower,
    stage::{Stage, larkspur, until, within},
};

#[tokio::test]
async fn a_new_follower_takes_old_rounds_from_the_archive_if_its_node_has_dropped_their_events() {
    let stage = Stage::start(on_ethereum(1)).await;
    let (paying, paid) = (stage.till.keep_paying(), stage.till.confirm(1).await.remove(0));
    let exit = stage.client.draft(b"exit", Duration::from_secs(280)).sign(&stage.till.key);
    let slot = within("a slot is final", stage.client.force(&exit)).await.unwrap().position();
    until("its round is final", async || final_round(&stage).await >= slot.round).await;

    let node = Node::of(chain(&stage)).await;
    let block = chain(&stage).call("eth_blockNumber", json!([])).await.unwrap();
    node.drop_events_before(quantity(&block));
    settle_a_payment(&stage).await;
    let later = Object::Round(final_round(&stage).await).to_string();
    let later = stage.cluster.layout().ledger_archive().join(later);
    until("the archive has those rounds", async || later.exists()).await;

    let flags = format!("--data new --read-archive ledger/archive --ethereum-url {}", node.url);
    let (_follower, url) = start_follower(&stage, &flags).await;
    let ethereum = stage.cluster.ethereum().map(|it| Arc::new(it.clone()) as _);
    let options = Options { ledger_url: Some(url), ethereum, ..Options::default() };
    let client = Client::new(stage.cluster.committee().clone(), options).unwrap();
    let recent = stage.till.confirm(1).await.remove(0);
    for (id, position) in
        [(recent.id, recent.position()), (paid.id, paid.position()), (*exit.id(), slot)]
    {
        let proof = within("the new follower proves it", client.wait_settled(Key::Id(id))).await;
        assert_eq!(proof.unwrap().position(), position);
    }
    drop(paying);
    stage.finish().await;
}

#[tokio::test]
async fn a_round_from_an_archive_counts_only_if_the_contract_has_its_digest() {
    let Bare { chain, first, node, .. } = &Bare::deploy().await;
    within("a round is final", node.close(Round(1))).await.unwrap();
    let genuine = node.inbox(Round(1)).await.unwrap().unwrap();
    let mut forged = genuine.clone();
    forged.round.header.closed_ms += 1;
    let archive_of = async |inbox: &Inbox| {
        let archive = Archive::new(Arc::new(InMemory::new()), first.committee.clone());
        archive.write_round(inbox.clone(), History::default()).await.unwrap();
        archive
    };
    let archives = [archive_of(&forged).await, archive_of(&genuine).await];

    let forgetful = Node::of(chain).await;
    forgetful.drop_events_before(u64::MAX);
    let reader = Ethereum::new(&forgetful.url, first.committee.clone()).unwrap();
    for (count, expected) in [(0, None), (1, None), (2, Some(Some(genuine)))] {
        let reader = reader.clone().with_archives(archives[..count].iter().cloned().collect());
        assert_eq!(reader.inbox(Round(1)).await.ok(), expected);
    }
}

#[tokio::test]
async fn what_an_archive_acknowledged_and_then_lost_or_changed_under_load_is_written_again() {
    let mut options = on_ethereum(1);
    options.parameters.max_lifetime_ms = 4_000;
    let mut stage = Stage::start(options).await;
    let (paying, node) = (stage.till.keep_paying(), chain(&stage).url());
    let dir = &stage.cluster.layout().dir().to_owned();
    larkspur_archive::mark(&dir.join("second")).unwrap();
    let flags = format!("--data own --archive second --retention-seconds 1 --ethereum-url {node}");
    let follower = start_follower(&stage, &flags).await.0;
    let pid = Pid::from_raw(follower.id().unwrap().cast_signed()).unwrap();

    // While nothing settles, the follower cannot prune these chunks.
    stage.cluster.kill_ledger().await;
    let newest = Chunk::of(stage.till.confirm(1).await[0].header().height);
    let [lost, changed, later] = [1, 2, 3].map(|ahead| Chunk(newest.0 + ahead));
    let verified = async |field: &str| {
        let (exit, lines) =
            larkspur(dir, &format!("archive verify second --ethereum-url {node}")).await;
        lines[0][field].as_u64().filter(|_| exit == 0)
    };
    until("they are archived", async || verified("last_height").await >= Some(later.last().0))
        .await;
    let path = |chunk| dir.join(format!("second/{}", Object::Batches(chunk)));
    // Its scrub must not repair them before they are seen to be wrong.
    kill_process(pid, Signal::STOP).unwrap();
    fs::remove_file(path(lost)).unwrap();
    let mut bytes = fs::read(path(changed)).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    fs::write(path(changed), bytes).unwrap();
    assert_eq!(verified("last_height").await, None);
    kill_process(pid, Signal::CONT).unwrap();

    stage.cluster.heal_all().await.unwrap();
    let is_whole = async || verified("settled_height").await >= Some(later.last().0);
    until("the archive is whole again", is_whole).await;
    drop(paying);
    stage.finish().await;
}

/// A member reads on from the last round that its log has absorbed.
#[tokio::test]
async fn members_take_a_round_from_the_archive_if_their_node_has_dropped_its_events() {
    let mut stage = Stage::start(on_ethereum(1)).await;
    let (_paying, node) = (stage.till.keep_paying(), Node::of(chain(&stage)).await);
    settle_a_payment(&stage).await;
    stage.hit_all(Action::Kill).await;
    node.stop_finalizing(chain(&stage)).await;
    for member in stage.everyone().iter() {
        stage.configure(member, |config| config.ethereum_url = Some(node.url.clone()));
    }
    stage.hit_all(Action::Restart).await;
    let shown = Ethereum::new(&node.url, stage.cluster.committee().clone()).unwrap();
    let last = shown.newest().await.unwrap().unwrap().round;
    let archived = stage.cluster.layout().ledger_archive().join(Object::Round(last).to_string());
    until("the archive has the last absorbed round", async || archived.exists()).await;
    until("a later round is final", async || final_round(&stage).await > last).await;

    stage.hit_all(Action::Kill).await;
    let block = node.faults().finalized_block.take().unwrap();
    node.drop_events_before(block + 1);
    assert!(shown.inbox(last).await.is_err());
    stage.hit_all(Action::Restart).await;
    let absorbed = async || stage.till.confirm(1).await[0].header().round();
    until("they absorb a later round", async || absorbed().await > last).await;
}
