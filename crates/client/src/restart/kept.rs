//! New proofs for a pre-confirmation whose position a restart has kept under another header (Z9).

use larkspur_api::Code;
use larkspur_proof::{Header, Position, Preconfirmation, SettlementProof, TxId};
use tokio::time::sleep;

use crate::{Client, Error, Inclusion, Key, inclusion::settled, ledger::POLL_EVERY};

impl Client {
    /// The bridge's pre-confirmation for the id and position of `held`, whose own header has a certified
    /// rival. `None` if no restart keeps it, so that the rival proves it false.
    pub(crate) async fn in_a_bridge(&self, held: &Preconfirmation) -> Option<Preconfirmation> {
        loop {
            match self.bridged(held).await {
                Ok(Some(kept)) => return Some(kept),
                Ok(None) if self.restart_windows().await.is_ok_and(|it| !it.is_empty()) => {}
                // The restart may have ended between the two questions.
                Ok(None) => return self.bridged(held).await.ok().flatten(),
                // Only the ledger can tell how an epoch has ended.
                Err(error) if error.is_transient() => {
                    _ = self.refresh_committees().await;
                    self.has_closed(held.header()).then_some(())?;
                }
                Err(_) => return None,
            }
            sleep(POLL_EVERY).await;
        }
    }

    async fn bridged(&self, held: &Preconfirmation) -> Result<Option<Preconfirmation>, Error> {
        let proof = settled(self.check(held).await?).filter(|it| it.header != *held.header());
        let Some(SettlementProof { header, entry, path, .. }) = proof else { return Ok(None) };
        let certified = self.settled_header(header.height).await?;
        if certified.header != header {
            return Err(Error::UNRELATED_PROOF);
        }
        Ok(Some(Preconfirmation { certified: certified.into(), entry, path, ..held.clone() }))
    }

    /// The ledger's proof that `id` has `position`, if the epoch of `header` has closed.
    /// Nothing of `header` need be genuine.
    pub(crate) async fn settled_in_place(
        &self,
        header: &Header,
        (id, position): (&TxId, Position),
    ) -> Result<Option<SettlementProof>, Error> {
        if !self.has_closed(header) {
            return Ok(None);
        }
        match self.ledger_inclusion(Key::Position(position)).await {
            Ok(Some(Inclusion::Settled(proof))) if proof.id == *id => Ok(Some(proof)),
            Err(error) if !matches!(error.code(), Some(Code::Void | Code::Pruned)) => Err(error),
            Ok(_) | Err(_) => Ok(None),
        }
    }

    fn has_closed(&self, header: &Header) -> bool {
        header.epoch < self.network.certificates.newest().epoch()
    }
}
