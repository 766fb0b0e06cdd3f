//! Importing a mirror of format version 6 (W22), which held its own copies of the newest bodies and
//! of the batches that were not settled. If `data` was lost, they are the only ones.
//!
//! A start writes the bodies to the log. The batches cannot be written there at once, because a log
//! that began with them would lack the ids of the batches before (R4). So the member fetches them
//! from here, and checks them like any others. The old files are only read, until they are deleted.

use std::{
    collections::BTreeSet,
    fs,
    path::PathBuf,
    sync::{Arc, Mutex, MutexGuard},
};

use bytes::Bytes;
use larkspur_chain::{Body, Checkpoint};
use larkspur_proof::{Batch, Digest, Height, codec::Codec};

use crate::{
    block_file::file_bytes,
    checksum::{CHECKSUM_BYTES, unseal},
    directory::{Directory, Kind},
    error::{Error, NO_PANIC, UnlessDamaged},
    log::Log,
    reads::read_file,
    tail::Tail,
};

/// The most batches that one pass of the maintenance looks at.
const BATCHES_A_PASS: usize = 256;
/// Version 6 wrote this many copies at a time, each to a temporary file.
const TEMPORARY_FILES: usize = 8;
const NOTES: [&str; 2] = ["settled", "signed-posted"];

/// The files of version 6 that a mirror still has.
pub struct OldMirror {
    mirror: Arc<Directory>,
    committee: Digest,
    left: Mutex<Left>,
}

struct Left {
    batches: BTreeSet<Height>,
    body_files: Vec<BodyFile>,
}

struct BodyFile {
    number: u64,
    highest: Height,
    /// Whether it could be read to its end.
    is_intact: bool,
}

impl OldMirror {
    /// `None` if there is no mirror, or it has no such files. It changes nothing.
    pub fn find(directory: &Directory, committee: Digest) -> Result<Option<Self>, Error> {
        let Some(mirror) = directory.mirror() else { return Ok(None) };
        let batches = mirror.numbers(Kind::OldBatch)?.into_iter().map(Height).collect();
        let mut left = Left { batches, body_files: Vec::new() };
        for number in mirror.numbers(Kind::OldBodies)? {
            let (bodies, is_intact) = read_bodies(&mirror, committee, number)?;
            let highest = bodies.iter().map(|body| body.height).max().unwrap_or_default();
            left.body_files.push(BodyFile { number, highest, is_intact });
        }
        let has_any = !left.batches.is_empty() || !left.body_files.is_empty();
        Ok(has_any.then(|| Self { mirror, committee, left: Mutex::new(left) }))
    }

    /// The bodies that a log with this `tail` lacks, oldest first.
    pub fn bodies_beyond(&self, tail: &Tail) -> Result<Vec<Body>, Error> {
        let (mut wanted, mut seen) = (Vec::new(), BTreeSet::new());
        for file in self.left().body_files.iter().filter(|it| it.highest > tail.certified) {
            let (mut bodies, _) = read_bodies(&self.mirror, self.committee, file.number)?;
            bodies.retain(|it| tail.wants_body(it.height, &it.key));
            wanted.extend(bodies.into_iter().filter(|it| seen.insert((it.height, it.key))));
        }
        Ok(wanted)
    }

    /// The most that the import adds to a log with this `tail`.
    pub fn bytes_beyond(&self, tail: &Tail) -> Result<u64, Error> {
        let left = self.left();
        let batches = left.batches.range(tail.certified.next()..).map(|it| self.path_of(*it));
        let bodies = left.body_files.iter().filter(|it| it.highest > tail.certified);
        let bodies = bodies.map(|it| self.mirror.numbered(Kind::OldBodies, it.number));
        batches.chain(bodies).map(|path| file_bytes(&path)).sum()
    }

    /// The batch at `height`, if there is an intact copy. Its certificate is not verified.
    pub fn batch(&self, height: Height) -> Option<Batch> {
        let sealed = Bytes::from(read_file(&self.path_of(height)).ok()?);
        let label = [self.committee.to_bytes(), height.to_bytes()].concat();
        Batch::from_bytes(sealed.slice_ref(unseal(&sealed)?.strip_prefix(&label[..])?)).ok()
    }

    /// How many batches are yet to be imported.
    pub fn batches_left(&self) -> u64 {
        self.left().batches.len() as u64
    }

    /// Deletes some files that the log has superseded, and says whether more can go at once. Call
    /// it only while both directories have the whole log.
    pub fn retire(&self, log: &Log) -> Result<bool, Error> {
        if self.left().batches.is_empty() && self.left().body_files.is_empty() {
            return Ok(false);
        }
        let newest = log.catalog().newest_height();
        let settled = settled_height(log, newest)?;
        let held = log.catalog().heights().map_or(Height(0)..=Height(0), |it| it);
        let candidates = {
            let batches = &self.left().batches;
            let is_candidate = |it: &&Height| {
                **it <= settled || (held.contains(it) && !log.catalog().missing.contains(it))
            };
            Vec::from_iter(batches.iter().filter(is_candidate).take(BATCHES_A_PASS).copied())
        };
        let mut retired = 0;
        for height in candidates {
            let read = || log.read(height, |stored| log.batch_bytes(stored));
            if height <= settled || read().unless_damaged_or_unread()?.flatten().is_some() {
                self.mirror.remove(Kind::OldBatch, height.0)?;
                self.left().batches.remove(&height);
                retired += 1;
            }
        }
        self.retire_bodies(newest)?;
        if self.left().batches.is_empty() && self.left().body_files.is_empty() {
            let temporary = (0..TEMPORARY_FILES).map(|slot| format!("copy-{slot}.next"));
            for name in temporary.chain(NOTES.map(String::from)) {
                // Nothing reads them, so one that stays does no harm.
                _ = fs::remove_file(self.mirror.named(&name));
            }
            tracing::info!("the mirror is imported");
        }
        Ok(retired == BATCHES_A_PASS)
    }

    /// A file goes once every height in it is certified. One that is damaged is set aside (W16).
    fn retire_bodies(&self, certified: Height) -> Result<(), Error> {
        let done =
            Vec::from_iter(self.left().body_files.extract_if(.., |it| it.highest <= certified));
        done.into_iter().try_for_each(|BodyFile { number, is_intact, .. }| match is_intact {
            true => self.mirror.remove(Kind::OldBodies, number),
            false => self.mirror.move_aside([self.mirror.numbered(Kind::OldBodies, number)]),
        })
    }

    fn path_of(&self, height: Height) -> PathBuf {
        self.mirror.numbered(Kind::OldBatch, height.0)
    }

    fn left(&self) -> MutexGuard<'_, Left> {
        self.left.lock().expect(NO_PANIC)
    }
}

/// How far the batch at `height` shows the log to be settled.
fn settled_height(log: &Log, height: Height) -> Result<Height, Error> {
    let batch = log.read(height, |stored| log.batch(stored)).unless_damaged_or_unread()?;
    let checkpoint = batch.flatten().and_then(|it| Checkpoint::from_bytes(it.checkpoint).ok());
    Ok(checkpoint.map_or(Height(0), |it| it.state.settled_height))
}

/// The bodies of one file up to its first bad record, and whether that is all of it.
fn read_bodies(
    mirror: &Directory,
    committee: Digest,
    number: u64,
) -> Result<(Vec<Body>, bool), Error> {
    let mut rest = Bytes::from(read_file(&mirror.numbered(Kind::OldBodies, number))?);
    let mut bodies = Vec::new();
    while !rest.is_empty() {
        let Some(body) = decode(committee, &mut rest) else { return Ok((bodies, false)) };
        bodies.push(body);
    }
    Ok((bodies, true))
}

/// The next record, if it is intact. Nothing after a bad one may be read, by a search or by its length:
/// clients choose most of a body's bytes, and could put a false record where either leads.
fn decode(committee: Digest, input: &mut Bytes) -> Option<Body> {
    let record = input.clone();
    let is_ours = Digest::read(input).ok()? == committee;
    let (height, key) = (Height::read(input).ok()?, Digest::read(input).ok()?);
    let length = usize::try_from(u64::read(input).ok()?).ok()?;
    let is_whole = length <= input.len().checked_sub(CHECKSUM_BYTES)?;
    let sealed = (is_ours && is_whole).then(|| input.split_to(length + CHECKSUM_BYTES))?;
    unseal(&record[..record.len() - input.len()])?;
    Some(Body { height, key, parts: vec![sealed.slice(..length)] })
}
