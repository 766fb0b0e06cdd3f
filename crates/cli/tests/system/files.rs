//! Commands take every true file, and leave none that is torn.

use std::{fs, process::Stdio};

use larkspur_harness::faults::Action;
use larkspur_proof::{MemberId, codec::Codec};
use tokio::{io::AsyncReadExt, process::Command};

use crate::stage::{BINARY, Stage, committee_of, http_get, larkspur, until, within};

#[tokio::test]
async fn an_interrupted_settle_can_be_run_again() {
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
async fn commands_take_a_members_answer_in_json() {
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
    for command in ["settle --wait", "fate", "submit --again", "upgrade"] {
        let ran = within(command, larkspur(dir, &format!("{command} answer.json"))).await;
        assert_ne!(ran.0, 3, "{command}: {ran:?}");
    }
}

#[tokio::test]
async fn verify_takes_the_closing_proofs_of_a_first_epoch() {
    let stage = Stage::start(committee_of(4)).await;
    let dir = stage.cluster.layout().dir();
    until("it fetches", async || larkspur(dir, "epoch fetch --out none.lkcp").await.0 == 0).await;
    assert_ne!(
        larkspur(dir, "verify --kind closing-proofs none.lkcp").await.0,
        3,
        "its own file is called invalid"
    );
}

#[tokio::test]
async fn an_interrupted_wait_leaves_no_weaker_proof_under_the_final_ones_name() {
    let mut stage = Stage::start(committee_of(4)).await;
    stage.hit_all(Action::LedgerStall).await;
    let (dir, id) = (stage.cluster.layout().dir().to_owned(), stage.till.confirm(1).await[0].id);
    let mut status = Command::new(BINARY);
    status.args([
        "status",
        &id.to_string(),
        "--wait",
        "--out=final.lksp",
        "--committee=committee.json",
    ]);
    let mut status =
        status.current_dir(&dir).stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    within("it has a first proof", status.stdout.as_mut().unwrap().read_u8()).await.unwrap();
    assert!(!dir.join("final.lksp").exists());
    stage.hit_all(Action::LedgerResume).await;
    assert!(within("it settles", status.wait()).await.unwrap().success());
    assert!(fs::read(dir.join("final.lksp")).unwrap().starts_with(b"LKSP"));
}
