//! Ordered transactions whose predecessors went through another member (S6).

use std::time::Duration;

use larkspur_api::{Code, uptime::Uptime};
use larkspur_proof::{Transaction, TransactionDraft, Via};

use crate::rig::{Rig, soon};

/// It names `predecessor` with one wrong bit in each of these bytes.
fn after(rig: &Rig, predecessor: &Transaction, wrong_bytes: &[usize]) -> Transaction {
    let mut id = *predecessor.id();
    wrong_bytes.iter().for_each(|&byte| id.0[byte] ^= 1);
    let (network, expiry_ms) = (rig.fixture.committee.network(), id.expiry_ms());
    TransactionDraft { network, via: Via::After(id), expiry_ms, salt: 0, payload: b"" }
        .sign(&rig.fixture.sender)
}

/// A member that denies nothing until the test has answered for a quorum (R7).
fn asking_a_quorum() -> Rig {
    let rig = Rig::with(4, |config| config.tuning.timeout_ms = 60_000);
    let in_an_hour = Uptime::now() + Duration::from_secs(3_600);
    rig.status.send_modify(|status| status.fresh_until = Some(in_an_hour));
    rig
}

#[tokio::test]
async fn a_mistyped_id_of_one_in_flight_is_refused_and_the_stream_keeps_its_order() {
    let mut rig = asking_a_quorum();
    let (paid, mut stream) = (rig.transactions(2), rig.stream().await);
    let sent = [after(&rig, &paid[0], &[39]), after(&rig, &paid[0], &[]), paid[1].clone()];
    stream.send(&sent[..2]).await;
    stream.send(&sent[2..]).await;
    crate::rig::until(async || rig.in_flight().await == 3).await;
    rig.certify(&paid[..1]);
    assert!(rig.take(2).await == sent[1..], "it follows a transaction that never existed");
    rig.certify(&sent[1..]);
    assert!(matches!(stream.outcomes().await[..], [Err(Code::OutOfOrder), Ok(_), Ok(_)]));
}

#[tokio::test]
async fn an_unknown_predecessor_is_denied_once_a_quorum_has_answered() {
    let mut rig = asking_a_quorum();
    let (unsent, mut stream) = (rig.transactions(1), rig.stream().await);
    stream.send(&[after(&rig, &unsent[0], &[])]).await;
    soon(rig.gateway.until_freshness_is_wanted()).await;
    rig.gateway.note_complete_at(Uptime::now() + Duration::from_nanos(1));
    assert_eq!(stream.outcomes().await, [Err(Code::OutOfOrder)]);
    assert!(rig.submissions.is_empty());
}

#[tokio::test]
async fn the_whole_id_of_a_predecessor_on_disk_is_compared() {
    let mut rig = Rig::new();
    let (paid, mut stream) = (rig.transactions(3), rig.stream().await);
    rig.certify(&paid);
    rig.pass_ms(10_000).await;
    let sent = [after(&rig, &paid[1], &[37, 39]), after(&rig, &paid[1], &[])];
    stream.send(&sent).await;
    assert!(rig.take(1).await == sent[1..], "it follows a transaction that never existed");
}

#[tokio::test]
async fn a_predecessor_in_flight_here_is_known_after_a_burst_of_others() {
    let mut rig = Rig::new();
    let (paid, mut stream) = (rig.transactions(1), rig.stream().await);
    stream.send(&paid).await;
    rig.take(1).await;
    let mut others = rig.stream().await;
    for _ in 0..51 {
        let burst = rig.transactions(2_000);
        others.send(&burst).await;
        let ids = rig.take(burst.len()).await.iter().map(|it| *it.id()).collect();
        rig.gateway.dropped(ids, Code::Overloaded);
        others.read(others.answered.len() + burst.len()).await;
    }
    let next = [after(&rig, &paid[0], &[])];
    stream.send(&next).await;
    tokio::select! {
        taken = rig.take(1) => assert!(taken == next),
        () = stream.read(1) => panic!("it has forgotten the predecessor: {:?}", stream.answered),
    }
}
