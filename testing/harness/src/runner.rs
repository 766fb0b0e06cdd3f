//! Plays a fault schedule on a [`Cluster`], watches its processes, and logs what happens.
//!
//! This is the only fault runner. `bench` gives it a cluster with every process in it, and `host`
//! gives it a cluster with one.

mod heights;
mod machine;
mod meter;
mod threads;

use std::{
    pin::pin,
    time::{Duration, SystemTime},
};

use larkspur_proof::MemberSet;
use tokio::time::{Instant, sleep, sleep_until};

use self::heights::Heights;
pub(crate) use self::meter::Meter;
use crate::{
    Error,
    cluster::Cluster,
    events::{self, Event, Measured, Plan, Played, What},
    faults::Fault,
    load::{self, InFlight},
};

/// Often, since a member counts as faulty until it is seen to have recovered.
const WATCH_EVERY: Duration = Duration::from_millis(20);

pub(crate) struct Runner<'a> {
    pub cluster: Cluster,
    faults: Vec<Fault>,
    start: Instant,
    /// Known only where the same process plays the load.
    pub in_flight: Option<InFlight>,
    progress: &'a (dyn Fn(String) + Sync),
}

impl<'a> Runner<'a> {
    /// Logs the plan. `down` are the members that are not running when the load starts.
    pub(crate) fn new(
        mut cluster: Cluster,
        faults: Vec<Fault>,
        down: MemberSet,
        start: SystemTime,
        progress: &'a (dyn Fn(String) + Sync),
    ) -> Self {
        let plan = Plan {
            start_unix_ms: events::unix_ms(start),
            members: cluster.committee().size(),
            quorum: cluster.committee().quorum(),
            down: down.iter().collect(),
            attackers: cluster.attackers().iter().collect(),
            faults: faults.iter().map(Fault::to_string).collect(),
        };
        for node in cluster.nodes() {
            cluster.log.note(node, What::Plan(plan.clone()));
        }
        Self { cluster, faults, start: load::instant_of(start).into(), in_flight: None, progress }
    }

    pub(crate) fn start(&self) -> Instant {
        self.start
    }

    /// Plays every row that the log does not show as played, in order, and late rather than not at
    /// all. When `load` ends, it logs what the members have used since `before`. Returns that
    /// reading once both the load and the schedule have ended.
    pub(crate) async fn run(
        &mut self,
        before: &Meter,
        load: impl Future<Output = Result<(), Error>>,
    ) -> Result<Meter, Error> {
        let (mut load, mut after, mut row) = (pin!(load), None, self.first_unplayed_row());
        let mut heights = Heights::watch(self.cluster.apis(), self.start);
        loop {
            let due = self.faults.get(row).map(|it| self.start + Duration::from_millis(it.at_ms));
            if let Some(after) = after.take_if(|_| due.is_none()) {
                return Ok(after);
            }
            let next = async {
                tokio::select! {
                    ended = &mut load, if after.is_none() => Some(ended),
                    () = sleep_until(due.unwrap_or_else(Instant::now)), if due.is_some() => None,
                }
            };
            match self.watch_during(next).await? {
                Some(ended) => {
                    ended?;
                    let mut heights = heights.finish().await;
                    let meter = Meter::read(&mut self.cluster).await;
                    for (node, measured) in meter.since(before) {
                        let heights = node.member().and_then(|id| heights.remove(&id));
                        let measured =
                            Measured { heights: heights.unwrap_or_default(), ..measured };
                        self.cluster.log.note(node, What::Measured(measured));
                    }
                    after = Some(meter);
                }
                None => {
                    self.play(row).await?;
                    row += 1;
                }
            }
        }
    }

    /// Not 0 only if the runner has been started again, as after a power cut.
    fn first_unplayed_row(&self) -> usize {
        let next_row = |event: &Event| match &event.what {
            What::Played(played) => Some(played.row + 1),
            _ => None,
        };
        self.cluster.log.events().iter().filter_map(next_row).max().unwrap_or(0)
    }

    /// Watches the processes until `work` is done.
    pub(crate) async fn watch_during<T>(
        &mut self,
        work: impl Future<Output = T>,
    ) -> Result<T, Error> {
        let watching = async {
            loop {
                sleep(WATCH_EVERY).await;
                self.cluster.watch().await?;
            }
        };
        tokio::select! {
            done = work => Ok(done),
            failed = watching => failed,
        }
    }

    async fn play(&mut self, row: usize) -> Result<(), Error> {
        let fault = self.faults[row];
        let (at_ms, in_flight) =
            (self.cluster.log.now_ms(), self.in_flight.as_ref().map(InFlight::get));
        let hit = self.cluster.play(fault.action, fault.target).await?;
        let took_ms = self.cluster.log.now_ms() - at_ms;
        let names: Vec<_> = hit.iter().map(ToString::to_string).collect();
        (self.progress)(format!("  {fault} hit [{}]", names.join(", ")));
        for node in self.cluster.nodes() {
            let hit = hit.contains(&node);
            let lost_power = node.member().filter(|_| hit && fault.action.cuts_power());
            let dropped_unsynced_writes = lost_power.map(|id| self.cluster.can_lose_power(id));
            let played = Played { row, hit, took_ms, dropped_unsynced_writes, in_flight };
            self.cluster.log.push(Event { at_ms, node, what: What::Played(played) });
        }
        Ok(())
    }
}
