//! From a block to its batch, and the shares that this member gives it.

use larkspur_chain::{BlockId, BundleRef, ChainLink, Checkpoint, Contents, Halt};
use larkspur_proof::{Header, Height, MemberId, MemberSet};

use super::{Appended, Safety};
use crate::{
    Finding, Finished, Gap, Job, Node, Signer,
    jobs::Underived,
    verdicts::{self, unrefuted_lanes},
};

/// The most blocks in one job. With a backlog, the first are indexed while the next are derived.
const JOB_BLOCKS: usize = Signer::MAX_TENTATIVE / 4;

impl Safety {
    /// Notes which lanes of a block a member says that it found good (K2).
    pub fn on_claim(&mut self, from: MemberId, block: BlockId, lanes: MemberSet) {
        assert!(self.committee.member(from).is_some(), "only a member can be a witness");
        self.verdicts.add_claim(from, block, lanes);
    }

    /// Notes what this member's own checks have found in the bundles of a block.
    pub fn record_findings(&mut self, id: BlockId, of: impl Fn(&BundleRef) -> Option<Finding>) {
        if let Some(node) = self.tree.get_mut(&id) {
            verdicts::record(node, of);
        }
    }

    /// Counts this member's own lane as checked, since it verified those transactions when it took
    /// them in (L1). A leader can make up bundles for that lane, so the block must be authentic.
    pub fn accept_own_lane(&mut self, id: BlockId) {
        let node = self.tree.get_mut(&id).filter(|node| node.is_authentic());
        if let Some(node) = node.filter(|node| node.block().lanes().contains(self.me)) {
            node.good_lanes.insert(self.me);
        }
    }

    /// The lanes of a block whose clients' signatures are not known to be good or bad. The block must
    /// be in the tree, and need not be valid.
    pub fn undecided_lanes(&self, id: BlockId) -> MemberSet {
        self.verdicts.undecided_lanes(id, self.tree.get(&id).expect("it is in the tree"))
    }

    /// The members that say that they have found one lane of a block good.
    pub fn checkers_of(&self, id: BlockId, lane: MemberId) -> MemberSet {
        self.verdicts.witnesses(id, lane)
    }

    /// Gives an early share to each batch ahead of the log that may have one (C7, C8).
    pub fn sign_early(&mut self) -> Result<(), Halt> {
        self.unless_halted(|safety| {
            let (_, under_qc) = safety.follow_chain();
            safety.sign_tentatively(under_qc);
            Ok(())
        })
    }

    /// The blocks after the log that are worth deriving, and how many of them are the highest QC's
    /// block and its ancestors. It drops the batches of all other blocks, and decides the drafts that
    /// have their verdicts. The caller cannot choose the chain, so a leader cannot make the member
    /// derive rivals without end.
    fn follow_chain(&mut self) -> (Vec<BlockId>, usize) {
        let committed = Vec::from(self.committed().clone());
        let likely = self.likely_chain().filter(|(path, _)| path.starts_with(&committed));
        let (path, under_qc) = likely.unwrap_or((committed, 0));
        self.ahead.follow(&path);
        self.decide_drafts();
        (path, under_qc)
    }

    fn likely_chain(&mut self) -> Option<(Vec<BlockId>, usize)> {
        let (high, voted) = (self.signer.high_qc().ballot, *self.signer.voted());
        let under_qc = match self.tree.link(high.block) {
            Err(Gap::Missing(_)) => return None,
            linked => linked.unwrap_or_default(),
        };
        // The blocks that it has voted for will probably get QCs too.
        let voted = self.tree.link(voted.block).ok().filter(|it| it.starts_with(&under_qc));
        let count = under_qc.len();
        Some((voted.unwrap_or(under_qc), count))
    }

    fn decide_drafts(&mut self) {
        // Pruning may have raised the floor while the draft was derived (W5).
        while let Some(id) = self.ahead.undecided().filter(|id| self.may_derive(id.height))
            && let Some(node) = self.tree.get(&id)
            && let Some(good) = self.verdicts.good_lanes(id, node)
            && let Some(derived) = self.ahead.decide(good)
        {
            // A certificate takes a millisecond to verify, and only this member's clients want one.
            if node.block().lanes().contains(self.me) {
                self.certifier.want_early(derived.batch());
            }
        }
    }

    /// Gives early shares to the first `count` batches ahead of the log, which must be those of the
    /// highest QC's block and its ancestors.
    fn sign_tentatively(&mut self, count: usize) {
        let mut allowed = Vec::from_iter(
            (0..count.min(self.ahead.batches().len()))
                .map(|nth| self.starts_allow_early_share(nth)),
        );
        // The newest that must go without are looked at again, as an order vote may yet come (R13).
        while allowed.pop_if(|is_allowed| !*is_allowed).is_some() {}
        let Self { ahead, signer, writes, signed_early, log, .. } = self;
        let mut last = log.last();
        for (derived, is_allowed) in ahead.batches().iter().zip(allowed) {
            let header = &derived.batch().header;
            let parent = std::mem::replace(&mut last, header);
            if header.rank() > *signed_early {
                if !signer.extend_tentatively(header, derived.checkpoint().tc.is_some()) {
                    return;
                }
                *signed_early = header.rank();
                writes.keep(ChainLink::new(derived.batch(), parent));
                if is_allowed {
                    writes.hold(signer.early_share(header));
                }
            }
        }
    }

    /// Whether R13 allows an early share for the `nth` batch ahead of the log, from 0.
    fn starts_allow_early_share(&self, nth: usize) -> bool {
        let chain = &self.ahead.batches()[..=nth];
        let rank = chain[nth].batch().header.rank();
        let has_order_voted = |member| self.commits.has_order_voted(member, rank);
        let checkpoints = chain.iter().map(|derived| derived.checkpoint());
        self.starts.allow_early_share(rank, checkpoints, has_order_voted)
    }

    /// The jobs that can begin now. Each result must come back through [`Self::on_finished`].
    pub fn begin_jobs(&mut self) -> Result<Vec<Job>, Halt> {
        self.unless_halted(|safety| {
            let (path, _) = safety.follow_chain();
            let deriving = safety.begin_deriving(&path)?;
            Ok(deriving.into_iter().chain(safety.begin_indexing()).collect())
        })
    }

    /// Takes the result of a job. If that failed, the member halts.
    pub fn on_finished(&mut self, finished: Finished) {
        _ = self.unless_halted(|Self { ahead, log, .. }| ahead.finish(log, finished));
    }

    /// The last batch whose ids the index may have. Only a new index lets the log end below it.
    pub fn indexed_height(&self) -> Height {
        self.log.last().height.plus(self.ahead.given_to_index() as u64)
    }

    /// Derives the next derivable blocks of `path`. It does not wait for their verdicts, which nearly
    /// always find every lane good, so a batch is usually ready before its QC.
    fn begin_deriving(&mut self, path: &[BlockId]) -> Result<Option<Job>, Halt> {
        if self.ahead.is_deriving() {
            return Ok(None);
        }
        let mut blocks = Vec::<Underived>::new();
        let underived = path.iter().take(Signer::MAX_TENTATIVE).skip(self.ahead.derived_blocks());
        for id in underived.take(JOB_BLOCKS) {
            let node = self.tree.get(id).expect("a linked or committed block is kept");
            if !(node.contents().is_derivable() && self.may_derive(id.height)) {
                break;
            }
            let parent = blocks.last().map(|last| &last.state).or(self.ahead.state());
            let parent = parent.unwrap_or(self.tree.root());
            // After a closing block (N2): its descendants become no headers, not even tentative ones.
            if parent.is_closed() {
                break;
            }
            let Some(state) = self.tree.state_after(parent, id) else {
                let rival = self.log.certified().cloned();
                return Err(Halt::Forked { height: self.tree.height(), rival });
            };
            let (contents, state) = (node.contents().clone(), state.clone());
            blocks.push(Underived { contents, state, good: unrefuted_lanes(node) });
        }
        Ok((!blocks.is_empty()).then(|| self.ahead.begin_deriving(&self.log, blocks)))
    }

    /// Indexes the next committed blocks that have decided batches.
    fn begin_indexing(&mut self) -> Option<Job> {
        if self.ahead.is_indexing() {
            return None;
        }
        // The body is written with the batch, and may have been forgotten since that was derived.
        let is_ready = |id: &BlockId| {
            let is_enough = |it: &Contents| {
                it.is_whole() || (it.is_derivable() && self.committee.has_fewer_copies())
            };
            self.may_derive(id.height)
                && self.tree.get(id).map(Node::contents).is_some_and(is_enough)
        };
        let decided = self.committed().iter().take(self.ahead.batches().len());
        let next = decided.skip(self.ahead.given_to_index()).take(JOB_BLOCKS);
        let blocks = Vec::from_iter(next.copied().take_while(is_ready));
        let blocks = Vec::from_iter(blocks.into_iter().map(|id| self.tree.seal(id)));
        (!blocks.is_empty()).then(|| self.ahead.begin_indexing(&self.log, blocks))
    }

    /// A member that started midway derives nothing up to its floor (R4), and none derives while
    /// its duplicate check is damaged (R9). A Byzantine quorum can answer the search from one chain and
    /// then serve another, so the member's own log must also show that it has all that it needs (R18).
    pub(super) fn may_derive(&self, height: Height) -> bool {
        let is_ready = self.has_joined() && !self.signer.lacks_history();
        is_ready && height > self.signer.floor() && self.log.may_derive(height)
    }

    /// Appends the batch of the oldest committed block and signs its header, if its ids are indexed.
    pub fn sequence(&mut self) -> Result<Option<Appended>, Halt> {
        self.unless_halted(Self::sequence_oldest)
    }

    fn sequence_oldest(&mut self) -> Result<Option<Appended>, Halt> {
        let indexed = self.has_room_to_write().then(|| self.ahead.take_indexed());
        let Some(mut indexed) = indexed.flatten() else { return Ok(None) };
        let height = indexed.derived().batch().header.height;
        if self.would_owe(height) && indexed.mark_owed() {
            self.last_owed = height;
        }
        let derived = indexed.derived();
        let id = derived.checkpoint().state.ballot.block;
        assert!(self.committed().front() == Some(&id), "only a committed block is indexed (C2)");
        self.writes.keep(ChainLink::new(derived.batch(), self.log.last()));
        self.log.append(&indexed);
        let (checkpoint, entries) = (derived.checkpoint().clone(), derived.batch().entries.clone());
        let (batch, source) = indexed.into_batch();
        self.extend_chain(&batch.header, &checkpoint)?;
        self.write_body(id);
        // Others may have lacked only this early share, which does not wait for the log (C8).
        if batch.header.rank() > self.signed_early {
            self.signed_early = batch.header.rank();
            if self.starts_allow_early_share(0) {
                self.writes.hold(self.signer.early_share(&batch.header));
            }
        }
        self.writes.hold(self.signer.shares([&batch.header].into_iter()));
        self.append(&batch.header, &checkpoint)?;
        // The block says how large its transactions are, even where the member has only manifests.
        let load = self.tree.get(&id).map(|node| node.block().load()).unwrap_or_default();
        let by_block = load.bytes * entries.ids().len() / load.transactions.max(1);
        let bytes = Some(batch.entries.whole().map_or(by_block, |entries| entries.bytes()));
        self.writes.write(batch.record(source));
        Ok(Some(Appended { checkpoint, entries, bytes }))
    }

    /// Gives the signer a committed header (C1), and the TC for which it may abandon a rival (C9).
    pub(super) fn extend_chain(
        &mut self,
        header: &Header,
        checkpoint: &Checkpoint,
    ) -> Result<(), Halt> {
        let tc = checkpoint.tc.clone().and_then(|tc| self.authenticator.tc(tc));
        self.signer.extend(header, tc.as_ref())
    }

    /// Moves all else on past a batch that has joined the log. The caller writes it.
    pub(super) fn append(&mut self, header: &Header, checkpoint: &Checkpoint) -> Result<(), Halt> {
        let block = checkpoint.state.ballot.block;
        assert!(block.height == header.height, "a batch has its block's height");
        assert!(block.height <= self.signer.tip_height(), "the signer has taken the header (C1)");
        if !self.commits.pass(block) {
            return Err(Halt::Forked {
                height: block.height,
                rival: self.log.certified().cloned(),
            });
        }
        self.ahead.pass(header);
        if self.starts.has_own_nonce(checkpoint) || self.recovery.has_new_lane(checkpoint) {
            self.own_start.note_fresh_block(checkpoint.state.ballot.rank());
        }
        self.recovery.on_appended(checkpoint);
        self.starts.on_appended(&self.committee, checkpoint);
        self.views.forget_qcs_below(block.height);
        self.verdicts.forget_up_to(block.height);
        self.stored.forget_up_to(block.height);
        self.tree.set_root(checkpoint.state.clone());
        Ok(())
    }
}
