//! Lost records (G19b): finding those that are intact in neither directory, and writing them again.

use std::sync::{Arc, atomic::Ordering::SeqCst};

use larkspur_proof::{Digest, Header, Height, Inbox, Round, codec::Codec};

use super::{
    Batches, DiskError, Rounds,
    batches::{HEADER_BYTES, HeaderRecord},
    mirror::{FRAME_BYTES, Mirror},
    rounds::{ROUND_BYTES, RoundRecord, for_storage},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LostRecord {
    /// It, or any of its transactions.
    Round(Round),
    Header(Height, Digest),
}

/// One search, from where reads have failed since the last.
#[derive(Clone)]
pub(crate) struct LostRecords {
    rounds: Arc<Rounds>,
    batches: Batches,
    /// How far it has come in each of [`Self::files`].
    offsets: [u64; 3],
}

impl LostRecords {
    pub(crate) fn of(rounds: &Arc<Rounds>, batches: &Batches) -> Self {
        let mut search = Self { rounds: rounds.clone(), batches: batches.clone(), offsets: [0; 3] };
        search.offsets = search.files().map(|file| file.suspect_from.swap(u64::MAX, SeqCst));
        search
    }

    /// Has the next search read every record.
    pub(crate) fn suspect_all(&self) {
        self.files().iter().for_each(|file| file.suspect_from.store(0, SeqCst));
    }

    /// The rounds come first, as they say where their transactions are.
    fn files(&self) -> [&Mirror; 3] {
        [&self.rounds.rounds, &self.rounds.forced, &self.batches.headers]
    }

    /// The next, which stays the same until it is repaired or passed over. It blocks.
    pub(crate) fn find(&mut self) -> Result<Option<LostRecord>, DiskError> {
        if let Some(offset) = self.find_in(0)? {
            return Ok(Some(LostRecord::Round(Round(offset / ROUND_BYTES + 1))));
        }
        if let Some(offset) = self.find_in(1)? {
            let is_past = |round| Ok(self.rounds.record(Round(round))?.forced_end > offset);
            let round = super::first_where(self.rounds.last().next().0, is_past)?;
            return Ok(Some(LostRecord::Round(Round(round))));
        }
        let Some(offset) = self.find_in(2)? else { return Ok(None) };
        // The last of a run goes first, as the header after it gives its digest.
        let mut heights = (offset / HEADER_BYTES + 1..=self.batches.posted().0).map(Height);
        Ok(heights.find_map(|it| Some(LostRecord::Header(it, self.batches.digest(it).ok()?))))
    }

    fn find_in(&mut self, number: usize) -> Result<Option<u64>, DiskError> {
        let (file, from) = (self.files()[number], self.offsets[number]);
        let end = file.end();
        let lost = (from < end).then(|| file.find_end(from, 0)).transpose()?.filter(|&it| it < end);
        self.offsets[number] = lost.unwrap_or(u64::MAX);
        Ok(lost)
    }

    /// Gives up the rest of the file in which it has found the last.
    pub(crate) fn pass_over(&mut self) {
        self.offsets
            .iter_mut()
            .find(|it| **it < u64::MAX)
            .into_iter()
            .for_each(|it| *it = u64::MAX);
    }

    /// Takes a verified round, unless its own record or those beside it name another.
    pub(crate) fn repair_round(&self, Inbox { round, entries }: Inbox) -> Result<(), DiskError> {
        let (rounds, number) = (&self.rounds, round.header.round);
        let before = (number > Round(1)).then(|| rounds.record(Round(number.0 - 1))).transpose()?;
        if before.as_ref().is_some_and(|it| it.round.header.digest() != round.header.parent)
            || rounds.get(number).is_ok_and(|own| own.header != round.header)
            || rounds.get(number.next()).is_ok_and(|it| it.header.parent != round.header.digest())
            || number > rounds.last()
        {
            return Err(DiskError::Damaged(format!("the directories have no such round {number}")));
        }
        let forced_start = before.map_or(0, |it| it.forced_end);
        let mut transactions = entries.transactions().iter();
        let forced_end =
            transactions.try_fold(forced_start, |at, it| repair(&rounds.forced, at, it))?;
        let record = RoundRecord { round: for_storage(round), forced_start, forced_end };
        repair(&rounds.rounds, (number.0 - 1) * ROUND_BYTES, &record).map(drop)
    }

    /// Takes the header whose digest was wanted. None of its ids lives longer than `lifetime_ms`.
    pub(crate) fn repair_header(&self, header: Header, lifetime_ms: u64) -> Result<(), DiskError> {
        let offset = (header.height.0 - 1) * HEADER_BYTES;
        repair(&self.batches.headers, offset, &HeaderRecord::without_batch(header, lifetime_ms))
            .map(drop)
    }
}

/// Writes the record at `offset` unless it is intact, and returns where it ends.
fn repair(file: &Mirror, offset: u64, value: &impl Codec) -> Result<u64, DiskError> {
    if file.read(offset).is_err() {
        file.rewrite(offset, value)?;
    }
    Ok(offset + FRAME_BYTES + file.read(offset)?.len() as u64)
}
