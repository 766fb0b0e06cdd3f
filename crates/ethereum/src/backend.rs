//! Ethereum behind the traits that members and followers use.

use std::{
    convert::Infallible,
    future,
    path::Path,
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use futures::{
    FutureExt, StreamExt, TryFutureExt,
    future::BoxFuture,
    stream::{self, BoxStream},
};
use larkspur_api::{ChannelError, Refusal};
use larkspur_base::{Backend, Base, BaseLedger, Batches, Gauge, Monitor, Node, Role, WholeBatches};
use larkspur_client::EthereumNode;
use larkspur_proof::{Committee, FinalRound, Inbox, Round, RoundHeader};
use larkspur_store::Error as StoreError;
use tokio::{sync::watch, time::sleep};

use crate::{
    Error, Ethereum,
    follower::Follower,
    monitor,
    poster::{self, Figures},
};

/// A node whose latest block is older is behind. This is five of Ethereum's slots.
const MAX_BLOCK_AGE: Duration = Duration::from_secs(60);
/// The limit is one round if that is less, as on a local chain, but no less than this.
const LOCAL_BLOCK_AGE: Duration = Duration::from_secs(10);

/// A node keeps no file of its own: unlike the stand-in, Ethereum cannot lose what it has made final.
impl Backend for Ethereum {
    fn create(&self, _: &Path, _: &Committee) {}

    fn distrust(&self, _: &Path, _: &Committee) -> Result<(), StoreError> {
        Ok(())
    }

    fn connect(&self, node: Node<'_>) -> Result<Base, ChannelError> {
        let (kept, figures) = Default::default();
        let follower = Follower::at(node.url)?;
        let batches = Arc::new(follower.clone());
        Ok(Base {
            ledger: Arc::new(Ledger { node: self.clone(), follower, kept, figures }),
            batches,
        })
    }
}

struct Ledger {
    node: Ethereum,
    follower: Follower,
    kept: watch::Sender<Option<FinalRound>>,
    figures: Arc<Figures>,
}

impl BaseLedger for Ledger {
    fn rounds(&self, from: Round) -> BoxStream<'static, Inbox> {
        let next = |(node, follower, round): (Ethereum, Follower, Round)| async move {
            let mut trouble = monitor::Trouble::default();
            loop {
                let inbox = final_inbox(&node, &follower, round).await;
                if let Some(Some(inbox)) = trouble.note("read a round", inbox) {
                    return Some((inbox, (node, follower, round.next())));
                }
                sleep(node.pause()).await;
            }
        };
        stream::unfold((self.node.clone(), self.follower.clone(), from.max(Round(1))), next).boxed()
    }

    fn newest_round(&self) -> BoxFuture<'_, Result<Option<FinalRound>, Refusal>> {
        self.node.newest().map_ok(|newest| newest.map(RoundHeader::unsigned)).boxed()
    }

    /// A node that is syncing, or has lost its consensus client, answers from its last block.
    fn is_current(&self) -> BoxFuture<'_, Result<bool, Refusal>> {
        Box::pin(async move {
            let made = Duration::from_secs(self.node.latest().await?.unix_seconds);
            let age = UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(made);
            Ok(age <= self.node.round_length().clamp(LOCAL_BLOCK_AGE, MAX_BLOCK_AGE))
        })
    }

    fn keep(&self, round: FinalRound) -> Result<(), StoreError> {
        if self.kept_round().is_none_or(|kept| kept.header.round < round.header.round) {
            self.kept.send_replace(Some(round));
        }
        Ok(())
    }

    fn kept_round(&self) -> Option<FinalRound> {
        self.kept.borrow().clone()
    }

    fn kept_round_other_than(
        &self,
        known: Option<FinalRound>,
    ) -> BoxFuture<'_, Option<FinalRound>> {
        Box::pin(async move {
            // It fails only without a sender, and `self` has that.
            _ = self.kept.subscribe().wait_for(|kept| *kept != known).await;
            self.kept_round()
        })
    }

    fn run_monitor(&self, monitor: Monitor) -> BoxFuture<'static, Infallible> {
        monitor::run(self.node.clone(), self.follower.with_unsettled(), monitor, self.kept.clone())
            .boxed()
    }

    /// Whoever has no account posts nothing. Members have none.
    fn run_poster(&self, log: WholeBatches, _: Role) -> BoxFuture<'static, Infallible> {
        poster::run(self.node.clone(), log.log().clone(), self.figures.clone())
            .then(|_| future::pending())
            .boxed()
    }

    fn certified_batches(&self) -> Option<Arc<dyn Batches>> {
        Some(Arc::new(self.follower.with_unsettled()))
    }

    fn gauges(&self) -> Vec<Gauge> {
        self.node.account.as_ref().map(|_| self.figures.gauges()).unwrap_or_default()
    }
}

/// From the node's events, the archives or the follower. The node always vouches for it (U2).
async fn final_inbox(
    node: &Ethereum,
    follower: &Follower,
    round: Round,
) -> Result<Option<Inbox>, Error> {
    let at = node.finalized().await?;
    let Some(digest) = node.digest_at(at, round).await? else { return Ok(None) };
    match node.inbox_with_digest(at, round, digest).await {
        Err(error) => follower.inbox(round, digest).await.ok_or(error),
        inbox => inbox,
    }
    .map(Some)
}
