//! One measurement of latency and throughput, on machines like real ones, described by flags.

mod figures;

use std::fs;

use clap::Parser;
use larkspur_proof::MemberSet;
use larkspur_protocol::Tuning;

pub use self::figures::{Figures, Latency};
use crate::{Attack, Fault, Flood, LastWrite, Machines, Scenario, Traffic};

/// Left out of the figures. The load, and the faults that last to the end, begin within it.
const WARM_UP_MS: u64 = 2_000;
/// When a sudden fault begins.
const FAULT_MS: u64 = WARM_UP_MS + 1_000;
/// The size of an ordinary transaction, and how much of that is not its payload.
const TRANSACTION_BYTES: usize = 382;
const ENVELOPE_BYTES: usize = 126;

/// A committee, its load, and what goes wrong. Rates are in thousands of
/// ordinary transactions a second.
#[derive(Clone, Debug, Parser)]
pub struct Experiment {
    /// The size of the committee.
    #[arg(long, default_value_t = 31, value_parser = clap::value_parser!(u8).range(4..=100))]
    members: u8,
    /// How many members store each payload under a high load, from f+2 [default: a quorum].
    #[arg(long)]
    copies: Option<u32>,
    /// A square CSV table of round trips between regions, in ms [default: four regions of one continent].
    #[arg(long, value_name = "FILE", value_parser = Topology::read)]
    topology: Option<Topology>,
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
    /// Links differ as on real machines, from 42% to 153% of `--mbit`, and checks take up to 1.7 times as long.
    #[arg(long)]
    uneven: bool,
    /// Clients choose members in proportion to their links, as the SDK does in the long run.
    #[arg(long, requires = "uneven")]
    clients_follow_links: bool,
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
    #[arg(long, value_name = "REGION")]
    down: Option<usize>,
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
    /// The leader is dead for 3 s from a second into the measurement, and `--regions` for 5 s from 9 s.
    #[arg(long)]
    failures: bool,
    /// The regions that fail.
    #[arg(long, value_delimiter = ',', default_value = "1", requires = "failures")]
    regions: Vec<usize>,
    /// Every third member is dead for this long from a second into the measurement. As many others
    /// die for good 3 s after those return.
    #[arg(long, value_name = "MS")]
    swap: Option<u64>,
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

/// One-way delays between regions.
#[derive(Clone, Debug)]
struct Topology(Vec<Vec<u64>>);

impl Topology {
    fn read(path: &str) -> Result<Self, String> {
        let table = fs::read_to_string(path).map_err(|error| error.to_string())?;
        let one_way = |cell: &str| cell.trim().parse().map(|trip_ms: u64| trip_ms.div_ceil(2));
        let rows = table.lines().map(|row| row.split(',').map(one_way).collect());
        let rows: Vec<Vec<_>> = rows.collect::<Result<_, _>>().map_err(|it| it.to_string())?;
        let is_square = !rows.is_empty() && rows.iter().all(|row| row.len() == rows.len());
        is_square.then_some(Self(rows)).ok_or("the table is not square".into())
    }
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
            let fails = |&it: &u8| self.regions.contains(&region_of(&scenario, it));
            let region = Vec::from_iter((0..self.members).filter(fails));
            scenario = scenario.with(FAULT_MS, 3_000, &leaders[..1], killed);
            scenario = scenario.with(FAULT_MS + 8_000, 5_000, &region, killed);
        }
        if let Some(down_ms) = self.swap {
            let third = |first| (first..self.members).step_by(3).take(scenario.max_faulty());
            let [first, second] = [0, 1].map(|it| Vec::from_iter(third(it)));
            scenario = scenario.with(FAULT_MS, down_ms, &first, killed);
            scenario = scenario.with(FAULT_MS + down_ms + 3_000, 1, &second, Fault::Death);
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
            copies: self.copies,
            machines: Machines {
                jitter_ms,
                stall_percent,
                message_us,
                kib_us,
                slow_start_ms,
                further_ids: self.scale - 1,
                are_uneven: self.uneven,
                clients_follow_links: self.clients_follow_links,
            },
            tuning: Tuning {
                block_ms,
                bundle_ms,
                term_ms,
                bare_parts_from_mbit: self.bare_parts_from_mbit,
                ..light.tuning
            },
            delays_ms: self.topology.clone().map_or(light.delays_ms, |it| it.0),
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
}

/// f members: `first`, then those of `region`, then the lowest numbers.
fn faulty(scenario: &Scenario, first: &[u8], region: usize) -> Vec<u8> {
    let mut members = Vec::from_iter(0..scenario.size as u8);
    members.sort_by_key(|&it| (!first.contains(&it), region_of(scenario, it) != region));
    members.truncate(scenario.max_faulty());
    members
}

fn region_of(scenario: &Scenario, member: u8) -> usize {
    usize::from(member) % scenario.delays_ms.len()
}
