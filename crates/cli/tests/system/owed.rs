//! A member that starts takes bare parts, and is ready once it has the rest (R23).

use larkspur_client::Route;
use larkspur_harness::{cluster::Options, faults::Action};
use larkspur_proof::{MemberId, MemberSet};

use crate::stage::{Stage, committee_of, metric};

/// Nothing is posted meanwhile, so every part must come from its peers.
#[tokio::test]
async fn a_member_that_has_lost_its_disk_is_ready_once_it_has_gathered_what_it_owes() {
    let settings = vec!["tuning.bare_parts_from_mbit=0".parse().unwrap()];
    let options = Options { copies: Some(4), cuttable: true, settings, ..committee_of(7) };
    let mut stage = Stage::start(options).await;
    stage.cluster.cut_from_ledger(stage.everyone()).unwrap();
    for entry in (0..21).map(|nth| MemberId(nth % 7)) {
        stage.till.confirm_by(5, 100, Route::Pinned(entry)).await;
    }
    let member = MemberId(0);
    stage.hit(Action::Wipe, member).await;
    stage.hit_all(Action::Restart).await;
    stage.cluster.wait_until_ready().await.unwrap();
    let bare = metric(stage.config(member).admin_listen, "larkspur_bare_batches_total").await;
    assert!(bare >= Some(21), "member {member} caught up from ids");
    assert!(stage.log(member).contains("every owed batch is whole here"));
    stage.cluster.cut_from_ledger(MemberSet::default()).unwrap();
    stage.finish().await;
}

/// With a quorum of copies, the other three have no slack (R24).
#[tokio::test]
async fn a_member_that_has_hurried_gets_the_payloads_that_it_missed() {
    let settings = vec!["tuning.bare_parts_from_mbit=0".parse().unwrap()];
    let mut stage = Stage::start(Options { cuttable: true, settings, ..committee_of(4) }).await;
    stage.cluster.cut_from_ledger(stage.everyone()).unwrap();
    let late = MemberId(3);
    stage.hit(Action::Kill, late).await;
    for _ in 0..20 {
        stage.till.confirm_by(5, 100, Route::Pinned(MemberId(1))).await;
    }
    stage.hit_all(Action::Restart).await;
    stage.cluster.wait_until_ready().await.unwrap();
    assert!(stage.log(late).contains("every owed batch is whole here"));
    stage.cluster.cut_from_ledger(MemberSet::default()).unwrap();
    stage.finish().await;
}
