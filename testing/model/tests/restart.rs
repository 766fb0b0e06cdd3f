//! With at most f faulty members there is no restart, and each rule is needed for that.

use clap::ValueEnum;
use larkspur_model::restart::{Restart, Rule};

const RESTART: &str = "there is no restart";

#[test]
fn with_f_faulty_members_there_is_no_restart_and_no_sound_member_is_sealed() {
    for members in [4, 5, 6, 7, 10, 13] {
        let findings = Restart { members, faulty: (members - 1) / 3, without: vec![] }.explore(2);
        assert!(findings.broken.is_empty() && findings.unreached.is_empty(), "{findings:#?}");
    }
}

#[test]
fn with_one_more_there_can_be_a_restart() {
    for (members, faulty) in [(4, 2), (7, 3)] {
        assert!(
            Restart { members, faulty, without: vec![] }.explore(1).broken.contains_key(RESTART)
        );
    }
}

#[test]
fn without_any_one_rule_f_faulty_members_are_enough() {
    for &rule in Rule::value_variants() {
        let findings = Restart { members: 4, faulty: 1, without: vec![rule] }.explore(1);
        assert!(findings.broken.contains_key(RESTART), "nothing breaks without {rule:?}");
    }
}
