//! How long a member that has lost its disk stays out (R3).

use larkspur_sim::{Attack::CensorRecovery, Duty, Fault, Scenario};

use crate::play;

/// A nonce is not due work, but the bundle that stands for it is (R3). The limit is the threat model's for a member
/// that has kept its disk.
#[test]
fn a_leader_cannot_keep_a_wiped_member_out_for_its_term() {
    let calm = Scenario::continent(0, 7, 22);
    let (attacker, wiped) = (calm.leaders([2]), calm.leaders([0]));
    let scenario = calm.attacked_by(&attacker, &[CensorRecovery]);
    let outcome = play(&scenario.with(11_000, 100, &wiped, Fault::Wipe));
    let out_ms = outcome.stalls[&Duty::Accept].lasted_ms;
    assert!(out_ms <= 5_000 + 1_450, "the member stayed out for the term: {out_ms} ms");
}
