//! The forms in which feeds send a batch. A recent batch is encoded once for all of its readers.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use larkspur_api::{
    Code, Refusal,
    json::{BatchSummary, FeedLine},
    server::in_own_task,
};
use larkspur_proof::{Batch, CertifiedHeader, PublicKey, codec::Codec};
use tokio::{sync::Mutex, task::spawn_blocking};

/// What a feed sends for each batch.
#[derive(Clone, Copy)]
pub(crate) struct Encoding {
    /// A line of JSON, instead of the canonical bytes that gRPC carries.
    pub json: bool,
    pub headers_only: bool,
}

impl Encoding {
    /// `batch` is the canonical form of the whole batch, and is absent if `headers_only`.
    pub fn encode(self, certified: &CertifiedHeader, batch: Option<Bytes>) -> Bytes {
        if self.json {
            FeedLine::Batch(BatchSummary::new(certified, batch.as_deref())).encode().into()
        } else {
            batch.unwrap_or_else(|| certified.to_bytes().into())
        }
    }
}

/// A batch in memory, with the encodings that some feed has asked for.
pub(crate) struct Cached {
    pub batch: Batch,
    /// Indexed by `headers_only`, and then by `json`.
    encodings: [[OnceLock<Bytes>; 2]; 2],
    /// Held by the one thread that is encoding the whole batch.
    encoder: Arc<Mutex<()>>,
    /// The live slots, sorted by sender, once a feed of chosen senders has asked.
    by_sender: OnceLock<Vec<(PublicKey, u32)>>,
}

impl Cached {
    pub fn new(batch: Batch) -> Self {
        let (encodings, encoder, by_sender) = Default::default();
        Self { batch, encodings, encoder, by_sender }
    }

    /// The live slots of one sender.
    pub fn slots_of(&self, sender: &PublicKey) -> impl Iterator<Item = u32> {
        let sorted = self.by_sender.get_or_init(|| {
            let mut slots =
                Vec::from_iter(self.batch.entries.live().map(|(at, it)| (it.sender(), at)));
            slots.sort_unstable();
            slots
        });
        let own = &sorted[sorted.partition_point(|(other, _)| other < sender)..];
        own.iter().take_while(move |(other, _)| other == sender).map(|&(_, slot)| slot)
    }

    /// Never waits for the disk, nor for a reader of any other batch.
    pub async fn encoded(self: Arc<Self>, encoding: Encoding) -> Result<Bytes, Refusal> {
        if encoding.headers_only || self.slot(encoding).get().is_some() {
            return Ok(self.encode_once(encoding));
        }
        in_own_task(async move {
            let turn = self.encoder.clone().lock_owned().await;
            if let Some(bytes) = self.slot(encoding).get() {
                return Ok(bytes.clone());
            }
            // A batch may be large. The lock goes along, so that hanging up cannot free it early.
            let encoded = spawn_blocking(move || (self.encode_once(encoding), turn).0).await;
            encoded.map_err(|_| Code::ShuttingDown.into())
        })
        .await
    }

    fn slot(&self, Encoding { json, headers_only }: Encoding) -> &OnceLock<Bytes> {
        &self.encodings[usize::from(headers_only)][usize::from(json)]
    }

    fn encode_once(&self, encoding: Encoding) -> Bytes {
        let encode = || {
            let whole = (!encoding.headers_only).then(|| self.batch.to_bytes().into());
            encoding.encode(&self.batch.certified, whole)
        };
        self.slot(encoding).get_or_init(encode).clone()
    }
}
