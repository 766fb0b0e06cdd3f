//! A restart's plan (Z1), and the notice by which it is announced on the ledger (Z2).

use bytes::Bytes;

use super::Attestation;
use crate::{
    Committee, Digest, Domain, Endorsement, Error, Hasher, PlanError, SecretKey, Side,
    codec::{self, Codec, file_of_fields},
    codec_of_fields,
    plan::check_current,
};

const TERMS_DOMAIN: Domain = Domain::new("larkspur/restart/v1");
const CONTENTS_DOMAIN: Domain = Domain::new("larkspur/restart-contents/v1");
const APPROVAL_DOMAIN: Domain = Domain::new("larkspur/restart-approval/v1");
const ACCEPTANCE_DOMAIN: Domain = Domain::new("larkspur/restart-acceptance/v1");

/// What operators approve. It is all that a holder needs to know of a plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Terms {
    /// The epoch that it closes.
    pub epoch: u64,
    /// The fingerprint of that epoch's committee.
    pub current: Digest,
    /// The round that has the notice must close by then.
    pub expiry_ms: u64,
    /// How long holders have to present their pre-confirmations.
    pub window_ms: u64,
    /// The window also has at least this many rounds, so that an outage of the ledger cannot use it up.
    pub window_rounds: u32,
    /// The hash of the next committee file and the surviving batches.
    pub contents: Digest,
}

codec_of_fields!(Terms { epoch, current, expiry_ms, window_ms, window_rounds, contents });

impl Terms {
    /// Names the plan.
    pub fn digest(&self) -> Digest {
        TERMS_DOMAIN.hash(&self.to_bytes())
    }

    fn check(&self, current: &Committee) -> Result<(), PlanError> {
        check_current(self.epoch, self.current, current)?;
        let lifetime_ms = current.parameters().max_lifetime_ms;
        let is_long = self.window_ms >= lifetime_ms.into() && self.window_rounds >= 2;
        is_long.then_some(()).ok_or(PlanError::ShortWindow { lifetime_ms })
    }
}

/// As [`file_of_fields`], for a file that ends with its `attestations`. One that has none is of version 1,
/// which lacks that list.
macro_rules! attested_file_of_fields {
    ($name:ident, $magic:literal, $format:literal, { $($field:ident),* }) => {
        impl Codec for $name {
            fn write(&self, out: &mut Vec<u8>) {
                out.extend_from_slice($magic);
                out.push(if self.attestations.is_empty() { 1 } else { 2 });
                $(self.$field.write(out);)*
                if !self.attestations.is_empty() {
                    self.attestations.write(out);
                }
            }

            fn read(input: &mut Bytes) -> Result<Self, Error> {
                if codec::take(input, 4)? != $magic[..] {
                    return Err(Error::Malformed(concat!("this is not ", $format)));
                }
                let is_attested = input.first() != Some(&1);
                codec::expect_version(input, $format, 1 + u8::from(is_attested))?;
                $(let $field = Codec::read(input)?;)*
                let attestations = if is_attested { Vec::read(input)? } else { Vec::new() };
                if is_attested && attestations.is_empty() {
                    return Err(Error::Malformed("a file of version 2 has an attestation"));
                }
                Ok(Self { $($field,)* attestations })
            }
        }
    };
}

/// Batches that members have and the ledger cannot take, on their way to a plan.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Survivors {
    /// Each is encoded as a partial batch. If no disk has its certificate, that has no signers.
    pub batches: Vec<Bytes>,
    /// These stand in for the missing certificates.
    pub attestations: Vec<Attestation>,
}

attested_file_of_fields!(Survivors, b"LKRB", "a file of surviving batches", { batches });

/// A plan to close an epoch by hand. Its signatures are in [`Approval`]s, as it may be large.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RestartPlan {
    /// Trust their `contents` only after [`Self::next`].
    pub terms: Terms,
    /// The next committee file.
    pub next_file: Bytes,
    /// Batches that the ledger cannot take, as in [`Survivors`]. Their transactions keep their positions
    /// as if they had been presented.
    pub survivors: Vec<Bytes>,
    /// For those of them that have no certificate.
    pub attestations: Vec<Attestation>,
}

attested_file_of_fields!(RestartPlan, b"LKRP", "a restart plan", { terms, next_file, survivors });

impl RestartPlan {
    /// A plan for `current`, with a window of so many milliseconds and rounds. [`Self::next`] checks it.
    pub fn new(
        current: &Committee,
        (next_file, survivors): (Bytes, Vec<Bytes>),
        (window_ms, window_rounds): (u64, u32),
        expiry_ms: u64,
    ) -> Self {
        let (epoch, current, contents) = (current.epoch(), current.fingerprint(), Digest::ZERO);
        let terms = Terms { epoch, current, expiry_ms, window_ms, window_rounds, contents };
        Self { terms, next_file, survivors, attestations: Vec::new() }.with_attestations(Vec::new())
    }

    /// The same plan with these attestations, and so with another digest.
    #[must_use]
    pub fn with_attestations(mut self, attestations: Vec<Attestation>) -> Self {
        self.attestations = attestations;
        self.terms.contents = self.hash_contents();
        self
    }

    fn hash_contents(&self) -> Digest {
        let mut hasher = Hasher::new(CONTENTS_DOMAIN);
        for bytes in [&self.next_file].into_iter().chain(&self.survivors) {
            hasher.update(&(bytes.len() as u64).to_be_bytes());
            hasher.update(bytes);
        }
        if !self.attestations.is_empty() {
            // No batch has that length.
            hasher.update(&u64::MAX.to_be_bytes());
            hasher.update(&self.attestations.to_bytes());
        }
        hasher.finish()
    }

    /// The next committee, if this is a valid plan for `current` (Z1). It does not check the expiry.
    pub fn next(&self, current: &Committee) -> Result<Committee, PlanError> {
        self.terms.check(current)?;
        if self.terms.contents != self.hash_contents() {
            return Err(PlanError::Altered);
        }
        let next = current.successor(&self.next_file).map_err(PlanError::Successor)?;
        next.check_copies().map_err(PlanError::Successor)?;
        // An old key may have signed anything, and its member may yet come back with an old disk.
        let reused = next.file().members.iter().find(|new| {
            let mut old = current.file().members.iter();
            old.any(|it| {
                it.identity_key == new.identity_key || it.certifying_key == new.certifying_key
            })
        });
        match reused {
            Some(member) => Err(PlanError::OldKeys(member.name.clone())),
            None => Ok(next),
        }
    }

    /// The notice that these approvals make, if a quorum of each committee have signed.
    pub fn notice(&self, current: &Committee, signed: &[Approval]) -> Result<Notice, PlanError> {
        let (next, digest) = (self.next(current)?, self.terms.digest());
        if signed.iter().any(|it| it.plan != digest) {
            return Err(PlanError::Different);
        }
        let check = |side, committee, of: fn(&Approval) -> Option<Endorsement>| {
            let mut all = Vec::from_iter(signed.iter().filter_map(of));
            all.sort_by_key(|it| it.member);
            all.dedup();
            Endorsement::check_all(&all, (side, domain(side)), committee, &digest).map(|()| all)
        };
        let mut approvals = check(Side::Current, current, |it| it.approval)?;
        check(Side::Next, &next, |it| it.acceptance)?;
        approvals.truncate(current.quorum());
        Ok(Notice { terms: self.terms, approvals })
    }
}

fn domain(side: Side) -> Domain {
    match side {
        Side::Current => APPROVAL_DOMAIN,
        Side::Next => ACCEPTANCE_DOMAIN,
    }
}

/// One operator's signatures on a plan. They bind it to nothing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Approval {
    /// The plan's digest.
    pub plan: Digest,
    /// By its member of the current committee, if it has one.
    pub approval: Option<Endorsement>,
    /// By its member of the next committee, if it has one.
    pub acceptance: Option<Endorsement>,
}

file_of_fields!(Approval, b"LKRA", 1, "an approval of a restart", { plan, approval, acceptance });

impl Approval {
    /// One with no signature yet.
    pub fn of(terms: &Terms) -> Self {
        Self { plan: terms.digest(), approval: None, acceptance: None }
    }

    /// Adds the signature of the member of `committee` that has this identity key.
    pub fn sign(
        &mut self,
        side: Side,
        committee: &Committee,
        key: &SecretKey,
    ) -> Result<(), PlanError> {
        let signed = Endorsement::sign((side, domain(side)), committee, &self.plan, key, 0)?;
        match side {
            Side::Current => self.approval = Some(signed),
            Side::Next => self.acceptance = Some(signed),
        }
        Ok(())
    }
}

/// The payload of the forced transaction that opens a plan's window.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Notice {
    /// The plan's terms.
    pub terms: Terms,
    /// From a quorum of the current committee, in the order of their numbers.
    pub approvals: Vec<Endorsement>,
}

file_of_fields!(Notice, b"LKRN", 1, "a notice of a restart", { terms, approvals });

impl Notice {
    /// Checks that a round which closes at this time may open the window (Z2).
    pub fn verify(&self, current: &Committee, closed_ms: u64) -> Result<(), PlanError> {
        self.terms.check(current)?;
        if closed_ms > self.terms.expiry_ms {
            return Err(PlanError::Expired { ago_ms: closed_ms - self.terms.expiry_ms });
        }
        let purpose = (Side::Current, APPROVAL_DOMAIN);
        Endorsement::check_all(&self.approvals, purpose, current, &self.terms.digest())
    }
}
