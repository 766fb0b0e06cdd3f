//! `docs/spec/ethereum-vectors.json`: the stand-in's cases, with each round checked by its digest.

use larkspur_proof::{codec::Codec, *};
use serde_json::{Value, json};

use super::{Case, check_published, finish, ledger, outcome};
use crate::support::Story;

/// A proof's round comes after its magic and version.
const IN_A_FILE: usize = 5;

fn verify(
    kind: &str,
    committee: &Committee,
    bytes: Vec<u8>,
    digest: Option<Digest>,
) -> Result<Value, Error> {
    macro_rules! check {
        ($it:expr) => {
            digest
                .map_or_else(|| $it.verify(committee), |it| $it.verify_on_chain(committee, &it))?
        };
    }
    let round = match kind {
        "forced_proofs" => {
            let proof = ForcedProof::from_bytes(bytes)?;
            return Ok(json!({ "id": proof.id, "position": check!(proof) }));
        }
        "settlement_proofs" => {
            let proof = SettlementProof::from_bytes(bytes)?;
            return Ok(json!({ "id": proof.id, "position": check!(proof) }));
        }
        "inboxes" => Inbox::from_bytes(bytes)?.round,
        _ => FinalRound::from_bytes(bytes)?,
    };
    check!(round);
    Ok(json!({ "digest": round.header.digest(), "round": round.header.round.to_string() }))
}

/// The case's bytes with no signature in the round that begins `at`, and that round's digest.
fn unsigned(case: &Case, at: usize) -> (Vec<u8>, Digest) {
    let mut rest = case.bytes[at..].to_vec().into();
    let header = FinalRound::read(&mut rest).unwrap().header;
    let digest = header.digest();
    ([&case.bytes[..at], &header.unsigned().to_bytes(), &rest].concat(), digest)
}

#[test]
fn the_published_vectors_for_ethereum_are_what_this_build_writes_and_verifies() {
    let story = Story::new(4);
    let committee = &story.fixture.on_chain().committee;
    let mut all = json!({ "committee": committee.file() });
    for (kind, at, cases) in [
        ("final_rounds", 0, ledger::final_rounds(&story)),
        ("inboxes", 0, ledger::inboxes(&story)),
        ("forced_proofs", IN_A_FILE, ledger::forced_proofs(&story)),
        ("settlement_proofs", IN_A_FILE, ledger::settlement_proofs(&story)),
    ] {
        let vector = |name: &str, bytes: &[u8], digest: Option<Digest>, error: &str| {
            let vector = json!({ "hex": hex::encode(bytes), "round_digest": digest });
            finish(
                vector,
                name,
                verify(kind, committee, bytes.to_vec(), digest).map_err(outcome::name),
                error,
            )
        };
        let shared = cases.iter().filter(|case| case.error != "bad_signature").map(|case| {
            let (bytes, digest) = unsigned(case, at);
            vector(&case.name, &bytes, Some(digest), case.error)
        });
        let (good, digest) = unsigned(&cases[0], at);
        let own = [
            vector("with no digest", &good, None, "needs_chain"),
            vector("with another digest", &good, Some(Digest([1; 32])), "not_on_chain"),
            vector("with the zeros of an open round", &good, Some(Digest::ZERO), "not_on_chain"),
            vector("with a signature", &cases[0].bytes, Some(digest), "malformed"),
            vector("with a signature and no digest", &cases[0].bytes, None, "needs_chain"),
        ];
        all[kind] = shared.chain(own).collect();
    }
    check_published("ethereum-vectors.json", &all);
}
