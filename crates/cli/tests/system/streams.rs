//! A stream's order, while members come and go under it.

use std::time::Duration;

use larkspur_client::{Outcome, Route};
use larkspur_harness::faults::Action;
use larkspur_proof::{MemberId, TransactionDraft, Via};
use rustix::process::{Signal, kill_process};

use crate::stage::{Stage, committee_of, within};

const IN_FLIGHT: usize = 2_000;

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_keeps_its_order_while_every_member_is_killed_in_turn() {
    keeps_its_order(async |stage, member| stage.hit(Action::Kill, member).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_keeps_its_order_through_a_rolling_restart() {
    keeps_its_order(async |stage, member| {
        kill_process(stage.pid(member), Signal::TERM).unwrap();
        let exit = stage.exit().await;
        assert!(exit.contains("exit status: 0"), "{exit}");
    })
    .await;
}

async fn keeps_its_order(stop: impl AsyncFn(&mut Stage, MemberId)) {
    let mut stage = Stage::start(committee_of(4)).await;
    let (mut stream, mut answers) = stage.client.stream(Duration::from_secs(120));
    let key = stage.till.key.clone();
    let mut positions = Vec::new();
    for member in (0..4).map(MemberId) {
        let mut sign = || Vec::from_iter((0..IN_FLIGHT).map(|_| stream.sign(b"order", &key)));
        let (before, after) = (sign(), sign());
        stream.send(before).await;
        stop(&mut stage, member).await;
        stream.send(after).await;
        while positions.len() < 2 * IN_FLIGHT * (member.index() + 1) {
            for answer in within("an answer", answers.next()).await.unwrap() {
                let Outcome::Confirmed(confirmed) = answer.outcome else { panic!("{answer:?}") };
                stage.till.note(confirmed.position(), confirmed.id);
                positions.push((answer.token, confirmed.position()));
            }
        }
        stage.hit(Action::Restart, member).await;
        stage.until_refusing(member, None).await;
    }
    positions.sort();
    assert!(positions.is_sorted_by_key(|&(_, position)| position));
    stage.finish().await;
}

#[tokio::test]
async fn a_stream_sends_nothing_after_a_transaction_that_members_refuse_for_good() {
    let stage = Stage::start(committee_of(4)).await;
    let (client, key) = (&stage.client, &stage.till.key);
    let draft =
        TransactionDraft { via: Via::Committee, ..client.draft(b"", Duration::from_secs(120)) };
    let forged = TransactionDraft { salt: 1, ..draft }
        .sign_with(key.public(), |_| larkspur_proof::Signature([7; 64]));
    let all = [draft.sign(key), forged, TransactionDraft { salt: 2, ..draft }.sign(key)];
    let codes = |outcomes: Vec<Outcome>| {
        let code = |outcome| match outcome {
            Outcome::Refused(refusal) => refusal.code.name(),
            Outcome::Confirmed(_) => "confirmed",
            Outcome::Unknown { .. } => "unknown",
        };
        Vec::from_iter(outcomes.into_iter().map(code))
    };
    let outcomes = stage.till.submit(&all, Route::Stream(1)).await;
    assert_eq!(codes(outcomes), ["confirmed", "bad_signature", "out_of_order"]);
    assert_eq!(codes(stage.till.submit(&all[2..], Route::Stream(1)).await), ["out_of_order"]);
    assert_eq!(codes(stage.till.submit(&all[2..], Route::Stream(2)).await), ["confirmed"]);
    stage.finish().await;
}
