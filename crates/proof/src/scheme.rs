//! The signature schemes that a committee file can name.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{Error, codec::serde_as_text};

/// A signature scheme. The number is its code in every encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scheme {
    /// Stands in the place of a scheme for a ledger that is a contract, and so signs nothing.
    Contract = 0,
    /// Ed25519, under ZIP-215's rules.
    Ed25519 = 1,
    /// BLS12-381, with proofs of possession.
    Bls = 2,
    /// ML-DSA-65 (FIPS 204), with an empty context.
    MlDsa65 = 3,
}

impl Scheme {
    const ALL: [Self; 4] = [Self::Contract, Self::Ed25519, Self::Bls, Self::MlDsa65];

    fn name(self) -> &'static str {
        match self {
            Self::Contract => "contract",
            Self::Ed25519 => "ed25519",
            Self::Bls => "bls",
            Self::MlDsa65 => "ml-dsa-65",
        }
    }

    /// Whether a key of this scheme may be replaced by one of `next`. Nothing moves back to a curve.
    pub(crate) fn may_become(self, next: Self) -> bool {
        self == next || next == Self::MlDsa65
    }
}

impl fmt::Display for Scheme {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl FromStr for Scheme {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let found = Self::ALL.into_iter().find(|scheme| scheme.name() == text);
        found.ok_or(Error::Malformed("this release knows no signature scheme of that name"))
    }
}

serde_as_text!(Scheme);

/// The scheme of each kind of key in one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Schemes {
    /// Of the keys with which members sign headers.
    pub certifying: Scheme,
    /// Of the keys with which members sign votes and links.
    pub identity: Scheme,
    /// Of the ledger's key.
    pub ledger: Scheme,
}

impl Schemes {
    /// Those of a network whose members have the usual keys.
    pub(crate) fn with_ledger(ledger: Scheme) -> Self {
        Self { certifying: Scheme::Bls, identity: Scheme::Ed25519, ledger }
    }

    /// Refuses whatever some node or verifier could not handle. `ledger` is what the ledger's entry has.
    pub(crate) fn check(self, ledger: Scheme) -> Result<(), &'static str> {
        if ledger == Scheme::Contract && self.all().contains(&Scheme::MlDsa65) {
            Err("ml-dsa-65 cannot be used with the Ethereum contract: that verifies only BLS and \
                 Ed25519 and cannot be changed, so whoever breaks those could still settle a rival log")
        } else if ![Scheme::Bls, Scheme::MlDsa65].contains(&self.certifying) {
            Err("certifying keys must have the scheme bls or ml-dsa-65")
        } else if self.identity != Scheme::Ed25519 {
            Err("in this release, identity keys must have the scheme ed25519")
        } else if self.ledger != ledger {
            Err(
                "the ledger's entry is not of the file's scheme for it, which before version 3 is ed25519",
            )
        } else {
            Ok(())
        }
    }

    pub(crate) fn all(self) -> [Scheme; 3] {
        [self.certifying, self.identity, self.ledger]
    }
}
