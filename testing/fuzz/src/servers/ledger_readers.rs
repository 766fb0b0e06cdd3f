//! What members, posters and watchers ask of the ledger, against one that answers anything.

use std::{
    io,
    sync::{Arc, LazyLock},
    time::Duration,
};

use bytes::Bytes;
use futures::StreamExt;
use larkspur_api::v1::{self, follow_response::Item};
use larkspur_client::Source;
use larkspur_ledger::{StandIn, poster};
use larkspur_proof::{Height, Round};
use tokio::sync::Semaphore;

use super::{
    client::bytes,
    fake_server::{self, Answer},
    frame,
};
use crate::{
    Target,
    sample::{SAMPLE, committee},
};

const STATUS: u8 = 0;
const ROUNDS: u8 = 1;
const BATCHES: u8 = 2;
const HEADER: u8 = 3;
const POST: u8 = 4;
const CALLS: u8 = 5;

pub const LEDGER_READERS: Target = Target {
    name: "ledger_readers",
    seeds,
    run: |input| {
        // A poster first waits for its time to look.
        let time_limit = |kind| Duration::from_millis(if kind % CALLS == POST { 150 } else { 20 });
        fake_server::play(input, &SEEDS, time_limit, async |kind, it| call(kind % CALLS, it).await)
    },
};

static SEEDS: LazyLock<Vec<Vec<u8>>> = LazyLock::new(seeds);

fn status(posted_height: u64) -> v1::LedgerStatus {
    let final_round = bytes(&SAMPLE.inboxes[0].round);
    v1::LedgerStatus { posted_height, final_round, round_ms: 100, ..Default::default() }
}

fn seeds() -> Vec<Vec<u8>> {
    let item = |item| frame(&v1::FollowResponse { item: Some(item) });
    let round = |inbox| frame(&v1::RoundsResponse { inbox: bytes(inbox) });
    let answers = [
        (STATUS, frame(&status(1))),
        (ROUNDS, SAMPLE.inboxes.iter().flat_map(round).collect()),
        (BATCHES, frame(&v1::ReadResponse { batch: bytes(&SAMPLE.batches[1]) })),
        (HEADER, item(Item::CertifiedHeader(bytes(&SAMPLE.vouched())))),
        (POST, frame(&v1::PostResponse { status: Some(status(2)), ..Default::default() })),
    ];
    answers.map(|(kind, answer)| Answer::success(&answer).to(kind)).into()
}

/// Says whether the reader accepted the answer.
async fn call(kind: u8, answer: Answer) -> bool {
    let url = fake_server::serve(move |path| match kind == POST && path.ends_with("/Status") {
        true => Answer::success(&frame(&status(1))),
        false => answer.clone(),
    })
    .await;
    let ledger = StandIn::new(&url, committee().clone()).expect("the URL is good");
    match kind {
        STATUS => {
            let Ok(status) = ledger.status().await else { return false };
            status.final_round.inspect(|round| SAMPLE.assert_final(round));
            true
        }
        ROUNDS => {
            let read: Vec<_> = ledger.rounds(Round(1)).take(2).collect().await;
            assert!(
                read.iter().zip(&SAMPLE.inboxes).all(|(a, b)| a.round.header == b.round.header)
            );
            true
        }
        BATCHES => {
            let batch = ledger.unverified_batches(Height(2), 1).next().await.and_then(Result::ok);
            // As a member's replica does.
            let batch = batch.filter(|batch| batch.certified.verify(committee()).is_ok());
            batch.inspect(|batch| SAMPLE.assert_certified(batch.header())).is_some()
        }
        HEADER => {
            let source = Source::Ledger(larkspur_api::ledger_client(&url).expect("it is good"));
            let read = source.certified_at(Height(1), committee()).await;
            read.inspect(|read| assert_eq!(&read.header, SAMPLE.batches[0].header())).is_ok()
        }
        _ => posts_on(ledger).await,
    }
}

/// The sample's batches, which count how often they are read.
struct Counted(Arc<Semaphore>);

impl poster::Source for Counted {
    fn newest(&self) -> Height {
        Height(SAMPLE.batches.len() as u64)
    }

    fn batch_bytes(&self, height: Height) -> io::Result<Option<Bytes>> {
        self.0.add_permits(1);
        Ok(SAMPLE.batches.iter().find(|batch| batch.header().height == height).map(bytes))
    }
}

/// Waits until a poster has posted batches 2 and 3, taken the answer in, and read one more.
async fn posts_on(ledger: StandIn) -> bool {
    let reads = Arc::new(Semaphore::new(0));
    let role = poster::Role::Member(committee().ids().next().expect("there are members"));
    tokio::spawn(poster::run(ledger, Counted(reads.clone()), role));
    reads.acquire_many(3).await.is_ok()
}
