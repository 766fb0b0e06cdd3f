//! The one reader of whole batches (W28). A node's store may have only the ids of a batch, or a damaged
//! copy. This then fetches the batch, so that posting, feeds and look-ups need not know who has it.

use std::{sync::Arc, time::Duration};

use futures::StreamExt;
use larkspur_api::{Code, Refusal, budget::Budget};
use larkspur_proof::{Batch, CertifiedHeader};
use larkspur_store::Reader;
use tokio::{
    sync::{Mutex, oneshot},
    time::timeout,
};

use crate::Batches;

/// How long all sources together have for one batch. A third of a hundred peers may be silent.
const FETCH_TIME: Duration = Duration::from_secs(20);
/// A client that has waited this long is better served by another member.
const CLIENT_PATIENCE: Duration = Duration::from_secs(2);
/// What a fetch for a client costs at least, even if it fails. Peers charge as much for serving one.
const LEAST_FETCH_BYTES: usize = 64 << 10;

/// A node's own log, and whoever else has its batches. Clones share one turn for clients.
#[derive(Clone)]
pub struct WholeBatches {
    log: Reader,
    holders: Option<Arc<dyn Batches>>,
    /// Locked while a batch is fetched for a client, and until the budget has paid for it.
    client_turn: Arc<Mutex<()>>,
    /// The last such batch. The next look-up, or a client that has given up waiting, often wants it.
    last_for_client: Arc<parking_lot::Mutex<Option<Batch>>>,
}

/// A log that is read only from its own disk.
impl From<Reader> for WholeBatches {
    fn from(log: Reader) -> Self {
        Self { log, holders: None, client_turn: Arc::default(), last_for_client: Arc::default() }
    }
}

impl WholeBatches {
    /// `holders` need not be trusted.
    pub fn new(log: Reader, holders: Arc<dyn Batches>) -> Self {
        Self { holders: Some(holders), ..log.into() }
    }

    /// The node's own store. Read that first.
    pub fn log(&self) -> &Reader {
        &self.log
    }

    /// The whole batch of a header that is in the node's own log. The result has that header's certificate.
    pub async fn fetch(&self, own: Arc<CertifiedHeader>) -> Result<Batch, Refusal> {
        let mut copies = self.holders.as_ref().ok_or(Code::NotFound)?.read(own.header.height, 1);
        let copy = timeout(FETCH_TIME, copies.next()).await.map_err(|_| Code::Unreachable)?;
        let copy = copy.ok_or(Code::NotFound)??;
        if *copy.header() != own.header {
            return Err(Refusal::new(Code::BadData, "a source sent the batch of another header"));
        }
        Ok(Batch { certified: own, ..copy })
    }

    /// As [`Self::fetch`], but one batch at a time for all clients together, and no faster than `budget`
    /// allows. The link that brings it may be the one that made this node fall behind.
    pub async fn fetch_for_client(
        &self,
        own: Arc<CertifiedHeader>,
        budget: Budget,
    ) -> Result<Batch, Refusal> {
        let last = || self.last_for_client.lock().clone().filter(|it| *it.header() == own.header);
        let fetch = async {
            if let Some(batch) = last() {
                return Ok(batch);
            }
            let turn = self.client_turn.clone().lock_owned().await;
            if let Some(batch) = last() {
                return Ok(batch);
            }
            let ((answer, answered), reader, own) = (oneshot::channel(), self.clone(), own.clone());
            // A task of its own, so that a client cannot avoid the cost by hanging up.
            tokio::spawn(async move {
                let fetched = reader.fetch(own).await;
                let bytes = fetched.as_ref().map_or(0, Batch::data_bytes);
                *reader.last_for_client.lock() = fetched.as_ref().ok().cloned();
                _ = answer.send(fetched);
                budget.pay_from_rate(bytes.max(LEAST_FETCH_BYTES)).await;
                drop(turn);
            });
            answered.await.map_err(|_| Code::ShuttingDown)?
        };
        timeout(CLIENT_PATIENCE, fetch).await.map_err(|_| Code::Overloaded)?
    }
}
