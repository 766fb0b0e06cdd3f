//! A log of several epochs (G26).

use std::{fs, time::Duration};

use base64::{Engine, prelude::BASE64_STANDARD};
use larkspur_api::{Code, v1};
use larkspur_ledger::{DiskError, ServiceError};
use larkspur_proof::{codec::Codec, fixtures::Fixture, *};
use serde_json::Value;
use tokio::time::timeout;

use crate::{
    repair::{flip_in, run_poster_until_repaired},
    snapshot::Snapshot,
    support::{Proven::*, *},
    witnesses::{call, seen},
};

const FILE: &str = "closing-proofs";

/// Members 0 to 3 hand over to 0 to 6, who allow longer lifetimes, and they to 10 to 13. Heights 2
/// and 4 close, and the others have a transaction each.
fn three_epochs(ledger: &TestLedger) -> (Vec<Batch>, Committees) {
    let second = ledger.fixture.successor(0..7, |file| file.parameters.max_lifetime_ms *= 2);
    let (third, mut log) = (second.successor(10..14, |_| ()), ledger.fixture.log());
    let [a, b, c] = ledger.transactions();
    let batches = vec![
        log.append(1, vec![a]),
        log.close(2, &second),
        log.append(3, vec![b]),
        log.close(4, &third),
        log.append(5, vec![c]),
    ];
    let mut known = Committees::from(ledger.fixture.committee.clone());
    batches.iter().filter_map(ClosingProof::of).for_each(|it| _ = known.learn(&it).unwrap());
    (batches, known)
}

async fn served_proofs(ledger: &TestLedger) -> Vec<u8> {
    let answer = http(ledger.address(), "GET /v1/epochs?after=1", "").await;
    let body: Value = serde_json::from_str(answer.split_once("\r\n\r\n").unwrap().1).unwrap();
    BASE64_STANDARD.decode(body["closing_proofs"].as_str().unwrap()).unwrap()
}

async fn assert_settles(ledger: &TestLedger, batches: &[Batch], known: &Committees) {
    assert_eq!(ledger.close().await.round.header.settled_height, Height(5));
    for (position, transaction) in batches.iter().flat_map(Batch::positions) {
        let by = Some(v1::lookup_request::By::Id(transaction.id().to_bytes().into()));
        let answer = ledger.client().lookup(v1::LookupRequest { by }).await.unwrap().into_inner();
        let Some(v1::standing::Proof::SettlementProof(bytes)) = answer.proof else { panic!() };
        let proof = SettlementProof::from_bytes(bytes).unwrap();
        assert_eq!(proof.verify(known.nearest(proof.header.epoch)), Ok(position));
    }
    assert_eq!(served_proofs(ledger).await, known.closing_proofs());
}

#[tokio::test]
async fn one_post_may_span_closing_batches() {
    let ledger = TestLedger::new();
    let (batches, known) = three_epochs(&ledger);
    assert_eq!(ledger.post(&[&batches[2]]).await, Err(Code::Gap));
    assert_eq!(ledger.post(&Vec::from_iter(&batches)).await, Ok(0));
    assert_eq!(ledger.post(&Vec::from_iter(&batches)).await, Ok(5));
    assert_settles(&ledger, &batches, &known).await;
}

#[tokio::test]
async fn the_ledger_restarts_on_each_side_of_a_closing_batch() {
    let mut ledger = TestLedger::new();
    let (batches, known) = three_epochs(&ledger);
    for batch in &batches {
        assert_eq!(ledger.post(&[batch]).await, Ok(0));
        ledger.restart();
    }
    assert_settles(&ledger, &batches, &known).await;
}

#[tokio::test]
async fn retired_members_add_nothing_and_an_invalid_successor_changes_nothing() {
    let ledger = TestLedger::new();
    let (first, mut log) = (&ledger.fixture, ledger.fixture.log());
    let lower = first.successor(4..8, |file| file.parameters.max_lifetime_ms -= 1);
    assert_eq!(ledger.post(&[&log.clone().close(1, &lower)]).await, Err(Code::Malformed));
    assert_eq!(served_proofs(&ledger).await, b"");

    let rival = log.clone().close(1, &first.successor(20..24, |_| ()));
    let closing = log.close(1, &first.successor(4..8, |_| ()));
    assert_eq!(ledger.post(&[&closing]).await, Ok(0));
    let by_the_retired = |edit: fn(&mut Header)| {
        let mut batch = log.clone().append_with(2, Entries::new(vec![], vec![]), edit);
        let certificate = first.certificate(batch.header(), 0..3);
        std::sync::Arc::make_mut(&mut batch.certified).certificate = certificate;
        batch
    };
    let in_their_epoch = by_the_retired(|it| (it.epoch, it.opened_by) = (1, Digest::ZERO));
    assert_eq!(ledger.post(&[&in_their_epoch]).await, Err(Code::Fork));
    assert_eq!(ledger.post(&[&by_the_retired(|_| ())]).await, Err(Code::BadCertificate));
    assert_eq!(ledger.post(&[&rival]).await, Err(Code::Fork));
    assert_eq!(ledger.post(&[&log.append(2, Vec::new())]).await, Ok(0));
    assert_eq!(served_proofs(&ledger).await, ClosingProof::of(&closing).unwrap().to_bytes());
}

#[tokio::test]
async fn a_raised_limit_on_forcing_applies_once_the_closing_batch_is_posted() {
    let mut ledger = TestLedger::new();
    let (batches, _) = three_epochs(&ledger);
    let lasting = ledger.fixture.transaction(0, now_ms() + 590_000);
    assert_eq!(ledger.force(&lasting).await, Err(Code::LifetimeTooLong));
    ledger.post(&[&batches[0], &batches[1]]).await.unwrap();
    assert_eq!(ledger.force(&lasting).await, Ok(Receipt(at(1, 0))));
    ledger.close().await;
    ledger.restart();
    assert_eq!(ledger.inclusion(&lasting).await, Ok(SettledAhead(at(1, 0))));
}

#[tokio::test]
async fn closing_proofs_come_from_either_directory_and_only_posted_ones_count() {
    let mut ledger = TestLedger::new();
    let (batches, known) = three_epochs(&ledger);
    ledger.post(&[&batches[0], &batches[1]]).await.unwrap();
    let (posted, copies) = (served_proofs(&ledger).await, ledger.copies(FILE));
    for copy in &copies {
        ledger.stop();
        fs::write(copy, &posted[..posted.len() - 1]).unwrap();
        ledger.start().unwrap();
        assert_eq!(fs::read(copy).unwrap(), posted);
    }

    ledger.stop();
    copies.iter().for_each(|copy| fs::remove_file(copy).unwrap());
    ledger.start().unwrap();
    assert_eq!(served_proofs(&ledger).await, posted, "the closing batch has it");
    ledger.stop();
    copies.iter().for_each(|copy| fs::remove_file(copy).unwrap());
    flip_in(&ledger, &batches[1].certified.to_bytes());
    let error = ledger.start().unwrap_err();
    assert!(matches!(&error, ServiceError::Disk(DiskError::Damaged(it)) if it.contains("fetch")));
    // As after a crash between the write of the second proof and that of its batch.
    fs::write(&copies[0], known.closing_proofs()).unwrap();
    ledger.start().unwrap();
    assert_eq!(served_proofs(&ledger).await, posted);
    ledger.post(&[&batches[1]]).await.expect("it repairs the batch");
    assert_eq!(ledger.post(&Vec::from_iter(&batches[2..])).await, Ok(0));
    assert_settles(&ledger, &batches, &known).await;
}

#[tokio::test]
async fn a_batch_of_a_closed_epoch_is_repaired() {
    let mut ledger = TestLedger::new();
    let (batches, known) = three_epochs(&ledger);
    ledger.post(&Vec::from_iter(&batches)).await.unwrap();
    ledger.stop();
    flip_in(&ledger, batches[0].entries.transactions()[0].bytes());
    ledger.start().unwrap();
    eventually("the damage is found", async || ledger.metric("damaged_batches").await > 0).await;
    run_poster_until_repaired(&ledger, &batches).await;
    assert_settles(&ledger, &batches, &known).await;
}

#[tokio::test]
async fn an_old_copy_from_before_a_change_catches_up_only_with_a_quorum_of_the_successors() {
    let mut ledger = TestLedger::new();
    let (batches, _) = three_epochs(&ledger);
    ledger.post(&[&batches[0]]).await.unwrap();
    ledger.stop();
    let old = Snapshot::of(&ledger);
    ledger.start().unwrap();
    ledger.post(&[&batches[1], &batches[2]]).await.unwrap();
    let round = ledger.close().await.round;
    old.put_back(&mut ledger);
    ledger.start().unwrap();

    // The first three are a quorum of the first committee, which is all that the old copy knows.
    ledger.client().witness(seen(&round)).await.unwrap();
    let certified_header = bytes::Bytes::from(batches[1].certified.to_bytes());
    let showing = v1::WitnessRequest { certified_header, ..seen(&round) };
    for member in 0..3 {
        call(&ledger, member, showing.clone()).await.unwrap();
    }
    ledger.post(&[&batches[1], &batches[2]]).await.unwrap();
    for member in 0..4 {
        assert!(call(&ledger, member, showing.clone()).await.unwrap().wanted.is_some());
    }
    let [forced] = ledger.transactions();
    let early = timeout(Duration::from_millis(500), ledger.force(&forced)).await;
    assert!(early.is_err(), "{early:?}");
    call(&ledger, 6, showing).await.unwrap();
    assert_eq!(ledger.force(&forced).await, Ok(Receipt(at(2, 0))));
}

#[tokio::test]
async fn an_old_copy_waits_for_the_batches_of_members_whose_logs_are_in_a_later_epoch() {
    let mut ledger = TestLedger::new();
    let (batches, _) = three_epochs(&ledger);
    let (old, round) = (Snapshot::of(&ledger), ledger.close().await.round);
    old.put_back(&mut ledger);
    ledger.start().unwrap();
    let certified_header = bytes::Bytes::from(batches[2].certified.to_bytes());
    let showing = v1::WitnessRequest { certified_header, ..seen(&round) };
    for member in 0..3 {
        call(&ledger, member, showing.clone()).await.unwrap();
    }
    let [forced] = ledger.transactions();
    let early = timeout(Duration::from_secs(1), ledger.force(&forced)).await;
    assert!(early.is_err(), "it has gone on without the successors: {early:?}");
}

/// The epoch was closed while the ledger was down, so its successors have synced nothing.
#[tokio::test]
async fn an_old_copy_hears_the_leavers_before_it_takes_a_change_that_never_settled() {
    let mut ledger = TestLedger::new();
    let (batches, _) = three_epochs(&ledger);
    let (old, round) = (Snapshot::of(&ledger), ledger.close().await.round);
    old.put_back(&mut ledger);
    ledger.start().unwrap();
    for member in 0..2 {
        call(&ledger, member, seen(&round)).await.unwrap();
    }
    assert_eq!(ledger.post(&[&batches[0], &batches[1]]).await, Err(Code::CatchingUp));
    call(&ledger, 2, seen(&round)).await.unwrap();
    assert_eq!(ledger.post(&[&batches[1]]).await, Ok(0));
}

#[tokio::test]
async fn a_retired_members_token_is_a_strangers() {
    let ledger = TestLedger::new();
    let (batches, _) = three_epochs(&ledger);
    // Only a member is challenged to sign its call.
    let is_member = async |seed| {
        let key = SecretKey::from_seed(&Fixture::seed(seed));
        let token = larkspur_api::member_token::sign(&ledger.fixture.committee, MemberId(0), &key);
        let mut request = tonic::Request::new(v1::WitnessRequest::default());
        request.metadata_mut().insert("authorization", token.parse().unwrap());
        ledger.client().witness(request).await.is_err()
    };
    assert!(is_member(0).await && !is_member(10).await);
    ledger.post(&Vec::from_iter(&batches)).await.unwrap();
    assert!(!is_member(0).await && is_member(10).await);
}
