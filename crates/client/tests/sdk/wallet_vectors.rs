//! `docs/spec/wallet-vectors.json`.

use std::sync::{Arc, Mutex};

use larkspur_client::{Order, Payment, SenderKey, Wallet};
use larkspur_proof::{SecretKey, Signature, Transaction, codec::Codec};
use serde_json::Value;

fn vectors() -> Value {
    serde_json::from_str(include_str!("../../../../docs/spec/wallet-vectors.json")).unwrap()
}

fn bytes(text: &Value) -> Vec<u8> {
    hex::decode(text.as_str().unwrap()).unwrap()
}

/// With the vectors' network and sender.
fn order(name: &Value, deadline_ms: &Value, payload: Vec<u8>) -> Order {
    let all = vectors();
    let network = Codec::from_bytes(bytes(&all["network"])).unwrap();
    let sender = Codec::from_bytes(bytes(&all["sender"])).unwrap();
    Order::new(network, sender, name.as_str().unwrap(), deadline_ms.as_u64().unwrap(), payload)
}

#[test]
fn an_order_has_its_encoding_and_its_attempts() {
    for it in vectors()["orders"].as_array().unwrap() {
        let [tries, step_ms] = ["tries", "step_ms"].map(|name| it[name].as_u64().unwrap() as u32);
        let base = order(&it["name"], &it["deadline_ms"], bytes(&it["payload"]));
        let order = Order { tries, step_ms, is_ledger_only: it["ledger_only"] == true, ..base };
        assert_eq!(order.to_bytes(), bytes(&it["hex"]));
        assert_eq!(Order::from_bytes(bytes(&it["hex"])).as_ref(), Ok(&order));
        for attempt in it["attempts"].as_array().unwrap() {
            let id = order.attempt_id(attempt["number"].as_u64().unwrap() as u32);
            assert_eq!(id.to_string(), attempt["id"]);
            assert_eq!(&id, Transaction::from_bytes(bytes(&attempt["hex"])).unwrap().id());
        }
    }
}

#[tokio::test]
async fn a_remote_key_is_asked_for_the_signature_that_the_vectors_have() {
    let (all, stage) =
        (vectors(), crate::stage::Stage::new(&[crate::member::Behaviour::Lax; 4]).await);
    let order = Order::from_bytes(bytes(&all["orders"][0]["hex"])).unwrap();
    let signed = Transaction::from_bytes(bytes(&all["orders"][0]["attempts"][0]["hex"])).unwrap();
    let (asked, signature) = (Arc::new(Mutex::new(Vec::new())), signed.signature());
    let noted = asked.clone();
    let key = SenderKey::remote(SecretKey::from_seed(&[7; 32]).public(), move |message| {
        noted.lock().unwrap().push(message);
        std::future::ready(Ok::<Signature, std::io::Error>(signature))
    });
    stage.chain.certify(std::slice::from_ref(&signed));
    let paid = Wallet::new(stage.client().await, key).outcome(&order).await;
    assert!(matches!(&paid, Ok(Payment::Paid(it)) if it.transaction == signed), "{paid:?}");
    let message = Transaction::DOMAIN.tag(&signed.id().hash().0);
    assert_eq!((message.len(), &asked.lock().unwrap()[..]), (47, &[message][..]));
}

#[test]
fn a_damaged_order_is_refused() {
    for it in vectors()["invalid_orders"].as_array().unwrap() {
        assert!(Order::from_bytes(bytes(&it["hex"])).is_err(), "{}", it["why"]);
    }
}

#[test]
fn an_id_gives_the_name_and_the_deadline() {
    let all = vectors();
    let Order { network, sender, .. } = order(&"k".into(), &0.into(), Vec::new());
    let from = |id: &Value| Order::from_id(network, sender, id.as_str().unwrap(), "5");
    for it in all["ids"].as_array().unwrap() {
        assert_eq!(from(&it["id"]), Ok(order(&it["name"], &it["deadline_ms"], b"5".into())));
    }
    for id in all["invalid_ids"].as_array().unwrap() {
        assert!(from(id).is_err(), "{id}");
    }
}

#[test]
fn a_payload_may_have_the_id_only_as_the_orders_name_spells_it() {
    let Order { network, sender, .. } = order(&"k".into(), &0.into(), Vec::new());
    for it in vectors()["ids"].as_array().unwrap() {
        let (id, name) = (it["id"].as_str().unwrap(), it["name"].as_str().unwrap());
        let from = |payload: String| Order::from_id(network, sender, id, payload);
        let swapped = if name.contains('-') { name.to_uppercase() } else { name.to_lowercase() };
        let payload = format!("pay 5 for {name}");
        assert_eq!(from(payload.clone()).unwrap().payload, payload);
        assert!(from(name.replace('-', "")).is_ok());
        for other in [swapped.replace('-', ""), format!("{name} {swapped}."), swapped] {
            assert!(from(other).unwrap_err().to_string().contains("another case"));
        }
    }
}
