//! Damage that the ledger outlives: in both copies of batches that others still hold, and in derived data.

use std::{fs, io, path::PathBuf};

use bytes::Bytes;
use larkspur_api::{Code, v1};
use larkspur_ledger::poster::{self, Role, Source};
use larkspur_proof::{codec::Codec, *};
use larkspur_store::fixtures::FailingReads;

use crate::{
    restart::{edit, edit_both},
    support::{Proven::*, *},
};

pub const LOG_FILE: &str = "batches/000000000001.log";

/// A member's copy of the log.
struct Held(Vec<Batch>);

impl Source for Held {
    fn newest(&self) -> Height {
        Height(self.0.len() as u64)
    }

    fn batch_bytes(&self, height: Height) -> io::Result<Option<Bytes>> {
        Ok(self.0.get(height.0 as usize - 1).map(|batch| batch.to_bytes().into()))
    }
}

/// A ledger that has settled three batches of one transaction each, and the batch after them.
async fn settled() -> (TestLedger, Vec<Batch>) {
    let ledger = TestLedger::new();
    let mut log = ledger.fixture.log();
    let transactions = (1..).zip(ledger.transactions::<4>());
    let batches: Vec<_> = transactions.map(|(time_ms, it)| log.append(time_ms, vec![it])).collect();
    for batch in &batches[..3] {
        ledger.post(&[batch]).await.unwrap();
    }
    ledger.close().await;
    (ledger, batches)
}

fn transaction(batch: &Batch) -> &Transaction {
    &batch.entries.transactions()[0]
}

pub fn flip_in(ledger: &TestLedger, part: &[u8]) {
    edit_both(ledger, LOG_FILE, |bytes| {
        let at = bytes.windows(part.len()).position(|window| window == part).unwrap();
        bytes[at + part.len() - 1] ^= 1;
    });
}

pub async fn run_poster_until_repaired(ledger: &TestLedger, held: &[Batch]) {
    let role = Role::Member(MemberId(0));
    let poster = tokio::spawn(poster::run(ledger.base(), Held(held.to_vec()), role));
    eventually("it is repaired", async || ledger.metric("damaged_batches").await == 0).await;
    poster.abort();
}

async fn assert_all_settle(ledger: &TestLedger, batches: &[Batch]) {
    assert_eq!(ledger.post(&[&batches[3]]).await, Ok(0));
    ledger.close().await;
    for (offset, batch) in (0..).zip(batches) {
        assert_eq!(ledger.inclusion(transaction(batch)).await, Ok(Settled(at(0, offset))));
    }
}

#[tokio::test]
async fn a_bad_bit_in_any_part_of_a_settled_batch_is_repaired_by_a_poster() {
    let parts: [fn(&Batch) -> Vec<u8>; 3] = [
        |batch| transaction(batch).bytes().to_vec(),
        |batch| batch.certified.to_bytes(),
        |batch| [batch.header().to_bytes(), batch.checkpoint.to_bytes()].concat(),
    ];
    for (part, victim) in parts.into_iter().flat_map(|part| [(part, 0), (part, 2)]) {
        let (mut ledger, batches) = settled().await;
        ledger.stop();
        let damaged = part(&batches[victim]);
        flip_in(&ledger, &damaged);
        // A tree has its own copy of the header, so with it a look-up reads only the transaction (W25).
        if damaged != transaction(&batches[victim]).bytes()[..] {
            fs::remove_file(ledger.dirs.data.join("batches/000000000000.trees")).unwrap();
        }
        ledger.start().unwrap();
        assert_eq!(ledger.inclusion(transaction(&batches[victim])).await, Err(Code::Internal));
        // It gives no second slot to a transaction whose id it cannot read, and still closes rounds.
        assert_eq!(ledger.force(transaction(&batches[victim])).await, Err(Code::Internal));
        assert_eq!(ledger.close().await.round.header.settled_height, Height(3));
        assert_eq!(ledger.metric("damaged_batches").await, 1);

        run_poster_until_repaired(&ledger, &batches[..3]).await;
        ledger.restart();
        assert_all_settle(&ledger, &batches).await;
    }
}

#[tokio::test]
async fn a_tree_proves_an_entry_whose_batch_has_a_damaged_header_and_the_scrubber_has_that_repaired()
 {
    let parts: [fn(&Batch) -> Vec<u8>; 2] = [
        |batch| batch.certified.to_bytes(),
        |batch| [batch.header().to_bytes(), batch.checkpoint.to_bytes()].concat(),
    ];
    for part in parts {
        let (mut ledger, batches) = settled().await;
        ledger.stop();
        flip_in(&ledger, &part(&batches[0]));
        ledger.start().unwrap();
        let proved = (*transaction(&batches[0]).id(), Settled(at(0, 0)));
        assert_eq!(ledger.inclusion_at(at(0, 0)).await, Ok(proved));
        eventually("it is found", async || ledger.metric("damaged_batches").await == 1).await;
        run_poster_until_repaired(&ledger, &batches[..3]).await;
        ledger.restart();
        assert_all_settle(&ledger, &batches).await;
        assert_eq!(ledger.metric("damaged_batches").await, 0);
    }
}

#[tokio::test]
async fn a_bad_bit_in_a_list_of_ids_needs_no_poster() {
    for victim in [0, 2] {
        let (mut ledger, batches) = settled().await;
        ledger.stop();
        flip_in(&ledger, &transaction(&batches[victim]).id().hash().0[..16]);
        ledger.start().unwrap();
        assert_all_settle(&ledger, &batches).await;
        assert_eq!(ledger.metric("damaged_batches").await, 1);
        run_poster_until_repaired(&ledger, &batches[..3]).await;
        ledger.restart();
        assert_eq!(ledger.metric("damaged_batches").await, 0);
    }
}

#[tokio::test]
async fn a_damaged_batch_is_not_replaced_by_a_rival_with_a_valid_certificate() {
    let (mut ledger, batches) = settled().await;
    ledger.stop();
    flip_in(&ledger, transaction(&batches[0]).bytes());
    ledger.start().unwrap();
    assert_eq!(ledger.inclusion(transaction(&batches[0])).await, Err(Code::Internal));
    let rival = ledger.fixture.log().append(1, ledger.transactions::<1>().into());
    assert_eq!(ledger.post(&[&rival]).await, Err(Code::Fork));
    assert_eq!(ledger.post(&[&batches[0]]).await, Ok(1));
    assert_all_settle(&ledger, &batches).await;
}

/// Zeroes the blocks from the one that holds `part` to the end of the store's log.
fn lose_from(ledger: &TestLedger, part: &[u8]) {
    edit_both(ledger, LOG_FILE, |bytes| {
        let at = bytes.windows(part.len()).position(|window| window == part).unwrap();
        bytes[at / 4096 * 4096..].fill(0);
    });
}

#[tokio::test]
async fn settled_batches_that_the_store_has_lost_are_posted_again() {
    for first_lost in [0, 2] {
        let (mut ledger, batches) = settled().await;
        ledger.stop();
        lose_from(&ledger, transaction(&batches[first_lost]).bytes());
        ledger.start().unwrap();
        assert_eq!(ledger.metric("damaged_batches").await, 3 - first_lost as u64);
        assert_eq!(ledger.inclusion(transaction(&batches[2])).await, Err(Code::Internal));
        assert_eq!(ledger.inclusion_at(at(0, 2)).await, Err(Code::Internal));
        assert_eq!(ledger.force(transaction(&batches[2])).await, Err(Code::Internal));
        let rival = ledger.fixture.log().append(1, ledger.transactions::<1>().into());
        assert_eq!(ledger.post(&[&rival]).await, Err(Code::Fork));
        assert_eq!(ledger.close().await.round.header.settled_height, Height(3));

        run_poster_until_repaired(&ledger, &batches[..3]).await;
        ledger.restart();
        assert_all_settle(&ledger, &batches).await;
    }
}

/// Members prune a batch only once its ids have expired, and then nobody can repair it.
#[tokio::test]
async fn an_old_batch_that_nobody_can_repair_stops_neither_posts_nor_forcing() {
    // Without a restart, the bad block takes the only reference to the batch too.
    for restarts in [false, true] {
        let mut ledger = TestLedger::new();
        let (expiry_ms, mut log) = (now_ms() - 60_000, ledger.fixture.log());
        let old = ledger.fixture.transaction(0, expiry_ms);
        let [kept, posted, forced] = ledger.transactions();
        ledger.post(&[&log.append(expiry_ms, vec![old.clone()])]).await.unwrap();
        ledger.post(&[&log.append(expiry_ms + 1, vec![kept.clone()])]).await.unwrap();
        ledger.close().await;
        if restarts {
            ledger.restart();
        }
        ledger.stop();
        edit_both(&ledger, LOG_FILE, |bytes| {
            let at = bytes.windows(old.bytes().len()).position(|it| it == old.bytes()).unwrap();
            bytes[at / 4096 * 4096..][..4096].fill(0);
        });
        ledger.start().unwrap();

        assert_eq!(ledger.post(&[&log.append(expiry_ms + 2, vec![posted.clone()])]).await, Ok(0));
        assert_eq!(ledger.force(&forced).await, Ok(Receipt(at(2, 0))));
        ledger.close().await;
        ledger.restart();
        assert_eq!(ledger.inclusion(&kept).await, Ok(Settled(at(0, 1))));
        assert_eq!(ledger.inclusion(&posted).await, Ok(Settled(at(0, 2))));
        assert_eq!(ledger.inclusion(&old).await, Err(Code::Internal));
        assert_eq!(crate::absence::absence(&ledger, &old).await, Err(Code::Internal));
    }
}

/// Zeroes the block of the store's log that holds this batch's transaction.
fn zero_block_of(ledger: &TestLedger, batch: &Batch) {
    let part = transaction(batch).bytes();
    edit_both(ledger, LOG_FILE, |bytes| {
        let at = bytes.windows(part.len()).position(|window| window == part).unwrap();
        bytes[at / 4096 * 4096..][..4096].fill(0);
    });
}

/// Four settled batches. Members have pruned the first, and still hold the others.
struct PartlyPruned {
    ledger: TestLedger,
    log: fixtures::Log,
    batches: [Batch; 4],
    /// The pruned transaction's expiry, which is the start of a second.
    expiry_ms: u64,
}

impl PartlyPruned {
    async fn stopped() -> Self {
        let mut ledger = TestLedger::new();
        let (expiry_ms, mut log) = (now_ms() / 1_000 * 1_000 - 60_000, ledger.fixture.log());
        let [pruned, early] = [0, 1].map(|ms| ledger.fixture.transaction(ms, expiry_ms - ms));
        let [lasting, last] = ledger.transactions();
        let batches = [(4, pruned), (3, lasting), (2, early), (1, last)]
            .map(|(before_ms, transaction)| log.append(expiry_ms - before_ms, vec![transaction]));
        for batch in &batches {
            ledger.post(&[batch]).await.unwrap();
        }
        ledger.close().await;
        ledger.stop();
        Self { ledger, log, batches, expiry_ms }
    }

    async fn assert_it_goes_on(self) {
        let Self { mut ledger, mut log, batches, expiry_ms } = self;
        ledger.start().unwrap();
        assert_eq!(ledger.force(transaction(&batches[1])).await, Err(Code::Internal));
        for batch in batches[1..].iter().rev() {
            _ = ledger.post(&[batch]).await;
        }
        // Members may sequence what expires a millisecond after all that they have pruned.
        let (posted, [forced]) =
            (ledger.fixture.transaction(2, expiry_ms + 1), ledger.transactions());
        assert_eq!(ledger.post(&[&log.append(expiry_ms, vec![posted.clone()])]).await, Ok(0));
        assert_eq!(ledger.force(&forced).await, Ok(Receipt(at(2, 0))));
        assert_eq!(ledger.close().await.round.header.settled_height, Height(5));
        for _ in 0..2 {
            let held = batches[1..].iter().map(transaction).chain([&posted]);
            for (offset, transaction) in (1..).zip(held) {
                assert_eq!(ledger.force(transaction).await, Ok(Settled(at(0, offset))));
            }
            let pruned = transaction(&batches[0]);
            assert_eq!(crate::absence::absence(&ledger, pruned).await, Err(Code::Internal));
            assert_eq!(ledger.inclusion_at(at(0, 0)).await, Err(Code::Internal));
            assert_eq!(ledger.metric("damaged_batches").await, 1);
            ledger.restart();
        }
        // A watcher that never prunes turns up.
        ledger.post(&[&batches[0]]).await.unwrap();
        assert_eq!(ledger.inclusion(transaction(&batches[0])).await, Ok(Settled(at(0, 0))));
    }
}

#[tokio::test]
async fn it_goes_on_without_its_newest_log_file_or_its_store_although_members_have_pruned() {
    let losses: [fn(&TestLedger); 2] = [
        |ledger| ledger.copies(LOG_FILE).iter().for_each(|it| fs::remove_file(it).unwrap()),
        |ledger| {
            ledger.copies("batches").iter().for_each(|it| fs::remove_dir_all(it).unwrap());
            fs::create_dir(ledger.file("data/batches")).unwrap();
        },
    ];
    for lose in losses {
        let stage = PartlyPruned::stopped().await;
        lose(&stage.ledger);
        stage.assert_it_goes_on().await;
    }
}

#[tokio::test]
async fn lost_batches_that_follow_a_damaged_one_deny_no_id() {
    let (mut ledger, batches) = settled().await;
    ledger.stop();
    lose_from(&ledger, transaction(&batches[2]).bytes());
    // Its certificate is damaged, but its ids can still be read.
    flip_in(&ledger, &batches[1].certified.to_bytes());
    ledger.start().unwrap();
    assert_eq!(ledger.force(transaction(&batches[2])).await, Err(Code::Internal));
    run_poster_until_repaired(&ledger, &batches[..3]).await;
    assert_all_settle(&ledger, &batches).await;
}

#[tokio::test]
async fn a_pruned_batch_that_is_lost_does_not_take_on_the_expiry_of_a_lost_neighbour() {
    let stage = PartlyPruned::stopped().await;
    stage.batches[..2].iter().for_each(|batch| zero_block_of(&stage.ledger, batch));
    stage.assert_it_goes_on().await;
}

/// Members may prune a batch once it is settled, and theirs would be the only copies.
#[tokio::test]
async fn a_posted_batch_does_not_settle_while_it_is_lost_or_damaged() {
    for damage in [lose_from, flip_in] {
        let (mut ledger, batches) = settled().await;
        ledger.post(&[&batches[3]]).await.unwrap();
        ledger.stop();
        damage(&ledger, transaction(&batches[3]).bytes());
        ledger.start().unwrap();
        assert_eq!(ledger.status().await.posted_height, 4);
        assert_eq!(ledger.close().await.round.header.settled_height, Height(3));
        ledger.restart();
        ledger.post(&[&batches[3]]).await.unwrap();
        assert_eq!(ledger.close().await.round.header.settled_height, Height(4));
        assert_eq!(ledger.inclusion(transaction(&batches[3])).await, Ok(Settled(at(0, 3))));
    }
}

#[tokio::test]
async fn reads_that_fail_for_a_while_cost_no_batch() {
    let (mut ledger, batches) = settled().await;
    let failing = ledger.copies(LOG_FILE).map(|it| FailingReads::of(it, 0..u64::MAX));
    assert_eq!(ledger.inclusion(transaction(&batches[0])).await, Err(Code::Internal));
    ledger.stop();
    assert!(ledger.start().is_err());
    drop(failing);
    ledger.start().unwrap();
    assert_eq!(ledger.metric("damaged_batches").await, 0);
    assert_all_settle(&ledger, &batches).await;
}

#[tokio::test]
async fn a_damaged_tree_of_headers_is_rebuilt() {
    let damages: [fn(&mut Vec<u8>); 3] =
        [|bytes| bytes[0] ^= 1, |bytes| bytes[2 * 32] ^= 1, Vec::clear];
    for (damage, restarts) in damages.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (mut ledger, batches) = settled().await;
        let intact = fs::read(ledger.file("data/header-tree")).unwrap();
        edit(&ledger, "data/header-tree", damage);
        if restarts {
            ledger.restart();
        }
        for (offset, batch) in (0..).zip(&batches[..3]) {
            assert_eq!(ledger.inclusion(transaction(batch)).await, Ok(Settled(at(0, offset))));
        }
        assert_eq!(fs::read(ledger.file("data/header-tree")).unwrap(), intact);
        assert_all_settle(&ledger, &batches).await;
    }
}

/// A feed holds one of the public's four threads for a whole turn, and sends nothing of a turn that
/// fails. So what arrives before a damaged batch shows how many reads a turn may take.
#[tokio::test]
async fn a_feed_of_headers_gives_up_its_thread_after_a_few_reads() {
    let mut ledger = TestLedger::new();
    let mut log = ledger.fixture.log();
    let batches = Vec::from_iter((1..=40).map(|time_ms| log.append(time_ms, vec![])));
    ledger.post(&Vec::from_iter(&batches)).await.unwrap();
    ledger.close().await;
    ledger.stop();
    flip_in(&ledger, &batches[32].certified.to_bytes());
    ledger.start().unwrap();

    let request = v1::FollowRequest::of(Some(v1::follow_request::From::Height(1)), true);
    let mut feed = ledger.client().follow(request).await.unwrap().into_inner();
    // The round comes first.
    for item in 0..=32 {
        assert!(matches!(feed.message().await, Ok(Some(_))), "item {item} was not sent");
    }
}

/// A ledger that has lost both copies of its only batch, whose transaction expires at `expiry_ms`.
async fn without_its_batch(expiry_ms: u64) -> (TestLedger, fixtures::Log, Batch) {
    let mut ledger = TestLedger::new();
    let mut log = ledger.fixture.log();
    let batch = log.append(1, vec![ledger.fixture.transaction(0, expiry_ms)]);
    ledger.post(&[&batch]).await.unwrap();
    ledger.stop();
    ledger.copies(LOG_FILE).iter().for_each(|it| fs::remove_file(it).unwrap());
    ledger.start().unwrap();
    (ledger, log, batch)
}

#[tokio::test]
async fn a_ledger_only_transaction_is_forced_once_while_both_directories_lack_a_batch() {
    let (ledger, ..) = without_its_batch(now_ms() + 240_000).await;
    let draft = TransactionDraft {
        via: Via::Ledger,
        expiry_ms: now_ms() + 120_000,
        ..ledger.draft(b"exit")
    };
    let exit = draft.sign(&ledger.fixture.sender);
    let Ok(Proven::Receipt(slot)) = ledger.force(&exit).await else { panic!("it got no slot") };
    ledger.close().await;
    assert_eq!(ledger.force(&exit).await, Ok(Proven::Receipt(slot)));
    assert_eq!(ledger.inclusion(&exit).await, Ok(Proven::SettledAhead(slot)));
}

#[tokio::test]
async fn forcing_does_not_wait_for_unsettled_batches_that_both_directories_have_lost() {
    let (ledger, mut log, lost) = without_its_batch(now_ms() + 240_000).await;
    let new = ledger.fixture.transaction(1, now_ms() + 120_000);
    assert_eq!(ledger.force(&new).await, Ok(Proven::Receipt(at(1, 0))));
    // This one is posted and not settled, so it takes a slot that will be void (G9).
    assert_eq!(ledger.force(transaction(&lost)).await, Ok(Proven::Receipt(at(1, 1))));
    let absorbing = log.absorb(2, &ledger.close().await, vec![1]);
    ledger.post(&[&lost]).await.unwrap();
    ledger.post(&[&absorbing]).await.unwrap();
    ledger.close().await;
    assert_eq!(ledger.inclusion(transaction(&lost)).await, Ok(Settled(at(0, 0))));
    assert_eq!(ledger.inclusion(&new).await, Ok(Settled(at(1, 0))));
}

#[tokio::test]
#[should_panic(expected = "forcing waits for a poster")]
async fn known_issue_forcing_waits_for_settled_batches_that_both_directories_have_lost() {
    let (mut ledger, _) = settled().await;
    ledger.stop();
    ledger.copies(LOG_FILE).iter().for_each(|it| fs::remove_file(it).unwrap());
    ledger.start().unwrap();
    let forced = ledger.force(&ledger.fixture.transaction(1, now_ms() + 120_000)).await;
    assert_ne!(forced, Err(Code::Internal), "forcing waits for a poster");
}

#[tokio::test]
#[should_panic(expected = "a start still reads the batch")]
async fn known_issue_every_start_reads_each_repaired_batch() {
    let expiry_ms = now_ms() - 60_000;
    let (mut ledger, mut log, lost) = without_its_batch(expiry_ms).await;
    let mut batches = vec![lost, log.append(2, vec![ledger.fixture.transaction(1, expiry_ms)])];
    // Expired ids go to a file after this many batches.
    batches.extend((1..=4_096).map(|step| log.append(expiry_ms + 2_000 + step, vec![])));
    for post in Vec::from_iter(&batches).chunks(256) {
        ledger.post(post).await.unwrap();
    }
    let has_run = |dir: &PathBuf| {
        let mut files = fs::read_dir(dir).unwrap().map(|it| it.unwrap().path());
        files.any(|it| it.extension().is_some_and(|it| it == "ids"))
    };
    eventually("each has a run", async || ledger.copies("batches").iter().all(has_run)).await;
    ledger.stop();
    let failing = FailingReads::of(ledger.file("data/batches/000000000001.batch"), 0..u64::MAX);
    ledger.start().unwrap();
    assert!(
        !failing.has_struck() || !ledger.file("data/set-aside").exists(),
        "a start still reads the batch"
    );
}
