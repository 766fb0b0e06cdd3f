//! Before it checks a proof that a stranger has brought, a client learns which keys have been retired.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use tokio::time::Instant;

use crate::{network::Network, roster::Server};

/// How long the ledger's answer is good for a pre-confirmation, and for one of the ledger's own proofs.
const ANSWER_LASTS: Duration = Duration::from_secs(3_600);
const ANSWER_LASTS_BRIEFLY: Duration = Duration::from_secs(1);
/// The longest that servers which have not answered are left alone.
const LONGEST_PAUSE: Duration = Duration::from_secs(60);
/// That pause is this many times the wait, so silent servers delay few checks.
const PAUSE_PER_WAIT: u32 = 20;

/// How recently the closing proofs must have been asked for.
#[derive(Clone, Copy)]
pub(crate) enum Freshness {
    /// For a pre-confirmation. Members' keys are retired in routine, and are erased before they can leak.
    Hour,
    /// For a proof of the ledger. Its key is retired because it may have leaked already.
    Second,
}

/// When to ask again, and from which epoch. `None` is at once.
#[derive(Default)]
pub(super) struct Due {
    /// By [`Freshness`].
    checks: [Option<Instant>; 2],
    /// While the ledger answers.
    members: Option<Instant>,
    /// Up to this epoch, each of the ledger's addresses has shown the same closing proofs as are held.
    /// Only asking from there shows a rival of a later one.
    agreed: BTreeMap<String, u64>,
}

impl Network {
    /// Asks the ledger and the members for closing proofs, unless that has just been done.
    pub async fn refresh_if_due(self: &Arc<Self>, freshness: Freshness) {
        let mut due = self.ledger_watch.refresh_due.clone().lock_owned().await;
        if is_due(due.checks[freshness as usize]) {
            // It outlasts a caller that gives up, or else each later one would begin again.
            let network = self.clone();
            _ = self.runtime.spawn(async move { network.refresh(&mut due).await }).await;
        }
    }

    async fn refresh(&self, due: &mut Due) {
        let (began, [hourly, _], pinned) = (Instant::now(), due.checks, self.pinned.epoch());
        let is_hourly = is_due(hourly);
        let after = if is_hourly { pinned } else { self.certificates.newest().epoch() };
        let ask = |url: String| {
            let agreed = due.agreed.get(&url).copied().filter(|_| !is_hourly).unwrap_or(pinned);
            async move { Some((url.clone(), self.ask_ledger(url, agreed).await.ok()?)) }
        };
        let answers = join_all(self.ledger_urls().into_iter().map(ask)).await;
        let is_answered = answers.iter().any(Option::is_some);
        due.agreed.extend(answers.into_iter().flatten());
        // Whoever answers for the ledger may be behind, or may be the holder of a retired key.
        if !is_answered || is_due(due.members) {
            let asked = Instant::now();
            let has_quorum = self.ask_members(after, is_answered).await;
            due.members = (!has_quorum).then(|| Instant::now() + pause_after(asked));
        }
        let (long, brief) = match is_answered {
            true => (ANSWER_LASTS, ANSWER_LASTS_BRIEFLY),
            false => (LONGEST_PAUSE, pause_after(began)),
        };
        let now = Instant::now();
        due.checks = [if is_hourly { Some(now + long) } else { hourly }, Some(now + brief)];
    }

    /// Whether a quorum of the newest committee has answered. If that `is_enough`, it waits for no more.
    async fn ask_members(&self, mut after: u64, is_enough: bool) -> bool {
        loop {
            let roster = self.roster();
            let ask = |(number, server): (usize, &Server)| {
                let (asking, is_member) =
                    (self.ask(server.channel().ok()?, after), number < roster.members.len());
                Some(async move { asking.await.is_ok() && is_member })
            };
            let asking = Vec::from_iter(roster.servers().enumerate().filter_map(ask));
            let mut answers = FuturesUnordered::from_iter(asking);
            let (quorum, mut answered) = (roster.committee.quorum(), 0);
            while !(is_enough && answered >= quorum)
                && let Some(counts) = answers.next().await
            {
                answered += usize::from(counts);
            }
            // Members that have only now become known may know of their own successors.
            after = self.certificates.newest().epoch();
            if after == roster.committee.epoch() {
                return answered >= quorum;
            }
        }
    }
}

/// For a wait that `began` then, and has ended in failure.
fn pause_after(began: Instant) -> Duration {
    (began.elapsed() * PAUSE_PER_WAIT).clamp(ANSWER_LASTS_BRIEFLY, LONGEST_PAUSE)
}

fn is_due(at: Option<Instant>) -> bool {
    at.is_none_or(|at| at <= Instant::now())
}
