//! Attacks on the verdict by acknowledgements (K5): f members vouch for bulk bundles with a forgery.

use std::sync::Arc;

use larkspur_proof::{MemberId, MemberSet, Transaction, codec::Codec};
use larkspur_protocol::{
    Acknowledgements, Block, Bundle, BundleRef, Cursor, Event, Lane, Message, Status, interleave,
};

use super::{Behavior, Context, leaders::Forgeries};

/// How long before honest members the other attackers get a bundle. Their acknowledgements then come
/// first, and a member that believed those would not check it.
const HEAD_START_MS: u64 = 80;
/// How long after that a leader orders it, by when honest members have acknowledged all that they will.
const ORDER_AFTER_MS: u64 = 150;
/// The most that a block may name (B5).
const BLOCK_BUNDLES: usize = 1_024;

/// Proposes made-up bundles in place of its replica's bulk ones, and serves them.
#[derive(Default)]
struct Orderer {
    forgeries: Forgeries,
    served: Vec<Arc<Bundle>>,
}

impl Orderer {
    fn serve(&self, context: &mut Context, event: &Event) {
        if let Event::Message(from, Message::ContentsRequest(block, names, ..)) = event {
            for bundle in self.served.iter().filter(|it| names.contains(it.name())) {
                context.messages.push((*from, Message::FetchedBundle(*block, bundle.clone())));
            }
        }
    }

    fn forge(
        &mut self,
        context: &mut Context,
        block: &Block,
        bundles: impl FnOnce(&mut Context) -> Vec<Arc<Bundle>>,
    ) -> Arc<Block> {
        self.forgeries.of(block, |block| {
            let bundles = bundles(context);
            block.bundles.retain(|name| bundles.iter().all(|it| it.name().lane != name.lane));
            block.bundles.splice(..0, bundles.iter().map(|it| *it.name()));
            block.bundles.truncate(BLOCK_BUNDLES);
            block.bundles = interleave(&context.committee, block.id().height, &block.bundles);
            self.served.extend(bundles);
        })
    }
}

/// How a forgery is passed off.
#[derive(Clone, Copy, Debug)]
enum Trick {
    /// Everyone is sent it.
    Open,
    /// Everyone is sent it, between two good bundles.
    BetweenGood,
    /// The victims are sent it, and the others a good bundle with its cursor.
    RivalAtVictims,
    /// Everyone is sent a good bundle with its cursor.
    RivalAtAll,
    /// Everyone is sent the good bundles that follow it.
    BeforeGood,
    /// Everyone is sent a good bundle at its place in an earlier incarnation.
    AfterIncarnation,
    /// Everyone is sent its transactions in a light bundle, which is acknowledged unchecked.
    LightTwin,
    /// Nobody is sent it.
    Unsent,
    /// It is made up in an honest member's lane.
    InHonestLane,
}

const TRICKS: [Trick; 9] = [
    Trick::Open,
    Trick::BetweenGood,
    Trick::RivalAtVictims,
    Trick::RivalAtAll,
    Trick::BeforeGood,
    Trick::AfterIncarnation,
    Trick::LightTwin,
    Trick::Unsent,
    Trick::InHonestLane,
];

/// Plays a random trick when it begins to lead, and now and then otherwise. All attackers acknowledge
/// and report the forgery, repeatedly, and a leader then orders it whatever honest members have said.
#[derive(Default)]
pub struct ForgedBulk {
    orderer: Orderer,
    /// What it will order, and from when.
    to_order: Option<(u64, Vec<Arc<Bundle>>)>,
    is_leading: bool,
    /// What it has vouched for, which it repeats on every new link.
    vouched: Vec<BundleRef>,
    /// An honest client's transaction, of which the forged bundle has a copy with a bad signature.
    seen: Option<Transaction>,
}

fn with_bad_signature(transaction: &Transaction) -> Transaction {
    let mut bytes = transaction.to_bytes();
    let scalar_at = bytes.len() - 32;
    bytes[scalar_at] ^= 1;
    Transaction::from_bytes(bytes).expect("only its signature has changed")
}

/// Every way of saying that these bundles are good, twice over.
fn vouch(names: &[BundleRef]) -> Message {
    let names = names.repeat(2);
    let (held, manifests, overdue) = (names.clone(), names.clone(), names);
    Message::Acknowledgements(Acknowledgements { held, manifests, overdue })
}

impl ForgedBulk {
    fn play(&mut self, context: &mut Context) {
        let (trick, start) = (context.rng.one_of(&TRICKS), context.new_incarnation(0));
        let (own, honest, victims) = (Lane::bulk(context.me), context.honest, context.victims);
        let good = [context.transaction(), context.transaction()];
        let forged = [&good[0], self.seen.as_ref().unwrap_or(&good[1])].map(with_bad_signature);
        let bundle = |lane, sequence, all: &[Transaction]| {
            Arc::new(Bundle::new(lane, Cursor { sequence, ..start }, all, |it| context.sign(it)))
        };
        let (first, rival) = (bundle(own, 0, &forged), bundle(own, 0, &good));
        let to_all = |all: &[Arc<Bundle>]| all.iter().map(|it| (honest, it.clone())).collect();
        let (sent, ordered): (Vec<(MemberSet, _)>, _) = match trick {
            Trick::Open => (vec![(honest, first.clone())], vec![first]),
            Trick::BetweenGood => {
                let run = vec![rival, bundle(own, 1, &forged), bundle(own, 2, &good)];
                (to_all(&run), run)
            }
            Trick::RivalAtVictims => {
                let others = MemberSet(honest.0 & !victims.0);
                (vec![(victims, first.clone()), (others, rival)], vec![first])
            }
            Trick::RivalAtAll => (vec![(honest, rival)], vec![first]),
            Trick::BeforeGood => {
                let run = vec![first, bundle(own, 1, &good), bundle(own, 2, &good)];
                (to_all(&run[1..]), run)
            }
            Trick::AfterIncarnation => {
                let earlier = Cursor { incarnation: start.incarnation - 1, ..start };
                let earlier = Bundle::new(own, earlier, &good, |it| context.sign(it));
                (vec![(honest, earlier.into())], vec![first])
            }
            Trick::LightTwin => {
                (vec![(honest, bundle(Lane::light(context.me), 0, &forged))], vec![first])
            }
            Trick::Unsent => (vec![], vec![first]),
            Trick::InHonestLane => {
                let victim = victims.iter().next().expect("there is a victim");
                (vec![], vec![bundle(Lane::bulk(victim), 0, &forged)])
            }
        };
        for bundle in &ordered {
            let others = context.attackers().iter().filter(|&it| it != context.me);
            let shown = Vec::from_iter(others.map(|to| (to, Message::Bundle(bundle.clone()))));
            context.messages.extend(shown);
            self.vouch_for(context, *bundle.name());
        }
        for (members, bundle) in sent {
            for to in members.iter() {
                context.send_after(HEAD_START_MS, to, Message::Bundle(bundle.clone()));
            }
        }
        self.to_order = Some((context.unix_ms + HEAD_START_MS + ORDER_AFTER_MS, ordered));
    }

    fn vouch_for(&mut self, context: &mut Context, name: BundleRef) {
        self.vouched.push(name);
        for (to, delay_ms) in context.honest.iter().flat_map(|to| [(to, 0), (to, HEAD_START_MS)]) {
            context.send_after(delay_ms, to, vouch(&[name]));
        }
    }
}

impl Behavior for ForgedBulk {
    fn on_event(&mut self, context: &mut Context, event: &Event) -> bool {
        self.orderer.serve(context, event);
        match event {
            Event::Message(from, Message::Bundle(bundle)) if context.honest.contains(*from) => {
                self.seen = bundle.transactions().first().cloned();
            }
            Event::Message(_, Message::Bundle(bundle)) if bundle.name().lane.is_bulk() => {
                self.vouch_for(context, *bundle.name());
                return false;
            }
            Event::LinkUp(peer) => {
                let newest = &self.vouched[self.vouched.len().saturating_sub(64)..];
                context.messages.push((*peer, vouch(newest)));
            }
            _ => {}
        }
        !matches!(event, Event::Submit(_) | Event::SubmitBulk(_))
    }

    /// Its replica would propose the good rivals.
    fn censored(&self, context: &Context) -> MemberSet {
        [context.me].into_iter().collect()
    }

    fn on_send(&mut self, context: &mut Context, _: MemberId, sent: Message) -> Option<Message> {
        let Message::Proposal(block, progress) = sent else { return Some(sent) };
        let forgery = self.orderer.forge(context, &block, |context| {
            self.to_order.take_if(|(at_ms, _)| *at_ms <= context.unix_ms).unwrap_or_default().1
        });
        Some(Message::Proposal(forgery, progress))
    }

    fn on_tick(&mut self, context: &mut Context, status: Status) {
        let was_leading = std::mem::replace(&mut self.is_leading, status.leader == context.me);
        let is_time = if self.is_leading { !was_leading } else { context.rng.percent(1) };
        if is_time {
            self.play(context);
        }
    }
}

/// Fills each of its blocks with bundles that it has made up in one honest bulk lane. Their clients'
/// signatures are good, and no log will ever pass their cursors. A member that remembered having checked
/// them could have no room left for the lane's real bundles.
#[derive(Default)]
pub struct MadeUpBulk {
    orderer: Orderer,
    blocks: usize,
}

impl Behavior for MadeUpBulk {
    fn on_event(&mut self, context: &mut Context, event: &Event) -> bool {
        self.orderer.serve(context, event);
        true
    }

    fn on_send(&mut self, context: &mut Context, _: MemberId, sent: Message) -> Option<Message> {
        let Message::Proposal(block, progress) = sent else { return Some(sent) };
        let forgery = self.orderer.forge(context, &block, |context| {
            let Some(victim) = context.honest.iter().nth(self.blocks) else { return Vec::new() };
            self.blocks += 1;
            let transactions = [context.transaction()];
            let bundle = |sequence| {
                let cursor = Cursor { incarnation: u64::MAX, sequence };
                Bundle::new(Lane::bulk(victim), cursor, &transactions, |it| context.sign(it)).into()
            };
            (0..BLOCK_BUNDLES as u64).map(bundle).collect()
        });
        Some(Message::Proposal(forgery, progress))
    }
}
