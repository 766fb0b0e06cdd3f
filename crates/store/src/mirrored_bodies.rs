//! The newest bodies, kept a second time in the mirror (W19).
//!
//! A vote promises that its block is on disk (V7). If every voter's log is lost, these copies are
//! all that is left of the newest batches that were confirmed.

use std::{collections::BTreeSet, fs::File, io::Write, path::PathBuf, sync::Arc};

use bytes::Bytes;
use larkspur_chain::{Body, MIRRORED_BODIES, Record};
use larkspur_proof::{Digest, Height, codec::Codec};

use crate::{
    checksum::{CHECKSUM_BYTES, seal, unseal},
    directory::{Directory, Kind},
    error::{At, Error},
    reads::read_file,
};

/// Appends to the newest of two files, and deletes the older when it begins a third.
pub struct MirroredBodies {
    mirror: Arc<Directory>,
    committee: Digest,
    /// The newest file's number, and how many bodies it has.
    number: u64,
    count: usize,
    file: File,
}

/// What a start found in the files.
#[derive(Default)]
pub struct Survey {
    pub held: BTreeSet<(Height, Digest)>,
    /// The bodies that the caller asked for, oldest first.
    pub wanted: Vec<Body>,
    pub damage: Vec<Error>,
}

impl MirroredBodies {
    /// Cuts each file off at its first bad record, and sets the rest aside in `data` (W16). In the
    /// newest file that may be what a crash has left, so only the older one counts as damaged.
    pub fn open(
        data: &Directory,
        mirror: Arc<Directory>,
        committee: Digest,
        mut is_wanted: impl FnMut(&Body) -> bool,
    ) -> Result<(Self, Survey), Error> {
        let (numbers, mut survey) = (mirror.numbers(Kind::Bodies)?, Survey::default());
        let (number, mut count) = (numbers.last().copied().unwrap_or(1), 0);
        for found in numbers {
            let path = mirror.numbered(Kind::Bodies, found);
            let whole = Bytes::from(read_file(&path)?);
            let (mut rest, mut bytes) = (whole.clone(), 0);
            while let Some(body) = decode(committee, &mut rest) {
                (count, bytes) = (count + usize::from(found == number), whole.len() - rest.len());
                survey.held.insert((body.height, body.key));
                survey.wanted.extend(Some(body).filter(&mut is_wanted));
            }
            if bytes < whole.len() {
                let name = path.with_added_extension(format!("from-{bytes}"));
                data.write_aside(&name, &whole[bytes..])?;
                open_to_append(&mirror, found)?.set_len(bytes as u64).at(&path)?;
                let damage = Error::damaged(&path, format!("the record at byte {bytes} is broken"));
                survey.damage.extend((found != number).then_some(damage));
            }
        }
        let file = open_to_append(&mirror, number)?;
        Ok((Self { mirror, committee, number, count, file }, survey))
    }

    /// Adds those of the log's uncertified `bodies` that are among the newest and were not `held`.
    /// Those below the highest that was held go in the older file, so they push nothing out.
    pub fn fill(
        &mut self,
        bodies: &[Body],
        held: &BTreeSet<(Height, Digest)>,
    ) -> Result<(), Error> {
        let highest = held.last().map_or(Height(0), |&(height, _)| height);
        let newest = bodies.iter().map(|body| body.height).fold(highest, Height::max);
        let is_lacking = |body: &&Body| {
            body.height.plus(MIRRORED_BODIES as u64) > newest
                && !held.contains(&(body.height, body.key))
        };
        let (older, newer): (Vec<_>, Vec<_>) =
            bodies.iter().filter(is_lacking).partition(|body| body.height < highest);
        if !older.is_empty() {
            let number = self.number.saturating_sub(1);
            let path = self.mirror.numbered(Kind::Bodies, number);
            let mut file = open_to_append(&self.mirror, number)?;
            let written =
                older.iter().try_for_each(|it| file.write_all(&encode(self.committee, it)));
            written.and_then(|()| file.sync_data()).at(&path)?;
        }
        let records = Vec::from_iter(newer.into_iter().cloned().map(Record::Body));
        if records.is_empty() { Ok(()) } else { self.append(&records) }
    }

    /// Appends the bodies among these records, and syncs them.
    pub fn append(&mut self, records: &[Record]) -> Result<(), Error> {
        if self.count >= MIRRORED_BODIES {
            for old in self.mirror.numbers(Kind::Bodies)?.into_iter().filter(|&it| it < self.number)
            {
                self.mirror.remove(Kind::Bodies, old)?;
            }
            (self.number, self.count) = (self.number.wrapping_add(1), 0);
            self.file = open_to_append(&self.mirror, self.number)?;
        }
        for record in records {
            let Record::Body(body) = record else { continue };
            self.file.write_all(&encode(self.committee, body)).at(&self.path())?;
            self.count += 1;
        }
        self.file.sync_data().at(&self.path())
    }

    fn path(&self) -> PathBuf {
        self.mirror.numbered(Kind::Bodies, self.number)
    }
}

/// Creates the file if need be.
fn open_to_append(mirror: &Directory, number: u64) -> Result<File, Error> {
    let path = mirror.numbered(Kind::Bodies, number);
    let file = File::options().append(true).create(true).open(&path).at(&path)?;
    mirror.sync()?;
    Ok(file)
}

fn encode(committee: Digest, body: &Body) -> Vec<u8> {
    let length = body.parts.iter().map(Bytes::len).sum::<usize>() as u64;
    let mut out = [committee.to_bytes(), body.height.to_bytes(), body.key.to_bytes()].concat();
    length.write(&mut out);
    body.parts.iter().for_each(|part| out.extend_from_slice(part));
    seal(out)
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
