//! Framing: a leader makes honest members believe that honest lanes hold forged transactions.
//!
//! The leader shows a block of bundles that it forged in other members' names. The victim sees that
//! they are not those members' bundles, and begins to check their transactions. While the check
//! runs, the leader ends its view, so that the victim forgets the block, and then serves the block
//! again without its bundles. A victim that asks only at the end of a check who made the bundles
//! now finds no sign of the leader's forgery, and bars the honest lanes.
//!
//! Only blocks of earlier views are forgotten, so the attack needs a view that was opened by a TC.

use std::sync::Arc;

use larkspur_proof::{MemberId, Transaction, codec::Codec};
use larkspur_protocol::{
    Block, Bundle, Cursor, Event, Load, Message, Progress, Qc, View, interleave,
};

use super::{
    Behavior, Context,
    quorums::{Quorums, report_of},
};

/// The time between two parts of the attack, so that the victim handles each in a step of its own.
const PAUSE_MS: u64 = 8;
/// The time that the victim gets to receive the large bundles.
const TRANSFER_MS: u64 = 60;

#[derive(Default)]
pub struct FrameLanes {
    quorums: Quorums,
    /// The block that will end this attacker's view, and the proofs that opened the view.
    last_block: Option<(Arc<Block>, Progress)>,
    /// The last view in which it made the attack.
    attacked: View,
    /// Whether its forged bundles fill a block of the largest valid size (E7).
    has_largest_block: bool,
}

impl FrameLanes {
    pub fn with_largest_block() -> Self {
        Self { has_largest_block: true, ..Self::default() }
    }
}

/// An empty block on `parent`, in the view that `last` opens. Blocks with different `delay_ms` are
/// rivals.
fn child_of(parent: &Block, last: &Block, delay_ms: u64) -> Arc<Block> {
    Arc::new(Block {
        parent: parent.id(),
        log_time_ms: parent.log_time_ms + delay_ms,
        tc: last.tc.clone().filter(|_| parent.view < last.view),
        ..emptied(last)
    })
}

fn emptied(block: &Block) -> Block {
    let (views_ended, round, bundles, recovery_nonces) = Default::default();
    Block { views_ended, round, bundles, recovery_nonces, ..block.clone() }
}

/// Bundles of each honest lane, as slow to check as a block allows, and a small one to send last.
fn forged_bundles(context: &mut Context, has_largest_block: bool) -> Vec<Arc<Bundle>> {
    let mut bytes = context.transaction().to_bytes();
    let scalar_at = bytes.len() - 32;
    bytes[scalar_at] ^= 1;
    let forged = Transaction::from_bytes(bytes).expect("only its signature has changed");
    let block = if has_largest_block { Load::BLOCK_LIMIT } else { Load::BASE_BLOCK };
    let count = (block.transactions - 1) / context.honest.len();
    let most = Load::BUNDLE_LIMIT.transactions;
    let bundles = if has_largest_block { count.div_ceil(most) } else { 1 };
    let mut many = vec![context.transaction(); most.min(count / bundles)];
    many[0] = forged;
    let bundle = |(member, sequence), all| {
        let cursor = Cursor { incarnation: u64::MAX, sequence };
        Arc::new(Bundle::new(context.lane_of(member), cursor, all, |it| context.sign(it)))
    };
    let places = context.honest.iter().flat_map(|it| (0..bundles as u64).map(move |nth| (it, nth)));
    places.map(|it| bundle(it, &many)).chain([bundle((context.me, 0), &many[..1])]).collect()
}

/// Each part of the attack, with the pause before it. `qc` is for `last`, and so ends the view.
fn script(
    context: &mut Context,
    (last, opening): (Arc<Block>, Progress),
    qc: Arc<Qc>,
    mut bundles: Vec<Arc<Bundle>>,
) -> [(u64, Vec<Message>); 6] {
    let names = Vec::from_iter(bundles.iter().map(|bundle| *bundle.name()));
    let names = interleave(&context.committee, last.id().height, &names);
    let view = opening.qc.view_after();
    let bait = Arc::new(Block { view, bundles: names, tc: None, ..emptied(&last) });
    let (bait_id, carrier) = (bait.id(), child_of(&bait, &last, 2));
    let propose_on = |parent| Message::Proposal(child_of(parent, &last, 1), opening.clone());
    let serve = |bundle| Message::FetchedBundle(Some(bait_id), bundle);
    let small = bundles.pop().expect("there is one for the attacker's lane");
    let end_view = report_of(Progress { qc, tc: None });
    [
        // The victim lacks the parent of this proposal, so it accepts the bait as a fetched block.
        (0, vec![propose_on(&bait)]),
        (PAUSE_MS, vec![Message::Blocks(vec![bait.clone()], opening.clone())]),
        (PAUSE_MS, bundles.into_iter().map(serve).collect()),
        // Members that cannot lead check nothing, so more lanes fall to the victim (K1).
        (TRANSFER_MS, vec![context.cannot_lead(), serve(small)]),
        (PAUSE_MS, vec![propose_on(&carrier)]),
        (
            PAUSE_MS,
            vec![
                end_view,
                Message::Blocks(vec![carrier, bait], opening.clone()),
                Message::Complaint(Default::default()),
            ],
        ),
    ]
}

impl Behavior for FrameLanes {
    fn on_event(&mut self, context: &mut Context, event: &Event) -> bool {
        let Event::Message(from, message) = event else { return true };
        self.quorums.observe(context, *from, message);
        let qc = self.last_block.as_ref().and_then(|(last, _)| self.quorums.qc_of(last.ballot()));
        if let Some(qc) = qc.cloned()
            && let Some(last_block) = self.last_block.take()
        {
            let (bundles, mut delay_ms) = (forged_bundles(context, self.has_largest_block), 0);
            for (pause_ms, messages) in script(context, last_block, qc, bundles) {
                delay_ms += pause_ms;
                for to in context.honest.iter() {
                    messages.iter().for_each(|it| context.send_after(delay_ms, to, it.clone()));
                }
            }
        }
        // From its first attack on, it proposes no other member's lane itself.
        self.attacked == View(0) || !matches!(message, Message::Bundle(_))
    }

    fn on_send(&mut self, context: &mut Context, to: MemberId, sent: Message) -> Option<Message> {
        let is_attackers = |view| !context.honest.contains(context.leader(view));
        match &sent {
            Message::Vote(vote) if is_attackers(vote.ballot.view) => None,
            Message::Timeout(timeout, _) if timeout.view == self.attacked => None,
            Message::Proposal(block, progress) => {
                if self.attacked < block.view
                    && progress.qc.view_after() < block.view
                    && progress.view() == block.view
                {
                    let last = Block { views_ended: 1, ..emptied(block) };
                    self.last_block = Some((Arc::new(last), progress.clone()));
                    self.attacked = block.view;
                }
                if block.view != self.attacked {
                    // It lets its view fail if that opens the next attacker's view by a TC.
                    return (!is_attackers(block.view.next())).then_some(sent);
                }
                let (last, opening) = self.last_block.clone()?;
                let is_shown =
                    block.parent == last.parent && context.short_of_quorum().contains(to);
                is_shown.then_some(Message::Proposal(last, opening))
            }
            _ => Some(sent),
        }
    }
}
