//! The follower at the ledger's URL has the last copy of batches that are not posted (U8).

use std::fs::{self, File};

use larkspur_client::{EthereumNode, MemberStatus, Outcome, Route};
use larkspur_ethereum::Account;
use larkspur_harness::faults::Action;
use larkspur_proof::{Preconfirmation, Transaction};
use serde_json::json;

use super::{
    custody::Poster,
    faults::{chain, settle_a_payment},
    on_ethereum,
};
use crate::{
    damage::logs,
    stage::{Stage, metric, until},
};

/// The members are killed after a payment, which the follower has stored and has no ether to post.
async fn strand(stage: &mut Stage) -> (Transaction, Preconfirmation) {
    settle_a_payment(stage).await;
    let poster = Account::load(&stage.cluster.layout().ledger_key()).unwrap().address();
    chain(stage).call("anvil_setBalance", json!([poster, "0x0"])).await.unwrap();
    let payment = stage.till.sign(1, 64).remove(0);
    let Outcome::Confirmed(paid) = stage.till.insist(&payment, Route::Nearest).await else {
        panic!("the payment is refused")
    };
    let (admin, height) = (stage.cluster.ledger_admin().unwrap(), paid.header().height);
    let has_it = async || metric(admin, "larkspur_watcher_height").await >= Some(height.0);
    until("the follower has it", has_it).await;
    stage.hit_all(Action::Kill).await;
    (payment, paid)
}

#[tokio::test(flavor = "multi_thread")]
async fn members_that_have_all_lost_a_batch_take_it_from_the_follower() {
    let mut stage = Stage::start(on_ethereum(1)).await;
    let (payment, paid) = strand(&mut stage).await;
    let mut cut = 0;
    for log in stage.everyone().iter().flat_map(|it| logs(&stage.config(it).data)) {
        let (bytes, sought) = (fs::read(&log).unwrap(), payment.bytes());
        if let Some(at) = bytes.windows(sought.len()).position(|it| it == sought) {
            File::options().write(true).open(log).unwrap().set_len(at as u64).unwrap();
            cut += 1;
        }
    }
    assert!(cut >= 3, "a quorum has stored the payment");
    stage.hit_all(Action::Restart).await;
    let height = paid.header().height;
    let has_it =
        |it: &MemberStatus| it.certified.as_ref().is_some_and(|it| it.header.height >= height);
    for member in stage.everyone().iter() {
        stage.status_once(member, "has the batch again", has_it).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watcher_posts_what_only_the_follower_has() {
    let mut stage = Stage::start(on_ethereum(1)).await;
    // An empty log could not begin without the members (X13).
    let away = Poster::start(&stage, "poster").await;
    until("the watcher has a log", async || away.status("height").await > 0).await;
    drop(away);
    let (_, paid) = strand(&mut stage).await;
    let (_poster, node) =
        (Poster::start(&stage, "poster").await, stage.cluster.ethereum().unwrap());
    until("the payment is settled", async || {
        node.newest().await.unwrap().is_some_and(|it| it.settled_head > paid.position())
    })
    .await;
}
