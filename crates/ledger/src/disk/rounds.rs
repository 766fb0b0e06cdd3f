//! Final rounds and forced transactions.
//!
//! `forced` holds the transactions in the order of their slots, one in each record, so that offsets
//! do not depend on when the ledger synced. `rounds` holds one record of fixed
//! size for each final round, so that any round is found without an index in memory. A long signature
//! does not fit there, so a ledger whose key has been replaced signs each round again as it reads it (H6).

use std::{
    collections::BTreeMap,
    hash::{BuildHasher, RandomState},
    sync::{Arc, Mutex, OnceLock},
    time::Duration,
};

use larkspur_proof::{
    Entries, FinalRound, ForcedProof, Inbox, LedgerSecret, Parameters, Round, RoundHeader,
    Transaction, TxId,
    codec::{Codec, length},
    codec_of_fields,
    merkle::Tree,
};

use super::{
    DiskError,
    mirror::{FRAME_BYTES, Mirror},
};

/// A [`RoundRecord`]: the header, its signature and two offsets.
pub(super) const ROUND_BYTES: u64 = FRAME_BYTES + 216 + 64 + 16;

/// The most rounds whose fingerprints are kept, at 64 KiB for a full one. The oldest goes first.
const FINGERPRINTED_ROUNDS: usize = 1_024;
/// The most rounds whose [`Slots`] are kept, at 1.6 MiB for a full one. The oldest goes first.
const PROVEN_ROUNDS: usize = 32;
/// The most rounds whose signatures are kept. Most readers want one of the newest.
const SIGNED_ROUNDS: usize = 32;
const NO_PANIC: &str = "nothing panics while the lock is held";

pub(super) struct RoundRecord {
    pub(super) round: FinalRound,
    /// Where its transactions are in `forced`.
    pub(super) forced_start: u64,
    pub(super) forced_end: u64,
}

codec_of_fields!(RoundRecord { round, forced_start, forced_end });

/// The round as the ledger's files hold it, which is without a signature if that is long.
pub(crate) fn for_storage(round: FinalRound) -> FinalRound {
    if round.signature.is_long() { round.header.unsigned() } else { round }
}

/// What the proofs of a round's slots are made from. Each sender in a full round asks for one.
#[derive(Debug)]
struct Slots {
    round: FinalRound,
    ids: Vec<TxId>,
    tree: Tree,
}

/// Reads final rounds. Ask only for those that [`Self::close`] has finished writing.
#[derive(Debug)]
pub(crate) struct Rounds {
    pub(super) rounds: Arc<Mirror>,
    pub(super) forced: Arc<Mirror>,
    /// Sorted hashes of the ids in the rounds that have been searched. The key is secret, so that
    /// nobody can choose an id that matches.
    fingerprints: Mutex<BTreeMap<Round, Vec<u32>>>,
    hasher: RandomState,
    proven: Mutex<BTreeMap<Round, Arc<Slots>>>,
    /// Without it, rounds are returned as they are stored.
    key: OnceLock<LedgerSecret>,
    signed: Mutex<BTreeMap<Round, FinalRound>>,
}

impl Rounds {
    /// How many copies of `rounds` and `forced` are missing (G24a).
    pub(crate) fn missing_copies(&self) -> usize {
        self.rounds.missing_copies() + self.forced.missing_copies()
    }

    /// How many have failed a read (G24b).
    pub(crate) fn unreadable_copies(&self) -> usize {
        self.rounds.unreadable_copies() + self.forced.unreadable_copies()
    }

    /// Whether both copies of `rounds` and `forced` have been read since the start (G19).
    pub(crate) fn is_scrubbed(&self) -> bool {
        self.rounds.is_scrubbed() && self.forced.is_scrubbed()
    }

    pub(super) fn new(rounds: Arc<Mirror>, forced: Arc<Mirror>) -> Self {
        Self {
            rounds,
            forced,
            fingerprints: Mutex::default(),
            hasher: RandomState::new(),
            proven: Mutex::default(),
            key: OnceLock::new(),
            signed: Mutex::default(),
        }
    }

    /// From now on, every round that it returns is signed by `key`.
    pub(crate) fn sign_with(&self, key: LedgerSecret) {
        self.key.get_or_init(|| key);
    }

    /// A round that the ledger has closed, with the signature of its present key.
    pub(crate) fn signed(&self, round: FinalRound) -> FinalRound {
        let round = for_storage(round);
        let is_due =
            |key: &&LedgerSecret| key.signs_long() || round.signature == FinalRound::NO_SIGNATURE;
        let Some(key) = self.key.get().filter(is_due) else { return round };
        let kept = || self.signed.lock().expect(NO_PANIC);
        if let Some(known) = kept().get(&round.header.round).filter(|it| it.header == round.header)
        {
            return known.clone();
        }
        let (round, mut kept) = (round.header.sign(key), kept());
        kept.insert(round.header.round, round.clone());
        if kept.len() > SIGNED_ROUNDS {
            kept.pop_first();
        }
        round
    }

    pub(crate) fn get(&self, round: Round) -> Result<FinalRound, DiskError> {
        Ok(self.signed(self.record(round)?.round))
    }

    pub(crate) fn header(&self, round: Round) -> Result<RoundHeader, DiskError> {
        Ok(self.record(round)?.round.header)
    }

    pub(crate) fn inbox(&self, round: Round) -> Result<Inbox, DiskError> {
        let RoundRecord { round, forced_start, forced_end } = self.record(round)?;
        let entries = Entries::new(self.transactions(forced_start, forced_end)?, Vec::new());
        Ok(Inbox { round: self.signed(round), entries: Arc::new(entries) })
    }

    /// How many transactions were forced in the rounds after `after`, up to `last`. It is only
    /// reported, so a round that cannot be read counts as empty.
    pub(crate) fn count_forced(&self, after: Round, last: Round) -> u64 {
        let rounds = (after.0 + 1..=last.0).filter_map(|round| self.header(Round(round)).ok());
        rounds.map(|round| u64::from(round.forced)).sum()
    }

    /// The proof of a slot, unless the round has fewer.
    pub(crate) fn prove(&self, round: Round, entry: u32) -> Result<Option<ForcedProof>, DiskError> {
        let slots = self.proven(round).map_or_else(|| self.read_slots(round), Ok)?;
        let Some(&id) = slots.ids.get(entry as usize) else { return Ok(None) };
        let path = slots.tree.path(entry as usize);
        Ok(Some(ForcedProof { round: slots.round.clone(), id, entry, path }))
    }

    fn proven(&self, round: Round) -> Option<Arc<Slots>> {
        self.proven.lock().expect(NO_PANIC).get(&round).cloned()
    }

    fn read_slots(&self, number: Round) -> Result<Arc<Slots>, DiskError> {
        let Inbox { round, entries } = self.inbox(number)?;
        let ids = entries.transactions().iter().map(|it| *it.id()).collect();
        let slots = Arc::new(Slots { round, ids, tree: entries.tree().clone() });
        let mut proven = self.proven.lock().expect(NO_PANIC);
        proven.insert(number, slots.clone());
        if proven.len() > PROVEN_ROUNDS {
            proven.pop_first();
        }
        Ok(slots)
    }

    /// The slot of `id` in a round. An inbox is read again only if it may hold `id`.
    pub(crate) fn search(&self, round: Round, id: &TxId) -> Result<Option<u32>, DiskError> {
        let fingerprint = |id: &TxId| self.hasher.hash_one(id) as u32;
        let lacks_id = |known: &Vec<u32>| known.binary_search(&fingerprint(id)).is_err();
        if self.fingerprints.lock().expect(NO_PANIC).get(&round).is_some_and(lacks_id) {
            return Ok(None);
        }
        if let Some(slots) = self.proven(round) {
            return Ok(slots.ids.iter().position(|it| it == id).map(length));
        }
        let inbox = self.inbox(round)?;
        let mut ids = inbox.entries.transactions().iter().map(Transaction::id);
        let mut found = Vec::from_iter(ids.clone().map(fingerprint));
        found.sort_unstable();
        let mut fingerprints = self.fingerprints.lock().expect(NO_PANIC);
        fingerprints.insert(round, found);
        if fingerprints.len() > FINGERPRINTED_ROUNDS {
            fingerprints.pop_first();
        }
        Ok(ids.position(|it| it == id).map(length))
    }

    /// When the last round closed that was not early (G10). No record says which were, so any full
    /// one is passed over, which can only bring the next round forward.
    pub(crate) fn last_on_schedule_ms(
        &self,
        limits: &Parameters,
        round_length: Duration,
    ) -> Result<Option<u64>, DiskError> {
        let largest_bytes = Transaction::OVERHEAD_BYTES + limits.max_payload_bytes as usize;
        let (mut newest_ms, mut closed_ms) = (None, None);
        for round in (1..=self.last().0).rev().map(Round) {
            let RoundRecord { round, forced_start, forced_end } = self.record(round)?;
            let is_full = round.header.forced == limits.max_forced_per_round
                || (forced_end - forced_start) as usize + largest_bytes > Inbox::MAX_BYTES;
            let age_ms = *newest_ms.get_or_insert(round.header.closed_ms) - round.header.closed_ms;
            closed_ms = Some(round.header.closed_ms);
            if !is_full || Duration::from_millis(age_ms) >= round_length {
                break;
            }
        }
        Ok(closed_ms)
    }

    /// The first round that closed at or after `time_ms`, or else `last`.
    pub(crate) fn first_closed_from(&self, time_ms: u64, last: Round) -> Result<Round, DiskError> {
        let is_late = |round| Ok(self.header(Round(round))?.closed_ms >= time_ms);
        // It searches back from the last, so that damage to an old round stops no start.
        let mut span = 1;
        while span < last.0 && is_late(last.0 - span)? {
            span *= 2;
        }
        let before = last.0.saturating_sub(span);
        Ok(Round(before + super::first_where(last.0 - before, |it| is_late(before + it))?))
    }

    /// The last final round; 0 before the first.
    pub(super) fn last(&self) -> Round {
        Round(self.rounds.end() / ROUND_BYTES)
    }

    pub(super) fn record(&self, round: Round) -> Result<RoundRecord, DiskError> {
        let offset = round.0.checked_sub(1).and_then(|before| before.checked_mul(ROUND_BYTES));
        let offset = offset.ok_or(larkspur_proof::Error::Malformed("no round has this number"))?;
        Ok(RoundRecord::from_bytes(self.rounds.read(offset)?)?)
    }

    /// The forced transactions between two offsets.
    pub(super) fn transactions(&self, start: u64, end: u64) -> Result<Vec<Transaction>, DiskError> {
        let payloads = self.forced.read_all(start, end)?.into_iter();
        Ok(payloads.map(Transaction::from_bytes).collect::<Result<_, _>>()?)
    }

    /// Appends and syncs the round that has all the forced transactions from `forced_start` on.
    pub(super) fn close(&self, round: FinalRound, forced_start: u64) -> Result<(), DiskError> {
        let end = round.header.round.0 * ROUND_BYTES;
        let record =
            RoundRecord { round: for_storage(round), forced_start, forced_end: self.forced.end() };
        self.rounds.append(&[record])?;
        assert_eq!(self.rounds.end(), end, "rounds are consecutive, and of one size");
        Ok(())
    }
}
