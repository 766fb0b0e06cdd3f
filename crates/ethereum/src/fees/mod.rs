//! What to offer for gas (U5). It does no I/O, so its tests run it against a model of a node's pool.
//!
//! A node replaces a waiting transaction only if both its fee cap and its tip rise by a tenth. So an
//! offer either leaves room for a replacement, or has a tip that never needs raising.

#[cfg(test)]
mod tests;

use std::iter::successors;

/// A transaction that is in none of this many blocks is replaced.
const PATIENCE_BLOCKS: u64 = 3;

/// In wei for each unit of gas.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fees {
    pub cap: u128,
    pub tip: u128,
}

/// What the node shows now, in wei for each unit of gas.
#[derive(Clone, Copy, Debug)]
pub struct Market {
    pub base_fee: u128,
    /// The tip that it suggests.
    pub tip: u128,
    /// The most that both the account's limit and its balance allow. It is below 2^64.
    pub ceiling: u128,
    /// Whether it has a transaction with this nonce.
    pub is_nonce_taken: bool,
}

impl Market {
    pub fn going_fee(self) -> u128 {
        self.base_fee.saturating_add(self.tip)
    }
}

impl Fees {
    /// Both rise by the same amount, so the cap runs out only when the price has come near it.
    fn outbid(self) -> Self {
        Self { cap: raised(self.cap), tip: self.tip + (raised(self.cap) - self.cap) }
    }
}

fn raised(fee: u128) -> u128 {
    fee + fee / 8 + 1
}

/// The offers to make until the node takes one, if it holds one with the fees `waiting`.
fn offers(market: Market, waiting: Option<Fees>) -> Vec<Fees> {
    let Market { base_fee, tip, ceiling, .. } = market;
    let highest_replaceable = ceiling.saturating_sub(1) / 9 * 8;
    if market.going_fee() > ceiling {
        // The suggestion may be too high. Bidding against it would only overpay once it has fallen.
        let modest = Fees { cap: (2 * base_fee).min(highest_replaceable), tip: base_fee };
        return Vec::from_iter((waiting.is_none() && base_fee < modest.cap).then_some(modest));
    }
    let least = waiting.map_or(Fees { cap: 0, tip: 0 }, Fees::outbid);
    // The base fee can rise by nearly a half before the next offer is due.
    let cap = (market.going_fee() + base_fee / 2).min(highest_replaceable);
    let first = Fees { cap: cap.max(market.going_fee()).max(least.cap), tip: tip.max(least.tip) };
    let last = Fees { cap: ceiling, tip: ceiling };
    if first.cap > highest_replaceable {
        return vec![last];
    } else if raised(first.cap) > highest_replaceable {
        return vec![first, last];
    }
    // The others outbid a transaction that the node holds and does not show. It has a lower cap or a
    // lower tip than `first`, or it would get into a block by itself.
    let Fees { cap, tip } = first.outbid();
    let price = raised(base_fee + first.tip).clamp(tip, cap);
    let tips = growing(tip, 4, price).map(|tip| Fees { cap, tip });
    let caps = growing(cap, 2, highest_replaceable).skip(1).map(|cap| Fees { cap, tip });
    [first].into_iter().chain(tips).chain(caps).chain([Fees { tip: price, ..last }]).collect()
}

fn growing(first: u128, factor: u128, last: u128) -> impl Iterator<Item = u128> {
    successors(Some(first), move |&fee| (fee < last).then(|| last.min(fee * factor)))
}

/// What a process remembers of its offers for one nonce.
#[derive(Clone, Copy, Debug, Default)]
pub struct Bid {
    /// The last offer that the node took, or else the last that it refused for an earlier run's.
    waiting: Option<Fees>,
    is_own: bool,
    /// How many offers in a row it has refused, and whether it showed the nonce as taken meanwhile.
    refusals: (usize, bool),
    /// The block from which the patience counts.
    offered_at: Option<u64>,
}

impl Bid {
    pub fn is_due(&self, block: u64) -> bool {
        let waited = self.offered_at.and_then(|offered_at| block.checked_sub(offered_at));
        waited.is_none_or(|blocks| blocks >= PATIENCE_BLOCKS)
    }

    /// `None` while gas costs more than the ceiling.
    pub fn next(&self, market: Market) -> Option<Fees> {
        let offers = self.offers(market);
        offers.get(self.refusals_in(market)).or(offers.first()).copied()
    }

    pub fn note_accepted(&mut self, fees: Fees, block: u64) {
        *self = Self {
            waiting: Some(fees),
            is_own: true,
            refusals: (0, false),
            offered_at: Some(block),
        };
    }

    pub fn note_refused(&mut self, market: Market, block: u64) {
        let offers = self.offers(market);
        self.refusals = (self.refusals_in(market) + 1, market.is_nonce_taken);
        // An earlier run's transaction may yet get into a block, so it is outbid no faster than our own.
        let is_inherited = market.is_nonce_taken && !self.is_own;
        if is_inherited {
            self.waiting = offers.first().copied();
        }
        if is_inherited || self.refusals.0 >= offers.len() {
            (self.refusals.0, self.offered_at) = (0, Some(block));
        }
    }

    fn refusals_in(&self, market: Market) -> usize {
        if self.refusals.1 == market.is_nonce_taken { self.refusals.0 } else { 0 }
    }

    /// A transaction that the node has dropped need not be outbid.
    fn offers(&self, market: Market) -> Vec<Fees> {
        offers(market, self.waiting.filter(|_| market.is_nonce_taken))
    }
}
