//! Open bugs that only real members show. `docs/known-issues.md` describes each.

use std::time::Duration;

use larkspur_harness::{
    cluster::Options,
    faults::{Action, Target},
};
use larkspur_proof::MemberId;
use tokio::time::timeout;

use crate::stage::{Stage, committee_of};

/// How long a test waits for what its bug prevents.
pub const PATIENCE: Duration = Duration::from_secs(15);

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
    timeout(PATIENCE, learns).await.expect("it does not learn its epoch from its peers");
    stage.prove_that_it_signs(wiped).await;
    stage.finish().await;
}
