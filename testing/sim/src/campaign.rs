//! Many seeds, on many threads.

use std::{collections::BTreeMap, fmt, ops::Range, thread};

use parking_lot::Mutex;

use crate::{
    Coverage, Duty, EpochCounts, Options, Outcome, Path, Promise, Scenario, Stall, Violation, run,
};

/// A range of seeds to play.
#[derive(Clone, Debug)]
pub struct Campaign {
    /// The seeds.
    pub seeds: Range<u64>,
    /// How many to play at a time.
    pub threads: usize,
    /// No more are begun once this many have failed.
    pub max_failures: usize,
    /// How to watch each.
    pub options: Options,
}

/// What a campaign found.
#[derive(Clone, Debug, Default)]
pub struct Summary {
    /// The seeds that failed.
    pub failures: BTreeMap<u64, Violation>,
    /// How many seeds were played with each size of committee.
    pub sizes: BTreeMap<usize, u64>,
    /// The rare paths taken.
    pub coverage: Coverage,
    /// What happened at changes of committee.
    pub epochs: EpochCounts,
    simulated_ms: u64,
    batches: u64,
    /// How many of them honest members stored with bare parts, once for each member.
    pub bare_batches: u64,
    /// With fewer copies: how many disks were restored, and how many owed batches were fetched.
    pub restored: (u64, u64),
    transactions: usize,
    /// The longest time from healing to recovery, and its seed.
    slowest: (u64, u64),
    /// For each duty, the stall that came closest to the liveness bound, and its seed.
    stalls: BTreeMap<Duty, (Stall, u64)>,
    /// Covers every step of every run, so a change that only moves code must leave it as it is.
    fingerprint: u64,
}

impl Campaign {
    /// Plays the [`Scenario::draw`] of each seed, and then of [`Scenario::STAGED_SEEDS`].
    pub fn run(&self) -> Summary {
        self.run_in_order(self.seeds.clone())
    }

    /// Plays the same seeds, but gets through those of small committees sooner. A run costs about
    /// the cube of its size, so this finds a rare failure for less, unless it needs a large one.
    pub fn run_cheapest_first(&self) -> Summary {
        let mut seeds = Vec::from_iter(self.seeds.clone());
        seeds.sort_by_cached_key(|&seed| {
            (seed - self.seeds.start + 1) * (Scenario::draw(seed).size as u64).pow(3)
        });
        self.run_in_order(seeds.into_iter())
    }

    fn run_in_order(&self, seeds: impl Iterator<Item = u64> + Send) -> Summary {
        let seeds = Mutex::new(seeds.chain(Scenario::STAGED_SEEDS));
        let summary = Mutex::new(Summary::default());
        let work = || {
            while summary.lock().failures.len() < self.max_failures {
                let Some(seed) = seeds.lock().next() else { break };
                let scenario = Scenario::draw(seed);
                let outcome = self.play(seed, &scenario);
                summary.lock().add(seed, &scenario, outcome);
            }
        };
        thread::scope(|scope| (0..self.threads).for_each(|_| drop(scope.spawn(work))));
        summary.into_inner()
    }

    /// Plays on a thread named after the seed, as a release build aborts on a panic and says no
    /// more than the thread's name.
    fn play(&self, seed: u64, scenario: &Scenario) -> Outcome {
        let played = thread::scope(|scope| {
            let named = thread::Builder::new().name(replay_command(seed));
            let play = || run(scenario, self.options.clone());
            named.spawn_scoped(scope, play).expect("a thread can be started").join()
        });
        played.unwrap_or_else(|_| Outcome {
            violation: Some(Violation { promise: Promise::Contract, what: "a panic".into() }),
            ..Outcome::default()
        })
    }
}

fn replay_command(seed: u64) -> String {
    format!("cargo run --release -p larkspur-sim -- replay {seed}")
}

impl Summary {
    fn add(&mut self, seed: u64, scenario: &Scenario, mut outcome: Outcome) {
        // The drawn seeds must take every other path, or a fault that is no longer drawn goes unseen.
        if Scenario::STAGED_SEEDS.contains(&seed) {
            outcome.coverage.keep_only(Path::LaneReopened);
        }
        *self.sizes.entry(scenario.size).or_default() += 1;
        self.coverage += &outcome.coverage;
        self.epochs += outcome.epochs;
        self.simulated_ms += outcome.ended_ms;
        self.batches += outcome.height.0;
        self.bare_batches += outcome.bare_batches;
        self.restored.0 += outcome.restored_disks;
        self.restored.1 += outcome.owed_batches;
        self.fingerprint ^= outcome.fingerprint;
        self.transactions += outcome.transactions;
        for (duty, stall) in outcome.stalls {
            let worst = self.stalls.entry(duty).or_default();
            *worst = std::cmp::max_by_key(*worst, (stall, seed), |it| (it.0.permille(), it.1));
        }
        match outcome.violation {
            Some(violation) => drop(self.failures.insert(seed, violation)),
            None => self.slowest = self.slowest.max((outcome.ended_ms - scenario.healed_ms, seed)),
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { sizes, batches, transactions, slowest: (slowest_ms, slowest_seed), .. } = self;
        write!(f, "{}", self.coverage)?;
        writeln!(f, "{} seeds; by size {sizes:?}", sizes.values().sum::<u64>())?;
        if self.epochs.closed > 0 {
            writeln!(f, "{:?}", self.epochs)?;
        }
        if self.bare_batches > 0 {
            writeln!(f, "{} batches were stored with bare parts", self.bare_batches)?;
        }
        if let (disks @ 1.., batches) = self.restored {
            writeln!(f, "{disks} disks were restored, and {batches} owed batches fetched")?;
        }
        let seconds = self.simulated_ms / 1_000;
        writeln!(f, "{seconds} simulated seconds, {batches} batches, {transactions} transactions")?;
        writeln!(f, "slowest recovery: {slowest_ms} ms, seed {slowest_seed}")?;
        for (duty, (stall, seed)) in &self.stalls {
            writeln!(f, "closest to the liveness bound: {duty:?} took {stall}, seed {seed}")?;
        }
        writeln!(f, "trace fingerprint: {:016x}", self.fingerprint)?;
        for (&seed, violation) in &self.failures {
            writeln!(f, "FAILED seed {seed}: {violation}\n    {}", replay_command(seed))?;
        }
        write!(f, "{} failed", self.failures.len())
    }
}
