//! The SDK, against members and a ledger that answer anything. It may believe only what is true.

use std::{sync::LazyLock, time::Duration};

use bytes::Bytes;
use larkspur_api::v1::{self, follow_response::Item, force_response, standing::Proof};
use larkspur_client::{Client, Inclusion, Key, Options, Outcome, Start, Update};
use larkspur_proof::{Height, MemberId, codec::Codec};

use super::{
    fake_server::{self, Answer},
    frame,
};
use crate::{
    Target, epochs,
    sample::{SAMPLE, committee},
};

const SUBMIT: u8 = 0;
const LOOKUP: u8 = 1;
const MEMBER_STATUS: u8 = 2;
const FOLLOW: u8 = 3;
const FORCE: u8 = 4;
const INCLUSION: u8 = 5;
const LEDGER_STATUS: u8 = 6;
const CLOSINGS: u8 = 7;
const KINDS: u8 = 8;

pub const CLIENT: Target = Target {
    name: "client",
    seeds,
    run: |input| {
        let is_accepted =
            async |kind, answer| call(&served_with(kind % KINDS, answer).await, kind % KINDS).await;
        fake_server::play(input, &SEEDS, |_| Duration::from_millis(20), is_accepted)
    },
};

static SEEDS: LazyLock<Vec<Vec<u8>>> = LazyLock::new(seeds);

pub(super) fn bytes(value: &impl Codec) -> Bytes {
    value.to_bytes().into()
}

fn status() -> v1::MemberStatus {
    v1::MemberStatus {
        fingerprint: bytes(&committee().fingerprint()),
        certified_header: bytes(&SAMPLE.batches[2].certified),
        final_round: bytes(&SAMPLE.inboxes[1].round),
        connected: vec![1, 2],
        ..Default::default()
    }
}

/// Good answers about the transaction that the sample forces.
fn seeds() -> Vec<Vec<u8>> {
    let (batch, round) = (&SAMPLE.batches[1], bytes(&SAMPLE.inboxes[1].round));
    let mut proof = batch.preconfirmation(0).expect("it has an entry");
    proof.transaction = Some(SAMPLE.transactions[3].clone());
    let confirmed = v1::ConfirmedInBatch {
        certified_header: bytes(&batch.certified),
        entries: vec![v1::Confirmed { number: 0, entry: 0, path: bytes(&proof.path) }],
    };
    let feed = SAMPLE.batches.iter().map(|batch| Item::Batch(bytes(batch)));
    let feed = feed.flat_map(|item| frame(&v1::FollowResponse { item: Some(item) })).collect();
    let receipt = force_response::Outcome::Receipt(bytes(&SAMPLE.receipt()));
    let inclusion = |proof| (INCLUSION, frame(&v1::Standing { proof: Some(proof) }));
    let answers = [
        (SUBMIT, frame(&v1::SubmitResponse { confirmed: vec![confirmed], refused: Vec::new() })),
        (LOOKUP, frame(&v1::LookupResponse { preconfirmation: bytes(&proof) })),
        (MEMBER_STATUS, frame(&status())),
        (FOLLOW, feed),
        (FORCE, frame(&v1::ForceResponse { outcome: Some(receipt) })),
        inclusion(Proof::SettlementProof(bytes(&SAMPLE.settlement_proof()))),
        inclusion(Proof::ForcedProof(bytes(&SAMPLE.forced_proof()))),
        (LEDGER_STATUS, frame(&v1::LedgerStatus { final_round: round, ..Default::default() })),
        (CLOSINGS, frame(&v1::ClosingsResponse { closing_proofs: bytes(&epochs::PROOFS[0]) })),
    ];
    answers.map(|(kind, answer)| Answer::success(&answer).to(kind)).into()
}

async fn served_with(kind: u8, answer: Answer) -> Client {
    let url = fake_server::serve(move |path| {
        // Other calls to members start with this one, and go no further unless it is right.
        let is_greeting = kind != MEMBER_STATUS && path.ends_with("Member/Status");
        if is_greeting { Answer::success(&frame(&status())) } else { answer.clone() }
    })
    .await;
    let member_urls = committee().ids().map(|member| (member, url.clone())).collect();
    let options = Options { member_urls, ledger_url: Some(url), ..Options::default() };
    Client::new(committee().clone(), options).expect("the URL is good")
}

/// Says whether the client accepted the answer.
async fn call(client: &Client, kind: u8) -> bool {
    let transaction = &SAMPLE.transactions[3];
    let (id, key) = (transaction.id(), Key::Id(*transaction.id()));
    let position = match kind {
        SUBMIT => match client.submit(transaction.clone()).await {
            Outcome::Confirmed(proof) => Some(proof.position()),
            _ => None,
        },
        LOOKUP => client.lookup(key).await.ok().flatten().map(|proof| proof.position()),
        FORCE => client.force(transaction).await.ok().map(|forced| forced.position()),
        INCLUSION => {
            client.ledger_inclusion(key).await.ok().flatten().as_ref().map(Inclusion::position)
        }
        MEMBER_STATUS => {
            let Ok(status) = client.member_status(MemberId(0)).await else { return false };
            status.certified.inspect(|certified| SAMPLE.assert_certified(&certified.header));
            status.final_round.inspect(|round| SAMPLE.assert_final(round));
            return true;
        }
        FOLLOW => return follows(client).await,
        CLOSINGS => {
            // The server repeats its answer, which is then an error.
            _ = client.refresh_committees().await;
            epochs::assert_true(&client.committees());
            return client.committees().newest().epoch() > 1;
        }
        _ => {
            let Ok(status) = client.ledger_status().await else { return false };
            status.final_round.inspect(|round| SAMPLE.assert_final(round));
            return true;
        }
    };
    position.inspect(|&position| SAMPLE.assert_placed(id, position)).is_some()
}

async fn follows(client: &Client) -> bool {
    let mut feed = client.follow(Start::Height(Height(1)));
    for expected in &SAMPLE.batches {
        let Ok(Update::Batch(batch)) = feed.next().await else { return false };
        assert_eq!(batch.header(), expected.header());
    }
    true
}
