//! What a member says of itself between two epochs.

use std::sync::Arc;

use larkspur_api::v1::StatusRequest;
use larkspur_proof::{ClosingProof, MemberId, MemberSet};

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
