//! A member that has caught up from bare parts still posts and serves whole batches (W28).

use futures::future::join_all;
use larkspur_api::{
    Code, Refusal, member_client,
    v1::{
        FollowRequest, LookupRequest, follow_request::From, follow_response::Item,
        lookup_request::By,
    },
};
use larkspur_client::Route;
use larkspur_harness::{cluster::Options, faults::Action};
use larkspur_proof::{Batch, Height, MemberId, Preconfirmation, codec::Codec};
use tokio::time::sleep;

use crate::stage::{POLL, Stage, committee_of, metric, within};

const BEHIND: MemberId = MemberId(3);

/// Repeats a call for as long as the member is behind, which a busy machine can cause at any time.
pub async fn once_in_sync<T>(mut call: impl AsyncFnMut() -> tonic::Result<T>) -> T {
    loop {
        match call().await.map_err(Refusal::from) {
            Ok(answer) => return answer,
            Err(refusal) => assert_eq!(refusal.code, Code::CatchingUp),
        }
        sleep(POLL).await;
    }
}

/// Reads from one member, so that no failover can hide a batch that it does not give.
pub async fn read_log(url: &str, last: Height) -> Vec<Batch> {
    let mut log = Vec::new();
    once_in_sync(async || {
        let request = FollowRequest::of(Some(From::Height(log.len() as u64 + 1)), false);
        let mut feed = member_client(url).unwrap().follow(request).await?.into_inner();
        while log.len() < last.0 as usize {
            if let Some(Item::Batch(bytes)) = feed.message().await?.unwrap().item {
                log.push(Batch::from_bytes(bytes).unwrap());
            }
        }
        Ok(())
    })
    .await;
    log
}

/// Only that member reaches the ledger, so only its peers have what it lacks.
#[tokio::test]
async fn a_member_posts_and_serves_the_batches_of_which_it_has_only_the_ids() {
    let settings = vec!["tuning.bare_parts_from_mbit=0".parse().unwrap()];
    let mut stage = Stage::start(Options { cuttable: true, settings, ..committee_of(4) }).await;
    stage.prove_that_it_signs(BEHIND).await;
    stage.cluster.cut_from_ledger((0..3).map(MemberId).collect()).unwrap();
    stage.hit(Action::Partition, BEHIND).await;
    // A link that lasts would only bring the blocks late.
    stage.status_once(MemberId(1), "has lost its link", |it| !it.connected.contains(BEHIND)).await;
    let mut paid = Vec::new();
    for _ in 0..40 {
        paid.push(stage.till.confirm_by(5, 100, Route::Pinned(MemberId(1))).await.remove(0));
    }
    let last = paid.last().unwrap().certified.header().height;
    stage.hit_all(Action::Heal).await;
    stage.round_once("all has settled", |round| round.settled_height >= last).await;
    let bare = metric(stage.config(BEHIND).admin_listen, "larkspur_bare_batches_total").await;
    assert!(bare >= Some(20), "{bare:?}");

    let url =
        |member: MemberId| stage.cluster.committee().file().members[member.index()].url.clone();
    let (whole, behind) = (read_log(&url(MemberId(1)), last).await, url(BEHIND));
    for log in
        within("four readers have the log", join_all([(); 4].map(|()| read_log(&behind, last))))
            .await
    {
        assert!(log.iter().map(|it| &it.entries).eq(whole.iter().map(|it| &it.entries)));
    }
    for paid in &paid {
        let request = LookupRequest { by: Some(By::Id(paid.id.to_bytes().into())) };
        let ask = async || member_client(&behind).unwrap().lookup(request.clone()).await;
        let found = within("it has found the payment", once_in_sync(ask)).await.into_inner();
        let found = Preconfirmation::from_bytes(found.preconfirmation).unwrap();
        assert_eq!(found.verify(stage.cluster.committee()), Ok(paid.position()));
        assert_eq!(found.transaction, paid.transaction);
    }
    assert!(!stage.log(BEHIND).contains(crate::disks::DAMAGE));
    stage.finish().await;
}
