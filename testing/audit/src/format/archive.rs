//! docs/spec/archive.md: the names and contents of an archive's objects.

use anyhow::{Context, Result, ensure};

use super::{Certified, Committee, Digest, FinalRound, Inbox, Input, decode, merkle};

pub const CHUNK_HEIGHTS: u64 = 32;

pub fn name(folder: &str, number: u64) -> String {
    format!("{folder}/{:08}/{:04}", number / 10_000, number % 10_000)
}

/// What is inside the frame of the object that has this name.
pub fn contents<'a>(name: &str, object: &'a [u8], committee: &Committee) -> Result<&'a [u8]> {
    let (framed, checksum) = object.split_last_chunk().context("no checksum")?;
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(name.as_bytes());
    hasher.update(framed);
    ensure!(hasher.finalize() == u32::from_be_bytes(*checksum), "wrong checksum");
    let mut input = Input(framed);
    input.expect(match name.split('/').next() {
        Some("batches") => b"LKAB\x01",
        Some("headers") => b"LKAH\x01",
        Some("rounds") => b"LKAR\x01",
        _ => b"LKAT\x01",
    })?;
    input.expect(&committee.network)?;
    Ok(input.0)
}

/// The last header and the last round that the archive says it has.
pub fn head(contents: &[u8]) -> Result<(Certified<'_>, u64)> {
    decode(contents, |input| Ok((Certified::read(input)?, input.u64()?)))
}

/// Each header of a chunk, with its body.
pub fn chunk<'a>(headers: &'a [u8], bodies: &'a [u8]) -> Result<Vec<(Certified<'a>, &'a [u8])>> {
    decode(headers, |headers| {
        ensure!(u64::from(headers.u32()?) == CHUNK_HEIGHTS, "not a whole chunk");
        decode(bodies, |bodies| {
            let batch = |_| Ok((Certified::read(headers)?, bodies.take(headers.u32()? as usize)?));
            (0..CHUNK_HEIGHTS).map(batch).collect()
        })
    })
}

/// A round of up to 2^20 headers, whose forced transactions and list of headers are its own.
pub fn round(contents: &[u8], committee: &Committee) -> Result<FinalRound> {
    decode(contents, |input| {
        let (inbox, leaves) = (Inbox::read(input)?, input.u64()?);
        inbox.verify(committee)?;
        let peaks = (0..leaves.count_ones()).map(|_| input.array()).collect::<Result<_>>()?;
        let mut tree = merkle::Tree { peaks, leaves };
        for _ in 0..input.u32()? {
            let digest: Digest = input.array()?;
            tree.push(merkle::header_leaf(&digest));
        }
        ensure!(tree.root() == inbox.round.settled_root, "it lists other headers");
        Ok(inbox.round)
    })
}
