//! The latency of honest members' clients under an attack or an outage, in simulated time. Members'
//! CPU is unlimited here, so a flood looks cheaper than it is.

use std::{sync::mpsc, thread};

use larkspur_proof::{CertificateKind, MemberId};
use larkspur_sim::{Answer, Attack, Fault, Options, Outcome, Scenario, Target, Traffic, Work, run};
use parking_lot::Mutex;

/// Left out of the figures, as members refuse until they have found each other.
const WARM_UP_MS: u64 = 2_000;

/// How long members stay frozen. Their rows are for that time, and a second on each side.
const FROZEN_MS: u64 = 3_000;

/// Attacks that do more harm together than apart.
const MIXES: &[&[Attack]] = {
    use Attack::*;
    &[
        &[PrivateBundles, DecoyVotes, InstantHandover, FalseComplaints],
        &[LargePrivateBundles, DecoyVotes, InstantHandover, FalseComplaints],
        &[LargePrivateBundles, FalseAcknowledgements, Abstain, FalseComplaints],
        &[Overfull, Abstain, FalseComplaints],
        &[Halves, Abstain, FalseComplaints],
        &[Halves, OutrunAndCensor],
        &[Scarce, FalseAcknowledgements, Abstain, MuteLeader, FalseComplaints],
    ]
};

/// Attacks that are run together.
pub type Mix = Vec<Attack>;

/// The names have commas between them.
pub fn parse_mix(names: &str) -> Result<Mix, String> {
    names.split(',').map(|name| clap::ValueEnum::from_str(name, false)).collect()
}

/// What every row of a table has in common.
#[derive(clap::Args)]
pub struct Table {
    /// The size of the committee.
    #[arg(long, default_value_t = 31, value_parser = clap::value_parser!(u8).range(4..=100))]
    members: u8,
    /// How long to measure each row, in simulated time.
    #[arg(long, default_value_t = 40)]
    seconds: u64,
    /// The mean time between the transactions of each of four clients. A lighter load runs faster.
    #[arg(long, default_value_t = 1)]
    gap_ms: u64,
    /// What each member can send, and what it can receive, in Mbit/s [default: no limit].
    #[arg(long)]
    mbit: Option<u64>,
    /// The kind of certificate that clients ask for: `early` or `final`.
    #[arg(long, default_value_t)]
    certificate: CertificateKind,
}

impl Table {
    /// With f Byzantine members, for each of `mixes`, or else for each attack and each known mix.
    pub fn of_attacks(&self, mixes: &[Mix], threads: usize) -> bool {
        let byzantine = (0..(self.members - 1) / 3).map(|nth| MemberId(3 * nth)).collect();
        let attacked = |attacks: &[Attack]| {
            let name = Vec::from_iter(attacks.iter().map(Attack::to_string)).join(",");
            (name, Scenario { byzantine, attacks: attacks.to_vec(), ..self.continent() })
        };
        let known = Attack::withstood()
            .map(std::slice::from_ref)
            .chain(MIXES.iter().copied())
            .filter(|_| mixes.is_empty());
        self.measure(known.chain(mixes.iter().map(Vec::as_slice)).map(attacked), threads)
    }

    /// With f down, for each region: all of it, and the lowest numbers of the others. Then with as
    /// many frozen in mid-run, the leader first.
    pub fn of_outages(&self, regions: &[u8], threads: usize) -> bool {
        let faulty = |first: &[u8], region| {
            let mut members = Vec::from_iter(0..self.members);
            members.sort_by_key(|member| (!first.contains(member), member % 4 != region));
            members[..self.continent().max_faulty()].to_vec()
        };
        let down = |region| {
            let scenario = self.continent().with(500, 1, &faulty(&[], region), Fault::Death);
            (format!("region {region} down"), scenario)
        };
        let frozen = |region| {
            let short = Scenario { healed_ms: WARM_UP_MS + FROZEN_MS + 2_000, ..self.continent() };
            let members = faulty(&short.leaders([1]), region);
            let scenario = short.with(WARM_UP_MS + 1_000, FROZEN_MS, &members, Fault::Pause);
            (format!("region {region} frozen"), scenario)
        };
        let regions = regions.iter().copied();
        self.measure(regions.clone().map(down).chain(regions.map(frozen)), threads)
    }

    /// Prints the table, and says whether every promise held.
    fn measure(&self, cases: impl Iterator<Item = (String, Scenario)>, threads: usize) -> bool {
        let cases = [("none".into(), self.continent())].into_iter().chain(cases);
        let with_channel = |(name, scenario): (String, Scenario)| {
            let (sender, receiver) = mpsc::sync_channel(1);
            ((scenario.clone(), sender), (name, scenario, receiver))
        };
        let (runs, rows): (Vec<_>, Vec<_>) = cases.map(with_channel).unzip();
        let runs = Mutex::new(runs.into_iter());
        println!(
            "| fault | p50 ms | p99 ms | most ms | healthy leaders replaced | blocks a second | \
             a member's steps for each block | syncs | messages | writes |"
        );
        println!("|---|---|---|---|---|---|---|---|---|---|");
        thread::scope(|scope| {
            for _ in 0..threads {
                scope.spawn(|| {
                    while let Some((scenario, sender)) = { runs.lock().next() } {
                        sender.send(run(&scenario, Options::default())).expect("its row waits");
                    }
                });
            }
            rows.into_iter().fold(true, |have_held, (name, scenario, receiver)| {
                let outcome = receiver.recv().expect("a panic has been reported");
                self.print_row(&name, &scenario, &outcome);
                have_held && outcome.violation.is_none()
            })
        })
    }

    fn print_row(&self, name: &str, scenario: &Scenario, outcome: &Outcome) {
        // Real clients leave a frozen member, and these do not.
        let is_spared = |answer: &&Answer| {
            let member = MemberId(answer.host as u8);
            let hits = |target| matches!(target, Target::Members(all) if all.contains(member));
            !scenario.faults.iter().any(|planned| hits(planned.target))
        };
        let measured = WARM_UP_MS..scenario.healed_ms;
        let answers = outcome.answers.iter().filter(is_spared);
        let answers = answers.filter(|answer| measured.contains(&answer.sent_ms));
        let [p50, p99, most] = percentiles(answers, self.certificate, [50, 99, 100]);
        let (deposed, blocks) =
            (outcome.deposed.len(), outcome.height.0 * 1_000 / scenario.healed_ms);
        let Work { steps, syncs, messages, writes, batches, .. } = outcome.work;
        let work = [steps, syncs, messages, writes]
            .map(|count| format!("{:.1}", count as f64 / batches as f64))
            .join(" | ");
        println!("| {name} | {p50} | {p99} | {most} | {deposed} | {blocks} | {work} |");
        if let Some(violation) = &outcome.violation {
            println!("FAILED {violation}");
        }
    }

    /// Default settings. The default load keeps every lane busy.
    fn continent(&self) -> Scenario {
        let light = Scenario::continent(0, self.members.into(), WARM_UP_MS / 1_000 + self.seconds);
        let traffic = Traffic { clients: 4, gap_ms: self.gap_ms, ..light.traffic };
        let wants_final = self.certificate == CertificateKind::Final;
        Scenario { traffic, wants_final, bandwidth_mbit: self.mbit, ..light }
    }
}

/// A transaction that was not confirmed counts as infinitely slow.
fn percentiles<'a>(
    answers: impl Iterator<Item = &'a Answer>,
    kind: CertificateKind,
    of: [usize; 3],
) -> [String; 3] {
    let latency_ms = |answer: &Answer| {
        let early_ms = answer.confirmed_early_ms.filter(|_| kind == CertificateKind::Early);
        early_ms.or(answer.confirmed_ms).map_or(u64::MAX, |at_ms| at_ms - answer.sent_ms)
    };
    let mut latencies_ms: Vec<_> = answers.map(latency_ms).collect();
    latencies_ms.sort_unstable();
    of.map(|percent| match latencies_ms.get(latencies_ms.len().saturating_sub(1) * percent / 100) {
        None | Some(&u64::MAX) => "never".into(),
        Some(latency_ms) => latency_ms.to_string(),
    })
}
