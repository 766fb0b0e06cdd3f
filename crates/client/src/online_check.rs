//! Checking a proof that a stranger has brought, who may hold a key that the ledger has retired (H17).

use larkspur_api::{Code, Refusal};
use larkspur_proof::{Error::RetiredKey, Position};

use crate::{Client, Error, Inclusion, Key, epochs::Freshness};

impl Client {
    /// Checks a proof, and returns its position. Only [`FalseProof`](Error::FalseProof) says anything
    /// against the proof.
    ///
    /// A pre-confirmation is checked offline. For a proof of the stand-in ledger, the client first fetches
    /// any new closing proofs. If those have retired the key that signed it, the ledger must confirm it.
    /// On Ethereum it asks [the node](crate::Options::ethereum), and fails with [`Code::CatchingUp`]
    /// if the round or slot is not final there.
    pub async fn verify_inclusion(&self, inclusion: &Inclusion) -> Result<Position, Error> {
        let Some(signature) = inclusion.ledger_signature().filter(|_| !self.is_on_ethereum())
        else {
            return self.verify_as_dated(inclusion).await;
        };
        self.network.refresh_if_due(Freshness::Second).await;
        let position = self.verify_as_dated(inclusion).await?;
        // After rival closing proofs, it cannot tell which key is the present one.
        self.network.check_running()?;
        if signature.is_by_retired_key(&self.network.certificates.newest()) {
            self.confirm(inclusion).await?;
        }
        Ok(position)
    }

    /// The ledger must prove as much under its present key. Ids are forgotten sooner than positions, so
    /// the id is looked up only for a forced slot, whose transaction may have come earlier.
    async fn confirm(&self, old: &Inclusion) -> Result<(), Error> {
        let mut found = match self.ledger_inclusion(Key::Position(old.position())).await {
            Err(error) if error.code() == Some(Code::Void) => None,
            found => found?,
        };
        if found.is_none() && old.header().is_none() {
            found = self.ledger_inclusion(Key::Id(*old.id())).await?;
        }
        let Some(found) = found.filter(|it| it.ledger_signature().is_some()) else {
            let why = "a retired key has signed the proof, and the ledger has not confirmed it";
            return Err(Refusal::new(Code::NotFound, why).into());
        };
        // An id has only one forced slot, so only a place that the committee gave it can be earlier.
        let is_sequenced = matches!(&found, Inclusion::Settled(it) if it.entry >= it.header.forced);
        let agrees = found.id() == old.id()
            && (found.position() == old.position()
                || is_sequenced && found.position() < old.position())
            && old.header().is_none_or(|header| found.header() == Some(header));
        if agrees { Ok(()) } else { Err(RetiredKey.into()) }
    }
}
