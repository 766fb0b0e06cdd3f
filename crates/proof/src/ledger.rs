//! The committee file's entry for the base ledger.

use std::{fmt, num::NonZero, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{LedgerKey, Scheme, codec::Codec};

/// The base ledger's entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Written", into = "Written")]
pub struct LedgerEntry {
    /// Which ledger it is.
    pub id: LedgerId,
    /// Where the `Ledger` API is served: by the stand-in, or for a contract by a follower.
    pub url: String,
}

impl LedgerEntry {
    /// The stand-in's key, if the ledger is that.
    pub fn key(&self) -> Option<&LedgerKey> {
        if let LedgerId::Key(key) = &self.id { Some(key) } else { None }
    }

    /// The contract, if the ledger is Ethereum.
    pub fn contract(&self) -> Option<Contract> {
        if let LedgerId::Contract(contract) = self.id { Some(contract) } else { None }
    }
}

/// What makes a round true. A contract stays the same in all epochs, and a key changes only by a
/// [succession](crate::Succession).
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LedgerId {
    /// The stand-in's key, which signs final rounds and forced receipts.
    Key(LedgerKey),
    /// A contract on Ethereum, which signs nothing. A round is true if a finalized block has its digest.
    Contract(Contract),
}

impl LedgerId {
    /// Its kind, as a fingerprint of version 2 has it.
    pub(crate) fn kind(&self) -> u8 {
        match self {
            Self::Key(_) => 0,
            Self::Contract(_) => 1,
        }
    }

    pub(crate) fn scheme(&self) -> Scheme {
        match self {
            Self::Key(key) => key.scheme(),
            Self::Contract(_) => Scheme::Contract,
        }
    }

    pub(crate) fn write(&self, out: &mut Vec<u8>) {
        match self {
            Self::Key(key) => out.extend_from_slice(key.bytes()),
            Self::Contract(Contract { chain_id, address, round_seconds }) => {
                u64::from(chain_id.get()).write(out);
                out.extend_from_slice(&address.0);
                round_seconds.get().write(out);
            }
        }
    }
}

/// A settlement contract.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Contract {
    /// Its chain, by the id of EIP-155.
    pub chain_id: NonZero<u32>,
    /// Where it is on that chain.
    pub address: Address,
    /// How old a round must be before anyone can close it.
    pub round_seconds: NonZero<u32>,
}

/// An Ethereum address. As text it is `0x` and 40 hexadecimal digits, of either case.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Address(pub [u8; 20]);

impl FromStr for Address {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let bytes = text.strip_prefix("0x").and_then(|digits| hex::FromHex::from_hex(digits).ok());
        bytes.map(Self).ok_or("an address is 0x and 40 hexadecimal digits")
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "0x{}", hex::encode(self.0))
    }
}

impl TryFrom<String> for Address {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<Address> for String {
    fn from(address: Address) -> Self {
        address.to_string()
    }
}

/// The entry's two shapes in JSON.
#[derive(Serialize, Deserialize)]
#[serde(untagged, deny_unknown_fields)]
#[serde(
    expecting = "`ledger` must have just a valid `key` and `url`, or just a valid `chain_id`, \
                     `contract`, `round_seconds` and `url`"
)]
enum Written {
    Key { key: LedgerKey, url: String },
    Contract { chain_id: NonZero<u32>, contract: Address, round_seconds: NonZero<u32>, url: String },
}

impl From<Written> for LedgerEntry {
    fn from(written: Written) -> Self {
        match written {
            Written::Key { key, url } => Self { id: LedgerId::Key(key), url },
            Written::Contract { chain_id, contract: address, round_seconds, url } => {
                Self { id: LedgerId::Contract(Contract { chain_id, address, round_seconds }), url }
            }
        }
    }
}

impl From<LedgerEntry> for Written {
    fn from(LedgerEntry { id, url }: LedgerEntry) -> Self {
        match id {
            LedgerId::Key(key) => Self::Key { key, url },
            LedgerId::Contract(Contract { chain_id, address, round_seconds }) => {
                Self::Contract { chain_id, contract: address, round_seconds, url }
            }
        }
    }
}
