//! Puts a batch's entries together from its block's bundles, once sequencing has decided which
//! transactions get slots. The leaves and the hashes of signatures come from the manifests.

use std::ops::Range;

use bytes::Bytes;
use larkspur_proof::{
    Digest, Entries, Part, SharedSlots, Transaction, codec,
    merkle::{self, Tree},
};

use crate::{Body, Bundle, Source, hashing::hash_all};

pub(crate) struct Assembly<'a> {
    body: &'a Body,
    /// Where the next bundle starts in the body.
    at: usize,
    forced: u32,
    voids: Vec<u32>,
    slots: Vec<SharedSlots>,
    /// Where their bytes are in the body.
    ranges: Vec<Range<usize>>,
    leaves: Vec<Digest>,
    parts: Vec<Part>,
    bundle_hashes: Vec<Digest>,
    /// The batch's version (S7): it is 3 if the block has a bundle of version 2.
    has_parts: bool,
}

impl<'a> Assembly<'a> {
    /// Begins with the forced transactions, which end the body's first part.
    pub fn new(body: &'a Body, forced: &[Transaction], voids: Vec<u32>, count: usize) -> Self {
        let leaf = |(entry, tx): (u32, &Transaction)| match voids.binary_search(&entry) {
            Ok(_) => merkle::void_leaf(tx.id()),
            Err(_) => merkle::entry_leaf(tx.id()),
        };
        let mut leaves = Vec::with_capacity(count);
        leaves.extend((0..).zip(forced).map(leaf));
        let at = body.parts[0].len();
        let range = at - forced.iter().map(|tx| tx.bytes().len()).sum::<usize>()..at;
        Self {
            body,
            at,
            forced: codec::length(forced.len()),
            voids,
            slots: vec![SharedSlots::all_of(forced.to_vec())],
            ranges: Vec::from_iter((!range.is_empty()).then_some(range)),
            leaves,
            parts: Vec::new(),
            bundle_hashes: Vec::new(),
            has_parts: false,
        }
    }

    /// Takes the block's next bundle, with a flag for each of its transactions.
    pub fn push(&mut self, bundle: &Bundle, has_slot: &[bool]) {
        let manifest = bundle.manifest();
        let (mut range, mut bytes) = (0..0, 0..self.at + bundle.head_bytes());
        for alike in has_slot.chunk_by(bool::eq) {
            range = range.end..range.end + alike.len();
            let sizes = manifest.items[range.clone()].iter().map(|item| item.bytes as usize);
            bytes = bytes.end..bytes.end + sizes.sum::<usize>();
            if alike[0] {
                self.leaves.extend_from_slice(&manifest.leaves[range.clone()]);
                self.slots.push(bundle.share(range.clone()));
                self.ranges.push(bytes.clone());
            }
        }
        if has_slot.contains(&true) {
            let all = bundle.transactions().iter().zip(has_slot);
            self.parts.push(Part::new(all.map(|(tx, has)| (!has).then(|| tx.signature()))));
            self.bundle_hashes.push(manifest.signatures);
        }
        self.has_parts |= bundle.is_named_by_manifest();
        self.at += bundle.bytes().len();
    }

    /// The entries, the hash of their signatures, and where they are in the body.
    pub fn finish(self) -> (Entries, Digest, Source) {
        let Self { body, forced, voids, mut slots, ranges, .. } = self;
        // Caches count a batch by the size of its transactions. So one that keeps little of its
        // block, as when a lane is full of copies, must not hold the block's buffers.
        let kept_bytes: usize = ranges.iter().map(Range::len).sum();
        if 2 * kept_bytes < body.parts.iter().map(Bytes::len).sum() {
            let kept = slots.iter().flat_map(|some| &some.source[some.range.clone()]);
            slots = vec![SharedSlots::all_of(kept.map(Transaction::detached).collect())];
        }
        let entries = Entries::assemble(slots, voids, Tree::hashed_by(self.leaves, hash_all))
            .with_parts(self.has_parts.then_some(self.parts));
        let signatures = match self.has_parts {
            true => entries.signatures_by_bundle(forced, &self.bundle_hashes),
            false => entries.signatures(forced),
        };
        (entries, signatures, Source::Body(body.key, ranges))
    }
}
