//! Transactions that one member took in and sends to all the others.

use bytes::Bytes;
use larkspur_proof::{
    Digest, Domain, Error, Hasher, MemberId, Signature, Transaction,
    codec::{self, Codec},
    codec_of_fields,
};

use crate::{Load, Statement};

const CONTENTS_DOMAIN: Domain = Domain::new("larkspur/bundle-contents/v1");
const DOMAIN: Domain = Domain::new("larkspur/bundle/v1");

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
    name: BundleRef,
    contents: Digest,
    signature: Signature,
    transactions: Vec<Transaction>,
    bytes: Bytes,
}

impl Bundle {
    /// Where the first transaction starts: after the lane, the cursor and the count.
    pub(crate) const HEAD_BYTES: usize = 1 + 16 + 4;
    const OVERHEAD_BYTES: usize = Self::HEAD_BYTES + 64;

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
        codec::length(transactions.len()).write(&mut bytes);
        transactions.iter().for_each(|transaction| transaction.write(&mut bytes));
        sign(Statement::Bundle(contents_digest(lane, cursor, transactions))).write(&mut bytes);
        Self::from_bytes(bytes).expect("the caller keeps to the limit")
    }

    /// How a block names it.
    pub fn name(&self) -> &BundleRef {
        &self.name
    }

    /// Its transactions, in order.
    pub fn transactions(&self) -> &[Transaction] {
        &self.transactions
    }

    /// How much it holds.
    pub fn load(&self) -> Load {
        self.name.load
    }

    /// Its encoding.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Who must have signed what, for this to be a bundle of its lane.
    pub fn authorship(&self) -> (MemberId, Statement, Signature) {
        (self.name.lane, Statement::Bundle(self.contents), self.signature)
    }
}

/// Ids already cover all but the signatures, so payloads are hashed only once.
fn contents_digest(lane: MemberId, cursor: Cursor, transactions: &[Transaction]) -> Digest {
    let mut hasher = Hasher::new(CONTENTS_DOMAIN);
    hasher.update(&[lane.0]);
    hasher.update(&cursor.to_bytes());
    for transaction in transactions {
        hasher.update(&transaction.id().hash().0);
        hasher.update(&transaction.signature().0);
    }
    hasher.finish()
}

impl Codec for Bundle {
    fn write(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.bytes);
    }

    fn read(input: &mut Bytes) -> Result<Self, Error> {
        const TOO_LARGE: Error = Error::Malformed("the bundle is too large");
        let mut bytes = input.clone();
        let (lane, cursor) = (MemberId::read(input)?, Cursor::read(input)?);
        let count = u32::read(input)? as usize;
        if count > Load::BUNDLE_LIMIT.transactions {
            return Err(TOO_LARGE);
        }
        let mut transactions = Vec::with_capacity(count);
        for _ in 0..count {
            transactions.push(Transaction::read(input)?);
        }
        let signature = Signature::read(input)?;
        bytes.truncate(bytes.len() - input.len());
        let contents = contents_digest(lane, cursor, &transactions);
        let digest = DOMAIN.hash(&[&contents.0[..], &signature.0].concat());
        let load = Load { transactions: count, bytes: bytes.len() - Self::OVERHEAD_BYTES };
        let name = BundleRef { lane, cursor, digest, load };
        let bundle = Self { name, contents, signature, transactions, bytes };
        if bundle.load().fits(Load::BUNDLE_LIMIT) { Ok(bundle) } else { Err(TOO_LARGE) }
    }
}
