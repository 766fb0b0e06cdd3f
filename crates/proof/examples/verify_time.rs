//! Times the verification of a pre-confirmation from a committee of 31.
//!
//! `cargo run --release -p larkspur-proof --example verify_time`

use std::time::Instant;

use larkspur_proof::{Committee, Preconfirmation, Verifier, codec::Codec, fixtures::Fixture};

fn time(what: &str, repeats: usize, mut work: impl FnMut()) {
    let once = |_| {
        let started = Instant::now();
        work();
        started.elapsed()
    };
    let mut times: Vec<_> = (0..repeats).map(once).collect();
    times.sort();
    println!("{what}: median {:.1?} of {repeats}", times[repeats / 2]);
}

fn main() {
    let fixture = Fixture::new(31);
    let transactions = (0..8192).map(|salt| fixture.transaction(salt, 1)).collect();
    let batch = fixture.log().append(1, transactions);
    let mut proof = batch.preconfirmation(4000).expect("the batch has that entry");
    let bare = proof.to_bytes();
    proof.transaction = Some(batch.entries.transactions()[4000].clone());
    let whole = proof.to_bytes();
    println!("{} bytes without its transaction, in a batch of 8192", bare.len());

    let read = |bytes: &[u8]| Preconfirmation::from_bytes(bytes.to_vec()).expect("it decodes");
    let (committee, mut warm) = (&fixture.committee, Verifier::new(fixture.committee.clone()));
    time("checking the committee file", 11, || {
        assert!(Committee::new(committee.file().clone()).is_ok());
    });
    time("cold", 501, || assert!(read(&bare).verify(committee).is_ok()));
    time("certificate known", 10_001, || assert!(warm.verify(&read(&bare)).is_ok()));
    time("certificate known, with its transaction", 10_001, || {
        assert!(warm.verify(&read(&whole)).is_ok());
    });
}
