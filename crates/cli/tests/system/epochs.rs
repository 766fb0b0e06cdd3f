//! Changes of committee under load, with members that fail around them.

#![expect(clippy::disallowed_types, reason = "a test chooses how many tasks it starts")]

use std::{fs, time::Duration};

use larkspur_archive::{Chunk, Object};
use larkspur_client::{Inclusion, Outcome, Route};
use larkspur_harness::{
    cluster::Options,
    faults::{Action, Target},
    layout::Setting,
};
use larkspur_proof::{MemberId, MemberSet, Preconfirmation};
use tokio::{task::JoinSet, time::sleep};
use tokio_util::sync::CancellationToken;

use crate::{
    archives::start_archiver,
    settlement::{forgetful, released_at_ms, settle_past},
    stage::{Stage, committee_of, http_get, larkspur, metric, until},
    till::Till,
};

async fn change(stage: &mut Stage, action: Action, target: Target) {
    stage.cluster.apply(action, target).await.unwrap();
    stage.cluster.switch_off_leavers().await.unwrap();
}

async fn until_in_epoch(stage: &Stage, member: MemberId, epoch: u64) {
    stage.client.refresh_committees().await.unwrap();
    stage
        .status_once(member, "votes in the newest epoch", |it| it.epoch == epoch && it.voting)
        .await;
}

/// Submits each payment once, until `stop`. All must be confirmed.
pub async fn pay_without_fail(
    till: Till,
    route: Route,
    stop: CancellationToken,
) -> Vec<Preconfirmation> {
    let mut payments = JoinSet::new();
    while stop.run_until_cancelled(sleep(Duration::from_millis(20))).await.is_some() {
        let till = till.clone();
        payments.spawn(async move { till.submit(&till.sign(10, 100), route).await });
    }
    let confirmed = |outcome| match outcome {
        Outcome::Confirmed(confirmed) => confirmed,
        other => panic!("a payment ended as {other:?}"),
    };
    payments.join_all().await.into_iter().flatten().map(confirmed).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn after_three_changes_no_first_member_remains_and_every_payment_has_been_confirmed() {
    let mut stage = Stage::start(Options { replacements: 2, ..committee_of(4) }).await;
    let stop = CancellationToken::new();
    let paying = tokio::spawn(pay_without_fail(stage.till.clone(), Route::Nearest, stop.clone()));
    let mut held = stage.till.confirm(1).await;
    for (action, target) in [
        (Action::Replace, Target::members([0, 1])),
        (Action::Rotate, Target::All),
        (Action::Replace, Target::All),
    ] {
        change(&mut stage, action, target).await;
        held.extend(stage.till.confirm(1).await);
    }
    stop.cancel();
    let paid = paying.await.unwrap();
    assert!((1..=4).all(|epoch| paid.iter().any(|it| it.header().epoch == epoch)));

    // It has only the first committee file, and all the members in that are off.
    let newcomer = stage.cluster.client().unwrap();
    for (proof, epoch) in held.iter().zip(1..) {
        assert_eq!(proof.header().epoch, epoch);
        newcomer.wait_honoured(proof).await.unwrap();
        assert!(matches!(newcomer.check(proof).await, Ok(Inclusion::Settled(_))));
    }
    // The newest file is enough for the ledger's proof of the first epoch.
    let (dir, known) = (tempfile::tempdir().unwrap(), newcomer.committees());
    let newest = serde_json::to_vec(known.newest().file()).unwrap();
    fs::write(dir.path().join("committee.json"), newest).unwrap();
    fs::write(dir.path().join("first.lktx"), held[0].transaction.as_ref().unwrap().bytes())
        .unwrap();
    for command in ["status", "fate", "receipt"] {
        let (code, said) = larkspur(dir.path(), &format!("{command} first.lktx")).await;
        assert_eq!(code, 0, "{command}: {said:?}");
    }
    stage.prove_that_it_signs(MemberId(2)).await;
    stage.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn what_is_pinned_to_a_member_that_stays_is_confirmed_through_a_replacement() {
    let mut stage = Stage::start(Options { replacements: 1, ..committee_of(4) }).await;
    let (stop, route) = (CancellationToken::new(), Route::Pinned(MemberId(2)));
    let paying = tokio::spawn(pay_without_fail(stage.till.clone(), route, stop.clone()));
    change(&mut stage, Action::Replace, Target::members([0])).await;
    stage.till.confirm_by(1, 100, route).await;
    stop.cancel();
    let paid = paying.await.unwrap();
    assert!((1..=2).all(|epoch| paid.iter().any(|it| it.header().epoch == epoch)));
    stage.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_spare_that_reaches_only_the_ledger_does_not_replay_the_history() {
    let mut stage = Stage::start(Options { replacements: 1, ..forgetful(5_000) }).await;
    let old = stage.till.confirm(1).await[0].header().height;
    settle_past(&stage, released_at_ms(&stage).await).await;
    // The last settled batch must itself show that much to be settled.
    settle_past(&stage, stage.round().await.closed_ms).await;
    stage.hit_all(Action::Pause).await;
    stage.hit(Action::Replace, MemberId(0)).await;
    let config = stage.cluster.layout().dir().join("member-0-1/member.toml");
    let spare = larkspur_member::Config::load(&config).unwrap().admin_listen;
    let oldest = async || metric(spare, "larkspur_oldest_height").await;
    until("the spare has a log", async || oldest().await > Some(0)).await;
    assert!(oldest().await > Some(old.0), "it replays the history");
    stage.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leaver_waits_for_its_archive_though_the_stand_in_has_its_log() {
    let settings =
        vec![Setting::new("archives", vec!["../archive"]), Setting::new("tuning.idle_ms", 100)];
    let mut stage = Stage::start(Options { settings, replacements: 1, ..committee_of(4) }).await;
    let leaver = stage.config(MemberId(0)).admin_listen;
    stage.hit(Action::Replace, MemberId(0)).await;
    stage.cluster.finish_change().await.unwrap();
    let closing = stage.cluster.committees().last_closing().unwrap().header().height;
    // The second settlement comes a round after the leaver has seen its own epoch settle.
    for _ in 0..2 {
        let height = stage.till.confirm(1).await[0].header().height;
        let has_seen = async || metric(leaver, "larkspur_settled_height").await >= Some(height.0);
        until("the leaver sees a later batch settle", has_seen).await;
    }
    let readiness = http_get(leaver, "/readyz").await.unwrap();
    assert!(readiness.ends_with("leaving\n"), "it may be switched off: {readiness}");

    let _follower = start_archiver(&stage, "archive").await;
    stage.cluster.switch_off_leavers().await.unwrap();
    let last_chunk = format!("archive/{}", Object::Headers(Chunk::of(closing)));
    assert!(stage.cluster.layout().dir().join(last_chunk).exists());
    stage.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_member_that_slept_while_all_its_peers_were_replaced_comes_back_unaided() {
    let mut stage = Stage::start(Options { replacements: 2, ..committee_of(4) }).await;
    let (sleeper, _paying) = (MemberId(3), stage.till.keep_paying());
    stage.till.confirm(10).await;
    stage.hit(Action::Kill, sleeper).await;
    change(&mut stage, Action::Replace, Target::members([0])).await;
    change(&mut stage, Action::Replace, Target::members([1, 2])).await;
    stage.hit(Action::Restart, sleeper).await;
    until_in_epoch(&stage, sleeper, 3).await;
    stage.prove_that_it_signs(sleeper).await;
    stage.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn disks_that_are_old_empty_or_without_closing_proofs_find_the_newest_epoch_without_the_ledger()
 {
    let mut stage = Stage::start(Options { replacements: 1, ..committee_of(4) }).await;
    let _paying = stage.till.keep_paying();
    let [joiner, wiped, old, damaged] = [0, 1, 2, 3].map(MemberId);
    stage.till.confirm(10).await;
    stage.hit(Action::SnapshotDisk, old).await;
    change(&mut stage, Action::Replace, Target::members([joiner.0])).await;
    // The second rotation erases the first keys.
    change(&mut stage, Action::Rotate, Target::All).await;
    change(&mut stage, Action::Rotate, Target::All).await;
    stage.cluster.kill_ledger().await;
    for (action, member) in
        [(Action::Wipe, joiner), (Action::Wipe, wiped), (Action::RollbackDisk, old)]
    {
        stage.hit(action, member).await;
        until_in_epoch(&stage, member, 4).await;
        stage.cluster.wait_until_ready().await.unwrap();
    }
    stage.hit_all(Action::Kill).await;
    fs::remove_file(stage.config(damaged).data.join("closing-proofs")).unwrap();
    stage.hit_all(Action::Restart).await;
    stage.go_on_without_ledger().await;
    stage.prove_that_it_signs(damaged).await;
    stage.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn everyone_may_be_killed_while_a_plan_is_signed_submitted_or_just_carried_out() {
    hit_everyone_at_each_moment_of_a_change(Action::Kill, committee_of(4)).await;
}

/// Where the host cannot drop unsynced writes, the power loss is a kill.
#[tokio::test(flavor = "multi_thread")]
async fn everyone_may_lose_power_at_the_same_moments() {
    let options = Options { may_lose_power: MemberSet(0b1111), ..committee_of(4) };
    hit_everyone_at_each_moment_of_a_change(Action::PowerLoss, options).await;
}

async fn hit_everyone_at_each_moment_of_a_change(fault: Action, options: Options) {
    let mut stage = Stage::start(options).await;
    let _paying = stage.till.keep_paying();
    let moments = ["is_submitted=false", "is_submitted=true", "an epoch has closed"];
    for (moment, epoch) in moments.into_iter().zip(2..) {
        // A quorum can close the epoch before any one member has been given the plan.
        let count = |stage: &Stage| -> usize {
            stage.everyone().iter().map(|member| stage.log(member).matches(moment).count()).sum()
        };
        let before = count(&stage);
        stage.hit_all(Action::Rotate).await;
        crate::stage::until(moment, async || count(&stage) > before).await;
        stage.hit_all(fault).await;
        stage.hit_all(Action::Restart).await;
        stage.cluster.finish_change().await.unwrap();
        for member in stage.everyone().iter() {
            until_in_epoch(&stage, member, epoch).await;
        }
        stage.cluster.wait_until_ready().await.unwrap();
        assert_eq!(stage.till.confirm(1).await[0].header().epoch, epoch);
    }
    stage.finish().await;
}
