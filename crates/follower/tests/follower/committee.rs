//! Members that fork, repeat a transaction, or forge a certificate.

use std::{fs, io::Read, os::unix::fs::FileExt, sync::Arc};

use larkspur_follower::Role;
use larkspur_proof::{Digest, Entries, Height};
use serde_json::json;

use crate::stage::{Stage, eventually};

#[tokio::test]
async fn a_member_behind_on_another_fork_is_noticed_and_the_alarm_outlives_a_restart() {
    let (mut stage, mut ours) = Stage::new().await;
    let mut theirs = ours.add(0..2).fork();
    stage.serve(0..3, ours.add(2..4).add(0..0).add(4..5).add(5..6));
    stage.show(3..4, &theirs);
    stage.start();
    stage.until_height(Height(5)).await;
    assert_eq!(stage.alarms().await, []);

    stage.show(3..4, theirs.add(10..12).add(0..0));
    assert_eq!(stage.until_evidence("two_headers").await, [1, 2]);
    eventually("repeats", async || (stage.metric("conflicts_total").await > 3).then_some(())).await;
    assert_eq!(stage.metric("alarms").await, 1, "the same fork raises only one alarm");

    stage.show(3..4, &ours);
    stage.start();
    assert_eq!(stage.until_evidence("two_headers").await, [1, 2]);
    stage.serve(0..3, ours.add(6..7));
    stage.until_height(Height(6)).await;
}

#[tokio::test]
async fn a_feed_that_changes_sides_is_not_followed() {
    let (mut stage, mut ours) = Stage::new().await;
    let mut theirs = ours.add(0..2).fork();
    stage.serve(0..4, ours.add(2..4));
    stage.start();
    stage.until_height(Height(2)).await;

    // The newest header alone fits ours. Only the feed shows the break.
    stage.serve(0..4, theirs.add(10..12).add(0..0).add(0..0));
    assert_eq!(stage.until_evidence("broken_chain").await, [1, 2]);
    assert_eq!(stage.status().await["height"], 2);
}

#[tokio::test]
async fn the_other_side_is_not_followed_after_a_restart_either() {
    let (mut stage, mut ours) = Stage::new().await;
    let mut theirs = ours.add(0..2).fork();
    stage.serve(0..4, ours.add(2..4));
    stage.start();
    stage.until_height(Height(2)).await;
    stage.stop();

    stage.serve(0..4, theirs.add(10..12).add(0..0).add(0..0));
    stage.start();
    assert_eq!(stage.until_evidence("broken_chain").await, [1, 2]);
    assert_eq!(stage.status().await["height"], 2);
}

#[tokio::test]
async fn a_transaction_certified_again_after_a_restart_is_noticed() {
    let (mut stage, mut ours) = Stage::new().await;
    stage.serve(0..4, ours.add(0..3).add(3..5));
    stage.start();
    stage.until_height(Height(2)).await;
    stage.start();
    stage.serve(0..4, ours.fork().add(5..6).add(1..2));
    assert_eq!(stage.until_evidence("two_positions").await, [1, 2]);
}

#[tokio::test]
async fn a_duplicate_is_not_stored_before_its_alarm_is() {
    let (mut stage, mut ours) = Stage::new().await;
    stage.serve(0..4, ours.add(0..2));
    stage.start();
    stage.until_height(Height(1)).await;
    let obstacle = stage.watcher_file("alarms/temporary");
    fs::create_dir(&obstacle).unwrap();
    stage.serve(0..4, ours.add(1..3));
    stage.until_alarm("two_positions").await;
    // Time enough to store the batch.
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    stage.stop();
    fs::remove_dir(obstacle).unwrap();
    stage.start();
    stage.until_alarm("two_positions").await;
}

#[tokio::test]
async fn a_transaction_twice_in_one_batch_is_noticed() {
    let (mut stage, mut ours) = Stage::new().await;
    let twice = vec![ours.fixture.transaction(0, 9_000); 2];
    ours.batches.push(ours.log.append(1_000, twice));
    stage.serve(0..4, &ours);
    stage.start();
    assert_eq!(stage.until_evidence("two_positions").await, [0, 1, 2]);
}

#[tokio::test]
async fn a_header_that_follows_but_commits_to_another_history_is_not_taken() {
    let (mut stage, mut ours) = Stage::new().await;
    let (time_ms, empty) = (ours.add(0..2).log.last.log_time_ms, Entries::new(vec![], vec![]));
    let batch = ours.log.append_with(time_ms + 1, empty, |it| it.history_root = Digest([1; 32]));
    ours.batches.push(batch);
    stage.serve(0..4, &ours);
    stage.start();
    stage.until_alarm("false_history").await;
    assert_eq!(stage.status().await["certified"]["height"], 1);
}

#[tokio::test]
async fn a_lone_byzantine_member_neither_raises_an_alarm_nor_stops_the_watcher() {
    let (mut stage, mut ours) = Stage::new().await;
    let mut forged = ours.clone();
    forged.log.signers = vec![3];
    forged.add(10..12).add(0..0).add(0..0);
    for batch in &mut forged.batches {
        Arc::make_mut(&mut batch.certified).certificate.signers.0 = 0b1011;
    }
    stage.serve(3..4, &forged);
    stage.start();
    stage.until_status("members_answering", json!([0, 1, 2])).await;
    stage.serve(0..3, ours.add(0..2).add(2..4));
    stage.until_settled(&ours).await;
    assert_eq!(stage.alarms().await, []);
}

#[tokio::test]
async fn a_damaged_log_is_read_again() {
    let (mut stage, mut ours) = Stage::new().await;
    stage.serve(0..4, ours.add(0..2));
    stage.start();
    stage.until_height(Height(1)).await;
    stage.stop();
    let manifest = stage.watcher_file("log/manifest");
    assert!(manifest.exists());
    fs::write(manifest, b"torn").unwrap();
    stage.start();
    stage.serve(0..4, ours.add(2..4));
    stage.until_height(Height(2)).await;
}

#[tokio::test]
async fn two_members_are_compared_though_neither_serves_its_batches() {
    let (mut stage, mut ours) = Stage::new().await;
    stage.serve(0..4, ours.add(0..2));
    stage.start();
    stage.until_height(Height(1)).await;
    stage.stop();
    let mut theirs = ours.fork();
    stage.show(0..2, ours.add(2..3).add(3..4));
    stage.show(2..4, theirs.add(10..11).add(11..12));
    stage.start();
    assert_eq!(stage.until_evidence("two_headers").await, [1, 2]);
}

/// Flips one bit of `bytes`, where they first are in the stopped watcher's log.
fn damage(stage: &Stage, bytes: &[u8]) {
    let (path, mut log) = (stage.watcher_file("log/000000000001.log"), Vec::new());
    let file = fs::File::options().read(true).write(true).open(path).unwrap();
    (&file).take(1 << 20).read_to_end(&mut log).unwrap();
    let at = log.windows(bytes.len()).position(|it| it == bytes).unwrap();
    file.write_all_at(&[log[at] ^ 1], at as u64).unwrap();
}

#[tokio::test]
async fn damage_to_its_oldest_batch_does_not_cost_the_only_copy_of_a_later_one() {
    let (mut stage, mut ours) = Stage::new().await;
    stage.config.role = Role::Follower;
    stage.settle(ours.add(0..2)).await;
    stage.serve(0..4, ours.add(2..4).add(4..6));
    stage.start();
    stage.until_height(Height(3)).await;
    stage.stop();
    damage(&stage, &ours.batches[0].header().entries_root.0);
    damage(&stage, ours.batches[0].entries.transactions()[0].bytes());

    stage.show(0..4, &ours);
    stage.config.role = Role::Watcher;
    stage.start();
    assert_eq!(stage.status().await["height"], 3, "it discarded its log");
    stage.until_settled(&ours).await;
}

/// The ledger has no copy, and the duplicate check needs the batch.
#[tokio::test]
async fn a_damaged_batch_with_live_ids_is_fetched_from_the_members_and_its_ids_still_count() {
    for are_ids_lost in [false, true] {
        let (mut stage, mut ours) = Stage::new().await;
        stage.config.role = Role::Follower;
        stage.serve(0..4, ours.add(0..2).add(2..4).add(4..6));
        stage.start();
        stage.until_height(Height(3)).await;
        stage.stop();
        let transaction = &ours.batches[1].entries.transactions()[0];
        damage(&stage, transaction.bytes());
        if are_ids_lost {
            damage(&stage, &transaction.id().hash().0[..16]);
        }

        stage.serve(0..4, ours.fork().add(2..3));
        stage.start();
        assert_eq!(stage.until_evidence("two_positions").await, [1, 2]);
    }
}

/// The three newest headers could be on one chain.
#[tokio::test]
async fn two_stalled_members_at_different_heights_are_compared() {
    let (mut stage, mut ours) = Stage::new().await;
    let mut theirs = ours.add(0..2).fork();
    stage.show(0..1, ours.add(2..3));
    stage.show(1..2, ours.add(0..0).add(0..0));
    stage.show(2..3, theirs.add(10..11).add(0..0).add(0..0).add(0..0).add(0..0));
    stage.start();
    assert_eq!(stage.until_evidence("two_headers").await, [1, 2]);
}
