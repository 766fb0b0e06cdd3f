//! False claims about what a member has signed or checked.

use std::{collections::BTreeSet, sync::Arc};

use larkspur_proof::{Digest, Height, MemberId, Signature};
use larkspur_protocol::{
    Acknowledgements, Bundle, BundleRef, Event, LaneClaim, LaneSet, Message, Rank, Report, Status,
    Timeout, View, Vote,
};

use super::{Behavior, Context};

/// What it has repeated already, as it says each thing once.
#[derive(Default)]
pub struct SignEverything {
    signed: BTreeSet<Digest>,
    signed_early: BTreeSet<Digest>,
    ordered: BTreeSet<Rank>,
    timed_out: BTreeSet<View>,
    withholds_order_votes: bool,
}

impl SignEverything {
    pub fn but_order_votes() -> Self {
        Self { withholds_order_votes: true, ..Self::default() }
    }
}

impl Behavior for SignEverything {
    fn on_event(&mut self, context: &mut Context, event: &Event) -> bool {
        let Event::Message(from, heard) = event else { return true };
        let echo = match *heard {
            _ if !context.honest.contains(*from) => return true,
            Message::Vote(Vote { ballot, .. }) if self.signed.insert(ballot.block.digest) => {
                Message::Vote(context.vote(ballot))
            }
            Message::OrderVote(_) if self.withholds_order_votes => return true,
            Message::OrderVote(rank) if self.ordered.insert(rank) => Message::OrderVote(rank),
            Message::Timeout(Timeout { view, .. }, _) if self.timed_out.insert(view) => {
                context.resignation(view)
            }
            Message::Share(height, header, _) if self.signed.insert(header) => {
                Message::Share(height, header, context.keys.share(&header))
            }
            Message::EarlyShare(rank, header, _) if self.signed_early.insert(header) => {
                context.early_share(rank, header)
            }
            _ => return true,
        };
        context.broadcast(&echo);
        true
    }

    fn on_send(&mut self, context: &mut Context, _: MemberId, message: Message) -> Option<Message> {
        match message {
            Message::Timeout(timeout, _) => Some(context.resignation(timeout.view)),
            _ => Some(message),
        }
    }
}

/// Says that every signature is good: in its claims, and by acknowledging every bulk bundle that it hears of (K5).
pub struct FalseChecks;

fn acknowledge_bulk(names: &[BundleRef]) -> Option<Message> {
    let held = Vec::from_iter(names.iter().copied().filter(|name| name.lane.is_bulk()));
    (!held.is_empty())
        .then(|| Message::Acknowledgements(Acknowledgements { held, ..Default::default() }))
}

impl Behavior for FalseChecks {
    fn on_event(&mut self, context: &mut Context, event: &Event) -> bool {
        let names = match event {
            Event::Message(_, Message::Proposal(block, _)) => {
                context.broadcast(&Message::Claim(block.id(), LaneClaim::of(LaneSet::ALL)));
                &block.bundles[..]
            }
            Event::Message(_, Message::Bundle(bundle)) => &[*bundle.name()],
            _ => return true,
        };
        acknowledge_bulk(names).iter().for_each(|message| context.broadcast(message));
        true
    }

    fn on_send(
        &mut self,
        context: &mut Context,
        to: MemberId,
        message: Message,
    ) -> Option<Message> {
        if let Message::Proposal(block, _) = &message {
            context.messages.extend(acknowledge_bulk(&block.bundles).map(|it| (to, it)));
        }
        match message {
            Message::Claim(block, _) => Some(Message::Claim(block, LaneClaim::of(LaneSet::ALL))),
            _ => Some(message),
        }
    }
}

/// Says that it has committed every block of each view (V9). A member that believed it would commit
/// on a QC alone.
pub struct FalseCommits;

impl Behavior for FalseCommits {
    fn on_tick(&mut self, context: &mut Context, status: Status) {
        for view in [status.view, status.view.next()] {
            context.broadcast(&Message::Committed(Rank { view, height: Height(u64::MAX) }));
        }
    }
}

pub struct BadSignatures;

impl Behavior for BadSignatures {
    fn on_send(
        &mut self,
        context: &mut Context,
        to: MemberId,
        mut message: Message,
    ) -> Option<Message> {
        const BAD: Signature = Signature([1; 64]);
        if context.victims.contains(to) && context.rng.percent(10) {
            match &mut message {
                Message::Vote(vote) => vote.signature = BAD,
                Message::Timeout(timeout, _) => timeout.signature = BAD,
                Message::Share(_, _, share) | Message::EarlyShare(_, _, share) => {
                    *share = context.keys.share(&Digest::ZERO)
                }
                Message::Bundle(bundle) => {
                    let (cursor, transactions) = (bundle.name().cursor, bundle.transactions());
                    *bundle =
                        Arc::new(Bundle::new(bundle.name().lane, cursor, transactions, |_| BAD));
                }
                _ => {}
            }
        }
        Some(message)
    }
}

pub struct WithholdVotes;

impl Behavior for WithholdVotes {
    fn on_send(
        &mut self,
        context: &mut Context,
        to: MemberId,
        message: Message,
    ) -> Option<Message> {
        match message {
            _ if !context.victims.contains(to) => Some(message),
            Message::Vote(_)
            | Message::OrderVote(_)
            | Message::Committed(_)
            | Message::Share(..)
            | Message::EarlyShare(..)
            | Message::Batch(_)
            | Message::PartialBatch(_) => None,
            Message::Report(nonce, report) => {
                let report = Report { certified: None, ..Arc::unwrap_or_clone(report) };
                Some(Message::Report(nonce, Arc::new(report)))
            }
            _ => Some(message),
        }
    }
}
