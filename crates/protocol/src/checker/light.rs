//! Checks on arrival (K1): which light bundles a member checks before any block has named them.

use std::sync::Arc;

use larkspur_chain::{Bundle, BundleRef, Cursor, Lane, Load};

use super::{Sources, WORTH_A_GROUP};
use crate::context::Context;

/// The acknowledged bundles of this member's lanes that need a check, from `cursors` on, and whether
/// they are worth starting a group for. They are once they make a large one, or the oldest has waited
/// for a tick (Q1).
///
/// The order is that of fair queueing: a bundle's place is the load that waits in its lane, up
/// to it. So small bundles come first, but not for a lane that sends many.
pub fn next<'a>(
    cx: &Context,
    Sources { mempool, rows, accounts }: Sources<'a, '_>,
    cursors: &[Cursor],
    needs_check: impl Fn(&BundleRef) -> bool,
) -> (Vec<&'a Arc<Bundle>>, bool) {
    let (mut waiting, mut load, mut oldest_ms) = (Vec::new(), Load::default(), u64::MAX);
    for member in rows.assigned().iter().filter(|&it| it != cx.me) {
        let held = mempool.acknowledged_from(member, cursors[member.index()]);
        let mut place = 0;
        for (bundle, arrived_ms) in held.filter(|(bundle, _)| needs_check(bundle.name())) {
            place += bundle.load().transactions;
            if place > accounts.credit(Lane::light(member)) {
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
