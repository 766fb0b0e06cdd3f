//! The log: what a committed block becomes. Every member derives the same batch from the same
//! block, and a member that takes a certified batch instead checks that it could have been derived.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    sync::Arc,
};

use bytes::Bytes;
use larkspur_proof::{
    Batch, CertifiedHeader, Committee, Digest, Entries, Header, Height, MemberSet, Position,
    Transaction, TxId, Voucher,
    codec::{self, Codec},
};

use crate::{
    Bundle, ChainState, Checkpoint, Contents, Halt, HeaderChain, IdIndex, Source, UncertifiedBatch,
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

/// What a committed block became.
pub struct Derived {
    /// The new batch.
    pub batch: UncertifiedBatch,
    /// Where its transactions already are on disk.
    pub source: Source,
    /// Its checkpoint, decoded.
    pub checkpoint: Checkpoint,
}

/// The end of one member's log: its last headers, and the ids that already have a position.
pub struct Log {
    committee: Arc<Committee>,
    ids: Box<dyn IdIndex + Send>,
    /// All headers, certified or not.
    chain: HeaderChain,
    /// The latest expiry in all batches, those before this member's first included.
    latest_expiry_ms: u64,
    /// When the last absorbed round closed. S5: ids that expired before then may be forgotten.
    closed_ms: u64,
    certified: Option<Arc<CertifiedHeader>>,
    /// The batches after `certified`.
    uncertified: VecDeque<UncertifiedBatch>,
}

impl Log {
    /// Carries on from what is on disk, and returns the state after its last batch.
    pub fn new(
        committee: Arc<Committee>,
        ids: Box<dyn IdIndex + Send>,
        certified: Option<Batch>,
        uncertified: Vec<UncertifiedBatch>,
    ) -> Result<(Self, Arc<ChainState>), Halt> {
        let newest = uncertified.last().cloned().or(certified.as_ref().map(UncertifiedBatch::of));
        let mut log = Self {
            chain: HeaderChain::genesis(&committee),
            latest_expiry_ms: 0,
            closed_ms: 0,
            certified: certified.map(|batch| batch.certified),
            uncertified: uncertified.into(),
            committee,
            ids,
        };
        let Some(UncertifiedBatch { header, checkpoint, entries }) = newest else {
            let state = Arc::new(ChainState::genesis(&log.committee));
            return Ok((log, state));
        };
        let checkpoint = Checkpoint::of(&log.committee, &header, &checkpoint)
            .ok_or(Halt::Unreadable("checkpoint"))?;
        log.append(header, &checkpoint, &entries);
        Ok((log, checkpoint.state))
    }

    /// The newest header, certified or not.
    pub fn last(&self) -> &Header {
        self.chain.last()
    }

    /// The newest certified header.
    pub fn certified(&self) -> Option<&Arc<CertifiedHeader>> {
        self.certified.as_ref()
    }

    /// Its height, or 0.
    pub fn certified_height(&self) -> Height {
        self.certified.as_ref().map_or(Height(0), |certified| certified.header.height)
    }

    /// The batches after it, oldest first.
    pub fn uncertified(&self) -> &VecDeque<UncertifiedBatch> {
        &self.uncertified
    }

    /// A damaged log (R9): whether the duplicate check can be trusted. If not, the log must not
    /// grow.
    pub fn knows_all_ids(&self) -> bool {
        self.ids.is_complete()
    }

    /// Whether nothing more gets a position until the ledger's next round.
    pub fn is_segment_full(&self) -> bool {
        self.last().end().offset >= self.committee.parameters().max_segment_length
    }

    /// Sequencing (S1 to S4): appends the batch of the next committed block, whose contents are
    /// complete. `state` is the chain's state after it, and `good` is the lanes whose clients'
    /// signatures in it are all valid.
    pub fn derive(
        &mut self,
        contents: &Contents,
        state: Arc<ChainState>,
        good: MemberSet,
    ) -> Result<Derived, Halt> {
        let body = contents.body(state.ballot.block);
        let first = match contents.block().round {
            Some(_) => Position { round: state.round, offset: 0 },
            None => self.last().end(),
        };
        let mut slots = Slots::new(self.last().end_index());
        let mut voids = Vec::new();

        // Forced transactions (S1): a round's forced transactions keep the slots that the ledger
        // gave them. A slot is void if its transaction has an earlier position. In the body they
        // end the first part.
        let forced = contents.inbox().map_or(&[][..], |inbox| inbox.entries.transactions());
        let mut at = body.parts[0].len() - forced.iter().map(|tx| tx.bytes().len()).sum::<usize>();
        for transaction in forced {
            // The ledger must never force a transaction this old, as its id may be forgotten (S5).
            if transaction.id().expiry_ms() < self.closed_ms {
                return Err(Halt::ForcedTooLate(state.round));
            }
            if !self.ids.claim(transaction.id(), slots.next_index())? {
                voids.push(slots.count());
            }
            slots.push(transaction, at);
            at += transaction.bytes().len();
        }

        // Sequencing bundles (S2): a lane with one bad signature in the block loses all that it has
        // there.
        for bundle in contents.bundles() {
            let (lane, mut inside) = (bundle.name().lane, at + Bundle::HEAD_BYTES);
            for transaction in bundle.transactions().iter().filter(|_| good.contains(lane)) {
                let position = first.plus(slots.count());
                // The duplicate check (S4): a transaction keeps its first position.
                if self.exclusion(transaction, state.log_time_ms, position).is_none()
                    && self.ids.claim(transaction.id(), slots.next_index())?
                {
                    slots.push(transaction, inside);
                }
                inside += transaction.bytes().len();
            }
            at += bundle.bytes().len();
        }

        let (recovery_nonces, history) =
            (contents.block().recovery_nonces.clone(), self.chain.history().clone());
        let checkpoint = Checkpoint {
            tc: None,
            state,
            recovery_nonces,
            history,
            earlier_expiry_ms: self.latest_expiry_ms,
        };
        let entries = Entries::new(slots.transactions, voids);
        let batch = self.build(first, codec::length(forced.len()), entries, &checkpoint);
        self.append(batch.header.clone(), &checkpoint, &batch.entries);
        self.uncertified.push_back(batch.clone());
        Ok(Derived { batch, source: Source::Body(body.key, slots.ranges), checkpoint })
    }

    /// Which transactions of `bundles` got no position in the last batch, whose block named them,
    /// and why. One that was merely a duplicate is left out.
    pub fn exclusions(
        &self,
        bundles: &[Arc<Bundle>],
        entries: &Entries,
    ) -> BTreeMap<Exclusion, Vec<TxId>> {
        let mut placed = BTreeSet::<&TxId>::new();
        if self.is_segment_full() {
            placed.extend(entries.transactions().iter().map(Transaction::id));
        }
        let mut excluded = BTreeMap::<_, Vec<_>>::new();
        for tx in bundles.iter().flat_map(|bundle| bundle.transactions()) {
            if let Some(reason) = self.exclusion(tx, self.last().log_time_ms, self.last().end())
                && !placed.contains(tx.id())
            {
                excluded.entry(reason).or_default().push(*tx.id());
            }
        }
        excluded
    }

    /// Exclusions (S3): what keeps a lane's transaction from `position`, if anything does.
    fn exclusion(
        &self,
        tx: &Transaction,
        log_time_ms: u64,
        position: Position,
    ) -> Option<Exclusion> {
        let (limits, expiry_ms) = (self.committee.parameters(), tx.id().expiry_ms());
        if tx.is_ledger_only() || tx.check_fits(&self.committee).is_err() {
            Some(Exclusion::Unfit)
        } else if expiry_ms < log_time_ms {
            Some(Exclusion::Expired)
        } else if expiry_ms - log_time_ms > limits.max_lifetime_ms.into() {
            Some(Exclusion::LifetimeTooLong)
        } else if position.offset >= limits.max_segment_length {
            Some(Exclusion::SegmentFull)
        } else {
            None
        }
    }

    fn build(
        &self,
        first: Position,
        forced: u32,
        entries: Entries,
        checkpoint: &Checkpoint,
    ) -> UncertifiedBatch {
        let checkpoint_bytes = Bytes::from(checkpoint.to_bytes());
        let header = Header {
            network: self.committee.network(),
            epoch: self.committee.epoch(),
            view: checkpoint.state.ballot.view,
            height: self.last().height.next(),
            log_time_ms: checkpoint.state.log_time_ms,
            first,
            count: codec::length(entries.transactions().len()),
            forced,
            first_index: self.last().end_index(),
            parent: self.last().digest(),
            entries_root: entries.tree().root(),
            signatures: entries.signatures(forced),
            history_root: self.chain.history().root(),
            inbox: checkpoint.state.inbox,
            checkpoint: Batch::checkpoint_digest(&checkpoint_bytes),
            opened_by: self.last().opened_by,
            next: Digest::ZERO,
        };
        UncertifiedBatch { header, checkpoint: checkpoint_bytes, entries: Arc::new(entries) }
    }

    /// Batches from elsewhere (C5): takes a certified batch as the next, or as the first on an
    /// empty disk. This member's later shares will vouch for it, so it must fit the log and give
    /// nothing a second position, however many signed it.
    pub fn adopt(&mut self, batch: &Batch) -> Result<Checkpoint, Halt> {
        let header = batch.header();
        let forked =
            || Halt::Forked { height: header.height, rival: Some(batch.certified.clone()) };
        let checkpoint =
            Checkpoint::of(&self.committee, header, &batch.checkpoint).ok_or_else(forked)?;
        let starts_midway = self.last().height == Height(0) && header.height > Height(1);
        let follows = self.chain.check(header).is_ok()
            && checkpoint.history == *self.chain.history()
            && checkpoint.earlier_expiry_ms == self.latest_expiry_ms
            && checkpoint.state.closed_ms >= self.closed_ms;
        if !(starts_midway || follows) {
            return Err(forked());
        }
        for (entry, transaction) in batch.entries.live() {
            let in_time = match entry < header.forced {
                true => transaction.id().expiry_ms() >= self.closed_ms,
                false => self.exclusion(transaction, header.log_time_ms, header.first).is_none(),
            };
            let index = header.first_index.saturating_add(entry.into());
            if !(in_time && self.ids.claim(transaction.id(), index)?) {
                return Err(forked());
            }
        }
        self.append(header.clone(), &checkpoint, &batch.entries);
        self.certified = Some(batch.certified.clone());
        Ok(checkpoint)
    }

    fn append(&mut self, header: Header, checkpoint: &Checkpoint, entries: &Entries) {
        let expiries = entries.transactions().iter().map(|tx| tx.id().expiry_ms());
        self.latest_expiry_ms = expiries.fold(checkpoint.earlier_expiry_ms, u64::max);
        self.chain = checkpoint.chain(header);
        if checkpoint.state.closed_ms > self.closed_ms {
            self.closed_ms = checkpoint.state.closed_ms;
            self.ids.may_forget_before(self.closed_ms);
        }
    }

    /// How uncertified batch number `later` vouches for the oldest one (C4).
    pub fn voucher(&self, later: usize) -> Voucher {
        let oldest = &self.uncertified[0];
        let checkpoint =
            Checkpoint::from_bytes(oldest.checkpoint.clone()).expect("this member wrote it");
        let between: Vec<_> =
            self.uncertified.range(1..later).map(|batch| batch.header.digest()).collect();
        Voucher {
            header: self.uncertified[later].header.clone(),
            path: checkpoint.history.path_of_next(&between),
        }
    }

    /// Gives the oldest uncertified batch its verified certificate, which must be for the same header.
    pub fn certify(&mut self, certified: Arc<CertifiedHeader>) -> Result<Batch, Halt> {
        let Some(oldest) = self.uncertified.pop_front_if(|batch| batch.header == certified.header)
        else {
            return Err(Halt::Forked { height: certified.header.height, rival: Some(certified) });
        };
        self.certified = Some(certified.clone());
        Ok(Batch { certified, checkpoint: oldest.checkpoint, entries: oldest.entries })
    }
}

/// A batch's transactions so far, and where their bytes are in the block's body.
struct Slots {
    first_index: u64,
    transactions: Vec<Transaction>,
    ranges: Vec<Range<usize>>,
}

impl Slots {
    fn new(first_index: u64) -> Self {
        Self { first_index, transactions: Vec::new(), ranges: Vec::new() }
    }

    fn count(&self) -> u32 {
        codec::length(self.transactions.len())
    }

    fn next_index(&self) -> u64 {
        self.first_index.saturating_add(self.count().into())
    }

    fn push(&mut self, transaction: &Transaction, at: usize) {
        let end = at + transaction.bytes().len();
        match self.ranges.last_mut() {
            Some(range) if range.end == at => range.end = end,
            _ => self.ranges.push(at..end),
        }
        self.transactions.push(transaction.clone());
    }
}
