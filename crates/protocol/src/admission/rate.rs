//! The greatest rate of each client that has one, shared equally among the client's addresses. It
//! counts either transactions or bytes.
//!
//! What an address takes becomes its debt. The client's rate pays off the debts of all its addresses
//! at the same speed (generalised processor sharing), so what one address leaves goes to the others.
//! With n addresses in debt, each may owe an nth of a second's worth. An address that keeps to an nth
//! of the rate never owes more than that, and so is never refused, whatever the others do.

use std::collections::{BTreeMap, BTreeSet};

use super::Flow;

/// Debts are counted in this fraction of a transaction or a byte.
const UNIT: u128 = 1_000_000_000;
/// An address with no debt may send one transaction that exceeds its share, while its client owes
/// less than this many seconds' worth.
const OVERDRAFT_SECONDS: u128 = 2;

#[derive(Default)]
pub struct Rates(BTreeMap<u128, Debts>);

/// What the addresses of one client owe.
#[derive(Default)]
struct Debts {
    /// How much has been paid off for an address that was in debt all along.
    paid: u128,
    /// By address, the value of `paid` at which it owes nothing.
    cleared_at: BTreeMap<u128, u128>,
    /// The same pairs, turned round.
    by_clearing: BTreeSet<(u128, u128)>,
    total: u128,
    per_second: u128,
    paid_until_ms: u64,
}

impl Rates {
    /// How much the flow may add now, if its connection has `held` in flight and its next transaction
    /// counts as `next`.
    pub fn allowed(
        &mut self,
        flow: Flow,
        rate: Option<u32>,
        (held, next): (usize, usize),
        now_ms: u64,
    ) -> usize {
        let Some(rate) = rate else { return usize::MAX };
        let debts = self.0.entry(flow.client).or_default();
        debts.pay(now_ms);
        debts.per_second = u128::from(rate) * UNIT;
        (debts.allowed(flow.address, held as u128 * UNIT, next as u128 * UNIT) / UNIT) as usize
    }

    /// Takes some of what was just [allowed](Self::allowed).
    pub fn take(&mut self, flow: Flow, count: usize) {
        if let Some(debts) = self.0.get_mut(&flow.client).filter(|_| count > 0) {
            // Only a transaction that will be refused as oversized is more than a second's worth.
            debts.add(flow.address, (count as u128 * UNIT).min(debts.per_second));
        }
    }

    /// Forgets the clients that owe nothing.
    pub fn forget(&mut self, now_ms: u64) {
        self.0.retain(|_, debts| {
            debts.pay(now_ms);
            debts.total > 0
        });
    }
}

impl Debts {
    fn allowed(&self, address: u128, held: u128, next: u128) -> u128 {
        let owed = self.cleared_at.get(&address).map_or(0, |at| at - self.paid);
        let share = self.per_second / (self.cleared_at.len() as u128 + u128::from(owed == 0));
        let within_rate = self.per_second.saturating_sub(self.total);
        let within_share = share.saturating_sub(owed);
        // A connection may exceed its address's share by a quarter of what it does not hold of that,
        // so that a heavy connection cannot shut out a light one.
        let for_light_connection = (5 * share).saturating_sub(held + 4 * owed) / 5;
        let may_overdraw = owed == 0 && self.total < OVERDRAFT_SECONDS * self.per_second;
        let overdraft = if may_overdraw { next } else { 0 };
        within_rate.max(within_share).max(for_light_connection).max(overdraft)
    }

    fn add(&mut self, address: u128, debt: u128) {
        let at = self.cleared_at.entry(address).or_insert(self.paid);
        self.by_clearing.remove(&(*at, address));
        *at += debt;
        self.by_clearing.insert((*at, address));
        self.total += debt;
    }

    fn pay(&mut self, now_ms: u64) {
        let passed_ms = now_ms.saturating_sub(self.paid_until_ms);
        self.paid_until_ms += passed_ms;
        let mut funds = u128::from(passed_ms) * self.per_second / 1_000;
        while funds > 0
            && let Some(&(at, _)) = self.by_clearing.first()
        {
            let debtors = self.by_clearing.len() as u128;
            let each = (at - self.paid).min(funds.div_ceil(debtors));
            self.paid += each;
            self.total -= each * debtors;
            funds = funds.saturating_sub(each * debtors);
            for (_, address) in self.by_clearing.extract_if(..=(self.paid, u128::MAX), |_| true) {
                self.cleared_at.remove(&address);
            }
        }
    }
}
