//! The greatest rate of each client that has one, shared equally among the client's addresses. It
//! counts either transactions or bytes.
//!
//! What an address takes becomes its debt. The client's rate pays off the debts of all its addresses
//! at the same speed (generalised processor sharing), so what one address leaves goes to the others.
//! With n addresses in debt, each may owe an nth of a second's worth. An address that keeps to an nth
//! of the rate never owes more than that, and so is never refused, whatever the others do.
//! The connections of an address divide its share in the same way.

use std::collections::{BTreeMap, BTreeSet};

use super::Flow;

/// Debts are counted in this fraction of a transaction or a byte.
const UNIT: u128 = 1_000_000_000;
/// An address with no debt may send one transaction that exceeds its share, while its client owes
/// less than this many seconds' worth.
const OVERDRAFT_SECONDS: u128 = 2;

#[derive(Default)]
pub struct Rates {
    /// By client, what its addresses owe.
    clients: BTreeMap<u128, Debts>,
    /// By client and address, what its connections owe.
    addresses: BTreeMap<(u128, u128), Debts>,
}

/// What each of those who share one rate owes.
#[derive(Default)]
struct Debts {
    /// How much has been paid off for one that was in debt all along.
    paid: u128,
    /// By debtor, the value of `paid` at which it owes nothing.
    cleared_at: BTreeMap<u128, u128>,
    /// The same pairs, turned round.
    by_clearing: BTreeSet<(u128, u128)>,
    total: u128,
    per_second: u128,
    paid_until_ms: u64,
}

impl Rates {
    /// How much the flow may add now, if its next transaction counts as `next`.
    pub fn allowed(&mut self, flow: Flow, rate: Option<u32>, next: usize, now_ms: u64) -> usize {
        let Some(rate) = rate else { return usize::MAX };
        let client = self.clients.entry(flow.client).or_default();
        let (owed, share) = client.standing(flow.address, u128::from(rate) * UNIT, now_ms);
        let mut allowed =
            client.per_second.saturating_sub(client.total).max(share.saturating_sub(owed));
        let address = self.addresses.entry((flow.client, flow.address)).or_default();
        let (own_debt, own_share) = address.standing(flow.connection.into(), share, now_ms);
        // A light connection may take its address beyond its share, so that a heavy one cannot shut it out.
        if 4 * (owed + UNIT) <= 5 * share || owed == 0 {
            let may_overdraw =
                own_debt == 0 && client.total < OVERDRAFT_SECONDS * client.per_second;
            let overdraft = if may_overdraw { next as u128 * UNIT } else { 0 };
            allowed = allowed.max(own_share.saturating_sub(own_debt)).max(overdraft);
        }
        (allowed / UNIT) as usize
    }

    /// Takes some of what was just [allowed](Self::allowed).
    pub fn take(&mut self, flow: Flow, count: usize) {
        if count > 0
            && let Some(client) = self.clients.get_mut(&flow.client)
            && let Some(address) = self.addresses.get_mut(&(flow.client, flow.address))
        {
            // Only a transaction that will be refused as oversized is more than a second's worth.
            let debt = (count as u128 * UNIT).min(client.per_second);
            client.add(flow.address, debt);
            address.add(flow.connection.into(), debt);
        }
    }

    /// Forgets the clients and addresses that owe nothing.
    pub fn forget(&mut self, now_ms: u64) {
        self.clients.retain(|_, debts| {
            debts.pay(now_ms);
            debts.total > 0
        });
        self.addresses.retain(|(client, address), _| {
            self.clients.get(client).is_some_and(|it| it.cleared_at.contains_key(address))
        });
    }
}

impl Debts {
    /// What `debtor` owes now, and its share of a second's worth.
    fn standing(&mut self, debtor: u128, per_second: u128, now_ms: u64) -> (u128, u128) {
        self.pay(now_ms);
        self.per_second = per_second;
        let owed = self.cleared_at.get(&debtor).map_or(0, |at| at - self.paid);
        (owed, per_second / (self.cleared_at.len() as u128 + u128::from(owed == 0)))
    }

    fn add(&mut self, debtor: u128, debt: u128) {
        let at = self.cleared_at.entry(debtor).or_insert(self.paid);
        self.by_clearing.remove(&(*at, debtor));
        *at += debt;
        self.by_clearing.insert((*at, debtor));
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
            for (_, debtor) in self.by_clearing.extract_if(..=(self.paid, u128::MAX), |_| true) {
                self.cleared_at.remove(&debtor);
            }
        }
    }
}
