//! What operators and members' processes do about a change of committee: sign plans, pass closing
//! proofs on, and start the next replica.

use std::{collections::BTreeMap, ops::AddAssign, sync::Arc};

use larkspur_proof::{ClosingProof, Committee, Height, MemberId, MemberSet, Plan};
use larkspur_protocol::{Block, BlockId, Event, Message, Verify};

use super::{Scheduled, World, host::Host};
use crate::{
    Fault, Planned, Promise, Scenario, Step, Target,
    keys::Keyring,
    oracle::{Verdict, ensure},
};

/// The chance that a member which is stalled, or in standby, asks for closing proofs within one tick.
const ASKING_PERCENT: u64 = 20;
/// How long after a plan has expired the operators sign another.
const SIGN_AGAIN_MS: u64 = 1_000;
/// The nonce in the acceptance of a machine that has since gone down.
const ENDED_PROCESS: u128 = 2;

/// How often honest members took the rarer ways through a change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct EpochCounts {
    /// The epochs that closed.
    pub closed: u64,
    /// The faults that a step of a change set off.
    pub faults_at_steps: u64,
    /// A replica started with a log that had not reached its epoch's origin.
    pub entered_behind: u64,
    /// An empty log started above its epoch's first batch.
    pub skipped_own_epoch: u64,
    /// An honest member was shown a certificate that contradicts one of its closing proofs.
    pub forks_reported: u64,
    /// A member learnt of several epochs' ends at once.
    pub slept_through: u64,
    /// A replica learnt of its epoch's end from its process, and not over a link.
    pub told_by_process: u64,
    /// The transactions that went from one epoch's lane to the next.
    pub inherited: u64,
    /// The longest run of descendants of a closing block that got a vote.
    pub descendants: u64,
    /// How often a member asked for a recovery nonce to be committed (R3).
    pub recovery_nonces: u64,
}

impl AddAssign for EpochCounts {
    fn add_assign(&mut self, other: Self) {
        self.closed += other.closed;
        self.faults_at_steps += other.faults_at_steps;
        self.entered_behind += other.entered_behind;
        self.skipped_own_epoch += other.skipped_own_epoch;
        self.forks_reported += other.forks_reported;
        self.slept_through += other.slept_through;
        self.told_by_process += other.told_by_process;
        self.inherited += other.inherited;
        self.descendants = self.descendants.max(other.descendants);
        self.recovery_nonces += other.recovery_nonces;
    }
}

/// A run's committees. Epochs are counted from 0 here.
pub struct Epochs {
    pub keyrings: Vec<Keyring>,
    /// Checks each epoch's certificates as a client would.
    verifiers: Vec<Box<dyn Verify>>,
    /// The last epoch that an honest member has heard of.
    pub current: usize,
    /// The newest plan for each epoch so far.
    plans: Vec<Arc<Plan>>,
    /// Each closing block and descendant of one that was proposed, with how far it is from that block.
    closing_blocks: BTreeMap<BlockId, u64>,
    /// The faults of each change that no step has set off yet.
    waiting_faults: Vec<Vec<(Step, Planned)>>,
}

impl Epochs {
    pub fn new(scenario: &Scenario, first: &Keyring, seed: [u8; 32]) -> Self {
        let mut keyrings = vec![first.clone()];
        for change in &scenario.changes {
            keyrings.push(keyrings[keyrings.len() - 1].successor(change));
        }
        Self {
            verifiers: keyrings.iter().map(|keyring| keyring.verify(seed)).collect(),
            keyrings,
            current: 0,
            plans: Vec::new(),
            closing_blocks: BTreeMap::new(),
            waiting_faults: scenario.changes.iter().map(|change| change.faults.clone()).collect(),
        }
    }

    /// The committee of a header's epoch, and what checks its signatures.
    pub fn verifier(&mut self, epoch: u64) -> (&Committee, &mut dyn Verify) {
        let index = epoch as usize - 1;
        (&self.keyrings[index].fixture.committee, &mut *self.verifiers[index])
    }

    pub fn newest(&self) -> &Keyring {
        &self.keyrings[self.current]
    }

    pub fn are_over(&self) -> bool {
        self.current + 1 == self.keyrings.len()
    }
}

impl World<'_> {
    /// The committee of the newest epoch that a host knows of.
    pub(super) fn keyring_of(&self, host: usize) -> &Keyring {
        &self.epochs.keyrings[self.hosts[host].epoch()]
    }

    /// The machine of a member of that committee.
    pub(super) fn machine_of(&self, host: usize, member: MemberId) -> MemberId {
        self.keyring_of(host).machine(member)
    }

    /// Signs the plan that is due. Each machine that is running puts its process's nonce in it (N8).
    pub(super) fn sign_plan(&mut self) {
        let (epoch, unix_ms) = (self.epochs.current, self.unix_ms());
        let Some(change) = self.scenario.changes.get(epoch) else { return };
        let last = self.epochs.plans.get(epoch);
        if self.now_ms < change.at_ms
            || last.is_some_and(|it| unix_ms < it.expiry_ms + SIGN_AGAIN_MS)
        {
            return;
        }
        let lasts_ms = if last.is_none() { change.plan_lasts_ms } else { u32::MAX.into() };
        let (old, new) = (&self.epochs.keyrings[epoch], &self.epochs.keyrings[epoch + 1]);
        let mut plan = old.fixture.plan(&new.fixture, unix_ms + lasts_ms);
        for (machine, key) in new.machines().iter().zip(&new.fixture.identities) {
            let nonce =
                self.hosts[machine.index()].nonce.as_ref().map_or(ENDED_PROCESS, |it| it.get());
            plan.accept(&old.fixture.committee, key, nonce).expect("it has a seat");
        }
        self.trace(format_args!("a plan is signed for {:?}", change.machines));
        self.log.on_plan(plan.epoch, plan.expiry_ms);
        self.epochs.plans.truncate(epoch);
        self.epochs.plans.push(Arc::new(plan));
        for host in &mut self.hosts {
            host.before_the_plan = Some(host.take_snapshot());
        }
    }

    /// What a host's process does about epochs in one tick.
    pub(super) fn follow_epochs(&mut self, host: usize) {
        let Host { address, process, .. } = &self.hosts[host];
        let epoch = self.hosts[host].epoch();
        let Some(change) = self.scenario.changes.get(epoch).filter(|_| self.is_awake(host)) else {
            return;
        };
        let is_informed =
            !change.uninformed.contains(address.member) || self.now_ms > self.scenario.healed_ms;
        let is_stalled = process.as_ref().is_none_or(|it| it.status.refusing.is_some());
        if let Some(plan) = self.epochs.plans.get(epoch).filter(|_| is_informed).cloned()
            && let Some(process) = &mut self.hosts[host].process
            && std::mem::replace(&mut process.plan_expiry_ms, plan.expiry_ms) != plan.expiry_ms
        {
            self.send_event(0, host, Event::Plan(plan));
            self.take_step(host, epoch, Step::Planned);
        }
        if is_stalled
            && self.rng.percent(ASKING_PERCENT)
            && let Some(proof) = self.fetch_closing_proof(host)
        {
            if self.hosts[host].process.is_some() {
                self.outcome.epochs.told_by_process += u64::from(self.hosts[host].is_honest);
                self.send_event(0, host, Event::Closed(proof));
            } else {
                self.switch(host, proof);
            }
        }
    }

    /// The next closing proof that a host lacks, from the ledger or an honest machine's public API.
    pub(super) fn fetch_closing_proof(&self, host: usize) -> Option<ClosingProof> {
        let epoch = self.hosts[host].epoch();
        let posted = self.ledger.closing_proofs().get(epoch).filter(|_| self.reaches_ledger(host));
        posted
            .or_else(|| self.sources(host).find_map(|it| it.disk.closing_proofs.get(epoch)))
            .cloned()
    }

    /// The honest machines whose public APIs a host can call.
    pub(super) fn sources(&self, host: usize) -> impl Iterator<Item = &Host> {
        let own = self.hosts[host].address;
        self.hosts.iter().filter(move |other| {
            let is_cut = |fault| matches!(fault, Fault::Partition | Fault::LinksDown);
            (other.is_honest && self.is_awake(other.address.host))
                && !self
                    .conditions
                    .iter()
                    .any(|it| is_cut(it.fault) && it.parts(own, other.address))
        })
    }

    /// Entering (N6): syncs a closing proof, and goes on in the next epoch with the store still open.
    pub(super) fn switch(&mut self, host: usize, proof: ClosingProof) {
        let (before, is_honest) = (self.hosts[host].epoch(), self.hosts[host].is_honest);
        let next =
            self.epochs.keyrings.get(before + 1).map(|it| it.fixture.committee.fingerprint());
        if next != Some(proof.header().next) {
            return self.judge(Promise::Authentic.broken(format!("{host} left for no plan")));
        }
        self.hosts[host].disk.closing_proofs.push(proof);
        while self.rng.percent(50)
            && let Some(proof) = self.fetch_closing_proof(host)
        {
            self.hosts[host].disk.closing_proofs.push(proof);
        }
        let epoch = self.hosts[host].epoch();
        self.trace(format_args!("{host} goes from epoch {} to {}", before + 1, epoch + 1));
        if is_honest {
            self.epochs.current = self.epochs.current.max(epoch);
            self.outcome.epochs.closed = self.epochs.current as u64;
            self.outcome.epochs.slept_through += u64::from(epoch > before + 1);
            self.timely = None;
        }
        let carried = self.hosts[host].leave();
        self.judge(self.hosts[host].disk.check_described_by(&carried.recovered));
        let is_seated = self.keyring_of(host).seat(self.hosts[host].address.member).is_some();
        match carried.lane.as_ref().filter(|_| is_seated && is_honest) {
            Some((lane, _)) => self.outcome.epochs.inherited += lane.transactions().count() as u64,
            None => self.clients.on_crash(host),
        }
        self.relink_without_loss();
        self.start(host, Some(carried));
        self.relink_without_loss();
        self.wake(host, 0);
        self.take_step(host, epoch - 1, Step::Started);
    }

    /// Notes the steps of a change that a message from an honest member shows.
    pub(super) fn watch_change(&mut self, host: usize, message: &Message) {
        let epoch = self.hosts[host].epoch();
        match message {
            Message::Vote(vote) => {
                if let Some(&depth) = self.epochs.closing_blocks.get(&vote.ballot.block) {
                    self.outcome.epochs.descendants = self.outcome.epochs.descendants.max(depth);
                    self.take_step(host, epoch, Step::Voted);
                }
                if let Some(before) = epoch.checked_sub(1) {
                    self.take_step(host, before, Step::Entered);
                }
            }
            Message::Share(_, digest, _)
                if self.log.chain_of(*digest).next().is_some_and(|it| it.header.closes_epoch()) =>
            {
                self.take_step(host, epoch, Step::Shared);
            }
            Message::RecoveryNonce(_) => self.outcome.epochs.recovery_nonces += 1,
            Message::Closed(_) => self.take_step(host, epoch, Step::Certified),
            _ => {}
        }
    }

    pub(super) fn note_proposal(&mut self, block: &Block) {
        let blocks = &mut self.epochs.closing_blocks;
        let depth =
            blocks.get(&block.parent).map(|depth| depth + 1).or(block.plan.as_ref().map(|_| 0));
        blocks.extend(depth.map(|depth| (block.id(), depth)));
    }

    /// Sets off the faults that wait for this step of the change that ends `epoch`.
    fn take_step(&mut self, host: usize, epoch: usize, step: Step) {
        let member = self.hosts[host].address.member;
        let Some(waiting) = self.epochs.waiting_faults.get_mut(epoch) else { return };
        let is_due = |(at, planned): &mut (Step, Planned)| {
            *at == step && !matches!(planned.target, Target::Members(it) if !it.contains(member))
        };
        for (_, planned) in Vec::from_iter(waiting.extract_if(.., is_due)) {
            let left_ms = self.scenario.healed_ms.saturating_sub(self.now_ms + planned.at_ms);
            if left_ms > 0 {
                let number = self.faults.len();
                self.faults.push(planned);
                self.outcome.epochs.faults_at_steps += 1;
                let begins = self.queue.entry(self.now_ms + planned.at_ms).or_default();
                begins.push_front(Scheduled::FaultBegins(number));
                self.after(
                    planned.at_ms + planned.for_ms.min(left_ms),
                    Scheduled::FaultEnds(number),
                );
            }
        }
    }

    /// Every change has happened, and every live honest machine has followed the log to `height`.
    pub(super) fn check_epochs_over(&self, height: Height) -> Verdict {
        let current = self.epochs.current;
        ensure!(self.epochs.are_over(), Promise::Progress, "epoch {} has not closed", current + 1);
        for host in self.hosts.iter().filter(|host| host.is_honest && !host.is_dead) {
            let (number, certified) = (host.address.host, host.disk.certified_height());
            let has_followed =
                host.epoch() == current && (host.standby.is_none() || certified >= height);
            ensure!(has_followed, Promise::Progress, "{number} is left behind, at {certified}");
        }
        Ok(())
    }

    /// The machines that count toward f.
    pub(super) fn faulty(&self) -> MemberSet {
        let faulty = self.hosts.iter().filter(|host| host.is_faulty());
        faulty.map(|host| host.address.member).chain(self.log.payloads.restoring.iter()).collect()
    }
}
