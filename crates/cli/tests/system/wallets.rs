//! The Rust SDK's wallet. The log says how often each payment was made.

use std::{env, fs, path::PathBuf, pin::pin, process::Command, time::Duration};

use futures::future::join_all;
use larkspur_client::{
    Client, ExpectedPayment, Options, Outcome, Paid, Payment, Start, Update, Wallet, WalletError,
};
use larkspur_harness::{
    cluster,
    faults::{Action, Target},
};
use larkspur_proof::{
    Digest, ForcedProof, Height, Round, SecretKey, Transaction, TransactionDraft, TxId, Via,
    codec::Codec, fixtures::Fixture,
};
use tempfile::TempDir;

use crate::{
    ethereum::on_ethereum,
    stage::{Stage, committee_of, within},
};

mod guide {
    include!("wallets/guide.rs");

    pub fn run() {
        main().unwrap();
    }
}

struct Customer {
    stage: Stage,
    dir: TempDir,
}

fn key() -> SecretKey {
    SecretKey::from_seed(&[7; 32])
}

/// These tests also run on a network whose members have "changed", and on "ethereum".
async fn chosen_network() -> Stage {
    match env::var("LARKSPUR_TEST_NETWORK").as_deref() {
        Ok("changed") => {
            let mut stage =
                Stage::start(cluster::Options { replacements: 1, ..committee_of(4) }).await;
            stage.cluster.apply(Action::Replace, Target::All).await.unwrap();
            stage.cluster.switch_off_leavers().await.unwrap();
            stage
        }
        Ok("ethereum") => {
            let mut stage = Stage::start(on_ethereum(1)).await;
            stage.client =
                Client::new(stage.cluster.committee().clone(), options_for(&stage)).unwrap();
            stage
        }
        _ => Stage::start(committee_of(4)).await,
    }
}

fn options_for(stage: &Stage) -> Options {
    let usual = stage.cluster.client_options(0);
    let listed = stage.cluster.committee().file().ledger.url.clone();
    Options { is_own_follower: true, ledger_url: usual.ledger_url.or(Some(listed)), ..usual }
}

impl Customer {
    async fn new() -> Self {
        let dir = TempDir::new().unwrap();
        Wallet::create(&dir).unwrap();
        Self { stage: chosen_network().await, dir }
    }

    fn wallet(&self) -> Wallet {
        Wallet::open(self.stage.client.clone(), key(), &self.dir).unwrap()
    }

    /// It reaches the ledger and no member.
    fn cut_off(&self, deadline: Duration) -> Wallet {
        let committee = self.stage.cluster.committee();
        let member_urls = committee.ids().map(|id| (id, "http://127.0.0.1:0".into())).collect();
        let newest = self.stage.cluster.committees().newest().file().members.clone();
        let later_urls =
            newest.into_iter().map(|it| (it.url, "http://127.0.0.1:0".into())).collect();
        let options = Options { member_urls, later_urls, deadline, ..options_for(&self.stage) };
        Wallet::open(Client::new(committee.clone(), options).unwrap(), key(), &self.dir).unwrap()
    }

    /// Begins the payment "k", and returns its transaction, which no member has seen.
    async fn begin(&self, lifetime: Duration) -> Transaction {
        let mut wallet = self.cut_off(Duration::ZERO);
        wallet.lifetime = lifetime;
        assert!(matches!(wallet.pay("k", b"pay 5").await, Ok(Payment::Unknown { .. })));
        assert_eq!(wallet.unfinished().await.unwrap(), [("k".into(), b"pay 5".into())].into());
        Transaction::from_bytes(fs::read(self.dir.path().join("6b.0.lktx")).unwrap()).unwrap()
    }

    async fn in_log(&self) -> Vec<Transaction> {
        let client = &self.stage.client;
        let outcome = client.submit(client.sign(b"", &SecretKey::from_seed(&[8; 32]))).await;
        let Outcome::Confirmed(last) = outcome else { panic!("{outcome:?}") };
        let (mut feed, mut found) = (client.follow(Start::Height(Height(1))), Vec::new());
        loop {
            let Update::Batch(batch) = within("a batch", feed.next()).await.unwrap() else {
                continue;
            };
            let all = batch.positions().map(|(_, transaction)| transaction.clone());
            found.extend(all.filter(|it| it.sender() == key().public()));
            if batch.header().end() > last.position() {
                return found;
            }
        }
    }

    /// The log has just this payment, a till takes it, and the wallet needs nobody to repeat it.
    async fn assert_paid_once(&self, payment: Result<Payment, WalletError>) -> Paid {
        let Ok(Payment::Paid(paid)) = payment else { panic!("{payment:?}") };
        let id = larkspur_client::Key::Id(*paid.transaction.id());
        within("it settles", self.stage.client.wait_settled(id)).await.unwrap();
        assert_eq!(self.in_log().await, std::slice::from_ref(&paid.transaction));
        let expected = ExpectedPayment { sender: Some(key().public()), payload: b"pay 5" };
        let (till, shown) = (&self.stage.client, &paid.transaction.bytes()[..]);
        assert_eq!(expected.verify_by(till, &paid.proof, Some(shown)).await.as_ref(), Ok(&paid));
        let offline = self.cut_off(Duration::ZERO);
        assert!(offline.unfinished().await.unwrap().is_empty());
        for again in [offline.pay("k", b"pay 5").await, offline.cancel("k").await] {
            assert!(matches!(again, Ok(Payment::Paid(it)) if it.transaction == paid.transaction));
        }
        paid
    }
}

#[tokio::test]
async fn the_guides_first_program_pays_once_however_often_it_runs() {
    let program = include_str!("wallets/guide.rs");
    assert!(
        include_str!("../../../../docs/integrate/rust.md").contains(&format!("\n{program}```"))
    );
    assert!(program.lines().count() < 30);
    let customer = Customer::new().await;
    if customer.stage.cluster.anvil().is_some() {
        // It waits for settlement with no node.
        return;
    }
    env::set_current_dir(&customer.dir).unwrap();
    fs::create_dir("larkspur-dev").unwrap();
    Wallet::create("wallet").unwrap();
    let file = serde_json::to_vec(customer.stage.cluster.committee().file()).unwrap();
    fs::write("larkspur-dev/committee.json", file).unwrap();
    for _ in 0..2 {
        within("the program ends", tokio::task::spawn_blocking(guide::run)).await.unwrap();
    }
    env::set_current_dir(env!("CARGO_MANIFEST_DIR")).unwrap();
    assert_eq!(customer.in_log().await.len(), 1);
}

#[tokio::test]
async fn many_callers_replace_a_payment_that_has_expired_unsent_once() {
    let customer = Customer::new().await;
    let first = customer.begin(Duration::from_millis(1)).await;
    within("its fate", customer.stage.client.wait_fate(&first)).await.unwrap();
    let wallets = Vec::from_iter((0..20).map(|_| customer.wallet()));
    let mut payments = join_all(wallets.iter().map(|it| it.pay("k", b"pay 5"))).await;
    assert!(payments.iter().all(|it| matches!(it, Ok(Payment::Paid(_)))), "{payments:?}");
    assert_ne!(customer.assert_paid_once(payments.remove(0)).await.transaction, first);
}

#[tokio::test]
async fn an_unknown_payment_is_cancelled_only_once_it_is_dead() {
    let customer = Customer::new().await;
    let kept = customer.begin(Duration::from_secs(120)).await;
    let impatient = customer.cut_off(Duration::from_secs(2));
    for payment in [impatient.pay("k", b"pay 5").await, impatient.cancel("k").await] {
        assert!(matches!(payment, Ok(Payment::Unknown { .. })), "{payment:?}");
    }
    let mut brief = customer.cut_off(Duration::ZERO);
    brief.lifetime = Duration::from_millis(1);
    assert!(matches!(brief.pay("other", b"pay 6").await, Ok(Payment::Unknown { .. })));
    for key in ["other", "never begun"] {
        assert_eq!(customer.wallet().cancel(key).await.unwrap(), Payment::Cancelled);
        assert_eq!(customer.wallet().pay(key, b"pay 6").await.unwrap(), Payment::Cancelled);
    }
    let forced = customer.cut_off(Duration::from_secs(60)).force("k", b"pay 5").await;
    let paid = customer.assert_paid_once(forced).await;
    assert_eq!(paid.transaction, kept);

    let expected = ExpectedPayment { sender: None, payload: b"pay 5" };
    let twin = customer.stage.client.sign(b"pay 5", &key());
    for shown in [None, Some(&twin.bytes()[..])] {
        assert!(expected.verify(&customer.stage.client.committees(), &paid.proof, shown).is_err());
    }
}

#[tokio::test]
async fn a_lost_answer_a_reused_key_or_a_damaged_file_leads_to_no_second_payment() {
    let (customer, stranger) = (Customer::new().await, SecretKey::from_seed(&[9; 32]));
    let (client, wallet) = (&customer.stage.client, customer.wallet());
    let sent = customer.begin(Duration::from_secs(120)).await;
    assert!(matches!(client.submit(sent.clone()).await, Outcome::Confirmed(_)));

    assert!(matches!(wallet.pay("k", b"pay 50").await, Err(WalletError::KeyReused)));
    let others = Wallet::open(client.clone(), stranger.clone(), &customer.dir).unwrap();
    assert!(matches!(others.pay("k", b"pay 5").await, Err(WalletError::KeyReused)));
    for key in [String::new(), "é".repeat(51)] {
        assert!(matches!(wallet.pay(&key, b"pay 5").await, Err(WalletError::BadKey)));
    }
    let (saved, mut flipped) = (customer.dir.path().join("6b.0.lktx"), sent.to_bytes());
    flipped[50] ^= 1;
    for damaged in [&[], &sent.bytes()[..100], &flipped[..]] {
        fs::write(&saved, damaged).unwrap();
        assert!(matches!(wallet.pay("k", b"pay 5").await, Err(WalletError::Damaged(..))));
        assert!(matches!(wallet.cancel("k").await, Err(WalletError::Damaged(..))));
    }
    fs::write(&saved, sent.bytes()).unwrap();
    let paid = customer.assert_paid_once(wallet.pay("k", b"pay 5").await).await;

    for (sender, payload) in [(Some(stranger.public()), &b"pay 5"[..]), (None, b"pay 50")] {
        let expected = ExpectedPayment { sender, payload };
        assert!(expected.verify(&client.committees(), &paid.proof, None).is_err());
    }
}

#[tokio::test]
async fn a_call_gives_the_proof_that_another_caller_has_saved_meanwhile() {
    let customer = Customer::new().await;
    let sent = customer.begin(Duration::from_secs(120)).await;
    let slow = customer.cut_off(Duration::from_secs(120));
    let mut waiting = pin!(slow.cancel("k"));
    // Nothing has been sent, so it can only wait for the ledger. It then rests until it is polled again.
    let round = customer.stage.round().await.round;
    tokio::select! {
        early = &mut waiting => panic!("{early:?}"),
        _ = customer.stage.round_once("two rounds close", |it| it.round > round.next()) => {}
    }
    let Outcome::Confirmed(first) = customer.stage.client.submit(sent).await else { panic!() };
    fs::write(customer.dir.path().join("6b.0.proof"), first.to_bytes()).unwrap();
    assert_eq!(customer.assert_paid_once(waiting.await).await.proof, first.to_bytes());
}

#[test]
fn a_forced_proof_gives_an_exact_position_only_to_a_ledger_only_payment() {
    let fixture = Fixture::new(4);
    let (network, known) = (fixture.committee.network(), fixture.committee.clone().into());
    for (via, said) in [(Via::Ledger, "1:0"), (Via::Either, "1:0 or earlier")] {
        let draft = TransactionDraft { network, via, expiry_ms: 9, salt: 0, payload: b"pay 5" };
        let signed = draft.sign(&key());
        let inbox = fixture.log().round(Round(1), 9, Digest::ZERO, vec![signed.clone()]);
        let path = inbox.entries.tree().path(0);
        let proof = ForcedProof { round: inbox.round, id: *signed.id(), entry: 0, path };
        let expected = ExpectedPayment { sender: None, payload: b"pay 5" };
        let paid = expected.verify(&known, &proof.to_bytes(), Some(signed.bytes())).unwrap();
        assert_eq!(paid.position.to_string(), said);
    }
}

#[tokio::test]
async fn a_payment_whose_proof_is_damaged_is_listed_and_kept_again() {
    let customer = Customer::new().await;
    let wallet = customer.wallet();
    let Ok(Payment::Paid(paid)) = wallet.pay("k", b"pay 5").await else { panic!("not paid") };
    let mut damaged = paid.proof.to_vec();
    damaged[100] ^= 1;
    fs::write(customer.dir.path().join("6b.0.proof"), damaged).unwrap();
    assert_eq!(wallet.unfinished().await.unwrap().len(), 1);
    customer.assert_paid_once(wallet.pay("k", b"pay 5").await).await;
}

fn shell(dir: &TempDir, script: &str) {
    assert!(Command::new("sh").args(["-c", script]).current_dir(dir).status().unwrap().success());
}

#[tokio::test]
async fn an_old_copy_finds_in_the_log_what_it_lacks() {
    // A snapshot of a volume brings back the very same files.
    let snapshot = "cat old/tally > wallet/tally && rm wallet/6b.* wallet/63.*";
    let backup = "rm -r wallet && cp -a old wallet";
    // As after `cp -al`: the backup's tally is a hard link, and so has grown too.
    let links = "ln -f wallet/tally old/tally && rm -r wallet && mv old wallet";
    let untimed = "touch -d 2020-01-01 old/* && rm -r wallet && mv old wallet";
    let stage = &chosen_network().await;
    let stories =
        [(true, snapshot), (true, backup), (false, backup), (false, untimed), (true, links)];
    join_all(stories.map(|(was_used, restore)| async move {
        let dir = TempDir::new().unwrap();
        shell(&dir, "mkdir wallet && touch wallet/larkspur-wallet");
        let open = || Wallet::open(stage.client.clone(), key(), dir.path().join("wallet")).unwrap();
        let id = paid_id;
        if was_used {
            id(outcome(async || open().pay("first", b"1").await).await);
        }
        shell(&dir, "cp -a wallet old");
        let paid = id(outcome(async || open().pay("k", b"2").await).await);
        let other = id(outcome(async || open().pay("c", b"3").await).await);
        let bulk = |_| stage.client.submit(stage.client.sign(b"", &key()));
        join_all((0..20).map(bulk)).await;
        shell(&dir, restore);

        let mut copy = open();
        copy.lifetime = Duration::from_secs(2);
        let (gap, from_ms) = begin_search(stage, &copy, &dir).await;
        // Nothing is in flight here, so the test need not wait for five minutes.
        write_line(gap, format!("{from_ms} {}\n", unix_ms() + 2_000));
        assert_eq!(id(outcome(async || copy.pay("k", b"2").await).await), paid, "paid twice");
        assert_eq!(id(outcome(async || copy.cancel("c").await).await), other);
        assert_ne!(id(outcome(async || open().pay("new", b"2").await).await), paid);
        // Each file costs two syncs.
        shell(&dir, "test $(ls wallet/found.* | wc -l) -le 16");
        // Damage to what the search has found never counts as absence.
        for damage in ["sed -i 's/ /!/'", "truncate -s 0"] {
            shell(&dir, &format!("rm -f wallet/6b.* && {damage} wallet/found.*"));
            assert!(copy.cancel("k").await.is_err(), "damage counts as absence");
        }
    }))
    .await;
}

fn unix_ms() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

fn greatest_lifetime_ms(stage: &Stage) -> u64 {
    stage.client.committee().parameters().max_lifetime_ms.into()
}

/// Has a copy choose the time to search, which must outlast any lost attempt. Returns the file that
/// says so, and where that time starts.
async fn begin_search(stage: &Stage, copy: &Wallet, dir: &TempDir) -> (PathBuf, u64) {
    let began_ms = unix_ms();
    let chosen = async {
        loop {
            let mut files = fs::read_dir(dir.path().join("wallet")).unwrap().map(Result::unwrap);
            if let Some(gap) =
                files.find(|it| it.file_name().to_string_lossy().starts_with("copy."))
            {
                return gap.path();
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    let gap = tokio::select! {
        gap = chosen => gap,
        early = outcome(async || copy.cancel("unused").await) => panic!("no search: {early:?}"),
    };
    let text = fs::read_to_string(&gap).unwrap();
    let (from_ms, until_ms) = text.lines().next().unwrap().split_once(' ').unwrap();
    assert!(until_ms.parse::<u64>().unwrap() >= began_ms + greatest_lifetime_ms(stage));
    (gap, from_ms.parse().unwrap())
}

#[tokio::test]
async fn one_senders_payments_hide_nothing_from_another() {
    let stage = &chosen_network().await;
    let snapshot = "cat old/tally > wallet/tally && rm wallet/6?.*";
    join_all([snapshot, "rm -r wallet && cp -a old wallet"].map(|restore| async move {
        let dir = TempDir::new().unwrap();
        let path = dir.path().join("wallet");
        Wallet::create(&path).unwrap();
        let open = |key| Wallet::open(stage.client.clone(), key, &path).unwrap();
        let (own, others) = (open(key()), open(SecretKey::from_seed(&[8; 32])));
        let pay = async |by: &Wallet, key| paid_id(outcome(async || by.pay(key, b"1").await).await);
        pay(&others, "1").await;
        shell(&dir, "cp -a wallet old");
        let [k, c, d] = [pay(&own, "k").await, pay(&own, "c").await, pay(&own, "d").await];
        shell(&dir, restore);

        let (gap, from_ms) = begin_search(stage, &others, &dir).await;
        write_line(gap, format!("{from_ms} {}\n", unix_ms() + 2_000));
        assert_eq!(paid_id(outcome(async || others.cancel("c").await).await), c);
        assert!(matches!(others.pay("k", b"1").await, Err(WalletError::KeyReused)));
        for key in ["new 1", "new 2", "new 3"] {
            pay(&others, key).await;
        }
        assert_eq!([pay(&own, "k").await, pay(&own, "d").await], [k, d], "paid twice");
    }))
    .await;
}

#[tokio::test]
async fn tills_from_one_image_keep_their_own_payments() {
    let (stage, dir) = (&chosen_network().await, TempDir::new().unwrap());
    Wallet::create(dir.path().join("first")).unwrap();
    shell(&dir, "cp -a first wallet");
    let open = |key, name| Wallet::open(stage.client.clone(), key, dir.path().join(name)).unwrap();
    let (first, second) = (open(key(), "first"), open(SecretKey::from_seed(&[8; 32]), "wallet"));
    let pay = async |by: &Wallet, key| paid_id(outcome(async || by.pay(key, b"1").await).await);
    let [k, _, d] = [pay(&first, "k").await, pay(&first, "c").await, pay(&first, "d").await];
    let (gap, from_ms) = begin_search(stage, &second, &dir).await;
    write_line(gap, format!("{from_ms} {}\n", unix_ms() + 2_000));
    assert!(matches!(outcome(async || second.cancel("c").await).await, Payment::Cancelled));
    assert_ne!(pay(&second, "k").await, k);
    assert_eq!(pay(&open(key(), "wallet"), "d").await, d, "paid twice");
}

fn paid_id(payment: Payment) -> TxId {
    let Payment::Paid(paid) = payment else { panic!("it was paid, and is {payment:?}") };
    *paid.transaction.id()
}

#[tokio::test]
async fn an_attempt_that_a_copy_has_finished_does_not_shorten_its_search() {
    let (customer, dir) = (Customer::new().await, TempDir::new().unwrap());
    let (stage, made_ms) = (&customer.stage, unix_ms());
    customer.begin(Duration::from_secs(120)).await;
    shell(&dir, &format!("cp -a '{}' wallet", customer.dir.path().display()));
    let copy = Wallet::open(stage.client.clone(), key(), dir.path().join("wallet")).unwrap();
    paid_id(outcome(async || copy.pay("k", b"pay 5").await).await);
    assert!(begin_search(stage, &copy, &dir).await.1 <= made_ms - greatest_lifetime_ms(stage));
}

#[tokio::test]
async fn a_damaged_or_missing_identity_is_an_error() {
    let stage = chosen_network().await;
    for damage in ["sed -i '1s/^./000/'", "sed -i '1s/ / 9/'", "rm"] {
        let dir = TempDir::new().unwrap();
        Wallet::create(&dir).unwrap();
        shell(&dir, &format!("{damage} identity"));
        let said = Wallet::open(stage.client.clone(), key(), &dir).unwrap().cancel("k").await;
        assert!(said.is_err_and(|it| it.to_string().contains("identity is")), "{damage}");
    }
}

#[tokio::test]
async fn a_payment_that_was_made_without_a_search_does_not_shorten_it() {
    let stage = chosen_network().await;
    for is_by_last_release in [false, true] {
        let dir = TempDir::new().unwrap();
        let path = dir.path().join("wallet");
        Wallet::create(&path).unwrap();
        let made_ms = unix_ms();
        if is_by_last_release {
            shell(&dir, "mv wallet old && cp -a old wallet");
            // 0.2.0 writes an attempt with a random salt.
            fs::write(path.join("6b.0.lktx"), stage.client.sign(b"1", &key()).bytes()).unwrap();
        }
        let wallet = Wallet::open(stage.client.clone(), key(), &path).unwrap();
        assert!(matches!(outcome(async || wallet.pay("k", b"1").await).await, Payment::Paid(_)));
        if !is_by_last_release {
            fs::remove_file(path.join("tally")).unwrap();
        }
        let (_, from_ms) = begin_search(&stage, &wallet, &dir).await;
        assert!(from_ms <= made_ms - greatest_lifetime_ms(&stage), "{is_by_last_release}");
    }
}

#[tokio::test]
async fn a_wallet_that_was_made_by_a_fast_clock_searches_from_its_last_payment() {
    let (stage, dir) = (chosen_network().await, TempDir::new().unwrap());
    Wallet::create(dir.path().join("wallet")).unwrap();
    let saved = fs::read_to_string(dir.path().join("wallet/identity")).unwrap();
    let [id, _, origin, ..] = Vec::from_iter(saved.split_whitespace())[..] else { panic!() };
    write_line(dir.path().join("wallet/identity"), format!("{id} 100000000000000 {origin}\n"));
    let wallet = Wallet::open(stage.client.clone(), key(), dir.path().join("wallet")).unwrap();
    let unused = TempDir::new().unwrap();
    shell(&dir, &format!("cp -a wallet '{}'", unused.path().display()));
    let copy = Wallet::open(stage.client.clone(), key(), unused.path().join("wallet")).unwrap();
    assert_eq!(begin_search(&stage, &copy, &unused).await.1, 0);

    paid_id(outcome(async || wallet.pay("k", b"1").await).await);
    // As if it had been paid long ago. The salt is that of rule 8.
    let hash = |text: String| u64::from_str_radix(&sha256(&text)[..16], 16).unwrap();
    let (expiry_ms, sender) = (1_000_000_000, key().public());
    let salt = (hash(format!("{id}k")) & !0xfff) ^ hash(format!("{sender} {expiry_ms} {id}"));
    let old = TransactionDraft { expiry_ms, salt, ..stage.client.draft(b"1", Duration::ZERO) };
    fs::write(dir.path().join("wallet/6b.0.lktx"), old.sign(&key()).bytes()).unwrap();
    shell(&dir, "mv wallet old && cp -a old wallet");
    let (_, from_ms) = begin_search(&stage, &wallet, &dir).await;
    let limit_ms = stage.client.committees().newest().parameters().max_lifetime_ms;
    assert_eq!(from_ms, expiry_ms - u64::from(limit_ms));
}

fn write_line(file: PathBuf, line: String) {
    fs::write(file, format!("{line}{}", sha256(&line))).unwrap();
}

/// In hexadecimal.
fn sha256(text: &str) -> String {
    let said = Command::new("sh").args(["-c", r#"printf %s "$0" | sha256sum"#, text]).output();
    String::from_utf8_lossy(&said.unwrap().stdout[..64]).into()
}

/// Calls until the outcome is known.
async fn outcome(call: impl AsyncFn() -> Result<Payment, WalletError>) -> Payment {
    let calling = async {
        loop {
            match call().await.unwrap() {
                Payment::Unknown { .. } => {}
                known => return known,
            }
        }
    };
    within("the payment has an outcome", calling).await
}
