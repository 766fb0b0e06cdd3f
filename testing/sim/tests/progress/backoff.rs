//! How the deadline shrinks again (T6).

use larkspur_sim::{
    Attack::{Abstain, FalseComplaints, InstantHandover, MuteLeader},
    Fault, Kind,
};

use crate::{attacked, play, with_short_terms};

/// No proposal arrives for a minute, so views fail. The network is then timely again.
#[test]
fn the_backoff_of_an_outage_does_not_outlast_the_recovery() {
    let mut calm = attacked(0, 7, 180, &[MuteLeader]);
    calm.traffic.gap_ms = 100;
    play(&calm.with(2_000, 60_000, &[0, 1, 2, 3, 4, 5, 6], Fault::Mute(Some(Kind::Proposal))));
}

/// The attackers abstain, so a distant member's vote is needed, and so is the backoff. They make work
/// due early at all but the leader. If that halved its backoff, 18 or more would be deposed.
#[test]
fn a_leader_keeps_the_backoff_that_the_other_members_need() {
    for seed in 1..=4 {
        let attacks = [Abstain, InstantHandover, FalseComplaints];
        let mut scenario = with_short_terms(attacked(seed, 7, 40, &attacks));
        scenario.traffic.gap_ms = 10;
        let far = scenario.honest().iter().last().unwrap().index();
        let delay_ms = |from, to| if from == far || to == far { 250 } else { 10 };
        scenario.delays_ms =
            (0..7).map(|from| (0..7).map(|to| delay_ms(from, to)).collect()).collect();
        let deposed = play(&scenario).deposed;
        assert!(deposed.len() <= 15, "seed {seed}: {deposed:?}");
    }
}
