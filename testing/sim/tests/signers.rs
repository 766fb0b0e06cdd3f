//! Members whose shares come from remote signers: late, out of order, and sometimes never (H11).

use larkspur_sim::{Options, Path, Scenario, run};

#[test]
fn drawn_faults_and_attacks_break_no_promise_while_shares_come_from_signers() {
    let mut early_certificates = 0;
    for seed in 0..24 {
        let scenario = Scenario { signer_ms: [2, 40][seed as usize % 2], ..Scenario::draw(seed) };
        let outcome = run(&scenario, Options::default());
        assert_eq!(outcome.violation, None, "with seed {seed}");
        early_certificates += outcome.coverage.count(Path::EarlyCertificate);
    }
    assert!(early_certificates > 0);
}
