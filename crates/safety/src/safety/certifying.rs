//! From shares to certificates, and taking a certified batch from elsewhere.

use std::sync::Arc;

use larkspur_chain::{
    ChainLink, Checkpoint, Contents, Halt, HeldBatch, Load, LogStart, Record, Source,
    UncertifiedBatch,
};
use larkspur_proof::{ClosingProof, Digest, Height, MemberId, Share};

use super::{Appended, Safety};
use crate::{Durable, EarlyBatch, Misbehaviour, Node, Verified};

impl Safety {
    /// Signs every uncertified header again, for peers that may have missed the shares (C6).
    pub fn repeat_shares(&mut self) {
        let headers = self.log.uncertified().iter().rev().map(|batch| &batch.header);
        self.writes.hold(self.signer.shares(headers));
    }

    /// A share that has come back from a remote signer, unless it is an early one of a view that the
    /// member has given up meanwhile. Peers never see that after the timeout (H11).
    pub fn unless_overtaken(&self, share: Durable) -> Option<Durable> {
        share.early_view().is_none_or(|view| self.signer.takes_part_in(view)).then_some(share)
    }

    /// Counts a member's final share.
    pub fn on_share(&mut self, from: MemberId, height: Height, header: Digest, share: Share) {
        assert!(self.committee.member(from).is_some(), "only a member has a share");
        self.certifier.add_share(from, height, header, share);
    }

    /// Counts a member's early share.
    pub fn on_early_share(&mut self, from: MemberId, height: Height, header: Digest, share: Share) {
        assert!(self.committee.member(from).is_some(), "only a member has a share");
        self.certifier.add_early_share(from, height, header, share);
    }

    /// Whether [`Self::certify_early`] has a quorum's shares to try for this height.
    pub fn has_early_quorum(&self, height: Height) -> bool {
        self.certifier.has_early_quorum(height)
    }

    /// A batch that has just got an early certificate and has no final one (C10). Only batches that
    /// take from this member's own lane are looked at, and each is returned once at most.
    pub fn certify_early(&mut self) -> Option<EarlyBatch> {
        self.phase
            .halt()
            .is_none()
            .then(|| self.certifier.certify_early(&mut self.authenticator))?
    }

    /// Certifies the oldest uncertified batch if it can. If only a later batch has a quorum,
    /// `may_vouch` is given that height, and says whether to use its certificate yet (C4).
    pub fn certify(
        &mut self,
        may_vouch: impl FnOnce(Height) -> bool,
    ) -> Result<Option<HeldBatch>, Halt> {
        let batch = self.unless_halted(|Self { certifier, authenticator, log, .. }| {
            // The epoch is about to end, and shares that are still missing may never come (N5).
            let is_closing = log.last().closes_epoch();
            let may_vouch = |later| is_closing || may_vouch(later);
            let certified = certifier.certify_oldest(authenticator, log, may_vouch)?;
            certified.map(|it| log.certify(Arc::new(it))).transpose()
        })?;
        Ok(batch.inspect(|batch| self.on_certified(batch)))
    }

    /// The members that have been caught sending a bad share since the last call.
    pub fn take_bad_signers(&mut self) -> Misbehaviour {
        Misbehaviour { members: self.certifier.take_bad_signers(), what: "a bad share" }
    }

    /// The height of the next certified batch that the log needs. An empty one goes by `start` (R4).
    pub fn next_height(&self, start: &LogStart) -> Height {
        let next = self.log.certified_height().next();
        start.found().map_or(next, |start| start.min(self.latest_start()).max(next))
    }

    /// Whether the log can take that batch now. It cannot while the duplicate check is damaged (R9),
    /// or has the ids of a batch that is about to be appended, or while the next write is full.
    pub fn may_adopt(&self) -> bool {
        let may_claim_ids = self.log.knows_all_ids() && self.ahead.given_to_index() == 0;
        self.has_room_to_write() && (may_claim_ids || !self.log.uncertified().is_empty())
    }

    /// Whether this member may hold the payloads of the batch at this height, and lack only its certificate.
    pub fn may_have_payloads_at(&self, height: Height) -> bool {
        let in_tree = self.tree.at(height).map(Node::contents);
        let earlier = self.earlier_blocks.iter().filter(|it| it.0.height == height).map(|it| it.1);
        height <= self.log.last().height || in_tree.chain(earlier).any(Contents::is_whole)
    }

    /// Whether `batch` has the payloads that the log needs of it (R21). That is none if the log has the
    /// batch already, and only those that the member's own block lacks otherwise.
    pub fn has_enough_payloads(&self, batch: &HeldBatch) -> bool {
        let height = batch.header().height;
        batch.whole().is_some()
            || self.may_adopt_bare_parts(height)
            || height <= self.log.last().height
            || self.with_own_payloads(batch).whole().is_some()
    }

    /// Takes that batch from elsewhere (C5). It returns the batch as this member now holds it, and
    /// what was appended unless the member had already derived the batch itself.
    /// It panics unless the batch has a [`Self::next_height`], and [`Self::may_adopt`] and
    /// [`Self::has_enough_payloads`] are true.
    pub fn adopt(
        &mut self,
        batch: Verified<HeldBatch>,
    ) -> Result<(HeldBatch, Option<Appended>), Halt> {
        let height = batch.header().height;
        assert!(self.may_adopt() && height == self.next_height(&LogStart::At(height)));
        assert!(self.has_enough_payloads(&batch));
        self.unless_halted(|safety| safety.adopt_next(&batch))
    }

    fn adopt_next(&mut self, batch: &HeldBatch) -> Result<(HeldBatch, Option<Appended>), Halt> {
        if !self.log.uncertified().is_empty() {
            let own = self.log.certify(batch.certified().clone())?;
            self.on_certified(&own);
            return Ok((own, None));
        }
        let mut batch = self.with_own_payloads(batch);
        if let HeldBatch::Partial(partial) = &mut batch
            && self.would_owe(partial.header().height)
        {
            partial.mark_owed();
            self.last_owed = partial.header().height;
        }
        // An early share for a later header does not wait for this batch to reach the log (A4, D2).
        let (header, checkpoint) = (batch.header().clone(), batch.checkpoint().clone());
        if self.log.last().height.next() == header.height {
            let adopted = UncertifiedBatch { header, checkpoint, entries: Arc::new(()) };
            self.writes.keep(ChainLink::new(&adopted, self.log.last()));
        }
        let is_first = self.log.last().height == Height(0);
        let (checkpoint, entries) = self.log.adopt(&batch)?;
        if is_first {
            let committee = self.authenticator.committees().nearest(batch.header().epoch);
            self.signer.note_first_batch(committee, batch.header());
        }
        self.signer.lower_floor(&checkpoint, self.index_floor);
        self.extend_chain(batch.header(), &checkpoint)?;
        self.append(batch.header(), &checkpoint)?;
        self.writes.write(batch.uncertified().record(Source::Inline));
        self.on_certified(&batch);
        let bytes = batch.whole().map(|batch| batch.entries.bytes());
        Ok((batch, Some(Appended { checkpoint, entries, bytes })))
    }

    /// Keeping payloads (S9): fills in what the batch's block has here. The member may have voted for
    /// that block, and the store lets its body go once the batch is in the log.
    fn with_own_payloads(&self, batch: &HeldBatch) -> HeldBatch {
        let HeldBatch::Partial(partial) = batch else { return batch.clone() };
        let checkpoint = Checkpoint::of(&self.committee, batch.header(), batch.checkpoint());
        let mut partial = partial.clone();
        let own = checkpoint.map(|it| it.state.ballot.block).and_then(|id| {
            self.tree.get(&id).map(Node::contents).or_else(|| self.earlier_blocks.get(&id))
        });
        if let Some(contents) = own {
            partial.fill_from(contents.bundles());
        }
        partial.into()
    }

    fn on_certified(&mut self, batch: &HeldBatch) {
        let height = batch.header().height;
        self.certifier.forget_up_to(height);
        self.forget_old_blocks(batch);
        self.earlier_blocks.forget_up_to(height);
        self.writes.write(Record::Certificate(batch.certified().clone()));
        if height > self.origin_height() {
            self.closing_proof =
                self.closing_proof.take().or(batch.whole().and_then(ClosingProof::of));
        }
        self.last_certified = Some(batch.clone());
    }

    fn forget_old_blocks(&mut self, certified: &HeldBatch) {
        let (height, count) = (certified.header().height, certified.header().count);
        let root = self.tree.root().ballot.block;
        let node = self.tree.ancestry(root).find(|(id, _)| id.height == height);
        let block = node.map(|(_, node)| node.block().load()).unwrap_or_default();
        let batch = Load { transactions: count as usize, bytes: certified.data_bytes() };
        self.tree.forget_below(self.kept_blocks.on_certified(height, block, batch));
    }
}

#[cfg(test)]
mod tests;
