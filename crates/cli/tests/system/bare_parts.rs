//! A committee in which a third of the members have only the ids of some batches (R21).

use larkspur_client::Route;
use larkspur_harness::{cluster::Options, faults::Action};
use larkspur_proof::{MemberId, MemberSet, codec::Codec};
use serde_json::json;

use crate::{
    followers::start_follower,
    stage::{Stage, committee_of, larkspur, metric, until, within},
};

const BEHIND: MemberId = MemberId(3);

/// Nothing is posted until then, so member 2 alone is left with the payloads. The follower reads only
/// from the member that lacks them.
#[tokio::test]
async fn all_settles_if_2f_lose_their_disks_just_after_the_other_f_caught_up_from_bare_parts() {
    let settings = vec!["tuning.bare_parts_from_mbit=0".parse().unwrap()];
    let mut stage = Stage::start(Options { cuttable: true, settings, ..committee_of(4) }).await;
    stage.prove_that_it_signs(BEHIND).await;
    stage.cluster.cut_from_ledger(stage.everyone()).unwrap();
    stage.hit(Action::Partition, BEHIND).await;
    // A link that lasts would only bring the blocks late.
    stage.status_once(MemberId(1), "has lost its link", |it| !it.connected.contains(BEHIND)).await;
    let dir = &stage.cluster.layout().dir().to_owned();
    std::fs::create_dir(dir.join("paid")).unwrap();
    for number in 0..40 {
        let paid = stage.till.confirm_by(5, 100, Route::Pinned(MemberId(1))).await.remove(0);
        std::fs::write(dir.join(format!("paid/{number}.lkpc")), paid.to_bytes()).unwrap();
    }
    stage.hit_all(Action::Heal).await;
    let admin = stage.config(BEHIND).admin_listen;
    let bare = async || metric(admin, "larkspur_bare_batches_total").await >= Some(20);
    until("it has caught up from bare parts", bare).await;

    for (action, member) in [(Action::PowerLoss, 3), (Action::Wipe, 0), (Action::Wipe, 1)] {
        stage.hit(action, MemberId(member)).await;
    }
    stage.cluster.cut_from_ledger(MemberSet::default()).unwrap();
    stage.hit_all(Action::Restart).await;
    stage.cluster.wait_until_ready().await.unwrap();
    let source = &stage.cluster.committee().file().members[BEHIND.index()].url;
    let (_follower, url) = start_follower(&stage, &format!("--data copy --source {source}")).await;
    let settle = format!("settle paid --wait --ledger {url}");
    let settled = within("the follower proves that all settled", larkspur(dir, &settle)).await;
    assert_eq!(settled, (0, vec![json!({ "settled": 40, "unsettled": [] })]));
    assert!(!stage.log(BEHIND).contains(crate::disks::DAMAGE));
    stage.finish().await;
}
