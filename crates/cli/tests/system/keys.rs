//! The ledger's key is replaced by the steps of docs/operate/keys.md, while the network runs.

use std::{fs, path::Path, sync::Arc};

use futures::StreamExt;
use larkspur_client::{Client, Inclusion, Key, MemberStatus, Options, Route};
use larkspur_harness::faults::{Action, Target};
use larkspur_proof::{Committee, Error, MemberId, Round, codec::Codec};
use serde_json::Value;
use tokio_util::sync::CancellationToken;

use crate::{
    epochs::pay_without_fail,
    followers::{start_follower, start_follower_with_urls},
    old_ledger::{restore, save, start_ledger},
    stage::{Stage, committee_of, larkspur, until, within},
};

const KEY: &str = "ledger/ledger.key";

pub async fn succeed(dir: &Path, arguments: &str) -> Value {
    let (code, mut said) = within(arguments, larkspur(dir, arguments)).await;
    assert_eq!(code, 0, "{arguments}: {said:?}");
    said.pop().unwrap_or_default()
}

pub async fn fail(dir: &Path, arguments: &str, why: &str) {
    let (code, said) = within(arguments, larkspur(dir, arguments)).await;
    assert!(code != 0 && format!("{said:?}").contains(why), "{arguments}: {said:?}");
}

/// Makes the next key in this file, and gives its name.
async fn new_key(dir: &Path, scheme: &str, file: &str) -> String {
    let made =
        succeed(dir, &format!("ledger new-key --key {KEY} --out {file} --scheme {scheme}")).await;
    made["key"].as_str().unwrap().to_owned()
}

pub async fn restart_with(stage: &mut Stage, file: &str) {
    let dir = stage.cluster.layout().dir().to_owned();
    stage.cluster.kill_ledger().await;
    fs::copy(dir.join(file), dir.join(KEY)).unwrap();
    start_ledger(stage).await;
}

async fn plan(dir: &Path, key: &str) -> String {
    let plan = succeed(dir, &format!("epoch plan --ledger-key {key} --overwrite")).await;
    assert!(plan["changes"].to_string().contains(key), "operators are not shown the key: {plan}");
    plan["digest"].as_str().unwrap().to_owned()
}

pub fn sign_as(member: u8, digest: &str) -> String {
    format!("epoch sign plan.lkpl --config member-{member}/member.toml --digest {digest}")
}

/// Has members 0 to 2 retire the earlier keys.
pub async fn retire_earlier_keys(dir: &Path, key: &str) {
    let digest = plan(dir, key).await;
    for member in 0..3 {
        succeed(dir, &sign_as(member, &digest)).await;
    }
    succeed(dir, "epoch submit plan.lkpl --quorum").await;
}

/// The client forces a transaction, and gets a settlement proof by the key of this number.
async fn assert_served(stage: &Stage, client: &Client, key_number: u32) {
    let forced = stage.till.sign(1, 100).remove(0);
    until("it is forced", async || stage.client.force(&forced).await.is_ok()).await;
    let proof = within("it settles", client.wait_settled(Key::Id(*forced.id()))).await.unwrap();
    assert_eq!(proof.round.signature.key_number(), key_number);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_ledger_moves_to_ml_dsa_under_load_and_all_who_have_the_first_file_follow() {
    let mut stage = Stage::start(committee_of(4)).await;
    let dir = &stage.cluster.layout().dir().to_owned();
    let (_follower, url) = start_follower(&stage, "--data follower --archive archive").await;
    let (stop, first) = (CancellationToken::new(), stage.cluster.committee().clone());
    let paying = tokio::spawn(pay_without_fail(stage.till.clone(), Route::Nearest, stop.clone()));
    fs::create_dir(dir.join("old")).unwrap();
    succeed(dir, "submit rent --out old/rent.lkpc").await;
    succeed(dir, "receipt old/rent.lkpc --wait --out old/rent.json").await;
    succeed(dir, "submit tea --out tea.lkpc").await;
    succeed(dir, "settle --wait tea.lkpc").await;
    fs::rename(dir.join("tea.lksp"), dir.join("old/tea.lksp")).unwrap();
    let thief = larkspur_ledger::load_key(&dir.join(KEY)).unwrap();

    // It is down for both changes.
    stage.hit(Action::Kill, MemberId(3)).await;
    let through_follower =
        Client::new(first, Options { ledger_url: Some(url.clone()), ..Options::default() })
            .unwrap();
    for (number, scheme) in [(1, "ed25519"), (2, "ml-dsa-65")] {
        let key = new_key(dir, scheme, scheme).await;
        restart_with(&mut stage, scheme).await;
        assert_served(&stage, &stage.client, number).await;
        retire_earlier_keys(dir, &key).await;
        assert_served(&stage, &through_follower, number).await;
    }
    stage.hit(Action::Restart, MemberId(3)).await;
    stage.status_once(MemberId(3), "votes again", |it| it.epoch == 3 && it.voting).await;
    stop.cancel();
    paying.await.unwrap();
    fail(
        dir,
        &format!("ledger new-key --key {KEY} --out back --scheme ed25519"),
        "never moves back",
    )
    .await;

    // Old proofs still verify, and the retired key can add nothing.
    succeed(dir, "epoch fetch --out all.lkcp --committee-out newest.json").await;
    succeed(dir, "verify old/rent.json old/tea.lksp --closing-proofs all.lkcp").await;
    // The follower has kept the retired key's signature of the round that settled this.
    succeed(dir, &format!("settle tea.lkpc --ledger {url} --closing-proofs all.lkcp")).await;
    succeed(dir, "verify tea.lksp --committee newest.json").await;
    // Only the ledger can confirm the old proof, and a wait outlasts its restart.
    stage.cluster.kill_ledger().await;
    let restart = async {
        fail(dir, "status old/tea.lksp", "unreachable").await;
        start_ledger(&mut stage).await;
    };
    tokio::join!(succeed(dir, "status --wait old/tea.lksp"), restart);
    let held = stage.till.confirm(1).await.remove(0);
    let mut forged = stage.client.wait_honoured(&held).await.unwrap();
    forged.round = forged.round.header.sign(&thief);
    fs::write(dir.join("forged.lksp"), forged.to_bytes()).unwrap();
    fail(dir, "verify forged.lksp --closing-proofs all.lkcp", "has retired").await;
    let refused = stage.client.verify_inclusion(&Inclusion::Settled(forged.clone())).await;
    assert!(matches!(refused, Err(larkspur_client::Error::FalseProof(Error::RetiredKey))));

    // The newest file accepts old history only once it is re-anchored.
    for file in ["old/rent.json", "old/tea.lksp"] {
        fail(dir, &format!("verify {file} --committee newest.json"), "has retired").await;
    }
    for _ in 0..2 {
        assert_eq!(
            succeed(dir, "reanchor old --out new --committee newest.json").await["reanchored"],
            3
        );
    }
    succeed(dir, "verify new/rent.json new/rent.lksp new/tea.lksp --committee newest.json").await;
    let [before, after] = ["old", "new"].map(|it| {
        let receipt: Value =
            serde_json::from_slice(&fs::read(dir.join(it).join("rent.json")).unwrap()).unwrap();
        ["id", "position", "settled_by"].map(|field| receipt[field].clone())
    });
    assert_eq!(before, after);
    forged.header.log_time_ms -= 1;
    fs::write(dir.join("forged.lksp"), forged.to_bytes()).unwrap();
    fail(dir, "reanchor forged.lksp --out new", "does not prove").await;
    fail(dir, "reanchor old --out old", "--out holds").await;

    let newest = Committee::from_json(&fs::read_to_string(dir.join("newest.json")).unwrap());
    let newcomer = Client::new(Arc::new(newest.unwrap()), Options::default()).unwrap();
    let mut rounds = newcomer.rounds(Round(1));
    within("it reads the first round", rounds.next()).await.unwrap();
    succeed(dir, "archive verify archive").await;
    stage.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn all_who_have_the_first_file_catch_up_with_more_keys_than_a_signature_carries() {
    let mut stage = Stage::start(committee_of(4)).await;
    let dir = &stage.cluster.layout().dir().to_owned();
    let first = stage.cluster.committee().clone();
    succeed(dir, "submit rent --out rent.lkpc").await;
    succeed(dir, "settle --wait rent.lkpc").await;
    fs::remove_file(dir.join("rent.lksp")).unwrap();
    stage.hit(Action::Kill, MemberId(3)).await;
    for number in 1..=3 {
        let key = new_key(dir, "ml-dsa-65", &format!("{number}.key")).await;
        restart_with(&mut stage, &format!("{number}.key")).await;
        retire_earlier_keys(dir, &key).await;
        assert_served(&stage, &stage.client, number).await;
    }
    stage.hit(Action::Wipe, MemberId(3)).await;
    stage.status_once(MemberId(3), "votes again", |it| it.epoch == 4 && it.voting).await;

    for command in [
        "settle rent.lkpc",
        "status rent.lksp",
        "receipt rent.lkpc --out rent.json",
        "receipt rent.lkpc --proof rent.lksp --out again.json",
        "reanchor rent.lkpc --out new",
        "force tea --out tea.lkfr",
    ] {
        succeed(dir, command).await;
    }
    fail(dir, "verify rent.lksp", "it may be genuine").await;
    let (_follower, url) = start_follower(&stage, "--data archiving --archive archive").await;
    let options = Options { ledger_url: Some(url), ..Options::default() };
    assert_served(&stage, &Client::new(first.clone(), options).unwrap(), 3).await;
    for arguments in ["--data whole", "--data recent --skip-history --settled-only"] {
        let (_follower, urls) = start_follower_with_urls(&stage, arguments).await;
        let follower_urls = vec![urls["url"].as_str().unwrap().to_owned()];
        let ledger_url = Some(urls["ledger_url"].as_str().unwrap().to_owned());
        let options = Options { follower_urls, ..Options::default() };
        let client = Client::new(first.clone(), options).unwrap();
        let is_level = |it: MemberStatus| {
            it.certified.is_some_and(|it| it.header.epoch == 4)
                && it.final_round.is_some_and(|it| it.signature.key_number() == 3)
        };
        until("it has caught up", async || client.source_status(0).await.is_ok_and(is_level)).await;

        // By position, as one that skips history may rightly call an id that it has not seen pruned.
        let paid = stage.till.confirm(1).await.remove(0);
        let options = Options { ledger_url, ..Options::default() };
        let client = Client::new(first.clone(), options).unwrap();
        let settling = client.wait_settled(Key::Position(paid.position()));
        let proof = within("it settles", settling).await.unwrap();
        assert_eq!((proof.position(), proof.round.signature.key_number()), (paid.position(), 3));
    }
    stage.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_plan_names_a_key_that_the_ledger_does_not_run_with() {
    let mut stage = Stage::start(committee_of(4)).await;
    let dir = &stage.cluster.layout().dir().to_owned();
    stage.round().await;
    fs::copy(dir.join(KEY), dir.join("first")).unwrap();
    let key = new_key(dir, "ed25519", "second").await;
    fail(dir, &format!("epoch plan --ledger-key {key}"), "does not sign with that key").await;

    restart_with(&mut stage, "second").await;
    let digest = plan(dir, &key).await;
    for member in 0..3 {
        succeed(dir, &sign_as(member, &digest)).await;
    }
    restart_with(&mut stage, "first").await;
    fail(dir, &sign_as(3, &digest), "does not sign with the key").await;
    fail(dir, "epoch submit plan.lkpl --quorum", "does not sign with the key").await;
    stage.cluster.kill_ledger().await;
    fail(dir, "epoch submit plan.lkpl --quorum", "must show that it is ready").await;
    restart_with(&mut stage, "second").await;
    succeed(dir, "epoch submit plan.lkpl --quorum").await;
    stage.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_from_before_the_change_catches_up_with_the_new_key_from_restarted_members() {
    let mut stage = Stage::start(committee_of(4)).await;
    let dir = &stage.cluster.layout().dir().to_owned();
    save(&mut stage, "old").await;
    start_ledger(&mut stage).await;
    assert_served(&stage, &stage.client, 0).await;
    let key = new_key(dir, "ml-dsa-65", "second").await;
    restart_with(&mut stage, "second").await;
    retire_earlier_keys(dir, &key).await;
    assert_served(&stage, &stage.client, 1).await;
    stage.hit_all(Action::LedgerStall).await;
    let forced = stage.till.sign(2, 100);
    let slot = stage.client.force(&forced[0]).await.unwrap().position();
    let last = stage.round().await;

    stage.hit_all(Action::Kill).await;
    restore(&mut stage, "old").await;
    fs::copy(dir.join("second"), dir.join(KEY)).unwrap();
    stage.hit_all(Action::Restart).await;
    for member in stage.everyone().iter() {
        let remembers = |it: &MemberStatus| it.final_round.is_some();
        stage.status_once(member, "remembers a round", remembers).await;
    }
    stage.cluster.apply(Action::Restart, Target::Ledger).await.unwrap();
    until("it forces again", async || stage.client.force(&forced[1]).await.is_ok()).await;
    let proof = stage.client.wait_settled(Key::Id(*forced[0].id())).await.unwrap();
    assert_eq!(proof.position(), slot);
    let again = stage.client.rounds(last.round).next().await.unwrap();
    assert_eq!(again.round.header, last);
    stage.finish().await;
}
