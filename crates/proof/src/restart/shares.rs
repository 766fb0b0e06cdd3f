//! What a member gives to a restart: its shares (Z5), and before those its seal (Z6).

use crate::{
    Certificate, Committee, Digest, Domain, Error, Header, Height, MemberId, MemberSet,
    MultiSignature, RoundHeader, SecretKey, Share, Signature, codec::file_of_fields,
};

const DECLARATION_DOMAIN: Domain = Domain::new("larkspur/restart-declaration/v2");
/// That of release 0.3.0, whose declarations name only a closing header.
const DECLARATION_DOMAIN_V1: Domain = Domain::new("larkspur/restart-declaration/v1");

/// The headers that a member has bound itself to. It never takes its seat in their epoch again.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Seal {
    /// The digests of the bridge's headers, oldest first.
    pub bridge: Vec<Digest>,
    /// The header after those, which closes the epoch.
    pub closing: Header,
}

file_of_fields!(Seal, b"LKRZ", 1, "a seal", { bridge, closing });

impl Seal {
    /// The digests of all its headers.
    pub fn digests(&self) -> impl Iterator<Item = Digest> {
        self.bridge.iter().copied().chain([self.closing.digest()])
    }

    /// The height of its first header, which follows the base.
    pub fn first_height(&self) -> Height {
        Height(self.closing.height.0.saturating_sub(self.bridge.len() as u64))
    }

    /// Whether the round has settled another batch than its own after its base, so that its closing
    /// header can never settle. Ask only while the ledger is still in its epoch.
    pub fn is_ruled_out_by(&self, round: &RoundHeader) -> bool {
        let nth = round.settled_height.0.checked_sub(self.first_height().0);
        nth.is_some_and(|nth| self.digests().nth(nth as usize) != Some(round.settled_digest))
    }
}

/// One member's final shares for the headers of a [`Seal`]. Trust it only after [`Self::verify`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MemberShares {
    /// The member.
    pub member: MemberId,
    /// The closing header's digest.
    pub closing: Digest,
    /// Whether it declares that it has lost what it had signed or stored.
    pub has_lost: bool,
    /// By its identity key, over the network, the epoch, the base's height and the two fields before.
    pub signature: Signature,
    /// One for each header.
    pub shares: Vec<Share>,
}

file_of_fields!(MemberShares, b"LKRS", 1, "a member's shares of a restart", {
    member, closing, has_lost, signature, shares
});

impl MemberShares {
    /// Who signs (Z5): whether a member may, once it has seen verified shares from these. One that has
    /// not lost needs f+1 that have, as no restart is possible while at most f are faulty.
    pub fn may_sign(committee: &Committee, has_lost: bool, declared: MemberSet) -> bool {
        has_lost || declared.len() > committee.max_faulty()
    }

    /// Adds the declaration to a share for each of the [`Seal::digests`]. Make those only once `seal` is
    /// on disk (Z6).
    pub fn new(
        seal: &Seal,
        (member, identity): (MemberId, &SecretKey),
        shares: Vec<Share>,
        has_lost: bool,
    ) -> Self {
        let closing = seal.closing.digest();
        let signature = identity.sign(DECLARATION_DOMAIN, &declaration(seal, &closing, has_lost));
        Self { member, closing, has_lost, signature, shares }
    }

    /// Checks its declaration, and its share of the closing header.
    pub fn verify(&self, committee: &Committee, seal: &Seal) -> Result<(), Error> {
        if self.closing != seal.closing.digest() || self.shares.len() != seal.bridge.len() + 1 {
            return Err(Error::Mismatch("the header that it signs"));
        }
        self.verify_declaration(committee, seal)?;
        let is_good = Self::sum(committee, &[self], seal.bridge.len(), &self.closing).is_some();
        is_good.then_some(()).ok_or(Error::BadSignature("share"))
    }

    /// Checks only its declaration, which must be for the network, the epoch and the base of `seal` (Z5).
    /// It may be for another closing header, unless it is of version 1.
    pub fn verify_declaration(&self, committee: &Committee, seal: &Seal) -> Result<(), Error> {
        let key = committee.member(self.member).map(|entry| entry.identity_key);
        let signs = |domain, statement: Vec<u8>| {
            key.is_some_and(|it| it.verify(domain, &statement, &self.signature))
        };
        let is_good = signs(DECLARATION_DOMAIN, declaration(seal, &self.closing, self.has_lost))
            || signs(DECLARATION_DOMAIN_V1, declaration_v1(&seal.closing.digest(), self.has_lost));
        is_good.then_some(()).ok_or(Error::BadSignature("share"))
    }

    /// A certificate for each header of `seal`, unless one lacks a quorum's good shares. `all` are
    /// verified, and in rising order of members.
    pub fn certificates(
        committee: &Committee,
        seal: &Seal,
        all: &[Self],
    ) -> Option<Vec<Certificate>> {
        let (mut good, quorum) = (Vec::from_iter(all), committee.quorum());
        let certify = |(nth, digest)| {
            Self::sum(committee, good.get(..quorum)?, nth, &digest).or_else(|| {
                // As in C3, shares are verified singly only once their sum has failed.
                good.retain(|one| Self::sum(committee, &[one], nth, &digest).is_some());
                Self::sum(committee, good.get(..quorum)?, nth, &digest)
            })
        };
        seal.digests().enumerate().map(certify).collect()
    }

    fn sum(
        committee: &Committee,
        some: &[&Self],
        nth: usize,
        digest: &Digest,
    ) -> Option<Certificate> {
        let signature = MultiSignature::sum(some.iter().map(|it| &it.shares[nth]))?;
        let signers = some.iter().map(|it| it.member).collect();
        committee.signed(signers, digest, &signature).then_some(Certificate { signers, signature })
    }
}

/// `closing` is the digest of a header with the same network, epoch and base as `seal`.
fn declaration(seal: &Seal, closing: &Digest, has_lost: bool) -> Vec<u8> {
    let (Header { network, epoch, .. }, base) =
        (&seal.closing, seal.first_height().0.saturating_sub(1));
    let rest = declaration_v1(closing, has_lost);
    [&network.0[..], &epoch.to_be_bytes(), &base.to_be_bytes(), &rest].concat()
}

fn declaration_v1(closing: &Digest, has_lost: bool) -> Vec<u8> {
    [&closing.0[..], &[has_lost.into()]].concat()
}
