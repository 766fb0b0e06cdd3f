//! A bundle's manifest: all that sequencing reads of it (M1). It is computed as the bundle is decoded,
//! while the payloads are in the cache, and the bundle's name commits to it.

use larkspur_proof::{
    Digest, NetworkId, Part, Transaction, TxId,
    codec::{self, Codec},
    codec_of_fields, merkle,
};

use crate::hashing::hash_all;

/// What a sender has signed about where a transaction may go.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Terms {
    pub network: NetworkId,
    pub is_ledger_only: bool,
    /// Its predecessor, if it is ordered (S6).
    pub after: Option<TxId>,
}

codec_of_fields!(Terms { network, is_ledger_only, after });

impl Terms {
    pub fn of(tx: &Transaction) -> Self {
        Self { network: tx.network(), is_ledger_only: tx.is_ledger_only(), after: tx.after() }
    }
}

/// What a manifest has of every transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Item {
    pub id: TxId,
    /// The size of its encoding.
    pub bytes: u32,
}

codec_of_fields!(Item { id, bytes });

impl Item {
    pub fn of(tx: &Transaction) -> Self {
        Self { id: *tx.id(), bytes: codec::length(tx.bytes().len()) }
    }
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Manifest {
    pub items: Vec<Item>,
    /// Those of a transaction for the first one's network that is neither ledger-only nor ordered.
    usual_terms: Terms,
    /// The index and the terms of every other transaction, by rising index.
    other_terms: Vec<(u32, Terms)>,
    /// The hash of all the senders' signatures.
    pub signatures: Digest,
    /// The Merkle leaf of each id. They follow from the ids, so they are not encoded.
    pub leaves: Vec<Digest>,
}

impl Manifest {
    pub fn of(transactions: &[Transaction]) -> Self {
        let network = transactions.first().map_or(NetworkId([0; _]), Transaction::network);
        let usual_terms = Terms { network, is_ledger_only: false, after: None };
        let terms = (0..).zip(transactions.iter().map(Terms::of));
        let leaves = Vec::from_iter(transactions.iter().map(|tx| merkle::entry_message(tx.id())));
        Self {
            items: transactions.iter().map(Item::of).collect(),
            usual_terms,
            other_terms: terms.filter(|(_, terms)| *terms != usual_terms).collect(),
            signatures: Part::hash_signatures(transactions.iter().map(Transaction::signature)),
            leaves: hash_all(&leaves),
        }
    }

    /// Each transaction's item and terms, in order.
    pub fn iter(&self) -> impl Iterator<Item = (&Item, &Terms)> {
        let mut others = self.other_terms.iter().peekable();
        self.items.iter().zip(0..).map(move |(item, index)| {
            let other = others.next_if(|(at, _)| *at == index);
            (item, other.map_or(&self.usual_terms, |(_, terms)| terms))
        })
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        out.reserve(size_of_val(&self.items[..]) + size_of::<Self>());
        self.items.write(out);
        self.usual_terms.network.write(out);
        codec::length(self.other_terms.len()).write(out);
        for (index, terms) in &self.other_terms {
            index.write(out);
            terms.write(out);
        }
        self.signatures.write(out);
    }
}
