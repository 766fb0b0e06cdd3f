//! Presenting to a ledger that first refuses.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering},
};

use larkspur_api::{Code, Refusal, v1::ledger_server::LedgerServer};
use larkspur_client::{Client, Error, Options};
use larkspur_proof::{Round, fixtures::Fixture};
use tonic::service::Routes;

use crate::{
    ledger::Ledger,
    stage::{Chain, eventually, serve},
};

/// Presents a pre-confirmation to a ledger that refuses so many calls with `code`.
async fn present_after(refusals: usize, code: Code) -> Result<Round, Error> {
    let (fixture, calls) = (Fixture::new(4), Arc::new(AtomicUsize::new(0)));
    let refuse = move |request| match calls.fetch_add(1, Ordering::SeqCst) < refusals {
        true => Err(Refusal::new(code, "no").into()),
        false => Ok(request),
    };
    let ledger = LedgerServer::with_interceptor(Ledger::new(&fixture), refuse);
    let options =
        Options { ledger_url: Some(serve(Routes::new(ledger)).await), ..Options::default() };
    let client = Client::new(fixture.committee.clone(), options).unwrap();
    let transaction = fixture.transaction(0, Chain::START_MS + 1_000);
    let mut held = Chain::new(&fixture).certify(std::slice::from_ref(&transaction));
    held[0].transaction = Some(transaction);
    eventually(client.present(&held)).await
}

#[tokio::test]
async fn a_presentation_is_signed_again_if_the_ledger_refuses_its_expiry() {
    for code in [Code::Expired, Code::ClockAhead, Code::LifetimeTooLong] {
        assert_eq!(present_after(5, code).await, Ok(Round(2)), "{code:?}");
        assert_eq!(present_after(usize::MAX, code).await.unwrap_err().code(), Some(code));
    }
}
