//! Open bugs that only real members show. `docs/known-issues.md` describes each.

use larkspur_harness::{
    cluster::Options,
    faults::{Action, Target},
    layout::Setting,
};
use larkspur_proof::MemberId;

use crate::{
    settlement::{forgetful, released_at_ms, settle_past},
    stage::{Stage, committee_of},
};

#[tokio::test(flavor = "multi_thread")]
async fn once_the_founders_have_left_a_wiped_member_needs_no_ledger() {
    let mut stage = Stage::start(Options { replacements: 1, ..committee_of(4) }).await;
    stage.cluster.apply(Action::Replace, Target::All).await.unwrap();
    stage.cluster.switch_off_leavers().await.unwrap();
    assert_eq!(stage.till.confirm(1).await[0].header().epoch, 2);
    stage.cluster.kill_ledger().await;
    let wiped = MemberId(0);
    stage.hit(Action::Wipe, wiped).await;
    stage.status(wiped).await;
    let learns = stage.status_once(wiped, "is in the newest epoch", |it| it.epoch == 2);
    learns.await;
    stage.prove_that_it_signs(wiped).await;
    stage.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "it has skipped a batch that no archive has")]
async fn known_issue_with_the_stand_in_an_empty_log_skips_what_the_archives_lack() {
    let mut options = forgetful(10_000);
    options.settings.push(Setting::new("archives", vec!["../nowhere"]));
    let (mut stage, wiped) = (Stage::start(options).await, MemberId(0));
    let old = stage.till.confirm(1).await[0].header().height;
    settle_past(&stage, released_at_ms(&stage).await).await;
    // The last settled batch must itself show that much to be settled.
    settle_past(&stage, stage.round().await.closed_ms).await;
    stage.hit(Action::Wipe, wiped).await;
    stage.cluster.wait_until_ready().await.unwrap();
    let start = stage.status_once(wiped, "votes", |it| it.voting).await.oldest_height;
    assert!(start <= old, "it has skipped a batch that no archive has");
}
