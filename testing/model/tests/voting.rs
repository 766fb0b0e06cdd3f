//! The voting rules keep agreement, and lose it when one that matters is left out.

use clap::ValueEnum;
use larkspur_model::{
    Findings,
    voting::{Rule, Rule::*, Voting},
};

/// The rules that agreement survives the loss of, one at a time. Journals 031 and 122 say why each stays.
const SPARE: [Rule; 6] = [
    ViewsNeverFall,
    NoVoteAfterLastBlock,
    OpenOnAnEarlierView,
    TimeoutCoversVote,
    CommittedNonce,
    RecordNonceQc,
];

/// The rules that matter only when a disk is lost.
const FOR_RECOVERY: [Rule; 5] = [
    NoVoteAfterTimeout,
    TimeOutOnlyBegunViews,
    EmptyDiskSignsNothing,
    FreshNonce,
    ResumeInLaterViews,
];

/// The rules that matter only in a roll call.
const FOR_ROLL_CALLS: [Rule; 4] =
    [BoundToHorizon, BoundInSkippedViews, FollowEverySurvivor, RecordSurvivorsQcs];

/// The rules for early certificates, and the promise that each keeps. Journal 172 says which of the
/// designs that fail leaves out which.
const FOR_EARLY_SHARES: [(Rule, &str); 6] = [
    (TentativeOnAQc, "early certificates agree with commits"),
    (RecordBeforeEarlyShare, "early certificates agree with commits"),
    (NoEarlyShareAfterTimeout, "early certificates agree with commits"),
    (QuorumOfEarlyShares, "early certificates agree with commits"),
    (NoTentativeTc, "no commit halts a member"),
    (Abandon, "no commit halts a member"),
];

fn explore(views: u8, blocks: usize, wipes: u8, without: &[Rule]) -> Findings {
    let without = without.to_vec();
    Voting { views, blocks, wipes, early: false, roll_calls: false, without, check_signer: false }
        .explore(4)
}

#[test]
fn the_real_signers_commits_never_conflict_with_a_byzantine_member_and_a_wiped_disk() {
    let model = Voting {
        views: 3,
        blocks: 3,
        wipes: 1,
        early: true,
        roll_calls: false,
        without: Vec::new(),
        check_signer: true,
    };
    let findings = model.explore(4);
    assert!(findings.broken.is_empty() && findings.unreached.is_empty(), "{findings:#?}");
}

/// The comparison can fail: a model that lacks any of the signer's rules no longer matches it.
#[test]
fn the_real_signer_keeps_each_of_its_rules() {
    let rules = [
        ViewsNeverFall,
        RisingRank,
        NoVoteAfterTimeout,
        NoVoteAfterLastBlock,
        NoVoteInSkippedView,
        OneChainInAView,
        OpenOnAQc,
        OpenOnce,
        HandoverToNextView,
        TcOfViewBefore,
        Lock,
        LockOnHeight,
        RecordBeforeOrderVote,
        NoOrderVoteAfterTimeout,
        TimeoutCoversVote,
        EmptyDiskSignsNothing,
        RecordNonceQc,
        ResumeInLaterViews,
    ];
    for rule in rules {
        let without = vec![rule];
        let findings = Voting {
            views: 3,
            blocks: 3,
            wipes: 1,
            early: false,
            roll_calls: false,
            without,
            check_signer: true,
        }
        .explore(1);
        assert!(findings.broken.contains_key("the real signer agrees"), "without {rule:?}");
    }
}

#[test]
fn each_voting_rule_prevents_a_fork() {
    let rules = Rule::value_variants().iter();
    let rules = rules.filter(|rule| FOR_EARLY_SHARES.iter().all(|(early, _)| early != *rule));
    let rules = rules.filter(|rule| !FOR_ROLL_CALLS.contains(rule));
    for rule in rules.filter(|rule| !SPARE.contains(rule) && !FOR_RECOVERY.contains(rule)) {
        assert!(!explore(3, 3, 0, &[*rule]).broken.is_empty(), "no fork without {rule:?}");
    }
}

#[test]
fn each_rule_for_recovery_prevents_a_fork() {
    for rule in FOR_RECOVERY {
        assert!(!explore(3, 3, 1, &[rule]).broken.is_empty(), "no fork without {rule:?}");
    }
}

#[test]
fn those_rules_matter_only_when_a_disk_is_lost() {
    let findings = explore(3, 2, 0, &FOR_RECOVERY);
    assert!(findings.broken.is_empty(), "{findings:#?}");
}

#[test]
fn the_nonce_must_commit_or_its_qc_be_recorded() {
    assert!(!explore(3, 3, 1, &[CommittedNonce, RecordNonceQc]).broken.is_empty());
}

#[test]
fn a_last_block_must_have_no_child_in_its_view_or_end_its_voters_votes() {
    assert!(!explore(3, 3, 0, &[ViewsNeverFall, NoVoteAfterLastBlock]).broken.is_empty());
}

#[test]
fn no_spare_rule_is_needed_alone() {
    for rule in SPARE {
        for (views, blocks) in [(3, 2), (2, 3)] {
            let findings = explore(views, blocks, 1, &[rule]);
            assert!(findings.broken.is_empty(), "without {rule:?}: {findings:#?}");
        }
    }
}

fn explore_early(without: Rule, check_signer: bool) -> Findings {
    let without = vec![without];
    Voting { views: 3, blocks: 3, wipes: 0, early: true, roll_calls: false, without, check_signer }
        .explore(1)
}

#[test]
fn each_rule_for_early_shares_keeps_a_promise() {
    for (rule, promise) in FOR_EARLY_SHARES {
        assert!(explore_early(rule, false).broken.contains_key(promise), "without {rule:?}");
    }
}

#[test]
fn the_real_signer_keeps_the_rules_for_early_shares() {
    for rule in [RecordBeforeEarlyShare, NoEarlyShareAfterTimeout] {
        let findings = explore_early(rule, true);
        assert!(findings.broken.contains_key("the real signer agrees"), "without {rule:?}");
    }
}

fn explore_roll_calls(views: u8, blocks: usize, without: &[Rule]) -> Findings {
    let (check_signer, without) = (without.is_empty(), without.to_vec());
    Voting { views, blocks, wipes: 1, early: true, roll_calls: true, without, check_signer }
        .explore(4)
}

#[test]
fn a_roll_call_is_safe_with_one_lost_disk_and_a_byzantine_member_or_with_two_lost_disks() {
    let findings = explore_roll_calls(4, 2, &[]);
    assert!(findings.broken.is_empty(), "{findings:#?}");
    assert!(!findings.unreached.contains(&"a member votes again before any commit"));
}

#[test]
fn each_rule_for_roll_calls_prevents_a_fork() {
    for rule in FOR_ROLL_CALLS {
        assert!(!explore_roll_calls(3, 3, &[rule]).broken.is_empty(), "no fork without {rule:?}");
    }
}
