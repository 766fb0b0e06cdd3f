//! The bodies of the answers. Fields in base64 hold the canonical formats; the others repeat
//! what is in them, for people, and prove nothing.

use larkspur_api::json::{RoundSummary, base64};
use larkspur_proof::{Inbox, Position, TxId};
use serde::Serialize;
use utoipa::ToSchema;

use super::{HeaderPaths, Inclusion, Status};

/// How far a transaction has come, which also says what format its proof has.
#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum Stage {
    Settled,
    SettledAhead,
    Accepted,
    Posted,
}

/// The strongest thing that the ledger can prove of a transaction.
#[derive(Serialize, ToSchema)]
#[schema(as = Standing)]
pub struct InclusionBody {
    /// `settled`: behind the settled head, by a `SettlementProof`. `settled_ahead`: in a final
    /// round, by a `ForcedProof`. `accepted`: given a slot, by a `ForcedReceipt`. `posted`:
    /// settling when the open round closes, by a `Preconfirmation`.
    stage: Stage,
    /// The proof, in base64. Verify this.
    #[schema(format = Byte)]
    proof: String,
    /// The transaction's id, in hexadecimal.
    id: String,
    /// Its position. For `settled_ahead` and `accepted`: this one or an earlier one.
    #[schema(example = "1042:17")]
    position: String,
}

impl InclusionBody {
    fn new(stage: Stage, proof: String, id: TxId, position: Position) -> Self {
        Self { stage, proof, id: id.to_string(), position: position.to_string() }
    }
}

impl From<Inclusion> for InclusionBody {
    fn from(inclusion: Inclusion) -> Self {
        match inclusion {
            Inclusion::Settled(proof) => {
                let position = proof.header.first.plus(proof.entry);
                Self::new(Stage::Settled, base64(&*proof), proof.id, position)
            }
            Inclusion::SettledAhead(proof) => {
                Self::new(Stage::SettledAhead, base64(&*proof), proof.id, proof.position())
            }
            Inclusion::Accepted(proof) => {
                Self::new(Stage::Accepted, base64(&proof), proof.id, proof.position)
            }
            Inclusion::Posted(proof) => {
                Self::new(Stage::Posted, base64(&proof), proof.id, proof.position())
            }
        }
    }
}

/// A final round, with its forced transactions.
#[derive(Serialize, ToSchema)]
#[schema(as = Round)]
pub struct RoundBody {
    #[serde(flatten)]
    summary: RoundSummary,
    /// The `Inbox`, in base64.
    #[schema(format = Byte)]
    inbox: String,
}

impl From<Inbox> for RoundBody {
    fn from(inbox: Inbox) -> Self {
        Self { summary: (&inbox.round).into(), inbox: base64(&inbox) }
    }
}

/// The ledger's status.
#[derive(Serialize, ToSchema)]
pub struct LedgerStatus {
    /// The fingerprint of its committee file, in hexadecimal.
    fingerprint: String,
    /// The last batch that it has checked and stored.
    posted_height: u64,
    /// The position after that batch.
    #[schema(example = "1042:17")]
    posted_head: String,
    /// The newest final round. Null before the first.
    settled: Option<RoundSummary>,
    /// How many forced transactions are final, and ahead of the settled head.
    settled_ahead: u64,
    /// How long a round lasts.
    round_ms: u64,
}

impl From<Status> for LedgerStatus {
    fn from(status: Status) -> Self {
        Self {
            fingerprint: status.fingerprint.to_string(),
            posted_height: status.posted.height.0,
            posted_head: status.posted.end().to_string(),
            settled: status.final_round.as_ref().map(Into::into),
            settled_ahead: status.settled_ahead,
            round_ms: status.round_ms,
        }
    }
}

/// What turns the pre-confirmations of some batches into settlement proofs.
#[derive(Serialize, ToSchema)]
#[schema(as = HeaderPaths)]
pub struct HeaderPathsBody {
    /// A `FinalRound` that settles the first height, in base64.
    #[schema(format = Byte)]
    final_round: String,
    /// For one or more of the first heights, the `Path` from that header to the round's
    /// `settled_root`, in base64. Ask again for the rest.
    header_paths: Vec<String>,
}

impl From<HeaderPaths> for HeaderPathsBody {
    fn from(HeaderPaths { round, paths }: HeaderPaths) -> Self {
        Self { final_round: base64(&round), header_paths: paths.iter().map(base64).collect() }
    }
}
