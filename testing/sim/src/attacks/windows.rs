//! Attacks on the windows of open requests (L7). The attackers sign no header, so no certificate
//! forms while the victim lacks a bundle.

use std::{collections::BTreeMap, sync::Arc};

use larkspur_proof::MemberId;
use larkspur_protocol::{
    Block, Bundle, BundleRef, Cursor, Event, Message, Progress, Qc, Status, View,
};

use super::{Behavior, Context, LARGE_BYTES};

/// How long it leads honestly, so that its handover is out of the way.
const SETTLE_MS: u64 = 200;
/// More full bundles than fit in the attackers' windows, if there are two attackers.
const BUNDLES: u64 = 8;
/// More than the votes that a member remembers of another.
const CHAIN_BLOCKS: usize = 40;
/// How far past its highest QC a voter takes proposals.
const AHEAD_BLOCKS: u64 = 16;
/// A bundle of this size fills a window.
const WINDOW_BYTES: usize = 128 << 10;
/// How long the real blocks are held back.
const CLOG_MS: u64 = 80;
/// How long the others take to sequence a block, if a message takes about 20 ms.
const SEQUENCED_MS: u64 = 40;
/// How long a bundle is held back, while the others are fetched.
const LATE_MS: u64 = 250;

fn victim(context: &Context) -> MemberId {
    context.honest.iter().next().expect("some member is honest")
}

/// Gives honest members no share, and no certificate that was made with one.
pub struct CertifyNothing;

impl Behavior for CertifyNothing {
    fn on_send(&mut self, _: &mut Context, _: MemberId, sent: Message) -> Option<Message> {
        let is_withheld = matches!(
            sent,
            Message::Share(..)
                | Message::EarlyShare(..)
                | Message::Batch(_)
                | Message::PartialBatch(_)
                | Message::Report(..)
        );
        (!is_withheld).then_some(sent)
    }
}

/// When the attacker, as leader, begins its attack.
#[derive(Default)]
struct Term {
    view: View,
    start_ms: Option<u64>,
}

impl Term {
    /// Says whether a new view has begun.
    fn follow(&mut self, context: &Context, status: &Status) -> bool {
        let is_new = self.view != status.view;
        if is_new {
            let start_ms = (status.leader == context.me).then_some(context.unix_ms + SETTLE_MS);
            *self = Self { view: status.view, start_ms };
        }
        is_new
    }

    fn has_begun(&self, context: &Context, block: &Block) -> bool {
        block.view == self.view && self.start_ms.is_some_and(|at_ms| at_ms <= context.unix_ms)
    }
}

/// As leader it proposes large bundles that honest members must fetch, and so never acknowledge. Many
/// empty blocks follow at once, so the victim has forgotten who voted by the time that it has fetched
/// the first. The only holders that it knows are then the attackers, who never answer.
#[derive(Default)]
pub struct BuriedVotes {
    /// How many blocks after the first are full too. It then serves the first bundle late, so that
    /// the votes for all of them come at once.
    more_blocks: u64,
    term: Term,
    bundles: Vec<Arc<Bundle>>,
    chain: Vec<(Arc<Block>, Progress)>,
    /// How many of those blocks each member is known to have taken.
    taken: BTreeMap<MemberId, usize>,
}

impl BuriedVotes {
    pub fn deep() -> Self {
        Self { more_blocks: 3, ..Self::default() }
    }

    fn forge(&mut self, context: &mut Context, first: &Block, progress: &Progress) {
        let start = context.new_incarnation(0);
        let bundle = |sequence| context.bundle(Cursor { sequence, ..start }, LARGE_BYTES);
        self.bundles = (0..BUNDLES * (1 + self.more_blocks)).map(bundle).collect();
        let names = Vec::from_iter(self.bundles.iter().map(|bundle| *bundle.name()));
        let mut names = names.chunks(BUNDLES as usize);
        let mut next_names = || names.next().unwrap_or_default().to_vec();
        let first = Block { bundles: next_names(), round: None, views_ended: 0, ..first.clone() };
        let child = |parent: &Block| {
            let (id, log_time_ms) = (parent.id(), parent.log_time_ms + 1);
            Some(Block {
                parent: id,
                log_time_ms,
                bundles: next_names(),
                tc: None,
                ..parent.clone()
            })
        };
        let chain = std::iter::successors(Some(first), child).take(CHAIN_BLOCKS);
        self.chain = chain.map(|block| (block.into(), progress.clone())).collect();
        let me = context.me;
        for to in context.committee.ids().filter(|&it| it != me) {
            self.send_up_to(context, to, AHEAD_BLOCKS as usize);
        }
    }

    /// The victim gets only its votes.
    fn send_up_to(&self, context: &mut Context, to: MemberId, end: usize) {
        let taken = self.taken.get(&to).copied().unwrap_or(0);
        for (block, progress) in self.chain.iter().take(end).skip(taken) {
            if to == victim(context) && !block.bundles.is_empty() {
                context.messages.push((to, Context::vouch_for(block.bundles.clone())));
            }
            let proposal = Message::Proposal(block.clone(), progress.clone());
            context.messages.extend((to != victim(context)).then_some((to, proposal)));
            context.messages.push((to, Message::Vote(context.vote(block.ballot()))));
        }
    }
}

impl Behavior for BuriedVotes {
    fn on_event(&mut self, context: &mut Context, event: &Event) -> bool {
        let &Event::Message(from, ref message) = event else { return true };
        let place_of = |rank| self.chain.iter().position(|(block, _)| block.rank() == rank);
        match message {
            Message::ContentsRequest(..) if from == victim(context) => return false,
            Message::BlocksRequest(..) if from == victim(context) => return false,
            Message::ContentsRequest(id, names, ..) => {
                for (place, bundle) in self.bundles.iter().enumerate() {
                    if names.contains(bundle.name()) {
                        let delay_ms = if place == 0 && self.more_blocks > 0 { LATE_MS } else { 0 };
                        context.send_after(
                            delay_ms,
                            from,
                            Message::FetchedBundle(*id, bundle.clone()),
                        );
                    }
                }
            }
            Message::Proposal(block, _) if !context.honest.contains(from) => {
                let names = block.bundles.iter().filter(|it| it.load.bytes >= LARGE_BYTES);
                let claim = Context::vouch_for(names.copied().collect());
                context
                    .messages
                    .extend((!block.bundles.is_empty()).then(|| (victim(context), claim)));
            }
            Message::Vote(vote) => {
                if let Some(place) = place_of(vote.ballot.rank()) {
                    self.taken.insert(from, place + 1);
                }
            }
            Message::OrderVote(rank) => {
                if let Some(place) = place_of(*rank) {
                    self.send_up_to(context, from, place + 1 + AHEAD_BLOCKS as usize);
                }
            }
            _ => {}
        }
        true
    }

    fn on_send(&mut self, context: &mut Context, _: MemberId, sent: Message) -> Option<Message> {
        match &sent {
            Message::Proposal(block, progress) if self.term.has_begun(context, block) => {
                if self.chain.is_empty() {
                    self.forge(context, block, progress);
                }
                None
            }
            _ => Some(sent),
        }
    }

    fn on_tick(&mut self, context: &mut Context, status: Status) {
        if self.term.follow(context, &status) {
            let (term, more_blocks) = (std::mem::take(&mut self.term), self.more_blocks);
            *self = Self { term, more_blocks, ..Self::default() };
        }
    }
}

/// As leader it shows the victim a false block, and serves none of its bundles. The guesses at those
/// are second requests, and fill the honest members' windows. A bundle of the real block is asked of
/// two attackers, and its third request never finds room. It takes three attackers.
#[derive(Default)]
pub struct CloggedWindows {
    term: Term,
    /// Its lane takes nothing else.
    is_submitting: bool,
    /// Whether the victim has been shown the false block.
    has_lied: bool,
    /// The false block's bundles, with which the other attackers answer uselessly.
    decoys: Vec<Arc<Bundle>>,
}

impl CloggedWindows {
    fn lie(&mut self, context: &mut Context, real: &Block, progress: &Progress) {
        let start = context.new_incarnation(0);
        let bundle = |sequence| context.bundle(Cursor { sequence, ..start }, WINDOW_BYTES);
        let decoys = Vec::from_iter((0..BUNDLES).map(bundle));
        let block = Block { bundles: decoys.iter().map(|it| *it.name()).collect(), ..real.clone() };
        let me = context.me;
        for to in context.attackers().iter().filter(|&it| it != me) {
            let share =
                |it: &Arc<Bundle>| (to, Message::FetchedBundle(Some(block.id()), it.clone()));
            context.messages.extend(decoys.iter().map(share));
        }
        context.messages.push((victim(context), Message::Proposal(block.into(), progress.clone())));
        self.has_lied = true;
    }
}

impl Behavior for CloggedWindows {
    fn on_event(&mut self, context: &mut Context, event: &Event) -> bool {
        match event {
            Event::Message(from, Message::FetchedBundle(_, it))
                if !context.honest.contains(*from) =>
            {
                self.decoys.push(it.clone());
                true
            }
            Event::Message(from, Message::ContentsRequest(_, names, ..))
                if *from == victim(context) =>
            {
                let asked = self.decoys.iter().filter(|it| names.contains(it.name()));
                let answer =
                    |it| (*from, Message::FetchedBundle(Some(Qc::GENESIS.ballot.block), it));
                context.messages.extend(asked.cloned().map(answer));
                false
            }
            Event::Submit(_) => std::mem::take(&mut self.is_submitting),
            _ => true,
        }
    }

    fn on_send(&mut self, context: &mut Context, to: MemberId, sent: Message) -> Option<Message> {
        if let Message::Proposal(block, progress) = &sent {
            if !self.has_lied && block.bundles.iter().any(|name| name.lane.member() == context.me) {
                self.lie(context, block, progress);
            }
            // The guesses must be out before the victim hears of the real block.
            if self.has_lied {
                if to != victim(context) {
                    context.send_after(CLOG_MS, to, sent);
                }
                return None;
            }
        }
        Some(sent).filter(|sent| to != victim(context) || !matches!(sent, Message::Bundle(_)))
    }

    fn on_tick(&mut self, context: &mut Context, status: Status) {
        if self.term.follow(context, &status) {
            *self = Self { term: std::mem::take(&mut self.term), ..Self::default() };
        }
        if self.term.start_ms.take_if(|at_ms| *at_ms <= context.unix_ms).is_some() {
            let bundle = context.bundle(Cursor::default(), WINDOW_BYTES);
            context.transactions.extend_from_slice(bundle.transactions());
            self.is_submitting = true;
        }
    }
}

/// The same with first requests, so one attacker is enough. Honest members acknowledge the false
/// block's bundles, and drop them when the real block opens a later incarnation. The victim cannot
/// sequence that block, so it goes on taking them for holders.
#[derive(Default)]
pub struct StaleHolders {
    term: Term,
    /// Its lane takes nothing else.
    is_submitting: bool,
    has_lied: bool,
    decoys: Vec<BundleRef>,
}

impl Behavior for StaleHolders {
    fn on_event(&mut self, context: &mut Context, event: &Event) -> bool {
        match event {
            Event::Message(from, Message::ContentsRequest(..)) => *from != victim(context),
            Event::Submit(_) => std::mem::take(&mut self.is_submitting),
            _ => true,
        }
    }

    fn on_send(&mut self, context: &mut Context, to: MemberId, sent: Message) -> Option<Message> {
        if let Message::Proposal(block, progress) = &sent
            && block.bundles.iter().any(|name| name.lane.member() == context.me)
            && !std::mem::replace(&mut self.has_lied, true)
        {
            let block = Block { bundles: self.decoys.clone(), ..Block::clone(block) };
            let proposal = Message::Proposal(block.into(), progress.clone());
            context.send_after(SEQUENCED_MS, victim(context), proposal);
        }
        let is_withheld = matches!(sent, Message::Bundle(_))
            || (self.has_lied && matches!(sent, Message::Proposal(..)));
        (to != victim(context) || !is_withheld).then_some(sent)
    }

    fn on_tick(&mut self, context: &mut Context, status: Status) {
        if self.term.follow(context, &status) {
            *self = Self { term: std::mem::take(&mut self.term), ..Self::default() };
            for sequence in 0..if status.leader == context.me { BUNDLES } else { 0 } {
                let bundle = context.bundle(Cursor { incarnation: 1, sequence }, WINDOW_BYTES);
                self.decoys.push(*bundle.name());
                let others = context.honest.iter().skip(1);
                context.messages.extend(others.map(|to| (to, Message::Bundle(bundle.clone()))));
            }
        }
        if self.term.start_ms.take_if(|at_ms| *at_ms <= context.unix_ms).is_some() {
            let transaction = context.transaction();
            context.transactions.push(transaction);
            self.is_submitting = true;
        }
    }
}
