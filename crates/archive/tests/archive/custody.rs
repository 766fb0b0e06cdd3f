//! How long a member with an empty log takes to find out what it may skip.

use std::{pin::pin, sync::Arc, time::Duration};

use larkspur_archive::{Archive, Archives, Chunk, Custody, Object};
use larkspur_proof::Height;
use object_store::{
    memory::InMemory,
    throttle::{ThrottleConfig, ThrottledStore},
};
use tokio::time::{Instant, timeout};

use crate::stage::{Chain, Stage};

const CHUNKS: u64 = Custody::CHUNKS_A_WALK + 8;
const END: Height = Height(CHUNKS * Chunk::LEN);

#[tokio::test(start_paused = true)]
async fn a_long_archive_is_not_walked_from_end_to_end() {
    let chain = Chain::of(END.0 as usize);
    let stage = Stage::with(&chain).await;
    let archives = Archives::from_iter([stage.archive.clone()]);
    let custody = Custody::of_member(&chain.fixture.committee, archives, 1);
    // A walk of the whole archive would end here.
    stage.store.withhold(Object::Headers(Chunk(CHUNKS - 4)));
    for let_go in [None, Some(Height(0))] {
        assert_eq!(custody.last_kept(async || let_go).await, Some(END));
    }

    // Without a head, members that answer late end the walk.
    stage.store.poke(Object::Head, None).await;
    let mut answers = [None, Some(Chunk(CHUNKS - 2).last())].into_iter();
    let ask = || std::future::ready(answers.next().unwrap());
    assert_eq!(custody.last_kept(ask).await, Some(END));
}

#[tokio::test(start_paused = true)]
async fn the_head_hides_no_lost_chunk_for_which_members_wait() {
    let chain = Chain::of(128);
    let stage = Stage::with(&chain).await;
    stage.store.poke(Object::Batches(Chunk(2)), None).await;
    let archives = Archives::from_iter([stage.archive]);
    let custody = Custody::of_member(&chain.fixture.committee, archives, 1);
    assert_eq!(custody.last_kept(async || Some(Height(40))).await, Some(Height(64)));
}

#[tokio::test(start_paused = true)]
async fn an_old_lost_chunk_is_not_waited_for_while_no_member_says_that_it_has_it() {
    let chain = Chain::of(128);
    let stage = Stage::with(&chain).await;
    stage.store.poke(Object::Batches(Chunk(1)), None).await;
    let archives = Archives::from_iter([stage.archive]);
    let custody = Custody::of_member(&chain.fixture.committee, archives, 1);
    assert_eq!(custody.last_kept(async || None).await, Some(Height(128)));
}

/// In simulated time.
#[tokio::test(start_paused = true)]
async fn an_archive_that_hangs_delays_an_empty_log_by_three_seconds() {
    let committee = Chain::of(0).fixture.committee;
    let config =
        ThrottleConfig { wait_get_per_call: Duration::from_hours(1), ..Default::default() };
    let hung = Arc::new(ThrottledStore::new(InMemory::new(), config));
    let archives = Archives::from_iter([Archive::new(hung, committee.clone())]);
    let (custody, began) = (Custody::of_member(&committee, archives, 1), Instant::now());
    assert_eq!(custody.last_kept(async || Some(Height(500))).await, Some(Height(500)));
    assert_eq!(began.elapsed(), Duration::from_secs(3));
}

/// In simulated time, which stands still while a look is under way.
#[tokio::test(start_paused = true)]
async fn a_leaver_is_not_released_by_a_chunk_that_a_store_shows_only_once() {
    let chain = Chain::of(32);
    let (stage, committee) = (Stage::with(&chain).await, &chain.fixture.committee);
    let archives = Archives::from_iter([stage.archive.clone()]);
    let mut custody = Custody::of_member(committee, archives, 1);
    let mut kept = pin!(custody.until_kept(committee, Height(1)..=Height(32), drop));
    let object = Object::Batches(Chunk(0));
    let good = stage.store.peek(object).await;
    let early = timeout(Duration::from_millis(500), &mut kept).await;
    assert!(early.is_err(), "one good look was enough");
    stage.store.poke(object, None).await;
    assert!(timeout(Duration::from_secs(30), &mut kept).await.is_err());
    stage.store.poke(object, good).await;
    kept.await;
}
