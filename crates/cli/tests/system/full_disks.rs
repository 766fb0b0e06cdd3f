//! Members whose disks fill while nothing settles (W32).

use larkspur_client::{Code, Outcome, Route};
use larkspur_harness::{cluster::Options, faults::Action, layout::Setting};
use larkspur_proof::{MemberId, MemberSet};

use crate::{
    disks::{ballast, free_mib},
    settlement::forgetful,
    stage::{Stage, until},
};

/// The two others have room for ever, and clients would go on paying through them.
#[tokio::test]
async fn a_committee_in_which_two_disks_fill_during_a_stall_resumes_unaided() {
    let (small, roomy) = ([0, 1].map(MemberId), MemberId(2));
    let mut options = Options { may_lose_power: MemberSet::from_iter(small), ..forgetful(10_000) };
    options.settings.push(Setting::new("min_free_disk_mib", 128));
    let mut stage = Stage::start(Options { may_stall_ledger: true, ..options }).await;
    if !small.iter().all(|&member| stage.cluster.can_lose_power(member)) {
        return larkspur_harness::skip_test(
            "this host gives a member no file system of its own to fill",
        );
    }
    let dirs = small.map(|member| stage.cluster.layout().member(member));
    let _ballast = dirs.each_ref().map(|dir| ballast(dir, free_mib(dir) - 220));
    stage.hit_all(Action::LedgerStall).await;

    until("the members with room refuse too", async || {
        assert_eq!(stage.cluster.unexpected_exits(), [""; 0]);
        let outcomes = stage.till.submit(&stage.till.sign(20, 60_000), Route::Pinned(roomy)).await;
        let is_refused =
            |it: &Outcome| matches!(it, Outcome::Refused(it) if it.code == Code::Stalled);
        outcomes.iter().all(is_refused) && stage.log(roomy).contains("no quorum has room")
    })
    .await;
    for member in small {
        stage.until_refusing(member, Some(Code::DiskFull)).await;
    }
    stage.hit(Action::Kill, small[0]).await;
    stage.hit(Action::Restart, small[0]).await;
    stage.until_refusing(small[0], Some(Code::DiskFull)).await;

    stage.hit_all(Action::LedgerResume).await;
    let forced = stage.till.sign(1, 100).remove(0);
    stage.till.note(stage.client.force(&forced).await.unwrap().position(), *forced.id());
    for member in small {
        stage.till.confirm_by(1, 100, Route::Pinned(member)).await;
    }
    stage.finish().await;
}
