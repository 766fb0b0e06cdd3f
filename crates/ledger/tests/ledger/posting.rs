//! Invalid posts: from a Byzantine poster, and from a committee with more than f faulty members.

use std::sync::Arc;

use bytes::Bytes;
use larkspur_api::{Code, v1};
use larkspur_proof::{codec::Codec, fixtures::Fixture, *};

use crate::support::{Proven::*, *};

#[tokio::test]
async fn a_round_settles_the_whole_run_and_repeats_are_harmless() {
    let ledger = TestLedger::new();
    let ([a, b, c], mut log) = (ledger.transactions(), ledger.fixture.log());
    let time_ms = now_ms();
    let first = log.append(time_ms, vec![a.clone(), b.clone()]);
    let (idle, third) = (log.append(time_ms + 1, vec![]), log.append(time_ms + 2, vec![c.clone()]));

    assert_eq!(ledger.post(&[&first, &idle]).await, Ok(0));
    assert_eq!(ledger.inclusion(&c).await, Err(Code::NotFound));
    assert_eq!(ledger.post(&[&first, &idle, &third]).await, Ok(2));
    assert_eq!(ledger.inclusion(&b).await, Ok(Posted(at(0, 1))));

    let round = ledger.close().await.round.header;
    assert_eq!((round.settled_height, round.settled_head), (Height(3), at(0, 3)));
    assert_eq!(ledger.post(&[&third]).await, Ok(1));
    for (offset, transaction) in (0..).zip([a, b, c]) {
        let settled = Settled(at(0, offset));
        assert_eq!(ledger.inclusion(&transaction).await, Ok(settled));
        assert_eq!(ledger.inclusion_at(at(0, offset)).await, Ok((*transaction.id(), settled)));
    }
    assert_eq!(ledger.inclusion_at(at(0, 3)).await, Err(Code::NotFound));
}

#[tokio::test]
async fn a_byzantine_poster_gets_a_clear_error_and_changes_nothing() {
    let ledger = TestLedger::new();
    let ([a, b], fixture) = (ledger.transactions(), &ledger.fixture);
    let good = fixture.log().append(1, vec![a.clone()]);
    let certified_by = |certificate| Batch {
        certified: Arc::new(CertifiedHeader { certificate, ..(*good.certified).clone() }),
        ..good.clone()
    };
    let other = fixture.log().append(1, vec![b]);
    let foreign = Fixture::with(4, NetworkId(*b"another1"), Parameters::default());
    let invalid_batches = [
        (certified_by(fixture.certificate(good.header(), 0..2)), Code::BadCertificate),
        (certified_by(other.certified.certificate.clone()), Code::BadCertificate),
        (Batch { entries: other.entries.clone(), ..good.clone() }, Code::BadData),
        (Batch { checkpoint: Bytes::from_static(b"other"), ..good.clone() }, Code::BadData),
        (foreign.log().append(1, vec![]), Code::WrongNetwork),
    ];
    for (invalid, code) in invalid_batches {
        assert_eq!(ledger.post(&[&invalid]).await, Err(code));
    }
    let whole = Bytes::from(good.to_bytes());
    assert_eq!(ledger.post_bytes(vec![whole.slice(..whole.len() - 1)]).await, Err(Code::Malformed));
    assert_eq!(ledger.post_bytes(vec![vec![7; 1 << 20].into()]).await, Err(Code::Malformed));
    assert_eq!(ledger.post_bytes(vec![whole; 257]).await, Err(Code::Oversized));
    assert_eq!(ledger.status().await.posted_height, 0);
    assert_eq!(ledger.post(&[&good]).await, Ok(0));
}

#[tokio::test]
async fn a_gap_is_refused_but_a_post_may_overtake_the_one_before() {
    let ledger = TestLedger::new();
    let mut log = ledger.fixture.log();
    let [first, second, third] = [1, 2, 3].map(|time_ms| log.append(time_ms, vec![]));
    assert_eq!(ledger.post(&[&first, &third]).await, Err(Code::Gap));
    assert_eq!(ledger.post(&[&second]).await, Err(Code::Gap));

    let received = ledger.metric("post_bytes_total").await;
    let (early, late) = ([&second, &third], async {
        let arrived = async || ledger.metric("post_bytes_total").await > received;
        eventually("the early post arrives", arrived).await;
        ledger.post(&[&first]).await
    });
    assert_eq!(tokio::join!(ledger.post(&early), late), (Ok(0), Ok(0)));
    assert_eq!(ledger.status().await.posted_height, 3);
}

#[tokio::test]
async fn a_certified_fork_is_refused_at_any_height() {
    let ledger = TestLedger::new();
    let ([a, b], mut log, mut rival) =
        (ledger.transactions(), ledger.fixture.log(), ledger.fixture.log());
    ledger.post(&[&log.append(10, vec![a])]).await.unwrap();
    assert_eq!(ledger.post(&[&rival.append(10, vec![b])]).await, Err(Code::Fork));
    assert_eq!(ledger.post(&[&rival.append(20, vec![])]).await, Err(Code::Fork));

    // A header that no log could hold is malformed. The others belong to another log.
    type Edit = fn(&mut Header);
    let edits: [(Edit, _); 9] = [
        (|header| header.first.offset += 1, Code::Malformed),
        (|header| header.first.offset -= 1, Code::Malformed),
        (|header| header.first_index += 1, Code::Malformed),
        (|header| header.inbox = Digest([1; 32]), Code::Malformed),
        (|header| (header.first.offset, header.first_index) = (2, 2), Code::Fork),
        (|header| (header.first.offset, header.first_index) = (0, 0), Code::Fork),
        (|header| (header.first, header.first_index) = (at(1, 0), 2), Code::Fork),
        (|header| header.log_time_ms = 10, Code::Fork),
        (|header| header.history_root = Digest::ZERO, Code::Fork),
    ];
    for (edit, code) in edits {
        let bent = log.clone().append_with(20, Entries::new(vec![], vec![]), edit);
        assert_eq!(ledger.post(&[&bent]).await, Err(code));
    }
    assert_eq!(ledger.post(&[&log.append(20, vec![])]).await, Ok(0));
}

#[tokio::test]
async fn a_batch_that_names_another_inbox_within_a_segment_is_a_fork() {
    let ledger = TestLedger::new();
    let (inbox, mut log) = (ledger.close().await, ledger.fixture.log());
    ledger.post(&[&log.absorb(10, &inbox, vec![])]).await.unwrap();
    let edit = |header: &mut Header| header.inbox = Digest([1; 32]);
    let bent = log.clone().append_with(20, Entries::new(vec![], vec![]), edit);
    assert_eq!(ledger.post(&[&bent]).await, Err(Code::Fork));
    assert_eq!(ledger.post(&[&log.append(20, vec![])]).await, Ok(0));
}

#[tokio::test]
async fn a_segment_opens_with_exactly_what_its_round_forced() {
    let ledger = TestLedger::new();
    let ([a, b, c], mut log) = (ledger.transactions(), ledger.fixture.log());
    ledger.force(&a).await.unwrap();
    ledger.force(&b).await.unwrap();
    let inbox = ledger.close().await;
    let opening = |transactions: &[&Transaction], forced, inbox| {
        let entries = Entries::new(transactions.iter().copied().cloned().collect(), vec![]);
        log.clone().append_with(1, entries, |header| {
            (header.first, header.forced, header.inbox) = (at(1, 0), forced, inbox);
        })
    };
    let mut forged = b.to_bytes();
    *forged.last_mut().unwrap() ^= 1;
    let (forged, digest) = (Transaction::from_bytes(forged).unwrap(), inbox.round.header.digest());
    for wrong in [
        opening(&[&a], 1, digest),
        opening(&[&b, &a], 2, digest),
        opening(&[&a, &c], 2, digest),
        opening(&[&a, &forged], 2, digest),
        opening(&[&a, &b, &c], 3, digest),
        opening(&[&a, &b], 2, Digest::ZERO),
    ] {
        assert_eq!(ledger.post(&[&wrong]).await, Err(Code::WrongInbox));
    }
    let right = opening(&[&a, &b, &c], 2, digest);
    assert_eq!(ledger.post(&[&log.absorb(1, &inbox, vec![1])]).await, Err(Code::BadVoid));
    assert_eq!(ledger.post(&[&right]).await, Ok(0));
}

#[tokio::test]
async fn a_round_cannot_be_absorbed_before_it_is_final() {
    let (ledger, twin) = (TestLedger::new(), TestLedger::new());
    let early = ledger.fixture.log().absorb(1, &twin.close().await, vec![]);
    assert_eq!(ledger.post(&[&early]).await, Err(Code::WrongInbox));
}

#[tokio::test]
async fn no_committee_gives_two_positions_or_takes_what_is_not_its_own() {
    let ledger = TestLedger::new();
    let ([old, new], fixture) = (ledger.transactions(), &ledger.fixture);
    let (mut log, time_ms) = (fixture.log(), now_ms());
    ledger.post(&[&log.append(time_ms - 10, vec![old.clone()])]).await.unwrap();
    let ledger_only = TransactionDraft { via: Via::Ledger, ..ledger.draft(b"") };
    let expired = fixture.transaction(0, time_ms - 1);
    for bad in [old, new.clone(), ledger_only.sign(&fixture.sender), expired] {
        let batch = log.clone().append(time_ms, vec![new.clone(), bad]);
        assert_eq!(ledger.post(&[&batch]).await, Err(Code::BadData));
    }
    // Had a rejected batch left a trace, `new` would count as a duplicate now.
    let last_moment = fixture.transaction(0, time_ms);
    assert_eq!(ledger.post(&[&log.append(time_ms, vec![last_moment, new.clone()])]).await, Ok(0));
    assert_eq!(ledger.inclusion(&new).await, Ok(Posted(at(0, 2))));
}

#[tokio::test]
async fn a_full_disk_refuses_posts_but_goes_on_forcing() {
    let mut ledger = TestLedger::new();
    ledger.min_free_disk_bytes = u64::MAX;
    ledger.restart();
    let [forced] = ledger.transactions();
    assert_eq!(ledger.post(&[&ledger.fixture.log().append(1, vec![])]).await, Err(Code::DiskFull));
    assert_eq!(ledger.force(&forced).await, Ok(Receipt(at(1, 0))));
    assert_eq!(ledger.close().await.round.header.forced, 1);
}

#[tokio::test]
async fn the_largest_batch_is_taken_and_served_but_a_larger_post_is_not() {
    let ledger = TestLedger::new();
    let payload = vec![1; 64 << 10];
    let large = (0..255).map(|_| ledger.draft(&payload).sign(&ledger.fixture.sender)).collect();
    let batch = ledger.fixture.log().append(1, large);
    assert_eq!(ledger.post(&[&batch]).await, Ok(0));
    ledger.close().await;
    let served =
        futures::StreamExt::next(&mut ledger.base().unverified_batches(Height(1), 1)).await;
    assert!(served == Some(Ok(batch.clone())));
    assert!(ledger.post(&[&batch, &batch]).await.is_err());
}

/// A user saves this answer, and needs the transaction to send it again or to show what was paid.
#[tokio::test]
async fn a_posted_preconfirmation_comes_with_its_transaction() {
    let ledger = TestLedger::new();
    let [first, second] = ledger.transactions();
    ledger
        .post(&[&ledger.fixture.log().append(now_ms(), vec![first, second.clone()])])
        .await
        .unwrap();
    let by = Some(v1::lookup_request::By::Position(at(0, 1).into()));
    let answer = ledger.client().lookup(v1::LookupRequest { by }).await.unwrap().into_inner();
    let Some(v1::standing::Proof::Preconfirmation(bytes)) = answer.proof else {
        panic!("{answer:?}")
    };
    assert_eq!(Preconfirmation::from_bytes(bytes).unwrap().transaction, Some(second));
}

#[tokio::test]
async fn a_post_waits_for_the_one_before_though_a_rival_of_that_was_rejected() {
    let ledger = TestLedger::new();
    let (mut log, mut rival) = (ledger.fixture.log(), ledger.fixture.log());
    let [first, second, third] = [1, 2, 3].map(|time_ms| log.append(time_ms, Vec::new()));
    let [_, forked] = [2, 3].map(|time_ms| rival.append(time_ms, Vec::new()));
    ledger.post(&[&first]).await.unwrap();
    assert_eq!(ledger.post(&[&forked]).await, Err(Code::Fork));
    let (began, answer) = (tokio::time::Instant::now(), ledger.post(&[&third]).await);
    assert!(answer == Err(Code::Gap) && began.elapsed().as_secs() >= 5, "it has not waited");
    assert_eq!(ledger.post(&[&second, &third]).await, Ok(0));
}
