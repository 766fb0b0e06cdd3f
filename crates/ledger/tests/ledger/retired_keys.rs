//! A retired key's word is only history, whatever date it bears (H7, H16).

use std::time::Duration;

use bytes::Bytes;
use larkspur_api::{Code, v1};
use larkspur_base::BaseLedger;
use larkspur_chain::{Record, Source, UncertifiedBatch, Write};
use larkspur_ledger::{StandIn, witness::Witness};
use larkspur_proof::{codec::Codec, fixtures::Fixture, *};
use larkspur_store::Store;

use crate::{impostors::answering, support::*, witnesses::call};

/// A draft with no rounds, of a start that never was.
fn draft(
    (rank, end, digest): (u64, Position, Digest),
    sign: impl Fn(Domain, &[u8]) -> LedgerSignature,
) -> Bytes {
    let no_rounds = 0_u32.to_bytes();
    let fields = [1_u64.to_bytes(), rank.to_bytes(), no_rounds, end.to_bytes(), digest.to_bytes()];
    let message = [&b"fixture1"[..], &fields.concat()].concat();
    let signature = sign(Domain::new("larkspur/ledger-draft/v1"), &message);
    [fields.concat(), signature.to_bytes()].concat().into()
}

/// It claims to be by a rival of the network's first key, so there is no key to check it with.
fn by_nobody(_: Domain, _: &[u8]) -> LedgerSignature {
    let (key, [appointment, acceptance, signature]) =
        (PublicKey([0; 32]).into(), Default::default());
    let successions = vec![Succession { number: 0, key, appointment, acceptance }];
    LedgerSignature::Long { successions, signature }
}

/// The log absorbs `first`, and then closes the epoch, which retires the ledger's first key.
fn retirement(fixture: &Fixture, first: &Inbox) -> ([Batch; 2], Committees) {
    let (mut log, time_ms) = (fixture.log(), first.round.header.closed_ms);
    let next = fixture.successor(0..4, |file| fixture.name_ledger_key(file, 1));
    let batches = [log.absorb(time_ms, first, Vec::new()), log.close(time_ms + 1, &next)];
    let mut known = Committees::from(fixture.committee.clone());
    known.learn(&ClosingProof::of(&batches[1]).unwrap()).unwrap();
    (batches, known)
}

/// Also gives its first round. Its `fixture` has the second committee, so that members can call.
async fn with_its_first_key_retired() -> (TestLedger, RoundHeader) {
    let mut ledger = TestLedger::new();
    let first = ledger.close().await;
    (ledger.key, ledger.waits.release) = (ledger.fixture.ledger_key(1), BY_HAND);
    ledger.restart();
    let ([absorbing, closing], known) = retirement(&ledger.fixture, &first);
    ledger.post(&[&absorbing, &closing]).await.unwrap();
    ledger.fixture.committee = known.newest().clone();
    (ledger, first.round.header)
}

#[tokio::test]
async fn a_signature_that_no_known_key_can_have_made_is_refused() {
    let ledger = TestLedger::new();
    let header = ledger.close().await.round.header;
    let round = FinalRound { header, signature: by_nobody(Domain::new("anything"), &[]) };
    let draft = draft((0, at(0, 0), Digest::ZERO), by_nobody);
    for request in
        [v1::WitnessRequest { draft, ..Default::default() }, crate::witnesses::seen(&round)]
    {
        let answer = ledger.client().witness(request).await.map(drop).map_err(code);
        assert_eq!(answer, Err(Code::BadCertificate));
    }
}

#[tokio::test]
async fn a_retired_keys_draft_is_disowned_unread() {
    let (ledger, _) = with_its_first_key_retired().await;
    for end in [at(0, 0), at(0, 7), at(1, 0)] {
        let by_thief =
            |domain, message: &[u8]| ledger.fixture.ledger.sign_as_ledger(domain, message);
        let request = v1::WitnessRequest {
            draft: draft((0, end, Digest::ZERO), by_thief),
            ..Default::default()
        };
        let answer = ledger.client().witness(request).await.map_err(code);
        assert_eq!(answer.map(|it| it.into_inner().disowned), Ok(true), "{end}");
    }
}

#[tokio::test]
async fn the_ledger_does_not_copy_the_rank_of_a_retired_keys_draft_into_its_own() {
    let (ledger, first) = with_its_first_key_retired().await;
    let request = v1::WitnessRequest { keeps_drafts: true, ..Default::default() };
    call(&ledger, 0, request.clone()).await.unwrap();
    let [forced] = ledger.transactions();
    let has_draft = async || !call(&ledger, 0, request.clone()).await.unwrap().draft.is_empty();
    tokio::select! {
        answer = ledger.force(&forced) => panic!("it has left: {answer:?}"),
        () = eventually("it has a draft", has_draft) => {}
    }
    let by_thief = |domain, message: &[u8]| ledger.fixture.ledger.sign_as_ledger(domain, message);
    let draft = draft((u64::MAX, at(2, 0), first.digest()), by_thief);
    let answer = call(&ledger, 0, v1::WitnessRequest { draft, ..request }).await.unwrap();
    assert_ne!(answer.draft.get(8..16), Some(&u64::MAX.to_bytes()[..]));
}

#[tokio::test]
async fn a_node_believes_no_round_that_the_ledgers_url_gives_under_a_retired_key_but_still_posts() {
    let ledger = TestLedger::new();
    let first = ledger.close().await;
    let (([absorbing, _], known), node) = (retirement(&ledger.fixture, &first), ledger.base());
    assert_eq!(first.round.verify(known.newest()), Ok(()));
    node.note_newest(known.newest().clone());
    assert!(node.newest_round().await.is_err());
    let posted = node.post(vec![absorbing.to_bytes().into()]).await.unwrap().status;
    assert_eq!((posted.posted_height, posted.final_round), (Height(1), None));
}

#[tokio::test]
async fn a_witness_keeps_no_round_that_a_peer_or_the_ledgers_url_shows_under_a_retired_key() {
    let (fixture, dir) = (Fixture::new(4), tempfile::tempdir().unwrap());
    let first = fixture.log().round(Round(1), 1, Digest::ZERO, Vec::new());
    let ([absorbing, _], known) = retirement(&fixture, &first);
    let mut store = Store::open(dir.path(), fixture.committee.clone(), Default::default()).unwrap();
    let batch = Record::Batch(UncertifiedBatch::of(&absorbing), Source::Inline);
    let records = vec![batch, Record::Certificate(absorbing.certified.clone())];
    store.writer.commit(&Write { records, safety_state: Default::default() }).unwrap();

    let [retired, present] =
        [0, 1].map(|key| first.round.header.clone().sign(&fixture.ledger_key(key)));
    let mut peers = Vec::new();
    for round in [&retired, &present] {
        let final_round = round.to_bytes().into();
        peers.push(answering(&v1::MemberStatus { final_round, ..Default::default() }).await);
    }
    let newest = crate::witnesses::seen(&retired).seen;
    let url = answering(&v1::WitnessResponse { newest, ..Default::default() }).await;
    let ledger = StandIn::new(&url, fixture.committee.clone()).unwrap();
    ledger.note_newest(known.newest().clone());
    let (memory, log, pause) =
        (ledger.memory().clone(), store.reader.clone(), Duration::from_secs(1));
    let (finding, posted) = Default::default();
    tokio::select! {
        kept = memory.round_other_than(None) => assert_eq!(kept, Some(present)),
        never = Witness { ledger, log, peers, pause, finding, posted }.run() => match never {},
    }
}
