//! The half of the ledger's API that only reads. The stand-in ledger and followers both serve it,
//! so a client gets the same API from either. [`grpc`] and [`http`] are its two forms.

pub mod grpc;
pub mod http;
pub mod json;

use std::sync::Arc;

use bytes::Bytes;
use futures::stream::BoxStream;
use larkspur_api::{Code, MAX_SETTLE_HEIGHTS, Refusal, json::malformed, server::Connection};
use larkspur_proof::{
    CertifiedHeader, Digest, FinalRound, ForcedProof, ForcedReceipt, Header, Height, Inbox,
    Preconfirmation, Round, SettlementProof, merkle::Path,
};

pub use crate::{feed::Cursor as Start, lookup::Key};

/// A feed that counts against its server's limit. If it ends, its last item is why.
pub type Feed<T> = BoxStream<'static, Result<T, Refusal>>;

/// The final rounds, and the batches that they settle.
pub trait SettledLog: Send + Sync + 'static {
    /// How far it reaches.
    fn status(&self) -> impl Future<Output = Result<Status, Refusal>> + Send;

    /// Whether it has reached `round`.
    fn is_final(&self, round: Round) -> impl Future<Output = Result<bool, Refusal>> + Send;

    /// The strongest proof that it has of a transaction.
    fn look_up(
        self: &Arc<Self>,
        connection: &Connection,
        key: Key,
    ) -> impl Future<Output = Result<Inclusion, Refusal>> + Send;

    /// The paths of one or more of the first `heights`, which are not empty and rise from 1 or above.
    fn header_paths(
        self: &Arc<Self>,
        connection: &Connection,
        heights: Vec<Height>,
    ) -> impl Future<Output = Result<HeaderPaths, Refusal>> + Send;

    /// Every final round from `from` on.
    fn round_feed<T: Send + 'static>(
        self: &Arc<Self>,
        connection: Connection,
        from: Round,
        encode: fn(Inbox) -> T,
    ) -> Result<Feed<T>, Refusal>;

    /// Every `stride`-th batch of the settled log, by default from its newest. A batch comes after
    /// a round that settles it.
    fn log_feed<T: Send + 'static>(
        self: &Arc<Self>,
        connection: Connection,
        start: Option<Start>,
        stride: u32,
        headers_only: bool,
        encode: fn(Item) -> T,
    ) -> Result<Feed<T>, Refusal>;
}

/// How far a [`SettledLog`] reaches.
pub struct Status {
    /// That of the newest committee file that the server knows.
    pub fingerprint: Digest,
    /// The last header that the server has checked and stored, settled or not.
    pub posted: Header,
    /// The newest final round.
    pub final_round: Option<FinalRound>,
    /// How many forced transactions are final, and ahead of the settled head.
    pub settled_ahead: u64,
    /// How long a round lasts.
    pub round_ms: u64,
}

/// What can be proved of a transaction, strongest first.
pub enum Inclusion {
    /// It is behind the settled head.
    Settled(Box<SettlementProof>),
    /// It is in a final round that is ahead of the settled head.
    SettledAhead(Box<ForcedProof>),
    /// It has a slot in the open round.
    Accepted(ForcedReceipt),
    /// It settles when the open round closes.
    Posted(Preconfirmation),
}

/// A round, and the paths from some headers to its `settled_root`.
pub struct HeaderPaths {
    /// The round.
    pub round: FinalRound,
    /// In the order of the heights that were asked for.
    pub paths: Vec<Path>,
}

/// An item of the settled feed.
pub enum Item<'a> {
    /// The newest round.
    Round(&'a FinalRound),
    /// With the batch's encoding, unless only headers were asked for.
    Batch(&'a CertifiedHeader, Option<Bytes>),
}

/// The answer to a request for the path of a header that no round has settled.
pub fn not_settled(height: Height) -> Refusal {
    Refusal::new(Code::NotFound, format!("batch {height} is not settled"))
}

fn heights_to_settle(heights: Vec<u64>) -> Result<Vec<Height>, Refusal> {
    if heights.len() > MAX_SETTLE_HEIGHTS {
        let why = format!("give at most {MAX_SETTLE_HEIGHTS} heights");
        return Err(Refusal::new(Code::Oversized, why));
    }
    if heights.first().is_none_or(|&first| first == 0) || !heights.is_sorted_by(|a, b| a < b) {
        return Err(malformed("give one or more heights above 0, in rising order"));
    }
    Ok(heights.into_iter().map(Height).collect())
}
