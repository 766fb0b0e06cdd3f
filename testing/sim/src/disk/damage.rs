//! What damage leaves of a log, record by record, by the rules of `docs/spec/storage.md` (W10).

use larkspur_proof::{Batch, Height};
use larkspur_protocol::HeldBatch;

use super::{Disk, Written};
use crate::{Damage, rng::Rng};

/// A mirror of version 6 has at least this many bodies, and lacks fewer than this many of the newest batches.
const OLD_MIRROR_BODIES: usize = 256;
const OLD_MIRROR_LAG_BATCHES: usize = 64;

impl Disk {
    /// Damages the log of a member that is down. Its safety state is elsewhere, and stays.
    pub fn damage(&mut self, damage: Damage, rng: &mut Rng) {
        let len = self.written.len();
        // The newest records are the interesting ones, as the fewest other members have them.
        let reach = rng.one_of(&[3, 12, 60, len]).min(len);
        let from = len - rng.within(0..=reach as u64) as usize;
        let count = match damage {
            Damage::BitRot => 1,
            Damage::ZeroedBlock => rng.within(2..=6) as usize,
            Damage::LostFile => rng.within(10..=100) as usize,
            Damage::Truncation => len,
            Damage::LostLog => return self.clear_log(),
        };
        let lost = Vec::from_iter(self.written.drain(from..len.min(from + count)));
        let reaches_the_end = from == self.written.len() && damage != Damage::BitRot;
        for record in lost.into_iter().rev() {
            self.lose(record, reaches_the_end);
        }
        self.resume_from_an_intact_batch();
    }

    /// `is_last` means that nothing after the record is left to show that it was ever written.
    fn lose(&mut self, record: Written, is_last: bool) {
        match record {
            Written::Body(height, key) => {
                self.bodies.retain(|body| (body.height, body.key) != (height, key));
                self.used_bodies.retain(|body| (body.height, body.key) != (height, key));
                if self.written.contains(&Written::Batch(height, Some(key))) {
                    self.spoil(height, false);
                }
            }
            Written::Batch(height, _) => self.spoil(height, true),
            Written::Certificate(height) if is_last && height == self.certified_height() => {
                let batch = self.uncertify_last();
                self.uncertified.push_front(batch.uncertified());
                if self.damaged.remove(&height).is_some() {
                    self.uncertified.clear();
                }
            }
            Written::Certificate(height) => self.spoil(height, false),
        }
    }

    fn spoil(&mut self, height: Height, loses_ids: bool) {
        if height > self.certified_height() {
            self.uncertified.retain(|batch| batch.header.height < height);
        } else if self.first().is_some_and(|first| first <= height) {
            *self.damaged.entry(height).or_default() |= loses_ids;
        }
    }

    fn resume_from_an_intact_batch(&mut self) {
        while self.damaged.remove(&self.certified_height()).is_some() {
            self.uncertify_last();
            self.uncertified.clear();
        }
        // A batch that was fetched is written with its certificate, so the two are lost together.
        let is_derived = |written: &Written, height| matches!(written, Written::Batch(at, Some(_)) if *at == height);
        let derived = self.uncertified.iter().take_while(|batch| {
            self.written.iter().any(|written| is_derived(written, batch.header.height))
        });
        let starts_midway = self.uncertified.front().is_some_and(|it| it.header.height > Height(1));
        let kept = if self.certified.is_empty() && starts_midway { 0 } else { derived.count() };
        self.uncertified.truncate(kept);
        let last = self.last().map(|header| header.height).unwrap_or_default();
        let certified = self.certified_height();
        self.written.retain(|written| match *written {
            Written::Body(..) => true,
            Written::Batch(height, _) => height <= last,
            Written::Certificate(height) => height <= certified,
        });
    }

    /// Takes the newest certified batch off the log. The bodies of its height matter again.
    fn uncertify_last(&mut self) -> HeldBatch {
        let batch = self.certified.pop_back().expect("there is a certified batch");
        let height = batch.header().height;
        self.bodies.extend(self.used_bodies.extract_if(.., |body| body.height >= height));
        batch
    }

    pub fn clear_log(&mut self) {
        let Self { safety_state, closing_proofs, .. } = std::mem::take(self);
        *self = Self { safety_state, closing_proofs, ..Self::default() };
    }

    /// A mirror of version 6 has the safety state, the newest bodies, and the batches after `posted`
    /// (W22). This one is as far behind with those as a real one may be. A real one kept them until
    /// they settled, which can only help.
    pub fn lose_all_but_an_old_mirror(&mut self, posted: Height) {
        let mut bodies = [&self.used_bodies[..], &self.bodies].concat();
        let mut mirrored = std::mem::take(&mut self.mirrored);
        let copied = self.certified.iter().rev().skip(OLD_MIRROR_LAG_BATCHES - 1);
        mirrored.extend(
            copied.filter_map(|batch| Some((batch.header().height, batch.whole()?.clone()))),
        );
        self.clear_log();
        self.mirrored = mirrored.split_off(&posted.next());
        self.bodies = bodies.split_off(bodies.len().saturating_sub(OLD_MIRROR_BODIES));
        self.written =
            self.bodies.iter().map(|body| Written::Body(body.height, body.key)).collect();
    }

    pub fn lose_safety_state(&mut self) {
        self.safety_state = None;
    }

    /// Whether every record that `before` had, and that still matters, is on one of `disks`. The
    /// ledger has the batches up to `posted`.
    pub fn survives_on<'a>(
        before: &Self,
        posted: Height,
        disks: impl Iterator<Item = &'a Self> + Clone,
    ) -> bool {
        let is_certified =
            |height| height <= posted || disks.clone().any(|disk| disk.batch(height).is_some());
        let mut heights = before.certified.iter().map(|batch| batch.header().height);
        heights.all(is_certified)
            && before.bodies.iter().all(|body| {
                is_certified(body.height)
                    || disks.clone().any(|disk| disk.body(body.height, body.key).is_some())
            })
            && before.uncertified.iter().all(|batch| {
                let header = &batch.header;
                header.height <= posted || disks.clone().any(|disk| disk.holds(header))
            })
    }

    /// The highest batch that awaits repair.
    pub fn wanted(&self) -> Option<Height> {
        self.damaged.last_key_value().map(|(&height, _)| height)
    }

    /// The replacement is whole, whatever was there before.
    pub fn repair(&mut self, batch: Batch) {
        let height = batch.header().height;
        let nth = height.0 - self.first().expect("a batch is damaged").0;
        self.certified[nth as usize] = batch.into();
        self.damaged.remove(&height);
        self.note_completeness();
    }
}
