//! What every component works with: the configuration, time, randomness and the network.

use std::sync::Arc;

use larkspur_proof::{Committee, MemberId, MemberSet};
use larkspur_safety::Misbehaviour;
use rand_chacha::{ChaCha20Rng, rand_core::Rng};

use crate::{
    Load, Recipient, Tuning,
    cadence::Cadence,
    clock::Clock,
    disk::SyncTimer,
    distance::{Distance, MOST_TIMES},
    final_demand::FinalDemand,
    manifest_mode::ManifestMode,
    message::NonVoting,
    outbox::Outbox,
    pace::Pace,
    peers::{Buckets, Peers},
    readiness::Readiness,
    relief::Relief,
    scale::Scale,
    sync::{Aside, LogRate},
    tuning::LARGE_COMMITTEE,
    volunteering::Volunteering,
};

/// Holds nothing about blocks, views or the log.
pub struct Context {
    pub committee: Arc<Committee>,
    pub me: MemberId,
    pub tuning: Tuning,
    pub clock: Clock,
    pub rng: ChaCha20Rng,
    pub pace: Pace,
    pub cadence: Cadence,
    pub final_demand: FinalDemand,
    pub disk: SyncTimer,
    pub scale: Scale,
    pub log_rate: LogRate,
    pub manifest_mode: ManifestMode,
    pub aside: Aside,
    /// The round trip within which a quorum has lately answered. Byzantine members cannot lengthen it.
    pub round_trip_ms: u64,
    pub distance: Distance,
    /// Whether the member has more to go by than disks that may all be old (R19).
    pub is_informed: bool,
    pub peers: Peers,
    pub readiness: Readiness,
    pub relief: Relief,
    /// The lanes whose payloads this member has volunteered to hold (K6).
    pub held_lanes: Volunteering,
    pub buckets: Buckets,
    pub outbox: Outbox,
}

impl Context {
    /// Bans peers that have sent what no honest member sends (F5).
    pub fn blame(&mut self, Misbehaviour { members, what }: Misbehaviour) {
        for peer in members.iter() {
            self.peers.ban(peer, self.clock.now_ms);
            self.outbox.blame(peer, what);
        }
    }

    /// Serves blocks or contents of this size, if the peer's bucket for serving allows it (F4).
    pub fn serve(&mut self, to: MemberId, bytes: usize, message: NonVoting) {
        if self.buckets.servable().contains(to) {
            self.buckets.on_served(to, bytes);
            self.outbox.send(Recipient::One(to), message);
        }
    }

    /// Whether to broadcast what has been ready since `since_ms`: with another broadcast, or alone
    /// once it has waited `wait_ms`.
    pub fn should_broadcast(&self, since_ms: u64, wait_ms: u64) -> bool {
        self.outbox.is_broadcasting() || self.clock.passed(since_ms, wait_ms)
    }

    /// The longest that a message waits for another that is about to leave.
    pub fn linger_ms(&self) -> u64 {
        self.pace.stretch(self.tuning.linger_ms)
    }

    /// The tick (Q1): the longest that a transaction waits for its bundle, and that a message which
    /// is not urgent waits for the next block's.
    pub fn tick_ms(&self) -> u64 {
        self.pace.stretch(self.tuning.bundle_ms + self.tuning.linger_ms)
    }

    /// The least time between blocks that are not full.
    pub fn block_ms(&self) -> u64 {
        self.pace.stretch(self.tuning.block_ms)
    }

    /// Whether blocks are streaming (Q1), so that work can wait for the next.
    pub fn is_streaming(&self) -> bool {
        self.cadence.is_streaming(self.clock.now_ms, self.block_ms())
    }

    /// Large blocks (E7): what a full block holds under the present load, and at this distance.
    pub fn full_block(&self) -> Load {
        let (grown, times) = (self.scale.full_block(self.clock.now_ms), self.headroom() as usize);
        self.distance.scale_block(Load {
            transactions: grown.transactions.max(times * Load::BASE_BLOCK.transactions),
            bytes: grown.bytes.max(times * Load::BASE_BLOCK.bytes),
        })
    }

    /// How many times the usual block and window the committee is taken to carry, without having shown it.
    /// Fewer copies gain nothing below a high load, so a network that chooses them expects one.
    pub fn headroom(&self) -> u64 {
        let usual = if self.committee.has_fewer_copies() { MOST_TIMES } else { 1 };
        self.tuning.headroom.unwrap_or(usual).clamp(1, MOST_TIMES)
    }

    /// Whether the load has lately been high enough for blocks to grow.
    pub fn is_load_high(&self) -> bool {
        self.scale.full_block(self.clock.now_ms) != Load::BASE_BLOCK
    }

    /// Whether this member acknowledges and votes with manifests in place of bundles (J1).
    pub fn takes_manifests(&self) -> bool {
        self.committee.has_fewer_copies() && self.manifest_mode.is_on(self.clock.now_ms)
    }

    /// Whether it tells most peers of small bundles only if those are late (L13).
    pub fn defers_acknowledgements(&self) -> bool {
        self.tuning.defer_acknowledgements.unwrap_or(self.committee.size() > LARGE_COMMITTEE)
    }

    /// Whether it acknowledges the manifests of one lane.
    pub fn takes_manifests_of(&self, lane: MemberId) -> bool {
        self.takes_manifests() && !self.held_lanes.includes(lane, self.clock.now_ms)
    }

    /// Optimistic proposals (L8): the most that Byzantine lanes can make a leader serve to every voter.
    /// Headroom does not raise it before a high load has begun.
    pub fn optimistic_bytes(&self) -> usize {
        let earned = self.distance.scale_block(self.scale.full_block(self.clock.now_ms));
        if self.takes_manifests() { self.full_block().bytes / 2 } else { earned.bytes / 2 }
    }

    /// Whether a peer is reachable, and says that it has caught up.
    pub fn is_working(&self, peer: MemberId) -> bool {
        self.peers.is_working(peer, self.clock.now_ms)
    }

    /// The members that are working, and not frozen (T9).
    pub fn responsive(&self) -> MemberSet {
        let working = self.committee.ids().filter(|&it| self.is_working(it));
        MemberSet::from_iter(working).difference(self.peers.frozen)
    }

    /// What disks as slow as this member's would add to a commit: two syncs, each behind another.
    /// Timers allow for it, as a view change would only make members write the same bundles again.
    pub fn disk_delay_ms(&self) -> u64 {
        4 * self.disk.sync_ms(self.clock.now_ms)
    }
}

/// One of `members`, at random.
pub fn pick(rng: &mut ChaCha20Rng, members: MemberSet) -> Option<MemberId> {
    members.iter().nth(rng.next_u32() as usize % members.len().max(1))
}
