//! What a file that is to be verified holds: a proof, the HTTP API's JSON round one, or a receipt.

use std::path::Path;

use anyhow::{Context, ensure};
use base64::{Engine, prelude::BASE64_STANDARD};
use larkspur_store::small_file;
use serde::{Deserialize, de::IgnoredAny};

use super::{Receipt, decode_proof, files::proof_kind, read};
use crate::common::{Exit, Failure, Result};

/// Nothing in it has been verified.
pub enum Document {
    /// What should be one of the binary formats.
    Bytes(Vec<u8>),
    Receipt(Box<Receipt>),
}

/// The fields that tell the kinds of JSON apart. The API's other fields prove nothing.
#[derive(Deserialize)]
struct Answer {
    #[serde(alias = "preconfirmation", alias = "closing_proofs")]
    proof: Option<String>,
    id: Option<String>,
    position: Option<String>,
    /// That of a refusal.
    code: Option<String>,
    larkspur_receipt: Option<IgnoredAny>,
}

impl Document {
    pub fn read(path: &Path) -> Result<Self> {
        Self::parse(path, read(path)?).map_err(|error| {
            // The parser may quote the file.
            let why = format!("{error:#}").replace(|it: char| !matches!(it, ' '..='~'), "?");
            let error = anyhow::anyhow!("{} holds no proof: {why:.300}", path.display());
            Failure::new(Exit::Invalid, error)
                .advise("give the file exactly as the command or the server wrote it")
        })
    }

    fn parse(path: &Path, bytes: Vec<u8>) -> anyhow::Result<Self> {
        let length = bytes.len();
        let bytes = small_file::unmarked(bytes)?;
        if !bytes.trim_ascii_start().starts_with(b"{") {
            let is_mangled = bytes.len() < length && proof_kind(&bytes).is_some();
            ensure!(!is_mangled, "it begins with a byte order mark, so it was saved as text");
            return Ok(Self::Bytes(bytes));
        }
        let answer: Answer = serde_json::from_slice(&bytes).context("its JSON is malformed")?;
        if answer.larkspur_receipt.is_some() {
            let receipt = serde_json::from_slice(&bytes).context("it is a malformed receipt")?;
            return Ok(Self::Receipt(receipt));
        }
        let proof = answer.proof.with_context(|| match answer.code {
            Some(code) => format!("it is the refusal `{code}`"),
            None => "it is JSON with no `preconfirmation`, `proof` or `closing_proofs`".into(),
        })?;
        let proof = BASE64_STANDARD.decode(proof).context("its proof is not base64")?;
        // Whoever is told that the file is valid is likely to believe these two.
        if let Ok(proved) = decode_proof(path, proof.clone()) {
            let (id, position) = (proved.id().to_string(), proved.position().to_string());
            ensure!(answer.id.is_none_or(|it| it == id), "its `id` is not its proof's, {id}");
            let agrees = answer.position.is_none_or(|it| it == position);
            ensure!(agrees, "its `position` is not its proof's, {position}");
        }
        Ok(Self::Bytes(proof))
    }
}
