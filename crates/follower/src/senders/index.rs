//! The index by sender: the running indexes that may have a sender's entries.

use std::path::Path;

use larkspur_client::Senders;
use larkspur_proof::{Batch, Header, Height};
use parking_lot::RwLock;

use super::{
    segment::{BUCKETS, HashKey, Segment, matches},
    tables::{IndexError, Progress, Tables},
    vouchers::Window,
};

/// One search reads about this many records of 2 KiB, and stops once it has this many matches.
const MAX_RECORDS: usize = 4_096;
const MAX_MATCHES: usize = 2_048;

/// One thread adds batches, and any may search.
pub struct Index {
    pub tables: Tables,
    /// `None` before the first batch.
    open: RwLock<Option<Open>>,
}

/// The segment that is being filled. The progress has its last batch, and the tables' `bucket_ends`.
struct Open {
    segment: Segment,
    progress: Progress,
}

/// What a search has found.
pub struct Matches {
    /// Rising. They include every live entry of those senders from the start of the search on.
    pub indexes: Vec<u64>,
    /// The last height that was searched.
    pub through: Height,
}

impl Index {
    pub fn open(dir: &Path) -> Result<Self, IndexError> {
        let tables = Tables::open(dir)?;
        let open = tables.progress()?.map(|progress| Open {
            segment: Segment::starting_at(progress.last.end_index()),
            progress,
        });
        Ok(Self { tables, open: RwLock::new(open) })
    }

    /// The height of the first batch that it has, and the header of the last.
    pub fn extent(&self) -> Option<(Height, Header)> {
        self.open.read().as_ref().map(|it| (it.progress.first, it.progress.last.clone()))
    }

    /// Adds a later batch. If that is not the next one, the index begins again there.
    pub fn add(&self, batch: &Batch) -> Result<(), IndexError> {
        let (header, mut guard) = (batch.header(), self.open.write());
        let is_next = |it: &Open| {
            (it.progress.last.height.next(), it.progress.last.end_index())
                == (header.height, header.first_index)
        };
        let open = guard.take().filter(is_next).unwrap_or_else(|| Open::starting_with(header));
        let Open { segment, progress } = guard.insert(open);
        if let Some(window) = Window::advance(&mut progress.window, batch) {
            self.tables.add_window(header, &window)?;
        }
        segment.add(batch, &progress.key);
        progress.last = header.clone();
        if segment.is_full() {
            self.tables.add(segment, progress)?;
            *segment = Segment::starting_at(header.end_index());
        }
        Ok(())
    }

    /// Searches from the batch with the header `from`, for at least one batch and a bounded time. `None` if
    /// the index does not have that batch.
    pub fn find(&self, senders: &Senders, from: &Header) -> Result<Option<Matches>, IndexError> {
        let guard = self.open.read();
        let has_it =
            |it: &&Open| (it.progress.first..=it.progress.last.height).contains(&from.height);
        let Some(Open { segment, progress }) = guard.as_ref().filter(has_it) else {
            return Ok(None);
        };
        let hashes = Vec::from_iter(senders.keys().map(|key| progress.key.hash(key)));
        let last_ends =
            Vec::from_iter(hashes.iter().map(|it| progress.bucket_ends[usize::from(it.bucket)]));
        let in_memory = hashes.iter().flat_map(|&it| {
            matches(&segment.buckets[usize::from(it.bucket)], segment.first_index, it)
        });
        let mut indexes = Vec::from_iter(in_memory);
        let (mut through, mut end_index) = (progress.last.height, progress.last.end_index());
        drop(guard);

        for (&sender, last_end) in hashes.iter().zip(last_ends) {
            let before = indexes.len();
            for (record, read) in
                self.tables.records(sender.bucket, from.first_index, last_end).zip(1..)
            {
                let record = record?;
                let found = matches(&record.postings, record.first_index, sender);
                indexes.extend(found.filter(|&index| index >= from.first_index));
                let has_enough = read * hashes.len() >= MAX_RECORDS
                    || (indexes.len() - before) * hashes.len() >= MAX_MATCHES;
                if has_enough || record.end_index >= end_index {
                    (through, end_index) =
                        (through, end_index).min((record.last_height, record.end_index));
                    break;
                }
            }
        }
        indexes.retain(|index| (from.first_index..end_index).contains(index));
        indexes.sort_unstable();
        indexes.dedup();
        Ok(Some(Matches { indexes, through }))
    }
}

impl Open {
    fn starting_with(first: &Header) -> Self {
        let progress = Progress {
            key: HashKey::random(),
            first: first.height,
            last: first.clone(),
            bucket_ends: vec![0; BUCKETS],
            window: None,
        };
        Self { segment: Segment::starting_at(first.first_index), progress }
    }
}

#[cfg(test)]
mod tests {
    use larkspur_proof::{PublicKey, Signature, TransactionDraft, Via, fixtures::Fixture};

    use super::*;

    fn sender(number: u64) -> PublicKey {
        PublicKey(std::array::from_fn(|at| number.to_le_bytes()[at % 8]))
    }

    /// Three segments and a part, across the end of an era. Sender 0 has every third entry.
    fn batches() -> Vec<Batch> {
        let fixture = Fixture::new(4);
        let (mut log, network) = (fixture.log(), fixture.committee.network());
        log.last.first_index = (1 << 24) - 300_000;
        let transaction = |salt: u64| {
            let draft =
                TransactionDraft { network, via: Via::Either, expiry_ms: 1, salt, payload: b"" };
            let number = if salt.is_multiple_of(3) { 0 } else { salt % 50_000 };
            draft.sign_with(sender(number), |_| Signature([0; 64]))
        };
        let batch = |it: u64| {
            log.append(it + 1, (it * 30_000..(it + 1) * 30_000).map(transaction).collect())
        };
        (0..30).map(batch).collect()
    }

    /// Searches from the batch `from` to the end.
    fn find_all(
        index: &Index,
        senders: &Senders,
        batches: &[Batch],
    ) -> Result<Vec<u64>, IndexError> {
        let (mut found, mut rest) = (Vec::new(), batches);
        while let Some(from) = rest.first().map(Batch::header) {
            let Matches { indexes, through } = index.find(senders, from)?.unwrap();
            found.extend(indexes);
            rest = &rest[(through.0 + 1 - from.height.0) as usize..];
        }
        Ok(found)
    }

    fn expected(senders: &Senders, batches: &[Batch]) -> Vec<u64> {
        let of = |batch: &Batch| {
            let own = batch.entries.live().filter(|(_, it)| senders.have_signed(it));
            Vec::from_iter(own.map(|(entry, _)| batch.header().first_index + u64::from(entry)))
        };
        batches.iter().flat_map(of).collect()
    }

    #[test]
    fn a_search_finds_every_entry_from_any_batch_on_and_after_a_restart() {
        let (dir, batches) = (tempfile::tempdir().unwrap(), batches());
        let index = Index::open(dir.path()).unwrap();
        batches[..20].iter().for_each(|batch| index.add(batch).unwrap());
        drop(index);
        let index = Index::open(dir.path()).unwrap();
        let (_, last) = index.extent().unwrap();
        assert_eq!(last.height, Height(18), "two segments are on disk");
        assert!(
            index
                .find(&Senders::new([sender(1)]).unwrap(), batches[18].header())
                .unwrap()
                .is_none()
        );
        batches[18..].iter().for_each(|batch| index.add(batch).unwrap());

        for numbers in [0..1, 1..2, 0..3, 1..101, 70_000..70_001] {
            let senders = Senders::new(numbers.map(sender)).unwrap();
            for from in [0, 8, 9, 10, 26, 27, 29] {
                let found = find_all(&index, &senders, &batches[from..]).unwrap();
                assert_eq!(found, expected(&senders, &batches[from..]));
            }
        }
    }

    #[test]
    fn a_search_that_needs_a_lost_record_fails_instead_of_leaving_entries_out() {
        let (dir, batches) = (tempfile::tempdir().unwrap(), batches());
        let (index, senders) =
            (Index::open(dir.path()).unwrap(), Senders::new([sender(1)]).unwrap());
        batches.iter().for_each(|batch| index.add(batch).unwrap());
        // The first era has the first segment.
        index.tables.prune(0, 1 << 24).unwrap();
        assert!(matches!(find_all(&index, &senders, &batches[8..]), Err(IndexError::Gap)));
        assert_eq!(
            find_all(&index, &senders, &batches[9..]).unwrap(),
            expected(&senders, &batches[9..])
        );
        index.tables.prune(1 << 24, 2 << 24).unwrap();
        assert!(matches!(find_all(&index, &senders, &batches[20..]), Err(IndexError::Gap)));
    }
}
