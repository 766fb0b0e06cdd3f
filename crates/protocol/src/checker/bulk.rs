//! Checks of bulk bundles (K4), which come before their acknowledgements and so pace their lanes.
//!
//! A member *owes* the check of a bundle if it is one of the first in that bundle's row. It *offers*
//! the checks of other bundles, some at once and the rest after a grace or two, but only while none
//! that it owes has to wait. A bundle that f+1 members have acknowledged needs no check any more.

use std::sync::Arc;

use larkspur_chain::{Bundle, BundleRef, Lane, Load};
use larkspur_proof::Committee;

use super::{
    GROUP, Sources, WORTH_A_GROUP,
    rows::{Role, Rows},
};
use crate::{context::Context, mempool::Mempool};

/// The least that a bundle's checkers have before the next in its row step in.
const LEAST_GRACE_MS: u64 = 100;

pub struct BulkQueue {
    /// By member.
    lanes: Vec<LaneTurn>,
    /// The clock of fair queueing, in signatures: the latest turn that has begun.
    turn: u64,
    /// When the oldest bundle arrived whose check is owed, and has not begun.
    pub oldest_ms: Option<u64>,
}

#[derive(Clone, Copy, Default)]
struct LaneTurn {
    /// By that clock, when the lane's last check ended. Its next turn begins no sooner.
    served: u64,
    /// How long the last bundle had waited of which this member is a checker.
    waited_ms: u64,
}

/// A check that could begin now.
struct Waiting<'a> {
    bundle: &'a Arc<Bundle>,
    arrived_ms: u64,
    /// Since when it has been owed, or else offered.
    due_ms: u64,
    is_owed: bool,
    turn: u64,
}

impl BulkQueue {
    pub fn new(committee: &Committee) -> Self {
        Self { lanes: vec![LaneTurn::default(); committee.size()], turn: 0, oldest_ms: None }
    }

    /// The bundles to check next, in order, and whether they are worth starting a group for.
    ///
    /// While `is_running` a group of bulk bundles, they are only if they make a large one. So groups
    /// grow with the load, and a signature costs least when CPU is scarce.
    pub fn next<'a>(
        &mut self,
        cx: &Context,
        Sources { mempool, rows, accounts }: Sources<'a, '_>,
        (is_running, took_ms): (bool, u64),
        needs_check: impl Fn(&BundleRef) -> bool,
    ) -> (Vec<&'a Arc<Bundle>>, bool) {
        let mut all = Vec::new();
        for member in cx.committee.ids().filter(|&it| it != cx.me) {
            let held = mempool.unacknowledged(cx, Lane::bulk(member));
            let held = held.filter(|(bundle, _)| needs_check(bundle.name()));
            let LaneTurn { served, waited_ms } = self.lanes[member.index()];
            let first = all.len();
            all.extend(held.filter_map(|it| waiting(cx, rows, it, waited_ms + 2 * took_ms)));
            all[first..].sort_by_key(|it| (!it.is_owed, it.due_ms));
            let (begins, mut ahead, mut end) = (served.max(self.turn), 0, first);
            for it in &mut all[first..] {
                it.turn = begins + ahead as u64;
                ahead += it.bundle.load().transactions;
                end += usize::from(ahead <= accounts.credit(Lane::bulk(member)));
            }
            all.truncate(end);
        }
        let owed = all.iter().filter(|it| it.is_owed);
        self.oldest_ms = owed.clone().map(|it| it.arrived_ms).min();
        let mut load = owed.map(|it| it.bundle.load()).sum::<Load>();
        let is_large = !load.fits(WORTH_A_GROUP);
        if is_running && !is_large {
            return (Vec::new(), false);
        }
        let has_queue = self.oldest_ms.is_some_and(|at_ms| cx.clock.now_ms > at_ms + cx.tick_ms());
        all.sort_by_key(|it| (!it.is_owed, it.turn, it.due_ms));
        // What it only offers may fill up one group.
        all.retain(|it| {
            let fits = !it.is_owed && !has_queue && (load + it.bundle.load()).fits(GROUP);
            if fits {
                load += it.bundle.load();
            }
            it.is_owed || fits
        });
        let first_ms = all.iter().map(|it| it.arrived_ms).min();
        let is_due = is_large || first_ms.is_some_and(|it| cx.clock.passed(it, cx.tick_ms() / 2));
        (all.into_iter().map(|it| it.bundle).collect(), is_due)
    }

    /// Charges the lanes for the checks that have begun, of those that [`Self::next`] has just offered.
    pub fn on_started(
        &mut self,
        cx: &Context,
        (mempool, rows): (&Mempool, &Rows),
        started: &[Arc<Bundle>],
    ) {
        let began = self.turn;
        for name in started.iter().map(|it| it.name()).filter(|name| name.lane.is_bulk()) {
            let lane = &mut self.lanes[name.lane.member().index()];
            let turn = lane.served.max(began);
            (lane.served, self.turn) = (turn + name.load.transactions as u64, self.turn.max(turn));
            if let (Role::Checker, Some(at_ms)) = (rows.role(name), mempool.waiting_since_ms(name))
            {
                lane.waited_ms = (cx.clock.now_ms - at_ms).min(2 * cx.tuning.timeout_ms);
            }
        }
    }
}

/// The check of a bundle, if this member may begin it by now.
///
/// Attackers could keep a member too busy to offer anything, so every check is owed in the end. If all
/// members are that busy, this would only add to their work. So it waits for `queue_ms` more, which is
/// how long its own checks in that lane take, and the checkers' probably do.
fn waiting<'a>(
    cx: &Context,
    rows: &Rows,
    (bundle, arrived_ms): (&'a Arc<Bundle>, u64),
    queue_ms: u64,
) -> Option<Waiting<'a>> {
    let (offered_ms, owed_ms) = match rows.role(bundle.name()) {
        Role::Checker => (0, 0),
        Role::Reserve { graces } => {
            let offered_ms = graces * LEAST_GRACE_MS.max(3 * cx.round_trip_ms / 2);
            (offered_ms, offered_ms + cx.tuning.timeout_ms / 2 + queue_ms)
        }
    };
    cx.clock.passed(arrived_ms, offered_ms).then(|| {
        let is_owed = cx.clock.passed(arrived_ms, owed_ms);
        let due_ms = arrived_ms + if is_owed { owed_ms } else { offered_ms };
        Waiting { bundle, arrived_ms, due_ms, is_owed, turn: 0 }
    })
}
