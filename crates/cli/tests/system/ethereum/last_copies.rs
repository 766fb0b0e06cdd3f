//! The follower at the ledger's URL has the last copy of batches that are not posted (U8).

use std::{
    fs::{self, File},
    future::pending,
    sync::Arc,
};

use axum::{Router, routing::post};
use larkspur_api::{server, v1::ReadResponse};
use larkspur_base::{Backend, LastPosted, MEMBER_PAUSE, Monitor, Node};
use larkspur_client::{EthereumNode, MemberStatus, Outcome, Route};
use larkspur_ethereum::Account;
use larkspur_harness::faults::Action;
use larkspur_proof::{Preconfirmation, Transaction, codec::Codec};
use larkspur_provider::Faults;
use larkspur_store::Store;
use prost::Message;
use serde_json::json;
use tokio::{net::TcpListener, sync::watch};

use super::{
    bare::Bare,
    custody::Poster,
    faults::{chain, settle_a_payment},
    on_ethereum,
};
use crate::{
    damage::logs,
    stage::{Stage, metric, until, within},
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

/// The node has dropped the event of the last post, and the member's log is empty.
#[tokio::test]
async fn a_false_certificate_of_the_last_post_is_replaced_once_the_follower_is_mended() {
    let bare @ Bare { first, .. } = &Bare::deploy().await;
    let mut log = first.log();
    let posted = log.append(1, Vec::new());
    bare.post([posted.clone()], log.history.root()).await;
    let mut forged = posted.clone();
    let other = log.append(2, Vec::new()).certified.certificate.clone();
    Arc::make_mut(&mut forged.certified).certificate = other;

    let (served, current) = watch::channel(forged.clone());
    let read = async move || {
        let message = ReadResponse { batch: current.borrow().to_bytes().into() }.encode_to_vec();
        let frame = [&[0][..], &(message.len() as u32).to_be_bytes(), &message].concat();
        ([("content-type", "application/grpc")], frame)
    };
    let router = Router::new().route("/larkspur.v1.Ledger/Read", post(read));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = &format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(server::serve(listener, router, Default::default(), pending()));

    let faults = Faults { oldest_event_block: u64::MAX, ..Faults::default() };
    let ((_provider, node), dir) = (bare.through(faults).await, tempfile::tempdir().unwrap());
    let (committee, dir) = (&first.committee, dir.path());
    let store = Store::open(dir.join("log"), committee.clone(), Default::default()).unwrap();
    let own = Node { committee, dir, url, member: None, budget: Default::default() };
    let (posts, mut shown) = watch::channel(LastPosted::default());
    let (log, finding) = (store.reader.clone(), watch::Sender::default());
    let monitor = Monitor { log, peers: Vec::new(), pause: MEMBER_PAUSE, finding, posted: posts };
    tokio::spawn(node.connect(own).unwrap().ledger.run_monitor(monitor));
    for batch in [forged, posted] {
        served.send_replace(batch.clone());
        let is_shown = shown.wait_for(|it| it.header.as_ref() == Some(&*batch.certified));
        within("the member is shown the follower's certificate", is_shown).await.unwrap();
    }
}
