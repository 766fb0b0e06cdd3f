//! One token bucket for each peer, which bounds what it can make this member read, check and serve.
//!
//! A token is a byte. All that a peer sends takes tokens, and what turns out to be useful is
//! refunded, so the rate has to cover only waste. A wrong judgement costs time, never safety.

use larkspur_chain::{BundleRef, Load};
use larkspur_proof::{Batch, Committee, MemberId, MemberSet, codec::Codec};

use crate::{Message, clock::Clock};

/// The least that a message costs.
const MESSAGE_TOKENS: usize = 2 << 10;
/// Verifying a timeout, or making a report. A Byzantine member can call for either without end.
pub const PROOF_TOKENS: usize = 32 << 10;
/// A new link: a handshake, and forgetting and repeating acknowledgements.
pub const LINK_TOKENS: usize = 512 << 10;
/// The most that an honest member says of one block: a proposal, a vote, an order vote, its
/// commit, a share, a claim for each of its four checks, and acknowledgements with three of those.
const BLOCK_TOKENS: usize = 12 * MESSAGE_TOKENS;
/// Serving is cheaper than reading, as nothing is decoded or hashed.
const SERVED_BYTES_PER_TOKEN: usize = 4;
/// More than an honest member wastes: pings, requests, and what it repeats for a stuck lane (L4).
const WASTE_TOKENS_PER_MS: usize = 2_000;
/// A new link repeats the peer's whole lane. The rate allows for that once in this time.
const RELINK_MS: usize = 10_000;
/// Refunds add up to at most this much, which is more than a peer's queue and socket hold.
const MAX_TOKENS: i64 = 256 << 20;
/// How long a peer with an empty bucket is not read.
const THROTTLE_MS: u64 = 1_000;

#[derive(Clone)]
struct Bucket {
    tokens: i64,
    throttled_until_ms: Option<u64>,
}

pub struct Buckets {
    buckets: Vec<Bucket>,
    capacity: i64,
    tokens_per_ms: usize,
    refilled_ms: u64,
}

impl Buckets {
    pub fn new(committee: &Committee, now_ms: u64) -> Self {
        let lane_bytes = Load::lane_limit(committee).bytes;
        // Each half holds a full lane, and two blocks for all else that is on its way.
        let capacity = 2 * (lane_bytes + 2 * Load::BLOCK_LIMIT.bytes) as i64;
        Self {
            buckets: vec![Bucket { tokens: capacity, throttled_until_ms: None }; committee.size()],
            capacity,
            tokens_per_ms: WASTE_TOKENS_PER_MS + lane_bytes / RELINK_MS,
            refilled_ms: now_ms,
        }
    }

    /// Costs (F1): takes tokens for work that a peer has caused. The bucket may go negative.
    pub fn take(&mut self, peer: MemberId, tokens: usize) {
        self.buckets[peer.index()].tokens -= tokens as i64;
    }

    /// Only messages that are rare, or small, are encoded again to learn their length.
    pub fn on_message(&mut self, from: MemberId, message: &Message) {
        let bytes = match message {
            Message::Bundle(bundle) | Message::FetchedBundle(_, bundle) => bundle.load().bytes,
            Message::Acknowledgements(it) => size_of_val(&*it.held) + size_of_val(&*it.overdue),
            Message::Vote(_) | Message::Share(..) => 0,
            Message::Batch(batch) => batch_bytes(batch),
            _ => message.to_bytes().len(),
        };
        self.take(from, bytes.max(MESSAGE_TOKENS));
    }

    pub fn on_served(&mut self, peer: MemberId, bytes: usize) {
        self.take(peer, (bytes / SERVED_BYTES_PER_TOKEN).max(MESSAGE_TOKENS));
    }

    /// Refunds (F2): pays for a message of this size that was wanted, whether or not it has come.
    pub fn refund(&mut self, peer: MemberId, bytes: usize) {
        let tokens = &mut self.buckets[peer.index()].tokens;
        *tokens = (*tokens + bytes.max(MESSAGE_TOKENS) as i64).min(MAX_TOKENS);
    }

    /// Refunds a sequenced block's bundles to their lanes. Every peer may also have proposed,
    /// acknowledged, reported and asked for each of them, and have had to fetch half.
    pub fn on_sequenced(&mut self, names: &[BundleRef]) {
        names.iter().for_each(|name| self.refund(name.lane, name.load.bytes));
        let bytes: usize = names.iter().map(|name| name.load.bytes.max(MESSAGE_TOKENS)).sum();
        self.refill(BLOCK_TOKENS + 4 * size_of_val(names) + bytes / 2 / SERVED_BYTES_PER_TOKEN);
    }

    /// A batch from elsewhere does not say whose bundles it was made of, so all are refunded.
    pub fn on_adopted(&mut self) {
        for peer in 0..self.buckets.len() as u8 {
            self.refund(MemberId(peer), Load::BLOCK_LIMIT.bytes);
        }
    }

    /// A view that fails calls for a timeout, two reports, and a block that is never sequenced.
    pub fn on_failed_view(&mut self) {
        self.refill(3 * PROOF_TOKENS + BLOCK_TOKENS);
    }

    /// Unlike a refund, this stops at the capacity, so that it cannot be saved up for a flood.
    fn refill(&mut self, added: usize) {
        for Bucket { tokens, .. } in &mut self.buckets {
            *tokens += (self.capacity - *tokens).clamp(0, added as i64);
        }
    }

    /// Throttling (F3): refills the buckets, and throttles the peers whose buckets are negative.
    /// Any peer may already have sent the `behind_blocks` that this member has yet to sequence.
    pub fn step(&mut self, clock: &Clock, behind_blocks: u64) {
        let passed_ms = clock.now_ms - std::mem::replace(&mut self.refilled_ms, clock.now_ms);
        self.refill(passed_ms as usize * self.tokens_per_ms);
        let advance = behind_blocks.min(u32::MAX.into()) as i64 * Load::BLOCK_LIMIT.bytes as i64;
        for Bucket { tokens, throttled_until_ms } in &mut self.buckets {
            let is_read = throttled_until_ms.is_none_or(|until_ms| clock.passed(until_ms, 0));
            if is_read && *tokens + advance < 0 {
                *throttled_until_ms = Some(clock.now_ms + THROTTLE_MS);
                clock.wake_in(THROTTLE_MS);
            }
        }
    }

    /// The peers that are not to be read.
    pub fn throttled(&self) -> MemberSet {
        self.select(|it| it.throttled_until_ms > Some(self.refilled_ms))
    }

    /// Those, and the ones that have only just been read again. They count as silent, so that
    /// nobody waits for a flooder to lead, check or serve.
    pub fn lately_throttled(&self) -> MemberSet {
        self.select(|it| it.throttled_until_ms > Some(self.refilled_ms.saturating_sub(THROTTLE_MS)))
    }

    /// Serving (F4): the peers whose buckets are at least half full. Only they are served blocks,
    /// contents and batches, so that asking throttles nobody.
    pub fn servable(&self) -> MemberSet {
        self.select(|it| it.tokens >= self.capacity / 2)
    }

    fn select(&self, is_in: impl Fn(&Bucket) -> bool) -> MemberSet {
        let peers = (0..).map(MemberId).zip(&self.buckets);
        peers.filter(|(_, bucket)| is_in(bucket)).map(|(peer, _)| peer).collect()
    }
}

fn batch_bytes(batch: &Batch) -> usize {
    let entries = batch.entries.transactions().iter().map(|tx| tx.bytes().len());
    let head_bytes = batch.certified.to_bytes().len() + batch.checkpoint.len();
    head_bytes + size_of_val(batch.entries.voids()) + entries.sum::<usize>()
}

#[cfg(test)]
mod tests;
