//! Open bugs that take several lost disks, or more than f faulty members. `docs/known-issues.md` describes each.

use larkspur_api::Code;
use larkspur_proof::{
    codec::Codec,
    fixtures::Fixture,
    restart::{Approval, RestartPlan},
    *,
};

use crate::{
    repair::flip_in,
    support::{Proven::*, *},
};

#[tokio::test]
#[should_panic(expected = "a forged transaction has settled")]
async fn known_issue_the_ledger_settles_a_forged_transaction_that_a_quorum_has_certified() {
    let ledger = TestLedger::new();
    let sender = ledger.fixture.sender.public();
    let forged = ledger.draft(b"pay all").sign_with(sender, |_| Signature([9; 64]));
    assert_eq!(ledger.force(&forged).await, Err(Code::BadSignature));
    _ = ledger.post(&[&ledger.fixture.log().append(1, vec![forged.clone()])]).await;
    ledger.close().await;
    let found = ledger.inclusion(&forged).await;
    assert_ne!(found, Ok(Settled(at(0, 0))), "a forged transaction has settled");
}

/// No member posts it again, as all have pruned it. The ledger has its default settings, and so no archive.
#[tokio::test]
#[should_panic(expected = "the settled batch is gone")]
async fn known_issue_a_settled_batch_that_both_directories_lose_is_gone() {
    let mut ledger = TestLedger::new();
    let (mut log, [paid, later]) = (ledger.fixture.log(), ledger.transactions());
    ledger.post(&[&log.append(1, vec![paid.clone()])]).await.unwrap();
    ledger.post(&[&log.append(2, vec![later])]).await.unwrap();
    ledger.close().await;
    assert_eq!(ledger.inclusion(&paid).await, Ok(Settled(at(0, 0))));
    ledger.stop();
    flip_in(&ledger, paid.bytes());
    ledger.start().unwrap();
    let found = ledger.inclusion(&paid).await;
    assert_ne!(found, Err(Code::Internal), "the settled batch is gone");
    assert_eq!(found, Ok(Settled(at(0, 0))));
}

/// Forces the notice of a restart that a quorum of each committee has approved.
async fn announce_a_restart(max_payload_bytes: u32) -> Result<Proven, Code> {
    let parameters = Parameters { max_payload_bytes, ..Default::default() };
    let ledger = TestLedger::with_parameters(parameters);
    let (old, new) = (&ledger.fixture.committee, ledger.fixture.successor(4..8, |_| ()));
    let window = (old.parameters().max_lifetime_ms.into(), 2);
    let plan = RestartPlan::new(old, (new.json().into(), Vec::new()), window, now_ms() + 3_600_000);
    let approve = |member| {
        let (mut approval, key) =
            (Approval::of(&plan.terms), |seat| SecretKey::from_seed(&Fixture::seed(seat)));
        approval.sign(Side::Current, old, &key(member)).unwrap();
        approval.sign(Side::Next, &new.committee, &key(member + 4)).unwrap();
        approval
    };
    let notice = plan.notice(old, &[0, 1, 2].map(approve)).unwrap().to_bytes();
    let draft = TransactionDraft { via: Via::Ledger, ..ledger.draft(&notice) };
    ledger.force(&draft.sign(&ledger.fixture.sender)).await
}

#[tokio::test]
#[should_panic(expected = "the ledger refuses the restart's notice")]
async fn known_issue_a_network_with_small_payloads_cannot_announce_a_restart() {
    assert_eq!(announce_a_restart(1_024).await, Ok(Receipt(at(1, 0))));
    let announced = announce_a_restart(256).await;
    assert_ne!(announced, Err(Code::Oversized), "the ledger refuses the restart's notice");
    assert_eq!(announced, Ok(Receipt(at(1, 0))));
}
