//! A limit that one greedy address cannot use up.

use std::{
    collections::HashMap,
    net::IpAddr,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use larkspur_api::{Code, Refusal};

/// Anyone may draw on the first half. The rest is for addresses that hold a sixteenth or less.
#[derive(Clone, Debug)]
pub(super) struct Quota {
    limit: usize,
    held: Arc<Mutex<Held>>,
}

#[derive(Debug, Default)]
struct Held {
    total: usize,
    /// Only addresses that hold something now.
    by_address: HashMap<IpAddr, usize>,
}

/// A part of a quota, given back when dropped.
#[derive(Debug)]
pub(super) struct Portion {
    quota: Quota,
    address: IpAddr,
    amount: usize,
}

impl Quota {
    pub(super) fn new(limit: usize) -> Self {
        Self { limit, held: Arc::default() }
    }

    pub(super) fn take(&self, address: IpAddr, amount: usize) -> Result<Portion, Refusal> {
        let mut portion = Portion { quota: self.clone(), address, amount: 0 };
        portion.grow(amount)?;
        Ok(portion)
    }

    fn held(&self) -> MutexGuard<'_, Held> {
        self.held.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Portion {
    pub(super) fn grow(&mut self, amount: usize) -> Result<(), Refusal> {
        let (limit, mut held) = (self.quota.limit, self.quota.held());
        let total = held.total + amount;
        let own = held.by_address.get(&self.address).unwrap_or(&0) + amount;
        if total > limit || (total > limit / 2 && own > limit / 16) {
            return Err(Code::Overloaded.into());
        }
        held.total = total;
        held.by_address.insert(self.address, own);
        self.amount += amount;
        Ok(())
    }
}

impl Drop for Portion {
    fn drop(&mut self) {
        let mut held = self.quota.held();
        held.total -= self.amount;
        let own = held.by_address.remove(&self.address).unwrap_or(0) - self.amount;
        if own > 0 {
            held.by_address.insert(self.address, own);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_greedy_address_leaves_room_for_others_and_gives_all_back() {
        let (quota, address) = (Quota::new(32), |last: u8| IpAddr::from([10, 0, 0, last]));
        let greedy: Vec<_> = (0..32).filter_map(|_| quota.take(address(0), 1).ok()).collect();
        let others: Vec<_> = (1..32).filter_map(|last| quota.take(address(last), 2).ok()).collect();
        assert_eq!((greedy.len(), others.len()), (16, 8));

        drop((greedy, others));
        let held = quota.held();
        assert_eq!((held.total, held.by_address.len()), (0, 0));
    }
}
