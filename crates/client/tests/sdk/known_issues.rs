//! Wrong answers of the SDK and its wallet. `docs/known-issues.md` describes each.

use std::{
    path::Path,
    sync::{Arc, Mutex},
    time::{Duration, SystemTime},
};

use futures::{
    FutureExt, StreamExt,
    future::{self, BoxFuture},
    stream::{self, BoxStream},
};
use larkspur_api::{
    server::epochs,
    v1::{
        self,
        follow_response::Item,
        follower_server::{Follower, FollowerServer},
        ledger_server::LedgerServer,
        member_server::MemberServer,
    },
};
use larkspur_client::{
    Client, EthereumNode, Excerpt, Fate, Options, Payment, Refusal, Senders, Slot, Start, Update,
    Wallet, WalletError,
};
use larkspur_proof::{
    Batch, ClosingProof, Committees, Digest, Entries, Height, Inbox, Position, Round, RoundHeader,
    Transaction, TxId, codec::Codec, fixtures::Fixture,
};
use tempfile::tempdir;
use tonic::{Request, Response, Status, service::Routes};

use crate::{
    ledger::Ledger,
    member::Behaviour,
    stage::{Chain, Stage, eventually, serve},
};

fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

/// Members that confirm anything, at the present log time.
async fn stage() -> Stage {
    let stage = Stage::new(&[Behaviour::Lax; 4]).await;
    stage.chain.set_log_time(now_ms());
    stage
}

/// The same in a second epoch, which doubles the limit on payloads. The ledger has the closing proof.
async fn stage_after_a_change() -> Stage {
    let mut stage = stage().await;
    let next = stage.fixture.successor(0..4, |file| file.parameters.max_payload_bytes *= 2);
    let mut known = Committees::from(stage.fixture.committee.clone());
    known.learn(&ClosingProof::of(&stage.chain.close(&next)).unwrap()).unwrap();
    let closings = Routes::from(epochs::router(move || Arc::new(known.clone())));
    let ledger = closings.add_service(LedgerServer::new(stage.ledger.clone()));
    stage.options.ledger_url = Some(serve(ledger).await);
    stage
}

/// No member and no ledger is at these addresses.
async fn offline(fixture: &Fixture) -> Options {
    let nobody = serve(Routes::default()).await;
    let member_urls = fixture.committee.ids().map(|id| (id, nobody.clone())).collect();
    Options { member_urls, ledger_url: Some(nobody), ..Options::default() }
}

/// The wallet of a new process, which has only the first committee file.
fn wallet(fixture: &Fixture, options: Options, dir: &Path) -> Wallet {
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
#[should_panic(expected = "a true payment is called damaged")]
async fn known_issue_a_payment_within_a_raised_limit_is_called_damaged() {
    let (stage, dir) = (stage_after_a_change().await, tempdir().unwrap());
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
#[should_panic(expected = "what was paid is now unknown")]
async fn known_issue_an_offline_wallet_forgets_what_it_paid_after_a_change_of_committee() {
    let (stage, dir) = (stage_after_a_change().await, tempdir().unwrap());
    let paid = wallet(&stage.fixture, stage.options, dir.path()).pay("order", b"5").await;
    assert_stays_paid(&stage.fixture, dir.path(), paid.unwrap()).await;
}

#[tokio::test]
#[should_panic(expected = "one key was paid twice")]
async fn known_issue_a_wallet_whose_directory_is_missing_pays_a_key_again() {
    let (stage, dir) = (stage().await, tempdir().unwrap());
    let paid = wallet(&stage.fixture, stage.options.clone(), dir.path()).pay("order", b"5").await;
    assert!(matches!(paid, Ok(Payment::Paid(_))), "{paid:?}");

    std::fs::remove_dir_all(&dir).unwrap();
    if let Ok(again) = Wallet::open(stage.client().await, stage.fixture.sender.clone(), &dir) {
        _ = again.pay("order", b"5").await;
    }
    let payments = stage.chain.batches.borrow().iter().flat_map(Batch::positions).count();
    assert!(payments < 2, "one key was paid twice");
}

/// A contract with at most one round. Forcing closes it at once.
#[derive(Debug)]
struct Contract(Mutex<Option<Inbox>>);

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
#[should_panic(expected = "what was paid is now unknown")]
async fn known_issue_on_ethereum_a_wallet_ignores_the_ledgers_proof_that_it_saved() {
    let (fixture, dir) = (Fixture::new(4).on_chain(), tempdir().unwrap());
    let ethereum = Some(Arc::new(Contract(Mutex::default())) as _);
    let options = Options { ethereum, ..offline(&fixture).await };
    let paid = wallet(&fixture, options, dir.path()).force("order", b"5").await;
    assert_stays_paid(&fixture, dir.path(), paid.unwrap()).await;
}

#[tokio::test]
#[should_panic(expected = "a settled transaction is called dead")]
async fn known_issue_on_ethereum_ones_own_follower_can_have_a_settled_transaction_called_dead() {
    let fixture = Fixture::new(4).on_chain();
    let (follower, payment) = (Ledger::new(&fixture), fixture.transaction(0, Chain::START_MS + 1));
    follower.chain.certify(std::slice::from_ref(&payment));
    follower.chain.certify_after(10_000, &[]);
    // It keeps the true headers, and denies the entry.
    let entries = Arc::new(Entries::new(Vec::new(), Vec::new()));
    follower.chain.batches.send_modify(|batches| batches[0].entries = entries.clone());
    let contract = Contract(Mutex::new(Some(Inbox { round: follower.round(), entries })));
    let options = Options {
        ethereum: Some(Arc::new(contract)),
        ledger_url: Some(serve(Routes::new(LedgerServer::new(follower))).await),
        is_own_follower: true,
        ..offline(&fixture).await
    };
    let fate = Client::new(fixture.committee, options).unwrap().fate(&payment).await;
    assert!(!matches!(fate, Ok(Fate::Dead(_))), "a settled transaction is called dead");
}

/// Whoever is asked for, it gives this excerpt.
struct Omitting(Excerpt);

#[tonic::async_trait]
impl Follower for Omitting {
    type FollowSendersStream = BoxStream<'static, Result<v1::FollowResponse, Status>>;

    async fn follow_senders(
        &self,
        _: Request<v1::FollowSendersRequest>,
    ) -> Result<Response<Self::FollowSendersStream>, Status> {
        let item = Some(Item::Batch(self.0.to_bytes().into()));
        let excerpts = stream::iter([Ok(v1::FollowResponse { item })]);
        Ok(Response::new(excerpts.chain(stream::pending()).boxed()))
    }
}

#[tokio::test]
#[should_panic(expected = "the feed left an entry out")]
async fn known_issue_a_follower_can_leave_an_entry_out_of_a_feed_of_chosen_senders() {
    let mut stage = Stage::new(&[Behaviour::Honest; 4]).await;
    stage.chain.certify(&[stage.transaction(0)]);
    let [chosen, other] = [&stage.fixture.sender, &stage.fixture.ledger]
        .map(|key| Senders::new([key.public()]).unwrap());
    let follower = Omitting(Excerpt::of(&stage.chain.batches.borrow()[0], &other));
    let routes = Routes::new(MemberServer::new(stage.members[0].clone()));
    stage
        .options
        .follower_urls
        .push(serve(routes.add_service(FollowerServer::new(follower))).await);

    let mut feed = stage.client().await.follow_senders(chosen, Start::Height(Height(1)));
    let Ok(Update::Batch(excerpt)) = eventually(feed.next()).await else { panic!("no batch came") };
    assert_ne!(excerpt.positions().count(), 0, "the feed left an entry out");
}
