//! What the members, the ledger, the harness and their machine use during the load.

use std::{collections::BTreeMap, fs};

use tokio::time::Instant;

use super::{machine::MachineCounters, threads::Threads};
use crate::{
    cluster::{Cluster, Usage},
    events::{Measured, Node},
};

/// What the honest nodes and this process have used up to one moment.
pub(crate) struct Meter {
    at: Instant,
    nodes: BTreeMap<Node, Reading>,
    harness: Usage,
    machine: MachineCounters,
    is_machine_shared: bool,
}

struct Reading {
    usage: Usage,
    threads: Threads,
    written_bytes: Option<u64>,
    /// With the process id, since counters start again when the process does.
    counters: Option<(u32, BTreeMap<String, f64>)>,
}

impl Meter {
    pub(crate) async fn read(cluster: &mut Cluster) -> Self {
        let mut counters = cluster.counters().await;
        let nodes = cluster.usage_by_node().into_iter().map(|(node, pid, usage)| {
            let counters = pid.and_then(|pid| match node {
                Node::Member(_) => counters.remove_entry(&pid),
                Node::Ledger => Some((pid, BTreeMap::new())),
            });
            let threads = pid.map(Threads::of).unwrap_or_default();
            (node, Reading { usage, threads, written_bytes: pid.and_then(written_bytes), counters })
        });
        Self {
            nodes: nodes.collect(),
            harness: Usage::of("self").unwrap_or_default(),
            machine: MachineCounters::read(),
            is_machine_shared: cluster.is_whole(),
            at: Instant::now(),
        }
    }

    /// How many cores the load generator and the proxy have kept busy since `before`.
    pub(crate) fn harness_cores(&self, before: &Self) -> f64 {
        (self.harness.cpu - before.harness.cpu).div_duration_f64(self.at - before.at)
    }

    /// What each node has used since `before`.
    pub(super) fn since(&self, before: &Self) -> impl Iterator<Item = (Node, Measured)> {
        let for_us = (self.at - before.at).as_micros() as u64;
        let machine = self.machine.since(&before.machine);
        self.nodes.iter().map(move |(&node, now)| {
            let machine = Some(machine).filter(|_| node == Node::Ledger || !self.is_machine_shared);
            (node, Measured { machine, ..now.since(&before.nodes[&node], for_us) })
        })
    }
}

fn written_bytes(pid: u32) -> Option<u64> {
    let text = fs::read_to_string(format!("/proc/{pid}/io")).ok()?;
    text.lines().find_map(|line| line.strip_prefix("write_bytes: ")?.parse().ok())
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
        let written = self.written_bytes.zip(before.written_bytes).filter(|_| counters.is_some());
        let written_bytes = written.map(|(now, then)| now.saturating_sub(then));
        let max_rss_kib = self.usage.max_rss_kib;
        Measured {
            cpu_us,
            max_rss_kib,
            counters,
            for_us,
            threads,
            written_bytes,
            ..Measured::default()
        }
    }
}
