//! What the members and the harness use during the load.

use std::collections::BTreeMap;

use larkspur_proof::MemberId;
use tokio::time::Instant;

use super::threads::Threads;
use crate::{
    cluster::{Cluster, Usage},
    events::{Measured, Node},
};

/// What the honest members and this process have used up to one moment.
pub(crate) struct Meter {
    at: Instant,
    members: BTreeMap<MemberId, Reading>,
    harness: Usage,
}

struct Reading {
    usage: Usage,
    threads: Threads,
    /// With the process id, since counters start again when the process does.
    counters: Option<(u32, BTreeMap<String, f64>)>,
}

impl Meter {
    pub(crate) async fn read(cluster: &mut Cluster) -> Self {
        let mut counters = cluster.counters().await;
        let members = cluster.usage_by_member().into_iter().map(|(id, usage)| {
            let counters = cluster.pid(id).and_then(|pid| counters.remove_entry(&pid));
            let threads = cluster.pid(id).map(Threads::of).unwrap_or_default();
            (id, Reading { usage, threads, counters })
        });
        let harness = Usage::of("self").unwrap_or_default();
        Self { members: members.collect(), harness, at: Instant::now() }
    }

    /// How many cores the load generator and the proxy have kept busy since `before`.
    pub(crate) fn harness_cores(&self, before: &Self) -> f64 {
        (self.harness.cpu - before.harness.cpu).div_duration_f64(self.at - before.at)
    }

    /// What each member has used since `before`.
    pub(super) fn since(&self, before: &Self) -> impl Iterator<Item = (Node, Measured)> {
        let for_us = (self.at - before.at).as_micros() as u64;
        self.members
            .iter()
            .map(move |(&id, now)| (Node::Member(id), now.since(&before.members[&id], for_us)))
    }
}

impl Reading {
    fn since(&self, before: &Self, for_us: u64) -> Measured {
        let both = self.counters.as_ref().zip(before.counters.as_ref());
        let counters = both.filter(|(now, then)| now.0 == then.0).map(|((_, now), (_, then))| {
            let rises =
                now.iter().map(|(name, it)| (name.clone(), it - then.get(name).unwrap_or(&0.0)));
            rises.collect()
        });
        let cpu_us = (self.usage.cpu - before.usage.cpu).as_micros() as u64;
        let threads = self.threads.since(&before.threads);
        Measured { cpu_us, max_rss_kib: self.usage.max_rss_kib, counters, for_us, threads }
    }
}
