//! The greatest rate of each client that has one: a token bucket, kept as the time at which it will
//! be full again. It also knows what each of the client's addresses has lately taken. It counts
//! either transactions or bytes.

use std::collections::BTreeMap;

use super::Flow;

/// A bucket holds this much of its rate. With the quarter that its user must leave to the client's
/// other connections, that allows one second's worth at once.
const DEPTH_MS: u128 = 1_250;
const NS_PER_MS: u128 = 1_000_000;
const NS_PER_S: u128 = 1_000 * NS_PER_MS;

#[derive(Default)]
pub struct Rates {
    full_at_ns: BTreeMap<u128, u128>,
    /// By client and address: about the last second's worth, in thousandths.
    taken: BTreeMap<(u128, u128), u128>,
}

impl Rates {
    /// How much the flow may add now. A heavy address or connection leaves some of the bucket to the
    /// client's others: an eighth of what the address has lately taken, and of what the connection
    /// has `held`, both with what it adds.
    pub fn allowed(&self, flow: Flow, rate: Option<u32>, held: usize, now_ms: u64) -> usize {
        let Some(rate) = rate else { return usize::MAX };
        let room = 8 * self.thousandths(flow.client, rate, now_ms);
        (room.saturating_sub(self.taken(flow) + held as u128 * 1_000) / 10_000) as usize
    }

    /// How much the client's bucket holds now, in thousandths.
    fn thousandths(&self, client: u128, rate: u32, now_ms: u64) -> u128 {
        let now_ns = u128::from(now_ms) * NS_PER_MS;
        let used_ns = self.full_at_ns.get(&client).map_or(0, |at| at.saturating_sub(now_ns));
        (DEPTH_MS * NS_PER_MS).saturating_sub(used_ns) * u128::from(rate) / NS_PER_MS
    }

    /// How much the flow's address has lately taken, in thousandths.
    fn taken(&self, Flow { client, address, .. }: Flow) -> u128 {
        self.taken.get(&(client, address)).copied().unwrap_or(0)
    }

    pub fn take(
        &mut self,
        Flow { client, address, .. }: Flow,
        rate: u32,
        count: usize,
        now_ms: u64,
    ) {
        let taken = self.taken.entry((client, address)).or_default();
        *taken = (*taken + count as u128 * 1_000).min(u128::from(rate) * 1_000);
        let full_at_ns = self.full_at_ns.entry(client).or_default();
        let from_ns = (*full_at_ns).max(u128::from(now_ms) * NS_PER_MS);
        *full_at_ns = from_ns + count as u128 * NS_PER_S / u128::from(rate.max(1));
    }

    /// Forgets full buckets, and as much of what was taken as `passed_ms` is of a second.
    pub fn forget(&mut self, passed_ms: u64, now_ms: u64) {
        let kept_ms = u128::from(1_000_u64.saturating_sub(passed_ms));
        self.taken.values_mut().for_each(|taken| *taken = *taken * kept_ms / 1_000);
        self.taken.retain(|_, taken| *taken > 0);
        self.full_at_ns.retain(|_, at_ns| *at_ns > u128::from(now_ms) * NS_PER_MS);
    }
}
