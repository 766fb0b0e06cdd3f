//! The wire contract between clients, members and the ledger: the messages, the error codes, and
//! the transport that both ends are tuned for.

pub mod budget;
mod channel;
mod code;
pub mod dial;
pub mod fair_share;
pub mod json;
pub mod member_token;
mod patience;
mod refusal;
#[cfg(feature = "server")]
pub mod server;
pub mod socket;
pub mod stripes;
pub mod tasks;
pub mod token;
#[cfg(feature = "server")]
pub mod uptime;

pub use channel::{
    Channel, ChannelError, Meter, channel, is_valid_url, ledger_client, member_client,
    metered_channel,
};
pub use code::{Code, Retry};
pub use patience::Patience;
pub use refusal::{ErrorBody, Refusal};

use larkspur_proof::{Batch, CertificateKind, Position, Round};

/// The code generated from `proto/larkspur/v1`.
#[allow(missing_docs, clippy::doc_markdown)]
pub mod v1 {
    tonic::include_proto!("larkspur.v1");
}

/// The largest message that a member reads. A client splits its `SubmitRequest`s to fit.
pub const MAX_SUBMIT_BYTES: usize = 1 << 20;

/// The largest of all other messages: the largest batch, with room to spare for its framing.
pub const MAX_MESSAGE_BYTES: usize = Batch::MAX_BYTES + (1 << 20);

/// The most bytes of closing proofs in one answer. A longer proof goes alone, in less than twice this.
pub const MAX_CLOSINGS_BYTES: usize = 256 << 10;

/// The most heights in one `SettleRequest`.
pub const MAX_SETTLE_HEIGHTS: usize = 256;

/// A `Submit` call with this key in its metadata gets heartbeats while it is owed an answer.
// Lets a client tell a frozen member from a stalled committee, and so leave it sooner (journal 151
// has the runs, which show only a direction). Off unless asked for, because a client must expect
// responses without answers. Ask for it in any client that fails over, as the SDKs do.
pub const HEARTBEATS_HEADER: &str = "larkspur-heartbeats";
/// A `Follow` call with this key in its metadata is served even by a member that is catching up, but only
/// with what is on its own disk, unless the network keeps fewer copies (W28). It is for readers that have
/// other sources, such as members in standby, whom that one may be waiting for.
pub const STANDBY_HEADER: &str = "larkspur-standby";
/// A `Ledger.Read` with this metadata also gets a follower's certified batches that are not settled (U8).
pub const UNSETTLED_HEADER: &str = "larkspur-unsettled";
/// With this key in its metadata, a `Follow` call for the settled log's headers gets those of ML-DSA with no signers.
// Saves 70 kB a header with 31 members. Off unless asked for, as such a header proves nothing alone. Ask
// for it to check headers against a round's `settled_digest` (journal 2900).
pub const UNSIGNED_HEADER: &str = "larkspur-unsigned";
/// A `Follow` call with this key in its metadata gets large batches in parts.
// Shows a batch's progress to a client that cannot see its socket, such as the Python SDK. Off
// unless asked for, because the client must join the parts (journal 1040).
pub const PARTS_HEADER: &str = "larkspur-parts";
/// A heartbeat comes this long after the response before it, and never sooner.
pub const HEARTBEAT_INTERVAL: std::time::Duration = std::time::Duration::from_millis(40);

impl v1::SubmitRequest {
    /// A request that submits these transactions, and leaves the stream's token as it is.
    pub fn of(transactions: Vec<prost::bytes::Bytes>) -> Self {
        Self { transactions, ..Self::default() }
    }

    /// The same request, for certificates of this kind.
    #[must_use]
    pub fn asking_for(mut self, kind: CertificateKind) -> Self {
        self.set_certificate(match kind {
            CertificateKind::Early => v1::CertificateKind::Early,
            CertificateKind::Final => v1::CertificateKind::Final,
        });
        self
    }

    /// The kind that it asks for. A final certificate answers a kind that this build does not know.
    pub fn kind(&self) -> CertificateKind {
        match v1::CertificateKind::try_from(self.certificate) {
            Ok(v1::CertificateKind::Early) => CertificateKind::Early,
            Ok(v1::CertificateKind::Final) | Err(_) => CertificateKind::Final,
        }
    }
}

impl v1::FollowRequest {
    /// A request for every batch, or every header, from `from` on.
    pub fn of(from: Option<v1::follow_request::From>, headers_only: bool) -> Self {
        Self { from, headers_only, stride: 1 }
    }
}

impl From<Position> for v1::Position {
    fn from(position: Position) -> Self {
        Self { round: position.round.0, offset: position.offset }
    }
}

impl From<v1::Position> for Position {
    fn from(position: v1::Position) -> Self {
        Self { round: Round(position.round), offset: position.offset }
    }
}
