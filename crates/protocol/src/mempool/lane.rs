//! One of a member's own lanes: what it has taken in, until that is sequenced.

use std::{collections::VecDeque, sync::Arc};

use larkspur_chain::{Bundle, Cursor, LaneKind, Load};
use larkspur_proof::Transaction;

use crate::{clock::Clock, limits::LANE_BUNDLES};

/// How many bits of an incarnation are random. The other 44 hold the clock for 500 years.
const SALT_BITS: u32 = 20;

pub struct OwnLane {
    pub kind: LaneKind,
    salt: u64,
    load: Load,
    /// Not in a bundle yet.
    waiting: VecDeque<Transaction>,
    waiting_load: Load,
    /// Sent, and not sequenced yet.
    sent: VecDeque<Arc<Bundle>>,
    /// `None` until this start has opened its incarnation.
    next: Option<Cursor>,
    pub sealed_ms: u64,
    /// Whether anything that it was given has left before something older that it still holds.
    pub has_gaps: bool,
}

impl OwnLane {
    pub fn new(kind: LaneKind, random: u64) -> Self {
        Self {
            kind,
            salt: random % (1 << SALT_BITS),
            load: Load::default(),
            waiting: VecDeque::new(),
            waiting_load: Load::default(),
            sent: VecDeque::new(),
            next: None,
            sealed_ms: 0,
            has_gaps: false,
        }
    }

    pub fn load(&self) -> Load {
        self.load
    }

    pub fn sent_load(&self) -> Load {
        let mut load = self.load;
        load -= self.waiting_load;
        load
    }

    pub fn sent(&self) -> impl Iterator<Item = &Arc<Bundle>> {
        self.sent.iter()
    }

    /// How much it has sent before `cursor`, in that same incarnation.
    pub fn load_before(&self, cursor: Cursor) -> Load {
        let names = self.sent.iter().map(|bundle| bundle.name());
        let is_before = |at: Cursor| at.incarnation == cursor.incarnation && at < cursor;
        names.take_while(|name| is_before(name.cursor)).map(|name| name.load).sum()
    }

    /// All that it holds, in order.
    pub fn transactions(&self) -> impl DoubleEndedIterator<Item = &Transaction> {
        self.sent.iter().flat_map(|bundle| bundle.transactions()).chain(&self.waiting)
    }

    /// Takes a transaction, or hands it back if the lane would hold more than `limit`.
    pub fn push(&mut self, transaction: Transaction, limit: Load) -> Result<(), Transaction> {
        let load = Load::of(&transaction);
        if !(self.load + load).fits(limit) || !load.fits(Load::BUNDLE_LIMIT) {
            return Err(transaction);
        }
        self.load += load;
        self.waiting_load += load;
        self.waiting.push_back(transaction);
        Ok(())
    }

    /// Some of what it was given has been refused, or has left out of order.
    pub fn note_gap(&mut self) {
        self.has_gaps = self.load.transactions > 0;
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty() && self.sent.is_empty()
    }

    /// Has the next bundle open a new incarnation.
    pub fn close(&mut self) {
        self.next = None;
    }

    pub fn can_seal(&self) -> bool {
        !self.waiting.is_empty() && self.sent.len() < LANE_BUNDLES
    }

    pub fn has_full_bundle(&self) -> bool {
        !self.waiting_load.fits(Load::BUNDLE_LIMIT)
    }

    /// Own lane (L1): a start opens an incarnation above the sequenced one. Without a disk, the
    /// clock keeps it above unsequenced ones too. Should the clock be wrong, chance still keeps it
    /// apart from them, or an old bundle could pass for a new one.
    fn open(&self, sequenced: Cursor, unix_ms: u64) -> Cursor {
        let after = sequenced.incarnation.max(unix_ms << SALT_BITS);
        Cursor { incarnation: after.saturating_add(1 + self.salt), sequence: 0 }
    }

    /// Makes the next bundle.
    pub fn seal(
        &mut self,
        sequenced: Cursor,
        clock: &Clock,
        sign: impl FnOnce(Cursor, &[Transaction]) -> Bundle,
    ) -> Arc<Bundle> {
        let cursor = self.next.unwrap_or_else(|| self.open(sequenced, clock.unix_ms));
        let mut load = Load::default();
        let fits = |transaction: &&Transaction| {
            load += Load::of(transaction);
            load.fits(Load::BUNDLE_LIMIT)
        };
        let count = self.waiting.iter().take_while(fits).count();
        let bundle = Arc::new(sign(cursor, &self.waiting.drain(..count).collect::<Vec<_>>()));
        (self.next, self.sealed_ms) = (Some(cursor.next()), clock.now_ms);
        self.waiting_load -= bundle.load();
        self.sent.push_back(bundle.clone());
        bundle
    }

    /// Lets go of the bundles that the log has passed, and returns them.
    pub fn advance(&mut self, sequenced: Cursor) -> Vec<Arc<Bundle>> {
        let mut passed = Vec::new();
        while let Some(bundle) = self.sent.pop_front_if(|bundle| bundle.name().cursor < sequenced) {
            self.load -= bundle.load();
            passed.push(bundle);
        }
        self.has_gaps &= self.load.transactions > 0;
        passed
    }

    /// Whether a bundle from before a restart has overtaken this incarnation, of which no more can
    /// then be sequenced.
    pub fn is_overtaken(&self, sequenced: Cursor) -> bool {
        self.next.is_some_and(|next| next < sequenced)
    }

    /// Has the transactions of overtaken bundles go out again, first, in a new incarnation.
    pub fn reopen<'a>(&mut self, overtaken: impl DoubleEndedIterator<Item = &'a Transaction>) {
        for transaction in overtaken.rev() {
            self.load += Load::of(transaction);
            self.waiting.push_front(transaction.clone());
        }
        (self.next, self.waiting_load) = (None, self.load);
    }
}
