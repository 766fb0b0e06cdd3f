//! Calls that a node has dropped, or that a reorganisation has removed (U5).

use std::num::NonZero;

use larkspur_client::EthereumNode;
use larkspur_ethereum::{Account, Error, contract_for};
use larkspur_harness::cluster::Anvil;
use larkspur_proof::fixtures::Fixture;
use larkspur_provider::{Faults, GWEI, Node, Pool};
use serde_json::json;

use super::{bare::Bare, node::Miner, providers::living};
use crate::stage::{until, within};

fn empty_account() -> Account {
    Account::generate(&tempfile::tempdir().unwrap().path().join("gas.key")).unwrap()
}

async fn until_it_has_sent(provider: &Node) {
    until("a call is sent", async || provider.sent_transactions() > 0).await;
}

#[tokio::test]
async fn a_dropped_post_is_sent_again_while_the_node_cannot_look_up_hashes() {
    let mut bare = Bare::deploy().await;
    let (account, suggested_tip) = (bare.account.address().to_string(), Some(GWEI));
    // No offer gets into a block until the first has been dropped.
    let pool = Some(Pool { account, suggested_tip, going_tip: 10_000 * GWEI, ..Pool::default() });
    let provider;
    (provider, bare.node) =
        bare.through(Faults { pool, is_indexing: true, ..Faults::default() }).await;
    let mut log = bare.first.log();
    let dropping = async {
        until("a post waits", async || provider.pool().waiting.is_some()).await;
        let mut pool = provider.pool();
        (pool.waiting, pool.going_tip) = (None, GWEI);
    };
    tokio::join!(bare.post([log.append(1, Vec::new())], log.history.root()), dropping);
}

#[tokio::test]
async fn forcing_takes_the_nonce_of_a_close_that_a_reorganisation_has_made_needless() {
    let bare @ Bare { chain, .. } = &Bare::deploy().await;
    let (account, exit) = (empty_account(), living(bare, 200_000));
    chain.fund(account.address(), 1).await.unwrap();
    let (miner, _mining) = Miner::take_over(chain).await;
    let miner = miner.lock().await;
    miner.mine().await;
    let call = async |method, parameters| chain.call(method, parameters).await.unwrap();

    let (provider, other) = bare.through(Faults::default()).await;
    let other = other.paying_from(account);
    tokio::select! {
        ended = other.force(exit.clone()) => panic!("it ends with no block: {ended:?}"),
        () = until_it_has_sent(&provider) => miner.mine().await,
    }
    call("evm_increaseTime", json!([5])).await;
    miner.mine().await;

    let (provider, user) = bare.through(Faults::default()).await;
    let story = async {
        until_it_has_sent(&provider).await;
        call("anvil_dropAllTransactions", json!([])).await;
        call("anvil_reorg", json!([2, []])).await;
        drop(miner);
        within("it has a slot again", user.force(exit.clone())).await.unwrap();
    };
    tokio::select! {
        Err(error) = user.close_while_forcing(exit.id()) => panic!("{error}"),
        () = story => assert!(provider.sent_transactions() > 1),
    }
}

async fn with_no_contract() -> Bare {
    let mut bare = Bare::deploy().await;
    let other = Fixture::new(5);
    bare.first =
        other.with_contract(contract_for(&other.committee, Anvil::CHAIN_ID, NonZero::<u32>::MIN));
    bare
}

#[tokio::test]
async fn deploying_reports_a_refusal_after_a_reorganisation_has_removed_the_contract() {
    let bare = with_no_contract().await;
    let (chain, (provider, node)) = (&bare.chain, bare.through(Faults::default()).await);
    let (miner, _mining) = Miner::take_over(chain).await;
    let miner = miner.lock().await;
    miner.mine().await;
    tokio::select! {
        ended = node.deploy_locally() => panic!("it ends with no block: {ended:?}"),
        () = until_it_has_sent(&provider) => miner.mine().await,
    }
    node.check().await.unwrap();
    chain.call("anvil_reorg", json!([1, []])).await.unwrap();
    let ended = within("it gives up", node.paying_from(empty_account()).deploy()).await;
    assert!(matches!(ended, Err(Error::Rejected { .. })), "{ended:?}");
}

#[tokio::test]
async fn deploying_does_not_succeed_by_a_block_that_was_replaced_between_two_requests() {
    let bare = with_no_contract().await;
    let (chain, (provider, node)) = (&bare.chain, bare.through(Faults::default()).await);
    let call = async |method, parameters| chain.call(method, parameters).await.unwrap();
    let address = bare.first.committee.file().ledger.contract().unwrap().address;
    let has_code = async |at| call("eth_getCode", json!([address, at])).await != "0x";
    let (miner, _mining) = Miner::take_over(chain).await;
    let miner = miner.lock().await;
    miner.mine().await;
    tokio::select! {
        ended = node.deploy() => panic!("it ends with no block: {ended:?}"),
        () = until_it_has_sent(&provider) => miner.mine().await,
    }
    assert!(has_code("latest").await);
    provider.faults().holds_finalized = true;
    let story = async {
        until("it asks for the finalized block", async || provider.has_held()).await;
        call("anvil_reorg", json!([1, []])).await;
        call("anvil_mine", json!([10])).await;
        provider.faults().holds_finalized = false;
        drop(miner);
    };
    tokio::join!(within("it ends", node.deploy()), story).0.unwrap();
    assert!(has_code("finalized").await, "it succeeds, and no final block has the contract");
}
