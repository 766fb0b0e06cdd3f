//! What an archive must show before a member or the ledger prunes by it.

use std::{cell::Cell, fs, path::Path, time::Duration};

use larkspur_archive::{Access, Archive, Archives, Chunk, Location, Object, PruningGate, Unneeded};
use larkspur_proof::{Height, Round};
use tokio::{sync::watch, time::sleep};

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
        never = gate.run((&archives, 1), || Height(33), own_header, |_| false) => match never {},
        _ = is_confirmed.wait_for(|&it| it) => Some(*looks.borrow()),
        _ = looked.wait_for(|&it| it > is_intact.len()) => None,
    }
}

#[tokio::test]
async fn a_chunk_counts_as_archived_only_with_the_rounds_that_it_absorbs() {
    for round in [2, 3].map(Round).map(Object::Round) {
        assert_eq!(looks_until_confirmed(round, &[true, true]).await, Some(2));
        assert_eq!(looks_until_confirmed(round, &[false, false]).await, None);
    }
}

#[tokio::test]
async fn a_chunk_that_was_missed_counts_only_after_two_good_looks_in_a_row() {
    let flaps = [false, true, false, true, true];
    assert_eq!(looks_until_confirmed(Object::Batches(Chunk(1)), &flaps).await, Some(5));
}

#[tokio::test]
async fn a_chunk_that_a_store_shows_only_once_is_not_pruned() {
    let looks = looks_until_confirmed(Object::Batches(Chunk(1)), &[true, false]).await;
    assert_eq!(looks, None, "one good look was enough");
}

#[tokio::test]
async fn what_was_found_behind_a_missing_chunk_is_looked_for_again() {
    let chain = Chain::of(64);
    let (stage, gate) = (Stage::with(&chain).await, PruningGate::new(true, |_| ()));
    let [first, second] = [0, 1].map(Chunk);
    let good = stage.store.peek(Object::Batches(first)).await;
    stage.store.poke(Object::Batches(first), None).await;
    let (before_log_time_ms, before_expiry_ms) = (u64::MAX, u64::MAX);
    gate.release(Unneeded { settled: second.last(), before_log_time_ms, before_expiry_ms });
    let looks = Cell::new(0);
    let own_header = async |height: Height| {
        looks.set(looks.get() + u32::from(height == second.last()));
        Some(chain.batches[height.0 as usize - 1].header().clone())
    };
    let until = async |holds: &dyn Fn() -> bool| {
        while !holds() {
            sleep(Duration::from_millis(100)).await;
        }
    };
    let play = async {
        until(&|| looks.get() >= 2).await;
        sleep(Duration::from_millis(200)).await;
        stage.store.poke(Object::Batches(second), None).await;
        stage.store.poke(Object::Batches(first), good).await;
        until(&|| gate.awaited() == second.last() || gate.confirmed() == second.last()).await;
    };
    let archives = Archives::from_iter([stage.archive.clone()]);
    tokio::select! {
        never = gate.run((&archives, 1), || Height(1), own_header, |_| false) => match never {},
        () = play => assert_eq!(gate.confirmed(), first.last()),
    }
}

#[tokio::test(start_paused = true)]
async fn what_is_kept_before_a_chunk_that_was_long_missed_is_looked_for_again() {
    let chain = Chain::of(64);
    let (stage, gate) = (Stage::with(&chain).await, PruningGate::new(true, |_| ()));
    let [first, second] = [0, 1].map(Chunk);
    let lose = async |chunk| {
        let good = stage.store.peek(Object::Batches(chunk)).await;
        stage.store.poke(Object::Batches(chunk), None).await;
        good
    };
    let (good, oldest) = (lose(second).await, Cell::new(Height(1)));
    let (before_log_time_ms, before_expiry_ms) = (u64::MAX, u64::MAX);
    gate.release(Unneeded { settled: second.last(), before_log_time_ms, before_expiry_ms });
    let own_header = async |height: Height| {
        (height >= oldest.get()).then(|| chain.batches[height.0 as usize - 1].header().clone())
    };
    let state_after_a_minute = async || {
        sleep(Duration::from_secs(60)).await;
        (gate.confirmed(), gate.awaited())
    };
    let play = async {
        assert_eq!(state_after_a_minute().await, (first.last(), second.last()));
        lose(first).await;
        stage.store.poke(Object::Batches(second), good).await;
        assert_eq!(state_after_a_minute().await, (first.last(), first.last()));
        // What the store has deleted meanwhile is not waited for.
        oldest.set(second.first());
        assert_eq!(state_after_a_minute().await, (second.last(), Height(0)));
    };
    let archives = Archives::from_iter([stage.archive.clone()]);
    tokio::select! {
        never = gate.run((&archives, 1), || oldest.get(), own_header, |_| false) => match never {},
        () = play => {}
    }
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
        never = gate.run((&archives, 1), || Height(oldest), async |_| Some(last.clone()), |_| true) => match never {},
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

/// The archive in `place`, as a node opens it whose directory is `own`.
fn opened(chain: &Chain, own: &Path, place: &Path) -> Stage {
    let location = Location::Directory(place.into());
    let store = location.open(Access::Await, |_| None).unwrap();
    let archive = Archive::new(store, chain.fixture.committee.clone());
    Stage { archive: archive.remembered_in([own], &location), ..Stage::empty(chain) }
}

#[tokio::test]
async fn a_node_accepts_another_archive_in_the_same_directory_only_on_its_operators_word() {
    let chain = Chain::of(32);
    let [own, place] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let marker = place.path().join("mounted");
    let restart = || opened(&chain, own.path(), place.path());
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

/// A new node starts once for each marker. Returns whether it accepted each. The archive's `head` has round 1.
async fn accepts<const N: usize>(markers: [Option<&str>; N]) -> [bool; N] {
    let chain = Chain::of(32);
    let [own, place] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (restart, marker) =
        (|| opened(&chain, own.path(), place.path()), place.path().join("mounted"));
    chain.write(&restart().archive).await.unwrap();
    let mut accepted = [false; N];
    for (contents, is_accepted) in markers.into_iter().zip(&mut accepted) {
        _ = fs::remove_file(&marker);
        contents.iter().for_each(|it| fs::write(&marker, it).unwrap());
        *is_accepted = confirms(&restart(), &chain, 1).await;
    }
    accepted
}

#[tokio::test]
async fn a_node_that_first_saw_an_archive_under_a_mount_point_accepts_the_earlier_one() {
    let markers = ["hidden 10", "later 11", "level 10", "undated", "true 9", "hidden 10"];
    assert_eq!(accepts(markers.map(Some)).await, [true, false, false, false, true, false]);
}

#[tokio::test]
async fn a_node_that_saw_a_copy_before_its_marker_accepts_the_finished_copy() {
    let markers = [None, Some("later 1"), Some("copied 0"), None];
    assert_eq!(accepts(markers).await, [true, false, true, false]);
}

#[tokio::test]
async fn a_marker_that_a_writer_adds_by_itself_replaces_only_the_lack_of_one() {
    let markers = [None, Some("upgraded-true"), Some("upgraded-stray"), None];
    assert_eq!(accepts(markers).await, [true, true, false, false]);
    for known in ["true 7", "true", ""] {
        assert_eq!(accepts([Some(known), Some("upgraded-stray")]).await, [true, false]);
    }
    assert_eq!(accepts([Some("hidden 9"), Some("upgraded-true 0")]).await, [true, true]);
}

#[tokio::test]
async fn a_marker_that_races_with_an_unmount_is_not_the_operators_word() {
    let [own, mount_point] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    opened(&Chain::of(0), own.path(), mount_point.path()).archive.mark_present().await.unwrap();
    let marker = fs::read_to_string(mount_point.path().join("mounted")).unwrap();
    assert_eq!(accepts([Some("true 7"), Some(&marker)]).await, [true, false]);
}

#[tokio::test]
#[should_panic(expected = "it refuses the true archive")]
async fn known_issue_a_node_that_first_saw_an_undated_archive_refuses_the_true_one() {
    assert!(accepts([Some("hidden"), Some("true 9")]).await[1], "it refuses the true archive");
}
