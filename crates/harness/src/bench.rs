//! One whole measurement on this machine: start, load, faults, settlement and check.

use std::{
    collections::BTreeMap,
    ops::Range,
    path::PathBuf,
    time::{Duration, SystemTime},
};

use larkspur_proof::MemberSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    Error, Topology,
    check::check,
    cluster::{self, Cluster, Usage},
    faults::{Action, Fault, Target},
    layout::Setting,
    load::{self, InFlight, Load, Share, Trace},
    report::{ClusterReport, PlayedFault, Report, Tally},
};

/// The clock starts when signing ahead is done, or after this long.
const MAX_SIGNING_AHEAD: Duration = Duration::from_secs(10);
/// The load's threads need a moment to start.
const HEAD_START: Duration = Duration::from_millis(50);
/// Often, since a member counts as faulty until it is seen to have recovered.
const WATCH_EVERY: Duration = Duration::from_millis(50);
/// A member that is not ready this long after the check is reported as stuck.
const RECOVERY_TIME: Duration = Duration::from_secs(30);
/// Members prune soon after settlement, or a long run would fill the disk.
const RETENTION_SECONDS: i64 = 5;

/// What to measure.
pub struct Options {
    /// The cluster. What the faults need of it is added.
    pub cluster: cluster::Options,
    /// The load.
    pub trace: Trace,
    /// Fixes the accounts' keys and the payloads.
    pub seed: u64,
    /// The most memory for transactions that are signed and not yet due.
    pub ahead_mib: usize,
    /// How many members are killed before the load, the leader among them.
    pub down: u8,
    /// The others are taken from this region, and then from those after it.
    pub down_region: usize,
    /// In order of time.
    pub faults: Vec<Fault>,
    /// Where to keep the history. Otherwise it goes with the cluster's files.
    pub history: Option<PathBuf>,
}

/// Runs a benchmark. Dropping the future ends it, and cleans up.
pub async fn bench(options: Options, progress: &(dyn Fn(String) + Sync)) -> Result<Report, Error> {
    let Options { cluster, trace, seed, ahead_mib, down, down_region, faults, history } = options;
    let setup = equip(cluster, &faults);
    if down >= setup.members {
        return Err(Error::Input(format!("{down} of {} members cannot be down", setup.members)));
    }
    progress(format!(
        "Starting a ledger and {} members in {}.",
        setup.members,
        setup.dir.display()
    ));
    let mut cluster = Cluster::start(&setup).await?;
    let down = take_down(&mut cluster, down.into(), down_region, &setup.topology).await?;

    progress(format!("Signing ahead, with seed {seed}."));
    let signing_ahead = MAX_SIGNING_AHEAD.min(load::lifetime(cluster.committee()) / 2);
    let (duration, regions) = (trace.duration(), setup.topology.regions() as u32);
    let share = |region| (Share::all_of(region), cluster.client_options(region as usize));
    let (shares, latest_start) =
        ((0..regions).map(share).collect(), SystemTime::now() + signing_ahead);
    let load = load::Options { trace, seed, regions, shares, latest_start, ahead_mib };
    let load = Load::prepare(cluster.committee().clone(), load).await?;
    let left = latest_start.duration_since(SystemTime::now()).unwrap_or_default();
    let _ = timeout(left, load.signed_ahead()).await;

    progress(format!("Playing {:.0} s of load.", duration.as_secs_f64()));
    let history = history.unwrap_or_else(|| cluster.layout().dir().join("history"));
    let before = Meter::read(&mut cluster).await;
    let (start, path) = (SystemTime::now() + HEAD_START, history.clone());
    let mut director = Director::new(cluster, load.in_flight(), start, before, progress);
    let playing =
        AbortOnDropHandle::new(tokio::spawn(async move { load.play(start, &path).await }));
    let used = director.direct(faults, playing).await?;

    director.cluster.mend().await?;
    let committee = director.cluster.committee().clone();
    let checking = check(committee.clone(), &committee.file().ledger.url, vec![history], progress);
    let tally = director.watch_during(checking).await??;
    let stuck = director.cluster.stuck(RECOVERY_TIME).await;
    Ok(director.report(tally, &used, down, stuck))
}

fn equip(mut cluster: cluster::Options, faults: &[Fault]) -> cluster::Options {
    cluster.settings.insert(0, Setting::new("retention_seconds", RETENTION_SECONDS));
    let warm_mib = u32::from(larkspur_member::Config::WARM_MEMORY_MIB);
    cluster.settings.insert(0, Setting::new("warm_memory_mib", warm_mib));
    cluster.cuttable |= faults.iter().any(|fault| fault.action == Action::Partition);
    for fault in faults.iter().filter(|fault| fault.action.cuts_power()) {
        cluster.may_lose_power.0 |= match fault.target {
            Target::Members(members) => members.0,
            Target::Leader | Target::All => u128::MAX,
        };
    }
    cluster
}

/// Kills the leader, and then whole regions: every quorum then needs the farthest members, and
/// some clients have no member near.
async fn take_down(
    cluster: &mut Cluster,
    count: usize,
    first_region: usize,
    topology: &Topology,
) -> Result<MemberSet, Error> {
    let (leader, regions) = (cluster.leader().await, topology.regions());
    let mut order: Vec<_> = cluster.committee().ids().collect();
    let after_first = |id| (topology.region_of(id) + regions - first_region % regions) % regions;
    order.sort_by_key(|&id| (Some(id) != leader, after_first(id)));
    let down = order.into_iter().take(count).collect();
    cluster.apply(Action::Kill, Target::Members(down)).await?;
    if cluster.has_quorum() {
        cluster.wait_until_ready().await?;
    }
    Ok(down)
}

/// What the members and we have used at one moment.
struct Meter {
    at: Instant,
    members: Vec<Usage>,
    counters: BTreeMap<u32, BTreeMap<String, f64>>,
    harness: Usage,
}

impl Meter {
    async fn read(cluster: &mut Cluster) -> Self {
        let counters = cluster.counters().await;
        let harness = Usage::of("self").unwrap_or_default();
        Self { members: cluster.usage(), counters, harness, at: Instant::now() }
    }

    /// The mean over those that ran at all since `before`.
    fn mean_member_cpu(&self, before: &Self) -> Option<Duration> {
        let each = self.members.iter().zip(&before.members).map(|(now, then)| now.cpu - then.cpu);
        let ran: Vec<_> = each.filter(|cpu| !cpu.is_zero()).collect();
        ran.iter().sum::<Duration>().checked_div(ran.len() as u32)
    }

    /// The mean over those that ran all the time since `before`.
    fn mean_counters(&self, before: &Self) -> BTreeMap<String, f64> {
        let pairs =
            self.counters.iter().filter_map(|(pid, now)| Some((now, before.counters.get(pid)?)));
        let (members, mut means) = (pairs.clone().count() as f64, BTreeMap::new());
        for (now, then) in pairs {
            for (name, value) in now {
                let rise = value - then.get(name).unwrap_or(&0.0);
                if rise != 0.0 {
                    *means.entry(name.clone()).or_default() += rise / members;
                }
            }
        }
        means
    }
}

/// Plays the faults while the load runs, and notes what the report needs.
struct Director<'a> {
    cluster: Cluster,
    progress: &'a (dyn Fn(String) + Sync),
    in_flight: InFlight,
    start: Instant,
    before: Meter,
    played: Vec<PlayedFault>,
    dropped_unsynced_writes: Option<bool>,
    /// When there was no quorum. The last span is open while it ends at `u64::MAX`.
    beyond_f_ms: Vec<Range<u64>>,
}

impl<'a> Director<'a> {
    fn new(
        cluster: Cluster,
        in_flight: InFlight,
        start: SystemTime,
        before: Meter,
        progress: &'a (dyn Fn(String) + Sync),
    ) -> Self {
        let start = load::instant_of(start).into();
        let (played, dropped_unsynced_writes, beyond_f_ms) = Default::default();
        Self {
            cluster,
            progress,
            in_flight,
            start,
            before,
            played,
            dropped_unsynced_writes,
            beyond_f_ms,
        }
    }

    fn now_ms(&self) -> u64 {
        self.start.elapsed().as_millis() as u64
    }

    /// Returns when the load and the faults have both ended, with the meter at the load's end.
    async fn direct(
        &mut self,
        faults: Vec<Fault>,
        mut playing: AbortOnDropHandle<Result<(), Error>>,
    ) -> Result<Meter, Error> {
        let mut faults = faults.into_iter().peekable();
        self.note_quorum(0);
        loop {
            let next_due = faults.peek().map(|fault| self.due(fault));
            let next = async {
                tokio::select! {
                    ended = &mut playing => Some(ended),
                    () = sleep_until(next_due.unwrap_or_else(Instant::now)), if next_due.is_some() => None,
                }
            };
            match self.watch_during(next).await? {
                Some(ended) => break ended.expect("the load neither panics nor is aborted")?,
                None => self.play(faults.next().expect("one was due")).await?,
            }
        }
        let after = Meter::read(&mut self.cluster).await;
        for fault in faults {
            self.watch_during(sleep_until(self.due(&fault))).await?;
            self.play(fault).await?;
        }
        Ok(after)
    }

    fn due(&self, fault: &Fault) -> Instant {
        self.start + Duration::from_millis(fault.at_ms)
    }

    async fn watch_during<T>(&mut self, work: impl Future<Output = T>) -> Result<T, Error> {
        let watching = async {
            loop {
                sleep(WATCH_EVERY).await;
                self.cluster.watch().await?;
                self.note_quorum(self.now_ms());
            }
        };
        tokio::select! {
            done = work => Ok(done),
            failed = watching => failed,
        }
    }

    async fn play(&mut self, fault: Fault) -> Result<(), Error> {
        let (at_ms, in_flight) = (self.now_ms(), self.in_flight.get());
        let hit = self.cluster.apply(fault.action, fault.target).await?;
        let (took_ms, members) = (self.now_ms() - at_ms, numbers(hit));
        (self.progress)(format!("  {fault} hit {members:?} with {in_flight} in flight"));
        if fault.action.cuts_power() {
            let dropped = hit.iter().all(|member| self.cluster.can_lose_power(member));
            *self.dropped_unsynced_writes.get_or_insert(true) &= dropped;
        }
        self.note_quorum(at_ms);
        let (fault, next_confirmation_ms) = (fault.to_string(), None);
        self.played.push(PlayedFault {
            fault,
            members,
            at_ms,
            took_ms,
            in_flight,
            next_confirmation_ms,
        });
        Ok(())
    }

    fn note_quorum(&mut self, since_ms: u64) {
        let now_ms = self.now_ms();
        let open = self.beyond_f_ms.last_mut().filter(|span| span.end == u64::MAX);
        match (open, self.cluster.has_quorum()) {
            (Some(span), true) => span.end = now_ms,
            (None, false) => self.beyond_f_ms.push(since_ms..u64::MAX),
            _ => {}
        }
    }

    fn report(
        mut self,
        tally: Tally,
        after: &Meter,
        down: MemberSet,
        stuck: Vec<String>,
    ) -> Report {
        for played in &mut self.played {
            let next_ms = tally.timeline.next_confirmation_ms(played.at_ms + played.took_ms);
            played.next_confirmation_ms = next_ms.map(|ms| ms - played.at_ms);
        }
        let mut report = Report::new(tally, &self.beyond_f_ms);
        let (before, confirmed) = (&self.before, report.counts.confirmed);
        let cpu = after.mean_member_cpu(before).filter(|_| confirmed > 0);
        report.cpu_us_per_tx = cpu.map(|cpu| cpu.as_secs_f64() * 1e6 / confirmed as f64);
        let max_rss_kib = self.cluster.usage().iter().map(|usage| usage.max_rss_kib).max();
        report.max_rss_mib = max_rss_kib.map(|kib| kib as f64 / 1024.0);
        report.cluster = Some(ClusterReport {
            down: numbers(down),
            faults: self.played,
            power_loss_dropped_unsynced_writes: self.dropped_unsynced_writes,
            unexpected_exits: self.cluster.unexpected_exits().to_vec(),
            stuck,
            member_counters: after.mean_counters(before),
            harness_cores: (after.harness.cpu - before.harness.cpu)
                .div_duration_f64(after.at - before.at),
        });
        report
    }
}

fn numbers(members: MemberSet) -> Vec<u8> {
    members.iter().map(|member| member.0).collect()
}
