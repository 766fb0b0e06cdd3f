//! An Ethereum node that can be told to fail. It passes calls on to an anvil, and adds what real nodes,
//! providers and fee markets do and anvil does not. It is for tests, and panics at a malformed call.

mod answer;
mod pool;

use std::{io, sync::Arc, time::Duration};

use axum::{Json, Router, extract::State, routing::post};
use larkspur_harness::cluster::Anvil;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::{net::TcpListener, sync::RwLock};
use tokio_util::task::AbortOnDropHandle;

pub use crate::pool::{GWEI, Offer, Pool};

/// How a node differs from anvil. By default it does not.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Faults {
    /// Its gateway answers 502.
    pub is_down: bool,
    /// It answers every nth call with 429.
    pub throttles_every: Option<usize>,
    /// The newest block that it has, if that does not move.
    pub last_block: Option<u64>,
    /// The last block that it takes for final, if that does not move.
    pub finalized_block: Option<u64>,
    /// It lacks the state of that block, as geth does once it is 128 blocks old.
    pub lacks_finalized_state: bool,
    /// Requests for the finalized block wait until this is cleared.
    pub holds_finalized: bool,
    /// Every second request for the latest block reaches a backend that is this many behind.
    pub lag_blocks: u64,
    /// It fails every look-up of a transaction by its hash, as while it builds that index.
    pub is_indexing: bool,
    /// It has no events from earlier blocks.
    pub oldest_event_block: u64,
    /// It refuses to search more blocks than this for events.
    pub max_search_blocks: Option<u64>,
    /// It gives only this many of a search's events, and no error.
    pub max_events: Option<usize>,
    /// It refuses every nth of the other searches, in these words.
    pub refuses_searches: Option<(usize, String)>,
    /// The contract's error with which the next estimate of gas fails.
    pub revert: Option<String>,
    /// The function for which `eth_call` gives an empty answer.
    pub empty: Option<String>,
    /// The time that it shows for every block.
    pub block_unix_seconds: Option<u64>,
    /// A pool with geth's rules, which keeps transactions from anvil until they pay enough.
    pub pool: Option<Pool>,
}

/// What a node has been asked.
#[derive(Default)]
struct Record {
    calls: usize,
    heads: usize,
    has_held: bool,
    searches: usize,
    sent_transactions: usize,
    refused_transactions: usize,
    /// The hash of the block that it last showed as the finalized one.
    finalized_hash: Value,
}

struct Shared {
    chain_url: Mutex<String>,
    faults: Mutex<Faults>,
    /// It is locked after `faults`.
    record: Mutex<Record>,
    /// Each call holds it for reading while anvil has the call.
    passage: RwLock<()>,
    client: larkspur_http::Client,
}

/// It serves until it is dropped.
pub struct Node {
    /// Where it serves JSON-RPC. A POST of [`Faults`] to `/faults` there replaces its faults.
    pub url: String,
    shared: Arc<Shared>,
    _serving: AbortOnDropHandle<io::Result<()>>,
}

impl Node {
    /// A node on loopback that, like a provider's, searches only a few blocks at once.
    pub async fn of(chain: &Anvil) -> Self {
        let node = Self::serve(TcpListener::bind("127.0.0.1:0").await.unwrap(), chain.url());
        node.faults().max_search_blocks = Some(3);
        node
    }

    /// A node with no fault.
    pub fn serve(listener: TcpListener, chain_url: String) -> Self {
        let url = format!("http://{}", listener.local_addr().unwrap());
        let ((faults, record, passage), chain_url) = (Default::default(), chain_url.into());
        let shared = Arc::new(Shared { chain_url, faults, record, passage, client: http() });
        let set = async |State(shared): State<Arc<Shared>>, Json(it)| *shared.faults.lock() = it;
        let router = Router::new().route("/faults", post(set)).fallback(answer::answer);
        let serving = axum::serve(listener, router.with_state(shared.clone())).into_future();
        Self { url, shared, _serving: AbortOnDropHandle::new(tokio::spawn(serving)) }
    }

    /// Its faults, to read or change. It answers nothing meanwhile.
    pub fn faults(&self) -> MutexGuard<'_, Faults> {
        self.shared.faults.lock()
    }

    /// The same for its pool, which it must have.
    pub fn pool(&self) -> MappedMutexGuard<'_, Pool> {
        MutexGuard::map(self.faults(), |faults| faults.pool.as_mut().unwrap())
    }

    /// How many calls it has had while it was not down.
    pub fn calls(&self) -> usize {
        self.shared.record.lock().calls
    }

    /// How many of those asked for the latest block.
    pub fn heads(&self) -> usize {
        self.shared.record.lock().heads
    }

    /// Whether a request for the finalized block has had to wait.
    pub fn has_held(&self) -> bool {
        self.shared.record.lock().has_held
    }

    /// How many transactions it has passed straight on to anvil.
    pub fn sent_transactions(&self) -> usize {
        self.shared.record.lock().sent_transactions
    }

    /// How many of those anvil has refused.
    pub fn refused_transactions(&self) -> usize {
        self.shared.record.lock().refused_transactions
    }

    /// As a node does that expires history.
    pub fn drop_events_before(&self, block: u64) {
        self.faults().oldest_event_block = block;
    }

    /// It has no block after this one, until it is given `None`.
    pub fn stay_at(&self, block: Option<Value>) {
        self.faults().last_block = block.as_ref().map(quantity);
    }

    /// As if the estimate saw a later state than the block that it names.
    pub fn revert_next_estimate(&self, error: &str) {
        self.faults().revert = Some(error.into());
    }

    /// Whether that estimate has come.
    pub fn has_reverted(&self) -> bool {
        self.faults().revert.is_none()
    }

    /// As a provider does when the call reaches a backend that lacks the block.
    pub fn answer_nothing_to(&self, function: &str) {
        self.faults().empty = Some(function.into());
    }

    /// Mines between two calls. While anvil mines, it shows the new state under the last block's hash.
    pub async fn mine(&self, chain: &Anvil) {
        let _closed = self.shared.passage.write().await;
        chain.call("evm_mine", json!([])).await.unwrap();
    }

    /// Until [`Self::show`].
    pub fn go_down(&self) {
        self.faults().is_down = true;
    }

    /// It follows this chain and its finality from now on.
    pub fn show(&self, chain: &Anvil) {
        *self.shared.chain_url.lock() = chain.url();
        let mut faults = self.faults();
        (faults.is_down, faults.finalized_block) = (false, None);
    }

    /// Until [`Self::show`].
    pub async fn stop_finalizing(&self, chain: &Anvil) {
        let block = chain.call("eth_getBlockByNumber", json!(["finalized", false])).await.unwrap();
        *self.shared.chain_url.lock() = chain.url();
        let mut faults = self.faults();
        (faults.is_down, faults.finalized_block) = (false, Some(quantity(&block["number"])));
    }
}

/// A client for plain HTTP that never times out.
pub fn http() -> larkspur_http::Client {
    larkspur_http::client("http", Duration::MAX).unwrap()
}

/// A number, from JSON-RPC's hexadecimal.
pub fn quantity(value: &Value) -> u64 {
    u64::from_str_radix(&value.as_str().unwrap()[2..], 16).unwrap()
}

fn hex(number: impl std::fmt::LowerHex) -> Value {
    format!("{number:#x}").into()
}
