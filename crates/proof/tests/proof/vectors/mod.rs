//! `docs/spec/vectors.json`, which other verifiers are tested against.
//!
//! After a deliberate change, rewrite it with `LARKSPUR_WRITE_VECTORS=1 cargo test -p larkspur-proof`.
//! For the vectors of keys, whose bytes differ each time, the variable is `LARKSPUR_WRITE_KEY_VECTORS`.

mod certified;
mod committees;
mod epochs;
mod keys;
mod ledger;
mod on_chain;
mod outcome;
mod parts;
mod schemes;
mod transactions;

use std::{collections::BTreeMap, env, fs};

use larkspur_proof::{Committees, codec::Codec};
use serde_json::{Value, json};

use crate::{early, support::Story};

/// In place of an error, for a case that must verify.
const GOOD: &str = "";

/// One input. Its error is written by hand, so the verifier cannot be the judge of itself.
struct Case {
    name: String,
    /// The size of the committee to verify it against.
    members: usize,
    bytes: Vec<u8>,
    error: &'static str,
}

fn case(name: &str, value: &impl Codec, error: &'static str) -> Case {
    Case { name: name.into(), members: 4, bytes: value.to_bytes(), error }
}

impl Case {
    fn edit(mut self, edit: impl FnOnce(&mut Vec<u8>)) -> Self {
        edit(&mut self.bytes);
        self
    }

    fn among(self, members: usize) -> Self {
        Self { members, ..self }
    }

    /// `committee` is the name of `trusted` in the file.
    fn to_json(&self, kind: &str, committee: &str, trusted: &Committees) -> Value {
        let found = outcome::of_bytes(kind, trusted, self.bytes.clone());
        let vector = json!({ "committee": committee, "hex": hex::encode(&self.bytes) });
        finish(vector, &self.name, found, self.error)
    }
}

fn finish(mut vector: Value, name: &str, found: outcome::Outcome, error: &str) -> Value {
    assert_eq!(found.as_ref().err().copied().unwrap_or(GOOD), error, "{name}");
    vector["name"] = name.into();
    match found {
        Ok(expect) => vector["expect"] = expect,
        Err(error) => vector["error"] = error.into(),
    }
    vector
}

fn generate() -> Value {
    let [four, five, thirteen] = [4, 5, 13].map(Story::new);
    let file = |story: &Story| json!(story.fixture.committee.file());
    let committees = json!({ "of_4": file(&four), "of_5": file(&five), "of_13": file(&thirteen) });
    let committee_file = |(name, text, error): (&str, String, &str)| {
        finish(json!({ "text": text }), name, outcome::of_committee(&text), error)
    };
    let mut all = json!({
        "version": 2,
        "committees": committees,
        "committee_files": Vec::from_iter(committees::files(&four).into_iter().map(committee_file)),
        "signing": transactions::signing(&four.fixture),
        "small_order_points": Vec::from_iter(transactions::small_order_points().map(hex::encode)),
    });
    let preconfirmations = certified::preconfirmations(&four).into_iter();
    let preconfirmations =
        preconfirmations.chain(certified::quorums(&five, &thirteen)).chain(certified::times(&four));
    let headers = certified::headers(&four).into_iter().chain(certified::reachable(&four));
    let (held, rival, round) = early::refutation();
    let rival =
        (1..).zip(&rival).map(|(at, it)| case(&format!("the rival chain at {at}"), it, GOOD));
    let preconfirmations =
        preconfirmations.chain([case("early, and off the rival chain", &held, GOOD)]);
    let round = case("settles the rival chain", &round, GOOD);
    let sections = [
        ("transactions", transactions::cases(&four.fixture)),
        ("certified_headers", headers.collect()),
        ("preconfirmations", preconfirmations.collect()),
        (
            "batches",
            certified::batches(&four)
                .into_iter()
                .chain(rival)
                .chain(parts::batches(&four))
                .collect(),
        ),
        ("evidence", certified::evidence(&four)),
        ("final_rounds", ledger::final_rounds(&four).into_iter().chain([round]).collect()),
        ("inboxes", ledger::inboxes(&four)),
        ("forced_receipts", ledger::receipts(&four)),
        ("forced_proofs", ledger::forced_proofs(&four)),
        ("settlement_proofs", ledger::settlement_proofs(&four)),
        ("absence_proofs", ledger::absence_proofs(&four)),
    ];
    let verifiers: BTreeMap<String, Committees> = outcome::verifiers(&all).collect();
    for (kind, cases) in sections {
        let vector = |case: &Case| {
            let committee = format!("of_{}", case.members);
            case.to_json(kind, &committee, &verifiers[&committee])
        };
        all[kind] = cases.iter().map(vector).collect();
    }
    all
}

/// Generating a vector runs the verifier on its bytes, so this also checks every published one.
#[test]
fn the_published_vectors_are_what_this_build_writes_and_verifies() {
    check_published("vectors.json", &generate());
}

fn check_published(file: &str, generated: &Value) {
    let path = format!("{}/../../docs/spec/{file}", env!("CARGO_MANIFEST_DIR"));
    let generated = format!("{generated:#}\n");
    if env::var_os("LARKSPUR_WRITE_VECTORS").is_some() {
        fs::write(&path, &generated).unwrap();
    }
    let published: Value = serde_json::from_str(&fs::read_to_string(path).unwrap()).unwrap();
    let generated: Value = serde_json::from_str(&generated).unwrap();
    for (section, vectors) in generated.as_object().unwrap() {
        assert!(published[section] == *vectors, "{section} have drifted: bytes are API");
    }
    assert!(published == generated, "the file has a section that nothing checks");
}
