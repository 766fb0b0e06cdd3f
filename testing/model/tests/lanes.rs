//! The planned rules for lanes keep the promises, and break one when any rule is left out.

use clap::ValueEnum;
use larkspur_model::lanes::{Bundle, Lanes, Rule, Rule::*, promises::*};

/// The rules that only chained lanes need.
const OF_CHAINS: [Rule; 3] = [HoldAncestors, SkipCommittedAncestors, CheckDescent];

fn four(without: &[Rule]) -> Lanes {
    let (bundles, without) = (Bundle::ALL.to_vec(), without.to_vec());
    Lanes {
        faulty: 1,
        bundles,
        unchained: false,
        pipelined: false,
        forget: false,
        numbered: false,
        without,
    }
}

fn seven(without: &[Rule]) -> Lanes {
    Lanes { faulty: 2, bundles: vec![Bundle::First, Bundle::Second], ..four(without) }
}

fn assert_holds(model: Lanes) {
    let findings = model.explore(1);
    assert!(findings.broken.is_empty() && findings.unreached.is_empty(), "{findings:#?}");
}

fn assert_breaks(model: Lanes, promise: &'static str) {
    let steps = Lanes { numbered: model.faulty == 1, ..model.clone() }.counterexample(promise);
    let steps = steps.unwrap_or_else(|| panic!("{model:?} keeps '{promise}'"));
    println!("{model:?} breaks '{promise}': {}", steps.join(", "));
}

fn promise_of(rule: Rule) -> &'static str {
    match rule {
        ManifestNamesPredecessor | MatchManifest | HonestClaim => SAME_HEADER,
        RelayReports => FAIR_DEADLINE,
        CheckDescent => TRUE_LOAD,
        QuorumReports | ClaimBadBundles => NO_WAIT,
        SkipCommittedAncestors | RefillOnlyCommitted => NOT_STUCK,
        AcknowledgeByName
        | HoldAncestors
        | HonestReport
        | SyncFirst
        | MirrorFirst
        | QuorumAcknowledges
        | ReportKeepsStamp
        | Lease
        | LeaseAtParent
        | KeepUnordered
        | KeepUntilRivalCommits
        | KeepUntilSettled
        | RefillPayloads
        | RefillAtEveryStart
        | OutlastLease => RETRIEVABLE,
    }
}

#[test]
fn chained_lanes_lose_nothing() {
    assert_holds(Lanes { pipelined: true, ..four(&[]) });
}

#[test]
fn unchained_lanes_lose_nothing_with_fewer_rules() {
    assert_holds(Lanes { unchained: true, pipelined: true, ..four(&OF_CHAINS) });
}

#[test]
fn seven_members_lose_nothing_while_two_refill() {
    assert_holds(Lanes { pipelined: true, ..seven(&[]) });
    assert_holds(Lanes { unchained: true, pipelined: true, ..seven(&OF_CHAINS) });
}

#[test]
fn each_rule_for_lanes_keeps_its_promise() {
    for &rule in Rule::value_variants() {
        let model = Lanes { pipelined: rule == LeaseAtParent, ..four(&[rule]) };
        assert_breaks(model.clone(), promise_of(rule));
        if !OF_CHAINS.contains(&rule) {
            assert_breaks(Lanes { unchained: true, ..model }, promise_of(rule));
        }
    }
}

#[test]
fn forgetting_at_a_start_is_no_substitute_for_the_lease() {
    for model in [four(&[Lease]), seven(&[Lease])] {
        assert_breaks(Lanes { forget: true, bundles: vec![Bundle::First], ..model }, RETRIEVABLE);
    }
}

#[test]
fn too_few_copies_are_noticed_before_the_last_is_lost() {
    assert_breaks(four(&[QuorumAcknowledges]), DURABLE);
}
