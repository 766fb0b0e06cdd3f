//! Fair shares of a resource that cannot be taken back.

use std::collections::HashMap;

use super::Party;

/// How many times a party's limit is halved while the second half of the resource fills.
const HALVINGS: usize = 12;

/// A limited resource that is granted for good.
///
/// A party may hold half of it while half is still free. Beyond that point the limit halves with
/// each further 24th that is granted, so what remains goes to ever smaller holders. Each single
/// grant must be small beside the whole.
#[derive(Clone, Debug)]
pub struct Quota {
    capacity: usize,
    used: usize,
    /// At most one entry for each unit of `capacity`.
    held: HashMap<Party, usize>,
}

impl Quota {
    /// A quota of `capacity` units, of which `used` have gone to parties that are no longer known.
    pub fn new(capacity: usize, used: usize) -> Self {
        Self { capacity, used, held: HashMap::new() }
    }

    /// How much more `party` may be granted now.
    pub fn available(&self, party: Party) -> usize {
        let free = self.capacity.saturating_sub(self.used);
        if free == 0 {
            return 0;
        }
        let halvings = (2 * HALVINGS * self.used / self.capacity).saturating_sub(HALVINGS);
        let limit = self.capacity.div_ceil(2 << halvings);
        limit.saturating_sub(self.held.get(&party).copied().unwrap_or(0)).min(free)
    }

    /// Records a grant of no more than is [available](Self::available).
    pub fn grant(&mut self, party: Party, amount: usize) {
        self.used += amount;
        *self.held.entry(party).or_default() += amount;
    }
}

#[cfg(test)]
mod tests {
    use super::{super::host, *};

    /// How many addresses it takes to keep `amount` from another, if each in turn takes all that it
    /// can in grants of up to `largest`.
    fn addresses_to_deny(capacity: usize, largest: usize, amount: usize) -> u32 {
        let (mut quota, mut addresses) = (Quota::new(capacity, 0), 0);
        while quota.available(host(u32::MAX)) >= amount {
            addresses += 1;
            while let available @ 1.. = quota.available(host(addresses)) {
                quota.grant(host(addresses), available.min(largest));
            }
        }
        addresses
    }

    #[test]
    fn a_party_that_is_alone_gets_half() {
        let mut quota = Quota::new(16_384, 0);
        quota.grant(host(1), 8_000);
        assert_eq!(quota.available(host(1)), 192);
    }

    /// The figures are for an inbox's slots and bytes.
    #[test]
    fn it_takes_hundreds_of_addresses_to_keep_out_a_small_claim() {
        let by_bytes = [382, 4_222, 65_662].map(|bytes| addresses_to_deny(6 << 20, 65_662, bytes));
        assert_eq!((addresses_to_deny(16_384, 1, 1), by_bytes), (345, [342, 87, 8]));
    }

    #[test]
    fn enough_small_parties_use_all_of_it() {
        let mut quota = Quota::new(16_384, 0);
        for party in (0..16_384).map(host) {
            assert_ne!(quota.available(party), 0);
            quota.grant(party, 1);
        }
        assert_eq!(quota.available(host(u32::MAX)), 0);
    }
}
