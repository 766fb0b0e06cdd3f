//! The bodies of the HTTP API. Fields in base64 hold the canonical formats; the others repeat
//! what is in them, for people, and prove nothing.

use larkspur_api::{
    Refusal,
    json::{base64, from_base64, malformed},
};
use larkspur_logserver::ledger::{Inclusion, json::InclusionBody};
use larkspur_proof::AbsenceProof;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::inclusion::ForceAnswer;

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
