//! A ledger whose key has been replaced (H6, H7).

use larkspur_api::v1;
use larkspur_ledger::{SEEN_RECEIPT_HEADER, SEEN_ROUND_HEADER, ServiceError};
use larkspur_proof::{codec::Codec, fixtures::Fixture, *};

use crate::{
    rollback::show,
    snapshot::Snapshot,
    support::{Proven::*, *},
    witnesses::{call, seen},
};

fn successor(ledger: &TestLedger, scheme: Scheme, seed: u8) -> LedgerSecret {
    ledger.key.successor(ledger.fixture.committee.network(), scheme, &[seed; 32]).unwrap()
}

/// The next committee, whose file names the key that the ledger runs with.
fn naming_its_key(ledger: &TestLedger) -> Fixture {
    let (key, successions) = (ledger.key.public(), ledger.key.successions().to_vec());
    ledger.fixture.successor(0..4, |file| file.set_ledger_key(key, successions))
}

#[tokio::test]
async fn it_signs_all_of_its_history_again_with_whichever_key_it_starts() {
    let mut ledger = TestLedger::new();
    let (first_key, [forced]) = (ledger.key.clone(), ledger.transactions());
    ledger.keeps_run_note = true;
    ledger.force(&forced).await.unwrap();
    let mut rounds = vec![ledger.close().await.round.header];
    for (number, scheme) in [(1, Some(Scheme::Ed25519)), (2, Some(Scheme::MlDsa65)), (0, None)] {
        ledger.key = scheme.map_or(first_key.clone(), |it| successor(&ledger, it, number));
        ledger.restart();
        rounds.push(ledger.close().await.round.header);
        for header in &rounds {
            let served = ledger.inbox(header.round).await.round;
            assert_eq!((&served.header, served.signature.key_number()), (header, number.into()));
        }
        assert_eq!(ledger.inclusion(&forced).await, Ok(SettledAhead(at(1, 0))));
    }
}

#[tokio::test]
async fn the_run_note_still_exposes_an_old_copy_when_it_holds_no_signatures() {
    let mut ledger = TestLedger::new();
    (ledger.key, ledger.keeps_run_note) = (successor(&ledger, Scheme::MlDsa65, 1), true);
    ledger.restart();
    let (old, closed) = (Snapshot::of(&ledger), ledger.close().await.round.header);
    old.put_back(&mut ledger);
    ledger.start().unwrap();
    assert_eq!(ledger.metric("catching_up").await, 1);
    for member in 0..3 {
        call(&ledger, member, v1::WitnessRequest::default()).await.unwrap();
    }
    eventually("it catches up", async || ledger.metric("catching_up").await == 0).await;
    let newest = ledger.base().status().await.unwrap().final_round.unwrap();
    assert_eq!((newest.header, newest.signature.key_number()), (closed, 1));
}

#[tokio::test]
async fn it_starts_with_no_key_that_is_a_strangers_or_retired_or_a_rival() {
    let mut ledger = TestLedger::new();
    let network = ledger.fixture.committee.network();
    let (first, rival) = (ledger.key.clone(), successor(&ledger, Scheme::Ed25519, 9));
    let stranger = LedgerSecret::from(ledger.fixture.sender.clone());
    ledger.key = successor(&ledger, Scheme::Ed25519, 1);
    ledger.restart();
    let closing = ledger.fixture.log().close(1, &naming_its_key(&ledger));
    ledger.post(&[&closing]).await.unwrap();
    ledger.stop();
    ledger.key = stranger.successor(network, Scheme::Ed25519, &[1; 32]).unwrap();
    assert!(matches!(ledger.start(), Err(ServiceError::WrongKey)));
    for key in [first, rival] {
        ledger.key = key;
        assert!(matches!(ledger.start(), Err(ServiceError::KeyNotAccepted(2, _))));
    }
}

#[tokio::test]
async fn a_retired_key_can_neither_stop_the_ledger_nor_begin_a_catch_up() {
    let mut ledger = TestLedger::new();
    let network = ledger.fixture.committee.network();
    let thieves = [ledger.key.clone(), successor(&ledger, Scheme::Ed25519, 9)];
    let (first, mut log) = (ledger.close().await, ledger.fixture.log());
    ledger.key = successor(&ledger, Scheme::Ed25519, 1);
    ledger.restart();
    let time_ms = first.round.header.closed_ms;
    let absorbing = log.absorb(time_ms, &first, Vec::new());
    ledger.post(&[&absorbing, &log.close(time_ms + 1, &naming_its_key(&ledger))]).await.unwrap();
    let [forced, other] = ledger.transactions();
    assert_eq!(ledger.force(&forced).await, Ok(Receipt(at(2, 0))));

    for (thief, number) in thieves.iter().flat_map(|it| [1, 2, 9].map(|number| (it, Round(number))))
    {
        let header = RoundHeader { round: number, forced: 1, ..first.round.header.clone() };
        let round = header.sign(thief);
        assert_eq!(show(&ledger, SEEN_ROUND_HEADER, &round).await, Ok(()));
        let answer = ledger.client().witness(seen(&round)).await.unwrap().into_inner();
        assert!(LedgerSignature::from_bytes(answer.disowning).is_ok(), "it is told to forget it");
        for offset in [0, 5] {
            let receipt = ForcedReceipt::sign(network, *other.id(), at(number.0, offset), thief);
            assert_eq!(show(&ledger, SEEN_RECEIPT_HEADER, &receipt).await, Ok(()));
        }
    }
    assert_eq!(ledger.metric("catching_up").await, 0);
    assert_eq!(ledger.force(&other).await, Ok(Receipt(at(2, 1))));
}
