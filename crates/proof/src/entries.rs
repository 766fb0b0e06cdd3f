//! The transactions of a batch or a round, and the hashes by which a header commits to them.

use std::{
    ops::Range,
    sync::{Arc, OnceLock},
};

use crate::{
    BarePart, Digest, Domain, Hasher, Part, Transaction, codec,
    merkle::{self, Tree},
};

const SIGNATURES_V2_DOMAIN: Domain = Domain::new("larkspur/signatures/v2");
const SIGNATURES_V3_DOMAIN: Domain = Domain::new("larkspur/signatures/v3");
const FORCED_SIGNATURE_DOMAIN: Domain = Domain::new("larkspur/forced-signature/v1");

/// Consecutive slots, which share their transactions with the bundle that they came from.
#[derive(Clone, Debug)]
pub struct SharedSlots {
    /// All of that bundle's transactions.
    pub source: Arc<Vec<Transaction>>,
    /// Those that have these slots.
    pub range: Range<usize>,
}

impl SharedSlots {
    /// A slot for each of these.
    pub fn all_of(transactions: Vec<Transaction>) -> Self {
        Self { range: 0..transactions.len(), source: Arc::new(transactions) }
    }

    fn transactions(&self) -> &[Transaction] {
        &self.source[self.range.clone()]
    }
}

/// Transactions in their order, and the tree over them.
#[derive(Clone, Debug)]
pub struct Entries {
    /// Each with the number of its first slot.
    slots: Vec<(usize, SharedSlots)>,
    joined: OnceLock<Vec<Transaction>>,
    voids: Vec<u32>,
    parts: Option<Vec<Part>>,
    bare_parts: OnceLock<Vec<BarePart>>,
    tree: Arc<Tree>,
    bytes: usize,
    last_expiry_ms: u64,
}

impl Entries {
    /// The entries of a round, or of a batch of version 2. `voids` lists, in rising order, the slots
    /// whose transaction has an earlier position.
    pub fn new(transactions: Vec<Transaction>, voids: Vec<u32>) -> Self {
        let leaf = |(transaction, entry): (&Transaction, u32)| match voids.binary_search(&entry) {
            Ok(_) => merkle::void_leaf(transaction.id()),
            Err(_) => merkle::entry_leaf(transaction.id()),
        };
        let tree = Tree::new(transactions.iter().zip(0..).map(leaf).collect());
        Self::assemble(vec![SharedSlots::all_of(transactions)], voids, tree)
    }

    /// The same without copying or hashing, for a caller that has made the `tree` of these slots.
    pub fn assemble(shared: Vec<SharedSlots>, voids: Vec<u32>, tree: impl Into<Arc<Tree>>) -> Self {
        let (mut slots, mut count, mut bytes, mut last_expiry_ms) = (Vec::new(), 0, 0, 0);
        for some in shared.into_iter().filter(|some| !some.range.is_empty()) {
            for transaction in some.transactions() {
                bytes += transaction.bytes().len();
                last_expiry_ms = transaction.id().expiry_ms().max(last_expiry_ms);
            }
            let first = count;
            count += some.range.len();
            slots.push((first, some));
        }
        let (joined, parts, bare_parts) = Default::default();
        Self { slots, joined, voids, parts, bare_parts, tree: tree.into(), bytes, last_expiry_ms }
    }

    /// With parts, they are the entries of a batch of version 3.
    #[must_use]
    pub fn with_parts(self, parts: Option<Vec<Part>>) -> Self {
        Self { parts, bare_parts: OnceLock::new(), ..self }
    }

    /// The same without hashing, for a caller that has the [`Part::to_bare`] of each part.
    #[must_use]
    pub fn with_hashed_parts(self, parts: Vec<Part>, bare_parts: Vec<BarePart>) -> Self {
        Self { parts: Some(parts), bare_parts: bare_parts.into(), ..self }
    }

    /// One transaction for each slot, void or not.
    pub fn slots(&self) -> impl Iterator<Item = &Transaction> + Clone {
        self.slots.iter().flat_map(|(_, some)| some.transactions())
    }

    /// The same as a slice. That is free for a batch that was decoded. For one that a member has
    /// derived, the first call copies the list, so members use [`Self::slots`].
    pub fn transactions(&self) -> &[Transaction] {
        match &self.slots[..] {
            [(_, only)] => only.transactions(),
            _ => self.joined.get_or_init(|| self.slots().cloned().collect()),
        }
    }

    /// The transaction in slot `entry`, void or not.
    pub fn slot(&self, entry: u32) -> Option<&Transaction> {
        let begun = self.slots.partition_point(|(first, _)| *first <= entry as usize);
        let (first, some) = self.slots[..begun].last()?;
        some.transactions().get(entry as usize - first)
    }

    /// How many slots there are.
    pub fn count(&self) -> u32 {
        codec::length(self.slots.last().map_or(0, |(first, some)| first + some.range.len()))
    }

    /// The encoded size of all the transactions.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The latest expiry of any transaction, or 0 if there is none.
    pub fn last_expiry_ms(&self) -> u64 {
        self.last_expiry_ms
    }

    /// The void slots, in rising order.
    pub fn voids(&self) -> &[u32] {
        &self.voids
    }

    /// Whether slot `entry` is void.
    pub fn is_void(&self, entry: u32) -> bool {
        self.voids.binary_search(&entry).is_ok()
    }

    /// The slots that are not void, each with its number.
    pub fn live(&self) -> impl Iterator<Item = (u32, &Transaction)> {
        (0..self.count()).zip(self.slots()).filter(|&(entry, _)| !self.is_void(entry))
    }

    /// The bundles that the slots came from, in a batch of version 3.
    pub fn parts(&self) -> Option<&[Part]> {
        self.parts.as_deref()
    }

    /// What the header commits to of those. The signatures are hashed once at most.
    pub fn bare_parts(&self) -> Option<&[BarePart]> {
        let parts = self.parts.as_ref()?;
        Some(self.bare_parts.get_or_init(|| self.hash_parts(parts, self.slots_before(parts))))
    }

    fn slots_before(&self, parts: &[Part]) -> u32 {
        self.count().saturating_sub(parts.iter().map(|part| part.selection().slots()).sum())
    }

    fn hash_parts(&self, parts: &[Part], forced: u32) -> Vec<BarePart> {
        let mut others = self.slots().skip(forced as usize).map(Transaction::signature);
        parts.iter().map(|part| part.to_bare(&mut others)).collect()
    }

    /// The Merkle tree.
    pub fn tree(&self) -> &Tree {
        &self.tree
    }

    /// The same, to keep without the transactions.
    pub fn shared_tree(&self) -> Arc<Tree> {
        self.tree.clone()
    }

    /// A hash of all the signatures, in order, of which the first `forced` are those of forced slots.
    pub fn signatures(&self, forced: u32) -> Digest {
        let forced_slots = self.slots().take(forced as usize);
        if let Some(parts) = &self.parts {
            // No valid batch has another number of forced slots.
            return match self.bare_parts().filter(|_| forced == self.slots_before(parts)) {
                Some(bare) => Self::signatures_of_parts(forced_slots, bare),
                None => Self::signatures_of_parts(forced_slots, &self.hash_parts(parts, forced)),
            };
        }
        let mut hasher = hash_forced(SIGNATURES_V2_DOMAIN, forced_slots);
        self.slots().skip(forced as usize).for_each(|tx| hasher.update(&tx.signature().0));
        hasher.finish()
    }

    /// The same for version 3, which takes no transactions but the forced ones.
    pub fn signatures_of_parts<'a>(
        forced: impl IntoIterator<Item = &'a Transaction>,
        parts: &[BarePart],
    ) -> Digest {
        let mut hasher = hash_forced(SIGNATURES_V3_DOMAIN, forced);
        parts.iter().for_each(|part| part.commit(&mut hasher));
        hasher.finish()
    }
}

/// The forced signatures are hashed one at a time, so that a ledger can keep their hash up to date
/// without keeping them.
fn hash_forced<'a>(domain: Domain, forced: impl IntoIterator<Item = &'a Transaction>) -> Hasher {
    let running = forced.into_iter().fold(Digest::ZERO, |before, next| {
        FORCED_SIGNATURE_DOMAIN.hash(&[&before.0[..], &next.signature().0].concat())
    });
    let mut hasher = Hasher::new(domain);
    hasher.update(&running.0);
    hasher
}

/// How the slots are shared makes no difference.
impl PartialEq for Entries {
    fn eq(&self, other: &Self) -> bool {
        (&self.voids, &self.parts, &self.tree) == (&other.voids, &other.parts, &other.tree)
            && self.slots().eq(other.slots())
    }
}

impl Eq for Entries {}
