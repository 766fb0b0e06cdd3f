//! A member's keys, and the one place where other members' signatures are verified.

use std::{ops::Deref, sync::Arc};

use larkspur_chain::Statement;
use larkspur_proof::{
    Batch, CertifiedHeader, CertifyingSecret, Committee, Digest, MEMBER_DOMAIN, MemberId,
    MemberSet, MultiSignature, SecretKey, Share, Signature,
};
use rand_chacha::{ChaCha20Rng, rand_core::SeedableRng};

use crate::{Qc, Tc, batch_check::Library};

/// A member's secrets. [`Keys`] in production; the simulator also has cheap ones.
pub trait Sign: Send {
    /// Signs a [`Statement`]'s digest.
    fn sign(&self, statement: &Digest) -> Signature;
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
    verify: Box<dyn Verify>,
}

impl Authenticator {
    /// Verifies against this committee.
    pub fn new(committee: Arc<Committee>, verify: Box<dyn Verify>) -> Self {
        Self { committee, verify }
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
        let good = *qc == Qc::GENESIS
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

    /// Whether `share` is this member's over `message`.
    pub fn is_share_of(&mut self, member: MemberId, message: &Digest, share: Share) -> bool {
        self.sum([member].into_iter().collect(), message, &[share]).is_some()
    }

    /// Accepts what [`CertifiedHeader::verify`] accepts.
    pub fn certified(&mut self, certified: &CertifiedHeader) -> bool {
        let certificate = &certified.certificate;
        certificate.signers.len() >= self.committee.quorum()
            && certified.signed_header(&self.committee).is_ok_and(|header| {
                self.verify.signed(certificate.signers, &header.digest(), &certificate.signature)
            })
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
