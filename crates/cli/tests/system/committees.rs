//! Committees of several sizes, and members that stop and come back with their disks.

use larkspur_client::{Code, Outcome, Route, Start, Update};
use larkspur_harness::{
    cluster::Options,
    faults::{Action, Target},
    layout::Setting,
};
use larkspur_proof::{MemberId, MemberSet};
use rustix::process::{Signal, kill_process};

use crate::stage::{Stage, committee_of, within};

#[tokio::test]
async fn five_members_confirm_with_one_dead_and_refuse_with_two() {
    let mut stage = Stage::start(committee_of(5)).await;
    stage.hit(Action::Kill, MemberId(4)).await;
    assert_eq!(stage.till.confirm(100).await[0].certified.certificate().signers.len(), 4);

    stage.hit(Action::Kill, MemberId(3)).await;
    stage.until_refusing(MemberId(0), Some(Code::Stalled)).await;
    let outcomes = stage.till.submit(&stage.till.sign(1, 100), Route::Pinned(MemberId(0))).await;
    assert!(
        matches!(&outcomes[0], Outcome::Refused(it) if it.code == Code::Stalled),
        "{outcomes:?}"
    );
    stage.finish().await;
}

#[tokio::test]
async fn a_hundred_members_confirm() {
    let stage = Stage::start(committee_of(100)).await;
    assert_eq!(stage.till.confirm(200).await[0].certified.certificate().signers.len(), 67);
    stage.finish().await;
}

#[tokio::test]
async fn a_killed_member_catches_up_and_signs_again() {
    let mut stage = Stage::start(committee_of(4)).await;
    let _load = stage.till.keep_paying();
    stage.till.confirm(100).await;
    let leader = stage.cluster.leader().await.unwrap();
    stage.hit(Action::Kill, leader).await;
    let missed = stage.till.confirm(100).await.remove(0);
    for _ in 0..100 {
        stage.till.confirm(1).await;
    }

    stage.hit(Action::Restart, leader).await;
    stage.prove_that_it_signs(leader).await;
    let again =
        stage.till.insist(missed.transaction.as_ref().unwrap(), Route::Pinned(leader)).await;
    assert!(matches!(again, Outcome::Confirmed(it) if it.position() == missed.position()));
    stage.finish().await;
}

/// Where the host cannot drop unsynced writes, the power loss is a second kill.
#[tokio::test]
async fn a_whole_committee_restarts_from_its_own_disks_after_a_kill_and_after_a_power_loss() {
    let options = Options { may_lose_power: MemberSet(0b1111), cuttable: true, ..committee_of(4) };
    let mut stage = Stage::start(options).await;
    let _load = stage.till.keep_paying();
    // So that the members' own disks are the only copies of what is certified.
    stage.cluster.cut_from_ledger(stage.everyone()).unwrap();
    for action in [Action::Kill, Action::PowerLoss, Action::Kill, Action::PowerLoss] {
        stage.till.confirm(500).await;
        stage.hit_all(action).await;
        stage.hit_all(Action::Restart).await;
        stage.go_on_without_ledger().await;
    }
    stage.finish().await;
}

#[tokio::test]
async fn a_leader_that_is_told_to_stop_hands_over_and_no_view_fails() {
    // With these, the lead moves only if it is handed over, or the leader's links close.
    let slow = |key| Setting::new(&format!("tuning.{key}"), 600_000);
    let settings = ["term_ms", "timeout_ms", "silence_ms"].map(slow).into();
    let mut stage = Stage::start(Options { settings, ..committee_of(4) }).await;
    let _load = stage.till.keep_paying();
    stage.till.confirm(100).await;
    let leader = stage.cluster.leader().await.unwrap();
    let failed_before = counter(&stage, "larkspur_failed_views_total").await;

    kill_process(stage.pid(leader), Signal::TERM).unwrap();
    let exit = stage.exit().await;
    assert!(exit.contains("exit status: 0"), "{exit}");
    stage.till.confirm(100).await;
    assert_ne!(stage.cluster.leader().await, Some(leader));
    let failed = counter(&stage, "larkspur_failed_views_total").await;
    assert!(failed.iter().all(|member| failed_before.contains(member)), "{failed:?}");
    stage.cluster.apply(Action::Restart, Target::All).await.unwrap();
    stage.finish().await;
}

#[tokio::test]
async fn an_idle_committee_sends_a_few_messages_for_each_empty_batch_and_no_more() {
    /// A batch takes two votes, two shares, a notice of its commit and its leader's proposal. Members
    /// also ask each other the time every second.
    const MESSAGES_A_PEER: f64 = 8.0;
    // A busy machine must not make views fail or get late members pinged, which would be work. The
    // simulator holds a committee that does ping to the same limit.
    let slow = |key| Setting::new(&format!("tuning.{key}"), 600_000);
    let settings = ["timeout_ms", "silence_ms"].map(slow).into();
    let stage = Stage::start(Options { settings, ..committee_of(4) }).await;
    let past = async |height| {
        let is_past = |status: &larkspur_client::MemberStatus| {
            status.certified.as_ref().is_some_and(|it| it.header.height > height)
        };
        stage.status_once(MemberId(0), "certifies", is_past).await.certified.unwrap().header.clone()
    };
    let first = past(larkspur_proof::Height(2)).await;
    let before = counter(&stage, "larkspur_peer_messages_total").await;
    past(first.height.plus(10)).await;
    let after = counter(&stage, "larkspur_peer_messages_total").await;
    let last = past(first.height).await;

    // A view opens with a block of its own whenever the handover takes over `block_ms` to commit (E5).
    // That depends on the machine, so it is the simulator that shows a fast committee to make none.
    let mut feed = stage.client.follow(Start::Height(first.height.next()));
    let (mut parent, mut openings) = (first.clone(), 0);
    while parent.height < last.height {
        let Update::Batch(batch) = within("a batch", feed.next()).await.unwrap() else { continue };
        let header = batch.header();
        openings += u64::from(header.view > parent.view && header.round() == parent.round());
        parent = header.clone();
    }

    // Besides, each second has at most one block for a round, and one that ends a view.
    let (batches, ms) = (last.height.0 - first.height.0, last.log_time_ms - first.log_time_ms);
    assert!(batches - openings <= 2 * (ms / 1000 + 2), "{batches} batches in {ms} ms");
    assert!(openings <= ms / 1000 + 2, "{openings} views in {ms} ms");
    for ((_, before), (_, after)) in before.into_iter().zip(after) {
        let sent = after - before;
        assert!(sent <= 3.0 * MESSAGES_A_PEER * batches as f64, "{sent} for {batches} batches");
    }
    stage.finish().await;
}

/// One counter of each member that is awake, by its process number.
async fn counter(stage: &Stage, name: &str) -> Vec<(u32, f64)> {
    let counters = stage.cluster.counters().await;
    assert_eq!(counters.len(), stage.cluster.awake().len());
    counters.into_iter().map(|(pid, counters)| (pid, counters[name])).collect()
}
