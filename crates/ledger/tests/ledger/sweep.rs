//! Strikes every file of a ledger with every kind of fault, with and without a power loss, and
//! checks all that the ledger had acknowledged.
//!
//! `SWEEP_SEED` chooses another history, and other bytes to damage.

use std::{collections::BTreeSet, fs};

use larkspur_api::Code;
use larkspur_proof::{fixtures::Log, *};
use larkspur_store::fixtures::FailingReads;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::{
    snapshot::{Contents, Snapshot},
    support::{Proven::*, *},
};

const SECTOR_BYTES: usize = 512;
/// A power loss can leave these at any earlier state.
const UNSYNCED: [&str; 3] =
    ["data/header-tree", "data/batches/log.end", "data-mirror/batches/log.end"];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    BadBit,
    /// A bad bit in what was written last, where it could pass for an interrupted write.
    BadBitAtTheEnd,
    ZeroedBlock,
    Truncated,
    Deleted,
    /// The file as it was at an earlier time.
    Stale,
    /// The file of that name from another ledger of the same committee.
    Foreign,
    /// Another file of the same ledger.
    Misnamed,
    /// The file cannot be read during one start.
    Unreadable,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Post,
    Force,
    Close,
}

/// What the ledger has acknowledged, and its files just after.
#[derive(Clone)]
struct Moment {
    log: Log,
    batches: Vec<Batch>,
    receipts: Vec<(Transaction, Position)>,
    rounds: Vec<Inbox>,
    files: Snapshot,
}

/// Plays every kind of step twice, restarts, and plays random ones and then every kind again.
async fn history(ledger: &mut TestLedger, rng: &mut StdRng) -> Vec<Moment> {
    let kinds = [Step::Post, Step::Force, Step::Close];
    let random = [(); 4].map(|()| *kinds.choose(rng).unwrap());
    let (batches, receipts, rounds) = Default::default();
    let (log, files) = (ledger.fixture.log(), Snapshot::of(ledger));
    let mut now = Moment { log, batches, receipts, rounds, files };
    let mut moments = vec![now.clone()];
    for step in [&kinds[..], &kinds, &random, &kinds, &kinds[..1]].concat() {
        match step {
            Step::Post => {
                let first = now.batches.len();
                for time_ms in
                    (now_ms().max(now.log.last.log_time_ms + 1)..).take(rng.random_range(1..=3))
                {
                    let transactions =
                        ledger.transactions::<20>()[..rng.random_range(1..=20)].into();
                    now.batches.push(now.log.append(time_ms, transactions));
                }
                assert_eq!(ledger.post(&Vec::from_iter(&now.batches[first..])).await, Ok(0));
            }
            Step::Force => {
                let [transaction] = ledger.transactions();
                let Ok(Receipt(slot)) = ledger.force(&transaction).await else { panic!() };
                now.receipts.push((transaction, slot));
            }
            Step::Close => now.rounds.push(ledger.close().await),
        }
        if moments.len() == 6 {
            ledger.restart();
        }
        now.files = Snapshot::of(ledger);
        moments.push(now.clone());
    }
    moments
}

/// A file whose change from `old` to `new` was interrupted: each sector is as either has it.
fn torn(old: &Contents, new: &Contents, rng: &mut StdRng) -> Contents {
    let mut bytes = new.bytes.clone();
    let mut old_bytes = old.bytes.clone();
    old_bytes.resize(bytes.len(), 0);
    for (sector, old) in bytes.chunks_mut(SECTOR_BYTES).zip(old_bytes.chunks(SECTOR_BYTES)) {
        if rng.random() {
            sector.copy_from_slice(old);
        }
    }
    let len = *[new.len, rng.random_range(old.len.min(new.len)..=new.len)].choose(rng).unwrap();
    bytes.truncate(len);
    Contents { bytes, len }
}

/// The files after the power fails between the last of `past` and `next`. A step writes the
/// ledger's own files, then the store's log, and then the commit point in the safety files.
fn power_loss(past: &[Moment], next: &Moment, rng: &mut StdRng) -> Snapshot {
    let (mut files, interrupted) = (past.last().unwrap().files.clone(), rng.random_range(0..=2));
    for (name, old) in &mut files.0 {
        let stage = match name {
            _ if !name.contains("/batches/") => 0,
            _ if name.ends_with(".log") => 1,
            _ => 2,
        };
        if UNSYNCED.contains(&name.as_str()) {
            *old = past.choose(rng).unwrap().files.0[name].clone();
        } else if stage < interrupted {
            *old = next.files.0[name].clone();
        } else if stage == interrupted && stage < 2 {
            *old = torn(old, &next.files.0[name], rng);
        }
    }
    files
}

impl Fault {
    fn strike(self, name: &str, files: &mut Snapshot, sources: [&Snapshot; 2], rng: &mut StdRng) {
        let [earlier, foreign] = sources.map(|files| files.0.get(name).cloned());
        let others = Vec::from_iter(files.0.values().cloned());
        let file = files.0.get_mut(name).unwrap();
        let used = file.bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
        let from = if self == Self::BadBitAtTheEnd { used.saturating_sub(100) } else { 0 };
        let at = rng.random_range(from..used.max(1));
        match self {
            Self::BadBit | Self::BadBitAtTheEnd if used > 0 => {
                file.bytes[at] ^= 1 << rng.random_range(0..8);
            }
            Self::ZeroedBlock if used > 0 => {
                file.bytes.chunks_mut(4096).nth(at / 4096).unwrap().fill(0);
            }
            Self::Truncated => *file = file.bytes[..at].to_vec().into(),
            Self::Deleted => drop(files.0.remove(name)),
            Self::Stale => *file = earlier.unwrap_or_default(),
            Self::Foreign => *file = foreign.unwrap_or_default(),
            Self::Misnamed => *file = others.choose(rng).unwrap().clone(),
            _ => {}
        }
    }

    /// A start may refuse a misplaced or unreadable file, if it then leaves every record in place.
    /// Nothing else may stop it.
    fn start(self, ledger: &mut TestLedger, name: &str, files: &Snapshot) {
        let (path, away) = (ledger.file(name), ledger.file("away"));
        if self == Self::Unreadable && name.contains("/batches/") {
            let _failing = FailingReads::of(&path, 0..u64::MAX);
            _ = ledger.start();
            ledger.stop();
        } else if self == Self::Unreadable {
            fs::rename(&path, &away).unwrap();
            fs::create_dir(&path).unwrap();
            _ = ledger.start();
            ledger.stop();
            _ = fs::remove_dir(&path);
            fs::rename(&away, &path).unwrap();
        }
        if let Err(error) = ledger.start() {
            assert!(matches!(self, Self::Foreign | Self::Misnamed), "{error}");
            let mut kept = Snapshot::of(ledger).0.into_iter();
            assert!(kept.all(|(name, it)| name.contains("/batches/") || files.0[&name] == it));
            fs::remove_file(path).unwrap();
            ledger.start().unwrap();
        }
    }
}

impl Moment {
    /// The first transaction of each batch, and what the ledger must prove of it.
    fn posted(&self, settled: Height) -> impl Iterator<Item = (&Transaction, Proven)> {
        self.batches.iter().map(move |batch| {
            let proven = if batch.header().height <= settled { Settled } else { Posted };
            (&batch.entries.transactions()[0], proven(batch.header().first))
        })
    }

    /// Every answer is the acknowledged one.
    async fn check(&self, ledger: &TestLedger) {
        let expect = |answer: Result<Proven, Code>, expected| assert_eq!(answer, Ok(expected));
        let status = ledger.base().status().await.unwrap();
        let last = status.final_round.unwrap().header;
        assert!(status.posted_height >= self.log.last.height);
        assert!(last.round.0 >= self.rounds.len() as u64);
        for inbox in &self.rounds {
            assert_eq!(&ledger.inbox(inbox.round.header.round).await, inbox);
        }
        for (transaction, slot) in &self.receipts {
            expect(ledger.force(transaction).await, Receipt(*slot));
        }
        for (transaction, proven) in self.posted(last.settled_height) {
            expect(ledger.inclusion(transaction).await, proven);
            let (Settled(position) | Posted(position)) = proven else { unreachable!() };
            expect(ledger.inclusion_at(position).await.map(|(_, proven)| proven), proven);
        }
    }

    /// Does what a poster would, until the ledger asks for nothing more.
    async fn repost(&self, ledger: &TestLedger) {
        eventually("the ledger has every batch", async || {
            let status = ledger.base().status().await.unwrap();
            for height in (status.damaged.start.0..status.damaged.end.0).rev() {
                _ = ledger.post(&[&self.batches[height as usize - 1]]).await;
            }
            let rest = Vec::from_iter(&self.batches[status.posted_height.0 as usize..]);
            let is_done = ledger.post(&rest).await.is_ok();
            // Reading every batch finds the damage that the scrubber has not reached yet.
            for batch in &self.batches {
                _ = ledger.inclusion_at(batch.header().first).await;
            }
            is_done && ledger.metric("damaged_batches").await == 0
        })
        .await;
    }

    /// It gives a new slot, closes a round with every receipt in its place, and settles the log.
    async fn check_progress(&self, ledger: &TestLedger, log: &Log) {
        let [new] = ledger.transactions();
        let Ok(Receipt(slot)) = ledger.force(&new).await else { panic!("it forces nothing") };
        let round = ledger.close().await.round.header;
        assert_eq!(round.settled_digest, log.last.digest());
        for (transaction, slot) in self.receipts.iter().chain([&(new, slot)]) {
            assert_eq!(ledger.inclusion(transaction).await, Ok(SettledAhead(*slot)));
        }
        for (transaction, proven) in self.posted(round.settled_height) {
            assert_eq!(ledger.force(transaction).await, Ok(proven));
        }
    }
}

async fn sweep(fault: Fault) {
    let seed = std::env::var("SWEEP_SEED").map_or(1, |seed| seed.parse().unwrap());
    let rng = &mut StdRng::seed_from_u64(seed << 8 | fault as u64);
    let foreign = history(&mut TestLedger::new(), rng).await.pop().unwrap().files;
    let mut ledger = TestLedger::new();
    let moments = history(&mut ledger, rng).await;
    let names = BTreeSet::from_iter(moments[7].files.0.keys());
    for (name, loses_power) in names.into_iter().flat_map(|name| [(name, false), (name, true)]) {
        let at = rng.random_range(7..moments.len() - 1);
        println!("SWEEP_SEED={seed}: {fault:?} {name} after step {at}, power loss: {loses_power}");
        let (past, now, next) = (&moments[..=at], &moments[at], &moments[at + 1]);
        let mut files = if loses_power { power_loss(past, next, rng) } else { now.files.clone() };
        fault.strike(name, &mut files, [&past[..at].choose(rng).unwrap().files, &foreign], rng);
        files.put_back(&mut ledger);

        fault.start(&mut ledger, name, &files);
        now.check(&ledger).await;
        next.repost(&ledger).await;
        now.check(&ledger).await;
        now.check_progress(&ledger, &next.log).await;
        eventually("both copies are whole again", async || {
            let read = |name, copy: usize| fs::read(&ledger.copies(name)[copy]).unwrap();
            ["headers", "forced", "rounds"].iter().all(|name| read(name, 0) == read(name, 1))
        })
        .await;
    }
}

macro_rules! sweeps {
    ($($name:ident: $fault:ident,)*) => {$(
        // The clients must run while the ledger stops, or it waits for their connections.
        #[tokio::test(flavor = "multi_thread", worker_threads = 1)]
        async fn $name() {
            sweep(Fault::$fault).await;
        }
    )*};
}

sweeps! {
    a_bad_bit_in_any_file_loses_nothing: BadBit,
    a_bad_bit_at_the_end_of_any_file_loses_nothing: BadBitAtTheEnd,
    a_zeroed_block_in_any_file_loses_nothing: ZeroedBlock,
    any_truncated_file_loses_nothing: Truncated,
    any_deleted_file_loses_nothing: Deleted,
    any_stale_file_loses_nothing: Stale,
    any_file_of_another_ledger_loses_nothing: Foreign,
    any_file_under_another_name_loses_nothing: Misnamed,
    any_file_that_one_start_cannot_read_loses_nothing: Unreadable,
}
