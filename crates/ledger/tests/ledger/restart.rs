//! What a crash leaves in the files, and what the ledger makes of it.

use std::fs;

use larkspur_api::Code;
use larkspur_ledger::{DiskError, ServiceError};
use larkspur_proof::*;

use crate::{
    snapshot::Snapshot,
    support::{Proven::*, *},
};

/// The records of the ledger's own files start after this.
const LABEL_BYTES: usize = 26;

pub fn edit(ledger: &TestLedger, file: &str, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(ledger.file(file)).unwrap();
    change(&mut bytes);
    fs::write(ledger.file(file), bytes).unwrap();
}

pub fn edit_both(ledger: &TestLedger, file: &str, change: impl Fn(&mut Vec<u8>)) {
    DIRS.iter().for_each(|dir| edit(ledger, &format!("{dir}/{file}"), &change));
}

/// What may be left of a write that was never synced.
fn tears(record: &[u8]) -> Vec<Vec<u8>> {
    let (len, half) = (record.len(), record.len() / 2);
    let mut tears: Vec<_> = [1, 7, 8, half, len - 1].map(|kept| record[..kept].to_vec()).into();
    tears.push(vec![0; len]);
    tears.push([&vec![0; half], &record[half..]].concat());
    tears.push([&record[..half], &vec![0; len - half]].concat());
    tears
}

/// The directory as it was `before` the last write to `file`, with each tear of that write in one
/// copy, and the same tear, nothing, zeros or garbage in the other.
fn torn_writes(ledger: &TestLedger, before: &Snapshot, file: &str) -> Vec<Snapshot> {
    let names = DIRS.map(|dir| format!("{dir}/{file}"));
    let whole = fs::read(ledger.file(&names[0])).unwrap();
    let (synced, record) = whole.split_at(before.0[&names[0]].len);
    let mut directories = Vec::new();
    for (turn, tear) in tears(record).into_iter().enumerate() {
        for other in [tear.clone(), vec![], vec![0; record.len()], vec![0xff; record.len()]] {
            let mut files = before.clone();
            files.0.insert(names[turn % 2].clone(), [synced, &tear].concat().into());
            files.0.insert(names[1 - turn % 2].clone(), [synced, &other].concat().into());
            directories.push(files);
        }
    }
    directories
}

#[tokio::test]
async fn a_restart_forgets_nothing() {
    let mut ledger = TestLedger::new();
    let ([settled, posted, ahead, open, next], mut log) =
        (ledger.transactions(), ledger.fixture.log());
    ledger.post(&[&log.append(1, vec![settled.clone()]), &log.append(2, vec![])]).await.unwrap();
    ledger.force(&ahead).await.unwrap();
    let first = ledger.close().await;
    let unsettled = log.append(3, vec![posted.clone()]);
    ledger.post(&[&unsettled]).await.unwrap();
    ledger.force(&open).await.unwrap();
    let status = ledger.status().await;

    ledger.stop();
    // The tree's nodes for the unsettled header were never synced.
    edit(&ledger, "data/header-tree", |bytes| bytes.truncate(3 * 32 + 5));
    ledger.start().unwrap();

    assert_eq!(ledger.status().await, status);
    assert_eq!(ledger.inbox(Round(1)).await, first);
    assert_eq!(ledger.force(&settled).await, Ok(Settled(at(0, 0))));
    assert_eq!(ledger.force(&ahead).await, Ok(Receipt(at(1, 0))));
    assert_eq!(ledger.force(&open).await, Ok(Receipt(at(2, 0))));
    assert_eq!(ledger.force(&next).await, Ok(Receipt(at(2, 1))));
    assert_eq!(ledger.post(&[&unsettled]).await, Ok(1));
    let twice = log.clone().append(4, vec![posted.clone()]);
    assert_eq!(ledger.post(&[&twice]).await, Err(Code::BadData));
    assert_eq!(ledger.post(&[&log.absorb(4, &first, vec![])]).await, Ok(0));

    let second = ledger.close().await;
    assert_eq!(second.round.header.parent, first.round.header.digest());
    assert_eq!(second.entries.transactions(), [open, next]);
    assert_eq!(ledger.inclusion(&posted).await, Ok(Settled(at(0, 1))));
    assert_eq!(ledger.inclusion(&ahead).await, Ok(Settled(at(1, 0))));
}

#[tokio::test]
async fn rounds_older_than_a_lifetime_can_be_absorbed_after_a_restart() {
    let brief = Parameters { max_lifetime_ms: 1, ..Parameters::default() };
    let (mut ledger, mut inboxes) = (TestLedger::with_parameters(brief), Vec::new());
    for _ in 0..6 {
        inboxes.push(ledger.close().await);
    }
    let mut log = ledger.fixture.log();
    for (time_ms, inbox) in (1..).zip(&inboxes) {
        ledger.restart();
        assert_eq!(ledger.post(&[&log.absorb(time_ms, inbox, vec![])]).await, Ok(0));
        assert_eq!(ledger.close().await.round.header.settled_head, at(time_ms, 0));
    }
}

#[tokio::test]
async fn a_torn_forced_record_is_dropped_and_its_slot_goes_to_the_next() {
    let mut ledger = TestLedger::new();
    let [answered, torn, next] = ledger.transactions();
    ledger.force(&answered).await.unwrap();
    let before = Snapshot::of(&ledger);
    ledger.force(&torn).await.unwrap();
    for files in torn_writes(&ledger, &before, "forced") {
        files.put_back(&mut ledger);
        ledger.start().unwrap();
        assert!(
            ledger.copies("set-aside").iter().flat_map(fs::read_dir).flatten().next().is_some()
        );
        assert_eq!(ledger.inclusion(&torn).await, Err(Code::NotFound));
        assert_eq!(ledger.force(&next).await, Ok(Receipt(at(1, 1))));
    }
    assert_eq!(ledger.close().await.entries.transactions(), [answered, next]);
}

#[tokio::test]
async fn a_torn_round_is_closed_again_with_every_receipt_kept() {
    let mut ledger = TestLedger::new();
    let (first, [forced]) = (ledger.close().await, ledger.transactions());
    ledger.force(&forced).await.unwrap();
    let before = Snapshot::of(&ledger);
    ledger.close().await;
    for files in torn_writes(&ledger, &before, "rounds") {
        files.put_back(&mut ledger);
        ledger.start().unwrap();
        assert_eq!(ledger.base().status().await.unwrap().final_round.as_ref(), Some(&first.round));
        ledger.close().await;
        assert_eq!(ledger.inclusion(&forced).await, Ok(SettledAhead(at(2, 0))));
    }
}

#[tokio::test]
async fn damage_to_what_was_answered_for_stops_the_start() {
    let damages: [fn(&TestLedger); 6] = [
        |ledger| edit_both(ledger, "forced", |bytes| bytes[LABEL_BYTES + 20] ^= 1),
        |ledger| edit_both(ledger, "forced", |bytes| *bytes.iter_mut().nth_back(200).unwrap() ^= 1),
        |ledger| edit_both(ledger, "forced", Vec::clear),
        |ledger| edit_both(ledger, "rounds", |bytes| bytes[LABEL_BYTES + 20] ^= 1),
        |ledger| edit_both(ledger, "headers", |bytes| bytes.truncate(LABEL_BYTES + 20)),
        |ledger| ledger.copies("batches").iter().for_each(|it| fs::remove_dir_all(it).unwrap()),
    ];
    for damage in damages {
        let mut ledger = TestLedger::new();
        let [settled, ahead, open, last] = ledger.transactions();
        ledger.post(&[&ledger.fixture.log().append(1, vec![settled])]).await.unwrap();
        ledger.force(&ahead).await.unwrap();
        ledger.close().await;
        ledger.close().await;
        ledger.force(&open).await.unwrap();
        ledger.force(&last).await.unwrap();
        ledger.stop();
        damage(&ledger);
        assert!(matches!(ledger.start(), Err(ServiceError::Disk(DiskError::Damaged(_)))));
    }
}

/// None of these leaves a good record after the bad one, so each could pass for a torn write.
#[tokio::test]
async fn damage_at_the_end_of_a_file_is_not_taken_for_a_torn_write() {
    let damages: [fn(&mut Vec<u8>); 3] =
        [|bytes| *bytes.last_mut().unwrap() ^= 1, |bytes| bytes[LABEL_BYTES + 1] ^= 1, Vec::clear];
    for (file, damage) in ["forced", "rounds"].into_iter().flat_map(|f| damages.map(|it| (f, it))) {
        let mut ledger = TestLedger::new();
        ledger.close().await;
        for transaction in ledger.transactions::<3>() {
            ledger.force(&transaction).await.unwrap();
        }
        ledger.stop();
        edit_both(&ledger, file, damage);
        assert!(matches!(ledger.start(), Err(ServiceError::Disk(DiskError::Damaged(_)))), "{file}");
    }
}

/// It would otherwise sign those rounds again, and could call dead what they had made final.
#[tokio::test]
async fn rounds_that_are_lost_from_both_copies_stop_the_start() {
    for closes_again in [false, true] {
        let mut ledger = TestLedger::new();
        let first = ledger.close().await;
        if closes_again {
            ledger.close().await;
        } else {
            ledger.post(&[&ledger.fixture.log().absorb(1, &first, vec![])]).await.unwrap();
        }
        ledger.stop();
        edit_both(&ledger, "rounds", Vec::clear);
        assert!(matches!(ledger.start(), Err(ServiceError::Disk(DiskError::Damaged(_)))));
    }
}

#[test]
fn a_file_or_a_store_of_another_ledger_stops_the_start_and_is_named() {
    for name in
        ["data/headers", "data-mirror/forced", "data/rounds", "data/batches", "data-mirror/batches"]
    {
        let [mut ledger, mut other] = [(); 2].map(|()| TestLedger::new());
        ledger.stop();
        other.stop();
        fs::rename(ledger.file(name), other.file("swapped")).unwrap();
        fs::rename(other.file(name), ledger.file(name)).unwrap();
        let Err(ServiceError::Disk(DiskError::Misplaced(path))) = ledger.start() else { panic!() };
        assert_eq!(path, ledger.file(name));
    }
}

#[test]
fn it_starts_neither_twice_on_one_directory_nor_with_another_key() {
    let mut ledger = TestLedger::new();
    assert!(matches!(ledger.start(), Err(ServiceError::Disk(DiskError::Open(_)))));
    ledger.stop();
    ledger.key = ledger.fixture.sender.clone().into();
    assert!(matches!(ledger.start(), Err(ServiceError::WrongKey)));
}
