//! A follower may say that something is not final only while it is level with the ledger.

use std::{convert::Infallible, future::ready};

use larkspur_api::{Code, Refusal, uptime::Uptime};
use larkspur_client::IN_SYNC_WITHIN;
use larkspur_logserver::Host;
use larkspur_proof::{Round, RoundHeader};
use tokio::time::{sleep, timeout};

use super::{Newest, Settled};

/// What the follower's own calls to the ledger have shown since it started.
#[derive(Default)]
pub(super) struct Freshness {
    /// It shows every round that was final at this time.
    level_at: Option<Uptime>,
    reaches_ledger: bool,
}

/// Evidence that the follower was level with the ledger. Only this can make the answer `not_found`.
struct Level(());

impl Level {
    fn deny(self) -> Refusal {
        Code::NotFound.into()
    }
}

impl Freshness {
    fn level(&self) -> Option<Level> {
        let is_recent = |at| Uptime::now().since(at) <= IN_SYNC_WITHIN;
        self.level_at.is_some_and(is_recent).then_some(Level(()))
    }
}

impl Settled {
    pub(super) async fn compare_with_ledger(&self) -> Infallible {
        let (mut shown, mut was_current) = (self.newest.subscribe(), true);
        loop {
            let (asked, ledger) = (Uptime::now(), &self.shared.ledger);
            // In this order, or a node that catches up in between would vouch for its old round.
            let ask = async { Ok((ledger.is_current().await?, ledger.newest_round().await?)) };
            let answer: Result<_, Refusal> = ask.await;
            self.freshness.send_modify(|it| it.reaches_ledger = answer.is_ok());
            if let Ok((is_current, theirs)) = answer {
                if std::mem::replace(&mut was_current, is_current) && !is_current {
                    tracing::warn!("the Ethereum node has no recent block, or this clock is fast");
                }
                // Members absorb only final rounds, and may hear of one before this follower does.
                let absorbed = self.shared.log.head().round;
                let has_all = |ours: &Option<Newest>| {
                    let ours = ours.as_ref().map(|it| &it.round);
                    let number = ours.map_or(Round(0), |it| it.header.round);
                    number >= absorbed
                        && theirs
                            .as_ref()
                            .is_none_or(|it| number > it.header.round || ours == Some(it))
                };
                if is_current && timeout(IN_SYNC_WITHIN, shown.wait_for(has_all)).await.is_ok() {
                    self.freshness.send_modify(|it| it.level_at = Some(asked));
                }
            }
            let spent = Uptime::now().since(asked);
            sleep(self.shared.config.poll_interval.saturating_sub(spent)).await;
        }
    }

    /// Whether it can say that something is not final.
    pub(super) fn is_level(&self) -> bool {
        self.freshness.borrow().level().is_some()
    }

    /// Whether its newest round is `far_enough`. It fails if it is too far behind to say no.
    pub(super) async fn has_reached(
        &self,
        far_enough: impl Fn(&RoundHeader) -> bool,
    ) -> Result<bool, Refusal> {
        let newest = || self.newest_round().filter(|it| far_enough(&it.header));
        Ok(self.find_or_rule_out(|| ready(Ok(newest()))).await?.is_ok())
    }

    /// What `find` gives, or `not_found` if it is ruled out.
    pub(super) async fn find_or_deny<T, F: Future<Output = Result<Option<T>, Refusal>>>(
        &self,
        find: impl Fn() -> F,
    ) -> Result<T, Refusal> {
        self.find_or_rule_out(find).await?.map_err(Level::deny)
    }

    /// That `find` gives nothing counts only if the follower was level before it looked. If it was
    /// not, it waits a moment for that, and looks again.
    async fn find_or_rule_out<T, F: Future<Output = Result<Option<T>, Refusal>>>(
        &self,
        find: impl Fn() -> F,
    ) -> Result<Result<T, Level>, Refusal> {
        let mut level = self.freshness.borrow().level();
        loop {
            if let Some(found) = find().await? {
                return Ok(Ok(found));
            }
            self.shared.check_serving()?;
            match level {
                Some(level) => return Ok(Err(level)),
                None => level = Some(self.level_soon().await?),
            }
        }
    }

    async fn level_soon(&self) -> Result<Level, Refusal> {
        let (mut freshness, mut level) = (self.freshness.subscribe(), None);
        let is_level = |it: &Freshness| {
            level = it.level();
            level.is_some()
        };
        _ = timeout(IN_SYNC_WITHIN, freshness.wait_for(is_level)).await;
        level.ok_or_else(|| match self.freshness.borrow().reaches_ledger {
            true => Refusal::new(Code::CatchingUp, "This follower is behind the ledger."),
            false => Refusal::new(Code::Stalled, "This follower cannot reach the ledger."),
        })
    }
}
