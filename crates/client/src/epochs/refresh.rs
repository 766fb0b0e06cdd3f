//! Before it checks a proof that a stranger has brought, a client learns which keys have been retired.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use tokio::time::Instant;

use crate::{network::Network, roster::Server};

/// How long the ledger's answer is good for a pre-confirmation, and for one of the ledger's own proofs.
const ANSWER_LASTS: Duration = Duration::from_secs(3_600);
const ANSWER_LASTS_BRIEFLY: Duration = Duration::from_secs(1);
/// The longest that a ledger which has not answered is left alone.
const LONGEST_PAUSE: Duration = Duration::from_secs(60);
/// That pause is this many times the wait, so a silent ledger delays few checks.
const PAUSE_PER_WAIT: u32 = 20;

/// How recently the closing proofs must have been asked for.
#[derive(Clone, Copy)]
pub(crate) enum Freshness {
    /// For a pre-confirmation. Members' keys are retired in routine, and are erased before they can leak.
    Hour,
    /// For a proof of the ledger. Its key is retired because it may have leaked already.
    Second,
}

/// When to ask again, by [`Freshness`]. `None` is at once.
pub(super) type Due = [Option<Instant>; 2];

impl Network {
    /// Asks for closing proofs, unless that has just been done: the ledger, or else the members.
    pub async fn refresh_if_due(self: &Arc<Self>, freshness: Freshness) {
        let mut due = self.ledger_watch.refresh_due.clone().lock_owned().await;
        if is_due(due[freshness as usize]) {
            // It outlasts a caller that gives up, or else each later one would begin again.
            let network = self.clone();
            _ = self.runtime.spawn(async move { *due = network.refresh(*due).await }).await;
        }
    }

    async fn refresh(&self, [hourly, _]: Due) -> Due {
        let (began, is_hourly) = (Instant::now(), is_due(hourly));
        // Only asking from the pinned epoch shows a rival of a closing proof that is held.
        let after =
            if is_hourly { self.pinned.epoch() } else { self.certificates.newest().epoch() };
        let ask = |url| self.ask_ledger(url, after);
        let answers = join_all(self.ledger_urls().into_iter().map(ask)).await;
        let (long, brief) = if answers.iter().any(Result::is_ok) {
            (ANSWER_LASTS, ANSWER_LASTS_BRIEFLY)
        } else {
            let servers = Vec::from_iter(self.roster().servers().flat_map(Server::channel));
            join_all(servers.into_iter().map(|it| self.ask(it, after))).await;
            let pause = began.elapsed() * PAUSE_PER_WAIT;
            (LONGEST_PAUSE, pause.clamp(ANSWER_LASTS_BRIEFLY, LONGEST_PAUSE))
        };
        let now = Instant::now();
        [if is_hourly { Some(now + long) } else { hourly }, Some(now + brief)]
    }
}

fn is_due(at: Option<Instant>) -> bool {
    at.is_none_or(|at| at <= Instant::now())
}
