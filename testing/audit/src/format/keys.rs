//! docs/spec/keys.md: signature schemes, and the ledger's keys and signatures.

use anyhow::{Context, Result, bail, ensure};
use fips204::{
    ml_dsa_65,
    traits::{SerDes, Verifier},
};
use serde::Deserialize;

use super::{Committee, Digest, Id, Input, decode, ed25519, hash, tagged};

const LONG_FORM: [u8; 64] = [0xff; 64];
pub(super) const ML_DSA_SIGNATURE_BYTES: usize = ml_dsa_65::SIG_LEN;
const MAX_CARRIED_BYTES: usize = 16_384;

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(super) enum Scheme {
    Contract = 0,
    Ed25519 = 1,
    Bls = 2,
    #[serde(rename = "ml-dsa-65")]
    MlDsa = 3,
}

impl Scheme {
    pub(super) fn may_become(self, next: Self) -> bool {
        next == self || next == Self::MlDsa
    }
}

pub(super) fn ml_dsa(key: &[u8], message: &[u8], signature: &[u8]) -> Result<()> {
    let key = ml_dsa_65::PublicKey::try_from_bytes(key.try_into()?).map_err(anyhow::Error::msg)?;
    ensure!(key.verify(message, signature.try_into()?, &[]), "bad ML-DSA signature");
    Ok(())
}

/// One of the stand-in's keys.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct LedgerKey {
    pub number: u32,
    pub scheme: Scheme,
    pub bytes: Vec<u8>,
}

impl LedgerKey {
    pub fn length(scheme: Scheme) -> Result<usize> {
        match scheme {
            Scheme::Ed25519 => Ok(32),
            Scheme::MlDsa => Ok(ml_dsa_65::PK_LEN),
            other => bail!("a ledger's key in {other:?}"),
        }
    }

    fn name(&self) -> Result<Digest> {
        match self.scheme {
            Scheme::MlDsa => Ok(hash("larkspur/ledger-key/v1", &self.bytes)),
            _ => Ok(self.bytes[..].try_into()?),
        }
    }

    fn signed(&self, message: &[u8], signature: &[u8]) -> Result<()> {
        match self.scheme {
            Scheme::MlDsa => ml_dsa(&self.bytes, message, signature),
            _ => ed25519(self.bytes[..].try_into()?, message, signature.try_into()?),
        }
    }

    /// H1 and H2.
    pub fn follow<'a>(&'a self, network: [u8; 8], list: &'a [Succession]) -> Result<&'a Self> {
        let mut old = self;
        for Succession { key, appointment, acceptance } in
            list.iter().skip_while(|it| it.key.number <= self.number)
        {
            ensure!(Some(key.number) == old.number.checked_add(1), "not the next key");
            ensure!(old.scheme.may_become(key.scheme), "a scheme moves back");
            let mut message = [&network[..], &key.number.to_be_bytes()].concat();
            for signer in [old, key] {
                message.push(signer.scheme as u8);
                message.extend(signer.name()?);
            }
            old.signed(&tagged("larkspur/succession/v1", &message), appointment)?;
            key.signed(&tagged("larkspur/succession-acceptance/v1", &message), acceptance)?;
            old = key;
        }
        Ok(old)
    }
}

#[derive(Clone, Debug, PartialEq)]
pub(super) struct Succession {
    pub key: LedgerKey,
    appointment: Vec<u8>,
    acceptance: Vec<u8>,
}

impl Succession {
    pub fn read(input: &mut Input) -> Result<Self> {
        let (number, scheme) = match (input.u32()?, input.array()?) {
            (number, [1]) => (number, Scheme::Ed25519),
            (number, [3]) => (number, Scheme::MlDsa),
            _ => bail!("not a scheme for the ledger"),
        };
        let bytes = input.take(LedgerKey::length(scheme)?)?.to_vec();
        let (appointment, acceptance) = (input.bytes()?.to_vec(), input.bytes()?.to_vec());
        Ok(Self { key: LedgerKey { number, scheme, bytes }, appointment, acceptance })
    }
}

/// The latest that a statement speaks of, which H5 bounds for a retired key.
#[derive(Clone, Copy, Default)]
pub(super) struct Dates {
    pub round: u64,
    pub height: u64,
    pub time_ms: u64,
    pub expiry_ms: u64,
}

impl Dates {
    pub fn with_expiry_of(self, id: &Id) -> Result<Self> {
        Ok(Self { expiry_ms: Input(id).u64()?, ..self })
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct LedgerSignature {
    /// A long one's successions, and the hash of their bytes.
    carried: Option<(Vec<Succession>, Digest)>,
    pub(super) bytes: Vec<u8>,
}

impl LedgerSignature {
    pub(super) fn read(input: &mut Input) -> Result<Self> {
        let short = input.array()?;
        if short != LONG_FORM {
            return Ok(Self { carried: None, bytes: short.to_vec() });
        }
        let (carried, bytes) = (input.bytes()?, input.bytes()?.to_vec());
        ensure!(carried.len() <= MAX_CARRIED_BYTES, "too many successions");
        ensure!(bytes.len() <= ML_DSA_SIGNATURE_BYTES, "too long a signature");
        let successions = decode(carried, |input| {
            std::iter::from_fn(|| (!input.0.is_empty()).then(|| Succession::read(input))).collect()
        })?;
        Ok(Self { carried: Some((successions, hash("larkspur/successions/v1", carried))), bytes })
    }

    pub fn is_long(&self) -> bool {
        self.carried.is_some()
    }

    /// H3 and H5. `committee` is the newest that is known.
    pub(super) fn verify(&self, committee: &Committee, message: &[u8], dates: Dates) -> Result<()> {
        let successions = self.carried.as_ref().map_or(&[][..], |(list, _)| list);
        let number = successions.last().map_or(0, |last| last.key.number);
        let has_rival_of = |key: &LedgerKey| {
            successions.iter().any(|it| it.key.number == key.number && it.key != *key)
        };
        let earlier = committee.closings().map(|(closed, closing)| (closed, Some(closing)));
        let (named_by, trusted, retired_by) = std::iter::once((committee, None))
            .chain(earlier)
            .filter_map(|(it, closing)| Some((it, it.ledger_key.as_ref()?, closing)))
            .find(|(_, key, _)| key.number <= number && !has_rival_of(key))
            .context("a retired key, or a contract, which signs nothing")?;
        let key = trusted.follow(committee.network, successions)?;
        let statement = |digest: &Digest| {
            tagged("larkspur/ledger-statement/v1", &[&digest[..], message].concat())
        };
        match &self.carried {
            Some((_, digest)) => key.signed(&statement(digest), &self.bytes)?,
            None => key.signed(message, &self.bytes)?,
        }
        let Some(closing) = retired_by else { return Ok(()) };
        let latest_ms = closing.log_time_ms.saturating_add(named_by.parameters.max_lifetime_ms);
        let is_earlier = dates.round <= closing.first.round
            && dates.height <= closing.height
            && dates.time_ms <= closing.log_time_ms
            && dates.expiry_ms <= latest_ms;
        ensure!(is_earlier, "dated after its key was retired");
        Ok(())
    }
}
