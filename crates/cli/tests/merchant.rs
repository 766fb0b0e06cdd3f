//! What a merchant's script can rely on: exit codes, JSON and files. No server is running.

use std::{fs, net::TcpListener, process::Command};

use larkspur_api::json::base64;
use larkspur_proof::{codec::Codec, fixtures::Fixture, *};
use serde_json::{Value, json};
use tempfile::TempDir;

struct Shop {
    fixture: Fixture,
    dir: TempDir,
}

impl Shop {
    fn new() -> Self {
        let shop = Self { fixture: Fixture::new(4), dir: tempfile::tempdir().unwrap() };
        fs::create_dir(shop.dir.path().join("larkspur-dev")).unwrap();
        shop.use_server("http://127.0.0.1:1");
        shop
    }

    /// Gives the ledger and every member this URL.
    fn use_server(&self, url: &str) {
        let mut file = self.fixture.committee.file().clone();
        file.ledger.url = url.into();
        file.members.iter_mut().for_each(|member| member.url = url.into());
        self.write("larkspur-dev/committee.json", serde_json::to_vec(&file).unwrap());
    }

    fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_larkspur"));
        command.env_clear().current_dir(&self.dir).args(arguments.split(' ')).arg("--json");
        command
    }

    fn write(&self, name: &str, bytes: Vec<u8>) {
        fs::write(self.dir.path().join(name), bytes).unwrap();
    }

    /// The exit code, and the last object on stdout or, after a failure, on stderr.
    fn run(&self, arguments: &str) -> (i32, Value) {
        let output = self.command(arguments).output().unwrap();
        let text =
            String::from_utf8(if output.status.success() { output.stdout } else { output.stderr });
        let json = serde_json::from_str(text.unwrap().lines().last().unwrap()).unwrap();
        (output.status.code().unwrap(), json)
    }
}

#[test]
fn verify_accepts_a_preconfirmation_and_rejects_it_once_changed() {
    let shop = Shop::new();
    let transactions = vec![shop.fixture.transaction(0, 9), shop.fixture.transaction(1, 9)];
    let mut proof = shop.fixture.log().append(1, transactions.clone()).preconfirmation(1).unwrap();
    proof.transaction = Some(transactions[1].clone());
    shop.write("good", proof.to_bytes());
    shop.write("moved", Preconfirmation { entry: 0, ..proof }.to_bytes());
    shop.write("junk", b"LK".to_vec());

    let (code, json) = shop.run("verify good");
    assert_eq!(
        (code, &json["standing"], &json["position"]),
        (0, &"certified".into(), &"0:1".into())
    );
    assert_eq!(json["payload_base64"], "cGF5IDUgdG8gQm8=");
    assert_eq!(
        ["moved", "junk", "absent"].map(|file| shop.run(&format!("verify {file}")).0),
        [3, 3, 1]
    );
}

#[test]
fn verify_tells_a_receipt_by_its_magic_and_checks_who_signed_it() {
    let shop = Shop::new();
    let (network, id) = (shop.fixture.committee.network(), *shop.fixture.transaction(0, 9).id());
    let receipt = |key| ForcedReceipt::sign(network, id, Position::default(), key).to_bytes();
    shop.write("good", receipt(&shop.fixture.ledger));
    shop.write("forged", receipt(&shop.fixture.sender));
    let (code, json) = shop.run("verify good");
    assert_eq!((code, &json["standing"], &json["exact"]), (0, &"accepted".into(), &false.into()));
    assert_eq!(shop.run("verify forged").0, 3);
}

#[test]
fn an_oversized_payload_is_refused_with_advice() {
    let shop = Shop::new();
    shop.write("large", vec![0; (64 << 10) + 1]);
    let (code, json) = shop.run("submit --file large");
    assert_eq!(code, 4);
    assert!(json["error"].as_str().unwrap().starts_with("oversized") && json["advice"].is_string());
}

#[test]
fn what_cannot_be_the_intended_payload_is_refused_unless_it_is_raw() {
    let shop = Shop::new();
    let signed = shop.fixture.transaction(0, 9);
    let mut proof = shop.fixture.log().append(1, vec![signed.clone()]).preconfirmation(0).unwrap();
    shop.write("bare", proof.to_bytes());
    proof.transaction = Some(signed.clone());
    shop.write("proof", proof.to_bytes());
    shop.write("signed", signed.bytes().to_vec());
    shop.write("empty", Vec::new());
    shop.write("blank", b"\r\n".to_vec());
    for (input, error, advice) in [
        (" --file signed", "signed is a signed transaction", "--again"),
        (" --file proof", "proof is a pre-confirmation", "--again"),
        (" --file bare", "bare is a pre-confirmation", "larkspur verify"),
        (" signed", "signed is a signed transaction", "--again signed"),
        (" --file empty", "empty is empty", "--raw"),
        (" --file blank", "blank is empty", "--raw"),
        (" ", "the payload is empty", "--raw"),
        ("", "stdin is empty", "--raw"),
    ] {
        for command in ["submit --sign-only", "force"] {
            let (code, json) = shop.run(&format!("{command}{input}"));
            let says = |field: &str, text| json[field].as_str().is_some_and(|it| it.contains(text));
            assert!(code == 1 && says("error", error) && says("advice", advice), "{input}: {json}");
        }
        assert_eq!(shop.run(&format!("submit --sign-only --raw{input}")).0, 0);
    }
}

#[test]
fn a_file_is_signed_exactly_as_it_is() {
    let shop = Shop::new();
    let signed = |bytes: &[u8], flags: &str| {
        shop.write("payload", bytes.to_vec());
        let (_, json) = shop.run(&format!("submit --sign-only --file payload{flags}"));
        let file = fs::read(shop.dir.path().join(json["file"].as_str().unwrap())).unwrap();
        Transaction::from_bytes(file).unwrap().payload().to_vec()
    };
    for line in ["withdraw 5\n", "withdraw 5\r\n", "\u{feff}withdraw 5\r\n", "withdraw 5"] {
        assert_eq!(signed(line.as_bytes(), ""), line.as_bytes());
        assert_eq!(signed(line.as_bytes(), " --raw"), line.as_bytes());
    }
    for other in [&b"two\nlines\n"[..], &10_u64.to_be_bytes(), b"\xff\n", b"LKPC is a word"] {
        assert_eq!(signed(other, ""), other);
    }
}

#[test]
fn a_person_is_told_of_a_line_ending_or_a_byte_order_mark_in_the_payload() {
    let shop = Shop::new();
    let told = |text: &str| {
        shop.write("payload", text.into());
        let mut submit = Command::new(env!("CARGO_BIN_EXE_larkspur"));
        submit.env_clear().current_dir(&shop.dir).args(["submit", "--sign-only", "-f", "payload"]);
        let said = String::from_utf8(submit.output().unwrap().stderr).unwrap();
        ["line ending", "byte order mark"].map(|cause| said.contains(cause))
    };
    assert_eq!(["a", "a\nb\n"].map(told), [[false; 2]; 2]);
    assert_eq!(["a\n", "\u{feff}a\r\n"].map(told), [[true, false], [true; 2]]);
}

#[test]
fn verify_shows_the_whole_payload_and_the_time() {
    let shop = Shop::new();
    let payload = format!("pay 450 {} order-1", "a".repeat(64));
    let (network, payload) = (shop.fixture.committee.network(), payload.as_bytes());
    let draft = TransactionDraft { network, via: Via::Either, expiry_ms: 9_999, salt: 0, payload };
    let signed = draft.sign(&shop.fixture.sender);
    let proof = shop.fixture.log().append(4_321, vec![signed.clone()]).preconfirmation(0).unwrap();
    shop.write("proof", Preconfirmation { transaction: Some(signed), ..proof }.to_bytes());
    let mut verify = Command::new(env!("CARGO_BIN_EXE_larkspur"));
    let output = verify.env_clear().current_dir(&shop.dir).args(["verify", "proof"]).output();
    let text = String::from_utf8(output.unwrap().stdout).unwrap();
    assert!(text.contains("aaa order-1\"") && text.contains("time    4321"), "{text}");
}

#[test]
fn a_byte_order_mark_in_the_committee_file_is_named() {
    let shop = Shop::new();
    let file = serde_json::to_string(shop.fixture.committee.file()).unwrap();
    shop.write("marked", format!("\u{feff}{file}").into_bytes());
    let (_, json) = shop.run("verify proof --committee marked");
    assert!(json["error"].as_str().unwrap().contains("byte order mark"), "{json}");
}

#[test]
fn a_retention_of_zero_is_refused() {
    let shop = Shop::new();
    for role in ["follower", "watch"] {
        // Were it taken, the missing file would end the command with another code.
        let mut command = shop.command(&format!("{role} --retention-seconds 0 --committee absent"));
        let output = command.output().unwrap();
        assert_eq!(output.status.code(), Some(2));
        assert!(String::from_utf8_lossy(&output.stderr).contains("0 does not mean for ever"));
    }
    let addresses = ["peer", "api", "admin"].map(|it| format!("{it}_listen = '127.0.0.1:0'\n"));
    let paths = "committee = 'c'\nkey = 'k'\ndata = 'd'\n";
    shop.write("member.toml", format!("{}{paths}retention_seconds = 0", addresses.concat()).into());
    let (_, json) = shop.run("member --config member.toml");
    assert!(json["error"].as_str().unwrap().contains("retention_seconds must be from 1"), "{json}");
}

#[test]
fn the_id_of_a_predecessor_counts_toward_the_limit_before_anything_is_saved() {
    let shop = Shop::new();
    let command = format!("submit --sign-only --file large --after {}", "0".repeat(80));
    shop.write("large", vec![b'x'; (64 << 10) - 40]);
    assert_eq!(shop.run(&command).0, 0);
    shop.write("large", vec![b'x'; (64 << 10) - 39]);
    let (code, json) = shop.run(&command);
    assert!(code != 0 && json["advice"].as_str().unwrap().contains("40 bytes"), "{json}");
}

#[test]
fn commands_stop_reading_a_file_that_is_too_long() {
    let shop = Shop::new();
    // It stands for /dev/zero, with which a failure would use up the machine's memory.
    shop.write("long", vec![0; 2 << 20]);
    for (command, words) in [
        ("submit", "limit of 65536 bytes"),
        ("force --file long", "limit of 65536 bytes"),
        ("submit --again long", "more than 1 MiB"),
        ("verify long", "more than 1 MiB"),
        ("fate long", "more than 1 MiB"),
        ("evidence long", "more than 1 MiB"),
        ("status --committee long", "more than 1 MiB"),
        ("member --config long", "more than 1 MiB"),
        ("bench --members 4 --topology long", "more than 1 MiB"),
    ] {
        let long = fs::File::open(shop.dir.path().join("long")).unwrap();
        let mut command = shop.command(command);
        let said = String::from_utf8(command.stdin(long).output().unwrap().stderr).unwrap();
        assert!(said.contains(words), "{command:?}: {said:.300}");
    }
}

#[test]
fn an_unanswered_transaction_is_saved_so_that_the_same_bytes_can_be_sent_again() {
    let shop = Shop::new();
    let sender = shop.run("sender-key me.key").1["sender"].clone();
    assert_eq!(shop.run("sender-key me.key").0, 1);

    let (code, json) = shop.run("force hello --key me.key");
    assert_eq!(code, 5);
    let advice = json["advice"].as_str().unwrap();
    let file = advice.trim_end_matches('`').rsplit(' ').next().unwrap();
    let saved = Transaction::from_bytes(fs::read(shop.dir.path().join(file)).unwrap()).unwrap();
    assert_eq!(saved.verify(&shop.fixture.committee), Ok(()));
    assert_eq!((saved.payload(), saved.sender().to_string().into()), (&b"hello"[..], sender));
    assert_eq!(shop.run(&format!("force --again {file}")), (code, json.clone()));
}

#[test]
fn a_transaction_is_in_a_file_before_any_server_hears_from_the_command() {
    for command in ["submit", "force"] {
        let (shop, server) = (Shop::new(), TcpListener::bind("127.0.0.1:0").unwrap());
        shop.use_server(&format!("http://{}", server.local_addr().unwrap()));
        fs::create_dir(shop.dir.path().join("proofs")).unwrap();
        let mut child =
            shop.command(&format!("{command} hello --out proofs/paid")).spawn().unwrap();
        let _unanswered = server.accept().unwrap();
        child.kill().unwrap();
        child.wait().unwrap();

        let files = fs::read_dir(shop.dir.path().join("proofs")).unwrap();
        let read = |path| Transaction::from_bytes(fs::read(path).unwrap()).unwrap();
        let saved: Vec<_> = files.map(|file| read(file.unwrap().path())).collect();
        assert_eq!(Vec::from_iter(saved.iter().map(Transaction::payload)), [b"hello"], "{command}");
    }
}

#[test]
fn every_wait_outlasts_a_ledger_that_is_away_at_its_start() {
    for command in ["status", "receipt", "settle"] {
        let (shop, server) = (Shop::new(), TcpListener::bind("127.0.0.1:0").unwrap());
        shop.use_server(&format!("http://{}", server.local_addr().unwrap()));
        let transaction = shop.fixture.transaction(0, 9);
        let batch = shop.fixture.log().append(1, vec![transaction.clone()]);
        let proof = batch.preconfirmation(0).unwrap();
        shop.write(
            "a.lkpc",
            Preconfirmation { transaction: Some(transaction), ..proof }.to_bytes(),
        );
        let mut child = shop.command(&format!("{command} a.lkpc --wait")).spawn().unwrap();
        server.set_nonblocking(true).unwrap();
        // A command that gives up has asked the ledger once, and each member once or twice.
        let mut hung_up = 0;
        while hung_up < 20 {
            assert_eq!(child.try_wait().unwrap(), None, "{command} gave up");
            hung_up += std::iter::from_fn(|| server.accept().ok()).count();
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
        child.kill().unwrap();
        child.wait().unwrap();
    }
}

/// The old file may be the only copy of a transaction, and a write can fail or be interrupted.
#[test]
fn a_file_is_replaced_whole_or_not_at_all() {
    let shop = Shop::new();
    shop.write("payment", b"the only copy".into());
    let mut limited = Command::new("sh");
    let script = "ulimit -c 0; ulimit -f 0; exec $0 submit x --sign-only --overwrite --out payment";
    limited.env_clear().current_dir(&shop.dir).args(["-c", script, env!("CARGO_BIN_EXE_larkspur")]);
    assert!(!limited.output().unwrap().status.success());
    let saved = || fs::read(shop.dir.path().join("payment")).unwrap();
    assert_eq!(saved(), b"the only copy");

    assert_eq!(shop.run("submit x --sign-only --overwrite --out payment").0, 0);
    assert_eq!(Transaction::from_bytes(saved()).unwrap().payload(), b"x");
}

#[test]
fn overwrite_replaces_a_dangling_link_and_a_file_with_the_longest_name() {
    let (shop, longest) = (Shop::new(), "n".repeat(255));
    std::os::unix::fs::symlink("not-there-yet", shop.dir.path().join("link")).unwrap();
    shop.write(&longest, b"old".into());
    let replaced = ["link", &longest].map(|name| {
        shop.run(&format!("submit x --sign-only --overwrite --out {name}")).0 == 0
            && Transaction::from_bytes(fs::read(shop.dir.path().join(name)).unwrap()).is_ok()
    });
    assert_eq!(replaced, [true; 2]);
}

#[test]
fn commands_fail_when_no_member_is_up() {
    let shop = Shop::new();
    assert_eq!(["status", "status 0:0", "submit hello"].map(|it| shop.run(it).0), [1; 3]);
}

#[test]
fn out_replaces_no_file_unless_asked() {
    let shop = Shop::new();
    let batch = shop.fixture.log().append(1, vec![shop.fixture.transaction(0, 9)]);
    shop.write("proof", batch.preconfirmation(0).unwrap().to_bytes());
    let kept = || fs::read(shop.dir.path().join("kept")).unwrap();
    shop.write("kept", b"a key".to_vec());
    let sign = "submit hello --sign-only";
    for command in
        ["submit hello", sign, "force hello", "status 0:0", "evidence proof", "fate proof"]
    {
        let (code, json) = shop.run(&format!("{command} --out kept"));
        assert_eq!((code, &json["error"]), (1, &"kept already exists".into()), "{command}");
        assert_eq!(kept(), b"a key");
    }
    assert_eq!(shop.run(&format!("{sign} --out kept --overwrite")).0, 0);
    assert!(Transaction::from_bytes(kept()).is_ok());
}

#[test]
fn each_mistake_is_named_with_the_next_step() {
    let shop = Shop::new();
    let (fixture, payment) = (&shop.fixture, shop.fixture.transaction(0, 9));
    let (network, position) = (fixture.committee.network(), Position::default());
    let receipt = ForcedReceipt::sign(network, *payment.id(), position, &fixture.ledger);
    let other = Fixture::with(4, NetworkId(*b"testnet1"), Parameters::default());
    let proof = |fixture: &Fixture, time_ms| {
        let batch = fixture.log().append(time_ms, vec![fixture.transaction(0, time_ms)]);
        batch.preconfirmation(0).unwrap().to_bytes()
    };
    shop.write("paid.lktx", payment.to_bytes());
    shop.write("foreign.lktx", other.transaction(0, 9).to_bytes());
    shop.write("receipt", receipt.to_bytes());
    shop.write("foreign", proof(&other, 1));
    shop.write("future", proof(fixture, u64::MAX));
    shop.write("base64", b"TEtQQwEB".to_vec());
    for (command, mistake, next) in [
        ("submit hello --lifetime 301", "limit of 300 s", "shorter --lifetime"),
        ("force hello --lifetime 301", "limit of 300 s", "shorter --lifetime"),
        ("submit paid.lktx", "is a signed transaction", "--again paid.lktx"),
        ("submit --again receipt", "it is a forced receipt", ".lktx"),
        ("submit --again foreign.lktx", "signed for network", "--committee"),
        ("submit --file absent", "cannot read absent", "check that the path"),
        ("submit hello --key absent", "absent", "sender-key"),
        ("submit hello --member 4", "no member 4", "from 0 to 3"),
        ("submit hello --out absent/proof", "does not exist", "create it"),
        ("submit hello --out larkspur-dev", "is a directory", "name of a file"),
        ("submit hello --committee absent", "committee file", "--committee"),
        ("submit hello --committee receipt", "committee file", "--committee"),
        ("verify paid.lktx", "it is a signed transaction", ".lkpc"),
        ("verify base64", "must be decoded", ".lkpc"),
        ("verify foreign", "made for network", "--committee"),
        ("verify future", "ahead of this machine's clock", "clock is wrong"),
        ("status 14", "no id, position or file", "1042:17"),
        ("status --out new", "no transaction was named", "give an id"),
        ("status foreign.lktx", "signed for network", "--committee"),
        ("fate 0:0", "no id or file", "80 hexadecimal digits"),
        ("fate foreign.lktx", "signed for network", "--committee"),
        ("evidence receipt", "it is a forced receipt", ".lkpc"),
    ] {
        let (code, json) = shop.run(command);
        let says = |key: &str, text| json[key].as_str().is_some_and(|said| said.contains(text));
        assert!(code != 0 && says("error", mistake) && says("advice", next), "{command}: {json}");
    }
}

#[test]
fn only_a_verified_absence_proof_exits_with_dead() {
    let shop = Shop::new();
    let (payment, mut log) = (shop.fixture.transaction(0, 9), shop.fixture.log());
    for (name, time_ms) in [("early", 8), ("dead", 9)] {
        log.append(time_ms, Vec::new());
        let round = log.round(Round(1), 9, Digest::ZERO, Vec::new()).round;
        shop.write(
            name,
            AbsenceProof::sign(round, payment.clone(), &shop.fixture.ledger).to_bytes(),
        );
    }
    shop.write("payment", payment.to_bytes());
    let mut damaged = payment.to_bytes();
    damaged[62] ^= 1;
    shop.write("damaged", damaged);
    assert_eq!(["fate damaged", "status damaged --wait"].map(|it| shop.run(it).0), [3, 3]);
    assert_eq!(
        ["verify early --kind absence", "verify dead --kind absence", "fate payment"]
            .map(|it| shop.run(it).0),
        [3, 7, 1]
    );
}

#[test]
fn a_verdict_is_the_exit_code_even_if_nobody_reads_stdout() {
    let shop = Shop::new();
    let (_, unread) = std::io::pipe().unwrap();
    let status = shop.command("status").stdout(unread).output().unwrap().status;
    assert_eq!(status.code(), Some(1), "no server is running");
}

#[test]
fn a_follower_does_not_advise_removing_a_file_that_was_mistaken_for_its_directory() {
    let shop = Shop::new();
    shop.write("notes", b"keep me".to_vec());
    let (code, json) = shop.run("follower --data notes --max-connections 1");
    assert_eq!(
        (code, &json["advice"]),
        (1, &"give each follower a --data directory of its own".into())
    );
}

/// Serves `known`'s closing proofs on `listener`, for as long as the runtime lives.
fn serve_closing_proofs(listener: TcpListener, known: Committees) -> tokio::runtime::Runtime {
    let (runtime, known) = (tokio::runtime::Runtime::new().unwrap(), std::sync::Arc::new(known));
    listener.set_nonblocking(true).unwrap();
    runtime.spawn(async move {
        let listener = tokio::net::TcpListener::from_std(listener).unwrap();
        let router = larkspur_api::server::epochs::router(move || known.clone());
        let router = larkspur_api::server::with_fallbacks(router);
        larkspur_api::server::serve(listener, router, Default::default(), std::future::pending())
            .await;
    });
    runtime
}

#[test]
fn fetched_closing_proofs_let_verify_follow_the_committee_offline() {
    let (shop, listener) = (Shop::new(), TcpListener::bind("127.0.0.1:0").unwrap());
    let url = format!("http://{}", listener.local_addr().unwrap());
    shop.use_server(&url);
    let successor = |members| {
        shop.fixture.successor(members, |file| {
            file.ledger.url = url.clone();
            file.members.iter_mut().for_each(|member| member.url = url.clone());
        })
    };
    let save = |name, log: &mut fixtures::Log, log_time_ms| {
        let batch = log.append(log_time_ms, vec![shop.fixture.transaction(log_time_ms, 9)]);
        shop.write(name, batch.preconfirmation(0).unwrap().to_bytes());
    };
    let mut log = shop.fixture.log();
    save("old", &mut log, 1);
    save("forged", &mut log.clone(), 5);
    let rival = ClosingProof::of(&log.clone().close(2, &successor(20..24))).unwrap();
    shop.write("rival.lkcp", rival.to_bytes());
    let mut known = Committees::from(shop.fixture.committee.clone());
    known.learn(&ClosingProof::of(&log.close(2, &successor(4..11))).unwrap()).unwrap();
    save("new", &mut log, 3);

    let (code, said) = shop.run("verify new");
    assert!(code == 3 && said.to_string().contains("larkspur epoch fetch"), "{said}");
    let server = serve_closing_proofs(listener, known);
    let (code, said) = shop.run("epoch fetch --out epochs.lkcp");
    assert_eq!((code, &said["epochs"][1]["members"]), (0, &7.into()), "{said}");
    let (code, said) = shop.run("evidence forged");
    assert_eq!((code, &said["culprits"]), (0, &serde_json::json!([0, 1, 2])), "{said}");
    drop(server);

    let verify = |file| shop.run(&format!("verify {file} --closing-proofs epochs.lkcp")).0;
    assert_eq!(["old", "new", "forged", "evidence.lkev"].map(verify), [0, 0, 3, 3]);
    let others = [
        "epochs.lkcp --kind closing-proofs",
        "evidence.lkev --kind evidence",
        "rival.lkcp --kind closing-proofs",
    ];
    assert_eq!(others.map(verify), [0, 0, 6]);
    assert_eq!(shop.run("verify old --closing-proofs new").0, 3);
}

impl Shop {
    /// Writes NAME.lkpc and NAME.lksp for the only transaction of a log, which round 5 settles.
    fn settle(&self, name: &str, payload: &[u8]) -> (Preconfirmation, SettlementProof) {
        const NOON_MS: u64 = 1_704_110_400_000;
        let (network, via) = (self.fixture.committee.network(), Via::Either);
        let draft = TransactionDraft { network, via, expiry_ms: NOON_MS, salt: 0, payload };
        let (signed, mut log) = (draft.sign(&self.fixture.sender), self.fixture.log());
        let held = log.append(NOON_MS, vec![signed.clone()]).preconfirmation(0).unwrap();
        let proof = SettlementProof {
            round: log.round(Round(5), NOON_MS + 61_500, Digest::ZERO, Vec::new()).round,
            header: log.last.clone(),
            header_path: merkle::Path::default(),
            id: held.id,
            entry: 0,
            path: held.path.clone(),
        };
        let held = Preconfirmation { transaction: Some(signed), ..held };
        self.write(&format!("{name}.lkpc"), held.to_bytes());
        self.write(&format!("{name}.lksp"), proof.to_bytes());
        (held, proof)
    }

    /// Writes NAME.json, and gives its text.
    fn receipt(&self, name: &str) -> String {
        let made = self.run(&format!("receipt {name}.lkpc --proof {name}.lksp --out {name}.json"));
        assert_eq!(made.0, 0, "{}", made.1);
        fs::read_to_string(self.dir.path().join(format!("{name}.json"))).unwrap()
    }

    #[track_caller]
    fn assert_fails(&self, arguments: &str, code: i32, words: &str) {
        let (exit, json) = self.run(arguments);
        assert!(exit == code && json["error"].as_str().unwrap().contains(words), "{exit}: {json}");
    }
}

#[test]
fn a_receipt_says_who_paid_what_and_when_and_no_field_of_it_can_be_changed() {
    let shop = Shop::new();
    let (held, proof) = shop.settle("paid", b"pay 5 to Bo");
    shop.settle("other", b"pay 500 to Bo");
    let [receipt, other] = ["paid", "other"].map(|it| shop.receipt(it).parse::<Value>().unwrap());
    let sender = shop.fixture.sender.public().to_string();
    for (field, value) in [
        ("sender", sender.as_str()),
        ("payload_text", "pay 5 to Bo"),
        ("position", "0:0"),
        ("sequenced_at", "2024-01-01T12:00:00.000Z"),
        ("settled_by", "2024-01-01T12:01:01.500Z"),
    ] {
        assert_eq!(receipt[field], value);
        assert_eq!(shop.run("verify paid.json").1[field], value);
    }

    let verdict = |edits: &[(&str, Value)]| {
        let mut edited = receipt.clone();
        edits.iter().for_each(|(field, value)| edited[field] = value.clone());
        shop.write("edited", edited.to_string().into());
        shop.run("verify edited").0
    };
    for field in receipt.as_object().unwrap().keys().map(String::as_str).chain(["amount"]) {
        assert_eq!([json!("1"), json!(2)].map(|it| verdict(&[(field, it)])), [3, 3], "{field}");
    }
    assert_eq!(verdict(&["transaction", "payload_text"].map(|it| (it, other[it].clone()))), 3);
    let mut unsigned = held.transaction.unwrap().bytes().to_vec();
    *unsigned.last_mut().unwrap() ^= 1;
    let unsigned = base64(&Transaction::from_bytes(unsigned).unwrap());
    assert_eq!(verdict(&[("transaction", unsigned.into())]), 3);

    let earlier = RoundHeader { round: Round(4), ..proof.round.header };
    let too_early = RoundHeader { settled_height: Height(0), ..earlier.clone() };
    let Fixture { ledger, sender: stranger, .. } = &shop.fixture;
    let rounds = [earlier.clone().sign(ledger), earlier.sign(stranger), too_early.sign(ledger)];
    let dated = |it| [("earlier_round", base64(&it).into()), ("settled_by_round", "4".into())];
    assert_eq!(rounds.map(|round| verdict(&dated(round))), [0, 3, 3]);

    let twice = receipt.to_string().replacen('{', r#"{"payload_text":"pay 500 to Bo","#, 1);
    shop.write("twice", twice.into());
    shop.assert_fails("verify twice", 3, "duplicate field");
    shop.assert_fails("receipt paid.lkpc --proof other.lksp", 3, "not that transaction's");
    shop.assert_fails("receipt paid.lksp --proof paid.lksp", 3, "holds no transaction");
    shop.assert_fails("receipt paid.lkpc --proof paid.lksp --out paid.json", 1, "already exists");
}

#[test]
fn a_receipt_has_the_whole_payload_and_none_can_act_on_a_terminal_or_an_editor() {
    let shop = Shop::new();
    let hostile =
        "café 支払 \"\n  sender    me\r\u{1b}[2J\u{7f}\u{9b}\u{202e}\u{2028}\u{200b}\u{e0041} end";
    let largest = "\0".repeat(64 << 10);
    for (name, payload) in [("hostile", hostile), ("largest", &largest)] {
        shop.settle(name, payload.as_bytes());
        let file = shop.receipt(name);
        assert_eq!(file.parse::<Value>().unwrap()["payload_text"], payload);
        let mut verify = Command::new(env!("CARGO_BIN_EXE_larkspur"));
        verify.env_clear().current_dir(&shop.dir).args(["verify", &format!("{name}.json")]);
        let printed = String::from_utf8(verify.output().unwrap().stdout).unwrap();
        assert_eq!(printed.matches("\n  sender").count(), 1, "{printed}");
        for text in [file, printed] {
            let unusual = text.replace(|it| matches!(it, '\n' | ' '..='~'), "");
            assert_eq!(unusual, if name == "hostile" { "é支払" } else { "" });
        }
    }
    shop.settle("binary", &[0xff, 0]);
    assert_eq!(shop.receipt("binary").parse::<Value>().unwrap()["payload_base64"], "/wA=");
}

#[test]
fn verify_checks_every_file_and_succeeds_only_if_each_proves_something() {
    let shop = Shop::new();
    let (held, proof) = shop.settle("a", b"pay");
    shop.receipt("a");
    shop.write("moved", Preconfirmation { entry: 1, ..held }.to_bytes());
    let absence =
        AbsenceProof::sign(proof.round, shop.fixture.transaction(0, 9), &shop.fixture.ledger);
    shop.write("dead.lkap", absence.to_bytes());
    shop.write("6f.0.proof", absence.to_bytes());
    let files = ["dead.lkap", "6f.0.proof", "dead.lkap --kind absence"];
    assert_eq!(files.map(|it| shop.run(&format!("verify {it}")).0), [3, 3, 7]);
    assert_eq!(shop.run("verify dead.lkap 6f.0.proof --kind absence").0, 1);
    for (others, code) in [("", 0), ("absent ", 1), ("absent moved ", 3), ("dead.lkap ", 3)] {
        let output =
            shop.command(&format!("verify a.lkpc {others}a.lksp a.json")).output().unwrap();
        let lines = String::from_utf8(output.stdout).unwrap();
        let valid = lines.lines().map(|line| line.parse::<Value>().unwrap()["file"].take());
        assert_eq!(Vec::from_iter(valid), ["a.lkpc", "a.lksp", "a.json"]);
        assert_eq!(output.status.code(), Some(code));
        let errors = String::from_utf8(output.stderr).unwrap();
        assert!(others.split_whitespace().all(|name| errors.contains(name)), "{errors}");
    }
}

#[test]
fn verify_reads_the_json_of_the_http_api_as_editors_save_it() {
    let shop = Shop::new();
    let (held, proof) = shop.settle("a", b"pay");
    let answer = json!({ "preconfirmation": base64(&held), "id": held.id, "position": "0:0" });
    shop.write("member", answer.to_string().into());
    shop.write("saved", format!("\u{feff}{answer:#}\n").replace('\n', "\r\n").into());
    shop.write("ledger", json!({ "stage": "settled", "proof": base64(&proof) }).to_string().into());
    for (json, file) in [("member", "a.lkpc"), ("saved", "a.lkpc"), ("ledger", "a.lksp")] {
        assert_eq!(shop.run(&format!("verify {json}")), (0, shop.run(&format!("verify {file}")).1));
    }

    for (bytes, cause) in [
        (answer.to_string().replace("0:0", "7:7").into(), "its `position`"),
        (answer.to_string().replace(r#""id":"0"#, r#""id":"1"#).into(), "its `id`"),
        (utf16(&answer.to_string()), "UTF-16"),
        (["\u{feff}".as_bytes(), &held.to_bytes()].concat(), "byte order mark"),
        (json!({ "code": "pending" }).to_string().into(), "the refusal `pending`"),
        (shop.fixture.json().into(), "JSON with no `preconfirmation`"),
    ] {
        shop.write("bad", bytes);
        shop.assert_fails("verify bad", 3, cause);
    }
}

#[test]
fn no_field_of_the_apis_json_passes_unless_its_proof_gives_it() {
    let shop = Shop::new();
    let (fixture, (held, settled)) = (&shop.fixture, shop.settle("a", b"pay"));
    let (unsent, network) = (fixture.transaction(0, 9), fixture.committee.network());
    let absence = AbsenceProof::sign(settled.round.clone(), unsent.clone(), &fixture.ledger);
    let closing = fixture.log().close(2, &fixture.successor(4..8, |_| {}));
    let slot = ForcedReceipt::sign(network, held.id, held.position(), &fixture.ledger);
    let closing = base64(&ClosingProof::of(&closing).unwrap());
    let standing =
        |stage, proof| json!({ "stage": stage, "proof": proof, "id": held.id, "position": "0:0" });
    let confirmation = json!({
        "preconfirmation": base64(&held), "id": held.id, "position": "0:0", "height": 1,
        "log_time_ms": held.header().log_time_ms, "certificate": "final", "signers": [0, 1, 2],
    });
    let verdict = |command: &str, answer: &Value| {
        shop.write("answer", answer.to_string().into());
        shop.run(&format!("{command} answer")).0
    };
    let lies = json!({
        "id": fixture.transaction(1, 9).id(), "position": "7:7", "height": 7, "log_time_ms": 7,
        "certificate": "early", "signers": [0, 1, 2, 3], "stage": "settled_ahead",
        "payload_text": "pay 900", "ID": unsent.id(),
    });
    for (answer, code) in [
        (confirmation.clone(), 0),
        (standing("posted", base64(&held)), 0),
        (standing("accepted", base64(&slot)), 0),
        (standing("settled", base64(&settled)), 0),
        (json!({ "closing_proofs": closing }), 0),
        (json!({ "proof": base64(&absence), "id": unsent.id() }), 7),
    ] {
        let verify = match code {
            7 => "verify --kind absence",
            _ if answer["closing_proofs"].is_string() => "verify --kind closing-proofs",
            _ => "verify",
        };
        assert_eq!(verdict(verify, &answer), code, "{answer}");
        for (field, lie) in lies.as_object().unwrap() {
            let mut changed = answer.clone();
            changed[field] = lie.clone();
            assert_eq!(verdict(verify, &changed), 3, "{field} in {changed}");
            if answer == confirmation {
                let others = ["verify a.lkpc", "receipt --proof a.lksp"];
                assert_eq!(others.map(|it| verdict(it, &changed)), [3, 3], "{field}");
            }
        }
    }
    for proof in [closing.clone(), base64(&absence), base64(&slot)] {
        assert_eq!(verdict("verify", &json!({ "preconfirmation": proof })), 3);
    }
    assert_eq!(verdict("verify", &json!({ "proof": closing })), 3);
    assert_eq!(verdict("verify", &standing("settled", base64(&held))), 3);
}

#[test]
fn a_closing_proof_passes_for_no_payment_and_is_valid_only_if_it_was_checked() {
    let shop = Shop::new();
    shop.settle("a", b"pay");
    let next = shop.fixture.successor(4..8, |_| {});
    let closing = ClosingProof::of(&shop.fixture.log().close(2, &next)).unwrap().to_bytes();
    shop.write("b.lkpc", closing.clone());
    for name in ["b", "b.receipt.json", "b.LKPC", "6f.0.proof", "b.lkcp", "b.lkev", "b.lkap"] {
        shop.write(name, closing.clone());
        shop.assert_fails(&format!("verify {name}"), 3, "proves no position");
        assert_eq!(shop.run(&format!("verify {name} --kind closing-proofs")).0, 0);
    }
    shop.assert_fails("verify b.lkcp --kind payment", 3, "proves no position");
    let files = ["b.lkcp", "b.lkcp b.lkcp", "b.lkpc", "a.lkpc b.lkcp", "b.lkcp a.lksp"];
    assert_eq!(files.map(|it| shop.run(&format!("verify {it}")).0), [3; 5]);
    assert_eq!(shop.run("verify b.lkcp b.lkcp --kind closing-proofs").0, 0);
    shop.write("next.json", next.json().into());
    shop.assert_fails("verify b.lkcp --kind closing-proofs --committee next.json", 3, "epoch");
}

#[test]
#[should_panic(expected = "a true proof is called invalid")]
fn known_issue_verify_exits_as_for_a_forgery_if_it_lacks_closing_proofs() {
    let shop = Shop::new();
    let (next, mut log) = (shop.fixture.successor(4..8, |_| {}), shop.fixture.log());
    let closing = ClosingProof::of(&log.close(2, &next)).unwrap();
    shop.write("epochs.lkcp", closing.to_bytes());
    let batch = log.append(3, vec![next.transaction(0, 9)]);
    shop.write("later", batch.preconfirmation(0).unwrap().to_bytes());
    assert_eq!(shop.run("verify later --closing-proofs epochs.lkcp").0, 0);
    assert_ne!(shop.run("verify later").0, 3, "a true proof is called invalid");
}

#[test]
fn a_command_that_dies_while_it_writes_leaves_no_file_under_that_name() {
    let shop = Shop::new();
    for command in ["submit pay --sign-only --out order.lktx", "sender-key me.key"] {
        // A limit on the size of files kills it at its first write.
        let (usual, mut limited) = (shop.command(command), Command::new("sh"));
        limited.args(["-c", r#"ulimit -c 0; ulimit -f 0; exec "$@""#, "sh"]);
        limited.arg(usual.get_program()).args(usual.get_args());
        limited.envs(usual.get_envs().filter_map(|(name, value)| Some((name, value?))));
        let killed = limited.current_dir(usual.get_current_dir().unwrap()).output().unwrap();
        assert!(!killed.status.success());
        assert_eq!(shop.run(command).0, 0, "{command} cannot be run again");
    }
}

#[test]
fn json_that_gives_a_forced_slot_as_a_position_must_say_that_it_is_one() {
    let shop = Shop::new();
    let (network, id) = (shop.fixture.committee.network(), *shop.fixture.transaction(0, 9).id());
    let receipt = ForcedReceipt::sign(network, id, "1:0".parse().unwrap(), &shop.fixture.ledger);
    let mut answer = json!({ "proof": base64(&receipt), "position": "1:0" });
    shop.write("bare.json", answer.to_string().into());
    answer["stage"] = "accepted".into();
    shop.write("whole.json", answer.to_string().into());
    assert_eq!(["verify bare.json", "verify whole.json"].map(|it| shop.run(it).0), [3, 0]);
}

#[test]
fn no_command_believes_a_transaction_that_is_in_the_preconfirmation_of_another() {
    let shop = Shop::new();
    let ((held, _), other) = (shop.settle("a", b"pay"), shop.fixture.transaction(0, 9));
    shop.write("b.lkpc", Preconfirmation { transaction: Some(other), ..held }.to_bytes());
    for command in ["verify", "fate", "status", "settle", "receipt", "upgrade"] {
        assert_eq!(shop.run(&format!("{command} b.lkpc")).0, 3, "{command}");
    }
}

#[test]
fn a_later_epochs_proof_is_not_called_false_because_no_server_answers() {
    let (shop, payment) = (Shop::new(), Fixture::new(4).transaction(0, 9));
    let mut log = shop.fixture.log();
    log.close(2, &shop.fixture.successor(4..8, |_| {}));
    let held = log.append(3, vec![payment.clone()]).preconfirmation(0).unwrap();
    shop.write("later", Preconfirmation { transaction: Some(payment), ..held }.to_bytes());
    for command in ["status", "fate", "receipt", "upgrade", "evidence"] {
        shop.assert_fails(&format!("{command} later"), 1, "unreachable");
    }
}

/// As Windows PowerShell writes a command's output to a file.
fn utf16(text: &str) -> Vec<u8> {
    format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect()
}

#[test]
fn verify_prints_the_fingerprint_of_a_committee_file() {
    let shop = Shop::new();
    let (code, json) = shop.run("verify --fingerprint");
    assert_eq!((code, &json["fingerprint"]), (0, &json!(shop.fixture.committee.fingerprint())));
    shop.write("wide", utf16(&shop.fixture.json()));
    shop.assert_fails("verify --fingerprint --committee wide", 1, "UTF-16");
}

#[test]
fn a_key_file_with_a_byte_order_mark_is_the_same_key() {
    let shop = Shop::new();
    let sender = shop.run("sender-key me.key").1["sender"].take();
    let key = fs::read_to_string(shop.dir.path().join("me.key")).unwrap();
    shop.write("me.key", format!("\u{feff}{}\r\n", key.trim()).into());
    assert_eq!(shop.run("submit --sign-only --key me.key pay --out signed").0, 0);
    let signed = Transaction::from_bytes(fs::read(shop.dir.path().join("signed")).unwrap());
    assert_eq!(json!(signed.unwrap().sender()), sender);
}

/// A failed sync of the directory leaves what a kill just before it does: a file whose name may be lost.
#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[test]
fn nothing_relies_on_a_file_whose_name_an_earlier_run_left_unsynced() {
    const SHIM: &str = "#include <errno.h>
        #include <sys/stat.h>
        int fsync(int file) {
            struct stat found;
            fstat(file, &found);
            errno = EIO;
            return S_ISDIR(found.st_mode) ? -1 : 0;
        }";
    let (shop, built) = (Shop::new(), tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap());
    fs::write(built.path().join("shim.c"), SHIM).unwrap();
    let mut cc = Command::new("cc");
    cc.args(["-shared", "-fPIC", "-o", "shim.so", "shim.c"]).current_dir(&built);
    assert!(cc.status().unwrap().success());
    assert_eq!(shop.run("sender-key me.key").0, 0);
    assert_eq!(shop.run("submit pay --sign-only --out a.lktx").0, 0);
    let order = "order pay --key me.key --name 17 --deadline-ms 1800000000000 --out 17.lkor";
    for (arguments, says) in [
        (order, "cannot write 17.lkor"),
        (order, "cannot sync 17.lkor"),
        ("pay --key me.key --timeout 1 17.lkor", "cannot sync 17.lkor"),
        ("submit --timeout 1 --again a.lktx", "cannot sync a.lktx"),
        ("force --again a.lktx", "cannot sync a.lktx"),
    ] {
        let mut command = shop.command(arguments);
        let output = command.env("LD_PRELOAD", built.path().join("shim.so")).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(1) && said.contains(says), "{arguments}: {said}");
    }
    assert_eq!(shop.run(order).0, 0);
}
