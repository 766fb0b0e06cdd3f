//! Wrong answers of the SDK and its wallet. `docs/known-issues.md` describes each.

use std::sync::{Arc, Mutex};

use futures::{
    StreamExt,
    stream::{self, BoxStream},
};
use larkspur_api::v1::{
    self,
    follow_response::Item,
    follower_server::{Follower, FollowerServer},
    ledger_server::LedgerServer,
    member_server::MemberServer,
};
use larkspur_client::{Client, Excerpt, Fate, Options, Payment, Senders, Start, Update};
use larkspur_proof::{Entries, Height, Inbox, codec::Codec, fixtures::Fixture};
use tonic::{Request, Response, Status, service::Routes};

use crate::{
    ledger::Ledger,
    member::Behaviour,
    stage::{Chain, Stage, eventually, serve},
    wallet::{Contract, new_directory, offline, payments, stage, wallet},
};

#[tokio::test]
#[should_panic(expected = "one key was paid twice")]
async fn known_issue_an_old_copy_of_a_wallet_pays_a_key_again() {
    let stage = stage().await;
    let (newest, old_copy) = (new_directory(), new_directory());
    let paid =
        wallet(&stage.fixture, stage.options.clone(), newest.path()).pay("order", b"5").await;
    assert!(matches!(paid, Ok(Payment::Paid(_))), "{paid:?}");
    _ = wallet(&stage.fixture, stage.options.clone(), old_copy.path()).pay("order", b"5").await;
    assert!(payments(&stage) < 2, "one key was paid twice");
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
