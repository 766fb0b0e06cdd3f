//! Checking rounds, on either ledger. The stand-in signs them. On Ethereum nothing does, so the
//! caller's own node says which are final, and a follower only supplies the proofs that hang on them.

use std::{fmt::Debug, time::Duration};

use bytes::Bytes;
use futures::future::BoxFuture;
use larkspur_api::{Code, Refusal};
use larkspur_proof::{
    AbsenceProof, Digest, Error::NeedsChain, FinalRound, ForcedProof, ForcedReceipt, Inbox,
    Position, Round, RoundHeader, Transaction, TxId, codec::Codec,
};
use tokio::time::{Instant, sleep, timeout};

use crate::{Client, Error, Fate, Inclusion, Key, ledger::POLL_EVERY};

/// How long the node is given to finalize a round that somebody else's has.
const MAX_NODE_LAG: Duration = Duration::from_secs(5);
/// How long a member's status waits for the node.
const STATUS_WAIT: Duration = Duration::from_secs(1);

/// An Ethereum node that the caller trusts. All its answers are as of its finalized block.
/// `larkspur_ethereum::Ethereum` implements it.
pub trait EthereumNode: Debug + Send + Sync {
    /// The newest round, if any has closed.
    fn newest(&self) -> BoxFuture<'_, Result<Option<RoundHeader>, Refusal>>;

    /// A round's digest. `None` blames nobody: this node may be behind.
    fn digest(&self, round: Round) -> BoxFuture<'_, Result<Option<Digest>, Refusal>>;

    /// A round with what it forced.
    fn inbox(&self, round: Round) -> BoxFuture<'_, Result<Option<Inbox>, Refusal>>;

    /// Whether a transaction has been forced.
    fn slot(&self, id: TxId) -> BoxFuture<'_, Result<Slot, Refusal>>;

    /// Forces a transaction, unless it has a slot, and waits until a finalized block has that.
    fn force(&self, transaction: Transaction) -> BoxFuture<'_, Result<Position, Refusal>>;

    /// Runs beside a wait for this transaction's fate. If it has an account, it pays to close any round that
    /// the fate depends on, once no watcher has.
    fn close_rounds_for(&self, _: Transaction) -> BoxFuture<'_, std::convert::Infallible> {
        Box::pin(std::future::pending())
    }
}

/// What one finalized block says of a transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Slot {
    /// Its forced slot.
    pub position: Option<Position>,
    /// The newest round.
    pub newest: Option<RoundHeader>,
}

/// A forced transaction, as of one finalized block.
pub(crate) struct OnContract {
    pub forced: Inclusion,
    newest: Option<RoundHeader>,
}

impl Client {
    /// Checks that a proof is signed or final, and returns its position. A retired key of the ledger counts
    /// for what it has dated early enough.
    pub(crate) async fn verify_as_dated(&self, inclusion: &Inclusion) -> Result<Position, Error> {
        match (inclusion, inclusion.round()) {
            (Inclusion::Accepted(receipt), _) if self.is_on_ethereum() => {
                match self.node()?.slot(receipt.id).await?.position {
                    Some(slot) if *receipt == unsigned_receipt(receipt.id, slot) => Ok(slot),
                    Some(_) => Err(larkspur_proof::Error::Mismatch("the forced slot").into()),
                    None => Err(not_final("this slot")),
                }
            }
            (_, Some(round)) if self.is_on_ethereum() => {
                let digest = self.final_digest(round.header.round).await?;
                Ok(inclusion.verify_on_chain(&self.committees(), &digest)?)
            }
            _ => self.network.with_ledger_keys(|known| inclusion.verify_with(known)).await,
        }
    }

    /// Checks a round as history: a retired key of the ledger counts for what it has dated early enough.
    /// On Ethereum it asks [the node](crate::Options::ethereum).
    pub async fn verify_round(&self, round: &FinalRound) -> Result<(), Error> {
        if !self.is_on_ethereum() {
            return self.network.with_ledger_keys(|known| round.verify(known.newest())).await;
        }
        Ok(round
            .verify_on_chain(self.committee(), &self.final_digest(round.header.round).await?)?)
    }

    pub(crate) fn is_on_ethereum(&self) -> bool {
        self.committee().file().ledger.contract().is_some()
    }

    pub(crate) fn node(&self) -> Result<&dyn EthereumNode, Error> {
        Ok(self.network.options.ethereum.as_deref().ok_or(NeedsChain)?)
    }

    async fn final_digest(&self, round: Round) -> Result<Digest, Error> {
        let (node, deadline) = (self.node()?, Instant::now() + MAX_NODE_LAG);
        loop {
            match node.digest(round).await? {
                Some(digest) => return Ok(digest),
                None if Instant::now() >= deadline => {
                    return Err(not_final(&format!("round {round}")));
                }
                None => sleep(POLL_EVERY).await,
            }
        }
    }

    /// A server's newest round, from a field that is empty before the first.
    pub(crate) async fn verified_round(&self, bytes: Bytes) -> Result<Option<FinalRound>, Error> {
        if bytes.is_empty() {
            return Ok(None);
        }
        let round = FinalRound::from_bytes(bytes)?;
        self.verify_round(&round).await?;
        self.require_present_key(&round.signature)?;
        Ok(Some(round))
    }

    /// The same for a member's status, which is of use without it. So a round that the node cannot
    /// check at once is left out.
    pub(crate) async fn round_in_status(&self, bytes: Bytes) -> Result<Option<FinalRound>, Error> {
        match timeout(STATUS_WAIT, self.verified_round(bytes)).await {
            Err(_) | Ok(Err(Error::Refused(_) | Error::FalseProof(NeedsChain))) => Ok(None),
            Ok(round) => round,
        }
    }

    /// What the contract alone shows of a transaction. It needs no member and no follower.
    pub(crate) async fn forced_inclusion(&self, id: TxId) -> Result<Option<OnContract>, Error> {
        let Slot { position: Some(slot), newest } = self.node()?.slot(id).await? else {
            return Ok(None);
        };
        // Behind one URL there may be several nodes, so all is judged as of the block that had the slot.
        if newest.as_ref().is_none_or(|newest| newest.round < slot.round) {
            return Ok(Some(OnContract {
                forced: Inclusion::Accepted(unsigned_receipt(id, slot)),
                newest,
            }));
        }
        let inbox = self.node()?.inbox(slot.round).await?;
        let Inbox { round, entries } = inbox.ok_or_else(|| not_final("this slot"))?;
        let (digest, path) = (round.header.digest(), entries.tree().path(slot.offset as usize));
        let proof = ForcedProof { round, id, entry: slot.offset, path };
        proof.verify_on_chain(self.committee(), &digest)?;
        Ok(Some(OnContract { forced: Inclusion::SettledAhead(proof), newest }))
    }

    /// Whether the settled head has passed a forced slot that may be void. Only the log can then say
    /// where its transaction stands.
    pub(crate) async fn is_superseded(
        &self,
        OnContract { forced, newest }: &OnContract,
    ) -> Result<bool, Error> {
        let (node, slot) = (self.node()?, forced.position());
        if newest.as_ref().is_none_or(|newest| newest.settled_head <= slot) {
            return Ok(false);
        }
        let inbox = node.inbox(slot.round).await?.ok_or_else(|| not_final("this slot"))?;
        Ok(!inbox.entries.slot(slot.offset).is_some_and(Transaction::is_ledger_only))
    }

    /// A node may have dropped the round's events. The follower's proof needs only the round's digest.
    async fn ledger_only_inclusion(&self, id: TxId) -> Result<Option<Inclusion>, Error> {
        match self.forced_inclusion(id).await {
            Ok(found) => Ok(found.map(|it| it.forced)),
            Err(error) => {
                let served = self.ledger_inclusion(Key::Id(id)).await.ok().flatten();
                served.map(Some).ok_or(error)
            }
        }
    }

    /// Fate on Ethereum (U6). The contract knows what was forced, but only a follower knows the log.
    pub(crate) async fn fate_on_ethereum(&self, transaction: &Transaction) -> Result<Fate, Error> {
        let (id, node, options) = (*transaction.id(), self.node()?, &self.network.options);
        // The round comes first, so that the look-up sees at least what that settled.
        let (round, inclusion) = if transaction.is_ledger_only() {
            (node.newest().await?.map(RoundHeader::unsigned), self.ledger_only_inclusion(id).await?)
        } else if options.is_own_follower && options.ledger_url.is_some() {
            let status = self.ledger_status().await;
            match self.ledger_inclusion(Key::Id(id)).await? {
                None => (status?.final_round, None),
                // The contract gives a forced proof even while the follower is down.
                found => (None, found),
            }
        } else {
            (None, self.ledger_inclusion(Key::Id(id)).await?)
        };
        if let Some(inclusion) = inclusion {
            return Ok(if inclusion.is_final() {
                Fate::Settled(inclusion.into())
            } else {
                Fate::Unknown
            });
        }
        let Some(round) = round.filter(|round| round.header.decides(transaction)) else {
            return Ok(Fate::Unknown);
        };
        // Behind one URL there may be several nodes, so the block that has no slot must have the round.
        let Slot { position, newest } = node.slot(id).await?;
        if position.is_some() || newest.is_none_or(|newest| newest.round < round.header.round) {
            return Ok(Fate::Unknown);
        }
        let (signature, transaction) = (FinalRound::NO_SIGNATURE, transaction.clone());
        Ok(Fate::Dead(AbsenceProof { round, signature, transaction }.into()))
    }
}

pub(crate) fn unsigned_receipt(id: TxId, position: Position) -> ForcedReceipt {
    ForcedReceipt { id, position, signature: FinalRound::NO_SIGNATURE }
}

fn not_final(what: &str) -> Error {
    let why =
        format!("{what} is not final at the Ethereum node, which is behind unless that is false");
    Refusal::new(Code::CatchingUp, why).into()
}
