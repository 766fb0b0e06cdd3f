//! The ledger takes from its archives what members no longer have (G17, G22f, G29).

use std::{fs, time::Duration};

use larkspur_archive::{Access, Archive, Archives, Chunk, EncodedChunk, Head, Location, Object};
use larkspur_ledger::{Restored, Service};
use larkspur_proof::{codec::Codec, merkle::History, *};
use tokio::time::timeout;

use crate::{
    snapshot::Snapshot,
    support::{Proven::*, *},
    witnesses::{call, seen},
};

/// Two chunks of batches, each settled by a round that forces a transaction. No batch absorbs the second.
struct Past {
    old: Snapshot,
    batches: Vec<Batch>,
    inboxes: Vec<Inbox>,
}

impl Past {
    async fn of(ledger: &TestLedger) -> Self {
        let (old, mut log) = (Snapshot::of(ledger), ledger.fixture.log());
        let (mut batches, mut inboxes) = (Vec::new(), Vec::new());
        for height in 1..=2 * Chunk::LEN {
            batches.push(match inboxes.last().filter(|_| height == Chunk::LEN + 1) {
                Some(inbox) => log.absorb(height, inbox, Vec::new()),
                None => log.append(height, ledger.transactions::<1>().into()),
            });
            if height % Chunk::LEN == 0 {
                ledger.post(&Vec::from_iter(&batches)).await.unwrap();
                ledger.force(&ledger.transactions::<1>()[0]).await.unwrap();
                inboxes.push(ledger.close().await);
            }
        }
        Self { old, batches, inboxes }
    }

    /// An archive of all the batches, and of the first `rounds`.
    async fn archive(&self, ledger: &TestLedger, rounds: usize) -> Archive {
        let archive = archive_in(ledger, "archive");
        for (number, batches) in (0..).zip(self.batches.chunks(Chunk::LEN as usize)) {
            let batches = batches.iter().map(|it| it.to_bytes().into()).collect();
            archive.write_chunk(&EncodedChunk::new(Chunk(number), batches).unwrap()).await.unwrap();
        }
        let mut history = History::default();
        for inbox in &self.inboxes[..rounds] {
            history = archive.write_round(inbox.clone(), history).await.unwrap();
        }
        let certified = self.batches.last().unwrap().certified.clone();
        archive.write_head(&Head { certified, round: Round(rounds.min(1) as u64) }).await.unwrap();
        archive
    }

    /// Members call that have pruned every batch. They offer the rounds, or else have forgotten all.
    async fn members_call(&self, ledger: &TestLedger, have_rounds: bool) {
        for (member, inbox) in
            (0..3).flat_map(|it| self.inboxes.iter().map(move |inbox| (it, inbox)))
        {
            let request = if have_rounds { seen(&inbox.round) } else { Default::default() };
            call(ledger, member, request).await.unwrap();
        }
    }
}

pub fn archive_in(ledger: &TestLedger, name: &str) -> Archive {
    let location: Location = ledger.file(name).to_str().unwrap().parse().unwrap();
    Archive::new(location.open(Access::Write, |_| None).unwrap(), ledger.fixture.committee.clone())
}

pub fn lose_directories(ledger: &mut TestLedger) {
    ledger.stop();
    ledger.copies("").iter().for_each(|dir| fs::remove_dir_all(dir).unwrap());
}

async fn restore(ledger: &TestLedger, archives: &[Archive]) -> Restored {
    Service::restore(ledger.config(), archives, None, 3_600).await.unwrap()
}

#[tokio::test]
async fn an_old_copy_learns_from_its_second_archive_what_no_member_knows() {
    let mut ledger = TestLedger::new();
    let past = Past::of(&ledger).await;
    ledger.archives =
        Archives::from_iter([archive_in(&ledger, "empty"), past.archive(&ledger, 2).await]);
    past.old.put_back(&mut ledger);
    ledger.start().unwrap();
    eventually("it has both rounds", async || ledger.metric("round").await == 2).await;
    past.members_call(&ledger, false).await;
    assert_eq!(ledger.inbox(Round(2)).await, past.inboxes[1]);
}

#[tokio::test]
async fn a_restored_ledger_takes_the_batches_whose_rounds_the_archive_lacks() {
    let mut ledger = TestLedger::new();
    let past = Past::of(&ledger).await;
    let archive = past.archive(&ledger, 0).await;
    lose_directories(&mut ledger);
    let Restored { height, round, archive_height } =
        restore(&ledger, std::slice::from_ref(&archive)).await;
    assert_eq!([height.0, round.0, archive_height.0], [Chunk::LEN, 0, 2 * Chunk::LEN]);

    ledger.archives = Archives::from_iter([archive]);
    ledger.start().unwrap();
    past.members_call(&ledger, true).await;
    let has_all = async || ledger.metric("posted_height").await == archive_height.0;
    eventually("it has every batch", has_all).await;
    let says = "lacks the forced transaction of slot 2:0: it has asked each --archive; it has asked \
                members [0, 1, 2] of epoch 1; members [3] have not called";
    eventually(says, async || ledger.admin("GET /readyz").await.contains(says)).await;
}

#[tokio::test]
async fn batches_that_both_stores_have_lost_come_back_from_the_archive_without_any_member() {
    let mut ledger = TestLedger::new();
    let past = Past::of(&ledger).await;
    ledger.archives = Archives::from_iter([past.archive(&ledger, 2).await]);
    ledger.stop();
    for store in ledger.copies("batches") {
        fs::remove_dir_all(&store).and_then(|()| fs::create_dir(&store)).unwrap();
    }
    ledger.start().unwrap();
    eventually("they are repaired", async || ledger.metric("damaged_batches").await == 0).await;
    let paid = &past.batches[0].entries.transactions()[0];
    assert_eq!(ledger.force(paid).await, Ok(Settled(at(0, 0))));
}

#[tokio::test]
async fn a_restore_goes_on_from_another_archive_that_lacks_what_it_already_has() {
    let mut ledger = TestLedger::new();
    let (past, mut archives) = (Past::of(&ledger).await, Vec::new());
    for (name, chunk) in [("first", 1), ("second", 0)] {
        past.archive(&ledger, 2).await;
        fs::remove_file(ledger.file(&format!("archive/{}", Object::Batches(Chunk(chunk)))))
            .unwrap();
        fs::rename(ledger.file("archive"), ledger.file(name)).unwrap();
        archives.push(archive_in(&ledger, name));
    }
    lose_directories(&mut ledger);
    assert_eq!(restore(&ledger, &archives).await.height, Height(2 * Chunk::LEN));
}

#[tokio::test]
async fn a_restore_that_is_refused_does_not_let_the_next_start_give_up_last_copies() {
    let ledger = TestLedger::new();
    let archive = Past::of(&ledger).await.archive(&ledger, 2).await;
    Service::restore(ledger.config(), &[archive], None, 3_600).await.expect_err("the ledger runs");
    assert!(!ledger.copies("other-directory-lost").iter().any(|mark| mark.exists()));
}

/// An archive whose second batch closes the epoch. That was while the ledger was down, so the successors
/// have synced nothing.
async fn with_an_unsettled_change(ledger: &TestLedger) -> Archive {
    let (mut log, next) = (ledger.fixture.log(), ledger.fixture.successor(10..14, |_| ()));
    let mut batches = vec![log.append(1, Vec::new()), log.close(2, &next)];
    batches.extend((3..=Chunk::LEN).map(|time_ms| log.append(time_ms, Vec::new())));
    let (archive, certified) =
        (archive_in(ledger, "archive"), batches.last().unwrap().certified.clone());
    let batches = batches.iter().map(|it| it.to_bytes().into()).collect();
    archive.write_chunk(&EncodedChunk::new(Chunk(0), batches).unwrap()).await.unwrap();
    archive.write_head(&Head { certified, round: Round(0) }).await.unwrap();
    archive
}

#[tokio::test]
async fn an_old_copy_hears_the_leavers_before_it_takes_an_unsettled_change_from_its_archive() {
    let mut ledger = TestLedger::new();
    let old = Snapshot::of(&ledger);
    // No witness brings this, so the catch-up does not end.
    ledger.force(&ledger.transactions::<1>()[0]).await.unwrap();
    let round = ledger.close().await.round;
    old.put_back(&mut ledger);
    ledger.archives = Archives::from_iter([with_an_unsettled_change(&ledger).await]);
    ledger.start().unwrap();
    call(&ledger, 0, seen(&round)).await.unwrap();
    let posted = async || ledger.metric("posted_height").await;
    eventually("it reads the archive", async || posted().await > 0).await;
    let takes_it = || eventually("it takes the change", async || posted().await > 1);
    timeout(Duration::from_secs(2), takes_it()).await.expect_err("it has not heard the leavers");
    for member in 1..3 {
        call(&ledger, member, seen(&round)).await.unwrap();
    }
    takes_it().await;
}

#[tokio::test]
async fn a_restore_stops_before_a_change_that_never_settled() {
    let mut ledger = TestLedger::new();
    let archive = with_an_unsettled_change(&ledger).await;
    lose_directories(&mut ledger);
    assert_eq!(restore(&ledger, &[archive]).await.height, Height(1));
}
