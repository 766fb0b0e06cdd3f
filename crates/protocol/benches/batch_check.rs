//! What a signature costs in groups of each size: `cargo bench -p larkspur-protocol`.

#![allow(clippy::disallowed_types, reason = "the protocol reads no clock, but its benchmark must")]

use std::time::Instant;

use larkspur_proof::{SecretKey, TransactionDraft, fixtures::Fixture};
use larkspur_protocol::batch_check;
use rand_chacha::{ChaCha20Rng, rand_core::SeedableRng};

fn main() {
    let network = Fixture::new(4).committee.network();
    let draft =
        TransactionDraft { network, ledger_only: false, expiry_ms: 0, salt: 0, payload: b"" };
    let signed: Vec<_> =
        (0..=255).map(|key| draft.sign(&SecretKey::from_seed(&[key; 32]))).collect();
    let mut rng = ChaCha20Rng::seed_from_u64(0);
    for size in [1, 2, 3, 4, 6, 8, 12, 16, 32, 64, 256] {
        let time = |_| {
            let began = Instant::now();
            assert!(batch_check::transactions(&signed[..size], &mut rng));
            began.elapsed()
        };
        let best = (0..200).map(time).min().unwrap_or_default();
        println!("{size:3}: {:5.1} us each", best.as_secs_f64() * 1e6 / size as f64);
    }
}
