//! Attacks by a leader.

use std::{collections::BTreeMap, sync::Arc};

use larkspur_proof::{MemberId, MemberSet};
use larkspur_protocol::{
    Block, BlockId, Bundle, BundleRef, Cursor, Event, LaneClaim, LaneSet, Message, Progress, Qc,
    Rank, Status, Tc, View, interleave,
};

use super::{Behavior, Context};
use crate::keys;

/// Forged blocks, each under the id of the replica's block that it stands in for.
#[derive(Default)]
pub struct Forgeries(BTreeMap<BlockId, Arc<Block>>);

impl Forgeries {
    /// The block's forgery, which extends its parent's forgery within a view.
    pub fn of(&mut self, block: &Block, falsify: impl FnOnce(&mut Block)) -> Arc<Block> {
        let parent = self.0.get(&block.parent).filter(|parent| parent.view == block.view);
        let parent = parent.map_or(block.parent, |parent| parent.id());
        let forgery = self.0.entry(block.id()).or_insert_with(|| {
            let mut forgery = Block { parent, ..block.clone() };
            falsify(&mut forgery);
            Arc::new(forgery)
        });
        forgery.clone()
    }
}

#[derive(Default)]
pub struct Equivocator {
    forgeries: Forgeries,
    /// What each member was not shown in the current view.
    unshown: Vec<(MemberId, Arc<Block>, Progress)>,
}

impl Behavior for Equivocator {
    fn on_event(&mut self, context: &mut Context, event: &Event) -> bool {
        if let Event::LinkUp(peer) = event {
            for (to, block, progress) in self.unshown.iter().filter(|(to, ..)| to == peer) {
                context.messages.push((*to, Message::Proposal(block.clone(), progress.clone())));
            }
        }
        true
    }

    fn on_send(
        &mut self,
        context: &mut Context,
        to: MemberId,
        message: Message,
    ) -> Option<Message> {
        let Message::Proposal(block, progress) = message else { return Some(message) };
        let forgery = self.forgeries.of(&block, |forgery| forgery.log_time_ms += 1);
        self.unshown.retain(|(_, earlier, _)| earlier.view == block.view);
        let (shown, unshown) =
            if context.victims.contains(to) { (forgery, block) } else { (block, forgery) };
        self.unshown.push((to, unshown, progress.clone()));
        Some(Message::Proposal(shown, progress))
    }
}

#[derive(Default)]
pub struct StaleQc {
    qcs: BTreeMap<Rank, Arc<Qc>>,
    /// The false first block of its newest view.
    opening: Option<(View, Message)>,
}

impl StaleQc {
    /// A block on the oldest QC that the TC allows, or on one older still.
    fn open(&self, context: &mut Context, block: &Block, tc: Option<Arc<Tc>>) -> Option<Message> {
        let allowed = tc.as_ref().map_or(*self.qcs.last_key_value()?.0, |tc| tc.high());
        let older = self.qcs.range(..=allowed).rev().take(context.rng.one_of(&[1, 2, 2, 4]));
        let qc = older.last()?.1.clone();
        let false_block = Block {
            parent: qc.ballot.block,
            views_ended: 0,
            round: None,
            bundles: Vec::new(),
            tc: tc.clone().filter(|_| qc.view_after() < block.view),
            ..block.clone()
        };
        Some(Message::Proposal(Arc::new(false_block), Progress { qc, tc }))
    }
}

impl Behavior for StaleQc {
    fn on_event(&mut self, _: &mut Context, event: &Event) -> bool {
        if let Event::Message(_, Message::Proposal(_, shown) | Message::Timeout(_, shown)) = event {
            self.qcs.insert(shown.qc.ballot.rank(), shown.qc.clone());
        }
        true
    }

    fn on_send(&mut self, context: &mut Context, _: MemberId, message: Message) -> Option<Message> {
        let Message::Proposal(block, progress) = &message else { return Some(message) };
        if self.opening.as_ref().is_none_or(|(view, _)| *view != block.view) {
            self.qcs.insert(progress.qc.ballot.rank(), progress.qc.clone());
            self.opening = Some((block.view, self.open(context, block, progress.tc.clone())?));
        }
        self.opening.clone().map(|(_, opening)| opening)
    }
}

#[derive(Default)]
pub struct InvalidBlocks {
    forgeries: Forgeries,
    /// The bundles that it made up and is willing to serve.
    made_up: Vec<Arc<Bundle>>,
}

impl Behavior for InvalidBlocks {
    fn on_event(&mut self, context: &mut Context, event: &Event) -> bool {
        if let Event::Message(from, Message::ContentsRequest(id, ..)) = event {
            for bundle in self.made_up.iter().rev().take(4) {
                context.messages.push((*from, Message::FetchedBundle(*id, bundle.clone())));
            }
        }
        true
    }

    fn on_send(&mut self, context: &mut Context, _: MemberId, message: Message) -> Option<Message> {
        let Message::Proposal(block, progress) = message else { return Some(message) };
        let forgery = self.forgeries.of(&block, |block| match context.rng.within(1..=12) {
            1 => block.log_time_ms += context.rng.one_of(&[1_900, 60_000, 1 << 60]),
            2 => block.log_time_ms -= context.rng.one_of(&[100, 60_000]),
            3 => block.views_ended = (block.views_ended == 0).into(),
            4 => block.bundles.reverse(),
            5 => block.bundles.extend(block.bundles.first().copied()),
            6 => block.round.iter_mut().for_each(|round| round.forced = 0),
            7..=10 => {
                let lane = context.rng.one_of(&Vec::from_iter(context.committee.ids()));
                let lane = context.rng.one_of(&[context.lane_of(lane), context.lane]);
                let incarnation = context.rng.one_of(&[1 << 62, u64::MAX]);
                let sign = context.rng.one_of(&[context.well_signed, keys::forged]);
                let (cursor, transactions) =
                    (Cursor { incarnation, sequence: 0 }, [sign(context.draft())]);
                let bundle = Bundle::new(lane, cursor, &transactions, |s| context.sign(s));
                block.bundles.push(*bundle.name());
                block.bundles = interleave(&context.committee, block.id().height, &block.bundles);
                self.made_up.extend(context.rng.percent(60).then(|| Arc::new(bundle)));
            }
            _ => {}
        });
        Some(Message::Proposal(forgery, progress))
    }
}

/// Now and then its block names a lane that no committee has, and it says at once that it has checked it.
pub struct UnknownLane;

impl Behavior for UnknownLane {
    fn on_send(&mut self, context: &mut Context, to: MemberId, sent: Message) -> Option<Message> {
        /// Enough true blocks come first for blocks to be streaming (Q1).
        const ONE_IN: u64 = 16;
        match sent {
            Message::Proposal(block, progress) if block.rank().height.0.is_multiple_of(ONE_IN) => {
                let bundles =
                    vec![BundleRef { lane: MemberId(127).into(), ..BundleRef::default() }];
                let forgery = Arc::new(Block { bundles, ..Block::clone(&block) });
                context.messages.push((to, Message::Proposal(forgery.clone(), progress)));
                Some(Message::Claim(forgery.id(), LaneClaim::of(LaneSet::ALL)))
            }
            _ => Some(sent),
        }
    }
}

#[derive(Default)]
pub struct FutureLogTime {
    forgeries: Forgeries,
    latest_ms: u64,
}

impl Behavior for FutureLogTime {
    fn on_send(&mut self, context: &mut Context, _: MemberId, sent: Message) -> Option<Message> {
        /// Voters allow 2 s (V7).
        const AHEAD_MS: u64 = 1_900;
        let Message::Proposal(block, progress) = sent else { return Some(sent) };
        let forgery = self.forgeries.of(&block, |block| {
            let earliest_ms = block.log_time_ms.max(self.latest_ms + 1);
            self.latest_ms = earliest_ms.max(context.unix_ms + AHEAD_MS);
            block.log_time_ms = self.latest_ms;
        });
        Some(Message::Proposal(forgery, progress))
    }
}

/// Proposes at once, but dates each block so that voters must wait for it (V7). So certificates
/// come just often enough, while each transaction queues behind a full pipeline.
#[derive(Default)]
pub struct TrickleCertificates {
    forgeries: Forgeries,
    latest_ms: u64,
}

impl Behavior for TrickleCertificates {
    fn on_send(&mut self, context: &mut Context, _: MemberId, sent: Message) -> Option<Message> {
        const INTERVAL_MS: u64 = 300;
        let Message::Proposal(block, progress) = sent else { return Some(sent) };
        let true_parent = block.parent;
        let forgery = self.forgeries.of(&block, |block| {
            // A block that extends a true one begins a new chain of forgeries.
            let after_ms = if block.parent == true_parent { 0 } else { self.latest_ms };
            let earliest_ms = block.log_time_ms.max(context.unix_ms + 2_000 - INTERVAL_MS);
            self.latest_ms = earliest_ms.max(after_ms) + INTERVAL_MS;
            block.log_time_ms = self.latest_ms;
        });
        Some(Message::Proposal(forgery, progress))
    }
}

/// Holds back each proposal, but keeps up their rate, so that no work misses the deadline.
pub struct LateProposals;

impl Behavior for LateProposals {
    fn on_send(&mut self, context: &mut Context, to: MemberId, sent: Message) -> Option<Message> {
        const LATE_MS: u64 = 200;
        if !matches!(sent, Message::Proposal(..)) {
            return Some(sent);
        }
        context.send_after(LATE_MS, to, sent);
        None
    }
}

/// While it leads, its replica hears of bundles late. Its tuning fills the pipeline with empty blocks
/// meanwhile, and voters get each QC later than it does. So it seems to be waiting for votes (T10).
#[derive(Default)]
pub struct FullPipeline {
    /// Until when it keeps bundles back, so that none overtakes an earlier one after its term.
    until_ms: u64,
    is_leading: bool,
    /// The proofs that came with the first block of its newest view.
    opening: Option<(View, Progress)>,
}

impl Behavior for FullPipeline {
    fn on_event(&mut self, context: &mut Context, event: &Event) -> bool {
        const LATE_MS: u64 = 200;
        let Event::Message(from, heard @ (Message::Bundle(_) | Message::Acknowledgements(_))) =
            event
        else {
            return true;
        };
        if self.is_leading {
            self.until_ms = context.unix_ms + LATE_MS;
        }
        let Some(delay_ms) = self.until_ms.checked_sub(context.unix_ms) else { return true };
        context.receive_after(delay_ms, *from, heard.clone());
        false
    }

    fn on_send(&mut self, context: &mut Context, to: MemberId, sent: Message) -> Option<Message> {
        match sent {
            _ if !context.honest.contains(to) => Some(sent),
            Message::Vote(vote) if !context.is_honestly_led(vote.ballot.view) => None,
            Message::Proposal(block, progress) => {
                self.opening.take_if(|(view, _)| *view != progress.view());
                let (_, opening) = self.opening.get_or_insert((progress.view(), progress));
                Some(Message::Proposal(block, opening.clone()))
            }
            _ => Some(sent),
        }
    }

    fn on_tick(&mut self, context: &mut Context, status: Status) {
        self.is_leading = status.leader == context.me;
    }
}

pub struct MuteLeader;

impl Behavior for MuteLeader {
    fn on_send(&mut self, _: &mut Context, _: MemberId, message: Message) -> Option<Message> {
        (!matches!(message, Message::Proposal(..) | Message::Timeout(..))).then_some(message)
    }
}

/// Proposes until a block has bundles, so that voters expect heartbeats (T9), and then sends only those.
#[derive(Default)]
pub struct EmptyHeartbeats {
    last_shown: Option<Rank>,
}

impl Behavior for EmptyHeartbeats {
    fn on_send(&mut self, _: &mut Context, _: MemberId, sent: Message) -> Option<Message> {
        let Message::Proposal(block, _) = &sent else {
            return (!matches!(sent, Message::Timeout(..))).then_some(sent);
        };
        self.last_shown.take_if(|last| last.view < block.view);
        if !block.bundles.is_empty() {
            self.last_shown.get_or_insert(block.rank());
        }
        self.last_shown.is_none_or(|last| block.rank() <= last).then_some(sent)
    }

    fn on_tick(&mut self, context: &mut Context, status: Status) {
        if status.leader == context.me {
            context.broadcast(&Message::Pong);
        }
    }
}

pub struct CensorLanes;

impl Behavior for CensorLanes {
    fn on_event(&mut self, context: &mut Context, event: &Event) -> bool {
        !matches!(event, Event::Message(from, Message::RecoveryNonce(_))
            if context.victims.contains(*from))
    }

    fn censored(&self, context: &Context) -> MemberSet {
        context.victims
    }
}

pub struct CensorInbox;

impl Behavior for CensorInbox {
    fn on_event(&mut self, _: &mut Context, event: &Event) -> bool {
        !matches!(event, Event::Inbox(_))
    }
}
