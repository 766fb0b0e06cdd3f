//! The ledger starts with its present key on a copy of any age, and stops with any other (H7).

use larkspur_api::v1;
use larkspur_ledger::{Service, ServiceError};
use larkspur_proof::{codec::Codec, *};

use crate::{
    snapshot::Snapshot,
    support::*,
    witnesses::{call, seen},
};

#[tokio::test]
async fn it_stops_once_it_has_the_batch_that_retires_its_key_and_does_not_start_again() {
    let mut ledger = TestLedger::new();
    let next = ledger.fixture.successor(0..4, |file| ledger.fixture.name_ledger_key(file, 1));
    let closing = ledger.fixture.log().close(1, &next);
    _ = ledger.post(&[&closing]).await;
    let is_retired = |it| matches!(it, ServiceError::KeyNotAccepted(2, Error::RetiredKey));
    assert!(is_retired(ledger.failure().await));
    assert!(is_retired(ledger.start().unwrap_err()));
    assert!(is_retired(Service::restore(ledger.config(), &[], None, 1).await.unwrap_err()));
    ledger.key = ledger.fixture.ledger_key(1);
    ledger.start().unwrap();
    assert_eq!(ledger.status().await.posted_height, 1);
}

#[tokio::test]
async fn a_copy_from_before_more_keys_than_a_signature_carries_catches_up_with_the_present_key() {
    let mut ledger = TestLedger::new();
    let (old, first) = (Snapshot::of(&ledger), ledger.fixture.clone());
    let (mut log, mut last, mut closings) = (first.log(), first.clone(), Vec::new());
    for number in 1..=3 {
        ledger.key = first.ledger_key(number);
        ledger.restart();
        last = last.successor(0..4, |file| first.name_ledger_key(file, number));
        closings.push(log.close(number.into(), &last));
        let batches = vec![closings.last().unwrap().to_bytes().into()];
        ledger.client().post(v1::PostRequest { batches, ..Default::default() }).await.unwrap();
    }
    ledger.admin("POST /stall").await;
    ledger.admin("POST /resume").await;
    let round = FinalRound::from_bytes(ledger.status().await.final_round).unwrap();
    assert_eq!(round.verify(&first.committee), Err(Error::UnknownLedgerKey));

    old.put_back(&mut ledger);
    ledger.start().unwrap();
    ledger.client().witness(seen(&round)).await.unwrap();
    assert_eq!(ledger.metric("catching_up").await, 1);
    let batches = closings.iter().map(|it| it.to_bytes().into()).collect();
    ledger.client().post(v1::PostRequest { batches, ..Default::default() }).await.unwrap();
    ledger.fixture = last;
    for member in 0..3 {
        call(&ledger, member, seen(&round)).await.unwrap();
    }
    eventually("it catches up", async || ledger.metric("catching_up").await == 0).await;
    let again = FinalRound::from_bytes(ledger.status().await.final_round).unwrap();
    assert_eq!((again.verify(&ledger.fixture.committee), again.header), (Ok(()), round.header));
}

#[tokio::test]
async fn it_stops_once_a_quorum_has_shown_that_nobody_can_follow_its_key() {
    let mut ledger = TestLedger::new();
    ledger.key = ledger.fixture.ledger_key(3);
    ledger.restart();
    for member in 0..3 {
        _ = call(&ledger, member, v1::WitnessRequest::default()).await;
    }
    let failure = ledger.failure().await;
    assert!(matches!(failure, ServiceError::KeyNotAccepted(1, Error::UnknownLedgerKey)));
}
