//! With fewer copies: what lanes that lack claims cost, and that stepping in ends (V12, K5, K6).

use larkspur_sim::{Experiment, Figures, Options, Outcome, Path, run};

/// Every load counts as high.
fn measure(flags: &str) -> (Figures, Outcome) {
    let experiment = Experiment::of(&format!("--bare-parts-from-mbit 0 --scale 50 {flags}"));
    let outcome = run(&experiment.scenario(), Options::default());
    assert_eq!(outcome.violation, None, "{flags}");
    assert!(outcome.bare_batches > 0, "every member had every payload");
    let figures = experiment.figures(&outcome);
    println!("{flags}: {figures}");
    (figures, outcome)
}

#[test]
fn nobody_steps_in_while_all_is_well_or_only_slow() {
    for slow in ["", "--weak 2,3 --jitter-ms 10"] {
        let load = "--members 16 --copies 7 --rate 100 --signature-us 2 --ms 2000";
        let (figures, _) = measure(&format!("{load} {slow}"));
        assert!(figures.served < 0.01, "{figures}");
    }
}

/// The links are about three quarters full.
#[test]
fn stepping_in_does_not_feed_on_itself_when_a_third_freeze_on_busy_links() {
    let load = "--members 16 --copies 7 --rate 200 --signature-us 1 --mbit 550 --ms 3400";
    let (figures, _) = measure(&format!("{load} --outage frozen --row 0"));
    assert!(figures.served > 0.0 && figures.served < 0.5, "{figures}");
    assert!(figures.gap_ms < 750 && figures.deposed == 0, "{figures}");
}

/// Ten attackers give their forgeries to two honest members, and claim to have stored them. Either they
/// all call those lanes good, so that one more claim seems to be missing, or none does.
#[test]
fn forged_lanes_with_two_honest_holders_delay_certificates_once_and_for_a_bounded_time() {
    for attack in ["forged-manifests", "unchecked-manifests,forged-transactions"] {
        let load = "--copies 12 --rate 50 --signature-us 1 --row 0 --ms 1500";
        let (figures, outcome) = measure(&format!("{load} --attack {attack}"));
        assert!(outcome.coverage.count(Path::ForgeryFound) > 0);
        let waits_ms = outcome.answers.iter().filter_map(|it| Some(it.confirmed_ms? - it.sent_ms));
        let longest_ms = waits_ms.max().unwrap();
        println!("the longest wait for a final certificate: {longest_ms} ms");
        assert!(longest_ms < 1_500 && figures.deposed == 0, "{longest_ms} ms: {figures}");
        assert!(figures.clients.p50_ms < 300, "{figures}");
    }
}

/// Without volunteers, every block would wait for a round of stepping in after its commit.
#[test]
fn volunteers_end_the_wait_for_lanes_whose_holders_never_check() {
    let load = "--members 16 --copies 7 --rate 50 --signature-us 1 --row 0 --ms 2000";
    let (figures, _) = measure(&format!("{load} --attack unchecked-manifests"));
    assert!(figures.clients.p50_ms < 300 && figures.deposed == 0, "{figures}");
}
