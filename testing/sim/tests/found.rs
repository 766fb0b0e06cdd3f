//! Scenarios that a campaign once drew, and that exposed bugs in the bound on blocks kept (R8).
//!
//! They are written out because a seed draws another scenario whenever the generator changes.

use larkspur_proof::{MemberSet, Parameters};
use larkspur_protocol::Tuning;
use larkspur_sim::{
    Attack,
    Fault::{self, Pause, Reordering, SelectiveDelivery, SlowDisk},
    Options, Planned, Scenario, Target, Traffic, run,
};

fn of(members: u128) -> Target {
    Target::Members(MemberSet(members))
}

fn plan(faults: &[(u64, u64, Target, Fault)], later_ms: u64) -> Vec<Planned> {
    let plan = |&(at_ms, for_ms, target, fault)| Planned {
        at_ms: later_ms + at_ms,
        for_ms,
        target,
        fault,
    };
    faults.iter().map(plan).collect()
}

/// What the two scenarios have in common.
fn base(seed: u64, max_lifetime_ms: u32) -> Scenario {
    Scenario {
        parameters: Parameters {
            max_payload_bytes: 64,
            max_lifetime_ms,
            max_segment_length: 40,
            max_forced_per_round: 8,
        },
        tuning: Tuning {
            bundle_ms: 0,
            linger_ms: 4,
            term_ms: 300,
            silence_ms: 300,
            spare_checkers: Some(0),
            ..Tuning::default()
        },
        skew_ms: 20,
        round_ms: 2_500,
        ..Scenario::calm(seed, 4)
    }
}

/// Blocks come without a pause while one leader sleeps for 18 seconds.
#[test]
fn a_leader_that_wakes_among_slow_disks_does_not_keep_every_block_that_it_slept_through() {
    let faults = [
        (5_632, 5, of(0b0010), Pause),
        (14_922, 199, of(0b1001), Pause),
        (12_543, 3, of(0b1111), SlowDisk(30)),
        (8_016, 8, of(0b0010), SlowDisk(30)),
        (8_125, 10, of(0b0010), Pause),
        (3_486, 169, of(0b0010), Pause),
        (8_616, 1_020, of(0b1111), Pause),
        (9_804, 16, of(0b1111), SlowDisk(30)),
        (7_367, 92, of(0b0100), SlowDisk(30)),
        (7_603, 41, of(0b0100), SlowDisk(200)),
        (4_071, 180, of(0b1111), SlowDisk(1_500)),
        (4_414, 25, of(0b1111), Pause),
        (9_230, 156, of(0b0100), SlowDisk(30)),
        (9_421, 48, of(0b0100), Pause),
        (17_386, 14, Target::Leader, Pause),
        (11_567, 163, of(0b0100), SlowDisk(200)),
        (4_300, 10_214, Target::Leader, SlowDisk(30)),
        (16_896, 1_293, of(0b0100), SlowDisk(200)),
        (18_189, 44, of(0b0100), SlowDisk(1_500)),
        (10_540, 9, of(0b1111), Pause),
        (127, 223, of(0b0010), Pause),
        (9_246, 238, of(0b1011), SlowDisk(1_500)),
        (9_771, 20, of(0b1011), SlowDisk(1_500)),
        (14_970, 18, Target::Leader, Pause),
        (15_051, 33, Target::Leader, SlowDisk(30)),
        (17_770, 13, of(0b1000), SlowDisk(30)),
        (17_674, 1_007, of(0b1111), Pause),
        (5_474, 238, Target::Leader, Pause),
        (2_400, 27, of(0b1111), Pause),
        (2_506, 46, of(0b1111), SlowDisk(30)),
        (3_324, 195, of(0b1111), SlowDisk(30)),
        (3_706, 11, of(0b1111), Pause),
        (7_145, 338, of(0b1111), SlowDisk(1_500)),
        (7_682, 35, of(0b1111), Pause),
        (3_512, 207, of(0b0010), SlowDisk(30)),
        (3_769, 28, of(0b0010), SlowDisk(30)),
        (4_397, 949, of(0b0001), Pause),
        (1_057, 18_287, Target::Leader, Pause),
        (2_218, 335, Target::Leader, Pause),
        (675, 693, of(0b0100), SlowDisk(30)),
        (6_068, 24, of(0b0100), SlowDisk(1_500)),
    ];
    let base = base(4_815_807_065_176_530_843, 1_500);
    let scenario = Scenario {
        tuning: Tuning {
            block_ms: 0,
            idle_ms: 200,
            timeout_ms: 300,
            check_grace_ms: 100,
            ..base.tuning
        },
        delays_ms: [[12, 21, 20, 17], [34, 22, 25, 20], [11, 29, 18, 8], [13, 16, 10, 8]]
            .map(Vec::from)
            .into(),
        work_ms: 15,
        prunes: false,
        traffic: Traffic {
            from_ms: 0,
            clients: 1,
            gap_ms: 15,
            burst: 1,
            lifetime_ms: 600,
            odd_percent: 0,
            forced_percent: 5,
            is_ordered: false,
            payload_bytes: None,
            avoids_failed_members: false,
        },
        faults: plan(&faults, 0),
        healed_ms: 19_344,
        ..base
    };
    assert_eq!(run(&scenario, Options::default()).violation, None);
}

/// The attacker's shares are useless, so every certificate needs member 3. Views are so short that
/// fetching afresh in each would hardly ever end.
#[test]
fn a_member_that_wakes_beside_a_forger_keeps_the_blocks_that_it_has_fetched() {
    let faults = [
        (142, 74, of(0b1111), Reordering(200)),
        (1_010, 296, of(0b0010), SlowDisk(30)),
        (248, 787, Target::Leader, SlowDisk(30)),
        (0, 1_662, of(0b1111), SelectiveDelivery),
    ];
    let base =
        base(2_097_224_766_251_413_547, 4_000).attacked_by(&[0], &[Attack::ForgedTransactions]);
    let scenario = Scenario {
        tuning: Tuning {
            block_ms: 60,
            idle_ms: 40,
            timeout_ms: 500,
            check_grace_ms: 0,
            ..base.tuning
        },
        delays_ms: [[16, 7, 24, 18], [41, 5, 61, 36], [63, 52, 63, 47], [41, 15, 3, 77]]
            .map(Vec::from)
            .into(),
        work_ms: 0,
        prunes: true,
        traffic: Traffic {
            from_ms: 0,
            clients: 1,
            gap_ms: 200,
            burst: 6,
            lifetime_ms: u64::MAX,
            odd_percent: 10,
            forced_percent: 0,
            is_ordered: false,
            payload_bytes: None,
            avoids_failed_members: false,
        },
        faults: plan(&faults, 11_000),
        healed_ms: 12_662,
        ..base
    };
    assert_eq!(run(&scenario.with(500, 11_500, &[3], Pause), Options::default()).violation, None);
}
