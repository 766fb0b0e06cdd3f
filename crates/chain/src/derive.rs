//! Sequencing (S1 to S4): what a block becomes. Every member derives the same batch from the same
//! chain of blocks. Deriving changes nothing, so it can be done before the block is committed, and
//! the result thrown away if it never is.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use hashbrown::HashSet;
use larkspur_proof::{
    Batch, Committee, Digest, Entries, Header, MemberSet, Position, Transaction, TxId,
    codec::{self, Codec},
};

use crate::{
    Body, Bundle, ChainState, Checkpoint, Contents, Halt, HeaderChain, IdIndex, IdKey, Source,
    UncertifiedBatch,
};

/// Why a correctly signed transaction in a committed block gets no position (S3).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Exclusion {
    /// The segment has no room until the ledger's next round.
    SegmentFull,
    /// Log time has passed the expiry.
    Expired,
    /// The expiry is too far ahead of log time.
    LifetimeTooLong,
    /// It is ledger-only, oversized or for another network.
    Unfit,
}

impl Exclusion {
    /// Exclusions (S3): what keeps a lane's transaction from `position`, if anything does.
    pub(crate) fn of(
        committee: &Committee,
        tx: &Transaction,
        log_time_ms: u64,
        position: Position,
    ) -> Option<Self> {
        let (limits, expiry_ms) = (committee.parameters(), tx.id().expiry_ms());
        if tx.is_ledger_only() || tx.check_fits(committee).is_err() {
            Some(Self::Unfit)
        } else if expiry_ms < log_time_ms {
            Some(Self::Expired)
        } else if expiry_ms - log_time_ms > limits.max_lifetime_ms.into() {
            Some(Self::LifetimeTooLong)
        } else if position.offset >= limits.max_segment_length {
            Some(Self::SegmentFull)
        } else {
            None
        }
    }
}

/// Where a chain of batches ends: all that the next batch depends on, except for the ids.
#[derive(Clone)]
pub(crate) struct End {
    pub chain: HeaderChain,
    /// The latest expiry in all batches, those before this member's first included.
    pub latest_expiry_ms: u64,
    /// When the last absorbed round closed. S5: ids that expired before then may be forgotten.
    pub closed_ms: u64,
}

impl End {
    pub fn genesis(committee: &Committee) -> Self {
        Self { chain: HeaderChain::genesis(committee), latest_expiry_ms: 0, closed_ms: 0 }
    }

    /// The end of the chain whose last batch is this one.
    pub fn of(header: Header, checkpoint: &Checkpoint, entries: &Entries) -> Self {
        let expiries = entries.transactions().iter().map(|tx| tx.id().expiry_ms());
        Self {
            chain: checkpoint.chain(header),
            latest_expiry_ms: expiries.fold(checkpoint.earlier_expiry_ms, u64::max),
            closed_ms: checkpoint.state.closed_ms,
        }
    }
}

/// What a block becomes if it is committed. Only [`crate::Log::derive`] makes one.
pub struct Derived {
    pub(crate) batch: UncertifiedBatch,
    pub(crate) source: Source,
    pub(crate) checkpoint: Checkpoint,
    /// The ids that it gives a position. The set is never iterated, so its random order is unseen.
    claims: HashSet<IdKey>,
    pub(crate) end: End,
}

impl Derived {
    /// The batch.
    pub fn batch(&self) -> &UncertifiedBatch {
        &self.batch
    }

    /// Where its transactions are in the block's body.
    pub fn source(&self) -> &Source {
        &self.source
    }

    /// Its checkpoint, decoded.
    pub fn checkpoint(&self) -> &Checkpoint {
        &self.checkpoint
    }
}

/// One batch while it is being derived.
pub(crate) struct Derivation<'a> {
    committee: &'a Committee,
    /// The ids of the log, and then the batches between the log and this one.
    ids: &'a dyn IdIndex,
    ahead: &'a [Derived],
    before: &'a End,
    claims: HashSet<IdKey>,
    transactions: Vec<Transaction>,
    /// Where their bytes are in the block's body.
    ranges: Vec<Range<usize>>,
}

impl<'a> Derivation<'a> {
    pub fn new(
        committee: &'a Committee,
        (log_end, ids): (&'a End, &'a dyn IdIndex),
        ahead: &'a [Derived],
    ) -> Self {
        let before = ahead.last().map_or(log_end, |last| &last.end);
        let (claims, transactions, ranges) = Default::default();
        Self { committee, ids, ahead, before, claims, transactions, ranges }
    }

    pub fn run(
        mut self,
        contents: &Contents,
        state: Arc<ChainState>,
        good: MemberSet,
    ) -> Result<Derived, Halt> {
        let body = contents.body(state.ballot.block);
        let first = match contents.block().round {
            Some(_) => Position { round: state.round, offset: 0 },
            None => self.before.chain.last().end(),
        };
        let forced = contents.inbox().map_or(&[][..], |inbox| inbox.entries.transactions());
        // The ledger must never force a transaction this old, as its id may be forgotten (S5).
        if forced.iter().any(|tx| tx.id().expiry_ms() < self.before.closed_ms) {
            return Err(Halt::ForcedTooLate(state.round));
        }
        let is_fit = |tx: &_| Exclusion::of(self.committee, tx, state.log_time_ms, first).is_none();
        let candidates = candidates(contents, &body, (forced, good), is_fit);
        let ids = Vec::from_iter(candidates.iter().map(|(transaction, _)| transaction.id()));
        let are_in_log = self.ids.are_known(&ids)?;
        self.claims.reserve(ids.len());
        self.transactions.reserve(ids.len());

        let mut voids = Vec::new();
        let room = self.committee.parameters().max_segment_length.saturating_sub(first.offset);
        for ((transaction, at), is_in_log) in candidates.into_iter().zip(are_in_log) {
            let is_forced = self.transactions.len() < forced.len();
            if !is_forced && self.count() >= room {
                break;
            }
            // The duplicate check (S4): a transaction keeps its first position.
            let is_new = !is_in_log && self.claim(transaction.id());
            // Forced transactions (S1) keep the slots that the ledger gave them, if only as voids.
            if is_forced && !is_new {
                voids.push(self.count());
            }
            if is_forced || is_new {
                self.push(transaction, at);
            }
        }

        let checkpoint = Checkpoint {
            tc: contents.block().tc.clone(),
            state,
            recovery_nonces: contents.block().recovery_nonces.clone(),
            history: self.before.chain.history().clone(),
            earlier_expiry_ms: self.before.latest_expiry_ms,
        };
        let entries = Entries::new(std::mem::take(&mut self.transactions), voids);
        let batch = self.build(first, codec::length(forced.len()), entries, &checkpoint);
        let end = End::of(batch.header.clone(), &checkpoint, &batch.entries);
        let source = Source::Body(body.key, self.ranges);
        Ok(Derived { batch, source, checkpoint, claims: self.claims, end })
    }

    /// Says whether an id is in neither this batch nor one that is ahead of the log, and takes it.
    fn claim(&mut self, id: &TxId) -> bool {
        let key = IdKey::of(id);
        !self.ahead.iter().any(|earlier| earlier.claims.contains(&key)) && self.claims.insert(key)
    }

    fn count(&self) -> u32 {
        codec::length(self.transactions.len())
    }

    fn push(&mut self, transaction: &Transaction, at: usize) {
        let end = at + transaction.bytes().len();
        match self.ranges.last_mut() {
            Some(range) if range.end == at => range.end = end,
            _ => self.ranges.push(at..end),
        }
        self.transactions.push(transaction.clone());
    }

    fn build(
        &self,
        first: Position,
        forced: u32,
        entries: Entries,
        checkpoint: &Checkpoint,
    ) -> UncertifiedBatch {
        let (last, checkpoint_bytes) =
            (self.before.chain.last(), Bytes::from(checkpoint.to_bytes()));
        let header = Header {
            network: self.committee.network(),
            epoch: self.committee.epoch(),
            view: checkpoint.state.ballot.view,
            height: last.height.next(),
            log_time_ms: checkpoint.state.log_time_ms,
            first,
            count: codec::length(entries.transactions().len()),
            forced,
            first_index: last.end_index(),
            parent: last.digest(),
            entries_root: entries.tree().root(),
            signatures: entries.signatures(forced),
            history_root: self.before.chain.history().root(),
            inbox: checkpoint.state.inbox,
            checkpoint: Batch::checkpoint_digest(&checkpoint_bytes),
            opened_by: last.opened_by,
            next: Digest::ZERO,
        };
        UncertifiedBatch { header, checkpoint: checkpoint_bytes, entries: Arc::new(entries) }
    }
}

/// The transactions that get a slot unless they are duplicates or the segment is full, in order, each
/// with where its bytes are in `body`. The forced ones end the body's first part.
fn candidates<'a>(
    contents: &'a Contents,
    body: &Body,
    (forced, good): (&'a [Transaction], MemberSet),
    is_fit: impl Fn(&Transaction) -> bool,
) -> Vec<(&'a Transaction, usize)> {
    let placed = |transactions: &'a [Transaction], from: usize| {
        let place = |at: &mut usize, tx: &'a Transaction| {
            Some((tx, std::mem::replace(at, *at + tx.bytes().len())))
        };
        transactions.iter().scan(from, place)
    };
    let mut at = body.parts[0].len();
    let mut all = Vec::with_capacity(forced.len() + contents.block().load().transactions);
    all.extend(placed(forced, at - forced.iter().map(|tx| tx.bytes().len()).sum::<usize>()));
    for bundle in contents.bundles() {
        // Sequencing bundles (S2): a lane with one bad signature in the block loses all that it has
        // there.
        if good.contains(bundle.name().lane) {
            let inside = placed(bundle.transactions(), at + Bundle::HEAD_BYTES);
            all.extend(inside.filter(|(transaction, _)| is_fit(transaction)));
        }
        at += bundle.bytes().len();
    }
    all
}
