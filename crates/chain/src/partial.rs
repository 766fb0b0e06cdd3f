//! A certified batch of which some payloads are held elsewhere (S8).
//!
//! A batch of version 3 has a *part* for each bundle that its transactions came from. A *bare* part has
//! only what the header commits to: which transactions have slots, their ids, and the hash of the
//! bundle's signatures. The header proves all bare parts together, and each of those then proves its
//! own payload. So a member can extend its log from a ninth of the bytes, and take payloads one at a
//! time from anyone.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use larkspur_proof::{
    BarePart, Batch, CertifiedHeader, Entries, Error, Header, Part, Selection, SharedSlots,
    Transaction, TxId,
    codec::{self, Codec},
    codec_of_fields,
};

use crate::{BareEntries, Bundle};

const OTHER_PART: Error = Error::Mismatch("the part's data");

/// One part with its payload, as it is stored and sent. Only [`PartialBatch::fill`] looks inside.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WholePart {
    /// Its number in the batch, from 0.
    pub number: u32,
    /// What a batch's encoding has of it before the transactions.
    pub front: Part,
    /// The transactions of its slots, one after another.
    pub transactions: Bytes,
}

codec_of_fields!(WholePart { number, front, transactions });

/// A part that has been checked against its bare one.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Checked {
    front: Part,
    transactions: Arc<Vec<Transaction>>,
}

/// A batch whose parts are each whole or bare. Forced slots are always whole, and so is a batch of
/// version 2. Decoding checks the data against the header, but not the certificate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PartialBatch {
    certified: Arc<CertifiedHeader>,
    checkpoint: Bytes,
    entries: Arc<BareEntries>,
    /// The first slots, which belong to no part.
    leading: Arc<Vec<Transaction>>,
    /// Each part's slots, and its payload if that is here.
    parts: Vec<(Range<usize>, Option<Checked>)>,
}

impl PartialBatch {
    /// The batch with every part bare.
    pub fn bare(batch: &Batch) -> Self {
        let entries = BareEntries::of(&batch.entries);
        let leading = batch.entries.slots().take(leading_slots(batch.header(), entries.parts()));
        let leading = leading.cloned().collect();
        Self::new(batch.certified.clone(), batch.checkpoint.clone(), entries, leading)
    }

    /// The batch with every part whole.
    pub fn whole(batch: &Batch) -> Self {
        let mut partial = Self::bare(batch);
        let mut rest = batch.entries.slots().skip(partial.leading.len());
        let fronts = batch.entries.parts().unwrap_or_default();
        for ((slots, held), front) in partial.parts.iter_mut().zip(fronts) {
            let transactions = Arc::new(rest.by_ref().take(slots.len()).cloned().collect());
            *held = Some(Checked { front: front.clone(), transactions });
        }
        partial
    }

    fn new(
        certified: Arc<CertifiedHeader>,
        checkpoint: Bytes,
        entries: BareEntries,
        leading: Vec<Transaction>,
    ) -> Self {
        let mut slots = 0..leading.len();
        let bare = entries.parts().into_iter().flatten().map(|part| {
            slots = slots.end..slots.end + part.selection.slots() as usize;
            (slots.clone(), None)
        });
        let parts = bare.collect();
        Self { certified, checkpoint, entries: entries.into(), leading: leading.into(), parts }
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
        &self.entries
    }

    /// The transactions of the first slots, which belong to no part.
    pub fn leading(&self) -> &[Transaction] {
        &self.leading
    }

    /// The transaction in slot `entry`, unless its part is bare.
    pub fn slot(&self, entry: u32) -> Option<&Transaction> {
        let entry = entry as usize;
        self.leading.get(entry).or_else(|| {
            let (slots, held) =
                self.parts.get(self.parts.partition_point(|it| it.0.end <= entry))?;
            held.as_ref()?.transactions.get(entry - slots.start)
        })
    }

    /// The size of its ids, and of the transactions that are here.
    pub fn data_bytes(&self) -> usize {
        let whole = self.parts.iter().filter_map(|(_, held)| Some(&held.as_ref()?.transactions));
        let here = whole.chain([&self.leading]).flat_map(|it| it.iter());
        size_of_val(self.entries.ids()) + here.map(|tx| tx.bytes().len()).sum::<usize>()
    }

    /// The numbers of the parts that are bare.
    pub fn bare_parts(&self) -> impl Iterator<Item = u32> {
        (0..).zip(&self.parts).filter(|(_, (_, held))| held.is_none()).map(|(number, _)| number)
    }

    /// The other parts, by rising number.
    pub fn whole_parts(&self) -> impl Iterator<Item = WholePart> {
        (0..).zip(&self.parts).filter_map(|(number, (_, held))| {
            let Checked { front, transactions } = held.as_ref()?;
            Some(WholePart { number, front: front.clone(), transactions: concat(transactions) })
        })
    }

    /// Makes every part bare but those whose numbers it is to `keep`.
    pub fn retain(&mut self, keep: impl Fn(u32) -> bool) {
        (0..).zip(&mut self.parts).for_each(|(number, it)| _ = it.1.take_if(|_| !keep(number)));
    }

    /// Takes a part from anyone. It fails, and changes nothing, unless that is exactly this batch's.
    pub fn fill(&mut self, whole: &WholePart) -> Result<(), Error> {
        let (slots, _) = self.parts.get(whole.number as usize).ok_or(OTHER_PART)?;
        let mut input = whole.transactions.clone();
        let transactions = slots.clone().map(|_| Transaction::read(&mut input));
        let transactions = Arc::new(transactions.collect::<Result<_, _>>()?);
        let part = Checked { front: whole.front.clone(), transactions };
        let is_taken = input.is_empty() && self.take(whole.number as usize, part);
        is_taken.then_some(()).ok_or(OTHER_PART)
    }

    /// Keeping payloads (S9): fills in each bare part that came from one of these bundles. A member
    /// does this with its own block before it stores the batch, as the store then lets that block go.
    pub fn fill_from<'a>(&mut self, bundles: impl Iterator<Item = &'a Arc<Bundle>>) {
        let mut bundles = Vec::from_iter(bundles.map(|it| (it.manifest().signatures(), it)));
        bundles.sort_by_key(|&(signatures, _)| signatures);
        let entries = self.entries.clone();
        for (number, bare) in entries.parts().into_iter().flatten().enumerate() {
            // A faulty member can copy another's signatures into a bundle of other transactions.
            let alike = bundles[bundles.partition_point(|it| it.0 < bare.signatures)..].iter();
            for (_, bundle) in alike.take_while(|it| it.0 == bare.signatures) {
                if self.parts[number].1.is_some() || self.take(number, select(bundle, bare)) {
                    break;
                }
            }
        }
    }

    /// Says whether `part` is the one of this number, and keeps it if so. An id covers all of its
    /// transaction but the signature.
    fn take(&mut self, number: usize, part: Checked) -> bool {
        let (slots, held) = &mut self.parts[number];
        let mut signatures = part.transactions.iter().map(Transaction::signature);
        let bare = self.entries.parts().map(|parts| &parts[number]);
        let ids = &self.entries.ids()[slots.clone()];
        let fits = part.transactions.iter().map(Transaction::id).eq(ids)
            && Some(&part.front.to_bare(&mut signatures)) == bare;
        if fits {
            *held = Some(part);
        }
        fits
    }

    /// The whole batch, unless a part is bare. It hashes nothing.
    pub fn to_batch(&self) -> Option<Batch> {
        let parts: Vec<_> = self.parts.iter().map(|it| it.1.as_ref()).collect::<Option<_>>()?;
        let sources = [&self.leading].into_iter().chain(parts.iter().map(|it| &it.transactions));
        let slots = sources.map(|it| SharedSlots { source: it.clone(), range: 0..it.len() });
        let fronts = parts.iter().map(|it| it.front.clone()).collect();
        let entries = self.entries.with_payloads(slots.collect(), fronts).into();
        Some(Batch {
            certified: self.certified.clone(),
            checkpoint: self.checkpoint.clone(),
            entries,
        })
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
        let ids = leading.iter().map(|tx| *tx.id()).chain(others).collect();

        let entries = BareEntries::new(ids, voids, parts);
        let signatures = match entries.parts() {
            Some(parts) => Entries::signatures_of_parts(&leading, parts),
            None => {
                let all = vec![SharedSlots::all_of(leading.clone())];
                entries.with_payloads(all, Vec::new()).signatures(header.forced)
            }
        };
        if entries.tree().root() != header.entries_root || signatures != header.signatures {
            return Err(Error::Mismatch("the batch's data"));
        }
        if Batch::checkpoint_digest(&checkpoint) != header.checkpoint {
            return Err(Error::Mismatch("the batch's checkpoint"));
        }
        Ok(Self::new(certified, checkpoint, entries, leading))
    }
}

fn concat(transactions: &[Transaction]) -> Bytes {
    Vec::from_iter(transactions.iter().map(|tx| &tx.bytes()[..])).concat().into()
}

fn leading_slots(header: &Header, parts: Option<&[BarePart]>) -> usize {
    parts.map_or(header.count, |_| header.forced) as usize
}

/// What `bundle` would give a batch as the part `bare`.
fn select(bundle: &Bundle, bare: &BarePart) -> Checked {
    let all = || bundle.transactions().iter().zip(bare.selection.iter());
    let front = Part::new(all().map(|(tx, has_slot)| (!has_slot).then(|| tx.signature())));
    let kept = all().filter(|(_, has_slot)| *has_slot).map(|(tx, _)| tx.clone());
    Checked { front, transactions: Arc::new(kept.collect()) }
}

/// Each whole part follows a flag of 1, by rising number. A flag of 0 ends the encoding.
impl Codec for PartialBatch {
    fn write(&self, out: &mut Vec<u8>) {
        self.certified.write(out);
        let front = (&self.checkpoint, self.entries.voids(), self.entries.parts());
        Self::write_bare(front, (&concat(&self.leading), self.entries.ids()), out);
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
