//! `docs/spec/key-vectors.json`: a ledger that replaces its key, and what its old keys may forge.

use std::{collections::BTreeMap, env, fs};

use larkspur_proof::{
    codec::Codec,
    fixtures::{Fixture, Log},
    *,
};
use serde_json::{Value, json};

use super::{Case, GOOD, case, finish, outcome};
use crate::support::*;

const BAD: &str = "bad_committee";
const FORGED: &str = "bad_signature";
const RETIRED: &str = "retired_key";
const FILE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/spec/key-vectors.json");

/// Pinned epochs, and how many closing proofs each verifier has learnt.
const VERIFIERS: [(&str, usize, usize); 5] =
    [(FIRST, 0, 0), (LEARNT, 0, 1), (SECOND, 1, 0), (LEARNT_BOTH, 0, 2), (THIRD, 2, 0)];
const FIRST: &str = "keys_1";
const LEARNT: &str = "keys_1_to_2";
const SECOND: &str = "keys_2";
const LEARNT_BOTH: &str = "keys_1_to_3";
const THIRD: &str = "keys_3";

type Cases = Vec<(&'static str, Case)>;

/// Epoch 1 absorbs round 1 and then names key 1. Epoch 2 absorbs round 2 and then names key 2.
struct Keys {
    /// By number. The first two are Ed25519, and the others ML-DSA-65.
    keys: Vec<LedgerSecret>,
    fixtures: [Fixture; 3],
    /// The first batch, whose entries are settled in every round.
    batch: Batch,
    rounds: [Inbox; 2],
    /// The log just before each closing header, and that header.
    closings: [(Log, ClosingProof); 2],
}

fn naming(current: &Fixture, key: &LedgerSecret) -> Fixture {
    let later = key.successions()[current.committee.file().ledger_key_number() as usize..].to_vec();
    current.successor(0..4, |file| file.set_ledger_key(key.public(), later))
}

impl Keys {
    fn new() -> Self {
        let first = Fixture::new(4);
        let (network, mut keys) =
            (first.committee.network(), vec![LedgerSecret::from(first.ledger.clone())]);
        for (seed, scheme) in
            (101..).zip([Scheme::Ed25519, Scheme::MlDsa65, Scheme::MlDsa65, Scheme::MlDsa65])
        {
            keys.push(keys[keys.len() - 1].successor(network, scheme, &[seed; 32]).unwrap());
        }
        let second = naming(&first, &keys[1]);
        let third = naming(&second, &keys[2]);
        let mut log = first.log();
        let batch = log.append(NOW_MS, transactions(&first, 0..2));
        let mut parent = Digest::ZERO;
        let [one, two] = [(1, &second), (2, &third)].map(|(number, next)| {
            let time_ms = NOW_MS + 1_000 * number;
            let inbox = log.round(
                Round(number),
                time_ms,
                parent,
                transactions(&first, 10 * number..10 * number + 1),
            );
            parent = inbox.round.header.digest();
            log.absorb(time_ms, &inbox, Vec::new());
            (inbox, (log.clone(), ClosingProof::of(&log.close(time_ms + 100, next)).unwrap()))
        });
        Self {
            keys,
            fixtures: [first, second, third],
            batch,
            rounds: [one.0, two.0],
            closings: [one.1, two.1],
        }
    }

    fn network(&self) -> NetworkId {
        self.fixtures[0].committee.network()
    }

    /// Round 1 or 2, signed by the key of that number.
    fn round(&self, round: usize, key: usize) -> FinalRound {
        self.rounds[round - 1].round.header.clone().sign(&self.keys[key])
    }

    /// Whom a thief of this key appoints.
    fn usurper(&self, key: usize) -> LedgerSecret {
        self.keys[key].successor(self.network(), Scheme::Ed25519, &[66; 32]).unwrap()
    }

    /// The last time at which key 0 may date anything.
    fn retired_ms(&self) -> u64 {
        self.closings[0].1.header().log_time_ms
    }

    /// A transaction that no one could have sent before key 0 was retired.
    fn late_transaction(&self) -> Transaction {
        let lifetime_ms = u64::from(self.fixtures[0].committee.parameters().max_lifetime_ms);
        self.fixtures[0].transaction(7, self.retired_ms() + lifetime_ms + 1)
    }

    /// The proof of the first entry of a log of one batch, by round 1.
    fn settlement(&self, batch: &Batch, key: usize) -> SettlementProof {
        let header = batch.header().clone();
        let mut history = merkle::History::default();
        history.push(&header.digest());
        let round =
            RoundHeader { settled_root: history.root(), ..self.rounds[0].round.header.clone() };
        let Preconfirmation { id, entry, path, .. } = confirmed(batch, 0);
        SettlementProof {
            round: round.sign(&self.keys[key]),
            header,
            header_path: Default::default(),
            id,
            entry,
            path,
        }
    }
}

/// The round, with the parts of its long signature changed.
fn edited(
    mut round: FinalRound,
    edit: impl FnOnce(&mut Vec<Succession>, &mut Vec<u8>),
) -> FinalRound {
    let LedgerSignature::Long { successions, signature } = &mut round.signature else {
        unreachable!()
    };
    let mut bytes = signature.to_vec();
    edit(successions, &mut bytes);
    *signature = bytes.into();
    round
}

/// The key of `seed`, which claims these successions.
fn claiming(scheme: Scheme, seed: u8, successions: &[Succession]) -> LedgerSecret {
    LedgerSecret::new(scheme, &[seed; 32], successions.to_vec()).unwrap()
}

/// A succession from ML-DSA back to Ed25519, which both keys sign. The library makes none.
fn backwards(story: &Keys) -> Succession {
    use aws_lc_rs::signature::{ML_DSA_65_SIGNING, PqdsaKeyPair};
    let (old, new) = (story.keys[2].public(), SecretKey::from_seed(&[66; 32]));
    let message =
        [&story.network().0[..], &3_u32.to_be_bytes(), &[3], &old.name().0, &[1], &new.public().0]
            .concat();
    let mut appointment = vec![0; 3_309];
    let pair = PqdsaKeyPair::from_seed(&ML_DSA_65_SIGNING, &[102; 32]).unwrap();
    pair.sign(&Domain::new("larkspur/succession/v1").tag(&message), &mut appointment).unwrap();
    let acceptance = new.sign(Domain::new("larkspur/succession-acceptance/v1"), &message);
    Succession {
        number: 3,
        key: new.public().into(),
        appointment: appointment.into(),
        acceptance: acceptance.0.to_vec().into(),
    }
}

fn final_rounds(story: &Keys) -> Cases {
    let header = |round: usize| story.rounds[round - 1].round.header.clone();
    let by = |key: &LedgerSecret| header(2).sign(key);
    let abandoned = header(1).sign(&story.usurper(0));
    let first = &story.keys[1].successions()[0];
    let with = |succession: Succession| by(&claiming(Scheme::Ed25519, 101, &[succession]));
    let outsider = LedgerSecret::from(story.fixtures[0].sender.clone());
    let appoint =
        |old: &LedgerSecret, network| old.successor(network, Scheme::Ed25519, &[101; 32]).unwrap();
    let dated = |edit: fn(&mut RoundHeader, u64)| {
        let mut round = header(1);
        edit(&mut round, story.retired_ms());
        round.sign(&story.keys[0])
    };
    let ed25519 = |successions: &[Succession]| by(&claiming(Scheme::Ed25519, 101, successions));
    let short = |round: FinalRound| {
        let LedgerSignature::Long { signature, .. } = round.signature else { unreachable!() };
        FinalRound {
            signature: LedgerSignature::Short(Signature(signature[..64].try_into().unwrap())),
            ..round
        }
    };
    let ml_dsa = |edit: fn(&mut Vec<u8>)| edited(story.round(2, 2), |_, signature| edit(signature));
    vec![
        (
            FIRST,
            case("the next key, to a verifier that knows only the first", &story.round(2, 1), GOOD),
        ),
        (LEARNT, case("the next key, once a file names it", &story.round(2, 1), GOOD)),
        (SECOND, case("an old round that the next key has signed again", &story.round(1, 1), GOOD)),
        (FIRST, case("two keys on, in ML-DSA", &story.round(2, 2), GOOD)),
        (THIRD, case("ML-DSA, to a verifier that pins it", &story.round(2, 2), GOOD)),
        (
            FIRST,
            case(
                "a key whose first successions no longer fit",
                &story.round(2, 4),
                "unknown_ledger_key",
            ),
        ),
        (LEARNT, case("an old round by the retired key", &story.round(1, 0), GOOD)),
        (LEARNT_BOTH, case("the same, two keys later", &story.round(1, 0), GOOD)),
        (LEARNT_BOTH, case("an old round by the second retired key", &story.round(2, 1), GOOD)),
        (
            SECOND,
            case(
                "an old round, to a verifier that pins the later file",
                &story.round(1, 0),
                RETIRED,
            ),
        ),
        (
            THIRD,
            case(
                "any round by Ed25519, to a verifier that pins ML-DSA",
                &story.round(2, 1),
                RETIRED,
            ),
        ),
        (LEARNT, case("a later round by the retired key", &story.round(2, 0), RETIRED)),
        (
            LEARNT_BOTH,
            case("the same, when a later key's retirement is known", &story.round(2, 0), RETIRED),
        ),
        (
            LEARNT,
            case("a later number with an old time", &dated(|it, _| it.round = Round(2)), RETIRED),
        ),
        (LEARNT, case("closed at the retirement", &dated(|it, ms| it.closed_ms = ms), GOOD)),
        (
            LEARNT,
            case("settling a later height", &dated(|it, _| it.settled_height = Height(4)), RETIRED),
        ),
        (
            LEARNT,
            case(
                "with a later settled head",
                &dated(|it, _| it.settled_head.round = Round(2)),
                RETIRED,
            ),
        ),
        (LEARNT, case("closed after it", &dated(|it, ms| it.closed_ms = ms + 1), RETIRED)),
        (
            LEARNT,
            case(
                "settling a later time",
                &dated(|it, ms| it.settled_log_time_ms = ms + 1),
                RETIRED,
            ),
        ),
        (
            LEARNT,
            case("a rival whom the retired key has appointed", &by(&story.usurper(0)), RETIRED),
        ),
        (
            LEARNT,
            case(
                "an old round by that rival, which the ledger may have tried first",
                &abandoned,
                GOOD,
            ),
        ),
        (LEARNT_BOTH, case("that old round, two keys later", &abandoned, GOOD)),
        (
            SECOND,
            case("that old round, to a verifier that pins the later file", &abandoned, RETIRED),
        ),
        (
            LEARNT,
            case(
                "that rival's successor",
                &by(&appoint(&story.usurper(0), story.network())),
                RETIRED,
            ),
        ),
        (FIRST, case("appointed by a stranger", &by(&appoint(&outsider, story.network())), FORGED)),
        (
            FIRST,
            case(
                "appointed for another network",
                &by(&appoint(&story.keys[0], NetworkId(*b"testnet1"))),
                FORGED,
            ),
        ),
        (
            FIRST,
            case(
                "appointed by itself",
                &with(Succession { appointment: first.acceptance.clone(), ..first.clone() }),
                FORGED,
            ),
        ),
        (
            FIRST,
            case(
                "not accepted",
                &with(Succession { acceptance: first.appointment.clone(), ..first.clone() }),
                FORGED,
            ),
        ),
        (
            SECOND,
            case(
                "a succession replayed with the next number",
                &with(Succession { number: 2, ..first.clone() }),
                FORGED,
            ),
        ),
        (
            FIRST,
            case(
                "a succession twice",
                &ed25519(&[first.clone(), first.clone()]),
                "unknown_ledger_key",
            ),
        ),
        (
            THIRD,
            case(
                "a move back to Ed25519",
                &by(&claiming(Scheme::Ed25519, 66, &[backwards(story)])),
                FORGED,
            ),
        ),
        (
            THIRD,
            case(
                "an Ed25519 signature passed as ML-DSA",
                &ed25519(story.keys[2].successions()),
                FORGED,
            ),
        ),
        (
            SECOND,
            case(
                "an ML-DSA signature passed as Ed25519",
                &by(&claiming(Scheme::MlDsa65, 102, std::slice::from_ref(first))),
                FORGED,
            ),
        ),
        (FIRST, case("a long signature passed as a short one", &short(story.round(2, 1)), FORGED)),
        (
            THIRD,
            case(
                "stripped of a succession that is not needed",
                &edited(story.round(2, 2), |it, _| drop(it.remove(0))),
                FORGED,
            ),
        ),
        (THIRD, case("ML-DSA with a changed challenge", &ml_dsa(|it| it[0] ^= 1), FORGED)),
        (THIRD, case("ML-DSA with too many hints", &ml_dsa(|it| it[3_308] = 56), FORGED)),
        (
            THIRD,
            case("ML-DSA with two hints out of order", &ml_dsa(|it| it.swap(3_248, 3_249)), FORGED),
        ),
        (THIRD, case("ML-DSA with padding that is not zero", &ml_dsa(|it| it[3_302] ^= 1), FORGED)),
        (THIRD, case("ML-DSA that is cut short", &ml_dsa(|it| it.truncate(3_308)), FORGED)),
        (THIRD, case("ML-DSA with a byte more", &ml_dsa(|it| it.push(0)), "malformed")),
        (
            FIRST,
            case("a key of the scheme bls", &story.round(2, 1), "malformed")
                .edit(|it| it[216 + 64 + 8] = 2),
        ),
        (
            FIRST,
            case("a truncated succession", &story.round(2, 1), "malformed")
                .edit(|it| it[216 + 64 + 3] -= 1),
        ),
    ]
}

fn inboxes(story: &Keys) -> Cases {
    let by = |key| Inbox { round: story.round(2, key), ..story.rounds[1].clone() };
    vec![
        (FIRST, case("by the next key", &by(1), GOOD)),
        (LEARNT, case("by the retired key", &by(0), RETIRED)),
    ]
}

fn forced_receipts(story: &Keys) -> Cases {
    let id = *story.rounds[0].entries.transactions()[0].id();
    let of = |id, round, key: usize| {
        ForcedReceipt::sign(
            story.network(),
            id,
            Position { round: Round(round), offset: 0 },
            &story.keys[key],
        )
    };
    vec![
        (FIRST, case("by the next key", &of(id, 3, 1), GOOD)),
        (FIRST, case("the same as version 1", &of(id, 3, 1), "version").edit(|it| it[4] = 1)),
        (FIRST, case("the same as version 3", &of(id, 3, 1), "version").edit(|it| it[4] = 3)),
        (LEARNT, case("by the retired key, for the round that was open", &of(id, 2, 0), GOOD)),
        (LEARNT, case("for the round after", &of(id, 3, 0), RETIRED)),
        (
            LEARNT,
            case("for a later transaction", &of(*story.late_transaction().id(), 1, 0), RETIRED),
        ),
    ]
}

fn forced_proofs(story: &Keys) -> Cases {
    let of = |transaction: Transaction, key: usize| {
        let id = *transaction.id();
        let inbox =
            story.fixtures[0].log().round(Round(1), NOW_MS, Digest::ZERO, vec![transaction]);
        ForcedProof {
            round: inbox.round.header.sign(&story.keys[key]),
            id,
            entry: 0,
            path: Default::default(),
        }
    };
    let old = || story.rounds[0].entries.transactions()[0].clone();
    vec![
        (FIRST, case("by the next key", &of(old(), 1), GOOD)),
        (LEARNT, case("an old one by the retired key", &of(old(), 0), GOOD)),
        (
            LEARNT,
            case("a later transaction in an old round", &of(story.late_transaction(), 0), RETIRED),
        ),
    ]
}

fn settlement_proofs(story: &Keys) -> Cases {
    let forged =
        |time_ms, entries| story.settlement(&story.fixtures[0].log().append(time_ms, entries), 0);
    let true_one = |key| story.settlement(&story.batch, key);
    let later_round = SettlementProof { round: story.round(2, 0), ..true_one(0) };
    vec![
        (LEARNT_BOTH, case("an old one", &true_one(0), GOOD)),
        (THIRD, case("the same, to a verifier that pins ML-DSA", &true_one(0), RETIRED)),
        (THIRD, case("the same once it is re-anchored", &true_one(2), GOOD)),
        (FIRST, case("that, to a verifier that knows only the first key", &true_one(2), GOOD)),
        (
            FIRST,
            case("a long signature as version 2", &true_one(1), "version").edit(|it| it[4] = 2),
        ),
        (LEARNT, case("an old header in a later round by the retired key", &later_round, RETIRED)),
        (
            LEARNT,
            case(
                "a later transaction in an old round",
                &forged(NOW_MS, vec![story.late_transaction()]),
                RETIRED,
            ),
        ),
        (
            LEARNT,
            case(
                "a later header in an old round",
                &forged(story.retired_ms() + 1, transactions(&story.fixtures[0], 0..1)),
                RETIRED,
            ),
        ),
    ]
}

fn absence_proofs(story: &Keys) -> Cases {
    let dead = story.fixtures[0].transaction(9, NOW_MS - 1);
    let of = |round, key: usize| AbsenceProof::sign(round, dead.clone(), &story.keys[key]);
    vec![
        (FIRST, case("by the next key", &of(story.round(2, 1), 1), GOOD)),
        (LEARNT, case("an old one by the retired key", &of(story.round(1, 0), 0), GOOD)),
        (
            LEARNT,
            case(
                "by the retired key, about a true later round",
                &of(story.round(2, 1), 0),
                RETIRED,
            ),
        ),
    ]
}

/// Closing proofs that a whole committee has certified, with a next file of its own making.
fn closing_proofs(story: &Keys) -> Cases {
    let close = |name, epoch: usize, error, edit: &dyn Fn(&mut CommitteeFile)| {
        let next = story.fixtures[epoch - 1].successor(0..4, edit);
        let batch = story.closings[epoch - 1].0.clone().close(NOW_MS + 5_000, &next);
        ([FIRST, SECOND][epoch - 1], case(name, &ClosingProof::of(&batch).unwrap(), error))
    };
    let named = |file: &mut CommitteeFile, all: &[Succession]| {
        file.set_ledger_key(all[all.len() - 1].key.clone(), all.to_vec());
    };
    let (all, first_key) = (story.keys[2].successions(), story.keys[0].public());
    let member = LedgerSecret::from(story.fixtures[0].identities[0].clone());
    let own = member.successor(story.network(), Scheme::Ed25519, &[66; 32]).unwrap();
    let mut third = story.closings[1].0.clone();
    third.close(NOW_MS + 2_100, &story.fixtures[2]);
    let back = story.fixtures[2].successor(0..4, |file| named(file, &[backwards(story)]));
    let back = ClosingProof::of(&third.close(NOW_MS + 5_000, &back)).unwrap();
    vec![
        close("the next key", 1, GOOD, &|file| named(file, &all[..1])),
        close("two keys on", 1, GOOD, &|file| named(file, all)),
        close("version 3 with the same key", 1, GOOD, &|file| {
            file.set_ledger_key(first_key.clone(), vec![])
        }),
        close("a later change that keeps the key", 2, GOOD, &|_| ()),
        close("a key with no succession", 1, BAD, &|file| {
            file.set_ledger_key(own.public(), vec![])
        }),
        close("a key that a member has appointed", 1, BAD, &|file| named(file, own.successions())),
        close("a succession is left out", 1, BAD, &|file| named(file, &all[1..])),
        close("a rival of the present key", 2, BAD, &|file| {
            named(file, story.usurper(0).successions())
        }),
        close("a replayed succession", 2, BAD, &|file| {
            named(file, &[Succession { number: 2, ..all[0].clone() }])
        }),
        close("back to the first key", 2, BAD, &|file| {
            file.set_ledger_key(first_key.clone(), vec![])
        }),
        close("back to version 2", 2, BAD, &|file| {
            *file = story.fixtures[0].successor(0..4, |it| it.epoch = 3).committee.file().clone()
        }),
        (THIRD, case("back to Ed25519, by a succession that both keys sign", &back, BAD)),
    ]
}

fn committee_files(story: &Keys) -> Vec<Value> {
    let [_, second, third] = story.fixtures.each_ref().map(|it| json!(it.committee.file()));
    let on_chain = json!(story.fixtures[0].on_chain().committee.file());
    let with = |name, error, edit: &dyn Fn(&mut Value)| {
        let mut file = second.clone();
        edit(&mut file);
        let text = file.to_string();
        finish(json!({ "text": text }), name, outcome::of_committee(&text), error)
    };
    let contract = |file: &mut Value, scheme: &str| {
        (file["ledger"], file["ledger_successions"]) = (on_chain["ledger"].clone(), json!([]));
        file["schemes"]["ledger"] = scheme.into();
    };
    let remove = |file: &mut Value, keys: &[&str]| {
        keys.iter().for_each(|key| _ = file.as_object_mut().unwrap().remove(*key));
    };
    let new_keys = ["needs-larkspur-0.3", "schemes", "ledger_successions"];
    let mut files = vec![
        with("version 3", GOOD, &|_| ()),
        with("with an ML-DSA ledger", GOOD, &|it| it.clone_from(&third)),
        with("with a contract", GOOD, &|it| contract(it, "contract")),
        with("with copies", GOOD, &|it| it["copies"] = 3.into()),
        with("with copies that no member would take", GOOD, &|it| it["copies"] = 0.into()),
        with("with the most copies", GOOD, &|it| it["copies"] = u32::MAX.into()),
        with("copies that are no u32", BAD, &|it| it["copies"] = (1_u64 << 32).into()),
        with("copies in a string", BAD, &|it| it["copies"] = "3".into()),
        with("null for the copies", BAD, &|it| it["copies"] = Value::Null),
        with("copies in version 2", BAD, &|it| {
            remove(it, &new_keys);
            (it["version"], it["copies"]) = (2.into(), 3.into());
        }),
        with("ML-DSA for a contract", BAD, &|it| contract(it, "ml-dsa-65")),
        with("called version 2", "version", &|it| it["version"] = 2.into()),
        with("called version 4", "version", &|it| it["version"] = 4.into()),
        with("version 3 without its keys", "version", &|it| remove(it, &new_keys)),
        with("no protocol", BAD, &|it| remove(it, &["protocol"])),
        with("for a later release", BAD, &|it| it["needs-larkspur-9.1"] = true.into()),
        with("needing no release", BAD, &|it| it["needs-larkspur-0.3"] = false.into()),
        with("ML-DSA for certificates", BAD, &|it| {
            it["schemes"]["certifying"] = "ml-dsa-65".into()
        }),
        with("ML-DSA for identities", BAD, &|it| it["schemes"]["identity"] = "ml-dsa-65".into()),
        with("an unknown scheme", BAD, &|it| it["schemes"]["ledger"] = "fn-dsa-512".into()),
        with("an Ed25519 key called ML-DSA", BAD, &|it| {
            it["schemes"]["ledger"] = "ml-dsa-65".into()
        }),
        with("an ML-DSA key in version 2", BAD, &|it| {
            remove(it, &new_keys);
            (it["version"], it["ledger"]) = (2.into(), third["ledger"].clone());
        }),
        with("schemes in an array", BAD, &|it| {
            it["schemes"] = json!(["bls", "ed25519", "ed25519"])
        }),
        with("null for the successions", BAD, &|it| it["ledger_successions"] = Value::Null),
        with("a succession that is cut short", BAD, &|it| {
            it["ledger_successions"][0] = "0000000101".into()
        }),
        with("a succession to another key", BAD, &|it| {
            it["ledger"]["key"] = json!(story.keys[0].public())
        }),
    ];
    files.extend(new_keys.map(|key| {
        let mut vector = with("", BAD, &|it| remove(it, &[key]));
        vector["name"] = format!("without {key}").into();
        vector
    }));
    files
}

fn generate() -> Value {
    let story = Keys::new();
    let mut all = json!({ "version": 1, "committee_files": committee_files(&story) });
    for (name, pinned, learnt) in VERIFIERS {
        let proofs = story.closings[pinned..][..learnt].iter().flat_map(|it| it.1.to_bytes());
        let (committee, proofs) = (story.fixtures[pinned].committee.file(), Vec::from_iter(proofs));
        all["verifiers"][name] =
            json!({ "committee": committee, "closing_proofs": hex::encode(proofs) });
    }
    let verifiers: BTreeMap<String, Committees> = outcome::verifiers(&all).collect();
    for (kind, cases) in [
        ("final_rounds", final_rounds(&story)),
        ("inboxes", inboxes(&story)),
        ("forced_receipts", forced_receipts(&story)),
        ("forced_proofs", forced_proofs(&story)),
        ("settlement_proofs", settlement_proofs(&story)),
        ("absence_proofs", absence_proofs(&story)),
        ("closing_proofs", closing_proofs(&story)),
    ] {
        all[kind] =
            cases.iter().map(|(name, it)| it.to_json(kind, name, &verifiers[*name])).collect();
    }
    super::schemes::add_to(&mut all);
    all
}

/// ML-DSA signs differently each time. So the published bytes are verified, and only their cases compared.
#[test]
fn the_published_key_vectors_verify_and_are_the_cases_that_this_build_writes() {
    let generated = generate();
    if env::var_os("LARKSPUR_WRITE_KEY_VECTORS").is_some() {
        fs::write(FILE, format!("{generated:#}\n")).unwrap();
    }
    let published: Value = serde_json::from_str(&fs::read_to_string(FILE).unwrap()).unwrap();
    let verifiers: BTreeMap<String, Committees> = outcome::verifiers(&published).collect();
    let cases = |all: &Value| -> Vec<(String, Value)> {
        let sections = all.as_object().unwrap().iter();
        let of = |(kind, items): (&String, &Value)| {
            Vec::from_iter(
                items.as_array().into_iter().flatten().map(|it| (kind.clone(), it.clone())),
            )
        };
        sections.flat_map(of).collect()
    };
    let (published, generated) = (cases(&published), cases(&generated));
    assert_eq!(published.len(), generated.len());
    for ((kind, vector), (_, fresh)) in published.iter().zip(&generated) {
        assert!(
            ["name", "committee", "error"].iter().all(|key| vector[key] == fresh[key]),
            "{}",
            fresh["name"]
        );
        let text = |key: &str| vector[key].as_str().unwrap();
        let found = match kind.as_str() {
            "committee_files" => outcome::of_committee(text("text")),
            _ => outcome::of_bytes(
                kind,
                &verifiers[text("committee")],
                hex::decode(text("hex")).unwrap(),
            ),
        };
        let expected = vector["error"].as_str().map_or(Ok(vector["expect"].clone()), Err);
        assert_eq!(found, expected, "{}", vector["name"]);
    }
}

#[test]
fn a_file_that_cannot_be_used_says_why() {
    let story = Keys::new();
    let files = committee_files(&story);
    for (name, why) in [
        ("for a later release", "needs Larkspur \"9.1\" or later"),
        ("ML-DSA for a contract", "verifies only BLS and Ed25519"),
        ("ML-DSA for certificates", "is of bls, and the file's scheme is ml-dsa-65"),
    ] {
        let text = files.iter().find(|it| it["name"] == name).unwrap()["text"].as_str().unwrap();
        assert!(Committee::from_json(text).unwrap_err().to_string().contains(why), "{name}");
    }
}

#[test]
fn a_key_that_is_too_far_ahead_of_a_file_is_accepted_once_a_later_one_is_named() {
    let story = Keys::new();
    let accepts =
        |fixture: &Fixture, key: usize| story.keys[key].check_accepted_by(&fixture.committee);
    assert_eq!(accepts(&story.fixtures[0], 3), Ok(()));
    assert_eq!(accepts(&story.fixtures[2], 4), Err(Error::UnknownLedgerKey));
    let third_key = story.keys[3].clone();
    assert_eq!(accepts(&naming(&story.fixtures[2], &third_key), 4), Ok(()));
    assert!(story.keys[4].descends_from(&story.fixtures[0].committee));
    assert!(story.keys[2].successor(story.network(), Scheme::Ed25519, &[1; 32]).is_err());
}
