//! `larkspur reconcile` has a line for each input, and says only what it knows.

use std::{
    fs,
    path::Path,
    time::{Duration, UNIX_EPOCH},
};

use larkspur_client::{Client, Key, Options, Order, Outcome, Wallet};
use larkspur_harness::faults::Action;
use larkspur_proof::{SecretKey, codec::Codec};
use serde_json::{Value, json};

use crate::stage::{Stage, committee_of, larkspur, within};

/// The exit code, and each line's id, status and position.
async fn reconcile(dir: &Path, inputs: &str) -> (i32, Vec<Value>) {
    _ = fs::remove_file(dir.join("day.json"));
    let (code, _) =
        larkspur(dir, &format!("reconcile {inputs} --format json --out day.json")).await;
    let report = fs::read_to_string(dir.join("day.json")).unwrap_or_default();
    let row = |it: Value| json!([it["id"], it["status"], it["position"]]);
    (code, report.lines().map(|line| row(serde_json::from_str(line).unwrap())).collect())
}

#[tokio::test]
async fn every_order_and_every_saved_line_is_in_the_report() {
    let stage = Stage::start(committee_of(4)).await;
    let (dir, client) = (stage.cluster.layout().dir(), &stage.client);
    let (key, now_ms) =
        (SecretKey::from_seed(&[7; 32]), UNIX_EPOCH.elapsed().unwrap().as_millis() as u64);
    let order = |name: &str, deadline_ms| {
        let first =
            Order::new(client.committee().network(), key.public(), name, deadline_ms, "pay");
        Order { tries: 24, step_ms: 200_000, ..first }
    };
    // The second attempt of one is paid, with no proof beside it. Nobody pays the other.
    let (late, open) = (order("late", now_ms - 1_000), order("open", now_ms + 3_600_000));
    let options = Options { deadline: Duration::from_secs(600), ..stage.cluster.client_options(0) };
    let patient = Client::new(stage.cluster.committee().clone(), options).unwrap();
    _ = within("it is paid", Wallet::new(patient, key).pay(&late)).await.unwrap();
    let lines = stage.till.sign(2, 3);
    assert!(matches!(client.submit(lines[0].clone()).await, Outcome::Confirmed(_)));
    let mut expected = Vec::new();
    for id in [*lines[0].id(), late.attempt_id(1)] {
        let proof = within("it settles", client.wait_settled(Key::Id(id))).await.unwrap();
        expected.push(json!([id, "settled", proof.position()]));
    }
    expected.insert(1, json!([lines[1].id(), "unknown", null]));
    expected.push(json!([open.attempt_id(0), "unknown", null]));

    fs::create_dir(dir.join("saved")).unwrap();
    fs::write(dir.join("saved/transactions"), lines.to_bytes()).unwrap();
    fs::write(dir.join("saved/late.lkor"), late.to_bytes()).unwrap();
    fs::write(dir.join("saved/open.lkor"), open.to_bytes()).unwrap();
    assert_eq!(reconcile(dir, "saved").await, (5, expected.clone()));
    assert_eq!(reconcile(dir, "saved/late.lkor").await, (0, vec![expected[2].clone()]));
}

#[tokio::test]
async fn pending_is_said_only_of_what_has_not_settled_and_with_no_position_that_may_change() {
    let mut stage = Stage::start(committee_of(4)).await;
    let (dir, till) = (&stage.cluster.layout().dir().to_owned(), stage.till.clone());
    let paid = till.confirm(1).await.remove(0);
    within("it settles", till.client.wait_settled(Key::Id(paid.id))).await.unwrap();
    fs::write(dir.join("ids.txt"), paid.id.to_string()).unwrap();
    assert_eq!(reconcile(dir, "ids.txt --ledger http://127.0.0.1:0").await, (1, Vec::new()));

    stage.hit_all(Action::LedgerStall).await;
    let forced = till.sign(1, 3).remove(0);
    within("it has a slot", till.client.force(&forced)).await.unwrap();
    fs::write(dir.join("forced.lktx"), forced.bytes()).unwrap();
    assert_eq!(
        reconcile(dir, "forced.lktx").await,
        (5, vec![json!([forced.id(), "pending", null])])
    );
    let Outcome::Confirmed(held) = till.client.submit(forced).await else { panic!("no position") };
    assert_eq!(
        reconcile(dir, "forced.lktx").await,
        (5, vec![json!([held.id, "pending", held.position()])])
    );
    stage.hit_all(Action::LedgerResume).await;
}
