//! What a member's process does around its replica: hand it events, and carry out its actions.

use larkspur_proof::{Height, MemberId, codec::Codec};
use larkspur_protocol::{
    Action, Block, Check, Event, Halt, HeldBatch, Message, PartialBatch, Recipient, Record, Source,
    SyncKind, Write,
};

use super::{Scheduled, World, copies::heights_of, host::Amnesia, trace::Brief};
use crate::{
    Fault, Path, Promise,
    bandwidth::{Connection, wire_bytes},
    keys,
    machines::starved_ms,
};

/// The share of messages that go through their encoding. The rest are passed as they are.
const ENCODED_PERCENT: u64 = 5;

impl World<'_> {
    pub(super) fn deliver(&mut self, host: usize, life: u32, event: Event) {
        let target = &mut self.hosts[host];
        let Some(process) = target.process.as_mut().filter(|_| target.life == life) else { return };
        process.mailbox.push(event);
        self.wake(host, 0);
    }

    /// Has the host step within `wait_ms`, after all that is already due by then.
    pub(super) fn wake(&mut self, host: usize, wait_ms: u64) {
        let Some(process) = &mut self.hosts[host].process else { return };
        if self.now_ms + wait_ms < process.next_step_ms {
            process.next_step_ms = self.now_ms + wait_ms;
            self.after(wait_ms, Scheduled::Step { host });
        }
    }

    pub(super) fn step(&mut self, host: usize) {
        let (now_ms, unix_ms) = (self.now_ms, self.wall_clock_ms(host));
        let is_paused = self.faults_of(host).any(|fault| fault == Fault::Pause);
        let (machines, stalled_ms) = (self.scenario.machines, self.stalled_ms(host));
        let target = &mut self.hosts[host];
        let Some(process) = target.process.as_mut().filter(|p| p.next_step_ms == now_ms) else {
            return;
        };
        process.next_step_ms = u64::MAX;
        if is_paused {
            return;
        }
        if stalled_ms > 0 {
            return self.wake(host, stalled_ms);
        }
        process.busy_until_us = process.busy_until_us.max(now_ms * 1_000)
            + process.mailbox.iter().map(|it| machines.receiving_us(it)).sum::<u64>();
        let now = process.now(now_ms, unix_ms);
        if (process.status.voting || now_ms >= process.holds_until_ms)
            && let Some(submitted) = process.entry.hand_over(now_ms)
        {
            process.mailbox.push(submitted);
            process.mailbox.extend(self.scenario.wants_final.then_some(Event::FinalWanted));
        }
        for event in target.attacker.iter_mut().flat_map(|it| it.take_postponed(unix_ms)) {
            process.replica.handle(event, now);
        }
        for mut event in process.mailbox.drain(..) {
            if target.attacker.as_mut().is_none_or(|it| it.on_event(&mut event, unix_ms)) {
                process.replica.handle(event, now);
            }
        }
        if now.steady_ms < process.replica.wake_ms() && target.attacker.is_none() {
            let wait_ms = process.replica.wake_ms() - now.steady_ms;
            return self.wake(host, wait_ms);
        }
        let actions = match process.replica.step(now) {
            Ok(actions) => actions,
            Err(halt) => return self.on_halt(host, &halt),
        };
        if target.amnesia == Amnesia::Wiped && process.replica.knows_survivors() {
            target.signing_history.follows_survivors = true;
        }
        let before = std::mem::replace(&mut process.status, process.replica.status());
        let peers = before.connected.len();
        process.busy_until_us +=
            actions.iter().map(|it| machines.sending_us(it, peers)).sum::<u64>();
        if before.lane.transactions > 0 {
            process.lane_height = process.status.derived;
        }
        let (status, wait_ms) = (process.status, process.replica.wake_ms() - now.steady_ms);
        let shed = process.entry.shed(&status, now_ms);
        self.clients.on_refused(host, &shed);
        self.flooder.on_refused(host, &shed);
        let wait_ms = if process.entry.grant(&status) { 1 } else { wait_ms };
        self.watch_step(host, (&before, &status), now.steady_ms);
        self.outcome.work.note_step(status.connected, &actions);
        self.fingerprint(host, actions.len() as u64 ^ wait_ms << 16);
        self.wake(host, wait_ms.max(1));
        let is_early_share = |it: &Action| matches!(it, Action::Send(_, Message::EarlyShare(..)));
        let signs_early = actions.iter().any(is_early_share);
        actions.into_iter().for_each(|action| self.perform(host, action));
        self.flush_attacker(host);
        if signs_early {
            self.crash_if_planned_after_early_share(host);
        }
    }

    /// For how much longer the host's replica is busy, or is given no CPU.
    fn stalled_ms(&self, host: usize) -> u64 {
        let (seed, now_ms) = (self.scenario.seed, self.now_ms);
        let busy_until_us = self.hosts[host].process.as_ref().map_or(0, |it| it.busy_until_us);
        let stolen_ms = match self.faults_of(host).any(|fault| fault == Fault::HalfCpu) {
            true => starved_ms(seed, host, now_ms),
            false => self.scenario.machines.stall_ms(seed, host, now_ms),
        };
        stolen_ms.max((busy_until_us / 1_000).saturating_sub(now_ms))
    }

    pub(super) fn on_halt(&mut self, host: usize, halt: &Halt) {
        if self.hosts[host].is_honest {
            let is_fork = matches!(halt, Halt::Forked { .. });
            let promise = if is_fork { Promise::Agreement } else { Promise::Contract };
            self.judge(promise.broken(format!("{host} halted: {halt}")));
        }
        self.trace(format_args!("{host} halts: {halt}"));
        self.hosts[host].is_dead = true;
        self.stop(host);
    }

    fn perform(&mut self, host: usize, action: Action) {
        let is_honest = self.hosts[host].is_honest;
        match action {
            Action::Send(to, message) => self.send(host, to, message),
            Action::Sync(pending) => {
                let process = self.hosts[host].process.as_mut().expect("it has just stepped");
                let kind = pending.kind();
                let is_second = process.syncing.iter().any(|other| other.kind() == kind);
                let is_new =
                    std::mem::replace(&mut process.last_sync, pending.number()) < pending.number();
                process.syncing.push(pending);
                if !is_new {
                    self.judge(Promise::Contract.broken(format!("{host} reused a sync's number")));
                }
                if is_second {
                    self.judge(Promise::Contract.broken(format!("{host} has two syncs going")));
                }
                let (wait_ms, life) = (self.work_ms(host, true), self.hosts[host].life);
                let wait_ms = wait_ms + self.bulk_write_ms(host, kind);
                self.after(wait_ms, Scheduled::Synced { host, life, kind });
            }
            Action::Sign(unsigned) => {
                let keyring = self.keyring_of(host);
                let me = keyring.seat(self.hosts[host].address.member).expect("it has a seat");
                let message = unsigned.message_to_sign().expect("it is a share");
                let signed = unsigned.with_share(keyring.sign(me).share(&message));
                // One call in twenty fails.
                let wait_ms = self.rng.within(0..=self.scenario.signer_ms);
                if self.rng.within(1..=20) > 1 {
                    self.send_event(wait_ms, host, Event::Signed(signed));
                }
            }
            Action::Check(check) => self.check_signatures(host, check),
            Action::Run(job) => self.begin_job(host, job),
            Action::Serve { to, from, count, bare_parts } => {
                self.serve(host, to, (from, count, bare_parts))
            }
            Action::ReadLedger { from, count } => self.read_ledger(host, from, count),
            Action::Closed(proof) => {
                self.flush_attacker(host);
                self.switch(host, proof);
            }
            Action::Publish(batch) if is_honest => {
                let verdict = self.publish(host, &batch);
                self.judge(verdict);
            }
            Action::PublishEarly(batch) if is_honest => {
                let verdict = self.publish_early(host, &batch);
                self.judge(verdict);
            }
            Action::Refuse(reason, ids) if is_honest => self.on_refused(host, reason, &ids),
            Action::Blame(peer, what) if is_honest => {
                self.trace(format_args!("{host} blames {peer} for {what}"));
                self.outcome.coverage.note(Path::Blame);
                if self.scenario.honest().contains(self.machine_of(host, peer)) {
                    self.judge(Promise::Blameless.broken(format!("{host} blamed {peer}: {what}")));
                }
            }
            // Every check passes, which is the harder case: a fault may come just after a real one.
            Action::CheckPlan(plan) => self.send_event(0, host, Event::PlanReady(plan)),
            Action::ReportFork(rival) if is_honest => {
                self.outcome.epochs.forks_reported += 1;
                if self.scenario.twins.len() <= self.scenario.max_faulty() {
                    let what = format!("{host} reported a fork at height {}", rival.header.height);
                    self.judge(Promise::Blameless.broken(what));
                }
            }
            Action::Publish(_)
            | Action::PublishEarly(_)
            | Action::Refuse(..)
            | Action::ReportFork(_)
            | Action::Blame(..) => {}
        }
    }

    fn check_signatures(&mut self, host: usize, check: Check) {
        let weakness = |fault| if let Fault::WeakCpu(times) = fault { Some(times) } else { None };
        let signature_us = self.scenario.signature_us
            * self.faults_of(host).filter_map(weakness).max().unwrap_or(1);
        let percent = self.scenario.machines.check_percent(host);
        let verify_us = check.transactions() as u64 * signature_us * percent / 100;
        *self.outcome.checked.entry((host, self.now_ms)).or_default() += check.transactions();
        let mut is_forged = false;
        let checked = check.run(|transactions| {
            let is_good = transactions.into_iter().all(keys::is_well_signed);
            is_forged |= !is_good;
            is_good
        });
        self.outcome.coverage.note_if(is_forged && self.hosts[host].is_honest, Path::ForgeryFound);
        let process = self.hosts[host].process.as_mut().expect("it has just stepped");
        process.checked_us = process.checked_us.max(1_000 * self.now_ms) + verify_us;
        let wait_ms = process.checked_us / 1_000 - self.now_ms + self.work_ms(host, false);
        self.send_event(wait_ms, host, Event::Checked(checked));
    }

    /// How long a sync, or else a check, takes this time.
    fn work_ms(&mut self, host: usize, is_sync: bool) -> u64 {
        let slowed_ms = self.faults_of(host).filter_map(|fault| match fault {
            Fault::SlowDisk(most_ms) if is_sync => Some(most_ms),
            Fault::SlowChecks(most_ms) if !is_sync => Some(most_ms),
            _ => None,
        });
        let most_ms = slowed_ms.max().unwrap_or(self.scenario.work_ms);
        self.rng.within(0..=most_ms)
    }

    fn bulk_write_ms(&self, host: usize, kind: SyncKind) -> u64 {
        let extra_ms = self.faults_of(host).filter_map(|fault| match fault {
            Fault::SlowLog(extra_ms) if kind == SyncKind::Log => Some(extra_ms),
            _ => None,
        });
        extra_ms.max().unwrap_or(0)
    }

    pub(super) fn finish_sync(&mut self, host: usize, life: u32, kind: SyncKind) {
        let target = &mut self.hosts[host];
        let Some(process) = target.process.as_mut().filter(|_| target.life == life) else { return };
        let at = process.syncing.iter().position(|pending| pending.kind() == kind);
        let pending = process.syncing.remove(at.expect("this sync is under way"));
        let number = pending.number();
        let synced = pending.sync(|write| {
            let has_block = write.records.iter().any(|record| matches!(record, Record::Body(_)));
            if let Some(last_write) = self.take_planned_crash(host, has_block) {
                return Err((write, last_write));
            }
            self.commit(host, number, write);
            Ok(())
        });
        match synced {
            Ok(synced) => self.deliver(host, life, Event::Synced(synced)),
            Err((write, last_write)) => {
                self.cut_short(host, number, write, last_write);
                self.crash(host, last_write);
            }
        }
    }

    pub(super) fn commit(&mut self, host: usize, number: u64, mut write: Write) {
        let target = &mut self.hosts[host];
        let process = target.process.as_mut().expect("it is writing");
        if number < process.saved_sync {
            write.safety_state = target.disk.safety_state().expect("a later sync has saved it");
        }
        process.saved_sync = process.saved_sync.max(number);
        let (member, is_honest) = (self.hosts[host].address.member, self.hosts[host].is_honest);
        for record in write.records.iter().filter(|_| is_honest) {
            if let Record::Body(body) = record {
                let block = Block::read(&mut body.parts[0].clone()).expect("it begins the body");
                self.written_blocks.entry(block.rank()).or_default().insert(body.key);
                self.note_body(host, body);
            }
            if let Record::PartialBatch(batch, _) = record {
                let verdict = self.log.on_written_in_part(member, batch);
                self.judge(verdict);
            }
            if let Record::Batch(batch, _) = record {
                let has_abandoned = !self.log.early.abandoned_for(member, &batch.header).is_empty();
                self.outcome.coverage.note_if(has_abandoned, Path::AbandonedEarlyShare);
                let verdict = self.log.on_written(member, batch);
                self.judge(verdict);
            }
        }
        if is_honest {
            self.judge(self.hosts[host].disk.check_ancestors_kept(&write));
        }
        let derived = write.records.iter().find_map(|record| match record {
            Record::Batch(batch, Source::Body(..)) if is_honest => Some(batch.header.height),
            Record::PartialBatch(batch, Source::Body(..)) if is_honest => Some(batch.header.height),
            _ => None,
        });
        let partial = Vec::from_iter(write.records.iter().filter_map(|record| match record {
            Record::PartialBatch(batch, _) if is_honest => Some(batch.clone()),
            _ => None,
        }));
        self.outcome.bare_batches += partial.len() as u64;
        let heights = heights_of(&write);
        let verdict = self.hosts[host]
            .disk
            .commit(write)
            .and_then(|()| {
                partial.iter().try_for_each(|batch| self.check_whole_copies(host, batch))
            })
            .and_then(|()| derived.map_or(Ok(()), |height| self.check_ids_known(host, height)));
        self.judge(verdict);
        self.count_copies(host, heights);
    }

    fn serve(&mut self, host: usize, to: MemberId, (from, count, bare_parts): (Height, u8, bool)) {
        // In runs that are about bare parts, attackers send them whether or not they will do.
        let is_tested = self.scenario.tuning.bare_parts_from_mbit.is_some();
        let bare_parts = bare_parts || (is_tested && self.hosts[host].attacker.is_some());
        for height in (0..count.into()).map(|steps| from.plus(steps)) {
            let disk = &self.hosts[host].disk;
            let answer = disk.held(height).and_then(|batch| match (batch, bare_parts) {
                (HeldBatch::Whole(batch), false) => Some(Message::Batch(batch.clone())),
                (HeldBatch::Whole(batch), true) => {
                    Some(Message::PartialBatch(PartialBatch::bare(batch)))
                }
                (HeldBatch::Partial(batch), _) => {
                    bare_parts.then(|| Message::PartialBatch(batch.to_bare()))
                }
            });
            let Some(answer) = answer else {
                let is_pruned = self.scenario.prunes && disk.first() > Some(height);
                self.outcome.coverage.note_if(is_pruned, Path::PrunedBatch);
                return self.send(host, Recipient::One(to), Message::Lacking(height));
            };
            self.send(host, Recipient::One(to), answer);
        }
    }

    /// Sends what a replica has asked to be sent, or what its attacker makes of that.
    fn send(&mut self, host: usize, to: Recipient, message: Message) {
        if let Message::Proposal(block, _) = &message {
            self.note_proposal(block);
        }
        let keyring = self.keyring_of(host);
        let (everyone, me) =
            (keyring.fixture.committee.ids(), keyring.seat(self.hosts[host].address.member));
        if self.hosts[host].is_honest {
            self.trace(format_args!("{host} to {to:?}: {}", Brief(&message)));
            self.observe(host, &message);
        }
        let recipients = everyone.filter(|&member| match to {
            Recipient::One(one) => member == one,
            many => Some(member) != me && many.includes(member),
        });
        match &mut self.hosts[host].attacker {
            Some(attacker) => {
                recipients.for_each(|member| attacker.on_send(member, message.clone()))
            }
            None => {
                let message = self.perhaps_encoded(message);
                recipients.for_each(|member| self.transmit(host, member, &message));
            }
        }
    }

    fn perhaps_encoded(&mut self, message: Message) -> Message {
        if !self.rng.percent(ENCODED_PERCENT) {
            return message;
        }
        let decoded = Message::from_bytes(message.to_bytes()).ok().filter(|same| *same == message);
        decoded.unwrap_or_else(|| {
            self.judge(
                Promise::Contract.broken(format!("its encoding changes {}", Brief(&message))),
            );
            message
        })
    }

    pub(super) fn flush_attacker(&mut self, host: usize) {
        if self.hosts[host].attacker.is_none() || self.hosts[host].process.is_none() {
            return;
        }
        let unix_ms = self.wall_clock_ms(host);
        let attacker = self.hosts[host].attacker.as_mut().expect("it was just seen");
        let (messages, transactions) = attacker.take_output(unix_ms);
        if let Some(wait_ms) = attacker.next_output_in_ms() {
            self.wake(host, wait_ms);
        }
        for (to, message) in messages {
            // Whatever an attacker makes up must get past the decoder, as it would on a real link.
            // Every bundle has, and its copies would take much memory.
            let decoded = match message {
                Message::Bundle(_) | Message::FetchedBundle(..) => Ok(message),
                _ => Message::from_bytes(message.to_bytes()),
            };
            if let Ok(message) = decoded {
                self.trace(format_args!("{host} (Byzantine) to {to}: {}", Brief(&message)));
                self.transmit(host, to, &message);
            }
        }
        if !transactions.is_empty() {
            self.send_event(1, host, Event::Submit(transactions));
        }
    }

    fn transmit(&mut self, host: usize, to: MemberId, message: &Message) {
        let (size, to) = (self.scenario.everyone().len(), self.machine_of(host, to));
        let twin = self.scenario.twins.iter().position(|twin| twin == to).map(|nth| size + nth);
        for to in [Some(to.index()), twin].into_iter().flatten() {
            match &mut self.bandwidth {
                None => self.propagate(host, to, message),
                Some(bandwidth) if self.network.link(host, to).is_up => {
                    let connection = Connection { from: host, to, is_bulk: message.is_bulk() };
                    let bytes =
                        wire_bytes(message) + self.scenario.machines.further_id_bytes(message);
                    bandwidth.push(connection, bytes, message.clone());
                    self.outcome.bytes.entry(to).or_default()[0] += bytes;
                    self.outcome.bytes.entry(host).or_default()[1] += bytes;
                }
                Some(_) => {}
            }
        }
    }

    /// One millisecond of every connection, if bandwidth is limited.
    pub(super) fn transfer(&mut self) {
        let Some(bandwidth) = &mut self.bandwidth else { return };
        let slowed = self.conditions.iter().flat_map(|it| {
            let mbit = if let Fault::SlowLink(mbit) = it.fault { Some(mbit) } else { None };
            it.targets.iter().filter_map(move |member| Some((member.index(), mbit?)))
        });
        bandwidth.set_slow_hosts(slowed);
        for (connection, message) in bandwidth.advance() {
            if self.options.trace && connection.is_bulk {
                let (Connection { from, to, .. }, bytes) = (connection, wire_bytes(&message));
                self.trace(format_args!("{from} has sent {to} {bytes} bytes: {}", Brief(&message)));
            }
            match message {
                Message::Batch(batch) if connection.from == self.hosts.len() => {
                    self.send_event(1, connection.to, Event::Settled(batch));
                }
                _ => self.propagate(connection.from, connection.to, &message),
            }
        }
        self.after(1, Scheduled::Transfer);
    }

    /// The last byte of a message has left its sender.
    fn propagate(&mut self, host: usize, to: usize, message: &Message) {
        let Some(view) = self.hosts[host].process.as_ref().map(|p| p.status.view) else { return };
        let (from, life) = (self.hosts[host].address, self.hosts[to].life);
        let (ends, generation) =
            ((from, self.hosts[to].address), self.network.link(host, to).generation);
        let arrivals = self.network.arrivals(ends, (message, view), &self.conditions, self.now_ms);
        for at_ms in arrivals.into_iter().flatten() {
            let message = message.clone();
            let arrival = Scheduled::Message { from, to, life, generation, message };
            self.after(at_ms - self.now_ms, arrival);
        }
    }
}
