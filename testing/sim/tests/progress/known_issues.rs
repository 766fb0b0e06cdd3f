//! Open bugs of latency and of attacks. `docs/known-issues.md` describes each.

use larkspur_sim::{Experiment, Fault, Figures, Options, run};

fn measure(flags: &str) -> Figures {
    let experiment = Experiment::of(flags);
    let outcome = run(&experiment.scenario(), Options::default());
    assert_eq!(outcome.violation, None);
    let figures = experiment.figures(&outcome);
    println!("{flags}: {figures}");
    figures
}

/// The load is 122 Mbit/s. The slow link could carry the ids, if its member stood aside.
#[test]
#[should_panic(expected = "one slow member delays all")]
fn known_issue_with_f_down_one_slow_member_delays_all() {
    let median_ms = |faults| {
        let load = "--members 13 --rate 40 --scale 20 --mbit 1000 --ms 3000";
        measure(&format!("{load} {faults}")).clients.p50_ms
    };
    assert!(median_ms("--down 1") < 300);
    assert!(median_ms("--down 1 --slow 3 --slow-mbit 100") < 300, "one slow member delays all");
}

#[test]
#[should_panic(expected = "the flooding lanes break the promised median")]
fn known_issue_flooding_lanes_raise_the_median_of_honest_clients() {
    let median_ms = |flood| {
        let load = "--members 13 --rate 40 --scale 20 --mbit 1000 --ms 2000";
        measure(&format!("{load} --from-view 8 --attack abstain {flood}")).clients.p50_ms
    };
    assert!(median_ms("--flood 0") < 300);
    let flooded_ms = median_ms("--flood 300 --flood-attackers");
    assert!(flooded_ms < 300, "the flooding lanes break the promised median");
}

#[test]
#[should_panic(expected = "an honest leader was deposed")]
fn known_issue_with_fewer_copies_unclaimed_lanes_depose_honest_leaders() {
    let load = "--members 19 --copies 8 --rate 10 --scale 20 --bare-parts-from-mbit 0 --ms 1000";
    let Figures { deposed, .. } =
        measure(&format!("{load} --from-view 10 --attack unclaimed-lanes"));
    assert_eq!(deposed, 0, "an honest leader was deposed");
}

#[test]
#[should_panic(expected = "an honest leader was deposed")]
fn known_issue_with_f_down_a_survivors_stall_deposes_an_honest_leader() {
    let calm = Experiment::of("--members 13 --rate 10 --scale 20 --ms 2000").scenario();
    let last = calm.leaders(9..=13);
    let deposed = |dead: &[u8]| {
        let stalled = calm.clone().with(300, 1, dead, Fault::Death);
        let outcome = run(&stalled.with(3_000, 500, &last[..1], Fault::Pause), Options::default());
        assert_eq!(outcome.violation, None);
        // The first leader is well, and its term outlasts the run.
        outcome.views.values().filter(|it| it.is_after_tc).count()
    };
    assert_eq!(deposed(&last[2..]), 0);
    assert_eq!(deposed(&last[1..]), 0, "an honest leader was deposed");
}
