//! What an archive must show before a member or the ledger prunes by it.

use std::{cell::Cell, fs, path::Path, time::Duration};

use larkspur_archive::{
    Access, Archive, Archives, Checks, Chunk, Keeper, Location, Object, PruningGate, Unneeded,
};
use larkspur_chain::{Kept, PartialBatch, Record, Source, UncertifiedBatch, Write};
use larkspur_proof::{Batch, Height, Round};
use larkspur_store::{Options, Store};
use tokio::time::sleep;

use crate::stage::{Chain, Stage};

struct Node {
    chain: Chain,
    store: Store,
    gate: PruningGate,
    looks: Cell<u64>,
    _dir: tempfile::TempDir,
}

impl Node {
    /// Its log begins at `oldest`, and has a file for each `per_file` batches.
    fn new(chain: &Chain, oldest: usize, per_file: usize) -> Self {
        Self::with_ids_up_to(Height(0), chain, oldest, per_file)
    }

    /// The same, but it has only the ids of the batches up to `last_bare`.
    fn with_ids_up_to(last_bare: Height, chain: &Chain, oldest: usize, per_file: usize) -> Self {
        let (dir, options) =
            (tempfile::tempdir().unwrap(), Options { file_bytes: 1, ..Options::default() });
        let mut store = Store::open(dir.path(), chain.fixture.committee.clone(), options).unwrap();
        // Later files let the ids expire, and are not released.
        let chain = chain.clone().grown_to(chain.batches.len() + 3 * per_file.max(8));
        for batches in chain.batches[oldest - 1..].chunks(per_file) {
            let mut records = Vec::new();
            for batch in batches {
                store.ids.add(batch.header(), &batch.entries);
                records.push(match batch.header().height <= last_bare {
                    true => Record::partial(&PartialBatch::bare(batch)),
                    false => Record::Batch(UncertifiedBatch::of(batch), Source::Inline),
                });
                records.push(Record::Certificate(batch.certified.clone()));
            }
            store.writer.commit(&Write { records, safety_state: Default::default() }).unwrap();
        }
        let gate = PruningGate::new([store.reader.clone()]);
        Self { chain, store, gate, looks: Cell::new(0), _dir: dir }
    }

    fn release(&self, settled: u64, keeper: Keeper) {
        let (settled, all) = (Height(settled), u64::MAX);
        let (before_log_time_ms, before_expiry_ms, is_urgent) = (all, all, true);
        self.gate.release(Unneeded {
            settled,
            before_log_time_ms,
            before_expiry_ms,
            keeper,
            is_urgent,
        });
        self.store.reader.until_maintained();
    }

    /// Runs its gate until `play` ends.
    async fn during<T>(&self, archive: &Archive, play: impl Future<Output = T>) -> T {
        let archives = &Archives::from_iter([archive.clone()]);
        let own_header = async |height: Height| {
            self.looks.set(self.looks.get() + 1);
            Some(self.chain.batches[height.0 as usize - 1].header().clone())
        };
        let checks = Checks { archives, copies: 1, own_header };
        tokio::select! {
            // So that `outcome` sees what the gate awaited before it ran.
            biased;
            outcome = play => outcome,
            never = self.gate.run(checks) => match never {},
        }
    }

    /// Waits until nothing is due, or the gate waits for another chunk than it did. Gives the oldest height
    /// that is left, and the one that it awaits.
    async fn outcome(&self) -> (u64, u64) {
        let (reader, before) = (&self.store.reader, self.gate.awaited());
        let is_done = || match self.gate.awaited() {
            Height(0) => reader.due(1).is_none(),
            awaited => awaited != before,
        };
        while !is_done() {
            sleep(Duration::from_millis(5)).await;
        }
        reader.until_maintained();
        (reader.heights().unwrap().start().0, self.gate.awaited().0)
    }
}

/// Whether a node whose log begins at `oldest` prunes that chunk.
pub async fn prunes(archive: &Archive, chain: &Chain, oldest: u64) -> bool {
    let last = Chunk::of(Height(oldest)).last().0;
    let node = Node::new(chain, oldest as usize, (last + 1 - oldest) as usize);
    node.release(last, Keeper::Archives);
    let outcome = node.during(archive, node.outcome()).await;
    assert!([(oldest, last), (last + 1, 0)].contains(&outcome), "{outcome:?}");
    outcome.0 > oldest
}

#[tokio::test]
async fn a_chunk_counts_as_archived_only_with_the_rounds_that_it_absorbs() {
    let chain = Chain::of(64);
    for round in [2, 3].map(Round).map(Object::Round) {
        let stage = Stage::with(&chain).await;
        assert!(prunes(&stage.archive, &chain, 33).await);
        stage.store.poke(round, Some("".into())).await;
        assert!(!prunes(&stage.archive, &chain, 33).await);
    }
}

/// One file has three chunks. Whichever the node had found before, it needs all of them at once.
#[tokio::test]
async fn a_file_stays_if_the_archive_loses_one_chunk_while_the_node_waits_for_another() {
    let chain = Chain::of(96);
    for lost in [0, 2].map(Chunk) {
        let (stage, node) = (Stage::with(&chain).await, Node::new(&chain, 1, 96));
        let [missing, lost_object] = [Chunk(1), lost].map(Object::Batches);
        let good = [stage.store.peek(missing).await, stage.store.peek(lost_object).await];
        stage.store.poke(missing, None).await;
        node.release(96, Keeper::Archives);
        let play = async {
            assert_eq!(node.outcome().await, (1, 64));
            stage.store.poke(lost_object, None).await;
            stage.store.poke(missing, good[0].clone()).await;
            assert_eq!(node.outcome().await, (1, lost.last().0));
            stage.store.poke(lost_object, good[1].clone()).await;
            assert_eq!(node.outcome().await, (97, 0));
        };
        node.during(&stage.archive, play).await;
    }
}

#[tokio::test]
async fn a_chunk_is_checked_when_its_file_is_due_and_again_for_the_next_file() {
    let chain = Chain::of(96);
    let (stage, node) = (Stage::with(&chain).await, Node::new(&chain, 1, 48));
    let play = async {
        node.release(47, Keeper::Archives);
        sleep(Duration::from_millis(300)).await;
        assert_eq!((node.outcome().await, node.looks.get()), ((1, 0), 0));
        node.release(64, Keeper::Archives);
        assert_eq!(node.outcome().await, (49, 0));
        stage.store.poke(Object::Batches(Chunk(1)), None).await;
        node.release(96, Keeper::Archives);
        assert_eq!(node.outcome().await, (49, 64));
    };
    node.during(&stage.archive, play).await;
}

#[tokio::test]
async fn the_files_before_a_missing_chunk_go_and_a_hung_archive_does_not_hold_up_a_filling_disk() {
    let chain = Chain::of(96);
    let (stage, node) = (Stage::with(&chain).await, Node::new(&chain, 1, 16));
    stage.store.poke(Object::Batches(Chunk(1)), None).await;
    node.release(96, Keeper::Archives);
    let play = async {
        assert_eq!(node.outcome().await, (33, 64));
        stage.store.hang_next_read(Object::Headers(Chunk(1))).await;
        node.release(64, Keeper::StandInAlone);
        assert_eq!(node.outcome().await, (65, 0));
    };
    node.during(&stage.archive, play).await;
}

#[tokio::test]
async fn without_archives_only_what_others_keep_goes() {
    let chain = Chain::of(64);
    let (stage, node) = (Stage::with(&chain).await, Node::new(&chain, 1, 16));
    for (kept, oldest) in [(Kept::Unknown, 1), (Kept::UpTo(Height(40)), 33), (Kept::Settled, 65)] {
        node.release(64, Keeper::Others(kept));
        node.during(&stage.archive, sleep(Duration::from_millis(20))).await;
        node.store.reader.until_maintained();
        assert_eq!(*node.store.reader.heights().unwrap().start(), Height(oldest));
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
        assert_eq!(prunes(&stage.archive, &chain, oldest).await, expected, "{oldest}");
    }
    // Height 21 absorbs it.
    stage.store.poke(Object::Round(Round(1)), None).await;
    for (oldest, expected) in [(21, false), (22, true)] {
        assert_eq!(prunes(&stage.archive, &chain, oldest).await, expected, "{oldest}");
    }
}

#[tokio::test]
async fn a_log_that_began_amid_a_chunk_waits_for_its_headers() {
    let chain = Chain::of(64);
    let stage = Stage::with(&chain).await;
    stage.store.poke(Object::Headers(Chunk(0)), None).await;
    assert!(!prunes(&stage.archive, &chain, 2).await);
}

/// A node prunes half of the second chunk, and the archive then loses the headers of these.
async fn outcome_after_losing(chunks: &[u64]) -> (u64, u64) {
    let chain = Chain::of(96);
    let (stage, node) = (Stage::with(&chain).await, Node::new(&chain, 1, 48));
    let play = async {
        node.release(64, Keeper::Archives);
        assert_eq!(node.outcome().await, (49, 0));
        for &chunk in chunks {
            stage.store.poke(Object::Headers(Chunk(chunk)), None).await;
        }
        node.release(96, Keeper::Archives);
        node.outcome().await
    };
    node.during(&stage.archive, play).await
}

#[tokio::test]
async fn the_rest_of_a_chunk_stays_unless_the_archive_has_its_headers_or_the_next() {
    assert_eq!(outcome_after_losing(&[1, 2]).await, (49, 64));
}

#[tokio::test]
async fn the_rest_of_a_half_pruned_chunk_stays_if_the_archive_has_lost_it() {
    assert_eq!(outcome_after_losing(&[1]).await.0, 49, "it has pruned what the archive lacks");
}

#[tokio::test]
async fn a_half_pruned_chunk_goes_once_each_of_its_remnants_is_intact() {
    let chain = Chain::of(64);
    let stage = Stage::with(&chain).await;
    stage.store.poke(Object::Headers(Chunk(1)), None).await;
    let salvage = async |batches: &[Batch]| stage.archive.salvage(Chunk(1), batches.into()).await;
    salvage(&chain.batches[49..]).await.unwrap();
    assert!(!prunes(&stage.archive, &chain, 49).await);
    assert!(prunes(&stage.archive, &chain, 50).await);

    let remnant = Object::Remnant(Height(60));
    stage.edit(remnant, |bytes| bytes[100] ^= 1).await;
    assert!(!prunes(&stage.archive, &chain, 50).await);
    salvage(&chain.batches[48..]).await.unwrap();
    assert!(prunes(&stage.archive, &chain, 49).await);

    // The other side of a fork is no copy, and is never replaced.
    stage.store.poke(remnant, None).await;
    salvage(&Chain::of(50).fork().grown_to(60).batches[59..]).await.unwrap();
    assert_eq!(salvage(&chain.batches[48..]).await.unwrap_err().fault.kind(), "rival");
    assert!(!prunes(&stage.archive, &chain, 49).await);
}

/// With fewer copies, the holders of the first batches of this log have pruned them, so no writer can
/// gather those. The archive has every payload that the node has.
#[tokio::test]
#[should_panic(expected = "it waits for batches that nobody can archive")]
async fn known_issue_a_member_waits_for_remnants_of_batches_that_nobody_has_whole() {
    let chain = Chain::of(64);
    let (stage, node) =
        (Stage::with(&chain).await, Node::with_ids_up_to(Height(56), &chain, 49, 16));
    for object in [Object::Batches(Chunk(1)), Object::Headers(Chunk(1))] {
        stage.store.poke(object, None).await;
    }
    stage.archive.salvage(Chunk(1), chain.batches[56..].into()).await.unwrap();
    assert!(prunes(&stage.archive, &chain, 57).await);
    node.release(64, Keeper::Archives);
    let outcome = node.during(&stage.archive, node.outcome()).await;
    assert_eq!(outcome, (65, 0), "it waits for batches that nobody can archive");
}

pub fn in_directory(chain: &Chain, path: &Path) -> Archive {
    let (location, committee) = (Location::Directory(path.into()), chain.fixture.committee.clone());
    Archive::open(&location, Access::Write, committee, |_| None).unwrap()
}

#[tokio::test]
async fn a_node_prunes_only_by_a_directory_that_is_marked() {
    let (chain, place) = (Chain::of(32), tempfile::tempdir().unwrap());
    let (archive, marker) = (in_directory(&chain, place.path()), place.path().join("mounted"));
    archive.mark_bucket().await.unwrap();
    chain.write(&archive).await.unwrap();
    assert!(!marker.exists() && !prunes(&archive, &chain, 1).await);
    larkspur_archive::mark(place.path()).unwrap();
    assert!(prunes(&archive, &chain, 1).await);

    // Followers of 0.2.0 wrote such files, under a bare mount point too.
    for contents in ["0123456789abcdef 7\n", "upgraded-0123456789abcdef\n"] {
        fs::write(&marker, contents).unwrap();
        assert!(!prunes(&archive, &chain, 1).await, "it prunes by a follower's mark");
        larkspur_archive::mark(place.path()).unwrap();
        assert!(prunes(&archive, &chain, 1).await);
    }
}

#[tokio::test]
async fn a_node_that_first_saw_an_archive_under_a_mount_point_prunes_by_the_true_one() {
    let (chain, dir) = (Chain::of(32), tempfile::tempdir().unwrap());
    let [path, volume, hidden] = ["archive", "volume", "hidden"].map(|it| dir.path().join(it));
    larkspur_archive::mark(&volume).unwrap();
    let (archive, node) = (in_directory(&chain, &path), Node::new(&chain, 1, 32));
    for each in [&archive, &in_directory(&chain, &volume)] {
        chain.write(each).await.unwrap();
    }
    node.release(32, Keeper::Archives);
    let play = async {
        assert_eq!(node.outcome().await, (1, 32));
        fs::rename(&path, hidden).and_then(|()| fs::rename(volume, &path)).unwrap();
        assert_eq!(node.outcome().await, (33, 0));
    };
    node.during(&archive, play).await;
}
