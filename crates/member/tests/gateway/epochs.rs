//! A member's gateway from one epoch to the next.

use std::sync::Arc;

use larkspur_api::{Code, v1::StatusRequest};
use larkspur_proof::{ClosingProof, MemberId, MemberSet, TransactionDraft, Via};
use larkspur_protocol::Load;

use crate::rig::Rig;

/// The next committee has none of these members. The replica of the old epoch has not ended yet.
#[tokio::test]
async fn a_status_has_the_seat_and_the_peers_of_the_epoch_that_it_names() {
    let mut rig = Rig::new();
    let closing = rig.log.close(rig.log_time_ms, &rig.fixture.successor(4..8, |_| ()));
    let proof = ClosingProof::of(&closing).unwrap();
    rig.status.send_modify(|it| (it.leader, it.connected) = (MemberId(3), MemberSet(0b1000)));
    let status = async || {
        let it = rig.client().status(StatusRequest {}).await.unwrap().into_inner();
        (it.epoch, it.member, it.standby, it.voting, it.leader, it.connected)
    };
    rig.committees.send_modify(|known| assert!(Arc::make_mut(known).learn(&proof).unwrap()));
    assert_eq!(status().await, (1, 2, String::new(), true, 3, vec![3]));

    let next = rig.committees.borrow().newest().clone();
    rig.status.send_modify(|status| status.enter(next, None));
    assert_eq!(status().await, (2, 0, "behind".into(), false, 0, vec![]));
}

#[tokio::test]
async fn a_client_may_have_as_much_in_flight_as_the_lane_of_the_present_committee_holds() {
    let mut rig = Rig::new();
    let limit = |transactions| Load { transactions, bytes: 1 << 20 };
    let (mut client, sent) = (rig.stream().await, rig.transactions(40));
    rig.gateway.set_lane_limit(limit(10));
    client.send(&sent[..20]).await;
    assert_eq!(rig.take(10).await, sent[..10]);
    rig.gateway.set_lane_limit(limit(25));
    client.send(&sent[20..]).await;
    assert_eq!(rig.take(15).await, sent[20..35]);

    // What was admitted is answered, however far the limit falls.
    rig.gateway.set_lane_limit(limit(1));
    rig.certify(&[&sent[..10], &sent[20..35]].concat());
    let refusals = Vec::from_iter(client.outcomes().await.into_iter().map(Result::err));
    let full = Some(Code::Overloaded);
    assert_eq!(refusals, [&[None; 10][..], &[full; 10], &[None; 15], &[full; 5]].concat());
}

/// A plan that it has not heard of may have raised the limit, and the payment may be confirmed.
#[tokio::test]
async fn a_member_that_is_catching_up_does_not_say_oversized() {
    let rig = Rig::new();
    rig.refuse(Some(Code::CatchingUp));
    let (network, expiry_ms) = (rig.fixture.committee.network(), rig.log_time_ms + 60_000);
    let payload = &vec![0; 100_000];
    let large = TransactionDraft { network, via: Via::Either, expiry_ms, salt: 0, payload };
    let mut stream = rig.stream().await;
    stream.send(&[large.sign(&rig.fixture.sender)]).await;
    let outcomes = stream.outcomes().await;
    assert_ne!(outcomes, [Err(Code::Oversized)], "it judges by a limit that may be old");
    assert_eq!(outcomes, [Err(Code::CatchingUp)]);
}
