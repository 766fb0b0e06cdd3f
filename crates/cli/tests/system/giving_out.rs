//! With fewer copies a member gathers a batch for its readers, even while it takes no transactions (W28).

use larkspur_api::{Code, Refusal, member_client, v1::StatusRequest};
use larkspur_harness::faults::{Action, Target};
use larkspur_proof::{MemberId, MemberSet, Preconfirmation};

use crate::{
    bare_reads::read_log,
    gathering::{assert_finds, last_height, start, url},
    stage::{until, within},
};

async fn assert_gives_the_log(url: &str, paid: &[Preconfirmation]) {
    let log = within("it has given the log", read_log(url, last_height(paid))).await;
    for paid in paid {
        let batch = &log[paid.header().height.0 as usize - 1];
        assert_eq!(batch.entries.slot(paid.entry), paid.transaction.as_ref());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_member_that_is_short_of_disk_gives_out_its_batches() {
    let ((mut stage, paid), full) = (start(0).await, MemberId(0));
    stage.hit(Action::Kill, full).await;
    stage.configure(full, |config| config.min_free_disk_mib = 1 << 40);
    stage.hit(Action::Restart, full).await;
    stage.until_refusing(full, Some(Code::DiskFull)).await;
    assert_gives_the_log(&url(&stage, 0), &paid).await;
    for paid in &paid {
        assert_finds(&url(&stage, 0), paid).await;
    }
}

/// A leaver's log grows only once the new committee runs, which may need these batches first.
#[tokio::test(flavor = "multi_thread")]
async fn a_leaver_whose_log_stands_still_gives_out_its_batches() {
    let (mut stage, paid) = start(1).await;
    let leaver = url(&stage, 0);
    stage.cluster.apply(Action::Replace, Target::All).await.unwrap();
    // Nothing settles, so the leavers stay.
    stage.cluster.kill_ledger().await;
    stage.cluster.finish_change().await.unwrap();
    stage.cluster.cut_from_ledger(MemberSet::default()).unwrap();
    stage.hit_all(Action::Kill).await;
    until("the leaver's log is old", async || {
        let status = member_client(&leaver).unwrap().status(StatusRequest::default()).await;
        let status = status.unwrap().into_inner();
        status.epoch == 2 && status.refusing == Some(Refusal::from(Code::CatchingUp).into())
    })
    .await;
    assert_gives_the_log(&leaver, &paid).await;
}
