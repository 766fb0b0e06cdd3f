//! The calls that a user makes and waits for: deploying, forcing and closing.

use std::{
    convert::Infallible,
    time::{Duration, SystemTime},
};

use alloy::{eips::BlockNumberOrTag, providers::Provider, sol_types::SolCall};
use larkspur_proof::{Position, Round, Transaction, TxId};
use tokio::time::{Instant, sleep};

use crate::{
    Error, Ethereum,
    contract::{self, DEPLOYER, Settlement},
    node::Block,
    poster::max_delay_seconds,
    sender::Sender,
};

/// A wait for finality outlasts an outage of the node that is no longer than this.
const MAX_OUTAGE: Duration = Duration::from_secs(60);

impl Ethereum {
    /// Deploys the committee file's contract, and returns once a finalized block has it. Says whether
    /// it was missing. Anyone may do this, any number of times.
    pub async fn deploy(&self) -> Result<bool, Error> {
        self.deploy_until(BlockNumberOrTag::Finalized).await
    }

    /// The same for a local chain that is never reorganised. It returns once any block has the contract.
    pub async fn deploy_locally(&self) -> Result<bool, Error> {
        self.deploy_until(BlockNumberOrTag::Latest).await
    }

    async fn deploy_until(&self, tag: BlockNumberOrTag) -> Result<bool, Error> {
        let (mut sender, mut wait, mut was_missing) = (Sender::new(self)?, Wait::default(), false);
        loop {
            let attempt = async {
                // In this order, or the head could be of a fork that finality has since excluded.
                let last_final = self.block(tag).await?.number;
                let head = self.block(BlockNumberOrTag::Latest).await?;
                match self.call(head, Settlement::closedInBlockCall { round: 0 }).await {
                    Err(Error::NoContract) => {
                        was_missing = true;
                        self.offer_deployment(&mut sender, head).await.map(|()| None)
                    }
                    deployed_in => {
                        let deployed_in: u64 = deployed_in?.saturating_to();
                        self.check().await?;
                        Ok((deployed_in..=head.number).contains(&last_final).then_some(was_missing))
                    }
                }
            };
            if let Some(was_missing) = wait.after(attempt.await, self.pause()).await? {
                return Ok(was_missing);
            }
        }
    }

    async fn offer_deployment(&self, sender: &mut Sender<'_>, head: Block) -> Result<(), Error> {
        if self.committee.epoch() != 1 {
            return Err(Error::Setup("only the first epoch's committee file can deploy".into()));
        }
        if self.provider.get_code_at(DEPLOYER).await?.is_empty() {
            let why = format!("this chain lacks the deterministic deployment proxy, {DEPLOYER}");
            return Err(Error::Setup(why));
        }
        let data = contract::deployment(&self.committee, self.contract.round_seconds);
        let Err(error) = sender.offer(head, DEPLOYER, data).await else { return Ok(()) };
        // The proxy reverts if the contract has just been deployed.
        let has_contract = !self.provider.get_code_at(self.address()).await?.is_empty();
        if has_contract { Ok(()) } else { Err(error) }
    }

    pub(crate) async fn force_until_final(
        &self,
        transaction: &Transaction,
    ) -> Result<Position, Error> {
        let (mut sender, mut wait) = (Sender::new(self)?, Wait::default());
        loop {
            let attempt = self.try_forcing(&mut sender, transaction).await;
            if let Some(slot) = wait.after(attempt, self.pause()).await? {
                return Ok(slot);
            }
        }
    }

    async fn try_forcing(
        &self,
        sender: &mut Sender<'_>,
        transaction: &Transaction,
    ) -> Result<Option<Position>, Error> {
        let (head, id) = (self.latest().await?, transaction.id());
        if self.round_forced_in(head, id).await?.is_some() {
            sender.release();
            return self.slot_at(self.finalized().await?, id).await;
        }
        let call = Settlement::forceCall { data: transaction.bytes().clone().into() };
        let expiry = Duration::from_millis(id.expiry_ms());
        match sender.offer(head, self.address(), call.abi_encode()).await {
            // The latest block may be older than the transaction. The next one will not be.
            Err(error @ Error::Reverted("LifetimeTooLong")) => {
                let limits = self.call(head, Settlement::committeeCall).await?.current.limits;
                let longest = Duration::from_millis(limits.maxLifetimeMs.into());
                let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
                if expiry <= now + longest { Ok(None) } else { Err(error) }
            }
            // Until a block after its expiry is final, a reorganisation can still give it a slot.
            Err(error @ Error::Reverted("Expired")) => {
                sender.release();
                let at = self.finalized().await?;
                match self.slot_at(at, id).await? {
                    None if Duration::from_secs(at.unix_seconds) > expiry => Err(error),
                    slot => Ok(slot),
                }
            }
            sent => sent.map(|_| None),
        }
    }

    /// As of a block that need not be final.
    async fn round_forced_in(&self, head: Block, id: &TxId) -> Result<Option<Round>, Error> {
        let slot = self.call(head, Settlement::slotOfCall { hash: id.hash().0.into() }).await?;
        Ok((slot.round > 0).then_some(Round(slot.round)))
    }

    /// Runs beside the forcing of a transaction, and closes its round as [`Self::close`] does. A close
    /// that was sent only once the slot is final would have to wait for finality a second time.
    pub async fn close_while_forcing(&self, id: &TxId) -> Result<Infallible, Error> {
        let mut sender = Sender::new(self)?;
        loop {
            let attempt = async {
                let head = self.latest().await?;
                let Some(round) = self.round_forced_in(head, id).await? else {
                    sender.release();
                    return Ok(());
                };
                self.offer_close(&mut sender, head, round).await
            };
            // The forcing reports the same failures.
            _ = attempt.await;
            sleep(self.pause()).await;
        }
    }

    /// Returns once a finalized block has closed `round`, which must have opened. If no watcher has
    /// closed it by the end of a watcher's longest delay, this pays for that.
    pub async fn close(&self, round: Round) -> Result<(), Error> {
        let (mut sender, mut wait) = (Sender::new(self)?, Wait::default());
        loop {
            let attempt = async {
                self.offer_close(&mut sender, self.latest().await?, round).await?;
                self.digest_at(self.finalized().await?, round).await
            };
            if wait.after(attempt.await, self.pause()).await?.is_some() {
                return Ok(());
            }
        }
    }

    /// Closes, as [`Self::close`] does, the round that has this transaction's slot or would prove it dead.
    pub(crate) async fn close_for_ever(&self, transaction: &Transaction) -> Infallible {
        let (Some(account), Ok(mut sender)) = (&self.account, Sender::new(self)) else {
            return std::future::pending().await;
        };
        loop {
            let turn = account.closer.lock().await;
            // The wait reports what is wrong with the node, and the forcing with the account.
            while let Ok(head) = self.latest().await
                && let Ok(Some(round)) = self.overdue_for(head, transaction).await
            {
                _ = self.offer_close(&mut sender, head, round).await;
                sleep(self.pause()).await;
            }
            sender.release();
            drop(turn);
            sleep(self.pause()).await;
        }
    }

    /// The open round, if the watchers have left it, and this transaction's fate waits for its close.
    async fn overdue_for(&self, head: Block, it: &Transaction) -> Result<Option<Round>, Error> {
        let open = self.call(head, Settlement::openRoundCall).await?;
        let due = Duration::from_secs(open.dueSeconds.saturating_to());
        if head.unix_seconds.saturating_sub(due.as_secs()) <= max_delay_seconds(self) {
            return Ok(None);
        }
        let is_needed = match self.round_forced_in(head, it.id()).await? {
            Some(round) => round.0 == open.round,
            None => {
                let (opened, expiry) = (
                    due.saturating_sub(self.round_length()),
                    Duration::from_millis(it.id().expiry_ms()),
                );
                let is_decided = open.round > 1 && expiry <= opened;
                it.is_ledger_only()
                    && !is_decided
                    && expiry <= Duration::from_secs(head.unix_seconds)
            }
        };
        Ok(is_needed.then_some(Round(open.round)))
    }

    async fn offer_close(
        &self,
        sender: &mut Sender<'_>,
        head: Block,
        round: Round,
    ) -> Result<(), Error> {
        let open = self.call(head, Settlement::openRoundCall).await?;
        let overdue_seconds = head.unix_seconds.saturating_sub(open.dueSeconds.saturating_to());
        if open.round != round.0 || overdue_seconds <= max_delay_seconds(self) {
            sender.release();
            return Ok(());
        }
        match sender.offer(head, self.address(), Settlement::closeCall.abi_encode()).await {
            // The estimate of gas may have seen a later state, in which another has closed the round.
            Ok(_) | Err(Error::Reverted("NotDue")) => Ok(()),
            Err(error) => Err(error),
        }
    }
}

/// When the node last answered. One that never has is reported at once.
#[derive(Default)]
struct Wait(Option<Instant>);

impl Wait {
    /// Passes on an attempt's outcome. `None`, after a pause, asks for another.
    async fn after<T>(
        &mut self,
        attempt: Result<Option<T>, Error>,
        pause: Duration,
    ) -> Result<Option<T>, Error> {
        match attempt {
            Ok(None) => self.0 = Some(Instant::now()),
            Err(Error::Node(_) | Error::NoContract | Error::Rejected { .. })
                if self.0.is_some_and(|at| at.elapsed() < MAX_OUTAGE) => {}
            outcome => return outcome,
        }
        sleep(pause).await;
        Ok(None)
    }
}
