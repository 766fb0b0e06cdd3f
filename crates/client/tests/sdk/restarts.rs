//! Presenting to, and settling with, a ledger that first refuses.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering},
};

use larkspur_api::{Code, Refusal, v1::ledger_server::LedgerServer};
use larkspur_client::{Client, Error, Options};
use larkspur_proof::{Preconfirmation, Round, fixtures::Fixture};
use tonic::service::Routes;

use crate::{
    ledger::Ledger,
    stage::{Chain, eventually, serve},
};

/// A pre-confirmation, and a client of a ledger that has settled it and refuses so many calls with `code`.
async fn refusing(refusals: usize, code: Code) -> (Vec<Preconfirmation>, Client) {
    let (fixture, calls) = (Fixture::new(4), Arc::new(AtomicUsize::new(0)));
    let refuse = move |request| match calls.fetch_add(1, Ordering::SeqCst) < refusals {
        true => Err(Refusal::new(code, "no").into()),
        false => Ok(request),
    };
    let (ledger, transaction) =
        (Ledger::new(&fixture), fixture.transaction(0, Chain::START_MS + 1_000));
    let mut held = ledger.chain.certify(std::slice::from_ref(&transaction));
    held[0].transaction = Some(transaction);
    ledger.chain.certify(&[]);
    let ledger = LedgerServer::with_interceptor(ledger, refuse);
    let options =
        Options { ledger_url: Some(serve(Routes::new(ledger)).await), ..Options::default() };
    (held, Client::new(fixture.committee.clone(), options).unwrap())
}

async fn present_after(refusals: usize, code: Code) -> Result<Round, Error> {
    let (held, client) = refusing(refusals, code).await;
    eventually(client.present(&held)).await
}

/// If a restart has kept it, its position may have settled long before its old height does.
#[tokio::test]
async fn settle_asks_again_if_the_height_settles_between_two_of_its_questions() {
    let (held, client) = refusing(1, Code::NotFound).await;
    assert!(client.settle(&held).await.unwrap()[0].is_some());
}

#[tokio::test]
async fn a_presentation_is_signed_again_if_the_ledger_refuses_its_expiry() {
    for code in [Code::Expired, Code::ClockAhead, Code::LifetimeTooLong] {
        assert_eq!(present_after(5, code).await, Ok(Round(2)), "{code:?}");
        assert_eq!(present_after(usize::MAX, code).await.unwrap_err().code(), Some(code));
    }
}
