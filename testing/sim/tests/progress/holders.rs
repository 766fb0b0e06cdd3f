//! With fewer copies, one member's link is too narrow for its share of the load (J3, L8). Nobody attacks.

use larkspur_sim::{Experiment, Figures};

use crate::play;

/// The load is 760 Mbit/s. The first leader is member 5.
fn with_slow_link(member: u8) -> Figures {
    let load = "--rate 250 --scale 50 --signature-us 1 --mbit 2000 --ms 4000";
    let experiment =
        Experiment::of(&format!("--members 13 --copies 6 {load} --slow {member} --slow-mbit 450"));
    let figures = experiment.figures(&play(&experiment.scenario()));
    println!("{figures}");
    figures
}

#[test]
fn lanes_leave_a_member_whose_link_is_full_until_it_keeps_up() {
    let Figures { bytes, lag_ms, clients, .. } = with_slow_link(4);
    let ([least_in, median_in, _], _) = bytes.unwrap();
    assert!(3 * least_in < 2 * median_in && lag_ms.unwrap().0 < 50);
    assert!(clients.p50_ms < 200 && clients.refused_permille == 0);
}

/// Every block once waited for the leader's own bundles, and the median was 279 ms.
#[test]
fn a_leader_whose_link_is_full_holds_up_only_its_own_lane() {
    assert!(with_slow_link(5).clients.p50_ms < 230);
}
