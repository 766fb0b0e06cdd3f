//! A catch-up that cannot end still writes what members hold, so that disowning the rest keeps it (G22f).

use larkspur_api::v1;
use larkspur_proof::*;

use crate::{
    release::{Member, attended, catch_up, exchange, start_on, sync, write_round, write_slot},
    support::{Proven::*, *},
};

/// What only a client has, of all that the ledger signed last.
#[derive(Clone, Copy)]
enum Lost {
    Receipt,
    Round,
    ReceiptOfNextRound,
}

/// The ledger releases one more slot, of which these members keep nothing. Returns the call that shows it.
async fn lose(ledger: &TestLedger, members: &[Member], lost: Lost) -> v1::WitnessRequest {
    let (mut members, [last, later]) = (members.to_vec(), ledger.transactions());
    write_slot(ledger, &last).await;
    if !matches!(lost, Lost::Receipt) {
        write_round(ledger).await;
    }
    if matches!(lost, Lost::ReceiptOfNextRound) {
        write_slot(ledger, &later).await;
    }
    sync(ledger, &mut members).await;
    exchange(ledger, &mut members).await;
    let mut seen = members[0].seen.clone();
    if matches!(lost, Lost::ReceiptOfNextRound) {
        seen.final_round.clear();
    }
    v1::WitnessRequest { seen: Some(seen), ..Default::default() }
}

/// The client and the members call until the directories have every slot before `next`.
async fn offer_until(
    ledger: &TestLedger,
    shown: &v1::WitnessRequest,
    members: &mut [Member],
    next: Position,
) {
    eventually("it writes the slots that members hold", async || {
        let answer = ledger.client().witness(shown.clone()).await.unwrap().into_inner();
        for member in members.iter_mut() {
            member.exchange(ledger, !member.backup.signed_slots.is_empty()).await;
        }
        answer.wanted.expect("it goes on without what is lost").slot == Some(next.into())
    })
    .await;
}

async fn assert_kept_by_disowning(
    ledger: &mut TestLedger,
    members: &mut [Member],
    held: &[Transaction],
) {
    ledger.disowned_through = Round(2);
    ledger.restart();
    sync(ledger, members).await;
    for (offset, transaction) in (0..).zip(held) {
        assert_eq!(ledger.inclusion(transaction).await, Ok(Receipt(at(1, offset))));
    }
}

/// A quorum has the first slot's receipt and the second's draft, and one of them its receipt. Member 3 has nothing.
async fn assert_held_slots_outlast(lost: Lost, callers: std::ops::Range<usize>) {
    let (mut ledger, old, mut members) = attended().await;
    let held = ledger.transactions::<2>();
    write_slot(&ledger, &held[0]).await;
    sync(&ledger, &mut members[..3]).await;
    exchange(&ledger, &mut members[..3]).await;
    write_slot(&ledger, &held[1]).await;
    sync(&ledger, &mut members[..3]).await;
    exchange(&ledger, &mut members[..1]).await;
    assert_eq!(ledger.force(&held[1]).await, Ok(Receipt(at(1, 1))));
    let shown = lose(&ledger, &members, lost).await;

    start_on(&mut ledger, &old);
    offer_until(&ledger, &shown, &mut members[callers], at(1, 2)).await;
    assert_kept_by_disowning(&mut ledger, &mut members, &held).await;
}

#[tokio::test]
async fn disowning_a_lost_receipt_keeps_the_slots_before_it() {
    assert_held_slots_outlast(Lost::Receipt, 0..4).await;
}

#[tokio::test]
async fn disowning_a_lost_receipt_keeps_the_slots_before_it_though_one_holder_is_down() {
    assert_held_slots_outlast(Lost::Receipt, 1..4).await;
}

#[tokio::test]
async fn disowning_a_round_whose_last_slot_is_lost_keeps_its_other_slots() {
    assert_held_slots_outlast(Lost::Round, 0..4).await;
}

#[tokio::test]
async fn disowning_a_lost_receipt_keeps_the_slots_of_the_lost_round_before_it() {
    assert_held_slots_outlast(Lost::ReceiptOfNextRound, 0..4).await;
}

#[tokio::test]
async fn slots_that_an_honest_member_vouches_for_are_written_though_no_quorum_calls() {
    let (mut ledger, old, mut members) = attended().await;
    let held = ledger.transactions::<1>();
    write_slot(&ledger, &held[0]).await;
    sync(&ledger, &mut members).await;
    exchange(&ledger, &mut members).await;
    let shown = lose(&ledger, &members, Lost::Receipt).await;

    start_on(&mut ledger, &old);
    offer_until(&ledger, &shown, &mut members[..2], at(1, 1)).await;
    assert_kept_by_disowning(&mut ledger, &mut members, &held).await;
}

/// Member 3 was down throughout the second run, or lies. It shows the first run's draft and the lost receipt.
#[tokio::test]
async fn slots_of_an_earlier_run_do_not_take_the_place_of_those_before_a_lost_receipt() {
    let (mut ledger, old, mut members) = attended().await;
    let [stale, held] = ledger.transactions();
    write_slot(&ledger, &stale).await;
    sync(&ledger, &mut members[3..]).await;
    start_on(&mut ledger, &old);
    catch_up(&ledger, &mut members[..3]).await;
    write_slot(&ledger, &held).await;
    sync(&ledger, &mut members[..3]).await;
    let shown = lose(&ledger, &members[..3], Lost::Receipt).await;
    members[3].seen = shown.seen.clone().unwrap();

    start_on(&mut ledger, &old);
    members.reverse();
    offer_until(&ledger, &shown, &mut members, at(1, 1)).await;
    assert_kept_by_disowning(&mut ledger, &mut members[1..], &[held]).await;
}
