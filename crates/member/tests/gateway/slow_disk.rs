//! What clients are told while a read from the disk does not return.

use std::{fs, ops::Range, path::PathBuf, time::Duration};

use larkspur_api::Code;
use larkspur_proof::{Transaction, TransactionDraft, Via};
use rustix::fs::{CWD, FileType, Mode, mknodat};
use tokio::time::sleep;

use crate::rig::{Rig, until};

/// A rig, and a transaction whose id only a file knows. Its batch is pruned.
async fn with_an_old_id() -> (Rig, Transaction) {
    let mut rig = Rig::new();
    let old = rig.transactions(1).remove(0);
    let height = rig.certify(std::slice::from_ref(&old)).header().height;
    (0..8).for_each(|_| rig.fill_a_file());
    rig.pass_ms(10_000).await;
    let reader = rig.store.reader.clone();
    reader.prune_unproved(*reader.heights().unwrap().end(), u64::MAX, u64::MAX);
    until(async || *reader.heights().unwrap().start() > height).await;
    (rig, old)
}

/// While it lasts, the oldest file of ids is a pipe, and whoever opens it waits.
struct StuckFile(PathBuf);

impl StuckFile {
    fn of(rig: &Rig) -> Self {
        let paths = fs::read_dir(rig.dir.path()).unwrap().map(|entry| entry.unwrap().path());
        let path = paths.filter(|it| it.extension().is_some_and(|it| it == "ids")).min().unwrap();
        let pipe = path.with_extension("pipe");
        mknodat(CWD, &pipe, FileType::Fifo, Mode::RWXU, 0).unwrap();
        fs::hard_link(&path, path.with_extension("kept")).unwrap();
        fs::rename(pipe, &path).unwrap();
        Self(path)
    }
}

impl Drop for StuckFile {
    fn drop(&mut self) {
        let pipe = self.0.with_extension("pipe");
        fs::hard_link(&self.0, &pipe).unwrap();
        fs::rename(self.0.with_extension("kept"), &self.0).unwrap();
        fs::File::options().read(true).write(true).open(pipe).unwrap();
    }
}

#[tokio::test]
async fn an_expired_transaction_that_waits_for_the_disk_holds_up_nobody_else() {
    let (mut rig, old) = with_an_old_id().await;
    let (mut stranger, mut client) = (rig.stream().await, rig.stream().await);
    let stuck = StuckFile::of(&rig);
    stranger.send(&[old]).await;
    until(async || rig.in_flight().await == 1).await;
    sleep(Duration::from_millis(200)).await;

    let new = rig.transactions(1);
    client.send(&new).await;
    assert_eq!(rig.take(1).await, new);
    drop(stuck);
    assert_eq!(stranger.outcomes().await, [Err(Code::AlreadySequenced)]);
}

/// Sends a transaction again, whose batch is only on disk, while its address's turn there is stuck.
async fn resubmit_behind_a_read(release_after: Option<Duration>) -> Result<(), Code> {
    let (mut rig, old) = with_an_old_id().await;
    let sent = rig.transactions(1);
    rig.certify(&sent);
    rig.sync();
    rig.pass_ms(10_000).await;
    rig.pass_ms(1).await;

    let (mut stream, mut client) = (rig.stream().await, rig.client());
    let stuck = StuckFile::of(&rig);
    let by = Some(crate::read::id(old.id()));
    let refusal = client.lookup(larkspur_api::v1::LookupRequest { by }).await.unwrap_err();
    assert_eq!(larkspur_api::Refusal::from(refusal).code, Code::Overloaded);
    stream.send(&sent).await;
    if let Some(delay) = release_after {
        sleep(delay).await;
        drop(stuck);
    }
    stream.outcomes().await[0].map(drop)
}

#[tokio::test]
async fn a_resubmission_gets_its_proof_from_a_slow_disk() {
    assert_eq!(resubmit_behind_a_read(Some(Duration::from_millis(1_500))).await, Ok(()));
}

#[tokio::test]
async fn a_resubmission_that_the_disk_never_answers_is_said_to_have_a_position() {
    assert_eq!(resubmit_behind_a_read(None).await, Err(Code::AlreadySequenced));
}

#[tokio::test]
#[should_panic(expected = "it turns away a repeat that it has confirmed")]
async fn known_issue_a_slow_disk_refuses_an_expired_repeat_as_overloaded() {
    let (rig, old) = with_an_old_id().await;
    let (mut stream, _stuck) = (rig.stream().await, StuckFile::of(&rig));
    stream.send(&[old]).await;
    let answer = stream.outcomes().await[0];
    assert_ne!(answer, Err(Code::Overloaded), "it turns away a repeat that it has confirmed");
}

/// The refusal of a repeat overtakes that of the expired transaction, whose wait began first.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_stream_that_has_long_waited_for_the_disk_is_refused_on_arrival() {
    let (mut rig, old) = with_an_old_id().await;
    let sent = on_disk_only(&mut rig, 64).await;
    let (mut stream, _stuck) = (rig.stream().await, StuckFile::of(&rig));
    stream.send(std::slice::from_ref(&old)).await;
    until(async || rig.in_flight().await == 1).await;
    // This takes the second after which a stream counts as waiting for long.
    let by = Some(crate::read::id(old.id()));
    rig.client().lookup(larkspur_api::v1::LookupRequest { by }).await.unwrap_err();
    stream.send(&sent[..1]).await;
    stream.read(1).await;
    assert!(stream.answered.contains_key(&1));
    assert_eq!(stream.outcomes().await, [Err(Code::Overloaded), Err(Code::AlreadySequenced)]);
}

/// A stranger repeats a transaction of 32 KiB until more than a client's 64 MiB wait for the disk.
/// Behind each request comes a new transaction, which must reach the replica.
async fn new_transactions_pass_repeats(has_expired: bool) {
    let (mut rig, old) = with_an_old_id().await;
    let (network, expiry_ms) = (rig.fixture.committee.network(), rig.log_time_ms + 60_000);
    let draft =
        TransactionDraft { network, via: Via::Either, expiry_ms, salt: 0, payload: &[0; 32 << 10] };
    let repeat = draft.sign(&rig.fixture.sender);
    rig.certify(std::slice::from_ref(&repeat));
    rig.sync();
    rig.pass_ms(if has_expired { 70_000 } else { 10_000 }).await;
    rig.pass_ms(1).await;

    let (mut stream, _stuck) = (rig.stream().await, StuckFile::of(&rig));
    stream.send(&[old]).await;
    for _ in 0..80 {
        let new = rig.transactions(1);
        stream.send(&[vec![repeat.clone(); 30], new.clone()].concat()).await;
        assert_eq!(rig.take(1).await, new);
    }
}

#[tokio::test]
async fn repeats_that_wait_for_the_disk_take_no_room_from_new_transactions() {
    new_transactions_pass_repeats(false).await;
}

#[tokio::test]
async fn nor_do_expired_transactions_that_wait_for_the_disk() {
    new_transactions_pass_repeats(true).await;
}

/// How much this process has read from files.
fn read_bytes() -> usize {
    let counters = fs::read_to_string("/proc/self/io").unwrap();
    counters.lines().find_map(|line| line.strip_prefix("rchar: ")).unwrap().parse().unwrap()
}

/// The transactions of one batch, which has left the gateway's memory.
async fn on_disk_only(rig: &mut Rig, count: u64) -> Vec<Transaction> {
    let sent = rig.transactions(count);
    rig.certify(&sent);
    rig.sync();
    until(async || {
        rig.pass_ms(2_001).await;
        bytes_read_to_repeat(rig, &sent[0]).await > SUBTREE_BYTES.start
    })
    .await;
    sent
}

/// The least is more than it takes to read the counter.
const SUBTREE_BYTES: Range<usize> = 1 << 10..8 << 10;

async fn bytes_read_to_repeat(rig: &Rig, transaction: &Transaction) -> usize {
    let (mut stream, before) = (rig.stream().await, read_bytes());
    stream.send(std::slice::from_ref(transaction)).await;
    assert!(stream.outcomes().await[0].is_ok());
    read_bytes() - before
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_repeat_of_an_old_transaction_costs_one_small_read() {
    let mut rig = Rig::new();
    let sent = on_disk_only(&mut rig, 2_000).await;
    let bytes = bytes_read_to_repeat(&rig, &sent[1_999]).await;
    assert!(SUBTREE_BYTES.contains(&bytes), "{bytes}");
}

/// As in a directory of an earlier version, or after a power cut.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_missing_tree_is_made_again_by_the_first_repeat() {
    let mut rig = Rig::new();
    let sent = on_disk_only(&mut rig, 2_000).await;
    fs::remove_file(rig.dir.path().join("000000000000.trees")).unwrap();
    assert!(bytes_read_to_repeat(&rig, &sent[0]).await > 2_000 * sent[0].bytes().len());
    let bytes = bytes_read_to_repeat(&rig, &sent[1_999]).await;
    assert!(SUBTREE_BYTES.contains(&bytes), "{bytes}");
}
