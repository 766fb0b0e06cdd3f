//! Puts a batch together once sequencing has decided which transactions get slots: its header's hashes
//! from the manifests, and later its entries from the bundles.

use std::{ops::Range, sync::Arc};

use larkspur_proof::{
    BarePart, Digest, Entries, Part, Selection, SharedSlots, Transaction, TxId,
    merkle::{self, Tree},
};

use crate::{
    BareEntries, BlockId, Contents, PartialEntries, Source, bundle_version::Version,
    hashing::hash_all, manifest::Item,
};

/// Which of a block's transactions have slots.
#[derive(Clone, Copy)]
pub(crate) struct Assembly<'a> {
    pub contents: &'a Contents,
    /// A flag for each transaction of the block's bundles. Every forced one has a slot.
    pub has_slot: &'a [bool],
}

impl<'a> Assembly<'a> {
    /// The flags of each bundle.
    fn by_bundle(self) -> impl Iterator<Item = &'a [bool]> {
        let mut rest = self.has_slot;
        self.contents.block().bundles.iter().map(move |name| {
            rest.split_off(..name.load.transactions).expect("each transaction has a flag")
        })
    }

    /// The slots that have these ids. It reads no payload.
    pub fn bare_entries(self, ids: Vec<TxId>, voids: Vec<u32>) -> BareEntries {
        let forced_leaf = |(entry, tx): (u32, &Transaction)| match voids.binary_search(&entry) {
            Ok(_) => merkle::void_leaf(tx.id()),
            Err(_) => merkle::entry_leaf(tx.id()),
        };
        let (mut leaves, mut parts) = (Vec::with_capacity(ids.len()), Vec::new());
        leaves.extend((0..).zip(self.contents.forced()).map(forced_leaf));
        for (manifest, has_slot) in self.contents.manifests().zip(self.by_bundle()) {
            kept_runs(has_slot).for_each(|run| leaves.extend_from_slice(&manifest.leaves()[run]));
            if has_slot.contains(&true) {
                let selection = Selection::new(has_slot.iter().copied());
                parts.push(BarePart { selection, signatures: manifest.signatures() });
            }
        }
        // The batch's version (S7): it is 3 if the block has a bundle after version 1.
        let has_parts = self.contents.manifests().any(|manifest| manifest.version() > Version::V1);
        let tree = Tree::hashed_by(leaves, hash_all);
        BareEntries::with_tree(ids, voids, has_parts.then_some(parts), tree)
    }

    /// The header's hash of the signatures. A batch of version 2 has only bundles of version 1, which
    /// are never here without their payloads.
    pub fn signatures(self, bare: &BareEntries, forced: u32) -> Digest {
        match bare.parts() {
            Some(parts) => Entries::signatures_of_parts(self.contents.forced(), parts),
            None => self.entries(bare).signatures(forced),
        }
    }

    /// The slots with their transactions. The block must be whole.
    pub fn entries(self, bare: &BareEntries) -> Entries {
        let forced = self.contents.forced();
        let (mut slots, mut parts) = (vec![SharedSlots::all_of(forced.to_vec())], Vec::new());
        let mut held_bytes: usize = forced.iter().map(|tx| tx.bytes().len()).sum();
        for (bundle, has_slot) in self.contents.bundles().zip(self.by_bundle()) {
            if has_slot.contains(&true) {
                slots.extend(kept_runs(has_slot).map(|run| bundle.share(run)));
                let all = bundle.transactions().iter().zip(has_slot);
                parts.push(Part::new(all.map(|(tx, has)| (!has).then(|| tx.signature()))));
                held_bytes += bundle.bytes().len();
            }
        }
        let entries = bare.with_payloads(slots, parts);
        // Caches count a batch by the size of its transactions. So one that keeps little of its
        // bundles, as when a lane is full of copies, must not hold their buffers.
        if 2 * entries.bytes() >= held_bytes {
            return entries;
        }
        let copies = SharedSlots::all_of(entries.slots().map(Transaction::detached).collect());
        bare.with_payloads(vec![copies], entries.parts().unwrap_or_default().to_vec())
    }

    /// The slots with those transactions that are here.
    pub fn partial_entries(self, bare: &Arc<BareEntries>) -> PartialEntries {
        let mut entries = PartialEntries::new(bare.clone(), self.contents.forced().to_vec());
        let parts = self.by_bundle().enumerate().filter(|(_, has_slot)| has_slot.contains(&true));
        for (number, (place, _)) in parts.enumerate() {
            self.contents.bundle(place).inspect(|bundle| entries.fill_derived(number, bundle));
        }
        entries
    }

    /// Where the transactions that are here are in the block's first body. The forced ones end its head.
    pub fn source(self, block: BlockId) -> Source {
        let parts = self.contents.body(block).parts;
        let mut at = parts[0].len();
        let forced = at - self.contents.forced().iter().map(|it| it.bytes().len()).sum::<usize>();
        let mut ranges = Vec::from_iter((forced < at).then_some(forced..at));
        for (place, has_slot) in self.by_bundle().enumerate() {
            if let Some(bundle) = self.contents.bundle(place) {
                let (items, start) = (bundle.manifest().items(), at + bundle.head_bytes());
                ranges.extend(kept_bytes(items, has_slot, start));
            }
            at += parts[1 + place].len();
        }
        Source::Body(block.digest, ranges)
    }
}

/// The bytes of each run of a bundle's transactions that have slots, if its first begins at `start`.
fn kept_bytes(
    mut items: &[Item],
    has_slot: &[bool],
    start: usize,
) -> impl Iterator<Item = Range<usize>> {
    let mut bytes = 0..start;
    has_slot.chunk_by(bool::eq).filter_map(move |alike| {
        let run = items.split_off(..alike.len()).expect("each flag has a transaction");
        bytes = bytes.end..bytes.end + run.iter().map(|it| it.bytes as usize).sum::<usize>();
        alike[0].then(|| bytes.clone())
    })
}

/// The indexes of each run of transactions that have slots.
fn kept_runs(has_slot: &[bool]) -> impl Iterator<Item = Range<usize>> {
    let mut run = 0..0;
    has_slot.chunk_by(bool::eq).filter_map(move |alike| {
        run = run.end..run.end + alike.len();
        alike[0].then(|| run.clone())
    })
}
