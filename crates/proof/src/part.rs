//! What a batch of version 3 says of each bundle that its transactions came from.
//!
//! The header commits to one hash for all of a bundle's signatures, so a member can derive it without
//! reading them. The batch carries the signatures that got no slot, so a reader can check that hash.

use bytes::Bytes;

use crate::{
    Digest, Domain, Error, Hasher, Header, Signature,
    codec::{self, Codec},
};

const DOMAIN: Domain = Domain::new("larkspur/bundle-signatures/v1");

/// Which transactions of one bundle have slots. At least one has.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Part {
    count: u32,
    /// One bit for each transaction, from the first byte's highest.
    kept: Vec<u8>,
    /// The signatures of the others, in order.
    dropped: Vec<Signature>,
}

impl Part {
    /// The most transactions in a bundle.
    pub const MAX_COUNT: usize = 1024;
    /// The most parts in a batch.
    pub const MAX_IN_BATCH: usize = 16_384;

    /// Takes an item for each of a bundle's transactions: `None` if it has a slot, and otherwise its
    /// signature.
    pub fn new(transactions: impl ExactSizeIterator<Item = Option<Signature>>) -> Self {
        let count = transactions.len();
        let (mut kept, mut dropped) = (vec![0; count.div_ceil(8)], Vec::new());
        for (index, signature) in transactions.enumerate() {
            match signature {
                Some(signature) => dropped.push(signature),
                None => kept[index / 8] |= 0x80 >> (index % 8),
            }
        }
        Self { count: codec::length(count), kept, dropped }
    }

    /// The hash of all the signatures in a bundle.
    pub fn hash_signatures(signatures: impl Iterator<Item = Signature>) -> Digest {
        DOMAIN.hash(Vec::from_iter(signatures.map(|signature| signature.0)).as_flattened())
    }

    /// The same for this part's bundle. It takes the kept signatures from the front of `slots`.
    pub(crate) fn bundle_hash(&self, slots: &mut impl Iterator<Item = Signature>) -> Digest {
        let mut dropped = self.dropped.iter().copied();
        let next = |index| if self.is_kept(index) { slots.next() } else { dropped.next() };
        Self::hash_signatures((0..self.count as usize).map_while(next))
    }

    /// Adds what the header's `signatures` covers of this part.
    pub(crate) fn commit(&self, bundle_hash: &Digest, hasher: &mut Hasher) {
        hasher.update(&self.count.to_be_bytes());
        hasher.update(&self.kept);
        hasher.update(&bundle_hash.0);
    }

    /// Reads a batch's parts, which must account for exactly the slots that are not forced.
    pub(crate) fn read_all(header: &Header, input: &mut Bytes) -> Result<Vec<Self>, Error> {
        let count = u32::read(input)?;
        if count as usize > Self::MAX_IN_BATCH {
            return Err(Error::Malformed("the batch has too many parts"));
        }
        let parts = (0..count).map(|_| Self::read(input)).collect::<Result<Vec<_>, _>>()?;
        if header.count.checked_sub(header.forced) != Some(parts.iter().map(Self::slots).sum()) {
            return Err(Error::Malformed("the parts do not account for the batch's slots"));
        }
        Ok(parts)
    }

    pub(crate) fn encoded_bytes(&self) -> usize {
        size_of_val(&self.count) + self.kept.len() + size_of_val(&self.dropped[..])
    }

    fn slots(&self) -> u32 {
        self.kept.iter().map(|byte| byte.count_ones()).sum()
    }

    fn is_kept(&self, index: usize) -> bool {
        self.kept[index / 8] & (0x80 >> (index % 8)) != 0
    }
}

impl Codec for Part {
    fn write(&self, out: &mut Vec<u8>) {
        self.count.write(out);
        out.extend_from_slice(&self.kept);
        self.dropped.iter().for_each(|signature| signature.write(out));
    }

    fn read(input: &mut Bytes) -> Result<Self, Error> {
        let count = u32::read(input)?;
        if count as usize > Self::MAX_COUNT {
            return Err(Error::Malformed("a part has too many transactions"));
        }
        let kept = codec::take(input, count.div_ceil(8) as usize)?.to_vec();
        let part = Self { count, kept, dropped: Vec::new() };
        if part.slots() == 0 || (count as usize..8 * part.kept.len()).any(|it| part.is_kept(it)) {
            return Err(Error::Malformed("a part keeps nothing, or more than it has"));
        }
        let dropped = (part.slots()..count).map(|_| Signature::read(input));
        Ok(Self { dropped: dropped.collect::<Result<_, _>>()?, ..part })
    }
}
