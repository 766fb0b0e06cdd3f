//! Files that a running follower writes again if they are deleted.

use std::fs;

use larkspur_proof::Height;

use crate::stage::{Stage, eventually};

/// Takes `folder` away, waits until the follower has written its files again, and restarts it.
async fn empty_and_restart(stage: &mut Stage, folder: &str) {
    // After a restart, no write of them is still under way.
    stage.start();
    stage.status().await;
    let files = fs::read_dir(stage.watcher_file(folder)).unwrap();
    let files = Vec::from_iter(files.map(|it| it.unwrap().path()));
    assert!(!files.is_empty());
    fs::rename(stage.watcher_file(folder), stage.watcher_file("../deleted")).unwrap();
    let are_back = async || files.iter().all(|it| it.exists()).then_some(());
    eventually("they are back", are_back).await;
    stage.start();
}

#[tokio::test]
async fn a_follower_writes_a_deleted_alarm_again() {
    let (mut stage, mut ours) = Stage::new().await;
    let mut theirs = ours.add(0..2).fork();
    stage.serve(0..4, ours.add(2..4));
    stage.start();
    stage.until_height(Height(2)).await;
    assert_eq!(stage.hand_in(&theirs.add(10..12).confirmed(2)).await.0, 409);
    stage.until_evidence("two_headers").await;
    empty_and_restart(&mut stage, "alarms").await;
    assert!(!stage.alarms().await.is_empty(), "the alarm is forgotten");
    stage.until_evidence("two_headers").await;
}

#[tokio::test]
async fn a_follower_writes_a_deleted_held_proof_again() {
    let (mut stage, mut chain) = Stage::new().await;
    stage.start();
    assert_eq!(stage.hand_in(&chain.add(0..2).confirmed(1)).await.0, 202);
    empty_and_restart(&mut stage, "held").await;
    assert_eq!(stage.metric("held_preconfirmations").await, 1, "the proof is forgotten");
}
