//! What must never be taken for a flood.

use std::{fs, path::Path, time::Duration};

use larkspur_harness::{
    Topology,
    bench::{self, bench},
    cluster::Options,
    faults,
    layout::Setting,
    load::Trace,
};

/// One account sends 150 MB, which is twice a budget with its advance, in a committee of seven.
const ROWS: u64 = 2_500;
const PAYLOAD_BYTES: u64 = 60_000;
const SECONDS: u64 = 10;

/// Member 3 is alone in the heavy client's region. Others come back to its backlog, or need it
/// served again.
const FAULTS: &str =
    "1000,pause,2,\n4000,resume,2,\n4500,partition,4,\n7000,heal,,\n7500,wipe,5,\n";

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_heavy_client_a_backlog_and_catching_up_overdraw_nobody() {
    overdraws_nobody(Vec::new()).await;
    // With short terms, the members that catch up also have to lead.
    overdraws_nobody(vec![Setting::new("tuning.term_ms", 1_000)]).await;
}

async fn overdraws_nobody(settings: Vec<Setting>) {
    let larkspur = Path::new(env!("CARGO_BIN_EXE_larkspur-byzantine")).with_file_name("larkspur");
    let dir = tempfile::tempdir().unwrap();
    let [trace_file, faults_file] = ["trace", "faults"].map(|name| dir.path().join(name));
    let row = |row| format!("{},3,{PAYLOAD_BYTES},submit,\n", row * SECONDS * 1_000_000 / ROWS);
    fs::write(&trace_file, (0..ROWS).map(row).collect::<String>()).unwrap();
    fs::write(&faults_file, FAULTS).unwrap();

    let (round, topology) = (Duration::from_millis(500), Topology::named("continent").unwrap());
    let options = bench::Options {
        cluster: Options { round, topology, settings, ..Options::new(larkspur, 7) },
        trace: Trace::open(&trace_file).unwrap(),
        seed: 1,
        ahead_mib: 16,
        certificate: Default::default(),
        down: 0,
        down_region: 0,
        faults: faults::read(&faults_file, 7).unwrap(),
        history: None,
    };
    let report = bench(options, &|_| ()).await.unwrap();
    assert!(report.passed() && report.counts.confirmed > ROWS / 2, "{report}");
    let counters = &report.cluster.as_ref().unwrap().member_counters;
    // A counter that did not rise is not listed.
    let verdicts = ["larkspur_peer_throttles_total", "larkspur_peer_violations_total"]
        .map(|it| counters.get(it));
    assert_eq!(verdicts, [None; 2], "{report}");
}
