//! How the deadline shrinks again (T6).

use larkspur_sim::{Attack::MuteLeader, Fault, Kind};

use crate::{attacked, play};

/// No proposal arrives for a minute, so views fail. The network is then timely again.
#[test]
fn the_backoff_of_an_outage_does_not_outlast_the_recovery() {
    let mut calm = attacked(0, 7, 180, &[MuteLeader]);
    calm.traffic.gap_ms = 100;
    play(&calm.with(2_000, 60_000, &[0, 1, 2, 3, 4, 5, 6], Fault::Mute(Some(Kind::Proposal))));
}
