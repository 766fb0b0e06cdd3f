//! Two token buckets for each peer. One bounds what it can make this member read and check, and the
//! other what it is served.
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
const LINK_TOKENS: usize = 512 << 10;
/// The most that an honest member says of one block: a proposal, a vote, an order vote, its
/// commit, two shares, a claim for each of its four checks, and acknowledgements with three of those.
const BLOCK_TOKENS: usize = 13 * MESSAGE_TOKENS;
/// Acknowledgements and requests grow with the load, but stay far below an eighth of it.
const LOG_BYTES_PER_TOKEN: usize = 8;
/// The peers that are being served share this rate: 64 MiB a second.
const SERVED_BYTES_PER_MS: usize = (64 << 20) / 1_000;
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
    /// Until when its newest link may be repeating its lane. `None` before the first, which repeats
    /// nothing.
    repeats_until_ms: Option<u64>,
    /// The bucket for serving.
    servable_bytes: i64,
}

pub struct Buckets {
    buckets: Vec<Bucket>,
    capacity: i64,
    serving_capacity: i64,
    lane_bytes: usize,
    max_faulty: usize,
    /// How many members a quorum can do without.
    spare_members: usize,
    refilled_ms: u64,
}

impl Buckets {
    pub fn new(committee: &Committee, now_ms: u64) -> Self {
        let lane_bytes = Load::lane_limit(committee).bytes;
        // A full lane, and four blocks for all else that is on its way.
        let capacity = (lane_bytes + 4 * Load::BASE_BLOCK.bytes) as i64;
        let serving_capacity = (lane_bytes + 2 * Load::BASE_BLOCK.bytes) as i64;
        let full = Bucket {
            tokens: capacity,
            throttled_until_ms: None,
            repeats_until_ms: None,
            servable_bytes: serving_capacity,
        };
        Self {
            buckets: vec![full; committee.size()],
            capacity,
            serving_capacity,
            lane_bytes,
            max_faulty: committee.max_faulty(),
            spare_members: committee.size() - committee.quorum(),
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
            // It is held as its bundle would be, and refunded alike.
            Message::Manifest(manifest) => manifest.name().load.bytes,
            Message::Acknowledgements(it) => {
                [&it.held, &it.manifests, &it.overdue].map(|it| size_of_val(&it[..])).iter().sum()
            }
            Message::Vote(_) | Message::Share(..) | Message::EarlyShare(..) => 0,
            Message::Batch(batch) => batch_bytes(batch),
            _ => message.to_bytes().len(),
        };
        self.take(from, bytes.max(MESSAGE_TOKENS));
    }

    pub fn on_served(&mut self, peer: MemberId, bytes: usize) {
        self.buckets[peer.index()].servable_bytes -= bytes.max(MESSAGE_TOKENS) as i64;
    }

    pub fn on_link_up(&mut self, peer: MemberId, now_ms: u64) {
        self.take(peer, LINK_TOKENS);
        let until_ms = &mut self.buckets[peer.index()].repeats_until_ms;
        *until_ms = Some(until_ms.map_or(0, |_| now_ms + RELINK_MS as u64));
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
        self.refill(BLOCK_TOKENS + 4 * size_of_val(names) + bytes / LOG_BYTES_PER_TOKEN);
        self.refill_serving(bytes / 2);
    }

    /// A batch from elsewhere does not say whose bundles it was made of, so all are refunded.
    pub fn on_adopted(&mut self, bytes: usize) {
        for peer in 0..self.buckets.len() as u8 {
            self.refund(MemberId(peer), bytes.max(Load::BASE_BLOCK.bytes));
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

    fn refill_serving(&mut self, added: usize) {
        for Bucket { servable_bytes, .. } in &mut self.buckets {
            *servable_bytes = (*servable_bytes + added as i64).min(self.serving_capacity);
        }
    }

    /// Refills the buckets, and decides whom to throttle.
    pub fn step(&mut self, clock: &Clock, behind_blocks: u64, absent: MemberSet) {
        let passed_ms = clock.now_ms - std::mem::replace(&mut self.refilled_ms, clock.now_ms);
        self.refill(passed_ms as usize * (WASTE_TOKENS_PER_MS + self.lane_bytes / RELINK_MS));
        // Of more than f + 1 askers, most are honest, so a share does not shrink any further.
        let askers = self.select(|it| it.servable_bytes < self.serving_capacity).len();
        let shares = askers.clamp(1, self.max_faulty + 1);
        self.refill_serving(passed_ms as usize * SERVED_BYTES_PER_MS / shares);
        self.throttle(clock, behind_blocks, absent);
    }

    /// Throttling (F3): throttles the peers whose buckets are negative, but leaves a quorum to be
    /// read. Any peer may already have sent the `behind_blocks` that this member has yet to sequence.
    fn throttle(&mut self, clock: &Clock, behind_blocks: u64, absent: MemberSet) {
        let behind = behind_blocks.min(u32::MAX.into()) as i64 * Load::BASE_BLOCK.bytes as i64;
        for Bucket { tokens, throttled_until_ms, repeats_until_ms, .. } in &mut self.buckets {
            let is_read = throttled_until_ms.is_none_or(|until_ms| clock.passed(until_ms, 0));
            let repeated = if *repeats_until_ms > Some(clock.now_ms) { self.lane_bytes } else { 0 };
            if is_read && *tokens + behind + (repeated as i64) < 0 {
                *throttled_until_ms = Some(clock.now_ms + THROTTLE_MS);
                clock.wake_in(THROTTLE_MS);
            }
        }

        // A peer that is not read seems absent for that reason alone.
        let absent = MemberSet(absent.0 & !self.lately_throttled().0);
        let mut throttled = Vec::from_iter(self.throttled().iter());
        throttled.sort_by_key(|peer| self.buckets[peer.index()].tokens);
        for needed in throttled.into_iter().skip(self.spare_members.saturating_sub(absent.len())) {
            let bucket = &mut self.buckets[needed.index()];
            (bucket.tokens, bucket.throttled_until_ms) = (bucket.tokens.max(-behind), None);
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

    /// Serving (F4): the peers that may be served blocks, contents and batches. Their buckets for
    /// serving hold a full bundle at least.
    pub fn servable(&self) -> MemberSet {
        let has_room = self.select(|it| it.servable_bytes >= Load::BUNDLE_LIMIT.bytes as i64);
        MemberSet(has_room.0 & !self.throttled().0)
    }

    fn select(&self, is_in: impl Fn(&Bucket) -> bool) -> MemberSet {
        let peers = (0..).map(MemberId).zip(&self.buckets);
        peers.filter(|(_, bucket)| is_in(bucket)).map(|(peer, _)| peer).collect()
    }
}

fn batch_bytes(batch: &Batch) -> usize {
    let head_bytes = batch.certified.to_bytes().len() + batch.checkpoint.len();
    head_bytes + size_of_val(batch.entries.voids()) + batch.data_bytes()
}

#[cfg(test)]
mod tests;
