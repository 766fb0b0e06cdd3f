//! Open bugs of followers, and of their clients. `docs/known-issues.md` describes each.

mod archives;
mod buckets;
mod gaps;

use std::{fs, time::Duration};

use larkspur_archive::{Chunk, Object};
use larkspur_client::{Client, Code, Error, Key};
use larkspur_follower::{Begin, Role};
use larkspur_proof::{Committee, Height, Preconfirmation};

use crate::{
    archive::{archiving, settle_and_absorb, until_whole},
    stage::{Stage, eventually},
};

/// How long a test waits for what its bug prevents. The follower tries again every 50 ms.
const PATIENCE: Duration = Duration::from_secs(10);

/// Fails with `complaint` if the follower goes on answering `internal`.
async fn assert_repairs(client: &Client, held: &Preconfirmation, complaint: &str) {
    let ask = async || client.ledger_inclusion(Key::Position(held.position())).await;
    let is_answer = |it: &Result<Option<_>, Error>| match it {
        Ok(found) => found.is_some(),
        Err(error) => error.code() == Some(Code::Internal),
    };
    _ = eventually("it has started", async || Some(ask().await).filter(is_answer)).await;
    let proved = eventually(complaint, async || ask().await.ok()?);
    assert_eq!(*proved.await.id(), held.id);
}

#[tokio::test]
async fn a_follower_repairs_a_stored_round() {
    let (mut stage, mut chain) = Stage::new().await;
    let (client, _) = stage.serve_settled().await;
    stage.config.begin = Begin::First;
    stage.start();
    settle_and_absorb(&stage, chain.add(0..2)).await;
    let (held, settling_round) = (chain.confirmed(1), chain.log.last.round());
    let later = chain.add(2..3).batches.len();
    settle_and_absorb(&stage, &mut chain).await;
    let later = Key::Id(chain.confirmed(later).id);
    eventually("it has a later round", async || client.ledger_inclusion(later).await.ok()?).await;

    stage.stop();
    let file = stage.watcher_file(&format!("settled/{}", Object::Round(settling_round)));
    let mut bytes = fs::read(&file).unwrap();
    bytes[50] ^= 1;
    fs::write(file, bytes).unwrap();
    stage.start();
    assert_repairs(&client, &held, "the round is never fetched again").await;
}

/// On Ethereum, the committee file names a follower in the ledger's place.
#[tokio::test]
async fn the_follower_in_the_ledgers_place_repairs_a_batch() {
    let (mut stage, mut chain, _) = archiving().await;
    let (client, url) = stage.serve_settled().await;
    stage.start();
    // The first batch's ids expire, so the duplicate check does not need it.
    let much_later = chain.add(0..1).log.append(1_000_000, Vec::new());
    chain.batches.push(much_later);
    settle_and_absorb(&stage, &mut chain).await;
    settle_and_absorb(&stage, chain.add(0..0)).await;
    let whole = Chunk::of(chain.log.last.height).last();
    while chain.log.last.height < whole {
        chain.add(0..0);
    }
    stage.serve(0..4, &chain);
    until_whole(&stage, whole.0).await;
    let first = Key::Position(chain.confirmed(1).position());
    eventually("it proves it", async || client.ledger_inclusion(first).await.ok()?).await;

    stage.stop();
    let (file, part) =
        (stage.watcher_file("log/000000000001.log"), chain.batches[0].entries.transactions());
    let (mut log, part) = (fs::read(&file).unwrap(), part[0].bytes());
    let at = log.windows(part.len()).position(|it| it == part).unwrap();
    log[at] ^= 1;
    fs::write(file, log).unwrap();
    let mut names_itself = stage.committee.file().clone();
    names_itself.ledger.url = url;
    stage.config.committee = Committee::new(names_itself).unwrap().into();
    stage.config.read_archive = stage.config.archive.clone();
    stage.start();
    assert_repairs(&client, &chain.confirmed(1), "it asks only itself for the batch").await;
}

#[tokio::test]
async fn a_rival_closing_proof_stops_a_follower_only_until_its_side_settles() {
    let (mut stage, mut chain) = Stage::new().await;
    let mut rival = chain.add(0..2).fork();
    stage.hand_over(&mut chain, 4..8).await;
    stage.serve(0..8, chain.add(2..4));
    stage.hand_over(&mut rival, 8..12).await;
    (stage.config.role, stage.config.begin) = (Role::Follower, Begin::First);
    stage.start();
    stage.until_height(Height(3)).await;

    let mut lying = chain.clone();
    lying.batches.push(rival.batches[1].clone());
    stage.serve(0..8, &lying);
    stage.until_alarm("two_headers").await;
    stage.serve(0..8, chain.add(4..5));
    stage.settle(&chain).await;
    stage.until_height(Height(4)).await;
}
