//! The only way to the answer "dead". It needs the signed transaction, and never just an id.

use std::path::Path;

use anyhow::anyhow;
use larkspur_client::{Client, Fate, Key};
use larkspur_proof::{AbsenceProof, Transaction, TxId};

use super::{explain, read_proof, read_unwrapped, require_network, transaction_in};
use crate::common::{Advise, Exit, Failure, Result, once_caught_up};

/// What a user has of a transaction.
pub enum Held {
    Transaction(Transaction),
    Id(TxId),
}

impl Held {
    /// From a transaction's own file, or from a proof.
    pub async fn read(path: &Path, client: &Client) -> Result<Self> {
        let committee = client.committee();
        let Some(transaction) = transaction_in(&read_unwrapped(path)?) else {
            return Ok(Self::Id(*read_proof(path, client).await?.id()));
        };
        require_network(&transaction, committee)?;
        let damaged = |error| anyhow!("{} holds no valid transaction: {error}", path.display());
        (transaction
            .verify_signed(committee)
            .map_err(|it| Failure::new(Exit::Invalid, damaged(it))))
        .advise("the file may be damaged, so it says nothing of what was sent: find a copy")?;
        Ok(Self::Transaction(transaction))
    }

    pub fn id(&self) -> TxId {
        match self {
            Self::Transaction(transaction) => *transaction.id(),
            Self::Id(id) => *id,
        }
    }

    /// An id is [`Fate::Unknown`] unless it has settled, even after a wait.
    pub async fn fate(&self, client: &Client, wait: bool) -> Result<Fate> {
        let inclusion = match self {
            Self::Transaction(it) if wait => return client.wait_fate(it).await.map_err(explain),
            Self::Transaction(it) => {
                return once_caught_up(async || client.fate(it).await).await.map_err(explain);
            }
            Self::Id(id) if wait => client.wait_final_or_expired(*id).await,
            Self::Id(id) => {
                once_caught_up(async || client.ledger_inclusion(Key::Id(*id)).await).await
            }
        };
        let settled = inclusion.map_err(explain)?.filter(|inclusion| inclusion.is_final());
        Ok(settled.map_or(Fate::Unknown, |inclusion| Fate::Settled(inclusion.into())))
    }

    /// The failure for [`Fate::Unknown`].
    pub fn unknown(&self) -> Failure {
        let (error, advice) = match self {
            Self::Transaction(_) => (
                "the transaction may still settle",
                "do not sign a replacement yet: send the same bytes again, or pass --wait",
            ),
            Self::Id(_) => (
                "nothing has settled with this id, which may be mistyped",
                "do not sign a replacement: only the transaction's .lktx file can show that it is dead",
            ),
        };
        Failure::new(Exit::Unknown, anyhow!(error)).advise(advice)
    }
}

/// The only failure with [`Exit::Dead`]. The proof must have been verified.
pub fn dead(proof: &AbsenceProof) -> Failure {
    let (id, round) = (proof.transaction.id(), proof.round.header.round);
    let payload = super::preview(proof.transaction.payload());
    Failure::new(Exit::Dead, anyhow!("{id} is dead: round {round} proves that it can never settle"))
        .advise(format!("you may sign a replacement for {payload}"))
}
