//! Beginning and ending faults, and keeping the faulty members within f.

use larkspur_proof::MemberSet;
use larkspur_protocol::{Event, Message, Write};

use super::{
    World,
    host::{Amnesia, Carried, Host},
};
use crate::{
    Fault, LastWrite, Path, Target, disk::Disk, network::Condition, oracle::SigningHistory,
};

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
        let planned = self.faults[number];
        let (fault, mut targets) = (planned.fault, self.resolve(planned.target));
        for host in targets.iter().map(|member| member.index()) {
            match fault {
                Fault::Crash(last_write) => self.crash(host, last_write),
                Fault::Death
                | Fault::Wipe
                | Fault::LostSafetyStateWithinF
                | Fault::DiskFromBeforeThePlan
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
                Fault::Rollback | Fault::OldDisk => {
                    self.hosts[host].snapshot = Some(self.hosts[host].take_snapshot());
                }
                Fault::DiskFromBeforeThePlan => {
                    if let Some(snapshot) = self.hosts[host].before_the_plan.clone() {
                        self.replace_disk(host, snapshot.disk.clone(), Amnesia::RolledBack);
                        self.hosts[host].forget_since(&snapshot, SigningHistory::go_back_to);
                    }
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
        self.may_call_roll |=
            !self.scenario.is_within_f(forgetful.map(|it| it.address.member).collect());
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
                Fault::Rollback if !self.may_be_faulty(host) => {}
                Fault::Rollback | Fault::OldDisk => {
                    if let Some(snapshot) = self.hosts[host].snapshot.take() {
                        self.replace_disk(host, snapshot.disk.clone(), Amnesia::RolledBack);
                        self.hosts[host].forget_since(&snapshot, |now, then| *now = then);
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
                let statuses =
                    self.hosts.iter().filter_map(|it| Some((it, it.process.as_ref()?.status)));
                let newest = statuses.max_by_key(|(it, status)| (it.epoch(), status.view));
                newest
                    .map(|(it, status)| self.machine_of(it.address.host, status.leader))
                    .into_iter()
                    .collect()
            }
        }
    }

    pub(super) fn may_be_faulty(&self, host: usize) -> bool {
        let mut faulty = self.faulty();
        !self.is_beyond_f()
            && (!faulty.insert(self.hosts[host].address.member)
                || self.scenario.is_within_f(faulty))
    }

    fn replace_disk(&mut self, host: usize, disk: Disk, amnesia: Amnesia) {
        self.trace(format_args!("{host} is {amnesia:?}"));
        self.crash(host, LastWrite::Lost);
        // Events that are on their way name members by their numbers in the old disk's epoch.
        self.hosts[host].life += u32::from(disk.closing_proofs.len() != self.hosts[host].epoch());
        (self.hosts[host].disk, self.hosts[host].amnesia) = (disk, amnesia);
        self.hosts[host].signing_history.note_loss();
        self.note_lost_payloads(host);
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
        if self.hosts[host].standby.is_some() {
            return self.stop(host);
        }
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
        let target = &mut self.hosts[host];
        (target.nonce, target.process, target.standby) = (None, None, None);
        (target.life, target.crashes) = (target.life + 1, target.crashes + 1);
        self.clients.on_crash(host);
        self.bandwidth.iter_mut().for_each(|bandwidth| bandwidth.close(self.hosts.len(), host));
        self.relink();
    }

    /// Starts every host that no fault keeps down, and wakes the others.
    pub(super) fn restart_hosts(&mut self) {
        for host in 0..self.hosts.len() {
            let is_kept_down = self.hosts[host].is_dead || self.faults_of(host).any(keeps_down);
            if self.hosts[host].nonce.is_none() && !is_kept_down {
                self.trace(format_args!("{host} starts"));
                self.hosts[host].skew_ms = self.rng.within(0..=self.scenario.skew_ms);
                let newest = self.published_ms.last_key_value();
                self.hosts[host].owed = newest.map(|(&height, _)| height).unwrap_or_default();
                let Host { address, disk, .. } = &self.hosts[host];
                let last = disk.last().map(|header| header.height).unwrap_or_default();
                let has_signed = self.log.early.has_signed_above(address.member, last);
                self.outcome.coverage.note_if(has_signed, Path::RestartAfterEarlyShare);
                self.start(host, None);
            }
            self.wake(host, 0);
        }
        self.relink();
    }

    pub(super) fn start(&mut self, host: usize, carried: Option<Carried>) {
        let (world, now) =
            ((self.scenario, &self.epochs.keyrings[..]), (self.now_ms, self.wall_clock_ms(host)));
        if let Err(halt) = self.hosts[host].start(world, carried, now) {
            self.on_halt(host, &halt);
        }
        self.write_standby(host);
        self.show_last_posted(host);
        let Host { disk, process, is_honest, .. } = &self.hosts[host];
        let origin = disk.closing_proofs.last().map(|it| it.header().height);
        let is_behind = disk.last().map(|header| header.height) < origin;
        self.outcome.epochs.entered_behind +=
            u64::from(is_behind && process.is_some() && *is_honest);
    }

    /// Brings each link up or down as the faults now have it, and tells its ends.
    fn relink(&mut self) {
        self.update_links(true);
    }

    /// A member that leaves its epoch flushes its links.
    pub(super) fn relink_without_loss(&mut self) {
        self.update_links(false);
    }

    /// A link belongs to one epoch.
    fn update_links(&mut self, may_lose: bool) {
        for (from, to) in
            (0..self.hosts.len()).flat_map(|a| (0..a).flat_map(move |b| [(a, b), (b, a)]))
        {
            let (a, b) = (self.hosts[from].address, self.hosts[to].address);
            let is_up = a.member != b.member
                && self.hosts[from].process.is_some()
                && self.hosts[to].process.is_some()
                && self.hosts[from].epoch() == self.hosts[to].epoch()
                && !self.conditions.iter().any(|c| c.fault == Fault::LinksDown && c.parts(a, b));
            let link = self.network.link(from, to);
            if std::mem::replace(&mut link.is_up, is_up) != is_up {
                link.generation += u32::from(!is_up && may_lose && self.rng.percent(50));
                self.bandwidth.iter_mut().for_each(|bandwidth| bandwidth.close(from, to));
                let wait_ms = self.network.link_change(a, b, self.now_ms) - self.now_ms;
                let event = if is_up { Event::LinkUp } else { Event::LinkDown };
                if let Some(seat) = self.keyring_of(to).seat(a.member) {
                    self.send_event(wait_ms, to, event(seat));
                }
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
            | Fault::DiskFromBeforeThePlan
            | Fault::DamagedLog(_)
            | Fault::LostLog
            | Fault::LostLogBeforeUpgrade
            | Fault::LostLogAndBodies
            | Fault::LostSafetyState
            | Fault::LostSafetyStateWithinF
    )
}
