//! What a file that is to be verified holds: a proof, the HTTP API's JSON round one, or a receipt.

use std::path::Path;

use anyhow::{Context, anyhow, bail, ensure};
use base64::{Engine, prelude::BASE64_STANDARD};
use larkspur_client::Inclusion;
use larkspur_proof::{AbsenceProof, CertificateKind, codec::Codec};
use larkspur_store::small_file;
use serde::{Deserialize, Serialize, de::IgnoredAny};
use serde_json::{Value, json};

use super::{Receipt, decode_proof, files::proof_kind, invalid, kind_of, read};
use crate::common::{Exit, Failure, Result};

/// Its proof has not been verified.
pub enum Document {
    /// What should be one of the binary formats.
    Bytes(Vec<u8>),
    Receipt(Box<Receipt>),
}

/// The fields that tell the kinds of JSON apart.
#[derive(Deserialize)]
struct Outline {
    #[serde(alias = "preconfirmation", alias = "closing_proofs")]
    proof: Option<String>,
    /// That of a refusal.
    code: Option<String>,
    larkspur_receipt: Option<IgnoredAny>,
}

/// Every field of the API's answers that hold a proof. Whoever is told that a file is valid may
/// believe any field in it, so one that is unknown or repeated is refused.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Answer {
    #[serde(skip_serializing)]
    preconfirmation: Option<IgnoredAny>,
    #[serde(skip_serializing)]
    proof: Option<IgnoredAny>,
    #[serde(skip_serializing)]
    closing_proofs: Option<IgnoredAny>,
    id: Option<String>,
    position: Option<String>,
    stage: Option<String>,
    height: Option<u64>,
    log_time_ms: Option<u64>,
    certificate: Option<String>,
    signers: Option<Vec<u32>>,
}

/// The binary form of what a file holds, whether by itself or in JSON. A receipt gives its proof.
pub fn read_unwrapped(path: &Path) -> Result<Vec<u8>> {
    match Document::read(path)? {
        Document::Bytes(bytes) => Ok(bytes),
        Document::Receipt(receipt) => Ok(receipt.decode(path)?.proof.to_bytes()),
    }
}

impl Document {
    /// It fails for an answer of the API's unless each field says what the proof says.
    pub fn read(path: &Path) -> Result<Self> {
        Self::of(path, read(path)?)
    }

    /// The same for bytes that have been read from `path`.
    pub fn of(path: &Path, bytes: Vec<u8>) -> Result<Self> {
        let (document, answer) = Self::parse(bytes).map_err(|error| {
            // The parser may quote the file.
            let why = format!("{error:#}").replace(|it: char| !matches!(it, ' '..='~'), "?");
            Failure::new(Exit::Invalid, anyhow!("{} holds no proof: {why:.300}", path.display()))
                .advise("give the file exactly as the command or the server wrote it")
        })?;
        if let (Self::Bytes(proof), Some(answer)) = (&document, answer) {
            answer.check(path, proof)?;
        }
        Ok(document)
    }

    fn parse(bytes: Vec<u8>) -> anyhow::Result<(Self, Option<Answer>)> {
        let length = bytes.len();
        let bytes = small_file::unmarked(bytes)?;
        if !bytes.trim_ascii_start().starts_with(b"{") {
            let is_mangled = bytes.len() < length && proof_kind(&bytes).is_some();
            ensure!(!is_mangled, "it begins with a byte order mark, so it was saved as text");
            return Ok((Self::Bytes(bytes), None));
        }
        let outline: Outline = serde_json::from_slice(&bytes).context("its JSON is malformed")?;
        if outline.larkspur_receipt.is_some() {
            let receipt = serde_json::from_slice(&bytes).context("it is a malformed receipt")?;
            return Ok((Self::Receipt(receipt), None));
        }
        let proof = outline.proof.with_context(|| match outline.code {
            Some(code) => format!("it is the refusal `{code}`"),
            None => "it is JSON with no `preconfirmation`, `proof` or `closing_proofs`".into(),
        })?;
        let proof = BASE64_STANDARD.decode(proof).context("its proof is not base64")?;
        let answer: Answer =
            serde_json::from_slice(&bytes).context("it is not an answer of the HTTP API")?;
        let field = match proof.first_chunk() {
            Some(b"LKPC") => answer.preconfirmation.or(answer.proof),
            Some(b"LKFR" | b"LKFP" | b"LKSP" | b"LKAP") => answer.proof,
            Some(b"LKCP") => answer.closing_proofs,
            // A first epoch has none.
            _ => answer.closing_proofs.filter(|_| proof.is_empty()),
        };
        if field.is_none() {
            bail!("its proof is {}, which does not belong in that field", kind_of(&proof));
        }
        Ok((Self::Bytes(proof), Some(answer)))
    }
}

impl Answer {
    fn check(&self, path: &Path, proof: &[u8]) -> Result {
        let (claimed, mut proved) = (json!(self), proved_fields(path, proof)?);
        // Only its stage tells a reader that a forced slot is a bound on the position.
        if self.stage.is_none() && proved["height"].is_null() {
            proved["position"].take();
        }
        let fields = claimed.as_object().into_iter().flatten();
        let unproved = fields.filter(|(name, value)| !value.is_null() && proved[name] != **value);
        let names = Vec::from_iter(unproved.map(|(name, _)| format!("its `{name}`")));
        if names.is_empty() {
            return Ok(());
        }
        let (file, names) = (path.display(), names.join(" or "));
        let error = anyhow!("{file} does not verify: its proof does not give {names}");
        Err(Failure::new(Exit::Invalid, error).advise("do not rely on it: it has been changed"))
    }
}

/// The fields of an [`Answer`] that are true if `proof` verifies.
fn proved_fields(path: &Path, proof: &[u8]) -> Result<Value> {
    let inclusion = match proof.first_chunk() {
        Some(b"LKCP") | None => return Ok(json!({})),
        Some(b"LKAP") => {
            let absence = AbsenceProof::from_bytes(proof.to_vec());
            return Ok(json!({ "id": absence.map_err(|it| invalid(path, &it))?.transaction.id() }));
        }
        _ => decode_proof(path, proof.to_vec())?,
    };
    let mut fields = json!({
        "id": inclusion.id(),
        "position": inclusion.position(),
        "height": inclusion.header().map(|header| header.height),
        "log_time_ms": inclusion.header().map(|header| header.log_time_ms),
    });
    fields["stage"] = match &inclusion {
        Inclusion::Certified(proof) | Inclusion::Posted(proof) => {
            fields["certificate"] = json!(proof.kind());
            fields["signers"] =
                proof.certified.certificate().signers.iter().map(|it| it.0).collect();
            // This stage promises nothing beyond a final certificate.
            json!((proof.kind() == CertificateKind::Final).then_some("posted"))
        }
        Inclusion::Accepted(_) => json!("accepted"),
        Inclusion::SettledAhead(_) => json!("settled_ahead"),
        Inclusion::Settled(_) => json!("settled"),
    };
    Ok(fields)
}
