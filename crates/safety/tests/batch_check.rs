//! Members check signatures in batches, with either of two libraries, and everybody else one by one.
//! If any two disagreed on one signature, a member could certify what the ledger must reject.

use larkspur_proof::{
    PublicKey, Signature, Transaction, TransactionDraft, Via, codec::Codec, fixtures::Fixture,
};
use larkspur_safety::batch_check::Library;
use rand_chacha::{ChaCha20Rng, rand_core::SeedableRng};
use serde_json::Value;

const LIBRARIES: [Library; 2] = [Library::Commonware, Library::Zebra];

fn published(section: &str) -> Vec<Value> {
    let all: Value = serde_json::from_str(include_str!("../../../docs/spec/vectors.json")).unwrap();
    all[section].as_array().unwrap().clone()
}

fn bytes(text: &Value) -> Vec<u8> {
    hex::decode(text.as_str().unwrap()).unwrap()
}

/// Alone and at several places among good signatures, as the library's methods change with size.
/// A check without the cofactor would pass for some random weights and fail for others.
fn assert_all_checks_say(
    good: bool,
    edge: &Transaction,
    fixture: &Fixture,
    others: &[Transaction],
) {
    assert_eq!(edge.verify(&fixture.committee).is_ok(), good, "{edge:?}");
    let mut rng = ChaCha20Rng::from_seed(edge.id().hash().0);
    for (before, len) in [(0, 0), (0, 1), (1, 1), (3, 7), (8, 8), (9, 40), (200, others.len())] {
        let batch = others[..before].iter().chain([edge]).chain(&others[before..len]);
        for library in LIBRARIES {
            let said = library.transactions(batch.clone(), &mut rng);
            assert_eq!(said, good, "{library:?}, among {len}: {edge:?}");
        }
    }
}

fn ordinary(fixture: &Fixture) -> Vec<Transaction> {
    (0..511).map(|salt| fixture.transaction(salt, 1)).collect()
}

#[test]
fn batches_agree_with_single_checks_on_every_published_signature() {
    let fixture = Fixture::new(4);
    let others = ordinary(&fixture);
    let mut vectors = published("transactions");
    vectors.retain(|it| it["error"].is_null() || it["error"] == "bad_signature");
    assert!(vectors.len() >= 27);
    for vector in vectors {
        let edge = Transaction::from_bytes(bytes(&vector["hex"])).unwrap();
        assert_all_checks_say(vector["error"].is_null(), &edge, &fixture, &others);
    }
}

#[test]
fn batches_accept_all_196_small_order_signatures_of_zip_215() {
    let fixture = Fixture::new(4);
    let (others, network) = (ordinary(&fixture), fixture.committee.network());
    let points: Vec<_> = published("small_order_points").iter().map(bytes).collect();
    let draft = TransactionDraft { network, via: Via::Either, expiry_ms: 1, salt: 0, payload: b"" };
    let mut edges = Vec::new();
    for key in &points {
        for r in &points {
            let key = PublicKey::from_bytes(key.clone()).unwrap();
            let signature = Signature::from_bytes([&r[..], &[0; 32]].concat()).unwrap();
            edges.push(draft.sign_with(key, |_| signature));
        }
    }
    assert_eq!(edges.len(), 196);
    edges.iter().for_each(|edge| assert_all_checks_say(true, edge, &fixture, &others));
    for library in LIBRARIES {
        assert!(library.transactions(&edges, &mut ChaCha20Rng::from_seed([0; 32])));
    }
}
