//! Open bugs in catching up across epochs. `docs/known-issues.md` describes each.

use std::{sync::Arc, time::Duration};

use futures::{
    StreamExt,
    stream::{self, BoxStream},
};
use larkspur_api::Refusal;
use larkspur_base::Batches;
use larkspur_proof::{Batch, ClosingProof, Committee, Committees, Height, fixtures::Fixture};

use crate::feeds::Feeds;

/// A source that gives one batch, whatever it is asked for.
struct Thief(Batch);

impl Batches for Thief {
    fn read(&self, _: Height, _: u32) -> BoxStream<'static, Result<Batch, Refusal>> {
        stream::iter([Ok(self.0.clone())]).boxed()
    }
}

/// The member takes what its feed gives, and then halts at the first true batch, which does not follow.
#[tokio::test]
#[should_panic(expected = "it took a batch that does not lead to the closing header")]
async fn known_issue_a_member_on_an_empty_disk_takes_a_forged_batch_of_a_closed_epoch() {
    let mut first = Fixture::new(4);
    let mut file = first.committee.file().clone();
    file.members.iter_mut().for_each(|member| member.url = "no URL".into());
    first.committee = Committee::new(file).unwrap().into();
    let next = first.successor(4..8, |file| file.members.iter_mut().for_each(|it| it.url.clear()));
    let (mut log, mut known) = (first.log(), Committees::from(first.committee.clone()));
    (1..=3).for_each(|nth| _ = log.append(nth, vec![first.transaction(nth, 9)]));
    known.learn(&ClosingProof::of(&log.close(1_000, &next)).unwrap()).unwrap();

    let forged = first.log().append(1, vec![first.transaction(0, 9)]);
    let feeds = Feeds::new(Arc::new(known), Arc::new(Thief(forged)), Duration::from_secs(1));
    let taken = feeds.follow(Height(1), 1).count().await;
    assert_eq!(taken, 0, "it took a batch that does not lead to the closing header");
}
