//! docs/spec/formats.md, implemented a second time.

pub mod archive;
mod committee;
mod epochs;
mod header;
mod keys;
mod log;
pub mod merkle;
mod proofs;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

pub use committee::{Committee, Seal};
pub use header::{Certified, Header};
pub use keys::LedgerSignature;
pub use log::{Batch, FinalRound, Inbox, Transaction};
pub use proofs::{ForcedProof, Preconfirmation, Receipt, SettlementProof, dead_id, evidence};

pub type Digest = [u8; 32];
pub type Id = [u8; 40];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub round: u64,
    pub offset: u32,
}

impl Position {
    pub fn plus(self, slots: u32) -> Self {
        Self { offset: self.offset.saturating_add(slots), ..self }
    }
}

impl std::fmt::Display for Position {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "{}:{}", self.round, self.offset)
    }
}

pub fn sha256(parts: &[&[u8]]) -> Digest {
    parts.iter().fold(Sha256::new(), |hasher, part| hasher.chain_update(part)).finalize().into()
}

pub fn tagged(name: &str, message: &[u8]) -> Vec<u8> {
    [&[name.len() as u8], name.as_bytes(), message].concat()
}

pub fn hash(name: &str, message: &[u8]) -> Digest {
    sha256(&[&[name.len() as u8], name.as_bytes(), message])
}

fn ed25519(key: [u8; 32], message: &[u8], signature: [u8; 64]) -> Result<()> {
    ed25519_zebra::VerificationKey::try_from(key)
        .and_then(|key| key.verify(&signature.into(), message))
        .ok()
        .context("bad Ed25519 signature")
}

/// Decodes all of `bytes` with `read`.
pub fn decode<'a, T>(bytes: &'a [u8], read: impl FnOnce(&mut Input<'a>) -> Result<T>) -> Result<T> {
    let mut input = Input(bytes);
    let value = read(&mut input)?;
    ensure!(input.0.is_empty(), "bytes left over");
    Ok(value)
}

/// The bytes that are not yet decoded.
pub struct Input<'a>(pub &'a [u8]);

impl<'a> Input<'a> {
    fn take(&mut self, length: usize) -> Result<&'a [u8]> {
        self.0.split_off(..length).context("ends early")
    }

    /// What has been decoded since the input was `before`.
    fn since(&self, before: &'a [u8]) -> &'a [u8] {
        &before[..before.len() - self.0.len()]
    }

    fn array<const N: usize>(&mut self) -> Result<[u8; N]> {
        Ok(self.take(N)?.try_into()?)
    }

    fn u32(&mut self) -> Result<u32> {
        self.array().map(u32::from_be_bytes)
    }

    fn u64(&mut self) -> Result<u64> {
        self.array().map(u64::from_be_bytes)
    }

    fn flag(&mut self) -> Result<bool> {
        match self.array()? {
            [0] => Ok(false),
            [1] => Ok(true),
            _ => bail!("not a flag"),
        }
    }

    fn bytes(&mut self) -> Result<&'a [u8]> {
        let length = self.u32()?;
        self.take(length as usize)
    }

    fn position(&mut self) -> Result<Position> {
        Ok(Position { round: self.u64()?, offset: self.u32()? })
    }

    fn expect(&mut self, bytes: &[u8]) -> Result<()> {
        ensure!(self.take(bytes.len())? == bytes, "wrong letters or version");
        Ok(())
    }

    pub fn path(&mut self) -> Result<&'a [Digest]> {
        let [count] = self.array()?;
        Ok(self.take(usize::from(count) * 32)?.as_chunks().0)
    }
}
