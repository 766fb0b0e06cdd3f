//! Open bugs of serving parts. `docs/known-issues.md` describes each.

use futures::{FutureExt, StreamExt};
use larkspur_api::{budget::Budget, server};
use larkspur_chain::{PartialBatch, Record, Write};
use larkspur_proof::{
    Entries, Height, TransactionDraft, Via,
    fixtures::{Fixture, in_bundles},
};
use larkspur_store::Store;
use tokio::net::TcpListener;

use super::{gather::Holder, public::AtUrl};

/// Reading this batch's 4 MiB should use up the budget for a second.
#[tokio::test]
#[should_panic(expected = "the read was not charged")]
async fn known_issue_asking_for_a_part_that_does_not_exist_reads_a_batch_for_free() {
    let (fixture, dir) = (Fixture::new(4), tempfile::tempdir().unwrap());
    let (network, payload) = (fixture.committee.network(), &[7; 64 << 10]);
    let draft =
        |salt| TransactionDraft { network, via: Via::Either, expiry_ms: 9_000, salt, payload };
    let signed = (0..64).map(|salt| draft(salt).sign(&fixture.sender)).collect();
    let entries = in_bundles(Entries::new(signed, Vec::new()), &["1"; 64]);
    let batch = fixture.log().append_with(1_000, entries, |_| ());
    let mut store = Store::open(dir.path(), fixture.committee.clone(), Default::default()).unwrap();
    let records =
        vec![Record::partial(&PartialBatch::whole(&batch)), Record::Certificate(batch.certified)];
    store.writer.commit(&Write { records, safety_state: Default::default() }).unwrap();

    let (listener, budget) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Budget::adaptive());
    let member = AtUrl::new(format!("http://{}", listener.local_addr().unwrap()));
    let router = super::router(store.reader.clone(), budget.clone());
    tokio::spawn(server::serve(listener, router, Default::default(), std::future::pending()));
    assert_eq!(member.held(Height(1)).await.len(), 64);
    assert_eq!(member.parts(Height(1), vec![u32::MAX]).count().await, 0);
    assert!(budget.spend(1).now_or_never().is_none(), "the read was not charged");
}
