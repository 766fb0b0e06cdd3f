//! An Ethereum node that has the sample's first round, and gives one kind of answer wrongly.

use std::{future::IntoFuture, sync::LazyLock};

use alloy::{
    hex::encode_prefixed,
    primitives::{B256, Bytes, U256, keccak256},
    rpc::types::Block,
    sol_types::SolValue,
};
use axum::{Json, Router};
use larkspur_client::EthereumNode;
use larkspur_ethereum::{Account, Ethereum};
use larkspur_proof::{Inbox, Round, codec::Codec};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::{net::TcpListener, runtime::Runtime, sync::Notify};

use crate::{Target, sample::SAMPLE};

/// Set in an input's first byte if the rest is the answer's JSON, and not the value inside it.
const AS_JSON: u8 = 0x80;
const BLOCK: &str = "eth_getBlockByNumber";
const SEND: &str = "eth_sendRawTransaction";
const SLOT_OF: &str = "slotOf(bytes32)";
const CLOSED: &str = "Closed(uint64,bytes)";
const FORCED: &str = "Forced(uint64,uint32,bytes)";

/// The first byte chooses which answer the rest replaces. A round is in the contract's storage and in
/// its events, so no one false answer may make a false round.
pub const ETHEREUM_NODE: Target = Target {
    name: "ethereum_node",
    seeds: || {
        let seeds = (0..).zip(&*TRUTH).flat_map(|(number, (name, value))| {
            let json = result(name, value).to_string();
            [[&[number], &value[..]].concat(), [&[number | AS_JSON], json.as_bytes()].concat()]
        });
        seeds.collect()
    },
    run: |input| {
        *INPUT.lock() = input.to_vec();
        let ((runtime, node), genuine) = (&*NODE, round());
        // An account remembers what it has sent, and this chain makes no block.
        let dir = tempfile::tempdir().expect("there is a temporary directory");
        let account = Account::generate(&dir.path().join("key")).expect("it is writable");
        let node = node.clone().paying_from(account);
        runtime.block_on(async {
            let inbox = node.inbox(Round(1)).await.ok().flatten();
            assert!(inbox.as_ref().is_none_or(|inbox| *inbox == genuine));
            let slot = node.slot(*genuine.entries.transactions()[0].id()).await;
            let has_sent = tokio::select! {
                biased;
                () = SENT.notified() => true,
                _ = node.force(SAMPLE.transactions[0].clone()) => false,
            };
            let is_whole = slot.is_ok_and(|it| it.position.is_some() && it.newest.is_some());
            inbox.is_some() && is_whole && has_sent
        })
    },
};

static INPUT: Mutex<Vec<u8>> = Mutex::new(Vec::new());
static SENT: Notify = Notify::const_new();

static NODE: LazyLock<(Runtime, Ethereum)> = LazyLock::new(|| {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    let runtime = runtime.expect("it can start");
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).expect("a port is free");
    let url = format!("http://{}", listener.local_addr().expect("it is bound"));
    runtime.spawn(axum::serve(listener, Router::new().fallback(answer)).into_future());
    // A later epoch's file may name any address.
    let committee = SAMPLE.fixture.on_chain().successor(0..4, |_| ()).committee;
    let node = Ethereum::new(&url, committee).expect("the URL is good");
    (runtime, node)
});

fn round() -> Inbox {
    let Inbox { round, entries } = SAMPLE.inboxes[0].clone();
    Inbox { round: round.header.unsigned(), entries }
}

fn forced_event(offset: u32) -> Vec<u8> {
    let transaction = round().entries.transactions()[offset as usize].bytes().clone();
    (offset, Bytes(transaction)).abi_encode_params()
}

/// The true value for each method, function of the contract and event. A block's is its base fee.
static TRUTH: LazyLock<Vec<(&str, Vec<u8>)>> = LazyLock::new(|| {
    let header = round().round.header;
    let encoded = Bytes::from(header.to_bytes()).abi_encode();
    let number = |it: u128| it.to_be_bytes().to_vec();
    vec![
        ("eth_chainId", number(31_337)),
        (BLOCK, number(7)),
        ("eth_getTransactionCount", number(0)),
        ("eth_estimateGas", number(300_000)),
        ("eth_maxPriorityFeePerGas", number(1)),
        ("NETWORK()", B256::right_padding_from(&header.network.0).to_vec()),
        ("ROUND_SECONDS()", 720_u32.abi_encode()),
        ("committee()", ([U256::ZERO; 7], Bytes::new()).abi_encode_params()),
        ("roundDigest(uint64)", header.digest().0.to_vec()),
        ("closedInBlock(uint64)", 9_u64.abi_encode()),
        ("newestRound()", encoded.clone()),
        (SLOT_OF, (1_u64, 0_u32).abi_encode_params()),
        (CLOSED, encoded),
        (FORCED, forced_event(0)),
        // Less than the limit on fees takes, so that dear gas ends a call instead of making it wait.
        ("eth_getBalance", number(1 << 50)),
    ]
});

/// The answer of this name that carries `value`.
fn result(name: &str, value: &[u8]) -> Value {
    let log = |data: &[u8]| {
        let topics = [keccak256(name), B256::with_last_byte(1)];
        json!({ "address": encode_prefixed([0xab; 20]), "topics": topics, "data": encode_prefixed(data) })
    };
    match name {
        CLOSED => json!([log(value)]),
        FORCED => json!([log(value), log(&forced_event(1))]),
        BLOCK => {
            let mut block = json!(<Block>::default());
            block["baseFeePerGas"] = encode_prefixed(value).into();
            // That in which the round closed.
            block["number"] = "0x9".into();
            block
        }
        _ => encode_prefixed(value).into(),
    }
}

async fn answer(Json(call): Json<Value>) -> Json<Value> {
    let (method, first) = (call["method"].as_str().expect("it has one"), &call["params"][0]);
    // A function's input and an event's first topic both begin with the hash of its name.
    let asked = first["input"].as_str().or(first["topics"][0].as_str()).unwrap_or_default();
    let is_asked = |name: &str| match method {
        "eth_call" | "eth_getLogs" => asked.starts_with(&encode_prefixed(&keccak256(name)[..4])),
        _ => name == method,
    };
    let (found, input) = (TRUTH.iter().position(|(name, _)| is_asked(name)), INPUT.lock().clone());
    let is_unforced = asked.ends_with(&SAMPLE.transactions[0].id().hash().to_string());
    let result = match (found.map(|number| (number as u8, &TRUTH[number])), input.split_first()) {
        (None, _) => {
            assert_eq!(method, SEND, "this node has no answer for {call}");
            SENT.notify_waiters();
            json!(B256::ZERO)
        }
        (Some((_, (SLOT_OF, _))), _) if is_unforced => result(SLOT_OF, &[0; 64]),
        (Some((number, (name, _))), Some((&chosen, value))) if chosen == number => {
            result(name, value)
        }
        (Some((number, _)), Some((&chosen, json))) if chosen == number | AS_JSON => {
            serde_json::from_slice(json).unwrap_or_default()
        }
        (Some((_, (name, value))), _) => result(name, value),
    };
    Json(json!({ "jsonrpc": "2.0", "id": call["id"], "result": result }))
}
