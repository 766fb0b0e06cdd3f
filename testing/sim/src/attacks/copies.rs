//! Attacks on a committee with fewer copies: on manifests and holders (J1 to J5), on storage claims
//! (V10, V11), and on stepping in (K5).

use std::{collections::BTreeSet, sync::Arc};

use larkspur_proof::{MemberId, MemberSet, Signature, codec::Codec};
use larkspur_protocol::{
    Acknowledgements, Appointment, BlockId, Bundle, BundleRef, Event, Manifest, Message, Status,
};

use super::{Behavior, Context, SMALL_BYTES, keep_lanes, load::CYCLE_MS};

const ALL_LANES: MemberSet = MemberSet(u128::MAX);

impl Context {
    /// The fewest honest members that make up the copies together with the attackers.
    pub(super) fn fewest_holders(&self) -> usize {
        self.committee.copies().saturating_sub(self.attackers().len())
    }

    /// Makes its own replica take a bundle to be available, so that it proposes the bundle when it leads.
    fn pretend_available(&mut self, name: BundleRef) {
        let held = Acknowledgements { held: vec![name], ..Acknowledgements::default() };
        for from in self.honest.iter() {
            self.receive_after(0, from, Message::Acknowledgements(held.clone()));
        }
    }
}

/// Sends its payloads to the other attackers and to few honest members, and manifests to the rest.
#[derive(Clone, Copy)]
pub enum Starve {
    /// No honest member is sent them.
    Nobody,
    /// One fewer than would make up the copies.
    OneShort,
    /// Just enough, which with f+2 copies is two.
    JustEnough,
}

impl Starve {
    /// They are the same for all attackers.
    fn holders(self, context: &Context) -> MemberSet {
        let count = match self {
            Self::Nobody => 0,
            Self::OneShort => context.fewest_holders().saturating_sub(1),
            Self::JustEnough => context.fewest_holders(),
        };
        let others = context.honest.difference(context.victims);
        context.victims.iter().chain(others.iter()).take(count).collect()
    }

    fn form(self, context: &Context, to: MemberId, bundle: Arc<Bundle>) -> Message {
        match context.honest.difference(self.holders(context)).contains(to) {
            true => Message::Manifest(bundle.manifest().clone()),
            false => Message::Bundle(bundle),
        }
    }
}

impl Behavior for Starve {
    fn on_event(&mut self, context: &mut Context, event: &Event) -> bool {
        if let Event::Message(from, Message::Bundle(bundle)) = event
            && !context.honest.contains(*from)
            && context.rng.percent(50)
        {
            context.pretend_available(*bundle.name());
        }
        // Its replica then sends everyone whole bundles, of which it can make either form.
        if let Event::Message(from, Message::Holders(told)) = event
            && told.takes_manifests
        {
            let told = Appointment { takes_manifests: false, ..told.clone() };
            context.receive_after(0, *from, Message::Holders(told));
            return false;
        }
        true
    }

    fn on_send(&mut self, context: &mut Context, to: MemberId, sent: Message) -> Option<Message> {
        match sent {
            Message::Bundle(bundle) if context.committee.has_fewer_copies() => {
                if context.honest.iter().next() == Some(to) && context.rng.percent(50) {
                    context.pretend_available(*bundle.name());
                }
                Some(self.form(context, to, bundle))
            }
            sent => Some(sent),
        }
    }

    fn on_tick(&mut self, context: &mut Context, _: Status) {
        let transaction = context.transaction();
        context.transactions.push(transaction);
    }
}

/// Signs manifests that no bundle has, with one bit of an id, a size or a flag changed.
#[derive(Default)]
pub struct FalseManifests {
    next_ms: u64,
}

fn garbled(context: &mut Context, manifest: &Manifest) -> Option<Manifest> {
    let mut bytes = manifest.to_bytes();
    let signed = bytes.len() - size_of::<Signature>();
    // The lane and the cursor come first, and stay.
    bytes[17 + context.rng.index(signed - 17)] ^= 1 << context.rng.index(8);
    let (_, statement, _) = Manifest::from_bytes(bytes.clone()).ok()?.authorship();
    bytes[signed..].copy_from_slice(&context.sign(statement).0);
    Manifest::from_bytes(bytes).ok()
}

impl Behavior for FalseManifests {
    fn on_event(&mut self, context: &mut Context, event: &Event) -> bool {
        if let Event::Message(from, Message::Manifest(manifest)) = event
            && !context.honest.contains(*from)
        {
            context.broadcast(&Context::vouch_for(vec![*manifest.name()]));
            context.pretend_available(*manifest.name());
        }
        !matches!(event, Event::Submit(_))
    }

    fn on_tick(&mut self, context: &mut Context, _: Status) {
        if context.unix_ms < self.next_ms || !context.committee.has_fewer_copies() {
            return;
        }
        self.next_ms = context.unix_ms + 300;
        let bundle = context.bundle(context.new_incarnation(0), SMALL_BYTES);
        if let Some(manifest) = (0..8).find_map(|_| garbled(context, bundle.manifest())) {
            let message = Message::Manifest(Arc::new(manifest));
            context.broadcast(&message);
            context.receive_after(0, context.me, message);
        }
    }
}

/// Says that it has every bundle whole, and has stored and checked every lane of every block.
pub struct ClaimEverything;

impl Behavior for ClaimEverything {
    fn on_event(&mut self, context: &mut Context, event: &Event) -> bool {
        if let Event::Message(_, Message::Proposal(block, _)) = event
            && context.committee.has_fewer_copies()
        {
            context.broadcast(&Message::Stored(block.id(), ALL_LANES));
            context.broadcast(&Message::Claim(block.id(), ALL_LANES));
        }
        true
    }

    fn on_send(
        &mut self,
        context: &mut Context,
        to: MemberId,
        mut sent: Message,
    ) -> Option<Message> {
        match &mut sent {
            Message::Acknowledgements(said) => {
                said.held.append(&mut said.manifests);
                said.queue_ms = 0;
            }
            Message::Proposal(block, _) if context.committee.has_fewer_copies() => {
                let claims = [Message::Stored, Message::Claim].map(|it| it(block.id(), ALL_LANES));
                context.messages.extend(claims.map(|claim| (to, claim)));
            }
            Message::Stored(_, lanes) | Message::Claim(_, lanes) => *lanes = ALL_LANES,
            _ => {}
        }
        Some(sent)
    }
}

/// Takes back the claims of checks that the behaviors before it have made.
pub struct ClaimNoChecks;

impl Behavior for ClaimNoChecks {
    fn on_event(&mut self, context: &mut Context, _: &Event) -> bool {
        context.messages.retain(|(_, it)| !matches!(it, Message::Claim(..)));
        true
    }

    fn on_send(&mut self, context: &mut Context, _: MemberId, sent: Message) -> Option<Message> {
        context.messages.retain(|(_, it)| !matches!(it, Message::Claim(..)));
        (!matches!(sent, Message::Claim(..))).then_some(sent)
    }
}

/// Draws duties with an empty queue, and makes no claims in the second half of each cycle.
pub struct DropDuties;

impl Behavior for DropDuties {
    fn on_send(
        &mut self,
        context: &mut Context,
        _: MemberId,
        mut sent: Message,
    ) -> Option<Message> {
        if let Message::Acknowledgements(said) = &mut sent {
            said.queue_ms = 0;
        }
        let is_claim = matches!(sent, Message::Stored(..) | Message::Claim(..));
        (!is_claim || context.unix_ms % CYCLE_MS < CYCLE_MS / 2).then_some(sent)
    }
}

/// Never claims to have stored or checked the attackers' own lanes, so every block with one lacks claims.
pub struct OwnLanesUnclaimed;

impl Behavior for OwnLanesUnclaimed {
    fn on_send(
        &mut self,
        context: &mut Context,
        _: MemberId,
        mut sent: Message,
    ) -> Option<Message> {
        if let Message::Stored(_, lanes) | Message::Claim(_, lanes) = &mut sent {
            *lanes = lanes.intersection(context.honest);
        }
        Some(sent)
    }
}

/// Acknowledges every bundle as if it had only the manifest.
pub struct NeverWhole;

impl Behavior for NeverWhole {
    fn on_send(&mut self, _: &mut Context, _: MemberId, mut sent: Message) -> Option<Message> {
        if let Message::Acknowledgements(said) = &mut sent {
            said.manifests.append(&mut said.held);
        }
        Some(sent)
    }
}

/// Acknowledges each bundle to its own member alone, which then sees a quorum that no leader sees.
pub struct AcknowledgeToOwners;

impl Behavior for AcknowledgeToOwners {
    fn on_send(&mut self, _: &mut Context, to: MemberId, mut sent: Message) -> Option<Message> {
        keep_lanes(&mut sent, MemberSet::from_iter([to]));
        Some(sent)
    }
}

/// Shows its blocks to f honest members only, so that the other holders never claim them.
pub struct PrivateBlocks;

impl Behavior for PrivateBlocks {
    fn on_send(&mut self, context: &mut Context, to: MemberId, sent: Message) -> Option<Message> {
        let is_hidden =
            context.honest.iter().skip(context.committee.max_faulty()).any(|it| it == to);
        (!(is_hidden && matches!(sent, Message::Proposal(..) | Message::Blocks(..))))
            .then_some(sent)
    }
}

/// Like [`PrivateBlocks`], but the attackers also hide their votes and claims for those blocks, from
/// which the other honest members would learn to fetch them.
#[derive(Default)]
pub struct ConcealedBlocks {
    private: BTreeSet<BlockId>,
}

impl Behavior for ConcealedBlocks {
    fn on_event(&mut self, context: &mut Context, event: &Event) -> bool {
        if let Event::Message(from, Message::Proposal(block, _)) = event
            && !context.honest.contains(*from)
        {
            self.private.insert(block.id());
        }
        true
    }

    fn on_send(&mut self, context: &mut Context, to: MemberId, sent: Message) -> Option<Message> {
        let is_private = match &sent {
            Message::Proposal(block, _) => {
                self.private.insert(block.id());
                true
            }
            Message::Vote(vote) => self.private.contains(&vote.ballot.block),
            Message::Stored(block, _) | Message::Claim(block, _) => self.private.contains(block),
            _ => false,
        };
        let mut unaware = context.honest.iter().skip(context.committee.max_faulty());
        (!(is_private && unaware.any(|it| it == to))).then_some(sent)
    }
}

/// Tells each member another story of its holders, its site, and whether it takes manifests.
pub struct FalseAppointments;

impl Behavior for FalseAppointments {
    fn on_send(
        &mut self,
        context: &mut Context,
        _: MemberId,
        mut sent: Message,
    ) -> Option<Message> {
        if let Message::Holders(told) = &mut sent {
            let (me, everyone) = (context.me, MemberSet::from_iter(context.committee.ids()));
            let count = context.rng.index(everyone.len() + 1);
            let choices = [context.attackers(), context.rng.some_of(everyone, count), everyone];
            let others = context.rng.one_of(&choices).iter().filter(|&it| it != me);
            *told = Appointment {
                holders: [me].into_iter().chain(others).collect(),
                site: MemberId(context.rng.any() as u8),
                takes_manifests: context.rng.percent(50),
                is_lane_busy: true,
                volunteers_for: context.rng.one_of(&[MemberSet(0), ALL_LANES]),
            };
        }
        Some(sent)
    }
}
