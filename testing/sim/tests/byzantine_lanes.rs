//! Byzantine members against the rules for slow leaders (T10), stockpiles (L12) and signed order (S6, S7).

use larkspur_protocol::View;
use larkspur_sim::{Attack, Experiment, Figures, Options, Scenario, run};

fn measure(flags: &str) -> Figures {
    let experiment = Experiment::of(flags);
    let outcome = run(&experiment.scenario(), Options::default());
    assert_eq!(outcome.violation, None);
    let figures = experiment.figures(&outcome);
    println!("{flags}: {figures}");
    figures
}

#[test]
fn a_slow_leader_that_fills_its_pipeline_loses_its_view_within_a_second() {
    let flags = "--members 13 --attack full-pipeline --from-view 2 --term-ms 2500 --ms 2000";
    let Figures { views, .. } = measure(&format!("{flags} --rate 10"));
    let (_, began_ms, _) = views[0];
    let has_ended = views.get(1).is_some_and(|(_, ended_ms, _)| *ended_ms < began_ms + 1_000);
    assert!(has_ended, "the slow leader kept its view");
}

/// The attackers withhold their acknowledgements of the busy lane in both runs.
#[test]
fn copies_cannot_use_up_the_budget_of_a_busy_lane_and_so_end_no_honest_term() {
    let load = "--members 13 --rate 10 --flood 30 --flood-members 1 --mbit 2000 --ms 1500";
    let views =
        |attack| measure(&format!("{load} --from-view 8 --attack {attack},false-complaints")).views;
    assert_eq!(views("ignore-lanes"), []);
    assert!(views("scarce-copies").is_empty(), "copies ended an honest term");
}

/// The oracle fails a run in which an ordered transaction has a position before its predecessor.
#[test]
fn no_bundle_of_any_version_gets_a_transaction_past_a_mistyped_predecessor() {
    for attack in [Attack::MistypedOrder, Attack::OldBundles] {
        let calm = Scenario::calm(0, 4);
        let attacked = calm.clone().attacked_by(&calm.leaders([2]), &[attack]);
        let outcome = run(&attacked, Options::default());
        assert_eq!(outcome.violation, None, "{attack}");
        let has_arrived = match attack {
            Attack::OldBundles => outcome.views[&View(3)].is_after_tc,
            _ => outcome.transactions > outcome.answers.len(),
        };
        assert!(has_arrived, "{attack} missed");
    }
}
