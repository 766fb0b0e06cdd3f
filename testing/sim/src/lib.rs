//! The protocol under seeded faults and Byzantine members.
//!
//! A [`Scenario`] says who the members are and what goes wrong. [`run`] plays it on the production
//! [`Replica`](larkspur_protocol::Replica) and [`LedgerState`](larkspur_ledger::LedgerState), in simulated time, while
//! an oracle that sees everything checks each [`Promise`]. The same scenario always plays the same
//! way. `docs/testing.md` says how to use it.

mod attacks;
mod bandwidth;
mod campaign;
mod change;
mod clients;
mod coverage;
mod disk;
mod draw;
mod draw_copies;
mod experiment;
mod keys;
mod ledger;
mod machines;
mod network;
mod oracle;
mod rng;
mod scenario;
mod search;
mod work;
mod world;

pub use attacks::{Attack, Attacker, AttackerSetup, policy};
pub use campaign::{Campaign, Summary};
pub use change::{Change, ClosingAttack, Step};
pub use clients::Answer;
pub use coverage::{Coverage, Path};
pub use experiment::{Experiment, Figures, Latency};
pub use machines::Machines;
pub use network::Kind;
pub use oracle::{Circumstances, Duty, LivenessBound, Promise, Stall, Violation};
pub use scenario::{Damage, Fault, Flood, LastWrite, Planned, Scenario, Target, Traffic};
pub use search::{Candidate, Search, Trial};
pub use work::Work;
pub use world::{EpochCounts, Options, Outcome, ViewStart, run};

/// The name that a value has on a command line.
fn name_of(value: &impl clap::ValueEnum) -> String {
    value.to_possible_value().expect("no value is hidden").get_name().into()
}
