//! Beginning and ending faults, and keeping the faulty members within f.

use larkspur_proof::MemberSet;
use larkspur_protocol::{Event, Message, Write};

use super::{
    World,
    host::{Amnesia, Host},
};
use crate::{Fault, LastWrite, Path, Target, disk::Disk, network::Condition};

impl World<'_> {
    /// The faults that a host is under.
    pub(super) fn faults_of(&self, host: usize) -> impl Iterator<Item = Fault> {
        let member = self.hosts[host].address.member;
        let hitting = self.conditions.iter().filter(move |c| c.targets.contains(member));
        hitting.map(|condition| condition.fault)
    }

    /// With clocks further apart than this, every new transaction could look too long-lived.
    pub(super) fn bearable_skew_ms(&self) -> u64 {
        u64::from(self.scenario.parameters.max_lifetime_ms) / 8
    }

    /// Progress is owed with clocks a second apart, so skew outlives the faults where it is bearable.
    pub(super) fn skew_limit_ms(&self) -> u64 {
        if self.goal.is_none() { u64::MAX } else { self.bearable_skew_ms() }
    }

    pub(super) fn wall_clock_ms(&self, host: usize) -> u64 {
        let skew_ms = self.hosts[host].skew_ms.min(self.skew_limit_ms());
        let errors_ms = self.faults_of(host).filter_map(|fault| match fault {
            Fault::WrongClock(by_ms) => Some(by_ms),
            _ => None,
        });
        (self.unix_ms() - skew_ms).saturating_add_signed(errors_ms.last().unwrap_or(0))
    }

    pub(super) fn begin_fault(&mut self, number: usize) {
        let planned = self.scenario.faults[number];
        let (fault, mut targets) = (planned.fault, self.resolve(planned.target));
        for host in targets.iter().map(|member| member.index()) {
            match fault {
                Fault::Crash(last_write) => self.crash(host, last_write),
                Fault::Death | Fault::Wipe | Fault::LostSafetyStateWithinF
                    if !self.may_be_faulty(host) =>
                {
                    targets.remove(self.hosts[host].address.member);
                }
                Fault::Death => {
                    self.crash(host, LastWrite::Lost);
                    self.hosts[host].is_dead = true;
                }
                Fault::Wipe | Fault::LostDisk => {
                    self.replace_disk(host, Disk::default(), Amnesia::Wiped)
                }
                Fault::DamagedLog(damage) => self.damage_log(host, damage),
                Fault::LostLog => self.crash(host, LastWrite::Lost),
                Fault::LostLogBeforeUpgrade => self.lose_log(host),
                Fault::LostLogAndBodies => {
                    self.lose_log(host);
                    self.hosts[host].disk.clear_log();
                }
                Fault::LostSafetyState | Fault::LostSafetyStateWithinF => {
                    self.lose_safety_state(host)
                }
                Fault::Rollback => {
                    let host = &mut self.hosts[host];
                    host.snapshot = Some((host.disk.clone(), host.signing_history.clone()));
                }
                Fault::Retire => self.send_event(0, host, Event::Retire),
                Fault::Overcharge => {
                    let member = self.hosts[host].address.member;
                    for other in (0..self.hosts.len()).filter(|&other| other != host) {
                        // Each costs 2 KiB (F1).
                        let pong = || Event::Message(member, Message::Pong);
                        (0..64 << 10).for_each(|_| self.send_event(0, other, pong()));
                    }
                }
                _ => {}
            }
        }
        let forgetful = self.hosts.iter().filter(|it| !it.is_honest || it.amnesia != Amnesia::None);
        self.may_call_roll |= forgetful.count() > self.scenario.max_faulty();
        self.trace(format_args!("begins: {fault:?} of {:?}", Vec::from_iter(targets.iter())));
        self.restart_liveness_bound(fault);
        self.conditions.push(Condition { number, fault, targets });
        self.relink();
    }

    pub(super) fn end_fault(&mut self, number: usize) {
        let at = self.conditions.iter().position(|condition| condition.number == number);
        let Condition { fault, targets, .. } = self.conditions.remove(at.expect("it has begun"));
        self.restart_liveness_bound(fault);
        self.trace(format_args!("ends: {fault:?} of {:?}", Vec::from_iter(targets.iter())));
        for host in targets.iter().map(|member| member.index()) {
            match fault {
                Fault::Retire => self.crash(host, LastWrite::Kept),
                Fault::LedgerCutOff => self.show_last_posted(host),
                Fault::Rollback if self.may_be_faulty(host) => {
                    if let Some((disk, signing_history)) = self.hosts[host].snapshot.take() {
                        self.replace_disk(host, disk, Amnesia::RolledBack);
                        self.hosts[host].signing_history = signing_history;
                    }
                }
                _ => {}
            }
        }
        self.restart_hosts();
    }

    fn resolve(&self, target: Target) -> MemberSet {
        match target {
            Target::Members(members) => members,
            Target::Leader => {
                let statuses = self.hosts.iter().filter_map(|host| host.process.as_ref());
                let newest = statuses.map(|process| process.status).max_by_key(|s| s.view);
                newest.map(|status| status.leader).into_iter().collect()
            }
        }
    }

    fn may_be_faulty(&self, host: usize) -> bool {
        let faulty = self.hosts[..self.scenario.size].iter().filter(|host| host.is_faulty());
        !self.is_beyond_f()
            && (self.hosts[host].is_faulty() || faulty.count() < self.scenario.max_faulty())
    }

    fn replace_disk(&mut self, host: usize, disk: Disk, amnesia: Amnesia) {
        self.trace(format_args!("{host} is {amnesia:?}"));
        self.crash(host, LastWrite::Lost);
        (self.hosts[host].disk, self.hosts[host].amnesia) = (disk, amnesia);
        self.hosts[host].signing_history.note_loss();
        let verdict = self.check_durable(self.ledger.settled_height());
        self.judge(verdict);
    }

    /// Says how the host crashes in the write that is ending, if a fault was waiting for it.
    pub(super) fn take_planned_crash(&mut self, host: usize, has_block: bool) -> Option<LastWrite> {
        let member = self.hosts[host].address.member;
        self.conditions.iter_mut().find_map(|condition| match condition.fault {
            Fault::CrashWhileVoting(how) if has_block && condition.targets.contains(member) => {
                condition.targets.remove(member);
                Some(how)
            }
            _ => None,
        })
    }

    /// The host has just sent an early share.
    pub(super) fn crash_if_planned_after_early_share(&mut self, host: usize) {
        let member = self.hosts[host].address.member;
        let is_planned = |it: &&mut Condition| {
            it.fault == Fault::CrashAfterEarlyShare && it.targets.contains(member)
        };
        if let Some(condition) = self.conditions.iter_mut().find(is_planned) {
            condition.targets.remove(member);
            self.crash(host, LastWrite::Lost);
        }
    }

    pub(super) fn crash(&mut self, host: usize, last_write: LastWrite) {
        let Some(process) = &mut self.hosts[host].process else { return };
        for pending in std::mem::take(&mut process.syncing) {
            let number = pending.number();
            if let Err(write) = pending.sync(Err) {
                self.cut_short(host, number, write, last_write);
            }
        }
        self.stop(host);
    }

    pub(super) fn cut_short(
        &mut self,
        host: usize,
        number: u64,
        write: Write,
        last_write: LastWrite,
    ) {
        match last_write {
            LastWrite::Lost => {}
            LastWrite::Kept => self.commit(host, number, write),
            LastWrite::Torn => {
                self.outcome.coverage.note_if(!write.records.is_empty(), Path::TornWrite);
                self.commit(host, number, Write { records: Vec::new(), ..write });
            }
        }
    }

    pub(super) fn stop(&mut self, host: usize) {
        self.trace(format_args!("{host} stops"));
        self.hosts[host].process = None;
        self.hosts[host].life += 1;
        self.clients.on_crash(host);
        self.bandwidth.iter_mut().for_each(|bandwidth| bandwidth.close(self.hosts.len(), host));
        self.relink();
    }

    /// Starts every host that no fault keeps down, and wakes the others.
    pub(super) fn restart_hosts(&mut self) {
        for host in 0..self.hosts.len() {
            let is_kept_down = self.hosts[host].is_dead || self.faults_of(host).any(keeps_down);
            if self.hosts[host].process.is_none() && !is_kept_down {
                self.trace(format_args!("{host} starts"));
                self.hosts[host].skew_ms = self.rng.within(0..=self.scenario.skew_ms);
                let newest = self.published_ms.last_key_value();
                self.hosts[host].owed = newest.map(|(&height, _)| height).unwrap_or_default();
                let Host { address, disk, .. } = &self.hosts[host];
                let last = disk.last().map(|header| header.height).unwrap_or_default();
                let has_signed = self.log.early.has_signed_above(address.member, last);
                self.outcome.coverage.note_if(has_signed, Path::RestartAfterEarlyShare);
                let unix_ms = self.wall_clock_ms(host);
                if let Err(halt) = self.hosts[host].start(&self.keyring, self.now_ms, unix_ms) {
                    self.on_halt(host, &halt);
                }
                self.show_last_posted(host);
            }
            self.wake(host, 0);
        }
        self.relink();
    }

    /// Brings each link up or down as the faults now have it, and tells its ends.
    fn relink(&mut self) {
        for (from, to) in
            (0..self.hosts.len()).flat_map(|a| (0..a).flat_map(move |b| [(a, b), (b, a)]))
        {
            let (a, b) = (self.hosts[from].address, self.hosts[to].address);
            let is_up = a.member != b.member
                && self.hosts[from].process.is_some()
                && self.hosts[to].process.is_some()
                && !self.conditions.iter().any(|c| c.fault == Fault::LinksDown && c.parts(a, b));
            let link = self.network.link(from, to);
            if std::mem::replace(&mut link.is_up, is_up) != is_up {
                link.generation += u32::from(!is_up && self.rng.percent(50));
                self.bandwidth.iter_mut().for_each(|bandwidth| bandwidth.close(from, to));
                let wait_ms = self.network.link_change(a, b, self.now_ms) - self.now_ms;
                let event = if is_up { Event::LinkUp(a.member) } else { Event::LinkDown(a.member) };
                self.send_event(wait_ms, to, event);
            }
        }
    }
}

fn keeps_down(fault: Fault) -> bool {
    matches!(
        fault,
        Fault::Crash(_)
            | Fault::Wipe
            | Fault::LostDisk
            | Fault::DamagedLog(_)
            | Fault::LostLog
            | Fault::LostLogBeforeUpgrade
            | Fault::LostLogAndBodies
            | Fault::LostSafetyState
            | Fault::LostSafetyStateWithinF
    )
}
