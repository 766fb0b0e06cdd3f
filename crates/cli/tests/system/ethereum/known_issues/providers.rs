//! What real nodes and fee markets do, and anvil does not.

use std::num::NonZero;

use larkspur_client::EthereumNode;
use larkspur_ethereum::{Account, Ethereum, contract_for};
use larkspur_harness::cluster::Anvil;
use larkspur_proof::{Round, fixtures::Fixture};
use larkspur_provider::{Faults, GWEI, Node, Offer, Pool};
use serde_json::json;
use tokio::time::{sleep, timeout};

use super::living;
use crate::{
    ethereum::bare::Bare,
    known_issues::PATIENCE,
    stage::{until, within},
};

#[tokio::test]
#[should_panic(expected = "each attempt begins again, and none ends")]
async fn known_issue_a_rate_limit_keeps_a_long_round_from_being_read() {
    let bare @ Bare { chain, node, .. } = &Bare::deploy().await;
    let slot = within("it has a slot", node.force(living(bare, 200_000))).await.unwrap();
    chain.call("anvil_mine", json!([300])).await.unwrap();
    within("its round is final", node.close(slot.round)).await.unwrap();
    let is_read = async |nth| {
        let (max_search_blocks, refuses_searches) =
            (Some(10), Some((nth, "too many requests".into())));
        let (_provider, reader) =
            bare.through(Faults { max_search_blocks, refuses_searches, ..Faults::default() }).await;
        for _ in 0..20 {
            if let Ok(inbox) = reader.inbox(slot.round).await {
                return inbox.is_some();
            }
        }
        false
    };
    assert!(is_read(usize::MAX).await);
    assert!(is_read(5).await, "each attempt begins again, and none ends");
}

/// The finalized block stays as it is, and is so old that its state has been dropped.
async fn with_late_finality(bare: &Bare) -> (Node, Ethereum) {
    let late = bare.through(Faults { lacks_finalized_state: true, ..Faults::default() }).await;
    late.0.stop_finalizing(&bare.chain).await;
    late
}

#[tokio::test]
#[should_panic(expected = "that state is not available")]
async fn known_issue_no_round_can_be_checked_while_finality_is_late() {
    let bare @ Bare { node, .. } = &Bare::deploy().await;
    within("a round is final", node.close(Round(1))).await.unwrap();
    let (_provider, late) = with_late_finality(bare).await;
    assert!(late.digest(Round(1)).await.unwrap().is_some());
}

/// Nothing deploys the contract again if its block is then reorganised away.
#[tokio::test]
#[should_panic(expected = "it reports a deployment that is not final")]
async fn known_issue_deploying_does_not_wait_for_finality() {
    let mut bare = Bare::deploy().await;
    let other = Fixture::new(5);
    bare.first =
        other.with_contract(contract_for(&other.committee, Anvil::CHAIN_ID, NonZero::<u32>::MIN));
    let (_provider, late) = with_late_finality(&bare).await;
    tokio::select! {
        deployed = late.deploy() => assert!(!deployed.unwrap(), "it reports a deployment that is not final"),
        () = async {
            until("a block has the contract", async || late.check().await.is_ok()).await;
            sleep(2 * PATIENCE).await;
        } => {}
    }
}

fn pool(market: fn(&mut Pool)) -> Pool {
    Pool { market, ..Pool::default() }
}

/// One of a poster's first ten offers must get into a block. The base fee is 50 gwei.
async fn assert_a_post_lands(pool: Pool, max_fee_gwei: u32) {
    let mut bare = Bare::deploy().await;
    bare.account.max_fee_gwei = max_fee_gwei;
    let pool = Some(Pool { account: bare.account.address().to_string(), ..pool });
    let provider;
    (provider, bare.node) = bare.through(Faults { pool, ..Faults::default() }).await;
    let mut log = bare.first.log();
    let has_failed = async || {
        let pool = provider.pool();
        pool.offers >= 10 && pool.paid.is_empty()
    };
    tokio::select! {
        () = bare.post([log.append(1, Vec::new())], log.history.root()) => {}
        () = until("ten offers fail", has_failed) => {
            panic!("every offer is refused: {}", provider.pool().last_refusal)
        }
    }
}

#[tokio::test]
async fn a_post_is_replaced_when_the_going_tip_rises() {
    assert_a_post_lands(pool(|pool| pool.going_tip = 2 * GWEI), 1_000).await;
}

#[tokio::test]
#[should_panic(expected = "every offer is refused: replacement transaction underpriced")]
async fn known_issue_a_post_at_the_fee_limit_can_never_raise_its_tip() {
    assert_a_post_lands(pool(|pool| pool.going_tip = 2 * GWEI), 100).await;
}

#[tokio::test]
#[should_panic(expected = "every offer is refused: insufficient funds")]
async fn known_issue_after_a_spike_a_watcher_keeps_offering_more_than_it_can_pay() {
    let spike = |pool: &mut Pool| match pool.offers {
        1 => pool.going_tip = 500 * GWEI,
        3 => (pool.going_tip, pool.waiting) = (GWEI, None),
        _ => {}
    };
    assert_a_post_lands(Pool { covered: 200 * GWEI, ..pool(spike) }, 1_000).await;
}

#[tokio::test]
#[should_panic(expected = "every offer is refused: replacement transaction underpriced")]
async fn known_issue_a_restarted_watcher_does_not_outbid_a_post_that_is_not_counted_as_pending() {
    let waiting = Some(Offer { nonce: 1, cap: 110 * GWEI, tip: GWEI / 2, ..Offer::default() });
    let pool = Pool { waiting, is_counted_as_pending: false, ..Pool::default() };
    assert_a_post_lands(pool, 1_000).await;
}

/// A post may land just after a close. So a batch settles in two rounds only if it is posted in one.
#[tokio::test]
#[should_panic(expected = "a batch is not posted within a round")]
async fn known_issue_steady_forcing_delays_settlement_beyond_two_rounds() {
    // Rounds last a second, and the last post is of log time 0.
    let post = async |log_time_ms| {
        let mut bare = Bare::deploy().await;
        let dir = tempfile::tempdir().unwrap();
        let account = Account::generate(&dir.path().join("other.key")).unwrap();
        bare.chain.fund(account.address(), 1).await.unwrap();
        let other = bare.node.clone().paying_from(account);
        // No round is ever seen to be due, as when a forced transaction closes each one first.
        let _provider;
        (_provider, bare.node) =
            bare.through(Faults { block_unix_seconds: Some(0), ..Faults::default() }).await;
        let mut log = bare.first.log();
        let closing = async {
            for round in (1..u64::MAX).map(Round) {
                other.close(round).await.unwrap();
            }
        };
        tokio::select! {
            () = bare.post([log.append(log_time_ms, Vec::new())], log.history.root()) => {}
            () = closing => {}
        }
    };
    post(1_500).await;
    timeout(PATIENCE, post(1_400)).await.expect("a batch is not posted within a round");
}
