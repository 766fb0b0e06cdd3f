//! The server stops polling a feed whose reader has stopped, wherever that feed is waiting.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, poll};
use larkspur_api::{
    Code,
    server::{self, Feeds},
    v1,
};
use larkspur_chain::{Record, Source, UncertifiedBatch, Write};
use larkspur_logserver::{Host, grpc, log::Log};
use larkspur_proof::{Batch, Committee, FinalRound, fixtures::Fixture};
use larkspur_store::Store;
use tokio::time::timeout;

struct Server(Arc<Committee>, Arc<Log>, Feeds);

impl Host for Server {
    fn committees(&self) -> Arc<larkspur_proof::Committees> {
        Arc::new(self.0.clone().into())
    }

    fn log(&self) -> &Arc<Log> {
        &self.1
    }

    fn feeds(&self) -> &Feeds {
        &self.2
    }

    fn final_round(&self) -> Option<FinalRound> {
        None
    }

    fn behind(&self) -> Option<Code> {
        None
    }

    fn refuses_feeds(&self) -> Option<Code> {
        None
    }
}

/// Polls the feeds of twenty readers once each, abandons them, and reads one more.
async fn one_more_reader_is_served(from_disk: bool) {
    let (fixture, dir) = (Fixture::new(4), tempfile::tempdir().unwrap());
    let transactions = (0..5_000).map(|salt| fixture.transaction(salt, 9_000)).collect();
    let batch = fixture.log().append(1_000, transactions);
    let mut store = Store::open(dir.path(), fixture.committee.clone(), Default::default()).unwrap();
    if from_disk {
        let Batch { certified, checkpoint, entries } = batch.clone();
        let data = UncertifiedBatch { header: certified.header.clone(), checkpoint, entries };
        let records = vec![Record::Batch(data, Source::Inline), Record::Certificate(certified)];
        store.writer.commit(&Write { records, safety_state: Default::default() }).unwrap();
    }
    let log = Arc::new(Log::new(store.reader, store.ids).unwrap());
    log.push(batch);
    let server = Arc::new(Server(fixture.committee, log, Feeds::new(256)));
    let port = server::Server::new(Default::default());

    let mut feeds = Vec::new();
    for host in 0..=20 {
        let mut request = tonic::Request::new(v1::FollowRequest::default());
        let connection = port.detached_connection(host.into(), ([10, 0, 0, host], 1).into());
        request.extensions_mut().insert(connection.unwrap());
        feeds.push(grpc::follow(server.clone(), request).await.unwrap().into_inner());
    }
    let mut last = feeds.pop().unwrap();
    for feed in &mut feeds {
        _ = poll!(feed.next());
    }
    let item = timeout(Duration::from_secs(30), last.next()).await.expect("it is served");
    item.unwrap().unwrap();
}

#[tokio::test]
async fn stopped_readers_keep_no_turn_at_the_disk() {
    one_more_reader_is_served(true).await;
}

#[tokio::test]
async fn stopped_readers_keep_no_turn_at_the_encoder() {
    one_more_reader_is_served(false).await;
}
