//! Leaders that are slow or frozen, on machines that stall as real ones do.

use larkspur_proof::MemberId;
use larkspur_protocol::View;
use larkspur_sim::{Experiment, Figures, Flood, Options, Scenario, run};

fn measure(flags: &str) -> Figures {
    let experiment = Experiment::of(flags);
    let outcome = run(&experiment.scenario(), Options::default());
    assert_eq!(outcome.violation, None);
    let figures = experiment.figures(&outcome);
    println!("{flags}: {figures}");
    figures
}

/// On 31 machines this confirmed half of the load, while they were three quarters idle (journal 2420).
#[test]
fn with_f_members_down_a_sick_leader_hands_over_within_a_second() {
    let Figures { views, clients, .. } = measure("--down 1 --sick-leader --ms 5000");
    assert!(views.first().is_some_and(|it| it.1 < 1_000), "the sick leader kept its term");
    assert!(clients.p50_ms < 300 && clients.p99_ms < 1_000 && clients.refused_permille == 0);
}

/// For how long the attacker of view 2 led.
fn attackers_term_ms(flags: &str) -> u64 {
    let Figures { views, clients, deposed, .. } =
        measure(&format!("--attack late-proposals --from-view 2 --term-ms 2500 --ms 2500 {flags}"));
    assert!(deposed == 0 && clients.p99_ms < 1_000 && clients.refused_permille == 0);
    let [(_, began_ms, false), (_, ended_ms, true)] = views[..] else { panic!("{views:?}") };
    ended_ms - began_ms
}

#[test]
fn a_leader_that_delays_each_block_by_200_ms_loses_its_view_within_a_second() {
    assert!(attackers_term_ms("--members 13") < 1_000);
}

#[test]
fn it_does_so_too_when_bundles_are_large_and_blocks_are_full() {
    let load = "--rate 350 --scale 50 --signature-us 3 --mbit 2000";
    assert!(attackers_term_ms(&format!("--members 10 {load}")) < 1_000);
}

/// Only that member has bundles to judge the leader by, so the others send probes.
#[test]
fn a_distant_leader_hands_over_although_all_clients_use_one_member() {
    let mut calm = Scenario::continent(0, 7, 0);
    let [far, entry] = calm.leaders([2, 4])[..] else { unreachable!() };
    let delay_ms = |from, to| if from == far || to == far { 100 } else { 1 };
    calm.delays_ms = (0..7).map(|from| (0..7).map(|to| delay_ms(from, to)).collect()).collect();
    (calm.traffic.clients, calm.tuning.term_ms, calm.healed_ms) = (0, 3_000, 5_000);
    let members = [MemberId(entry)].into_iter().collect();
    calm.floods.push(Flood { at_ms: 2_000, for_ms: 3_000, members, per_ms: 1, payload_bytes: 0 });
    let outcome = run(&calm, Options::default());
    assert_eq!(outcome.violation, None);
    let [began, ended] = [2, 3].map(|view| outcome.views[&View(view)]);
    assert!(ended.at_ms < began.at_ms + 1_000 && !ended.is_after_tc, "{:?}", outcome.views);
    let mut later = outcome.flood_answers.iter().filter(|it| it.sent_ms > ended.at_ms + 100);
    assert!(later.all(|it| it.confirmed_ms.unwrap() < it.sent_ms + 100));
}

/// The attackers ask every honest leader to hand over, so one honest member's mistake would end a term.
#[test]
fn healthy_leaders_keep_their_terms_under_load_on_full_links_and_under_attack() {
    for flags in [
        "--rate 350 --scale 50 --signature-us 3 --mbit 2000 --attack abstain,false-complaints",
        "--rate 10 --flood 100 --mbit 200 --attack false-complaints",
        "--rate 10 --mbit 1000 --attack private-runs,false-complaints",
        "--rate 10 --mbit 1000 --attack barely-spread,false-complaints",
        "--rate 10 --mbit 1000 --attack large-private-bundles,false-complaints",
    ] {
        let figures = measure(&format!("--members 13 --ms 3000 --from-view 5 {flags}"));
        assert_eq!((figures.views, figures.deposed), (vec![], 0));
    }
}

/// Only the first one's view fails. Each of the others used to cost a change of view too (journal 2621).
#[test]
fn leaders_that_freeze_in_a_row_cost_one_view() {
    let Figures { views, clients, .. } =
        measure("--members 13 --rate 10 --outage frozen --row 4 --ms 2500");
    assert_eq!(views.iter().filter(|(_, _, is_after_tc)| *is_after_tc).count(), 1);
    assert!(clients.p99_ms < 450 && clients.refused_permille == 0);
}

#[test]
fn attackers_that_pose_as_deputies_end_no_honest_view() {
    let figures = measure("--members 13 --rate 10 --attack usurp --from-view 5 --ms 2000");
    assert_eq!((figures.views, figures.deposed), (vec![], 0));
}
