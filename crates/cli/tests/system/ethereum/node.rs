//! An Ethereum node that can be told to fail. It passes calls on to an anvil.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use alloy::{
    primitives::{Selector, keccak256},
    transports::http::reqwest::{self, StatusCode},
};
use axum::{Json, Router, extract::State};
use larkspur_harness::cluster::Anvil;
use serde_json::{Value, json};
use tokio::{
    net::TcpListener,
    sync::{Mutex as AsyncMutex, RwLock},
    time::sleep,
};
use tokio_util::task::AbortOnDropHandle;

/// Like a provider's node, it refuses to search more blocks than this for events.
const MAX_BLOCKS: u64 = 3;
const BLOCK_TIME: Duration = Duration::from_millis(200);

#[derive(Clone, PartialEq)]
enum Behaviour {
    Down,
    /// With the number of the last block that it takes for final, if that does not move.
    Shows(String, Option<Value>),
}

#[derive(Default)]
struct Record {
    /// It has no events from earlier blocks.
    oldest_block: u64,
    /// The newest block that it has, if that does not move.
    last_block: Option<Value>,
    calls: usize,
    sent_transactions: usize,
    refused_transactions: usize,
    /// The contract's error with which the next estimate of gas fails.
    revert: Option<&'static str>,
    /// The function for which `eth_call` gives an empty answer.
    empty: Option<&'static str>,
    /// Each call holds it for reading while anvil has the call.
    passage: Arc<RwLock<()>>,
}

type Shared = (Arc<Mutex<Behaviour>>, Arc<Mutex<Record>>, reqwest::Client);

pub struct Node {
    pub url: String,
    behaviour: Arc<Mutex<Behaviour>>,
    record: Arc<Mutex<Record>>,
    _serving: AbortOnDropHandle<std::io::Result<()>>,
}

impl Node {
    pub async fn of(chain: &Anvil) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let behaviour = Arc::new(Mutex::new(Behaviour::Shows(chain.url(), None)));
        let record = Arc::<Mutex<Record>>::default();
        let state = (behaviour.clone(), record.clone(), http());
        let router = Router::new().fallback(answer).with_state(state);
        let serving = tokio::spawn(axum::serve(listener, router).into_future());
        Self { url, behaviour, record, _serving: AbortOnDropHandle::new(serving) }
    }

    pub fn calls(&self) -> usize {
        self.record.lock().unwrap().calls
    }

    pub fn sent_transactions(&self) -> usize {
        self.record.lock().unwrap().sent_transactions
    }

    pub fn refused_transactions(&self) -> usize {
        self.record.lock().unwrap().refused_transactions
    }

    pub fn drop_events_before(&self, block: u64) {
        self.record.lock().unwrap().oldest_block = block;
    }

    /// It has no block after this one, until it is given `None`.
    pub fn stay_at(&self, block: Option<Value>) {
        self.record.lock().unwrap().last_block = block;
    }

    pub fn revert_next_estimate(&self, error: &'static str) {
        self.record.lock().unwrap().revert = Some(error);
    }

    /// As a provider does when the call reaches a backend that lacks the block.
    pub fn answer_nothing_to(&self, function: &'static str) {
        self.record.lock().unwrap().empty = Some(function);
    }

    pub fn has_reverted(&self) -> bool {
        self.record.lock().unwrap().revert.is_none()
    }

    /// Mines between two calls. While anvil mines, it shows the new state under the last block's hash.
    pub async fn mine(&self, chain: &Anvil) {
        let passage = self.record.lock().unwrap().passage.clone();
        let _closed = passage.write().await;
        chain.call("evm_mine", json!([])).await.unwrap();
    }

    pub fn go_down(&self) {
        *self.behaviour.lock().unwrap() = Behaviour::Down;
    }

    pub fn show(&self, chain: &Anvil) {
        *self.behaviour.lock().unwrap() = Behaviour::Shows(chain.url(), None);
    }

    pub async fn stop_finalizing(&self, chain: &Anvil) {
        let block = chain.call("eth_getBlockByNumber", json!(["finalized", false])).await.unwrap();
        *self.behaviour.lock().unwrap() =
            Behaviour::Shows(chain.url(), Some(block["number"].clone()));
    }
}

/// Makes an anvil's blocks, at anvil's own pace. Whoever locks it decides when the next one comes.
pub struct Miner {
    url: String,
    client: reqwest::Client,
}

impl Miner {
    /// It mines whenever it is not locked, until the handle is dropped.
    pub async fn take_over(chain: &Anvil) -> (Arc<AsyncMutex<Self>>, AbortOnDropHandle<()>) {
        chain.call("evm_setIntervalMining", json!([0])).await.unwrap();
        let miner = Arc::new(AsyncMutex::new(Self { url: chain.url(), client: http() }));
        let shared = miner.clone();
        let mining = tokio::spawn(async move {
            loop {
                shared.lock().await.mine().await;
            }
        });
        (miner, AbortOnDropHandle::new(mining))
    }

    pub async fn mine(&self) {
        sleep(BLOCK_TIME).await;
        let call = json!({ "jsonrpc": "2.0", "id": 1, "method": "evm_mine", "params": [] });
        self.client.post(&self.url).json(&call).send().await.unwrap().bytes().await.unwrap();
    }
}

pub fn http() -> reqwest::Client {
    larkspur_http::client("http", std::time::Duration::MAX).unwrap()
}

pub fn quantity(value: &Value) -> u64 {
    u64::from_str_radix(&value.as_str().unwrap()[2..], 16).unwrap()
}

async fn answer(
    State((behaviour, record, client)): State<Shared>,
    Json(mut call): Json<Value>,
) -> Result<Json<Value>, StatusCode> {
    let at_first = behaviour.lock().unwrap().clone();
    let Behaviour::Shows(url, finalized) = at_first.clone() else {
        return Err(StatusCode::BAD_GATEWAY);
    };
    record.lock().unwrap().calls += 1;
    let (first, oldest_block) = (&call["params"][0], record.lock().unwrap().oldest_block);
    let block = |end: &str| quantity(&first[end]);
    let refusal = match call["method"].as_str().unwrap() {
        "eth_getLogs" if block("fromBlock") < oldest_block => Some("that history is pruned"),
        "eth_getLogs" if block("toBlock") - block("fromBlock") >= MAX_BLOCKS => {
            Some("too many blocks")
        }
        "eth_estimateGas" if call["params"][1].as_str().is_none_or(|block| block.len() > 18) => {
            Some("the standard has no block hash here")
        }
        _ => None,
    };
    if let Some(message) = refusal {
        let error = json!({ "code": -32005, "message": message });
        return Ok(Json(json!({ "jsonrpc": "2.0", "id": call["id"], "error": error })));
    }
    let revert = record.lock().unwrap().revert.take_if(|_| call["method"] == "eth_estimateGas");
    if let Some(error) = revert {
        let selector = Selector::from_slice(&keccak256(error)[..4]);
        let error = json!({ "code": 3, "message": "execution reverted", "data": selector });
        return Ok(Json(json!({ "jsonrpc": "2.0", "id": call["id"], "error": error })));
    }
    let last = record
        .lock()
        .unwrap()
        .last_block
        .clone()
        .filter(|_| first == "latest" || first == "finalized");
    if let Some(number) = finalized.filter(|_| first == "finalized").or(last) {
        call["params"][0] = number;
    }
    if let Some(function) = record.lock().unwrap().empty
        && let Some(input) = call["params"][0]["input"].as_str()
        && input.starts_with(&Selector::from_slice(&keccak256(function)[..4]).to_string())
    {
        return Ok(Json(json!({ "jsonrpc": "2.0", "id": call["id"], "result": "0x" })));
    }
    let passage = record.lock().unwrap().passage.clone();
    let _open = passage.read().await;
    let answer = async { client.post(url).json(&call).send().await?.json().await };
    let mut answer: Value = answer.await.map_err(|_| StatusCode::BAD_GATEWAY)?;
    if call["method"] == "eth_sendRawTransaction" {
        let mut record = record.lock().unwrap();
        record.sent_transactions += 1;
        if let Some(error) = answer.get_mut("error") {
            record.refused_transactions += 1;
            // Each kind of node has its own words. These are Nethermind's for an offer that is too low.
            *error = json!({ "code": -32010, "message": "FeeTooLowToCompete" });
        }
    }
    // Otherwise a slow call could show a block that became final after finality had stopped.
    if *behaviour.lock().unwrap() != at_first {
        return Err(StatusCode::BAD_GATEWAY);
    }
    Ok(Json(answer))
}
