//! An Ethereum node that can be told to fail, and a miner that can be held up.

use std::{sync::Arc, time::Duration};

use alloy::transports::http::reqwest;
use larkspur_harness::cluster::Anvil;
pub use larkspur_provider::{Node, http, quantity};
use serde_json::json;
use tokio::{sync::Mutex as AsyncMutex, time::sleep};
use tokio_util::task::AbortOnDropHandle;

const BLOCK_TIME: Duration = Duration::from_millis(200);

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
