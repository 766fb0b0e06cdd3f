//! What a replica tells its process about itself.

use super::Replica;
use crate::{
    Footprint, Reason, Status,
    lag::{is_voting, lacks_voted_blocks},
    peers::PeerSpeed,
};

impl Replica {
    /// The member's status, as of its last step.
    pub fn status(&self) -> Status {
        let Self { cx, safety, .. } = self;
        let refusing = if !is_voting(cx, safety) || self.mempool.has_gap() {
            Some(Reason::CatchingUp)
        } else if self.is_stalled() || !self.joining.is_in_sync(safety) {
            Some(Reason::Stalled)
        } else {
            safety.log().is_segment_full().then_some(Reason::SegmentFull)
        };
        let window = self.mempool.window();
        Status {
            refusing,
            fresh_until_ms: self.time.fresh_until_ms(cx, safety),
            complete_at_ms: self.time.complete_at_ms(safety),
            is_quorum_recovering: self.lost_quorum.is_lost(cx),
            voting: is_voting(cx, safety) && !(self.is_stalled() && lacks_voted_blocks(safety)),
            last_owed: safety.last_owed(),
            abstaining: !safety.signer().takes_part_in(self.voter.view()),
            is_informed: cx.is_informed,
            view: self.voter.view(),
            leader: self.voter.leader(),
            connected: cx.peers.linked(),
            throttled: cx.buckets.throttled(),
            servable: cx.buckets.servable(),
            lane: self.mempool.lane_load(),
            lane_share: self.mempool.lane_share(cx, self.time.round_trip_ms()),
            backlog_limit: self.mempool.backlog_limit(cx, self.queue_ms()),
            expiry_horizon_ms: self
                .time
                .agreed_ms(cx)
                .saturating_add(self.mempool.lane_delay_ms(cx)),
            window: window.size(),
            queue_ms: window.queue_ms(),
            own_queues_ms: self.queues_ms(),
            block_ms: cx.pace.stretch(cx.tuning.block_ms),
            qc_height: safety.signer().high_qc().ballot.block.height,
            committed: safety.committed_state().ballot.block.height,
            derived: safety.log().last().height,
            indexed: safety.indexed_height(),
            derived_ahead: safety.log().last().height.plus(safety.derived_ahead().len() as u64),
            certified: safety.log().certified_height(),
            absorbed: safety.tree().root().round,
            fallback_checks: self.checker.fallbacks(),
            failed_views: self.pacemaker.failed_views(),
            deadline_ms: self.pacemaker.deadline_ms(),
            backoff_ms: self.pacemaker.backoff_ms(),
            clock_ahead_ms: i128::from(cx.clock.unix_ms) - i128::from(self.time.agreed_ms(cx)),
            is_clock_disputed: self.time.undisputed_ms(cx).is_none(),
        }
    }

    /// How fast each member is, by its number, as of the last step.
    pub fn peer_speeds(&self) -> Vec<PeerSpeed> {
        PeerSpeed::of_all(&self.cx, &self.pacemaker)
    }

    /// Whether a roll call has told the member whom to follow (R15).
    pub fn knows_survivors(&self) -> bool {
        self.safety.knows_survivors()
    }

    /// How much the member holds in memory of all that its peers can add to.
    pub fn footprint(&self) -> Footprint {
        Footprint {
            blocks: self.safety.tree().size() + self.fetcher.missing_blocks(),
            bundles: self.mempool.longest_queue(),
            uncertified: self.safety.log().uncertified().len(),
            unsynced: self.safety.writes().backlog(),
        }
    }

    /// How long work waits for this member's CPU or disk (L6).
    pub(super) fn queue_ms(&self) -> u64 {
        self.queues_ms().into_iter().fold(0, u64::max)
    }

    fn queues_ms(&self) -> [u64; 3] {
        let now_ms = self.cx.clock.now_ms;
        [self.checker.queue_ms(now_ms), self.jobs.queue_ms(now_ms), self.cx.disk.queue_ms(now_ms)]
    }
}
