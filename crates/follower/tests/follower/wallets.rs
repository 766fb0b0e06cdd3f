//! A wallet, a real ledger, and members that confirm nothing.

use std::time::Duration;

use larkspur_client::{Client, Code, Options, Payment, Wallet};
use larkspur_proof::{Transaction, codec::Codec};

use crate::stage::{Stage, eventually};

#[tokio::test]
async fn a_wallet_gets_past_a_silent_committee_even_once_its_attempt_has_expired() {
    let ((stage, chain), dir) = (Stage::new().await, tempfile::tempdir().unwrap());
    let options = Options { deadline: Duration::from_secs(24), ..Options::default() };
    let client = Client::new(stage.committee.clone(), options).unwrap();
    Wallet::create(&dir).unwrap();
    let mut wallet = Wallet::open(client, chain.fixture.sender, &dir).unwrap();
    wallet.lifetime = Duration::from_secs(16);
    _ = wallet.pay("order", b"5").await.unwrap();
    eventually("it is paid", async || match wallet.force("order", b"5").await.unwrap() {
        Payment::Unknown { last_refusal: Some(refusal) } if refusal.code == Code::Expired => {
            panic!("the key can no longer be forced")
        }
        outcome => matches!(outcome, Payment::Paid(_)).then_some(()),
    })
    .await;
}

#[tokio::test]
#[should_panic(expected = "the key can no longer be forced")]
async fn known_issue_a_wallet_cannot_force_an_attempt_that_expired_while_it_was_down() {
    let ((stage, chain), dir) = (Stage::new().await, tempfile::tempdir().unwrap());
    let client = |seconds| {
        let options = Options { deadline: Duration::from_secs(seconds), ..Options::default() };
        Client::new(stage.committee.clone(), options).unwrap()
    };
    let open = |seconds| Wallet::open(client(seconds), chain.fixture.sender.clone(), &dir).unwrap();
    Wallet::create(&dir).unwrap();
    let (mut crashing, restarted, client) = (open(0), open(3), client(3));
    crashing.lifetime = Duration::from_secs(2);
    _ = crashing.pay("k", b"5").await.unwrap();
    let saved = std::fs::read(dir.path().join("6b.0.lktx")).unwrap();
    let expiry_ms = Transaction::from_bytes(saved).unwrap().id().expiry_ms();
    eventually("a round closes after the expiry", async || {
        client.ledger_status().await.ok()?.final_round.filter(|it| it.header.closed_ms > expiry_ms)
    })
    .await;
    eventually("it is paid", async || match restarted.force("k", b"5").await.unwrap() {
        Payment::Unknown { last_refusal: Some(refusal) } if refusal.code == Code::Expired => {
            panic!("the key can no longer be forced")
        }
        outcome => matches!(outcome, Payment::Paid(_)).then_some(()),
    })
    .await;
}
