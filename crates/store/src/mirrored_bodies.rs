//! The newest bodies, kept a second time in the mirror (W19).
//!
//! A vote promises that its block is on disk (V7). If every voter's log is lost, these copies are
//! all that is left of the batches that were confirmed and not yet posted.

use std::{fs::File, io::Write, path::PathBuf, sync::Arc};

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

impl MirroredBodies {
    /// Also returns the intact bodies that are `wanted`, oldest first. Damage costs the rest of its
    /// file, which is only a second copy.
    pub fn open(
        mirror: Arc<Directory>,
        committee: Digest,
        mut wanted: impl FnMut(&Body) -> bool,
    ) -> Result<(Self, Vec<Body>), Error> {
        let (mut number, mut count, mut bytes, mut bodies) = (1, 0, 0, Vec::new());
        for found in mirror.numbers(Kind::Bodies)? {
            let whole = Bytes::from(read_file(&mirror.numbered(Kind::Bodies, found))?);
            let mut rest = whole.clone();
            (number, count, bytes) = (found, 0, 0);
            while let Some(body) = decode(committee, &mut rest) {
                (count, bytes) = (count + 1, whole.len() - rest.len());
                bodies.extend(Some(body).filter(&mut wanted));
            }
        }
        let file = open_at(&mirror, number, bytes)?;
        Ok((Self { mirror, committee, number, count, file }, bodies))
    }

    /// Appends the bodies among these records, and syncs them.
    pub fn append(&mut self, records: &[Record]) -> Result<(), Error> {
        if self.count >= MIRRORED_BODIES {
            for old in self.mirror.numbers(Kind::Bodies)?.into_iter().filter(|&it| it < self.number)
            {
                self.mirror.remove(Kind::Bodies, old)?;
            }
            (self.number, self.count) = (self.number.wrapping_add(1), 0);
            self.file = open_at(&self.mirror, self.number, 0)?;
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

/// Creates the file if need be, and cuts off what a crash or damage has left after `bytes`.
fn open_at(mirror: &Directory, number: u64, bytes: usize) -> Result<File, Error> {
    let path = mirror.numbered(Kind::Bodies, number);
    let file = File::options().append(true).create(true).open(&path).at(&path)?;
    file.set_len(bytes as u64).at(&path)?;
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
