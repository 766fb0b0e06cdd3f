//! How long each peer has kept this member waiting for batches, and so whom to ask next (R10).

use std::collections::BTreeMap;

use larkspur_proof::{MemberId, MemberSet};
use larkspur_safety::tally::nth_highest;

use super::{LONGEST_MS, Sources, request::Request};

/// What a request is expected to cost a peer that has not been asked yet, or that says it is
/// catching up itself.
const UNKNOWN_COST: u64 = 250 * 250;
/// No peer is further behind the cheapest than this, so old faults are forgiven in time.
const MAX_COST: u64 = LONGEST_MS * LONGEST_MS;

/// What one peer's requests have cost, in square milliseconds.
#[derive(Clone, Copy)]
struct Cost {
    total: u64,
    latest: u64,
    /// How long its last batch took to come. Silence does not count, as it shows no slow link.
    delivered_ms: u64,
}

#[derive(Default)]
pub struct Costs(BTreeMap<MemberId, Cost>);

impl Costs {
    /// A time that an honest peer has lately needed for a batch.
    pub fn honest_ms(&self, sources: Sources) -> u64 {
        let costs = sources.heard.iter().filter_map(|peer| self.0.get(&peer));
        let honest = nth_highest(costs.map(|it| it.delivered_ms), sources.max_faulty + 1);
        honest.unwrap_or(0).min(LONGEST_MS)
    }

    /// The peers that will have cost least once their open requests are answered. Those queue behind
    /// each other, so the next takes longer with each.
    pub fn cheapest(
        &mut self,
        sources: Sources,
        failed: MemberSet,
        open: impl Fn(MemberId) -> u64,
    ) -> MemberSet {
        for peer in sources.heard.iter() {
            self.0.entry(peer).or_insert(Cost { total: 0, latest: UNKNOWN_COST, delivered_ms: 0 });
        }
        // Totals are kept relative to the lowest, so that a peer gains no credit by staying silent.
        let lowest = sources.heard.iter().map(|peer| self.0[&peer].total).min().unwrap_or(0);
        for cost in self.0.values_mut() {
            cost.total = cost.total.saturating_sub(lowest).min(MAX_COST);
        }
        let expected = |peer: MemberId| {
            let handicap = if sources.working.contains(peer) { 0 } else { UNKNOWN_COST };
            self.0[&peer].total + ((open(peer) + 1).pow(2) - 1) * self.0[&peer].latest + handicap
        };
        let candidates = || sources.heard.iter().filter(|&peer| !failed.contains(peer));
        let least = candidates().map(expected).min();
        candidates().filter(|&peer| Some(expected(peer)) == least).collect()
    }

    /// Charges a request's peer for the time until its run was complete, or was asked of another.
    pub fn charge(&mut self, request: &Request, now_ms: u64) {
        if let Some(cost) = request.peer.and_then(|peer| self.0.get_mut(&peer)) {
            cost.latest = (1 + now_ms - request.asked_ms).saturating_pow(2).min(MAX_COST);
            cost.total += cost.latest;
        }
    }

    /// Notes how long a peer's last batch took to come.
    pub fn on_delivered(&mut self, peer: MemberId, took_ms: u64) {
        if let Some(cost) = self.0.get_mut(&peer) {
            cost.delivered_ms = took_ms;
        }
    }

    #[cfg(test)]
    pub fn highest(&self) -> Option<u64> {
        self.0.values().map(|cost| cost.total).max()
    }
}
