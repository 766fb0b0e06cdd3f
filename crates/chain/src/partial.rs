//! A certified batch of which some payloads are held elsewhere (S8).
//!
//! A batch of version 3 has a *part* for each bundle that its transactions came from. A *bare* part has
//! only what the header commits to: which transactions have slots, their ids, and the hash of the
//! bundle's signatures. The header proves all bare parts together, and each of those then proves its
//! own payload. So a member can extend its log from a ninth of the bytes, and take payloads one at a
//! time from anyone.

use std::sync::Arc;

use bytes::Bytes;
use larkspur_proof::{
    BarePart, Batch, CertifiedHeader, Error, Header, Selection, Transaction, TxId,
    codec::{self, Codec},
};

use crate::{
    BareEntries, Bundle, PartialEntries, UncertifiedBatch, WholePart, partial_entries::concat,
};

/// A certified batch with [`PartialEntries`]. Decoding checks the data against the header, but not the
/// certificate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PartialBatch {
    pub(crate) certified: Arc<CertifiedHeader>,
    pub(crate) checkpoint: Bytes,
    pub(crate) slots: PartialEntries,
}

impl PartialBatch {
    /// The batch with every part bare.
    pub fn bare(batch: &Batch) -> Self {
        let entries = BareEntries::of(&batch.entries);
        let leading = batch.entries.slots().take(leading_slots(batch.header(), entries.parts()));
        let slots = PartialEntries::new(entries.into(), leading.cloned().collect());
        Self { certified: batch.certified.clone(), checkpoint: batch.checkpoint.clone(), slots }
    }

    /// The batch with every part whole.
    pub fn whole(batch: &Batch) -> Self {
        let mut partial = Self::bare(batch);
        partial.slots.fill_all(&batch.entries);
        partial
    }

    /// The same batch as it is sent to a peer that catches up: with every part bare, and not owed.
    pub fn to_bare(&self) -> Self {
        let slots = PartialEntries::new(self.entries().clone(), self.leading().to_vec());
        Self { certified: self.certified.clone(), checkpoint: self.checkpoint.clone(), slots }
    }

    /// The batch without its certificate.
    pub fn uncertified(&self) -> UncertifiedBatch<PartialEntries> {
        let (header, checkpoint) = (self.header().clone(), self.checkpoint.clone());
        UncertifiedBatch { header, checkpoint, entries: self.slots.clone().into() }
    }

    /// The header and its final certificate.
    pub fn certified(&self) -> &Arc<CertifiedHeader> {
        &self.certified
    }

    /// The header.
    pub fn header(&self) -> &Header {
        &self.certified.header
    }

    /// See [`Batch::checkpoint`].
    pub fn checkpoint(&self) -> &Bytes {
        &self.checkpoint
    }

    /// The ids of all its slots, and their tree.
    pub fn entries(&self) -> &Arc<BareEntries> {
        self.slots.bare()
    }

    /// See [`PartialEntries::is_owed`].
    pub fn is_owed(&self) -> bool {
        self.slots.is_owed()
    }

    /// See [`PartialEntries::mark_owed`].
    pub fn mark_owed(&mut self) {
        self.slots.mark_owed();
    }

    /// See [`PartialEntries::leading`].
    pub fn leading(&self) -> &[Transaction] {
        self.slots.leading()
    }

    /// See [`PartialEntries::slot`].
    pub fn slot(&self, entry: u32) -> Option<&Transaction> {
        self.slots.slot(entry)
    }

    /// See [`PartialEntries::data_bytes`].
    pub fn data_bytes(&self) -> usize {
        self.slots.data_bytes()
    }

    /// See [`PartialEntries::bare_parts`].
    pub fn bare_parts(&self) -> impl Iterator<Item = u32> {
        self.slots.bare_parts()
    }

    /// See [`PartialEntries::whole_parts`].
    pub fn whole_parts(&self) -> impl Iterator<Item = WholePart> {
        self.slots.whole_parts()
    }

    /// See [`PartialEntries::retain`].
    pub fn retain(&mut self, keep: impl Fn(u32) -> bool) {
        self.slots.retain(keep);
    }

    /// See [`PartialEntries::fill`].
    pub fn fill(&mut self, whole: &WholePart) -> Result<(), Error> {
        self.slots.fill(whole)
    }

    /// See [`PartialEntries::fill_from`].
    pub fn fill_from<'a>(&mut self, bundles: impl Iterator<Item = &'a Arc<Bundle>>) {
        self.slots.fill_from(bundles);
    }

    /// The whole batch, unless a part is bare. It hashes nothing.
    pub fn to_batch(&self) -> Option<Batch> {
        let (certified, checkpoint) = (self.certified.clone(), self.checkpoint.clone());
        Some(Batch { certified, checkpoint, entries: self.slots.to_whole()?.into() })
    }

    /// Appends the encoding of a batch with only bare parts, but for its certified header, which comes
    /// first. `ids` are those of all its slots, and `leading` is the transactions that belong to no part.
    pub fn write_bare(
        (checkpoint, voids, parts): (&Bytes, &[u32], Option<&[BarePart]>),
        (leading, ids): (&[u8], &[TxId]),
        out: &mut Vec<u8>,
    ) {
        checkpoint.write(out);
        codec::write_list(voids, out);
        parts.is_some().write(out);
        parts.into_iter().for_each(|parts| codec::write_list(parts, out));
        let in_parts: u32 = parts.into_iter().flatten().map(|part| part.selection.slots()).sum();
        let ids = &ids[ids.len().saturating_sub(in_parts as usize)..];
        out.reserve(leading.len() + size_of_val(ids) + 1);
        out.extend_from_slice(leading);
        ids.iter().for_each(|id| id.write(out));
        None::<WholePart>.write(out);
    }

    fn read_bare(input: &mut Bytes) -> Result<Self, Error> {
        let certified = Arc::<CertifiedHeader>::read(input)?;
        let header = &certified.header;
        let (checkpoint, voids) = Batch::read_checkpoint_and_voids(header, input)?;
        let parts = bool::read(input)?
            .then(|| Selection::read_parts(header, input, |part: &BarePart| &part.selection))
            .transpose()?;
        let leading =
            (0..leading_slots(header, parts.as_deref())).map(|_| Transaction::read(input));
        let leading = leading.collect::<Result<Vec<_>, _>>()?;
        let others = (header.count as usize).saturating_sub(leading.len());
        let others = codec::take(input, others * size_of::<TxId>())?;
        let others = others.as_chunks().0.iter().copied().map(TxId);
        let slots = PartialEntries::checked(header, (voids, parts), leading, others)?;
        if Batch::checkpoint_digest(&checkpoint) != header.checkpoint {
            return Err(Error::Mismatch("the batch's checkpoint"));
        }
        Ok(Self { certified, checkpoint, slots })
    }
}

fn leading_slots(header: &Header, parts: Option<&[BarePart]>) -> usize {
    parts.map_or(header.count, |_| header.forced) as usize
}

/// Each whole part follows a flag of 1, by rising number. A flag of 0 ends the encoding.
impl Codec for PartialBatch {
    fn write(&self, out: &mut Vec<u8>) {
        self.certified.write(out);
        let front = (&self.checkpoint, self.entries().voids(), self.entries().parts());
        Self::write_bare(front, (&concat(self.leading()), self.entries().ids()), out);
        let end = out.pop();
        self.whole_parts().for_each(|part| Some(part).write(out));
        out.extend(end);
    }

    fn read(input: &mut Bytes) -> Result<Self, Error> {
        let (mut batch, mut last) = (Self::read_bare(input)?, None);
        while let Some(part) = Option::<WholePart>::read(input)? {
            if last.replace(part.number) >= Some(part.number) {
                return Err(Error::Malformed("whole parts must be in rising order"));
            }
            batch.fill(&part)?;
        }
        Ok(batch)
    }
}
