//! Open bugs of wallets. `docs/known-issues.md` describes each.

use larkspur_client::{Order, Payment};

use super::Customer;
use crate::stage::within;

#[tokio::test]
#[should_panic(expected = "one name is paid twice")]
async fn known_issue_an_order_that_is_made_anew_is_paid_again() {
    let customer = Customer::new().await;
    let first = customer.order(200_000, 1);
    let again = Order { deadline_ms: first.deadline_ms + 1, ..first.clone() };
    let paid = within("it is paid", customer.wallet().pay(&first)).await;
    assert!(matches!(paid, Ok(Payment::Paid(_))), "{paid:?}");
    _ = within("it is answered", customer.wallet().pay(&again)).await;
    assert_eq!(customer.in_log().await.len(), 1, "one name is paid twice");
}
