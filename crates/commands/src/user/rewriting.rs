//! Files that a command can make again, and so does not sync. A power cut may leave any part of one.

use std::{
    io,
    path::{Path, PathBuf},
};

use anyhow::{Context, bail};
use larkspur_client::Inclusion;
use larkspur_proof::{Committees, Error, Transaction, codec::Codec};
use larkspur_store::small_file::{self, Writing};
use sha2::{Digest, Sha256};

use super::decode_proof;

const UNSYNCED: Writing = Writing { syncs: false, ..Writing::NEW };

/// What a command finds under the name that it would write.
pub enum Old {
    /// It verifies, and says the same. It may have a stronger certificate.
    AsGood,
    /// It is intact, and about another transaction.
    Foreign,
    /// It does not verify, or gives another position. It may be evidence, so a copy is kept.
    Unusable,
}

/// Writes the file, unless one that is as good is there.
pub fn write_again(
    path: &Path,
    bytes: &[u8],
    judge: impl FnOnce(&[u8]) -> Old,
) -> anyhow::Result<()> {
    let write = || {
        let old = match small_file::write(path, bytes, UNSYNCED) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => small_file::read(path)?,
            written => return Ok(written?),
        };
        match if old == bytes { Old::AsGood } else { judge(&old) } {
            Old::AsGood => Ok(()),
            Old::Foreign => bail!("it exists, and is another transaction's"),
            Old::Unusable => {
                let extension = format!("{}.old", hex::encode(&Sha256::digest(&old)[..4]));
                small_file::write(&path.with_added_extension(extension), &old, Writing::REPLACING)?;
                Ok(small_file::write(path, bytes, Writing { may_replace: true, ..UNSYNCED })?)
            }
        }
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// The same for a verified proof, beside `sibling` and with the extension of its kind.
pub fn write_proof(sibling: &Path, bytes: &[u8], known: &Committees) -> anyhow::Result<PathBuf> {
    let path = sibling.with_extension(String::from_utf8_lossy(&bytes[..4]).to_lowercase());
    let judge = |old: &[u8]| {
        let [Ok(old), Ok(new)] = [old, bytes].map(|it| decode_proof(&path, it.to_vec())) else {
            return Old::Unusable;
        };
        let has_transaction =
            |it: &Inclusion| matches!(it, Inclusion::Certified(it) if it.transaction.is_some());
        let says = |it: &Inclusion| (it.position(), it.header().cloned(), has_transaction(it));
        match old.verify_with(known) {
            Ok(_) | Err(Error::NeedsChain) if old.id() != new.id() => Old::Foreign,
            Ok(_) if says(&old) == says(&new) => Old::AsGood,
            _ => Old::Unusable,
        }
    };
    write_again(&path, bytes, judge).map(|()| path)
}

/// The same for a transaction, as a `.lktx` file.
pub fn write_transaction(
    sibling: &Path,
    new: &Transaction,
    known: &Committees,
) -> anyhow::Result<PathBuf> {
    let judge = |old: &[u8]| match Transaction::from_bytes(old.to_vec()) {
        Ok(old) if old.verify_signed(known.newest()).is_err() => Old::Unusable,
        Ok(old) if old.id() == new.id() => Old::AsGood,
        Ok(_) => Old::Foreign,
        Err(_) => Old::Unusable,
    };
    let path = sibling.with_extension("lktx");
    write_again(&path, new.bytes(), judge).map(|()| path)
}
