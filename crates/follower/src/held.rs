//! Clients' claims that are ahead of the chain. A committee that certifies a batch, tells one
//! merchant and later certifies another is caught only if somebody has kept the first.

use std::{collections::BTreeMap, fs, io, path::PathBuf};

use larkspur_proof::{Claim, Height, codec::Codec};
use parking_lot::Mutex;

use crate::{error::Error, files};

/// Beyond this many, a client is told to come back later.
const MAX_HELD: usize = 4096;

/// The signed header's height, then that of the claim's own. Two claims with one key either have
/// the same headers or conflict, so one stands for both.
type Key = (Height, Height);

fn key(claim: &Claim) -> Key {
    (signed_height(claim), claim.certified.header().height)
}

fn file_name(claim: &Claim) -> String {
    let (signed, own) = key(claim);
    format!("{signed}-{own}.claim")
}

/// How far the chain must be before all of `claim` can be judged.
pub fn signed_height(claim: &Claim) -> Height {
    claim.headers().map(|header| header.height).max().unwrap_or_default()
}

/// What became of a claim that was offered.
pub enum Offered {
    /// It is on disk, or one with the same headers is.
    Held,
    /// It conflicts with this one, which was held before.
    Rival(Claim),
    Full,
}

pub struct Held {
    dir: PathBuf,
    claims: Mutex<BTreeMap<Key, Claim>>,
}

impl Held {
    pub fn open(dir: PathBuf) -> Result<Self, Error> {
        let decode = |bytes| Claim::from_bytes(bytes).map_err(io::Error::other);
        let claims = files::read_all(&dir, "claim", decode)?.into_iter();
        Ok(Self { dir, claims: Mutex::new(claims.map(|claim| (key(&claim), claim)).collect()) })
    }

    pub fn len(&self) -> usize {
        self.claims.lock().len()
    }

    /// Takes a verified claim.
    pub fn offer(&self, claim: &Claim) -> Result<Offered, Error> {
        let mut claims = self.claims.lock();
        if let Some(rival) = claims.values().find(|held| held.conflict_with(claim).is_some()) {
            return Ok(Offered::Rival(rival.clone()));
        }
        // A final certificate replaces an early one, as it names the culprits by itself.
        let held = claims.get(&key(claim)).map(|held| held.certified.kind());
        if held < Some(claim.certified.kind()) {
            if held.is_none() && claims.len() >= MAX_HELD {
                return Ok(Offered::Full);
            }
            files::write(&self.dir, &file_name(claim), &claim.to_bytes())?;
            claims.insert(key(claim), claim.clone());
        }
        Ok(Offered::Held)
    }

    /// The claim that the chain reaches first.
    pub fn lowest(&self) -> Option<Claim> {
        self.claims.lock().values().next().cloned()
    }

    /// Removes a claim that has been compared with the chain.
    pub fn release(&self, claim: &Claim) -> Result<(), Error> {
        let (mut claims, path) = (self.claims.lock(), self.dir.join(file_name(claim)));
        claims.remove(&key(claim));
        fs::remove_file(&path).map_err(|error| Error::File(path, error))
    }
}
