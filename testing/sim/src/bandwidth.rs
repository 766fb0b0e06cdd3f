//! Limited bandwidth. Each host has an uplink and a downlink, which its connections share as TCP
//! connections do in the long run: equally, with what one cannot use going to the others. So a vote
//! does not wait behind bulk data, and one bundle waits for all before it on its own connection.
//! There is no loss and no slow start, and a sender's queue has no bound.

use std::collections::{BTreeMap, VecDeque};

use larkspur_proof::codec::Codec;
use larkspur_protocol::Message;

/// About what framing, TLS, TCP and IP add to a small message.
const HEADER_BYTES: u64 = 80;

/// One direction of one of a link's two connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Connection {
    pub from: usize,
    pub to: usize,
    pub is_bulk: bool,
}

pub struct Bandwidth<T> {
    bytes_per_ms: u64,
    hosts: usize,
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
    pub fn new(mbit: u64, hosts: usize) -> Self {
        Self { bytes_per_ms: mbit * 1_000 / 8, hosts, queues: BTreeMap::new() }
    }

    pub fn push(&mut self, connection: Connection, bytes: u64, item: T) {
        self.queues.entry(connection).or_default().push_back((bytes, item));
    }

    /// Drops all that one host has yet to send another.
    pub fn close(&mut self, from: usize, to: usize) {
        self.queues.retain(|connection, _| (connection.from, connection.to) != (from, to));
    }

    /// Sends for a millisecond, and returns what is complete. In each pass a connection gets the
    /// smaller of its shares at its two ends, until a pass moves nothing.
    pub fn advance(&mut self) -> Vec<(Connection, T)> {
        let mut complete = Vec::new();
        // The uplinks come first, and then the downlinks.
        let mut left = vec![self.bytes_per_ms; 2 * self.hosts];
        let ends = |connection: &Connection| [connection.from, self.hosts + connection.to];
        let mut active = Vec::from_iter(&mut self.queues);
        while !active.is_empty() {
            let mut users = vec![0; left.len()];
            active.iter().flat_map(|(it, _)| ends(it)).for_each(|end| users[end] += 1);
            let shares = Vec::from_iter(left.iter().zip(users).map(|(left, n)| left / n.max(1)));
            active.retain_mut(|(connection, queue)| {
                let [up, down] = ends(connection);
                let share = shares[up].min(shares[down]);
                let sent = drain(queue, share, |item| complete.push((**connection, item)));
                (left[up], left[down]) = (left[up] - sent, left[down] - sent);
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
        let (mut bandwidth, mut ends_ms) = (Bandwidth::new(8, 4), vec![0; transfers.len()]);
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
    fn an_uplink_and_a_downlink_are_each_shared_equally() {
        assert_eq!(ends_ms(&[(0, 1, true, 5_000), (0, 2, true, 10_000)]), [10, 15]);
        assert_eq!(ends_ms(&[(1, 0, true, 5_000), (2, 0, true, 10_000)]), [10, 15]);
        assert_eq!(ends_ms(&[(0, 1, true, 5_000), (1, 0, true, 5_000)]), [5, 5]);
    }
}
