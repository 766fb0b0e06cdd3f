//! The verdict by acknowledgements (K5) keeps the promises, and each of its rules is needed.

use clap::ValueEnum;
use larkspur_model::verdicts::{Rule, Verdicts};

const TRUE: &str = "no forgery is found good";
const SAME: &str = "members reach one verdict";
const LIVE: &str = "a committed block gets its verdict";

fn model(honest_owner: bool, without: &[Rule]) -> Verdicts {
    Verdicts {
        faulty: 1,
        restarts: 1,
        honest_owner,
        honest_leader: false,
        without: without.to_vec(),
    }
}

fn broken(model: Verdicts) -> Vec<&'static str> {
    model.explore(1).broken.into_keys().collect()
}

#[test]
fn every_member_reaches_the_true_verdict_in_a_byzantine_lane_and_in_an_honest_one() {
    for honest_owner in [false, true] {
        let findings = model(honest_owner, &[]).explore(4);
        assert!(findings.broken.is_empty() && findings.unreached.is_empty(), "{findings:#?}");
    }
}

#[test]
fn each_rule_keeps_a_promise() {
    for &rule in Rule::value_variants() {
        let promises: &[_] = match rule {
            Rule::VerdictByLane => &[SAME],
            Rule::Fallback => &[LIVE],
            // One member may have found the forgery before another takes it for good.
            _ => &[TRUE, SAME],
        };
        let broken = broken(model(rule == Rule::NoPresumedOwner, &[rule]));
        assert!(broken.contains(&promises[0]), "without {rule:?}: {broken:?}");
        assert!(broken.iter().all(|it| promises.contains(it)), "without {rule:?}: {broken:?}");
    }
}

#[test]
fn under_an_honest_leader_only_a_restart_calls_for_the_fallback() {
    let without_fallback = Verdicts { honest_leader: true, ..model(true, &[Rule::Fallback]) };
    assert_eq!(broken(Verdicts { restarts: 0, ..without_fallback.clone() }), [""; 0]);
    assert_eq!(broken(without_fallback), [LIVE]);
}
