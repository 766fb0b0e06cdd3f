//! Attacks on receipts (L13), on which a leader orders bulk bundles before they are acknowledged.

use std::sync::Arc;

use larkspur_proof::MemberSet;
use larkspur_protocol::{Bundle, Cursor, Event, Lane, Load, Message, Status, View};

use super::{Behavior, Context, LARGE_BYTES, SMALL_BYTES, load::CYCLE_MS};
use crate::keys;

/// How a lane makes members let go of bundles that it has sent them.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Displacement {
    /// A small rival comes first, at each cursor.
    Rivals,
    /// A small bundle of another incarnation comes next, before they are acknowledged.
    Incarnation,
}

/// Sends everyone large bundles, but lets only the leader keep them.
pub struct DisplacedBundles {
    by: Displacement,
    attacked: View,
}

impl DisplacedBundles {
    pub fn by(by: Displacement) -> Self {
        Self { by, attacked: View(0) }
    }
}

impl Behavior for DisplacedBundles {
    fn on_event(&mut self, _: &mut Context, event: &Event) -> bool {
        !matches!(event, Event::Submit(_) | Event::SubmitBulk(_))
    }

    /// Its replica would make the rivals available.
    fn censored(&self, context: &Context) -> MemberSet {
        context.attackers()
    }

    fn on_tick(&mut self, context: &mut Context, status: Status) {
        const BUNDLES: u64 = 8;
        let is_time = context.unix_ms % CYCLE_MS < CYCLE_MS / 3 && self.attacked < status.view;
        if !(is_time && status.voting && context.honest.contains(status.leader)) {
            return;
        }
        (self.attacked, context.lane) = (status.view, Lane::bulk(context.me));
        let start = context.new_incarnation(0);
        for cursor in (0..BUNDLES).map(|sequence| Cursor { sequence, ..start }) {
            let [rival, large] = [SMALL_BYTES, LARGE_BYTES].map(|it| context.bundle(cursor, it));
            // No lane can start with any sequence but 0, so this one is never ordered.
            let other = Cursor { incarnation: start.incarnation - 1, ..cursor.next() };
            let for_voters = match self.by {
                Displacement::Rivals => [rival, large.clone()],
                Displacement::Incarnation => [large.clone(), context.bundle(other, SMALL_BYTES)],
            };
            context.messages.push((status.leader, Message::Bundle(large)));
            for to in context.honest.iter().filter(|&it| it != status.leader) {
                context.messages.extend(for_voters.clone().map(|it| (to, Message::Bundle(it))));
            }
        }
    }
}

/// Sends everyone a full bulk lane at once, with a forged signature in each bundle. Every member must
/// check for itself what the leader orders of that (K2).
#[derive(Default)]
pub struct ForgedLane {
    is_sent: bool,
}

impl Behavior for ForgedLane {
    fn on_tick(&mut self, context: &mut Context, status: Status) {
        if !status.voting || std::mem::replace(&mut self.is_sent, true) {
            return;
        }
        let most = Load::BUNDLE_LIMIT.transactions;
        let mut transactions = vec![context.transaction(); most];
        transactions[most - 1] = keys::forged(context.draft());
        let (lane, start) = (Lane::bulk(context.me), context.new_incarnation(0));
        for sequence in 0..(Load::lane_limit(&context.committee).transactions / most) as u64 {
            let cursor = Cursor { sequence, ..start };
            let bundle = Bundle::new(lane, cursor, &transactions, |it| context.sign(it));
            context.broadcast(&Message::Bundle(Arc::new(bundle)));
        }
    }
}
