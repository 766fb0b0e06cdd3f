//! Damaging several members' disks at once, and the repairs that their processes make.

use super::{World, host::Amnesia, parts::gather};
use crate::{Damage, LastWrite, disk::Disk};

/// The chance that a member's request for a damaged batch is answered within one tick.
const REPAIR_PERCENT: u64 = 40;
/// How often damage is drawn again, if it would destroy the last copy of a record.
const DRAWS: usize = 5;

impl World<'_> {
    /// Crashes the host and damages its log, but leaves every record on some honest disk. With fewer
    /// copies, the protocol must see to that, and damage counts toward f.
    pub(super) fn damage_log(&mut self, host: usize, damage: Damage) {
        self.crash(host, LastWrite::Lost);
        if self.scenario.has_fewer_copies() {
            if self.may_be_faulty(host) {
                self.hosts[host].disk.damage(damage, &mut self.rng);
                self.outcome.damaged_logs += 1;
                self.note_lost_payloads(host);
            }
            return;
        }
        let before = self.hosts[host].disk.clone();
        for _ in 0..DRAWS {
            self.hosts[host].disk.damage(damage, &mut self.rng);
            let honest = self.hosts.iter().filter(|host| host.is_honest && !host.is_dead);
            if Disk::survives_on(&before, self.ledger.posted(), honest.map(|host| &host.disk)) {
                let disk = &self.hosts[host].disk;
                let (last, wanted) = (disk.last().map(|header| header.height), disk.wanted());
                self.trace(format_args!("{host}'s log ends at {last:?}, and lacks {wanted:?}"));
                self.outcome.damaged_logs += 1;
                return;
            }
            self.hosts[host].disk = before.clone();
        }
    }

    pub(super) fn lose_log(&mut self, host: usize) {
        self.crash(host, LastWrite::Lost);
        self.hosts[host].disk.lose_all_but_an_old_mirror(self.ledger.posted());
    }

    pub(super) fn lose_safety_state(&mut self, host: usize) {
        self.crash(host, LastWrite::Lost);
        self.hosts[host].disk.lose_safety_state();
        self.hosts[host].amnesia = Amnesia::Wiped;
        self.hosts[host].signing_history.note_loss();
    }

    /// W11: a running member gets its damaged batches from the ledger, or from an honest peer.
    pub(super) fn repair(&mut self, host: usize) {
        let wanted = self.hosts[host].disk.wanted().filter(|_| self.hosts[host].nonce.is_some());
        if wanted.is_none() || !self.rng.percent(REPAIR_PERCENT) {
            return;
        }
        let peer = self.rng.index(self.hosts.len());
        let is_served = self.hosts[peer].is_honest && self.network.link(peer, host).is_up;
        while let Some(height) = self.hosts[host].disk.wanted()
            && let served = self.hosts[peer].disk.batch(height).filter(|_| is_served)
            && let settled = self.ledger.settled().get(height.0 as usize - 1)
            && let Some(batch) =
                served.or(settled.filter(|_| self.reaches_ledger(host))).cloned().or_else(|| {
                    gather(self.sources(host), height).filter(|_| self.scenario.has_fewer_copies())
                })
        {
            self.trace(format_args!("{host} repairs {height}"));
            self.hosts[host].disk.repair(batch);
            self.outcome.repaired_batches += 1;
            self.count_copies(host, [height]);
        }
    }
}
