//! One measurement of latency and throughput, on machines like real ones, described by flags.

use std::{collections::BTreeMap, fmt, ops::Range};

use clap::Parser;
use larkspur_proof::{MemberId, MemberSet};
use larkspur_protocol::{Tuning, View};

use crate::{
    Answer, Attack, Fault, Flood, LastWrite, Machines, Outcome, Scenario, Target, Traffic,
};

/// Left out of the figures. The load, and the faults that last to the end, begin within it.
const WARM_UP_MS: u64 = 2_000;
/// When a sudden fault begins.
const FAULT_MS: u64 = WARM_UP_MS + 1_000;
/// The size of an ordinary transaction, and how much of that is not its payload.
const TRANSACTION_BYTES: usize = 382;
const ENVELOPE_BYTES: usize = 126;
/// The latency promise (P3) is for each period of this length.
const PROMISE_MS: u64 = 5_000;

/// A committee on one continent, its load, and what goes wrong. Rates are in thousands of
/// ordinary transactions a second.
#[derive(Clone, Debug, Parser)]
pub struct Experiment {
    /// The size of the committee.
    #[arg(long, default_value_t = 31, value_parser = clap::value_parser!(u8).range(4..=100))]
    members: u8,
    /// Decides the leaders, and all that is left to chance.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How long to measure, in simulated time.
    #[arg(long, default_value_t = 6_000)]
    ms: u64,
    /// The load of the measured clients, spread over the members that work.
    #[arg(long, default_value_t = 40)]
    rate: u64,
    /// How many ordinary transactions each simulated one stands for, in bytes and in CPU time. The
    /// protocol's own limits still count it as one, so confirm with 1 what depends on them.
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..=80))]
    scale: u64,
    /// What each member can send, and what it can receive, in Mbit/s [default: no limit].
    #[arg(long)]
    mbit: Option<u64>,
    /// What a signature adds to a check, on all of a member's cores.
    #[arg(long, default_value_t = 9)]
    signature_us: u64,
    /// What a transaction adds to deriving, and to indexing.
    #[arg(long, default_value_t = 1)]
    job_us: u64,
    /// The most that a message is delayed at random.
    #[arg(long, default_value_t = Machines::SHARED.jitter_ms)]
    jitter_ms: u64,
    /// The chance that a member stalls in each 100 ms, mostly for a few ms.
    #[arg(long, default_value_t = Machines::SHARED.stall_percent)]
    stall_percent: u64,
    /// What each message, received or sent, costs the replica's thread.
    #[arg(long, default_value_t = Machines::SHARED.message_us)]
    message_us: u64,
    /// What each KiB of transactions that it receives costs it.
    #[arg(long, default_value_t = Machines::SHARED.kib_us)]
    kib_us: u64,
    /// Connections start slowly, and their rate grows e-fold in this time while they have a queue.
    #[arg(long, default_value_t = 0, requires = "mbit")]
    slow_start_ms: u64,
    /// The members' `block_ms`.
    #[arg(long, default_value_t = Tuning::default().block_ms)]
    block_ms: u64,
    /// The members' `bundle_ms`.
    #[arg(long, default_value_t = Tuning::default().bundle_ms)]
    bundle_ms: u64,
    /// The members' `term_ms`.
    #[arg(long, default_value_t = Tuning::default().term_ms)]
    term_ms: u64,
    /// f members are dead throughout: all of this region, and the lowest numbers of the others.
    #[arg(long, value_name = "REGION", value_parser = clap::value_parser!(u8).range(..4))]
    down: Option<u8>,
    /// The first leader that is up has half of its CPU, and slow checks, jobs and syncs.
    #[arg(long)]
    sick_leader: bool,
    /// So do these members.
    #[arg(long, value_delimiter = ',')]
    sick: Vec<u8>,
    /// These members check signatures four times as slowly, and are otherwise well.
    #[arg(long, value_delimiter = ',')]
    weak: Vec<u8>,
    /// These members' links carry only `--slow-mbit`.
    #[arg(long, value_delimiter = ',', requires = "mbit")]
    slow: Vec<u8>,
    /// What each of those can send, and receive.
    #[arg(long, default_value_t = 1_000)]
    slow_mbit: u64,
    /// The members' `bare_parts_from_mbit`.
    #[arg(long)]
    bare_parts_from_mbit: Option<u64>,
    /// What hits f members for 2.5 s, a second into the measurement: the next `--row` leaders,
    /// and then members of region 1.
    #[arg(long)]
    outage: Option<Outage>,
    /// How many leaders in a row the outage hits, or the attackers have from view `--from-view`.
    #[arg(long, default_value_t = 1)]
    row: u64,
    /// The leader is dead for 3 s from a second into the measurement, and region 1 for 5 s from 9 s.
    #[arg(long)]
    failures: bool,
    /// What f Byzantine members do.
    #[arg(long, value_delimiter = ',')]
    attack: Vec<Attack>,
    /// The first view that they lead. Those beyond `--row` lead last.
    #[arg(long, default_value_t = 1)]
    from_view: u64,
    /// The load of a second client, which is measured apart.
    #[arg(long, default_value_t = 0)]
    flood: u64,
    /// How long it lasts [default: to the end].
    #[arg(long)]
    flood_ms: Option<u64>,
    /// How many of the honest members that are up it goes to [default: all].
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..))]
    flood_members: Option<u8>,
    /// It goes into the attackers' lanes instead.
    #[arg(long, requires = "attack")]
    flood_attackers: bool,
}

/// How members fail suddenly.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Outage {
    Frozen,
    Killed,
    CutOff,
}

impl Experiment {
    /// The experiment that these flags describe, for tests.
    pub fn of(flags: &str) -> Self {
        Self::parse_from(["measure"].into_iter().chain(flags.split_whitespace()))
    }

    /// What to run.
    pub fn scenario(&self) -> Scenario {
        let mut scenario = self.without_faults();
        let end_ms = scenario.healed_ms;
        let down = self.down.map_or(Vec::new(), |region| faulty(&scenario, &[], region));
        if !down.is_empty() {
            scenario = scenario.with(300, 1, &down, Fault::Death);
        }
        let mut leaders = scenario.leaders(1..=self.members.into());
        leaders.retain(|it| !down.contains(it));
        let sick = [&self.sick[..], &leaders[..self.sick_leader.into()]].concat();
        for (members, fault) in [
            (&sick, Fault::HalfCpu),
            (&sick, Fault::SlowChecks(120)),
            (&sick, Fault::SlowJobs(30)),
            (&sick, Fault::SlowDisk(30)),
            (&self.weak, Fault::WeakCpu(4)),
            (&self.slow, Fault::SlowLink(self.slow_mbit)),
        ] {
            if !members.is_empty() {
                scenario = scenario.with(WARM_UP_MS, self.ms, members, fault);
            }
        }
        let killed = Fault::Crash(LastWrite::Lost);
        if let Some(outage) = self.outage {
            let fault = match outage {
                Outage::Frozen => Fault::Pause,
                Outage::Killed => killed,
                Outage::CutOff => Fault::Partition,
            };
            let members = faulty(&scenario, &scenario.leaders(1..=self.row), 1);
            scenario = scenario.with(FAULT_MS, 2_500, &members, fault);
        }
        if self.failures {
            let region = Vec::from_iter((0..self.members).filter(|member| member % 4 == 1));
            scenario = scenario.with(FAULT_MS, 3_000, &leaders[..1], killed);
            scenario = scenario.with(FAULT_MS + 8_000, 5_000, &region, killed);
        }
        if !self.attack.is_empty() {
            let after_row = self.from_view + self.row;
            let views = (self.from_view..after_row).chain((after_row..self.members.into()).rev());
            let mut attackers = scenario.leaders(views);
            attackers.truncate(scenario.max_faulty());
            scenario = scenario.attacked_by(&attackers, &self.attack);
        }
        let up = scenario.honest().iter().filter(|it| !down.contains(&it.0));
        let flooded: MemberSet = up.take(self.flood_members.unwrap_or(u8::MAX).into()).collect();
        scenario.floods.extend((self.flood > 0).then_some(Flood {
            at_ms: WARM_UP_MS,
            for_ms: self.flood_ms.unwrap_or(end_ms - WARM_UP_MS),
            members: if self.flood_attackers { scenario.byzantine } else { flooded },
            per_ms: self.flood.div_ceil(self.scale) as usize,
            payload_bytes: self.payload_bytes(),
        }));
        scenario
    }

    fn without_faults(&self) -> Scenario {
        let light = Scenario::continent(self.seed, self.members.into(), 0);
        let Self { jitter_ms, stall_percent, message_us, kib_us, slow_start_ms, .. } = *self;
        let Self { block_ms, bundle_ms, term_ms, .. } = *self;
        let traffic = Traffic {
            clients: self.rate.div_ceil(self.scale) as usize,
            gap_ms: 1,
            from_ms: 500,
            payload_bytes: Some(self.payload_bytes()),
            avoids_failed_members: true,
            ..light.traffic
        };
        Scenario {
            machines: Machines {
                jitter_ms,
                stall_percent,
                message_us,
                kib_us,
                slow_start_ms,
                further_ids: self.scale - 1,
            },
            tuning: Tuning {
                block_ms,
                bundle_ms,
                term_ms,
                bare_parts_from_mbit: self.bare_parts_from_mbit,
                ..light.tuning
            },
            bandwidth_mbit: self.mbit,
            signature_us: self.signature_us * self.scale,
            job_us: self.job_us * self.scale,
            work_ms: 4,
            healed_ms: WARM_UP_MS + self.ms,
            traffic,
            ..light
        }
    }

    fn payload_bytes(&self) -> usize {
        self.scale as usize * TRANSACTION_BYTES - ENVELOPE_BYTES
    }

    /// The figures of a run of [`Self::scenario`].
    pub fn figures(&self, outcome: &Outcome) -> Figures {
        let scenario = self.scenario();
        let measured = WARM_UP_MS..scenario.healed_ms;
        let answers = outcome.answers.iter().filter(|it| !is_cut_short(&scenario, it));
        let answers = Vec::from_iter(answers);
        let sent_in = |period: Range<u64>| {
            Latency::of(answers.iter().copied().filter(|it| period.contains(&it.sent_ms)))
        };
        let last_start_ms = measured.end.saturating_sub(PROMISE_MS).max(measured.start);
        let starts_ms = (measured.start..=last_start_ms).step_by(500);
        let periods = starts_ms.map(|at_ms| sent_in(at_ms..measured.end.min(at_ms + PROMISE_MS)));
        let all = outcome.answers.iter().chain(&outcome.flood_answers);
        let ever_confirmed = all.clone().filter_map(confirmed_ms).count().max(1) as f64;
        let confirmed = all.filter_map(confirmed_ms).filter(|at_ms| measured.contains(at_ms));
        let views = outcome.views.iter().filter(|(_, it)| measured.contains(&it.at_ms));
        let [light, bulk] = outcome.work.proposed;
        let mut first_ms = BTreeMap::new();
        for (&(_, height), &at_ms) in &outcome.published_ms {
            first_ms.entry(height).and_modify(|it| *it = at_ms.min(*it)).or_insert(at_ms);
        }
        let slow = outcome.published_ms.iter().filter(|((host, height), _)| {
            [&self.slow, &self.sick].iter().any(|it| it.contains(&(*host as u8)))
                && measured.contains(&first_ms[height])
        });
        let mut lags_ms = Vec::from_iter(slow.map(|((_, height), at_ms)| at_ms - first_ms[height]));
        lags_ms.sort_unstable();
        let mut times_ms = Vec::from_iter(confirmed.chain([measured.end]));
        times_ms.sort_unstable();
        Figures {
            gap_ms: times_ms.windows(2).map(|it| it[1] - it[0]).max().unwrap_or(self.ms),
            lag_ms: lags_ms.last().map(|&most_ms| (lags_ms[lags_ms.len() / 2], most_ms)),
            bulk_percent: (100 * bulk).div_ceil((light + bulk).max(1)),
            clients: sent_in(measured.clone()),
            worst: periods.fold(Latency::default(), Latency::worse),
            flood: (self.flood > 0).then(|| Latency::of(outcome.flood_answers.iter())),
            confirmed_per_second: (times_ms.len() - 1) as u64 * self.scale * 1_000
                / (measured.end - measured.start).max(1),
            views: views.map(|(view, it)| (*view, it.at_ms - WARM_UP_MS, it.is_after_tc)).collect(),
            deposed: outcome.deposed.len(),
            checked: outcome.work.signatures as f64 / ever_confirmed,
            group: outcome.work.signatures * self.scale / outcome.work.checks.max(1),
            served: outcome.work.served as f64 / ever_confirmed,
        }
    }
}

/// f members: `first`, then those of `region`, then the lowest numbers.
fn faulty(scenario: &Scenario, first: &[u8], region: u8) -> Vec<u8> {
    let mut members = Vec::from_iter(0..scenario.size as u8);
    members.sort_by_key(|member| (!first.contains(member), member % 4 != region));
    members.truncate(scenario.max_faulty());
    members
}

/// Whether the member froze or was cut off before it answered. A real client would have gone to another.
fn is_cut_short(scenario: &Scenario, answer: &Answer) -> bool {
    let (member, answered_ms) = (MemberId(answer.host as u8), confirmed_ms(answer));
    scenario.faults.iter().any(|it| {
        matches!(it.fault, Fault::Pause | Fault::Partition)
            && matches!(it.target, Target::Members(all) if all.contains(member))
            && answer.sent_ms < it.at_ms + it.for_ms
            && answered_ms.is_none_or(|at_ms| at_ms >= it.at_ms)
    })
}

fn confirmed_ms(answer: &Answer) -> Option<u64> {
    answer.confirmed_early_ms.or(answer.confirmed_ms)
}

/// How long confirmed transactions took from their member, and how many were not confirmed.
#[derive(Clone, Copy, Debug, Default)]
pub struct Latency {
    /// The median.
    pub p50_ms: u64,
    /// The 99th percentile.
    pub p99_ms: u64,
    /// The longest.
    pub most_ms: u64,
    /// How many in a thousand were refused, rounded up.
    pub refused_permille: usize,
}

impl Latency {
    fn of<'a>(answers: impl Iterator<Item = &'a Answer>) -> Self {
        let all = Vec::from_iter(answers.map(|it| Some(confirmed_ms(it)? - it.sent_ms)));
        let mut waits_ms = Vec::from_iter(all.iter().flatten().copied());
        waits_ms.sort_unstable();
        let [p50_ms, p99_ms, most_ms] = [50, 99, 100].map(|percent| {
            let rank = waits_ms.len().saturating_sub(1) * percent / 100;
            waits_ms.get(rank).copied().unwrap_or(u64::MAX)
        });
        let refused_permille = ((all.len() - waits_ms.len()) * 1_000).div_ceil(all.len().max(1));
        Self { p50_ms, p99_ms, most_ms, refused_permille }
    }

    fn worse(self, other: Self) -> Self {
        Self {
            p50_ms: self.p50_ms.max(other.p50_ms),
            p99_ms: self.p99_ms.max(other.p99_ms),
            most_ms: self.most_ms.max(other.most_ms),
            refused_permille: self.refused_permille.max(other.refused_permille),
        }
    }
}

impl fmt::Display for Latency {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { p50_ms, p99_ms, most_ms, refused_permille } = *self;
        if most_ms == u64::MAX {
            return f.write_str("none confirmed");
        }
        let refused = refused_permille as f64 / 10.0;
        write!(f, "{p50_ms}/{p99_ms} ms, at most {most_ms}, {refused}% refused")
    }
}

/// What an [`Experiment`] measured.
#[derive(Clone, Debug)]
pub struct Figures {
    /// The measured clients' latency.
    pub clients: Latency,
    /// Each of those figures in the 5 s in which it was worst.
    pub worst: Latency,
    /// The longest time in which nothing was confirmed.
    pub gap_ms: u64,
    /// How much later than the first member the sick and the slow ones published a batch: the median, and the most.
    pub lag_ms: Option<(u64, u64)>,
    /// The flood's.
    pub flood: Option<Latency>,
    /// Of both together, in ordinary transactions.
    pub confirmed_per_second: u64,
    /// The share of all proposed transactions that was in bulk lanes, rounded up. The rest was light.
    pub bulk_percent: u64,
    /// The views that began, how far into the measurement, and whether after a TC.
    pub views: Vec<(View, u64, bool)>,
    /// How many healthy leaders lost their views by a TC.
    pub deposed: usize,
    /// The signatures that all members checked, for each confirmed transaction. Admission is left out.
    pub checked: f64,
    /// How many of them were checked together, on average.
    pub group: u64,
    /// The transactions that they served on request, for each confirmed one.
    pub served: f64,
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { clients, worst, flood, confirmed_per_second, views, deposed, .. } = self;
        write!(f, "{clients} | worst 5 s {}/{}", worst.p50_ms, worst.p99_ms)?;
        write!(f, " | longest gap {} ms", self.gap_ms)?;
        if let Some((median_ms, most_ms)) = self.lag_ms {
            write!(f, " | slow members {median_ms} ms behind, at most {most_ms}")?;
        }
        if let Some(flood) = flood {
            write!(f, " | flood {flood}")?;
        }
        let Self { checked, group, served, .. } = self;
        write!(f, " | checked {checked:.1} times in groups of {group}, served {served:.2} times")?;
        write!(f, " | {}% light, {}% bulk", 100 - self.bulk_percent, self.bulk_percent)?;
        write!(f, " | {confirmed_per_second} a second | {deposed} deposed | views")?;
        views.iter().try_for_each(|(view, at_ms, is_after_tc)| {
            write!(f, " {view}@{at_ms}{}", if *is_after_tc { "(TC)" } else { "" })
        })
    }
}
