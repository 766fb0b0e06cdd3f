//! The ledger signs only from the directory that set-up made (G21), and stops once it is shown that
//! this is an old copy (G22).

use std::{fs, time::Duration};

use base64::{Engine, prelude::BASE64_STANDARD};
use futures::StreamExt;
use larkspur_api::{Code, v1};
use larkspur_ledger::{
    DiskError, SEEN_RECEIPT_HEADER, SEEN_ROUND_HEADER, ServiceError, create_directories,
};
use larkspur_proof::{codec::Codec, *};

use crate::{
    catch_up::assert_stays_catching_up,
    snapshot::Snapshot,
    support::{Proven::*, *},
};

pub async fn show(
    ledger: &TestLedger,
    header: &'static str,
    signed: &impl Codec,
) -> Result<(), Code> {
    let mut request = tonic::Request::new(v1::LedgerStatusRequest {});
    let shown = BASE64_STANDARD.encode(signed.to_bytes());
    request.metadata_mut().insert(header, shown.parse().unwrap());
    ledger.client().status(request).await.map(drop).map_err(code)
}

async fn receipt_for(ledger: &TestLedger, transaction: &Transaction) -> ForcedReceipt {
    let request = v1::ForceRequest { transaction: transaction.bytes().clone() };
    match ledger.client().force(request).await.unwrap().into_inner().outcome {
        Some(v1::force_response::Outcome::Receipt(it)) => ForcedReceipt::from_bytes(it).unwrap(),
        other => panic!("{other:?}"),
    }
}

async fn assert_stops_for_good(ledger: &mut TestLedger) {
    for error in [ledger.failure().await, ledger.start().unwrap_err()] {
        assert!(matches!(error, ServiceError::Disk(DiskError::OutOfDate(..))), "{error}");
    }
}

#[test]
fn it_starts_on_no_directory_but_one_that_set_up_made_for_its_key() {
    let mut ledger = TestLedger::new();
    let (dirs, other_key) = (ledger.dirs.clone(), ledger.fixture.sender.public());
    ledger.stop();
    assert!(create_directories(&dirs, &other_key).is_err());
    let both = ledger.copies("");
    let changes: [&dyn Fn(); 3] = [
        &|| both.iter().for_each(|dir| fs::remove_dir_all(dir).unwrap()),
        &|| both.iter().for_each(|dir| fs::create_dir(dir).unwrap()),
        &|| create_directories(&dirs, &other_key).unwrap(),
    ];
    for change in changes {
        change();
        assert!(matches!(ledger.start(), Err(ServiceError::Disk(DiskError::NotSetUp(_)))));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_reader_of_rounds_stops_an_old_copy_before_it_signs_anything() {
    let mut ledger = TestLedger::new();
    let (old, [forced]) = (Snapshot::of(&ledger), ledger.transactions());
    let (base, first) = (ledger.base(), ledger.close().await);
    let signed = Snapshot::of(&ledger);
    let mut rounds = base.rounds(Round(1));
    assert_eq!(first, rounds.next().await.unwrap());
    base.memory().keep_round(first.round).unwrap();

    old.put_back(&mut ledger);
    (ledger.round_length, ledger.signing_delay) = (Duration::from_millis(1), BY_HAND);
    ledger.start().unwrap();
    // Without the delay, this would be time enough for a receipt and for many rounds.
    assert!(tokio::time::timeout(Duration::from_millis(500), ledger.force(&forced)).await.is_err());
    let member = tokio::spawn(async move { rounds.next().await });
    eventually("it notices", async || ledger.metric("catching_up").await == 1).await;
    member.abort();
    assert_stays_catching_up(&mut ledger).await;
    // It has taken back the round that it was shown, and has added nothing.
    let now = Snapshot::of(&ledger);
    assert!(["data/rounds", "data/forced"].iter().all(|&name| now.0[name] == signed.0[name]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn an_old_copy_stops_for_any_round_or_receipt_that_it_lacks_even_after_it_has_signed() {
    let cases = [SEEN_ROUND_HEADER, SEEN_RECEIPT_HEADER].map(|it| [0, 1, 2].map(|n| (it, n)));
    for (header, rounds_since) in cases.concat() {
        let mut ledger = TestLedger::new();
        let (old, [first, rival]) = (Snapshot::of(&ledger), ledger.transactions());
        let (receipt, round) = (receipt_for(&ledger, &first).await, ledger.close().await.round);
        old.put_back(&mut ledger);
        ledger.start().unwrap();
        ledger.force(&rival).await.unwrap();
        for _ in 0..rounds_since {
            ledger.close().await;
        }
        let answer = match header {
            SEEN_ROUND_HEADER => show(&ledger, header, &round).await,
            _ => show(&ledger, header, &receipt).await,
        };
        assert!(answer.is_err());
        assert_stops_for_good(&mut ledger).await;
    }
}

#[tokio::test]
async fn neither_what_it_has_signed_nor_a_forgery_stops_it() {
    let ledger = TestLedger::new();
    let (network, [last]) = (ledger.fixture.committee.network(), ledger.transactions());
    let brief = ledger.fixture.transaction(0, now_ms() + 2_000);
    let receipt = receipt_for(&ledger, &brief).await;
    assert_eq!(show(&ledger, SEEN_RECEIPT_HEADER, &receipt).await, Ok(()));
    let first = ledger.close().await.round;
    // The ledger state forgets a slot once a round has closed after its expiry.
    eventually("it expires", async || now_ms() > brief.id().expiry_ms()).await;
    for round in [ledger.close().await.round, first.clone()] {
        assert_eq!(show(&ledger, SEEN_ROUND_HEADER, &round).await, Ok(()));
    }
    assert_eq!(show(&ledger, SEEN_RECEIPT_HEADER, &receipt).await, Ok(()));

    let forger = &ledger.fixture.sender;
    let round = RoundHeader { round: Round(9), ..first.header }.sign(forger);
    let receipt = ForcedReceipt::sign(network, *last.id(), at(9, 0), forger);
    assert_eq!(show(&ledger, SEEN_ROUND_HEADER, &round).await, Err(Code::BadCertificate));
    assert_eq!(show(&ledger, SEEN_RECEIPT_HEADER, &receipt).await, Err(Code::BadCertificate));
    assert_eq!(show(&ledger, SEEN_ROUND_HEADER, &receipt).await, Err(Code::Malformed));
    assert_eq!(ledger.force(&last).await, Ok(Receipt(at(3, 0))));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn an_old_copy_does_not_deny_what_it_lacks_before_it_can_be_stopped() {
    let mut ledger = TestLedger::new();
    let (old, [forced]) = (Snapshot::of(&ledger), ledger.transactions());
    ledger.force(&forced).await.unwrap();
    ledger.close().await;
    old.put_back(&mut ledger);
    ledger.signing_delay = BY_HAND;
    ledger.start().unwrap();
    let wait = Duration::from_millis(500);
    let by_id = tokio::time::timeout(wait, ledger.inclusion(&forced));
    let by_position = tokio::time::timeout(wait, ledger.inclusion_at(at(1, 0)));
    let (by_id, by_position) = tokio::join!(by_id, by_position);
    assert_eq!((by_id.ok(), by_position.ok()), (None, None));
}
