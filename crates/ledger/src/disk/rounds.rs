//! Final rounds and forced transactions.
//!
//! `forced` holds the transactions in the order of their slots. `rounds` holds one record of fixed
//! size for each final round, so that any round is found without an index in memory.

use std::sync::Arc;

use larkspur_proof::{
    Entries, FinalRound, Inbox, Round, Transaction, codec::Codec, codec_of_fields,
};

use super::{
    DiskError,
    mirror::{FRAME_BYTES, Mirror},
};

/// A [`RoundRecord`]: the header, its signature and two offsets.
pub(super) const ROUND_BYTES: u64 = FRAME_BYTES + 216 + 64 + 16;

pub(super) struct RoundRecord {
    pub(super) round: FinalRound,
    /// Where its transactions are in `forced`.
    forced_start: u64,
    pub(super) forced_end: u64,
}

codec_of_fields!(RoundRecord { round, forced_start, forced_end });

/// Reads final rounds. Ask only for those that [`Self::close`] has finished writing.
#[derive(Debug)]
pub(crate) struct Rounds {
    pub(super) rounds: Arc<Mirror>,
    pub(super) forced: Arc<Mirror>,
}

impl Rounds {
    pub(crate) fn get(&self, round: Round) -> Result<FinalRound, DiskError> {
        Ok(self.record(round)?.round)
    }

    pub(crate) fn inbox(&self, round: Round) -> Result<Inbox, DiskError> {
        let RoundRecord { round, forced_start, forced_end } = self.record(round)?;
        let entries = Entries::new(self.transactions(forced_start, forced_end)?, Vec::new());
        Ok(Inbox { round, entries: Arc::new(entries) })
    }

    /// The first round that closed at or after `time_ms`, or else `last`.
    pub(crate) fn first_closed_from(&self, time_ms: u64, last: Round) -> Result<Round, DiskError> {
        let is_late = |round| Ok(self.get(Round(round))?.header.closed_ms >= time_ms);
        super::first_where(last.0, is_late).map(Round)
    }

    /// The last final round; 0 before the first.
    pub(super) fn last(&self) -> Round {
        Round(self.rounds.end() / ROUND_BYTES)
    }

    pub(super) fn record(&self, round: Round) -> Result<RoundRecord, DiskError> {
        Ok(RoundRecord::from_bytes(self.rounds.read((round.0 - 1) * ROUND_BYTES)?)?)
    }

    /// The forced transactions between two offsets.
    pub(super) fn transactions(&self, start: u64, end: u64) -> Result<Vec<Transaction>, DiskError> {
        let (mut transactions, mut offset) = (Vec::new(), start);
        while offset < end {
            let payload = self.forced.read(offset)?;
            offset += FRAME_BYTES + payload.len() as u64;
            transactions.extend(Vec::<Transaction>::from_bytes(payload)?);
        }
        Ok(transactions)
    }

    /// Appends and syncs the round that has all the forced transactions from `forced_start` on.
    pub(super) fn close(&self, round: FinalRound, forced_start: u64) -> Result<(), DiskError> {
        let end = round.header.round.0 * ROUND_BYTES;
        let record = RoundRecord { round, forced_start, forced_end: self.forced.end() };
        self.rounds.append(&[record])?;
        assert_eq!(self.rounds.end(), end, "rounds are consecutive, and of one size");
        Ok(())
    }
}
