//! An Ethereum node has dropped the events of old rounds, and somebody still needs one (U2).

use std::{fs, net::SocketAddr, time::Duration};

use larkspur_archive::Object;
use larkspur_client::EthereumNode;
use larkspur_harness::faults::Action;
use larkspur_proof::{MemberId, Round};
use serde_json::json;

use super::{
    custody::{Poster, wipe},
    faults::{chain, final_round, settle_a_payment},
    node::{Node, quantity},
    on_ethereum,
};
use crate::{
    damage::flip,
    followers::{start_follower, start_follower_with_urls},
    stage::{Stage, http_get, metric, until, within},
};

/// A node that has none of the events so far, and a round that has all of its own after those.
async fn forgetful_node(stage: &Stage) -> (Node, Round) {
    let node = Node::of(chain(stage)).await;
    let block = chain(stage).call("eth_blockNumber", json!([])).await.unwrap();
    node.drop_events_before(quantity(&block));
    // A payment that is made now settles in a later block.
    settle_a_payment(stage).await;
    (node, final_round(stage).await.next())
}

async fn until_absorbed(stage: &Stage, round: Round) {
    let absorbed = async || stage.till.confirm(1).await[0].header().round();
    until("the log absorbs a later round", async || absorbed().await >= round).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn wiped_members_read_new_rounds_though_nobody_has_the_first() {
    let mut stage = Stage::start(on_ethereum(1)).await;
    settle_a_payment(&stage).await;
    stage.cluster.kill_ledger().await;
    let first = stage.cluster.layout().ledger_archive().join(Object::Round(Round(1)).to_string());
    _ = fs::remove_file(first);
    let _poster = Poster::start(&stage, "poster").await;
    let (node, round) = forgetful_node(&stage).await;
    until_absorbed(&stage, round).await;
    for member in [MemberId(0), MemberId(1)] {
        stage.configure(member, |config| config.ethereum_url = Some(node.url.clone()));
        wipe(&mut stage, member).await;
    }
    until_absorbed(&stage, final_round(&stage).await.plus(2)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_member_that_cannot_read_the_next_round_says_so() {
    let mut stage = Stage::start(on_ethereum(1)).await;
    let node = Node::of(chain(&stage)).await;
    stage.cluster.kill_ledger().await;
    for member in stage.everyone().iter() {
        stage.configure(member, |config| config.ethereum_url = Some(node.url.clone()));
    }
    stage.hit_all(Action::Kill).await;
    node.drop_events_before(u64::MAX);
    let _poster = Poster::start(&stage, "poster").await;
    stage.hit_all(Action::Restart).await;
    let admin = stage.config(MemberId(0)).admin_listen;
    let says_so = |it: String| it.contains("it lacks round");
    until("it says so", async || http_get(admin, "/readyz").await.is_some_and(says_so)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn members_that_all_restart_do_not_need_the_event_of_the_last_post() {
    let mut stage = Stage::start(on_ethereum(1)).await;
    settle_a_payment(&stage).await;
    stage.cluster.kill_ledger().await;
    stage.hit_all(Action::Kill).await;
    let node = Node::of(chain(&stage)).await;
    node.drop_events_before(u64::MAX);
    for member in stage.everyone().iter() {
        stage.configure(member, |config| config.ethereum_url = Some(node.url.clone()));
    }
    stage.hit_all(Action::Restart).await;
    stage.till.confirm(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_with_no_archive_takes_old_rounds_from_the_one_at_the_ledgers_url() {
    let stage = Stage::start(on_ethereum(1)).await;
    settle_a_payment(&stage).await;
    let (node, round) = forgetful_node(&stage).await;
    let flags = format!("--data late --ethereum-url {}", node.url);
    let (_follower, urls) = start_follower_with_urls(&stage, &flags).await;
    let address: SocketAddr = urls["url"].as_str().unwrap()["http://".len()..].parse().unwrap();
    let checked = async || metric(address, "larkspur_follower_checked_round").await;
    until("it has checked every round", async || checked().await >= Some(round.0)).await;
}

/// Round 1 may settle nothing. The other forces a transaction, and the writer has lost its own copy.
#[tokio::test(flavor = "multi_thread")]
async fn damaged_rounds_of_the_archive_are_rebuilt_from_the_log_if_no_copy_is_left() {
    let mut stage = Stage::start(on_ethereum(1)).await;
    let (_paying, node) = (stage.till.keep_paying(), Node::of(chain(&stage)).await);
    settle_a_payment(&stage).await;
    let exit = stage.client.draft(b"exit", Duration::from_secs(280)).sign(&stage.till.key);
    let ethereum = stage.cluster.ethereum().unwrap();
    let slot = within("a slot is final", ethereum.force(exit)).await.unwrap();
    let dir = stage.cluster.layout().dir().to_owned();
    larkspur_archive::mark(&dir.join("second")).unwrap();
    let flags = format!("--data own --archive second --ethereum-url {}", node.url);
    let _follower = start_follower(&stage, &flags).await;
    let path = |root: &str, round| dir.join(root).join(Object::Round(round).to_string());
    let later = slot.round.plus(2);
    let is_stored = async || path("second", later).exists() && path("own/settled", later).exists();
    until("its round is archived", is_stored).await;

    stage.cluster.kill_ledger().await;
    node.drop_events_before(u64::MAX);
    let rounds = [Round(1), slot.round];
    let read = || rounds.map(|round| fs::read(path("second", round)).ok());
    let whole = read();
    for round in rounds {
        fs::remove_file(path("own/settled", round)).unwrap();
        flip(&path("second", round), 100);
    }
    until("both are repaired", async || read() == whole).await;
}
