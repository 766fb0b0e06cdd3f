//! Wrong answers of the SDK. `docs/known-issues.md` describes each.

use std::{
    future::pending,
    sync::Arc,
    time::{Duration, Instant},
};

use futures::{
    StreamExt,
    stream::{self, BoxStream},
};
use larkspur_api::v1::{
    self,
    follow_response::Item,
    follower_server::{Follower, FollowerServer},
    member_server::MemberServer,
};
use larkspur_client::{Client, Excerpt, Key, Outcome, Senders, Start, Update};
use larkspur_proof::{ClosingProof, Committees, Height, codec::Codec};
use tokio::{net::TcpListener, time::timeout};
use tonic::{Request, Response, Status, service::Routes};

use crate::{
    member::Behaviour,
    stage::{Chain, Stage, eventually, serve},
};

/// How long a new client waits for the ledger.
const HEAD_START: Duration = Duration::from_secs(1);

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

    async fn find_entries(
        &self,
        _: Request<v1::FindEntriesRequest>,
    ) -> Result<Response<v1::EntriesPage>, Status> {
        Err(Status::unimplemented("it has only a feed"))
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

/// A new client with the first committee file, whose members have retired and now certify a log of
/// their own. The ledger has the closing proof, and answers only once the future is awaited. That
/// ends when the client has learnt the proof, which it must do by itself unless it `is_prompted`.
async fn among_retired_members(is_prompted: bool) -> (Stage, Client, impl Future<Output = ()>) {
    let mut stage = Stage::new(&[Behaviour::Honest; 4]).await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let successor = stage.fixture.successor(10..14, |file| {
        file.members.iter_mut().for_each(|it| it.url = url.clone());
    });
    let closing = stage.fixture.log().close(Chain::START_MS, &successor);
    let mut known = Committees::from(stage.fixture.committee.clone());
    known.learn(&ClosingProof::of(&closing).unwrap()).unwrap();
    stage.chain.set_log_time(Chain::START_MS + 1_000);

    stage.options.ledger_url = Some(url);
    stage.options.refuse_after = stage.options.deadline;
    let client = Client::new(stage.fixture.committee.clone(), stage.options.clone()).unwrap();
    (stage, client.clone(), async move {
        let router = larkspur_api::server::epochs::router(move || Arc::new(known.clone()));
        tokio::spawn(larkspur_api::server::serve(listener, router, Default::default(), pending()));
        while client.committees().newest().epoch() < 2 {
            if is_prompted {
                _ = client.refresh_committees().await;
            }
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    })
}

#[tokio::test]
#[should_panic(expected = "retired keys confirmed it")]
async fn known_issue_retired_keys_fool_a_submission_until_the_ledger_has_answered() {
    let (stage, client, ledger_answers) = among_retired_members(true).await;
    let outcome = eventually(client.submit(stage.transaction(0))).await;
    eventually(ledger_answers).await;
    assert!(!matches!(outcome, Outcome::Confirmed(_)), "retired keys confirmed it");
}

#[tokio::test]
#[should_panic(expected = "the feed gave a batch of retired keys")]
async fn known_issue_retired_keys_fool_a_feed_until_the_ledger_has_answered() {
    let (stage, client, ledger_answers) = among_retired_members(true).await;
    stage.chain.certify(&[stage.transaction(0)]);
    let update = eventually(client.follow_headers(Start::Height(Height(1))).next()).await;
    eventually(ledger_answers).await;
    assert!(!matches!(update, Ok(Update::Batch(_))), "the feed gave a batch of retired keys");
}

#[tokio::test]
async fn retired_keys_fool_no_call_if_the_ledger_answers_within_a_second() {
    for call in ["submit", "look up", "follow"] {
        let (stage, client, ledger_answers) = among_retired_members(false).await;
        let (forged, began) = (stage.transaction(0), Instant::now());
        stage.chain.certify(std::slice::from_ref(&forged));
        let fooled_after = async {
            let is_fooled = match call {
                "submit" => matches!(client.submit(forged).await, Outcome::Confirmed(_)),
                "look up" => matches!(client.lookup(Key::Id(*forged.id())).await, Ok(Some(_))),
                _ => client.follow_headers(Start::Height(Height(1))).next().await.is_ok(),
            };
            is_fooled.then(|| began.elapsed())
        };
        let learns = async {
            tokio::time::sleep(Duration::from_millis(300)).await;
            eventually(ledger_answers).await;
            began.elapsed()
        };
        // The client waits for a second, and retired members answer at once. So they have had every chance.
        let (fooled, learnt_after) = tokio::join!(timeout(2 * HEAD_START, fooled_after), learns);
        // Only a starved machine is an excuse: the client waited in full, and still had no answer.
        if let Ok(Some(fooled_after)) = fooled {
            let is_excused = fooled_after >= HEAD_START && learnt_after >= HEAD_START;
            assert!(is_excused, "{call}: fooled after {fooled_after:?}, learnt {learnt_after:?}");
        }
    }
}
