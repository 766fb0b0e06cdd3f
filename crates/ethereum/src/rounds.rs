//! Reading rounds and forced slots (U2).

use std::convert::Infallible;

use alloy::sol_types::SolCall;
use futures::{FutureExt, TryFutureExt, future::BoxFuture};
use larkspur_api::Refusal;
use larkspur_archive::{Archive, Fault, Object};
use larkspur_client::{EthereumNode, Slot};
use larkspur_proof::{
    Digest, Inbox, Position, Round, RoundHeader, Transaction, TxId, codec::Codec,
};
use tokio::task::spawn_blocking;

use crate::{Error, Ethereum, contract::Settlement, node::Block};

const REMEMBERED_DIGESTS: usize = 1_024;

impl Ethereum {
    /// The answer at the finalized block `at`, or else at a later block, which is then given too.
    ///
    /// A node keeps the state of only its newest blocks, which late finality can outlast. And an empty
    /// answer may mean that the block is from before the deployment, or that a backend lacks it.
    /// The contract never changes a round or a slot, so a later state has all that `at` has.
    async fn call_from<C: SolCall + Clone>(
        &self,
        at: Block,
        call: C,
    ) -> Result<(C::Return, Option<Block>), Error> {
        let failure = match self.call(at, call.clone()).await.map_err(blame_node) {
            Err(failure @ Error::Node(_)) => failure,
            answer => return Ok((answer?, None)),
        };
        let later = Some(self.latest().await?).filter(|it| it.number > at.number).ok_or(failure)?;
        Ok((self.call(later, call).await.map_err(blame_node)?, Some(later)))
    }

    /// The block that closed a round, by the state of `state`, unless that is after `at`.
    async fn closed_by(&self, at: Block, state: Block, round: u64) -> Result<Option<u64>, Error> {
        let block: u64 =
            self.call(state, Settlement::closedInBlockCall { round }).await?.saturating_to();
        Ok((1..=at.number).contains(&block).then_some(block))
    }

    pub(crate) async fn newest_at(&self, at: Block) -> Result<Option<RoundHeader>, Error> {
        let (header, later) = self.call_from(at, Settlement::newestRoundCall).await?;
        if header.is_empty() {
            return Ok(None);
        }
        let newest = RoundHeader::from_bytes(header.0).map_err(false_answer)?;
        match later {
            Some(later) => self.search_newest(at, later, newest).await,
            None => Ok(Some(newest)),
        }
    }

    /// The newest round as of `at`, by bisection among those that `later` has, which end with `newest`.
    async fn search_newest(
        &self,
        at: Block,
        later: Block,
        mut newest: RoundHeader,
    ) -> Result<Option<RoundHeader>, Error> {
        if let Some((_, known)) = self.searched_newest.lock().clone().filter(|it| it.0 == at.hash) {
            return Ok(Some(known));
        }
        let (mut round, mut closed_in, mut highest) = (0_u64, 0, newest.round.0);
        while round < highest {
            let middle = round.midpoint(highest) + 1;
            match self.closed_by(at, later, middle).await? {
                Some(block) => (round, closed_in) = (middle, block),
                None => highest = middle - 1,
            }
        }
        if round == 0 {
            return Ok(None);
        } else if round != newest.round.0 {
            let digest = Digest(self.call(later, Settlement::roundDigestCall { round }).await?.0);
            newest = self.header_from_event(Round(round), closed_in, digest).await?;
        }
        *self.searched_newest.lock() = Some((at.hash, newest.clone()));
        Ok(Some(newest))
    }

    pub(crate) async fn digest_at(&self, at: Block, round: Round) -> Result<Option<Digest>, Error> {
        match self.call_from(at, Settlement::roundDigestCall { round: round.0 }).await? {
            (digest, _) if digest.is_zero() => Ok(None),
            (digest, None) => Ok(Some(Digest(digest.0))),
            (digest, Some(later)) => {
                Ok(self.closed_by(at, later, round.0).await?.map(|_| Digest(digest.0)))
            }
        }
    }

    /// The contract keeps slots by the id's hash alone, so `id` must be that of a real transaction.
    pub(crate) async fn slot_at(&self, at: Block, id: &TxId) -> Result<Option<Position>, Error> {
        let (slot, later) =
            self.call_from(at, Settlement::slotOfCall { hash: id.hash().0.into() }).await?;
        let (round, count) = (Round(slot.round), slot.offset as usize + 1);
        let is_final = match later {
            _ if slot.round == 0 => false,
            // Only its event shows which block forced it.
            Some(later) if self.closed_by(at, later, slot.round).await?.is_none() => {
                self.forced(round, self.blocks_of(at, round).await?, count).await?.len() == count
            }
            _ => true,
        };
        Ok(is_final.then_some(Position { round, offset: slot.offset }))
    }

    /// The same for any id. One that has a forced transaction's hash and another expiry has no slot.
    async fn exact_slot_at(&self, at: Block, id: &TxId) -> Result<Option<Position>, Error> {
        let Some(slot) = self.slot_at(at, id).await? else { return Ok(None) };
        let forced = match self.id_from_event(at, slot, id).await {
            Ok(forced) => forced,
            Err(error) => self.archived_id(at, slot).await.ok_or(error)?,
        };
        Ok((forced == *id).then_some(slot))
    }

    /// The id of the transaction in `slot`, which has the hash of `like`.
    async fn id_from_event(&self, at: Block, slot: Position, like: &TxId) -> Result<TxId, Error> {
        let (blocks, offset) = (self.blocks_of(at, slot.round).await?, slot.offset as usize);
        let forced = self.forced(slot.round, blocks, offset + 1).await?;
        let forced = Transaction::from_bytes(forced.get(offset).ok_or_else(lost_event)?.0.clone());
        forced.ok().map(|it| *it.id()).filter(|id| id.hash() == like.hash()).ok_or_else(|| {
            self.forget_search(slot.round);
            false_answer("a slot's event has another transaction")
        })
    }

    async fn archived_id(&self, at: Block, slot: Position) -> Option<TxId> {
        let digest = self.digest_at(at, slot.round).await.ok()??;
        Some(*self.archived_inbox(slot.round, digest).await?.entries.slot(slot.offset)?.id())
    }

    async fn inbox_at(&self, at: Block, round: Round) -> Result<Option<Inbox>, Error> {
        let Some(digest) = self.digest_at(at, round).await? else { return Ok(None) };
        self.inbox_with_digest(at, round, digest).await.map(Some)
    }

    pub(crate) async fn inbox_with_digest(
        &self,
        at: Block,
        round: Round,
        digest: Digest,
    ) -> Result<Inbox, Error> {
        match self.inbox_from_events(at, round, digest).await {
            Err(error) => self.archived_inbox(round, digest).await.ok_or(error),
            inbox => inbox,
        }
    }

    /// The contract keeps every round's digest, but a node may drop old events.
    async fn archived_inbox(&self, round: Round, digest: Digest) -> Option<Inbox> {
        let read = |archive: Archive| async move {
            let Inbox { round: stored, entries } = archive.unverified_round(round).await?.inbox;
            if stored.header.digest() != digest {
                let fault = Fault::Foreign("the contract has closed another round".into());
                return Err(larkspur_archive::Error { object: Object::Round(round), fault });
            }
            Ok(Inbox { round: stored.header.unsigned(), entries })
        };
        self.archives.read(read).await.ok()
    }

    async fn inbox_from_events(
        &self,
        at: Block,
        round: Round,
        digest: Digest,
    ) -> Result<Inbox, Error> {
        let (first, last) = self.blocks_of(at, round).await?;
        let header = self.header_from_event(round, last, digest).await?;
        let forced = self.forced(round, (first, last), header.forced as usize).await?;
        if forced.len() < header.forced as usize {
            return Err(lost_event());
        }
        self.forget_search(round);
        let mut bytes = header.unsigned().to_bytes();
        forced.iter().for_each(|transaction| bytes.extend_from_slice(transaction));
        // Decoding checks the transactions against the header.
        let inbox = spawn_blocking(|| Inbox::from_bytes(bytes)).await.map_err(false_answer)?;
        inbox.map_err(false_answer)
    }

    async fn header_from_event(
        &self,
        round: Round,
        block: u64,
        digest: Digest,
    ) -> Result<RoundHeader, Error> {
        let closed = self.events::<Settlement::Closed>(round.0, (block, block)).await?.pop();
        let header = RoundHeader::from_bytes(closed.ok_or_else(lost_event)?.header.0);
        let header =
            header.ok().filter(|header| header.digest() == digest && header.round == round);
        header.ok_or_else(|| false_answer("a round does not have its digest"))
    }

    /// The first and last blocks up to `at` that can have a round's events.
    async fn blocks_of(&self, at: Block, round: Round) -> Result<(u64, u64), Error> {
        let closed_in = |round| self.call_from(at, Settlement::closedInBlockCall { round });
        let ((first, _), (last, _)) =
            tokio::try_join!(closed_in(round.0.saturating_sub(1)), closed_in(round.0))?;
        let last = if last.is_zero() { u64::MAX } else { last.saturating_to() };
        Ok((first.saturating_to(), last.min(at.number)))
    }

    async fn final_digest(&self, round: Round) -> Result<Option<Digest>, Error> {
        if let Some(&digest) = self.digests.lock().get(&round) {
            return Ok(Some(digest));
        }
        let digest = self.digest_at(self.finalized().await?, round).await?;
        let mut remembered = self.digests.lock();
        if remembered.len() >= REMEMBERED_DIGESTS {
            remembered.pop_first();
        }
        remembered.extend(digest.map(|digest| (round, digest)));
        Ok(digest)
    }
}

impl EthereumNode for Ethereum {
    fn newest(&self) -> BoxFuture<'_, Result<Option<RoundHeader>, Refusal>> {
        async { Ok(self.newest_at(self.finalized().await?).await?) }.boxed()
    }

    fn digest(&self, round: Round) -> BoxFuture<'_, Result<Option<Digest>, Refusal>> {
        self.final_digest(round).err_into().boxed()
    }

    fn inbox(&self, round: Round) -> BoxFuture<'_, Result<Option<Inbox>, Refusal>> {
        async move { Ok(self.inbox_at(self.finalized().await?, round).await?) }.boxed()
    }

    fn slot(&self, id: TxId) -> BoxFuture<'_, Result<Slot, Refusal>> {
        Box::pin(async move {
            let at = self.finalized().await?;
            let (position, newest) =
                tokio::try_join!(self.exact_slot_at(at, &id), self.newest_at(at))?;
            Ok(Slot { position, newest })
        })
    }

    fn force(&self, transaction: Transaction) -> BoxFuture<'_, Result<Position, Refusal>> {
        async move { Ok(self.force_until_final(&transaction).await?) }.boxed()
    }

    fn close_rounds_for(&self, transaction: Transaction) -> BoxFuture<'_, Infallible> {
        async move { self.close_for_ever(&transaction).await }.boxed()
    }
}

pub(crate) fn false_answer(why: impl ToString) -> Error {
    Error::Node(why.to_string())
}

fn blame_node(error: Error) -> Error {
    if error == Error::NoContract { false_answer("its answer to a call is empty") } else { error }
}

pub(crate) fn lost_event() -> Error {
    Error::Node("it lacks an event of the contract: it may keep only recent logs".into())
}
