//! The binary formats of `larkspur-proof`. Whatever decodes has that one encoding, and whatever
//! verifies is true.

use std::sync::Arc;

use larkspur_client::{Excerpt, Order, Senders};
use larkspur_proof::{
    AbsenceProof, Batch, CertifiedHeader, Claim, Evidence, ForcedProof, ForcedReceipt, Inbox,
    Preconfirmation, SettlementProof, Transaction, Verifier, codec::Codec,
};

use crate::{
    Target,
    sample::{SAMPLE, START_MS, committee},
};

/// Decodes `input`, and asserts that no other bytes give the same value.
pub fn canonical<T: Codec>(input: &[u8]) -> Option<T> {
    let value = T::from_bytes(input.to_vec()).ok()?;
    assert_eq!(value.to_bytes(), input, "a second encoding");
    Some(value)
}

pub const TRANSACTION: Target = Target {
    name: "transaction",
    seeds: || SAMPLE.transactions.iter().map(Codec::to_bytes).collect(),
    run: |input| {
        let good = canonical::<Transaction>(input).filter(|tx| tx.verify(committee()).is_ok());
        // Anyone can sign for a key of small order, but not for the sample's sender.
        let forged = |tx: &Transaction| {
            tx.sender() == SAMPLE.fixture.sender.public() && !SAMPLE.transactions.contains(tx)
        };
        good.inspect(|tx| assert!(!forged(tx), "forged: {tx:?}")).is_some()
    },
};

pub const CERTIFIED_HEADER: Target = Target {
    name: "certified_header",
    seeds: || {
        let direct = SAMPLE.certified().map(|batch| batch.certified.to_bytes());
        direct.chain([SAMPLE.vouched().to_bytes()]).collect()
    },
    run: |input| {
        let good = canonical::<CertifiedHeader>(input).filter(|it| it.verify(committee()).is_ok());
        good.inspect(|certified| SAMPLE.assert_certified(&certified.header)).is_some()
    },
};

pub const PRECONFIRMATION: Target = Target {
    name: "preconfirmation",
    seeds: || {
        let mut proofs: Vec<_> = SAMPLE.preconfirmations().collect();
        proofs[0].certified = Arc::new(SAMPLE.vouched()).into();
        proofs[0].transaction = Some(SAMPLE.transactions[0].clone());
        proofs[1].transaction = None;
        proofs[2].certified = SAMPLE.fixture.early(proofs[2].header(), 0..3).into();
        proofs.iter().map(Codec::to_bytes).collect()
    },
    run: |input| {
        let Some(proof) = canonical::<Preconfirmation>(input) else { return false };
        let verdict = proof.verify(committee()).ok();
        let remembering = Verifier::new(committee().clone()).verify(&proof).ok();
        assert_eq!(verdict, remembering, "the two verifiers differ");
        let Some(position) = verdict else { return false };
        SAMPLE.assert_placed(&proof.id, position);
        let is_true = |tx: &Transaction| *tx.id() == proof.id && SAMPLE.transactions.contains(tx);
        assert!(proof.transaction.iter().all(is_true), "forged: {:?}", proof.transaction);
        true
    },
};

pub const EXCERPT: Target = Target {
    name: "excerpt",
    seeds: || {
        let senders = Senders::new([SAMPLE.fixture.sender.public()]).expect("there is one");
        SAMPLE.certified().map(|batch| Excerpt::of(batch, &senders).to_bytes()).collect()
    },
    run: |input| {
        let good =
            canonical::<Excerpt>(input).filter(|it| it.certified.verify(committee()).is_ok());
        for (position, transaction) in good.iter().flat_map(Excerpt::positions) {
            SAMPLE.assert_placed(transaction.id(), position);
        }
        good.is_some()
    },
};

pub const BATCH: Target = Target {
    name: "batch",
    seeds: || SAMPLE.certified().map(Codec::to_bytes).collect(),
    run: |input| {
        let good = canonical::<Batch>(input).filter(|it| it.certified.verify(committee()).is_ok());
        let is_known = |batch: &Batch| {
            SAMPLE.certified().any(|known| {
                (known.header(), &known.checkpoint, &known.entries)
                    == (batch.header(), &batch.checkpoint, &batch.entries)
            })
        };
        good.inspect(|batch| assert!(is_known(batch), "forged: {batch:?}")).is_some()
    },
};

pub const INBOX: Target = Target {
    name: "inbox",
    seeds: || SAMPLE.inboxes.iter().map(Codec::to_bytes).collect(),
    run: |input| {
        let good = canonical::<Inbox>(input).filter(|it| it.round.verify(committee()).is_ok());
        good.inspect(|inbox| assert!(SAMPLE.inboxes.contains(inbox), "forged: {inbox:?}")).is_some()
    },
};

pub const FORCED_RECEIPT: Target = Target {
    name: "forced_receipt",
    seeds: || vec![SAMPLE.receipt().to_bytes()],
    run: |input| {
        let Some(receipt) = canonical::<ForcedReceipt>(input) else { return false };
        receipt.verify(committee()).inspect(|&slot| SAMPLE.assert_forced(&receipt.id, slot)).is_ok()
    },
};

pub const FORCED_PROOF: Target = Target {
    name: "forced_proof",
    seeds: || vec![SAMPLE.forced_proof().to_bytes()],
    run: |input| {
        let Some(proof) = canonical::<ForcedProof>(input) else { return false };
        proof.verify(committee()).inspect(|&slot| SAMPLE.assert_forced(&proof.id, slot)).is_ok()
    },
};

pub const SETTLEMENT_PROOF: Target = Target {
    name: "settlement_proof",
    seeds: || vec![SAMPLE.settlement_proof().to_bytes()],
    run: |input| {
        let Some(proof) = canonical::<SettlementProof>(input) else { return false };
        proof.verify(committee()).inspect(|&at| SAMPLE.assert_placed(&proof.id, at)).is_ok()
    },
};

pub const ABSENCE_PROOF: Target = Target {
    name: "absence_proof",
    seeds: || vec![absence_proof().to_bytes()],
    run: |input| {
        let Some(proof) = canonical::<AbsenceProof>(input) else { return false };
        proof.verify(committee()).inspect(|()| assert_eq!(proof, absence_proof())).is_ok()
    },
};

/// The only absence that the sample's ledger has signed.
fn absence_proof() -> AbsenceProof {
    let (round, lost) = (SAMPLE.inboxes[1].round.clone(), SAMPLE.fixture.transaction(0, 1));
    AbsenceProof::sign(round, lost, &SAMPLE.fixture.ledger)
}

pub const EVIDENCE: Target = Target {
    name: "evidence",
    seeds: || {
        let rival = Claim::from(SAMPLE.fork.preconfirmation(0).expect("it has an entry"));
        let honest = SAMPLE.batches[1..].iter().flat_map(|batch| {
            [Some(batch.certified.clone().into()), batch.preconfirmation(0).map(Claim::from)]
        });
        honest.flatten().map(|first| Evidence::new(first, rival.clone()).to_bytes()).collect()
    },
    run: |input| {
        let Some(evidence) = canonical::<Evidence>(input) else { return false };
        // A watcher compares claims before it checks their signatures.
        let Evidence { first, second, .. } = &evidence;
        if let Some(second) = second.claim() {
            assert_eq!(
                first.conflict_with(second).is_some(),
                second.conflict_with(first).is_some()
            );
        }
        let Ok(verdict) = evidence.verify(committee()) else { return false };
        let culprits: Vec<_> = verdict.culprits.iter().map(|member| member.0).collect();
        assert_eq!(culprits, [1, 2], "only they signed both sides of the fork");
        true
    },
};

pub const ORDER: Target = Target {
    name: "order",
    seeds: || {
        let (network, sender) = (committee().network(), SAMPLE.fixture.sender.public());
        vec![Order::new(network, sender, "invoice 7", START_MS, "pay 5 to Bo").to_bytes()]
    },
    run: |input| canonical::<Order>(input).map(|it| it.attempt_id(it.tries - 1)).is_some(),
};
