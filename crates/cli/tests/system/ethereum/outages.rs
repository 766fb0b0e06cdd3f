//! What clients are told while a watcher or an Ethereum node is down.

use std::{num::NonZero, sync::Arc, time::Duration};

use larkspur_client::{Client, Code, Options};
use larkspur_ethereum::{Ethereum, contract_for};
use larkspur_harness::cluster::Anvil;
use larkspur_proof::{Parameters, fixtures::Fixture};
use tonic_health::pb::{
    HealthCheckRequest, health_check_response::ServingStatus, health_client::HealthClient,
};

use super::{bare::Bare, faults::chain, node::Node, on_ethereum};
use crate::{
    followers::start_follower,
    stage::{Stage, until},
};

#[tokio::test(flavor = "multi_thread")]
async fn a_settlement_port_is_not_serving_while_its_ethereum_node_is_down() {
    let stage = Stage::start(on_ethereum(1)).await;
    let node = Node::of(chain(&stage)).await;
    let flags = format!("--data own --ethereum-url {}", node.url);
    let (_follower, url) = start_follower(&stage, &flags).await;
    let mut health = HealthClient::new(larkspur_api::channel(&url).unwrap());
    let (up, down) = (ServingStatus::Serving, ServingStatus::NotServing);
    for expected in [up, down, up] {
        node.faults().is_down = expected == down;
        until(expected.as_str_name(), async || {
            let answer = health.check(HealthCheckRequest::default()).await;
            answer.is_ok_and(|it| it.get_ref().status() == expected)
        })
        .await;
    }
}

#[tokio::test]
async fn a_payload_that_only_the_next_epoch_allows_may_be_forced_again() {
    let (Bare { chain, first: usual, account, .. }, limit) = (&Bare::deploy().await, 1_000);
    let parameters = Parameters { max_payload_bytes: limit, ..*usual.committee.parameters() };
    let first = Fixture::with(4, usual.committee.network(), parameters);
    let first =
        first.with_contract(contract_for(&first.committee, Anvil::CHAIN_ID, NonZero::<u32>::MIN));
    let deployer = Ethereum::new(&chain.url(), first.committee.clone()).unwrap();
    deployer.paying_from(account.clone()).deploy().await.unwrap();
    let second = first.successor(0..4, |file| {
        file.parameters.max_payload_bytes = limit + 1;
        file.members.iter_mut().for_each(|member| member.url = "http://127.0.0.1:0".into());
        file.ledger.url = "http://127.0.0.1:0".into();
    });
    let node = Ethereum::new(&chain.url(), second.committee.clone()).unwrap();
    let ethereum = Some(Arc::new(node.paying_from(account.clone())) as _);
    let client = Client::new(second.committee, Options { ethereum, ..Options::default() }).unwrap();
    for (bytes, code) in [(limit + 1, Code::CatchingUp), (limit + 2, Code::Oversized)] {
        let payload = vec![0; bytes as usize];
        let transaction = client.draft(&payload, Duration::from_secs(60)).sign(&first.sender);
        assert_eq!(client.force(&transaction).await.unwrap_err().code(), Some(code));
    }
}
