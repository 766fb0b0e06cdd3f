//! What commands do with proofs that an earlier run has saved, or that are damaged or cannot be written.

use std::fs;

use larkspur_client::Order;
use larkspur_proof::codec::Codec;
use serde_json::json;

use super::{
    commands::{Desk, column},
    unix_ms,
};
use crate::stage::until;

const SUBMIT: &str = "submit --lines list.txt --dir out --key me.key";

async fn order(desk: &Desk, name: usize) {
    desk.write("orders/notes.txt", "");
    let fields = format!("--name {name} --deadline-ms {}", unix_ms() + 200_000);
    desk.must(&format!("order pay{name} --key me.key {fields} --out orders/{name}.lkor")).await;
}

/// The network may have changed its committee.
async fn verify(desk: &Desk, files: &str) {
    _ = fs::remove_file(desk.dir.path().join("epochs.lkcp"));
    desk.must("epoch fetch --out epochs.lkcp").await;
    desk.must(&format!("verify {files} --closing-proofs epochs.lkcp")).await;
}

#[tokio::test]
async fn no_line_is_sent_from_a_directory_that_has_lost_its_transactions() {
    let desk = Desk::new().await;
    desk.write("list.txt", "pay 1\npay 2\n");
    desk.must(SUBMIT).await;
    fs::remove_file(desk.dir.path().join("out/transactions")).unwrap();
    for _ in 0..2 {
        let (code, lines, said) = desk.run(SUBMIT).await;
        assert!(code == 1 && lines.is_empty() && said.contains("nothing was sent"), "{said}");
    }
    assert_eq!(desk.customer.in_log().await.len(), 2);
}

#[tokio::test]
async fn every_payment_is_reported_although_a_proof_cannot_be_written() {
    let desk = Desk::new().await;
    desk.write("list.txt", "pay 1\npay 2\npay 3\n");
    for name in 1..=3 {
        order(&desk, name).await;
    }
    for (command, file, outcome) in
        [(SUBMIT, "out/2.lkpc", "confirmed"), ("pay orders --key me.key", "orders/2.lkpc", "paid")]
    {
        let (first, path) = (desk.must(command).await, desk.dir.path().join(file));
        fs::copy(path.with_file_name("1.lkpc"), &path).unwrap();
        let (code, lines, said) = desk.run(command).await;
        assert!(code == 1 && said.contains("run this again"), "{said}");
        assert_eq!(column(&lines, "outcome"), [outcome; 3]);
        assert_eq!(column(&lines, "id"), column(&first, "id"));
        assert_eq!(lines.iter().filter(|it| it["not_saved"].is_string()).count(), 1);
    }
    assert_eq!(desk.customer.in_log().await.len(), 6);
}

#[tokio::test]
async fn a_damaged_proof_is_written_again() {
    let desk = Desk::new().await;
    desk.write("list.txt", "pay 1\n");
    order(&desk, 1).await;
    for (command, file) in [
        (SUBMIT, "out/1.lkpc"),
        ("pay orders --key me.key", "orders/1.lkpc"),
        ("receipt out --wait", "out/1.receipt.json"),
    ] {
        desk.must(command).await;
        let whole = fs::read(desk.dir.path().join(file)).unwrap();
        let mut flipped = whole.clone();
        flipped[whole.len() - 20] ^= 1;
        for damaged in [&whole[..whole.len() - 20], &whole[..20], &flipped] {
            desk.write(file, damaged);
            desk.must(command).await;
            verify(&desk, file).await;
        }
    }
    let names = fs::read_dir(desk.dir.path().join("orders")).unwrap().map(|it| it.unwrap().path());
    assert_eq!(names.filter(|it| it.extension().unwrap() == "old").count(), 3);
}

#[tokio::test]
async fn an_expired_orders_saved_proof_needs_no_look_up_by_id() {
    let desk = Desk::new().await;
    let order = desk.customer.order(15_000, 1);
    desk.write("orders/1.lkor", order.to_bytes());
    desk.write("orders/2.lkor", Order { name: "unpaid".into(), ..order.clone() }.to_bytes());
    let paid = desk.must("pay orders/1.lkor --key me.key").await;
    desk.must("settle orders --wait").await;
    for extension in ["lkpc", "lksp"] {
        let own = fs::read(desk.dir.path().join(format!("orders/1.{extension}"))).unwrap();
        desk.write(&format!("orders/2.{extension}"), own);
    }
    until("it expires", async || unix_ms() > order.deadline_ms).await;
    let mut file = desk.customer.stage.cluster.committee().file().clone();
    file.ledger.url = "http://127.0.0.1:0".into();
    file.members.iter_mut().for_each(|it| it.url.clone_from(&file.ledger.url));
    desk.write("cut-off.json", serde_json::to_vec(&file).unwrap());
    desk.must("epoch fetch --out epochs.lkcp").await;
    let pay =
        "pay orders --key me.key --committee cut-off.json --closing-proofs epochs.lkcp --timeout 5";
    let (_, mut lines, _) = desk.run(pay).await;
    lines.sort_by_key(|it| it["order"].to_string());
    assert_eq!((&lines[0]["outcome"], &lines[0]["id"]), (&"paid".into(), &paid[0]["id"]));
    assert_ne!(lines[1]["outcome"], "paid", "it takes another order's proof");
}

#[tokio::test]
async fn reanchor_proves_the_other_files_although_one_is_damaged() {
    let desk = Desk::new().await;
    desk.write("list.txt", "pay 1\npay 2\n");
    desk.must(SUBMIT).await;
    desk.must("receipt out --wait").await;
    desk.write("out/0.lkpc", "LKPC");
    let receipt = fs::read_to_string(desk.dir.path().join("out/1.receipt.json")).unwrap();
    desk.write("out/1.receipt.json", receipt.replace("pay 1", "pay 9"));
    let (code, lines, _) = desk.run("reanchor out --out new").await;
    let expected = json!({ "reanchored": 3, "unproved": ["out/0.lkpc", "out/1.receipt.json"] });
    assert_eq!((code, lines), (5, vec![expected]));
    verify(&desk, "new/1.lksp new/2.lksp new/2.receipt.json").await;
}

/// Returns the flags for a command that reaches the ledger, and no member.
async fn without_members(desk: &Desk) -> &'static str {
    let mut file = desk.customer.stage.cluster.committee().file().clone();
    file.members.iter_mut().for_each(|it| it.url = "http://127.0.0.1:0".into());
    desk.write("no-members.json", serde_json::to_vec(&file).unwrap());
    desk.must("epoch fetch --out epochs.lkcp").await;
    "--committee no-members.json --closing-proofs epochs.lkcp"
}

#[tokio::test]
async fn reconcile_reports_an_unpaid_order_while_no_member_answers() {
    let desk = Desk::new().await;
    order(&desk, 1).await;
    let flags = without_members(&desk).await;
    let (code, lines, said) = desk.run(&format!("reconcile orders --out day.csv {flags}")).await;
    assert_eq!(code, 5, "{said}");
    assert!(lines[0]["unknown"] == 1 && desk.dir.path().join("day.csv").exists());
}

#[tokio::test]
async fn an_expired_lines_saved_proof_needs_no_member() {
    let desk = Desk::new().await;
    desk.write("list.txt", "pay 1\npay 2\n");
    let first = desk.must(&format!("{SUBMIT} --lifetime 15")).await;
    let expired_ms = unix_ms() + 15_000;
    desk.must("settle out --wait").await;
    until("they expire", async || unix_ms() > expired_ms).await;
    let flags = without_members(&desk).await;
    assert_eq!(desk.must(&format!("{SUBMIT} {flags}")).await, first);

    // Another line's proof is no answer.
    desk.write("out/2.lkpc", fs::read(desk.dir.path().join("out/1.lkpc")).unwrap());
    let (_, lines, _) = desk.run(SUBMIT).await;
    assert_ne!(lines[1]["position"], first[0]["position"]);
}
