//! The JSON that members and the ledger share. Fields in base64 hold the canonical formats;
//! the others repeat what is in them, for convenience, and prove nothing.

use base64::{Engine, prelude::BASE64_STANDARD};
use larkspur_proof::{CertifiedHeader, FinalRound, Height, Position, codec::Codec};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{Code, ErrorBody, Refusal};

/// The bytes in base64.
pub fn bytes_in_base64(bytes: &[u8]) -> String {
    BASE64_STANDARD.encode(bytes)
}

/// A value's encoding, in base64.
pub fn base64(value: &impl Codec) -> String {
    BASE64_STANDARD.encode(value.to_bytes())
}

/// The bytes in a field of a request.
pub fn from_base64(text: &str) -> Result<Vec<u8>, Refusal> {
    BASE64_STANDARD.decode(text).map_err(|error| malformed(format!("not base64: {error}")))
}

/// The refusal of a request that cannot be read.
pub fn malformed(why: impl ToString) -> Refusal {
    Refusal::new(Code::Malformed, why.to_string())
}

/// A certified batch.
#[derive(Serialize, ToSchema)]
pub struct BatchSummary {
    /// Its height.
    height: u64,
    /// Its log time, in Unix milliseconds.
    log_time_ms: u64,
    /// The position of its first entry, or where that would be.
    #[schema(example = "1042:17")]
    first: String,
    /// How many entries it has.
    count: u32,
    /// How many of them the ledger forced.
    forced: u32,
    /// Its `CertifiedHeader`, in base64. Beside `batch`, which has that too, one of ML-DSA has no signers.
    #[schema(format = Byte)]
    certified_header: String,
    /// The whole `Batch`, in base64. Only a feed has it, and not with `headers_only`.
    #[schema(format = Byte, nullable = false)]
    #[serde(skip_serializing_if = "Option::is_none")]
    batch: Option<String>,
}

impl BatchSummary {
    /// Summarises a header, and attaches its `batch` if given.
    pub fn new(certified: &CertifiedHeader, batch: Option<&[u8]>) -> Self {
        let header = &certified.header;
        Self {
            height: header.height.0,
            log_time_ms: header.log_time_ms,
            first: header.first.to_string(),
            count: header.count,
            forced: header.forced,
            certified_header: match batch {
                Some(_) => base64(&certified.without_long_certificate()),
                None => base64(certified),
            },
            batch: batch.map(|bytes| BASE64_STANDARD.encode(bytes)),
        }
    }
}

/// A final round of the base ledger.
#[derive(Serialize, ToSchema)]
pub struct RoundSummary {
    /// Its number.
    round: u64,
    /// When it closed, in Unix milliseconds.
    closed_ms: u64,
    /// How many transactions it forced.
    forced: u32,
    /// The last batch that is settled.
    settled_height: u64,
    /// The position after that batch.
    #[schema(example = "1041:28800000")]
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

/// What is asked of a feed.
#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct FeedQuery {
    /// Start at this height.
    height: Option<u64>,
    /// Start at the batch that holds this position, or else at the first one after it.
    #[param(value_type = Option<String>, pattern = "^[0-9]+[:.][0-9]+$", example = "1042:17")]
    position: Option<Position>,
    /// Leave the batches' data out.
    // Saves the bandwidth of the batches' data; the saving was not measured. Off because most
    // readers want the transactions. Turn it on to follow only heights and log time (journal 043).
    #[serde(default)]
    pub headers_only: bool,
}

impl FeedQuery {
    /// Where to start, in the server's own terms. `None` is the newest batch.
    pub fn start<T>(
        &self,
        at_height: fn(Height) -> T,
        at_position: fn(Position) -> T,
    ) -> Result<Option<T>, Refusal> {
        if self.height.is_some() && self.position.is_some() {
            return Err(malformed("Give a height or a position, not both."));
        }
        Ok(self.height.map(Height).map(at_height).or(self.position.map(at_position)))
    }
}

/// One line of the feed.
#[derive(Serialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum FeedLine {
    /// The next batch. Heights are consecutive.
    Batch(BatchSummary),
    /// The newest final round: sent first, and whenever a newer one is known.
    Round(RoundSummary),
    /// Why the feed ends here.
    Error(ErrorBody),
}

impl FeedLine {
    /// The line, with its line feed.
    pub fn encode(&self) -> Vec<u8> {
        let mut line = serde_json::to_vec(self).expect("strings and numbers are valid JSON");
        line.push(b'\n');
        line
    }
}
