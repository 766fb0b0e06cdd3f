//! A wallet with an account needs no watcher.

use std::{
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use futures::future::join_all;
use larkspur_client::{Client, EthereumNode, Fate, Options, Order, Payment, Wallet};
use larkspur_proof::{Committee, TransactionDraft, Via};

use super::bare::Bare;
use crate::stage::within;

#[tokio::test]
async fn with_no_member_and_no_watcher_orders_are_paid_and_an_expired_exit_is_proved_dead() {
    let bare = Bare::deploy().await;
    let mut file = bare.first.committee.file().clone();
    file.ledger.url = "http://127.0.0.1:0".into();
    file.members.iter_mut().for_each(|it| it.url.clone_from(&file.ledger.url));
    let (committee, key) = (Arc::new(Committee::new(file).unwrap()), bare.first.sender.clone());
    let order = |name: &str, in_ms: u64, is_ledger_only| {
        let deadline_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 + in_ms;
        Order {
            is_ledger_only,
            ..Order::new(committee.network(), key.public(), name, deadline_ms, "pay")
        }
    };
    let (ethereum, deadline) = (Some(Arc::new(bare.node.clone()) as _), Duration::from_secs(600));
    let client =
        Client::new(committee.clone(), Options { ethereum, deadline, ..Options::default() });
    let client = client.unwrap();
    let wallet = Wallet::new(client.clone(), key.clone());

    let orders = [order("exit", 200_000, true), order("forced", 200_000, false)];
    for payment in within("both are paid", join_all(orders.iter().map(|it| wallet.force(it)))).await
    {
        assert!(matches!(payment, Ok(Payment::Paid(_))), "{payment:?}");
    }
    // It is never sent, as the chain's clock may still allow it.
    let expiry_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let late =
        TransactionDraft { via: Via::Ledger, expiry_ms, ..client.draft(b"pay", Duration::ZERO) }
            .sign(&key);
    let fate = async {
        tokio::select! {
            fate = client.wait_fate(&late) => fate,
            never = bare.node.close_rounds_for(late.clone()) => match never {},
        }
    };
    assert!(matches!(within("it is dead", fate).await, Ok(Fate::Dead(_))));
}
