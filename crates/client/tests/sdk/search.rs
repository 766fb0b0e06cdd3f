//! The fate of a transaction whose id the ledger has forgotten.

use larkspur_client::{Error, Fate, Order, Payment, Wallet};
use larkspur_proof::Height;

use crate::{
    member::Behaviour,
    stage::{Chain, Stage},
};

#[tokio::test]
async fn a_search_does_not_collect_from_forged_batches_until_they_end() {
    assert_forgery_is_noticed(&[&[1], &[2]]).await;
}

#[tokio::test]
async fn a_search_does_not_read_beyond_the_settled_height() {
    assert_forgery_is_noticed(&[&[], &[], &[]]).await;
}

/// The true log has two batches. `batches` has the salts of each forged one's transactions.
async fn assert_forgery_is_noticed(batches: &[&[u64]]) {
    let stage = Stage::new(&[Behaviour::Honest; 4]).await;
    let (client, sought) = (stage.client().await, stage.transaction(0));
    stage.ledger.has_pruned_ids.set(()).unwrap();
    stage.ledger.chain.certify(&[stage.transaction(0)]);
    stage.ledger.chain.certify_after(sought.id().expiry_ms() - Chain::START_MS, &[]);
    let fate = stage.client().await.fate(&sought).await;
    assert!(matches!(fate, Ok(Fate::Settled(_))), "{fate:?}");

    // Their log time never reaches the expiry.
    let forged = Chain::new(&stage.fixture);
    for salts in batches {
        forged.certify(&Vec::from_iter(salts.iter().map(|&it| stage.transaction(it))));
    }
    _ = stage.ledger.rival.set((forged, false));
    let fate = client.fate(&sought).await;
    assert!(matches!(fate, Err(Error::FalseProof(_))), "{fate:?}");
}

#[tokio::test]
async fn a_search_that_was_led_to_a_pruned_height_begins_again() {
    let stage = Stage::new(&[Behaviour::Honest; 4]).await;
    let (client, ledger) = (stage.client().await, &stage.ledger);
    let sought = stage.fixture.transaction(0, Chain::START_MS + 900_000);
    ledger.has_pruned_ids.set(()).unwrap();
    (0..6).for_each(|_| _ = ledger.chain.certify(&[]));
    ledger.chain.certify_after(850_000, std::slice::from_ref(&sought));
    ledger.chain.certify_after(50_000, &[]);
    *ledger.misleads.lock().unwrap() = true;
    client.fate(&sought).await.unwrap_err();

    *ledger.misleads.lock().unwrap() = false;
    ledger.oldest.set(5).unwrap();
    _ = client.fate(&sought).await;
    let fate = client.fate(&sought).await;
    assert!(matches!(fate, Ok(Fate::Settled(_))), "{fate:?}");
}

#[tokio::test]
async fn a_wallet_says_how_far_its_search_for_an_order_has_come() {
    let stage = Stage::new(&[Behaviour::Honest; 4]).await;
    let (key, network) = (stage.fixture.sender.clone(), stage.fixture.committee.network());
    let order = Order::new(network, key.public(), "k", Chain::START_MS + 10_000, "pay");
    let order = Order { step_ms: 1, ..order };
    let wallet = Wallet::new(stage.client().await, key);
    stage.ledger.has_pruned_ids.set(()).unwrap();
    stage.ledger.chain.certify(&[]);
    stage.ledger.chain.certify_after(20_000, &[]);
    assert_eq!(wallet.searched(&order), None);
    assert_eq!(wallet.outcome(&order).await.unwrap(), Payment::Lapsed);
    // As the order has lapsed, its twin stands in for an attempt that is still open.
    let before = wallet.searched(&Order { name: "twin".into(), ..order.clone() });
    assert_eq!(before, Some((0, Height(2))));
    // An attempt that is proved dead is progress, although the height has not risen.
    assert!(wallet.searched(&order) > before);
}
