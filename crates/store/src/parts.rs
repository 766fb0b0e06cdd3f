//! Reading a batch part by part, whether its parts are whole or bare (W26).

use std::sync::Arc;

use bytes::Bytes;
use larkspur_chain::{BlockId, Body, Bundle, Contents, PartialBatch, PartialEntries, WholePart};
use larkspur_proof::{Batch, Height, Transaction, codec::Codec};

use crate::{
    error::Error,
    log::{Log, Stored},
    metadata::{BatchMetadata, Slots, StoredPart},
    reader::Reader,
    record::{BatchRef, BodyRef, CertifiedRef, LaterParts},
};

/// These work on any batch, whatever the store lacks of it. [`Reader::batch`] and
/// [`Reader::batch_bytes`] fail with [`Error::HeldElsewhere`] if a part is bare.
impl Reader {
    /// The encoding of the [`PartialBatch`] at `height` with every part bare. It hashes nothing, and
    /// reads no payload unless the batch has forced slots, was repaired, or is from before version 8.
    pub fn bare_bytes(&self, height: Height) -> Result<Option<Bytes>, Error> {
        self.0.read(height, |stored| self.0.bare_bytes(stored))
    }

    /// All that is here of the batch at `height`, checked against its header.
    pub fn partial_batch(&self, height: Height) -> Result<Option<PartialBatch>, Error> {
        self.0.read(height, |stored| self.0.partial_batch(stored))
    }

    /// The parts of that batch which are whole here, by rising number. It hashes nothing.
    pub fn whole_parts(&self, height: Height) -> Result<Option<Vec<WholePart>>, Error> {
        self.0.read(height, |stored| self.0.whole_parts(stored))
    }

    /// Their numbers alone. It reads no payload but those that came after the batch.
    pub fn whole_part_numbers(&self, height: Height) -> Result<Option<Vec<u32>>, Error> {
        self.0.read(height, |stored| self.0.whole_part_numbers(stored))
    }

    /// The bundles that have been written of a block above the certified batches (W31). It reads nothing
    /// unless the block is here, and leaves out what is damaged.
    pub fn bundles_of(&self, block: BlockId) -> Vec<Arc<Bundle>> {
        let mut bodies = self.0.catalog().bodies.clone();
        bodies.retain(|body| body.height == block.height);
        if !bodies.iter().any(|body| body.key == block.digest) {
            return Vec::new();
        }
        let read = |BodyRef { height, key, bytes }| {
            Contents::from_body(&Body { height, key, parts: vec![self.0.blob(bytes).ok()?] }).ok()
        };
        let own = bodies.into_iter().filter_map(read).filter(|it| it.block().id() == block);
        own.flat_map(|it| Vec::from_iter(it.bundles().cloned())).collect()
    }
}

/// The payloads that a store has of one batch.
pub struct Held {
    /// The transactions that belong to no part.
    leading: Bytes,
    parts: Vec<Option<WholePart>>,
}

impl Held {
    /// Appends the batch's encoding after its certified header. `None` if a part is bare.
    pub fn write_batch(self, metadata: &BatchMetadata, out: &mut Vec<u8>) -> Option<()> {
        let parts: Vec<_> = self.parts.into_iter().collect::<Option<_>>()?;
        let fronts = Vec::from_iter(parts.iter().map(|part| part.front.clone()));
        Batch::write_front(&metadata.checkpoint, &metadata.voids, Some(&fronts), out);
        out.extend_from_slice(&self.leading);
        parts.iter().for_each(|part| out.extend_from_slice(&part.transactions));
        Some(())
    }
}

impl Log {
    /// The batch's record, if that says where each part is. Any other batch is whole.
    fn by_parts(&self, stored: &Stored) -> Result<Option<(CertifiedRef, BatchMetadata)>, Error> {
        let Stored::InLog(certified) = stored else { return Ok(None) };
        let metadata = self.metadata(&certified.batch)?;
        Ok(matches!(metadata.slots, Slots::Full { .. }).then_some((*certified, metadata)))
    }

    fn bare_bytes(&self, stored: &Stored) -> Result<Bytes, Error> {
        match self.by_parts(stored)? {
            Some((certified, metadata)) => self.encode_bare(&certified, &metadata),
            None => Ok(PartialBatch::bare(&self.batch(stored)?).to_bytes().into()),
        }
    }

    fn encode_bare(&self, at: &CertifiedRef, metadata: &BatchMetadata) -> Result<Bytes, Error> {
        let Slots::Full { ids, parts } = &metadata.slots else {
            unreachable!("it has parts' places")
        };
        let has_leading = metadata.header.forced > 0 || parts.is_none();
        let leading = has_leading.then(|| self.in_record(&at.batch, metadata)).transpose()?;
        let leading = leading.map(|held| held.leading).unwrap_or_default();
        let parts = parts.as_ref().map(|all| Vec::from_iter(all.iter().map(|it| it.bare.clone())));
        let mut out = self.blob(at.certificate)?.to_vec();
        let front = (&metadata.checkpoint, &metadata.voids[..], parts.as_deref());
        PartialBatch::write_bare(front, (&leading, ids), &mut out);
        Ok(out.into())
    }

    pub fn partial_batch(&self, stored: &Stored) -> Result<PartialBatch, Error> {
        let Some((at, metadata)) = self.by_parts(stored)? else {
            return Ok(PartialBatch::whole(&self.batch(stored)?));
        };
        let bare = self.encode_bare(&at, &metadata)?;
        let mut batch: PartialBatch = self.decode(at.batch.metadata.file, bare)?;
        for part in self.held(&at.batch, &metadata)?.parts.iter().flatten() {
            batch.fill(part).map_err(|error| self.damaged(error))?;
        }
        if at.batch.info.is_owed {
            batch.mark_owed();
        }
        Ok(batch)
    }

    /// What the record of an uncertified batch with bare parts has, checked against its header.
    pub fn partial_entries(
        &self,
        batch: &BatchRef,
        metadata: &BatchMetadata,
    ) -> Result<PartialEntries, Error> {
        let Slots::Full { ids, .. } = &metadata.slots else { unreachable!("it has a bare part") };
        let (header, held) = (&metadata.header, self.in_record(batch, metadata)?);
        let list = [&header.forced.to_bytes()[..], &held.leading].concat();
        let leading: Vec<Transaction> = self.decode(batch.data.file, list.into())?;
        let parts = metadata.parts().iter().map(|it| it.bare.clone()).collect();
        let (front, others) =
            ((metadata.voids.clone(), Some(parts)), ids.iter().skip(leading.len()));
        let entries = PartialEntries::checked(header, front, leading, others.copied());
        let mut entries = entries.map_err(|error| self.damaged(error))?;
        if batch.info.is_owed {
            entries.mark_owed();
        }
        let filled = held.parts.iter().flatten().try_for_each(|part| entries.fill(part));
        filled.map(|()| entries).map_err(|error| self.damaged(error))
    }

    fn whole_parts(&self, stored: &Stored) -> Result<Vec<WholePart>, Error> {
        Ok(match self.by_parts(stored)? {
            Some((at, it)) => self.held(&at.batch, &it)?.parts.into_iter().flatten().collect(),
            None => PartialBatch::whole(&self.batch(stored)?).whole_parts().collect(),
        })
    }

    fn whole_part_numbers(&self, stored: &Stored) -> Result<Vec<u32>, Error> {
        if let Stored::InLog(CertifiedRef { batch, .. }) = stored
            && !self.catalog().missing.contains(&batch.info.height)
            && self.catalog().later_parts.of(batch.info.height).is_empty()
            && let Some(numbers) = self.held_parts.of(batch)
        {
            return Ok(numbers);
        }
        let Some((_, metadata)) = self.by_parts(stored)? else {
            return Ok(self.whole_parts(stored)?.iter().map(|part| part.number).collect());
        };
        let mut are_whole = Vec::from_iter(metadata.parts().iter().map(|it| it.whole.is_some()));
        for part in self.later_parts(&metadata)? {
            are_whole.get_mut(part.number as usize).into_iter().for_each(|is| *is = true);
        }
        Ok((0..).zip(are_whole).filter_map(|(number, is)| is.then_some(number)).collect())
    }

    /// The payloads in the batch's own record, and those that came later.
    pub fn held(&self, batch: &BatchRef, metadata: &BatchMetadata) -> Result<Held, Error> {
        let mut held = self.in_record(batch, metadata)?;
        for part in self.later_parts(metadata)? {
            if let Some(place) = held.parts.get_mut(part.number as usize) {
                place.get_or_insert(part);
            }
        }
        Ok(held)
    }

    fn in_record(&self, batch: &BatchRef, metadata: &BatchMetadata) -> Result<Held, Error> {
        let outside = || self.damaged("a part reaches outside its batch");
        let data = if batch.info.count == 0 { Bytes::new() } else { self.blob(batch.data)? };
        let mut rest = metadata.slices_of(&data).ok_or_else(outside)?;
        let mut parts = Vec::new();
        for (number, StoredPart { whole, .. }) in metadata.parts().iter().enumerate().rev() {
            let part = whole.as_ref().map(|whole| {
                let transactions =
                    take_last(&mut rest, whole.bytes as usize).ok_or_else(outside)?;
                let (number, front) = (number as u32, whole.front.clone());
                Ok::<_, Error>(WholePart { number, front, transactions })
            });
            parts.push(part.transpose()?);
        }
        parts.reverse();
        Ok(Held { leading: rest.concat().into(), parts })
    }

    fn later_parts(&self, metadata: &BatchMetadata) -> Result<Vec<WholePart>, Error> {
        if !metadata.has_bare_part() {
            return Ok(Vec::new());
        }
        let extents = self.catalog().later_parts.of(metadata.header.height);
        let (digest, mut parts) = (metadata.header.digest(), Vec::new());
        for extent in extents {
            let later: LaterParts = self.value(extent)?;
            parts.extend(later.parts.into_iter().filter(|_| later.header == digest));
        }
        Ok(parts)
    }
}

/// Takes so many bytes off the end of `slices`. It copies them only if they lie in several.
fn take_last(slices: &mut Vec<Bytes>, mut bytes: usize) -> Option<Bytes> {
    let mut taken = Vec::new();
    while bytes > 0 {
        let last = slices.last_mut()?;
        taken.push(last.split_off(last.len().saturating_sub(bytes)));
        bytes -= taken.last()?.len();
        slices.pop_if(|it| it.is_empty());
    }
    taken.reverse();
    Some(if let [only] = &taken[..] { only.clone() } else { taken.concat().into() })
}
