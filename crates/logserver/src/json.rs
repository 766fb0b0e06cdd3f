//! The bodies of the read API. Fields in base64 hold the canonical formats; the others repeat
//! what is in them, for people, and prove nothing.

use larkspur_api::json::base64;
use larkspur_proof::{CertificateKind, Preconfirmation};
use serde::Serialize;
use utoipa::ToSchema;

/// A transaction's place in the log, and the proof of it.
#[derive(Serialize, ToSchema)]
pub struct Confirmation {
    /// The pre-confirmation file, with its transaction, in base64. Verify this.
    #[schema(format = Byte)]
    preconfirmation: String,
    /// The transaction's id, in hexadecimal.
    id: String,
    /// Its position.
    #[schema(example = "1042:17")]
    position: String,
    /// The height of its batch.
    height: u64,
    /// The log time of its batch, in Unix milliseconds.
    log_time_ms: u64,
    /// The kind of its certificate.
    #[schema(value_type = String, pattern = "^(early|final)$", example = "early")]
    certificate: CertificateKind,
    /// The members that signed the certificate.
    signers: Vec<u32>,
}

impl From<Preconfirmation> for Confirmation {
    fn from(preconfirmation: Preconfirmation) -> Self {
        let (header, certificate) =
            (preconfirmation.header(), preconfirmation.certified.certificate());
        Self {
            preconfirmation: base64(&preconfirmation),
            id: preconfirmation.id.to_string(),
            position: preconfirmation.position().to_string(),
            height: header.height.0,
            log_time_ms: header.log_time_ms,
            certificate: preconfirmation.kind(),
            signers: certificate.signers.iter().map(|member| member.0.into()).collect(),
        }
    }
}
