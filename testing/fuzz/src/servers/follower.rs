//! A follower that has the sample's chain and rounds, on the port where it serves the ledger's API.

use std::{net::SocketAddr, path::Path, sync::LazyLock, time::Duration};

use larkspur_api::v1;
use larkspur_archive::{Access, Archive, Location, SettlingRound};
use larkspur_follower::{Config, Follower};
use larkspur_proof::merkle::History;
use tempfile::TempDir;
use tokio::net::TcpListener;

use super::{
    ask, grpc, is_served, reads,
    watcher::{CHAIN, RUNTIME, UNREACHABLE},
};
use crate::{Target, sample::SAMPLE};

pub const SETTLED_API: Target = Target {
    name: "settled_api",
    seeds: || {
        let own = vec![
            grpc("Ledger/Rounds", &v1::RoundsRequest { from_round: 1 }),
            grpc("Ledger/Read", &v1::ReadRequest { from_height: 1, count: 2 }),
            grpc("Ledger/Settle", &v1::SettleRequest { heights: vec![1, 3] }),
            b"GET /v1/settlements?heights=1,3\n".into(),
            b"GET /v1/rounds/1\n".into(),
        ];
        [reads("Ledger"), own].concat()
    },
    run: |input| is_served(FOLLOWER.0, input),
};

static FOLLOWER: LazyLock<(SocketAddr, TempDir)> = LazyLock::new(|| {
    let dir = CHAIN.restore_with(&[]);
    let address = RUNTIME.block_on(start(dir.path()));
    while ask(address, b"GET /v1/rounds/2\n").expect("it serves") != 200 {}
    (address, dir)
});

async fn start(data: &Path) -> SocketAddr {
    let store = Location::Directory(data.join("settled")).open(Access::Write, |_| None);
    let rounds = Archive::new(store.expect("it is writable"), UNREACHABLE.clone());
    for inbox in SAMPLE.inboxes.clone() {
        let batches = &SAMPLE.batches[..inbox.round.header.settled_height.0 as usize];
        let digests = batches.iter().map(|batch| batch.header().digest()).collect();
        let round = SettlingRound { inbox, before: History::default(), digests };
        rounds.replace_round(&round).await.expect("it has room");
    }
    let config = Config::watcher(UNREACHABLE.clone(), data.into());
    let config = Config { poll_interval: Duration::from_secs(3_600), ..config };
    let follower = Follower::open(config, &larkspur_ledger::StandInBackend).expect("it is sound");
    let bind = async || TcpListener::bind("127.0.0.1:0").await.expect("a port is free");
    let listener = bind().await;
    let address = listener.local_addr().expect("it is bound");
    tokio::spawn(follower.serve_ledger(listener));
    tokio::spawn(follower.run(bind().await));
    address
}
