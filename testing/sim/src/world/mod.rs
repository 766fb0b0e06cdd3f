//! One run: the hosts, the ledger and the clients, and the event queue that moves them through time.

mod copies;
mod damage;
mod entry;
mod epochs;
mod faults;
mod healing;
mod host;
mod jobs;
mod liveness;
mod outside;
mod parts;
mod standby;
mod stepping;
mod trace;
mod watching;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use bytes::Bytes;
use larkspur_proof::{CertifiedHeader, Digest, EarlyHeader, Height, MemberId, MemberSet};
use larkspur_protocol::{BlockId, Event, Job, Message, Rank, SyncKind, View};

pub use self::epochs::EpochCounts;
use self::{epochs::Epochs, healing::Goal, host::Host, liveness::Timely};
use crate::{
    Answer, Coverage, Duty, Planned, Promise, Scenario, Stall, Violation, Work,
    bandwidth::Bandwidth,
    clients::Clients,
    keys::Keyring,
    ledger::Ledger,
    network::{Address, Condition, Network},
    oracle::{CertifiedLog, Verdict},
    rng::{Rng, mix},
};

/// What every right wall clock shows when a run begins.
const START_UNIX_MS: u64 = 1_800_000_000_000;
/// How long a message from a peer that is not read waits before it is offered again.
const UNREAD_MS: u64 = 250;

/// How to watch a run. It plays the same way regardless.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// Print all that happens.
    pub trace: bool,
    /// If any are listed, play on past all other promises that are broken.
    pub only: Vec<Promise>,
}

/// How a run went.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Outcome {
    /// The first broken promise, which ended the run.
    pub violation: Option<Violation>,
    /// When it ended.
    pub ended_ms: u64,
    /// How long the certified log is.
    pub height: Height,
    /// How many transactions have a position in it.
    pub transactions: usize,
    /// The rare paths taken.
    pub coverage: Coverage,
    /// What became of each transaction that an honest member was given, and answered for.
    pub answers: Vec<Answer>,
    /// The same for the transactions of floods.
    pub flood_answers: Vec<Answer>,
    /// For each duty, the stall that came closest to the liveness bound.
    pub stalls: BTreeMap<Duty, Stall>,
    /// The views that ended in a TC in a timely network, although their leaders were healthy.
    pub deposed: BTreeSet<View>,
    /// How each view began that an honest member entered.
    pub views: BTreeMap<View, ViewStart>,
    /// When an honest member last voted to skip each member's view (T7).
    pub skipped_ms: BTreeMap<MemberId, u64>,
    /// When each host that stopped serving because it saw no progress first did so.
    pub stalled_ms: BTreeMap<usize, u64>,
    /// Freshness (R7): the oldest that an honest member's proof of being in sync grew while it took
    /// transactions. Having none counts as having one from the start of the run.
    pub oldest_proof_ms: u64,
    /// The most unsequenced bundles of one lane that an honest member ever held.
    pub most_bundles: usize,
    /// Each different header that an honest member published.
    pub published: BTreeMap<(Height, Digest), Arc<CertifiedHeader>>,
    /// The same for early certificates.
    pub published_early: BTreeMap<(Height, Digest), Arc<EarlyHeader>>,
    /// The checkpoint of each header in `published`, which evidence may need (A3).
    pub checkpoints: BTreeMap<Digest, Bytes>,
    /// For each lane and height, the honest members that said they had checked it.
    pub checkers: BTreeMap<(MemberId, Height), MemberSet>,
    /// How many signatures each host began to check, and when.
    pub checked: BTreeMap<(usize, u64), usize>,
    /// How much the members did.
    pub work: Work,
    /// With limited bandwidth, how many bytes each host was sent, and how many it sent.
    pub bytes: BTreeMap<usize, [u64; 2]>,
    /// How many batches honest members stored with bare parts.
    pub bare_batches: u64,
    /// How many owed batches members fetched whole (R23).
    pub owed_batches: u64,
    /// With fewer copies, how often a member was ready again after its disk was lost or damaged.
    pub restored_disks: u64,
    /// The holders that each honest member named, and when (J2).
    pub holders: BTreeMap<(MemberId, u64), MemberSet>,
    /// When each honest host published each batch.
    pub published_ms: BTreeMap<(usize, Height), u64>,
    /// How often a log was damaged.
    pub damaged_logs: u64,
    /// How many damaged batches were replaced.
    pub repaired_batches: u64,
    /// How many timeouts members sent while they were recovering (R16).
    pub followed_survivors: u64,
    /// What happened at changes of committee.
    pub epochs: EpochCounts,
    /// Depends on every step of every member.
    pub fingerprint: u64,
}

/// How the first honest member entered a view.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ViewStart {
    /// When.
    pub at_ms: u64,
    /// Whether the view before failed, and was not handed over.
    pub is_after_tc: bool,
}

/// Plays a scenario until a promise is broken, or the committee has recovered from its faults.
/// With more than f dishonest members, it ends when the faults do, and most promises are off.
pub fn run(scenario: &Scenario, options: Options) -> Outcome {
    let mut world = World::new(scenario, options);
    world.begin();
    while !world.is_over && world.outcome.violation.is_none() {
        let mut earliest = world.queue.first_entry().expect("there is always a next tick");
        world.now_ms = *earliest.key();
        match earliest.get_mut().pop_front() {
            Some(scheduled) => world.dispatch(scheduled),
            None => drop(earliest.remove()),
        }
    }
    Outcome {
        ended_ms: world.now_ms,
        height: world.log.height(),
        transactions: world.log.transactions(),
        answers: world.clients.answers,
        flood_answers: world.flooder.answers,
        ..world.outcome
    }
}

/// An entry of the event queue. A `life` says which start of the host is meant.
enum Scheduled {
    Message { from: Address, to: usize, life: u32, generation: u32, message: Message },
    Event { host: usize, life: u32, event: Box<Event> },
    Synced { host: usize, life: u32, kind: SyncKind },
    Job { host: usize, life: u32, job: Job, left_ms: u64 },
    Step { host: usize },
    Transfer,
    FaultBegins(usize),
    FaultEnds(usize),
    Submission,
    Flood(usize),
    RoundCloses,
    Tick,
}

struct World<'a> {
    scenario: &'a Scenario,
    options: Options,
    rng: Rng,
    /// Times the jobs of all members.
    job_rng: Rng,
    now_ms: u64,
    queue: BTreeMap<u64, VecDeque<Scheduled>>,
    conditions: Vec<Condition>,
    /// The scenario's faults, and then those that steps of its changes have set off.
    faults: Vec<Planned>,
    epochs: Epochs,
    hosts: Vec<Host>,
    network: Network,
    /// The messages that wait for bandwidth, if that is limited. The ledger is the host after the last.
    bandwidth: Option<Bandwidth<Message>>,
    ledger: Ledger,
    clients: Clients,
    flooder: Clients,
    log: CertifiedLog,
    /// When an honest member first published each height, with a certificate of either kind.
    published_ms: BTreeMap<Height, u64>,
    /// The blocks that honest members have written. A crash can keep the vote from leaving.
    written_blocks: BTreeMap<Rank, BTreeSet<Digest>>,
    /// The honest machines that have sent a vote for each block.
    voters: BTreeMap<BlockId, MemberSet>,
    /// The current timely period, if the network is in one.
    timely: Option<Timely>,
    /// Until when the faults so far can still have an effect.
    disturbed_until_ms: u64,
    /// Set when the faults heal.
    goal: Option<Goal>,
    is_over: bool,
    /// Whether more than f members have been forgetful or dishonest at one time (R15).
    may_call_roll: bool,
    outcome: Outcome,
}

impl<'a> World<'a> {
    fn new(scenario: &'a Scenario, options: Options) -> Self {
        let mut rng = Rng::new(scenario.seed);
        let keyring = Keyring::of(scenario);
        let committee = &keyring.fixture.committee;
        let members = scenario.everyone().iter().chain(scenario.twins.iter());
        let addresses = members.enumerate().map(|(host, member)| Address { host, member });
        let hosts: Vec<_> =
            addresses.map(|address| Host::new(scenario, address, rng.fork())).collect();
        let (network, clients) = (rng.fork(), rng.fork());
        let epochs = Epochs::new(scenario, &keyring, rng.secret());
        let with_dishonest =
            |it: &Keyring| (it.fixture.committee.clone(), it.seats(scenario.dishonest()).len());
        Self {
            scenario,
            options,
            job_rng: Rng::new(mix(&[scenario.seed])),
            now_ms: 0,
            queue: BTreeMap::new(),
            conditions: Vec::new(),
            network: Network::new(scenario, hosts.len(), network),
            bandwidth: scenario.bandwidth_mbit.map(|mbit| {
                let percents = (0..hosts.len()).map(|host| scenario.machines.link_percent(host));
                Bandwidth::new(percents.chain([100]).map(|percent| mbit * percent / 100))
                    .with_slow_start(scenario.machines.slow_start_ms)
            }),
            ledger: Ledger::new(keyring.fixture.clone()),
            clients: Clients::new(committee, scenario.traffic, hosts.len(), clients),
            flooder: Clients::new(
                committee,
                scenario.traffic,
                hosts.len(),
                Rng::new(!scenario.seed),
            ),
            log: CertifiedLog::new(epochs.keyrings.iter().map(with_dishonest).collect()),
            published_ms: BTreeMap::new(),
            written_blocks: BTreeMap::new(),
            voters: BTreeMap::new(),
            faults: scenario.faults.clone(),
            timely: None,
            disturbed_until_ms: 0,
            goal: None,
            is_over: false,
            may_call_roll: false,
            outcome: Outcome::default(),
            epochs,
            hosts,
            rng,
        }
    }

    fn begin(&mut self) {
        for (number, planned) in self.scenario.faults.iter().enumerate() {
            self.after(planned.at_ms, Scheduled::FaultBegins(number));
            self.after(planned.at_ms + planned.for_ms, Scheduled::FaultEnds(number));
        }
        for (number, flood) in self.scenario.floods.iter().enumerate() {
            self.after(flood.at_ms, Scheduled::Flood(number));
        }
        let traffic = self.scenario.traffic;
        (0..traffic.clients).for_each(|_| self.after(traffic.from_ms, Scheduled::Submission));
        self.after(0, Scheduled::Tick);
        self.transfer();
        self.after(self.scenario.round_ms, Scheduled::RoundCloses);
        self.restart_hosts();
    }

    fn dispatch(&mut self, scheduled: Scheduled) {
        match scheduled {
            Scheduled::Message { from, to, life, generation, message } => {
                let status = self.hosts[to].process.as_ref().map(|process| process.status);
                let Some(seat) = self.keyring_of(to).seat(from.member) else { return };
                if status.is_some_and(|status| status.throttled.contains(seat)) {
                    let waiting = Scheduled::Message { from, to, life, generation, message };
                    self.after(UNREAD_MS, waiting);
                } else if self.network.link(from.host, to).generation == generation {
                    self.deliver(to, life, Event::Message(seat, message));
                }
            }
            Scheduled::Event { host, life, event } => self.deliver(host, life, *event),
            Scheduled::Synced { host, life, kind } => self.finish_sync(host, life, kind),
            Scheduled::Job { host, life, job, left_ms } => self.run_job(host, life, job, left_ms),
            Scheduled::Step { host } => self.step(host),
            Scheduled::Transfer => self.transfer(),
            Scheduled::FaultBegins(number) => self.begin_fault(number),
            Scheduled::FaultEnds(number) => self.end_fault(number),
            Scheduled::Submission => self.submit_load(),
            Scheduled::Flood(number) => self.flood(number),
            Scheduled::RoundCloses => self.close_round(),
            Scheduled::Tick => self.tick(),
        }
    }

    fn after(&mut self, wait_ms: u64, scheduled: Scheduled) {
        self.queue.entry(self.now_ms + wait_ms).or_default().push_back(scheduled);
    }

    /// Gives a host an event after a while, unless it has crashed by then.
    fn send_event(&mut self, wait_ms: u64, host: usize, event: Event) {
        let life = self.hosts[host].life;
        self.after(wait_ms, Scheduled::Event { host, life, event: Box::new(event) });
    }

    fn unix_ms(&self) -> u64 {
        START_UNIX_MS + self.now_ms
    }

    fn is_beyond_f(&self) -> bool {
        !self.scenario.is_within_f(self.scenario.dishonest())
    }

    /// Ends the run if the verdict is a violation that counts.
    fn judge(&mut self, verdict: Verdict) {
        let Err(violation) = verdict else { return };
        let only = &self.options.only;
        let is_excused = !(only.is_empty() || only.contains(&violation.promise))
            || (self.is_beyond_f() && !violation.promise.holds_beyond_f());
        // A run that grows without bound would take for ever.
        self.is_over |= violation.promise == Promise::Bounded;
        if !is_excused {
            self.outcome.violation.get_or_insert(violation);
        }
    }

    fn fingerprint(&mut self, host: usize, what: u64) {
        self.outcome.fingerprint = mix(&[self.outcome.fingerprint, self.now_ms, host as u64, what]);
    }
}
