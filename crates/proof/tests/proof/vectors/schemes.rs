//! The cases of `docs/spec/key-vectors.json` in which certificates move to ML-DSA-65.

use std::sync::Arc;

use larkspur_proof::{codec::Codec, fixtures::Fixture, *};
use serde_json::{Value, json};

use super::{Case, GOOD, case, finish, outcome};
use crate::support::*;

const BAD: &str = "bad_committee";
const FORGED: &str = "bad_signature";

/// Pins epoch 1, which has BLS.
const BEFORE: &str = "schemes_1";
/// The same, and has learnt that epoch 2 has ML-DSA.
const LEARNT: &str = "schemes_1_to_2";
/// Pins epoch 2.
const AFTER: &str = "schemes_2";

/// A signature of ML-DSA-65 ends with 55 bytes for the indexes of its hints, and 6 running counts.
const HINTS_AT: usize = 3_248;
const COUNTS_AT: usize = 3_303;

fn moving(current: &Fixture, members: u8) -> Fixture {
    current.successor(0..members, |file| file.set_certifying_scheme(Scheme::MlDsa65, 11))
}

/// One batch in BLS, the closing batch, and then two in ML-DSA.
struct Move {
    old: Fixture,
    new: Fixture,
    batches: Vec<Batch>,
    /// The log after each number of batches, from one.
    logs: Vec<fixtures::Log>,
}

impl Move {
    fn new() -> Self {
        let old = Fixture::new(4);
        let (new, mut log) = (moving(&old, 4), old.log());
        let (mut batches, mut logs) = (Vec::new(), Vec::new());
        for at in 0..4 {
            batches.push(match at {
                1 => log.close(NOW_MS + at, &new),
                _ => log.append(NOW_MS + at, transactions(&old, at..at + 1)),
            });
            logs.push(log.clone());
        }
        Self { old, new, batches, logs }
    }

    fn preconfirmations(&self) -> Vec<(&'static str, Case)> {
        let (old, good) = (confirmed(&self.batches[0], 0), confirmed(&self.batches[2], 0));
        let by = |proof: &Preconfirmation, fixture: &Fixture, signers: &[u8]| {
            tampered(proof, |it| {
                it.certificate = fixture.certificate(&it.header, signers.iter().copied());
            })
        };
        let shares = |name, edit: &dyn Fn(&mut [[u8; 3_309]])| {
            let edited = tampered(&good, |it| {
                let mut all = it.certificate.signature.bytes().as_chunks().0.to_vec();
                edit(&mut all);
                it.certificate.signature = MultiSignature::MlDsa65(all.into());
            });
            (AFTER, case(name, &edited, FORGED))
        };
        let named = |signers| tampered(&good, |it| it.certificate.signers = MemberSet(signers));
        let kind = |name, byte, error| {
            (AFTER, case(name, &good, error).edit(|it| it[5 + Header::BYTES] = byte))
        };
        let nobody = tampered(&named(0), |it| {
            it.certificate.signature = MultiSignature::MlDsa65(Arc::new([]));
        });
        let crowd = tampered(&nobody, |it| it.certificate.signers.0 = (1 << 51) - 1);
        vec![
            (AFTER, case("ML-DSA, final", &good, GOOD)),
            (LEARNT, case("ML-DSA, after the closing proof", &good, GOOD)),
            (BEFORE, case("ML-DSA, before the closing proof", &good, "wrong_epoch")),
            (AFTER, case("ML-DSA, early", &early(&self.new, &good), GOOD)),
            (AFTER, case("ML-DSA, vouched", &confirmed(&vouched(&self.batches, 2, 3), 0), GOOD)),
            (AFTER, case("ML-DSA, by every member", &by(&good, &self.new, &[0, 1, 2, 3]), GOOD)),
            (LEARNT, case("BLS, from before the move", &old, GOOD)),
            (AFTER, case("BLS, from before the pinned file", &old, "wrong_epoch")),
            (
                AFTER,
                case("the old keys, in the new epoch", &by(&good, &self.old, &[0, 1, 2]), FORGED),
            ),
            (
                LEARNT,
                case("the new keys, in the old epoch", &by(&old, &self.new, &[0, 1, 2]), FORGED),
            ),
            (AFTER, case("ML-DSA, by two", &by(&good, &self.new, &[0, 1]), "too_few_signers")),
            (AFTER, case("ML-DSA, by nobody", &nobody, "too_few_signers")),
            (AFTER, case("ML-DSA, by 51", &crowd, "malformed")),
            (AFTER, case("ML-DSA, naming another signer", &named(0b1011), FORGED)),
            (AFTER, case("ML-DSA, naming a stranger", &named(0b1_0011), FORGED)),
            (AFTER, case("ML-DSA, naming one more", &named(0b1111), "malformed")),
            kind("final shares of ML-DSA called early", 0x32, FORGED),
            kind("an unknown kind of ML-DSA", 0x33, "version"),
            shares("shares out of order", &|all| all.swap(0, 1)),
            shares("one share twice", &|all| all[2] = all[1]),
            shares("a changed challenge", &|all| all[2][0] ^= 1),
            shares("a response that is out of range", &|all| all[2][48..53].fill(0xff)),
            shares("more hints than there is room for", &|all| all[2][COUNTS_AT + 5] = 56),
            shares("counts of hints that fall", &|all| all[2][COUNTS_AT + 5] = 0),
            // Each of these decodes to the same hints, so only a strict decoder refuses it.
            shares("hints out of order", &|all| {
                let share = all.iter_mut().max_by_key(|it| it[COUNTS_AT]).unwrap();
                share.swap(HINTS_AT, HINTS_AT + 1);
            }),
            shares("a hint twice", &|all| {
                let share = all.iter_mut().min_by_key(|it| it[COUNTS_AT + 5]).unwrap();
                let end = HINTS_AT + usize::from(share[COUNTS_AT + 5]);
                (share[end], share[COUNTS_AT + 5]) = (share[end - 1], share[COUNTS_AT + 5] + 1);
            }),
            shares("padding after the hints", &|all| {
                all.iter_mut().min_by_key(|it| it[COUNTS_AT + 5]).unwrap()[COUNTS_AT - 1] = 1;
            }),
        ]
    }

    fn closing_proofs(&self) -> Vec<(&'static str, Case)> {
        let closing = |length: usize, next: &Fixture| {
            ClosingProof::of(&self.logs[length - 1].clone().close(NOW_MS + 9, next)).unwrap()
        };
        let back = self.new.successor(0..4, |file| {
            file.schemes.as_mut().unwrap().certifying = Scheme::Bls;
        });
        vec![
            (BEFORE, case("to ML-DSA, with 33 members", &closing(1, &moving(&self.old, 33)), GOOD)),
            (AFTER, case("from ML-DSA to ML-DSA", &closing(4, &moving(&self.new, 5)), GOOD)),
            (AFTER, case("from ML-DSA back to BLS", &closing(4, &back), BAD)),
        ]
    }

    fn evidence(&self) -> Vec<(&'static str, Case)> {
        let mut fork = self.logs[1].clone();
        fork.signers = vec![1, 2, 3];
        let rival = fork.append(NOW_MS + 9, Vec::new());
        let [first, second] = [&self.batches[2], &rival].map(|it| it.certified.clone().into());
        vec![(AFTER, case("two certificates of ML-DSA", &Evidence::new(first, second), GOOD))]
    }

    fn committee_files(&self) -> Vec<Value> {
        let old = json!(self.old.committee.file());
        let on_chain = json!(self.old.on_chain().committee.file());
        let with = |name, error, edit: &dyn Fn(&mut Value)| {
            let mut file = json!(self.new.committee.file());
            edit(&mut file);
            let text = file.to_string();
            finish(json!({ "text": text }), name, outcome::of_committee(&text), error)
        };
        vec![
            with("with ML-DSA certificates", GOOD, &|_| ()),
            with("ML-DSA keys called BLS", BAD, &|it| it["schemes"]["certifying"] = "bls".into()),
            with("one BLS key among them", BAD, &|it| it["members"][1] = old["members"][1].clone()),
            with("an ML-DSA key twice", BAD, &|it| {
                it["members"][1]["certifying_key"] = it["members"][0]["certifying_key"].clone();
            }),
            with("an ML-DSA key with a proof of possession", BAD, &|it| {
                it["members"][1]["possession"] = old["members"][1]["possession"].clone();
            }),
            with("null for a proof of possession", BAD, &|it| {
                it["members"][1]["possession"] = Value::Null;
            }),
            with("a BLS key with no proof of possession", BAD, &|it| {
                it.clone_from(&old);
                it["members"][1].as_object_mut().unwrap().remove("possession");
            }),
            with("ML-DSA certificates for a contract", BAD, &|it| {
                it["ledger"] = on_chain["ledger"].clone();
                it["schemes"]["ledger"] = "contract".into();
            }),
            with("51 members with ML-DSA", BAD, &|it| {
                *it = json!(moving(&self.old, 50).committee.file());
                let mut other = it["members"][0].clone();
                (other["name"], other["identity_key"]) = ("other".into(), "ab".repeat(32).into());
                other["certifying_key"] = "ab".repeat(1_952).into();
                it["members"].as_array_mut().unwrap().push(other);
            }),
        ]
    }
}

/// Adds these cases, and their verifiers, to the vectors of keys.
pub fn add_to(all: &mut Value) {
    let story = Move::new();
    let closing = hex::encode(ClosingProof::of(&story.batches[1]).unwrap().to_bytes());
    for (name, pinned, proofs) in
        [(BEFORE, &story.old, ""), (LEARNT, &story.old, &closing), (AFTER, &story.new, "")]
    {
        all["verifiers"][name] =
            json!({ "committee": pinned.committee.file(), "closing_proofs": proofs });
    }
    let verifiers = std::collections::BTreeMap::from_iter(outcome::verifiers(all));
    let mut add = |kind: &str, vectors: Vec<Value>| {
        all[kind] = all[kind].as_array().into_iter().flatten().cloned().chain(vectors).collect();
    };
    add("committee_files", story.committee_files());
    for (kind, cases) in [
        ("preconfirmations", story.preconfirmations()),
        ("closing_proofs", story.closing_proofs()),
        ("evidence", story.evidence()),
        ("batches", vec![(AFTER, case("certified with ML-DSA", &story.batches[2], GOOD))]),
    ] {
        add(kind, cases.iter().map(|(by, it)| it.to_json(kind, by, &verifiers[*by])).collect());
    }
}

#[test]
fn evidence_in_ml_dsa_names_those_who_signed_twice() {
    let story = Move::new();
    let evidence = Evidence::from_bytes(story.evidence().remove(0).1.bytes).unwrap();
    let verdict = evidence.verify_in(&story.new.committee.into()).unwrap();
    assert_eq!(verdict.culprits, MemberSet(0b0110));
}

#[test]
fn the_longest_closing_proof_is_within_its_limit() {
    let first = Fixture::new(50).with_ml_dsa();
    let next = first.successor(0..50, |file| file.ledger.url = "x".repeat(85_000));
    let mut log = first.log();
    (log.signers, log.checkpoint) =
        ((0..50).collect(), vec![0; Batch::MAX_CHECKPOINT_BYTES].into());
    let bytes = ClosingProof::of(&log.close(NOW_MS, &next)).unwrap().to_bytes();
    assert!((485_000..=ClosingProof::MAX_BYTES).contains(&bytes.len()), "{}", bytes.len());
    assert_eq!(Committees::from(first.committee).learn_file(bytes), Ok(()));
}
