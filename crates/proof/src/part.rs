//! What a batch of version 3 says of each bundle that its transactions came from.
//!
//! The header commits to one hash for all of a bundle's signatures, so a member can derive it without
//! reading them. The batch carries the signatures that got no slot, so a reader can check that hash.

use bytes::Bytes;

use crate::{
    Digest, Domain, Error, Hasher, Header, Signature,
    codec::{self, Codec},
    codec_of_fields,
};

const DOMAIN: Domain = Domain::new("larkspur/bundle-signatures/v1");

/// Which transactions of one bundle have slots. At least one has.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Selection {
    count: u32,
    /// One bit for each transaction, from the first byte's highest.
    kept: Vec<u8>,
}

impl Selection {
    /// Takes a flag for each of a bundle's transactions.
    pub fn new(has_slot: impl ExactSizeIterator<Item = bool>) -> Self {
        let count = has_slot.len();
        let mut kept = vec![0; count.div_ceil(8)];
        for (index, has_slot) in has_slot.enumerate() {
            kept[index / 8] |= u8::from(has_slot) << (7 - index % 8);
        }
        Self { count: codec::length(count), kept }
    }

    /// The same flags again.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = bool> {
        (0..self.count as usize).map(|index| self.is_kept(index))
    }

    /// How many transactions have slots.
    pub fn slots(&self) -> u32 {
        self.kept.iter().map(|byte| byte.count_ones()).sum()
    }

    /// How many have none.
    pub fn dropped(&self) -> u32 {
        self.count - self.slots()
    }

    /// Reads a list of a batch's parts, which must account for exactly the slots that are not forced.
    pub fn read_parts<P: Codec>(
        header: &Header,
        input: &mut Bytes,
        selection: impl Fn(&P) -> &Self,
    ) -> Result<Vec<P>, Error> {
        let count = u32::read(input)?;
        if count as usize > Part::MAX_IN_BATCH {
            return Err(Error::Malformed("the batch has too many parts"));
        }
        let parts = (0..count).map(|_| P::read(input)).collect::<Result<Vec<_>, _>>()?;
        let slots = parts.iter().map(|part| selection(part).slots()).sum();
        if header.count.checked_sub(header.forced) != Some(slots) {
            return Err(Error::Malformed("the parts do not account for the batch's slots"));
        }
        Ok(parts)
    }

    fn is_kept(&self, index: usize) -> bool {
        self.kept[index / 8] & (0x80 >> (index % 8)) != 0
    }
}

impl Codec for Selection {
    fn write(&self, out: &mut Vec<u8>) {
        self.count.write(out);
        out.extend_from_slice(&self.kept);
    }

    fn read(input: &mut Bytes) -> Result<Self, Error> {
        let count = u32::read(input)?;
        if count as usize > Part::MAX_COUNT {
            return Err(Error::Malformed("a part has too many transactions"));
        }
        let kept = codec::take(input, count.div_ceil(8) as usize)?.to_vec();
        let read = Self { count, kept };
        if read.slots() == 0 || (count as usize..8 * read.kept.len()).any(|it| read.is_kept(it)) {
            return Err(Error::Malformed("a part keeps nothing, or more than it has"));
        }
        Ok(read)
    }
}

/// Which transactions of one bundle have slots, and the signatures of the others.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Part {
    selection: Selection,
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
        let mut dropped = Vec::new();
        let has_slot = transactions.map(|it| it.inspect(|&it| dropped.push(it)).is_none());
        Self { selection: Selection::new(has_slot), dropped }
    }

    /// Which transactions have slots.
    pub fn selection(&self) -> &Selection {
        &self.selection
    }

    /// The signatures of the others, in order.
    pub fn dropped(&self) -> &[Signature] {
        &self.dropped
    }

    /// The hash of all the signatures in a bundle.
    pub fn hash_signatures(signatures: impl Iterator<Item = Signature>) -> Digest {
        DOMAIN.hash(Vec::from_iter(signatures.map(|signature| signature.0)).as_flattened())
    }

    /// What the header commits to of this part. It takes the kept signatures from the front of `slots`.
    pub fn to_bare(&self, slots: &mut impl Iterator<Item = Signature>) -> BarePart {
        let mut dropped = self.dropped.iter().copied();
        let next = |is_kept| if is_kept { slots.next() } else { dropped.next() };
        let signatures = Self::hash_signatures(self.selection.iter().map_while(next));
        BarePart { selection: self.selection.clone(), signatures }
    }

    pub(crate) fn encoded_bytes(&self) -> usize {
        let Selection { count, kept } = &self.selection;
        size_of_val(count) + kept.len() + size_of_val(&self.dropped[..])
    }
}

impl Codec for Part {
    fn write(&self, out: &mut Vec<u8>) {
        self.selection.write(out);
        self.dropped.iter().for_each(|signature| signature.write(out));
    }

    fn read(input: &mut Bytes) -> Result<Self, Error> {
        let selection = Selection::read(input)?;
        let dropped = (0..selection.dropped()).map(|_| Signature::read(input));
        Ok(Self { dropped: dropped.collect::<Result<_, _>>()?, selection })
    }
}

/// All that a header's `signatures` covers of a part.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BarePart {
    /// Which transactions have slots.
    pub selection: Selection,
    /// [`Part::hash_signatures`] of the whole bundle.
    pub signatures: Digest,
}

codec_of_fields!(BarePart { selection, signatures });

impl BarePart {
    pub(crate) fn commit(&self, hasher: &mut Hasher) {
        hasher.update(&self.selection.count.to_be_bytes());
        hasher.update(&self.selection.kept);
        hasher.update(&self.signatures.0);
    }
}
