//! An Ethereum node that can be told to fail. It passes calls on to an anvil.

use std::sync::{Arc, Mutex};

use alloy::transports::http::reqwest::{self, StatusCode};
use axum::{Json, Router, extract::State};
use larkspur_harness::cluster::Anvil;
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio_util::task::AbortOnDropHandle;

/// Like a provider's node, it refuses to search more blocks than this for events.
const MAX_BLOCKS: u64 = 3;

#[derive(Clone)]
enum Behaviour {
    Down,
    /// With the number of the last block that it takes for final, if that does not move.
    Shows(String, Option<Value>),
}

pub struct Node {
    pub url: String,
    behaviour: Arc<Mutex<Behaviour>>,
    _serving: AbortOnDropHandle<std::io::Result<()>>,
}

impl Node {
    pub async fn of(chain: &Anvil) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let behaviour = Arc::new(Mutex::new(Behaviour::Shows(chain.url(), None)));
        let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
        let router = Router::new().fallback(answer).with_state((behaviour.clone(), client));
        let serving = tokio::spawn(axum::serve(listener, router).into_future());
        Self { url, behaviour, _serving: AbortOnDropHandle::new(serving) }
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

pub fn quantity(value: &Value) -> u64 {
    u64::from_str_radix(&value.as_str().unwrap()[2..], 16).unwrap()
}

async fn answer(
    State((behaviour, client)): State<(Arc<Mutex<Behaviour>>, reqwest::Client)>,
    Json(mut call): Json<Value>,
) -> Result<Json<Value>, StatusCode> {
    let Behaviour::Shows(url, finalized) = behaviour.lock().unwrap().clone() else {
        return Err(StatusCode::BAD_GATEWAY);
    };
    let first = &call["params"][0];
    if call["method"] == "eth_getLogs"
        && quantity(&first["toBlock"]) - quantity(&first["fromBlock"]) >= MAX_BLOCKS
    {
        let error = json!({ "code": -32005, "message": "too many blocks" });
        return Ok(Json(json!({ "jsonrpc": "2.0", "id": call["id"], "error": error })));
    }
    if let Some(number) = finalized.filter(|_| first == "finalized") {
        call["params"][0] = number;
    }
    let answer = async { client.post(url).json(&call).send().await?.json().await };
    answer.await.map(Json).map_err(|_| StatusCode::BAD_GATEWAY)
}
