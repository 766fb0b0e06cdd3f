//! The commands for trying and testing, run as a user runs them, on real processes.

use std::{
    fs,
    io::{BufRead, BufReader},
    os::unix::fs::PermissionsExt,
    path::Path,
    process::{Child, Command, Stdio},
    thread::sleep,
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};

use larkspur_client::Outcome;
use larkspur_harness::{
    cluster::{Cluster, Options},
    history::{self, Record},
    proxy::Packets,
};
use larkspur_proof::{MemberSet, SecretKey};
use serde_json::{Value, json};

const BINARY: &str = env!("CARGO_BIN_EXE_larkspur");

/// A command with `dir` as its working and temporary directory.
fn start(dir: &Path, arguments: &str) -> Child {
    let mut command = Command::new(BINARY);
    command.arg("--json").args(arguments.split_whitespace()).current_dir(dir).env("TMPDIR", dir);
    command.stdout(Stdio::piped()).spawn().unwrap()
}

/// The last line that it printed.
#[track_caller]
fn finish(child: Child, exit_code: i32) -> Value {
    let output = child.wait_with_output().unwrap();
    let printed = String::from_utf8(output.stdout).unwrap();
    assert_eq!(output.status.code(), Some(exit_code), "{printed}");
    serde_json::from_str(printed.lines().last().unwrap()).unwrap()
}

fn files_in(dir: &Path) -> usize {
    fs::read_dir(dir).unwrap().count()
}

fn has_processes_in(dir: &Path) -> bool {
    let working_dirs = fs::read_dir("/proc").unwrap().flatten().map(|it| it.path().join("cwd"));
    working_dirs.filter_map(|link| fs::read_link(link).ok()).any(|working| working == dir)
}

#[test]
fn the_demo_succeeds_and_leaves_nothing_behind() {
    let dir = tempfile::tempdir().unwrap();
    finish(start(dir.path(), "demo"), 0);
    assert!(files_in(dir.path()) == 0 && !has_processes_in(dir.path()));
}

#[test]
fn dev_leaves_nothing_behind_however_it_is_stopped() {
    for signal in ["INT", "KILL"] {
        let dir = tempfile::tempdir().unwrap();
        let mut dev = start(dir.path(), "dev --base-port 0");
        BufReader::new(dev.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        finish(start(dir.path(), "submit hello --out payment"), 0);
        fs::remove_file(dir.path().join("payment")).unwrap();

        Command::new("sh")
            .arg("-c")
            .arg(format!("kill -s {signal} {}", dev.id()))
            .status()
            .unwrap();
        assert_eq!(dev.wait().unwrap().success(), signal == "INT");
        let deadline = Instant::now() + Duration::from_secs(60);
        while files_in(dir.path()) > 0 || has_processes_in(dir.path()) {
            assert!(Instant::now() < deadline, "something is left after SIG{signal}");
            sleep(Duration::from_millis(20));
        }
    }
}

#[test]
fn bench_plays_every_kind_of_row_and_every_fault_and_no_promise_is_broken() {
    let dir = tempfile::tempdir().unwrap();
    let rows = (0..200).map(|step| {
        let (at_us, first) = (step * 50_000, step * 6);
        format!(
            "{at_us},{step},100,submit,\n{at_us},{step},100,resubmit,{first}\n\
             {at_us},{step},100,forced,\n{at_us},{step},100,forced_resubmit,{}\n\
             {at_us},{step},100,bad_signature,\n{at_us},{step},100,oversized,\n",
            first / 12 * 6
        )
    });
    fs::write(dir.path().join("trace.csv"), rows.collect::<String>()).unwrap();
    let faults = "500,snapshot_disk,3\n1000,kill,leader,power_loss\n2000,restart,all\n\
                  3000,pause,leader\n4000,resume,leader\n4500,ledger_stall\n5000,partition,0\n\
                  6000,heal\n6500,ledger_resume\n7000,rollback_disk,3\n8500,wipe,3\n";
    fs::write(dir.path().join("faults.csv"), faults).unwrap();

    let arguments = "bench --members 4 --round-seconds 1 --topology continent --trace trace.csv \
                     --faults faults.csv --report report.json";
    let report = finish(start(dir.path(), arguments), 0);
    assert_eq!(report["offered"], 200);
    assert!(report["confirmed"] != 0 && report["settled"] == report["confirmed"], "{report}");
    assert_eq!((&report["forced"], &report["forced_settled"]), (&json!(400), &json!(400)));
    for invalid in ["bad_signature", "oversized"] {
        let rows = &report["other_rows"][invalid];
        assert!(rows["confirmed"] == 0 && rows["refused"] != 0, "{report}");
    }
    assert_eq!(report["faults"].as_array().unwrap().len(), 11);
    assert_eq!(report["unexpected_exits"], json!([]));
    assert_eq!(files_in(dir.path()), 3, "only the two inputs and the report are left");
}

/// Runs `bench` with four members and these faults. Returns its report.
fn bench_with(faults: &str, flags: &str) -> Value {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("faults.csv"), faults).unwrap();
    let arguments = format!(
        "bench --members 4 --rate 500 --seconds 6 --round-seconds 1 --faults faults.csv {flags}"
    );
    let report = finish(start(dir.path(), &arguments), 0);
    assert!(report["confirmed"] != 0 && report["settled"] == report["confirmed"], "{report}");
    report
}

#[test]
fn a_slow_member_is_not_faulty_so_it_excuses_no_window() {
    let faults = "0,slow_cpu,leader,50\n0,cap_link,all,50\n3000,slow_cpu,leader,100\n";
    let report = bench_with(faults, "--down 1");
    let hit = |row: usize| report["faults"][row]["members"].as_array().unwrap();
    assert!(hit(0).len() == 1 && hit(2) == hit(0), "{report}");
    assert!(report["windows"].as_array().unwrap().iter().all(|it| it["beyond_f"] == false));
}

#[test]
fn the_time_table_names_a_member_that_lagged_and_the_fault_that_hit_it() {
    let table = &bench_with("500,pause,2\n5500,resume,2\n", "")["time_table"];
    let rows = table["rows"].as_array().unwrap();
    for group in ["process", "threads", "log"] {
        assert!(rows.iter().any(|row| row["group"] == group), "{table}");
    }
    let laggard = &table["laggards"][0];
    assert!(laggard["member"] == 2 && laggard["faults"][0] == "500,pause,2,", "{table}");
    assert!(table["members"] == 4 && table["ledger"] != json!([]), "{table}");
}

#[test]
fn bench_plays_real_packets_and_loses_some() {
    let probe = std::thread::spawn(|| Packets::in_new_namespace(0.0).map(drop));
    if let Err(why) = probe.join().unwrap() {
        return larkspur_harness::skip_test(&format!("this host plays no packets: {why}"));
    }
    let report = bench_with("1000,partition,3\n2000,heal\n", "--topology continent --loss 0.5");
    for fate in ["delivered", "lost", "dropped"] {
        assert!(report["packets"][fate].as_u64().unwrap() > 0, "{report}");
    }
}

/// The other three members are a quorum, so no client notices.
#[test]
fn bench_fails_if_a_member_ends_by_itself() {
    let dir = tempfile::tempdir().unwrap();
    let script = dir.path().join("noting");
    let noting = format!("#!/bin/sh\n[ $1 = member ] && echo $$ >> pids\nexec {BINARY} \"$@\"\n");
    fs::write(&script, noting).unwrap();
    fs::set_permissions(&script, fs::Permissions::from_mode(0o755)).unwrap();
    let arguments = "bench --members 4 --rate 20 --seconds 10 --round-seconds 1 --binary";
    let mut bench = Command::new(BINARY);
    bench.args(arguments.split(' ')).arg(script).current_dir(&dir).env("TMPDIR", dir.path());
    let mut bench = bench.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut progress = BufReader::new(bench.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(progress.any(|line| line.starts_with("Playing")));
    let mut kill = Command::new("sh");
    kill.args(["-c", "kill -s KILL $(head -n 1 pids)"]).current_dir(&dir);
    assert!(kill.status().unwrap().success());

    let output = bench.wait_with_output().unwrap();
    let printed = String::from_utf8(output.stdout).unwrap();
    assert_eq!(output.status.code(), Some(6), "{printed}{:?}", Vec::from_iter(progress));
    assert!(printed.contains("BROKEN  D58 running") && !printed.contains("was kept"), "{printed}");
}

#[tokio::test]
async fn check_judges_exits_and_stuck_members_by_the_event_logs() {
    let cluster = Cluster::start(&Options::new(BINARY, 4)).await.unwrap();
    let dir = cluster.layout().dir();
    finish(start(dir, "load --committee committee.json --rate 5 --seconds 1 --history h"), 0);
    let report = finish(start(dir, "check --committee committee.json h --tally tally"), 0);
    let start_ms = report["start_unix_ms"].as_u64().unwrap();
    let event = |ms: u64, node: Value, mut what: Value| {
        (what["at_ms"], what["node"]) = (json!(start_ms + ms), node);
        format!("{what}\n")
    };
    // Member 1's disk is full from the first second to the third.
    let plan = json!({
        "event": "plan", "start_unix_ms": start_ms, "members": 4, "quorum": 3, "down": [],
        "attackers": [], "faults": ["1000,fill_disk,1,", "3000,free_disk,1,"],
    });
    let mut log = event(1000, json!(1), json!({ "event": "down", "why": "fill_disk" }));
    for node in [json!(0), json!(1), json!(2), json!(3), json!("ledger")] {
        let played = |row| json!({ "event": "played", "row": row, "hit": node == 1, "took_ms": 1 });
        let up = json!({ "event": "up" });
        let all = [(0, plan.clone()), (1000, played(0)), (3000, played(1)), (3001, up)];
        log.extend(all.map(|(ms, what)| event(ms, node.clone(), what)));
    }
    let exit = |ms, node, status| {
        event(ms, node, json!({ "event": "exit", "status": status, "report": "" }))
    };
    let stuck =
        |ms| event(ms, json!(2), json!({ "event": "stop", "max_rss_kib": 1, "stuck": "no vote" }));
    let restart = event(4000, json!(1), json!({ "event": "start" }));
    let kill = |member| event(4000, json!(member), json!({ "event": "down", "why": "kill" }));
    for (more, broken) in [
        (exit(2000, json!(1), 1), None),
        (exit(3100, json!(1), 1), None),
        (exit(2000, json!(1), -6), Some("D58 running")),
        (exit(2000, json!(2), 1), Some("D58 running")),
        (exit(2000, json!("ledger"), 0), Some("D58 running")),
        (restart + &exit(5000, json!(1), 1), Some("D58 running")),
        (stuck(33_000), Some("B14 recovered")),
        (stuck(32_000), None),
        (kill(0) + &kill(3) + &stuck(60_000), None),
    ] {
        fs::write(dir.join("events"), log.clone() + &more).unwrap();
        let code = if broken.is_some() { 6 } else { 0 };
        let report = finish(start(dir, "check --merge tally --events events"), code);
        assert!(broken.is_none_or(|it| report["violations"].to_string().contains(it)), "{more}");
    }
}

/// The proxy never delays by less than it is asked, so these bounds hold however busy the machine is.
#[test]
fn bench_reports_stages_that_show_the_network_and_fit_within_the_latency() {
    let report = stages_with("final", &["proposal", "qc", "commit", "certification"]);
    assert_eq!(report["confirmed_early"], 0);
}

#[test]
fn bench_reports_that_clients_get_early_certificates_when_they_ask_for_them() {
    let report = stages_with("early", &["proposal", "qc", "certification"]);
    assert!(report["confirmed_early"].as_u64() > Some(0), "{report}");
}

/// The report of a run in which each of `slow_stages` took a message delay.
fn stages_with(certificate: &str, slow_stages: &[&str]) -> Value {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("far.csv"), "0,80,80,80\n80,0,80,80\n80,80,0,80\n80,80,80,0\n")
        .unwrap();
    let arguments =
        "bench --members 4 --rate 1000 --seconds 4 --round-seconds 1 --topology far.csv";
    let report = finish(start(dir.path(), &format!("{arguments} --certificate {certificate}")), 0);
    let [medians, means] =
        ["stages_ms", "stages_mean_ms"].map(|key| report[key].as_object().unwrap());
    assert_eq!((medians.len(), means.len()), (8, 8));
    let mean = |stage: &str| means[stage].as_f64().unwrap();
    for stage in slow_stages {
        assert!(mean(stage) > 20.0, "{stage} takes at least one message delay of 40 ms: {report}");
    }
    let slowest_ms = report["p99_ms"].as_f64().unwrap_or(f64::INFINITY);
    assert!(means.keys().map(|stage| mean(stage)).sum::<f64>() < slowest_ms, "{report}");
    report
}

#[test]
fn bench_reports_each_client_of_a_trace_apart() {
    let dir = tempfile::tempdir().unwrap();
    let rows = (0..100).map(|step| {
        let at = format!("{},{step},100", step * 10_000);
        format!("{at},submit,\n{at},submit,,15\n{at},submit,,15\n{at},resubmit,{},7\n", step * 4)
    });
    fs::write(dir.path().join("trace.csv"), rows.collect::<String>()).unwrap();
    let report =
        finish(start(dir.path(), "bench --members 4 --round-seconds 1 --trace trace.csv"), 0);
    let clients = report["by_client"].as_object().unwrap();
    assert!(clients.keys().eq(["0", "15"]), "{report}");
    for (client, offered) in [("0", 100), ("15", 200)] {
        assert_eq!(clients[client]["offered"], offered);
        assert_eq!(clients[client]["windows"][0]["offered"], offered);
    }
    let confirmed = clients.values().map(|it| it["confirmed"].as_u64().unwrap());
    assert_eq!(report["confirmed"], confirmed.sum::<u64>());
    assert_eq!(report["other_rows"]["resubmit"]["offered"], 100);
}

#[tokio::test]
async fn shares_of_a_load_are_checked_apart_and_added_up_and_a_mutated_one_fails() {
    let cluster = Cluster::start(&Options::new(BINARY, 4)).await.unwrap();
    let (dir, committee) = (cluster.layout().dir(), "--committee committee.json");
    let start_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() + 8000;
    let load =
        format!("load {committee} --rate 300 --seconds 2 --seed 1 --start-unix-ms {start_ms}");
    let load = |it| start(dir, &format!("{load} --regions 2 --region {it} --history {it}.history"));
    for load in [0, 1].map(load) {
        finish(load, 0);
    }
    for region in [0, 1] {
        finish(
            start(dir, &format!("check {committee} {region}.history --tally {region}.tally")),
            0,
        );
    }
    let replacing = [
        format!("load {committee} --rate 1 --seconds 1 --history 0.history"),
        format!("check {committee} --tally 0.history 1.history"),
        format!("check {committee} --report 0.history 1.history"),
        "bench --members 4 --rate 1 --seconds 1 --history 0.history".to_owned(),
        "bench --members 4 --rate 1 --seconds 1 --report 0.history".to_owned(),
    ];
    for command in replacing {
        assert_eq!(start(dir, &command).wait().unwrap().code(), Some(1), "{command}");
    }
    let merged = finish(start(dir, "check --merge 0.tally 1.tally"), 0);
    let whole = finish(start(dir, &format!("check {committee} 0.history 1.history")), 0);
    assert_eq!(merged, whole);
    assert!(whole["offered"] == 600 && whole["settled"] == whole["confirmed"], "{whole}");

    let mut mutated = history::Writer::create(&dir.join("mutated.history")).unwrap();
    let mutate = |mut record| {
        if let Record::Row(row) = &mut record {
            row.id.0[7] ^= 1;
        }
        mutated.write(&record)
    };
    history::read(&dir.join("0.history"), mutate).unwrap();
    let report = finish(start(dir, &format!("check {committee} mutated.history")), 6);
    assert!(report["violations"][0].as_str().unwrap().starts_with("P1 unique"), "{report}");
}

#[tokio::test]
async fn a_check_waits_for_a_ledger_that_is_still_starting() {
    let mut cluster = Cluster::start(&Options::new(BINARY, 4)).await.unwrap();
    let dir = cluster.layout().dir().to_owned();
    finish(start(&dir, "load --committee committee.json --rate 50 --seconds 1 --history h"), 0);
    cluster.kill_ledger().await;
    let mut check = Command::new(BINARY);
    check.args("check --committee committee.json --report report h".split(' ')).current_dir(&dir);
    let mut checking = check.stderr(Stdio::piped()).spawn().unwrap();
    // The outage counts from the check's first call, as a check that starts slowly could miss it.
    let mut progress = BufReader::new(checking.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(progress.any(|line| line.starts_with("Waiting for the ledger")));
    tokio::time::sleep(Duration::from_secs(2)).await;
    cluster.heal_all().await.unwrap();
    assert!(checking.wait().unwrap().success(), "{:?}", Vec::from_iter(progress));
    let report: Value = serde_json::from_slice(&fs::read(dir.join("report")).unwrap()).unwrap();
    assert!(report["offered"] == 50 && report["settled"] == report["confirmed"], "{report}");
}

/// Neither fault lasts for the minute that a check waits, but together they do. The checker's own
/// tests have its patience in simulated time. Here, real posters must also resume in what is left of it.
#[tokio::test]
async fn members_post_in_time_for_a_check_after_a_long_outage_of_the_ledger() {
    let options = Options { cuttable: true, ..Options::new(BINARY, 4) };
    let mut cluster = Cluster::start(&options).await.unwrap();
    let dir = cluster.layout().dir().to_owned();
    cluster.cut_from_ledger(MemberSet(0b1111)).unwrap();
    finish(start(&dir, "load --committee committee.json --rate 50 --seconds 1 --history h"), 0);
    let checking = start(&dir, "check --committee committee.json h");
    tokio::time::sleep(Duration::from_secs(22)).await;
    cluster.kill_ledger().await;
    tokio::time::sleep(Duration::from_secs(43)).await;
    cluster.heal_all().await.unwrap();
    finish(checking, 0);
}

#[tokio::test]
async fn a_committee_cut_off_from_the_ledger_confirms_and_settles_after_the_heal() {
    let options = Options { cuttable: true, ..Options::new(BINARY, 4) };
    let mut cluster = Cluster::start(&options).await.unwrap();
    cluster.cut_from_ledger(MemberSet(0b1111)).unwrap();
    let client = cluster.client().unwrap();
    let outcome = client.submit(client.sign(b"pay 5 to Bo", &SecretKey::from_seed(&[1; 32]))).await;
    let Outcome::Confirmed(confirmed) = outcome else { panic!("{outcome:?}") };

    cluster.kill_ledger().await;
    cluster.heal_all().await.unwrap();
    let settled = tokio::time::timeout(Duration::from_secs(120), client.wait_honoured(&confirmed));
    assert_eq!(settled.await.unwrap().unwrap().position(), confirmed.position());
    assert_eq!(cluster.unexpected_exits(), [""; 0]);
}

#[test]
fn no_command_quotes_a_key_file_that_it_is_given_by_mistake() {
    const SECRET: &str = "31415926535897932384abcdef";
    let dir = tempfile::tempdir().unwrap();
    let dir = dir.path();
    finish(start(dir, "init --dir net"), 0);
    let files = [
        format!("{SECRET:0<64}\n"),
        format!("identity_seed = \"{SECRET:0<64}\"\n"),
        format!("-----BEGIN PRIVATE KEY----- {SECRET} -----END PRIVATE KEY-----\n"),
        format!("-----BEGIN PRIVATE KEY-----{SECRET}\n"),
        format!("0,{SECRET},{SECRET},{SECRET}\n"),
        format!("0,kill,{SECRET}\n"),
    ];
    let committee = "--committee net/committee.json";
    let tls = "--tls-certificate key --tls-key key";
    let commands = [
        "init --dir other --topology key".to_owned(),
        "bench --members 4 --rate 1 --seconds 1 --faults key".to_owned(),
        "member --config key".to_owned(),
        "setup committee key --ledger key".to_owned(),
        "verify key --committee key".to_owned(),
        "check --merge key".to_owned(),
        format!("check {committee} key"),
        format!("verify {committee} key"),
        format!("evidence {committee} key"),
        format!("load {committee} --history history --trace key"),
        format!("follower {committee} --data follower --listen 127.0.0.1:0 {tls}"),
    ];
    // A JSON parser quotes the leading digits as a number, and a PEM parser quotes bytes in decimal.
    let in_decimal = format!("{:?}", &SECRET.as_bytes()[..6]).replace(['[', ']'], "");
    let mut quoted = Vec::new();
    for text in files {
        fs::write(dir.join("key"), text).unwrap();
        for arguments in &commands {
            let mut command = Command::new(BINARY);
            let output = command.args(arguments.split(' ')).current_dir(dir).output().unwrap();
            let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
            // Exit code 2 would mean that it never read the file.
            assert!(matches!(output.status.code(), Some(1 | 3)), "{arguments}: {said}");
            if said.contains(&SECRET[1..7]) || said.contains(&in_decimal) {
                quoted.push(said);
            }
        }
    }
    assert!(quoted.is_empty(), "{quoted:#?}");
}
