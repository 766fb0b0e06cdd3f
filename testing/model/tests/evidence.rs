//! Evidence never names an honest member, and does when a rule that matters is left out.

use clap::ValueEnum;
use larkspur_model::evidence::{Blame, Rule, Rule::*};

/// The rules that only keep a member from halting, or its head from running ahead of its QC.
const SPARE: [Rule; 2] = [TentativeUpToQc, NoTentativeTc];

/// The rules that only a member which times out needs.
const FOR_TIMEOUTS: [Rule; 3] = [RecordBeforeEarlyShare, NoEarlyShareAfterTimeout, NoEarlyVouchers];

/// Three views, with every rule.
fn model(headers: usize, timeouts: usize) -> Blame {
    let (old_disk, without, check_signer, check_verifier) = Default::default();
    Blame { views: 3, headers, timeouts, old_disk, without, check_signer, check_verifier }
}

fn without(rule: Rule) -> Blame {
    let model = if FOR_TIMEOUTS.contains(&rule) { model(2, 1) } else { model(3, 0) };
    Blame { without: vec![rule], ..model }
}

#[test]
fn three_byzantine_members_cannot_frame_the_fourth() {
    for model in [model(3, 1), Blame { old_disk: true, ..model(3, 0) }] {
        let findings = model.explore(4);
        assert!(findings.broken.is_empty() && findings.unreached.is_empty(), "{findings:#?}");
    }
}

#[test]
fn the_real_signer_does_what_the_model_does() {
    for model in [model(3, 0), model(1, 2)] {
        let findings = Blame { check_signer: true, ..model }.explore(4);
        assert!(findings.broken.is_empty(), "{findings:#?}");
    }
}

/// The comparison can fail: a model that lacks any of the signer's rules no longer matches it.
#[test]
fn the_real_signer_keeps_each_of_its_rules() {
    let not_the_signers = [
        TwoTags,
        NoEarlyVouchers,
        TwoCertificatesAreNotEnough,
        OpeningOfTheNextView,
        NothingAfterClosing,
        ClosingIsNoException,
    ];
    for &rule in Rule::value_variants().iter().filter(|rule| !not_the_signers.contains(rule)) {
        let findings = Blame { check_signer: true, ..without(rule) }.explore(1);
        assert!(findings.broken.contains_key("the real signer agrees"), "without {rule:?}");
    }
}

#[test]
fn each_rule_keeps_a_promise() {
    for &rule in Rule::value_variants().iter().filter(|rule| !SPARE.contains(rule)) {
        let (promise, old_disk) = match rule {
            NoticeEarlyShares => ("only an old disk is noticed, and is", true),
            NoticeByHead => ("only an old disk is noticed, and is", false),
            ReportHead => ("the member reports its early shares", false),
            _ => ("evidence never names the member", false),
        };
        let findings = Blame { old_disk, ..without(rule) }.explore(1);
        assert!(findings.broken.contains_key(promise), "without {rule:?}: {findings:#?}");
    }
}

#[test]
fn no_spare_rule_is_needed_against_framing() {
    let findings = Blame { without: SPARE.to_vec(), ..model(3, 0) }.explore(4);
    assert!(findings.broken.is_empty(), "{findings:#?}");
}

/// A member that abandons shares for any rival gives the real check cause to name it, too.
#[test]
fn the_real_verifier_names_whom_the_model_does() {
    let careless = vec![AbandonByTc, TcOfViewBefore, TcGivesUpFirstView, TcNamesLowerRank];
    for model in [model(3, 0), Blame { without: careless, ..model(2, 0) }] {
        let findings = Blame { check_verifier: true, ..model }.explore(4);
        assert!(findings.broken.is_empty(), "{findings:#?}");
    }
}

#[test]
fn the_real_verifier_keeps_each_of_its_rules() {
    for rule in [TwoCertificatesAreNotEnough, OpeningOfTheNextView] {
        let findings = Blame { check_verifier: true, ..without(rule) }.explore(1);
        assert!(findings.broken.contains_key("the real verifier agrees"), "without {rule:?}");
    }
}
