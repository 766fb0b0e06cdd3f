//! The ledger calls a transaction dead only when nothing can make it settle (G18).

use larkspur_api::{Code, Refusal, v1};
use larkspur_proof::{codec::Codec, *};

use crate::{http::post, support::*};

pub async fn absence(ledger: &TestLedger, transaction: &Transaction) -> Result<AbsenceProof, Code> {
    let request = v1::AbsenceRequest { transaction: transaction.bytes().clone() };
    let answer = ledger.client().prove_absence(request).await;
    let proof = answer.map_err(|status| Refusal::from(status).code)?.into_inner().proof;
    Ok(AbsenceProof::from_bytes(proof).unwrap())
}

#[tokio::test]
async fn log_time_past_the_expiry_proves_nothing_while_the_transaction_can_be_forced() {
    let ledger = TestLedger::new();
    let [payment] = ledger.transactions();
    let hastened = ledger.fixture.log().append(payment.id().expiry_ms() + 1, vec![]);
    ledger.post(&[&hastened]).await.unwrap();
    ledger.close().await;
    assert_eq!(absence(&ledger, &payment).await, Err(Code::NotFound));
    assert_eq!(ledger.force(&payment).await, Ok(Proven::Receipt(at(2, 0))));
}

#[tokio::test]
async fn a_round_after_the_expiry_proves_nothing_while_a_certified_batch_can_be_posted() {
    let ledger = TestLedger::new();
    let (committee, mut log) = (&ledger.fixture.committee, ledger.fixture.log());
    let expiry_ms = now_ms() - 10_000;
    let [certified, lost] = [0, 1].map(|salt| ledger.fixture.transaction(salt, expiry_ms));
    ledger.post(&[&log.append(expiry_ms - 1, vec![])]).await.unwrap();
    ledger.close().await;
    for transaction in [&certified, &lost] {
        assert_eq!(absence(&ledger, transaction).await, Err(Code::NotFound));
        assert_eq!(post(&ledger, "absences", transaction).await, (404, "not_found".into()));
    }
    let ledger_only = TransactionDraft { via: Via::Ledger, expiry_ms, ..ledger.draft(b"") };
    let proof = absence(&ledger, &ledger_only.sign(&ledger.fixture.sender)).await;
    assert_eq!(proof.unwrap().verify(committee), Ok(()), "no batch can hold it");

    ledger.post(&[&log.append(expiry_ms, vec![certified.clone()])]).await.unwrap();
    assert_eq!(absence(&ledger, &certified).await, Err(Code::AlreadySequenced));
    ledger.close().await;
    assert_eq!(absence(&ledger, &certified).await, Err(Code::AlreadySequenced));
    assert_eq!(absence(&ledger, &lost).await.unwrap().verify(committee), Ok(()));
    assert_eq!(post(&ledger, "absences", &lost).await.0, 200);

    // One wrong bit gives the settled transaction another id, which is absent.
    let mut damaged = certified.to_bytes();
    damaged[62] ^= 1;
    let damaged = Transaction::from_bytes(damaged).unwrap();
    assert_eq!(absence(&ledger, &damaged).await, Err(Code::BadSignature));

    assert_eq!(ledger.force(&lost).await, Err(Code::Expired));
    assert_eq!(ledger.post(&[&log.append(expiry_ms + 1, vec![lost])]).await, Err(Code::BadData));
}

#[tokio::test]
async fn a_transaction_with_a_slot_is_already_sequenced_long_before_its_expiry() {
    let ledger = TestLedger::new();
    let [posted, forced, unsent] = ledger.transactions();
    ledger.post(&[&ledger.fixture.log().append(1, vec![posted.clone()])]).await.unwrap();
    ledger.force(&forced).await.unwrap();
    for _ in ["in the open round", "and once it is final"] {
        assert_eq!(absence(&ledger, &posted).await, Err(Code::AlreadySequenced));
        assert_eq!(absence(&ledger, &forced).await, Err(Code::AlreadySequenced));
        assert_eq!(absence(&ledger, &unsent).await, Err(Code::NotFound));
        ledger.close().await;
    }
}

#[tokio::test]
async fn a_forced_transaction_is_never_absent_even_after_its_expiry_and_a_restart() {
    let mut ledger = TestLedger::new();
    let (forced, expiry_ms) = loop {
        // A slow machine may miss so short a lifetime.
        let transaction = ledger.fixture.transaction(0, now_ms() + 500);
        if ledger.force(&transaction).await.is_ok() {
            break (transaction.clone(), transaction.id().expiry_ms());
        }
    };
    let mut log = ledger.fixture.log();
    ledger.post(&[&log.append(expiry_ms + 1, vec![])]).await.unwrap();
    eventually("it expires", async || now_ms() > expiry_ms).await;
    assert_eq!(absence(&ledger, &forced).await, Err(Code::AlreadySequenced));
    let inbox = ledger.close().await;
    ledger.close().await;
    ledger.restart();
    assert_eq!(absence(&ledger, &forced).await, Err(Code::AlreadySequenced));
    ledger.post(&[&log.absorb(expiry_ms + 2, &inbox, vec![])]).await.unwrap();
    ledger.close().await;
    assert_eq!(absence(&ledger, &forced).await, Err(Code::AlreadySequenced));
}

#[tokio::test]
async fn another_ledgers_index_of_ids_does_not_make_a_settled_transaction_absent() {
    let [mut ledger, mut other] = [(); 2].map(|()| TestLedger::new());
    let (expiry_ms, mut log) = (now_ms() - 60_000, ledger.fixture.log());
    let payment = ledger.fixture.transaction(0, expiry_ms);
    let mut batches = vec![log.append(expiry_ms, vec![payment.clone()])];
    // Expired ids go to a file after this many batches.
    batches.extend((1..=4_096).map(|step| log.append(expiry_ms + step, vec![])));
    for post in Vec::from_iter(&batches).chunks(256) {
        assert_eq!(tokio::join!(ledger.post(post), other.post(post)), (Ok(0), Ok(0)));
    }
    ledger.close().await;
    let run = |ledger: &TestLedger| {
        let files = std::fs::read_dir(ledger.file("data/batches")).unwrap();
        files.map(|it| it.unwrap().path()).find(|it| it.extension().is_some_and(|it| it == "ids"))
    };
    eventually("both have a run", async || run(&ledger).and(run(&other)).is_some()).await;
    ledger.stop();
    other.stop();
    std::fs::copy(run(&other).unwrap(), run(&ledger).unwrap()).unwrap();
    ledger.start().unwrap();
    assert_eq!(absence(&ledger, &payment).await, Err(Code::AlreadySequenced));
}
