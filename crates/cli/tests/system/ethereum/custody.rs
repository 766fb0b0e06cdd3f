//! The contract keeps no batch, so no node may drop or skip one that the archives lack.

use std::{fs, net::SocketAddr, process::Stdio};

use larkspur_archive::{Chunk, Object};
use larkspur_client::{EthereumNode, MemberStatus};
use larkspur_harness::{cluster::Options, faults::Action, layout::Setting};
use larkspur_proof::{Height, MemberId, RoundHeader};
use serde_json::Value;
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::{Child, Command},
};

use super::{
    faults::{chain, settle_a_payment},
    on_ethereum,
};
use crate::{
    settlement::{fill_files, released_at_ms},
    stage::{BINARY, Stage, http_get, metric, until, within},
};

/// Ids soon expire, members keep nothing longer than they must, and idle chunks soon fill.
pub fn forgetful() -> Options {
    let settings = vec![Setting::new("retention_seconds", 1), Setting::new("tuning.idle_ms", 100)];
    let mut options = Options { settings, replacements: 1, ..on_ethereum(1) };
    options.parameters.max_lifetime_ms = 10_000;
    options
}

/// A watcher that posts, and has no archive.
pub struct Poster {
    _process: Child,
    address: SocketAddr,
}

impl Poster {
    pub async fn start(stage: &Stage, data: &str) -> Self {
        let (layout, mut command) = (stage.cluster.layout(), Command::new(BINARY));
        let fixed = "--json watch --committee committee.json --listen 127.0.0.1:0";
        command.args(fixed.split(' ')).args(["--retention-seconds", "1", "--data", data]);
        command.args(["--ethereum-url", &chain(stage).url(), "--ethereum-key"]);
        command.arg(layout.ethereum_key()).current_dir(layout.dir());
        command.stdin(Stdio::null()).stdout(Stdio::piped()).kill_on_drop(true);
        let mut process = command.spawn().unwrap();
        let line = BufReader::new(process.stdout.as_mut().unwrap()).lines().next_line().await;
        let urls: Value = serde_json::from_str(&line.unwrap().expect("it starts")).unwrap();
        let address = urls["url"].as_str().unwrap().trim_start_matches("http://").parse().unwrap();
        Self { _process: process, address }
    }

    pub async fn status(&self, field: &str) -> u64 {
        let answer = http_get(self.address, "/v1/status").await.unwrap();
        let status: Value = serde_json::from_str(answer.split_once("\r\n\r\n").unwrap().1).unwrap();
        status[field].as_u64().unwrap()
    }
}

async fn round_once(stage: &Stage, holds: impl Fn(&RoundHeader) -> bool) -> RoundHeader {
    let (node, mut found) = (stage.cluster.ethereum().unwrap(), None);
    until("the contract has that round", async || {
        found = node.newest().await.ok().flatten().filter(&holds);
        found.is_some()
    })
    .await;
    found.unwrap()
}

/// Waits until every batch so far is below the history bound (R18), by every member's newest batch.
pub async fn pass_the_history_bound(stage: &Stage) {
    let released_ms = released_at_ms(stage).await + 1_000;
    let closed = round_once(stage, |it| it.closed_ms >= released_ms).await.round;
    let settling = round_once(stage, |it| it.settled_head.round >= closed).await.round;
    let has_it =
        |it: &MemberStatus| it.certified.as_ref().is_some_and(|it| it.header.round() >= settling);
    for member in stage.everyone().iter() {
        stage.status_once(member, "absorbs that round", has_it).await;
    }
}

/// Wipes a member's disk, and gives the first height of its log once it has recovered.
pub async fn wipe(stage: &mut Stage, member: MemberId) -> Height {
    stage.hit(Action::Wipe, member).await;
    stage.cluster.wait_until_ready().await.unwrap();
    stage.status_once(member, "votes", |it| it.voting).await.oldest_height
}

#[tokio::test(flavor = "multi_thread")]
async fn leavers_stay_and_joiners_fetch_all_that_the_archive_lacks() {
    let mut stage = Stage::start(forgetful()).await;
    stage.cluster.kill_ledger().await;
    let _poster = Poster::start(&stage, "poster").await;
    let paid = stage.till.confirm(1).await.remove(0);
    pass_the_history_bound(&stage).await;

    let (seat, leaver) = (MemberId(0), stage.config(MemberId(0)).admin_listen);
    stage.hit(Action::Replace, seat).await;
    stage.cluster.finish_change().await.unwrap();
    let closing = stage.cluster.committees().last_closing().unwrap().header().height;
    // The second settlement comes a round after the leaver has seen its own epoch settle.
    for _ in 0..2 {
        let height = stage.till.confirm(1).await[0].header().height;
        let has_seen = async || metric(leaver, "larkspur_settled_height").await >= Some(height.0);
        until("the leaver sees a later batch settle", has_seen).await;
    }
    let readiness = http_get(leaver, "/readyz").await.unwrap();
    assert!(readiness.ends_with("leaving\n"), "it may be switched off: {readiness}");
    stage.client.refresh_committees().await.unwrap();
    let joiner = stage.status_once(seat, "has its seat", |it| it.epoch == 2 && it.voting).await;
    assert!(joiner.oldest_height <= paid.header().height);

    stage.cluster.heal_all().await.unwrap();
    stage.cluster.switch_off_leavers().await.unwrap();
    let last_chunk = Object::Headers(Chunk::of(closing)).to_string();
    assert!(stage.cluster.layout().ledger_archive().join(last_chunk).exists());
    stage.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn members_that_lose_their_disks_in_turn_skip_only_what_the_archive_has() {
    let mut stage = Stage::start(forgetful()).await;
    let archive = stage.cluster.layout().ledger_archive();
    let path = |object: Object| archive.join(object.to_string());
    let has_chunks = async || (0..3).all(|it| path(Object::Headers(Chunk(it))).exists());
    until("three chunks are archived", has_chunks).await;
    stage.cluster.kill_ledger().await;
    // Its head is beyond the gap.
    fs::remove_file(path(Object::Batches(Chunk(1)))).unwrap();
    let poster = Poster::start(&stage, "poster").await;
    let paid = stage.till.confirm(1).await.remove(0);
    pass_the_history_bound(&stage).await;

    for member in stage.everyone().iter() {
        assert_eq!(wipe(&mut stage, member).await, Chunk(1).first());
    }
    drop(poster);
    let poster = Poster::start(&stage, "empty").await;
    until("the new watcher has a log", async || poster.status("oldest_height").await > 0).await;
    assert_eq!(poster.status("oldest_height").await, Chunk(1).first().0);

    drop(poster);
    stage.cluster.heal_all().await.unwrap();
    within("the payment has a proof", stage.client.wait_honoured(&paid)).await.unwrap();
    stage.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watcher_without_an_archive_prunes_only_what_is_archived() {
    let mut stage = Stage::start(forgetful()).await;
    stage.cluster.kill_ledger().await;
    let poster = Poster::start(&stage, "poster").await;
    let unarchived = fill_files(&stage).await.0;
    pass_the_history_bound(&stage).await;
    settle_a_payment(&stage).await;
    let round = round_once(&stage, |_| true).await.round.0;
    until("the watcher has checked that round", async || {
        poster.status("checked_round").await > round
    })
    .await;
    assert!(poster.status("oldest_height").await <= unarchived, "it has pruned");

    stage.cluster.heal_all().await.unwrap();
    // It prunes whole files, which end at other heights than the members' do.
    fill_files(&stage).await;
    until("it prunes", async || poster.status("oldest_height").await > unarchived).await;
    drop(poster);
    stage.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wiped_member_that_reaches_no_archive_begins_where_its_peers_do() {
    let mut stage = Stage::start(forgetful()).await;
    let (first, wiped) = (fill_files(&stage).await, MemberId(0));
    for member in stage.everyone().iter() {
        stage.status_once(member, "prunes", |it| it.oldest_height > first).await;
    }
    stage.cluster.kill_ledger().await;
    let archive = stage.cluster.layout().ledger_archive();
    let (headers, aside) = (archive.join("headers"), archive.join("aside"));
    fs::rename(&headers, &aside).unwrap();

    let start = wipe(&mut stage, wiped).await;
    let mut later_starts = 0;
    for peer in [1, 2, 3].map(MemberId) {
        later_starts += usize::from(stage.status(peer).await.oldest_height >= start);
    }
    assert!(start > first && later_starts >= 2, "it began at {start}");
    fs::rename(aside, headers).unwrap();
    stage.finish().await;
}
