//! Prints what catching up costs a transaction, from whole batches and from bare parts.
//!
//!     cargo run --release -p larkspur-store --example catch_up -- [DIRECTORY]
//!
//! One store serves the batches. A second decodes them, claims their ids and syncs them, one at a time.
//! Each has 8,000 transactions of 382 bytes, in parts of 250.

use std::{
    env,
    error::Error,
    path::Path,
    time::{Duration, Instant},
};

use bytes::Bytes;
use larkspur_chain::{BareEntries, IdIndex, PartialBatch, Record, Source, UncertifiedBatch, Write};
use larkspur_proof::{
    Batch, Entries, Height, PublicKey, Signature, TransactionDraft, Via,
    codec::Codec,
    fixtures::{Fixture, in_bundles},
};
use larkspur_store::{Options, Reader, Store};
use tempfile::TempDir;

/// The allocator that a member runs with.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BATCHES: u64 = 100;
const PARTS: usize = 32;
const PART_SLOTS: usize = 250;
const TRANSACTIONS: u128 = BATCHES as u128 * (PARTS * PART_SLOTS) as u128;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

fn main() -> Result<()> {
    let parent = env::args().nth(1).map_or_else(env::temp_dir, Into::into);
    let fixture = Fixture::new(4);
    let (_dir, mut store) = open(&fixture, &parent)?;
    let (mut log, part) = (fixture.log(), "1".repeat(PART_SLOTS));
    for height in 1..=BATCHES {
        let transaction = |salt| {
            let (network, expiry_ms) = (fixture.committee.network(), 20 * height + 30_000);
            TransactionDraft { network, via: Via::Either, expiry_ms, salt, payload: &[0; 256] }
                .sign_with(PublicKey([0; _]), |_| Signature([0; _]))
        };
        let transactions = (0..(PARTS * PART_SLOTS) as u64).map(transaction).collect();
        let entries = in_bundles(Entries::new(transactions, Vec::new()), &[&part[..]; PARTS]);
        let batch = log.append_with(20 * height, entries, |_| ());
        let record = Record::Batch(UncertifiedBatch::of(&batch), Source::Inline);
        commit(&mut store, vec![record, Record::Certificate(batch.certified)])?;
    }
    for is_bare in [false, true] {
        let (_dir, mut behind) = open(&fixture, &parent)?;
        catch_up(&store.reader, &mut behind, is_bare)?;
    }
    Ok(())
}

fn open(fixture: &Fixture, parent: &Path) -> Result<(TempDir, Store)> {
    let dir = tempfile::tempdir_in(parent)?;
    let store = Store::open(dir.path(), fixture.committee.clone(), Options::default())?;
    Ok((dir, store))
}

fn commit(store: &mut Store, records: Vec<Record>) -> Result<()> {
    Ok(store.writer.commit(&Write { records, safety_state: Bytes::new() })?)
}

fn catch_up(source: &Reader, behind: &mut Store, is_bare: bool) -> Result<()> {
    let (mut times, mut sent) = ([Duration::ZERO; 4], 0);
    for height in (1..=BATCHES).map(Height) {
        let mut started = Instant::now();
        let mut lap =
            |step: usize| times[step] += std::mem::replace(&mut started, Instant::now()).elapsed();
        let bytes =
            if is_bare { source.bare_bytes(height)? } else { source.batch_bytes(height)? };
        let bytes = bytes.ok_or("the source has every batch")?;
        sent += bytes.len() as u128;
        lap(0);
        let (certified, entries, record) = if is_bare {
            let batch = PartialBatch::from_bytes(bytes)?;
            (batch.certified().clone(), batch.entries().clone(), Record::partial(&batch))
        } else {
            let batch = Batch::from_bytes(bytes)?;
            let record = Record::Batch(UncertifiedBatch::of(&batch), Source::Inline);
            (batch.certified, BareEntries::of(&batch.entries).into(), record)
        };
        lap(1);
        assert!(behind.ids.claim_all(certified.header.first_index, &entries)?);
        lap(2);
        commit(behind, vec![record, Record::Certificate(certified)])?;
        lap(3);
    }
    let [serve, decode, index, write] = times.map(|it| it.as_nanos() / TRANSACTIONS);
    let (form, bytes) = (if is_bare { "bare" } else { "whole" }, sent as f64 / TRANSACTIONS as f64);
    println!(
        "{form}: {bytes:.1} bytes, {serve} ns to serve, {decode} to decode, {index} to index, {write} to write"
    );
    Ok(())
}
