//! When a stream tells its client that this member still works.
//!
//! A heartbeat says that the replica is running, and has just heard from f other members that
//! read its payloads. So a member that is frozen, or cut off with up to f-1 others, falls silent, and
//! one that only waits for a new leader does not. A stream sends them only while it owes an answer:
//! an idle one costs nothing.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use larkspur_proof::{Committee, MemberId};
use tokio::time::Instant;

/// A replica with work to do pings each peer that it has not heard for this long.
const CONTACT_LASTS: Duration = Duration::from_millis(100);

/// When the replica last handled a message from each peer.
pub(super) struct Contact {
    started_at: Instant,
    /// Until when each peer counts as heard, in milliseconds from `started_at`.
    heard_until_ms: Vec<AtomicU64>,
}

impl Contact {
    pub(super) fn new() -> Self {
        let heard_until_ms = (0..Committee::MAX_SIZE).map(|_| AtomicU64::default()).collect();
        Self { started_at: Instant::now(), heard_until_ms }
    }

    pub(super) fn heard_from(&self, peer: MemberId, at: Instant) {
        let until_ms = (at + CONTACT_LASTS - self.started_at).as_millis() as u64;
        self.heard_until_ms[peer.index()].store(until_ms, Relaxed);
    }

    pub(super) fn is_in_touch(&self, committee: &Committee, now: Instant) -> bool {
        let now_ms = (now - self.started_at).as_millis() as u64;
        let heard = self.heard_until_ms.iter().filter(|until_ms| until_ms.load(Relaxed) > now_ms);
        heard.count() >= committee.max_faulty()
    }
}
