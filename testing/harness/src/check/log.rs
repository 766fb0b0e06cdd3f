//! Checks the ledger's settled log on its own, and keeps what is needed to judge histories by it.
//!
//! The ledger and the members are what is being tested, so none of their code is used here.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing::{Signature, VerifyingKey};
use hashbrown::{HashMap, HashSet};
use larkspur_proof::{
    Batch, CertifiedHeader, ClosingProof, Committee, Committees, Header, Height, Inbox, Position,
    Round, RoundHeader, Transaction, TxId, codec::Codec, merkle::History,
};
use rayon::prelude::*;

use crate::{
    Error,
    history::ShortId,
    report::{Promise, Violations},
};

const SIGNATURES_A_CHECK: usize = 4096;

/// The settled log, at eight bytes a transaction.
pub struct Log {
    /// Those of the epochs that the log has reached.
    pub(super) committees: Committees,
    /// From round 1, each with what it forced.
    rounds: Vec<(RoundHeader, Vec<ShortId>)>,
    /// From height 1, each with a prefix of the id of every entry.
    batches: Vec<(Arc<CertifiedHeader>, Vec<Option<IdPrefix>>)>,
    history: History,
    /// Every forced transaction, and its position once the log has given it one.
    forced: HashMap<ShortId, Option<Position>>,
    /// The other transactions, by the second in which they expire. Once log time has passed it,
    /// a copy would be caught as expired, so the second is forgotten.
    live: BTreeMap<u64, HashSet<ShortId>>,
    /// How many came before the transaction that they are signed to follow, or without it.
    pub(super) out_of_order: u64,
    pub(super) violations: Violations,
}

/// 63 bits of a transaction's hash. A void slot has none.
type IdPrefix = std::num::NonZero<u64>;

fn id_prefix(id: ShortId) -> IdPrefix {
    IdPrefix::MIN | u128::from_le_bytes(id.0) as u64
}

impl Log {
    /// An empty log.
    pub fn new(committee: Arc<Committee>) -> Self {
        Self {
            committees: committee.into(),
            rounds: Vec::new(),
            batches: Vec::new(),
            history: History::default(),
            forced: HashMap::new(),
            live: BTreeMap::new(),
            out_of_order: 0,
            violations: Violations::default(),
        }
    }

    /// Takes the next final round. It must come before the batch that absorbs it. On Ethereum, the
    /// caller must compare the last with the contract's.
    pub fn push_round(&mut self, inbox: Bytes) -> Result<(), Error> {
        let Inbox { round, entries } = Inbox::from_bytes(inbox).map_err(unreadable)?;
        if self.committee().file().ledger.key().is_some() {
            round.verify(self.committee()).map_err(unreadable)?;
        }
        let (header, last) = (round.header, self.last_round());
        let chained = header.round == self.next_round()
            && header.parent == last.map(RoundHeader::digest).unwrap_or_default()
            && last.is_none_or(|last| last.settled_height <= header.settled_height);
        if !chained {
            let case = format_args!("round {} does not follow the one before", header.round);
            self.violations.add(Promise::Settled, case);
        }
        for why in faults_of(self.committee(), entries.transactions()) {
            self.violations
                .add(Promise::Authentic, format_args!("in round {}, {why}", header.round));
        }
        let ids: Vec<_> = entries.transactions().iter().map(|tx| ShortId::from(tx.id())).collect();
        self.note_forced(entries.transactions());
        if let Some((last, _)) = self.batches.last()
            && last.header.height == header.settled_height
        {
            check_settles(&header, &last.header, &self.history, &mut self.violations);
        }
        self.rounds.push((header, ids));
        Ok(())
    }

    /// A transaction that is already settled should get no slot, so the log is seldom searched.
    fn note_forced(&mut self, transactions: &[Transaction]) {
        let log_time_ms = self.batches.last().map_or(0, |(last, _)| last.header.log_time_ms);
        let ids = transactions.iter().map(Transaction::id);
        let sought =
            ids.clone().filter(|id| id.expiry_ms() < log_time_ms || self.has_unexpired(id));
        let sought: HashMap<_, _> = sought.map(|id| (id_prefix(id.into()), id.into())).collect();
        ids.for_each(|id| _ = self.forced.entry(id.into()).or_default());
        for (certified, prefixes) in self.batches.iter().take_while(|_| !sought.is_empty()) {
            for (entry, prefix) in (0..).zip(prefixes) {
                if let Some(&id) = prefix.and_then(|prefix| sought.get(&prefix)) {
                    let position = certified.header.first.plus(entry);
                    self.forced.entry(id).or_default().get_or_insert(position);
                }
            }
        }
    }

    /// The ledger must not have gone back on a round that was read from it earlier.
    pub(super) fn expect_last_round(&mut self, newest: Option<&RoundHeader>) {
        if let Some(read) = self.last_round().filter(|&read| Some(read) != newest) {
            let round = read.round;
            self.violations.add(Promise::Settled, format_args!("round {round} has been undone"));
        }
    }

    /// Takes the next batches, checking their certificates and signatures on every core.
    pub fn push_batches(&mut self, batches: Vec<Bytes>) -> Result<(), Error> {
        let batches: Result<Vec<_>, _> = batches.into_par_iter().map(Batch::from_bytes).collect();
        let batches = batches.map_err(unreadable)?;
        for proof in batches.iter().filter_map(ClosingProof::of) {
            if let Err(why) = self.committees.learn(&proof) {
                let case = format_args!(
                    "settled batch {} is no closing proof: {why}",
                    proof.header().height
                );
                self.violations.add(Promise::Settled, case);
            }
        }
        let known = self.committees.clone();
        let verify = |batch: &Batch| {
            let certified = known.of(batch.header()).and_then(|it| batch.certified.verify(it));
            let committee = known.nearest(batch.header().epoch);
            (certified, faults_of(committee, batch.entries.transactions()))
        };
        let ((), verified): (_, Vec<_>) = rayon::join(
            || batches.iter().for_each(|batch| self.append(batch)),
            || batches.par_iter().map(verify).collect(),
        );
        for (batch, (certified, faults)) in batches.iter().zip(verified) {
            let height = batch.header().height;
            if let Err(why) = certified {
                let case = format_args!("settled batch {height} is not certified: {why}");
                self.violations.add(Promise::Settled, case);
            }
            for why in faults {
                self.violations.add(Promise::Authentic, format_args!("in batch {height}, {why}"));
            }
        }
        batches.into_par_iter().for_each(drop);
        Ok(())
    }

    /// The checks that need all the batches before this one.
    fn append(&mut self, batch: &Batch) {
        self.check_chain(batch.header());
        self.check_forced_slots(batch);
        let id_prefixes = self.check_entries(batch);
        self.batches.push((batch.certified.clone(), id_prefixes));
    }

    /// The header must extend the log, and be what any round that settled up to it committed to.
    fn check_chain(&mut self, header: &Header) {
        let genesis = Header::genesis(self.committee());
        let previous = self.batches.last().map_or(&genesis, |(last, _)| &last.header);
        if !header.follows(previous) || header.history_root != self.history.root() {
            let case = format_args!("settled batch {} does not extend the log", header.height);
            self.violations.add(Promise::Settled, case);
        }
        self.history.push(&header.digest());
        let first = self.rounds.partition_point(|(round, _)| round.settled_height < header.height);
        let rounds = self.rounds[first..].iter().map(|(round, _)| round);
        for round in rounds.take_while(|round| round.settled_height == header.height) {
            check_settles(round, header, &self.history, &mut self.violations);
        }
    }

    /// A segment must open with exactly what its round forced.
    fn check_forced_slots(&mut self, batch: &Batch) {
        let header = batch.header();
        if header.round() == self.batches.last().map_or(Round(0), |(last, _)| last.header.round()) {
            return;
        }
        let slots = batch.entries.transactions().iter().take(header.forced as usize);
        let slots: Vec<_> = slots.map(|tx| ShortId::from(tx.id())).collect();
        let round = self.round(header.round());
        if !round.is_some_and(|(round, ids)| round.digest() == header.inbox && *ids == slots) {
            let case = format_args!("segment {} does not open with its inbox", header.round());
            self.violations.add(Promise::Forced, case);
        }
    }

    fn check_entries(&mut self, batch: &Batch) -> Vec<Option<IdPrefix>> {
        let header = batch.header();
        let committee = self.committees.nearest(header.epoch);
        let latest_expiry_ms =
            header.log_time_ms.saturating_add(committee.parameters().max_lifetime_ms.into());
        self.live = self.live.split_off(&(header.log_time_ms / 1000));
        let mut id_prefixes = Vec::with_capacity(header.count as usize);
        for (entry, transaction) in (0..).zip(batch.entries.transactions()) {
            let (id, position) = (ShortId::from(transaction.id()), header.first.plus(entry));
            let (expiry_ms, void) = (transaction.id().expiry_ms(), batch.entries.is_void(entry));
            if transaction.after().is_some_and(|after| !self.has_unexpired(&after)) {
                self.out_of_order += 1;
                let case =
                    format_args!("the transaction at {position} does not follow its predecessor");
                self.violations.add(Promise::Authentic, case);
            }
            let is_first = match self.forced.get_mut(&id) {
                Some(first) => *first.get_or_insert(position) == position,
                None => self.live.entry(expiry_ms / 1000).or_default().insert(id),
            };
            if void && is_first {
                let case = format_args!("slot {position} is void, with no earlier position");
                self.violations.add(Promise::Forced, case);
            } else if !void && !is_first {
                let case = format_args!("the transaction at {position} has an earlier position");
                self.violations.add(Promise::Unique, case);
            }
            let in_time = (header.log_time_ms..=latest_expiry_ms).contains(&expiry_ms);
            if entry >= header.forced && (!in_time || transaction.is_ledger_only()) {
                let case = format_args!("the committee had no right to sequence {position}");
                self.violations.add(Promise::Authentic, case);
            }
            id_prefixes.push((!void).then(|| id_prefix(id)));
        }
        id_prefixes
    }

    fn has_unexpired(&self, id: &TxId) -> bool {
        let short = ShortId::from(id);
        self.forced.get(&short).is_some_and(Option::is_some)
            || self.live.get(&(id.expiry_ms() / 1000)).is_some_and(|ids| ids.contains(&short))
    }

    /// The first committee.
    pub(super) fn committee(&self) -> &Committee {
        self.committees.pinned()
    }

    /// How many epochs have a batch in the log.
    pub(super) fn epochs(&self) -> u64 {
        let last = self.batches.last().map(|(last, _)| last.header.epoch);
        last.map_or(0, |last| last.saturating_sub(self.committee().epoch()) + 1)
    }

    pub(super) fn last_round(&self) -> Option<&RoundHeader> {
        self.rounds.last().map(|(round, _)| round)
    }

    pub(super) fn next_round(&self) -> Round {
        Round(self.rounds.len() as u64 + 1)
    }

    pub(super) fn next_height(&self) -> Height {
        Height(self.batches.len() as u64 + 1)
    }

    fn round(&self, round: Round) -> Option<&(RoundHeader, Vec<ShortId>)> {
        self.rounds.get(usize::try_from(round.0.checked_sub(1)?).ok()?)
    }

    fn batch(&self, height: Height) -> Option<&(Arc<CertifiedHeader>, Vec<Option<IdPrefix>>)> {
        self.batches.get(usize::try_from(height.0.checked_sub(1)?).ok()?)
    }

    pub(super) fn certified(&self, height: Height) -> Option<&CertifiedHeader> {
        self.batch(height).map(|(certified, _)| &**certified)
    }

    pub(super) fn entries(&self) -> u64 {
        self.batches.last().map_or(0, |(last, _)| last.header.end_index())
    }

    /// Whether that entry of that batch is this transaction. `None` if the batch is not settled.
    pub(super) fn holds(&self, height: Height, entry: u32, id: ShortId) -> Option<bool> {
        self.batch(height)
            .map(|(_, id_prefixes)| id_prefixes.get(entry as usize) == Some(&Some(id_prefix(id))))
    }

    /// Whether a final round forced this transaction into that slot.
    pub(super) fn forces(&self, slot: Position, id: ShortId) -> bool {
        self.round(slot.round).is_some_and(|(_, ids)| ids.get(slot.offset as usize) == Some(&id))
    }

    /// The last round that had closed by this time.
    pub(super) fn round_at(&self, unix_ms: u64) -> Round {
        Round(self.rounds.partition_point(|(round, _)| round.closed_ms <= unix_ms) as u64)
    }

    /// The first round whose gap-free settled head is past this forced transaction.
    pub(super) fn round_that_passed(&self, id: ShortId) -> Option<Round> {
        let position = (*self.forced.get(&id)?)?;
        let first = self.rounds.partition_point(|(round, _)| round.settled_head <= position);
        self.rounds.get(first).map(|(round, _)| round.round)
    }
}

/// `history` ends with `header`, which is at the height that `round` settles.
fn check_settles(round: &RoundHeader, header: &Header, history: &History, found: &mut Violations) {
    if (round.settled_root, round.settled_head) != (history.root(), header.end())
        || round.settled_digest != header.digest()
        || round.settled_log_time_ms != header.log_time_ms
    {
        let case = format_args!("round {} settled another log than is served", round.round);
        found.add(Promise::Settled, case);
    }
}

fn unreadable(why: larkspur_proof::Error) -> Error {
    Error::Ledger(why.to_string())
}

/// What is wrong with each transaction that is not correctly signed, or does not fit the network.
fn faults_of(committee: &Committee, transactions: &[Transaction]) -> Vec<String> {
    let suspects = transactions.par_chunks(SIGNATURES_A_CHECK).filter(|some| {
        !(some.iter().all(|tx| tx.check_fits(committee).is_ok()) && all_signed(some))
    });
    let fault = |tx: &Transaction| Some(format!("{}: {}", tx.id(), tx.verify(committee).err()?));
    suspects.flatten().filter_map(fault).collect()
}

fn all_signed(transactions: &[Transaction]) -> bool {
    let parts = |tx: &Transaction| {
        let sender = VerifyingKey::decode(Copying(&tx.sender().0)).ok()?;
        Some((sender, Signature::decode(Copying(&tx.signature().0)).ok()?, tx.id().hash()))
    };
    transactions.iter().map(parts).collect::<Option<Vec<_>>>().is_some_and(|parts| {
        VerifyingKey::verify_batch(
            &mut rand::rng(),
            &parts,
            |_, (public_key, signature, hash)| {
                let namespace = Transaction::DOMAIN.name();
                BatchEntry { namespace, message: &hash.0, public_key, signature }
            },
            &commonware_parallel::Sequential,
        )
    })
}
