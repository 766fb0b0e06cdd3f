//! Committees in which f+1 members' logs wait for room, so that only their own pruning can help (W32).

use std::time::{Duration, SystemTime};

use larkspur_client::Route;
use larkspur_harness::{cluster::Options, faults::Action, layout::Setting};
use larkspur_proof::{MemberId, MemberSet};

use crate::{
    disks::{ballast, free_mib},
    settlement::{forgetful, released_at_ms},
    stage::{Stage, until},
};

const SMALL: [MemberId; 2] = [MemberId(0), MemberId(1)];

/// The ledger is stalled, and three log files have been confirmed since.
async fn with_backlog() -> Option<Stage> {
    let mut options = Options { may_lose_power: MemberSet::from_iter(SMALL), ..forgetful(10_000) };
    options.settings.push(Setting::new("min_free_disk_mib", 128));
    options.round = Duration::from_secs(2);
    let mut stage = Stage::start(Options { may_stall_ledger: true, ..options }).await;
    if !SMALL.iter().all(|&member| stage.cluster.can_lose_power(member)) {
        larkspur_harness::skip_test("this host gives a member no file system of its own to fill");
        return None;
    }
    stage.till.confirm(1).await;
    stage.hit_all(Action::LedgerStall).await;
    for _ in 0..90 {
        stage.till.confirm_by(20, 60_000, Route::Pinned(MemberId(2))).await;
    }
    Some(stage)
}

/// Fills the disks but for `left_mib`, and lets the stalled ledger go on.
async fn prunes_unaided(mut stage: Stage, left_mib: u64) {
    let dirs = SMALL.map(|member| stage.cluster.layout().member(member));
    let ballast = dirs.each_ref().map(|dir| ballast(dir, free_mib(dir) - left_mib));
    stage.hit_all(Action::LedgerResume).await;
    for member in SMALL {
        until("it has pruned", async || stage.status(member).await.oldest_height.0 > 1).await;
    }
    drop(ballast);
    stage.till.confirm(1).await;
    stage.finish().await;
}

/// Their logs can take nothing more, but hold a batch that releases the backlog once it is settled.
#[tokio::test]
async fn members_prune_by_a_round_that_they_have_no_room_to_absorb() {
    let Some(mut stage) = with_backlog().await else { return };
    let due_ms = released_at_ms(&stage).await;
    // An earlier round would release the oldest file while they still have room.
    let due = SystemTime::UNIX_EPOCH + Duration::from_millis(due_ms);
    until("the backlog has expired", async || SystemTime::now() >= due).await;
    stage.hit_all(Action::LedgerResume).await;
    let late = stage.round_once("a round closes after that", |it| it.closed_ms >= due_ms).await;
    until("a batch has absorbed it", async || {
        stage.till.confirm(1).await[0].certified.header().first.round >= late.round
    })
    .await;
    stage.hit_all(Action::LedgerStall).await;
    prunes_unaided(stage, 0).await;
}

/// All that they hold is within the history bound until their logs have absorbed a later round.
#[tokio::test]
async fn members_spend_their_last_margin_on_the_round_that_releases_their_logs() {
    let Some(stage) = with_backlog().await else { return };
    prunes_unaided(stage, 6).await;
}
