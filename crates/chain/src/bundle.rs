//! Transactions that one member took in and sends to all the others.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use larkspur_proof::{
    Digest, Error, MemberId, Part, SharedSlots, Signature, Transaction,
    codec::{self, Codec},
    codec_of_fields,
};

use crate::{
    Load, Manifest, Statement,
    bundle_version::Version,
    manifest::{TOO_LARGE, read_bounded},
    rules::BLOCK_BUNDLES,
};

const _: () = assert!(Load::BUNDLE_LIMIT.transactions <= Part::MAX_COUNT);
const _: () = assert!(BLOCK_BUNDLES <= Part::MAX_IN_BATCH);

/// A place in a lane.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cursor {
    /// Rises each time the lane's member starts.
    pub incarnation: u64,
    /// Counts the incarnation's bundles from 0.
    pub sequence: u64,
}

codec_of_fields!(Cursor { incarnation, sequence });

impl Cursor {
    /// The next place in the same incarnation.
    #[must_use]
    pub fn next(self) -> Self {
        Self { sequence: self.sequence.saturating_add(1), ..self }
    }

    /// Lane order (L2): a lane that has come this far goes on here, or at the start of a later
    /// incarnation.
    pub fn admits(self, bundle: Self) -> bool {
        bundle == self || (bundle.incarnation > self.incarnation && bundle.sequence == 0)
    }
}

/// How blocks and acknowledgements name a bundle.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct BundleRef {
    /// Whose bundle it is.
    pub lane: MemberId,
    /// Its place in that lane.
    pub cursor: Cursor,
    /// Covers all of it, the member's signature too.
    pub digest: Digest,
    /// How much it holds, which a member thus knows before it fetches the bundle.
    pub load: Load,
}

codec_of_fields!(BundleRef { lane, cursor, digest, load });

/// A well-formed bundle within [`Load::BUNDLE_LIMIT`]. None of its signatures is known to be good.
#[derive(Debug, PartialEq, Eq)]
pub struct Bundle {
    /// It is computed as the bundle is decoded, while the payloads are in the cache.
    manifest: Arc<Manifest>,
    transactions: Arc<Vec<Transaction>>,
    bytes: Bytes,
}

impl Bundle {
    /// The lane, the cursor, the version, the count and the signature.
    const OVERHEAD_BYTES: usize = 1 + 16 + 1 + 4 + 64;

    /// Packs transactions that fit [`Load::BUNDLE_LIMIT`]. It keeps none of their buffers alive.
    pub fn new(
        lane: MemberId,
        cursor: Cursor,
        transactions: &[Transaction],
        sign: impl FnOnce(Statement) -> Signature,
    ) -> Self {
        let size: usize = transactions.iter().map(|tx| tx.bytes().len()).sum();
        let mut bytes = Vec::with_capacity(size + Self::OVERHEAD_BYTES);
        lane.write(&mut bytes);
        cursor.write(&mut bytes);
        Version::CURRENT.write(&mut bytes);
        codec::write_list(transactions, &mut bytes);
        let head_bytes = bytes.len() - size;
        let manifest = Arc::new(Manifest::of(Version::CURRENT, (lane, cursor), transactions, sign));
        assert!(manifest.name().load.fits(Load::BUNDLE_LIMIT), "the caller keeps to the limit");
        let (_, _, signature) = manifest.authorship();
        signature.write(&mut bytes);

        let bytes = Bytes::from(bytes);
        let mut rest = bytes.slice(head_bytes..);
        let copies = transactions.iter().map(|tx| tx.read_copy(&mut rest).expect("it is next"));
        Self { manifest, transactions: Arc::new(copies.collect()), bytes }
    }

    /// How a block names it.
    pub fn name(&self) -> &BundleRef {
        self.manifest.name()
    }

    /// Its transactions, in order.
    pub fn transactions(&self) -> &[Transaction] {
        &self.transactions
    }

    /// How much it holds.
    pub fn load(&self) -> Load {
        self.name().load
    }

    /// Its encoding.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Who must have signed what, for this to be a bundle of its lane.
    pub fn authorship(&self) -> (MemberId, Statement, Signature) {
        self.manifest.authorship()
    }

    /// All that sequencing reads of it.
    pub fn manifest(&self) -> &Arc<Manifest> {
        &self.manifest
    }

    /// Some of its transactions, as slots of a batch.
    pub(crate) fn share(&self, range: Range<usize>) -> SharedSlots {
        SharedSlots { source: self.transactions.clone(), range }
    }

    /// Where the first transaction starts in its encoding.
    pub(crate) fn head_bytes(&self) -> usize {
        self.bytes.len() - self.load().bytes - size_of::<Signature>()
    }
}

#[cfg(test)]
impl Bundle {
    pub(crate) fn as_version_2(&self) -> Self {
        let mut bytes = self.bytes.to_vec();
        bytes[1 + 16] = 2;
        Self::from_bytes(bytes).expect("the layout is the same")
    }
}

impl Codec for Bundle {
    fn write(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.bytes);
    }

    fn read(input: &mut Bytes) -> Result<Self, Error> {
        let mut bytes = input.clone();
        let (lane, cursor) = (MemberId::read(input)?, Cursor::read(input)?);
        let version = Version::read(input)?;
        let (transactions, signature) = (read_bounded(input)?, Signature::read(input)?);
        bytes.truncate(bytes.len() - input.len());
        if !transactions.iter().map(Load::of).sum::<Load>().fits(Load::BUNDLE_LIMIT) {
            return Err(TOO_LARGE);
        }
        let manifest = Manifest::of(version, (lane, cursor), &transactions, |_| signature);
        Ok(Self { manifest: Arc::new(manifest), transactions: Arc::new(transactions), bytes })
    }
}

#[cfg(test)]
mod tests {
    use larkspur_proof::{TransactionDraft, Via, fixtures::Fixture};

    use super::*;

    fn bundle() -> Bundle {
        let fixture = Fixture::new(4);
        let first = fixture.transaction(0, 9_000);
        let (network, via) = (fixture.committee.network(), Via::After(*first.id()));
        let second = TransactionDraft { network, via, expiry_ms: 9_000, salt: 0, payload: b"next" };
        let transactions = [first, second.sign(&fixture.sender)];
        let cursor = Cursor { incarnation: 7, sequence: 1 };
        Bundle::new(MemberId(2), cursor, &transactions, |_| Signature([5; _]))
    }

    #[test]
    fn a_bundle_decodes_to_what_was_made_and_its_name_covers_every_byte() {
        let bundle = bundle();
        assert_eq!(Bundle::from_bytes(bundle.bytes().clone()).unwrap(), bundle);
        for at in 0..bundle.bytes().len() {
            let mut bytes = bundle.bytes().to_vec();
            bytes[at] ^= 2;
            let name = Bundle::from_bytes(bytes).map(|it| it.name().digest);
            assert_ne!(name, Ok(bundle.name().digest), "byte {at}");
        }
    }

    /// Otherwise whoever relays a bundle could have it sequenced by an older version's rules.
    #[test]
    fn a_signature_covers_the_version() {
        assert_ne!(bundle().authorship().1, bundle().as_version_2().authorship().1);
    }

    /// Blocks on disk hold such names, so this must never change.
    #[test]
    fn the_name_is_pinned() {
        assert_eq!(
            bundle().as_version_2().name().digest.to_string(),
            "ad8c24f5ec5038d1eba9ede60ec5e7dd84a897aec1309e410638d68ec686d238"
        );
        assert_eq!(
            bundle().name().digest.to_string(),
            "95884749abd5d701b8091135d53c11a605d0d46800aa29ee8bcbdb617f62b743"
        );
    }
}
