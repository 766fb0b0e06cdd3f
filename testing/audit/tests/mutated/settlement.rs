//! Mutations of settlement proofs, of the archive and of what Ethereum had.

use audit::{
    check::Check::*,
    record::{Query, Question, Server},
    wire::v1,
};
use serde_json::Value;

use crate::{
    Run,
    mutations::{Mutation, answers, deny, drop_events, flip},
};

pub const ANYWHERE: &[Mutation] = &[
    ("paths in bulk come in reverse", &[BulkProofs], |run| {
        answers(run, is_settle, |it: &mut v1::SettleResponse| it.header_paths.reverse());
    }),
    ("an answer in bulk has no path", &[BulkProofs], |run| {
        answers(run, is_settle, |it: &mut v1::SettleResponse| it.header_paths.clear());
    }),
    ("settled heights are not found", &[SettledServed], |run| deny(run, "not_found", is_settle)),
    ("settled positions are pruned", &[SettledServed], |run| deny(run, "pruned", is_by_position)),
    ("the ledger has forgotten live ids", &[LedgerPruned], |run| {
        deny(run, "pruned", |it| matches!(it, Question::Absence { .. }));
    }),
];

pub const WITH_AN_ARCHIVE: &[Mutation] = &[
    ("the follower denies what has settled", &[SettledServed], |run| {
        deny(run, "not_found", is_followers_lookup);
    }),
    ("the follower's proofs have a false path", &[Proofs], |run| {
        answers(run, is_followers_lookup, |it: &mut v1::Standing| {
            if let Some(v1::standing::Proof::SettlementProof(proof)) = &mut it.proof {
                flip(proof, proof.len() - 1);
            }
        });
    }),
    ("a chunk is empty", &[ArchiveWhole], |run| {
        run.tamper = |name, object| object.retain(|_| name != "headers/00000000/0007");
    }),
    ("a chunk has other data, under a good checksum", &[ArchiveWhole], |run| {
        run.tamper = |name, object| forge("batches/00000000/0020", name, object);
    }),
    ("a round lists another header, under a good checksum", &[ArchiveWhole], |run| {
        run.tamper = |name, object| forge("rounds/00000000/0009", name, object);
    }),
    ("nodes prune though the archive stands still", &[ArchivedFirst, LedgerPruned], |run| {
        observations(run, "archived", |it| it["height"] = 32.into());
    }),
    ("the ledger prunes before its retention", &[LedgerPruned], |run| {
        observations(run, "ledger_retention", |it| it["ms"] = 120_000.into());
    }),
];

pub const ON_ETHEREUM: &[Mutation] = &[
    ("the contract has other rounds", &[OnChain], |run| {
        observations(run, "finalized", |it| it["digest"] = "07".repeat(32).into());
    }),
    ("rounds are shown 3 s before they are final", &[OnChain], |run| {
        observations(run, "finalized", |it| {
            it["at_ms"] = (it["at_ms"].as_u64().unwrap() + 3000).into();
        });
    }),
    ("the contract gave other slots", &[P8ReceiptHonoured], |run| {
        observations(run, "slot", |it| it["position"]["offset"] = 0.into());
    }),
    ("the log loses its tail", &[P2SettlesThere, RoundsChain, SettledKept], |run| {
        run.batches.truncate(run.batches.len() / 2);
    }),
    ("the ledger's follower denies what has settled", &[SettledServed], |run| {
        deny(run, "not_found", |it| matches!(it, Question::LedgerLookup { .. }));
    }),
    ("the ledger's follower has forgotten live ids", &[SettledServed], |run| {
        deny(run, "pruned", |it| matches!(it, Question::LedgerLookup { .. }));
    }),
];

fn is_settle(question: Question) -> bool {
    matches!(question, Question::Settlement { query: Query::Settle(_), .. })
}

fn is_by_position(question: Question) -> bool {
    matches!(question, Question::Settlement { query: Query::Lookup { position: Some(_), .. }, .. })
}

fn is_followers_lookup(question: Question) -> bool {
    matches!(
        question,
        Question::Settlement { server: Server::Follower, query: Query::Lookup { .. } }
    )
}

/// Flips the last bit of the contents of the object `target`, and mends its checksum.
fn forge(target: &str, name: &str, object: &mut Vec<u8>) {
    if name == target {
        object.truncate(object.len() - size_of::<u32>());
        *object.last_mut().unwrap() ^= 1;
        object.extend(crc32fast::hash(&[name.as_bytes(), object].concat()).to_be_bytes());
    }
}

fn observations(run: &mut Run, what: &str, change: fn(&mut Value)) {
    for mut event in drop_events(run, |event| event["event"] == "seen") {
        if event["what"] == what {
            change(&mut event);
        }
        run.hosts += &format!("{event}\n");
    }
}
