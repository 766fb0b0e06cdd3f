//! An archived chunk goes bad and keeps its length, while members have the only good copies (X10, X13).

use std::{fs, path::PathBuf};

use larkspur_api::{member_client, v1};
use larkspur_archive::{Chunk, Object};
use larkspur_harness::faults::Action;
use larkspur_proof::MemberId;

use super::custody::{Poster, forgetful, pass_the_history_bound, wipe};
use crate::{
    damage::flip,
    settlement::fill_files,
    stage::{Stage, until},
};

const ROTTEN: Chunk = Chunk(1);

fn path(stage: &Stage, object: Object) -> PathBuf {
    stage.cluster.layout().ledger_archive().join(object.to_string())
}

/// The archive's writer is down, so nothing repairs the chunk.
async fn with_a_rotten_chunk() -> (Stage, Poster) {
    let mut stage = Stage::start(forgetful()).await;
    let has_chunks = async || (0..3).all(|it| path(&stage, Object::Headers(Chunk(it))).exists());
    until("three chunks are archived", has_chunks).await;
    stage.cluster.kill_ledger().await;
    let batches = path(&stage, Object::Batches(ROTTEN));
    flip(&batches, fs::metadata(&batches).unwrap().len() / 2);
    let poster = Poster::start(&stage, "poster").await;
    (stage, poster)
}

fn url(stage: &Stage, member: MemberId) -> String {
    stage.cluster.committee().file().members[member.index()].url.clone()
}

/// The last height of the first chunk that this member finds the archive to lack.
async fn awaited_height(url: &str) -> u64 {
    let mut height = 0;
    until("it waits for a chunk", async || {
        let status = member_client(url).unwrap().status(v1::StatusRequest {}).await;
        height = status.map_or(0, |it| it.get_ref().awaited_height);
        height > 0
    })
    .await;
    height
}

#[tokio::test(flavor = "multi_thread")]
async fn every_member_reads_a_chunk_before_it_prunes_it() {
    let (stage, _poster) = with_a_rotten_chunk().await;
    fill_files(&stage).await;
    for member in stage.everyone().iter() {
        assert_eq!(awaited_height(&url(&stage, member)).await, ROTTEN.last().0, "{member}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wiped_member_fetches_a_chunk_whose_archived_bytes_are_wrong() {
    let (mut stage, _poster) = with_a_rotten_chunk().await;
    pass_the_history_bound(&stage).await;
    assert_eq!(wipe(&mut stage, MemberId(0)).await, ROTTEN.first());
}

/// None of its files is due, so its pruning waits for nothing.
#[tokio::test(flavor = "multi_thread")]
async fn a_leaver_names_the_chunk_that_it_waits_for() {
    let (mut stage, _poster) = with_a_rotten_chunk().await;
    let leaver = url(&stage, MemberId(0));
    stage.hit(Action::Replace, MemberId(0)).await;
    stage.cluster.finish_change().await.unwrap();
    assert_eq!(awaited_height(&leaver).await, ROTTEN.last().0);
}
