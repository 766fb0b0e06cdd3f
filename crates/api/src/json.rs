//! The JSON that members and the ledger both serve. Fields in base64 hold the canonical formats;
//! the others repeat what is in them, for people, and prove nothing.

use base64::{Engine, prelude::BASE64_STANDARD};
use larkspur_proof::{CertifiedHeader, FinalRound, codec::Codec};
use serde::Serialize;
use utoipa::ToSchema;

use crate::ErrorBody;

/// A value's encoding, in base64.
pub fn base64(value: &impl Codec) -> String {
    BASE64_STANDARD.encode(value.to_bytes())
}

/// A certified batch.
#[derive(Serialize, ToSchema)]
pub struct BatchSummary {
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
    /// Sums a header up, and attaches its `batch` if given.
    pub fn new(certified: &CertifiedHeader, batch: Option<&[u8]>) -> Self {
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
