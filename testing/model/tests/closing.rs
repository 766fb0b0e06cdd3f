//! The rules for closing an epoch and entering the next keep the promises, and each is needed.

use clap::ValueEnum;
use larkspur_model::{
    closing::{self, Closing},
    entering::{self, Entering, Loss},
};

#[test]
fn an_epoch_closes_in_one_way_and_is_never_stuck() {
    let findings = Closing { views: 2, blocks: 2, views_ended: 0, without: vec![] }.explore(4);
    assert!(findings.broken.is_empty() && findings.unreached.is_empty(), "{findings:#?}");
}

#[test]
fn each_rule_for_closing_keeps_a_promise() {
    use closing::Rule::*;
    for &rule in closing::Rule::value_variants() {
        let model = Closing { views: 2, blocks: 2, views_ended: 0, without: vec![rule] };
        let broken = model.explore(1).broken;
        let is_of_progress =
            [VoteForAnyValidPlan, AllowDescendants, StayUntilTheProof, PassTheProofOn]
                .contains(&rule);
        let is_stuck = broken.contains_key("one honest view makes progress");
        assert!(!broken.is_empty() && is_stuck == is_of_progress, "without {rule:?}: {broken:#?}");
    }
}

#[test]
fn members_enter_an_epoch_safely_despite_a_crash_and_a_lost_disk() {
    for &loss in Loss::value_variants() {
        let findings = Entering { crashes: 1, loss, without: vec![] }.explore(4);
        assert!(findings.broken.is_empty() && findings.unreached.is_empty(), "{findings:#?}");
    }
}

#[test]
fn each_rule_for_entering_keeps_a_promise() {
    for &rule in entering::Rule::value_variants() {
        let holds =
            |&loss| Entering { crashes: 1, loss, without: vec![rule] }.explore(4).broken.is_empty();
        assert!(!Loss::value_variants().iter().all(holds), "nothing breaks without {rule:?}");
    }
}
