//! An Ethereum node that does not know must lead nobody to say no.

use std::{
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use axum::response::{IntoResponse, Response};
use http_body_util::{BodyExt, Full};
use larkspur_api::v1::{Standing, standing::Proof};
use larkspur_client::{Client, Code, EthereumNode, Fate, Forced, Key, Options, Outcome};
use larkspur_ethereum::Ethereum;
use larkspur_follower::{Config, Follower};
use larkspur_harness::faults::{Action, Target};
use larkspur_proof::{
    Committee, FinalRound, ForcedReceipt, Position, Round, TransactionDraft, Via, codec::Codec,
};
use prost::Message;
use serde_json::json;
use tokio::net::TcpListener;

use super::{
    bare::Bare,
    faults::{chain, final_round},
    node::{Node, quantity},
    on_ethereum,
};
use crate::stage::{Stage, seats, until, within};

const NOBODY: &str = "http://127.0.0.1:0";

#[tokio::test]
async fn an_empty_answer_shows_the_absence_of_no_slot_and_no_round() {
    let (_seats, bare) = (seats(1).await, Bare::deploy().await);
    let expiry_ms = (UNIX_EPOCH.elapsed().unwrap() + Duration::from_secs(200)).as_millis() as u64;
    let (network, via) = (bare.first.committee.network(), Via::Ledger);
    let draft = TransactionDraft { network, via, expiry_ms, salt: 0, payload: b"exit" };
    let exit = draft.sign(&bare.first.sender);
    let slot = within("a slot is final", bare.node.force(exit.clone())).await.unwrap();
    within("its round is final", bare.node.close(slot.round)).await.unwrap();

    let provider = Node::of(&bare.chain).await;
    let node = Ethereum::new(&provider.url, bare.first.committee.clone()).unwrap();
    assert_eq!(node.slot(*exit.id()).await.unwrap().position, Some(slot));
    provider.answer_nothing_to("slotOf(bytes32)");
    assert_eq!(node.slot(*exit.id()).await.map_err(|it| it.code), Err(Code::Unreachable));
    provider.answer_nothing_to("newestRound()");
    assert_eq!(node.newest().await.map_err(|it| it.code), Err(Code::Unreachable));
    provider.answer_nothing_to("roundDigest(uint64)");
    assert_eq!(node.digest(slot.round).await.map_err(|it| it.code), Err(Code::Unreachable));
    assert_eq!(node.inbox(slot.round).await.map_err(|it| it.code), Err(Code::Unreachable));
}

#[tokio::test]
async fn a_void_slot_is_not_given_for_a_settled_payment_while_the_follower_is_down() {
    let mut stage = Stage::start(on_ethereum(1)).await;
    let paid = stage.till.confirm(1).await.remove(0);
    let forced = stage.client.force(paid.transaction.as_ref().unwrap());
    let slot = within("a slot is final", forced).await.unwrap().position();
    stage.round_once("the head has passed it", |round| round.settled_head > slot).await;
    stage.cluster.kill_ledger().await;
    let found = stage.client.ledger_inclusion(Key::Id(paid.id)).await;
    assert_eq!(found.map_err(|it| it.code()), Err(Some(Code::Unreachable)));
}

/// The gRPC response to a look-up.
pub fn answer_with(proof: Proof) -> Response {
    let message = Standing { proof: Some(proof) }.encode_to_vec();
    let frame = [&[0][..], &(message.len() as u32).to_be_bytes(), &message].concat();
    let mut trailers = axum::http::HeaderMap::new();
    trailers.insert("grpc-status", 0.into());
    let body = Full::<axum::body::Bytes>::from(frame);
    let body = body.with_trailers(std::future::ready(Some(Ok(trailers))));
    ([("content-type", "application/grpc")], axum::body::Body::new(body)).into_response()
}

/// The URL of a server that answers every call with this proof.
async fn always_answering(proof: Proof) -> String {
    let router = axum::Router::new().fallback(async move || answer_with(proof));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let forever = std::future::pending();
    tokio::spawn(larkspur_api::server::serve(listener, router, Default::default(), forever));
    url
}

#[tokio::test]
async fn a_lying_follower_cannot_withhold_a_forced_proof() {
    let (_seats, bare) = (seats(1).await, Bare::deploy().await);
    let expiry_ms = (UNIX_EPOCH.elapsed().unwrap() + Duration::from_secs(200)).as_millis() as u64;
    let (exit, committee) = (bare.first.transaction(0, expiry_ms), &bare.first.committee);
    let position = within("a slot is final", bare.node.force(exit.clone())).await.unwrap();
    within("its round is final", bare.node.close(position.round)).await.unwrap();
    let receipt = ForcedReceipt { id: *exit.id(), position, signature: FinalRound::NO_SIGNATURE };
    for lie in [Proof::Receipt(receipt.to_bytes().into()), Proof::ForcedProof("junk".into())] {
        let options = Options {
            ledger_url: Some(always_answering(lie).await),
            member_urls: committee.ids().map(|id| (id, NOBODY.into())).collect(),
            ethereum: Some(Arc::new(Ethereum::new(&bare.chain.url(), committee.clone()).unwrap())),
            ..Options::default()
        };
        let fate = Client::new(committee.clone(), options).unwrap().fate(&exit).await;
        assert!(matches!(&fate, Ok(Fate::Settled(it)) if it.position() == position), "{fate:?}");
    }
}

/// Runs a follower on `node` during `story`, which gets a client of its settlement port.
async fn with_follower(committee: &Arc<Committee>, node: &Node, story: impl AsyncFnOnce(Client)) {
    let dir = tempfile::tempdir().unwrap();
    let node = Arc::new(Ethereum::new(&node.url, committee.clone()).unwrap());
    let mut config = Config::new(committee.clone(), dir.path().join("follower"));
    config.ethereum = Some(node.clone());
    let follower = Follower::open(config, &*node).unwrap();
    let listen = async || TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (main, settlement) = (listen().await, listen().await);
    let options = Options {
        ledger_url: Some(format!("http://{}", settlement.local_addr().unwrap())),
        member_urls: committee.ids().map(|id| (id, NOBODY.into())).collect(),
        ethereum: Some(node),
        ..Options::default()
    };
    let serving = follower.serve_ledger(settlement);
    tokio::select! {
        Err(error) = serving => panic!("{error}"),
        Err(error) = follower.run(main) => panic!("{error}"),
        () = story(Client::new(committee.clone(), options).unwrap()) => {}
    }
}

/// Waits until the follower says this of a position that nothing has.
async fn until_it_says(client: &Client, expected: Result<(), Code>) {
    let unused = Key::Position(Position { round: Round(1 << 40), offset: 0 });
    until(&format!("the follower says {expected:?}"), async || {
        let said = client.ledger_inclusion(unused).await;
        said.map(drop).map_err(|it| it.code()) == expected.map_err(Some)
    })
    .await;
}

#[tokio::test]
async fn a_follower_denies_nothing_while_its_log_has_a_round_that_its_node_lacks() {
    let stage = Stage::start(on_ethereum(1)).await;
    let node = Node::of(chain(&stage)).await;
    with_follower(stage.cluster.committee(), &node, async |client| {
        until("a round is final", async || final_round(&stage).await > Round(0)).await;
        until_it_says(&client, Ok(())).await;
        node.stop_finalizing(chain(&stage)).await;
        until_it_says(&client, Err(Code::CatchingUp)).await;
    })
    .await;
}

#[tokio::test]
async fn a_follower_with_no_member_denies_nothing_while_its_node_gets_no_new_block() {
    let (_seats, bare) = (seats(1).await, Bare::deploy().await);
    let mut file = bare.first.committee.file().clone();
    file.ledger.url = NOBODY.into();
    file.members.iter_mut().for_each(|member| member.url = NOBODY.into());
    let (committee, node) = (Arc::new(Committee::new(file).unwrap()), Node::of(&bare.chain).await);
    with_follower(&committee, &node, async |client| {
        until_it_says(&client, Ok(())).await;
        bare.chain.call("evm_setIntervalMining", serde_json::json!([0])).await.unwrap();
        until_it_says(&client, Err(Code::CatchingUp)).await;
        bare.chain.call("evm_setIntervalMining", serde_json::json!([1])).await.unwrap();
        until_it_says(&client, Ok(())).await;
    })
    .await;
}

#[tokio::test]
async fn ones_own_follower_that_is_down_does_not_withhold_a_forced_proof() {
    let (_seats, bare) = (seats(1).await, Bare::deploy().await);
    let expiry_ms = (UNIX_EPOCH.elapsed().unwrap() + Duration::from_secs(200)).as_millis() as u64;
    let (exit, committee) = (bare.first.transaction(0, expiry_ms), &bare.first.committee);
    let position = within("a slot is final", bare.node.force(exit.clone())).await.unwrap();
    within("its round is final", bare.node.close(position.round)).await.unwrap();
    let options = Options {
        ledger_url: Some(NOBODY.into()),
        is_own_follower: true,
        member_urls: committee.ids().map(|id| (id, NOBODY.into())).collect(),
        ethereum: Some(Arc::new(Ethereum::new(&bare.chain.url(), committee.clone()).unwrap())),
        ..Options::default()
    };
    let fate = Client::new(committee.clone(), options).unwrap().fate(&exit).await;
    assert!(matches!(&fate, Ok(Fate::Settled(it)) if it.position() == position), "{fate:?}");
}

#[tokio::test]
async fn ones_own_follower_shows_what_is_dead_though_the_node_has_dropped_its_events() {
    let stage = Stage::start(on_ethereum(1)).await;
    let unsent = stage.client.draft(b"unsent", Duration::from_secs(1)).sign(&stage.till.key);
    let (node, committee) = (Node::of(chain(&stage)).await, stage.cluster.committee().clone());
    node.drop_events_before(u64::MAX);
    let options = Options {
        ledger_url: Some(committee.file().ledger.url.clone()),
        is_own_follower: true,
        ethereum: Some(Arc::new(Ethereum::new(&node.url, committee.clone()).unwrap())),
        ..Options::default()
    };
    let client = Client::new(committee, options).unwrap();
    let fate = within("its fate is known", client.wait_fate(&unsent)).await;
    assert!(matches!(fate, Ok(Fate::Dead(_))), "{fate:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn forcing_a_settled_transaction_after_its_expiry_gives_its_settlement_proof() {
    let mut options = on_ethereum(1);
    options.parameters.max_lifetime_ms = 10_000;
    let stage = Stage::start(options).await;
    let unsent = stage.client.draft(b"never sent", Duration::ZERO).sign(&stage.till.key);
    let paid = stage.till.confirm(1).await.remove(0);
    within("it settles", stage.client.wait_honoured(&paid)).await.unwrap();
    stage.round_once("it expires", |it| it.closed_ms > paid.id.expiry_ms()).await;
    let again = within("it ends", stage.client.force(paid.transaction.as_ref().unwrap())).await;
    let is_proved = matches!(&again, Ok(Forced::Settled(it)) if it.position() == paid.position());
    assert!(is_proved, "{again:?}");
    let refusal = within("it ends", stage.client.force(&unsent)).await.unwrap_err();
    assert_eq!(refusal.code(), Some(Code::Expired));
}

#[tokio::test(flavor = "multi_thread")]
async fn forcing_after_the_expiry_gives_no_void_slot_and_calls_nothing_confirmed_expired() {
    let mut stage = Stage::start(on_ethereum(1)).await;
    let [twice, unsettled] = [b"1", b"2"]
        .map(|it| stage.client.draft(it, Duration::from_secs(30)).sign(&stage.till.key));
    assert!(matches!(stage.client.submit(twice.clone()).await, Outcome::Confirmed(_)));
    within("it has a slot", stage.client.force(&twice)).await.unwrap();
    within("it settles", stage.client.wait_settled(Key::Id(*twice.id()))).await.unwrap();
    stage.cluster.kill_ledger().await;
    assert!(matches!(stage.client.submit(unsettled.clone()).await, Outcome::Confirmed(_)));
    let expiry = Duration::from_millis(unsettled.id().expiry_ms() + 1_000);
    until("both have expired", async || {
        let head = chain(&stage).call("eth_getBlockByNumber", json!(["latest", false])).await;
        let time = Duration::from_secs(quantity(&head.unwrap()["timestamp"]));
        time.min(UNIX_EPOCH.elapsed().unwrap()) > expiry
    })
    .await;
    let refusal = within("it ends", stage.client.force(&unsettled)).await.unwrap_err();
    assert_eq!(refusal.code(), Some(Code::AlreadySequenced));
    stage.cluster.apply(Action::Restart, Target::Ledger).await.unwrap();
    within("it is served", stage.client.wait_settled(Key::Id(*twice.id()))).await.unwrap();
    let again = within("it ends", stage.client.force(&twice)).await;
    assert!(matches!(again, Ok(Forced::Settled(_))), "{again:?}");

    let later = stage.client.draft(b"3", Duration::from_secs(120)).sign(&stage.till.key);
    within("it has a slot", stage.client.force(&later)).await.unwrap();
    within("it settles", stage.client.wait_settled(Key::Id(*later.id()))).await.unwrap();
    stage.cluster.kill_ledger().await;
    let refusal = within("it ends", stage.client.force(&twice)).await.unwrap_err();
    assert!(
        matches!(refusal.code(), Some(Code::AlreadySequenced | Code::Unreachable)),
        "{refusal}"
    );
}
