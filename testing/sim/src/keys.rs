//! Signatures that cost nothing. Each is simply the signer and what it signed, so anybody could
//! forge one; the attackers in this crate only ever use their own.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use larkspur_proof::{
    Committee, Digest, MemberId, MemberSet, MultiSignature, NetworkId, PublicKey, Share, Signature,
    Transaction, TransactionDraft, fixtures::Fixture,
};
use larkspur_protocol::{Keys, Sign, Verifier, Verify};
use parking_lot::Mutex;

use crate::{Change, Scenario};

/// A committee and its members' keys.
#[derive(Clone)]
pub struct Keyring {
    pub fixture: Arc<Fixture>,
    is_real: bool,
    /// The machines that its members run on.
    machines: Range<u8>,
    /// How often all keys have been replaced.
    rotations: u8,
}

impl Keyring {
    pub fn of(scenario: &Scenario) -> Self {
        let &Scenario { size, copies, parameters, real_keys: is_real, on_chain, .. } = scenario;
        // Proofs of possession take longer than most runs, so each committee is made once.
        static MADE: Mutex<Vec<Arc<Fixture>>> = Mutex::new(Vec::new());
        let mut made = MADE.lock();
        let known = made.iter().find(|fixture| {
            let file = fixture.committee.file();
            (fixture.committee.size(), file.parameters, file.copies) == (size, parameters, copies)
                && file.ledger.contract().is_some() == on_chain
        });
        let fixture = known.cloned().unwrap_or_else(|| {
            let fixture = Fixture::with(size, NetworkId(*b"simulate"), parameters);
            let fixture = if on_chain { fixture.on_chain() } else { fixture };
            let fixture = Arc::new(copies.map(|it| fixture.with_copies(it)).unwrap_or(fixture));
            fixture.committee.check_copies().expect("a scenario's copies are in range");
            made.push(fixture.clone());
            fixture
        });
        Self { fixture, is_real, machines: 0..size as u8, rotations: 0 }
    }

    /// The committee after a change.
    pub fn successor(&self, change: &Change) -> Self {
        /// Each rotation takes its keys from this much further along the fixtures' seeds.
        const ROTATION_SEEDS: u8 = 50;
        type Made = BTreeMap<(Digest, u8, u8, bool, Option<u32>), Arc<Fixture>>;
        static MADE: Mutex<Made> = Mutex::new(BTreeMap::new());
        let (machines, rotations) =
            (change.machines.clone(), self.rotations + u8::from(change.rotates_keys));
        let [first, end] = [machines.start, machines.end].map(|it| it + rotations * ROTATION_SEEDS);
        let make = || {
            Arc::new(self.fixture.successor(first..end, |file| {
                let (limits, times) = (&mut file.parameters, 1 + u32::from(change.raises_limits));
                limits.max_lifetime_ms *= times;
                limits.max_segment_length =
                    limits.max_segment_length.saturating_mul(times).min(1 << 31);
                file.copies = None;
                change.copies.into_iter().for_each(|copies| file.set_copies(copies));
            }))
        };
        let key =
            (self.fixture.committee.fingerprint(), first, end, change.raises_limits, change.copies);
        let fixture = MADE.lock().entry(key).or_insert_with(make).clone();
        Self { fixture, is_real: self.is_real, machines, rotations }
    }

    pub fn machines(&self) -> MemberSet {
        self.machines.clone().map(MemberId).collect()
    }

    /// The machine of one of its members.
    pub fn machine(&self, member: MemberId) -> MemberId {
        MemberId(member.0 + self.machines.start)
    }

    /// Which of its members a machine is, if any.
    pub fn seat(&self, machine: MemberId) -> Option<MemberId> {
        self.machines.contains(&machine.0).then(|| MemberId(machine.0 - self.machines.start))
    }

    /// Its members among these machines.
    pub fn seats(&self, machines: MemberSet) -> MemberSet {
        machines.iter().filter_map(|machine| self.seat(machine)).collect()
    }

    pub fn sign(&self, member: MemberId) -> Box<dyn Sign> {
        if !self.is_real {
            return Box::new(CheapKeys(member));
        }
        Box::new(Keys {
            identity: self.fixture.identities[member.index()].clone(),
            certifying: self.fixture.certifiers[member.index()].clone(),
        })
    }

    /// The same for a member whose certifying key is at a remote signer.
    pub fn sign_without_shares(&self, member: MemberId) -> Box<dyn Sign> {
        Box::new(WithoutShares(self.sign(member)))
    }

    pub fn verify(&self, seed: [u8; 32]) -> Box<dyn Verify> {
        match self.is_real {
            true => Box::new(Verifier::new(self.fixture.committee.clone(), seed)),
            false => Box::new(CheapVerifier { size: self.fixture.committee.size() }),
        }
    }
}

/// The digest, then the signers as often as they fit, so that a garbled byte forges nothing.
fn stamp<const N: usize>(digest: &Digest, signers: u128) -> [u8; N] {
    let mut bytes = [0; N];
    bytes[..32].copy_from_slice(&digest.0);
    bytes[32..].chunks_exact_mut(16).for_each(|set| set.copy_from_slice(&signers.to_be_bytes()));
    bytes
}

fn point(share: &Share) -> Option<&[u8; 96]> {
    if let Share::Bls(point) = share { Some(point) } else { None }
}

struct WithoutShares(Box<dyn Sign>);

impl Sign for WithoutShares {
    fn sign(&self, statement: &Digest) -> Signature {
        self.0.sign(statement)
    }

    fn makes_shares(&self) -> bool {
        false
    }

    fn share(&self, _: &Digest) -> Share {
        unreachable!("it makes no shares")
    }
}

struct CheapKeys(MemberId);

impl Sign for CheapKeys {
    fn sign(&self, statement: &Digest) -> Signature {
        Signature(stamp(statement, 1 << self.0.0))
    }

    fn share(&self, header: &Digest) -> Share {
        Share::Bls(stamp(header, 1 << self.0.0))
    }
}

struct CheapVerifier {
    size: usize,
}

impl Verify for CheapVerifier {
    fn signatures(&mut self, signed: &[(MemberId, Digest, Signature)]) -> bool {
        signed.iter().all(|(member, digest, signature)| {
            member.index() < self.size && *signature == CheapKeys(*member).sign(digest)
        })
    }

    fn sum(&mut self, shares: &[Share]) -> Option<MultiSignature> {
        let header = Digest(*point(shares.first()?)?.first_chunk()?);
        let mut signers = 0;
        for share in shares {
            let share = point(share)?;
            let signer = u128::from_be_bytes(*share[32..].first_chunk()?);
            // A share that names several members, or one twice, must not pass for theirs.
            if !signer.is_power_of_two() || signers >= signer || *share != stamp(&header, signer) {
                return None;
            }
            signers |= signer;
        }
        Some(MultiSignature::Bls(stamp(&header, signers)))
    }

    fn signed(&mut self, signers: MemberSet, header: &Digest, sum: &MultiSignature) -> bool {
        signers.0 >> self.size == 0 && *sum == MultiSignature::Bls(stamp(header, signers.0))
    }

    fn signed_earlier(
        &mut self,
        committee: &Committee,
        signers: MemberSet,
        header: &Digest,
        sum: &MultiSignature,
    ) -> bool {
        Self { size: committee.size() }.signed(signers, header, sum)
    }
}

/// A transaction that passes [`is_well_signed`].
pub fn well_signed(draft: TransactionDraft) -> Transaction {
    draft.sign_with(PublicKey([0; 32]), |hash| Signature(stamp(&hash, 0)))
}

/// One with the same id that does not.
pub fn forged(draft: TransactionDraft) -> Transaction {
    draft.sign_with(PublicKey([0; 32]), |hash| Signature(stamp(&hash, 1)))
}

pub fn is_well_signed(transaction: &Transaction) -> bool {
    transaction.signature().0 == stamp(&transaction.id().hash(), 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_change_of_one_byte_makes_a_signature_another_members() {
        let (digest, mut verifier) = (Digest([9; 32]), CheapVerifier { size: 4 });
        for (at, byte) in (0..64).flat_map(|at| (0..=255).map(move |byte| (at, byte))) {
            let mut signature = CheapKeys(MemberId(1)).sign(&digest);
            signature.0[at] = byte;
            assert!(!verifier.signatures(&[(MemberId(0), digest, signature)]));
        }
    }
}
