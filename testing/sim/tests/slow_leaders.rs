//! Leaders that are slow but not dead, on machines that stall as real ones do.

use larkspur_sim::{Experiment, Figures, Options, run};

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
