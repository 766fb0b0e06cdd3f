//! What real nodes and fee markets do, and anvil does not.

use std::{num::NonZero, time::SystemTime};

use larkspur_chain::ChainState;
use larkspur_client::{Code, EthereumNode};
use larkspur_ethereum::{Account, Ethereum, contract_for};
use larkspur_harness::cluster::Anvil;
use larkspur_proof::{Round, Tc, Transaction, codec::Codec, fixtures::Fixture};
use larkspur_provider::{Faults, GWEI, Node, Offer, Pool};
use serde_json::json;

use crate::{
    ethereum::{
        bare::Bare,
        node::{Miner, quantity},
    },
    stage::{until, within},
};

pub fn living(bare: &Bare, lifetime_ms: u32) -> Transaction {
    let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    bare.first.transaction(0, now_ms + u64::from(lifetime_ms))
}

#[tokio::test]
async fn a_long_round_is_read_in_spite_of_a_rate_limit() {
    let bare @ Bare { chain, node, .. } = &Bare::deploy().await;
    let slot = within("it has a slot", node.force(living(bare, 200_000))).await.unwrap();
    chain.call("anvil_mine", json!([300])).await.unwrap();
    within("its round is final", node.close(slot.round)).await.unwrap();
    let is_read = async |nth, words: &str| {
        let (max_search_blocks, refuses_searches) = (Some(10), Some((nth, words.into())));
        let (_provider, reader) =
            bare.through(Faults { max_search_blocks, refuses_searches, ..Faults::default() }).await;
        for _ in 0..20 {
            if let Ok(inbox) = reader.inbox(slot.round).await {
                return inbox.is_some();
            }
        }
        false
    };
    assert!(is_read(usize::MAX, "").await);
    assert!(is_read(5, "too many requests").await, "each attempt begins again, and none ends");
}

/// The finalized block stays as it is, and is so old that its state has been dropped.
async fn with_late_finality(bare: &Bare) -> (Node, Ethereum) {
    let late = bare.through(Faults { lacks_finalized_state: true, ..Faults::default() }).await;
    late.0.stop_finalizing(&bare.chain).await;
    late
}

#[tokio::test]
async fn a_round_can_be_checked_while_finality_is_late() {
    let bare @ Bare { node, .. } = &Bare::deploy().await;
    within("a round is final", node.close(Round(1))).await.unwrap();
    let (_provider, late) = with_late_finality(bare).await;
    assert!(late.digest(Round(1)).await.unwrap().is_some());
}

#[tokio::test]
async fn deploying_waits_for_finality_and_outlasts_a_reorganisation() {
    let mut bare = Bare::deploy().await;
    let other = Fixture::new(5);
    bare.first =
        other.with_contract(contract_for(&other.committee, Anvil::CHAIN_ID, NonZero::<u32>::MIN));
    let (chain, (provider, late)) = (&bare.chain, with_late_finality(&bare).await);
    let (miner, _mining) = Miner::take_over(chain).await;
    let height = async || quantity(&chain.call("eth_blockNumber", json!([])).await.unwrap());
    let address = bare.first.committee.file().ledger.contract().unwrap().address;
    let has_code =
        async || chain.call("eth_getCode", json!([address, "latest"])).await.unwrap() != "0x";
    let (miner, mut deploying) = (miner.lock().await, Box::pin(late.deploy()));
    let story = async {
        for is_undone in [true, false] {
            let before = height().await;
            until("a block has the contract", async || {
                miner.mine().await;
                has_code().await
            })
            .await;
            until_it_has_looked(&provider).await;
            if is_undone {
                chain.call("anvil_reorg", json!([height().await - before, []])).await.unwrap();
                assert!(!has_code().await);
            }
        }
    };
    tokio::select! {
        ended = &mut deploying => panic!("it ends before the deployment is final: {ended:?}"),
        () = story => provider.show(chain),
    }
    drop(miner);
    assert_eq!(within("it is final", deploying).await, Ok(true));
}

/// Waits until a sender has made a whole attempt on the chain as it is now.
async fn until_it_has_looked(provider: &Node) {
    let before = provider.heads();
    until("the sender looks again", async || provider.heads() > before + 6).await;
}

#[tokio::test]
async fn forcing_says_expired_only_by_a_final_block_and_then_the_transaction_has_no_slot() {
    let bare @ Bare { chain, .. } = &Bare::deploy().await;
    let (miner, _mining) = Miner::take_over(chain).await;
    let (miner, exit) = (miner.lock().await, living(bare, 200_000));
    let (provider, user) = bare.through(Faults::default()).await;
    provider.stop_finalizing(chain).await;
    let call = async |method, parameters| chain.call(method, parameters).await.unwrap();
    let mut forcing = user.force(exit.clone());
    let story = async {
        until("it is sent", async || provider.sent_transactions() == 1).await;
        provider.mine(chain).await;
        until_it_has_looked(&provider).await;
        // Its block gives way, and the next comes after its expiry.
        call("anvil_reorg", json!([1, []])).await;
        call("evm_mine", json!([exit.id().expiry_ms() / 1_000 + 1])).await;
        call("anvil_mine", json!([3])).await;
        until_it_has_looked(&provider).await;
    };
    tokio::select! {
        ended = &mut forcing => panic!("it ends by a block that is not final: {ended:?}"),
        () = story => provider.show(chain),
    }
    drop(miner);
    assert_eq!(within("it ends", forcing).await.unwrap_err().code, Code::Expired);
    assert_eq!(user.slot(*exit.id()).await.unwrap().position, None);
}

#[tokio::test]
async fn without_the_finalized_state_just_what_is_final_counts() {
    let bare @ Bare { node, .. } = &Bare::deploy().await;
    let [early, later] = [200_000, 210_000].map(|lifetime_ms| living(bare, lifetime_ms));
    within("a round is final", node.close(Round(1))).await.unwrap();
    let slot = within("it has a slot", node.force(early.clone())).await.unwrap();
    let ((_provider, late), truth) =
        (with_late_finality(bare).await, node.slot(*early.id()).await.unwrap());
    within("its round is final", node.close(slot.round)).await.unwrap();
    assert_eq!(late.slot(*early.id()).await.unwrap(), truth);

    let unseen = within("another has a slot", node.force(later.clone())).await.unwrap();
    assert_eq!(late.slot(*later.id()).await.unwrap().position, None);
    within("its round is final", node.close(unseen.round)).await.unwrap();
    assert_eq!(late.slot(*later.id()).await.unwrap().position, None);
    assert_eq!((late.digest(slot.round).await, late.inbox(slot.round).await), (Ok(None), Ok(None)));
    assert_eq!(late.inbox(Round(1)).await.unwrap(), node.inbox(Round(1)).await.unwrap());
}

/// The round's two transactions are 60 blocks apart.
#[tokio::test]
async fn a_search_goes_on_where_it_was_refused_and_waits_out_a_429() {
    let bare @ Bare { chain, node, .. } = &Bare::with_rounds_of(NonZero::new(250).unwrap()).await;
    within("it has a slot", node.force(living(bare, 280_000))).await.unwrap();
    chain.call("anvil_mine", json!([60])).await.unwrap();
    within("another has a slot", node.force(living(bare, 290_000))).await.unwrap();
    chain.call("evm_increaseTime", json!([300])).await.unwrap();
    within("their round is final", node.close(Round(1))).await.unwrap();
    let truth = node.inbox(Round(1)).await.unwrap().filter(|it| it.round.header.forced == 2);
    let narrow = || Faults { max_search_blocks: Some(10), ..Faults::default() };

    let (_provider, reader) = bare.through(Faults { throttles_every: Some(3), ..narrow() }).await;
    assert_eq!(reader.inbox(Round(1)).await.unwrap().unwrap(), truth.clone().unwrap());
    let refuses_searches = Some((4, "try later".into()));
    let (_provider, reader) = bare.through(Faults { refuses_searches, ..narrow() }).await;
    for _ in 0..80 {
        if let Ok(inbox) = reader.inbox(Round(1)).await {
            return assert_eq!(inbox, truth);
        }
    }
    panic!("each attempt begins again, and none ends");
}

#[tokio::test]
async fn a_round_is_read_from_a_node_that_silently_cuts_searches_short() {
    let bare @ Bare { chain, node, .. } = &Bare::with_rounds_of(NonZero::new(250).unwrap()).await;
    for lifetime_ms in [270_000, 280_000, 290_000] {
        within("it has a slot", node.force(living(bare, lifetime_ms))).await.unwrap();
    }
    chain.call("evm_increaseTime", json!([300])).await.unwrap();
    within("their round is final", node.close(Round(1))).await.unwrap();
    let (_provider, reader) =
        bare.through(Faults { max_events: Some(2), ..Faults::default() }).await;
    // The first attempt may end where the answer does.
    _ = reader.inbox(Round(1)).await;
    assert_eq!(reader.inbox(Round(1)).await.unwrap().unwrap().round.header.forced, 3);
}

#[tokio::test]
async fn a_round_is_read_even_if_one_blocks_events_fill_an_answer_that_is_cut_short() {
    let bare @ Bare { chain, node, .. } = &Bare::with_rounds_of(NonZero::new(250).unwrap()).await;
    for lifetime_ms in [280_000, 290_000] {
        within("it has a slot", node.force(living(bare, lifetime_ms))).await.unwrap();
    }
    chain.call("evm_increaseTime", json!([300])).await.unwrap();
    within("their round is final", node.close(Round(1))).await.unwrap();
    let (_provider, reader) =
        bare.through(Faults { max_events: Some(1), ..Faults::default() }).await;
    _ = reader.inbox(Round(1)).await;
    assert_eq!(reader.inbox(Round(1)).await.unwrap().unwrap().round.header.forced, 2);
}

/// As a wallet's does, whose calls end sooner than three of Ethereum's blocks.
#[tokio::test]
async fn a_fee_rises_across_calls_that_each_make_one_offer() {
    let bare = Bare::deploy().await;
    let (account, suggested_tip) = (bare.account.address().to_string(), Some(GWEI));
    let pool = Some(Pool { account, suggested_tip, going_tip: 2 * GWEI, ..Pool::default() });
    let (provider, user) = bare.through(Faults { pool, ..Faults::default() }).await;
    let (miner, _mining) = Miner::take_over(&bare.chain).await;
    let (miner, exit) = (miner.lock().await, living(&bare, 200_000));
    for _ in 0..5 {
        tokio::select! {
            ended = user.force(exit.clone()) => panic!("{ended:?}"),
            () = until_it_has_looked(&provider) => miner.mine().await,
        }
    }
    assert_eq!(provider.pool().paid.len(), 1);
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
async fn a_post_at_half_of_the_fee_limit_can_raise_its_tip() {
    assert_a_post_lands(pool(|pool| pool.going_tip = 2 * GWEI), 100).await;
}

#[tokio::test]
async fn after_a_spike_a_watcher_offers_what_it_can_pay() {
    let spike = |pool: &mut Pool| match pool.offers {
        1 => pool.going_tip = 500 * GWEI,
        3 => (pool.going_tip, pool.waiting) = (GWEI, None),
        _ => {}
    };
    assert_a_post_lands(Pool { covered: 200 * GWEI, ..pool(spike) }, 1_000).await;
}

#[tokio::test]
async fn a_restarted_watcher_outbids_a_post_that_is_not_counted_as_pending() {
    let waiting = Some(Offer { nonce: 1, cap: 110 * GWEI, tip: GWEI / 2, ..Offer::default() });
    let pool = Pool { waiting, is_counted_as_pending: false, ..Pool::default() };
    assert_a_post_lands(pool, 1_000).await;
}

/// A post may land just after a close. So a batch settles in two rounds only if it is posted in one.
#[tokio::test]
async fn steady_forcing_does_not_delay_settlement_beyond_two_rounds() {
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
    post(1_400).await;
    post(900).await;
}

#[tokio::test]
async fn forcing_takes_a_lifetime_that_a_plan_has_allowed() {
    let bare @ Bare { chain, first, account, .. } = &Bare::deploy().await;
    let limit_ms = first.committee.parameters().max_lifetime_ms;
    let second = first.successor(0..4, |file| file.parameters.max_lifetime_ms = 3 * limit_ms);
    let mut log = first.log();
    bare.post([log.close(1, &second)], log.history.root()).await;

    // So the contract answers at a latest block that is older than a transaction of the greatest lifetime.
    let node = Node::of(chain).await;
    node.revert_next_estimate("LifetimeTooLong()");
    let user = Ethereum::new(&node.url, first.committee.clone()).unwrap();
    let user = user.paying_from(account.clone());
    let forced = within("it is forced", user.force(living(bare, 2 * limit_ms))).await;
    let is_false = forced.as_ref().is_err_and(|it| it.code == Code::LifetimeTooLong);
    assert!(!is_false, "a lifetime within the limit is called too long");
    forced.unwrap();
}

/// Each call of `post` is a new run of a watcher, with those batches in its log.
#[tokio::test]
async fn a_restarted_watcher_that_has_pruned_the_settled_batch_posts_again() {
    let bare = Bare::deploy().await;
    let (mut log, state) = (bare.first.log(), ChainState::genesis(&bare.first.committee));
    let [first, second, third] = [1, 2, 3].map(|log_time_ms| {
        let rest = [0_u32.to_bytes(), log.history.to_bytes(), 0_u64.to_bytes()].concat();
        log.checkpoint = [None::<Tc>.to_bytes(), state.to_bytes(), rest].concat().into();
        (log.append(log_time_ms, Vec::new()), log.history.root())
    });
    bare.post([first.0.clone()], first.1).await;
    bare.post([first.0, second.0], second.1).await;
    bare.post([third.0], third.1).await;
}
