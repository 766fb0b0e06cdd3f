//! Some entries of a batch, with one Merkle proof for them all: `docs/spec/excerpts.md`.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use larkspur_api::{Code, Refusal};
use larkspur_proof::{
    Batch, CertifiedHeader, Committee, Digest, Error, Header, Position, Preconfirmation, PublicKey,
    Transaction,
    codec::{self, Codec},
    merkle::{Path, entry_leaf, node},
};

/// The senders whose entries a feed gives.
#[derive(Clone, Debug)]
pub struct Senders(Arc<BTreeSet<PublicKey>>);

impl Senders {
    /// The most that one feed can have.
    pub const MAX: usize = 100;

    /// Fails unless there are from 1 to [`Self::MAX`].
    pub fn new(keys: impl IntoIterator<Item = PublicKey>) -> Result<Self, Refusal> {
        let keys = Vec::from_iter(keys.into_iter().take(Self::MAX + 1));
        if !(1..=Self::MAX).contains(&keys.len()) {
            let why = format!("Give from 1 to {} senders.", Self::MAX);
            return Err(Refusal::new(Code::Malformed, why));
        }
        Ok(Self(Arc::new(keys.into_iter().collect())))
    }

    /// Their keys.
    pub fn keys(&self) -> impl Iterator<Item = &PublicKey> {
        self.0.iter()
    }

    /// Whether the transaction's sender is one of them.
    pub fn have_signed(&self, transaction: &Transaction) -> bool {
        self.0.contains(&transaction.sender())
    }

    pub(crate) fn encoded(&self) -> Vec<Bytes> {
        self.0.iter().map(|key| key.to_bytes().into()).collect()
    }
}

/// Some entries of a batch. Decoding proves that its header has them, and not that it has no others.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Excerpt {
    /// The batch's header and certificate.
    pub certified: Arc<CertifiedHeader>,
    entries: Vec<(u32, Transaction, Path)>,
}

impl Excerpt {
    /// All that `senders` have in `batch`.
    pub fn of(batch: &Batch, senders: &Senders) -> Self {
        let chosen = batch.entries.live().filter(|(_, it)| senders.have_signed(it));
        Self::of_slots(batch, chosen.map(|(entry, _)| entry))
    }

    /// These slots of `batch`, which must rise and not be void.
    pub fn of_slots(batch: &Batch, slots: impl IntoIterator<Item = u32>) -> Self {
        let tree = batch.entries.tree();
        let entry = |at| Some((at, batch.entries.slot(at)?.clone(), tree.path(at as usize)));
        Self::new(batch.certified.clone(), slots.into_iter().filter_map(entry).collect())
    }

    /// For a server that has the slot, the transaction and the path of each entry, by rising slot.
    pub fn new(certified: Arc<CertifiedHeader>, entries: Vec<(u32, Transaction, Path)>) -> Self {
        Self { certified, entries }
    }

    /// Checks that each entry is of one of `senders`, and all that makes it valid but the certificate.
    pub(crate) fn verify_entries(
        &self,
        senders: &Senders,
        committee: &Committee,
    ) -> Result<(), Error> {
        if !self.positions().all(|(_, transaction)| senders.have_signed(transaction)) {
            return Err(Error::Mismatch("an entry's sender"));
        }
        self.preconfirmations().try_for_each(|it| it.verify_entry(committee).map(drop))
    }

    /// The batch's header.
    pub fn header(&self) -> &Header {
        &self.certified.header
    }

    /// Its transactions in order, with their positions.
    pub fn positions(&self) -> impl Iterator<Item = (Position, &Transaction)> {
        self.entries.iter().map(|(entry, it, _)| (self.header().first.plus(*entry), it))
    }

    /// The same as pre-confirmations, each with its transaction.
    pub fn preconfirmations(&self) -> impl Iterator<Item = Preconfirmation> {
        self.entries.iter().map(|(entry, transaction, path)| Preconfirmation {
            certified: self.certified.clone().into(),
            id: *transaction.id(),
            entry: *entry,
            path: path.clone(),
            transaction: Some(transaction.clone()),
        })
    }
}

impl Codec for Excerpt {
    fn write(&self, out: &mut Vec<u8>) {
        self.certified.write(out);
        codec::length(self.entries.len()).write(out);
        for (entry, transaction, _) in &self.entries {
            entry.write(out);
            transaction.write(out);
        }
        // Each node has its index, and what is left of the path of one entry below it.
        let mut level =
            Vec::from_iter(self.entries.iter().map(|(at, _, path)| (*at, path.0.iter())));
        for count in level_sizes(self.header().count) {
            let mut nodes = std::mem::take(&mut level).into_iter().peekable();
            while let Some((index, mut path)) = nodes.next() {
                let is_known = nodes.next_if(|(next, _)| *next == index ^ 1).is_some();
                let sibling = if index ^ 1 < count { path.next() } else { None };
                if let (Some(sibling), false) = (sibling, is_known) {
                    sibling.write(out);
                }
                level.push((index / 2, path));
            }
        }
    }

    fn read(input: &mut Bytes) -> Result<Self, Error> {
        let certified = Arc::<CertifiedHeader>::read(input)?;
        let mut entries = (0..u32::read(input)?)
            .map(|_| Ok((u32::read(input)?, Transaction::read(input)?, Path::default())))
            .collect::<Result<Vec<_>, Error>>()?;
        let slots = entries.iter().map(|&(entry, ..)| entry).chain([certified.header.count]);
        if !slots.is_sorted_by(|earlier, later| earlier < later) {
            return Err(Error::Malformed("the entries are out of order, or beyond the batch"));
        }
        // Each node has its index, its hash, and the range of entries below it.
        let leaves = entries.iter().enumerate();
        let mut level = Vec::from_iter(
            leaves.map(|(at, (entry, it, _))| (*entry, entry_leaf(it.id()), at..at + 1)),
        );
        for count in level_sizes(certified.header.count) {
            let mut nodes = std::mem::take(&mut level).into_iter().peekable();
            while let Some((index, mut hash, mut below)) = nodes.next() {
                if index ^ 1 < count {
                    let (_, sibling, beside) = match nodes.next_if(|next| next.0 == index ^ 1) {
                        Some(known) => known,
                        None => (index ^ 1, Digest::read(input)?, below.end..below.end),
                    };
                    entries[below.clone()].iter_mut().for_each(|(.., path)| path.0.push(sibling));
                    below.end = beside.end;
                    entries[beside].iter_mut().for_each(|(.., path)| path.0.push(hash));
                    hash =
                        if index & 1 == 1 { node(&sibling, &hash) } else { node(&hash, &sibling) };
                }
                level.push((index / 2, hash, below));
            }
        }
        if level.iter().any(|(_, root, _)| *root != certified.header.entries_root) {
            return Err(Error::Mismatch("an excerpt's entries"));
        }
        Ok(Self { certified, entries })
    }
}

/// How many nodes each level of a tree has, from the leaves to just below the root.
fn level_sizes(leaves: u32) -> impl Iterator<Item = u32> {
    std::iter::successors(Some(leaves), |count| Some(count.div_ceil(2))).take_while(|&it| it > 1)
}
