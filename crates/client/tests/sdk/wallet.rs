//! A wallet across a change of committee, on Ethereum, and with servers that fail.

use std::{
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
    Client, EthereumNode, ExpectedPayment, Fate, Options, Order, Outcome, Payment, Refusal, Slot,
    Wallet,
};
use larkspur_proof::{
    Batch, ClosingProof, Committees, Digest, Inbox, Position, Round, RoundHeader, Transaction,
    TransactionDraft, TxId, Via, fixtures::Fixture,
};
use tokio_util::sync::CancellationToken;
use tonic::service::Routes;

use crate::{
    member::Behaviour,
    stage::{Stage, serve},
};

fn payments(stage: &Stage) -> usize {
    stage.chain.batches.borrow().iter().flat_map(Batch::positions).count()
}

fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

/// Members that confirm anything, at the present log time.
async fn stage() -> Stage {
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
fn wallet(fixture: &Fixture, options: Options) -> Wallet {
    Wallet::new(Client::new(fixture.committee.clone(), options).unwrap(), fixture.sender.clone())
}

fn order(fixture: &Fixture, in_ms: u64, payload: Vec<u8>) -> Order {
    Order::new(fixture.committee.network(), fixture.sender.public(), "k", now_ms() + in_ms, payload)
}

#[tokio::test]
async fn copies_from_before_and_after_limits_were_raised_pay_one_attempt() {
    let stage = stage_after_a_change().await;
    let limit_ms = u64::from(stage.fixture.committee.parameters().max_lifetime_ms);
    let order = Order { tries: 24, ..order(&stage.fixture, limit_ms * 3 / 2, vec![0; 100_000]) };
    let informed = stage.client().await;
    informed.refresh_committees().await.unwrap();
    let informed = Wallet::new(informed, stage.fixture.sender.clone());
    for copy in [wallet(&stage.fixture, stage.options.clone()), informed] {
        let paid = copy.pay(&order).await;
        let id = order.attempt_id(0);
        assert!(matches!(&paid, Ok(Payment::Paid(it)) if *it.transaction.id() == id), "{paid:?}");
    }
    assert_eq!(payments(&stage), 1);
}

#[tokio::test]
async fn a_later_committee_file_finds_an_earlier_payment() {
    let stage = stage().await;
    let order = order(&stage.fixture, 60_000, vec![5]);
    let Ok(Payment::Paid(paid)) = wallet(&stage.fixture, stage.options.clone()).pay(&order).await
    else {
        panic!("not paid")
    };
    stage.ledger.chain.set_log_time(now_ms());
    stage.ledger.chain.certify(&[paid.transaction]);
    let by_later =
        wallet(&stage.fixture.successor(0..4, |_| {}), stage.options).outcome(&order).await;
    assert!(matches!(by_later, Ok(Payment::Paid(_))), "{by_later:?}");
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
async fn on_ethereum_a_wallet_forces_and_a_merchant_checks_through_their_node() {
    let fixture = Fixture::new(4).on_chain();
    let order = Order { is_ledger_only: true, ..order(&fixture, 60_000, vec![5]) };
    assert!(wallet(&fixture, offline(&fixture).await).pay(&order).await.is_err());
    let ethereum = Some(Arc::new(Contract(Mutex::default())) as _);
    let options = Options { ethereum, ..offline(&fixture).await };
    let Ok(Payment::Paid(paid)) = wallet(&fixture, options.clone()).pay(&order).await else {
        panic!("not paid")
    };
    let merchant = Client::new(fixture.committee.clone(), options.clone()).unwrap();
    let expected = ExpectedPayment { sender: None, payload: &[5] };
    let sale = expected.verify_by(&merchant, &paid.proof, Some(paid.transaction.bytes())).await;
    assert_eq!(sale.as_ref(), Ok(&paid));
    assert_eq!(wallet(&fixture, options).outcome(&order).await.unwrap(), Payment::Paid(paid));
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

#[tokio::test(start_paused = true)]
async fn frozen_servers_hold_up_a_large_payment_no_longer_than_its_deadline() {
    let fixture = Fixture::new(4);
    let frozen = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let ledger_url = Some(format!("http://{}", frozen.local_addr().unwrap()));
    let deadline = Duration::from_millis(100);
    let options = Options { deadline, ledger_url, ..offline(&fixture).await };
    let (wallet, order) = (wallet(&fixture, options), order(&fixture, 60_000, vec![0; 100_000]));
    let ended = tokio::time::timeout(2 * deadline, wallet.pay(&order)).await;
    assert!(matches!(ended, Ok(Ok(Payment::Unknown { .. }))), "{ended:?}");
}

#[tokio::test]
async fn a_refusal_at_the_ledgers_address_does_not_end_the_sending_to_members() {
    let mut stage = stage().await;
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
    let paid =
        wallet(&stage.fixture, stage.options).pay(&order(&stage.fixture, 10_000, vec![5])).await;
    assert!(matches!(paid, Ok(Payment::Paid(_))), "{paid:?}");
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
async fn a_paid_order_is_paid_although_its_submission_is_now_refused_for_good() {
    let mut stage = stage().await;
    let order = order(&stage.fixture, 60_000, vec![5]);
    let first = wallet(&stage.fixture, stage.options.clone()).pay(&order).await.unwrap();
    assert!(matches!(first, Payment::Paid(_)), "{first:?}");
    let refusers = Stage::new(&[Behaviour::Refuser(Code::TokenExpired); 4]).await.members;
    for ((id, member), refuser) in stage.fixture.committee.ids().zip(&stage.members).zip(refusers) {
        let member = Routes::new(MemberServer::new(member.clone())).into_axum_router();
        let member = member.route_service("/larkspur.v1.Member/Submit", MemberServer::new(refuser));
        stage.options.member_urls.insert(id, serve(member.into()).await);
    }
    assert_eq!(wallet(&stage.fixture, stage.options.clone()).pay(&order).await.unwrap(), first);
}
