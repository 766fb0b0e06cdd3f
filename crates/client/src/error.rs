use std::{sync::Arc, time::Duration};

use larkspur_api::{Code, Refusal};
use larkspur_proof::{CertifiedHeader, Conflict, Evidence, FinalRound, Height, Preconfirmation};

use crate::Inclusion;

/// Why a request has no verified answer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The server declined, or could not be reached.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// A proof does not verify, or proves something other than what was asked. With `NeedsChain`
    /// it could not be checked at all.
    #[error("{}{}", verdict(.0), .0)]
    FalseProof(#[from] larkspur_proof::Error),
    /// Two proofs verify, and cannot both be true. Keep them, stop, and raise the alarm.
    #[error("CONTRADICTION, more than f members are faulty: {0}")]
    Contradiction(Box<Contradiction>),
}

fn verdict(error: &larkspur_proof::Error) -> &'static str {
    if *error == larkspur_proof::Error::NeedsChain { "" } else { "a proof is false: " }
}

/// What must never happen while at most f members are faulty.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Contradiction {
    /// A pre-confirmation conflicts with a final certificate.
    #[error("the pre-confirmation is false: {conflict}")]
    Refuted {
        /// How the two conflict.
        conflict: Conflict,
        /// It names at least f+1 members to anyone who has the committee file, unless it
        /// [lacks an opening](Evidence::lacks_opening): check again once the rival has settled.
        evidence: Box<Evidence>,
    },
    /// The ledger has forced another transaction into the position, or this one into an earlier
    /// slot. That names no member: check again later for the evidence.
    #[error(
        "{} was certified at {}, but the ledger has {} at {}, in another log",
        certified.id, certified.position(), ledger.id(), ledger.position()
    )]
    Displaced {
        /// What the committee promised.
        certified: Preconfirmation,
        /// What the ledger holds.
        ledger: Box<Inclusion>,
    },
    /// The ledger has settled another log than the one that a feed has given.
    #[error(
        "round {} settles another log than the one that holds batch {}",
        round.header.round, newest.header.height
    )]
    SettledElsewhere {
        /// The newest header of the feed's log.
        newest: Arc<CertifiedHeader>,
        /// The round.
        round: Box<FinalRound>,
    },
    /// The log does not hold a batch of the [`History`](crate::History) that a feed has resumed from.
    #[error("the log does not hold the batch {height} that was read before")]
    Diverged {
        /// The first height that is known to differ.
        height: Height,
        /// The round that shows it, unless a rival batch does.
        round: Option<Box<FinalRound>>,
    },
    /// One epoch has two closing proofs, so the client accepts no more certificates.
    #[error("epoch {} has two closing proofs", evidence.first.certified.header().epoch)]
    RivalClosings {
        /// It names at least f+1 of that epoch's members, whose keys may have leaked since.
        evidence: Box<Evidence>,
    },
    /// A certified batch does not follow the certified batch of the height before.
    #[error("the log forks: batch {} does not follow batch {}", later.header.height, earlier.header.height)]
    Fork {
        /// The batch that the feed gave last.
        earlier: Arc<CertifiedHeader>,
        /// The next height, of another log.
        later: Arc<CertifiedHeader>,
    },
}

impl From<Contradiction> for Error {
    fn from(contradiction: Contradiction) -> Self {
        Self::Contradiction(Box::new(contradiction))
    }
}

impl From<tonic::Status> for Error {
    fn from(status: tonic::Status) -> Self {
        Self::Refused(status.into())
    }
}

impl Error {
    /// The stable code, if a server declined or could not be reached.
    pub fn code(&self) -> Option<Code> {
        if let Self::Refused(refusal) = self { Some(refusal.code) } else { None }
    }

    /// Whether asking again later may bring an answer. Every wait outlasts such errors.
    pub fn is_transient(&self) -> bool {
        self.code().is_some_and(|code| !code.retry().is_final() && code != Code::Pruned)
    }

    /// For a valid proof of something other than what was asked.
    pub(crate) const UNRELATED_PROOF: Self = Self::FalseProof(larkspur_proof::Error::Malformed(
        "it proves something other than what was asked",
    ));

    pub(crate) fn stream_ended() -> Self {
        Refusal::new(Code::Unreachable, "the stream has ended").into()
    }

    pub(crate) fn timed_out() -> Self {
        Refusal::new(Code::Unreachable, "no answer came in time").into()
    }
}

/// The answer to a call, if it comes within `limit`.
pub(crate) async fn answer<T>(
    limit: Duration,
    call: impl Future<Output = tonic::Result<tonic::Response<T>>>,
) -> Result<T, Error> {
    Ok(tokio::time::timeout(limit, call).await.map_err(|_| Error::timed_out())??.into_inner())
}

#[cfg(test)]
mod tests {
    use larkspur_proof::Error::{Malformed, NeedsChain};

    use super::Error;

    #[test]
    fn a_missing_ethereum_node_is_not_called_a_false_proof() {
        assert_eq!(Error::from(NeedsChain).to_string(), NeedsChain.to_string());
        assert!(Error::from(Malformed("it is cut")).to_string().starts_with("a proof is false: "));
    }
}
