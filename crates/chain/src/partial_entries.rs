//! A batch's slots, with the payloads of only some of its parts (S8).

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use larkspur_proof::{
    BarePart, Entries, Error, Header, Part, SharedSlots, Transaction, TxId, codec::Codec,
    codec_of_fields,
};

use crate::{BareEntries, Bundle};

const OTHER_PART: Error = Error::Mismatch("the part's data");

/// One part with its payload, as it is stored and sent. Only [`PartialEntries::fill`] looks inside.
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

/// Slots whose parts are each whole or bare. Forced slots are always whole, and so is a batch of version 2.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PartialEntries {
    entries: Arc<BareEntries>,
    /// The first slots, which belong to no part.
    leading: Arc<Vec<Transaction>>,
    /// Each part's slots, and its payload if that is here.
    parts: Vec<(Range<usize>, Option<Checked>)>,
    is_owed: bool,
}

impl PartialEntries {
    /// The slots with every part bare. `leading` has those that belong to no part.
    pub(crate) fn new(entries: Arc<BareEntries>, leading: Vec<Transaction>) -> Self {
        let mut slots = 0..leading.len();
        let bare = entries.parts().into_iter().flatten().map(|part| {
            slots = slots.end..slots.end + part.selection.slots() as usize;
            (slots.clone(), None)
        });
        let parts = bare.collect();
        Self { entries, leading: leading.into(), parts, is_owed: false }
    }

    /// The same from untrusted pieces, which it checks against the header. `others` are the ids of the
    /// slots after `leading`, and `voids` is in rising order.
    pub fn checked(
        header: &Header,
        (voids, parts): (Vec<u32>, Option<Vec<BarePart>>),
        leading: Vec<Transaction>,
        others: impl Iterator<Item = TxId>,
    ) -> Result<Self, Error> {
        let ids = Vec::from_iter(leading.iter().map(|tx| *tx.id()).chain(others));
        let is_forced = |&void: &u32| void < header.forced;
        if ids.len() != header.count as usize
            || leading.len() < header.forced as usize
            || !voids.iter().all(is_forced)
        {
            return Err(Error::Mismatch("the batch's number of slots"));
        }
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
        Ok(Self::new(entries.into(), leading))
    }

    /// Takes every part from the same slots with their transactions.
    pub(crate) fn fill_all(&mut self, whole: &Entries) {
        let mut rest = whole.slots().skip(self.leading.len());
        let fronts = whole.parts().unwrap_or_default();
        for ((slots, held), front) in self.parts.iter_mut().zip(fronts) {
            let transactions = Arc::new(rest.by_ref().take(slots.len()).cloned().collect());
            *held = Some(Checked { front: front.clone(), transactions });
        }
    }

    /// Takes a part from the bundle that it was derived from. It hashes nothing.
    pub(crate) fn fill_derived(&mut self, number: usize, bundle: &Bundle) {
        let bare = &self.entries.parts().expect("it has this part")[number];
        self.parts[number].1 = Some(select(bundle, bare));
    }

    /// Owed batches (R23): whether this member may have promised to keep a part that is bare, and then
    /// lost it with its disk. The mark is stored, and never sent.
    pub fn is_owed(&self) -> bool {
        self.is_owed
    }

    /// Sets that mark.
    pub fn mark_owed(&mut self) {
        self.is_owed = true;
    }

    /// The ids of all its slots, and their tree.
    pub fn bare(&self) -> &Arc<BareEntries> {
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
        let here = self.transactions().map(|tx| tx.bytes().len());
        size_of_val(self.entries.ids()) + here.sum::<usize>()
    }

    /// The numbers of the parts that are bare.
    pub fn bare_parts(&self) -> impl Iterator<Item = u32> {
        (0..).zip(&self.parts).filter(|(_, (_, held))| held.is_none()).map(|(number, _)| number)
    }

    /// The other parts, by rising number, each with its transactions.
    pub fn held_parts(&self) -> impl Iterator<Item = (u32, &Part, &[Transaction])> {
        (0..).zip(&self.parts).filter_map(|(number, (_, held))| {
            held.as_ref().map(|it| (number, &it.front, &it.transactions[..]))
        })
    }

    /// The same as they are stored and sent.
    pub fn whole_parts(&self) -> impl Iterator<Item = WholePart> {
        self.held_parts().map(|(number, front, transactions)| WholePart {
            number,
            front: front.clone(),
            transactions: concat(transactions),
        })
    }

    /// The transactions that are here, in order.
    pub fn transactions(&self) -> impl Iterator<Item = &Transaction> {
        self.leading.iter().chain(self.held_parts().flat_map(|(.., transactions)| transactions))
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

    /// The slots with their transactions, unless a part is bare. It hashes nothing.
    pub fn to_whole(&self) -> Option<Entries> {
        let parts: Vec<_> = self.parts.iter().map(|it| it.1.as_ref()).collect::<Option<_>>()?;
        let sources = [&self.leading].into_iter().chain(parts.iter().map(|it| &it.transactions));
        let slots = sources.map(|it| SharedSlots { source: it.clone(), range: 0..it.len() });
        let fronts = parts.iter().map(|it| it.front.clone()).collect();
        Some(self.entries.with_payloads(slots.collect(), fronts))
    }
}

pub(crate) fn concat(transactions: &[Transaction]) -> Bytes {
    Vec::from_iter(transactions.iter().map(|tx| &tx.bytes()[..])).concat().into()
}

/// What `bundle` would give a batch as the part `bare`.
fn select(bundle: &Bundle, bare: &BarePart) -> Checked {
    let all = || bundle.transactions().iter().zip(bare.selection.iter());
    let front = Part::new(all().map(|(tx, has_slot)| (!has_slot).then(|| tx.signature())));
    let count = bundle.transactions().len();
    let transactions = match front.selection().slots() as usize == count {
        true => bundle.share(0..count).source,
        // Caches count a batch by the size of its transactions, so it must not hold the others' buffer.
        false => Arc::new(all().filter(|it| it.1).map(|(tx, _)| tx.detached()).collect()),
    };
    Checked { front, transactions }
}
