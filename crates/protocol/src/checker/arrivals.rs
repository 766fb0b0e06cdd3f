//! Checks on arrival (K1): which bundles a member checks before any block has named them.

use std::sync::Arc;

use larkspur_chain::{Bundle, BundleRef, Cursor, Load};
use larkspur_proof::{Committee, MemberId, MemberSet};

use super::rows::{Dominant, Rows};
use crate::{context::Context, mempool::Mempool};

/// Signatures are cheaper in a larger group, but hardly so beyond this many.
const WORTH_A_GROUP: usize = 2_048;
/// A lane that has dominated a block is expected to dominate the next ones, for this long.
const TURNING_MS: u64 = 500;

pub struct Arrivals {
    /// By lane: the signatures checked on arrival, less the transactions that were since committed.
    /// At the limit a lane's bundles wait for their blocks, so it cannot make this member check
    /// without end what is never ordered.
    advanced: Vec<usize>,
    limit: usize,
    /// By lane: until when its row is not known before its block is.
    turning_until_ms: Vec<u64>,
}

impl Arrivals {
    pub fn new(committee: &Committee) -> Self {
        let limit = Load::lane_limit(committee).transactions;
        let (advanced, turning_until_ms) = (vec![0; committee.size()], vec![0; committee.size()]);
        Self { advanced, limit, turning_until_ms }
    }

    pub fn on_committed(&mut self, bundles: &[BundleRef]) {
        for name in bundles {
            let advanced = &mut self.advanced[name.lane.index()];
            *advanced = advanced.saturating_sub(name.load.transactions);
        }
    }

    pub fn on_dominant(&mut self, lanes: MemberSet, now_ms: u64) {
        lanes.iter().for_each(|lane| self.turning_until_ms[lane.index()] = now_ms + TURNING_MS);
    }

    pub fn on_started(&mut self, bundles: &[Arc<Bundle>]) {
        for name in bundles.iter().map(|bundle| bundle.name()) {
            self.advanced[name.lane.index()] += name.load.transactions;
        }
    }

    /// The acknowledged bundles of its lanes that need a check, from `cursors` on. There are none until
    /// they make a large group, or the oldest has waited for a tick (Q1).
    ///
    /// The order is that of fair queueing: a bundle's place is the load that waits in its lane, up
    /// to it. So small bundles come first, but not for a lane that sends many.
    pub fn due<'a>(
        &self,
        cx: &Context,
        mempool: &'a Mempool,
        (rows, cursors): (&Rows, &[Cursor]),
        needs_check: impl Fn(&BundleRef) -> bool,
    ) -> Vec<&'a Arc<Bundle>> {
        let (mut waiting, mut signatures, mut oldest_ms) = (Vec::new(), 0, u64::MAX);
        let is_sure = |lane: &MemberId| {
            !rows.has_reserves() || self.turning_until_ms[lane.index()] <= cx.clock.now_ms
        };
        for lane in
            rows.assigned(Dominant::default()).iter().filter(is_sure).filter(|&it| it != cx.me)
        {
            let held = mempool.acknowledged_from(lane, cursors[lane.index()]);
            let mut place = 0;
            for (bundle, arrived_ms) in held.filter(|(bundle, _)| needs_check(bundle.name())) {
                place += bundle.load().transactions;
                if self.advanced[lane.index()] + place > self.limit {
                    break;
                }
                signatures += bundle.load().transactions;
                oldest_ms = oldest_ms.min(arrived_ms);
                waiting.push((place, bundle));
            }
        }
        let is_due = signatures >= WORTH_A_GROUP
            || (!waiting.is_empty() && cx.clock.passed(oldest_ms, cx.tick_ms()));
        if !is_due {
            return Vec::new();
        }
        waiting.sort_by_key(|(place, _)| *place);
        waiting.into_iter().map(|(_, bundle)| bundle).collect()
    }
}
