//! A member's keys, and the one place where other members' signatures are verified.

use std::{ops::Deref, sync::Arc, task::Poll};

use larkspur_chain::{Ballot, HeldBatch, Statement};
use larkspur_proof::{
    Batch, Certificate, CertifiedHeader, CertifyingSecret, Committee, Committees, Digest,
    MEMBER_DOMAIN, MemberId, MemberSet, MultiSignature, SecretKey, Share, Signature,
};
use rand_chacha::{ChaCha20Rng, rand_core::SeedableRng};

use crate::{Qc, Tc, batch_check::Library};

/// A member's secrets. [`Keys`] in production; the simulator also has cheap ones.
pub trait Sign: Send {
    /// Signs a [`Statement`]'s digest.
    fn sign(&self, statement: &Digest) -> Signature;
    /// False if the certifying key is at a remote signer. [`Self::share`] is then never called, and
    /// shares leave the replica to be signed (H11).
    fn makes_shares(&self) -> bool {
        true
    }
    /// Signs a header's digest.
    fn share(&self, header: &Digest) -> Share;
}

/// Checks what [`Sign`] makes. [`Verifier`] in production.
pub trait Verify: Send {
    /// Whether each member signed its statement's digest. False for a number not in the committee.
    fn signatures(&mut self, signed: &[(MemberId, Digest, Signature)]) -> bool;
    /// Adds shares up without checking them.
    fn sum(&mut self, shares: &[Share]) -> Option<MultiSignature>;
    /// Whether `sum` is made of exactly these members' shares over a header's digest.
    fn signed(&mut self, signers: MemberSet, header: &Digest, sum: &MultiSignature) -> bool;
    /// The same for members of an earlier epoch's committee.
    fn signed_earlier(
        &mut self,
        committee: &Committee,
        signers: MemberSet,
        header: &Digest,
        sum: &MultiSignature,
    ) -> bool {
        committee.signed(signers, header, sum)
    }
    /// Adds up a quorum's shares over `message` and verifies the sum, on another thread. It is pending until
    /// then, and whoever implements it must have the replica take a step when that ends. The certificate may
    /// be of the signers of an earlier call. After `None`, the caller does the work itself.
    fn sum_elsewhere(
        &mut self,
        _signers: MemberSet,
        _message: &Digest,
        _shares: &[Share],
    ) -> Poll<Option<Certificate>> {
        Poll::Ready(None)
    }
}

/// A member's real secrets.
pub struct Keys {
    /// Signs statements.
    pub identity: SecretKey,
    /// Signs headers.
    pub certifying: CertifyingSecret,
}

impl Sign for Keys {
    fn sign(&self, statement: &Digest) -> Signature {
        self.identity.sign(MEMBER_DOMAIN, &statement.0)
    }

    fn share(&self, header: &Digest) -> Share {
        self.certifying.share(header)
    }
}

/// Checks real signatures.
pub struct Verifier {
    committee: Arc<Committee>,
    rng: ChaCha20Rng,
}

impl Verifier {
    /// `seed` must be secret: whoever can predict it can pass a bad signature in a batch.
    pub fn new(committee: Arc<Committee>, seed: [u8; 32]) -> Self {
        Self { committee, rng: ChaCha20Rng::from_seed(seed) }
    }
}

impl Verify for Verifier {
    fn signatures(&mut self, signed: &[(MemberId, Digest, Signature)]) -> bool {
        let with_key = |&(member, digest, signature): &(MemberId, Digest, Signature)| {
            Some((self.committee.member(member)?.identity_key, digest, signature))
        };
        let signed: Option<Vec<_>> = signed.iter().map(with_key).collect();
        signed.is_some_and(|all| {
            Library::best().signatures(MEMBER_DOMAIN, all.into_iter(), &mut self.rng)
        })
    }

    fn sum(&mut self, shares: &[Share]) -> Option<MultiSignature> {
        MultiSignature::sum(shares)
    }

    fn signed(&mut self, signers: MemberSet, header: &Digest, sum: &MultiSignature) -> bool {
        self.committee.signed(signers, header, sum)
    }
}

/// A QC, TC or batch whose signatures are good and make a quorum. Only [`Authenticator`] makes one.
#[derive(Debug)]
pub struct Verified<T>(Arc<T>);

impl<T> Clone for Verified<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T> Deref for Verified<T> {
    type Target = Arc<T>;

    fn deref(&self) -> &Arc<T> {
        &self.0
    }
}

/// Verifies members' signatures, QCs, TCs and certificates.
pub struct Authenticator {
    committee: Arc<Committee>,
    /// That one, and those of the earlier epochs, of which it verifies only certificates.
    committees: Committees,
    verify: Box<dyn Verify>,
    rival: Option<Arc<CertifiedHeader>>,
}

impl Authenticator {
    /// Verifies against the newest of these committees, which `verify` must be for.
    pub fn new(committees: impl Into<Committees>, verify: Box<dyn Verify>) -> Self {
        let committees: Committees = committees.into();
        Self { committee: committees.newest().clone(), committees, verify, rival: None }
    }

    /// The committees of this epoch and of all before it.
    pub fn committees(&self) -> &Committees {
        &self.committees
    }

    /// The header that closed the epoch before, unless this is the first.
    pub fn origin(&self) -> Option<&Arc<CertifiedHeader>> {
        self.committees.last_closing().map(|proof| &proof.certified)
    }

    /// The origin (N7): the one QC of the epoch that needs no votes.
    pub fn origin_qc(&self) -> Qc {
        let ballot = self.origin().map_or(Ballot::GENESIS, |it| Ballot::origin(&it.header));
        Qc { ballot, ..Qc::GENESIS }
    }

    /// Whether each member signed its statement.
    pub fn all_signed(
        &mut self,
        signed: impl IntoIterator<Item = (MemberId, Statement, Signature)>,
    ) -> bool {
        let hashed = |(member, statement, signature): (_, Statement, _)| {
            (member, statement.digest(&self.committee), signature)
        };
        self.verify.signatures(&signed.into_iter().map(hashed).collect::<Vec<_>>())
    }

    /// The QC, if a quorum signed it.
    pub fn qc(&mut self, qc: Arc<Qc>) -> Option<Verified<Qc>> {
        let votes = qc.signers.iter().zip(&qc.signatures);
        let votes =
            votes.map(|(member, &signature)| (member, Statement::Vote(qc.ballot), signature));
        let good = (qc.signers.is_empty() && *qc == self.origin_qc())
            || (self.is_quorum(qc.signers, qc.signatures.len()) && self.all_signed(votes));
        good.then_some(Verified(qc))
    }

    /// The TC, if a quorum signed it.
    pub fn tc(&mut self, tc: Arc<Tc>) -> Option<Verified<Tc>> {
        let timeouts = tc.signers.iter().zip(&tc.timeouts).map(|(member, timeout)| {
            (member, Statement::Timeout(timeout.view, timeout.high), timeout.signature)
        });
        let good = self.is_quorum(tc.signers, tc.timeouts.len()) && self.all_signed(timeouts);
        good.then_some(Verified(tc))
    }

    /// The sum of `shares`, if they are those of `signers` over `header`.
    pub fn sum(
        &mut self,
        signers: MemberSet,
        header: &Digest,
        shares: &[Share],
    ) -> Option<MultiSignature> {
        self.verify.sum(shares).filter(|sum| self.verify.signed(signers, header, sum))
    }

    /// See [`Verify::sum_elsewhere`].
    pub(crate) fn sum_elsewhere(
        &mut self,
        signers: MemberSet,
        message: &Digest,
        shares: &[Share],
    ) -> Poll<Option<Certificate>> {
        self.verify.sum_elsewhere(signers, message, shares)
    }

    /// Whether `share` is this member's over `message`.
    pub fn is_share_of(&mut self, member: MemberId, message: &Digest, share: &Share) -> bool {
        self.sum([member].into_iter().collect(), message, std::slice::from_ref(share)).is_some()
    }

    /// Accepts what [`CertifiedHeader::verify`] accepts, against [`Committees::of`] the header.
    pub fn certified(&mut self, certified: &CertifiedHeader) -> bool {
        let voucher = certified.voucher.as_ref().map(|it| &it.header);
        [&certified.header].into_iter().chain(voucher).all(|it| self.committees.of(it).is_ok())
            && self.is_signed(certified)
    }

    /// Who is to blame for a header that [`Self::certified`] has refused. Nobody is, if a quorum signed
    /// it on another branch: its sender may honestly have taken a rival closing proof (F5).
    pub fn blame(
        &mut self,
        from: MemberId,
        certified: &CertifiedHeader,
        what: &'static str,
    ) -> Misbehaviour {
        let is_outside = matches!(
            self.committees.of(&certified.header),
            Err(larkspur_proof::Error::OutsideEpoch { .. })
        );
        // Only the first is verified, as no ban limits how many come.
        if is_outside && (self.rival.is_some() || self.is_signed(certified)) {
            self.rival.get_or_insert_with(|| Arc::new(certified.clone()));
            return Misbehaviour { members: MemberSet::default(), what };
        }
        Misbehaviour::by(from, what)
    }

    /// The first certificate of another branch that was shown.
    pub fn rival(&self) -> Option<&Arc<CertifiedHeader>> {
        self.rival.as_ref()
    }

    fn is_signed(&mut self, certified: &CertifiedHeader) -> bool {
        let committee = self.committees.nearest(certified.header.epoch);
        let Ok(signed) = certified.signed_header(committee) else { return false };
        let (certificate, digest) = (&certified.certificate, signed.digest());
        let (signers, sum) = (certificate.signers, &certificate.signature);
        signers.len() >= committee.quorum()
            && match committee.epoch() == self.committee.epoch() {
                true => self.verify.signed(signers, &digest, sum),
                false => self.verify.signed_earlier(committee, signers, &digest, sum),
            }
    }

    /// The batch, if its certificate is good and its header names its ids and its checkpoint.
    /// Decoding checks those too, but a batch can also be put together from its fields.
    pub fn batch(&mut self, batch: Batch) -> Option<Verified<Batch>> {
        let header = batch.header();
        let is_whole = batch.entries.tree().root() == header.entries_root
            && batch.entries.count() == header.count
            && Batch::checkpoint_digest(&batch.checkpoint) == header.checkpoint;
        (is_whole && self.certified(&batch.certified)).then(|| Verified(Arc::new(batch)))
    }

    /// The same for a batch that may have bare parts. A partial one has been checked against its header.
    pub fn held_batch(&mut self, batch: HeldBatch) -> Option<Verified<HeldBatch>> {
        let is_good = match &batch {
            HeldBatch::Whole(whole) => self.batch(whole.clone()).is_some(),
            HeldBatch::Partial(partial) => self.certified(partial.certified()),
        };
        is_good.then(|| Verified(Arc::new(batch)))
    }

    fn is_quorum(&self, signers: MemberSet, signatures: usize) -> bool {
        signers.len() == signatures && signatures >= self.committee.quorum()
    }
}

/// Some members sent what no honest member sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Misbehaviour {
    /// Who.
    pub members: MemberSet,
    /// What they sent, in words for an operator.
    pub what: &'static str,
}

impl Misbehaviour {
    /// One member's misbehaviour.
    pub fn by(member: MemberId, what: &'static str) -> Self {
        Self { members: [member].into_iter().collect(), what }
    }
}

#[cfg(test)]
mod tests {
    use larkspur_proof::{ClosingProof, fixtures::Fixture};

    use super::*;

    #[test]
    fn a_header_of_another_branch_is_kept_if_a_quorum_signed_it_and_blamed_if_not() {
        let fixture = Fixture::new(4);
        let next = fixture.successor(4..8, |_| ());
        let [ours, theirs] = [1, 2].map(|ms| fixture.log().close(ms, &next));
        let mut known = Committees::from(fixture.committee.clone());
        known.learn(&ClosingProof::of(&ours).unwrap()).unwrap();
        let verify = Box::new(Verifier::new(next.committee.clone(), [0; 32]));
        let mut authenticator = Authenticator::new(known, verify);
        let certificate = ours.certified.certificate.clone();
        let forged = CertifiedHeader { certificate, ..(*theirs.certified).clone() };
        for (shown, is_signed) in [(&forged, false), (&theirs.certified, true)] {
            assert!(!authenticator.certified(shown));
            assert_eq!(authenticator.blame(MemberId(1), shown, "").members.is_empty(), is_signed);
            assert_eq!(authenticator.rival(), is_signed.then_some(&theirs.certified));
        }
    }
}
