//! When the log may take bare parts (R21), and which such batches the member then owes (R23).
//!
//! Any disk may have forgotten payloads that the member voted with or claimed, and others count on it to
//! hold those. All of them lie below its fresh block. So as a rule it takes every batch whole up to
//! there. With fewer copies no peer may have a whole batch, so it takes bare parts and marks them. So
//! does a member that the committee may need at any moment (R24).

use larkspur_chain::{HeldEntries, Log};
use larkspur_proof::{Committee, Committees, Height};

use super::Safety;

impl Safety {
    /// Whether the batch at this height may join the log with bare parts.
    pub fn may_adopt_bare_parts(&self, height: Height) -> bool {
        self.remembers_its_payloads() || self.is_hurrying() || self.has_fewer_copies_at(height)
    }

    /// Hurrying (R24): lets the rest of this start take bare parts and owe them, in any network.
    pub fn hurry(&mut self) {
        self.has_hurried = true;
    }

    /// Whether it does so. It stops once it knows that it has lost its disk, or has an old one.
    pub fn is_hurrying(&self) -> bool {
        self.has_hurried && !self.is_start_complete() && !self.signer.is_recovering()
    }

    /// Whether this height lies in an epoch with fewer copies. A batch has the copies of its own epoch.
    pub fn has_fewer_copies_at(&self, height: Height) -> bool {
        committee_at(self.authenticator.committees(), height).has_fewer_copies()
    }

    /// The last owed batch of those that have had no certificate on disk since the start, or 0.
    pub fn last_owed(&self) -> Height {
        self.last_owed
    }

    /// Whether a batch with bare parts that joins the log now is owed.
    pub(super) fn would_owe(&self, height: Height) -> bool {
        let own = self.committee.member(self.me).expect("it has a seat");
        // A member keeps its disk when it changes its name or its keys.
        let mut members =
            committee_at(self.authenticator.committees(), height).file().members.iter();
        !self.remembers_its_payloads()
            && members.any(|it| it.name == own.name || it.identity_key == own.identity_key)
    }

    fn remembers_its_payloads(&self) -> bool {
        self.is_start_complete() && !self.signer.is_recovering()
    }
}

/// The committee of the epoch that has this height.
pub(super) fn committee_at(committees: &Committees, height: Height) -> &Committee {
    let mut closings = committees.closings_from(0).iter().map(|it| it.header());
    let closing = closings.find(|closing| height <= closing.height);
    closing.map_or(committees.newest(), |closing| committees.nearest(closing.epoch))
}

/// The last uncertified batch that is owed, or 0.
pub(super) fn last_owed_in(log: &Log) -> Height {
    let is_owed = |it: &HeldEntries| matches!(it, HeldEntries::Partial(it) if it.is_owed());
    let last = log.uncertified().iter().rfind(|batch| is_owed(&batch.entries));
    last.map_or(Height(0), |batch| batch.header.height)
}
