//! The stages of a step that move blocks along: catching up, committing, sequencing, proposing and voting.

use larkspur_chain::{BlockId, Halt, leader};
use larkspur_proof::MemberSet;
use larkspur_safety::{Appended, Safety};

use super::Replica;
use crate::{Recipient, disk::is_backed_up, message::NonVoting, proposer::Timing, scale, sync};

impl Replica {
    /// Takes in the certified batches that have come, asks for more, and joins when it may.
    pub(super) fn catch_up(&mut self) -> Result<(), Halt> {
        self.joining.begin_again_if_needed(&mut self.cx, &self.safety);
        while let Some(batch) = self.joining.next_batch(&mut self.safety) {
            let bytes = batch.whole().map(|batch| batch.entries.bytes());
            self.cx.buckets.on_adopted(self.cx.log_rate.load_of(batch.header().count, bytes).bytes);
            let (batch, appended) = self.safety.adopt(batch)?;
            appended.iter().for_each(|appended| self.on_appended(appended));
            self.certification.publish(&mut self.cx, batch);
        }
        let Self { cx, safety, joining, certification, mempool, .. } = self;
        sync::Aside::step(cx, safety);
        joining.request_batches(cx, safety, mempool);
        let had_joined = safety.has_joined();
        if joining.advance(cx, safety) {
            if safety.has_joined() && !had_joined {
                self.pacemaker.on_joined(cx.clock.now_ms);
                certification.on_joined(cx.clock.now_ms);
            }
            let is_behind = |cx: &_| certification.is_late(cx, safety) || mempool.is_rejoining(cx);
            joining.ask_if_behind(cx, safety, is_behind);
            joining.recover(cx, safety);
            joining.complete_start(cx, safety);
        }
        Ok(())
    }

    pub(super) fn commit(&mut self) -> Result<(), Halt> {
        let known = self.safety.committed_state().ballot.block.height;
        self.safety.commit(|block| self.fetcher.on_missing(block, true))?;
        for id in self.safety.committed().clone() {
            if id.height > known {
                let bundles = &self.safety.tree().get(&id).expect("it is linked").block().bundles;
                self.mempool.on_committed(bundles, self.cx.clock.now_ms);
                self.mempool.await_claims(&self.cx, &self.safety, id, bundles);
                self.checker.on_committed(&mut self.cx, bundles);
            }
            self.prepare(id);
        }
        Ok(())
    }

    /// Appends the batches whose ids are indexed, as far as there is room for more that have no
    /// certificate (R8).
    pub(super) fn sequence(&mut self) -> Result<(), Halt> {
        while !is_backed_up(self.safety.writes())
            && (self.safety.log().uncertified().len() as u64) < Safety::UNSEQUENCED_BLOCKS
            && let Some(appended) = self.safety.sequence()?
        {
            let block = self.safety.tree().get(&appended.checkpoint.state.ballot.block);
            let block = block.expect("it is kept until it is certified").block();
            self.cx.buckets.on_sequenced(&block.bundles);
            let (is_busy, now_ms) = (self.mempool.window().is_busy(), self.cx.clock.now_ms);
            self.cx.cadence.on_sequenced(now_ms);
            self.cx.final_demand.on_sequenced(block.load(), is_busy, now_ms);
            self.on_appended(&appended);
        }
        Ok(())
    }

    pub(super) fn on_appended(&mut self, appended: &Appended) {
        self.proposer.forget_committed(&appended.checkpoint.recovery_nonces);
        let (log_time_ms, count) =
            (appended.checkpoint.state.log_time_ms, appended.entries.count());
        let load = self.cx.log_rate.on_appended(log_time_ms, count, appended.bytes);
        self.cx.manifest_mode.on_appended(self.cx.log_rate.is_high(), self.cx.clock.now_ms);
        if appended.bytes.is_some() {
            self.cx.aside.on_whole_batch(self.safety.log().last().height);
        }
        self.cx.scale.on_appended(load, log_time_ms, self.cx.clock.now_ms);
        self.pacemaker.on_appended(&appended.checkpoint);
        self.mempool.on_appended(&mut self.cx, &self.safety, appended);
    }

    pub(super) fn propose(&mut self) {
        let Self { cx, safety, mempool, voter, fetcher, .. } = self;
        let Some(unix_ms) = self.time.undisputed_ms(cx) else { return };
        let timing = Timing { pacemaker: &self.pacemaker, unix_ms, is_retiring: self.is_retiring };
        self.proposer.propose(cx, safety, (mempool, voter, fetcher), timing);
    }

    pub(super) fn vote(&mut self) {
        let mut seen = Vec::new();
        for tip in self.voter.tips(&self.safety) {
            if !seen.contains(&tip)
                && let Some(mut path) = self.fetcher.link(&mut self.safety, tip)
            {
                scale::cut_to_room(self.cx.full_block(), &self.safety, &mut path);
                path.iter().for_each(|&id| self.prepare(id));
                if let Some(unix_ms) = self.time.undisputed_ms(&self.cx) {
                    let Self { cx, safety, voter, pacemaker, .. } = self;
                    voter.vote(cx, safety, pacemaker, &path, unix_ms);
                }
                seen.extend(path);
            }
        }
    }

    /// Gathers a linked block's contents, and once they are complete has them checked.
    fn prepare(&mut self, id: BlockId) {
        if self.safety.tree().get(&id).is_some_and(|node| !node.contents().is_derivable()) {
            self.mempool.verify(&mut self.cx, &mut self.safety);
        }
        if self.fetcher.gather(&self.cx, &mut self.safety, &self.mempool, id) {
            self.checker.on_complete(&self.cx, &mut self.safety, &mut self.mempool, id);
        } else {
            self.mempool.on_incomplete(&self.cx, &self.safety, id);
            self.steps.on_missing_contents();
        }
    }

    /// The leader, and the next one.
    pub(super) fn leaders(&self) -> MemberSet {
        let next = leader(&self.cx.committee, self.voter.view().next());
        MemberSet::from_iter([self.voter.leader(), next])
    }

    /// Sends the small messages that can wait for another broadcast to travel with.
    pub(super) fn announce(&mut self) {
        let queue_ms = self.queue_ms();
        let leaders = self.leaders();
        let Self { cx, safety, mempool, checker, pacemaker, announced, .. } = self;
        let committed = safety.committed_state().ballot.rank();
        checker.announce(cx, safety);
        mempool.announce_lag(cx, safety);
        mempool.announce_rounds(cx, safety);
        mempool.announce_deferred(cx, safety, leaders, queue_ms);
        mempool.repeat(cx, queue_ms);
        mempool.announce(cx, queue_ms);
        if committed > *announced && cx.should_broadcast(pacemaker.committed_ms(), cx.tick_ms()) {
            *announced = committed;
            cx.outbox.send(Recipient::All, NonVoting::Committed(committed));
        }
    }
}
