//! How a start decides whether the safety state that it finds is the current one (W2).

use std::path::PathBuf;

use bytes::Bytes;
use larkspur_proof::codec::Codec;

use super::slots::{
    ALWAYS_WRITTEN, Contents, FILE_BYTES, Label, Sector, Slot, assemble, read_slots,
};
use crate::{
    block_file::BlockFile,
    error::{Damage, Error, UnlessDamaged},
    identity::StoreId,
};

/// The intact sectors of both files, whichever store they belong to.
pub struct SafetyFiles {
    paths: [PathBuf; 2],
    files: Vec<Sectors>,
}

/// What the two files hold for one store.
pub struct Found {
    /// The newest write that can be read whole, and its sequence number.
    pub newest: Option<(u64, Contents)>,
    /// Whether the files prove that no later write was ever completed.
    pub is_current: bool,
    /// The highest sequence number in any intact sector.
    pub last_sequence: u64,
    /// Whether the first file, which is never in a mirror, has missed a write that was completed.
    pub is_first_stale: bool,
    /// What is wrong with either file.
    pub damage: Vec<Damage>,
}

impl SafetyFiles {
    pub fn read(paths: [PathBuf; 2]) -> Result<Self, Error> {
        let read = |path| {
            let file = BlockFile::to_read(path);
            let bytes = file.and_then(|file| file.read(0, FILE_BYTES)).unless_damaged()?;
            Ok(Sectors(read_slots(&bytes.unwrap_or_else(Bytes::new))))
        };
        let files = paths.iter().cloned().map(read).collect::<Result<_, Error>>()?;
        Ok(Self { paths, files })
    }

    /// For each file, the store that most of its sectors name.
    pub fn stores(&self) -> impl Iterator<Item = Option<StoreId>> {
        self.files.iter().map(|file| {
            let stores = || file.labels().map(|label| label.store);
            stores().max_by_key(|store| stores().filter(|it| it == store).count())
        })
    }

    pub fn find(&self, store: StoreId) -> Result<Found, Error> {
        let files = [0, 1].map(|file| self.files[file].only_of(store));
        let [a, b] = &files;
        let pairs = a.0.iter().zip(&b.0).flat_map(|(a, b)| [(a, b), (b, a)]);
        let newest = pairs.filter_map(|(a, b)| assemble(a, b)).max_by_key(|write| write.0);
        let sequences = files.iter().flat_map(Sectors::labels).map(|label| label.sequence);
        let last_sequence = sequences.max().unwrap_or(0);
        let is_current = newest.as_ref().is_some_and(|&(newest, _)| {
            // A write begins only once the one before is complete in both files.
            last_sequence - newest <= 1
                && is_unfinished(&files, newest.wrapping_add(1), last_sequence)
        });
        // A start replaces the first file and then the second, and may have been stopped in between.
        let is_first_stale = a.is_stale(last_sequence);
        let is_second_stale = b.is_stale(last_sequence) && !a.is_as_started(last_sequence);
        let files = files.iter().zip([is_first_stale, is_second_stale]);
        let damage = self.paths.iter().zip(files).filter_map(|(path, (file, is_stale))| {
            let what = match file.0.iter().flatten().all(Option::is_some) {
                false => "this copy of the safety state is not intact, or is another store's",
                true if is_stale => "this copy of the safety state is stale",
                true => return None,
            };
            Some(Damage { path: path.clone(), what: what.into() })
        });
        let decode = |(sequence, bytes)| match Contents::from_bytes(bytes) {
            Ok(contents) => Ok((sequence, contents)),
            Err(_) => Err(Error::Unreadable(self.paths[0].clone())),
        };
        let newest = newest.map(decode).transpose()?;
        Ok(Found { newest, is_current, last_sequence, is_first_stale, damage: damage.collect() })
    }
}

/// Whether the files prove that write number `next` was never completed.
///
/// The proof is an intact, older sector where that write goes, which a power loss leaves and damage
/// does not. But a file that has lost writes has such sectors too. So a file that is known to be
/// stale proves nothing, and no file is believed against one in which the write may be complete.
fn is_unfinished(files: &[Sectors; 2], next: u64, last_sequence: u64) -> bool {
    let begun = |file: &Sectors| file.labels().find(|label| label.sequence == next);
    let sectors = files.iter().find_map(begun).map_or(ALWAYS_WRITTEN, |it| it.sectors as usize);
    let lacks_part = |file: &Sectors| file.has_older_than(next, sectors);
    files.iter().any(|file| lacks_part(file) && !file.is_stale(last_sequence))
        && files.iter().all(|file| lacks_part(file) || begun(file).is_none())
}

/// The two slots of one file.
struct Sectors([Slot; 2]);

impl Sectors {
    fn labels(&self) -> impl Iterator<Item = Label> {
        self.0.iter().flatten().flatten().map(|sector| sector.label)
    }

    fn only_of(&self, store: StoreId) -> Self {
        Self(self.0.each_ref().map(|slot| {
            slot.iter().map(|sector| sector.clone().filter(|it| it.label.store == store)).collect()
        }))
    }

    /// Whether an earlier write remains in the first `sectors` of the slot that `sequence` goes to.
    fn has_older_than(&self, sequence: u64, sectors: usize) -> bool {
        let slot = &self.0[(sequence % 2) as usize];
        slot.iter().take(sectors).flatten().any(|sector| sector.label.sequence < sequence)
    }

    /// Whether a start wrote it, as number `sequence`, and nothing since. The other slot is then blank.
    fn is_as_started(&self, sequence: u64) -> bool {
        let is_blank = |sector: &Sector| {
            sector.label.sequence.wrapping_add(1) == sequence
                && sector.payload.iter().all(|&it| it == 0)
        };
        let other = &self.0[(sequence.wrapping_add(1) % 2) as usize];
        other.iter().all(|sector| sector.as_ref().is_some_and(is_blank))
    }

    /// Whether it has missed a write that was completed, given that `last_sequence` was begun.
    fn is_stale(&self, last_sequence: u64) -> bool {
        let completed = [1, 2].map(|back| last_sequence.saturating_sub(back));
        completed.into_iter().any(|sequence| self.has_older_than(sequence, ALWAYS_WRITTEN))
    }
}
