//! `larkspur host`: a run on many machines, played here with one process for each machine.

use std::{
    fs, mem,
    net::TcpListener,
    path::Path,
    process::{Child, Command},
    time::SystemTime,
};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

const FAULTS: &str = "\
500,pause,2 3 with_leader,
1000,resume,all,
2000,kill,ledger,
2500,restart,ledger,
3000,kill,3,
3500,wipe,3,
";

const MERGE: &str = "check --merge out/load-0.tally out/load-1.tally --events out/ledger.events \
                     out/member-0.events out/member-1.events out/member-2.events out/member-3.events";

const CHECKER_OFFSET: u16 = 2;

/// Killed when dropped, so that a test that fails leaves nothing running.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn command(dir: &Path, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_larkspur"));
    command.arg("--json").args(arguments.split_whitespace()).current_dir(dir);
    command
}

/// The exit code, and what it printed to stdout and then to stderr.
fn run(dir: &Path, arguments: &str) -> (i32, String) {
    let output = command(dir, arguments).output().unwrap();
    (
        output.status.code().unwrap(),
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap(),
    )
}

/// Lays out four members below the ports that the kernel hands out, so that none is taken while its
/// process is down, and in the range that docs/testing.md gives these tests. Returns the base port.
fn init(dir: &Path) -> u16 {
    let offsets = || {
        [0, 1, CHECKER_OFFSET]
            .into_iter()
            .chain((1..=3).flat_map(|kind| kind * 100..kind * 100 + 8))
    };
    let is_free =
        |&base: &u16| offsets().all(|it| TcpListener::bind(("127.0.0.1", base + it)).is_ok());
    // The last port of a range stays open, so that no other test takes the range before it is in use.
    let claim = |&base: &u16| TcpListener::bind(("127.0.0.1", base + 499)).map(mem::forget).is_ok();
    let base = (20_000..28_000).step_by(500).filter(claim).find(is_free).unwrap();
    assert_eq!(
        run(dir, &format!("init --dir net --base-port {base} --set warm_memory_mib=0")).0,
        0
    );
    base
}

#[test]
fn hosts_play_one_schedule_without_talking_and_a_skipped_fault_is_noticed() {
    play(false);
}

/// The checker follows a ledger that is killed and started again meanwhile.
#[test]
fn one_checker_follows_the_ledger_and_judges_every_history() {
    play(true);
}

#[test]
fn hosts_replace_members_and_rotate_keys() {
    let dir = tempfile::tempdir().unwrap();
    let report = report_of(dir.path(), "0,replace,0 1,\n0,rotate,all,\n", 20, false);
    assert!(report["epochs"] == 3 && report["settled"] == report["confirmed"], "{report}");
    assert_eq!(report["faults"][0]["members"], json!([0, 1]));
    assert_eq!(report["unexpected_exits"], json!([]));
    let joiners_log = fs::read_to_string(dir.path().join("out/member-0-2.log")).unwrap();
    assert!(joiners_log.contains("starting member=0 epoch=3"), "{joiners_log}");
}

fn report_of(dir: &Path, faults: &str, seconds: u32, has_checker: bool) -> Value {
    let port = init(dir) + CHECKER_OFFSET;
    let checker = if has_checker { format!("--checker 127.0.0.1:{port}") } else { String::new() };
    fs::write(dir.join("faults.csv"), faults).unwrap();
    let start_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() + 8000;
    let host = |part: &str| {
        let arguments = format!(
            "host {part} --net net --dir {} --out out --start-unix-ms {start_ms} --loads 2 \
             --rate 200 --seconds {seconds} --round-seconds 1 --faults faults.csv {checker}",
            part.replace(' ', "-")
        );
        Running(command(dir, &arguments).spawn().unwrap())
    };
    let servers = ["ledger", "member 0", "member 1", "member 2", "member 3"].map(host);
    let checker = has_checker.then(|| host("check"));
    for mut load in ["load 0", "load 1"].map(host).into_iter().chain(checker) {
        assert!(load.0.wait().unwrap().success());
    }
    for mut server in servers {
        kill_process(Pid::from_child(&server.0), Signal::TERM).unwrap();
        assert!(server.0.wait().unwrap().success());
    }
    assert!(!dir.join("member-0").exists() && !dir.join("load-0").exists());

    let (exit, printed) = run(dir, MERGE);
    assert_eq!(exit, 0, "{printed}");
    serde_json::from_str(&printed).unwrap()
}

fn play(has_checker: bool) {
    let dir = tempfile::tempdir().unwrap();
    let dir = dir.path();
    let report = report_of(dir, FAULTS, 8, has_checker);
    assert!(report["offered"] == 1600 && report["confirmed"] != 0, "{report}");
    assert!(
        report["settled"] == report["confirmed"] && report["cpu_us_per_tx"].is_f64(),
        "{report}"
    );
    let hit: Vec<_> =
        report["faults"].as_array().unwrap().iter().map(|it| &it["members"]).collect();
    assert!(hit[0] == hit[1] && hit[0].as_array().unwrap().contains(&json!(2)), "{report}");
    assert_eq!(json!(hit[2..]), json!([[], [], [3], [3]]));
    assert_eq!(report["unexpected_exits"], json!([]));

    let path = dir.join("out/member-3.events");
    let log = fs::read_to_string(&path).unwrap();
    let without_wipe: Vec<_> = log.lines().filter(|line| !line.contains(r#""row":5"#)).collect();
    fs::write(path, without_wipe.join("\n")).unwrap();
    let (exit, printed) = run(dir, MERGE);
    assert!(exit == 1 && printed.contains("3500,wipe,3,: only 4 of 5 hosts"), "{printed}");
}

#[test]
fn a_fault_that_would_change_the_machine_is_refused_before_anything_starts() {
    let dir = tempfile::tempdir().unwrap();
    init(dir.path());
    fs::write(dir.path().join("faults.csv"), "0,skew_clock,0,1000").unwrap();
    let host = "host member 0 --net net --dir work --out out --start-unix-ms 0 --faults faults.csv";
    for (arguments, why) in [
        (host, "needs --dedicated"),
        (&format!("{host} --dedicated"), "not dedicated"),
        ("bench --members 4 --faults faults.csv", "needs a machine for each member"),
    ] {
        let (exit, printed) = run(dir.path(), arguments);
        assert!(exit == 1 && printed.contains(why), "{printed}");
    }
}
