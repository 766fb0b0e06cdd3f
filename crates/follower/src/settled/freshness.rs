//! A follower may say that something is not final only while it is level with the ledger.

use std::{convert::Infallible, future::ready};

use larkspur_api::{Code, Refusal, uptime::Uptime};
use larkspur_client::IN_SYNC_WITHIN;
use larkspur_logserver::Host;
use larkspur_proof::RoundHeader;
use tokio::time::{sleep, timeout};

use super::{Newest, Settled};

/// What the follower's own calls to the ledger have shown since it started.
#[derive(Default)]
pub(super) struct Freshness {
    /// It shows every round that was final at this time.
    level_at: Option<Uptime>,
    reaches_ledger: bool,
}

impl Freshness {
    fn is_level(&self) -> bool {
        self.level_at.is_some_and(|at| Uptime::now().since(at) <= IN_SYNC_WITHIN)
    }
}

impl Settled {
    pub(super) async fn compare_with_ledger(&self) -> Infallible {
        let mut shown = self.newest.subscribe();
        loop {
            let (asked, answer) = (Uptime::now(), self.shared.ledger.newest_round().await);
            self.freshness.send_modify(|it| it.reaches_ledger = answer.is_ok());
            if let Ok(newest) = answer {
                let number = newest.map(|round| round.header.round);
                let has_it =
                    |it: &Option<Newest>| it.as_ref().map(|it| it.round.header.round) >= number;
                if timeout(IN_SYNC_WITHIN, shown.wait_for(has_it)).await.is_ok() {
                    self.freshness.send_modify(|it| it.level_at = Some(asked));
                }
            }
            let spent = Uptime::now().since(asked);
            sleep(self.shared.config.poll_interval.saturating_sub(spent)).await;
        }
    }

    /// Whether its newest round is `far_enough`. It fails if it is too far behind to say no.
    pub(super) async fn has_reached(
        &self,
        far_enough: impl Fn(&RoundHeader) -> bool,
    ) -> Result<bool, Refusal> {
        let newest = || self.newest_round().filter(|it| far_enough(&it.header));
        match self.find_or_deny(|| ready(newest().ok_or(Code::NotFound.into()))).await {
            Err(Refusal { code: Code::NotFound, .. }) => Ok(false),
            found => found.map(|_| true),
        }
    }

    /// What `find` gives, except that `not_found` counts only if the follower was level before it looked.
    /// If it was not, it waits a moment for that, and looks again.
    pub(super) async fn find_or_deny<T, F: Future<Output = Result<T, Refusal>>>(
        &self,
        find: impl Fn() -> F,
    ) -> Result<T, Refusal> {
        let mut was_level = self.freshness.borrow().is_level();
        loop {
            let denial = match find().await {
                Err(denial @ Refusal { code: Code::NotFound, .. }) => denial,
                found => return found,
            };
            self.shared.check_serving()?;
            if was_level {
                return Err(denial);
            }
            let mut freshness = self.freshness.subscribe();
            was_level =
                timeout(IN_SYNC_WITHIN, freshness.wait_for(Freshness::is_level)).await.is_ok();
            if !was_level {
                return Err(match self.freshness.borrow().reaches_ledger {
                    true => Refusal::new(Code::CatchingUp, "This follower is behind the ledger."),
                    false => Refusal::new(Code::Stalled, "This follower cannot reach the ledger."),
                });
            }
        }
    }
}
