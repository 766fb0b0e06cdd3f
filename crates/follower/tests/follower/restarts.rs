//! A follower and a holder while a restart's notice stands.

use larkspur_client::{Client, Error, Inclusion, Options};
use larkspur_follower::Role;
use larkspur_proof::{
    Height, SecretKey, Side,
    codec::Codec,
    fixtures::Fixture,
    restart::{Approval, RestartPlan},
};

use crate::stage::{Chain, Stage, eventually};

fn client(stage: &Stage) -> Client {
    Client::new(stage.committee.clone(), Options::default()).unwrap()
}

/// Forces a notice, and returns the next committee.
async fn announce(stage: &Stage, chain: &Chain) -> Fixture {
    let url = stage.committee.file().ledger.url.clone();
    let (current, next) =
        (&stage.committee, chain.fixture.successor(4..8, |it| it.ledger.url = url));
    let window = (current.parameters().max_lifetime_ms.into(), 2);
    let plan = RestartPlan::new(current, (next.json().into(), Vec::new()), window, u64::MAX);
    let key = |member| SecretKey::from_seed(&Fixture::seed(member));
    let approve = |member| {
        let mut approval = Approval::of(&plan.terms);
        approval.sign(Side::Current, current, &key(member)).unwrap();
        approval.sign(Side::Next, &next.committee, &key(member + 4)).unwrap();
        approval
    };
    let notice = plan.notice(current, &[0, 1, 2].map(approve)).unwrap();
    let client = client(stage);
    client.force_payload(&notice.to_bytes(), &key(9)).await.unwrap();
    eventually("the window opens", async || client.open_window().await).await;
    next
}

#[tokio::test]
async fn a_follower_posts_what_it_has_once_a_window_opens() {
    let (mut stage, mut ours) = Stage::new().await;
    stage.config.role = Role::Follower;
    stage.serve(0..4, ours.add(0..2).add(2..4));
    stage.start();
    stage.until_height(Height(2)).await;
    let client = client(&stage);
    let stalled = async || {
        let status = client.ledger_status().await.unwrap();
        status.final_round.as_ref().is_some_and(|it| it.header.round.0 > 5).then_some(status)
    };
    assert_eq!(eventually("rounds pass", stalled).await.posted_height, Height(0));
    announce(&stage, &ours).await;
    stage.until_settled(&ours).await;
}

#[tokio::test]
async fn a_holder_raises_no_alarm_while_a_bridge_has_yet_to_reach_its_position() {
    let (stage, mut lost) = Stage::new().await;
    let mut bridge = lost.add(0..2).clone();
    let [dropped, kept, beyond] =
        [2, 3, 4].map(|height| lost.add(height..height + 1).confirmed(height as usize));
    stage.settle(bridge.add(9..10)).await;
    let client = client(&stage);
    let is_refuted = async |held| matches!(client.check(held).await, Err(Error::Contradiction(_)));
    assert!(is_refuted(&kept).await, "without a notice, that is a fork");

    let next = announce(&stage, &bridge).await;
    assert_eq!(client.check(&kept).await, Ok(Inclusion::Certified(kept.clone())));
    assert_eq!(client.settle(std::slice::from_ref(&kept)).await, Ok(vec![None]));
    assert!(is_refuted(&dropped).await);

    let closing = bridge.add(3..4).log.close(3_001, &next);
    bridge.batches.push(closing);
    stage.settle(&bridge).await;
    for client in [client.clone(), self::client(&stage)] {
        let proof = client.settle(std::slice::from_ref(&kept)).await.unwrap().remove(0).unwrap();
        assert!(proof.position() == kept.position() && proof.header != *kept.header());
        assert_eq!(client.wait_honoured(&kept).await.unwrap().header, proof.header);
    }
    assert!(is_refuted(&beyond).await);
}
