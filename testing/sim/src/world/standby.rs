//! A machine without a seat, which follows the log from public feeds and the ledger.

use larkspur_proof::{Batch, ClosingProof, Height};
use larkspur_protocol::{Authenticator, Wanted};

use super::{World, copies::heights_of, parts::gather};

/// The most batches that it reads in one tick.
const TICK_BATCHES: u64 = 24;

impl World<'_> {
    pub(super) fn follow_in_standby(&mut self, host: usize) {
        if self.hosts[host].standby.is_none() || !self.is_awake(host) {
            return;
        }
        let committees = self.hosts[host].committees(&self.epochs.keyrings);
        let epoch = committees.newest().epoch();
        let mut authenticator =
            Authenticator::new(committees, self.keyring_of(host).verify([0; 32]));
        let mut closing_proof = None;
        for _ in 0..self.rng.within(0..=TICK_BATCHES) {
            let standby = self.hosts[host].standby.as_ref().expect("it was just seen");
            let batch = match standby.wanted() {
                Wanted::Newest => {
                    let heights = self.sources(host).map(|it| it.disk.certified_height());
                    heights.max().and_then(|newest| self.public_batch(host, newest))
                }
                Wanted::Probe(height) | Wanted::From(height) => self.public_batch(host, height),
                Wanted::Repair => break,
            };
            let standby = self.hosts[host].standby.as_mut().expect("it was just seen");
            let Some(batch) = batch.and_then(|batch| authenticator.batch(batch)) else {
                standby.pass_over();
                break;
            };
            if let Err(halt) = standby.take(&batch) {
                return self.on_halt(host, &halt);
            }
            closing_proof =
                closing_proof.or(ClosingProof::of(&batch).filter(|it| it.header().epoch == epoch));
        }
        self.write_standby(host);
        closing_proof.into_iter().for_each(|proof| self.switch(host, proof));
    }

    pub(super) fn write_standby(&mut self, host: usize) {
        let target = &mut self.hosts[host];
        if let Some((_, write)) = target.standby.as_mut().and_then(|it| it.take_write()) {
            let heights = heights_of(&write);
            let verdict = target.disk.commit(write);
            self.judge(verdict);
            self.count_copies(host, heights);
        }
    }

    /// A certified batch, from an honest machine's feed or from the ledger.
    pub(super) fn public_batch(&self, host: usize, height: Height) -> Option<Batch> {
        let posted = self.ledger.batches().get(height.0.checked_sub(1)? as usize);
        let posted = posted.filter(|_| self.reaches_ledger(host));
        let served = self.sources(host).find_map(|it| it.disk.batch(height));
        served.or(posted).cloned().or_else(|| gather(self.sources(host), height))
    }
}
