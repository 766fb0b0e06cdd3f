//! Transactions: how they are signed, and the edges on which Ed25519 libraries disagree.

use curve25519_dalek::{
    EdwardsPoint, Scalar,
    constants::{ED25519_BASEPOINT_COMPRESSED, EIGHT_TORSION},
    edwards::CompressedEdwardsY,
    traits::Identity,
};
use larkspur_proof::{
    Domain, NetworkId, PublicKey, SecretKey, Signature, Transaction, TransactionDraft, Via,
    fixtures::Fixture,
};
use serde_json::{Value, json};
use sha2::{Digest as _, Sha512};

use super::{Case, GOOD, case};
use crate::support::EXPIRY_MS;

fn draft(fixture: &Fixture) -> TransactionDraft<'static> {
    let network = fixture.committee.network();
    TransactionDraft { network, via: Via::Either, expiry_ms: EXPIRY_MS, salt: 7, payload: b"pay" }
}

/// It follows the plain one.
fn ordered(fixture: &Fixture) -> TransactionDraft<'static> {
    let plain = draft(fixture);
    TransactionDraft { via: Via::After(*plain.sign(&fixture.sender).id()), ..plain }
}

pub fn signing(fixture: &Fixture) -> Vec<Value> {
    let (plain, seed) = (draft(fixture), std::array::from_fn(|at| at as u8));
    let uncertified = [
        ("plain", plain),
        ("ledger-only", TransactionDraft { via: Via::Ledger, ..plain }),
        ("committee-only", TransactionDraft { via: Via::Committee, ..plain }),
        ("an empty payload", TransactionDraft { payload: b"", ..plain }),
        ("the largest numbers", TransactionDraft { expiry_ms: u64::MAX, salt: u64::MAX, ..plain }),
        ("ordered", ordered(fixture)),
        ("ordered, with an empty payload", TransactionDraft { payload: b"", ..ordered(fixture) }),
    ];
    let vector = |(name, draft): (&str, TransactionDraft)| {
        let transaction = draft.sign(&SecretKey::from_seed(&seed));
        let mut vector = json!({
            "name": name, "seed": hex::encode(seed), "network": draft.network,
            "ledger_only": draft.via == Via::Ledger, "committee_only": draft.via == Via::Committee,
            "expiry_ms": draft.expiry_ms.to_string(),
            "salt": draft.salt.to_string(), "payload": hex::encode(draft.payload),
            "expect": {
                "id": transaction.id(), "hex": hex::encode(transaction.bytes()),
                "signed_message": hex::encode(Transaction::DOMAIN.tag(&transaction.id().hash().0)),
            },
        });
        if let Via::After(id) = draft.via {
            vector["after"] = json!(id);
        }
        vector
    };
    uncertified.into_iter().map(vector).collect()
}

/// The eight points of small order, and then their six encodings that are not canonical.
pub fn small_order_points() -> impl Iterator<Item = [u8; 32]> {
    let little_endian = |low: u8, middle: u8, high: u8| {
        std::array::from_fn(|at| {
            if at == 0 {
                low
            } else if at == 31 {
                high
            } else {
                middle
            }
        })
    };
    // A sign on x = 0, where y is 1 or p - 1; then y = p and y = p + 1, with either sign.
    let negative_zero = [little_endian(1, 0, 0x80), little_endian(0xec, 0xff, 0xff)];
    let unreduced = [(0xed, 0x7f), (0xed, 0xff), (0xee, 0x7f), (0xee, 0xff)];
    let unreduced = unreduced.map(|(low, high)| little_endian(low, 0xff, high));
    EIGHT_TORSION.map(|point| point.compress().0).into_iter().chain(negative_zero).chain(unreduced)
}

fn signature(r: [u8; 32], s: [u8; 32]) -> Signature {
    Signature([r, s].concat().try_into().unwrap())
}

/// Signs as usual, but with points of small order added to the key and to R.
fn with_torsion(draft: TransactionDraft, of_key: EdwardsPoint, of_r: EdwardsPoint) -> Transaction {
    let (secret, nonce) = (Scalar::from(1234_u32), Scalar::from(5678_u32));
    let key = (EdwardsPoint::mul_base(&secret) + of_key).compress().0;
    let r = (EdwardsPoint::mul_base(&nonce) + of_r).compress().0;
    draft.sign_with(PublicKey(key), |hash| {
        let hashed = Sha512::digest([&r[..], &key, &Transaction::DOMAIN.tag(&hash.0)].concat());
        let challenge = Scalar::from_bytes_mod_order_wide(&hashed.into());
        signature(r, (nonce + challenge * secret).to_bytes())
    })
}

fn edges(draft: TransactionDraft) -> Vec<Case> {
    let fixed = |key, r, s| draft.sign_with(PublicKey(key), |_| signature(r, s));
    let (none, small) = (EdwardsPoint::identity(), EIGHT_TORSION[1]);
    let (weak, base) = (small.compress().0, ED25519_BASEPOINT_COMPRESSED.0);
    let (zero, one, two) = ([0; 32], Scalar::ONE.to_bytes(), Scalar::from(2_u8).to_bytes());
    let mut order = (-Scalar::ONE).to_bytes();
    order[0] += 1;
    // No point has y = 2.
    let off_curve = two;
    let mut cases = vec![
        case("ZIP-215: a key of mixed order", &with_torsion(draft, small, none), GOOD),
        case("ZIP-215: an R of mixed order", &with_torsion(draft, none, small), GOOD),
        case("ZIP-215: a key of small order", &fixed(weak, base, one), GOOD),
        case(
            "ZIP-215: a key of small order and a wrong S",
            &fixed(weak, base, two),
            "bad_signature",
        ),
        case("ZIP-215: S is not reduced", &fixed(weak, weak, order), "bad_signature"),
        case("ZIP-215: the key is no point", &fixed(off_curve, weak, zero), "bad_signature"),
        case("ZIP-215: R is no point", &fixed(weak, off_curve, zero), "bad_signature"),
    ];
    cases.extend(small_order_points().enumerate().map(|(number, point)| {
        let name = format!("ZIP-215: the key and R are small-order encoding {number}");
        case(&name, &fixed(point, point, zero), GOOD)
    }));
    cases
}

pub fn cases(fixture: &Fixture) -> Vec<Case> {
    let (draft, key) = (draft(fixture), &fixture.sender);
    let good = draft.sign(key);
    let ledger_only = TransactionDraft { via: Via::Ledger, ..draft }.sign(key);
    let committee_only = TransactionDraft { via: Via::Committee, ..draft }.sign(key);
    let foreign = TransactionDraft { network: NetworkId(*b"testnet1"), ..draft }.sign(key);
    let oversized = TransactionDraft { payload: &[0; (64 << 10) + 1], ..draft }.sign(key);
    let as_a_round = Domain::new("larkspur/round/v2");
    let mistagged = draft.sign_with(key.public(), |hash| key.sign(as_a_round, &hash.0));
    let mut cases = vec![
        case("plain", &good, GOOD),
        case("ledger-only", &ledger_only, GOOD),
        case("committee-only", &committee_only, GOOD),
        case("another network", &foreign, "wrong_network"),
        case("one byte too large", &oversized, "oversized"),
        case("signed under another tag", &mistagged, "bad_signature"),
        case("a changed payload", &good, "bad_signature").edit(|it| it[62] ^= 1),
        case("a changed expiry", &good, "bad_signature").edit(|it| it[17] ^= 1),
        case("a cleared ledger-only flag", &ledger_only, "bad_signature").edit(|it| it[1] = 0),
        case("a cleared committee-only flag", &committee_only, "bad_signature")
            .edit(|it| it[1] = 0),
        case("ledger-only and committee-only", &good, "malformed").edit(|it| it[1] = 3),
        case("version 2", &good, "version").edit(|it| it[0] = 2),
        case("an unknown flag", &good, "malformed").edit(|it| it[1] = 4),
        case("a length beyond the end", &good, "malformed").edit(|it| it[58..62].fill(0xff)),
        case("truncated", &good, "malformed").edit(|it| it.truncate(it.len() - 1)),
        case("a trailing byte", &good, "malformed").edit(|it| it.push(0)),
    ];
    cases.extend(edges(draft));
    cases.extend(ordered_cases(fixture));
    cases
}

fn ordered_cases(fixture: &Fixture) -> Vec<Case> {
    let with =
        |payload: &[u8]| TransactionDraft { payload, ..ordered(fixture) }.sign(&fixture.sender);
    let good = with(b"pay");
    let short = TransactionDraft { payload: &[0; 39], ..draft(fixture) }.sign(&fixture.sender);
    vec![
        case("ordered", &good, GOOD),
        case("ordered, with an empty payload", &with(b""), GOOD),
        case("ordered, and too large with its id", &with(&[0; (64 << 10) - 39]), "oversized"),
        case("ordered, and too short for an id", &short, "malformed").edit(|it| it[1] = 6),
        case("a changed predecessor", &good, "bad_signature").edit(|it| it[101] ^= 1),
        case("a cleared ordered flag", &good, "bad_signature").edit(|it| it[1] = 2),
        case("ordered, and not committee-only", &good, "malformed").edit(|it| it[1] = 4),
        case("ordered and ledger-only", &good, "malformed").edit(|it| it[1] = 5),
        case("ordered, with every flag", &good, "malformed").edit(|it| it[1] = 7),
    ]
}

#[test]
fn exactly_the_keys_that_anybody_can_sign_for_are_of_small_order() {
    for point in small_order_points() {
        assert!(PublicKey(point).has_small_order(), "{}", PublicKey(point));
        for bit in 0..256 {
            let mut near = point;
            near[bit / 8] ^= 1 << (bit % 8);
            let is_small =
                CompressedEdwardsY(near).decompress().is_some_and(|it| it.is_small_order());
            assert_eq!(PublicKey(near).has_small_order(), is_small, "{}", PublicKey(near));
        }
    }
}
