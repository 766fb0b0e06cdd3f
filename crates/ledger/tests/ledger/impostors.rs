//! A server without the key, at the ledger's address, makes no witness forget anything (G22c, G22d).

use std::{fs, time::Duration};

use axum::{Router, body::Body};
use bytes::BufMut;
use futures::stream;
use larkspur_api::v1;
use larkspur_chain::{Record, Source, UncertifiedBatch, Write};
use larkspur_ledger::{StandIn, witness::Witness};
use larkspur_proof::{fixtures::Fixture, *};
use larkspur_store::Store;
use prost::Message;
use tokio::net::TcpListener;
use tonic::codec::{EncodeBody, EncodeBuf, Encoder};

use crate::{support::*, witnesses::call};

struct AnswerEncoder;

impl Encoder for AnswerEncoder {
    type Item = Vec<u8>;
    type Error = tonic::Status;

    fn encode(&mut self, answer: Self::Item, out: &mut EncodeBuf<'_>) -> tonic::Result<()> {
        out.put_slice(&answer);
        Ok(())
    }
}

/// The URL of a server that gives this answer to every call.
pub async fn answering(answer: &impl Message) -> String {
    let answer = answer.encode_to_vec();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let router = Router::new().fallback(async move || {
        let answers = stream::iter([Ok(answer)]);
        let body = EncodeBody::new_server(AnswerEncoder, answers, None, Default::default(), None);
        ([("content-type", "application/grpc")], Body::new(body))
    });
    tokio::spawn(axum::serve(listener, router).into_future());
    url
}

async fn impostor(ledger: &TestLedger, answer: v1::WitnessResponse) -> StandIn {
    StandIn::new(&answering(&answer).await, ledger.fixture.committee.clone()).unwrap()
}

#[tokio::test]
async fn no_empty_unsigned_or_replayed_answer_erases_what_a_member_has_synced() {
    let (mut ledger, dir) = (TestLedger::new(), tempfile::tempdir().unwrap());
    let opener = ledger.fixture.log().absorb(now_ms(), &ledger.close().await, Vec::new());
    let committee = ledger.fixture.committee.clone();
    let mut store = Store::open(dir.path().join("log"), committee, Default::default()).unwrap();
    let batch = Record::Batch(UncertifiedBatch::of(&opener), Source::Inline);
    let records = vec![batch, Record::Certificate(opener.certified.clone())];
    store.writer.commit(&Write { records, safety_state: Default::default() }).unwrap();
    let files_after_one_answer = async |server: StandIn| {
        let key = SecretKey::from_seed(&Fixture::seed(0));
        let witness = Witness {
            ledger: server.remembering(dir.path()).authenticated(MemberId(0), key),
            log: store.reader.clone(),
            peers: Vec::new(),
            pause: Duration::from_secs(3_600),
            finding: Default::default(),
            posted: Default::default(),
        };
        let mut finding = witness.finding.subscribe();
        tokio::select! {
            biased;
            _ = finding.wait_for(|it| it.is_reached) => {}
            never = witness.run() => match never {},
        }
        ["ledger-seen", "ledger-backup"].map(|name| fs::read(dir.path().join(name)).unwrap())
    };

    // Member 1 syncs nothing, so the slots stay drafts.
    ledger.waits.release = BY_HAND;
    ledger.restart();
    let round = crate::witnesses::seen(&ledger.inbox(Round(1)).await.round);
    let request = v1::WitnessRequest { keeps_drafts: true, ..round };
    let mut answers = vec![call(&ledger, 1, request.clone()).await.unwrap()];
    for (count, forced) in (1..).zip(ledger.transactions::<2>()) {
        let is_written = async || ledger.metric("forced_transactions_total").await == count;
        tokio::select! {
            answer = ledger.force(&forced) => panic!("it has left: {answer:?}"),
            () = eventually("it gets a slot", is_written) => {}
        }
        answers.push(call(&ledger, 1, request.clone()).await.unwrap());
    }
    let synced = files_after_one_answer(ledger.base()).await;
    answers.extend(
        [false, true].map(|disowned| v1::WitnessResponse { disowned, ..Default::default() }),
    );
    let mut erasing = Vec::new();
    for (number, answer) in answers.into_iter().enumerate() {
        if files_after_one_answer(impostor(&ledger, answer).await).await != synced {
            erasing.push(number);
            fs::write(dir.path().join("ledger-seen"), &synced[0]).unwrap();
            fs::write(dir.path().join("ledger-backup"), &synced[1]).unwrap();
        }
    }
    assert!(erasing.is_empty(), "answers {erasing:?} have changed the member's files");
}
