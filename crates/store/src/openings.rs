//! The file `openings`: what a member needs to show the opening behind each of its shares (A4).
//!
//! It is a sequence of records, each with a [`ChainLink`]. The member may be the only honest one that
//! has them, so every append holds its records twice, a block apart, and a start skips what is damaged.
//!
//! A member with a mirror has the file in both directories, and a start reads both (W19).
//!
//! That search looks inside damaged records, and a leader chooses 2 KiB of a link. So each link is
//! masked with random bytes that are drawn afterwards, and nobody can plant a record in one.

use std::{
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use larkspur_chain::{ChainLink, Openings};
use larkspur_proof::{Digest, Height, codec::Codec};

use crate::{
    checksum::{CHECKSUM_BYTES, seal, unseal},
    directory::OPENINGS,
    durable::AppendFile,
    error::{At, Error, NO_PANIC},
    reads::read_file,
};

/// The file is written anew when it is this much longer than what is still needed.
const MAX_STALE_BYTES: usize = 1 << 20;
/// Room that is set aside for the file, so that a disk that fills does not stop the next change of view.
const RESERVED_BYTES: u64 = 4 << 20;
/// A record is this marker, the length of a link, a mask, the masked link, and a checksum of all four.
const MARKER: &[u8] = b"LKO2";
const MASK_BYTES: usize = 16;
/// Earlier builds wrote records with this marker and no mask.
const UNMASKED_MARKER: &[u8] = b"LKO1";
/// Zeros between the two copies, so that no block of the disk holds a part of both.
const GAP: &[u8] = &[0; 4096];

/// A member's [`Openings`], in memory and on disk.
pub struct OpeningsFile {
    kept: Arc<Mutex<Openings>>,
    unsaved: Mutex<Vec<u8>>,
    /// Locked for a whole sync, so that a second caller waits for the first.
    copies: Mutex<Vec<AppendFile>>,
}

impl OpeningsFile {
    /// Reads the file in a store's directory, which must be open. A failed read is an error (W15).
    /// Damage stays where it is (W16), and the links that are still needed are saved again.
    pub fn open(dir: &Path, certified: Height) -> Result<Self, Error> {
        Self::open_copies(&[dir.into()], certified)
    }

    /// The same for a file in each of `dirs`. If they differ, each gets what only the other has.
    pub(crate) fn open_copies(dirs: &[PathBuf], certified: Height) -> Result<Self, Error> {
        let (mut kept, mut copies, mut contents) = (Openings::default(), Vec::new(), Vec::new());
        let mut is_damaged = false;
        for path in dirs.iter().map(|dir| dir.join(OPENINGS)) {
            copies.push(AppendFile::open(&path).at(&path)?.reserving(RESERVED_BYTES));
            let bytes = read_file(&path)?;
            is_damaged |= read_links(&path, &bytes, &mut kept)?;
            contents.push(bytes);
        }
        kept.forget_up_to(certified);
        let differ = contents.iter().any(|it| *it != contents[0]);
        let unsaved = if is_damaged || differ { records(kept.links()) } else { Vec::new() };
        let kept = Arc::new(Mutex::new(kept));
        let file = Self { kept, unsaved: Mutex::new(unsaved), copies: Mutex::new(copies) };
        if differ {
            file.save()?;
        }
        Ok(file)
    }

    /// What is kept, saved or not.
    pub fn kept(&self) -> &Arc<Mutex<Openings>> {
        &self.kept
    }

    /// Keeps those of `links` that evidence may need. It does not block on the disk.
    pub fn add(&self, links: &[ChainLink]) {
        let mut kept = self.kept.lock().expect(NO_PANIC);
        let added = records(links.iter().filter(|link| kept.add(link)));
        self.unsaved.lock().expect(NO_PANIC).extend(added);
    }

    /// See [`Openings::recall`].
    pub fn recall(&self, first: Height, digests: &[Digest]) {
        self.kept.lock().expect(NO_PANIC).recall(first, digests);
    }

    /// Makes all that has been added durable. Except around a change of view, there is nothing to write.
    pub fn save(&self) -> Result<(), Error> {
        let mut copies = self.copies.lock().expect(NO_PANIC);
        // They stay unsaved if this fails, or else a second caller would take them for durable.
        let unsaved = self.unsaved.lock().expect(NO_PANIC).clone();
        if !unsaved.is_empty() {
            let bytes = twice(&unsaved);
            copies.iter_mut().try_for_each(|copy| copy.append(&bytes).at(copy.path()))?;
            self.unsaved.lock().expect(NO_PANIC).drain(..unsaved.len());
        }
        Ok(())
    }

    /// Call it once the certificate of that height is on disk.
    pub fn forget_up_to(&self, certified: Height) -> Result<(), Error> {
        let mut copies = self.copies.lock().expect(NO_PANIC);
        let needed = {
            let mut kept = self.kept.lock().expect(NO_PANIC);
            kept.forget_up_to(certified);
            records(kept.links())
        };
        for copy in copies.iter_mut().filter(|it| it.bytes() > 2 * needed.len() + MAX_STALE_BYTES) {
            match rewrite(copy, &needed) {
                // The old file still has reserved room.
                Err(Error::Full(_)) => {}
                written => written?,
            }
        }
        Ok(())
    }

    /// Presence (W21): writes each copy again that is gone, and says which was.
    pub(crate) fn restore_missing(&self) -> Result<Option<Error>, Error> {
        let mut damage = None;
        for copy in self.copies.lock().expect(NO_PANIC).iter_mut() {
            if !copy.is_in_place()? {
                let needed = records(self.kept.lock().expect(NO_PANIC).links());
                rewrite(copy, &needed)?;
                damage = Some(Error::damaged(copy.path(), "the file is missing or too short"));
            }
        }
        Ok(damage)
    }
}

/// Adds the intact records of one file to `kept`, and says whether it is damaged.
fn read_links(path: &Path, mut rest: &[u8], kept: &mut Openings) -> Result<bool, Error> {
    let mut damaged_bytes = 0;
    while let [first, others @ ..] = rest {
        if let Some((link, after)) = split_record(rest) {
            let link = ChainLink::from_bytes(Bytes::from(link));
            kept.add(&link.map_err(|_| Error::Unreadable(path.into()))?);
            rest = after;
        } else {
            damaged_bytes += usize::from(*first != 0);
            rest = others;
        }
    }
    if damaged_bytes > 0 {
        let (damage, remedy) = (path.display(), "using the other copy of each record");
        tracing::warn!(%damage, damaged_bytes, remedy, "found damage on the disk");
    }
    Ok(damaged_bytes > 0)
}

fn records<'a>(links: impl IntoIterator<Item = &'a ChainLink>) -> Vec<u8> {
    let record = |link: &ChainLink| {
        let mask: [u8; MASK_BYTES] = rand::random();
        let link = masked(&link.to_bytes(), &mask);
        seal([MARKER, &(link.len() as u32).to_be_bytes(), &mask, &link].concat())
    };
    links.into_iter().flat_map(record).collect()
}

/// Masks `bytes`, or unmasks them. An empty mask changes nothing.
fn masked(bytes: &[u8], mask: &[u8]) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    bytes.iter_mut().zip(mask.iter().cycle()).for_each(|(byte, mask)| *byte ^= mask);
    bytes
}

fn twice(records: &[u8]) -> Vec<u8> {
    [records, GAP, records].concat()
}

/// If `bytes` begin with an intact record: its link, and what follows the record.
fn split_record(bytes: &[u8]) -> Option<(Vec<u8>, &[u8])> {
    let (marker, rest) = bytes.split_at_checked(MARKER.len())?;
    let mask_bytes = match marker {
        MARKER => MASK_BYTES,
        UNMASKED_MARKER => 0,
        _ => return None,
    };
    let length = rest.first_chunk()?;
    let start = marker.len() + length.len();
    let end = start + mask_bytes + u32::from_be_bytes(*length) as usize + CHECKSUM_BYTES;
    let (record, after) = bytes.split_at_checked(end)?;
    let (mask, link) = unseal(record)?[start..].split_at(mask_bytes);
    Some((masked(link, mask), after))
}

fn rewrite(copy: &mut AppendFile, records: &[u8]) -> Result<(), Error> {
    let new = AppendFile::rewrite(copy.path(), &twice(records)).at(copy.path())?;
    *copy = new.reserving(RESERVED_BYTES);
    Ok(())
}
