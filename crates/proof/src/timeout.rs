//! Timeouts and timeout certificates (TCs). They belong to the consensus protocol, but a TC can
//! also be [evidence](crate::Evidence) against the signers of an early certificate.

use crate::{
    Committee, Digest, Domain, Error, MemberSet, Rank, Signature, View, codec::Codec,
    codec_of_fields,
};

/// The tag under which a member's identity key signs the hash of a statement in the protocol.
pub const MEMBER_DOMAIN: Domain = Domain::new("larkspur/member/v1");
const TIMEOUT_DOMAIN: Domain = Domain::new("larkspur/timeout/v1");

/// "I vote and order-vote no more in this view or any before it, and this is my newest QC."
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timeout {
    /// The last view given up.
    pub view: View,
    /// The rank of the signer's newest QC.
    pub high: Rank,
    /// By the signer's identity key.
    pub signature: Signature,
}

codec_of_fields!(Timeout { view, high, signature });

impl Timeout {
    /// The hash that a member signs, under [`MEMBER_DOMAIN`], to give up `view` and name `high`.
    pub fn statement(committee: &Committee, view: View, high: Rank) -> Digest {
        let mut bytes = committee.network().to_bytes();
        committee.epoch().write(&mut bytes);
        view.write(&mut bytes);
        high.write(&mut bytes);
        TIMEOUT_DOMAIN.hash(&bytes)
    }
}

/// A quorum's timeouts. They may be for different views, as each covers the views before it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tc {
    /// Who timed out.
    pub signers: MemberSet,
    /// Their timeouts, in the order of their numbers.
    pub timeouts: Vec<Timeout>,
}

codec_of_fields!(Tc { signers, timeouts });

impl Tc {
    /// The last view that all of them gave up.
    pub fn view(&self) -> View {
        self.timeouts.iter().map(|timeout| timeout.view).min().unwrap_or_default()
    }

    /// The newest QC that any of them had.
    pub fn high(&self) -> Rank {
        self.timeouts.iter().map(|timeout| timeout.high).max().unwrap_or_default()
    }

    /// Whether it lets a later view drop a block of rank `rank`: every signer gave up that block's
    /// view, and none had a QC that high.
    pub fn drops(&self, rank: Rank) -> bool {
        self.view() >= rank.view && self.high() < rank
    }

    /// Checks that a quorum of `committee` signed it.
    pub fn verify(&self, committee: &Committee) -> Result<(), Error> {
        committee.check_quorum(self.signers)?;
        let is_signed = |(member, timeout): (_, &Timeout)| {
            let statement = Timeout::statement(committee, timeout.view, timeout.high);
            committee.member(member).is_some_and(|member| {
                member.identity_key.verify(MEMBER_DOMAIN, &statement.0, &timeout.signature)
            })
        };
        let good = self.signers.len() == self.timeouts.len()
            && self.signers.iter().zip(&self.timeouts).all(is_signed);
        if good { Ok(()) } else { Err(Error::BadSignature("TC")) }
    }
}
