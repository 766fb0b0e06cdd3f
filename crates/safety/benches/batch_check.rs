//! What a signature costs in groups of each size: `cargo bench -p larkspur-safety`.

#![allow(clippy::disallowed_types, reason = "this crate reads no clock, but its benchmark must")]

use std::time::Instant;

use larkspur_proof::{SecretKey, Transaction, TransactionDraft, Via, fixtures::Fixture};
use larkspur_safety::batch_check::Library;
use rand_chacha::{ChaCha20Rng, rand_core::SeedableRng};

const SIZES: [usize; 6] = [1, 4, 16, 64, 256, 2048];

fn main() {
    let network = Fixture::new(4).committee.network();
    let sign = |salt, sender: u64| {
        let mut seed = [0; 32];
        seed[..8].copy_from_slice(&sender.to_be_bytes());
        TransactionDraft { network, via: Via::Either, expiry_ms: 0, salt, payload: b"" }
            .sign(&SecretKey::from_seed(&seed))
    };
    let strangers: Vec<_> = (0..2048).map(|salt| sign(salt, salt)).collect();
    // As in the default traffic, every other one comes from a market maker.
    let mixed: Vec<_> =
        (0..2048).map(|salt| sign(salt, if salt % 2 == 0 { salt % 8 } else { salt })).collect();
    println!("us each in groups of {SIZES:?}; this processor uses {:?}", Library::best());
    for library in [Library::Commonware, Library::Zebra] {
        for (name, signed) in [("strangers", &strangers), ("mixed", &mixed)] {
            let costs = SIZES.map(|size| least_us_each(library, &signed[..size]));
            println!("{library:?}, {name}: {costs:.1?}");
        }
    }
}

fn least_us_each(library: Library, signed: &[Transaction]) -> f64 {
    let mut rng = ChaCha20Rng::seed_from_u64(0);
    let time = |_| {
        let began = Instant::now();
        assert!(library.transactions(signed, &mut rng));
        began.elapsed()
    };
    (0..20).map(time).min().unwrap_or_default().as_secs_f64() * 1e6 / signed.len() as f64
}
