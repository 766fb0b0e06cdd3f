//! What real nodes and fee markets do, and anvil does not.

use std::{
    num::NonZero,
    sync::{Arc, Mutex},
};

use alloy::{
    consensus::{Transaction, TxEnvelope},
    eips::Decodable2718,
};
use axum::{Json, Router};
use larkspur_client::EthereumNode;
use larkspur_ethereum::{Account, Ethereum, contract_for};
use larkspur_harness::cluster::Anvil;
use larkspur_proof::{Round, fixtures::Fixture};
use serde_json::{Value, json};
use tokio::{
    net::TcpListener,
    time::{sleep, timeout},
};

use super::living;
use crate::{
    ethereum::{
        bare::Bare,
        node::{http, quantity},
    },
    known_issues::PATIENCE,
    stage::{until, within},
};

const GWEI: u128 = 1_000_000_000;

/// How a node differs from anvil.
trait Quirk: Send + 'static {
    /// Its own result or error, if anvil is not to be asked.
    fn answer(&mut self, _call: &Value) -> Option<Result<Value, &'static str>> {
        None
    }

    /// Changes a block that anvil has shown.
    fn amend(&self, _block: &mut Value) {}
}

/// The contract of `bare`, as a node with this quirk shows it.
async fn through(quirk: Arc<Mutex<dyn Quirk>>, bare: &Bare) -> Ethereum {
    let (client, anvil) = (http(), bare.chain.url());
    let answer = async move |Json(call): Json<Value>| {
        let (own, id) = (quirk.lock().unwrap().answer(&call), &call["id"]);
        Json(match own {
            Some(Ok(result)) => json!({ "jsonrpc": "2.0", "id": id, "result": result }),
            Some(Err(why)) => {
                json!({ "jsonrpc": "2.0", "id": id, "error": { "code": -32000, "message": why } })
            }
            None => {
                let answer = client.post(anvil).json(&call).send().await.unwrap();
                let mut answer: Value = answer.json().await.unwrap();
                if call["method"] == "eth_getBlockByNumber" {
                    quirk.lock().unwrap().amend(&mut answer["result"]);
                }
                answer
            }
        })
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, Router::new().fallback(answer)).into_future());
    Ethereum::new(&url, bare.first.committee.clone()).unwrap().paying_from(bare.account.clone())
}

/// Searches ten blocks at most, and refuses every `nth` such search.
struct RateLimit {
    nth: usize,
    searches: usize,
}

impl Quirk for RateLimit {
    fn answer(&mut self, call: &Value) -> Option<Result<Value, &'static str>> {
        let filter = (call["method"] == "eth_getLogs").then_some(&call["params"][0])?;
        if quantity(&filter["toBlock"]) - quantity(&filter["fromBlock"]) >= 10 {
            return Some(Err("too many blocks"));
        }
        self.searches += 1;
        self.searches.is_multiple_of(self.nth).then_some(Err("too many requests"))
    }
}

#[tokio::test]
#[should_panic(expected = "each attempt begins again, and none ends")]
async fn known_issue_a_rate_limit_keeps_a_long_round_from_being_read() {
    let bare @ Bare { chain, node, .. } = &Bare::deploy().await;
    let slot = within("it has a slot", node.force(living(bare, 200_000))).await.unwrap();
    chain.call("anvil_mine", json!([300])).await.unwrap();
    within("its round is final", node.close(slot.round)).await.unwrap();
    let is_read = async |nth| {
        let reader = through(Arc::new(Mutex::new(RateLimit { nth, searches: 0 })), bare).await;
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

/// This block stays the finalized one, and is so old that its state has been dropped.
struct LateFinality(Value);

impl Quirk for LateFinality {
    fn answer(&mut self, call: &Value) -> Option<Result<Value, &'static str>> {
        if call["params"][0] == "finalized" {
            return Some(Ok(self.0.clone()));
        }
        let is_at_it = call["params"][1].to_string().contains(self.0["hash"].as_str().unwrap());
        (call["method"] == "eth_call" && is_at_it).then_some(Err("that state is not available"))
    }
}

#[tokio::test]
#[should_panic(expected = "that state is not available")]
async fn known_issue_no_round_can_be_checked_while_finality_is_late() {
    let bare @ Bare { chain, node, .. } = &Bare::deploy().await;
    within("a round is final", node.close(Round(1))).await.unwrap();
    let block = chain.call("eth_getBlockByNumber", json!(["finalized", false])).await.unwrap();
    let late = through(Arc::new(Mutex::new(LateFinality(block))), bare).await;
    assert!(late.digest(Round(1)).await.unwrap().is_some());
}

/// Nothing deploys the contract again if its block is then reorganised away.
#[tokio::test]
#[should_panic(expected = "it reports a deployment that is not final")]
async fn known_issue_deploying_does_not_wait_for_finality() {
    let mut bare = Bare::deploy().await;
    let block = bare.chain.call("eth_getBlockByNumber", json!(["finalized", false])).await.unwrap();
    let other = Fixture::new(5);
    bare.first =
        other.with_contract(contract_for(&other.committee, Anvil::CHAIN_ID, NonZero::<u32>::MIN));
    let late = through(Arc::new(Mutex::new(LateFinality(block))), &bare).await;
    tokio::select! {
        deployed = late.deploy() => assert!(!deployed.unwrap(), "it reports a deployment that is not final"),
        () = async {
            until("a block has the contract", async || late.check().await.is_ok()).await;
            sleep(2 * PATIENCE).await;
        } => {}
    }
}

/// A pool with geth's rules, in front of a chain whose base fee is 50 gwei. Fees are in wei.
struct Pool {
    /// A transaction with a lower tip waits.
    going_tip: u128,
    /// The highest fee that the account's balance covers.
    covered: u128,
    /// The fee and the tip of the transaction that waits.
    waiting: Option<[u128; 2]>,
    is_counted_as_pending: bool,
    offers: usize,
    last_refusal: &'static str,
    /// Plays the market, just before each offer is judged.
    market: fn(&mut Self),
}

impl Pool {
    fn new(market: fn(&mut Self)) -> Self {
        let (going_tip, covered) = (GWEI, u128::MAX);
        Self {
            going_tip,
            covered,
            waiting: None,
            is_counted_as_pending: true,
            offers: 0,
            last_refusal: "",
            market,
        }
    }

    /// `None` if the offer gets into a block.
    fn judge(&mut self, offer: &TxEnvelope) -> Option<Result<Value, &'static str>> {
        self.offers += 1;
        (self.market)(self);
        let new @ [fee, tip] = [offer.max_fee_per_gas(), offer.priority_fee_or_price()];
        if fee > self.covered {
            return Some(Err("insufficient funds"));
        }
        if self.waiting.iter().flatten().zip(new).any(|(old, new)| new < old + old / 10) {
            return Some(Err("replacement transaction underpriced"));
        }
        self.waiting = (tip < self.going_tip).then_some(new);
        if self.waiting.is_none() {
            *self = Self::new(|_| ());
        }
        self.waiting.map(|_| Ok(json!(offer.tx_hash())))
    }

    /// One of a poster's first ten offers must get into a block.
    async fn assert_a_post_lands(self, max_fee_gwei: u32) {
        let (mut bare, pool) = (Bare::deploy().await, Arc::new(Mutex::new(self)));
        bare.account.max_fee_gwei = max_fee_gwei;
        bare.node = through(pool.clone(), &bare).await;
        let mut log = bare.first.log();
        let has_failed = async || pool.lock().unwrap().offers >= 10;
        tokio::select! {
            () = bare.post([log.append(1, Vec::new())], log.history.root()) => {}
            () = until("ten offers fail", has_failed) => {
                let why = pool.lock().unwrap().last_refusal;
                panic!("every offer is refused: {why}")
            }
        }
    }
}

impl Quirk for Pool {
    fn answer(&mut self, call: &Value) -> Option<Result<Value, &'static str>> {
        match call["method"].as_str()? {
            "eth_maxPriorityFeePerGas" => Some(Ok(json!(format!("{:#x}", self.going_tip)))),
            "eth_getTransactionCount" if call["params"][1] == "pending" => {
                self.waiting.filter(|_| self.is_counted_as_pending).map(|_| Ok(json!("0xff")))
            }
            "eth_sendRawTransaction" => {
                let bytes = alloy::hex::decode(call["params"][0].as_str()?).unwrap();
                let verdict = self.judge(&TxEnvelope::decode_2718(&mut &bytes[..]).unwrap())?;
                Some(verdict.inspect_err(|why| self.last_refusal = why))
            }
            _ => None,
        }
    }

    fn amend(&self, block: &mut Value) {
        block["baseFeePerGas"] = json!(format!("{:#x}", 50 * GWEI));
    }
}

#[tokio::test]
async fn a_post_is_replaced_when_the_going_tip_rises() {
    Pool::new(|pool| pool.going_tip = 2 * GWEI).assert_a_post_lands(1_000).await;
}

#[tokio::test]
#[should_panic(expected = "every offer is refused: replacement transaction underpriced")]
async fn known_issue_a_post_at_the_fee_limit_can_never_raise_its_tip() {
    Pool::new(|pool| pool.going_tip = 2 * GWEI).assert_a_post_lands(100).await;
}

#[tokio::test]
#[should_panic(expected = "every offer is refused: insufficient funds")]
async fn known_issue_after_a_spike_a_watcher_keeps_offering_more_than_it_can_pay() {
    let spike = |pool: &mut Pool| match pool.offers {
        1 => pool.going_tip = 500 * GWEI,
        3 => (pool.going_tip, pool.waiting) = (GWEI, None),
        _ => {}
    };
    Pool { covered: 200 * GWEI, ..Pool::new(spike) }.assert_a_post_lands(1_000).await;
}

#[tokio::test]
#[should_panic(expected = "every offer is refused: replacement transaction underpriced")]
async fn known_issue_a_restarted_watcher_does_not_outbid_a_post_that_is_not_counted_as_pending() {
    let waiting = Some([110 * GWEI, GWEI / 2]);
    let pool = Pool { waiting, is_counted_as_pending: false, ..Pool::new(|_| ()) };
    pool.assert_a_post_lands(1_000).await;
}

/// No round is ever seen to be due, as when a forced transaction closes each one first.
struct NeverDue;

impl Quirk for NeverDue {
    fn amend(&self, block: &mut Value) {
        block["timestamp"] = json!("0x0");
    }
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
        bare.node = through(Arc::new(Mutex::new(NeverDue)), &bare).await;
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
