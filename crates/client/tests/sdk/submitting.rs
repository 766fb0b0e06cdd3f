use std::{sync::atomic::Ordering::SeqCst, time::Duration};

use futures::FutureExt;
use larkspur_client::{Answer, Client, Code, Outcome, Route, Submission};
use larkspur_proof::{MemberId, NetworkId, Signature, Transaction, TransactionDraft, Via};

use crate::{
    member::Behaviour::{self, *},
    stage::{Chain, Stage, eventually},
};

const ATTACKER: MemberId = MemberId(0);

/// The answers, in the order of their submissions.
async fn submit_all(client: &Client, transactions: &[Transaction], route: Route) -> Vec<Answer> {
    let (submitter, mut answers) = client.bulk();
    let submission = |(transaction, token)| Submission { transaction, token, route };
    let submissions = transactions.iter().cloned().zip(0..).map(submission).collect();
    tokio::spawn(async move { submitter.submit(submissions).await });
    let mut all = Vec::new();
    while let Some(some) = eventually(answers.next()).await {
        all.extend(some);
    }
    all.sort_by_key(|answer| answer.token);
    assert!(all.iter().map(|answer| answer.token).eq(0..transactions.len() as u64));
    all
}

/// Checks each pre-confirmation afresh, and against the log that the honest members keep.
fn assert_confirmed(stage: &Stage, transactions: &[Transaction], answers: &[Answer]) {
    let mut verifier = larkspur_proof::Verifier::new(stage.fixture.committee.clone());
    for (expected, answer) in stage.chain.certify(transactions).iter().zip(answers) {
        let Outcome::Confirmed(preconfirmation) = &answer.outcome else { panic!("{answer:?}") };
        assert_eq!(verifier.verify(preconfirmation), Ok(expected.position()));
        assert_eq!((preconfirmation.id, answer.id), (expected.id, expected.id));
    }
}

fn refusal(outcome: Outcome) -> Code {
    let Outcome::Refused(refusal) = outcome else { panic!("{outcome:?}") };
    refusal.code
}

fn draft<'a>(stage: &Stage, payload: &'a [u8]) -> TransactionDraft<'a> {
    let network = stage.fixture.committee.network();
    TransactionDraft {
        network,
        via: Via::Either,
        expiry_ms: stage.transaction(0).id().expiry_ms(),
        salt: 0,
        payload,
    }
}

#[tokio::test]
async fn a_preconfirmation_verifies_offline_and_holds_its_transaction() {
    let stage = Stage::new(&[Honest; 4]).await;
    let (client, transaction) = (stage.client().await, stage.transaction(1));
    let outcome = client.submit(transaction.clone()).await;
    let Outcome::Confirmed(preconfirmation) = &outcome else { panic!("{outcome:?}") };
    assert!(preconfirmation.verify(&stage.fixture.committee).is_ok());
    assert_eq!(preconfirmation.transaction.as_ref(), Some(&transaction));
    assert_eq!(client.submit(transaction).await, outcome);
}

#[tokio::test]
async fn more_than_may_be_in_flight_all_get_one_answer_each() {
    let mut stage = Stage::new(&[Honest; 4]).await;
    stage.options.max_in_flight = 700;
    let transactions: Vec<_> = (0..3_000).map(|salt| stage.transaction(salt % 2_900)).collect();
    let answers = submit_all(&stage.client().await, &transactions, Route::Nearest).await;
    assert_confirmed(&stage, &transactions, &answers);
}

#[tokio::test]
async fn submitting_waits_until_answers_are_read() {
    let mut stage = Stage::new(&[Honest; 4]).await;
    stage.options.max_in_flight = 1;
    let (submitter, mut answers) = stage.client().await.bulk();
    let submit = |token| {
        let transaction = stage.transaction(token);
        submitter.submit(vec![Submission { transaction, token, route: Route::Nearest }])
    };
    submit(0).await;
    eventually(stage.chain.batches.subscribe().wait_for(|all| !all.is_empty())).await.unwrap();
    assert_eq!(submit(1).now_or_never(), None);
    assert_eq!(eventually(answers.next()).await.unwrap()[0].token, 0);
    eventually(submit(2)).await;
    assert_eq!(eventually(answers.next()).await.unwrap()[0].token, 2);
}

#[tokio::test]
async fn large_transactions_are_split_into_requests_that_fit() {
    let stage = Stage::new(&[Honest; 4]).await;
    let sign = |byte| draft(&stage, &vec![byte; 64 << 10]).sign(&stage.fixture.sender);
    let transactions: Vec<_> = (0..40).map(sign).collect();
    let answers = submit_all(&stage.client().await, &transactions, Route::Pinned(ATTACKER)).await;
    assert_confirmed(&stage, &transactions, &answers);
}

async fn survives(attacker: Behaviour) {
    let stage = Stage::new(&[attacker, Honest, Honest, Honest]).await;
    let transactions: Vec<_> = (0..200).map(|salt| stage.transaction(salt)).collect();
    let answers = submit_all(&stage.client().await, &transactions, Route::First(ATTACKER)).await;
    assert_confirmed(&stage, &transactions, &answers);
    assert!(stage.received()[0] > 0, "{attacker:?} was never asked");
}

#[tokio::test]
async fn false_proofs_cost_only_time() {
    for attacker in [Forger, Swapper, Inventor] {
        survives(attacker).await;
    }
}

#[tokio::test]
async fn false_refusals_cost_only_time() {
    for code in [Code::BadSignature, Code::Oversized, Code::Expired, Code::Overloaded] {
        survives(Refuser(code)).await;
    }
}

#[tokio::test]
async fn a_position_without_a_proof_is_never_reported_as_a_refusal() {
    survives(Refuser(Code::AlreadySequenced)).await;
    let stage = Stage::new(&[Refuser(Code::AlreadySequenced); 4]).await;
    let outcome = eventually(stage.client().await.submit(stage.transaction(0))).await;
    assert_eq!(outcome, Outcome::Unknown { last_refusal: Some(Code::AlreadySequenced) });
}

#[tokio::test]
async fn a_preconfirmation_after_the_expiry_or_from_the_future_is_not_accepted() {
    const YEAR_2200_MS: u64 = 7_258_118_400_000;
    for (log_time_ms, expiry_ms) in [(Chain::START_MS, 1), (YEAR_2200_MS, YEAR_2200_MS + 1)] {
        let mut stage = Stage::new(&[Honest; 4]).await;
        stage.options.deadline = std::time::Duration::from_secs(1);
        stage.chain.set_log_time(log_time_ms);
        let (client, late) = (stage.client().await, stage.fixture.transaction(0, expiry_ms));
        let outcome = client.submit(late.clone()).await;
        assert!(!matches!(outcome, Outcome::Confirmed(_)), "{outcome:?}");
        stage.chain.certify(std::slice::from_ref(&late));
        assert!(client.lookup(larkspur_client::Key::Id(*late.id())).await.is_err());
    }
}

#[tokio::test]
async fn silence_costs_only_time() {
    for attacker in [Mute, Picky, Crasher] {
        survives(attacker).await;
    }
}

/// A member drains the connection of a false token, and its refusal must still get through.
#[tokio::test]
async fn one_lost_ping_does_not_end_a_stream() {
    let stage = Stage::new(&[Drainer, Honest, Honest, Honest]).await;
    let client = stage.client().await;
    client.submit(stage.transaction(0)).await;
    while stage.members[0].statuses.load(SeqCst) < 7 {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    assert_eq!(stage.members[0].streams_opened.load(SeqCst), 1);
}

#[tokio::test]
async fn an_attacker_is_avoided_even_when_the_caller_asks_for_it() {
    let refusers = [Code::Expired, Code::TokenInvalid, Code::AlreadySequenced].map(Refuser);
    for attacker in [Forger].into_iter().chain(refusers) {
        let stage = Stage::new(&[attacker, Honest, Honest, Honest]).await;
        let client = stage.client().await;
        client.submit_by(stage.transaction(0), Route::First(ATTACKER)).await;
        let transactions: Vec<_> = (1..200).map(|salt| stage.transaction(salt)).collect();
        submit_all(&client, &transactions, Route::First(ATTACKER)).await;
        assert!((1..20).contains(&stage.received()[0]), "{attacker:?}: {:?}", stage.received());
    }
}

#[tokio::test]
async fn a_member_that_calls_a_live_transaction_expired_is_avoided() {
    let stage = Stage::new(&[Refuser(Code::Expired), Honest, Honest, Honest]).await;
    let client = stage.client().await;
    let now_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    stage.chain.set_log_time(now_ms);
    let alive = |salt| stage.fixture.transaction(salt, now_ms + 200_000);
    client.submit_by(alive(0), Route::First(ATTACKER)).await;
    submit_all(&client, &Vec::from_iter((1..200).map(alive)), Route::First(ATTACKER)).await;
    assert!((1..20).contains(&stage.received()[0]), "{:?}", stage.received());
}

#[tokio::test]
async fn plain_flaws_are_refused_without_asking_anyone() {
    let stage = Stage::new(&[Honest; 4]).await;
    let (client, large) = (stage.client().await, vec![0; (128 << 10) + 1]);
    let flawed = [
        (draft(&stage, &large), Code::Oversized),
        (TransactionDraft { network: NetworkId([9; 8]), ..draft(&stage, b"") }, Code::WrongNetwork),
        (TransactionDraft { via: Via::Ledger, ..draft(&stage, b"") }, Code::LedgerOnly),
    ];
    for (draft, code) in flawed {
        assert_eq!(refusal(client.submit(draft.sign(&stage.fixture.sender)).await), code);
    }
    assert_eq!(stage.received(), [0; 4]);
}

#[tokio::test]
async fn a_size_that_a_later_committee_may_allow_is_refused_only_by_more_than_f() {
    let (stage, large) =
        (Stage::new(&[Refuser(Code::Oversized); 4]).await, vec![0; (64 << 10) + 1]);
    let transaction = draft(&stage, &large).sign(&stage.fixture.sender);
    assert_eq!(refusal(stage.client().await.submit(transaction).await), Code::Oversized);
    assert!(stage.received().iter().filter(|count| **count > 0).count() >= 2);
}

#[tokio::test]
async fn one_member_is_enough_to_refuse_a_signature_that_is_in_fact_bad() {
    let mut stage = Stage::new(&[Honest; 4]).await;
    stage.options.hedge_after = Duration::from_secs(60);
    let forged =
        draft(&stage, b"").sign_with(stage.fixture.sender.public(), |_| Signature([1; 64]));
    assert_eq!(refusal(stage.client().await.submit(forged).await), Code::BadSignature);
    assert_eq!(stage.received().iter().sum::<usize>(), 1);
}

#[tokio::test]
async fn a_bad_signature_is_left_out_of_the_preconfirmation_of_its_id() {
    let stage = Stage::new(&[Lax, Honest, Honest, Honest]).await;
    let (draft, sender) = (draft(&stage, b""), &stage.fixture.sender);
    let position = stage.chain.certify(&[draft.sign(sender)])[0].position();
    let forged = draft.sign_with(sender.public(), |_| Signature([1; 64]));
    let outcome = stage.client().await.submit_by(forged, Route::Pinned(ATTACKER)).await;
    let Outcome::Confirmed(preconfirmation) = &outcome else { panic!("{outcome:?}") };
    assert_eq!(preconfirmation.verify(&stage.fixture.committee), Ok(position));
}

#[tokio::test]
async fn an_empty_or_bloated_answer_ends_the_stream() {
    for attacker in [Babbler, Bloater, Drummer] {
        let mut stage = Stage::new(&[attacker, Honest, Honest, Honest]).await;
        stage.options.deadline = Duration::from_secs(3_600);
        let client = stage.client().await;
        let outcome =
            eventually(client.submit_by(stage.transaction(0), Route::Pinned(ATTACKER))).await;
        assert_eq!(outcome, Outcome::Unknown { last_refusal: None }, "{attacker:?}");
    }
}

#[tokio::test]
async fn other_permanent_refusals_need_more_than_f_members() {
    let mut stage = Stage::new(&[Refuser(Code::Expired); 7]).await;
    (stage.options.hedge_after, stage.options.refuse_after) =
        (stage.options.deadline, stage.options.deadline);
    assert_eq!(refusal(stage.client().await.submit(stage.transaction(0)).await), Code::Expired);
    assert_eq!(stage.received().iter().filter(|&&count| count > 0).count(), 3);
}

#[tokio::test]
async fn a_lone_permanent_refusal_is_not_passed_on() {
    let full = Refuser(Code::Overloaded);
    let stage = Stage::new(&[Refuser(Code::Expired), full, full, full]).await;
    assert_eq!(refusal(stage.client().await.submit(stage.transaction(0)).await), Code::Overloaded);
}

#[tokio::test]
async fn it_is_unknown_and_not_refused_if_any_member_may_have_taken_it() {
    for taker in [Mute, Crasher, Refuser(Code::Pending)] {
        let stalled = Refuser(Code::Stalled);
        let mut stage = Stage::new(&[taker, stalled, stalled, stalled]).await;
        stage.options.deadline = Duration::from_secs(3);
        let outcome =
            stage.client().await.submit_by(stage.transaction(0), Route::First(ATTACKER)).await;
        assert!(matches!(outcome, Outcome::Unknown { .. }), "{taker:?}: {outcome:?}");
    }
}

#[tokio::test]
async fn it_is_refused_if_no_member_can_be_reached() {
    let mut stage = Stage::new(&[Honest; 4]).await;
    stage.options.member_urls.values_mut().for_each(|url| *url = "http://127.0.0.1:1".into());
    assert_eq!(refusal(stage.client().await.submit(stage.transaction(0)).await), Code::Unreachable);
}

#[tokio::test]
async fn a_refusal_as_unreachable_says_why() {
    let mut stage = Stage::new(&[Honest; 4]).await;
    stage.options.member_urls.values_mut().for_each(|url| *url = "http://127.0.0.1:1".into());
    let outcome = stage.client().await.submit(stage.transaction(0)).await;
    assert!(format!("{outcome:?}").contains("127.0.0.1:1: Connection refused"), "{outcome:?}");
}

#[tokio::test]
async fn a_pinned_stream_keeps_its_order_and_its_member() {
    let stage = Stage::new(&[Crasher, Honest, Honest, Honest]).await;
    let client = stage.client().await;
    let transactions: Vec<_> = (0..500).map(|salt| stage.transaction(salt)).collect();
    let answers = submit_all(&client, &transactions, Route::Pinned(MemberId(2))).await;
    let in_order = |answer: &Answer| matches!(&answer.outcome, Outcome::Confirmed(it) if u64::from(it.position().offset) == answer.token);
    assert!(answers.iter().all(in_order));

    let outcome = client.submit_by(stage.transaction(500), Route::Pinned(ATTACKER)).await;
    assert_eq!(outcome, Outcome::Unknown { last_refusal: None });
    assert_eq!(stage.received(), [1, 0, 500, 0]);
}

#[tokio::test]
async fn a_refusal_leaves_a_hole_in_a_pinned_stream() {
    let stage = Stage::new(&[Halver, Honest, Honest, Honest]).await;
    let transactions: Vec<_> = (0..20).map(|salt| stage.transaction(salt)).collect();
    for answer in submit_all(&stage.client().await, &transactions, Route::Pinned(ATTACKER)).await {
        match answer.outcome {
            Outcome::Confirmed(it) => {
                assert_eq!(u64::from(it.position().offset) * 2 + 1, answer.token)
            }
            outcome => assert_eq!((refusal(outcome), answer.token % 2), (Code::Overloaded, 0)),
        }
    }
    assert_eq!(stage.received(), [20, 0, 0, 0]);
}

#[tokio::test]
async fn a_member_of_another_committee_is_sent_nothing() {
    let stage = Stage::new(&[Stranger, Honest, Honest, Honest]).await;
    let outcome =
        stage.client().await.submit_by(stage.transaction(0), Route::Pinned(ATTACKER)).await;
    assert_eq!(refusal(outcome), Code::Unreachable);
    assert_eq!(stage.received(), [0; 4]);
}

#[test]
fn a_member_that_refuses_in_the_clients_own_words_costs_only_time() {
    for text in [
        "An earlier transaction of its stream was not confirmed.",
        "the stream has ended",
        "no answer came in time",
    ] {
        for attacker in Code::ALL.iter().flat_map(|&it| [Mimic(it, text), Breaker(it, text)]) {
            // Its runtime ends with it, and so do its servers.
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            runtime.unwrap().block_on(survives(attacker));
        }
    }
}
