//! Random inputs near the edges of each rule, with the verdict of the Rust code.

use curve25519_dalek::{EdwardsPoint, Scalar, constants::EIGHT_TORSION};
use ed25519_zebra::{Signature, VerificationKey};
use larkspur_proof::{Digest, Header, codec::Codec, fixtures::Fixture};
use rand::{RngExt, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use sha2::{Digest as _, Sha512};

use crate::arguments::hex;

/// SHA-512 at every length that fits in one block.
pub fn hashes(rng: &mut ChaCha8Rng) -> Vec<Value> {
    let case = |length| {
        let message = Vec::from_iter((0..length).map(|_| rng.random::<u8>()));
        json!({ "hash": hex(Sha512::digest(&message)), "message": hex(message) })
    };
    (0..=111).map(case).collect()
}

/// Every pair of small-order encodings, and signatures with points of mixed order, some damaged.
pub fn signatures(rng: &mut ChaCha8Rng, small_order: &[[u8; 32]]) -> Vec<Value> {
    let mut inputs = Vec::new();
    for key in small_order {
        inputs.extend(small_order.iter().map(|r| (*key, [0; 47], *r, [0; 32])));
    }
    for _ in 0..1_200 {
        let message: [u8; 47] = rng.random();
        let ((secret, key), (nonce, r)) = (point(rng, small_order), point(rng, small_order));
        let challenge = Sha512::digest([&r[..], &key, &message].concat());
        let s = nonce + Scalar::from_bytes_mod_order_wide(&challenge.into()) * secret;
        let (mut key, mut message, mut r, mut s) = (key, message, r, s.to_bytes());
        let flip = |bytes: &mut [u8], rng: &mut ChaCha8Rng| {
            bytes[rng.random_range(0..bytes.len())] ^= 1 << rng.random_range(0..8);
        };
        match rng.random_range(0..12) {
            0 => flip(&mut key, rng),
            1 => flip(&mut message, rng),
            2 => flip(&mut r, rng),
            3 => flip(&mut s, rng),
            4 => key[31] ^= 0x80,
            5 => r[31] ^= 0x80,
            6 => s = plus_order(s),
            _ => {}
        }
        inputs.push((key, message, r, s));
    }
    let case = |(key, message, r, s): ([u8; 32], [u8; 47], _, _)| {
        let signature = Signature::from_components(r, s);
        let verdict = VerificationKey::try_from(key).and_then(|it| it.verify(&signature, &message));
        json!({
            "key": hex(key), "message": hex(message), "r": hex(r), "s": hex(s), "isValid": verdict.is_ok()
        })
    };
    inputs.into_iter().map(case).collect()
}

/// An encoding, and the discrete logarithm of its part of prime order.
fn point(rng: &mut ChaCha8Rng, small_order: &[[u8; 32]]) -> (Scalar, [u8; 32]) {
    let scalar = match rng.random_range(0..10) {
        0 => return (Scalar::ZERO, *small_order.choose(rng).unwrap()),
        // A y of P or more, which is small once it is reduced. It is no point about half the time.
        1 => {
            let mut encoding = [0xff; 32];
            encoding[0] = rng.random_range(0xed..=0xff);
            return (Scalar::ZERO, encoding);
        }
        2 => *[Scalar::ONE, -Scalar::ONE].choose(rng).unwrap(),
        _ => Scalar::from_bytes_mod_order(rng.random()),
    };
    let torsion = EIGHT_TORSION[rng.random_range(0..16usize).saturating_sub(8)];
    (scalar, (EdwardsPoint::mul_base(&scalar) + torsion).compress().0)
}

/// The same scalar, not reduced.
fn plus_order(scalar: [u8; 32]) -> [u8; 32] {
    let (order_minus_one, mut carry) = ((-Scalar::ONE).to_bytes(), 1);
    std::array::from_fn(|at| {
        let sum = u16::from(scalar[at]) + u16::from(order_minus_one[at]) + carry;
        carry = sum >> 8;
        sum as u8
    })
}

/// Pairs of headers whose numbers are at, just inside or just outside the bounds of `may_lead_to`.
pub fn pairs(rng: &mut ChaCha8Rng) -> Vec<Value> {
    let genesis = Header::genesis(&Fixture::new(4).committee);
    let full = u64::from(Header::MAX_SLOTS);
    let case = |_| {
        let mut low = genesis.clone();
        (low.height.0, low.view.0, low.log_time_ms, low.first.round.0) = (9, 9, 99, 4);
        (low.first.offset, low.count) = (rng.random_range(0..3), rng.random_range(0..3));
        low.first_index = *[50, 50, 50, u64::MAX - 1].choose(rng).unwrap();
        let steps = rng.random_range(1..5);
        let rounds = *[0, 0, 1, steps].choose(rng).unwrap();
        let slots = *[0, (steps - 1) * 7, (steps - 1) * full].choose(rng).unwrap();
        let offset = match rounds {
            0 => u64::from(low.end().offset) + slots,
            _ => slots.min((steps - rounds) * full),
        };
        let mut near = |value: u64| match rng.random_range(0..16) {
            0 => value.saturating_sub(1),
            1 => value.saturating_add(1),
            _ => value,
        };
        let mut high = low.clone();
        (high.height.0, high.view.0) = (near(9 + steps), near(9));
        (high.log_time_ms, high.first.round.0) = (near(99 + steps), near(4 + rounds));
        high.first_index = near(low.end_index().saturating_add(slots));
        (high.first.offset, high.forced) = (near(offset) as u32, near(0) as u32);
        high.inbox = Digest([near(0) as u8; 32]);
        high.parent = if near(0) == 0 { low.digest() } else { Digest::ZERO };
        json!({ "low": hex(low.to_bytes()), "high": hex(high.to_bytes()), "isValid": low.may_lead_to(&high) })
    };
    (0..3_000).map(case).collect()
}
