//! Every submission gets exactly one answer, and the right one.

use std::num::NonZero;

use bytes::Bytes;
use larkspur_api::{Code, MAX_SUBMIT_BYTES, Refusal};
use larkspur_proof::{NetworkId, TransactionDraft, Via};
use larkspur_protocol::admission::Credit;

use crate::rig::{Rig, Stream, at, forged, soon, until};

#[tokio::test]
async fn each_stream_keeps_its_order_among_several_checkers() {
    let mut rig = Rig::with(4, |config| {
        config.limits.checker_threads = NonZero::new(3);
        config.limits.io_threads = NonZero::new(2);
    });
    let mut streams = [rig.stream().await, rig.stream().await];
    let sent = [rig.transactions(1_500), rig.transactions(1_500)];
    for from in (0..1_500).step_by(100) {
        for (stream, sent) in streams.iter_mut().zip(&sent) {
            stream.send(&sent[from..from + 100]).await;
        }
    }
    let taken = rig.take(3_000).await;
    taken.chunks(700).for_each(|batch| _ = rig.certify(batch));
    for stream in &mut streams {
        let positions: Vec<_> = stream.outcomes().await.into_iter().map(Result::unwrap).collect();
        assert!(positions.is_sorted());
    }
    until(async || rig.in_flight().await == 0).await;
}

#[tokio::test]
async fn a_backlog_of_many_turns_reaches_the_lane_in_order_through_several_checkers() {
    let mut rig = Rig::with(4, |config| config.limits.checker_threads = NonZero::new(3));
    let (mut stream, sent) = (rig.stream().await, rig.transactions(8_000));
    rig.allow(0);
    stream.send(&sent).await;
    until(async || rig.in_flight().await == 8_000).await;
    rig.allow(Credit::ANY.transactions);
    assert_eq!(rig.take(8_000).await, sent);
}

#[tokio::test]
async fn a_bad_transaction_gets_its_own_code_and_disturbs_no_other() {
    let mut rig = Rig::new();
    rig.pass_ms(0).await;
    let network = rig.fixture.committee.network();
    let expiry_ms = rig.log_time_ms + 60_000;
    let draft = TransactionDraft { network, via: Via::Either, expiry_ms, salt: 0, payload: b"" };
    let sign = |draft: TransactionDraft<'_>| draft.sign(&rig.fixture.sender).bytes().clone();
    let bad = [
        (Bytes::from_static(b"not a transaction"), Code::Malformed),
        (sign(TransactionDraft { payload: &[0; 65_537], ..draft }), Code::Oversized),
        (sign(TransactionDraft { network: NetworkId([9; 8]), ..draft }), Code::WrongNetwork),
        (sign(TransactionDraft { via: Via::Ledger, ..draft }), Code::LedgerOnly),
        (sign(TransactionDraft { expiry_ms: rig.log_time_ms - 1, ..draft }), Code::Expired),
        (sign(TransactionDraft { expiry_ms: u64::MAX, ..draft }), Code::LifetimeTooLong),
        (forged(&draft.sign(&rig.fixture.sender)).bytes().clone(), Code::BadSignature),
    ];
    let good = rig.transactions(7);
    let mut stream = rig.stream().await;
    let mixed = bad.iter().zip(&good).flat_map(|((bad, _), good)| [bad, good.bytes()]);
    stream.send_bytes(mixed.cloned().collect()).await;
    assert_eq!(rig.take(7).await, good);
    rig.certify(&good);
    let expected = bad.iter().zip(1..).flat_map(|(&(_, code), n)| [Err(code), Ok(at(0, n))]);
    assert_eq!(stream.outcomes().await, Vec::from_iter(expected));
}

/// A connection that has sent garbage is closed within 3 s.
#[tokio::test]
async fn one_malformed_transaction_does_not_cost_the_stream_its_connection() {
    let mut rig = Rig::new();
    let (good, mut stream) = (rig.transactions(1), rig.stream().await);
    stream.send_bytes(vec![Bytes::from_static(b"cut short"), good[0].bytes().clone()]).await;
    rig.take(1).await;
    tokio::time::sleep(std::time::Duration::from_secs(4)).await;
    rig.certify(&good);
    assert_eq!(stream.outcomes().await, [Err(Code::Malformed), Ok(at(0, 0))]);
}

#[tokio::test]
async fn every_forgery_in_a_crowd_is_found_and_none_displaces_the_real_one() {
    let mut rig = Rig::new();
    let real = rig.transactions(600);
    let is_forged = |n: usize| n.is_multiple_of(97) || (300..320).contains(&n);
    let mut stream = rig.stream().await;
    let mut expected = Vec::new();
    let mut sent = Vec::new();
    for (n, transaction) in real.iter().enumerate() {
        if is_forged(n) {
            sent.push(forged(transaction));
            expected.push(Err(Code::BadSignature));
        }
        sent.push(transaction.clone());
        expected.push(Ok(at(0, n as u32)));
    }
    for (sent_before, request) in (0..).step_by(200).zip(sent.chunks(200)) {
        stream.send(request).await;
        let good = expected[sent_before..][..request.len()].iter().filter(|it| it.is_ok()).count();
        let taken = rig.take(good).await;
        rig.certify(&taken);
    }
    assert_eq!(stream.outcomes().await, expected);
}

#[tokio::test]
async fn a_resubmission_gets_its_first_position_whatever_has_happened_since() {
    let mut rig = Rig::new();
    let sent = rig.transactions(4);
    rig.certify(&sent[..2]);
    rig.certify(&sent[2..]);
    let resubmit = async |rig: &Rig| {
        let mut stream = rig.stream().await;
        stream.send(&[sent[3].clone(), sent[0].clone(), sent[3].clone()]).await;
        assert_eq!(stream.outcomes().await, [Ok(at(0, 3)), Ok(at(0, 0)), Ok(at(0, 3))]);
    };
    resubmit(&rig).await;
    // Old, and in memory only because the store does not have them.
    rig.pass_ms(10_000).await;
    resubmit(&rig).await;
    // On disk only, and expired.
    rig.sync();
    rig.pass_ms(100_000).await;
    resubmit(&rig).await;
    rig.refuse(Some(Code::Stalled));
    resubmit(&rig).await;
    assert!(rig.submissions.is_empty());
}

/// The rig verifies each proof.
#[tokio::test]
async fn a_batch_with_bare_parts_confirms_its_waiters_and_later_repeats() {
    let mut rig = Rig::new();
    let (mut stream, sent) = (rig.stream().await, rig.transactions(100));
    let own = [sent[99].clone(), sent[0].clone()];
    stream.send(&own).await;
    rig.take(2).await;
    rig.certify_bare(&sent);
    let positions = [Ok(at(0, 99)), Ok(at(0, 0))];
    assert_eq!(stream.outcomes().await, positions);
    let repeat = async |rig: &Rig| {
        let mut stream = rig.stream().await;
        stream.send(&own).await;
        assert_eq!(stream.outcomes().await, positions);
    };
    repeat(&rig).await;
    // From its stored tree, and then from its record.
    rig.sync();
    rig.pass_ms(100_000).await;
    let trees = larkspur_store::Trees::new(&rig.store.reader);
    until(async || trees.subtree(99).is_some()).await;
    rig.pass_ms(1).await;
    repeat(&rig).await;
    let files = std::fs::read_dir(rig.dir.path()).unwrap().map(|it| it.unwrap().path());
    let files = files.filter(|path| path.extension().is_some_and(|it| it == "trees"));
    assert_eq!(files.map(|path| std::fs::remove_file(path).unwrap()).count(), 1);
    repeat(&rig).await;
}

#[tokio::test]
async fn what_another_member_had_sequenced_waits_for_its_certificate() {
    let mut rig = Rig::new();
    let [theirs, dropped] = [rig.transactions(1), rig.transactions(1)];
    let (mut early, mut late) = (rig.stream().await, rig.stream().await);
    early.send(&[theirs.clone(), dropped.clone()].concat()).await;
    rig.take(2).await;
    let batch = rig.sequence(&theirs);
    late.send(&theirs).await;
    rig.gateway.dropped(vec![*theirs[0].id(), *dropped[0].id()], Code::SegmentFull);
    early.read(1).await;
    until(async || rig.in_flight().await == 2).await;
    rig.gateway.publish(batch);
    assert_eq!(early.outcomes().await, [Ok(at(0, 0)), Err(Code::SegmentFull)]);
    assert_eq!(late.outcomes().await, [Ok(at(0, 0))]);
}

#[tokio::test]
async fn a_copy_that_the_core_refuses_does_not_take_back_the_one_in_its_lane() {
    let mut rig = Rig::new();
    let (sent, mut stream) = (rig.transactions(1), rig.stream().await);
    for _ in ["in the lane", "refused"] {
        stream.send(&sent).await;
        rig.take(1).await;
    }
    rig.gateway.dropped(vec![*sent[0].id()], Code::Overloaded);
    stream.read(1).await;
    rig.certify(&sent);
    assert_eq!(stream.outcomes().await, [Ok(at(0, 0)), Err(Code::Overloaded)]);
}

#[tokio::test]
async fn submissions_that_race_with_their_own_batches_are_all_confirmed() {
    let mut rig = Rig::new();
    let sent = rig.transactions(2_000);
    let mut stream = rig.stream().await;
    for group in sent.chunks(10) {
        stream.send(group).await;
        tokio::task::yield_now().await;
        rig.certify(group);
    }
    assert_eq!(stream.outcomes().await, Vec::from_iter((0..2_000).map(|n| Ok(at(0, n)))));
}

/// One waits as log time jumps, one is dropped by the replica, and one comes later.
#[tokio::test]
async fn what_only_log_time_has_passed_is_not_called_expired() {
    let mut rig = Rig::new();
    let (live, old) = (rig.transactions(3), rig.fixture.transaction(0, rig.log_time_ms - 1));
    let mut stream = rig.stream().await;
    stream.send(&live[..2]).await;
    rig.take(2).await;
    rig.gateway.dropped(vec![*live[0].id()], Code::Expired);
    stream.read(1).await;
    rig.log_time_ms += 3_600_000;
    rig.certify(&[]);
    stream.read(2).await;
    stream.send(&[live[2].clone(), old]).await;
    let ahead = Err(Code::ClockAhead);
    assert_eq!(stream.outcomes().await, [ahead, ahead, ahead, Err(Code::Expired)]);
}

/// A leader may put log time 2 s ahead (V7). One waits, one is dropped by the replica, and one comes later.
#[tokio::test]
async fn log_time_that_leads_as_far_as_voters_allow_blames_no_clock() {
    let mut rig = Rig::new();
    let mut stream = rig.stream().await;
    let expiry_ms = now_ms() + 1_900;
    let sent = [0, 1, 2].map(|salt| rig.fixture.transaction(salt, expiry_ms));
    stream.send(&sent[..2]).await;
    rig.take(2).await;
    rig.gateway.dropped(vec![*sent[0].id()], Code::Expired);
    rig.log_time_ms = expiry_ms;
    rig.certify(&[]);
    stream.send(&sent[2..]).await;
    stream.read(1).await;
    let first_answered_ms = now_ms();
    assert_eq!(stream.outcomes().await, [Err(Code::Expired); 3]);
    assert!(first_answered_ms >= expiry_ms, "it says expired early");
}

fn now_ms() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

#[tokio::test]
async fn a_waiter_expires_only_once_certified_log_time_is_past_its_expiry() {
    let mut rig = Rig::new();
    // So that the clock agrees.
    rig.log_time_ms -= 60_000;
    let expiry_ms = rig.log_time_ms + 60_000;
    let sent = [expiry_ms - 1, expiry_ms].map(|expiry_ms| rig.fixture.transaction(99, expiry_ms));
    let mut stream = rig.stream().await;
    stream.send(&sent).await;
    rig.take(2).await;
    rig.log_time_ms = expiry_ms - 1;
    assert_eq!(rig.certify(&[]).header().log_time_ms, expiry_ms);
    stream.read(1).await;
    assert_eq!(Vec::from_iter(stream.answered.keys()), [&0]);
    rig.certify(&[]);
    assert_eq!(stream.outcomes().await, [Err(Code::Expired); 2]);
}

#[tokio::test]
async fn a_member_that_cannot_sequence_says_why() {
    let mut rig = Rig::new();
    let mut stream = rig.stream().await;
    for code in [Code::CatchingUp, Code::Stalled, Code::DiskFull, Code::SegmentFull] {
        rig.refuse(Some(code));
        stream.send(&rig.transactions(1)).await;
        assert_eq!(stream.outcomes().await.last(), Some(&Err(code)));
    }
    assert!(rig.submissions.is_empty());
}

#[tokio::test]
async fn what_was_waiting_for_its_check_when_a_stall_began_is_not_refused() {
    let mut rig = Rig::new();
    let (sent, mut stream) = (rig.transactions(20_000), rig.stream().await);
    stream.send(&sent).await;
    until(async || rig.in_flight().await == sent.len() as u64).await;
    rig.refuse(Some(Code::Stalled));
    assert_eq!(rig.take(sent.len()).await, sent);
}

#[tokio::test]
async fn a_lane_without_credit_does_not_hold_up_the_answers_of_a_member_that_takes_nothing() {
    let mut rig = Rig::new();
    let (old, mut stream) = (rig.transactions(1), rig.stream().await);
    rig.certify(&old);
    rig.allow(0);
    stream.send(&rig.transactions(1)).await;
    until(async || rig.in_flight().await == 1).await;
    rig.refuse(Some(Code::Stalled));
    stream.send(&[old, rig.transactions(1)].concat()).await;
    stream.read(2).await;
    assert!(!stream.answered.contains_key(&0), "what came before the stall waits it out");
    rig.refuse(Some(Code::DiskFull));
    rig.allow(0);
    assert_eq!(stream.outcomes().await, [Err(Code::DiskFull), Ok(at(0, 0)), Err(Code::Stalled)]);
}

#[tokio::test]
async fn repeats_and_expired_transactions_do_not_wait_for_the_lanes_credit() {
    let mut rig = Rig::new();
    let expired = rig.transactions(2);
    rig.certify(&expired[..1]);
    rig.pass_ms(100_000).await;
    let live = rig.transactions(2);
    rig.certify(&live[1..]);
    rig.pass_ms(1).await;
    rig.allow(0);
    // More than a light client may overdraw.
    let (waiting, mut stream) = (rig.transactions(300), rig.stream().await);
    stream.send(&[waiting, live, expired].concat()).await;
    stream.read(3).await;
    // Only log time has passed the expiry.
    let expected = [(301, Ok(at(0, 2))), (302, Ok(at(0, 0))), (303, Err(Code::ClockAhead))];
    assert_eq!(stream.answered, expected.into());
}

#[tokio::test]
async fn what_a_cancelled_stream_had_queued_does_not_hold_up_the_next_on_its_connection() {
    let mut rig = Rig::new();
    rig.allow(0);
    let (client, kept) = (rig.client(), rig.transactions(10));
    let mut cancelled = Stream::open(client.clone(), &rig.fixture).await;
    let mut next = Stream::open(client, &rig.fixture).await;
    cancelled.send(&rig.transactions(100)).await;
    next.send(&kept).await;
    until(async || rig.in_flight().await == 110).await;
    drop(cancelled);
    until(async || rig.in_flight().await == 10).await;
    rig.allow(Credit::ANY.transactions);
    assert_eq!(rig.take(10).await, kept);
}

#[tokio::test]
async fn a_request_that_is_too_long_ends_the_call_after_earlier_ones_are_answered() {
    let mut rig = Rig::new();
    let mut stream = rig.stream().await;
    stream.send(&rig.transactions(1)).await;
    stream.send_bytes(vec![vec![0; MAX_SUBMIT_BYTES].into()]).await;
    let taken = rig.take(1).await;
    rig.certify(&taken);
    stream.read(1).await;
    assert_eq!(stream.answered[&0], Ok(at(0, 0)));
    let end = soon(stream.responses.message()).await.unwrap_err();
    assert_eq!(Refusal::from(end).code, Code::Oversized);
}

#[tokio::test]
async fn stopping_answers_everyone_who_waits() {
    let mut rig = Rig::new();
    let mut stream = rig.stream().await;
    stream.send(&rig.transactions(2)).await;
    let taken = rig.take(2).await;
    rig.certify(&taken[..1]);
    let stopped = tokio::task::spawn_blocking(move || drop(rig));
    assert_eq!(stream.outcomes().await, [Ok(at(0, 0)), Err(Code::ShuttingDown)]);
    soon(stopped).await.unwrap();
}

/// A leader moves log time to the close of a round, which a fast ledger dates ahead of every member's clock.
#[tokio::test]
async fn a_member_does_not_say_expired_early_while_log_time_is_a_little_ahead() {
    let mut rig = Rig::new();
    let now_ms = || std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let mut is_answered_live = async |lead_ms: u64| {
        let (mut stream, expiry_ms) = (rig.stream().await, now_ms() + lead_ms);
        rig.log_time_ms = expiry_ms;
        rig.certify(&[]);
        stream.send(&[rig.fixture.transaction(0, expiry_ms)]).await;
        let is_called_expired = stream.outcomes().await == [Err(Code::Expired)];
        let is_live = now_ms() < expiry_ms;
        assert!(!(is_live && is_called_expired), "a live transaction is called expired");
        is_live
    };
    // Within the lead that voters allow (V7), the answer waits for the expiry.
    is_answered_live(1_500).await;
    // Beyond it, an answer that comes after the expiry shows nothing, and is asked for again.
    until(async || is_answered_live(3_500).await).await;
}

#[tokio::test]
async fn a_repeat_behind_a_full_backlog_gets_its_position() {
    // A lane of this committee holds about 7,000.
    let mut rig = Rig::with(100, |_| ());
    let confirmed = rig.transactions(1);
    rig.certify(&confirmed);
    rig.pass_ms(1).await;
    rig.allow(0);
    let (waiting, mut stream) = (rig.transactions(9_999), rig.stream().await);
    stream.send(&[waiting, confirmed].concat()).await;
    while stream.answered.range(9_998..).count() < 2 {
        stream.read(stream.answered.len() + 1).await;
    }
    assert_eq!(stream.answered[&9_998], Err(Code::Overloaded));
    assert_ne!(
        stream.answered[&9_999],
        Err(Code::Overloaded),
        "a confirmed transaction is refused"
    );
    assert_eq!(stream.answered[&9_999], Ok(at(0, 0)));
}
