//! The bodies of the HTTP API. Fields in base64 hold the canonical formats; the others repeat
//! what is in them, for people, and prove nothing.

use larkspur_api::{
    Refusal,
    json::{RoundSummary, base64, from_base64, malformed},
};
use larkspur_proof::{AbsenceProof, Inbox, Position, TxId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{
    Ledger,
    inclusion::{self, ForceAnswer, Inclusion},
};

/// A transaction to force, or to prove dead.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct TransactionBody {
    /// The signed transaction, in base64.
    #[schema(format = Byte)]
    transaction: String,
}

impl TransactionBody {
    /// The transaction's encoding, from the body of a request.
    pub(super) fn decode(body: &[u8]) -> Result<Vec<u8>, Refusal> {
        let body: Self = serde_json::from_slice(body).map_err(malformed)?;
        from_base64(&body.transaction)
    }
}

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
pub(super) struct InclusionBody {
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
            Inclusion::SettledAhead(proof) => Self::new(
                Stage::SettledAhead,
                base64(&*proof),
                proof.id,
                inclusion::slot_of(&proof),
            ),
            Inclusion::Accepted(proof) => {
                Self::new(Stage::Accepted, base64(&proof), proof.id, proof.position)
            }
            Inclusion::Posted(proof) => {
                Self::new(Stage::Posted, base64(&proof), proof.id, proof.position())
            }
        }
    }
}

impl From<ForceAnswer> for InclusionBody {
    fn from(answer: ForceAnswer) -> Self {
        match answer {
            ForceAnswer::Receipt(receipt) => Inclusion::Accepted(receipt).into(),
            ForceAnswer::Settled(proof) => Inclusion::Settled(proof).into(),
        }
    }
}

/// The ledger's statement that a transaction is neither settled nor forced.
#[derive(Serialize, ToSchema)]
#[schema(as = Absence)]
pub(super) struct AbsenceBody {
    /// The `AbsenceProof`, in base64. Verify this.
    #[schema(format = Byte)]
    proof: String,
}

impl From<AbsenceProof> for AbsenceBody {
    fn from(proof: AbsenceProof) -> Self {
        Self { proof: base64(&proof) }
    }
}

/// A final round, with its forced transactions.
#[derive(Serialize, ToSchema)]
#[schema(as = Round)]
pub(super) struct RoundBody {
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
pub(super) struct LedgerStatus {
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

impl From<&Ledger> for LedgerStatus {
    fn from(ledger: &Ledger) -> Self {
        let tip = ledger.tip.borrow().clone();
        Self {
            fingerprint: ledger.committee().fingerprint().to_string(),
            posted_height: tip.posted.height.0,
            posted_head: tip.posted.end().to_string(),
            settled: tip.final_round.as_ref().map(Into::into),
            settled_ahead: tip.settled_ahead,
            round_ms: ledger.round_length.as_millis() as u64,
        }
    }
}
