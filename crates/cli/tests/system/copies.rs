//! A committee with fewer copies than a quorum, while no ledger has what it confirms.

use larkspur_client::Route;
use larkspur_harness::{
    cluster::Options,
    faults::{Action, Target},
};
use larkspur_proof::{MemberId, MemberSet};

use crate::stage::{Stage, committee_of, metric};

/// A restart forgets every claim, so nobody knows any longer who has which payload.
#[tokio::test]
async fn all_settles_if_everyone_is_killed_and_f_members_lose_their_disks() {
    let settings = vec!["tuning.bare_parts_from_mbit=0".parse().unwrap()];
    let options = Options { copies: Some(4), cuttable: true, settings, ..committee_of(7) };
    let mut stage = Stage::start(options).await;
    stage.cluster.cut_from_ledger(stage.everyone()).unwrap();
    let admins = Vec::from_iter(stage.everyone().iter().map(|it| stage.config(it).admin_listen));
    // No member has been behind, so each bare part is that of a block which was voted for without it.
    let mut bare_batches = 0;
    for entry in (0..7).cycle().take(700).map(MemberId) {
        stage.till.confirm_by(5, 100, Route::Pinned(entry)).await;
        bare_batches = 0;
        for &admin in &admins {
            bare_batches += metric(admin, "larkspur_bare_batches_total").await.unwrap();
        }
        if bare_batches >= 21 {
            break;
        }
    }
    assert!(bare_batches >= 21, "members stored only {bare_batches} batches with bare parts");

    let paying = stage.till.keep_paying();
    stage.till.confirm(1).await;
    stage.hit_all(Action::Kill).await;
    drop(paying);
    stage.cluster.apply(Action::Wipe, Target::members([2, 3])).await.unwrap();
    stage.cluster.cut_from_ledger(MemberSet::default()).unwrap();
    stage.finish().await;
}
