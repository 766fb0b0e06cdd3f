//! What the ledger signs, and the proofs that hang on it.

use std::sync::Arc;

use larkspur_proof::{
    AbsenceProof, Digest, Entries, FinalRound, ForcedProof, ForcedReceipt, Inbox, NetworkId,
    Position, Round, RoundHeader, SettlementProof, TransactionDraft, Via, codec::Codec,
};

use super::{Case, GOOD, case, certified::spoil_signature};
use crate::{forgeries, support::*};

const TESTNET: NetworkId = NetworkId(*b"testnet1");

/// The round, signed by somebody who is not the ledger.
fn impostor(story: &Story, round: &FinalRound) -> FinalRound {
    round.header.clone().sign(&story.fixture.sender)
}

pub fn final_rounds(story: &Story) -> Vec<Case> {
    let good = &story.rounds[0].round;
    let foreign =
        RoundHeader { network: TESTNET, ..good.header.clone() }.sign(&story.fixture.ledger);
    let mut fork = story.forks[0].clone();
    fork.append(NOW_MS + 1, transactions(&story.fixture, 100..105));
    let forked = next_round(&fork, Vec::new()).round;
    let mut changed = good.clone();
    changed.header.settled_head.offset += 1;
    vec![
        case("the first", good, GOOD),
        case("the second", &story.rounds[1].round, GOOD),
        case("of a log that forks at height 1", &forked, GOOD),
        case("another network", &foreign, "wrong_network"),
        case("another signer", &impostor(story, good), "bad_signature"),
        case("a changed settled head", &changed, "bad_signature"),
        case("a trailing byte", good, "malformed").edit(|it| it.push(0)),
    ]
}

pub fn inboxes(story: &Story) -> Vec<Case> {
    let good = &story.rounds[0];
    let with = |salts| Inbox {
        entries: Arc::new(Entries::new(transactions(&story.fixture, salts), Vec::new())),
        ..good.clone()
    };
    let unsigned = Inbox { round: impostor(story, &good.round), ..good.clone() };
    let network = story.fixture.committee.network();
    let forcing = |via| {
        let draft = TransactionDraft { network, via, expiry_ms: EXPIRY_MS, salt: 0, payload: b"" };
        next_round(&story.fixture.log(), vec![draft.sign(&story.fixture.sender)])
    };
    vec![
        case("three forced transactions", good, GOOD),
        case("none", &story.rounds[1], GOOD),
        case("a ledger-only transaction", &forcing(Via::Ledger), GOOD),
        case("a committee-only transaction", &forcing(Via::Committee), "malformed"),
        case("other transactions", &with(0..3), "mismatch"),
        case("one too few", &with(0..2), "malformed"),
        case("a changed sender's signature", good, "mismatch").edit(spoil_signature),
        case("another signer", &unsigned, "bad_signature"),
    ]
}

pub fn receipts(story: &Story) -> Vec<Case> {
    let (fixture, position) = (&story.fixture, Position { round: Round(1), offset: 2 });
    let id = *story.rounds[0].entries.transactions()[2].id();
    let sign = |network, key| ForcedReceipt::sign(network, id, position, key);
    let good = sign(fixture.committee.network(), &fixture.ledger);
    let moved = ForcedReceipt { position: position.plus(1), ..good.clone() };
    vec![
        case("plain", &good, GOOD),
        case("a changed position", &moved, "bad_signature"),
        case("a changed id", &good, "bad_signature").edit(|it| it[20] ^= 1),
        case("another network", &sign(TESTNET, &fixture.ledger), "bad_signature"),
        case(
            "another signer",
            &sign(fixture.committee.network(), &fixture.sender),
            "bad_signature",
        ),
        case("version 2", &good, "version").edit(|it| it[4] = 2),
    ]
}

pub fn forced_proofs(story: &Story) -> Vec<Case> {
    let Inbox { round, entries } = &story.rounds[0];
    let of = |entry: u32| ForcedProof {
        round: round.clone(),
        id: *entries.transactions()[entry as usize].id(),
        entry,
        path: entries.tree().path(entry as usize),
    };
    let unsigned = ForcedProof { round: impostor(story, round), ..of(0) };
    let elsewhere = ForcedProof { round: story.rounds[1].round.clone(), ..of(0) };
    vec![
        case("the first slot", &of(0), GOOD),
        case("a slot that turned out void", &of(1), GOOD),
        case("an odd last slot", &of(2), GOOD),
        case("a changed slot", &ForcedProof { entry: 1, ..of(2) }, "mismatch"),
        case("a changed id", &ForcedProof { id: of(1).id, ..of(0) }, "mismatch"),
        case("another round", &elsewhere, "mismatch"),
        case("another signer", &unsigned, "bad_signature"),
    ]
}

pub fn settlement_proofs(story: &Story) -> Vec<Case> {
    let of = |round: usize, batch: usize, entry| {
        let (round, proof) = (&story.rounds[round].round, confirmed(&story.batches[batch], entry));
        let settled = &story.batches[..round.header.settled_height.0 as usize];
        SettlementProof {
            round: round.clone(),
            header: proof.header().clone(),
            header_path: history_path(settled, batch),
            id: proof.id,
            entry,
            path: proof.path,
        }
    };
    let (good, void) = (of(0, 0, 3), forgeries::void_slot_as_entry(story));
    let void = SettlementProof { id: void.id, entry: 1, path: void.path, ..of(1, 3, 0) };
    let unsigned = SettlementProof { round: impostor(story, &good.round), ..good.clone() };
    let mut moved = good.clone();
    moved.header.first.round = Round(1);
    vec![
        case("in the round that settled it", &good, GOOD),
        case("in a later round", &of(1, 0, 3), GOOD),
        case("in the last settled batch", &of(1, 4, 5), GOOD),
        case("a forced entry", &of(1, 3, 2), GOOD),
        case("a batch that is not yet settled", &of(0, 4, 0), "mismatch"),
        case("a changed first position", &moved, "mismatch"),
        case("a changed entry", &SettlementProof { entry: 2, ..good.clone() }, "mismatch"),
        case("a void slot", &void, "mismatch"),
        case("another signer", &unsigned, "bad_signature"),
        case("version 1", &good, "version").edit(|it| it[4] = 1),
        case("truncated", &good, "malformed").edit(|it| it.truncate(it.len() - 1)),
    ]
}

pub fn absence_proofs(story: &Story) -> Vec<Case> {
    let (fixture, ledger) = (&story.fixture, &story.fixture.ledger);
    let round = |closed_ms, log_time_ms| {
        let mut log = fixture.log();
        log.append(log_time_ms, Vec::new());
        log.round(Round(1), closed_ms, Digest::ZERO, Vec::new()).round
    };
    let (network, early) = (fixture.committee.network(), EXPIRY_MS - 1);
    let ordinary =
        TransactionDraft { network, via: Via::Either, expiry_ms: EXPIRY_MS, salt: 0, payload: b"" };
    let ledger_only = TransactionDraft { via: Via::Ledger, ..ordinary };
    let committee_only = TransactionDraft { via: Via::Committee, ..ordinary };
    let foreign = TransactionDraft { network: TESTNET, ..ordinary };
    let of = |draft: TransactionDraft, closed_ms, log_time_ms| {
        AbsenceProof::sign(round(closed_ms, log_time_ms), draft.sign(&fixture.sender), ledger)
    };
    let (good, behind) = (of(ordinary, EXPIRY_MS, EXPIRY_MS), of(ordinary, EXPIRY_MS, early));
    let silent = of(ledger_only, EXPIRY_MS, NOW_MS);
    let borrowed = AbsenceProof { transaction: silent.transaction.clone(), ..behind.clone() };
    let moved = AbsenceProof { round: good.round.clone(), ..behind.clone() };
    let forged = AbsenceProof::sign(good.round.clone(), good.transaction.clone(), &fixture.sender);
    let unsigned = AbsenceProof { round: impostor(story, &good.round), ..good.clone() };
    let damaged = TransactionDraft { salt: 1, ..ordinary }
        .sign_with(fixture.sender.public(), |_| good.transaction.signature());
    let damaged = AbsenceProof::sign(good.round.clone(), damaged, ledger);
    let bare_bytes = good.to_bytes().len() - good.transaction.bytes().len();
    vec![
        case("the round and log time at the expiry", &good, GOOD),
        case("ledger-only, with the committee silent", &silent, GOOD),
        case("committee-only", &of(committee_only, EXPIRY_MS, EXPIRY_MS), GOOD),
        case("it can still be forced", &of(ordinary, early, EXPIRY_MS), "premature"),
        case("it can still be sequenced", &behind, "premature"),
        case(
            "ledger-only, and it can still be forced",
            &of(ledger_only, early, early),
            "premature",
        ),
        case(
            "committee-only, and it can still be sequenced",
            &of(committee_only, EXPIRY_MS, early),
            "premature",
        ),
        case("without its transaction", &good, "malformed").edit(|it| it.truncate(bare_bytes)),
        case("of a damaged transaction", &damaged, "bad_signature"),
        case(
            "of another network's transaction",
            &of(foreign, EXPIRY_MS, EXPIRY_MS),
            "wrong_network",
        ),
        case("another transaction attached", &borrowed, "bad_signature"),
        case("moved to a later round", &moved, "bad_signature"),
        case("another signer", &forged, "bad_signature"),
        case("a round of another signer", &unsigned, "bad_signature"),
        case("version 1", &good, "version").edit(|it| it[4] = 1),
    ]
}
