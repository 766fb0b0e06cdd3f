//! A disk and an index of ids that keep exactly what the store promises.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use larkspur_chain::{
    Body, Contents, IdIndex, IndexFailure, Record, Recovered, UncertifiedBatch, Write,
};
use larkspur_proof::{Batch, CertifiedHeader, Height, TxId};
use parking_lot::Mutex;

#[derive(Clone, Default)]
pub struct Disk {
    pub safety_state: Option<Bytes>,
    /// The number of the sync that wrote it, or 0 if that was before this start.
    state_number: u64,
    pub bodies: Vec<Body>,
    pub batches: Vec<UncertifiedBatch>,
    /// Those of the first batches.
    certificates: Vec<Arc<CertifiedHeader>>,
    /// See [`Recovered::floor`].
    pub floor: Height,
}

impl Disk {
    pub fn commit(&mut self, number: u64, write: Write) {
        if number > self.state_number {
            (self.state_number, self.safety_state) = (number, Some(write.safety_state));
        }
        write.records.into_iter().for_each(|record| self.append(record));
    }

    fn append(&mut self, record: Record) {
        match record {
            Record::Body(body) => {
                let is_whole = Contents::from_body(&body).is_ok_and(|it| it.is_whole());
                assert!(is_whole, "C2: a body was written incomplete");
                self.bodies.push(body);
            }
            Record::Batch(batch, _) => {
                let last = self.batches.last();
                let follows = last.is_none_or(|last| batch.header.follows(&last.header));
                assert!(follows, "C1: a batch does not follow the one written before it");
                self.batches.push(batch);
            }
            Record::PartialBatch(..) | Record::Parts(_) => {
                panic!("C5: a batch was written in part")
            }
            Record::Certificate(certified) => {
                let oldest = self.batches.get(self.certificates.len()).map(|it| &it.header);
                assert_eq!(oldest, Some(&certified.header), "C3: a certificate is out of turn");
                self.certificates.push(certified);
            }
        }
    }

    /// Has the index of ids reflect all the certified batches, even if the log then loses them.
    pub fn raise_floor(&mut self) {
        self.floor = self.certificates.iter().map(|it| it.header.height).fold(self.floor, Ord::max);
    }

    /// Damage that leaves only so many batches (R9).
    pub fn cut_log(&mut self, batches: usize) {
        self.batches.truncate(batches);
        self.certificates.truncate(batches);
    }

    pub fn open(&mut self) -> (Recovered, Ids) {
        self.state_number = 0;
        let (certified, uncertified) = self.batches.split_at(self.certificates.len());
        let certified = certified.last().zip(self.certificates.last()).map(|(batch, it)| Batch {
            certified: it.clone(),
            checkpoint: batch.checkpoint.clone(),
            entries: batch.entries.clone(),
        });
        let height = certified.as_ref().map_or(Height(0), |batch| batch.header().height);
        let recovered = Recovered {
            safety_state: self.safety_state.clone(),
            certified: certified.map(Into::into),
            uncertified: uncertified.iter().cloned().map(Into::into).collect(),
            bodies: self.bodies.iter().filter(|body| body.height > height).cloned().collect(),
            floor: self.floor,
            syncs: 0,
        };
        (recovered, Ids::of(&self.batches))
    }
}

/// What is wrong with an index at the moment.
#[derive(Default)]
pub struct IndexFaults {
    /// One look-up or claim fails, after this many more have worked.
    pub fails_after: Option<u8>,
    pub is_incomplete: bool,
    /// Whether a job is running that began while the index was complete.
    pub is_job_older: bool,
}

/// An index that forgets an id the moment that it may.
#[derive(Default)]
pub struct Ids {
    known: Mutex<BTreeSet<TxId>>,
    pub faults: Arc<Mutex<IndexFaults>>,
}

impl Ids {
    pub fn of<'a>(batches: impl IntoIterator<Item = &'a UncertifiedBatch>) -> Self {
        let live = batches.into_iter().flat_map(|batch| batch.entries.live());
        Self { known: Mutex::new(live.map(|(_, tx)| *tx.id()).collect()), ..Self::default() }
    }
}

impl Ids {
    fn contains(&self, id: &TxId) -> Result<bool, IndexFailure> {
        let mut faults = self.faults.lock();
        if faults.is_incomplete {
            assert!(faults.is_job_older, "R9: an id was claimed while some were unknown");
            return Err(IndexFailure("some ids are unknown".into()));
        }
        match faults.fails_after.take() {
            Some(0) => return Err(IndexFailure("a read failed".into())),
            more => faults.fails_after = more.map(|claims| claims - 1),
        }
        Ok(self.known.lock().contains(id))
    }
}

impl IdIndex for Ids {
    fn are_known(&self, ids: &[&TxId]) -> Result<Vec<bool>, IndexFailure> {
        ids.iter().map(|id| self.contains(id)).collect()
    }

    fn claim(&self, id: &TxId, _: u64) -> Result<bool, IndexFailure> {
        Ok(!self.contains(id)? && self.known.lock().insert(*id))
    }

    fn may_forget_before(&self, expiry_ms: u64) {
        self.known.lock().retain(|id| id.expiry_ms() >= expiry_ms);
    }

    fn is_complete_from(&self, _: u64) -> bool {
        !self.faults.lock().is_incomplete
    }
}
