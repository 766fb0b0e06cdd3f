//! Section 3: the committee file. It is the audit's own input, so only its keys are checked.

use anyhow::{Context, Result, ensure};
use blst::{BLST_ERROR, MultiPoint, min_sig};
use serde::Deserialize;

use super::{
    Digest, Header, Input, decode, hash,
    keys::{LedgerKey, ML_DSA_SIGNATURE_BYTES, Scheme, Succession, ml_dsa},
    tagged,
};

const MAX_ML_DSA_MEMBERS: usize = 50;
const SIG: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const POP: &[u8] = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

#[derive(Deserialize)]
pub struct Committee {
    pub(super) version: u32,
    #[serde(with = "hex")]
    pub network: [u8; 8],
    pub epoch: u64,
    protocol: Option<u32>,
    pub parameters: Parameters,
    pub ledger: Ledger,
    pub members: Vec<Member>,
    schemes: Option<Schemes>,
    copies: Option<u32>,
    #[serde(default)]
    ledger_successions: Vec<String>,
    #[serde(skip)]
    pub(super) successions: Vec<Succession>,
    /// A contract has none.
    #[serde(skip)]
    pub(super) ledger_key: Option<LedgerKey>,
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
        key: Vec<u8>,
    },
    Contract {
        chain_id: u64,
        contract: String,
        round_seconds: u32,
    },
}

impl Identity {
    /// As the fingerprint has it.
    fn details(&self) -> Option<Vec<u8>> {
        Some(match self {
            Self::StandIn { key } => key.clone(),
            Self::Contract { chain_id, contract, round_seconds } => {
                let address = hex::decode(contract.strip_prefix("0x")?).ok()?;
                [&chain_id.to_be_bytes()[..], &address, &round_seconds.to_be_bytes()].concat()
            }
        })
    }
}

#[derive(Clone, Copy, Deserialize)]
pub(super) struct Schemes {
    certifying: Scheme,
    identity: Scheme,
    ledger: Scheme,
}

impl Schemes {
    pub(super) fn all(self) -> [Scheme; 3] {
        [self.certifying, self.identity, self.ledger]
    }
}

#[derive(Deserialize)]
pub struct Member {
    name: String,
    #[serde(with = "hex")]
    identity_key: [u8; 32],
    #[serde(with = "hex")]
    pub certifying_key: Vec<u8>,
    #[serde(default, with = "hex")]
    possession: Vec<u8>,
    pub url: String,
}

/// Who are said to have signed, and the sum of their signatures, or with ML-DSA each in turn.
#[derive(Clone, Copy)]
pub struct Seal<'a> {
    pub signers: u128,
    pub signature: &'a [u8],
    pub is_ml_dsa: bool,
}

impl<'a> Seal<'a> {
    pub(super) fn read(input: &mut Input<'a>, is_ml_dsa: bool) -> Result<Self> {
        let signers = u128::from_be_bytes(input.array()?);
        let count = signers.count_ones() as usize;
        let length = if is_ml_dsa { count * ML_DSA_SIGNATURE_BYTES } else { 48 };
        Ok(Self { signers, signature: input.take(length)?, is_ml_dsa })
    }
}

impl Committee {
    pub fn from_json(text: &str) -> Result<Self> {
        ensure!(text.trim_ascii_start().starts_with('{'), "it is not a JSON object");
        let mut committee: Self = serde_json::from_str(text)?;
        ensure!((4..=100).contains(&committee.members.len()), "not 4 to 100 members");
        committee.read_ledger_key()?;
        if committee.certifies_with_ml_dsa() {
            ensure!(committee.members.len() <= MAX_ML_DSA_MEMBERS, "too many members for ML-DSA");
            return Ok(committee);
        }
        for Member { certifying_key, possession, .. } in &committee.members {
            let key = min_sig::PublicKey::key_validate(certifying_key).ok().context("bad key")?;
            bls(&key, POP, certifying_key, &point(possession)?)?;
            committee.keys.push(key);
        }
        Ok(committee)
    }

    pub(super) fn certifies_with_ml_dsa(&self) -> bool {
        self.schemes().certifying == Scheme::MlDsa
    }

    fn read_ledger_key(&mut self) -> Result<()> {
        ensure!(self.schemes.is_some() == (self.version >= 3), "schemes go with version 3");
        for text in &self.ledger_successions {
            self.successions.push(decode(&hex::decode(text)?, Succession::read)?);
        }
        let (scheme, last) = (self.schemes().ledger, self.successions.last().map(|it| &it.key));
        if let Identity::StandIn { key } = &self.ledger.identity {
            ensure!(key.len() == LedgerKey::length(scheme)?, "a key of another scheme");
            let number = last.map_or(0, |last| last.number);
            self.ledger_key = Some(LedgerKey { number, scheme, bytes: key.clone() });
        }
        ensure!(last.is_none() || last == self.ledger_key.as_ref(), "a succession to another key");
        Ok(())
    }

    pub fn settles_on_a_contract(&self) -> bool {
        matches!(self.ledger.identity, Identity::Contract { .. })
    }

    pub(super) fn schemes(&self) -> Schemes {
        let ledger = if self.settles_on_a_contract() { Scheme::Contract } else { Scheme::Ed25519 };
        self.schemes.unwrap_or(Schemes {
            certifying: Scheme::Bls,
            identity: Scheme::Ed25519,
            ledger,
        })
    }

    /// The fingerprint of a file of version 2 or 3, which is all that a closing header can name.
    pub fn fingerprint(&self) -> Option<Digest> {
        let mut details = self.protocol?.to_be_bytes().to_vec();
        let tag = if let Some(schemes) = self.schemes {
            details.extend(schemes.all().map(|scheme| scheme as u8));
            details.extend(self.ledger_key.as_ref().map_or(0, |key| key.number).to_be_bytes());
            "larkspur/committee-details/v2"
        } else {
            details.push(self.settles_on_a_contract().into());
            "larkspur/committee-details/v1"
        };
        details.extend(self.ledger.identity.details()?);
        for Member { name, identity_key, .. } in &self.members {
            details.extend(
                [&(name.len() as u32).to_be_bytes(), name.as_bytes(), identity_key].concat(),
            );
        }
        details.extend(self.copies.iter().flat_map(|copies| copies.to_be_bytes()));
        let mut fields = [self.network, self.epoch.to_be_bytes()].concat();
        for parameter in self.parameters.all() {
            fields.extend(u32::try_from(parameter).ok()?.to_be_bytes());
        }
        fields.extend(hash(tag, &details));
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

    /// Whether each seal is a quorum's signature over `message`. With BLS all share one pairing, each under
    /// a random weight of 64 bits, so that the errors of two cannot cancel.
    pub fn all_signed(&self, message: &[u8], seals: &[Seal]) -> Result<()> {
        let is_ml_dsa = self.certifies_with_ml_dsa();
        ensure!(seals.iter().all(|seal| seal.is_ml_dsa == is_ml_dsa), "another scheme");
        if is_ml_dsa {
            return seals.iter().try_for_each(|seal| self.each_signed(message, seal));
        }
        let keys = seals.iter().map(|seal| self.quorum_key(seal.signers));
        let keys = keys.collect::<Result<Vec<_>>>()?;
        let points = seals.iter().map(|seal| point(seal.signature)).collect::<Result<Vec<_>>>()?;
        let weights: Vec<_> = seals.iter().map(|_| fastrand::u64(1..).to_le_bytes()).collect();
        let key = keys.mult(weights.as_flattened(), 64).to_public_key();
        bls(&key, SIG, message, &points.mult(weights.as_flattened(), 64).to_signature())
    }

    /// H9.
    fn each_signed(&self, message: &[u8], seal: &Seal) -> Result<()> {
        let message = tagged("larkspur/share/v1", message);
        let mut shares =
            self.quorum(seal.signers)?.zip(seal.signature.chunks(ML_DSA_SIGNATURE_BYTES));
        shares.try_for_each(|(m, share)| ml_dsa(&self.members[m].certifying_key, &message, share))
    }

    /// The signers' numbers, if they are a quorum.
    fn quorum(&self, signers: u128) -> Result<impl Iterator<Item = usize>> {
        let n = self.members.len();
        ensure!(signers.count_ones() as usize > (n + self.f()) / 2, "too few signers");
        ensure!(signers >> n == 0, "a signer beyond the last member");
        Ok((0..n).filter(move |m| signers >> m & 1 == 1))
    }

    fn quorum_key(&self, signers: u128) -> Result<min_sig::PublicKey> {
        let keys = Vec::from_iter(self.quorum(signers)?.map(|m| &self.keys[m]));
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
