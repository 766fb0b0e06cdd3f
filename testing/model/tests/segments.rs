//! The segment rules keep the promises, and break one when a rule that matters is left out.

use clap::ValueEnum;
use larkspur_model::{
    Findings,
    segments::{Rule, Rule::*, Segments},
};

/// The rules that the promises survive the loss of. Journal 031 says why each stays.
const SPARE: [Rule; 2] = [RefuseLongLived, NoSlotOnceSettled];

/// The ledger's checks of a batch, which no honest committee fails.
const AGAINST_BYZANTINE: [Rule; 8] = [
    CheckSegmentLength,
    CheckFollows,
    CheckFinal,
    CheckInbox,
    CheckLedgerOnly,
    CheckExpiry,
    CheckVoid,
    CheckDuplicate,
];

const OF_SIGNED_ORDER: [Rule; 2] = [FollowPredecessor, PredecessorUnexpired];

fn explore(ticks: u8, byzantine: bool, without: &[Rule]) -> Findings {
    let ordered = without.iter().any(|rule| OF_SIGNED_ORDER.contains(rule));
    Segments { rounds: 2, ticks, byzantine, ordered, without: without.to_vec() }.explore(4)
}

#[test]
fn forcing_never_contradicts_a_certificate() {
    let findings = explore(5, false, &[]);
    assert!(findings.broken.is_empty() && findings.unreached.is_empty(), "{findings:#?}");
}

#[test]
fn a_signed_order_is_kept_by_members_that_forget_ids() {
    let model = Segments { rounds: 2, ticks: 5, byzantine: false, ordered: true, without: vec![] };
    let findings = model.explore(4);
    assert!(findings.broken.is_empty() && findings.unreached.is_empty(), "{findings:#?}");
}

#[test]
fn a_byzantine_committee_cannot_move_a_forced_transaction() {
    let findings = explore(4, true, &[]);
    assert!(findings.broken.is_empty() && findings.unreached.is_empty(), "{findings:#?}");
}

#[test]
fn each_segment_rule_keeps_a_promise() {
    for rule in Rule::value_variants().iter().filter(|rule| !SPARE.contains(rule)) {
        let findings = explore(5, AGAINST_BYZANTINE.contains(rule), &[*rule]);
        assert!(!findings.broken.is_empty(), "nothing breaks without {rule:?}");
    }
}

#[test]
fn the_spare_rules_are_not_needed() {
    let findings = explore(4, false, &SPARE);
    assert!(findings.broken.is_empty(), "{findings:#?}");
}
