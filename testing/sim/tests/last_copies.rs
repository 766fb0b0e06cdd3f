//! One member has a batch's certificate, and another has the only copy of its payloads (R21).

use larkspur_proof::MemberSet;
use larkspur_sim::{Fault, Flood, Kind, LastWrite, Options, Scenario, run};

/// After a flood, member 3 catches up from bare parts. Member 0 misses some shares, and crashes. The other
/// two then lose their disks, and member 0 comes back to a backlog that is too small to hurry for (R24).
#[test]
fn all_settles_if_the_last_copy_is_a_batch_without_its_certificate() {
    for seed in 0..4 {
        let mut scenario = Scenario::calm(seed, 4)
            .with(400, 5_600, &[0, 1, 2, 3], Fault::LedgerCutOff)
            .with(1_500, 3_000, &[3], Fault::LinksDown)
            .with(4_250, 150, &[0], Fault::Deaf(Some(Kind::Share)))
            .with(4_400, 1_600, &[0], Fault::Crash(LastWrite::Kept))
            .with(5_950, 50, &[1, 2], Fault::LostDisk);
        scenario.tuning.bare_parts_from_mbit = Some(2);
        scenario.traffic.avoids_failed_members = true;
        let members = MemberSet(0b111);
        scenario.floods =
            vec![Flood { at_ms: 500, for_ms: 700, members, per_ms: 1, payload_bytes: 400 }];
        let outcome = run(&scenario, Options::default());
        assert_eq!(outcome.violation, None, "with seed {seed}");
        assert!(outcome.bare_batches > 0, "with seed {seed}");
    }
}
