//! The bodies of the HTTP API. Fields in base64 hold the canonical formats; the others repeat
//! what is in them, for people, and prove nothing.

use base64::{Engine, prelude::BASE64_STANDARD};
use larkspur_api::{ErrorBody, Refusal};
use larkspur_proof::{CertifiedHeader, FinalRound, Preconfirmation, codec::Codec};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Shared, feed::Item, shares::Resource};

fn base64(value: &impl Codec) -> String {
    BASE64_STANDARD.encode(value.to_bytes())
}

/// A transaction to sequence.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct SubmitBody {
    /// The signed transaction, in base64.
    #[schema(format = Byte)]
    pub(super) transaction: String,
}

/// A transaction's place in the log, and the proof of it.
#[derive(Serialize, ToSchema)]
pub(super) struct Confirmation {
    /// The pre-confirmation file, with its transaction, in base64. Verify this.
    #[schema(format = Byte)]
    preconfirmation: String,
    /// The transaction's id, in hexadecimal.
    id: String,
    /// Its position.
    #[schema(example = "1042.17")]
    position: String,
    /// The height of its batch.
    height: u64,
    /// The log time of its batch, in Unix milliseconds.
    log_time_ms: u64,
    /// The members that signed the certificate.
    signers: Vec<u32>,
}

impl From<Preconfirmation> for Confirmation {
    fn from(preconfirmation: Preconfirmation) -> Self {
        let CertifiedHeader { header, certificate, .. } = &*preconfirmation.certified;
        Self {
            preconfirmation: base64(&preconfirmation),
            id: preconfirmation.id.to_string(),
            position: preconfirmation.position().to_string(),
            height: header.height.0,
            log_time_ms: header.log_time_ms,
            signers: certificate.signers.iter().map(|member| member.0.into()).collect(),
        }
    }
}

/// A certified batch.
#[derive(Serialize, ToSchema)]
pub(super) struct BatchSummary {
    /// Its height.
    height: u64,
    /// Its log time, in Unix milliseconds.
    log_time_ms: u64,
    /// The position of its first entry, or where that would be.
    #[schema(example = "1042.17")]
    first: String,
    /// How many entries it has.
    count: u32,
    /// How many of them the ledger forced.
    forced: u32,
    /// Its `CertifiedHeader`, in base64.
    #[schema(format = Byte)]
    certified_header: String,
    /// The whole `Batch`, in base64. Only a feed has it, and not with `headers_only`.
    #[schema(format = Byte, nullable = false)]
    #[serde(skip_serializing_if = "Option::is_none")]
    batch: Option<String>,
}

impl BatchSummary {
    fn new(certified: &CertifiedHeader, batch: Option<&[u8]>) -> Self {
        let header = &certified.header;
        Self {
            height: header.height.0,
            log_time_ms: header.log_time_ms,
            first: header.first.to_string(),
            count: header.count,
            forced: header.forced,
            certified_header: base64(certified),
            batch: batch.map(|bytes| BASE64_STANDARD.encode(bytes)),
        }
    }
}

/// A final round of the base ledger.
#[derive(Serialize, ToSchema)]
pub(super) struct RoundSummary {
    /// Its number.
    round: u64,
    /// When it closed, in Unix milliseconds.
    closed_ms: u64,
    /// How many transactions it forced.
    forced: u32,
    /// The last batch that is settled.
    settled_height: u64,
    /// The position after that batch.
    #[schema(example = "1041.28800000")]
    settled_head: String,
    /// The `FinalRound`, in base64.
    #[schema(format = Byte)]
    final_round: String,
}

impl From<&FinalRound> for RoundSummary {
    fn from(round: &FinalRound) -> Self {
        let header = &round.header;
        Self {
            round: header.round.0,
            closed_ms: header.closed_ms,
            forced: header.forced,
            settled_height: header.settled_height.0,
            settled_head: header.settled_head.to_string(),
            final_round: base64(round),
        }
    }
}

/// One line of the feed.
#[derive(Serialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub(super) enum FeedLine {
    /// The next batch. Heights are consecutive.
    Batch(BatchSummary),
    /// The newest final round: sent first, and whenever a newer one is known.
    Round(RoundSummary),
    /// Why the feed ends here.
    Error(ErrorBody),
}

impl From<Item> for FeedLine {
    fn from(item: Item) -> Self {
        match item {
            Item::Batch(header, batch) => Self::Batch(BatchSummary::new(&header, batch.as_deref())),
            Item::Round(round) => Self::Round((&*round).into()),
        }
    }
}

impl FeedLine {
    pub(super) fn encode(&self) -> Vec<u8> {
        let mut line = serde_json::to_vec(self).expect("strings and numbers are valid JSON");
        line.push(b'\n');
        line
    }
}

/// What a member says of itself.
#[derive(Serialize, ToSchema)]
pub(super) struct MemberStatus {
    /// Its number in the committee file.
    member: u32,
    /// The fingerprint of that file, in hexadecimal.
    fingerprint: String,
    /// Why it takes no transactions. Null while it does.
    refusing: Option<ErrorBody>,
    /// False while it catches up, or recovers from a lost disk.
    voting: bool,
    /// Its view.
    view: u64,
    /// Who leads that view.
    leader: u32,
    /// Its newest certified batch. Null before the first.
    certified: Option<BatchSummary>,
    /// The newest final round that it knows. Null before the first.
    settled: Option<RoundSummary>,
    /// The lowest height that it still serves.
    oldest_height: u64,
    /// Transactions that it has taken in and not yet answered.
    in_flight: u64,
    /// The members that it has a link to.
    connected: Vec<u32>,
}

impl From<&Shared> for MemberStatus {
    fn from(shared: &Shared) -> Self {
        let status = shared.status.borrow().clone();
        Self {
            member: shared.me.0.into(),
            fingerprint: shared.committee.fingerprint().to_string(),
            refusing: shared.refusing().map(|code| Refusal::from(code).into()),
            voting: status.voting,
            view: status.view,
            leader: status.leader.0.into(),
            certified: shared.log.newest().map(|newest| BatchSummary::new(&newest, None)),
            settled: status.final_round.as_ref().map(Into::into),
            oldest_height: shared.log.oldest_height().0,
            in_flight: shared.shares.used(Resource::Transactions) as u64,
            connected: status.connected.iter().map(|member| member.0.into()).collect(),
        }
    }
}
