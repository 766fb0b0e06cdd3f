//! Open bugs that only real members show. `docs/known-issues.md` describes each.

use larkspur_harness::{
    cluster::Options,
    faults::{Action, Target},
};
use larkspur_proof::MemberId;

use crate::stage::{Stage, committee_of};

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
