//! Reading rounds and forced slots (U2).

use alloy::{
    primitives::U256,
    providers::Provider,
    rpc::types::Filter,
    sol_types::{SolCall, SolEvent},
};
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
    /// `None` if the block is from before the deployment. An empty answer does not show that, as a
    /// provider may give one for a block that its backend lacks. The contract's own record does.
    async fn call_if_deployed<C: SolCall>(
        &self,
        at: Block,
        call: C,
    ) -> Result<Option<C::Return>, Error> {
        match self.call(at, call).await {
            Err(Error::NoContract) => {}
            answer => return answer.map(Some),
        }
        match self.call(self.latest().await?, Settlement::closedInBlockCall { round: 0 }).await {
            Ok(deployed_in) if U256::from(at.number) < deployed_in => Ok(None),
            Ok(_) | Err(Error::NoContract) => Err(false_answer("its answer to a call is empty")),
            Err(error) => Err(error),
        }
    }

    pub(crate) async fn newest_at(&self, at: Block) -> Result<Option<RoundHeader>, Error> {
        let header = self.call_if_deployed(at, Settlement::newestRoundCall).await?;
        let header = header.filter(|bytes| !bytes.is_empty());
        header.map(|bytes| RoundHeader::from_bytes(bytes.0).map_err(false_answer)).transpose()
    }

    pub(crate) async fn digest_at(&self, at: Block, round: Round) -> Result<Option<Digest>, Error> {
        let digest = self.call_if_deployed(at, Settlement::roundDigestCall { round: round.0 });
        Ok(digest.await?.filter(|it| !it.is_zero()).map(|it| Digest(it.0)))
    }

    /// The contract keeps slots by the id's hash alone, so `id` must be that of a real transaction.
    pub(crate) async fn slot_at(&self, at: Block, id: &TxId) -> Result<Option<Position>, Error> {
        let slot = self.call_if_deployed(at, Settlement::slotOfCall { hash: id.hash().0.into() });
        let slot = slot.await?.filter(|slot| slot.round > 0);
        Ok(slot.map(|slot| Position { round: Round(slot.round), offset: slot.offset }))
    }

    /// The same for any id. One that has a forced transaction's hash and another expiry has no slot.
    async fn exact_slot_at(&self, at: Block, id: &TxId) -> Result<Option<Position>, Error> {
        let Some(slot) = self.slot_at(at, id).await? else { return Ok(None) };
        let forced =
            self.events::<Settlement::Forced>(slot.round.0, self.blocks_of(at, slot.round).await?);
        let event = forced.await?.into_iter().find(|event| event.offset == slot.offset);
        let transaction = Transaction::from_bytes(event.ok_or_else(lost_event)?.transaction.0);
        Ok((transaction.map_err(false_answer)?.id() == id).then_some(slot))
    }

    pub(crate) async fn inbox_at(&self, at: Block, round: Round) -> Result<Option<Inbox>, Error> {
        let Some(digest) = self.digest_at(at, round).await? else { return Ok(None) };
        let inbox = match self.inbox_from_events(at, round, digest).await {
            Err(error) => self.archived_inbox(round, digest).await.ok_or(error),
            inbox => inbox,
        };
        inbox.map(Some)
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
        let closed = self.events::<Settlement::Closed>(round.0, (last, last)).await?.pop();
        let header = RoundHeader::from_bytes(closed.ok_or_else(lost_event)?.header.0);
        let header =
            header.ok().filter(|header| header.digest() == digest && header.round == round);
        let header = header.ok_or_else(|| false_answer("a round does not have its digest"))?;
        let forced = match header.forced {
            0 => Vec::new(),
            _ => self.events::<Settlement::Forced>(round.0, (first, last)).await?,
        };
        let mut bytes = header.unsigned().to_bytes();
        forced.iter().for_each(|event| bytes.extend_from_slice(&event.transaction));
        // Decoding checks the transactions against the header, so a missing event is noticed.
        let inbox = spawn_blocking(|| Inbox::from_bytes(bytes)).await.map_err(false_answer)?;
        inbox.map_err(false_answer)
    }

    /// The first and last blocks that can have a round's events, so far.
    async fn blocks_of(&self, at: Block, round: Round) -> Result<(u64, u64), Error> {
        let closed_in = |round| self.call(at, Settlement::closedInBlockCall { round });
        let (first, last) =
            tokio::try_join!(closed_in(round.0.saturating_sub(1)), closed_in(round.0))?;
        Ok((first.saturating_to(), if last.is_zero() { at.number } else { last.saturating_to() }))
    }

    /// The events with this round or height in a range of blocks, both ends included. Providers limit
    /// both the blocks and the results of a call, so pages halve after each refusal.
    pub(crate) async fn events<E: SolEvent>(
        &self,
        number: u64,
        (mut from, last): (u64, u64),
    ) -> Result<Vec<E>, Error> {
        let filter = Filter::new().address(self.address()).event_signature(E::SIGNATURE_HASH);
        let filter = filter.topic1(U256::from(number));
        let (mut events, mut further) = (Vec::new(), last.saturating_sub(from));
        loop {
            let to = last.min(from.saturating_add(further));
            match self.provider.get_logs(&filter.clone().from_block(from).to_block(to)).await {
                Err(_) if further > 0 => further /= 2,
                page => {
                    for log in page? {
                        events.push(E::decode_log_data(log.data()).map_err(false_answer)?);
                    }
                    if to == last {
                        return Ok(events);
                    }
                    from = to + 1;
                }
            }
        }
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
}

pub(crate) fn false_answer(why: impl ToString) -> Error {
    Error::Node(why.to_string())
}

pub(crate) fn lost_event() -> Error {
    Error::Node("it lacks an event of the contract: it may keep only recent logs".into())
}
