//! What the ledger asks of a key that is at a signer. `docs/known-issues.md` describes each open bug.

use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex, OnceLock},
    thread,
    time::Duration,
};

use futures::future::join_all;
use larkspur_api::v1;
use larkspur_proof::{LedgerSecret, Scheme};

use crate::{support::*, witnesses::call};

/// A signer that notes the different messages that it has signed, as its client keeps recent signatures.
#[derive(Default)]
struct Signer {
    signed: Mutex<BTreeSet<Vec<u8>>>,
    delay: OnceLock<Duration>,
}

impl Signer {
    /// Restarts the ledger with its key at a new signer, which counts from then on.
    fn take_over(ledger: &mut TestLedger) -> Arc<Self> {
        let (signer, key) = (Arc::new(Self::default()), ledger.key.clone());
        let (public, successions, it) = (key.public(), key.successions().to_vec(), signer.clone());
        let sign = move |message: &[u8]| {
            if it.signed.lock().unwrap().insert(message.to_vec()) {
                thread::sleep(it.delay.get().copied().unwrap_or_default());
            }
            key.sign_bytes(message)
        };
        ledger.key = LedgerSecret::elsewhere(public, [0; 32], successions, Arc::new(sign));
        ledger.restart();
        signer.signed.lock().unwrap().clear();
        signer
    }

    fn count(&self) -> usize {
        self.signed.lock().unwrap().len()
    }
}

/// A ledger whose first key has been replaced, as it is when the key moves to a signer.
fn with_a_second_key() -> TestLedger {
    let mut ledger = TestLedger::new();
    let network = ledger.fixture.committee.network();
    ledger.key = ledger.key.successor(network, Scheme::Ed25519, &[1; 32]).unwrap();
    ledger.restart();
    ledger
}

/// A member gives up after 30 s, and an answer may have 256 rounds. This one has 26 besides the 32 whose
/// signatures the ledger keeps.
#[tokio::test]
#[should_panic(expected = "one answer waited for a signature on every old round")]
async fn known_issue_a_slow_signer_signs_every_old_round_of_a_new_members_first_answer() {
    let mut ledger = with_a_second_key();
    for _ in 0..26 + 32 {
        ledger.close().await;
    }
    let signer = Signer::take_over(&mut ledger);
    // It releases its rounds once it has closed one in this run.
    ledger.close().await;
    signer.delay.set(Duration::from_millis(150)).unwrap();
    let wanted = Some(v1::Wanted { round: 1, slot: None });
    let answer = call(&ledger, 0, v1::WitnessRequest { wanted, ..Default::default() }).await;
    assert!(!answer.unwrap().excerpt.unwrap().final_rounds.is_empty());
    let count = signer.count();
    assert!(count < 20, "one answer waited for a signature on every old round: {count}");
}

#[tokio::test]
#[should_panic(expected = "each of a stranger's look-ups has cost a signature")]
async fn known_issue_a_strangers_look_ups_use_up_the_ledgers_signer() {
    let mut ledger = with_a_second_key();
    let forced = ledger.transactions::<64>();
    for receipt in join_all(forced.iter().map(|it| ledger.force(it))).await {
        receipt.unwrap();
    }
    let signer = Signer::take_over(&mut ledger);
    for transaction in &forced {
        _ = ledger.inclusion(transaction).await;
    }
    let count = signer.count();
    assert!(
        count < forced.len() / 2,
        "each of a stranger's look-ups has cost a signature: {count}"
    );
}
