//! What an archive must show before a member or the ledger prunes by it.

use std::fs;

use larkspur_archive::{Access, Archive, Archives, Chunk, Location, Object, PruningGate, Unneeded};
use larkspur_proof::{Height, Round};
use tokio::sync::watch;

use crate::stage::{Chain, Stage};

/// Runs a gate for the second chunk, which absorbs rounds 2 and 3. At each look, the archive has `object`
/// intact or rotten, as `is_intact` says. Returns after how many looks it confirmed the chunk, if it did.
async fn looks_until_confirmed(object: Object, is_intact: &[bool]) -> Option<usize> {
    let chain = Chain::of(64);
    let (stage, last) = (Stage::with(&chain).await, chain.batches[63].header());
    let good = stage.store.peek(object).await;
    let (confirmed, looks) = (watch::Sender::new(false), watch::Sender::new(0));
    let (mut is_confirmed, mut looked) = (confirmed.subscribe(), looks.subscribe());
    let gate = PruningGate::new(true, move |it| _ = confirmed.send(it.before_log_time_ms > 0));
    let (before_log_time_ms, before_expiry_ms) = (u64::MAX, u64::MAX);
    gate.release(Unneeded { settled: last.height, before_log_time_ms, before_expiry_ms });
    // The gate asks for the node's own header before each look.
    let own_header = async |_| {
        let look = *looks.borrow();
        looks.send_replace(look + 1);
        let bytes = if is_intact.get(look) == Some(&true) { good.clone() } else { Some("".into()) };
        stage.store.poke(object, bytes).await;
        Some(last.clone())
    };
    let archives = Archives::from_iter([stage.archive.clone()]);
    tokio::select! {
        never = gate.run((&archives, 1), Height(33), own_header, |_| false) => match never {},
        _ = is_confirmed.wait_for(|&it| it) => Some(*looks.borrow()),
        _ = looked.wait_for(|&it| it > is_intact.len()) => None,
    }
}

#[tokio::test]
async fn a_chunk_counts_as_archived_only_with_the_rounds_that_it_absorbs() {
    for round in [2, 3].map(Round).map(Object::Round) {
        assert_eq!(looks_until_confirmed(round, &[true]).await, Some(1));
        assert_eq!(looks_until_confirmed(round, &[false, false]).await, None);
    }
}

#[tokio::test]
async fn a_chunk_that_was_missed_counts_only_after_two_good_looks_in_a_row() {
    let flaps = [false, true, false, true, true];
    assert_eq!(looks_until_confirmed(Object::Batches(Chunk(1)), &flaps).await, Some(5));
}

#[tokio::test]
#[should_panic(expected = "one good look was enough")]
async fn known_issue_a_chunk_that_a_store_shows_only_once_is_pruned() {
    let looks = looks_until_confirmed(Object::Batches(Chunk(1)), &[true, false]).await;
    assert_eq!(looks, None, "one good look was enough");
}

/// Whether a node whose log begins at `oldest`, and that verifies the data, confirms that chunk.
pub async fn confirms(stage: &Stage, chain: &Chain, oldest: u64) -> bool {
    let last = chain.batches[Chunk::of(Height(oldest)).last().0 as usize - 1].header();
    let (gate, archives) =
        (PruningGate::new(true, |_| ()), Archives::from_iter([stage.archive.clone()]));
    let (before_log_time_ms, before_expiry_ms) = (u64::MAX, u64::MAX);
    gate.release(Unneeded { settled: last.height, before_log_time_ms, before_expiry_ms });
    let decided = async {
        while !gate.is_held_up() && gate.confirmed() < last.height {
            tokio::task::yield_now().await;
        }
    };
    tokio::select! {
        never = gate.run((&archives, 1), Height(oldest), async |_| Some(last.clone()), |_| true) => match never {},
        () = decided => !gate.is_held_up(),
    }
}

#[tokio::test]
async fn damage_holds_up_only_a_node_that_still_has_the_damaged_batch() {
    let chain = Chain::of(32);
    let stage = Stage::with(&chain).await;
    let transaction = chain.batches[10].entries.transactions()[0].bytes().clone();
    let damage = |bytes: &mut Vec<u8>| {
        let at = bytes.windows(transaction.len()).position(|it| *it == transaction).unwrap();
        bytes[at + transaction.len() - 1] ^= 1;
    };
    stage.edit(Object::Batches(Chunk(0)), damage).await;
    for (oldest, expected) in [(1, false), (11, false), (12, true), (32, true)] {
        assert_eq!(confirms(&stage, &chain, oldest).await, expected, "{oldest}");
    }
    // Height 21 absorbs it.
    stage.store.poke(Object::Round(Round(1)), None).await;
    for (oldest, expected) in [(21, false), (22, true)] {
        assert_eq!(confirms(&stage, &chain, oldest).await, expected, "{oldest}");
    }
}

#[tokio::test]
async fn a_node_accepts_another_archive_in_the_same_directory_only_on_its_operators_word() {
    let chain = Chain::of(32);
    let [own, place] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (location, marker) =
        (Location::Directory(place.path().into()), place.path().join("mounted"));
    let restart = || {
        let store = location.open(Access::Await, |_| None).unwrap();
        let archive = Archive::new(store, chain.fixture.committee.clone());
        Stage { archive: archive.remembered_in([own.path()], &location), ..Stage::empty(&chain) }
    };
    chain.write(&restart().archive).await.unwrap();
    for row @ (contents, is_accepted) in [
        (Some("first"), true),
        (Some("second"), false),
        (None, false),
        (Some("first"), true),
        (Some(""), true),
        (Some("first"), false),
    ] {
        contents.map_or_else(|| fs::remove_file(&marker), |it| fs::write(&marker, it)).unwrap();
        assert_eq!(confirms(&restart(), &chain, 1).await, is_accepted, "{row:?}");
    }
    // A damaged note counts as none, and an archive of 0.2.0 has no marker until its writer's upgrade.
    fs::read_dir(&own).unwrap().for_each(|it| fs::write(it.unwrap().path(), "rotten").unwrap());
    fs::remove_file(&marker).unwrap();
    assert!(confirms(&restart(), &chain, 1).await && confirms(&restart(), &chain, 1).await);
    fs::write(&marker, "").unwrap();
    assert!(confirms(&restart(), &chain, 1).await);
}
