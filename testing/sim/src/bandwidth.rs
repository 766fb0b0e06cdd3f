//! Limited bandwidth. Each host has an uplink and a downlink, which its connections share as TCP
//! connections do in the long run: equally, with what one cannot use going to the others. So a vote
//! does not wait behind bulk data, and one bundle waits for all before it on its own connection.
//! There is no loss, slow start is optional, and a sender's queue has no bound.

use std::collections::{BTreeMap, VecDeque};

use larkspur_proof::codec::Codec;
use larkspur_protocol::Message;

/// About what framing, TLS, TCP and IP add to a small message.
const HEADER_BYTES: u64 = 80;
/// What a cold connection carries in a second: ten packets in each round trip of 50 ms.
const COLD_BYTES_PER_S: u64 = 300_000;
/// Its rate grows only while more than this time's worth waits, as TCP's window grows only while it is full.
const FULL_MS: u64 = 20;

/// One direction of one of a link's two connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Connection {
    pub from: usize,
    pub to: usize,
    pub is_bulk: bool,
}

pub struct Bandwidth<T> {
    /// For each host.
    bytes_per_ms: Vec<u64>,
    /// The hosts that have less for now, each with its own bytes in a millisecond.
    slow_hosts: Vec<(usize, u64)>,
    slow_start_ms: u64,
    /// With a slow start, the bytes a second that each connection for payloads has come to.
    rates: BTreeMap<Connection, u64>,
    /// What each busy connection has to send, each with the bytes that are left of it.
    queues: BTreeMap<Connection, VecDeque<(u64, T)>>,
}

pub fn wire_bytes(message: &Message) -> u64 {
    let bytes = match message {
        Message::Bundle(bundle) | Message::FetchedBundle(_, bundle) => bundle.bytes().len(),
        _ => message.to_bytes().len(),
    };
    HEADER_BYTES + bytes as u64
}

impl<T> Bandwidth<T> {
    /// Takes each host's Mbit/s.
    pub fn new(mbit: impl IntoIterator<Item = u64>) -> Self {
        Self {
            bytes_per_ms: mbit.into_iter().map(|mbit| mbit * 1_000 / 8).collect(),
            slow_hosts: Vec::new(),
            slow_start_ms: 0,
            rates: BTreeMap::new(),
            queues: BTreeMap::new(),
        }
    }

    /// See [`crate::Machines::slow_start_ms`].
    pub fn with_slow_start(self, slow_start_ms: u64) -> Self {
        Self { slow_start_ms, ..self }
    }

    /// Gives these hosts so many Mbit/s each, and all others what they began with.
    pub fn set_slow_hosts(&mut self, hosts: impl Iterator<Item = (usize, u64)>) {
        self.slow_hosts = hosts.map(|(host, mbit)| (host, mbit * 1_000 / 8)).collect();
    }

    /// The most that each busy connection's own congestion window lets it send in this millisecond.
    fn allowances(&mut self) -> Vec<u64> {
        let allowance = |(connection, queue): (&Connection, &VecDeque<(u64, T)>)| {
            if self.slow_start_ms == 0 || !connection.is_bulk {
                return u64::MAX;
            }
            let per_s = self.rates.entry(*connection).or_insert(COLD_BYTES_PER_S);
            if queue.iter().map(|(bytes, _)| bytes).sum::<u64>() > *per_s * FULL_MS / 1_000 {
                *per_s += *per_s / self.slow_start_ms;
            }
            *per_s / 1_000
        };
        self.queues.iter().map(allowance).collect()
    }

    pub fn push(&mut self, connection: Connection, bytes: u64, item: T) {
        self.queues.entry(connection).or_default().push_back((bytes, item));
    }

    /// Drops all that one host has yet to send another.
    pub fn close(&mut self, from: usize, to: usize) {
        self.queues.retain(|connection, _| (connection.from, connection.to) != (from, to));
        self.rates.remove(&Connection { from, to, is_bulk: true });
    }

    /// Sends for a millisecond, and returns what is complete. In each pass a connection gets the
    /// smaller of its shares at its two ends, until a pass moves nothing.
    pub fn advance(&mut self) -> Vec<(Connection, T)> {
        let mut complete = Vec::new();
        // The uplinks come first, and then the downlinks.
        let mut left = self.bytes_per_ms.repeat(2);
        let hosts = self.bytes_per_ms.len();
        for &(host, bytes) in &self.slow_hosts {
            (left[host], left[hosts + host]) = (bytes, bytes);
        }
        let ends = |connection: &Connection| [connection.from, hosts + connection.to];
        let allowances = self.allowances();
        let mut active = Vec::from_iter(self.queues.iter_mut().zip(allowances));
        while !active.is_empty() {
            let mut users = vec![0; left.len()];
            active.iter().flat_map(|((it, _), _)| ends(it)).for_each(|end| users[end] += 1);
            let shares = Vec::from_iter(left.iter().zip(users).map(|(left, n)| left / n.max(1)));
            active.retain_mut(|((connection, queue), allowance)| {
                let [up, down] = ends(connection);
                let share = shares[up].min(shares[down]).min(*allowance);
                let sent = drain(queue, share, |item| complete.push((**connection, item)));
                (left[up], left[down]) = (left[up] - sent, left[down] - sent);
                *allowance -= sent;
                sent > 0 && !queue.is_empty()
            });
        }
        self.queues.retain(|_, queue| !queue.is_empty());
        complete
    }
}

/// Takes up to `most` bytes from the front of a queue, and returns how many it took.
fn drain<T>(queue: &mut VecDeque<(u64, T)>, most: u64, mut on_complete: impl FnMut(T)) -> u64 {
    let mut left = most;
    while let Some((bytes, item)) = queue.pop_front_if(|(bytes, _)| *bytes <= left) {
        left -= bytes;
        on_complete(item);
    }
    if let Some((bytes, _)) = queue.front_mut() {
        *bytes -= std::mem::take(&mut left);
    }
    most - left
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When each of these transfers ends at 1,000 bytes a millisecond, if all begin at once.
    fn ends_ms(transfers: &[(usize, usize, bool, u64)]) -> Vec<u64> {
        let (mut bandwidth, mut ends_ms) = (Bandwidth::new([8; 4]), vec![0; transfers.len()]);
        for (nth, &(from, to, is_bulk, bytes)) in transfers.iter().enumerate() {
            bandwidth.push(Connection { from, to, is_bulk }, bytes, nth);
        }
        for now_ms in 1..100 {
            bandwidth.advance().into_iter().for_each(|(_, nth)| ends_ms[nth] = now_ms);
        }
        ends_ms
    }

    #[test]
    fn a_small_message_waits_for_its_own_connection_only() {
        let transfers = [(0, 1, true, 9_800), (0, 1, true, 100), (0, 1, false, 100)];
        assert_eq!(ends_ms(&transfers), [10, 10, 1]);
    }

    #[test]
    fn a_cold_connection_takes_longer_for_its_first_megabyte_than_for_its_second() {
        let mut bandwidth = Bandwidth::new([1_000; 2]).with_slow_start(100);
        let connection = Connection { from: 0, to: 1, is_bulk: true };
        (0..2).for_each(|_| bandwidth.push(connection, 1_000_000, ()));
        let ends_ms = Vec::from_iter((1..1_000_u64).filter(|_| !bandwidth.advance().is_empty()));
        // 300 bytes a millisecond that grow e-fold in 100 ms come to these after 100 ln(1 + bytes / 30,000) ms.
        assert!(ends_ms[0].abs_diff(354) < 5 && ends_ms[1].abs_diff(422) < 5, "{ends_ms:?}");
    }

    #[test]
    fn an_uplink_and_a_downlink_are_each_shared_equally() {
        assert_eq!(ends_ms(&[(0, 1, true, 5_000), (0, 2, true, 10_000)]), [10, 15]);
        assert_eq!(ends_ms(&[(1, 0, true, 5_000), (2, 0, true, 10_000)]), [10, 15]);
        assert_eq!(ends_ms(&[(0, 1, true, 5_000), (1, 0, true, 5_000)]), [5, 5]);
    }
}
