//! Restoring (G29) from backups and archives that are not whole.

use std::{fs, process::Command};

use larkspur_archive::{Archive, Chunk, EncodedChunk, Head, Object, fixtures::FaultyStore};
use larkspur_ledger::{LedgerState, MemoryLog, Service, ServiceError};
use larkspur_proof::{codec::Codec, fixtures::Log, merkle::History, *};

use crate::{
    archives::{archive_in, lose_directories},
    restart::edit_both,
    snapshot::Snapshot,
    support::{Proven::*, *},
    witnesses::{call, seen},
};

/// A ledger whose log began an hour ago. Each chunk is settled by a round that forces a transaction.
struct Story {
    ledger: TestLedger,
    log: Log,
    batches: Vec<Batch>,
    inboxes: Vec<Inbox>,
}

impl Story {
    async fn of(chunks: usize) -> Self {
        let ledger = TestLedger::new();
        let mut story =
            Self { log: ledger.fixture.log(), ledger, batches: Vec::new(), inboxes: Vec::new() };
        for _ in 0..chunks {
            story.add_chunk().await;
        }
        story
    }

    async fn add_chunk(&mut self) {
        let Self { ledger, log, batches, inboxes } = self;
        let time_ms = now_ms() - 3_600_000;
        for row in 0..Chunk::LEN {
            let expiry_ms = time_ms.max(log.last.log_time_ms) + 1;
            let paid =
                TransactionDraft { expiry_ms, ..ledger.draft(b"") }.sign(&ledger.fixture.sender);
            // The first three chunks are a backlog, which absorbs no round.
            batches.push(
                match inboxes
                    .get(log.last.round().0 as usize)
                    .filter(|_| inboxes.len() > 2 && row > 0)
                {
                    Some(inbox) => log.absorb(expiry_ms.max(now_ms()), inbox, Vec::new()),
                    None => log.append(expiry_ms, vec![paid]),
                },
            );
        }
        ledger.post(&Vec::from_iter(batches.last_chunk::<32>().unwrap())).await.unwrap();
        ledger.force(&ledger.transactions::<1>()[0]).await.unwrap();
        inboxes.push(ledger.close().await);
    }

    async fn archive(&self, name: &str) -> Archive {
        self.archive_of(name, &self.batches, &self.inboxes).await
    }

    async fn archive_of(&self, name: &str, batches: &[Batch], inboxes: &[Inbox]) -> Archive {
        Self::fill(archive_in(&self.ledger, name), batches, inboxes).await
    }

    async fn fill(archive: Archive, batches: &[Batch], inboxes: &[Inbox]) -> Archive {
        let mut history = History::default();
        for (number, batches) in (0..).zip(batches.chunks(Chunk::LEN as usize)) {
            let batches = batches.iter().map(|it| it.to_bytes().into()).collect();
            archive.write_chunk(&EncodedChunk::new(Chunk(number), batches).unwrap()).await.unwrap();
        }
        for inbox in inboxes {
            history = archive.write_round(inbox.clone(), history).await.unwrap();
        }
        let certified = batches.last().unwrap().certified.clone();
        archive.write_head(&Head { certified, round: Round(0) }).await.unwrap();
        archive
    }

    fn object(&self, object: Object) -> std::path::PathBuf {
        self.ledger.file(&format!("archive/{object}"))
    }

    async fn restore(&self, archives: &[Archive]) -> Result<Height, ServiceError> {
        Ok(Service::restore(self.ledger.config(), archives, None, 7_200).await?.height)
    }

    /// The restored ledger has every round, and goes on.
    async fn assert_restores(&mut self, archives: &[Archive]) {
        assert_eq!(self.restore(archives).await.unwrap(), self.log.last.height);
        self.ledger.archives = archives.iter().cloned().collect();
        self.ledger.start().unwrap();
        self.assert_catches_up().await;
    }

    async fn assert_catches_up(&self) {
        for member in 0..3 {
            call(&self.ledger, member, seen(&self.inboxes.last().unwrap().round)).await.unwrap();
        }
        eventually("it catches up", async || self.ledger.metric("catching_up").await == 0).await;
        for inbox in &self.inboxes {
            assert_eq!(self.ledger.inbox(inbox.round.header.round).await, *inbox);
        }
        self.assert_proves(self.batches.len()).await;
        let next = self.log.clone().append(self.log.last.log_time_ms + 1, Vec::new());
        self.ledger.post(&[&next]).await.unwrap();
    }

    async fn assert_proves(&self, height: usize) {
        let batch = &self.batches[height - 1];
        let (position, id) = (batch.header().first, *batch.entries.transactions()[0].id());
        assert_eq!(self.ledger.inclusion_at(position).await, Ok((id, Settled(position))));
    }
}

#[tokio::test]
async fn a_restore_passes_over_old_batches_that_no_archive_has() {
    let without = async |lost: &[u64]| {
        let mut story = Story::of(4).await;
        let archive = story.archive("archive").await;
        for &chunk in lost {
            let path = story.object(Object::Batches(Chunk(chunk)));
            if chunk == 0 { fs::remove_file(path) } else { fs::write(path, "cut") }.unwrap();
        }
        lose_directories(&mut story.ledger);
        story.assert_restores(&[archive]).await;
        for chunk in (0..3).filter(|it| !lost.contains(it)) {
            story.assert_proves(chunk as usize * 32 + 1).await;
        }
        let forgotten = &story.batches[0].entries.transactions()[0];
        assert_ne!(story.ledger.inclusion(forgotten).await, Err(larkspur_api::Code::NotFound));
        assert_eq!(story.ledger.metric("damaged_batches").await, 0);
    };
    tokio::join!(without(&[0]), without(&[1]), without(&[0, 1]));
}

#[tokio::test]
async fn a_restore_passes_over_no_batch_whose_ids_the_ledger_still_needs() {
    let mut story = Story::of(5).await;
    let archive = story.archive("archive").await;
    fs::remove_file(story.object(Object::Batches(Chunk(3)))).unwrap();
    lose_directories(&mut story.ledger);
    let error = story.restore(&[archive]).await.unwrap_err().to_string();
    assert!(error.contains("batches/00000000/0003 is missing"), "{error}");
}

#[tokio::test]
async fn a_restore_takes_the_settled_side_of_a_fork_from_the_second_archive() {
    let mut story = Story::of(1).await;
    let (mut log, mut batches) = (story.log.clone(), story.batches.clone());
    batches.extend((0..Chunk::LEN).map(|_| log.append(log.last.log_time_ms + 1, Vec::new())));
    let loser = story.archive_of("loser", &batches, &story.inboxes).await;
    story.add_chunk().await;
    lose_directories(&mut story.ledger);

    // No round decides it yet.
    let early = story.archive_of("early", &story.batches, &story.inboxes[..1]).await;
    assert_eq!(story.restore(&[loser.clone(), early]).await.unwrap(), Chunk(0).last());
    story.assert_restores(&[loser, story.archive("archive").await]).await;
}

#[tokio::test]
async fn a_restore_needs_no_head_and_goes_on_without_an_archive_that_is_empty() {
    let mut story = Story::of(2).await;
    let archives = [archive_in(&story.ledger, "empty"), story.archive("archive").await];
    fs::write(story.object(Object::Head), "rotten").unwrap();
    lose_directories(&mut story.ledger);
    story.restore(&archives[..1]).await.unwrap_err();
    story.assert_restores(&archives).await;
}

#[tokio::test]
async fn a_restore_takes_a_backup_whose_files_were_copied_in_any_order() {
    const NAMES: [&str; 4] = ["headers", "rounds", "forced", "batches"];
    let mut story = Story::of(1).await;
    let copy = |ledger: &TestLedger, from: &str, to: &str| {
        let paths = [from, to].map(|it| ledger.file(it));
        assert!(Command::new("cp").arg("-a").args(paths).status().unwrap().success());
    };
    for time in 0..2 {
        story.ledger.stop();
        DIRS.iter().for_each(|dir| copy(&story.ledger, dir, &format!("{dir}-{time}")));
        story.ledger.start().unwrap();
        story.add_chunk().await;
        story.add_chunk().await;
    }
    let archives = [story.archive("archive").await];
    for later in 0..1 << NAMES.len() {
        println!("copied later: {later:04b}");
        lose_directories(&mut story.ledger);
        for dir in DIRS {
            fs::create_dir(story.ledger.file(dir)).unwrap();
            for (bit, name) in NAMES.iter().enumerate() {
                copy(&story.ledger, &format!("{dir}-{}/{name}", later >> bit & 1), dir);
            }
        }
        let restored = Service::restore(story.ledger.config(), &archives, None, 7_200).await;
        let reached = restored.map(|it| (it.height, it.round)).unwrap();
        assert_eq!(reached, (story.log.last.height, Round(5)));
        // The stores are ahead of every other file.
        if later == 0b1000 {
            story.assert_restores(&archives).await;
        }
    }
}

#[tokio::test]
#[should_panic(expected = "headers/00000000/0000 is missing")]
async fn known_issue_no_restore_gets_past_old_headers_that_every_archive_has_lost() {
    let mut story = Story::of(4).await;
    let archive = story.archive("archive").await;
    fs::remove_file(story.object(Object::Headers(Chunk(0)))).unwrap();
    lose_directories(&mut story.ledger);
    story.restore(&[archive]).await.map_err(|error| error.to_string()).unwrap();
}

/// Puts `backup` back, but with the files `forced` as they are now.
fn tear(mut backup: Snapshot, ledger: &mut TestLedger) {
    ledger.stop();
    let later = Snapshot::of(ledger).0;
    backup.0.extend(later.into_iter().filter(|(name, _)| name.ends_with("/forced")));
    backup.put_back(ledger);
}

#[tokio::test]
async fn a_torn_backup_beyond_the_archive_takes_its_next_round() {
    let mut story = Story::of(1).await;
    let archive = story.archive("archive").await;
    story.ledger.stop();
    let backup = Snapshot::of(&story.ledger);
    story.ledger.start().unwrap();
    story.inboxes.push(story.ledger.close().await);
    story.ledger.force(&story.ledger.transactions::<1>()[0]).await.unwrap();
    tear(backup, &mut story.ledger);
    story.assert_restores(&[archive]).await;
}

/// The committee was silent, so only the run note has the rounds, and only the backup their transactions.
#[tokio::test]
async fn a_torn_backup_keeps_every_slot_in_its_round_with_or_without_an_archive() {
    for (rounds, has_archive) in [(0, true), (2, true), (2, false)] {
        let mut story = Story::of(1).await;
        let archives = Vec::from_iter(has_archive.then_some(story.archive("archive").await));
        story.ledger.stop();
        let (backup, mut receipts) = (Snapshot::of(&story.ledger), Vec::new());
        story.ledger.keeps_run_note = true;
        story.ledger.start().unwrap();
        for round in 0..=rounds {
            for forced in story.ledger.transactions::<2>() {
                receipts.push((story.ledger.force(&forced).await.unwrap(), forced));
            }
            if round < rounds {
                story.inboxes.push(story.ledger.close().await);
            }
        }
        tear(backup, &mut story.ledger);
        assert_eq!(story.ledger.open().is_err(), rounds > 0);
        story.restore(&archives).await.unwrap();
        story.assert_restores(&archives).await;
        let next = story.ledger.force(&story.ledger.transactions::<1>()[0]).await;
        assert_eq!(next, Ok(Receipt(at(2 + rounds, 2))));
        for (receipt, forced) in receipts {
            assert_eq!(story.ledger.force(&forced).await, Ok(receipt));
        }
        assert!(story.ledger.copies("unplaced").iter().all(|it| !it.exists()));
    }
}

/// A restored backup whose `later` files were copied last. They have three more rounds, which no member saw.
async fn restored_with_later(later: &[&str]) -> Story {
    let mut story = Story::of(1).await;
    story.ledger.stop();
    let mut backup = Snapshot::of(&story.ledger);
    story.ledger.start().unwrap();
    story.add_chunk().await;
    for forced in story.ledger.transactions::<2>() {
        story.ledger.force(&forced).await.unwrap();
        story.inboxes.push(story.ledger.close().await);
    }
    story.ledger.stop();
    let files = Snapshot::of(&story.ledger).0.into_iter();
    backup.0.extend(files.filter(|(name, _)| later.iter().any(|it| name.ends_with(it))));
    backup.put_back(&mut story.ledger);
    for _ in 0..2 {
        story.restore(&[]).await.unwrap();
    }
    story.ledger.start().unwrap();
    for member in 0..3 {
        call(&story.ledger, member, Default::default()).await.unwrap();
    }
    story.ledger.post(&Vec::from_iter(&story.batches[32..])).await.unwrap();
    story
}

#[tokio::test]
async fn a_torn_backup_keeps_its_signed_rounds_until_their_batches_are_posted_again() {
    let Story { ledger, inboxes, .. } = restored_with_later(&["/forced", "/rounds"]).await;
    eventually("it catches up", async || ledger.metric("catching_up").await == 0).await;
    assert_eq!(ledger.metric("round").await, 4, "it has forgotten rounds that it signed");
    for inbox in inboxes {
        assert_eq!(ledger.inbox(inbox.round.header.round).await, inbox);
    }
}

#[tokio::test]
async fn a_torn_backup_that_lacks_the_transactions_of_its_signed_rounds_needs_its_operator() {
    let mut ledger = restored_with_later(&["/rounds"]).await.ledger;
    let [forced] = ledger.transactions();
    let answer = tokio::time::timeout(std::time::Duration::from_secs(1), ledger.force(&forced));
    assert!(!matches!(answer.await, Ok(Ok(_))), "it gives a slot in a round that has closed");
    ledger.disowned_through = Round(4);
    ledger.restart();
    assert_eq!(ledger.force(&forced).await, Ok(Receipt(at(2, 0))));
}

/// A restored backup whose `early` files were copied first. Only the commit point in `batches/` says that
/// `rounds` more have closed, and that a slot was given after them. A quorum has called, and saw none of it.
async fn restored_with_earlier(early: &[&str], rounds: usize) -> (Story, Transaction) {
    let mut story = Story::of(1).await;
    let paths = early.iter().flat_map(|name| story.ledger.copies(name));
    let early = Vec::from_iter(paths.map(|path| (fs::read(&path).unwrap(), path)));
    for _ in 0..rounds {
        story.inboxes.push(story.ledger.close().await);
    }
    let [forced] = story.ledger.transactions();
    story.ledger.force(&forced).await.unwrap();
    story.ledger.stop();
    early.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    for _ in 0..2 {
        story.restore(&[]).await.unwrap();
    }
    story.ledger.start().unwrap();
    for member in 0..4 {
        call(&story.ledger, member, seen(&story.inboxes[0].round)).await.unwrap();
    }
    (story, forced)
}

/// Waits until the ledger has heard the members, and has either gone on or found that it `lacks` something.
async fn assert_waits_for(ledger: &TestLedger, lacks: &str) {
    let has_gone_on = async || ledger.metric("catching_up").await == 0;
    let says_so = async || ledger.admin("GET /readyz").await.contains(&format!("lacks {lacks}"));
    eventually("it decides", async || has_gone_on().await || says_so().await).await;
    let forced = ledger.force(&ledger.transactions::<1>()[0]).await;
    assert_eq!(forced, Err(larkspur_api::Code::CatchingUp), "it signs in a place that is taken");
}

#[tokio::test]
async fn a_torn_backup_waits_for_the_rounds_that_only_its_commit_point_names() {
    let (Story { ledger, inboxes, .. }, forced) = restored_with_earlier(&["rounds"], 2).await;
    assert_waits_for(&ledger, "round 2").await;
    for inbox in &inboxes[1..] {
        call(&ledger, 0, seen(&inbox.round)).await.unwrap();
    }
    eventually("it catches up", async || ledger.metric("catching_up").await == 0).await;
    assert_eq!(ledger.inclusion(&forced).await, Ok(Receipt(at(4, 0))));
}

#[tokio::test]
async fn a_torn_backup_goes_on_without_what_its_commit_point_names_only_once_that_is_disowned() {
    let goes_on = async |early: &[&str], rounds: usize, lacks: &str, last: u64| {
        let mut ledger = restored_with_earlier(early, rounds).await.0.ledger;
        for disowned in [last - 1, last] {
            ledger.disowned_through = Round(disowned);
            ledger.restart();
            for member in 0..4 {
                call(&ledger, member, Default::default()).await.unwrap();
            }
            if disowned < last {
                assert_waits_for(&ledger, lacks).await;
            }
        }
        assert_eq!(ledger.force(&ledger.transactions::<1>()[0]).await, Ok(Receipt(at(2, 0))));
    };
    tokio::join!(
        goes_on(&["forced", "rounds"], 2, "round 2", 4),
        goes_on(&["forced"], 0, "the forced transaction of slot 2:0", 2),
    );
}

/// Its `batches/` was copied first, and lacks a settled batch whose ids have not expired.
#[tokio::test]
async fn a_torn_backup_keeps_its_slots_while_a_settled_batch_awaits_repair() {
    let mut ledger = TestLedger::new();
    ledger.stop();
    let (mut backup, [paid, forced, next]) = (Snapshot::of(&ledger), ledger.transactions());
    ledger.start().unwrap();
    let batch = ledger.fixture.log().append(now_ms(), vec![paid]);
    ledger.post(&[&batch]).await.unwrap();
    let round = ledger.close().await.round;
    assert_eq!(ledger.force(&forced).await, Ok(Receipt(at(2, 0))));
    ledger.stop();
    let later = Snapshot::of(&ledger).0.into_iter();
    backup.0.extend(later.filter(|(name, _)| !name.contains("/batches/")));
    backup.put_back(&mut ledger);
    Service::restore(ledger.config(), &[], None, 7_200).await.unwrap();
    ledger.start().unwrap();
    for member in 0..3 {
        call(&ledger, member, seen(&round)).await.unwrap();
    }
    eventually("it catches up", async || ledger.metric("catching_up").await == 0).await;
    ledger.post(&[&batch]).await.unwrap();
    eventually("it is repaired", async || ledger.metric("damaged_batches").await == 0).await;
    assert_eq!(ledger.force(&next).await, Ok(Receipt(at(2, 1))), "it gives a slot twice");
    assert_eq!(ledger.force(&forced).await, Ok(Receipt(at(2, 0))));
}

/// The committee is silent, so only `unplaced` has the transaction until the catch-up ends.
#[tokio::test]
async fn a_torn_backup_keeps_its_slots_while_both_directories_are_replaced_in_turn() {
    for is_running in [false, true] {
        let mut story = Story::of(1).await;
        story.ledger.stop();
        let (backup, [forced]) = (Snapshot::of(&story.ledger), story.ledger.transactions());
        story.ledger.start().unwrap();
        let receipt = story.ledger.force(&forced).await.unwrap();
        tear(backup, &mut story.ledger);
        story.restore(&[]).await.unwrap();
        story.ledger.start().unwrap();
        for (dir, copy) in DIRS.into_iter().zip(story.ledger.copies("unplaced")) {
            if is_running {
                fs::remove_file(&copy).unwrap();
                eventually("it is written again", async || copy.exists()).await;
            } else {
                story.ledger.stop();
                fs::remove_dir_all(story.ledger.file(dir)).unwrap();
                story.ledger.start().unwrap();
            }
        }
        story.ledger.restart();
        story.assert_catches_up().await;
        let next = story.ledger.force(&story.ledger.transactions::<1>()[0]).await;
        assert_eq!(next, Ok(Receipt(at(2, 1))), "it gives a slot twice");
        assert_eq!(story.ledger.force(&forced).await, Ok(receipt));
        assert_eq!(story.ledger.metric("missing_copies").await, 0);
        assert!(story.ledger.copies("unplaced").iter().all(|it| !it.exists()));
    }
}

#[tokio::test]
async fn a_restore_without_an_archive_makes_no_directories_from_nothing() {
    let mut story = Story::of(0).await;
    lose_directories(&mut story.ledger);
    let error = story.restore(&[]).await.unwrap_err().to_string();
    assert!(error.contains("not the directory that set-up made"), "{error}");
}

/// Follows the advice of a start that fails, which must be to move `dir` away.
fn move_blamed_away(ledger: &mut TestLedger, dir: &str) {
    let refusal = ledger.open().err().expect("it starts").to_string();
    let advice = format!("move {} away", ledger.file(dir).display());
    assert!(refusal.contains(&advice), "it blames the current directory: {refusal}");
    fs::remove_dir_all(ledger.file(dir)).unwrap();
    ledger.start().unwrap();
}

#[tokio::test]
async fn a_copy_from_before_a_restore_does_not_displace_the_current_directory() {
    for dir in DIRS {
        let mut story = Story::of(1).await;
        let archive = story.archive("archive").await;
        story.ledger.stop();
        let (old, [forced]) = (Snapshot::of(&story.ledger), story.ledger.transactions());
        lose_directories(&mut story.ledger);
        story.restore(&[archive]).await.unwrap();
        // They have the same, but only the restored one knows that it must catch up.
        old.put_back_only(&mut story.ledger, dir);
        move_blamed_away(&mut story.ledger, dir);
        assert_eq!(story.ledger.metric("catching_up").await, 1);
        story.assert_catches_up().await;

        story.ledger.force(&forced).await.unwrap();
        for proven in [Receipt(at(2, 0)), SettledAhead(at(2, 0))] {
            old.put_back_only(&mut story.ledger, dir);
            move_blamed_away(&mut story.ledger, dir);
            assert_eq!(story.ledger.inclusion(&forced).await, Ok(proven));
            story.ledger.close().await;
        }
    }
}

#[tokio::test]
async fn a_directory_from_before_a_restore_is_not_blamed_if_only_it_has_a_slot() {
    for dir in 0..2 {
        let mut story = Story::of(1).await;
        let (archive, [first, rival]) =
            (story.archive("archive").await, story.ledger.transactions());
        story.ledger.force(&first).await.unwrap();
        story.ledger.stop();
        let original = Snapshot::of(&story.ledger);
        lose_directories(&mut story.ledger);
        story.assert_restores(&[archive]).await;
        story.ledger.stop();
        let restored = Snapshot::of(&story.ledger);
        original.put_back_only(&mut story.ledger, DIRS[dir]);
        move_blamed_away(&mut story.ledger, DIRS[1 - dir]);
        assert_eq!(story.ledger.inclusion(&first).await, Ok(Receipt(at(2, 0))));

        for closes in [false, true] {
            restored.put_back(&mut story.ledger);
            story.ledger.start().unwrap();
            match closes {
                true => _ = story.ledger.close().await,
                false => _ = story.ledger.force(&rival).await.unwrap(),
            }
            original.put_back_only(&mut story.ledger, DIRS[dir]);
            let refusal = story.ledger.open().err().expect("it starts").to_string();
            assert!(refusal.contains("have diverged"), "{refusal}");
        }
    }
}

#[tokio::test]
async fn a_restore_whose_only_archive_has_a_forks_losing_side_takes_that() {
    let mut story = Story::of(1).await;
    let (mut log, mut batches) = (story.log.clone(), story.batches.clone());
    batches.extend((0..Chunk::LEN).map(|_| log.append(log.last.log_time_ms + 1, Vec::new())));
    let loser = story.archive_of("loser", &batches, &story.inboxes).await;
    story.add_chunk().await;
    let settled = [story.archive("archive").await];
    lose_directories(&mut story.ledger);
    story.restore(&[loser]).await.unwrap();
    let restored = Service::restore(story.ledger.config(), &settled, None, 7_200).await;
    let is_whole = restored.as_ref().is_ok_and(|it| it.round == Round(2));
    assert!(is_whole, "it keeps the losing side: {restored:?}");
}

#[tokio::test]
async fn a_ledger_on_a_forks_losing_side_stops_and_is_restored_without_any_of_that_side() {
    let mut story = Story::of(1).await;
    let (mut log, mut batches) = (story.log.clone(), story.batches.clone());
    let lost = story.ledger.transactions::<32>();
    batches.extend(lost.iter().map(|it| log.append(log.last.log_time_ms + 1, vec![it.clone()])));
    let loser = story.archive_of("loser", &batches, &story.inboxes).await;
    story.add_chunk().await;
    lose_directories(&mut story.ledger);
    let archives = [loser, story.archive("archive").await];
    story.restore(&archives[..1]).await.unwrap();
    story.ledger.archives = archives.iter().cloned().collect();
    story.ledger.start().unwrap();
    for error in [story.ledger.failure().await, story.restore(&archives[..1]).await.unwrap_err()] {
        assert!(error.to_string().contains("an archive that has round 2"), "{error}");
    }
    story.assert_restores(&archives).await;
    story.assert_proves(1).await;
    assert_eq!(story.ledger.inclusion(&lost[0]).await, Err(larkspur_api::Code::NotFound));
    assert_eq!(story.ledger.metric("damaged_batches").await, 0);
}

#[tokio::test]
#[should_panic(expected = "it needs its operator")]
async fn known_issue_a_running_ledger_does_not_leave_a_forks_losing_side() {
    let mut ledger = TestLedger::new();
    let old = Snapshot::of(&ledger);
    let [settled, rival] = [1, 2].map(|time_ms| ledger.fixture.log().append(time_ms, Vec::new()));
    let first = ledger.close().await.round;
    ledger.post(&[&settled]).await.unwrap();
    let second = ledger.close().await.round;
    old.put_back(&mut ledger);
    ledger.start().unwrap();
    call(&ledger, 0, seen(&first)).await.unwrap();
    ledger.post(&[&rival]).await.unwrap();
    if call(&ledger, 0, seen(&second)).await.is_err() {
        panic!("it needs its operator: {}", ledger.failure().await);
    }
}

/// Both archives are one store, so the read hangs in whichever is asked first. The last chunk is unsettled.
#[tokio::test]
async fn a_restore_goes_on_from_the_second_archive_when_the_first_begins_to_hang() {
    let mut story = Story::of(3).await;
    let store = FaultyStore::new();
    let archive = Archive::new(store.clone(), story.ledger.fixture.committee.clone());
    let archive = Story::fill(archive, &story.batches, &story.inboxes[..2]).await;
    let archives = [archive.clone(), archive];
    lose_directories(&mut story.ledger);
    let hang = async {
        for hung in [Object::Batches(Chunk(0)), Object::Round(Round(2)), Object::Batches(Chunk(2))]
        {
            store.hang_next_read(hung).await;
        }
    };
    let both = async { tokio::join!(hang, story.restore(&archives)).1 };
    let restored = tokio::time::timeout(std::time::Duration::from_secs(45), both).await;
    assert_eq!(restored.expect("it waits for the first").unwrap(), story.log.last.height);
}

/// `closing-proofs` is copied before the change. Only the archive has it, or else only the backup's batches.
#[tokio::test]
async fn a_restore_takes_a_backup_that_was_copied_across_a_change_of_committee() {
    for is_archived in [true, false] {
        let mut story = Story::of(1).await;
        story.ledger.stop();
        let (mut archive, before) = (story.archive("early").await, Snapshot::of(&story.ledger));
        story.ledger.start().unwrap();
        let Story { ledger, log, batches, inboxes } = &mut story;
        let next = ledger.fixture.successor(10..14, |_| ());
        batches.push(log.close(log.last.log_time_ms + 1, &next));
        batches.extend((1..Chunk::LEN).map(|_| log.append(log.last.log_time_ms + 1, Vec::new())));
        ledger.post(&Vec::from_iter(&batches[32..])).await.unwrap();
        inboxes.push(ledger.close().await);
        ledger.stop();
        let mut backup = Snapshot::of(ledger);
        backup.0.retain(|name, _| !name.ends_with("/closing-proofs"));
        if is_archived {
            backup.0.retain(|name, _| !name.contains("/batches/"));
            backup.0.extend(before.0.into_iter().filter(|it| it.0.contains("/batches/")));
            archive = story.archive("archive").await;
        }
        backup.put_back(&mut story.ledger);
        assert_eq!(story.restore(&[archive]).await.unwrap(), story.log.last.height);
    }
}

#[tokio::test]
async fn members_bring_what_the_archives_have_lost_and_the_ledger_reads_on_from_there() {
    for lost in [Object::Headers(Chunk(1)), Object::Round(Round(2))] {
        let mut story = Story::of(4).await;
        let archives = [story.archive("archive").await];
        fs::remove_file(story.object(lost)).unwrap();
        lose_directories(&mut story.ledger);
        _ = story.restore(&archives).await;
        story.ledger.archives = archives.into_iter().collect();
        story.ledger.start().unwrap();
        call(&story.ledger, 0, seen(&story.inboxes[1].round)).await.unwrap();
        story.ledger.post(&Vec::from_iter(&story.batches[32..64])).await.unwrap();
        story.assert_catches_up().await;
    }
}

#[tokio::test]
async fn old_records_that_both_directories_have_lost_come_back_from_the_archive() {
    const FILES: [(&str, usize); 3] = [("rounds", 400), ("forced", 40), ("headers", 800)];
    let mut ledger = TestLedger::new();
    let mut state = LedgerState::new(ledger.fixture.committee.clone());
    let (mut log, mut posted) = (ledger.fixture.log(), MemoryLog::default());
    let batches = Vec::from_iter((1..=Chunk::LEN).map(|time_ms| log.append(time_ms, Vec::new())));
    batches.iter().for_each(|batch| _ = state.accept(batch, &mut posted).unwrap());
    // An hour apart, as a start needs the rounds of the last lifetime.
    let inboxes = Vec::from_iter((1..=8).map(|hour| {
        let forced = ledger.fixture.transaction(hour, hour * 3_600_000);
        state.force(&forced, hour * 3_600_000, &posted).unwrap();
        state.close(hour * 3_600_000, &ledger.fixture.ledger)
    }));
    lose_directories(&mut ledger);
    let mut story = Story { ledger, log, batches, inboxes };
    let archives = [story.archive("archive").await];
    story.restore(&archives).await.unwrap();
    // The first and the last damaged bytes of payloads. A frame may differ after its repair.
    let ends = |bytes: Vec<u8>, end: usize| [&bytes[35..40], &bytes[end - 5..end]].concat();
    let contents = |ledger: &TestLedger| {
        FILES.map(|(name, end)| ledger.copies(name).map(|it| ends(fs::read(it).unwrap(), end)))
    };
    let intact = contents(&story.ledger);
    let damage = |ledger: &TestLedger| {
        for (name, end) in FILES {
            edit_both(ledger, name, |bytes| bytes[30..end].fill(0xff));
        }
    };

    damage(&story.ledger);
    story.restore(&archives).await.unwrap();
    assert_eq!(contents(&story.ledger), intact, "the restore keeps the damage");
    damage(&story.ledger);
    story.ledger.archives = archives.into_iter().collect();
    story.ledger.start().unwrap();
    eventually("it repairs them", async || contents(&story.ledger) == intact).await;
    story.ledger.restart();
    eventually("all is intact", async || story.ledger.metric("unscrubbed").await == 0).await;
    for member in 0..3 {
        call(&story.ledger, member, Default::default()).await.unwrap();
    }
    assert_eq!(story.ledger.inbox(Round(1)).await, story.inboxes[0]);
}

/// Restores a backup whose directories have both lost the headers of four pruned batches.
async fn restore_with_damaged_headers(has_tree: bool) {
    let mut story = Story::of(4).await;
    let archives = [story.archive("archive").await];
    fs::remove_file(story.object(Object::Batches(Chunk(1)))).unwrap();
    lose_directories(&mut story.ledger);
    story.restore(&archives).await.unwrap();
    if !has_tree {
        fs::remove_file(story.ledger.file("data/header-tree")).unwrap();
    }
    let headers = Vec::from_iter(story.batches[10..14].iter().map(|it| it.header().to_bytes()));
    let find =
        |bytes: &[u8], header: &[u8]| bytes.windows(header.len()).position(|it| it == header);
    for header in &headers {
        edit_both(&story.ledger, "headers", |bytes| {
            let at = find(bytes, header).unwrap();
            bytes[at] ^= 1;
        });
    }
    story.restore(&archives).await.unwrap();
    let bytes = fs::read(story.ledger.file("data/headers")).unwrap();
    assert!(headers.iter().all(|it| find(&bytes, it).is_some()));
}

#[tokio::test]
async fn a_restore_repairs_the_headers_of_pruned_batches() {
    restore_with_damaged_headers(true).await;
}

#[tokio::test]
async fn a_restore_repairs_a_run_of_headers_without_their_tree() {
    restore_with_damaged_headers(false).await;
}

/// A ledger on a backup whose `early` files end with round 1, as the archive does, and whose batches have
/// absorbed round 3. A quorum of members have shown it the first `rounds`, and posted those batches.
async fn torn_backup_that_was_shown(rounds: usize, early: &[&str]) -> Story {
    let mut story = Story::of(1).await;
    let archives = [story.archive("archive").await];
    let paths = early.iter().flat_map(|name| story.ledger.copies(name));
    let early = Vec::from_iter(paths.map(|path| (fs::read(&path).unwrap(), path)));
    for _ in 0..3 {
        story.add_chunk().await;
    }
    story.ledger.stop();
    early.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    assert_eq!(story.restore(&archives).await.unwrap(), story.log.last.height);
    story.ledger.start().unwrap();
    for inbox in &story.inboxes[..rounds] {
        for member in 0..3 {
            call(&story.ledger, member, seen(&inbox.round)).await.unwrap();
        }
    }
    _ = story.ledger.post(&Vec::from_iter(&story.batches[96..])).await;
    story
}

#[tokio::test]
async fn a_torn_backup_takes_only_the_rounds_that_its_batches_name_and_reads_archives_for_them() {
    let mut story = torn_backup_that_was_shown(1, &["forced", "rounds"]).await;
    let second = story.inboxes[1].round.header.clone();
    let rival = RoundHeader { closed_ms: second.closed_ms + 1, ..second };
    call(&story.ledger, 3, seen(&rival.sign(&story.ledger.fixture.ledger))).await.unwrap();
    assert_eq!(story.ledger.metric("round").await, 1);
    story.ledger.archives = [story.archive("later").await].into_iter().collect();
    story.ledger.restart();
    story.assert_catches_up().await;
}

#[tokio::test]
async fn a_torn_backup_signs_nothing_while_it_lacks_a_round_that_its_batches_have_absorbed() {
    let ledger = torn_backup_that_was_shown(1, &["forced", "rounds"]).await.ledger;
    let says = ledger.admin("GET /readyz").await;
    assert!(says.contains("is catching up, and lacks round 2"), "{says}");
    let forced = ledger.force(&ledger.transactions::<1>()[0]).await;
    assert_eq!(forced, Err(larkspur_api::Code::CatchingUp));
}

#[tokio::test]
async fn a_torn_backup_that_is_newer_than_the_archives_does_not_catch_up() {
    for early in [&["forced"][..], &["forced", "rounds"]] {
        let ledger = torn_backup_that_was_shown(3, early).await.ledger;
        let caught_up = eventually("it has round 3", async || ledger.metric("round").await >= 3);
        let caught_up = tokio::time::timeout(std::time::Duration::from_secs(5), caught_up).await;
        caught_up.expect("the torn backup does not catch up");
    }
}
