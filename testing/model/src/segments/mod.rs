//! Can forcing contradict a certificate? A ledger closes rounds while a committee certifies
//! batches, posts them late or never, absorbs rounds and forgets ids.
//!
//! No step is ever obliged to happen, so every length of silence is tried. The ledger's clock may
//! read anything at each step, and log time need only rise. A committee of Byzantine members keeps no rule,
//! and then the promises are about the batches that the ledger accepts.

mod committee;
mod ledger;
mod promises;
mod rules;
mod state;

use stateright::{Model, Property};

pub use self::rules::Rule;
use self::state::{Batch, State, Time, Tx};
use crate::Findings;

/// The model, and its bounds.
#[derive(Clone, Debug, clap::Args)]
pub struct Segments {
    /// How many rounds the ledger closes.
    #[arg(long)]
    pub rounds: usize,
    /// The latest that any clock reads, and so the most batches. Expiries are 3 and 5.
    #[arg(long)]
    pub ticks: u8,
    /// Whether the whole committee is Byzantine.
    // Off because it checks only what the ledger enforces alone. Use it after changing the ledger's
    // rules. The gain is coverage, and was not measured (journal 031).
    #[arg(long)]
    pub byzantine: bool,
    /// Whether the transaction that expires last is signed to follow the first.
    // Off because that transaction then cannot be forced. Use it after changing S5 or S6. The gain
    // is coverage, and was not measured (journal 610).
    #[arg(long, conflicts_with = "byzantine")]
    pub ordered: bool,
    /// The rules left out.
    #[arg(long, value_delimiter = ',')]
    pub without: Vec<Rule>,
}

/// What happens next.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// The ledger gives a transaction a slot of the open round.
    Force(Tx),
    /// The ledger closes the open round, its clock reading this.
    Close(Time),
    /// A block commits, and its batch is certified.
    Commit {
        /// Its log time.
        log_time: Time,
        /// The round that it absorbs.
        round: Option<usize>,
        /// The transaction in its bundle.
        lane: Option<Tx>,
    },
    /// The oldest unposted batch reaches the ledger.
    Post,
    /// The index of ids becomes that of a member that started from an empty disk.
    Rebuild,
    /// A Byzantine committee certifies a batch, and the ledger accepts it.
    Forge(Batch),
}

impl Segments {
    /// Tries every run within the bounds, or stops at one that breaks a promise.
    pub fn explore(self, threads: usize) -> Findings {
        crate::explore(self.checker(), threads)
    }

    fn predecessor(&self, tx: Tx) -> Option<Tx> {
        (self.ordered && tx == Tx::Late).then_some(Tx::Early)
    }

    fn keeps(&self, rule: Rule) -> bool {
        !self.without.contains(&rule)
    }

    /// Whether `rule` is met, or is left out.
    fn obeys(&self, rule: Rule, is_met: bool) -> bool {
        is_met || !self.keeps(rule)
    }

    fn honest_steps(&self, state: &State, steps: &mut Vec<Step>) {
        steps.push(Step::Rebuild);
        steps.extend((state.ledger.posted < state.log.len()).then_some(Step::Post));
        for log_time in state::log_time(&state.log) + 1..=self.ticks {
            for round in self.absorbable(state, log_time).map(Some).chain([None]) {
                let lanes = Tx::ALL.map(Some).into_iter().chain([None]);
                steps.extend(lanes.map(|lane| Step::Commit { log_time, round, lane }));
            }
        }
    }
}

impl Model for Segments {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.ledger.rounds.len() < self.rounds {
            let clocks = 1..=self.ticks;
            let is_admitted = |&tx: &Tx| {
                self.predecessor(tx).is_none()
                    && clocks.clone().any(|clock| self.admits(state, tx, clock))
            };
            steps.extend(Tx::ALL.into_iter().filter(is_admitted).map(Step::Force));
            steps.extend(clocks.map(Step::Close));
        }
        if !self.byzantine {
            self.honest_steps(state, steps);
        } else if state::log_time(&state.log) < self.ticks {
            let forgeries = committee::forgeries(&state.log, self.rounds).into_iter();
            steps.extend(forgeries.filter(|batch| self.accepts(state, batch)).map(Step::Forge));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Force(tx) => {
                next.ledger.open.push(tx);
                next.ledger.slots.insert(tx);
            }
            Step::Close(clock) => self.close(&mut next, clock),
            Step::Commit { log_time, round, lane } => self.derive(&mut next, log_time, round, lane),
            Step::Post => next.ledger.posted += 1,
            Step::Rebuild => self.rebuild(&mut next),
            Step::Forge(batch) => {
                next.log.push(batch);
                next.ledger.posted += 1;
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = promises::always();
        properties.extend(promises::sometimes());
        if self.ordered {
            properties.extend(promises::of_signed_order());
        }
        if !self.byzantine {
            properties.extend(promises::sometimes_if_honest());
        }
        properties
    }
}
