//! Pruning at a follower that reads an archive, and writes none (X13).

use std::{fs, path::Path};

use larkspur_archive::{Chunk, Object};
use larkspur_proof::Height;
use serde_json::Value;

use super::{custody::forgetful, faults::chain};
use crate::{
    followers::start_follower_with_urls,
    settlement::fill_files,
    stage::{Stage, http_get, until},
};

/// It leaves out what the archive's writer renames meanwhile.
fn copy(from: &Path, to: &Path) {
    fs::create_dir(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        match entry.path().is_dir() {
            true => copy(&entry.path(), &to.join(entry.file_name())),
            false => _ = fs::copy(entry.path(), to.join(entry.file_name())),
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_that_reads_an_old_copy_of_the_archive_prunes_what_the_members_have_pruned() {
    let stage = Stage::start(forgetful()).await;
    let (layout, node) = (stage.cluster.layout(), chain(&stage).url());
    let exists = |object: Object| layout.ledger_archive().join(object.to_string()).exists();
    until("the archive has a head", async || exists(Object::Head)).await;
    let old = layout.dir().join("old");
    copy(&layout.ledger_archive(), &old);
    let lacks = |it: &Chunk| !old.join(Object::Headers(*it).to_string()).exists();
    let lacked: Height = (0..).map(Chunk).find(lacks).unwrap().first();
    until("the log outgrows the copy", async || exists(Object::Headers(Chunk::of(lacked)))).await;

    let flags =
        format!("--data new --read-archive old --retention-seconds 1 --ethereum-url {node}");
    let (_follower, urls) = start_follower_with_urls(&stage, &flags).await;
    let address = urls["url"].as_str().unwrap().trim_start_matches("http://").parse().unwrap();
    // The members must prune past the end of its first file, and theirs may end earlier.
    for _ in 0..2 {
        fill_files(&stage).await;
    }
    let has_pruned = async || {
        let answer = http_get(address, "/v1/status").await.unwrap();
        let status: Value = serde_json::from_str(answer.split_once("\r\n\r\n").unwrap().1).unwrap();
        status["oldest_height"].as_u64() > Some(lacked.0)
    };
    until("it prunes beyond the copy", has_pruned).await;
}
