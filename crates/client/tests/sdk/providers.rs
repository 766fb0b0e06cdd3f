//! An Ethereum provider whose nodes differ in how far they have got, and a follower that lies.

use std::sync::{
    Arc, Mutex,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use futures::{
    FutureExt,
    future::{self, BoxFuture},
};
use larkspur_api::v1::ledger_server::LedgerServer;
use larkspur_client::{Client, Code, EthereumNode, Fate, Options, Refusal, Slot};
use larkspur_proof::{
    Digest, Entries, Inbox, Position, Round, RoundHeader, Transaction, TransactionDraft, TxId, Via,
    fixtures::Fixture,
};
use tonic::service::Routes;

use crate::{
    ledger::Ledger,
    stage::{Chain, serve},
    wallet::{Contract, offline},
};

/// Each request for the newest round goes to a node that has none yet.
#[derive(Debug)]
struct Balanced(Contract);

impl EthereumNode for Balanced {
    fn newest(&self) -> BoxFuture<'_, Result<Option<RoundHeader>, Refusal>> {
        future::ok(None).boxed()
    }

    fn digest(&self, round: Round) -> BoxFuture<'_, Result<Option<Digest>, Refusal>> {
        self.0.digest(round)
    }

    fn inbox(&self, round: Round) -> BoxFuture<'_, Result<Option<Inbox>, Refusal>> {
        self.0.inbox(round)
    }

    fn slot(&self, id: TxId) -> BoxFuture<'_, Result<Slot, Refusal>> {
        self.0.slot(id)
    }

    fn force(&self, transaction: Transaction) -> BoxFuture<'_, Result<Position, Refusal>> {
        self.0.force(transaction)
    }
}

#[tokio::test]
async fn a_lagging_node_does_not_bring_back_a_slot_that_the_settled_head_has_passed() {
    let fixture = Fixture::new(4).on_chain();
    let payment = fixture.transaction(0, 9);
    let mut inbox = fixture.log().round(Round(1), 1, Digest::ZERO, vec![payment.clone()]);
    inbox.round.header.settled_head = Position { round: Round(1), offset: 1 };
    let ethereum = Some(Arc::new(Balanced(Contract(Mutex::new(Some(inbox))))) as _);
    let options = Options { ethereum, ..offline(&fixture).await };
    let fate = Client::new(fixture.committee, options).unwrap().fate(&payment).await;
    assert!(!matches!(fate, Ok(Fate::Settled(_) | Fate::Dead(_))), "{fate:?}");
}

#[tokio::test]
async fn ones_own_follower_cannot_have_a_settled_transaction_called_dead() {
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

/// A contract that has no slot for any transaction, and whose clock is past every expiry.
#[derive(Debug)]
struct TooLate;

impl EthereumNode for TooLate {
    fn newest(&self) -> BoxFuture<'_, Result<Option<RoundHeader>, Refusal>> {
        future::ok(None).boxed()
    }

    fn digest(&self, _: Round) -> BoxFuture<'_, Result<Option<Digest>, Refusal>> {
        future::ok(None).boxed()
    }

    fn inbox(&self, _: Round) -> BoxFuture<'_, Result<Option<Inbox>, Refusal>> {
        future::ok(None).boxed()
    }

    fn slot(&self, _: TxId) -> BoxFuture<'_, Result<Slot, Refusal>> {
        future::ok(Slot { position: None, newest: None }).boxed()
    }

    fn force(&self, _: Transaction) -> BoxFuture<'_, Result<Position, Refusal>> {
        future::err(Code::Expired.into()).boxed()
    }
}

/// How forcing ends with no member, and a follower that gives these refusals and repeats the last.
async fn refusal_of_late_forcing(via: Via, follower: &'static [Code]) -> Option<Code> {
    let (fixture, asked) = (Fixture::new(4).on_chain(), Arc::new(AtomicUsize::new(0)));
    let router = axum::Router::new().fallback(async move |uri: axum::http::Uri| {
        let turn = asked.fetch_add(uri.path().ends_with("/Lookup").into(), Relaxed);
        let refusal = Refusal::from(follower[turn.min(follower.len() - 1)]);
        tonic::Status::from(refusal).into_http::<axum::body::Body>()
    });
    let options = Options {
        ethereum: Some(Arc::new(TooLate)),
        ledger_url: Some(serve(router.into()).await),
        ..offline(&fixture).await
    };
    let network = fixture.committee.network();
    let draft = TransactionDraft { network, via, expiry_ms: 1, salt: 0, payload: b"5" };
    let client = Client::new(fixture.committee, options).unwrap();
    client.force(&draft.sign(&fixture.sender)).await.unwrap_err().code()
}

#[tokio::test]
async fn forcing_says_expired_only_of_what_is_known_not_to_have_settled() {
    use Code::{CatchingUp, Expired, NotFound, Pruned, Unreachable};
    assert_eq!(refusal_of_late_forcing(Via::Either, &[Unreachable]).await, Some(Unreachable));
    assert_eq!(refusal_of_late_forcing(Via::Either, &[Pruned]).await, Some(Pruned));
    assert_eq!(refusal_of_late_forcing(Via::Either, &[CatchingUp, NotFound]).await, Some(Expired));
    // Only a slot could have given it a position.
    assert_eq!(refusal_of_late_forcing(Via::Ledger, &[Unreachable]).await, Some(Expired));
}
