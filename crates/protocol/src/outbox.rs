//! Collects what a replica wants done. It is the only way to make [`Actions`], and it accepts a
//! vote, order vote, timeout or share only as a [`Durable`], which only `larkspur-safety` can make.

use std::ops::Deref;

use larkspur_chain::HeldBatch;
use larkspur_proof::{ClosingProof, Height, MemberId, TxId};
use larkspur_safety::{Check, Durable, EarlyBatch, Job, PendingSync};

use crate::{Action, Message, Reason, Recipient, message::NonVoting};

/// What one step of a replica wants done, in order.
#[derive(Debug)]
pub struct Actions(Vec<Action>);

impl Deref for Actions {
    type Target = [Action];

    fn deref(&self) -> &[Action] {
        &self.0
    }
}

impl IntoIterator for Actions {
    type Item = Action;
    type IntoIter = std::vec::IntoIter<Action>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.into_iter()
    }
}

#[derive(Default)]
pub struct Outbox {
    actions: Vec<Action>,
}

impl Outbox {
    pub fn send(&mut self, to: Recipient, message: NonVoting) {
        self.actions.push(Action::Send(to, message.into()));
    }

    /// Sends a voting message to every other member, and returns this member's own copy.
    pub fn broadcast(&mut self, durable: Durable) -> Message {
        let message = Message::from(durable.into_message());
        self.actions.push(Action::Send(Recipient::All, message.clone()));
        message
    }

    /// Whether a small message is going to everyone anyway, so that more would travel almost free.
    pub fn is_broadcasting(&self) -> bool {
        self.actions
            .iter()
            .any(|it| matches!(it, Action::Send(Recipient::All, it) if !it.is_bulk()))
    }

    pub fn is_proposing_bundles(&self) -> bool {
        self.actions.iter().any(
            |it| matches!(it, Action::Send(_, Message::Proposal(it, _)) if !it.bundles.is_empty()),
        )
    }

    /// Goes before all but other syncs, so that the disk works while the rest is sent.
    pub fn sync(&mut self, pending: PendingSync) {
        let syncs = self.actions.iter().take_while(|it| matches!(it, Action::Sync(_))).count();
        self.actions.insert(syncs, Action::Sync(pending));
    }

    pub fn sign(&mut self, share: Durable) {
        self.actions.push(Action::Sign(share));
    }

    pub fn check(&mut self, check: Check) {
        self.actions.push(Action::Check(check));
    }

    pub fn run(&mut self, job: Job) {
        self.actions.push(Action::Run(job));
    }

    pub fn serve(&mut self, to: MemberId, from: Height, count: u8, bare_parts: bool) {
        self.actions.push(Action::Serve { to, from, count, bare_parts });
    }

    pub fn read_ledger(&mut self, from: Height, count: u8) {
        self.actions.push(Action::ReadLedger { from, count });
    }

    pub fn publish(&mut self, batch: HeldBatch) {
        self.actions.push(Action::Publish(batch));
    }

    pub fn publish_early(&mut self, batch: EarlyBatch) {
        self.actions.push(Action::PublishEarly(batch));
    }

    pub fn closed(&mut self, proof: ClosingProof) {
        self.actions.push(Action::Closed(proof));
    }

    pub fn refuse(&mut self, reason: Reason, ids: Vec<TxId>) {
        self.actions.push(Action::Refuse(reason, ids));
    }

    pub fn blame(&mut self, peer: MemberId, what: &'static str) {
        self.actions.push(Action::Blame(peer, what));
    }

    pub fn report_fork(&mut self, rival: std::sync::Arc<larkspur_proof::CertifiedHeader>) {
        self.actions.push(Action::ReportFork(rival));
    }

    pub fn check_plan(&mut self, plan: std::sync::Arc<larkspur_proof::Plan>) {
        self.actions.push(Action::CheckPlan(plan));
    }

    pub fn take(&mut self) -> Actions {
        Actions(std::mem::take(&mut self.actions))
    }
}
