//! What `pay`, `submit --lines` and `receipt` do when a proof's file is taken, damaged or cannot be written.

use std::fs;

use super::{
    commands::{Desk, column},
    unix_ms,
};

const SUBMIT: &str = "submit --lines list.txt --dir out --key me.key";

async fn order(desk: &Desk, name: usize) {
    desk.write("orders/notes.txt", "");
    let fields = format!("--name {name} --deadline-ms {}", unix_ms() + 200_000);
    desk.must(&format!("order pay{name} --key me.key {fields} --out orders/{name}.lkor")).await;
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
            desk.must(&format!("verify {file}")).await;
        }
    }
    let names = fs::read_dir(desk.dir.path().join("orders")).unwrap().map(|it| it.unwrap().path());
    assert_eq!(names.filter(|it| it.extension().unwrap() == "old").count(), 3);
}
