//! The stages of a step that watch the peers and the leader.

use larkspur_proof::MemberId;

use super::Replica;
use crate::{
    Deputy, Load, Recipient,
    context::Context,
    disk::is_backed_up,
    lag::{is_caught_up, is_voting},
    message::NonVoting,
    pacemaker::{Observations, Promptness},
    proposer, sync,
};

/// How long after the last bundle a member goes on watching for silent peers.
const BUSY_MS: u64 = 2_000;

impl Replica {
    pub(super) fn watch_peers(&mut self) {
        let Self { cx, safety, mempool, .. } = self;
        let now_ms = cx.clock.now_ms;
        let has_bundles = mempool.bundle_seen_ms().is_some_and(|at_ms| now_ms < at_ms + BUSY_MS);
        cx.pace.set_busy(has_bundles);
        let is_busy =
            has_bundles || mempool.lane_load().transactions > 0 || self.pacemaker.is_waiting();
        let waits_ms = (cx.tuning.silence_ms, cx.pace.extend(cx.tuning.silence_ms / 6));
        for peer in cx.peers.survey(&cx.clock, is_busy, waits_ms) {
            cx.outbox.send(Recipient::One(peer), NonVoting::Ping);
        }
        self.time.ask(cx, safety);
        let known =
            safety.signer().high_qc().ballot.block.height.max(safety.highest_shown_height());
        let behind_blocks = known.0.saturating_sub(safety.tree().height().0);
        // In blocks of the least size.
        let behind_blocks = behind_blocks
            .saturating_mul(cx.full_block().bytes.div_ceil(Load::BASE_BLOCK.bytes) as u64);
        cx.buckets.step(&cx.clock, behind_blocks, cx.peers.absent(now_ms));
        cx.peers.count_as_silent(cx.buckets.lately_throttled());

        let slept_ms = now_ms - self.steps.last_ms();
        let is_out_of_touch = slept_ms > self.cx.tuning.status_lifetime_ms()
            || (self.safety.has_joined() && self.is_stalled());
        self.joining.note_contact(&mut self.cx, is_out_of_touch);
    }

    /// Out of touch (R6): whether the member is out of touch. Within reach of a quorum it waits out
    /// several failed views: they come with any large backlog, and it cannot be in sync again until
    /// that is gone.
    pub(super) fn is_stalled(&self) -> bool {
        let Context { committee, tuning, clock, peers, .. } = &self.cx;
        let waited_ms = clock.now_ms - self.certification.advanced_ms();
        // A busy peer may be slow to answer a ping, but fresh certificates show a working quorum.
        peers.linked().len() + 1 < committee.quorum()
            || (peers.heard().len() + 1 < committee.quorum() && waited_ms >= tuning.timeout_ms)
            || waited_ms >= 2 * (tuning.timeout_ms + tuning.idle_ms)
    }

    /// Tells the pacemaker how things stand, and does as it decides.
    pub(super) fn judge_leader(&mut self) {
        let Self { cx, safety, mempool, voter, time, .. } = self;
        mempool.note_time(time.agreed_ms(cx), cx.clock.now_ms);
        let (signer, committed) = (safety.signer(), safety.committed_state());
        // A backlog alone proves nothing, as the last leader can leave many blocks to sequence at once.
        let is_disk_stuck =
            is_backed_up(safety.writes()) && cx.disk.has_hung_for(&cx.clock, cx.tuning.silence_ms);
        // A leader that retires hands over first, as saying so would make the others time out.
        let is_level = is_voting(cx, safety) && !mempool.has_gap();
        let can_lead = is_level
            && !(self.is_retiring && voter.leader() != cx.me)
            && cx.peers.heard().len() + 1 >= cx.committee.quorum()
            && !cx.peers.are_payloads_stuck(cx.committee.max_faulty())
            && !is_disk_stuck;
        let objects_to_plan =
            cx.readiness.review_objection(&cx.clock, &mut cx.outbox, (&cx.committee, committed));
        let is_down = |&it: &MemberId| if it == cx.me { !can_lead } else { !cx.is_working(it) };
        let seen = Observations {
            has_joined: safety.has_joined(),
            committed: committed.ballot.block.height,
            due_since_ms: mempool
                .due_since_ms(cx.me, committed)
                .filter(|_| is_caught_up(cx, safety) && !committed.is_closed()),
            down: cx.committee.ids().filter(is_down).collect(),
            silent: cx.committee.ids().filter(|&it| cx.peers.is_silent(it)).collect(),
            suspected: cx.peers.suspected(),
            abstains_through: signer.abstains_through().max(signer.sits_out_through(voter.view())),
            timed_out: safety.timed_out(),
            has_timed_out: signer.timed_out() >= safety.view_to_give_up(),
            has_block: voter.newest().is_some() || signer.voted().view == voter.view(),
            // A restart in the middle of its own view leaves a leader unsure what it has proposed.
            has_lost_own_view: voter.leader() == cx.me
                && voter.newest().is_none()
                && (signer.voted().view == voter.view() || !signer.takes_part_in(voter.view())),
            is_disk_backed_up: is_backed_up(safety.writes()),
            objects_to_plan,
            promptness: match is_voting(cx, safety) {
                true => proposer::promptness(cx, safety, mempool, voter),
                false => Promptness::Excused,
            },
            late_ms: cx.pace.reported_late_ms(),
        };
        let decisions = self.pacemaker.step(&cx.clock, seen);
        cx.pace.set_common_late_ms(self.pacemaker.common_late_ms(cx.clock.now_ms));
        cx.peers.frozen = self.pacemaker.frozen(&cx.clock, &seen);
        if let Some(complaint) = decisions.complaint {
            cx.outbox.send(Recipient::All, NonVoting::Complaint(complaint));
        }
        if decisions.time_out {
            safety.time_out();
        }
        if let Some(deputy) = self.pacemaker.deputy().filter(|it| it.member != voter.leader()) {
            self.follow_deputy(deputy);
        }
    }

    /// Deputies (T12): tells the components who leads now, and sends that member the proofs (T1).
    fn follow_deputy(&mut self, deputy: Deputy) {
        let Self { cx, safety, voter, fetcher, .. } = self;
        fetcher.deputy = Some(deputy);
        voter.follow(cx, safety, fetcher, deputy.member);
        if deputy.member != cx.me {
            sync::serve_report(cx, safety, deputy.member, 0);
        }
        cx.clock.wake_in(1);
    }
}
