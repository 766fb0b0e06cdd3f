//! A disk that keeps exactly what the store promises, and insists on what the store requires.

mod damage;

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use larkspur_proof::{Batch, ClosingProof, Digest, Header, Height, Transaction, TxId};
use larkspur_protocol::{
    Body, HeldBatch, HeldEntries, HistoryBound, IdIndex, IndexFailure, Record, Recovered, Source,
    UncertifiedBatch, Write, initial_safety_state, newest_headers,
};
use parking_lot::Mutex;

use crate::oracle::{Promise, Verdict, ensure};

#[derive(Clone, Default)]
pub struct Disk {
    safety_state: Option<Bytes>,
    /// Like the safety state, these have a copy on the mirror.
    pub closing_proofs: Vec<ClosingProof>,
    bodies: Vec<Body>,
    certified: VecDeque<HeldBatch>,
    uncertified: VecDeque<UncertifiedBatch<HeldEntries>>,
    /// The bodies of certified heights. They matter again if the certificates are lost.
    used_bodies: Vec<Body>,
    /// The records that are not pruned, in the order in which they were written.
    written: Vec<Written>,
    /// The certified batches that await repair, each with whether its ids are unreadable too.
    damaged: BTreeMap<Height, bool>,
    /// Tells the running member's index that the unreadable ids all expire before this.
    unknown_before_ms: Arc<AtomicU64>,
    /// The certified height when a batch was last pruned (W5).
    floor: Height,
    /// The batches in a mirror of version 6, once the log has been lost (W22).
    mirrored: BTreeMap<Height, Batch>,
}

/// Names a record.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Written {
    Body(Height, Digest),
    /// With the key of its body, unless it was fetched whole.
    Batch(Height, Option<Digest>),
    Certificate(Height),
}

impl Disk {
    /// A disk as set-up leaves it.
    pub fn founding() -> Self {
        Self { safety_state: Some(initial_safety_state()), ..Self::default() }
    }

    pub fn commit(&mut self, write: Write) -> Verdict {
        self.safety_state = Some(write.safety_state);
        write.records.into_iter().try_for_each(|record| self.append(record))
    }

    pub fn safety_state(&self) -> Option<Bytes> {
        self.safety_state.clone()
    }

    /// A crash can keep the safety state of a write and lose its records. That must leave no header
    /// between the log and the tip without its digest, unless damage had already done so (A5).
    pub fn check_ancestors_kept(&self, write: &Write) -> Verdict {
        let Some(end) = self.last().map(|header| header.height) else { return Ok(()) };
        // Entering (N6) moves the tip to the origin, however far behind the log is.
        let end = self.closing_proofs.last().map_or(end, |it| end.max(it.header().height));
        let reaches_log =
            |state: &Bytes| newest_headers(state.clone()).is_some_and(|(first, _)| first <= end);
        ensure!(
            reaches_log(&write.safety_state)
                || !self.safety_state.as_ref().is_some_and(reaches_log),
            Promise::Contract,
            "a crash could lose the digests after height {end}"
        );
        Ok(())
    }

    /// The next owner of an open store must be told what it really holds.
    pub fn check_described_by(&self, told: &Recovered) -> Verdict {
        // A batch may have been made whole since, as it was owed or damaged.
        let is_last = match (&told.certified, self.certified.back()) {
            (Some(HeldBatch::Partial(told)), Some(HeldBatch::Whole(held))) => {
                told.header() == held.header()
            }
            (told, held) => told.as_ref() == held,
        };
        let is_same = is_last && self.uncertified == told.uncertified;
        ensure!(is_same, Promise::Contract, "a member left its epoch with writes undone");
        Ok(())
    }

    fn append(&mut self, record: Record) -> Verdict {
        match record {
            Record::Body(body) => {
                self.written.push(Written::Body(body.height, body.key));
                self.bodies.push(body);
            }
            Record::Batch(batch, source) => {
                self.append_batch(batch.clone().into(), source, batch.entries.slots())?;
            }
            Record::PartialBatch(batch, source) => {
                self.append_batch(batch.clone().into(), source, batch.entries.transactions())?;
            }
            Record::Parts(batch) => {
                let height = batch.header().height;
                return Promise::Contract
                    .broken(format!("a replica added parts to batch {height}"));
            }
            Record::Certificate(certified) => {
                let height = certified.header.height;
                let oldest =
                    self.uncertified.pop_front_if(|batch| batch.header == certified.header);
                let Some(batch) = oldest.map(|batch| batch.certify(certified)) else {
                    return Promise::Contract.broken(format!("certificate {height} has no batch"));
                };
                self.certified.push_back(batch);
                self.written.push(Written::Certificate(height));
                self.used_bodies.extend(self.bodies.extract_if(.., |body| body.height <= height));
            }
        }
        Ok(())
    }

    fn append_batch<'a>(
        &mut self,
        batch: UncertifiedBatch<HeldEntries>,
        source: Source,
        transactions: impl Iterator<Item = &'a Transaction>,
    ) -> Verdict {
        let height = batch.header.height;
        let follows = self.last().is_none_or(|last| batch.header.follows(last));
        ensure!(follows, Promise::Contract, "batch {height} was written out of turn");
        let key = if let Source::Body(key, _) = source { Some(key) } else { None };
        self.written.push(Written::Batch(height, key));
        if let Source::Body(key, ranges) = source {
            let parts = self.body(height, key).map_or(&[][..], |body| &body.parts);
            let named = ranges.into_iter().flat_map(|range| slices(parts, range));
            let is_there = are_same_bytes(
                named,
                Vec::from_iter(transactions.map(|tx| &tx.bytes()[..])).into_iter(),
            );
            ensure!(is_there, Promise::Contract, "batch {height} is not in its body");
        }
        self.uncertified.push_back(batch);
        Ok(())
    }

    pub fn has_body(&self, height: Height, key: Digest) -> bool {
        self.body(height, key).is_some()
    }

    fn body(&self, height: Height, key: Digest) -> Option<&Body> {
        self.bodies.iter().find(|body| (body.height, body.key) == (height, key))
    }

    /// The bodies that the store must keep, as their height is not certified.
    pub fn bodies_at(&self, height: Height) -> impl Iterator<Item = &Body> {
        self.bodies.iter().filter(move |body| body.height == height)
    }

    /// Those of an intact batch, with or without its certificate.
    pub fn entries(&self, height: Height) -> Option<HeldEntries> {
        let uncertified = self.uncertified.iter().find(|batch| batch.header.height == height);
        let batch = self.held(height).map(HeldBatch::uncertified).or(uncertified.cloned());
        batch.map(|batch| Arc::unwrap_or_clone(batch.entries))
    }

    pub fn last(&self) -> Option<&Header> {
        self.uncertified
            .back()
            .map(|batch| &batch.header)
            .or(self.certified.back().map(HeldBatch::header))
    }

    /// The height of the oldest certified batch.
    pub fn first(&self) -> Option<Height> {
        self.certified.front().map(|batch| batch.header().height)
    }

    /// The header of the newest certified batch.
    pub fn last_certified(&self) -> Option<&Header> {
        self.certified.back().map(HeldBatch::header)
    }

    pub fn certified_height(&self) -> Height {
        self.last_certified().map(|header| header.height).unwrap_or_default()
    }

    /// A certified batch, unless it is damaged or has a bare part.
    pub fn batch(&self, height: Height) -> Option<&Batch> {
        self.held(height)?.whole()
    }

    /// The same, with bare parts or without.
    pub fn held(&self, height: Height) -> Option<&HeldBatch> {
        self.as_written(height).filter(|_| !self.damaged.contains_key(&height))
    }

    pub fn mirrored_batch(&self, height: Height) -> Option<&Batch> {
        self.mirrored.get(&height)
    }

    fn as_written(&self, height: Height) -> Option<&HeldBatch> {
        self.certified.get(height.0.checked_sub(self.first()?.0)? as usize)
    }

    /// The header of a batch that is here, even if it lacks its certificate or is damaged.
    pub fn header(&self, height: Height) -> Option<&Header> {
        let mut uncertified = self.uncertified.iter().map(|batch| &batch.header);
        let certified = self.as_written(height).map(HeldBatch::header);
        certified.or(uncertified.find(|header| header.height == height))
    }

    /// Whether the batch is here, whole and intact, with or without its certificate.
    pub fn holds(&self, header: &Header) -> bool {
        self.header(header.height) == Some(header)
            && !self.damaged.contains_key(&header.height)
            && !self.has_bare_part(header.height)
    }

    pub fn has_bare_part(&self, height: Height) -> bool {
        let uncertified = self.uncertified.iter().find(|batch| batch.header.height == height);
        self.as_written(height).is_some_and(|batch| batch.whole().is_none())
            || uncertified.is_some_and(|batch| batch.entries.whole().is_none())
    }

    /// The batches above `kept` that are marked as owed (R23), and still have a bare part.
    pub fn owed_above(&self, kept: Height) -> impl Iterator<Item = Height> {
        let unkept = self.certified.iter().rev().take_while(move |it| it.header().height > kept);
        unkept.filter_map(|held| match held {
            HeldBatch::Partial(batch) if batch.is_owed() => Some(batch.header().height),
            _ => None,
        })
    }

    fn note_completeness(&self) {
        let unreadable = self.damaged.iter().filter(|(_, lacks_ids)| **lacks_ids);
        let batches = unreadable.filter_map(|(&height, _)| self.as_written(height));
        // Like the store, it knows the second of a batch's last expiry, which is 0 if that is empty.
        let last_ms = batches.map(HeldBatch::last_expiry_ms);
        self.unknown_before_ms
            .store(last_ms.max().map_or(0, |ms| ms / 1_000 * 1_000 + 1_000), Relaxed);
    }

    /// Drops the batches below `bound`, but for the last of them (W5).
    pub fn prune(&mut self, bound: HistoryBound) {
        let spent = self.certified.iter().take_while(|batch| !bound.needs(batch.header())).count();
        let spent = spent.saturating_sub(1);
        if spent == 0 || bound.closed_ms() < self.unknown_before_ms.load(Relaxed) {
            return;
        }
        self.certified.drain(..spent);
        let first = self.first().expect("the last batch stays");
        self.floor = self.floor.max(bound.settled());
        self.damaged.retain(|&height, _| height >= first);
        self.note_completeness();
        self.used_bodies.retain(|body| body.height >= first);
        self.written.retain(|written| {
            let (Written::Body(at, _) | Written::Batch(at, _) | Written::Certificate(at)) =
                *written;
            at >= first
        });
    }

    pub fn open(&mut self) -> (Recovered, Ids) {
        self.unknown_before_ms = Arc::default();
        self.note_completeness();
        let ids = Ids { unknown_before_ms: self.unknown_before_ms.clone(), ..Ids::default() };
        for batch in &self.certified {
            let index = |entry| batch.header().first_index + u64::from(entry);
            ids.indexes.lock().extend(batch.live_ids().map(|(entry, id)| (*id, index(entry))));
        }
        for UncertifiedBatch { header, entries, .. } in &self.uncertified {
            let index = |entry| header.first_index + u64::from(entry);
            ids.indexes.lock().extend(entries.live_ids().map(|(entry, id)| (*id, index(entry))));
        }
        let recovered = Recovered {
            safety_state: self.safety_state.clone(),
            certified: self.certified.back().cloned(),
            uncertified: self.uncertified.iter().cloned().collect(),
            bodies: self.bodies.clone(),
            floor: self.floor,
            syncs: 0,
        };
        (recovered, ids)
    }
}

/// That range of the parts, taken one after another.
fn slices(parts: &[Bytes], range: Range<usize>) -> impl Iterator<Item = &[u8]> {
    let mut end = 0;
    parts.iter().filter_map(move |part| {
        let start = end;
        end += part.len();
        part.get(range.start.saturating_sub(start)..range.end.min(end).checked_sub(start)?)
    })
}

/// Compares two strings that are cut differently. Members share their buffers, so it seldom reads them.
fn are_same_bytes<'a>(
    left: impl Iterator<Item = &'a [u8]>,
    right: impl Iterator<Item = &'a [u8]>,
) -> bool {
    let (mut left, mut right) =
        (left.filter(|it| !it.is_empty()), right.filter(|it| !it.is_empty()));
    let (mut next_left, mut next_right) = (left.next(), right.next());
    while let Some((a, b)) = next_left.zip(next_right) {
        let common = a.len().min(b.len());
        let ((a, rest_a), (b, rest_b)) = (a.split_at(common), b.split_at(common));
        if !std::ptr::eq(a, b) && a != b {
            return false;
        }
        next_left = if rest_a.is_empty() { left.next() } else { Some(rest_a) };
        next_right = if rest_b.is_empty() { right.next() } else { Some(rest_b) };
    }
    next_left.is_none() && next_right.is_none()
}

/// An index that forgets an id the moment that it may.
#[derive(Clone, Default)]
pub struct Ids {
    indexes: Arc<Mutex<BTreeMap<TxId, u64>>>,
    forgotten_before_ms: Arc<AtomicU64>,
    unknown_before_ms: Arc<AtomicU64>,
}

impl Ids {
    fn contains(&self, id: &TxId) -> Result<bool, IndexFailure> {
        if id.expiry_ms() < self.forgotten_before_ms.load(Relaxed) {
            return Err(IndexFailure(format!("{id} was claimed after it could be forgotten")));
        }
        if !self.is_complete_from(id.expiry_ms()) {
            return Err(IndexFailure(format!(
                "{id} was claimed, and may be in an unreadable batch"
            )));
        }
        Ok(self.indexes.lock().contains_key(id))
    }
}

impl IdIndex for Ids {
    fn are_known(&self, ids: &[&TxId]) -> Result<Vec<bool>, IndexFailure> {
        ids.iter().map(|id| self.contains(id)).collect()
    }

    fn claim(&self, id: &TxId, index: u64) -> Result<bool, IndexFailure> {
        let is_new = !self.contains(id)?;
        self.indexes.lock().entry(*id).or_insert(index);
        Ok(is_new)
    }

    fn is_complete_from(&self, expiry_ms: u64) -> bool {
        expiry_ms >= self.unknown_before_ms.load(Relaxed)
    }

    fn may_forget_before(&self, expiry_ms: u64) {
        self.forgotten_before_ms.fetch_max(expiry_ms, Relaxed);
        self.indexes.lock().retain(|id, _| id.expiry_ms() >= expiry_ms);
    }
}
