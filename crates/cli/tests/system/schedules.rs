//! `larkspur bench` under schedules of faults. Its checker judges the promises from outside.

use std::{fs, path::Path};

use serde_json::{Value, json};

use crate::stage::{SHORT_TERMS, cores, larkspur};

/// Every action. `{lost}` is f members, which alone lose their disks; `{half}` leaves no quorum.
const EVERY_ACTION: &str = "\
500,snapshot_disk,{lost},
1000,kill,leader,
2000,restart,all,
3000,pause,leader,
4000,resume,all,
4500,ledger_stall,,
5000,partition,{lost},
6000,partition,{half},
7000,heal,,
7500,ledger_resume,,
8500,kill,all,power_loss
9500,restart,all,
12000,kill,0,
13000,restart,0,power_loss
15000,rollback_disk,{lost},
18000,wipe,{lost},
";

/// Every kind of row, each 50 times a second for 20 seconds. A `ref` is up to 10 seconds old.
fn every_kind_of_row() -> String {
    let rows = (0..1000).map(|step| {
        let (at, this, earlier) = (format!("{},{step},100", step * 20_000), step * 6, step / 2 * 6);
        format!(
            "{at},submit,\n{at},resubmit,{earlier}\n{at},forced,\n{at},forced_resubmit,{}\n\
             {at},bad_signature,\n{at},oversized,\n",
            if step % 2 == 0 { this } else { earlier }
        )
    });
    rows.collect()
}

/// No member exits or is stuck, and every promise holds except latency (P3), which a busy machine
/// may break.
async fn bench(dir: &Path, members: usize, arguments: &str) -> Value {
    let _seats = cores(members).await;
    let arguments = format!("bench --members {members} --round-seconds 1 {arguments}");
    let (exit, mut lines) = larkspur(dir, &arguments).await;
    assert_eq!(exit, 0, "{lines:?}");
    let report = lines.swap_remove(0);
    assert_eq!([&report["unexpected_exits"], &report["stuck"]], [&json!([]); 2]);
    assert!(report["confirmed"] != 0 && report["settled"] == report["confirmed"], "{report}");
    report
}

async fn play_everything(members: usize, lost: &str, half: &str, flags: &str) {
    let dir = tempfile::tempdir().unwrap();
    let faults = EVERY_ACTION.replace("{lost}", lost).replace("{half}", half);
    fs::write(dir.path().join("faults.csv"), faults).unwrap();
    fs::write(dir.path().join("trace.csv"), every_kind_of_row()).unwrap();
    let arguments = format!("--trace trace.csv --faults faults.csv {flags}");
    let report = bench(dir.path(), members, &arguments).await;
    assert_eq!(report["faults"].as_array().unwrap().len(), EVERY_ACTION.lines().count());
    assert_eq!((&report["forced"], &report["forced_settled"]), (&json!(2000), &json!(2000)));
    for invalid in ["bad_signature", "oversized"] {
        let rows = &report["other_rows"][invalid];
        assert!(rows["confirmed"] == 0 && rows["refused"] != 0, "{report}");
    }
}

async fn play_at_random(members: usize, seed: u64) {
    let dir = tempfile::tempdir().unwrap();
    let arguments =
        format!("--rate 1000 --seconds 25 --random-faults --seed {seed} --set {SHORT_TERMS}");
    let report = bench(dir.path(), members, &arguments).await;
    assert!(report["faults"].as_array().unwrap().len() >= 8, "{report}");
}

#[tokio::test]
async fn four_members_keep_every_promise_through_every_action() {
    play_everything(4, "3", "0 1", &format!("--set {SHORT_TERMS}")).await;
}

#[tokio::test]
async fn seven_members_keep_every_promise_through_every_action() {
    play_everything(7, "3 5", "0 1 2", &format!("--set {SHORT_TERMS}")).await;
}

#[tokio::test]
async fn every_promise_is_kept_through_every_action_with_default_terms() {
    tokio::join!(play_everything(4, "3", "0 1", ""), play_everything(7, "3 5", "0 1 2", ""));
}

#[tokio::test]
async fn four_members_keep_every_promise_through_random_faults() {
    tokio::join!(play_at_random(4, 1), play_at_random(4, 2));
}

#[tokio::test]
async fn seven_members_keep_every_promise_through_random_faults() {
    tokio::join!(play_at_random(7, 3), play_at_random(7, 4));
}
