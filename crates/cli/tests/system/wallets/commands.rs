//! `order`, `pay`, `wallet export`, and `submit` and `receipt` for many at once.

use std::{fs, path::Path, process::Command};

use larkspur_client::Outcome;
use larkspur_proof::{TransactionDraft, codec::Codec};
use serde_json::Value;
use tempfile::TempDir;

use super::{Customer, key, unix_ms};
use crate::stage::within;

const RELEASED: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/released/wallets.tar.xz");

/// The exit code, the lines on stdout, and stderr.
fn run(dir: &Path, node: Option<&str>, arguments: &str) -> (i32, Vec<Value>, String) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_larkspur"));
    command.env_clear().env("LARKSPUR_COMMITTEE", "committee.json").current_dir(dir);
    command.env("XDG_STATE_HOME", dir);
    command.envs(node.map(|url| ("LARKSPUR_ETHEREUM_URL", url)));
    let output = command.arg("--json").args(arguments.split(' ')).output().unwrap();
    let lines = serde_json::Deserializer::from_slice(&output.stdout).into_iter();
    let said = String::from_utf8(output.stderr).unwrap();
    (output.status.code().unwrap(), lines.map(Result::unwrap).collect(), said)
}

/// A directory with a running network's committee file, and the key `me.key`.
pub(super) struct Desk {
    pub customer: Customer,
    pub dir: TempDir,
}

impl Desk {
    pub async fn new() -> Self {
        let desk = Self { customer: Customer::new().await, dir: TempDir::new().unwrap() };
        let committee = desk.customer.stage.cluster.committee().file();
        desk.write("committee.json", serde_json::to_vec(committee).unwrap());
        desk.write("me.key", "07".repeat(32));
        let private = std::os::unix::fs::PermissionsExt::from_mode(0o600);
        fs::set_permissions(desk.dir.path().join("me.key"), private).unwrap();
        desk
    }

    pub fn write(&self, name: &str, bytes: impl AsRef<[u8]>) {
        let path = self.dir.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, bytes).unwrap();
    }

    /// `OWN` stands for the flag that names the follower.
    pub async fn run(&self, arguments: &str) -> (i32, Vec<Value>, String) {
        let cluster = &self.customer.stage.cluster;
        let own = format!("--own-follower={}", cluster.committee().file().ledger.url);
        let (dir, arguments) = (self.dir.path().to_owned(), arguments.replace("OWN", &own));
        let node = cluster.anvil().map(|it| it.url().to_owned());
        let running = tokio::task::spawn_blocking(move || run(&dir, node.as_deref(), &arguments));
        within("the command ends", running).await.unwrap()
    }

    pub async fn must(&self, arguments: &str) -> Vec<Value> {
        let (code, lines, said) = self.run(arguments).await;
        assert_eq!(code, 0, "{arguments}: {lines:?} {said}");
        lines
    }
}

pub(super) fn column(lines: &[Value], field: &str) -> Vec<String> {
    let mut all =
        Vec::from_iter(lines.iter().map(|it| it[field].as_str().unwrap_or("").to_owned()));
    all.sort();
    all
}

#[tokio::test]
async fn saved_orders_are_paid_once_and_never_replaced() {
    let (desk, soon_ms) = (Desk::new().await, unix_ms() + 200_000);
    desk.write("orders/notes.txt", "");
    let order = |name, deadline_ms, out| {
        format!(
            "order pay{name} --key me.key --name {name} --deadline-ms {deadline_ms} --out {out}"
        )
    };
    for (name, file) in [(1, "orders/1.lkor"), (2, "orders/2.lkor"), (1, "orders/1.lkor")] {
        desk.must(&order(name, soon_ms, file)).await;
    }
    let (code, _, said) = desk.run(&order(1, soon_ms + 1, "orders/1.lkor")).await;
    assert!(code == 1 && said.contains("is not this order"), "{said}");
    assert!(desk.run(&order(3, soon_ms / 1_000, "seconds")).await.2.contains("milliseconds"));
    assert_eq!(desk.run("pay orders --key me.key --outcome OWN").await.0, 5);

    let paid = desk.must("pay orders --key me.key").await;
    assert_eq!(column(&paid, "outcome"), ["paid"; 2]);
    assert_eq!(desk.must("receipt orders --wait").await[0]["settled"], 2);
    let receipts = desk.must("verify orders/1.receipt.json orders/2.receipt.json").await;
    assert_eq!(column(&receipts, "id"), column(&paid, "id"));
    assert_eq!(column(&desk.must("pay orders --key me.key").await, "id"), column(&paid, "id"));

    desk.must(&order(3, soon_ms - 201_000, "late.lkor")).await;
    // Code 7 would allow another payment, and a copy with more tries can still be paid.
    let (code, lines, _) = desk.run("pay late.lkor --key me.key --timeout 120 OWN").await;
    assert_eq!((code, &lines[0]["outcome"], &lines[0]["tries"]), (4, &"lapsed".into(), &1.into()));
    assert_eq!(desk.run("pay late.lkor orders --key me.key OWN").await.0, 4);
    desk.must("sender-key other.key").await;
    for wrong in ["orders --key other.key", "orders committee.json --key me.key"] {
        let (code, lines, said) = desk.run(&format!("pay {wrong}")).await;
        assert!(code == 1 && lines.is_empty() && said.contains("nothing was sent"), "{said}");
    }
    assert_eq!(desk.customer.in_log().await.len(), 2);
}

#[tokio::test]
async fn each_line_is_submitted_once_however_often_that_runs_and_however_it_was_saved() {
    let desk = Desk::new().await;
    let text = String::from_iter((1..=300).map(|it| format!("pay {it} to Zoë\n"))) + "\nsame\nsame";
    desk.write("clean.txt", &text);
    desk.write("windows.txt", format!("\u{feff}{}\r\n\r\n", text.replace('\n', "\r\n")));
    desk.write("other.txt", text.replace("pay 7 ", "pay 8 "));
    desk.write("mac.txt", text.replace('\n', "\r"));
    desk.write("wide.txt", b"\xff\xfep\0a\0y\0");
    desk.write("long.txt", format!("pay 1\n{}", "x".repeat(200_000)));
    let submit = |file| format!("submit --lines {file}.txt --dir out --key me.key");
    for (file, why) in [("mac", "carriage return"), ("wide", "UTF-16"), ("long", "longest line")] {
        let (code, _, said) = desk.run(&submit(file)).await;
        assert!(code == 1 && said.contains(why), "{file}: {said}");
    }
    let first = desk.must(&submit("clean")).await;
    assert_eq!((first.len(), &first[301]["line"]), (302, &303.into()));
    fs::remove_file(desk.dir.path().join("out/1.lkpc")).unwrap();
    desk.write("out/2.lkpc", [0; 500]);
    assert_eq!(desk.must(&submit("windows")).await, first);
    assert!(desk.run(&submit("other")).await.2.contains("other lines"));
    assert_eq!(desk.customer.in_log().await.len(), 302);

    assert_eq!(desk.must("receipt out --wait").await[0]["settled"], 302);
    let receipts =
        desk.must("verify out/1.receipt.json out/2.receipt.json out/303.receipt.json").await;
    assert_eq!(column(&receipts, "payload_text"), ["pay 1 to Zoë", "pay 2 to Zoë", "same"]);
    let alone = desk.must("receipt out/1.lkpc --out alone.json").await;
    assert_eq!(alone[0]["settled_by_round"], receipts[0]["settled_by_round"]);
}

#[tokio::test]
async fn export_asks_the_ledger_about_open_attempts_and_pays_none() {
    let desk = Desk::new().await;
    let client = &desk.customer.stage.client;
    let signed = |in_ms: i64| {
        let expiry_ms = unix_ms().saturating_add_signed(in_ms);
        TransactionDraft { expiry_ms, ..client.draft(b"pay 5", Default::default()) }.sign(&key())
    };
    let (sent, live) = (signed(200_000), signed(200_000));
    // The keys "a", "b" and "c".
    desk.write("wallet/61.0.lktx", signed(-1_000).to_bytes());
    desk.write("wallet/61.1.lktx", sent.to_bytes());
    desk.write("wallet/61.1.proof", "damaged");
    desk.write("wallet/62.0.lktx", signed(2_000).to_bytes());
    assert!(matches!(client.submit(sent.clone()).await, Outcome::Confirmed(_)));
    let lines = desk.must("wallet export wallet --newest --wait OWN").await;
    assert_eq!([&lines[0]["outcome"], &lines[1]["outcome"]], ["paid", "unpaid"]);
    assert_eq!(lines[0]["id"], sent.id().to_string());

    desk.write("wallet/63.0.lktx", live.to_bytes());
    let (code, lines, _) = desk.run("wallet export wallet --newest OWN").await;
    assert_eq!((code, &lines[2]["outcome"]), (5, &"unknown".into()));
    assert_eq!(desk.customer.in_log().await, [sent]);
}

/// Their network is gone, so its committee file is pointed at no server.
fn released_wallets() -> TempDir {
    let dir = TempDir::new().unwrap();
    assert!(
        Command::new("tar").args(["-xf", RELEASED]).current_dir(&dir).status().unwrap().success()
    );
    let path = dir.path().join("committee.json");
    let mut file: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    file["ledger"]["url"] = "http://127.0.0.1:0".into();
    file["members"]
        .as_array_mut()
        .unwrap()
        .iter_mut()
        .for_each(|it| it["url"] = "http://127.0.0.1:0".into());
    fs::write(path, file.to_string()).unwrap();
    dir
}

/// Lines as in the `.told` files, with those of payments that have no key left out.
fn as_told(lines: &[Value]) -> Vec<String> {
    let told = |it: &Value| {
        let id = it["id"].as_str().map(|id| format!(" {id}")).unwrap_or_default();
        Some(format!("{}\t{}{id}", it["key"].as_str()?, it["outcome"].as_str().unwrap()))
    };
    lines.iter().filter_map(told).collect()
}

#[test]
fn export_says_what_each_released_wallet_said() {
    let dir = released_wallets();
    let export = |arguments: String| run(dir.path(), None, &format!("wallet export {arguments}"));
    let told =
        |wallet: &str| fs::read_to_string(dir.path().join(format!("{wallet}.told"))).unwrap();
    for wallet in
        ["a531fb94-python", "a531fb94-typescript", "4e01fe61-python", "4e01fe61-typescript"]
    {
        let mut expected = Vec::from_iter(told(wallet).lines().map(String::from));
        expected.sort();
        let (_, lines, said) = export(format!("{wallet} --newest"));
        assert!(as_told(&lines) == expected && said.contains("unknown: 1"), "{lines:?} {said}");
        assert!(lines.iter().all(|it| it["proof"].is_string() == (it["outcome"] == "paid")));
        let (code, lines, said) = export(wallet.into());
        assert!(code == 5 && said.contains("may be a copy"), "{said}");
        assert!(as_told(&lines).contains(&"cancelled\tunknown".into()));

        if wallet.starts_with("4e01fe61") {
            // The copy has only a dead attempt of "replaced", and nothing of "after the copy".
            expected.extend(told(&format!("{wallet}-copy")).lines().map(String::from));
            expected.push("never used\tunpaid".into());
            expected.sort();
            let (_, unnamed, _) = export(format!("{wallet}-copy --newest"));
            let found = unnamed.iter().find(|it| it["outcome"] == "found").unwrap();
            assert!(
                expected
                    .contains(&format!("after the copy\tpaid {}", found["id"].as_str().unwrap()))
            );
            fs::write(dir.path().join("keys"), "after the copy\r\nnever used\r\n").unwrap();
            assert_eq!(as_told(&export(format!("{wallet}-copy --newest --keys keys")).1), expected);
        }
    }
}

#[test]
fn export_never_takes_damage_for_an_unpaid_key() {
    const ORDER_1: &str = "6f726465722031";
    const REPLACED: &str = "7265706c61636564";
    let (original, copy) = ("4e01fe61-python", "4e01fe61-python-copy");
    for (wallet, damage, why) in [
        (original, format!("rm {ORDER_1}.0.lktx"), "transaction is missing"),
        (original, format!("truncate -s 100 {ORDER_1}.0.lktx"), "0.lktx is damaged"),
        (original, format!("echo cancelled > {ORDER_1}.0.lktx"), "this key is missing"),
        // With another's proof, it is for the ledger to say.
        (original, format!("cp {REPLACED}.1.proof {ORDER_1}.0.proof"), "unreachable"),
        (
            original,
            format!("rm {ORDER_1}.0.proof; mv {ORDER_1}.0.lktx {ORDER_1}.1.lktx"),
            "this key is missing",
        ),
        (copy, "truncate -s 0 found.*".into(), ".0 is damaged"),
        (copy, "sed -i '1s/^./x/' identity".into(), "identity is damaged"),
        (copy, "truncate -s 9 copy.*[0-9]".into(), "is damaged"),
        (copy, "rm identity".into(), "`identity` is missing"),
        (copy, "rm *".into(), "holds no wallet"),
    ] {
        let dir = released_wallets();
        let damaged =
            Command::new("sh").args(["-c", &damage]).current_dir(dir.path().join(wallet)).status();
        assert!(damaged.unwrap().success());
        let (code, lines, said) =
            run(dir.path(), None, &format!("wallet export {wallet} --newest"));
        match lines.iter().find(|it| it["key"] == "order 1") {
            Some(line) => {
                assert!(code == 5 && line["why"].as_str().unwrap().contains(why), "{line}")
            }
            None => assert!(code == 1 && lines.is_empty() && said.contains(why), "{said}"),
        }
    }
}

/// Makes `4e01fe61-python` look as if it had been made where it now is, and drops its open attempt. Its
/// note is empty, and older than its attempts.
fn wallet_in_place() -> TempDir {
    let dir = released_wallets();
    let script = "mkdir -p ../larkspur/wallets; note=../larkspur/wallets/$(head -c 32 identity); \
                  touch $note; until [ later -nt $note ]; do touch later; done; \
                  for it in *.lktx; do cp $it new; mv new $it; done; \
                  rm 626567756e.*; echo $(cut -d' ' -f1,2 identity | head -1) \
                  $(stat -c %i .)-$(stat -c %i-%.3W tally | tr -d .) | sed 's/-0000$/-0/' > line; \
                  (cat line; sha256sum line | head -c 64) > identity";
    let wallet = dir.path().join("4e01fe61-python");
    assert!(
        Command::new("sh").args(["-c", script]).current_dir(wallet).status().unwrap().success()
    );
    dir
}

#[test]
#[should_panic(expected = "a paid key is unpaid")]
fn known_issue_export_trusts_a_snapshot_of_the_whole_machine() {
    let dir = wallet_in_place();
    // The directory and its note are both from before "after the copy" was paid.
    let script = "rm 61667465722074686520636f7079.*; truncate -s -1 tally; mkdir -p ../larkspur/wallets; \
                  cp tally ../larkspur/wallets/$(head -c 32 identity); echo after the copy > ../keys";
    let wallet = dir.path().join("4e01fe61-python");
    assert!(
        Command::new("sh").args(["-c", script]).current_dir(wallet).status().unwrap().success()
    );
    let (_, lines, _) = run(dir.path(), None, "wallet export 4e01fe61-python --keys keys");
    assert!(!as_told(&lines).contains(&"after the copy\tunpaid".into()), "a paid key is unpaid");
}

#[test]
fn export_knows_a_directory_that_is_where_it_was_made() {
    let dir = wallet_in_place();
    fs::write(dir.path().join("keys"), "never used").unwrap();
    let export = || run(dir.path(), None, "wallet export 4e01fe61-python --keys keys");
    let read = |name| fs::read(dir.path().join("4e01fe61-python").join(name)).unwrap();
    let (notes, tally) = (dir.path().join("larkspur/wallets"), read("tally"));
    let note = notes.join(str::from_utf8(&read("identity")[..32]).unwrap());
    // With an empty note, or only that of its making, it may be on a volume that was rolled back.
    for next in [&tally[..1], &tally] {
        let (code, lines, said) = export();
        assert!(code == 5 && said.contains(note.to_str().unwrap()), "{said}");
        assert!(as_told(&lines).contains(&"never used\tunknown".into()));
        fs::write(&note, next).unwrap();
    }
    let (code, lines, said) = export();
    assert!(code == 0 && as_told(&lines).contains(&"cancelled\tcancelled".into()), "{said}");
    assert!(as_told(&lines).contains(&"never used\tunpaid".into()));

    // A wallet writes a lost note anew at its next sending, even if its volume was rolled back.
    fs::remove_file(&note).unwrap();
    for _ in ["it is lost", "it is written anew"] {
        let (code, lines, said) = export();
        assert!(
            code == 5 && said.contains(note.to_str().unwrap()),
            "a new note is trusted: {said}"
        );
        assert!(as_told(&lines).contains(&"never used\tunknown".into()));
        fs::write(&note, &tally).unwrap();
    }
}

#[test]
fn export_calls_no_line_unpaid_that_may_be_a_known_number_or_have_a_known_key_as_a_word() {
    let dir = released_wallets();
    for key in ["1017", "1799624246595123456", "order-17", "17.50"] {
        let file = format!("4e01fe61-python/{}.0.lktx", hex::encode(key));
        fs::write(dir.path().join(file), "cancelled\n").unwrap();
    }
    let garbled = [
        "1017.0",
        "1017,00",
        "1,017",
        "1.017,00",
        "1 017",
        "1'017",
        "1.017e3",
        "1017.0 500",
        "17.5",
        "1.7996242465951235e+18",
        "1.8e+18",
        "1799624246595123500",
        "1799624246595120000",
        "order-17 500",
        "5 order 1 Bo",
    ];
    let new = ["1018", "10170", "1799624246596123456", "order-17-2", "order-18 500", "12e4"];
    fs::write(dir.path().join("keys"), [&garbled[..], &new].concat().join("\n")).unwrap();
    let (_, lines, _) = run(dir.path(), None, "wallet export 4e01fe61-python --newest --keys keys");
    let outcome = |key: &str| &lines.iter().find(|it| it["key"] == key).unwrap()["outcome"];
    garbled.iter().for_each(|line| assert_eq!(outcome(line), "unknown", "{line:?}"));
    new.iter().for_each(|key| assert_eq!(outcome(key), "unpaid", "{key:?}"));
}

#[test]
fn export_calls_no_line_unpaid_that_may_stand_for_a_paid_key() {
    let dir = released_wallets();
    // The copy has the files of "order 1", and its search has found "after the copy".
    let forms = |key: &str| {
        let forms = [
            "\"K\"",
            "'K'",
            " K",
            "K     ",
            "K;",
            "K,",
            "K\u{a0}",
            "\u{200b}K",
            "17,K,5.00",
            "17\tK",
            "17;\"K\";5",
            "17   K   5",
            "17 | K",
        ];
        forms.map(|it| it.replace('K', key))
    };
    let others = [
        "ORDER 1",
        "Bestellung U\u{308}/2",
        "order 001",
        "order-1",
        "AFTER THE COPY",
        "Bestellung \u{fffd}/2",
        "\"new\"",
        "1.23457E+11",
        &"x".repeat(101),
    ];
    let garbled =
        [&forms("order 1")[..], &forms("after the copy"), &others.map(String::from)].concat();
    let new =
        ["order 10", "order 2", "invoice 17, Bo", "O'Neil 1", "Bestellung Ö/2", "注文 1", "बिल्कुल"];
    fs::write(dir.path().join("keys"), format!("{}\n{}", garbled.join("\n"), new.join("\n")))
        .unwrap();
    let (_, lines, _) =
        run(dir.path(), None, "wallet export 4e01fe61-python-copy --newest --keys keys");
    let outcome = |key: &str| &lines.iter().find(|it| it["key"] == key).unwrap()["outcome"];
    garbled.iter().for_each(|line| assert_eq!(outcome(line), "unknown", "{line:?}"));
    new.iter().for_each(|key| assert_eq!(outcome(key), "unpaid", "{key:?}"));
}

#[test]
fn export_calls_no_key_unpaid_in_a_directory_that_shows_a_gap() {
    let noted = |more| {
        format!(
            "mkdir -p ../larkspur/wallets; truncate -r tally -s +{more} \
             ../larkspur/wallets/$(head -c 32 identity)"
        )
    };
    let search = |until_ms: u64| {
        format!("echo 0 {until_ms} > line; (cat line; sha256sum line | head -c 64) > copy.1-2-3")
    };
    for (script, flags, code, unused) in [
        (noted(0), " --keys keys", 0, Some("unpaid")),
        (noted(1), " --keys keys", 5, Some("unknown")),
        ("rm copy.*.whole".into(), " --keys keys", 5, Some("unknown")),
        (search(1), " --keys keys", 0, Some("unpaid")),
        (search(u64::MAX), " --keys keys", 5, Some("unknown")),
        // What its search has found is then of no known key.
        ("true".into(), "", 5, None),
    ] {
        let (dir, script) = (released_wallets(), format!("rm -f 626567756e.*; {script}"));
        let wallet = dir.path().join("4e01fe61-python-copy");
        let changed = Command::new("sh").args(["-c", &script]).current_dir(wallet).status();
        assert!(changed.unwrap().success());
        fs::write(dir.path().join("keys"), "after the copy\nnever used\n").unwrap();
        let arguments = format!("wallet export 4e01fe61-python-copy --newest{flags}");
        let (exit, lines, said) = run(dir.path(), None, &arguments);
        let row = lines.iter().find(|it| it["key"] == "never used");
        let outcome = row.and_then(|it| it["outcome"].as_str());
        assert_eq!((exit, outcome), (code, unused), "{script}: {said}");
    }
}
