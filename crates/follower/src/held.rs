//! Clients' claims that are ahead of the chain. A committee that certifies a batch, tells one
//! merchant and later certifies another is caught only if somebody has kept the first.

use std::{collections::BTreeMap, fs, io, path::PathBuf};

use larkspur_proof::{CertificateKind, Claim, Committees, Height, codec::Codec};
use parking_lot::Mutex;

use crate::{error::Error, files};

/// Beyond this many, a client is told to come back later.
pub const MAX_HELD: usize = 4096;

/// The signed header's height, then that of the claim's own. Two claims with one key either have
/// the same headers or conflict, so one stands for both.
type Key = (Height, Height);

fn key(claim: &Claim) -> Key {
    (signed_height(claim), claim.certified.header().height)
}

fn file_name((signed, own): Key) -> String {
    format!("{signed}-{own}.claim")
}

/// How far the chain must be before all of `claim` can be judged.
pub fn signed_height(claim: &Claim) -> Height {
    claim.headers().map(|header| header.height).max().unwrap_or_default()
}

/// What became of a claim that was offered.
pub enum Offered {
    /// It is on disk, or one with the same signed header is.
    Held,
    /// It conflicts with this one, which was held before.
    Rival(Claim),
    Full,
}

pub struct Held {
    dir: PathBuf,
    capacity: usize,
    claims: Mutex<BTreeMap<Key, Claim>>,
}

impl Held {
    /// A damaged file is reported and left where it is. Its claim is lost, and no other.
    pub fn open(dir: PathBuf, known: &Committees, capacity: usize) -> Result<Self, Error> {
        let decode = |name: &str, bytes: Vec<u8>| {
            let claim = Claim::from_bytes(bytes).map_err(io::Error::other)?;
            claim
                .verify(known.nearest(claim.certified.header().epoch))
                .map_err(io::Error::other)?;
            let is_in_place = file_name(key(&claim)) == name;
            is_in_place.then_some(claim).ok_or_else(|| io::Error::other("it has the wrong name"))
        };
        let mut claims = BTreeMap::new();
        for (name, bytes) in files::read_all(&dir, "claim")? {
            match bytes.and_then(|bytes| decode(&name, bytes)) {
                Ok(claim) => _ = claims.insert(key(&claim), claim),
                Err(error) => tracing::error!(name, %error, "a held pre-confirmation is damaged"),
            }
        }
        Ok(Self { dir, capacity, claims: Mutex::new(claims) })
    }

    pub fn len(&self) -> usize {
        self.claims.lock().len()
    }

    /// Takes a verified claim. Anyone can make one certificate vouch for every earlier header, so at
    /// the bound it keeps only one claim for each signed header, which commits to all the others.
    pub fn offer(&self, claim: &Claim) -> Result<Offered, Error> {
        let mut claims = self.claims.lock();
        if let Some(rival) = claims.values().find(|held| held.conflict_with(claim).is_some()) {
            return Ok(Offered::Rival(rival.clone()));
        }
        // A final certificate replaces an early one, as it names the culprits by itself.
        let held = claims.get(&key(claim)).map(|held| held.certified.kind());
        if held < Some(claim.certified.kind()) {
            if held.is_none() && claims.len() >= self.capacity {
                if finals_signed_at(&claims, signed_height(claim)) > 0 {
                    return Ok(Offered::Held);
                }
                let is_spare = |(signed, _): &&Key| finals_signed_at(&claims, *signed) > 1;
                let Some(&spare) = claims.keys().find(is_spare) else { return Ok(Offered::Full) };
                self.remove(&mut claims, spare)?;
            }
            files::write(&self.dir, &file_name(key(claim)), &claim.to_bytes())?;
            claims.insert(key(claim), claim.clone());
        }
        Ok(Offered::Held)
    }

    /// Writes again the files that have been deleted.
    pub fn write_missing(&self) -> Result<(), Error> {
        files::create_if_missing(&self.dir)?;
        self.claims.lock().iter().try_for_each(|(&key, claim)| {
            files::write_if_missing(&self.dir, &file_name(key), || claim.to_bytes())
        })
    }

    /// A held claim that conflicts with `claim`.
    pub fn rival_of(&self, claim: &Claim) -> Option<Claim> {
        self.claims.lock().values().find(|held| held.conflict_with(claim).is_some()).cloned()
    }

    /// The claim that the chain reaches first.
    pub fn lowest(&self) -> Option<Claim> {
        self.claims.lock().values().next().cloned()
    }

    /// The first claim with a higher signed header than `claim`, or the lowest if that is `None`.
    pub fn above(&self, claim: Option<&Claim>) -> Option<Claim> {
        let from = (claim.map_or(Height(0), signed_height).next(), Height(0));
        self.claims.lock().range(from..).next().map(|(_, it)| it.clone())
    }

    /// The last claim with a lower signed header than `claim`.
    pub fn below(&self, claim: &Claim) -> Option<Claim> {
        let until = (signed_height(claim), Height(0));
        self.claims.lock().range(..until).next_back().map(|(_, it)| it.clone())
    }

    /// Removes a claim that has been compared with the chain.
    pub fn release(&self, claim: &Claim) -> Result<(), Error> {
        self.remove(&mut self.claims.lock(), key(claim))
    }

    fn remove(&self, claims: &mut BTreeMap<Key, Claim>, key: Key) -> Result<(), Error> {
        let path = self.dir.join(file_name(key));
        match claims.remove(&key).map_or(Ok(()), |_| fs::remove_file(&path)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(Error::File(path, error)),
            _ => Ok(()),
        }
    }
}

/// How many of `claims` have a final certificate over the header at `signed`, up to two.
fn finals_signed_at(claims: &BTreeMap<Key, Claim>, signed: Height) -> usize {
    let claims = claims.range((signed, Height(0))..=(signed, signed));
    claims.filter(|(_, claim)| claim.certified.kind() == CertificateKind::Final).take(2).count()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use larkspur_proof::{
        CertifiedHeader, Voucher,
        fixtures::Fixture,
        merkle::{Tree, header_leaf},
    };

    use super::*;

    #[test]
    fn a_stranger_with_one_certificate_does_not_crowd_a_merchant_out() {
        let (fixture, dir) = (Fixture::new(4), tempfile::tempdir().unwrap());
        let mut log = fixture.log();
        let batches = Vec::from_iter((1..=13).map(|time_ms| log.append(time_ms, Vec::new())));
        let later = &batches[8].certified;
        let history =
            Tree::new(batches[..8].iter().map(|it| header_leaf(&it.header().digest())).collect());
        let vouched = |at: usize| {
            Claim::from(Arc::new(CertifiedHeader {
                header: batches[at].header().clone(),
                voucher: Some(Voucher { header: later.header.clone(), path: history.path(at) }),
                certificate: later.certificate.clone(),
            }))
        };
        let open = || Held::open(dir.path().into(), &fixture.committee.clone().into(), 4).unwrap();
        let held = open();
        let is_held = |claim: Claim| matches!(held.offer(&claim).unwrap(), Offered::Held);
        (0..8).for_each(|at| _ = is_held(vouched(at)));
        for merchant in &batches[9..12] {
            assert!(is_held(merchant.certified.clone().into()), "a merchant was turned away");
        }
        assert!((0..8).map(vouched).all(is_held));
        assert!(!is_held(batches[12].certified.clone().into()));
        let signed = Vec::from_iter(open().claims.lock().keys().map(|(signed, _)| signed.0));
        assert_eq!(signed, [9, 10, 11, 12]);
    }
}
