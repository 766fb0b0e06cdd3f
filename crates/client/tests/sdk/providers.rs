//! An Ethereum provider whose nodes differ in how far they have got.

use std::sync::{Arc, Mutex};

use futures::{
    FutureExt,
    future::{self, BoxFuture},
};
use larkspur_client::{Client, EthereumNode, Fate, Options, Refusal, Slot};
use larkspur_proof::{
    Digest, Inbox, Position, Round, RoundHeader, Transaction, TxId, fixtures::Fixture,
};

use crate::wallet::{Contract, offline};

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
