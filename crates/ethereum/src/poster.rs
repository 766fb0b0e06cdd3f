//! A watcher's posts (U4): one certified header a round, which also closes that round.

use std::{
    convert::Infallible,
    hash::{BuildHasher, RandomState},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use alloy::{consensus::Transaction, primitives::U256, providers::Provider, sol_types::SolCall};
use larkspur_base::Gauge;
use larkspur_proof::{Digest, Header, Height, Round, merkle::History};
use larkspur_store::Reader;
use parking_lot::Mutex;
use tokio::{
    task::spawn_blocking,
    time::{Instant, sleep},
};

use crate::{
    Error, Ethereum,
    contract::{self, Settlement, Tip},
    monitor::Trouble,
    node::Block,
    rounds::false_answer,
    sender::{Sender, WEI_PER_GWEI},
    unsettled::{Unsettled, missing},
};

/// On a local chain a round may be shorter than the time between two blocks.
const LONGEST_LOCAL_BLOCK: Duration = Duration::from_secs(10);

/// What the poster last saw.
#[derive(Default)]
pub struct Figures {
    balance_gwei: AtomicU64,
    settled_log_seconds: AtomicU64,
    is_failing: AtomicU64,
}

impl Figures {
    pub fn gauges(&self) -> Vec<Gauge> {
        let gauge =
            |name, help, value: &AtomicU64| Gauge { name, help, value: value.load(Relaxed) };
        vec![
            gauge("poster_balance_gwei", "What the poster's account has left", &self.balance_gwei),
            gauge(
                "poster_failing",
                "1 while the poster cannot read or send, or a post has waited for a round",
                &self.is_failing,
            ),
            gauge(
                "poster_settled_timestamp_seconds",
                "Log time of the last batch that is settled in a finalized block",
                &self.settled_log_seconds,
            ),
        ]
    }
}

/// It fails only if there is no account.
pub async fn run(node: Ethereum, log: Reader, figures: Arc<Figures>) -> Result<Infallible, Error> {
    let unsettled = Arc::new(Mutex::new(Unsettled::new(log)));
    let (sender, delays) = (Sender::new(&node)?, RandomState::new());
    let mut poster = Poster { node: &node, sender, unsettled, delays, needed: None };
    let (mut posting, mut measuring) = (Trouble::default(), Trouble::default());
    loop {
        let outcome = match node.latest().await {
            Ok(head) if poster.sender.advance_to(head) => Some(poster.step(head).await),
            Ok(_) => None,
            Err(error) => Some(Err(error)),
        };
        if let Some(outcome) = outcome {
            let posted = posting.note("post to Ethereum", outcome);
            figures.is_failing.store(posted.is_none().into(), Relaxed);
        }
        measuring.note("read the poster's figures", measure(&node, &figures).await);
        sleep(node.pause()).await;
    }
}

async fn measure(node: &Ethereum, figures: &Figures) -> Result<(), Error> {
    if let Some(account) = &node.account {
        let wei = node.provider.get_balance(account.signer.address()).await?;
        figures.balance_gwei.store((wei / U256::from(WEI_PER_GWEI)).saturating_to(), Relaxed);
    }
    let newest = node.newest_at(node.finalized().await?).await?;
    let settled_ms = newest.map_or(0, |round| round.settled_log_time_ms);
    figures.settled_log_seconds.store(settled_ms / 1_000, Relaxed);
    Ok(())
}

struct Poster<'a> {
    node: &'a Ethereum,
    sender: Sender<'a>,
    unsettled: Arc<Mutex<Unsettled>>,
    /// Gives each round a delay of this poster's own, so that two posters seldom both pay.
    delays: RandomState,
    /// What is due, and since when.
    needed: Option<(Need, Instant)>,
}

#[derive(Clone, Copy, PartialEq)]
enum Need {
    PostAbove(Height),
    Close(Round),
}

/// The longest that a poster waits at random.
pub fn max_delay_seconds(node: &Ethereum) -> u64 {
    node.round_length().as_secs() / 20
}

impl Poster<'_> {
    async fn step(&mut self, head: Block) -> Result<(), Error> {
        let node = self.node;
        let (open, settled, posted) = tokio::try_join!(
            node.call(head, Settlement::openRoundCall),
            node.call(head, Settlement::settledCall),
            node.call(head, Settlement::postedCall),
        )?;
        let delay_seconds = self.delays.hash_one(open.round) % (max_delay_seconds(node) + 1);
        let is_due =
            head.unix_seconds.saturating_sub(delay_seconds) >= open.dueSeconds.saturating_to();
        // Others may close every round before it is seen to be due. A post may then wait for a whole
        // round, so the next one must come in less than that.
        let last_close = Settlement::closedInBlockCall { round: open.round.saturating_sub(1) };
        let do_others_close = node.call(head, last_close).await? != settled.postedInBlock;
        let interval_ms = node.round_length().as_secs() * 900 - delay_seconds * 1_000;
        let stale_ms = posted.logTimeMs.saturating_add(interval_ms);
        let is_wanted = move |header: &Header| {
            // Log time stands still while the committee is silent.
            let now_ms = header.log_time_ms.max(head.unix_seconds.saturating_mul(1_000));
            header.height.0 > posted.height
                && (is_due || header.closes_epoch() || (do_others_close && now_ms >= stale_ms))
        };
        let post = self.post_after(settled, is_wanted).await;
        let (need, call) = match post.clone() {
            Ok(Some(call)) => (Need::PostAbove(Height(posted.height)), call),
            // Forced transactions need the close, even if this log cannot be posted.
            _ if is_due => (Need::Close(Round(open.round)), Settlement::closeCall.abi_encode()),
            _ => {
                self.needed = None;
                return post.and(self.check_progress(head));
            }
        };
        self.needed = self.needed.filter(|it| it.0 == need).or(Some((need, Instant::now())));
        if self.sender.offer(head, node.address(), call).await? {
            tracing::debug!(round = open.round, "sent a transaction to Ethereum");
        }
        post.and(self.check_progress(head))
    }

    /// The call that posts the newest header, if that is wanted.
    async fn post_after(
        &self,
        settled: Tip,
        is_wanted: impl Fn(&Header) -> bool + Send + 'static,
    ) -> Result<Option<Vec<u8>>, Error> {
        let is_pruned = self.unsettled.lock().has_just_pruned(&settled);
        if is_pruned {
            let history = self.history_in_post(&settled).await?;
            self.unsettled.lock().resume(history, Digest(settled.digest.0));
        }
        let unsettled = self.unsettled.clone();
        let post = spawn_blocking(move || {
            let mut unsettled = unsettled.lock();
            let newest = unsettled.newest_after(&settled)?.filter(|it| is_wanted(&it.header));
            newest.map(|newest| unsettled.post_of(&newest)).transpose()
        });
        post.await.map_err(|error| Error::Log(error.to_string()))?
    }

    /// The headers before the settled one, from the call that posted it.
    async fn history_in_post(&self, settled: &Tip) -> Result<History, Error> {
        let block = self.node.provider.get_block_by_number(settled.postedInBlock.into()).full();
        let block =
            block.await?.ok_or_else(|| false_answer("it lacks the block of the last post"))?;
        let found =
            block.transactions.txns().find_map(|it| contract::history_in(it.input(), settled));
        found.ok_or_else(|| missing(Height(settled.height)))
    }

    /// Fails if settlement stands still although no call has failed.
    fn check_progress(&self, head: Block) -> Result<(), Error> {
        let round = self.node.round_length();
        if self.sender.head_age() >= round.max(LONGEST_LOCAL_BLOCK) {
            return Err(false_answer("it has shown no new block for a whole round"));
        }
        if self.needed.is_some_and(|(_, since)| since.elapsed() >= round) {
            return Err(Error::Overdue {
                base_fee_gwei: head.base_fee_wei / WEI_PER_GWEI as u64,
                max_fee_gwei: self.node.account.as_ref().map_or(0, |it| it.max_fee_gwei),
            });
        }
        Ok(())
    }
}
