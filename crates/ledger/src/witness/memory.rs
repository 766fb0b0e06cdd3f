//! What a witness has seen of the ledger, and the file in which that outlasts a restart (G22a).

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{Mutex, MutexGuard},
};

use bytes::Bytes;
use larkspur_api::v1;
use larkspur_proof::{
    Committee, Error, FinalRound, ForcedReceipt, Position, Round, codec::Codec, codec_of_fields,
};
use larkspur_store::{Error as StoreError, durable};
use tokio::sync::watch;

use super::backup::Backup;
use crate::draft::{Draft, StartNumber};

const FILE_NAME: &str = "ledger-seen";
/// Version 1 has no draft and no start number. The zeros that fill its slot say just that, so it is read in the same way.
const VERSION: u8 = 2;
/// The file has two slots, which are written in turn, so a torn write spares the one before. They
/// are longer than this only once the ledger's signatures need it.
const LEAST_SLOT_BYTES: usize = 4096;
const NO_PANIC: &str = "nothing panics while the lock is held";

/// The newest that the ledger has signed. Its files only grow, so a copy of them that lacks anything
/// older lacks one of these too.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Seen {
    pub(crate) round: Option<FinalRound>,
    /// The receipt for the highest slot of a later round.
    pub(crate) receipt: Option<ForcedReceipt>,
    /// It covers all that this witness has ever shown, on any disk. Only then may it vouch (G22b).
    pub(crate) is_complete: bool,
}

codec_of_fields!(Seen { round, receipt, is_complete });

impl Seen {
    pub(crate) fn decode(signed: v1::Signed) -> Result<Self, Error> {
        let (round, receipt) = (optional(signed.final_round)?, optional(signed.receipt)?);
        Ok(Self { round, receipt, is_complete: signed.complete })
    }

    pub(crate) fn encode(&self, start_number: Option<&StartNumber>) -> v1::Signed {
        v1::Signed {
            final_round: self.round.as_ref().map(Codec::to_bytes).unwrap_or_default().into(),
            receipt: self.receipt.as_ref().map(Codec::to_bytes).unwrap_or_default().into(),
            complete: self.is_complete,
            start_number: start_number.map(Codec::to_bytes).unwrap_or_default().into(),
        }
    }

    /// For what this node has saved itself, perhaps before the key was retired.
    pub(crate) fn verify(&self, committee: &Committee) -> Result<(), Error> {
        self.round.iter().try_for_each(|round| round.verify(committee))?;
        self.receipt.iter().try_for_each(|receipt| receipt.verify(committee).map(drop))
    }

    pub(crate) fn require_present_key(&self, committee: &Committee) -> Result<(), Error> {
        self.round.iter().try_for_each(|it| it.signed_by(committee).require_present())?;
        self.receipt.iter().try_for_each(|it| it.signed_by(committee).require_present())
    }

    /// The number of its round; 0 if it has none.
    pub(crate) fn number(&self) -> Round {
        self.round.as_ref().map_or(Round(0), |round| round.header.round)
    }

    /// The first slot that it says nothing about.
    pub(crate) fn next_slot(&self) -> Position {
        let open = Position { round: self.number().next(), offset: 0 };
        self.receipt.as_ref().map_or(open, |receipt| open.max(receipt.position.plus(1)))
    }

    /// The newer round of the two, and the newer receipt. Of two signatures on one, it takes the later
    /// key's, and otherwise keeps its own.
    pub(crate) fn merge(mut self, other: Self) -> Self {
        let is_signed_later = |(own, other): (&FinalRound, &FinalRound)| {
            own.header == other.header && own.signature.key_number() < other.signature.key_number()
        };
        if other.number() > self.number()
            || self.round.as_ref().zip(other.round.as_ref()).is_some_and(is_signed_later)
        {
            self.round = other.round;
        }
        let gist = |it: &ForcedReceipt| (it.id, it.position, it.signature.key_number());
        let told = other.receipt.filter(|it| self.receipt.as_ref().map(gist) != Some(gist(it)));
        let (last, receipts) = (self.number(), self.receipt.into_iter().chain(told));
        let open = receipts.filter(|receipt| receipt.position.round > last);
        let receipt = open.max_by_key(|receipt| receipt.position);
        Self { round: self.round, receipt, is_complete: self.is_complete || other.is_complete }
    }
}

/// All that a witness shows. The parts are synced together, as a draft is replaced by what it became.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Kept {
    pub(crate) seen: Seen,
    pub(crate) draft: Option<Draft>,
    /// The highest that it has been sent (G22i).
    pub(crate) start_number: Option<StartNumber>,
}

codec_of_fields!(Kept { seen, draft, start_number });

impl Kept {
    /// The first slot that it says nothing about.
    pub(super) fn end(&self) -> Position {
        self.seen.next_slot().max(self.draft.as_ref().map(|it| it.end).unwrap_or_default())
    }

    fn verify(&self, committee: &Committee) -> Result<(), Error> {
        self.seen.verify(committee)?;
        self.start_number.iter().try_for_each(|it| it.signed_by(committee).require_present())?;
        self.draft.iter().try_for_each(|it| it.signed_by(committee).require_present())
    }

    fn marked(mut self, is_complete: bool) -> Self {
        self.seen.is_complete = is_complete;
        self
    }
}

/// Decodes a field that is empty if there is nothing to send.
pub(crate) fn optional<T: Codec>(bytes: Bytes) -> Result<Option<T>, Error> {
    (!bytes.is_empty()).then(|| T::from_bytes(bytes)).transpose()
}

/// The newest round and receipt that a member or follower has seen. Each is synced before it is
/// returned or shown. By default there is no file, and nothing outlasts a restart.
#[derive(Debug, Default)]
pub struct Memory {
    kept: watch::Sender<Kept>,
    /// Held during a write, which readers of `kept` do not wait for.
    file: Mutex<Option<SlotFile>>,
    backup: Mutex<Backup>,
}

impl Memory {
    /// Makes the file in `dir` for a member that has never run, and so has forgotten nothing.
    pub fn create(dir: &Path, committee: &Committee) {
        // Without the file it only vouches later.
        _ = Self::open(dir, committee).update(|kept| kept.marked(true));
    }

    /// Records that the file in `dir` may be an old copy, so that its member does not vouch (G22b).
    pub fn distrust(dir: &Path, committee: &Committee) -> Result<(), StoreError> {
        // Also if it seems incomplete already, which may be due to a read that failed.
        let memory = Self::open(dir, committee);
        let kept = memory.kept().marked(false);
        memory.file.lock().expect(NO_PANIC).as_mut().map_or(Ok(()), |file| file.save(&kept))
    }

    /// Reads the file in `dir`. One that is missing or damaged leaves the witness with nothing to
    /// show, until the ledger or a peer has told it again.
    pub(crate) fn open(dir: &Path, committee: &Committee) -> Self {
        let path = dir.join(FILE_NAME);
        let read = larkspur_store::small_file::read(&path);
        let is_read = !read.as_ref().is_err_and(|it| it.kind() != io::ErrorKind::NotFound);
        let bytes = read.unwrap_or_default();
        let slot_bytes = slot_bytes_for(bytes.len().div_ceil(2));
        let intact = bytes.chunks(slot_bytes).filter_map(decode_slot);
        // `committee` is the first, and the ledger may be many keys further.
        let signed = intact.filter(|(_, kept)| {
            matches!(kept.verify(committee), Ok(()) | Err(Error::UnknownLedgerKey))
        });
        let (writes, mut kept) = signed.max_by_key(|&(writes, _)| writes).unwrap_or_default();
        // A slot that is damaged or cut off may have been the newer one.
        kept.seen.is_complete &= bytes.chunks(slot_bytes).filter_map(decode_slot).count() == 2;
        let (file, backup) = (
            Some(SlotFile { path, writes, slot_bytes }),
            Backup::open(dir, is_read.then_some(&kept)),
        );
        Self { kept: watch::Sender::new(kept), file: file.into(), backup: backup.into() }
    }

    /// It is held during a write.
    pub(crate) fn backup(&self) -> MutexGuard<'_, Backup> {
        self.backup.lock().expect(NO_PANIC)
    }

    /// The newest round.
    pub fn round(&self) -> Option<FinalRound> {
        self.seen().round
    }

    /// The newest round, as soon as that is another than `known`.
    pub async fn round_other_than(&self, known: Option<FinalRound>) -> Option<FinalRound> {
        // It fails only without a sender, and `self` has that.
        _ = self.kept.subscribe().wait_for(|kept| kept.seen.round != known).await;
        self.round()
    }

    /// Keeps a verified round in the backup, and to be shown if it is the newest. It blocks until
    /// that is synced. If it fails, the member must not vote for a block that absorbs the round.
    pub fn keep_round(&self, round: FinalRound) -> Result<(), StoreError> {
        self.backup().add_round(round.clone());
        if round.header.round <= self.seen().number() {
            return Ok(());
        }
        let newer = Seen { round: Some(round), ..Seen::default() };
        self.update(|kept| Kept { seen: kept.seen.merge(newer), ..kept })
    }

    pub(super) fn seen(&self) -> Seen {
        self.kept.borrow().seen.clone()
    }

    pub(crate) fn kept(&self) -> Kept {
        self.kept.borrow().clone()
    }

    /// It blocks until any change is synced. If it fails, nothing has changed.
    pub(crate) fn update(&self, change: impl FnOnce(Kept) -> Kept) -> Result<(), StoreError> {
        let mut file = self.file.lock().expect(NO_PANIC);
        let kept = change(self.kept());
        if let Some(file) = file.as_mut().filter(|_| kept != self.kept()) {
            file.save(&kept)?;
        }
        self.kept.send_replace(kept);
        Ok(())
    }
}

/// A slot is a CRC-32 of its other bytes, the version, the count of writes, a [`Kept`], and zeros.
#[derive(Debug)]
struct SlotFile {
    path: PathBuf,
    writes: u64,
    slot_bytes: usize,
}

impl SlotFile {
    /// A file that cannot be written is removed, or a restart would vouch with less than has been
    /// shown (G22b). The witness is then as good as one that has lost its disk, and may go on.
    fn save(&mut self, kept: &Kept) -> Result<(), StoreError> {
        let Err(error) = self.write(kept) else { return Ok(()) };
        tracing::error!(%error, file = %self.path.display(), "cannot save what the ledger signed");
        self.remove().map_err(|it| StoreError::Io { path: self.path.clone(), cause: it.into() })
    }

    fn remove(&mut self) -> io::Result<()> {
        match fs::remove_file(&self.path) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => self.writes = 0,
        }
        durable::sync_name(&self.path)
    }

    fn write(&mut self, kept: &Kept) -> io::Result<()> {
        let writes = self.writes + 1;
        let mut slots = encode_slot(writes, kept, self.slot_bytes);
        if slots.len() > self.slot_bytes {
            durable::replace(&self.path, &slots.repeat(2))?;
            (self.writes, self.slot_bytes) = (writes, slots.len());
            return Ok(());
        }
        let file = File::options().write(true).create(true).truncate(false).open(&self.path)?;
        let is_new = file.metadata()?.len() < 2 * self.slot_bytes as u64;
        // The count starts again, so a slot that could not be read would outrank this one.
        if self.writes == 0 {
            file.set_len(0).and_then(|()| file.sync_all())?;
            slots.extend(encode_slot(0, &Kept::default(), self.slot_bytes));
        }
        file.write_all_at(&slots, self.writes % 2 * self.slot_bytes as u64)?;
        file.sync_data()?;
        if is_new {
            durable::sync_name(&self.path)?;
        }
        self.writes = writes;
        Ok(())
    }
}

fn slot_bytes_for(bytes: usize) -> usize {
    bytes.next_power_of_two().max(LEAST_SLOT_BYTES)
}

/// It is longer than `slot_bytes` if it has to be.
fn encode_slot(writes: u64, kept: &Kept, slot_bytes: usize) -> Vec<u8> {
    let mut rest = [vec![VERSION], writes.to_bytes(), kept.to_bytes()].concat();
    let slot_bytes = slot_bytes_for(rest.len() + size_of::<u32>()).max(slot_bytes);
    rest.resize(slot_bytes - size_of::<u32>(), 0);
    [crc32fast::hash(&rest).to_bytes(), rest].concat()
}

fn decode_slot(slot: &[u8]) -> Option<(u64, Kept)> {
    let input = &mut Bytes::copy_from_slice(slot);
    let is_intact = u32::read(input).ok()? == crc32fast::hash(input);
    let is_known = is_intact && (1..=VERSION).contains(&u8::read(input).ok()?);
    is_known.then(|| u64::read(input).ok().zip(Kept::read(input).ok())).flatten()
}

#[cfg(test)]
mod tests {
    use larkspur_proof::{Digest, LedgerSecret, Scheme, fixtures::Fixture};

    use super::*;

    #[test]
    fn the_file_grows_for_long_signatures_and_a_torn_write_still_spares_the_one_before() {
        let (fixture, dir) = (Fixture::new(4), tempfile::tempdir().unwrap());
        let (committee, path) = (&fixture.committee, dir.path().join(FILE_NAME));
        let first = LedgerSecret::from(fixture.ledger.clone());
        let later = first.successor(committee.network(), Scheme::MlDsa65, &[1; 32]).unwrap();
        let round = |number, key: &LedgerSecret| {
            fixture.log().round(Round(number), 0, Digest::ZERO, vec![]).round.header.sign(key)
        };
        Memory::create(dir.path(), committee);
        for kept in [round(1, &first), round(2, &later), round(3, &later), round(4, &later)] {
            Memory::open(dir.path(), committee).keep_round(kept.clone()).unwrap();
            let seen = Memory::open(dir.path(), committee).seen();
            assert_eq!((seen.round, seen.is_complete), (Some(kept), true));
        }
        let whole = fs::read(&path).unwrap();
        let mut spared = [100, whole.len() / 2 + 100].map(|at| {
            let mut torn = whole.clone();
            torn[at] ^= 1;
            fs::write(&path, torn).unwrap();
            let seen = Memory::open(dir.path(), committee).seen();
            (seen.number(), seen.is_complete)
        });
        spared.sort();
        assert_eq!(spared, [(Round(3), false), (Round(4), false)]);
    }
}
