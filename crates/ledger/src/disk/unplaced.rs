//! The file `unplaced`: the forced transactions and the signed rounds that a backup has after its last whole
//! round (G29). The transactions are in the order of their slots, but only signed rounds say where each ends.
//! It also says how far the backup's commit point reached, which the restore moves back.

use std::fs;

use larkspur_proof::{FinalRound, Round, Transaction, codec::Codec, codec_of_fields};
use larkspur_store::durable;

use super::{At, CommitPoint, Directories, Disk, DiskError, Rounds, mirror::FRAME_BYTES};

pub(super) const FILE_NAME: &str = "unplaced";
/// They are held in memory. Any beyond this, which is over 40 full rounds, are only set aside.
const MAX_BYTES: u64 = 256 << 20;

/// The rounds and slots that a commit point covers. They may have left, though no file of a backup has them.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Committed {
    pub(crate) round: Round,
    forced_end: u64,
}

codec_of_fields!(Committed { round, forced_end });

impl Committed {
    pub(super) fn of(point: CommitPoint) -> Self {
        Self { round: point.round, forced_end: point.forced_end }
    }
}

pub(crate) struct Unplaced {
    /// The round that the transactions follow.
    after: Round,
    /// Where they ended in `forced`.
    end: u64,
    transactions: Vec<Transaction>,
    /// Oldest first. The backup lacks some of what they cover, but they must not be signed anew.
    pub(crate) rounds: Vec<FinalRound>,
    pub(crate) committed: Committed,
}

codec_of_fields!(Unplaced { after, end, transactions, rounds, committed });

impl Unplaced {
    /// Those that follow the `last` of the `rounds`.
    pub(crate) fn after(&mut self, last: Round, rounds: &Rounds) -> &[Transaction] {
        if last < self.after {
            return &[];
        }
        let placed = rounds.count_forced(std::mem::replace(&mut self.after, last), last);
        self.transactions.drain(..self.transactions.len().min(placed as usize));
        &self.transactions
    }

    fn to_file(&self) -> Vec<u8> {
        let mut bytes = self.to_bytes();
        bytes.extend(crc32fast::hash(&bytes).to_be_bytes());
        bytes
    }
}

/// Saves the transactions from the end of the round `after`, at `start`, up to `intact`, and the intact
/// rounds up to `newest`. A restore that is run again finds fewer, and keeps those of the file.
pub(super) fn save(
    dirs: &Directories,
    rounds: &Rounds,
    (after, newest): (Round, Round),
    (start, intact): (u64, u64),
    committed: Committed,
) -> Result<(), DiskError> {
    let (mut end, mut transactions) = (start, Vec::new());
    while end < intact.min(start + MAX_BYTES) {
        let payload = rounds.forced.read(end)?;
        end += FRAME_BYTES + payload.len() as u64;
        transactions.push(Transaction::from_bytes(payload)?);
    }
    let kept = load(dirs);
    let mut later =
        Vec::from_iter((after.0 + 1..=newest.0).filter_map(|it| rounds.get(Round(it)).ok()));
    later.extend(kept.iter().flat_map(|it| it.rounds.clone()));
    later.sort_by_key(|it| it.header.round);
    later.dedup_by(|one, other| one.header == other.header);
    let committed = kept.as_ref().map_or(committed, |it| it.committed.max(committed));
    let found = Unplaced { after, end, transactions, rounds: Vec::new(), committed };
    let longer = kept.filter(|it| it.end >= end).unwrap_or(found);
    let bytes = Unplaced { rounds: later, committed, ..longer }.to_file();
    let paths = dirs.both().map(|dir| dir.join(FILE_NAME));
    paths.iter().try_for_each(|path| durable::replace(path, &bytes).at(path))
}

/// The intact copy that reaches furthest.
fn load(dirs: &Directories) -> Option<Unplaced> {
    let copies = dirs.both().into_iter().filter_map(|dir| {
        let bytes = fs::read(dir.join(FILE_NAME)).ok()?;
        let (contents, checksum) = bytes.split_last_chunk()?;
        let is_intact = crc32fast::hash(contents) == u32::from_be_bytes(*checksum);
        is_intact.then(|| Unplaced::from_bytes(contents.to_vec()).ok())?
    });
    copies.max_by_key(|it| (it.end, it.rounds.len(), it.committed))
}

impl Disk {
    /// Whether the directories have synced less than that.
    pub(crate) fn is_short_of(&self, committed: Committed) -> bool {
        Committed { round: self.rounds.last(), forced_end: self.rounds.forced.end() } < committed
    }

    /// `None` unless a restore has saved some, and its catch-up has not ended. Until it ends, both
    /// directories are kept supplied with the file, as nobody else may have these transactions.
    pub(crate) fn keep_unplaced(&self) -> Result<Option<Unplaced>, DiskError> {
        let Some(unplaced) = load(&self.dirs) else { return Ok(None) };
        self.small_files.replace(FILE_NAME, unplaced.to_file())?;
        Ok(Some(unplaced))
    }
}
