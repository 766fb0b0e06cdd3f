//! The protocol's rules, restated small enough for a model checker to try every order of events.
//!
//! [`voting`] asks whether two conflicting blocks can commit, or be certified early. [`evidence`]
//! asks whether an honest member can be blamed when they do. [`segments`] takes agreement as
//! settled, and asks whether forcing can contradict a certificate. [`closing`] and [`entering`]
//! ask whether a change of committee can fork or stall, and [`restart`] whether f faulty members can
//! have an epoch closed by hand. Each lists its rules and can
//! leave any out, so the tests show which rules safety needs, and that the checks can fail.
//!
//! The first two are checked against the production signer in every state that they visit. The
//! segment model shares no code with the member, so whoever changes a rule there must change it here.

pub mod closing;
pub mod entering;
pub mod evidence;
pub mod restart;
pub mod segments;
mod signer;
pub mod voting;

use std::{collections::BTreeMap, fmt::Debug, hash::Hash};

use stateright::{Checker, CheckerBuilder, Expectation, HasDiscoveries, Model};

/// What an exploration found. It is exhaustive unless something is `broken`.
#[derive(Debug)]
pub struct Findings {
    /// How many different states it visited.
    pub states: usize,
    /// The promises that were broken, each with the steps that break it.
    pub broken: BTreeMap<&'static str, Vec<String>>,
    /// The situations that the model is meant to reach, and did not.
    pub unreached: Vec<&'static str>,
}

fn explore<M>(checker: CheckerBuilder<M>, threads: usize) -> Findings
where
    M: Model + Send + Sync + 'static,
    M::State: Clone + Hash + PartialEq + Send + Sync,
    M::Action: Clone + Debug + PartialEq,
{
    findings(&checker.threads(threads).finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join())
}

fn findings<M>(checker: &impl Checker<M>) -> Findings
where
    M: Model,
    M::State: Clone + Hash + PartialEq,
    M::Action: Clone + Debug + PartialEq,
{
    let mut paths = checker.discoveries();
    let (mut broken, mut unreached) = (BTreeMap::new(), Vec::new());
    for property in checker.model().properties() {
        match (property.expectation, paths.remove(property.name)) {
            (Expectation::Always, Some(path)) => {
                let steps = path.into_actions().iter().map(|step| format!("{step:?}")).collect();
                broken.insert(property.name, steps);
            }
            (Expectation::Sometimes, None) => unreached.push(property.name),
            _ => {}
        }
    }
    Findings { states: checker.unique_state_count(), broken, unreached }
}
