//! Section 3: the committee file. It is the audit's own input, so only its keys are checked.

use anyhow::{Context, Result, ensure};
use blst::{BLST_ERROR, min_sig};
use serde::Deserialize;

const SIG: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const POP: &[u8] = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

#[derive(Deserialize)]
pub struct Committee {
    #[serde(with = "hex")]
    pub network: [u8; 8],
    pub epoch: u64,
    pub parameters: Parameters,
    pub ledger: Ledger,
    pub members: Vec<Member>,
    #[serde(skip)]
    keys: Vec<min_sig::PublicKey>,
}

#[derive(Deserialize)]
pub struct Parameters {
    pub max_payload_bytes: u32,
    pub max_lifetime_ms: u64,
    pub max_segment_length: u32,
}

#[derive(Deserialize)]
pub struct Ledger {
    #[serde(with = "hex")]
    pub key: [u8; 32],
    pub url: String,
}

#[derive(Deserialize)]
pub struct Member {
    #[serde(with = "hex")]
    certifying_key: Vec<u8>,
    #[serde(with = "hex")]
    possession: Vec<u8>,
    pub url: String,
}

impl Committee {
    pub fn from_json(text: &str) -> Result<Self> {
        let mut committee: Self = serde_json::from_str(text)?;
        ensure!((4..=100).contains(&committee.members.len()), "not 4 to 100 members");
        for Member { certifying_key, possession, .. } in &committee.members {
            let key = min_sig::PublicKey::key_validate(certifying_key).ok().context("bad key")?;
            bls(&[&key], POP, certifying_key, possession)?;
            committee.keys.push(key);
        }
        Ok(committee)
    }

    pub fn f(&self) -> usize {
        (self.members.len() - 1) / 3
    }

    pub(super) fn quorum_signed(&self, signers: u128, message: &[u8], sum: &[u8]) -> Result<()> {
        let n = self.members.len();
        ensure!(signers.count_ones() as usize > (n + self.f()) / 2, "too few signers");
        ensure!(signers >> n == 0, "a signer beyond the last member");
        let keys: Vec<_> =
            (0..n).filter(|m| signers >> m & 1 == 1).map(|m| &self.keys[m]).collect();
        bls(&keys, SIG, message, sum)
    }
}

fn bls(keys: &[&min_sig::PublicKey], dst: &[u8], message: &[u8], signature: &[u8]) -> Result<()> {
    let signature = min_sig::Signature::sig_validate(signature, true).ok().context("bad point")?;
    let verdict = signature.fast_aggregate_verify(false, message, dst, keys);
    ensure!(verdict == BLST_ERROR::BLST_SUCCESS, "bad BLS signature");
    Ok(())
}
