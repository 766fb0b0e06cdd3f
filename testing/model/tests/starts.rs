//! Old disks in turn fork nothing, and each part of the rule for starts (R12) is needed.

use clap::ValueEnum;
use larkspur_model::{
    Findings,
    voting::{StartRule, Starts},
};

fn explore(without: &[StartRule]) -> Findings {
    Starts { views: 2, blocks: 2, old_disks: 2, without: without.to_vec() }.explore(4)
}

#[test]
fn old_disks_in_turn_never_make_commits_conflict() {
    let findings = explore(&[]);
    assert!(findings.broken.is_empty() && findings.unreached.is_empty(), "{findings:#?}");
}

#[test]
fn each_part_of_the_rule_for_starts_keeps_a_promise() {
    for &rule in StartRule::value_variants() {
        assert!(!explore(&[rule]).broken.is_empty(), "nothing breaks without {rule:?}");
    }
}
