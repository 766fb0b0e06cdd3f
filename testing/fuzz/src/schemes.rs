//! Signatures of ML-DSA: certificates, and the ledger's long form with its successions.

use std::sync::LazyLock;

use larkspur_proof::{
    Batch, CertifiedHeader, ClosingProof, Committees, FinalRound, Scheme, codec::Codec,
    fixtures::Fixture,
};

use crate::{
    Target,
    formats::canonical,
    sample::{SAMPLE, START_MS, committee},
};

static ML_DSA: LazyLock<(Fixture, Batch)> = LazyLock::new(|| {
    let fixture = SAMPLE.fixture.with_ml_dsa();
    let batch = fixture.log().append(START_MS, Vec::new());
    (fixture, batch)
});

/// The ledger's first key has been retired.
static LATER: LazyLock<Committees> = LazyLock::new(|| {
    let next = SAMPLE.fixture.successor(0..4, |file| SAMPLE.fixture.name_ledger_key(file, 1));
    let closing = ClosingProof::of(&SAMPLE.fixture.log().close(START_MS, &next));
    let mut known = Committees::from(committee().clone());
    known.learn(&closing.expect("it closes the epoch")).expect("it is true");
    known
});

pub const ML_DSA_HEADER: Target = Target {
    name: "ml_dsa_header",
    seeds: || vec![ML_DSA.1.certified.to_bytes()],
    run: |input| {
        let (fixture, batch) = &*ML_DSA;
        let good =
            canonical::<CertifiedHeader>(input).filter(|it| it.verify(&fixture.committee).is_ok());
        good.inspect(|it| assert_eq!(it.header, *batch.header(), "forged")).is_some()
    },
};

pub const LONG_ROUND: Target = Target {
    name: "long_round",
    seeds: || {
        let first = SAMPLE.fixture.ledger_key(0);
        let short_key = first.successor(committee().network(), Scheme::Ed25519, &[1; 32]);
        let keys = [short_key.expect("the scheme stays"), SAMPLE.fixture.ledger_key(1)];
        keys.map(|key| SAMPLE.inboxes[0].round.header.clone().sign(&key).to_bytes()).into()
    },
    run: |input| {
        let Some(round) = canonical::<FinalRound>(input) else { return false };
        let verdicts = [committee(), LATER.newest()].map(|it| round.verify(it).is_ok());
        if verdicts.contains(&true) {
            SAMPLE.assert_final(&round);
        }
        verdicts[0]
    },
};
