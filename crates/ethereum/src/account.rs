//! An account that pays for gas, and its key file.

use std::{path::Path, sync::Arc};

use alloy::signers::local::PrivateKeySigner;
use larkspur_proof::Address;
use larkspur_store::key_file::{self, KeysError};
use parking_lot::Mutex;

use crate::sender::Nonces;

/// An Ethereum account. It has no power over the contract, so give it only what it spends on gas.
/// Clones may send at once. Two processes with one key would replace each other's transactions.
#[derive(Clone, Debug)]
pub struct Account {
    pub(crate) signer: PrivateKeySigner,
    /// The most that it offers for a unit of gas. Above that, its transactions wait.
    pub max_fee_gwei: u32,
    /// The nonces of the transactions that this process is waiting for.
    pub(crate) nonces: Arc<Mutex<Nonces>>,
    /// Held by the one wait that may be closing a round, as thousands may need the same close.
    pub(crate) closer: Arc<tokio::sync::Mutex<()>>,
}

impl Account {
    /// The default for [`Self::max_fee_gwei`]. A post then costs at most 0.05 ether.
    pub const MAX_FEE_GWEI: u32 = 100;

    /// Writes a fresh key to a new file that only its owner can read.
    pub fn generate(path: &Path) -> Result<Self, KeysError> {
        let signer = PrivateKeySigner::random();
        key_file::create(path, &(alloy::hex::encode(signer.to_bytes()) + "\n"))?;
        Ok(Self::of(signer))
    }

    /// Reads 64 hexadecimal digits, with or without `0x`, from a file that not every user can read.
    pub fn load(path: &Path) -> Result<Self, KeysError> {
        let bytes = alloy::hex::decode(key_file::read(path)?.trim_ascii()).ok();
        let signer =
            bytes.filter(|it| it.len() == 32).and_then(|it| PrivateKeySigner::from_slice(&it).ok());
        let expected = "an Ethereum private key of 64 hexadecimal digits";
        signer.map(Self::of).ok_or_else(|| KeysError::Malformed(path.into(), expected))
    }

    fn of(signer: PrivateKeySigner) -> Self {
        Self {
            signer,
            max_fee_gwei: Self::MAX_FEE_GWEI,
            nonces: Arc::default(),
            closer: Arc::default(),
        }
    }

    /// Where to send it ether.
    pub fn address(&self) -> Address {
        Address(self.signer.address().into_array())
    }
}
