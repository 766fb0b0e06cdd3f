//! A client that holds a false proof among true ones.

use larkspur_api::v1::ledger_server::LedgerServer;
use larkspur_client::{Client, Error, Options};
use larkspur_proof::fixtures::Fixture;
use tonic::service::Routes;

use crate::{
    ledger::Ledger,
    stage::{Chain, eventually, serve},
};

#[tokio::test]
async fn settle_proves_the_kept_confirmations_after_a_dropped_one() {
    let fixture = Fixture::new(4);
    let (ledger, paid) =
        (Ledger::new(&fixture), |salt| [fixture.transaction(salt, Chain::START_MS + 1_000)]);
    let dropped = Chain::new(&fixture).certify(&paid(0)).remove(0);
    // Both have one height, as this ledger gives every height the path of the first.
    let kept = ledger.chain.certify(&paid(1)).remove(0);
    let ledger_url = Some(serve(Routes::new(LedgerServer::new(ledger))).await);
    let options = Options { ledger_url, ..Options::default() };
    let client = Client::new(fixture.committee.clone(), options).unwrap();
    assert!(eventually(client.settle(std::slice::from_ref(&kept))).await.unwrap()[0].is_some());

    let mut proofs = Vec::new();
    let outcome = eventually(client.settle_into(&[dropped, kept], &mut proofs)).await;
    assert!(matches!(outcome, Err(Error::Contradiction(_))), "{outcome:?}");
    assert!(proofs[1].is_some(), "the kept confirmation has no proof");
}
