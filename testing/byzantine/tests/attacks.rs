//! Every attack against real members, judged from outside by the checker of `larkspur bench`.

use std::{ffi::OsString, fs, num::NonZero, path::Path, time::Duration};

use futures::{StreamExt, stream};
use larkspur_harness::{
    bench::{self, bench},
    cluster::{Attackers, Options},
    faults,
    layout::Setting,
    load::Trace,
    report::Report,
};
use larkspur_proof::MemberId;
use larkspur_sim::Attack;

const BINARY: &str = env!("CARGO_BIN_EXE_larkspur-byzantine");
const SECONDS: u64 = 4;
/// A member that kept what one flooder sends would pass this within the longer run.
const MAX_RSS_MIB: f64 = 400.0;
const FLOOD_SECONDS: u64 = 12;
const MIB: f64 = (1 << 20) as f64;

/// 200 transactions a second to the members, and 20 to the ledger.
fn trace(seconds: u64) -> String {
    let kind = |row| if row % 11 == 0 { "forced" } else { "submit" };
    let row = |row| format!("{},{row},100,{},\n", row * 1_000_000 / 220, kind(row));
    (0..220 * seconds).map(row).collect()
}

/// Member 1 attacks. No promise but latency (P3) is broken, and every transaction is confirmed and
/// settled.
async fn withstand(attack: &str, members: u8, seconds: u64, faults: &str) -> Report {
    let larkspur = Path::new(BINARY).with_file_name("larkspur");
    assert!(larkspur.exists(), "build it first, as `cargo test --workspace` does");
    let dir = tempfile::tempdir().unwrap();
    let [trace_file, faults_file] = ["trace", "faults"].map(|name| dir.path().join(name));
    fs::write(&trace_file, trace(seconds)).unwrap();
    fs::write(&faults_file, faults).unwrap();

    // Short terms give the attacker several turns. A long view timeout suits a busy machine.
    let tuning = [("term_ms", 200), ("timeout_ms", 2_000), ("silence_ms", 1_200)];
    let command = [BINARY, "--attack"].into_iter().chain(attack.split(' '));
    let command = command.map(OsString::from).collect();
    let cluster = Options {
        attackers: Attackers { members: [MemberId(1)].into_iter().collect(), command },
        settings: tuning.map(|(key, ms)| Setting::new(&format!("tuning.{key}"), ms)).into(),
        round: Duration::from_millis(500),
        ..Options::new(larkspur, members)
    };
    let options = bench::Options {
        cluster,
        trace: Trace::open(&trace_file).unwrap(),
        seed: 1,
        ahead_mib: 16,
        certificate: Default::default(),
        down: 0,
        down_region: 0,
        faults: faults::read(&faults_file, members.into()).unwrap(),
        history: None,
    };
    let report = bench(options, &|_| ()).await.unwrap_or_else(|error| panic!("{attack}: {error}"));

    let (cluster, offered) = (report.cluster.as_ref().unwrap(), report.counts.offered);
    for (holds, otherwise) in [
        (report.passed(), "a promise was broken"),
        ([report.counts.confirmed, report.settled] == [offered; 2], "a submission was lost"),
        (report.forced_settled == 20 * seconds, "a forced transaction did not settle"),
        (report.max_rss_mib.unwrap() < MAX_RSS_MIB, "a member took too much memory"),
        (cluster.faults.len() == faults.lines().count(), "a fault was not played"),
        (cluster.stuck.is_empty(), "a member is stuck"),
        (cluster.unexpected_exits.is_empty(), "a process ended"),
    ] {
        assert!(holds, "under {attack}, {otherwise}:\n{report}");
    }
    report
}

/// As many at once as there are cores for. A committee under this load keeps about 1.2 busy.
async fn withstand_each(attacks: impl IntoIterator<Item = String>) {
    let at_once = std::thread::available_parallelism().map_or(1, NonZero::get).div_ceil(3);
    let one = async |attack: String| drop(withstand(&attack, 4, SECONDS, "").await);
    stream::iter(attacks).for_each_concurrent(at_once, one).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn clients_are_served_whatever_a_member_says_to_its_peers() {
    withstand_each(Attack::withstood().map(Attack::to_string)).await;
}

#[tokio::test]
async fn clients_get_past_a_member_that_refuses_falsely_or_never_answers() {
    withstand_each(["refuse-clients", "ignore-clients"].map(String::from)).await;
}

/// One at a time: a flooder that is short of CPU stays within its budget, and meets no defence.
#[tokio::test]
async fn a_flood_from_a_member_stops_nobody_and_fills_no_memory() {
    for flood in ["flood-chatter", "flood-requests", "flood-bundles", "flood-junk"] {
        let report = withstand(flood, 4, FLOOD_SECONDS, "").await;
        let defences = counted(&report, "peer_throttles") + counted(&report, "peer_violations");
        assert!(defences > 0.0, "{flood} never arrived:\n{report}");
    }
}

/// The load waits for the flood. On a busy machine it could otherwise end before the flood began.
#[tokio::test]
async fn a_lane_full_of_copies_does_not_starve_the_others() {
    let report = withstand("flood-lane --head-start", 4, SECONDS, "").await;
    let checked = counted(&report, "signatures_checked");
    assert!(checked > 4.0 * report.counts.offered as f64, "the flood did not reach the blocks");
}

/// What the mean honest member has counted.
fn counted(report: &Report, name: &str) -> f64 {
    let counters = &report.cluster.as_ref().unwrap().member_counters;
    counters.get(&format!("larkspur_{name}_total")).copied().unwrap_or(0.0)
}

/// Of seven, whose budgets are smaller. Each flood is of 384 MiB.
#[tokio::test]
async fn a_flooder_is_not_read_beyond_its_budget() {
    let report = withstand("flood-bundles", 7, FLOOD_SECONDS, "").await;
    assert!(
        counted(&report, "peer_throttles") > 0.0 && counted(&report, "peer_violations") == 0.0,
        "{report}"
    );
    assert!((1.0..256.0 * MIB).contains(&counted(&report, "peer_received_bytes")), "{report}");
}

/// It would send 384 MiB, in messages of 16. On a busy machine the first alone can take seconds to
/// make and deliver.
#[tokio::test]
async fn a_member_that_sends_junk_loses_its_link_and_gets_no_other() {
    let report = withstand("flood-junk", 4, FLOOD_SECONDS, "").await;
    assert_eq!(counted(&report, "peer_violations"), 1.0, "{report}");
    assert!((1.0..24.0 * MIB).contains(&counted(&report, "peer_received_bytes")), "{report}");
}

/// Of seven, as the wiped member counts toward f too.
#[tokio::test]
async fn a_wiped_member_comes_back_despite_false_sync_data() {
    withstand("false-sync-data", 7, SECONDS, "2000,wipe,2,\n").await;
}
