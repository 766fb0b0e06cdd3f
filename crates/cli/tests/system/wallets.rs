//! The Rust SDK's wallet. The log says how often each order was paid.

mod commands;
mod known_issues;
mod saving;

use std::{env, fs, time::Duration};

use futures::future::join_all;
use larkspur_client::{
    Client, Code, ExpectedPayment, Key, Options, Order, Outcome, Payment, SenderKey, Start, Update,
    Wallet, WalletError,
};
use larkspur_harness::{
    cluster,
    faults::{Action, Target},
};
use larkspur_proof::{
    Digest, ForcedProof, Height, NetworkId, Round, SecretKey, Signature, Transaction,
    TransactionDraft, Via, codec::Codec, fixtures::Fixture,
};
use tempfile::TempDir;

use crate::{
    ethereum::on_ethereum,
    stage::{BINARY, Stage, committee_of, within},
};

mod guide {
    include!("wallets/guide.rs");

    pub fn run() {
        main().unwrap();
    }
}

/// Longer than any test waits.
const PATIENT: Duration = Duration::from_secs(600);

struct Customer {
    stage: Stage,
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

fn unix_ms() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

impl Customer {
    async fn new() -> Self {
        Self { stage: chosen_network().await }
    }

    /// Its attempts are 200 s apart, so that a late one can be sent at once.
    fn order(&self, in_ms: i64, tries: u32) -> Order {
        let (network, deadline_ms) =
            (self.stage.client.committee().network(), unix_ms().saturating_add_signed(in_ms));
        Order {
            tries,
            step_ms: 200_000,
            ..Order::new(network, key().public(), "k", deadline_ms, "pay 5")
        }
    }

    fn wallet_with(&self, key: impl Into<SenderKey>, options: Options) -> Wallet {
        Wallet::new(Client::new(self.stage.cluster.committee().clone(), options).unwrap(), key)
    }

    /// That of a new process.
    fn wallet(&self) -> Wallet {
        self.wallet_with(key(), Options { deadline: PATIENT, ..options_for(&self.stage) })
    }

    /// It reaches the ledger and no member.
    fn cut_off(&self, deadline: Duration) -> Wallet {
        let committee = self.stage.cluster.committee();
        let member_urls = committee.ids().map(|id| (id, "http://127.0.0.1:0".into())).collect();
        let newest = self.stage.cluster.committees().newest().file().members.clone();
        let later_urls =
            newest.into_iter().map(|it| (it.url, "http://127.0.0.1:0".into())).collect();
        let options = Options { member_urls, later_urls, deadline, ..options_for(&self.stage) };
        self.wallet_with(key(), options)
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

    /// Each caller was told of this attempt, a till takes their proofs, and the log has nothing else.
    async fn assert_paid_once(
        &self,
        order: &Order,
        attempt: u32,
        mut told: Vec<Result<Payment, WalletError>>,
    ) {
        let id = order.attempt_id(attempt);
        within("it settles", self.stage.client.wait_settled(Key::Id(id))).await.unwrap();
        told.push(within("the ledger alone says so", self.cut_off(PATIENT).outcome(order)).await);
        let expected = ExpectedPayment { sender: Some(key().public()), payload: b"pay 5" };
        for payment in told {
            let Ok(Payment::Paid(paid)) = payment else { panic!("{payment:?}") };
            let shown = Some(&paid.transaction.bytes()[..]);
            let sale = expected.verify_by(&self.stage.client, &paid.proof, shown).await;
            assert_eq!((sale.as_ref(), paid.transaction.id()), (Ok(&paid), &id));
        }
        assert_eq!(Vec::from_iter(self.in_log().await.iter().map(|it| *it.id())), [id]);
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
    let dir = TempDir::new().unwrap();
    env::set_current_dir(&dir).unwrap();
    fs::create_dir("larkspur-dev").unwrap();
    let file = serde_json::to_vec(customer.stage.cluster.committee().file()).unwrap();
    fs::write("larkspur-dev/committee.json", file).unwrap();
    for _ in 0..2 {
        within("the program ends", tokio::task::spawn_blocking(guide::run)).await.unwrap();
    }
    env::set_current_dir(env!("CARGO_MANIFEST_DIR")).unwrap();
    assert_eq!(customer.in_log().await.len(), 1);
}

/// The driver runs this same test as its paying program, with `AS_GUIDE` set.
#[test]
fn the_guides_first_program_pays_once_through_a_kill_and_a_power_cut() {
    const AS_GUIDE: &str = "LARKSPUR_TEST_AS_GUIDE";
    const DRIVER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tools/guides/crashes.py");
    if env::var_os(AS_GUIDE).is_some() {
        return guide::run();
    }
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let (stage, dir) = (Stage::start(committee_of(4)).await, TempDir::new().unwrap());
        fs::create_dir(dir.path().join("larkspur-dev")).unwrap();
        let file = serde_json::to_vec(stage.cluster.committee().file()).unwrap();
        fs::write(dir.path().join("larkspur-dev/committee.json"), file).unwrap();
        let mut driver = tokio::process::Command::new(DRIVER);
        driver.arg(BINARY).arg(dir.path()).arg(env::current_exe().unwrap()).env(AS_GUIDE, "1");
        driver
            .args(["--nocapture", "the_guides_first_program_pays_once_through"])
            .kill_on_drop(true);
        assert!(within("the driver ends", driver.status()).await.unwrap().success());
    });
}

#[tokio::test]
async fn many_late_callers_agree_on_one_attempt() {
    let customer = Customer::new().await;
    let (order, wallets) =
        (customer.order(-401_000, 24), Vec::from_iter((0..20).map(|_| customer.wallet())));
    let told = within("all are told", join_all(wallets.iter().map(|it| it.pay(&order)))).await;
    customer.assert_paid_once(&order, 3, told).await;
}

#[tokio::test]
async fn a_copy_that_comes_after_the_attempt_has_expired_does_not_pay_the_next() {
    let customer = Customer::new().await;
    let (client, order) = (&customer.stage.client, customer.order(10_000, 24));
    let first = customer.wallet().pay(&order).await;
    let twin =
        TransactionDraft { expiry_ms: order.deadline_ms, ..client.draft(b"", Duration::ZERO) };
    within("it expires", client.wait_fate(&twin.sign(&key()))).await.unwrap();
    let second = within("it is told", customer.wallet().pay(&order)).await;
    customer.assert_paid_once(&order, 0, vec![first, second]).await;
}

#[tokio::test]
async fn an_order_lapses_only_once_it_is_dead_and_more_tries_pay_it() {
    let customer = Customer::new().await;
    let (wallet, live, late) =
        (customer.wallet(), customer.order(200_000, 1), customer.order(-1_000, 1));
    for payment in
        [wallet.outcome(&live).await, customer.cut_off(Duration::from_secs(2)).pay(&live).await]
    {
        assert!(matches!(payment, Ok(Payment::Unknown { .. })), "{payment:?}");
    }
    assert_eq!(within("it lapses", wallet.pay(&late)).await.unwrap(), Payment::Lapsed);
    assert_eq!(customer.wallet().outcome(&late).await.unwrap(), Payment::Lapsed);
    let longer = Order { tries: 2, ..late };
    let forced = within("it is forced", customer.cut_off(PATIENT).force(&longer)).await;
    customer.assert_paid_once(&longer, 1, vec![forced, wallet.pay(&longer).await]).await;
}

#[tokio::test]
async fn an_early_call_says_when_to_call_again() {
    let customer = Customer::new().await;
    let known = customer.stage.client.refresh_committees().await.unwrap();
    let limit_ms = known.newest().parameters().max_lifetime_ms;
    let (wallet, order) = (customer.wallet(), customer.order(3_600_000, 1));
    let early = within("it gives up", wallet.pay(&order)).await.unwrap();
    let Payment::Unknown { last_refusal: Some(refusal), retry_at_ms } = early else {
        panic!("{early:?}")
    };
    assert_eq!(
        (refusal.code, retry_at_ms),
        (Code::LifetimeTooLong, order.deadline_ms - u64::from(limit_ms))
    );
    let soon = customer.order(i64::from(limit_ms) + 3_000, 1);
    customer.assert_paid_once(&soon, 0, vec![within("it is paid", wallet.pay(&soon)).await]).await;
}

#[tokio::test]
async fn a_wrong_order_or_a_wrong_signature_sends_nothing() {
    let customer = Customer::new().await;
    let (order, stranger) = (customer.order(200_000, 1), SecretKey::from_seed(&[9; 32]));
    for wrong in [
        Order { sender: stranger.public(), ..order.clone() },
        Order { network: NetworkId(*b"another1"), ..order.clone() },
        Order { name: "é".repeat(51), ..order.clone() },
        Order { tries: 0, ..order.clone() },
    ] {
        assert!(matches!(customer.wallet().pay(&wrong).await, Err(WalletError::Invalid(_))));
    }
    for answer in [Ok(Signature([1; 64])), Err("no access")] {
        let remote = SenderKey::remote(key().public(), move |_| std::future::ready(answer));
        let wallet = customer.wallet_with(remote, options_for(&customer.stage));
        assert!(matches!(wallet.pay(&order).await, Err(WalletError::Sign(_))));
    }
    assert_eq!(customer.in_log().await, []);
}

#[tokio::test]
async fn a_stream_keeps_its_order_although_signatures_come_in_another() {
    let customer = Customer::new().await;
    let remote = SenderKey::remote(key().public(), async |message: Vec<u8>| {
        tokio::time::sleep(Duration::from_micros(u64::from(message[46]) * 50)).await;
        Ok::<_, String>(key().sign(Transaction::DOMAIN, &message[15..]))
    });
    let (mut stream, mut answers) = customer.stage.client.stream(Duration::from_secs(60));
    let signing = join_all((0..50).map(|it| stream.sign_async(&[it], &remote)));
    let signed = Vec::from_iter(signing.await.into_iter().map(Result::unwrap));
    assert!(signed.windows(2).all(|pair| pair[1].after() == Some(*pair[0].id())));
    stream.send(signed.clone()).await;
    drop(stream);
    while within("an answer", answers.next()).await.is_some() {}
    assert_eq!(customer.in_log().await, signed);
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
