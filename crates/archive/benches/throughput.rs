//! How fast an archive is written, read back, read and verified, four chunks at a time.
//!
//! `cargo bench -p larkspur-archive -- URL [CHUNKS [TRANSACTIONS_PER_BATCH]]`, on an empty archive.
//! The default is the batches of 250,000 transactions a second, of 382 bytes each.

use std::{env, time::Instant};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use larkspur_archive::{Access, Archive, Chunk, EncodedChunk, Head, Location};
use larkspur_proof::{Height, Round, TransactionDraft, Via, codec::Codec, fixtures::Fixture};

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut arguments = env::args().skip(1).filter(|it| it != "--bench");
    let location: Location = arguments.next().ok_or("give the URL of an empty archive")?.parse()?;
    let chunks: u64 = arguments.next().map_or(Ok(16), |it| it.parse())?;
    let per_batch: u64 = arguments.next().map_or(Ok(5_489), |it| it.parse())?;
    let (fixture, heights) = (Fixture::new(31), chunks * Chunk::LEN);
    let store = location.open(Access::Write, |name| env::var(name).ok())?;
    let archive = &Archive::new(store, fixture.committee.clone());

    // Every batch has the same transactions. Their payloads do not compress.
    let sign = |salt: u64| {
        let (network, payload) = (fixture.committee.network(), &rand::random::<[u8; 256]>());
        TransactionDraft { network, via: Via::Either, expiry_ms: 0, salt, payload }
            .sign(&fixture.sender)
    };
    let (transactions, mut log) = (Vec::from_iter((0..per_batch).map(sign)), fixture.log());
    let batches = (1..=heights).map(|time_ms| log.append(time_ms, transactions.clone()).to_bytes());
    let batches = &Vec::from_iter(batches.map(Bytes::from));
    let megabytes = batches.iter().map(Bytes::len).sum::<usize>() as f64 / 1e6;
    let report = |what: &str, since: Instant| {
        let seconds = since.elapsed().as_secs_f64();
        let (bytes, batches) = (megabytes / seconds, heights as f64 / seconds);
        println!("{what}: {bytes:.0} MB/s, {batches:.0} batches/s");
    };
    let encode = async |number: u64| {
        let own = batches.chunks(Chunk::LEN as usize).nth(number as usize).unwrap().to_vec();
        tokio::task::spawn_blocking(move || EncodedChunk::new(Chunk(number), own))
            .await
            .unwrap()
            .unwrap()
    };

    let started = Instant::now();
    let write = async |number| archive.write_chunk(&encode(number).await).await;
    stream::iter(0..chunks).map(write).buffered(4).try_collect::<()>().await?;
    report("write", started);
    archive
        .write_head(&Head { certified: encode(chunks - 1).await.last().clone(), round: Round(0) })
        .await?;

    let started = Instant::now();
    let confirm = async |number| archive.confirm_chunk(&encode(number).await).await;
    stream::iter(0..chunks).map(confirm).buffered(4).try_collect::<()>().await?;
    report("read back", started);

    let started = Instant::now();
    archive.batches(Height(1), heights.try_into()?).map_ok(drop).try_collect::<()>().await?;
    report("read", started);

    let started = Instant::now();
    let verified = archive.verify(Height(1), None, |fault| panic!("{fault}")).await?;
    assert_eq!(verified.batches, heights);
    report("verify", started);
    Ok(())
}
