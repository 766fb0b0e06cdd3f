//! A wallet, a real ledger, and members that confirm nothing.

use std::time::{Duration, UNIX_EPOCH};

use larkspur_client::{Client, Code, Options, Order, Payment, Wallet};

use crate::stage::{Stage, eventually};

/// A wallet whose calls last this long, and an order whose deadline is that far off.
async fn begin(call_seconds: u64, in_ms: u64) -> (Stage, Client, Wallet, Order) {
    let (stage, chain) = Stage::new().await;
    let options = Options { deadline: Duration::from_secs(call_seconds), ..Options::default() };
    let (client, key) =
        (Client::new(stage.committee.clone(), options).unwrap(), chain.fixture.sender);
    let deadline_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 + in_ms;
    let order = Order::new(stage.committee.network(), key.public(), "k", deadline_ms, "5");
    (stage, client.clone(), Wallet::new(client, key), Order { tries: 2, step_ms: 200_000, ..order })
}

async fn force(wallet: &Wallet, order: &Order) {
    eventually("it is paid", async || match wallet.force(order).await.unwrap() {
        Payment::Unknown { last_refusal: Some(refusal), .. } if refusal.code == Code::Expired => {
            panic!("the order can no longer be forced")
        }
        outcome => matches!(outcome, Payment::Paid(_)).then_some(()),
    })
    .await;
}

#[tokio::test]
async fn a_wallet_gets_past_a_silent_committee_even_once_its_attempt_has_expired() {
    let (_stage, _, wallet, order) = begin(24, 16_000).await;
    _ = wallet.pay(&order).await.unwrap();
    force(&wallet, &order).await;
}

async fn force_after_the_first_attempt_has_expired(is_ledger_only: bool) {
    let (_stage, client, wallet, order) = begin(3, 2_000).await;
    eventually("a round closes after the expiry", async || {
        let round = client.ledger_status().await.ok()?.final_round;
        round.filter(|it| it.header.closed_ms > order.deadline_ms)
    })
    .await;
    force(&wallet, &Order { is_ledger_only, ..order }).await;
}

#[tokio::test]
async fn a_ledger_only_order_is_forced_although_its_first_attempt_expired_while_it_was_down() {
    force_after_the_first_attempt_has_expired(true).await;
}

#[tokio::test]
#[should_panic(expected = "the order can no longer be forced")]
async fn known_issue_a_wallet_cannot_force_an_attempt_that_expired_while_it_was_down() {
    force_after_the_first_attempt_has_expired(false).await;
}
