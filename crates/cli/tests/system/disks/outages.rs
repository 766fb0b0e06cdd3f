//! Starts without the ledger. Members that have all just started may all be on old disks (R19).

use larkspur_client::{Outcome, Route};
use larkspur_harness::faults::{Action, Target};
use larkspur_proof::{MemberId, Preconfirmation};
use rustix::process::{Signal, kill_process};

use crate::stage::{Stage, committee_of, http_get, until};

pub const OLD: [u8; 3] = [0, 1, 2];

/// Each of these members must come to say that it waits, and confirm nothing.
pub async fn assert_that_they_wait(stage: &Stage, members: &[u8]) {
    for member in members.iter().copied().map(MemberId) {
        let admin = stage.config(member).admin_listen;
        until("the member waits for the ledger", async || {
            let readiness = http_get(admin, "/readyz").await.unwrap_or_default();
            assert!(!readiness.ends_with("\nok\n"), "member {member} went on without the ledger");
            readiness.ends_with("waiting_for_ledger\n")
        })
        .await;
        until("it logs that", async || stage.log(member).contains("waiting for the ledger")).await;
    }
    let first = MemberId(members[0]);
    stage.status_once(first, "has its links", |it| it.connected.len() + 1 == members.len()).await;
    let till = stage.till.with_lifetime(std::time::Duration::from_secs(3));
    let outcomes = till.submit(&till.sign(1, 100), Route::Nearest).await;
    assert!(!matches!(outcomes[0], Outcome::Confirmed(_)));
}

/// The members on old disks must fetch what they had forgotten.
pub async fn assert_that_they_catch_up(stage: &Stage, paid: &Preconfirmation) {
    for member in OLD.map(MemberId) {
        let admin = stage.config(member).admin_listen;
        let has_it = async || {
            crate::stage::metric(admin, "larkspur_certified_height").await
                >= Some(paid.header().height.0)
        };
        until("the member has the settled batch", has_it).await;
        let path = format!("/v1/positions/{}", paid.position());
        let answer = http_get(stage.config(member).api_listen, &path).await.unwrap();
        assert!(answer.contains(&paid.id.to_string()), "{answer}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_quorum_of_old_disks_waits_for_the_ledger_and_contradicts_nothing_settled() {
    let mut stage = Stage::start(committee_of(4)).await;
    let paid = stage.till.confirm(1).await.remove(0);
    stage.round_once("it settles", |it| it.settled_head > paid.position()).await;
    stage.cluster.kill_ledger().await;
    stage.hit_all(Action::Kill).await;
    stage.cluster.apply(Action::RollbackDisk, Target::members(OLD)).await.unwrap();
    assert_that_they_wait(&stage, &OLD).await;
    stage.cluster.heal_all().await.unwrap();
    assert_that_they_catch_up(&stage, &paid).await;
}

async fn go_on_for_one_start_by_signals_to(signalled: &[u8]) {
    let mut stage = Stage::start(committee_of(4)).await;
    stage.till.confirm(1).await;
    stage.cluster.kill_ledger().await;
    for is_signalled in [true, false] {
        stage.hit_all(Action::Kill).await;
        stage.hit_all(Action::Restart).await;
        assert_that_they_wait(&stage, &[0, 1, 2, 3]).await;
        if is_signalled {
            for &member in signalled {
                kill_process(stage.pid(MemberId(member)), Signal::USR1).unwrap();
            }
            stage.till.confirm(1).await;
        }
    }
    stage.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_operators_signals_let_the_committee_go_on_for_one_start() {
    go_on_for_one_start_by_signals_to(&[1, 2, 3]).await;
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "gave up waiting until payments are confirmed")]
async fn known_issue_the_signals_of_2f_operators_do_not_let_the_committee_go_on() {
    go_on_for_one_start_by_signals_to(&[2, 3]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_committee_that_keeps_a_quorum_running_needs_no_ledger_through_restarts_and_changes() {
    let mut stage = Stage::start(committee_of(4)).await;
    let paying = stage.till.keep_paying();
    stage.cluster.kill_ledger().await;
    for _ in 0..2 {
        for member in stage.everyone().iter() {
            stage.hit(Action::Kill, member).await;
            stage.hit(Action::Restart, member).await;
            stage.until_refusing(member, None).await;
        }
        stage.hit(Action::Rotate, MemberId(0)).await;
        stage.cluster.finish_change().await.unwrap();
        stage.client.refresh_committees().await.unwrap();
        stage.till.confirm(1).await;
    }
    drop(paying);
    stage.finish().await;
}

/// An operator wrongly lets them go on, so their logs never stand still.
#[tokio::test(flavor = "multi_thread")]
async fn old_disks_that_go_on_with_a_closed_epoch_learn_of_its_end_from_the_ledger() {
    let mut stage = Stage::start(committee_of(4)).await;
    stage.hit(Action::Rotate, MemberId(3)).await;
    stage.cluster.finish_change().await.unwrap();
    let closed = stage.cluster.committees().last_closing().unwrap().header().height;
    stage.round_once("the next epoch settles", |it| it.settled_height > closed).await;
    stage.cluster.kill_ledger().await;
    stage.hit_all(Action::Kill).await;
    let (member, admin) = (MemberId(0), stage.config(MemberId(0)).admin_listen);
    let logged = stage.log(member).len();
    stage.cluster.apply(Action::RollbackDisk, Target::members(OLD)).await.unwrap();
    stage.go_on_without_ledger().await;
    until("they go on", async || {
        let readiness = http_get(admin, "/readyz").await.unwrap_or_default();
        readiness.ends_with("\nok\n")
    })
    .await;
    stage.cluster.heal_all().await.unwrap();
    until("it learns that", async || stage.log(member)[logged..].contains("an epoch has closed"))
        .await;
}
