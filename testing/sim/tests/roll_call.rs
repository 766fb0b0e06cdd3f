//! More than f members lose their disks, and recover by a roll call (R15, R16).

use larkspur_sim::{
    Attack, Fault, Kind, LastWrite, Options, Outcome, Path, Promise, Scenario, run,
};
use rand_chacha::{
    ChaCha20Rng,
    rand_core::{Rng, SeedableRng},
};

fn play(scenario: &Scenario) -> Outcome {
    let outcome = run(scenario, Options::default());
    assert_eq!(outcome.violation, None, "with seed {}", scenario.seed);
    outcome
}

#[test]
fn up_to_2f_members_may_lose_their_disks_at_once() {
    for (size, lost) in [(4, 2), (5, 2), (5, 3), (7, 3), (7, 4), (13, 8), (31, 20)] {
        let members = Vec::from_iter(0..lost);
        let scenario = Scenario::calm(0, size).with(1_500, 50, &members, Fault::LostDisk);
        assert_eq!(play(&scenario).coverage.count(Path::RecoveredFromWipe), u64::from(lost));
    }
}

/// A certificate may have no other signers, so nobody can tell what was confirmed.
#[test]
#[should_panic(expected = "the committee has stopped for good")]
fn known_issue_a_whole_quorum_of_lost_disks_stops_the_committee() {
    let scenario = Scenario::calm(0, 4).with(1_500, 50, &[0, 1, 2], Fault::LostSafetyState);
    let broken = run(&scenario, Options::default()).violation.map(|it| it.promise);
    assert_ne!(broken, Some(Promise::Progress), "the committee has stopped for good");
    assert_eq!(broken, None);
}

/// All that was confirmed has settled, and the ledger shows each old disk a share that it has forgotten.
#[test]
#[should_panic(expected = "nothing is lost, and nobody votes again")]
fn known_issue_a_quorum_of_old_disks_stops_the_committee() {
    let broken = |old: &[u8]| {
        let scenario = Scenario::calm(0, 4)
            .with(500, 5_500, old, Fault::OldDisk)
            .with(1_000, 5_000, &[3], Fault::Mute(None))
            .with(3_000, 3_000, &[0, 1, 2], Fault::Mute(None));
        let only = SAFETY.into_iter().chain([Promise::Progress]).collect();
        run(&scenario, Options { only, trace: false }).violation.map(|it| it.promise)
    };
    assert_eq!(broken(&[0, 1]), None);
    let broken = broken(&[0, 1, 2]);
    assert_ne!(broken, Some(Promise::Progress), "nothing is lost, and nobody votes again");
    assert_eq!(broken, None);
}

/// Members 0 and 1 lose their disks with the certificates that only they and member 2 have signed.
#[test]
fn the_members_wait_for_a_survivor_that_is_away() {
    for seed in 0..10 {
        let scenario = Scenario::calm(seed, 4)
            .with(1_000, 1_000, &[3], Fault::Crash(LastWrite::Lost))
            .with(1_900, 50, &[0, 1], Fault::LostDisk)
            .with(1_900, 20_000, &[2], Fault::Crash(LastWrite::Torn));
        let only = SAFETY.into_iter().chain([Promise::Settled, Promise::Progress]).collect();
        assert_eq!(run(&scenario, Options { only, trace: false }).violation, None, "{seed}");
    }
}

const SAFETY: [Promise; 8] = [
    Promise::Unique,
    Promise::Authentic,
    Promise::Durable,
    Promise::Blameless,
    Promise::Forced,
    Promise::Agreement,
    Promise::Contract,
    Promise::Rules,
];

/// Up to f members attack. So many others that the two make 2f lose their disks, some of them again
/// and again, while the network and the power fail.
fn draw(seed: u64) -> Scenario {
    let mut rng = ChaCha20Rng::seed_from_u64(seed);
    let mut below = |bound: u64| rng.next_u64() % bound;
    let faulty = 1 + below(3) / 2;
    let size = 3 * faulty + 1;
    let (first, attackers) = (below(size), below(2) * (1 + below(faulty)));
    let members = Vec::from_iter((0..2 * faulty).map(|nth| ((first + nth) % size) as u8));
    let (attackers, forgetful) = members.split_at(attackers as usize);
    let attacks = [
        Attack::UndoEarlyCertificates,
        Attack::EquivocatingLeader,
        Attack::StaleQc,
        Attack::HiddenQc,
        Attack::SplitSkip,
        Attack::MuteLeader,
    ];
    let attacks = [Attack::FalseAmnesia, attacks[below(6) as usize]];
    let mut scenario = Scenario::calm(seed, size as usize).attacked_by(attackers, &attacks);
    let lost_ms = 1 + below(3_000);
    for &member in forgetful {
        let fault = [Fault::LostDisk, Fault::LostSafetyState][below(2) as usize];
        scenario = scenario.with(lost_ms + below(2) * below(300), 1 + below(500), &[member], fault);
        if below(3) == 0 {
            scenario = scenario.with(lost_ms + below(8_000), 1 + below(500), &[member], fault);
        }
    }
    for _ in 0..below(8) {
        let kind = [Kind::Vote, Kind::OrderVote, Kind::Timeout, Kind::Share][below(4) as usize];
        let faults = [
            Fault::Crash(LastWrite::Lost),
            Fault::Crash(LastWrite::Torn),
            Fault::Partition,
            Fault::Deaf(Some(kind)),
            Fault::Mute(Some(kind)),
            Fault::Delay(below(3_000)),
            Fault::Reordering(below(1_000)),
            Fault::SlowDisk(below(500)),
            Fault::SelectiveDelivery,
        ];
        // Half of them decide what is in flight at the loss.
        let at_ms = lost_ms.saturating_sub(below(500)) + below(2) * below(8_000);
        let (member, fault) = (below(size) as u8, faults[below(9) as usize]);
        scenario = scenario.with(at_ms, 1 + below(3_000), &[member], fault);
    }
    scenario
}

/// Attackers can keep a roll call from ending, so progress is owed only without them.
/// `ROLL_CALL_SEEDS` sets the number of runs, for a longer search.
#[test]
fn random_losses_of_up_to_2f_disks_less_one_for_each_attacker_contradict_nothing() {
    let seeds = std::env::var("ROLL_CALL_SEEDS").map_or(40, |it| it.parse().unwrap());
    let (mut followed, mut broken) = ([0, 0], Vec::new());
    for seed in 0..seeds {
        let scenario = draw(seed);
        let is_attacked = !scenario.byzantine.is_empty();
        let only = if is_attacked { SAFETY.to_vec() } else { Vec::new() };
        let outcome = run(&scenario, Options { only, trace: false });
        broken.extend(outcome.violation.map(|it| format!("seed {seed}: {it}")));
        followed[usize::from(is_attacked)] += u64::from(outcome.followed_survivors > 0);
    }
    println!("runs in which a roll call succeeded, without and with attackers: {followed:?}");
    assert!(broken.is_empty(), "{broken:#?}");
    assert!(followed.iter().all(|&runs| runs > 0), "{followed:?}");
}

/// Member 0 joins by two members that do not know of the last early certificate.
#[test]
fn a_member_is_not_in_sync_before_it_has_what_only_a_survivor_knew_of() {
    play(&draw(901));
}

/// Only member 3 has the newest certificates. Members 0 to 2 fetch a part of the log from it, and then
/// the power fails, and it loses its disk too. Member 4 still has the batches.
#[test]
fn a_roll_call_ends_though_members_started_their_logs_by_a_certificate_that_is_lost() {
    for fetching_ms in [570, 630, 690] {
        let (everyone, cut_ms) = ([0, 1, 2, 3, 4, 5, 6], 9_050 + fetching_ms);
        let scenario = Scenario::calm(0, 7)
            .with(7_500, 3_000, &everyone, Fault::LedgerCutOff)
            .with(7_800, 1_250, &[5, 6], Fault::Crash(LastWrite::Lost))
            .with(8_700, 300, &[4], Fault::Deaf(Some(Kind::Share)))
            .with(8_900, cut_ms - 8_900, &[4], Fault::Crash(LastWrite::Lost))
            .with(9_000, fetching_ms + 50, &[5, 6], Fault::Deaf(Some(Kind::Fetched)))
            .with(9_000, 50, &[0, 1, 2], Fault::LostDisk)
            .with(9_000, fetching_ms, &[0, 1, 2], Fault::Delay(40))
            .with(cut_ms, 50, &[0, 1, 2, 4, 5, 6], Fault::Crash(LastWrite::Lost))
            .with(cut_ms, 50, &[3], Fault::LostDisk);
        play(&scenario);
    }
}
