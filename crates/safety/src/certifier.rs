//! Adding members' signature shares up into certificates (C3, C4, C10).

use std::{collections::BTreeMap, sync::Arc, task::Poll};

use larkspur_chain::{BareEntries, Halt, Log, UncertifiedBatch};
use larkspur_proof::{
    Certificate, CertificateKind, CertifiedHeader, Committee, Digest, EarlyHeader, Header, Height,
    MemberId, MemberSet, Share,
};

use crate::{Authenticator, tally::ByHeight};

/// A batch with an early certificate. It is only for answering clients, and may not be in this
/// member's log yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EarlyBatch {
    /// The header and its certificate.
    pub certified: Arc<EarlyHeader>,
    /// The ids and their tree.
    pub entries: Arc<BareEntries>,
}

pub struct Certifier {
    shares: Shares,
    early_shares: Shares,
    /// The batches for which this member wants an early certificate, and has none of either kind.
    wanted_early: BTreeMap<Height, UncertifiedBatch<BareEntries>>,
    /// The highest verified certificate that a peer has shown, directly over its header.
    highest_shown: Option<Arc<CertifiedHeader>>,
    /// A verified certificate for an uncertified batch after the oldest.
    later: Option<(Height, Certificate)>,
}

impl Certifier {
    pub fn new(committee: &Committee, certified: Height) -> Self {
        Self {
            shares: Shares::new(committee, CertificateKind::Final, certified),
            early_shares: Shares::new(committee, CertificateKind::Early, certified),
            wanted_early: BTreeMap::new(),
            highest_shown: None,
            later: None,
        }
    }

    pub fn add_share(&mut self, from: MemberId, height: Height, header: Digest, share: Share) {
        self.shares.add(from, height, (header, share));
    }

    pub fn add_early_share(&mut self, from: MemberId, at: Height, header: Digest, share: Share) {
        self.early_shares.add(from, at, (header, share));
    }

    /// A member's early share over this header, unverified.
    pub fn early_share_of(&self, member: MemberId, header: &Header) -> Option<Share> {
        let mut shares = self.early_shares.by_height.at(header.height);
        let (_, (signed, share)) = shares.find(|(signer, _)| *signer == member)?;
        (*signed == header.digest()).then(|| share.clone())
    }

    /// Has [`Self::certify_early`] look out for this batch, in place of any rival.
    pub fn want_early(&mut self, batch: &UncertifiedBatch<BareEntries>) {
        self.wanted_early.insert(batch.header.height, batch.clone());
    }

    /// Early certificates (C10): the oldest wanted batch that has a quorum's early shares. It waits
    /// for no earlier batch, as those may get only final certificates.
    pub fn certify_early(&mut self, authenticator: &mut Authenticator) -> Option<EarlyBatch> {
        let (height, certificate) = self.wanted_early.iter().find_map(|(&height, batch)| {
            Some((height, self.early_shares.sum(authenticator, &batch.header)?))
        })?;
        let UncertifiedBatch { header, entries, .. } = self.wanted_early.remove(&height)?;
        Some(EarlyBatch { certified: Arc::new(EarlyHeader { header, certificate }), entries })
    }

    pub fn has_early_quorum(&self, height: Height) -> bool {
        let is_new = self.early_shares.pending != Some(height);
        is_new && self.wanted_early.contains_key(&height) && self.early_shares.has_quorum(height)
    }

    pub fn highest_shown(&self) -> Option<&Arc<CertifiedHeader>> {
        self.highest_shown.as_ref()
    }

    /// Keeps the signed header of a verified certificate, and returns its height.
    pub fn set_highest_shown(&mut self, certified: &CertifiedHeader) -> Height {
        let header = certified.voucher.as_ref().map_or(&certified.header, |later| &later.header);
        let (header, certificate) = (header.clone(), certified.certificate.clone());
        let shown = Arc::new(CertifiedHeader { header, voucher: None, certificate });
        self.highest_shown.insert(shown).header.height
    }

    pub fn take_bad_signers(&mut self) -> MemberSet {
        let [late, early] = [&mut self.shares, &mut self.early_shares]
            .map(|it| std::mem::take(&mut it.bad_signers));
        MemberSet(late.0 | early.0)
    }

    pub fn forget_up_to(&mut self, certified: Height) {
        self.shares.by_height.raise_floor(certified);
        self.early_shares.by_height.raise_floor(certified);
        self.wanted_early.retain(|&height, _| height > certified);
    }

    /// The certificate of the oldest uncertified batch: its own (C3), or else that of a later batch
    /// whose history holds it (C4). The second kind is longer, so `may_vouch` is given the later
    /// height and decides whether to wait.
    pub fn certify_oldest(
        &mut self,
        authenticator: &mut Authenticator,
        log: &Log,
        may_vouch: impl FnOnce(Height) -> bool,
    ) -> Result<Option<CertifiedHeader>, Halt> {
        let Some(header) = log.uncertified().front().map(|batch| batch.header.clone()) else {
            return Ok(None);
        };
        if let Some(certificate) = self.certificate_of(authenticator, &header)? {
            return Ok(Some(CertifiedHeader { header, voucher: None, certificate }));
        }
        self.later.take_if(|(height, _)| *height <= header.height);
        for later in log.uncertified().iter().skip(1) {
            if self.later.is_none() {
                let certificate = self.certificate_of(authenticator, &later.header)?;
                self.later = certificate.map(|certificate| (later.header.height, certificate));
            }
        }
        Ok(self.later.clone().filter(|&(height, _)| may_vouch(height)).map(
            |(height, certificate)| {
                let voucher = Some(log.voucher((height.0 - header.height.0) as usize));
                CertifiedHeader { header, voucher, certificate }
            },
        ))
    }

    /// A verified certificate for one of this member's headers, from a peer or from shares.
    fn certificate_of(
        &mut self,
        authenticator: &mut Authenticator,
        header: &Header,
    ) -> Result<Option<Certificate>, Halt> {
        let height = header.height;
        if let Some(shown) = self.highest_shown().filter(|shown| shown.header.height == height) {
            let forked = || Halt::Forked { height, rival: Some(shown.clone()) };
            return (shown.header == *header)
                .then_some(Some(shown.certificate.clone()))
                .ok_or_else(forked);
        }
        Ok(self.shares.sum(authenticator, header))
    }
}

/// Members' shares of one kind. The two kinds never add up (C10).
struct Shares {
    kind: CertificateKind,
    quorum: usize,
    /// The digest that each member signed last, and its share. Not verified until there is a quorum.
    by_height: ByHeight<(Digest, Share)>,
    /// Who has sent a bad share, and not been reported yet.
    bad_signers: MemberSet,
    /// The height whose sum another thread was verifying when one was last asked for.
    pending: Option<Height>,
}

impl Shares {
    fn new(committee: &Committee, kind: CertificateKind, certified: Height) -> Self {
        let (quorum, by_height) = (committee.quorum(), ByHeight::new(certified));
        Self { kind, quorum, by_height, bad_signers: MemberSet::default(), pending: None }
    }

    fn add(&mut self, from: MemberId, height: Height, signed: (Digest, Share)) {
        if let Some(shares) = self.by_height.at_mut(height) {
            shares.insert(from, signed);
        }
    }

    /// Whether a quorum has sent shares for this height. They need not agree, or be good.
    fn has_quorum(&self, height: Height) -> bool {
        self.by_height.count(height) >= self.quorum
    }

    /// Aggregation (C3): a quorum's shares over one header are added up and verified once.
    fn sum(&mut self, authenticator: &mut Authenticator, header: &Header) -> Option<Certificate> {
        let height = header.height;
        if !self.has_quorum(height) {
            return None;
        }
        let digest = header.digest();
        let message = self.kind.message(&digest);
        loop {
            let agreeing = self.by_height.at(height).filter(|(_, (signed, _))| *signed == digest);
            let (members, shares): (Vec<_>, Vec<_>) = agreeing
                .take(self.quorum)
                .map(|(member, (_, share))| (member, share.clone()))
                .unzip();
            if shares.len() < self.quorum {
                return None;
            }
            let signers = members.iter().copied().collect();
            let elsewhere = authenticator.sum_elsewhere(signers, &message, &shares);
            self.pending = elsewhere.is_pending().then_some(height);
            match elsewhere {
                Poll::Pending => return None,
                Poll::Ready(Some(certificate)) => return Some(certificate),
                Poll::Ready(None) => {}
            }
            if let Some(signature) = authenticator.sum(signers, &message, &shares) {
                return Some(Certificate { signers, signature });
            }
            // Checking one by one is twenty times the work, so a member that sent a bad share is
            // banned.
            let before = self.by_height.count(height);
            for (member, share) in members.into_iter().zip(shares) {
                if !authenticator.is_share_of(member, &message, &share) {
                    self.by_height.forget(member);
                    self.bad_signers.insert(member);
                }
            }
            // Good shares have no good sum if a Byzantine quorum chose keys that add up to zero.
            if self.by_height.count(height) == before {
                return None;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use larkspur_proof::{MultiSignature, Signature, fixtures::Fixture};

    use super::*;
    use crate::Verify;

    /// Accepts each share alone and no sum of several. It panics rather than be asked for ever.
    struct CancellingKeys {
        checks_left: u8,
    }

    impl Verify for CancellingKeys {
        fn signatures(&mut self, _: &[(MemberId, Digest, Signature)]) -> bool {
            false
        }

        fn sum(&mut self, _: &[Share]) -> Option<MultiSignature> {
            Some(MultiSignature::Bls([0; _]))
        }

        fn signed(&mut self, signers: MemberSet, _: &Digest, _: &MultiSignature) -> bool {
            self.checks_left = self.checks_left.checked_sub(1).expect("the checks must end");
            signers.len() == 1
        }
    }

    #[test]
    fn good_shares_with_a_bad_sum_do_not_hang_the_member() {
        let fixture = Fixture::new(4);
        let header = fixture.log().append(1, Vec::new()).header().clone();
        let mut certifier = Certifier::new(&fixture.committee, Height(0));
        for member in (1..4).map(MemberId) {
            certifier.add_share(member, header.height, header.digest(), Share::Bls([0; _]));
        }
        let verify = Box::new(CancellingKeys { checks_left: 100 });
        let mut authenticator = Authenticator::new(fixture.committee, verify);
        assert_eq!(certifier.certificate_of(&mut authenticator, &header), Ok(None));
        assert!(certifier.take_bad_signers().is_empty());
    }
}
