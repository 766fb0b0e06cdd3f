//! What a wallet knows after a restart, a change of committee, or the loss of its directory.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
    time::{Duration, SystemTime},
};

use axum::{extract::Request, middleware::map_request, routing::any};
use futures::{
    FutureExt,
    future::{self, BoxFuture},
};
use larkspur_api::{
    Code,
    server::epochs,
    v1::{ledger_server::LedgerServer, member_server::MemberServer},
};
use larkspur_client::{
    Client, EthereumNode, ExpectedPayment, Fate, Options, Outcome, Payment, Refusal, Slot, Wallet,
    WalletError,
};
use larkspur_proof::{
    Batch, ClosingProof, Committees, Digest, Inbox, Position, Round, RoundHeader, Transaction,
    TransactionDraft, TxId, Via, fixtures::Fixture,
};
use tempfile::TempDir;
use tokio_util::sync::CancellationToken;
use tonic::service::Routes;

use crate::{
    member::Behaviour,
    stage::{Stage, serve},
};

pub fn new_directory() -> TempDir {
    let dir = TempDir::new().unwrap();
    Wallet::create(&dir).unwrap();
    dir
}

pub fn payments(stage: &Stage) -> usize {
    stage.chain.batches.borrow().iter().flat_map(Batch::positions).count()
}

/// Removes the files that 0.2.0 did not write.
fn keep_only_attempts_and_proofs(dir: &Path) {
    for path in fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path()) {
        if path.extension().is_none_or(|it| it != "lktx" && it != "proof") {
            fs::remove_file(path).unwrap();
        }
    }
}

fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

/// Members that confirm anything, at the present log time.
pub async fn stage() -> Stage {
    let stage = Stage::new(&[Behaviour::Lax; 4]).await;
    stage.chain.set_log_time(now_ms());
    stage
}

/// The same in a second epoch, which doubles two limits. The ledger has the closing proof.
async fn stage_after_a_change() -> Stage {
    let mut stage = stage().await;
    let next = stage.fixture.successor(0..4, |file| {
        file.parameters.max_payload_bytes *= 2;
        file.parameters.max_lifetime_ms *= 2;
    });
    let mut known = Committees::from(stage.fixture.committee.clone());
    known.learn(&ClosingProof::of(&stage.chain.close(&next)).unwrap()).unwrap();
    let closings = Routes::from(epochs::router(move || Arc::new(known.clone())));
    let ledger = closings.add_service(LedgerServer::new(stage.ledger.clone()));
    stage.options.ledger_url = Some(serve(ledger).await);
    stage
}

/// No member and no ledger is at these addresses.
pub async fn offline(fixture: &Fixture) -> Options {
    let nobody = serve(Routes::default()).await;
    let member_urls = fixture.committee.ids().map(|id| (id, nobody.clone())).collect();
    Options { member_urls, ledger_url: Some(nobody), ..Options::default() }
}

/// The wallet of a new process, which has only the first committee file.
pub fn wallet(fixture: &Fixture, options: Options, dir: &Path) -> Wallet {
    let client = Client::new(fixture.committee.clone(), options).unwrap();
    Wallet::open(client, fixture.sender.clone(), dir).unwrap()
}

/// Asks a new process that has no network.
async fn assert_stays_paid(fixture: &Fixture, dir: &Path, paid: Payment) {
    assert!(matches!(paid, Payment::Paid(_)), "{paid:?}");
    let options = Options { deadline: Duration::from_secs(1), ..offline(fixture).await };
    let later = wallet(fixture, options, dir).cancel("order").await.unwrap();
    assert!(!matches!(later, Payment::Unknown { .. }), "what was paid is now unknown");
    assert_eq!(later, paid);
}

#[tokio::test]
async fn a_payment_within_a_raised_limit_is_not_called_damaged() {
    let (stage, dir) = (stage_after_a_change().await, new_directory());
    let client = stage.client().await;
    client.refresh_committees().await.unwrap();
    let first = Wallet::open(client, stage.fixture.sender.clone(), &dir).unwrap();
    let paid = first.pay("order", &vec![0; 100_000]).await.unwrap();
    assert!(matches!(paid, Payment::Paid(_)), "{paid:?}");

    let later = wallet(&stage.fixture, stage.options, dir.path()).cancel("order").await;
    assert!(!matches!(later, Err(WalletError::Damaged(..))), "a true payment is called damaged");
    assert_eq!(later.unwrap(), paid);
}

#[tokio::test]
async fn an_offline_wallet_knows_what_it_paid_after_a_change_of_committee() {
    let (stage, dir) = (stage_after_a_change().await, new_directory());
    let paid = wallet(&stage.fixture, stage.options, dir.path()).pay("order", b"5").await;
    assert_stays_paid(&stage.fixture, dir.path(), paid.unwrap()).await;
}

#[tokio::test]
async fn a_wallet_whose_directory_is_missing_pays_no_key_again() {
    let (stage, dir) = (stage().await, new_directory());
    let paid = wallet(&stage.fixture, stage.options.clone(), dir.path()).pay("order", b"5").await;
    assert!(matches!(paid, Ok(Payment::Paid(_))), "{paid:?}");

    std::fs::remove_dir_all(&dir).unwrap();
    if let Ok(again) = Wallet::open(stage.client().await, stage.fixture.sender.clone(), &dir) {
        _ = again.pay("order", b"5").await;
    }
    assert!(payments(&stage) < 2, "one key was paid twice");
}

/// A contract with at most one round. Forcing closes it at once.
#[derive(Debug)]
pub struct Contract(pub Mutex<Option<Inbox>>);

impl Contract {
    fn answer<T: Send + 'static>(
        &self,
        of: impl FnOnce(Option<Inbox>) -> T,
    ) -> BoxFuture<'_, Result<T, Refusal>> {
        future::ok(of(self.0.lock().unwrap().clone())).boxed()
    }
}

impl EthereumNode for Contract {
    fn newest(&self) -> BoxFuture<'_, Result<Option<RoundHeader>, Refusal>> {
        self.answer(|inbox| Some(inbox?.round.header))
    }

    fn digest(&self, _: Round) -> BoxFuture<'_, Result<Option<Digest>, Refusal>> {
        self.answer(|inbox| Some(inbox?.round.header.digest()))
    }

    fn inbox(&self, _: Round) -> BoxFuture<'_, Result<Option<Inbox>, Refusal>> {
        self.answer(|inbox| inbox)
    }

    fn slot(&self, id: TxId) -> BoxFuture<'_, Result<Slot, Refusal>> {
        self.answer(|inbox| {
            let mut forced = inbox.iter().flat_map(|it| it.entries.transactions());
            let position = forced.any(|it| *it.id() == id).then_some(FIRST_SLOT);
            Slot { position, newest: inbox.map(|it| it.round.header) }
        })
    }

    fn force(&self, transaction: Transaction) -> BoxFuture<'_, Result<Position, Refusal>> {
        let log = Fixture::new(4).on_chain().log();
        let close = || log.round(Round(1), now_ms(), Digest::ZERO, vec![transaction]);
        self.0.lock().unwrap().get_or_insert_with(close);
        future::ok(FIRST_SLOT).boxed()
    }
}

const FIRST_SLOT: Position = Position { round: Round(1), offset: 0 };

#[tokio::test]
async fn on_ethereum_a_wallet_believes_the_ledgers_proof_that_it_saved() {
    let (fixture, dir) = (Fixture::new(4).on_chain(), new_directory());
    let ethereum = Some(Arc::new(Contract(Mutex::default())) as _);
    let options = Options { ethereum, ..offline(&fixture).await };
    let paid = wallet(&fixture, options, dir.path()).force("order", b"5").await;
    assert_stays_paid(&fixture, dir.path(), paid.unwrap()).await;
}

#[tokio::test]
async fn a_wallet_of_0_2_0_fetches_closing_proofs_once_and_then_needs_no_network() {
    let (stage, dir) = (stage_after_a_change().await, new_directory());
    let open = || wallet(&stage.fixture, stage.options.clone(), dir.path());
    let paid = open().pay("order", &vec![0; 100_000]).await.unwrap();
    keep_only_attempts_and_proofs(dir.path());
    // This ledger does not have the payment, as if it had pruned it.
    assert_eq!(open().cancel("order").await.unwrap(), paid);
    assert_stays_paid(&stage.fixture, dir.path(), paid).await;
    assert!(matches!(open().pay("next", b"6").await, Ok(Payment::Paid(_))));
}

#[tokio::test]
async fn on_ethereum_a_merchant_and_a_wallet_of_0_2_0_ask_their_node() {
    let (fixture, dir) = (Fixture::new(4).on_chain(), new_directory());
    let ethereum = Some(Arc::new(Contract(Mutex::default())) as _);
    let options = Options { ethereum, ..offline(&fixture).await };
    let open = || wallet(&fixture, options.clone(), dir.path());
    let Ok(Payment::Paid(paid)) = open().force("order", b"5").await else { panic!("not paid") };
    let merchant = Client::new(fixture.committee.clone(), options.clone()).unwrap();
    let expected = ExpectedPayment { sender: None, payload: b"5" };
    let sale = expected.verify_by(&merchant, &paid.proof, Some(paid.transaction.bytes())).await;
    assert_eq!(sale, Ok(paid));
    keep_only_attempts_and_proofs(dir.path());
    assert_stays_paid(&fixture, dir.path(), open().cancel("order").await.unwrap()).await;
}

#[tokio::test]
async fn a_new_client_sends_and_judges_a_transaction_within_a_raised_limit() {
    let stage = stage_after_a_change().await;
    let client = || Client::new(stage.fixture.committee.clone(), stage.options.clone()).unwrap();
    let (payload, key) = (vec![0; 100_000], &stage.fixture.sender);
    let outcome = client().submit(client().sign(&payload, key)).await;
    assert!(matches!(outcome, Outcome::Confirmed(it) if it.transaction.is_some()));
    let draft = client().draft(&payload, Duration::ZERO);
    let unsent = TransactionDraft { via: Via::Ledger, expiry_ms: 1, ..draft }.sign(key);
    assert!(matches!(client().fate(&unsent).await, Ok(Fate::Dead(_))));
}

#[test]
fn a_wallet_is_created_only_once() {
    assert!(Wallet::create(new_directory()).is_err());
}

#[tokio::test]
async fn a_wallet_knows_what_it_paid_before_a_newer_committee_file_was_pinned() {
    let (stage, dir) = (stage().await, new_directory());
    let paid = wallet(&stage.fixture, stage.options, dir.path()).pay("order", b"5").await;
    assert_stays_paid(&stage.fixture.successor(4..8, |_| {}), dir.path(), paid.unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn frozen_servers_hold_up_a_large_payment_no_longer_than_its_deadline() {
    let (fixture, dir) = (Fixture::new(4), new_directory());
    let frozen = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let ledger_url = Some(format!("http://{}", frozen.local_addr().unwrap()));
    let deadline = Duration::from_millis(100);
    let options = Options { deadline, ledger_url, ..offline(&fixture).await };
    let (wallet, payload) = (wallet(&fixture, options, dir.path()), vec![0; 100_000]);
    let ended = tokio::time::timeout(2 * deadline, wallet.pay("order", &payload)).await;
    assert!(matches!(ended, Ok(Err(WalletError::Invalid(_)))), "{ended:?}");
}

#[tokio::test]
async fn a_refusal_at_the_ledgers_address_does_not_end_the_sending_to_members() {
    let (mut stage, dir) = (stage().await, new_directory());
    let refused = CancellationToken::new();
    let refuse = {
        let refused = refused.clone();
        move || {
            refused.cancel();
            let status = tonic::Status::from(Refusal::new(Code::UnknownPath, "no such route"));
            future::ready(status.into_http::<axum::body::Body>())
        }
    };
    let gateway = axum::Router::new().route("/larkspur.v1.Ledger/{*call}", any(refuse));
    stage.options.ledger_url = Some(serve(gateway.into()).await);
    for (id, member) in stage.fixture.committee.ids().zip(&stage.members) {
        let refused = refused.clone();
        let hold = move |request: Request| refused.clone().cancelled_owned().map(|()| request);
        let member = Routes::new(MemberServer::new(member.clone())).into_axum_router();
        stage.options.member_urls.insert(id, serve(member.layer(map_request(hold)).into()).await);
    }
    let paid = wallet(&stage.fixture, stage.options, dir.path()).pay("order", b"5").await;
    assert!(matches!(paid, Ok(Payment::Paid(_))), "{paid:?}");
}

#[tokio::test]
async fn on_ethereum_a_wallet_forces_with_the_greatest_lifetime() {
    let (fixture, dir, start_ms) = (Fixture::new(4).on_chain(), new_directory(), now_ms());
    let ethereum = Some(Arc::new(Contract(Mutex::default())) as _);
    let options = Options { ethereum, ..offline(&fixture).await };
    let paid = wallet(&fixture, options, dir.path()).force("order", b"5").await;
    let Ok(Payment::Paid(paid)) = paid else { panic!("{paid:?}") };
    let greatest_ms = u64::from(fixture.committee.parameters().max_lifetime_ms);
    assert!((start_ms..=now_ms()).contains(&(paid.transaction.id().expiry_ms() - greatest_ms)));
}

#[tokio::test]
async fn a_stream_names_the_predecessor_of_a_payload_within_a_raised_limit() {
    let stage = stage_after_a_change().await;
    let client = stage.client().await;
    client.refresh_committees().await.unwrap();
    let (mut stream, _) = client.stream(Duration::from_secs(200));
    let [first, second] = [(); 2].map(|()| stream.sign(&vec![0; 100_000], &stage.fixture.sender));
    assert_eq!(second.after(), Some(*first.id()));
}

#[tokio::test]
async fn a_new_process_signs_with_any_lifetime_that_the_network_allows_and_no_other() {
    let (stage, dir) = (stage_after_a_change().await, new_directory());
    let limit_ms = 2 * u64::from(stage.fixture.committee.parameters().max_lifetime_ms);
    let mut wallet = wallet(&stage.fixture, stage.options, dir.path());
    wallet.lifetime = Duration::from_millis(limit_ms + 1);
    let refused = wallet.pay("order", b"5").await;
    assert!(matches!(refused, Err(WalletError::Invalid(_))), "{refused:?}");
    assert!(wallet.unfinished().await.unwrap().is_empty());
    wallet.lifetime = Duration::from_millis(limit_ms * 3 / 4);
    assert!(matches!(wallet.pay("order", b"5").await, Ok(Payment::Paid(_))));
}

#[tokio::test]
async fn a_copy_takes_the_time_and_the_greatest_lifetime_from_the_network() {
    let (stage, original) = (stage_after_a_change().await, new_directory());
    let limit_ms = 2 * u64::from(stage.fixture.committee.parameters().max_lifetime_ms);
    // So this machine's clock is ten minutes slow.
    stage.chain.certify_after(600_000, &[]);
    let present_ms = stage.chain.batches.borrow().last().unwrap().header().log_time_ms;
    let (.., until_ms) = begin_search(&stage, &original).await;
    assert!(until_ms >= present_ms + limit_ms, "the search ends too early");
}

/// Has a new copy choose the time to search. Returns the copy, the file that says so, and that time's end.
async fn begin_search(stage: &Stage, original: &TempDir) -> (TempDir, PathBuf, u64) {
    let copy = TempDir::new().unwrap();
    for name in ["larkspur-wallet", "identity", "tally"] {
        fs::copy(original.path().join(name), copy.path().join(name)).unwrap();
    }
    let options = Options { deadline: Duration::from_millis(500), ..stage.options.clone() };
    let wallet = wallet(&stage.fixture, options, copy.path());
    loop {
        assert!(matches!(wallet.cancel("order").await, Ok(Payment::Unknown { .. })));
        if let Some(gap) = files_named(&copy, "copy.").pop() {
            let text = fs::read_to_string(&gap).unwrap();
            return (copy, gap, text.split_whitespace().nth(1).unwrap().parse().unwrap());
        }
    }
}

fn files_named(dir: &TempDir, prefix: &str) -> Vec<PathBuf> {
    let files = fs::read_dir(dir).unwrap().map(Result::unwrap);
    let named = files.filter(|it| it.file_name().to_string_lossy().starts_with(prefix));
    named.map(|it| it.path()).collect()
}

#[tokio::test]
async fn a_fast_clock_lengthens_a_search_by_a_lifetime_at_most() {
    let stage = Stage::new(&[Behaviour::Lax; 4]).await;
    let limit_ms = u64::from(stage.fixture.committee.parameters().max_lifetime_ms);
    // So this machine's clock is eight hours fast.
    stage.chain.set_log_time(now_ms() - 8 * 3_600_000);
    stage.chain.certify_after(1, &[]);
    let present_ms = stage.chain.batches.borrow().last().unwrap().header().log_time_ms;
    let (.., until_ms) = begin_search(&stage, &new_directory()).await;
    assert_eq!(until_ms, present_ms + 2 * limit_ms);
}

#[tokio::test]
async fn damage_to_the_time_of_a_search_is_an_error() {
    let stage = stage().await;
    stage.chain.certify_after(1, &[]);
    let (copy, gap, _) = begin_search(&stage, &new_directory()).await;
    let whole = fs::read_to_string(&gap).unwrap();
    let options = Options { deadline: Duration::from_millis(500), ..stage.options };
    for damaged in [&whole[..20], &whole.replace(" 1", " 0")] {
        fs::write(&gap, damaged).unwrap();
        let said = wallet(&stage.fixture, options.clone(), copy.path()).cancel("order").await;
        assert!(said.is_err_and(|it| it.to_string().ends_with("is damaged")), "{damaged}");
    }
}

#[tokio::test]
async fn callers_that_all_miss_the_tally_agree_on_one_origin() {
    let (fixture, dir) = (Fixture::new(4), new_directory());
    fs::remove_file(dir.path().join("tally")).unwrap();
    let options = Options { deadline: Duration::ZERO, ..offline(&fixture).await };
    let wallet = wallet(&fixture, options, dir.path());
    let said = future::join_all((0..20).map(|_| wallet.cancel("order"))).await;
    assert!(said.iter().all(|it| matches!(it, Ok(Payment::Unknown { .. }))), "{said:?}");
    assert_eq!(files_named(&dir, "removed.").len(), 1);
}
