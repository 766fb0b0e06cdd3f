//! A stranger offers a member a second closing proof of the first epoch.

use std::{convert::Infallible, future::pending};

use futures::{future::BoxFuture, stream::BoxStream};
use larkspur_api::Refusal;
use larkspur_base::{Monitor, Role, WholeBatches, handover::offer};
use larkspur_chain::{Record, Source, UncertifiedBatch, Write};
use larkspur_proof::{Batch, Digest, FinalRound, Inbox, Round, fixtures::Fixture};
use larkspur_store::Store;
use tokio::net::TcpListener;

use super::*;

/// A ledger that is never asked anything, and the round that the member has kept.
struct Kept(Option<FinalRound>);

impl BaseLedger for Kept {
    fn kept_round(&self) -> Option<FinalRound> {
        self.0.clone()
    }

    fn rounds(&self, _: Round) -> BoxStream<'static, Inbox> {
        unreachable!()
    }

    fn newest_round(&self) -> BoxFuture<'_, Result<Option<FinalRound>, Refusal>> {
        unreachable!()
    }

    fn keep(&self, _: FinalRound) -> Result<(), larkspur_store::Error> {
        unreachable!()
    }

    fn kept_round_other_than(&self, _: Option<FinalRound>) -> BoxFuture<'_, Option<FinalRound>> {
        unreachable!()
    }

    fn run_monitor(&self, _: Monitor) -> BoxFuture<'static, Infallible> {
        unreachable!()
    }

    fn run_poster(&self, _: WholeBatches, _: Role) -> BoxFuture<'static, Infallible> {
        unreachable!()
    }
}

/// A closing batch that retires the ledger's first key, and a round by that key which settles it.
fn closing(first: &Fixture, log_time_ms: u64) -> (Batch, FinalRound) {
    let (next, mut log) =
        (first.successor(4..8, |file| first.name_ledger_key(file, 1)), first.log());
    let opening = log.round(Round(1), 1, Digest::ZERO, Vec::new());
    log.absorb(2, &opening, Vec::new());
    let batch = log.close(log_time_ms, &next);
    (batch, log.round(Round(1), log_time_ms, Digest::ZERO, Vec::new()).round)
}

/// The offer's round is by the key `signer`.
async fn halts(signer: u8, has_seen_its_own_settle: bool) -> bool {
    let (first, dir) = (Fixture::new(4), tempfile::tempdir().unwrap());
    let (own, settling) = closing(&first, 1_000);
    let mut store = Store::open(dir.path(), first.committee.clone(), Default::default()).unwrap();
    let batch = Record::Batch(UncertifiedBatch::of(&own), Source::Inline);
    let records = vec![batch, Record::Certificate(own.certified.clone())];
    store.writer.commit(&Write { records, safety_state: Default::default() }).unwrap();
    let ledger = Arc::new(Kept(has_seen_its_own_settle.then_some(settling)));
    let epochs = Epochs::load(first.committee.clone(), store.reader.clone()).unwrap();
    let epochs = Arc::new(epochs.with_ledger(ledger.clone()));
    assert_eq!(epochs.known().newest().epoch(), 2);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let router = crate::handover::router(&epochs, ledger);
    tokio::spawn(larkspur_api::server::serve(listener, router, Default::default(), pending()));

    let ((rival, round), mut theirs) =
        (closing(&first, 999), Committees::from(first.committee.clone()));
    theirs.learn(&ClosingProof::of(&rival).unwrap()).unwrap();
    let round = round.header.sign(&first.ledger_key(signer));
    assert_eq!(round.verify(epochs.known().newest()), Ok(()));
    _ = offer(url, &theirs, &Settlement::of(&theirs, round, rival.header().clone()).unwrap()).await;
    let restarted = Epochs::load(first.committee.clone(), store.reader.clone()).unwrap();
    assert_eq!(restarted.require_no_rival().is_err(), epochs.require_no_rival().is_err());
    epochs.require_no_rival().is_err()
}

#[tokio::test]
async fn only_the_ledgers_present_key_can_show_a_member_that_its_closing_proof_is_false() {
    assert!(halts(1, false).await);
    assert!(!halts(0, false).await, "a retired key has halted it");
}

#[tokio::test]
async fn a_member_that_has_seen_its_closing_header_settle_takes_no_rival() {
    assert!(!halts(1, true).await);
}
