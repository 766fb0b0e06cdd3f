//! Leaders that commit on time, and keep one honest member from signing. The attackers sign no header,
//! so every certificate waits for that member.

use larkspur_sim::Attack::*;

use crate::{assert_nobody_deposed, attacked, busy, play};

/// The victim steps in for a verdict only when it has nothing else to check (K3).
#[test]
fn false_blocks_do_not_keep_a_member_from_checking_a_committed_one() {
    play(&busy(7, 22, &[BusyChecker]));
}

#[test]
fn nor_do_false_blocks_of_the_largest_size() {
    play(&busy(7, 22, &[LargestFalseBlocks]));
}

/// The victim is never 100 ms without a new QC (T1).
#[test]
fn a_leader_that_drips_old_qcs_to_one_member_does_not_delay_certificates_for_its_term() {
    for size in [4, 7] {
        play(&busy(size, 22, &[DrippedQcs]));
    }
}

/// Attackers can delay certificates under any leader, so a late one must not count against it (T4).
#[test]
fn bursts_of_signatures_cost_no_honest_leader_its_view() {
    for (size, bursts) in [(13, ForgedBursts), (22, SignatureBursts)] {
        let scenario = attacked(0, size, 10, &[LateCertificates, InstantHandover, bursts]);
        assert_nobody_deposed(&play(&scenario));
    }
}
