//! False answers, and floods.

use std::sync::Arc;

use larkspur_proof::{Batch, Height, MemberId, MemberSet, codec::Codec};
use larkspur_protocol::{
    Ballot, Block, BlockId, Bundle, Cursor, Event, LaneClaim, LaneSet, Load, Message, Progress, Qc,
    Rank, Report, Statement, Status, Timeout, View, Vote, leader,
};

use super::{Behavior, Context};
use crate::keys;

#[derive(Default)]
pub struct FalseSyncData {
    /// The first batch that it served, which is true and by now no use.
    stale: Option<Batch>,
}

impl FalseSyncData {
    fn falsify_report(context: &mut Context, report: &mut Report) {
        match context.rng.within(1..=20) {
            1 => report.certified.iter_mut().for_each(|c| Arc::make_mut(c).header.height.0 += 99),
            2 => Arc::make_mut(&mut report.progress.qc).ballot.view.0 += 99,
            3..=6 => report.your_vote.iter_mut().for_each(|vote| vote.ballot.view.0 += 99),
            7..=10 => report.your_timeout.iter_mut().for_each(|timeout| timeout.view.0 += 99),
            _ => {
                let progress = Progress { qc: Arc::new(Qc::GENESIS), tc: None };
                *report = progress.into();
            }
        }
    }

    fn falsify_batch(&mut self, context: &mut Context, mut batch: Batch) -> Option<Message> {
        let stale = self.stale.get_or_insert_with(|| batch.clone());
        let certified = Arc::make_mut(&mut batch.certified);
        match context.rng.within(1..=8) {
            1 => certified.header.log_time_ms += 1,
            2 => certified.certificate.signers = MemberSet(u128::MAX),
            3 => batch.entries = stale.entries.clone(),
            4 => batch = stale.clone(),
            5 => return Some(Message::Lacking(certified.header.height)),
            6 => return None,
            _ => {}
        }
        Some(Message::Batch(batch))
    }
}

impl Behavior for FalseSyncData {
    fn on_send(
        &mut self,
        context: &mut Context,
        _: MemberId,
        mut message: Message,
    ) -> Option<Message> {
        match &mut message {
            Message::Report(_, report) => Self::falsify_report(context, Arc::make_mut(report)),
            Message::Batch(batch) => return self.falsify_batch(context, batch.clone()),
            Message::Blocks(blocks, _) => {
                let at = context.rng.index(blocks.len());
                Arc::make_mut(&mut blocks[at]).log_time_ms += 1;
            }
            Message::FetchedBundle(_, bundle) => {
                let (name, transactions) = (*bundle.name(), [context.transaction()]);
                let sign = |statement| context.sign(statement);
                *bundle = Arc::new(Bundle::new(name.lane, name.cursor, &transactions, sign));
            }
            Message::FetchedInbox(inbox) => Arc::make_mut(inbox).round.header.closed_ms += 1,
            _ => {}
        }
        Some(message)
    }
}

pub struct RefuseSync;

impl Behavior for RefuseSync {
    fn on_send(
        &mut self,
        context: &mut Context,
        to: MemberId,
        message: Message,
    ) -> Option<Message> {
        match message {
            Message::PartialBatch(batch) if context.victims.contains(to) => {
                Some(Message::Lacking(batch.header().height))
            }
            Message::Batch(batch) if context.victims.contains(to) => {
                Some(Message::Lacking(batch.header().height))
            }
            _ => Some(message),
        }
    }
}

pub struct FalseClock;

impl Behavior for FalseClock {
    fn on_send(
        &mut self,
        context: &mut Context,
        to: MemberId,
        mut message: Message,
    ) -> Option<Message> {
        if let Message::Time(_, unix_ms, signed) = &mut message {
            *signed = Height(if context.victims.contains(to) { u64::MAX } else { 0 });
            let error_ms = context.rng.one_of(&[4_000, 3_600_000, u64::MAX]);
            // With the top bit clear, a time counts as confirmed, and so has the most effect (T5).
            let (latest_ms, own_ms) = (u64::MAX >> 1, *unix_ms & (u64::MAX >> 1));
            *unix_ms = match context.victims.contains(to) {
                true => own_ms.saturating_add(error_ms).min(latest_ms),
                false => own_ms.saturating_sub(error_ms),
            };
        }
        Some(message)
    }
}

/// It sends only what gets nobody blamed until `CAUTIOUS_TICKS` have passed, as a flood from a
/// member that is being ignored tests nothing.
#[derive(Default)]
pub struct MessageSpam {
    ticks: u64,
    /// A sample of what its replica has said.
    said: Vec<Message>,
    proposal: Option<(Arc<Block>, Progress)>,
}

impl MessageSpam {
    const CAUTIOUS_TICKS: u64 = 60;
    const PER_TICK: usize = 12;

    /// Sends one member more bundles and blocks than it may keep.
    fn swamp(&self, context: &mut Context) {
        let to = context.victims.iter().next().expect("there is a victim");
        let transactions = [context.transaction()];
        for number in 1..=1_200 {
            let cursor = Cursor { incarnation: 1 << 62, sequence: number };
            let bundle = Bundle::new(context.lane, cursor, &transactions, |s| context.sign(s));
            context.messages.push((to, Message::Bundle(Arc::new(bundle))));
            if let Some((block, progress)) = self.proposal.clone() {
                let mut rival = Arc::unwrap_or_clone(block);
                rival.parent.height.0 += number / 2;
                rival.log_time_ms += number;
                let early =
                    Block { view: own_view(context, rival.view.plus(number)), ..rival.clone() };
                for block in [rival, early] {
                    context
                        .messages
                        .push((to, Message::Proposal(Arc::new(block), progress.clone())));
                }
            }
        }
    }

    /// Empties its token bucket at one member, and spends somewhat more, in the cheapest way.
    fn overdraw(context: &mut Context) {
        let to = context.honest.iter().last().expect("there is an honest member");
        let bytes = Load::lane_limit(&context.committee).bytes + (32 << 20);
        context.messages.extend(std::iter::repeat_n((to, Message::Pong), bytes / (2 << 10)));
    }

    fn make_up(&self, context: &mut Context, status: Status) -> Option<Message> {
        let rng = &mut context.rng;
        let mut near = |at: u64| {
            let choices = [at + rng.within(0..=20), rng.within(0..=at + 999), u64::MAX];
            rng.one_of(&choices)
        };
        let (view, height) = (View(near(status.view.0)), Height(near(status.certified.0)));
        let digest = *keys::forged(context.draft()).id();
        let block = BlockId { height, digest: digest.hash() };
        Some(match context.rng.within(1..=16) {
            1 => Message::ReportRequest(0),
            2 => Message::BatchesRequest(height, u8::MAX, false),
            3 => Message::BlocksRequest(self.proposal.as_ref()?.0.id(), Height(0)),
            4 => {
                let block = &self.proposal.as_ref()?.0;
                let names = [&block.bundles[..], &block.bundles, &[Default::default()]].concat();
                Message::ContentsRequest(Some(block.id()), names, true, false)
            }
            5 => Message::OrderVote(Rank { view, height }),
            6 => Message::Claim(block, LaneClaim::of(LaneSet::ALL)),
            7 => Message::Share(height, block.digest, context.keys.share(&block.digest)),
            8 => Message::RecoveryNonce(context.rng.any().into()),
            9 => {
                let ballot = Ballot { view, block, views_ended: 0 };
                Message::Vote(Vote { ballot, signature: context.sign(Statement::Vote(ballot)) })
            }
            10 => {
                let (high, qc) = (Rank::default(), Arc::new(Qc::GENESIS));
                let signature = context.sign(Statement::Timeout(view, high));
                Message::Timeout(Timeout { view, high, signature }, Progress { qc, tc: None })
            }
            11 => {
                let cursor = Cursor { incarnation: view.0.max(1 << 62), sequence: height.0 };
                let transactions = [context.transaction()];
                let bundle = Bundle::new(context.lane, cursor, &transactions, |s| context.sign(s));
                Message::Bundle(Arc::new(bundle))
            }
            12 => {
                let (proposed, progress) = self.proposal.clone()?;
                let orphan = Block { parent: block, ..Arc::unwrap_or_clone(proposed) };
                Message::Proposal(Arc::new(orphan), progress)
            }
            13 => {
                let (proposed, progress) = self.proposal.clone()?;
                let early =
                    Block { view: own_view(context, view), ..Arc::unwrap_or_clone(proposed) };
                Message::Proposal(Arc::new(early), progress)
            }
            14 => Message::TimeRequest(view.0),
            15 => Message::Time(view.0, height.0, height),
            _ if self.said.is_empty() => return None,
            _ => context.rng.one_of(&self.said),
        })
    }
}

/// The first view from `first` on that the attacker leads, or else the last that it does.
fn own_view(context: &Context, first: View) -> View {
    let mut views = (first.0..=u64::MAX).chain((0..first.0).rev()).map(View);
    views.find(|&view| leader(&context.committee, view) == context.me).expect("each member leads")
}

impl Behavior for MessageSpam {
    fn on_event(&mut self, context: &mut Context, event: &Event) -> bool {
        // It passes honest members' messages back to them as its own.
        if let Event::Message(from, message) = event
            && self.ticks > Self::CAUTIOUS_TICKS
            && context.honest.contains(*from)
            && context.rng.percent(1)
        {
            context.messages.push((*from, message.clone()));
        }
        true
    }

    fn on_send(&mut self, context: &mut Context, _: MemberId, message: Message) -> Option<Message> {
        if let Message::Proposal(block, progress) = &message {
            self.proposal = Some((block.clone(), progress.clone()));
        }
        self.said.extend(context.rng.percent(5).then(|| message.clone()));
        Some(message)
    }

    fn on_tick(&mut self, context: &mut Context, status: Status) {
        self.ticks += 1;
        if self.ticks == Self::CAUTIOUS_TICKS / 2 {
            self.swamp(context);
        }
        if self.ticks == Self::CAUTIOUS_TICKS * 3 / 4 {
            Self::overdraw(context);
        }
        for _ in 0..Self::PER_TICK {
            let Some(message) = self.make_up(context, status) else { continue };
            let mut bytes = message.to_bytes();
            if self.ticks > Self::CAUTIOUS_TICKS && context.rng.percent(10) {
                let at = context.rng.index(bytes.len());
                bytes[at] = context.rng.one_of(&[0, 1, 0xff, !bytes[at]]);
            }
            if let Ok(message) = Message::from_bytes(bytes) {
                let count = context.rng.one_of(&[1, 3]);
                let targets = context.rng.some_of(context.honest, count);
                context.messages.extend(targets.iter().map(|to| (to, message.clone())));
            }
        }
    }
}
