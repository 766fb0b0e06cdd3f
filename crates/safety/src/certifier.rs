//! Adding members' signature shares up into certificates (C3, C4).

use std::sync::Arc;

use larkspur_chain::{Halt, Log};
use larkspur_proof::{
    Certificate, CertifiedHeader, Committee, Digest, Header, Height, MemberId, MemberSet, Share,
};

use crate::{Authenticator, tally::ByHeight};

pub struct Certifier {
    quorum: usize,
    /// The digest that each member signed, and its share. Not verified until there is a quorum.
    shares: ByHeight<(Digest, Share)>,
    /// The highest verified certificate that a peer has shown, directly over its header.
    highest_shown: Option<Arc<CertifiedHeader>>,
    /// A verified certificate for an uncertified batch after the oldest.
    later: Option<(Height, Certificate)>,
    /// Who has sent a bad share, and not been reported yet.
    bad_signers: MemberSet,
}

impl Certifier {
    pub fn new(committee: &Committee, certified: Height) -> Self {
        Self {
            quorum: committee.quorum(),
            shares: ByHeight::new(certified),
            highest_shown: None,
            later: None,
            bad_signers: MemberSet::default(),
        }
    }

    pub fn add_share(&mut self, from: MemberId, height: Height, header: Digest, share: Share) {
        if let Some(shares) = self.shares.at_mut(height) {
            shares.insert(from, (header, share));
        }
    }

    pub fn highest_shown(&self) -> Option<&Arc<CertifiedHeader>> {
        self.highest_shown.as_ref()
    }

    /// Keeps the signed header of a verified certificate, and returns its height.
    pub fn set_highest_shown(&mut self, certified: &CertifiedHeader) -> Height {
        let header = certified.voucher.as_ref().map_or(&certified.header, |later| &later.header);
        let (header, certificate) = (header.clone(), certified.certificate);
        let shown = Arc::new(CertifiedHeader { header, voucher: None, certificate });
        self.highest_shown.insert(shown).header.height
    }

    pub fn take_bad_signers(&mut self) -> MemberSet {
        std::mem::take(&mut self.bad_signers)
    }

    pub fn forget_up_to(&mut self, certified: Height) {
        self.shares.raise_floor(certified);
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
        Ok(self.later.filter(|&(height, _)| may_vouch(height)).map(|(height, certificate)| {
            let voucher = Some(log.voucher((height.0 - header.height.0) as usize));
            CertifiedHeader { header, voucher, certificate }
        }))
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
            return (shown.header == *header).then_some(Some(shown.certificate)).ok_or_else(forked);
        }
        if self.shares.at(height).count() < self.quorum {
            return Ok(None);
        }
        let digest = header.digest();
        loop {
            let agreeing = self.shares.at(height).filter(|(_, (signed, _))| *signed == digest);
            let (members, shares): (Vec<_>, Vec<_>) =
                agreeing.take(self.quorum).map(|(member, (_, share))| (member, *share)).unzip();
            if shares.len() < self.quorum {
                return Ok(None);
            }
            let signers = members.iter().copied().collect();
            if let Some(signature) = authenticator.sum(signers, &digest, &shares) {
                return Ok(Some(Certificate { signers, signature }));
            }
            // Checking one by one is twenty times the work, so a member that sent a bad share is
            // banned.
            let before = self.shares.at(height).count();
            for (member, share) in members.into_iter().zip(shares) {
                if authenticator.sum([member].into_iter().collect(), &digest, &[share]).is_none() {
                    self.shares.forget(member);
                    self.bad_signers.insert(member);
                }
            }
            // Good shares have no good sum if a Byzantine quorum chose keys that add up to zero.
            if self.shares.at(height).count() == before {
                return Ok(None);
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
            Some(MultiSignature([0; _]))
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
            certifier.add_share(member, header.height, header.digest(), Share([0; _]));
        }
        let verify = Box::new(CancellingKeys { checks_left: 100 });
        let mut authenticator = Authenticator::new(fixture.committee, verify);
        assert_eq!(certifier.certificate_of(&mut authenticator, &header), Ok(None));
        assert!(certifier.take_bad_signers().is_empty());
    }
}
