//! A bundle's manifest: all that sequencing reads of it (M1). The bundle's name commits to it, so a
//! member can take it in place of the bundle, and derive the same header.

use bytes::Bytes;
use larkspur_proof::{
    Digest, Error, MemberId, NetworkId, Part, Signature, Transaction, TxId,
    codec::{self, Codec},
    codec_of_fields, merkle,
};

use crate::{BundleRef, Cursor, Load, Statement, bundle_version::Version, hashing::hash_all};

pub(crate) const TOO_LARGE: Error = Error::Malformed("the bundle is too large");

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

    /// Those of a transaction that is neither ledger-only nor ordered.
    pub fn usual(network: NetworkId) -> Self {
        Self { network, is_ledger_only: false, after: None }
    }

    /// Whether a transaction of this size can have them. Its payload holds its predecessor's id.
    fn are_possible(&self, bytes: u32) -> bool {
        let is_ordered = self.after.is_some();
        let least = Transaction::OVERHEAD_BYTES + usize::from(is_ordered) * size_of::<TxId>();
        bytes as usize >= least && !(is_ordered && self.is_ledger_only)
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

/// A transaction whose terms are not the usual ones.
#[derive(Debug, PartialEq, Eq)]
struct Other {
    index: u32,
    terms: Terms,
}

codec_of_fields!(Other { index, terms });

/// What a manifest says of the transactions.
#[derive(Debug, PartialEq, Eq)]
struct Listing {
    items: Vec<Item>,
    /// For the first transaction's network.
    usual_terms: Terms,
    /// By rising index.
    others: Vec<Other>,
    /// The hash of all the senders' signatures.
    signatures: Digest,
}

impl Listing {
    fn of(transactions: &[Transaction]) -> Self {
        let network = transactions.first().map_or(NetworkId([0; _]), Transaction::network);
        let usual_terms = Terms::usual(network);
        let all = (0..).zip(transactions).map(|(index, tx)| Other { index, terms: Terms::of(tx) });
        Self {
            items: transactions.iter().map(Item::of).collect(),
            usual_terms,
            others: all.filter(|it| it.terms != usual_terms).collect(),
            signatures: Part::hash_signatures(transactions.iter().map(Transaction::signature)),
        }
    }

    fn iter(&self) -> impl Iterator<Item = (&Item, &Terms)> {
        let mut others = self.others.iter().peekable();
        self.items.iter().zip(0..).map(move |(item, index)| {
            let other = others.next_if(|other| other.index == index);
            (item, other.map_or(&self.usual_terms, |other| &other.terms))
        })
    }

    fn load(&self) -> Load {
        let bytes = self.items.iter().map(|item| item.bytes as usize).sum();
        Load { transactions: self.items.len(), bytes }
    }

    /// Whether [`Self::of`] could have made it. Only the payloads can show whether the hashes are true.
    fn is_possible(&self) -> bool {
        let Some((_, first)) = self.iter().next() else { return *self == Self::of(&[]) };
        let is_listed_rightly =
            |it: &Other| (it.index as usize) < self.items.len() && it.terms != self.usual_terms;
        self.others.is_sorted_by(|a, b| a.index < b.index)
            && self.others.iter().all(is_listed_rightly)
            && first.network == self.usual_terms.network
            && self.iter().all(|(item, terms)| terms.are_possible(item.bytes))
    }
}

impl Codec for Listing {
    fn write(&self, out: &mut Vec<u8>) {
        out.reserve(size_of_val(&self.items[..]) + size_of::<Self>());
        self.items.write(out);
        self.usual_terms.network.write(out);
        self.others.write(out);
        self.signatures.write(out);
    }

    fn read(input: &mut Bytes) -> Result<Self, Error> {
        let (items, usual_terms) = (read_bounded(input)?, Terms::usual(Codec::read(input)?));
        let (others, signatures) = (read_bounded(input)?, Codec::read(input)?);
        let listing = Self { items, usual_terms, others, signatures };
        if !listing.load().fits(Load::BUNDLE_LIMIT) {
            return Err(TOO_LARGE);
        }
        if !listing.is_possible() {
            return Err(Error::Malformed("no bundle has this manifest"));
        }
        Ok(listing)
    }
}

/// Reads a list that has at most one item for each of a bundle's transactions.
pub(crate) fn read_bounded<T: Codec>(input: &mut Bytes) -> Result<Vec<T>, Error> {
    let count = u32::read(input)? as usize;
    if count > Load::BUNDLE_LIMIT.transactions {
        return Err(TOO_LARGE);
    }
    let mut items = Vec::with_capacity(count);
    for _ in 0..count {
        items.push(T::read(input)?);
    }
    Ok(items)
}

/// A manifest, with the signature of its lane's member. That is not known to be good, and nor is any
/// bundle known to have this manifest. But decoding refuses one that no bundle could have.
#[derive(Debug, PartialEq, Eq)]
pub struct Manifest {
    name: BundleRef,
    version: Version,
    /// What its member signs.
    contents: Digest,
    signature: Signature,
    listing: Listing,
    /// The Merkle leaf of each id. They follow from the ids, so they are not encoded.
    leaves: Vec<Digest>,
}

impl Manifest {
    /// That of a bundle of these transactions. `sign` is given what the lane's member signs.
    pub(crate) fn of(
        version: Version,
        place: (MemberId, Cursor),
        transactions: &[Transaction],
        sign: impl FnOnce(Statement) -> Signature,
    ) -> Self {
        let listing = Listing::of(transactions);
        let contents = version.contents_digest(place, &listing, transactions);
        Self::signed(version, place, listing, (contents, sign(Statement::Bundle(contents))))
    }

    fn signed(
        version: Version,
        (lane, cursor): (MemberId, Cursor),
        listing: Listing,
        (contents, signature): (Digest, Signature),
    ) -> Self {
        let digest = version.bundle_digest(contents, signature);
        let name = BundleRef { lane, cursor, digest, load: listing.load() };
        let ids = listing.items.iter().map(|item| merkle::entry_message(&item.id));
        let leaves = hash_all(&Vec::from_iter(ids));
        Self { name, version, contents, signature, listing, leaves }
    }

    /// How a block names its bundle.
    pub fn name(&self) -> &BundleRef {
        &self.name
    }

    /// Who must have signed what, for this to be a manifest of its lane.
    pub fn authorship(&self) -> (MemberId, Statement, Signature) {
        (self.name.lane, Statement::Bundle(self.contents), self.signature)
    }

    /// Whether its bundle is of the version that members make (S7). Only such a manifest can be sent.
    pub fn is_current(&self) -> bool {
        self.version == Version::CURRENT
    }

    pub(crate) fn version(&self) -> Version {
        self.version
    }

    /// The ids of its bundle's transactions, in order.
    pub fn ids(&self) -> impl ExactSizeIterator<Item = &TxId> {
        self.listing.items.iter().map(|item| &item.id)
    }

    pub(crate) fn items(&self) -> &[Item] {
        &self.listing.items
    }

    /// Each transaction's item and terms, in order.
    pub(crate) fn iter(&self) -> impl Iterator<Item = (&Item, &Terms)> {
        self.listing.iter()
    }

    pub(crate) fn leaves(&self) -> &[Digest] {
        &self.leaves
    }

    /// The hash of all the senders' signatures.
    pub fn signatures(&self) -> Digest {
        self.listing.signatures
    }
}

impl Codec for Manifest {
    fn write(&self, out: &mut Vec<u8>) {
        self.name.lane.write(out);
        self.name.cursor.write(out);
        self.listing.write(out);
        self.signature.write(out);
    }

    fn read(input: &mut Bytes) -> Result<Self, Error> {
        let place = (Codec::read(input)?, Codec::read(input)?);
        let (listing, signature) = (Listing::read(input)?, Signature::read(input)?);
        let contents = Version::CURRENT.contents_digest(place, &listing, &[]);
        Ok(Self::signed(Version::CURRENT, place, listing, (contents, signature)))
    }
}

#[cfg(test)]
mod tests {
    use larkspur_proof::{TransactionDraft, Via, fixtures::Fixture};

    use super::*;

    /// A usual transaction, then an ordered, a ledger-only and a foreign one.
    fn transactions() -> Vec<Transaction> {
        let fixture = Fixture::new(4);
        let (ours, first) = (fixture.committee.network(), fixture.transaction(0, 9_000));
        let kinds = [
            (ours, Via::After(*first.id())),
            (ours, Via::Ledger),
            (NetworkId([9; _]), Via::Either),
        ];
        let others = kinds.map(|(network, via)| {
            TransactionDraft { network, via, expiry_ms: 9_000, salt: 0, payload: &[] }
                .sign(&fixture.sender)
        });
        [first].into_iter().chain(others).collect()
    }

    fn manifest(transactions: &[Transaction]) -> Manifest {
        Manifest::of(Version::CURRENT, Default::default(), transactions, |_| Signature([5; _]))
    }

    #[test]
    fn the_manifest_of_any_bundle_decodes_to_itself() {
        let mut all = transactions();
        for _ in 0..all.len() {
            all.rotate_left(1);
            for manifest in (0..=all.len()).map(|count| manifest(&all[..count])) {
                assert_eq!(Manifest::from_bytes(manifest.to_bytes()), Ok(manifest));
            }
        }
    }

    #[test]
    fn a_manifest_with_any_bit_altered_is_refused_or_has_another_name() {
        let manifest = manifest(&transactions());
        for bit in 0..8 * manifest.to_bytes().len() {
            let mut bytes = manifest.to_bytes();
            bytes[bit / 8] ^= 1 << (bit % 8);
            if let Ok(altered) = Manifest::from_bytes(bytes.clone()) {
                assert_ne!(altered.name.digest, manifest.name.digest, "bit {bit}");
                assert_eq!(altered.to_bytes(), bytes, "bit {bit}");
            }
        }
    }

    #[test]
    fn a_manifest_that_no_bundle_could_have_is_refused() {
        const IMPOSSIBLE: Error = Error::Malformed("no bundle has this manifest");
        let decode = |count: usize, edit: fn(&mut Listing)| {
            let mut listing = Listing::of(&transactions()[..count]);
            edit(&mut listing);
            Listing::from_bytes(listing.to_bytes()).map(drop)
        };
        assert_eq!(decode(4, |it| it.items[0].bytes = 126), Ok(()));
        assert_eq!(decode(4, |it| it.items[0].bytes = 125), Err(IMPOSSIBLE));
        assert_eq!(decode(4, |it| it.items[1].bytes = 126 + 39), Err(IMPOSSIBLE));
        assert_eq!(decode(4, |it| it.others[0].terms.is_ledger_only = true), Err(IMPOSSIBLE));
        assert_eq!(decode(4, |it| it.others.swap(1, 2)), Err(IMPOSSIBLE));
        assert_eq!(decode(4, |it| it.others[2].index = 2), Err(IMPOSSIBLE));
        assert_eq!(decode(4, |it| it.others[2].index = 4), Err(IMPOSSIBLE));
        assert_eq!(decode(4, |it| it.others[2].terms = it.usual_terms), Err(IMPOSSIBLE));
        let foreign_first = |it: &mut Listing| {
            it.others.rotate_right(1);
            it.others[0].index = 0;
        };
        assert_eq!(decode(4, foreign_first), Err(IMPOSSIBLE));
        assert_eq!(decode(0, |it| it.usual_terms.network.0[0] = 1), Err(IMPOSSIBLE));
        assert_eq!(decode(0, |it| it.signatures = Digest::ZERO), Err(IMPOSSIBLE));

        assert_eq!(decode(1, |it| it.items[0].bytes = 256 << 10), Ok(()));
        assert_eq!(decode(2, |it| it.items[0].bytes = 256 << 10), Err(TOO_LARGE));
        assert_eq!(decode(2, |it| it.items[0].bytes = u32::MAX), Err(TOO_LARGE));
        assert_eq!(decode(1, |it| it.items = vec![it.items[0]; 1_024]), Ok(()));
        assert_eq!(decode(1, |it| it.items = vec![it.items[0]; 1_025]), Err(TOO_LARGE));
    }
}
