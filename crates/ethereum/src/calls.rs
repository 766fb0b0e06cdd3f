//! The calls that a user makes and waits for: deploying, forcing and closing.

use std::time::{Duration, SystemTime};

use alloy::{eips::BlockNumberOrTag, providers::Provider, sol_types::SolCall};
use larkspur_proof::{Position, Round, Transaction};
use tokio::time::{Instant, sleep};

use crate::{
    Error, Ethereum,
    contract::{self, DEPLOYER, Settlement},
    sender::Sender,
};

/// A wait for finality outlasts an outage of the node that is no longer than this.
const MAX_OUTAGE: Duration = Duration::from_secs(60);

impl Ethereum {
    /// Deploys the committee file's contract, and returns once the latest block has it. Says whether
    /// it was missing. Anyone may do this, any number of times.
    pub async fn deploy(&self) -> Result<bool, Error> {
        let (mut sender, mut was_missing) = (Sender::new(self)?, false);
        loop {
            match self.check().await {
                Err(Error::NoContract) => was_missing = true,
                checked => return checked.map(|()| was_missing),
            }
            if self.committee.epoch() != 1 {
                return Err(Error::Setup(
                    "only the first epoch's committee file can deploy".into(),
                ));
            }
            if self.provider.get_code_at(DEPLOYER).await?.is_empty() {
                let why =
                    format!("this chain lacks the deterministic deployment proxy, {DEPLOYER}");
                return Err(Error::Setup(why));
            }
            let head = self.block(BlockNumberOrTag::Latest).await?;
            let data = contract::deployment(&self.committee, self.contract.round_seconds);
            // The proxy reverts if the contract has just been deployed.
            if let Err(error) = sender.offer(head, DEPLOYER, data).await {
                return self.check().await.map(|()| true).map_err(|_| error);
            }
            sleep(self.pause()).await;
        }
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
        if self.slot_at(head, id).await?.is_some() {
            return self.slot_at(self.finalized().await?, id).await;
        }
        let call = Settlement::forceCall { data: transaction.bytes().clone().into() };
        let longest = Duration::from_millis(self.committee.parameters().max_lifetime_ms.into());
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let fits_now = Duration::from_millis(id.expiry_ms()) <= now + longest;
        match sender.offer(head, self.address(), call.abi_encode()).await {
            // The latest block is older than the transaction. The next one will not be.
            Err(Error::Reverted("LifetimeTooLong")) if fits_now => Ok(None),
            sent => sent.map(|_| None),
        }
    }

    /// Returns once a finalized block has closed `round`, which must have opened. If no watcher has
    /// closed it a quarter of a round after it fell due, this pays for that.
    pub async fn close(&self, round: Round) -> Result<(), Error> {
        let (mut sender, mut wait) = (Sender::new(self)?, Wait::default());
        loop {
            let attempt = self.try_closing(&mut sender, round).await;
            if let Some(()) = wait.after(attempt, self.pause()).await? {
                return Ok(());
            }
        }
    }

    async fn try_closing(
        &self,
        sender: &mut Sender<'_>,
        round: Round,
    ) -> Result<Option<()>, Error> {
        let head = self.latest().await?;
        let open = self.call(head, Settlement::openRoundCall).await?;
        let overdue_seconds = head.unix_seconds.saturating_sub(open.dueSeconds.saturating_to());
        if open.round == round.0 && overdue_seconds > self.round_length().as_secs() / 4 {
            match sender.offer(head, self.address(), Settlement::closeCall.abi_encode()).await {
                // The estimate of gas may have seen a later state, in which another has closed the round.
                Ok(_) | Err(Error::Reverted("NotDue")) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(self.digest_at(self.finalized().await?, round).await?.map(drop))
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
            Err(Error::Node(_)) if self.0.is_some_and(|at| at.elapsed() < MAX_OUTAGE) => {}
            outcome => return outcome,
        }
        sleep(pause).await;
        Ok(None)
    }
}
