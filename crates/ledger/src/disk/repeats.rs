//! The file `repeats`: the forced transactions of unabsorbed rounds whose settled position may be pruned
//! (G28). Their slots are void (G5), and an index that is rebuilt after pruning no longer knows that.

use std::{
    collections::BTreeMap,
    fs,
    sync::{Arc, Mutex, RwLock},
};

use bytes::Bytes;
use larkspur_proof::{Round, RoundHeader, TxId, codec::Codec, codec_of_fields};

use super::{Batches, Directories, DiskError, Rounds, SmallFiles};

/// It is the version, a CRC-32, a length and a list of [`Repeat`]s.
const FILE_NAME: &str = "repeats";
const VERSION: u8 = 1;
const NO_PANIC: &str = "nothing panics while the lock is held";

#[derive(Clone, PartialEq, Eq)]
struct Repeat {
    id: TxId,
    /// The round that has forced it.
    round: Round,
    /// The running index of its position.
    index: u64,
}

codec_of_fields!(Repeat { id, round, index });

pub(super) struct Repeats {
    small_files: Arc<SmallFiles>,
    saved: RwLock<BTreeMap<TxId, Repeat>>,
    /// It has every repeat that expires before this. The lock is held throughout an update.
    complete_before_ms: Mutex<u64>,
}

impl Repeats {
    /// Gives both directories what either has of the log before `end_index`. A backup's file may reach further.
    pub(super) fn open(
        dirs: &Directories,
        small_files: Arc<SmallFiles>,
        end_index: u64,
    ) -> Result<Self, DiskError> {
        let files = dirs.both().map(|dir| decode(&mut fs::read(dir.join(FILE_NAME)).ok()?.into()));
        let found = files.into_iter().flatten().flatten().filter(|it| it.index < end_index);
        let repeats = Self { small_files, saved: RwLock::default(), complete_before_ms: 0.into() };
        repeats.save(found.map(|it| (it.id, it)).collect())?;
        Ok(repeats)
    }

    pub(super) fn index_of(&self, id: &TxId) -> Option<u64> {
        self.saved.read().expect(NO_PANIC).get(id).map(|it| it.index)
    }

    fn save(&self, repeats: BTreeMap<TxId, Repeat>) -> Result<(), DiskError> {
        if repeats != *self.saved.read().expect(NO_PANIC) {
            let list = Bytes::from(Vec::from_iter(repeats.values().cloned()).to_bytes());
            let parts = [vec![VERSION], crc32fast::hash(&list).to_bytes(), list.to_bytes()];
            self.small_files.replace(FILE_NAME, parts.concat())?;
            *self.saved.write().expect(NO_PANIC) = repeats;
        }
        Ok(())
    }
}

fn decode(input: &mut Bytes) -> Option<Vec<Repeat>> {
    let (version, checksum) = (u8::read(input).ok()?, u32::read(input).ok()?);
    let is_intact = |list: &Bytes| (version, checksum) == (VERSION, crc32fast::hash(list));
    Vec::from_bytes(Bytes::read(input).ok().filter(is_intact)?).ok()
}

impl Batches {
    /// Call it before pruning ids that expire before `before_ms`. Both the close of the `last` round and
    /// its settled log must have reached that time, so that no such id can get a slot or a position later.
    pub(crate) fn save_repeats(
        &self,
        rounds: &Rounds,
        last: &RoundHeader,
        lifetime_ms: u64,
        before_ms: u64,
    ) -> Result<(), DiskError> {
        let mut done_ms = self.repeats.complete_before_ms.lock().expect(NO_PANIC);
        if before_ms <= *done_ms {
            return Ok(());
        }
        let (absorbed, settled) = (last.settled_head.round, self.header(last.settled_height)?);
        let mut repeats = self.repeats.saved.read().expect(NO_PANIC).clone();
        repeats.retain(|_, it| it.round > absorbed);
        // Expiry (G8) allows only these rounds to have forced such an id.
        let closed_from = |time_ms| rounds.first_closed_from(time_ms, last.round);
        let is_after = |round: &Round| *round > absorbed;
        let absorbed_ms = if absorbed.0 > 0 { rounds.get(absorbed)?.header.closed_ms } else { 0 };
        let first = closed_from(done_ms.saturating_sub(lifetime_ms).max(absorbed_ms))?;
        for round in (first.0..=closed_from(before_ms)?.0).map(Round).filter(is_after) {
            let entries = rounds.inbox(round)?.entries;
            let ids = entries.transactions().iter().map(|it| *it.id());
            for id in ids.filter(|id| (*done_ms..before_ms).contains(&id.expiry_ms())) {
                let index = self.index_of(&id)?.filter(|&it| it < settled.end_index());
                repeats.extend(index.map(|index| (id, Repeat { id, round, index })));
            }
        }
        self.repeats.save(repeats)?;
        *done_ms = before_ms;
        Ok(())
    }
}
