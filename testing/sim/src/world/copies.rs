//! Shows the oracle of copies what happens to honest disks, in epochs with fewer copies.

use std::collections::BTreeSet;

use larkspur_proof::{Height, MemberSet};
use larkspur_protocol::{Body, Message, Record, Status, Write};

use super::World;

/// The chance that a member gets owed batches within one tick, and how many at most. That is about 190
/// a second, where a real member has been timed at 80.
const FETCH_PERCENT: u64 = 40;
const TICK_BATCHES: usize = 24;

impl World<'_> {
    pub(super) fn note_body(&mut self, host: usize, body: &Body) {
        let keyring = &self.epochs.keyrings[self.hosts[host].epoch()];
        let (committee, dishonest) =
            (&keyring.fixture.committee, keyring.seats(self.scenario.dishonest()));
        if committee.has_fewer_copies() {
            self.log.payloads.on_body(body, committee, dishonest.len());
        }
    }

    /// The host's disk has changed at these heights.
    pub(super) fn count_copies(&mut self, host: usize, heights: impl IntoIterator<Item = Height>) {
        let host = &self.hosts[host];
        let mut heights = heights.into_iter().filter(|_| host.is_honest);
        let disk = (host.address.member, &host.disk);
        let verdict = heights.try_for_each(|height| self.log.payloads.read(disk, height));
        self.judge(verdict);
    }

    /// An honest host has sent this.
    pub(super) fn watch_copies(&mut self, host: usize, message: &Message) {
        let (machine, epoch) =
            (self.hosts[host].address.member, self.hosts[host].epoch() as u64 + 1);
        if let Message::Holders(told) = message {
            self.outcome
                .holders
                .insert((machine, self.now_ms), told.holders.iter().copied().collect());
        }
        let has_qc = |voters: &MemberSet| voters.len() >= self.log.enough(epoch);
        let verdict = match *message {
            Message::Stored(block, lanes) => self.log.payloads.on_claim(machine, block, lanes),
            Message::Vote(vote) if self.voters.get(&vote.ballot.block).is_some_and(has_qc) => {
                self.log.payloads.on_qc(vote.ballot.block)
            }
            _ => Ok(()),
        };
        self.judge(verdict);
    }

    /// The host's disk has been lost, rolled back or damaged.
    pub(super) fn note_lost_payloads(&mut self, host: usize) {
        if self.scenario.has_fewer_copies() {
            self.log.payloads.restoring.insert(self.hosts[host].address.member);
            self.count_copies(host, self.log.payloads.heights());
        }
    }

    /// Owed batches (R23): a running member fetches them whole, newest first.
    pub(super) fn fetch_owed(&mut self, host: usize) {
        let owed = self.hosts[host].disk.owed_above(self.ledger.settled_height());
        let owed = Vec::from_iter(owed.take(TICK_BATCHES));
        if owed.is_empty() || !self.is_awake(host) || !self.rng.percent(FETCH_PERCENT) {
            return;
        }
        for height in owed {
            if let Some(batch) = self.public_batch(host, height) {
                self.hosts[host].disk.repair(batch);
                self.outcome.owed_batches += 1;
                self.count_copies(host, [height]);
            }
        }
    }

    pub(super) fn owes(&self, host: usize, status: &Status) -> bool {
        let disk = &self.hosts[host].disk;
        disk.certified_height() < status.last_owed
            || disk.owed_above(self.ledger.settled_height()).next().is_some()
    }

    /// A member that says that it is ready no longer counts toward f, and must have all that it had.
    pub(super) fn watch_readiness(&mut self, host: usize, status: &Status) {
        let (machine, disk) = (self.hosts[host].address.member, &self.hosts[host].disk);
        if self.log.payloads.restoring.contains(machine)
            && status.refusing.is_none()
            && status.voting
            && disk.wanted().is_none()
            && !self.owes(host, status)
        {
            self.trace(format_args!("{host} has restored its payloads"));
            self.log.payloads.restoring.remove(machine);
            self.outcome.restored_disks += 1;
            self.count_copies(host, self.log.payloads.heights());
        }
    }
}

/// The heights at which a write changes a disk.
pub fn heights_of(write: &Write) -> BTreeSet<Height> {
    let height = |record: &Record| match record {
        Record::Body(body) => body.height,
        Record::Batch(batch, _) => batch.header.height,
        Record::PartialBatch(batch, _) => batch.header.height,
        Record::Certificate(certified) => certified.header.height,
        Record::Parts(batch) => batch.header().height,
    };
    write.records.iter().map(height).collect()
}
