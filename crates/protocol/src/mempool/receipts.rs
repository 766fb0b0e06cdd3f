//! Receipts (L13): members tell the leader which bulk bundles have reached them.
//!
//! A bulk bundle is acknowledged only after its check, which can take as long as ordering it. Receipts
//! let the leader order it meanwhile (L8). A member keeps the bundle, so that it can vote, but says nothing of
//! the clients' signatures.

use std::collections::VecDeque;

use larkspur_chain::{BundleRef, Lane};
use larkspur_proof::MemberId;
use larkspur_safety::Safety;

use super::{Mempool, is_unsequenced};
use crate::{Recipient, context::Context, message::NonVoting};

/// The most receipts in a message, and the most of one member's that wait for their bundles. It is
/// what comes in a quarter of a second at 600,000 transactions a second. Losing one only costs time.
const MOST_RECEIPTS: usize = 256;

pub struct Receipts {
    /// The bundles that the leader has yet to be told of, and since when.
    unsent: Option<(Vec<BundleRef>, u64)>,
    /// The leader that was told last.
    told: Option<MemberId>,
    /// By member, its receipts that are not counted yet, oldest first.
    uncounted: Vec<VecDeque<BundleRef>>,
}

impl Receipts {
    pub fn new(size: usize) -> Self {
        Self { unsent: None, told: None, uncounted: vec![VecDeque::new(); size] }
    }

    /// A bundle has come from its own member at `arrived_ms`, and will be kept.
    pub fn on_kept(&mut self, name: BundleRef, arrived_ms: u64) {
        let (names, _) = self.unsent.get_or_insert((Vec::new(), arrived_ms));
        if names.len() < MOST_RECEIPTS {
            names.push(name);
        }
    }
}

impl Mempool {
    /// Sends the receipts with the next broadcast, or alone after `linger_ms`. A new leader is also told
    /// of the earlier bundles that are not available yet.
    pub fn send_receipts(&mut self, cx: &mut Context, leader: MemberId) {
        let Self { receipts, pool, .. } = self;
        if receipts.told.replace(leader) != Some(leader) {
            let held = cx.committee.ids().flat_map(|it| pool[Lane::bulk(it)].unavailable());
            held.for_each(|it| receipts.on_kept(*it.bundle.name(), it.arrived_ms));
        }
        let is_due = |(_, since_ms): &mut (_, u64)| cx.should_broadcast(*since_ms, cx.linger_ms());
        if let Some((names, _)) = receipts.unsent.take_if(is_due).filter(|_| leader != cx.me) {
            cx.outbox.send(Recipient::One(leader), NonVoting::Receipts(names));
        }
    }

    pub fn on_receipts(&mut self, from: MemberId, names: &[BundleRef]) {
        let uncounted = &mut self.receipts.uncounted[from.index()];
        uncounted.extend(names.iter().filter(|name| name.lane.is_bulk()).take(MOST_RECEIPTS));
        uncounted.drain(..uncounted.len().saturating_sub(MOST_RECEIPTS));
    }

    /// Counts the receipts whose bundles are here, and keeps those whose bundles may yet come.
    pub(super) fn count_receipts(&mut self, safety: &Safety) {
        for (member, uncounted) in (0..).map(MemberId).zip(&mut self.receipts.uncounted) {
            uncounted.retain(|name| {
                is_unsequenced(safety, name) && !self.pool[name.lane].add_receipt(member, name)
            });
        }
    }
}
