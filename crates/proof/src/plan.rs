//! A plan: what authorises a committee to close its epoch, and names the next one (N1).
//!
//! Only members check plans. A verifier trusts the [closing proof](crate::ClosingProof) that results.

use bytes::Bytes;

use crate::{
    Committee, Digest, Domain, Error, MemberId, MemberSet, SecretKey, Signature,
    codec::{Codec, file_of_fields},
    codec_of_fields,
};

const PLAN_DOMAIN: Domain = Domain::new("larkspur/plan/v1");
const APPROVAL_DOMAIN: Domain = Domain::new("larkspur/plan-approval/v1");
const ACCEPTANCE_DOMAIN: Domain = Domain::new("larkspur/plan-acceptance/v1");

/// A change of committee, with the signatures that it has so far. Trust it only after
/// [`Self::verify`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Plan {
    /// The epoch that it closes.
    pub epoch: u64,
    /// The fingerprint of that epoch's committee.
    pub current: Digest,
    /// The last log time at which a block may carry it.
    pub expiry_ms: u64,
    /// The next committee file.
    pub next_file: Bytes,
    /// From members of the current committee, in the order of their numbers.
    pub approvals: Vec<Endorsement>,
    /// From members of the next committee, in the order of their numbers in it.
    pub acceptances: Vec<Endorsement>,
}

file_of_fields!(Plan, b"LKPL", 1, "a plan", {
    epoch, current, expiry_ms, next_file, approvals, acceptances
});

/// One member's approval or acceptance of a plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Endorsement {
    /// Its number in its own committee.
    pub member: MemberId,
    /// In an acceptance, the random number of the process that signed (N8). Otherwise 0.
    pub nonce: u128,
    /// By its identity key.
    pub signature: Signature,
}

codec_of_fields!(Endorsement { member, nonce, signature });

impl Endorsement {
    /// That of the member of `committee` that has this identity key, for the plan with this digest.
    pub(crate) fn sign(
        (side, domain): (Side, Domain),
        committee: &Committee,
        plan: &Digest,
        key: &SecretKey,
        nonce: u128,
    ) -> Result<Self, PlanError> {
        let mut members = committee.ids().zip(&committee.file().members);
        let own = members.find(|(_, entry)| entry.identity_key == key.public());
        let (member, _) = own.ok_or(PlanError::NotAMember(side))?;
        Ok(Self { member, nonce, signature: key.sign(domain, &statement(plan, nonce)) })
    }

    /// Checks that these are from a quorum of `committee`, in order, and that none is bad.
    pub(crate) fn check_all(
        all: &[Self],
        (side, domain): (Side, Domain),
        committee: &Committee,
        plan: &Digest,
    ) -> Result<(), PlanError> {
        if !all.is_sorted_by(|a, b| a.member < b.member) {
            return Err(PlanError::Misnumbered(side));
        }
        for Self { member, nonce, signature } in all {
            let entry = committee.member(*member).ok_or(PlanError::Misnumbered(side))?;
            if !entry.identity_key.verify(domain, &statement(plan, *nonce), signature) {
                return Err(PlanError::BadSignature { side, name: entry.name.clone() });
            }
        }
        let (signers, quorum) = (all.len(), committee.quorum());
        if signers < quorum {
            let members = committee.ids().zip(&committee.file().members);
            let missing = members.filter(|(member, _)| all.iter().all(|it| it.member != *member));
            let missing = missing.map(|(_, entry)| entry.name.clone()).collect();
            return Err(PlanError::TooFewSigners { side, signers, quorum, missing });
        }
        Ok(())
    }
}

/// Which committee an endorsement is from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    /// The current committee, which approves.
    Current,
    /// The next committee, which accepts.
    Next,
}

impl Side {
    fn domain(self) -> Domain {
        match self {
            Self::Current => APPROVAL_DOMAIN,
            Self::Next => ACCEPTANCE_DOMAIN,
        }
    }
}

impl std::fmt::Display for Side {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            Self::Current => "current committee",
            Self::Next => "next committee",
        })
    }
}

/// Why a plan cannot be signed or carried out.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PlanError {
    /// Its committee file cannot follow the current one.
    #[error("the plan's committee file cannot be the next: {0}")]
    Successor(Error),
    /// Its epoch has closed already, or has not begun.
    #[error(
        "the plan closes epoch {found}, which {}: the current epoch is {current}",
        if found < current { "has closed already" } else { "has not begun" }
    )]
    WrongEpoch {
        /// The plan's epoch.
        found: u64,
        /// The committee's.
        current: u64,
    },
    /// It is for another network, or for another committee file of this epoch.
    #[error("the plan is for the committee with fingerprint {found}, and this one has {current}")]
    WrongCommittee {
        /// The fingerprint in the plan.
        found: Digest,
        /// The committee's.
        current: Digest,
    },
    /// Log time has passed its expiry.
    #[error("the plan expired {} s ago", ago_ms.div_ceil(1_000))]
    Expired {
        /// By how much.
        ago_ms: u64,
    },
    /// A list of endorsements is out of order, or has a member twice or one that does not exist.
    #[error("the plan's signatures from the {0} are not those of distinct members, in order")]
    Misnumbered(Side),
    /// A signature does not verify, as when the plan was changed after it was signed.
    #[error("the signature of {name}, of the {side}, is not for this plan")]
    BadSignature {
        /// The signer's committee.
        side: Side,
        /// The signer's name.
        name: String,
    },
    /// Fewer than a quorum of one committee have signed.
    #[error(
        "{signers} members of the {side} have signed the plan, and it needs {quorum}; these have not: {}",
        missing.join(", ")
    )]
    TooFewSigners {
        /// Which committee.
        side: Side,
        /// How many have signed.
        signers: usize,
        /// How many must.
        quorum: usize,
        /// The names of the others.
        missing: Vec<String>,
    },
    /// The next committee could never commit anything.
    #[error("fewer than a quorum of the next committee have accepted it with their safety states")]
    TooFewSafetyStates,
    /// The key that was to sign is not in that committee.
    #[error("this key belongs to no member of the {0}")]
    NotAMember(Side),
    /// Two plans that differ in more than their signatures cannot be merged.
    #[error("these are two different plans")]
    Different,
    /// A restart's window is too short (Z3).
    #[error(
        "a window must last for two rounds, and for the greatest lifetime, which is {} s",
        lifetime_ms.div_ceil(1_000)
    )]
    ShortWindow {
        /// The greatest lifetime of a transaction.
        lifetime_ms: u32,
    },
    /// A restart's next committee has a key of the current one (Z1).
    #[error("{0} has a key of the current committee, and a restart needs new keys for everyone")]
    OldKeys(String),
    /// A restart plan is not the one that its terms name.
    #[error("the plan is damaged, or has been altered")]
    Altered,
}

impl Plan {
    /// A plan with no signatures, by which `current` hands over to the committee of `next_file`.
    pub fn new(current: &Committee, next_file: Bytes, expiry_ms: u64) -> Result<Self, PlanError> {
        let plan = Self {
            epoch: current.epoch(),
            current: current.fingerprint(),
            expiry_ms,
            next_file,
            approvals: Vec::new(),
            acceptances: Vec::new(),
        };
        plan.next(current).map(|_| plan)
    }

    /// Names the plan, whoever has signed it. It covers the whole file, addresses included.
    pub fn digest(&self) -> Digest {
        let mut bytes = self.epoch.to_bytes();
        self.current.write(&mut bytes);
        self.expiry_ms.write(&mut bytes);
        self.next_file.write(&mut bytes);
        PLAN_DOMAIN.hash(&bytes)
    }

    /// The next committee, if the plan is for `current`. It checks no signature, nor the expiry.
    pub fn next(&self, current: &Committee) -> Result<Committee, PlanError> {
        check_current(self.epoch, self.current, current)?;
        let next = current.successor(&self.next_file).map_err(PlanError::Successor)?;
        next.check_copies().map(|()| next).map_err(PlanError::Successor)
    }

    /// Adds the approval of the member of `current` that has this identity key.
    pub fn approve(&mut self, current: &Committee, key: &SecretKey) -> Result<(), PlanError> {
        self.next(current)?;
        self.endorse(Side::Current, current, key, 0)
    }

    /// Adds the acceptance of the member of the next committee that has this identity key.
    pub fn accept(
        &mut self,
        current: &Committee,
        key: &SecretKey,
        nonce: u128,
    ) -> Result<(), PlanError> {
        self.endorse(Side::Next, &self.next(current)?, key, nonce)
    }

    /// Takes in the signatures of another copy. Where a member has signed both, that copy's counts.
    pub fn merge(&mut self, other: &Self) -> Result<(), PlanError> {
        if other.digest() != self.digest() {
            return Err(PlanError::Different);
        }
        for side in [Side::Current, Side::Next] {
            other.endorsements(side).iter().for_each(|&endorsement| self.add(side, endorsement));
        }
        Ok(())
    }

    /// The members of one committee whose signatures it has. They are not verified here.
    pub fn signers(&self, side: Side) -> MemberSet {
        let members = self.endorsements(side).iter().map(|it| it.member);
        members.filter(|member| member.index() < Committee::MAX_SIZE).collect()
    }

    /// Checks that a block with this log time may close the epoch of `current` by this plan (N1).
    /// Returns the next committee.
    pub fn verify(&self, current: &Committee, log_time_ms: u64) -> Result<Committee, PlanError> {
        check_current(self.epoch, self.current, current)?;
        if log_time_ms > self.expiry_ms {
            return Err(PlanError::Expired { ago_ms: log_time_ms - self.expiry_ms });
        }
        // Approvals come first, so that only a quorum can have a file's proofs of possession checked.
        self.check_endorsements(Side::Current, current)?;
        let next = self.next(current)?;
        self.check_endorsements(Side::Next, &next)?;
        Ok(next)
    }

    /// Checks that a quorum of the next committee had their safety states when they accepted this
    /// verified plan (N14).
    pub fn check_safety_states(&self, current: &Committee) -> Result<(), PlanError> {
        let able = self.acceptances.iter().filter(|it| it.nonce != 0).count();
        (able >= self.next(current)?.quorum()).then_some(()).ok_or(PlanError::TooFewSafetyStates)
    }

    fn check_endorsements(&self, side: Side, committee: &Committee) -> Result<(), PlanError> {
        let purpose = (side, side.domain());
        Endorsement::check_all(self.endorsements(side), purpose, committee, &self.digest())
    }

    fn endorse(
        &mut self,
        side: Side,
        committee: &Committee,
        key: &SecretKey,
        nonce: u128,
    ) -> Result<(), PlanError> {
        let purpose = (side, side.domain());
        self.add(side, Endorsement::sign(purpose, committee, &self.digest(), key, nonce)?);
        Ok(())
    }

    fn endorsements(&self, side: Side) -> &[Endorsement] {
        match side {
            Side::Current => &self.approvals,
            Side::Next => &self.acceptances,
        }
    }

    fn add(&mut self, side: Side, endorsement: Endorsement) {
        let all = match side {
            Side::Current => &mut self.approvals,
            Side::Next => &mut self.acceptances,
        };
        all.retain(|other| other.member != endorsement.member);
        all.push(endorsement);
        all.sort_by_key(|it| it.member);
    }
}

/// Checks that a plan which names this epoch and fingerprint is for `committee`.
pub(crate) fn check_current(
    epoch: u64,
    fingerprint: Digest,
    committee: &Committee,
) -> Result<(), PlanError> {
    if epoch != committee.epoch() {
        return Err(PlanError::WrongEpoch { found: epoch, current: committee.epoch() });
    }
    if fingerprint != committee.fingerprint() {
        let (found, current) = (fingerprint, committee.fingerprint());
        return Err(PlanError::WrongCommittee { found, current });
    }
    Ok(())
}

fn statement(plan: &Digest, nonce: u128) -> Vec<u8> {
    [&plan.0[..], &nonce.to_be_bytes()].concat()
}
