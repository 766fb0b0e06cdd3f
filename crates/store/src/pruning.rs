//! Deleting the oldest log files (W5). That takes two things: the store's owner has released their
//! batches, and has just proved that those are kept elsewhere.

use std::ops::RangeInclusive;

use larkspur_proof::Height;

use crate::{Reader, error::NO_PANIC, log::Retention};

/// Shows that these batches are kept elsewhere.
#[derive(Debug)]
pub struct Proof(RangeInclusive<Height>);

impl Proof {
    /// Clippy forbids this to all but `PruningGate::prove`, in `larkspur-archive`, and tests.
    pub fn new(heights: RangeInclusive<Height>) -> Self {
        Self(heights)
    }
}

impl Reader {
    /// Releases the batches up to `settled` whose log time is below `from_log_time_ms`, and whose
    /// ids all expire before `from_expiry_ms`. The log up to `settled` must rule out that such an id
    /// is claimed again, because a rebuilt index leaves it out. That becomes the floor (W5), and may
    /// lie beyond the end of this store.
    /// It deletes nothing: whole files become [due](Self::due) once their ids have expired. Does not block.
    pub fn release(&self, settled: Height, from_log_time_ms: u64, from_expiry_ms: u64) {
        let mut retention = self.0.retention.lock().expect(NO_PANIC);
        if retention.settled != settled {
            self.0.wake_maintenance();
        }
        *retention = Retention { settled, from_log_time_ms, from_expiry_ms };
    }

    /// The heights in the oldest files that lack only a proof. It takes whole files, until they have
    /// `batches`. Does not block.
    pub fn due(&self, batches: u64) -> Option<RangeInclusive<Height>> {
        let catalog = self.0.catalog();
        let ends = catalog.summaries.iter().map(|it| it.last.height);
        let (mut first, mut last) = (catalog.oldest_height, None);
        for end in ends.take_while(|&end| end <= catalog.due) {
            if end <= catalog.proved {
                first = end.next();
            } else if last.is_none_or(|last: Height| last.next() < first.plus(batches)) {
                last = Some(end);
            }
        }
        last.map(|last| first..=last)
    }

    /// Deletes the released files that `proof` covers, if no older file stays. It counts only for the
    /// next pass of the maintenance, which does that in the background. Does not block.
    pub fn prune(&self, Proof(heights): &Proof) {
        let mut catalog = self.0.catalog_mut();
        if *heights.end() > catalog.proved
            && *heights.start() <= catalog.oldest_height.max(catalog.proved.next())
        {
            catalog.proved = *heights.end();
            self.0.wake_maintenance();
        }
    }

    /// For tests: blocks until a pass of the maintenance has found what is [due](Self::due) by now.
    #[cfg(feature = "fixtures")]
    pub fn until_maintained(&self) {
        let passes = self.0.catalog().pruning_passes;
        while self.0.catalog().pruning_passes < passes + 3 {
            self.0.wake_maintenance();
            std::thread::sleep(std::time::Duration::from_millis(1));
        }
    }

    /// For tests: [releases](Self::release) batches, and from now on prunes with no proof.
    #[cfg(feature = "fixtures")]
    pub fn prune_unproved(&self, settled: Height, from_log_time_ms: u64, from_expiry_ms: u64) {
        self.0.catalog_mut().proved = crate::catalog::ALL_PROVED;
        self.release(settled, from_log_time_ms, from_expiry_ms);
    }
}
