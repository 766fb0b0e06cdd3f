//! Where each message from a peer goes, and how a replica follows the QCs and TCs that they bring.

use std::sync::Arc;

use larkspur_chain::{Block, View, deputies, leader};
use larkspur_proof::MemberId;
use larkspur_safety::{Advance, Durable, Misbehaviour, Progress, Timeout};

use super::Replica;
use crate::{Message, Recipient, mempool::Received, message::NonVoting, peers::PROOF_TOKENS, sync};

impl Replica {
    pub(super) fn receive(&mut self, from: MemberId, message: Message) {
        if let Err(misbehaviour) = self.route(from, message) {
            self.cx.blame(misbehaviour);
        }
    }

    pub(super) fn broadcast(&mut self, messages: Vec<Durable>) {
        for durable in messages {
            if durable.message_to_sign().is_some() {
                self.cx.outbox.sign(durable);
                continue;
            }
            let message = self.cx.outbox.broadcast(durable);
            self.receive(self.cx.me, message);
        }
    }

    fn route(&mut self, from: MemberId, message: Message) -> Result<(), Misbehaviour> {
        let Self { cx, safety, mempool, fetcher, joining, time, .. } = self;
        let now_ms = cx.clock.now_ms;
        fetcher.on_answer(cx, from, &message);
        match message {
            Message::Bundle(bundle) => {
                fetcher.on_direct_bundle(from);
                mempool.on_bundle(cx, safety, from, Received::Whole(bundle));
            }
            Message::Manifest(manifest) => {
                fetcher.on_direct_bundle(from);
                mempool.on_bundle(cx, safety, from, Received::Manifest(manifest));
            }
            Message::Holders(appointment) => mempool.on_appointment(cx, from, appointment),
            Message::Acknowledgements(it) => {
                cx.relief.on_reported(from, it.queue_ms, now_ms);
                mempool.on_acknowledgements(cx, safety, from, it);
            }
            Message::Unacknowledged(attempt, cursors) => {
                mempool.verify(cx, safety);
                mempool.on_unacknowledged(cx, safety, from, (attempt, cursors));
            }
            Message::Lost(attempt, cursors) => mempool.on_lost(cx, from, (attempt, &cursors)),
            Message::Proposal(block, progress) => self.on_proposal(from, block, progress)?,
            Message::Vote(vote) => {
                let advance = safety.on_vote(from, vote)?;
                self.voter.on_vote(cx, safety, vote.ballot);
                self.follow(advance);
            }
            Message::OrderVote(rank) => safety.on_order_vote(from, rank),
            Message::Committed(rank) => safety.on_commit_claim(from, rank),
            Message::Timeout(timeout, progress) => self.on_timeout(from, timeout, progress)?,
            Message::Claim(block, lanes) => safety.on_claim(from, block, lanes),
            Message::Stored(block, lanes) => {
                safety.on_stored(from, block, lanes);
                mempool.on_stored(cx, from, block, lanes);
            }
            Message::Share(height, header, share) => safety.on_share(from, height, header, share),
            Message::EarlyShare(rank, header, share) => {
                safety.on_early_share(from, rank.height, header, share)
            }
            Message::RecoveryNonce(nonce) => self.proposer.on_recovery_nonce(from, nonce),
            Message::RollCall(number) => {
                cx.outbox.send(Recipient::One(from), NonVoting::Standing(number, safety.standing()))
            }
            Message::Standing(number, standing) => {
                safety.on_standing(from, number, standing);
                self.lost_quorum.on_standing(from, standing);
            }
            Message::Closed(proof) => safety.on_closing_proof(from, proof)?,
            Message::Ping => cx.outbox.send(Recipient::One(from), NonVoting::Pong),
            Message::FinalWanted => cx.final_demand.note(now_ms),
            Message::Pong => {}
            Message::TimeRequest(asked_ms) => time.serve(cx, safety, from, asked_ms),
            Message::Time(asked_ms, unix_ms, signed) => {
                if let Some(trip_ms) = time.on_answer(from, (asked_ms, unix_ms, signed), now_ms) {
                    cx.peers.on_round_trip(from, trip_ms);
                    cx.peers.measure_quorum(cx.committee.quorum());
                    mempool.on_round_trip(from, trip_ms);
                }
            }
            Message::Complaint(complaint) => {
                cx.peers.set_able(from, !complaint.down.contains(from), now_ms);
                self.pacemaker.on_complaint(from, complaint, now_ms);
                complaint.failed.into_iter().for_each(|view| self.bring_along(from, view));
            }
            Message::ReportRequest(nonce) => {
                self.held_starts.on_request(cx, (safety, &self.pacemaker), (from, nonce));
            }
            Message::Started(nonce, highest_voted) => {
                safety.on_start_bounded(from, nonce, highest_voted)
            }
            Message::Report(nonce, report) => {
                self.learn(from, report.progress.clone(), false)?;
                self.joining.on_report(&mut self.cx, &mut self.safety, (from, nonce), &report)?;
            }
            Message::BlocksRequest(block, above) => {
                sync::serve_blocks(cx, safety, from, block, above);
            }
            Message::Blocks(blocks, progress) => self.on_blocks(from, blocks, progress)?,
            Message::ContentsRequest(block, names, inbox, manifests) => {
                let request = (block, names, inbox, manifests);
                sync::serve_contents(cx, (safety.tree(), mempool), from, request);
            }
            Message::FetchedBundle(block, bundle) => {
                fetcher.on_bundle(cx, (safety.tree_mut(), mempool), from, (block, &bundle));
            }
            Message::FetchedManifest(block, manifest) => {
                fetcher.on_manifest(cx, (safety.tree_mut(), mempool), from, (block, &manifest));
            }
            Message::FetchedInbox(inbox) => mempool.on_inbox(cx, safety, Some(from), inbox),
            Message::PartsQuery(_)
            | Message::PartsHeld(..)
            | Message::PartsRequest(..)
            | Message::Part(..) => {}
            Message::BatchesRequest(first, count, bare_parts) => {
                sync::serve_batches(cx, from, (first, count, bare_parts))
            }
            Message::Batch(batch) => joining.on_batch(cx, safety, Some(from), batch.into()),
            Message::PartialBatch(batch) => joining.on_batch(cx, safety, Some(from), batch.into()),
            Message::Behind(is_behind) => mempool.on_behind(cx, from, is_behind),
            Message::RoundsHeld(through) => mempool.on_rounds_held(from, through),
            Message::Lacking(height) => joining.on_lacking(cx, from, height),
        }
        Ok(())
    }

    pub(super) fn on_link_up(&mut self, peer: MemberId) {
        let (cx, to) = (&mut self.cx, Recipient::One(peer));
        cx.peers.link_up(peer, cx.clock.now_ms);
        cx.buckets.on_link_up(peer, cx.clock.now_ms);
        cx.outbox.send(to, NonVoting::Complaint(self.pacemaker.on_link_up(peer)));
        cx.outbox.send(to, NonVoting::TimeRequest(cx.clock.now_ms));
        self.joining.on_link_up(cx, &self.safety, peer);
        self.mempool.on_link_up(cx, peer);
    }

    fn on_proposal(
        &mut self,
        from: MemberId,
        block: Arc<Block>,
        progress: Progress,
    ) -> Result<(), Misbehaviour> {
        let is_from_leader = from == leader(&self.cx.committee, block.view);
        if !is_from_leader && !deputies(&self.cx.committee, block.view).contains(&from) {
            return Err(Misbehaviour::by(from, "a proposal out of turn"));
        }
        if !block.bundles.is_empty() {
            self.cx.peers.expect_heartbeats(from, self.cx.clock.now_ms);
        }
        let is_early = progress.view() < block.view;
        let justifies_block = block.view >= self.voter.view()
            && block.parent.height >= self.safety.tree().height()
            && progress.qc.ballot.block == block.parent;
        self.learn(from, progress, justifies_block)?;
        let Self { cx, safety, voter, fetcher, .. } = self;
        if !voter.has_room_for(safety, &block) {
            return Ok(());
        }
        let is_followed = from == voter.leader() || block.view != voter.view();
        if block.is_within_limits() && (is_early || !is_followed) {
            voter.set_aside(from, block);
            voter.accept_early(cx, safety, fetcher);
        } else if block.is_within_limits() {
            voter.accept_with_early(cx, safety, fetcher, block);
        }
        Ok(())
    }

    /// The proofs that come with fetched blocks may be what a vote for them needs (E4).
    fn on_blocks(
        &mut self,
        from: MemberId,
        blocks: Vec<Arc<Block>>,
        progress: Progress,
    ) -> Result<(), Misbehaviour> {
        let is_wanted = blocks.first().is_some_and(|block| self.fetcher.is_missing(block.id()));
        let justifies = blocks.iter().any(|block| block.parent == progress.qc.ballot.block);
        self.fetcher.on_blocks(self.safety.tree_mut(), blocks);
        if is_wanted {
            self.learn(from, progress, justifies)?;
        }
        Ok(())
    }

    fn on_timeout(
        &mut self,
        from: MemberId,
        timeout: Timeout,
        progress: Progress,
    ) -> Result<(), Misbehaviour> {
        self.learn(from, progress, false)?;
        self.bring_along(from, timeout.view);
        self.proposer.on_timeout(timeout.view);
        if !self.safety.is_new_timeout(from, &timeout) {
            return Ok(());
        }
        self.cx.buckets.take(from, if from == self.cx.me { 0 } else { PROOF_TOKENS });
        let advance = self.safety.on_timeout(from, timeout)?;
        self.follow(advance);
        Ok(())
    }

    /// View synchronisation (T1): shows a peer that may still be in `view` the proofs that a later
    /// one has begun.
    fn bring_along(&mut self, peer: MemberId, view: View) {
        if view < self.safety.view() && peer != self.cx.me {
            sync::serve_report(&mut self.cx, &self.safety, peer, 0);
        }
    }

    /// View synchronisation (T1): takes in a peer's QC and TC.
    fn learn(
        &mut self,
        from: MemberId,
        Progress { qc, tc }: Progress,
        needs_qc: bool,
    ) -> Result<(), Misbehaviour> {
        let advance = self.safety.on_qc(from, qc, needs_qc)?;
        self.follow(advance);
        if let Some(tc) = tc {
            let advance = self.safety.on_tc(from, tc)?;
            self.follow(advance);
        }
        Ok(())
    }

    /// Tells the components of a new QC or TC, and of the view that it may have begun.
    fn follow(&mut self, advance: Advance) {
        let view = self.safety.view();
        if advance == Advance::Tc {
            self.pacemaker.on_tc();
            self.cx.buckets.on_failed_view();
        }
        if view > self.voter.view() {
            // Byzantine members may have hidden the proofs from the new leader.
            self.bring_along(leader(&self.cx.committee, view), self.voter.view());
            self.voter.enter_view(&self.cx.committee, view);
            self.proposer.enter_view(view);
            self.pacemaker.enter_view(view, self.cx.clock.now_ms);
        }
        if advance == Advance::Qc {
            self.voter.accept_early(&self.cx, &mut self.safety, &self.fetcher);
        }
    }
}
