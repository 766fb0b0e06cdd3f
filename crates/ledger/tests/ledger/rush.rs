//! Forcing by more addresses than one inbox has room for (G10), and the early rounds that it takes.

use std::{net::Ipv4Addr, ops::Range, time::Duration};

use larkspur_api::{Code, json::base64};
use larkspur_proof::{fixtures::Fixture, *};
use serde_json::{Value, json};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpSocket,
    time::{sleep, timeout},
};

use crate::{
    restart::edit_both,
    support::{Proven::*, *},
};

const LARGEST: usize = 64 << 10;

fn with_four_slots() -> TestLedger {
    TestLedger::with_parameters(Parameters { max_forced_per_round: 4, ..Parameters::default() })
}

/// Gives the slot, or the code of the refusal. Linux gives all of 127/8 to the loopback device.
async fn force_from(ledger: &TestLedger, sender: u32, transaction: &Transaction) -> String {
    let source = Ipv4Addr::from_bits(Ipv4Addr::new(127, 1, 0, 1).to_bits() + sender);
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind((source, 0).into()).unwrap();
    let (mut socket, mut answer) = (socket.connect(ledger.address()).await.unwrap(), String::new());
    let body = json!({ "transaction": base64(transaction) }).to_string();
    let request =
        format!("POST /v1/forced HTTP/1.0\r\nContent-Length: {}\r\n\r\n{body}", body.len());
    socket.write_all(request.as_bytes()).await.unwrap();
    socket.read_to_string(&mut answer).await.unwrap();
    let answer: Value = serde_json::from_str(answer.split_once("\r\n\r\n").unwrap().1).unwrap();
    answer.get("position").unwrap_or(&answer["code"]).as_str().unwrap().to_owned()
}

/// The answers to one new transaction from each of these senders.
async fn rush(ledger: &TestLedger, senders: Range<u32>, payload_bytes: usize) -> Vec<String> {
    let mut answers = Vec::new();
    for sender in senders {
        let transaction = ledger.draft(&vec![0; payload_bytes]).sign(&ledger.fixture.sender);
        answers.push(force_from(ledger, sender, &transaction).await);
    }
    answers
}

#[tokio::test]
async fn a_rush_gets_its_slots_in_early_rounds_which_settle_no_batch() {
    let mut ledger = with_four_slots();
    let ([posted], mut log) = (ledger.transactions(), ledger.fixture.log());
    ledger.post(&[&log.append(now_ms(), vec![posted.clone()])]).await.unwrap();
    let slots = (0..10).map(|number| at(1 + u64::from(number / 4), number % 4).to_string());
    assert_eq!(rush(&ledger, 0..10, 256).await, Vec::from_iter(slots));

    ledger.restart();
    assert_eq!(ledger.inclusion(&posted).await, Ok(Posted(at(0, 0))));
    assert!(matches!(ledger.inclusion_at(at(2, 3)).await, Ok((_, SettledAhead(_)))));
    for round in [1, 2] {
        let inbox = ledger.inbox(Round(round)).await;
        ledger.post(&[&log.absorb(now_ms() + round, &inbox, vec![])]).await.unwrap();
    }
    let due = ledger.close().await.round.header.clone();
    assert_eq!((due.round, due.forced, due.settled_head), (Round(3), 2, at(2, 4)));
}

#[tokio::test]
async fn addresses_that_fill_inboxes_keep_out_nobody_and_gain_nothing_by_an_early_round() {
    let ledger = TestLedger::new();
    for _ in 0..60 {
        rush(&ledger, 0..1, LARGEST).await;
    }
    rush(&ledger, 1..120, LARGEST).await;
    for (sender, payload_bytes) in [(200, 256), (201, 4_096), (202, LARGEST)] {
        assert!(rush(&ledger, sender..sender + 1, payload_bytes).await[0].starts_with("2:"));
    }
    assert_eq!(rush(&ledger, 0..120, LARGEST).await, ["inbox_full"; 120]);
    ledger.close().await;
    assert_eq!(rush(&ledger, 0..1, LARGEST).await, ["3:0"]);
}

#[tokio::test]
async fn no_round_closes_early_during_a_stall_or_on_a_disk_that_is_nearly_full() {
    let mut ledger = with_four_slots();
    ledger.admin("POST /stall").await;
    assert_eq!(rush(&ledger, 0..5, 0).await[3..], ["1:3", "inbox_full"]);
    ledger.min_free_disk_bytes = u64::MAX;
    ledger.restart();
    assert_eq!(rush(&ledger, 4..5, 0).await, ["inbox_full"]);
}

#[tokio::test]
async fn only_a_transaction_that_gets_a_slot_closes_a_round_early() {
    let ledger = with_four_slots();
    let [first] = ledger.transactions();
    ledger.force(&first).await.unwrap();
    rush(&ledger, 0..3, 0).await;
    assert_eq!(force_from(&ledger, 10, &first).await, "1:0");
    let expired = ledger.fixture.transaction(0, now_ms() - 1);
    assert_eq!(force_from(&ledger, 11, &expired).await, "expired");
    assert_eq!(ledger.inclusion_at(at(1, 0)).await, Err(Code::NotFound));
}

#[tokio::test]
async fn an_early_round_before_a_restart_does_not_put_off_settlement() {
    const ROUND: Duration = Duration::from_secs(8);
    let parameters = Parameters { max_forced_per_round: 4, ..Parameters::default() };
    let mut ledger =
        TestLedger::with(Fixture::with(4, NetworkId(*b"fixture1"), parameters), BY_HAND);
    ledger.close().await;
    sleep(ROUND).await;
    assert_eq!(rush(&ledger, 0..5, 0).await[4], "3:0");
    ledger.round_length = ROUND;
    ledger.restart();
    timeout(ROUND * 3 / 4, ledger.inbox(Round(3))).await.expect("it was due at the start");
}

/// Damage stands in for the cost of a read, which would now fail.
#[tokio::test]
async fn a_search_for_an_expired_id_reads_an_inbox_again_only_if_it_is_there() {
    let ledger = TestLedger::new();
    rush(&ledger, 0..2, LARGEST).await;
    let closed_ms = ledger.close().await.round.header.closed_ms;
    let absent = |salt| ledger.fixture.transaction(salt, closed_ms);
    assert_eq!(ledger.inclusion(&absent(0)).await, Err(Code::NotFound));
    edit_both(&ledger, "forced", |bytes| bytes[LARGEST] ^= 1);
    assert_eq!(ledger.inclusion_at(at(1, 0)).await, Err(Code::Internal));
    assert_eq!(ledger.inclusion(&absent(1)).await, Err(Code::NotFound));
}

#[tokio::test]
async fn the_proofs_of_a_round_take_one_read_of_its_inbox() {
    let ledger = TestLedger::new();
    rush(&ledger, 0..2, LARGEST).await;
    ledger.close().await;
    ledger.inclusion_at(at(1, 0)).await.unwrap();
    edit_both(&ledger, "forced", |bytes| bytes[LARGEST] ^= 1);
    assert_eq!(ledger.inclusion_at(at(1, 1)).await.unwrap().1, Proven::SettledAhead(at(1, 1)));
}
