//! Checks on arrival (K1): which light bundles a member checks before any block has named them.

use std::sync::Arc;

use larkspur_chain::{Bundle, BundleRef, Cursor, Load};
use larkspur_proof::Committee;

use super::{WORTH_A_GROUP, rows::Rows};
use crate::{context::Context, mempool::Mempool};

pub struct Arrivals {
    /// By member: the signatures checked on arrival, less the transactions that were since committed.
    /// At the limit a lane's bundles wait for their blocks, so it cannot make this member check
    /// without end what is never ordered.
    advanced: Vec<usize>,
    limit: usize,
}

impl Arrivals {
    pub fn new(committee: &Committee) -> Self {
        let limit = Load::lane_limit(committee).transactions;
        Self { advanced: vec![0; committee.size()], limit }
    }

    pub fn on_committed(&mut self, bundles: &[BundleRef]) {
        for name in bundles.iter().filter(|name| !name.lane.is_bulk()) {
            let advanced = &mut self.advanced[name.lane.member().index()];
            *advanced = advanced.saturating_sub(name.load.transactions);
        }
    }

    pub fn on_started(&mut self, bundles: &[Arc<Bundle>]) {
        for name in bundles.iter().map(|bundle| bundle.name()).filter(|it| !it.lane.is_bulk()) {
            self.advanced[name.lane.member().index()] += name.load.transactions;
        }
    }

    /// The acknowledged bundles of its lanes that need a check, from `cursors` on, and whether they are
    /// worth starting a group for. They are once they make a large one, or the oldest has waited for a
    /// tick (Q1).
    ///
    /// The order is that of fair queueing: a bundle's place is the load that waits in its lane, up
    /// to it. So small bundles come first, but not for a lane that sends many.
    pub fn next<'a>(
        &self,
        cx: &Context,
        (mempool, rows): (&'a Mempool, &Rows),
        cursors: &[Cursor],
        needs_check: impl Fn(&BundleRef) -> bool,
    ) -> (Vec<&'a Arc<Bundle>>, bool) {
        let (mut waiting, mut load, mut oldest_ms) = (Vec::new(), Load::default(), u64::MAX);
        for lane in rows.assigned().iter().filter(|&it| it != cx.me) {
            let held = mempool.acknowledged_from(lane, cursors[lane.index()]);
            let mut place = 0;
            for (bundle, arrived_ms) in held.filter(|(bundle, _)| needs_check(bundle.name())) {
                place += bundle.load().transactions;
                if self.advanced[lane.index()] + place > self.limit {
                    break;
                }
                load += bundle.load();
                oldest_ms = oldest_ms.min(arrived_ms);
                waiting.push((place, bundle));
            }
        }
        let is_due = !load.fits(WORTH_A_GROUP)
            || (!waiting.is_empty() && cx.clock.passed(oldest_ms, cx.tick_ms()));
        waiting.sort_by_key(|(place, _)| *place);
        (waiting.into_iter().map(|(_, bundle)| bundle).collect(), is_due)
    }
}
