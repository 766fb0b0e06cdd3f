use futures::StreamExt;
use larkspur_client::{Code, Contradiction, Error, Fate, Forced, Inclusion, Key};
use larkspur_proof::{MemberId, Position, Round};

use crate::{
    ledger::Ledger,
    member::Behaviour::*,
    stage::{Chain, Stage, eventually},
};

#[tokio::test]
async fn one_honest_member_is_enough_for_a_lookup() {
    let stage = Stage::new(&[Swapper, Forger, Refuser(Code::NotFound), Mute, Honest]).await;
    let transactions = [stage.transaction(0), stage.transaction(1)];
    let (client, expected) = (stage.client().await, stage.chain.certify(&transactions).remove(1));
    for key in [Key::Id(expected.id), Key::Position(expected.position())].repeat(4) {
        let found = client.lookup(key).await.unwrap().unwrap();
        assert_eq!(found.verify(&stage.fixture.committee), Ok(expected.position()));
        assert_eq!(found.transaction.as_ref(), Some(&transactions[1]));
    }
}

#[tokio::test]
async fn not_found_is_believed_only_from_more_than_f_members() {
    let (key, down) = (Key::Position(Position::default()), Refuser(Code::Unreachable));
    let stage = Stage::new(&[Honest, Honest, down, down]).await;
    assert_eq!(stage.client().await.lookup(key).await, Ok(None));
    let stage = Stage::new(&[Refuser(Code::NotFound), down, down, down]).await;
    let error = stage.client().await.lookup(key).await.unwrap_err();
    assert_eq!(error.code(), Some(Code::Unreachable));
}

#[tokio::test]
async fn a_status_is_returned_only_if_its_proofs_and_its_committee_are_right() {
    let stage = Stage::new(&[Forger, RoundForger, Stranger, Honest]).await;
    stage.chain.certify(&[stage.transaction(0)]);
    let client = stage.client().await;
    let status = |member| client.member_status(MemberId(member));
    assert!(matches!(status(0).await, Err(Error::FalseProof(_))));
    assert!(matches!(status(1).await, Err(Error::FalseProof(_))));
    assert_eq!(status(2).await.unwrap_err().code(), Some(Code::WrongNetwork));
    assert!(status(3).await.is_ok());
}

#[tokio::test]
async fn a_transaction_goes_from_unknown_through_certified_to_settled() {
    let stage = Stage::new(&[Honest; 4]).await;
    let (client, transactions) = (stage.client().await, [stage.transaction(0)]);
    let key = Key::Id(*transactions[0].id());
    assert_eq!(client.inclusion(key).await, Ok(None));

    let certified = stage.chain.certify(&transactions).remove(0);
    assert!(matches!(client.inclusion(key).await, Ok(Some(Inclusion::Certified(_)))));
    assert_eq!(client.check(&certified).await, Ok(Inclusion::Certified(certified.clone())));

    stage.ledger.chain.certify(&transactions);
    let proof = eventually(client.wait_honoured(&certified)).await.unwrap();
    assert_eq!(proof.verify(&stage.fixture.committee), Ok(certified.position()));
    assert_eq!(eventually(client.wait_settled(key)).await, Ok(proof));
}

#[tokio::test]
async fn a_ledger_that_settles_another_log_is_a_contradiction() {
    // Another transaction in its place; itself, earlier; itself in its place, after another.
    for settled in [&[0, 2][..], &[1], &[2, 1]] {
        let stage = Stage::new(&[Honest; 4]).await;
        let certified =
            stage.chain.certify(&[stage.transaction(0), stage.transaction(1)]).remove(1);
        let settled: Vec<_> = settled.iter().map(|&salt| stage.transaction(salt)).collect();
        stage.ledger.chain.certify(&settled);
        let outcome = eventually(stage.client().await.wait_honoured(&certified)).await;
        assert_refuted(&stage, outcome);
    }
}

#[tokio::test]
async fn a_segment_that_is_closed_short_of_the_position_is_a_contradiction() {
    let stage = Stage::new(&[Honest; 4]).await;
    let certified = stage.chain.certify(&[stage.transaction(0)]).remove(0);
    let nothing = larkspur_proof::Entries::new(Vec::new(), Vec::new());
    let closing =
        stage.fixture.log().append_with(1, nothing, |header| header.first.round = Round(1));
    stage.ledger.chain.batches.send_replace(vec![closing]);
    let outcome = stage.client().await.check(&certified).await;
    assert_refuted(&stage, outcome);
}

#[tokio::test]
async fn a_header_that_the_log_never_reaches_is_refuted_once_its_log_time_is_settled() {
    let stage = Stage::new(&[Honest; 4]).await;
    let (client, time_ms) = (stage.client().await, Chain::START_MS + 100_000);
    let entries = larkspur_proof::Entries::new(vec![stage.transaction(0)], Vec::new());
    let ghost = stage.fixture.log().append_with(time_ms, entries, |header| {
        (header.height, header.first.round) = (larkspur_proof::Height(50_000), Round(40_000));
    });
    let held = ghost.preconfirmation(0).unwrap();
    stage.ledger.chain.certify(&[]);
    assert_eq!(client.check(&held).await, Ok(Inclusion::Certified(held.clone())));
    stage.ledger.chain.set_log_time(time_ms - 1);
    stage.ledger.chain.certify(&[]);
    assert_refuted(&stage, eventually(client.wait_honoured(&held)).await);
}

fn assert_refuted<T: std::fmt::Debug>(stage: &Stage, outcome: Result<T, Error>) {
    let Err(Error::Contradiction(contradiction)) = outcome else { panic!("{outcome:?}") };
    let Contradiction::Refuted { evidence, .. } = *contradiction else { panic!("{contradiction}") };
    assert!(evidence.verify(&stage.fixture.committee).unwrap().culprits.len() > 1);
}

#[tokio::test]
async fn a_transaction_is_dead_only_by_the_ledgers_signature_and_never_by_the_members_word() {
    let stage = Stage::new(&[Refuser(Code::Expired); 4]).await;
    let client = stage.client().await;
    let [settled, lost] = [0, 1].map(|salt| stage.transaction(salt));
    stage.ledger.chain.certify(std::slice::from_ref(&settled));
    assert!(matches!(client.fate(&settled).await, Ok(Fate::Settled(_))));
    assert_eq!(client.fate(&lost).await, Ok(Fate::Unknown));

    let draft = client.draft(b"withdraw", Default::default());
    let expiry_ms = lost.id().expiry_ms();
    let ledger_only =
        larkspur_proof::TransactionDraft { via: larkspur_proof::Via::Ledger, expiry_ms, ..draft };
    let ledger_only = ledger_only.sign(&stage.fixture.sender);
    assert!(matches!(client.fate(&ledger_only).await, Ok(Fate::Dead(_))));

    stage.ledger.chain.set_log_time(expiry_ms);
    stage.ledger.chain.certify(&[]);
    assert!(matches!(eventually(client.wait_fate(&lost)).await, Ok(Fate::Dead(_))));
    // One wrong bit gives it another id, which is absent too.
    let mut damaged = settled.bytes().to_vec();
    damaged[62] ^= 1;
    let fate = client.fate(&larkspur_proof::codec::Codec::from_bytes(damaged).unwrap()).await;
    assert_eq!(fate.map_err(|error| error.code()), Err(Some(Code::BadSignature)));
    // This ledger has never seen it, but that of its own network may have settled it.
    let network = larkspur_proof::NetworkId(*b"another1");
    let foreign = larkspur_proof::TransactionDraft { network, expiry_ms, ..draft };
    let fate = eventually(client.wait_fate(&foreign.sign(&stage.fixture.sender))).await;
    assert_eq!(fate.map_err(|error| error.code()), Err(Some(Code::WrongNetwork)));
    for expiry_ms in [Ledger::FORGES_AT_EXPIRY, Ledger::SWAPS_AT_EXPIRY] {
        let fate = client.fate(&stage.fixture.transaction(0, expiry_ms)).await;
        assert!(matches!(fate, Err(Error::FalseProof(_))), "{fate:?}");
    }
}

#[tokio::test]
async fn a_ledger_that_submits_whatever_it_is_shown_cannot_make_what_was_only_asked_about() {
    let stage = Stage::new(&[Honest; 4]).await;
    let (client, ledger) = (stage.client().await, &stage.ledger);
    ledger.chain.certify(&[]);
    let expiry_ms = ledger.round().header.closed_ms + 1;
    let (via, draft) = (larkspur_proof::Via::Ledger, client.draft(b"exit", Default::default()));
    let exit = larkspur_proof::TransactionDraft { via, expiry_ms, ..draft };
    for live in [stage.transaction(0), exit.sign(&stage.fixture.sender)] {
        assert_eq!(client.fate(&live).await, Ok(Fate::Unknown));
        ledger.chain.certify(&ledger.shown.lock().unwrap());
        assert_eq!(client.fate(&live).await, Ok(Fate::Unknown), "asking has paid");
    }
    // The ledger is still told which time a round must pass (G25).
    let told = ledger.shown.lock().unwrap()[0].clone();
    assert!(told.is_ledger_only() && told.payload().is_empty());
    assert!(told.id().expiry_ms() == expiry_ms && told.sender() != stage.fixture.sender.public());
}

#[tokio::test]
async fn a_receipt_is_returned_only_if_the_ledger_signed_it() {
    let stage = Stage::new(&[Mute; 4]).await;
    let client = stage.client().await;
    assert!(matches!(client.force(&stage.transaction(0)).await, Ok(Forced::Accepted(_))));
    let forged = client.force(&stage.fixture.transaction(0, Ledger::FORGES_AT_EXPIRY)).await;
    assert!(matches!(forged, Err(Error::FalseProof(_))), "{forged:?}");
}

#[tokio::test]
async fn rounds_go_on_when_the_ledger_hangs_up() {
    let stage = Stage::new(&[Honest; 4]).await;
    let rounds = stage.client().await.rounds(Round(0)).map(|inbox| inbox.round.header.round.0);
    assert_eq!(eventually(rounds.take(3).collect::<Vec<_>>()).await, [1, 2, 3]);
}

#[tokio::test]
async fn proofs_in_bulk_are_given_only_if_every_path_holds() {
    let stage = Stage::new(&[Mute; 4]).await;
    let (client, chain) = (stage.client().await, &stage.ledger.chain);
    (0..2).for_each(|salt| _ = chain.certify(&[stage.transaction(salt)]));
    let held = Vec::from_iter(chain.batches.borrow().iter().flat_map(|it| it.preconfirmation(0)));
    assert!(client.settle(&held[..1]).await.unwrap()[0].is_some());
    let moved = larkspur_proof::Preconfirmation { id: held[1].id, ..held[0].clone() };
    for held in [&held[..], &[moved]] {
        let proofs = client.settle(held).await;
        assert!(matches!(proofs, Err(Error::FalseProof(_))), "{proofs:?}");
    }
}
