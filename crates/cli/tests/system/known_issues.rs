//! Open bugs that only real members show. `docs/known-issues.md` describes each.

use std::{fs, time::Duration};

use larkspur_client::{Code, Outcome};
use larkspur_harness::{
    cluster::Options,
    faults::{Action, Target},
};
use larkspur_proof::{MemberId, TransactionDraft, Via, codec::Codec};
use tokio::time::timeout;

use crate::stage::{Stage, committee_of, http_get, larkspur, until, within};

/// How long a test waits for what its bug prevents.
pub const PATIENCE: Duration = Duration::from_secs(15);

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "it does not learn its epoch from its peers")]
async fn known_issue_once_the_founders_have_left_a_wiped_member_needs_the_ledger() {
    let mut stage = Stage::start(Options { replacements: 1, ..committee_of(4) }).await;
    stage.cluster.apply(Action::Replace, Target::All).await.unwrap();
    stage.cluster.switch_off_leavers().await.unwrap();
    assert_eq!(stage.till.confirm(1).await[0].header().epoch, 2);
    stage.cluster.kill_ledger().await;
    let wiped = MemberId(0);
    stage.hit(Action::Wipe, wiped).await;
    stage.status(wiped).await;
    let learns = stage.status_once(wiped, "is in the newest epoch", |it| it.epoch == 2);
    timeout(PATIENCE, learns).await.expect("it does not learn its epoch from its peers");
    stage.prove_that_it_signs(wiped).await;
    stage.finish().await;
}

#[tokio::test]
#[should_panic(expected = "it takes its own empty file for another's")]
async fn known_issue_an_interrupted_settle_fails_each_time_that_it_is_run_again() {
    let stage = Stage::start(committee_of(4)).await;
    let (dir, held) = (stage.cluster.layout().dir(), stage.till.confirm(1).await);
    fs::write(dir.join("paid.lkpc"), held[0].to_bytes()).unwrap();
    // What a run leaves that is killed between making the file and writing it.
    fs::write(dir.join("paid.lksp"), "").unwrap();
    let (code, printed) = within("it settles", larkspur(dir, "settle paid.lkpc --wait")).await;
    let is_refused = format!("{printed:?}").contains("is not that transaction's settlement proof");
    assert!(!is_refused, "it takes its own empty file for another's");
    assert_eq!((code, larkspur(dir, "verify paid.lksp").await.0), (0, 0));
}

#[tokio::test]
async fn an_ordered_transaction_cannot_follow_a_mistyped_id() {
    let stage = Stage::start(committee_of(4)).await;
    let paid = stage.till.confirm(1).await.remove(0);
    for member in stage.everyone().iter() {
        let admin = stage.config(member).admin_listen;
        let height = async || crate::stage::metric(admin, "larkspur_certified_height").await;
        until("it is certified", async || height().await > Some(paid.header().height.0)).await;
    }
    let mut mistyped = paid.id;
    *mistyped.0.last_mut().unwrap() ^= 1;
    let draft = stage.client.draft(b"next", Duration::from_secs(200));
    let ordered = TransactionDraft { via: Via::After(mistyped), ..draft }.sign(&stage.till.key);
    until("it is refused", async || match stage.client.submit(ordered.clone()).await {
        Outcome::Confirmed(_) => panic!("it follows a transaction that never existed"),
        Outcome::Refused(refusal) => refusal.code == Code::OutOfOrder,
        Outcome::Unknown { .. } => false,
    })
    .await;
}

#[tokio::test]
#[should_panic(expected = "a true proof is called invalid")]
async fn known_issue_status_refuses_a_members_answer_in_json() {
    let stage = Stage::start(committee_of(4)).await;
    let (dir, id) = (stage.cluster.layout().dir(), stage.till.confirm(1).await[0].id);
    until("a member's answer verifies", async || {
        let path = format!("/v1/transactions/{id}");
        let answer = http_get(stage.config(MemberId(0)).api_listen, &path).await.unwrap();
        fs::write(dir.join("answer.json"), answer.split_once("\r\n\r\n").unwrap().1).unwrap();
        larkspur(dir, "verify answer.json").await.0 == 0
    })
    .await;
    assert_ne!(larkspur(dir, "status answer.json").await.0, 3, "a true proof is called invalid");
}

#[tokio::test]
#[should_panic(expected = "its own file is called invalid")]
async fn known_issue_verify_refuses_the_closing_proofs_of_a_first_epoch() {
    let stage = Stage::start(committee_of(4)).await;
    let dir = stage.cluster.layout().dir();
    until("it fetches", async || larkspur(dir, "epoch fetch --out none.lkcp").await.0 == 0).await;
    assert_ne!(larkspur(dir, "verify none.lkcp").await.0, 3, "its own file is called invalid");
}
