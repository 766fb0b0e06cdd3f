//! Section 3: the committee file. It is the audit's own input, so only its keys are checked.

use anyhow::{Context, Result, ensure};
use blst::{BLST_ERROR, MultiPoint, min_sig};
use serde::Deserialize;

use super::{Digest, Header, ed25519, hash};

const SIG: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const POP: &[u8] = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

#[derive(Deserialize)]
pub struct Committee {
    #[serde(with = "hex")]
    pub network: [u8; 8],
    pub epoch: u64,
    protocol: Option<u32>,
    pub parameters: Parameters,
    pub ledger: Ledger,
    pub members: Vec<Member>,
    #[serde(skip)]
    keys: Vec<min_sig::PublicKey>,
    /// The committee of the epoch before and its closing header, unless this one was pinned.
    #[serde(skip)]
    pub(super) before: Option<Box<(Committee, Header)>>,
}

#[derive(Deserialize)]
pub struct Parameters {
    pub max_payload_bytes: u32,
    pub max_lifetime_ms: u64,
    pub max_segment_length: u32,
    pub max_forced_per_round: u32,
}

impl Parameters {
    pub(super) fn all(&self) -> [u64; 4] {
        let Self { max_payload_bytes, max_lifetime_ms, max_segment_length, max_forced_per_round } =
            *self;
        [
            max_payload_bytes.into(),
            max_lifetime_ms,
            max_segment_length.into(),
            max_forced_per_round.into(),
        ]
    }
}

#[derive(Deserialize)]
pub struct Ledger {
    #[serde(flatten)]
    pub(super) identity: Identity,
    pub url: String,
}

#[derive(Deserialize, PartialEq)]
#[serde(untagged)]
pub(super) enum Identity {
    StandIn {
        #[serde(with = "hex")]
        key: [u8; 32],
    },
    Contract {
        chain_id: u64,
        contract: String,
        round_seconds: u32,
    },
}

impl Ledger {
    /// A contract has none.
    pub fn key(&self) -> Option<[u8; 32]> {
        match self.identity {
            Identity::StandIn { key } => Some(key),
            Identity::Contract { .. } => None,
        }
    }

    pub(super) fn verify(&self, message: &[u8], signature: [u8; 64]) -> Result<()> {
        ed25519(self.key().context("a contract signs nothing")?, message, signature)
    }

    /// As the fingerprint has it.
    fn details(&self) -> Option<Vec<u8>> {
        Some(match &self.identity {
            Identity::StandIn { key } => [&[0], &key[..]].concat(),
            Identity::Contract { chain_id, contract, round_seconds } => {
                let address = hex::decode(contract.strip_prefix("0x")?).ok()?;
                [&[1], &chain_id.to_be_bytes()[..], &address, &round_seconds.to_be_bytes()].concat()
            }
        })
    }
}

#[derive(Deserialize)]
pub struct Member {
    name: String,
    #[serde(with = "hex")]
    identity_key: [u8; 32],
    #[serde(with = "hex")]
    pub certifying_key: Vec<u8>,
    #[serde(with = "hex")]
    possession: Vec<u8>,
    pub url: String,
}

/// Who are said to have signed, and the sum of their signatures.
#[derive(Clone, Copy)]
pub struct Seal<'a> {
    pub signers: u128,
    pub signature: &'a [u8],
}

impl Committee {
    pub fn from_json(text: &str) -> Result<Self> {
        ensure!(text.trim_ascii_start().starts_with('{'), "it is not a JSON object");
        let mut committee: Self = serde_json::from_str(text)?;
        ensure!((4..=100).contains(&committee.members.len()), "not 4 to 100 members");
        for Member { certifying_key, possession, .. } in &committee.members {
            let key = min_sig::PublicKey::key_validate(certifying_key).ok().context("bad key")?;
            bls(&key, POP, certifying_key, &point(possession)?)?;
            committee.keys.push(key);
        }
        Ok(committee)
    }

    /// The fingerprint of a file of version 2, which is all that a closing header can name.
    pub fn fingerprint(&self) -> Option<Digest> {
        let mut details = [&self.protocol?.to_be_bytes()[..], &self.ledger.details()?].concat();
        for Member { name, identity_key, .. } in &self.members {
            details.extend(
                [&(name.len() as u32).to_be_bytes(), name.as_bytes(), identity_key].concat(),
            );
        }
        let mut fields = [self.network, self.epoch.to_be_bytes()].concat();
        for parameter in self.parameters.all() {
            fields.extend(u32::try_from(parameter).ok()?.to_be_bytes());
        }
        fields.extend(hash("larkspur/committee-details/v1", &details));
        fields.extend(self.members.iter().flat_map(|member| &member.certifying_key));
        Some(hash("larkspur/committee/v3", &fields))
    }

    /// The number of the member that has this URL.
    pub fn seat(&self, url: &str) -> Option<u32> {
        (0..).zip(&self.members).find(|(_, member)| member.url == url).map(|(number, _)| number)
    }

    pub fn f(&self) -> usize {
        (self.members.len() - 1) / 3
    }

    /// Whether each seal is a quorum's signature over `message`. All share one pairing, each under
    /// a random weight of 64 bits, so that the errors of two cannot cancel.
    pub fn all_signed(&self, message: &[u8], seals: &[Seal]) -> Result<()> {
        let keys = seals.iter().map(|seal| self.quorum_key(seal.signers));
        let keys = keys.collect::<Result<Vec<_>>>()?;
        let points = seals.iter().map(|seal| point(seal.signature)).collect::<Result<Vec<_>>>()?;
        let weights: Vec<_> = seals.iter().map(|_| fastrand::u64(1..).to_le_bytes()).collect();
        let key = keys.mult(weights.as_flattened(), 64).to_public_key();
        bls(&key, SIG, message, &points.mult(weights.as_flattened(), 64).to_signature())
    }

    fn quorum_key(&self, signers: u128) -> Result<min_sig::PublicKey> {
        let n = self.members.len();
        ensure!(signers.count_ones() as usize > (n + self.f()) / 2, "too few signers");
        ensure!(signers >> n == 0, "a signer beyond the last member");
        let keys: Vec<_> =
            (0..n).filter(|m| signers >> m & 1 == 1).map(|m| &self.keys[m]).collect();
        Ok(min_sig::AggregatePublicKey::aggregate(&keys, false)
            .ok()
            .context("bad key")?
            .to_public_key())
    }
}

fn point(signature: &[u8]) -> Result<min_sig::Signature> {
    min_sig::Signature::sig_validate(signature, true).ok().context("bad point")
}

fn bls(
    key: &min_sig::PublicKey,
    dst: &[u8],
    message: &[u8],
    signature: &min_sig::Signature,
) -> Result<()> {
    let verdict = signature.verify(false, message, dst, &[], key, false);
    ensure!(verdict == BLST_ERROR::BLST_SUCCESS, "bad BLS signature");
    Ok(())
}
