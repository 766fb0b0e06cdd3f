//! What a member says of itself between two epochs.

use std::sync::Arc;

use larkspur_api::v1::StatusRequest;
use larkspur_proof::ClosingProof;

use crate::rig::Rig;

/// The next committee has none of these members. The replica of the old epoch has not ended yet.
#[tokio::test]
#[should_panic(expected = "it claims a seat in an epoch in which it has none")]
async fn known_issue_a_leaver_shows_its_old_number_with_the_new_epoch() {
    let mut rig = Rig::new();
    let closing = rig.log.close(rig.log_time_ms, &rig.fixture.successor(4..8, |_| ()));
    let proof = ClosingProof::of(&closing).unwrap();
    rig.committees.send_modify(|known| assert!(Arc::make_mut(known).learn(&proof).unwrap()));
    let status = rig.client().status(StatusRequest {}).await.unwrap().into_inner();
    assert!(
        status.epoch == 1 || !status.standby.is_empty(),
        "it claims a seat in an epoch in which it has none"
    );
}
