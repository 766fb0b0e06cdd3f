//! A search for the attack that stalls the committee for longest.
//!
//! It evolves lists of [`Rule`]s. Each generation changes the best lists so far at random, runs
//! each result in the simulator, and keeps those that stalled honest members for longest. No script
//! is involved, so it can find attacks that nobody has thought of.

use std::{cmp::Reverse, fmt, thread};

use larkspur_proof::MemberId;
use larkspur_protocol::Tuning;
use parking_lot::Mutex;

use crate::{
    Attack, Fault, Kind, LastWrite, Options, Outcome, Scenario, Stall,
    policy::{Action, Audience, Rule, When},
    rng::Rng,
    run,
};

/// How many candidates a generation runs, and how many of the best so far are their parents.
const CHILDREN: usize = 32;
const PARENTS: usize = 8;
/// A population that has not improved for this many generations is replaced by a new one.
const STALE_GENERATIONS: u32 = 12;
const MAX_RULES: usize = 8;
const DELAYS_MS: &[u64] = &[0, 0, 0, 20, 50, 100, 200, 300, 450, 900, 2_000];

/// One attack to try, on a committee on one continent whose network is always timely.
#[derive(Clone, Debug, PartialEq, Eq, clap::Args)]
pub struct Candidate {
    /// The size of the committee.
    #[arg(long)]
    pub members: usize,
    /// The Byzantine members.
    #[arg(long, value_delimiter = ',', required = true)]
    pub attackers: Vec<u8>,
    /// The scripted attacks that they run.
    #[arg(long, value_delimiter = ',')]
    pub attack: Vec<Attack>,
    /// The rules that they follow.
    #[arg(long, value_delimiter = ',')]
    pub rules: Vec<Rule>,
    /// An honest member that is down for the first half of the run, and then restarts.
    #[arg(long)]
    pub restart: Option<u8>,
    /// How long the load lasts, in simulated time.
    #[arg(long, default_value_t = 60)]
    pub seconds: u64,
    /// How long each leader's term is.
    #[arg(long, default_value_t = Tuning::default().term_ms)]
    pub term_ms: u64,
    /// Decides all that is random.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

impl Candidate {
    /// The run that it describes.
    pub fn scenario(&self) -> Scenario {
        let calm = Scenario::continent(self.seed, self.members, self.seconds);
        let attacked = calm.attacked_by(&self.attackers, &self.attack);
        let tuning = Tuning { term_ms: self.term_ms, ..attacked.tuning };
        let scenario = Scenario { rules: self.rules.clone(), tuning, ..attacked };
        match self.restart {
            Some(it) => scenario.with(0, self.seconds * 500, &[it], Fault::Crash(LastWrite::Kept)),
            None => scenario,
        }
    }

    fn draw(search: &Search, rng: &mut Rng) -> Self {
        let mut candidate = Self {
            members: search.members,
            attackers: Vec::new(),
            attack: Vec::new(),
            rules: (0..rng.within(1..=MAX_RULES as u64)).map(|_| draw_rule(rng)).collect(),
            restart: None,
            seconds: search.seconds,
            term_ms: search.term_ms,
            seed: 0,
        };
        candidate.draw_members(search.restart, rng);
        candidate
    }

    fn draw_members(&mut self, has_restart: bool, rng: &mut Rng) {
        let calm = Scenario::calm(0, self.members);
        let attackers = rng.some_of(calm.everyone(), calm.max_faulty());
        let honest = Scenario { byzantine: attackers, ..calm }.honest();
        let restart = rng.some_of(honest, 1).iter().next().filter(|_| has_restart);
        self.attackers = attackers.iter().map(|MemberId(number)| number).collect();
        (self.restart, self.seed) = (restart.map(|member| member.0), rng.within(0..=999));
    }

    fn mutate(&mut self, partner: &Self, rng: &mut Rng) {
        let (at, fresh) = (rng.index(self.rules.len()), draw_rule(rng));
        let has_room = self.rules.len() < MAX_RULES;
        match rng.within(1..=12) {
            1..=3 if has_room => self.rules.push(fresh),
            4 if has_room => self.rules.push(rng.one_of(&partner.rules)),
            5 if self.rules.len() > 1 => drop(self.rules.remove(at)),
            6 => self.rules[at].audience = fresh.audience,
            7 => self.rules[at].when = fresh.when,
            8 => self.rules[at].delay_ms = fresh.delay_ms,
            9 => self.rules[at].action = fresh.action,
            10 => self.draw_members(self.restart.is_some(), rng),
            // These two scripts only set the pace of the attacker's replica.
            11 => {
                let paces = [None, Some(Attack::SlowLeader), Some(Attack::FastLeader)];
                self.attack = rng.one_of(&paces).into_iter().collect();
            }
            _ => self.rules[at] = fresh,
        }
    }
}

/// Withholding, consensus messages and rules that always apply are drawn more often than the rest.
fn draw_rule(rng: &mut Rng) -> Rule {
    fn biased<T: Copy>(rng: &mut Rng, likely: &[T], all: &[T]) -> T {
        let choices = if rng.percent(50) { likely } else { all };
        rng.one_of(choices)
    }
    Rule {
        action: biased(rng, &[Action::Withhold], Action::ALL),
        kind: biased(rng, &[Kind::Proposal, Kind::Vote, Kind::Timeout, Kind::Complaint], Kind::ALL),
        audience: biased(rng, &[Audience::All], Audience::ALL),
        when: biased(rng, &[When::Always], When::ALL),
        delay_ms: rng.one_of(DELAYS_MS),
    }
}

/// The command that replays it.
impl fmt::Display for Candidate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fn list(flag: &str, values: &[impl ToString]) -> String {
            let values = Vec::from_iter(values.iter().map(ToString::to_string)).join(",");
            if values.is_empty() { values } else { format!(" --{flag} {values}") }
        }
        let Self { members, seconds, term_ms, seed, .. } = self;
        write!(f, "cargo run --release -p larkspur-sim -- attack --members {members}")?;
        write!(f, " --seconds {seconds} --term-ms {term_ms} --seed {seed}")?;
        f.write_str(&list("attackers", &self.attackers))?;
        write!(f, "{}{}", list("restart", self.restart.as_slice()), list("attack", &self.attack))?;
        f.write_str(&list("rules", &self.rules))
    }
}

/// A candidate, and what it achieved.
#[derive(Clone, Debug)]
pub struct Trial {
    /// The attack.
    pub candidate: Candidate,
    /// The promise that it broke, if any.
    pub violation: Option<crate::Violation>,
    /// The stall that came closest to the liveness bound.
    pub stall: Stall,
    /// How many healthy leaders lost their views. A long stall is many of those in a row.
    pub deposed: usize,
}

impl Trial {
    /// Runs the candidate on a thread that is named after it, so that a panic says how to replay it.
    fn of(candidate: Candidate) -> Self {
        let scenario = candidate.scenario();
        let named = thread::Builder::new().name(candidate.to_string());
        let running = named.spawn(move || run(&scenario, Options::default()));
        let Outcome { violation, stalls, deposed, .. } =
            running.expect("a thread can be started").join().expect("the run has panicked");
        let stall = stalls.into_values().max_by_key(|stall| stall.permille()).unwrap_or_default();
        Self { candidate, violation, stall, deposed: deposed.len() }
    }

    fn score(&self) -> (bool, u64) {
        (self.violation.is_some(), self.stall.permille() + 100 * self.deposed as u64)
    }

    /// Removes each rule without which the attack still breaks a promise.
    fn shrink(self) -> Self {
        (0..self.candidate.rules.len()).rev().fold(self, |best, at| {
            let mut smaller = best.candidate.clone();
            smaller.rules.remove(at);
            Some(Self::of(smaller)).filter(|trial| trial.violation.is_some()).unwrap_or(best)
        })
    }
}

/// One search. Its result depends on neither the number of threads nor the machine.
#[derive(Clone, Debug, clap::Args)]
pub struct Search {
    /// The size of the committee, of which f attack.
    #[arg(long, default_value_t = 4)]
    pub members: usize,
    /// How many attacks to try.
    #[arg(long, default_value_t = 2_000)]
    pub runs: usize,
    /// How long the load lasts in each, in simulated time. A stall is followed beyond that.
    #[arg(long, default_value_t = 12)]
    pub seconds: u64,
    /// How long each leader's term is. Short ones give a short run many changes of leader.
    #[arg(long, default_value_t = 1_000)]
    pub term_ms: u64,
    /// Restart an honest member in each, so that catching up can be attacked.
    // Off because it searches other scenarios than CI's. Use it after changing how members catch
    // up. The gain is coverage, and was not measured (journal 097).
    #[arg(long)]
    pub restart: bool,
    /// Decides which are tried.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

impl Search {
    /// Returns the first attack that breaks a promise, or else the most harmful one, and how many it had tried by then.
    pub fn run(&self, threads: usize) -> (Trial, usize) {
        let mut rng = Rng::new(self.seed);
        let (mut parents, mut stale) = (Vec::<Trial>::new(), 0);
        let mut worst: Option<(Trial, usize)> = None;
        for tried in (1..=self.runs.div_ceil(CHILDREN).max(1)).map(|done| done * CHILDREN) {
            let children = (0..CHILDREN).map(|_| self.breed(&parents, &mut rng)).collect();
            let best_before = parents.first().map(Trial::score);
            // Children come first, so that one which ties replaces its parent and the search drifts.
            parents = [run_all(children, threads), parents].concat();
            parents.sort_by_key(|trial| Reverse(trial.score()));
            if parents[0].violation.is_some() {
                return (parents.swap_remove(0).shrink(), tried);
            }
            if worst.as_ref().is_none_or(|(worst, _)| worst.score() < parents[0].score()) {
                worst = Some((parents[0].clone(), tried));
            }
            // Variants that stall for equally long are mostly one attack with different spare rules.
            parents.dedup_by_key(|trial| (trial.stall, trial.deposed));
            stale = if Some(parents[0].score()) > best_before { 0 } else { stale + 1 };
            parents.truncate(if stale < STALE_GENERATIONS { PARENTS } else { 0 });
        }
        worst.expect("there was a generation")
    }

    fn breed(&self, parents: &[Trial], rng: &mut Rng) -> Candidate {
        if parents.is_empty() || rng.percent(15) {
            return Candidate::draw(self, rng);
        }
        let mut child = parents[rng.index(parents.len())].candidate.clone();
        let partner = &parents[rng.index(parents.len())].candidate;
        (0..rng.within(1..=3)).for_each(|_| child.mutate(partner, rng));
        child
    }
}

/// Runs the candidates side by side, and returns their trials in the same order.
fn run_all(candidates: Vec<Candidate>, threads: usize) -> Vec<Trial> {
    let (waiting, done) = (Mutex::new(candidates.into_iter().enumerate()), Mutex::new(Vec::new()));
    let work = || {
        for (place, candidate) in std::iter::from_fn(|| waiting.lock().next()) {
            let trial = Trial::of(candidate);
            done.lock().push((place, trial));
        }
    };
    thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    let mut done = done.into_inner();
    done.sort_by_key(|&(place, _)| place);
    done.into_iter().map(|(_, trial)| trial).collect()
}
