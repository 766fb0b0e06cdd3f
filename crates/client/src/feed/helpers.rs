//! Spreading the stripes of a wide feed over several members.
//!
//! A member that carried a whole feed at the highest rates would send twice as much as the others, and
//! fall behind. So near members *help* a feed's source, each with some of its stripes. The feed needs every
//! stripe in turn, so whoever has the turn when it fails or is overtaken is passed over for a while.

use std::{collections::BTreeMap, future::ready, time::Duration};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use tokio::time::{Instant, sleep};

use crate::Client;

/// With so many, each member sends an eighth of the log. More would only add chances of a slow one.
pub const MAX_HELPERS: usize = 7;
/// The longest that a feed waits for members to say that they are in sync.
const SURVEY_TIME: Duration = Duration::from_millis(500);
/// Their answers are used for this long. A feed that is short of helpers is then opened again.
const SURVEY_LIFETIME: Duration = Duration::from_secs(60);
/// A faulty member can interrupt a feed once in this time.
const SUSPENSION: Duration = Duration::from_secs(300);

#[derive(Default)]
pub struct Helpers {
    /// The URLs of members that were in sync, nearest first. Half of them are spare.
    in_sync: Vec<String>,
    surveyed_at: Option<Instant>,
    suspended_at: BTreeMap<String, Instant>,
}

impl Helpers {
    /// Whether it is time to ask the members again.
    pub fn is_stale(&self) -> bool {
        self.surveyed_at.is_none_or(|at| at.elapsed() >= SURVEY_LIFETIME)
    }

    /// Those who may help now, nearest first.
    pub async fn find(&mut self, client: &Client) -> Vec<String> {
        if self.is_stale() {
            self.suspended_at.retain(|_, at| at.elapsed() < SUSPENSION);
            let roster = client.network.roster();
            let members =
                roster.members.iter().filter(|it| !self.suspended_at.contains_key(&it.url));
            let answers: FuturesUnordered<_> = members
                .map(|it| client.unverified_status(it).map(move |status| (it, status)))
                .collect();
            let in_sync = answers.filter_map(|(member, status)| {
                ready(status.is_ok_and(|it| it.refusing.is_none()).then(|| member.url.clone()))
            });
            let in_time = in_sync.take(2 * MAX_HELPERS).take_until(sleep(SURVEY_TIME));
            (self.in_sync, self.surveyed_at) = (in_time.collect().await, Some(Instant::now()));
        }
        self.in_sync.clone()
    }

    pub fn suspend(&mut self, url: String) {
        tracing::debug!(url, "the feed goes on without a helper");
        self.in_sync.retain(|it| *it != url);
        self.suspended_at.insert(url, Instant::now());
    }
}
