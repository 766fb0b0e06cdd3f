//! Getting the blocks, bundles and rounds that this member lacks, and serving those it has.

use std::{collections::BTreeSet, sync::Arc};

use larkspur_proof::{Height, Inbox, MemberId};

use super::{Core, pick};
use crate::{
    Block, BlockId, Bundle, Load, Message, Recipient, Status,
    budget::MESSAGE_BYTES,
    chain::Gap,
    clock::Clock,
    leaders,
    node::{Attempts, Node},
};

/// What is missing is usually on its way, so the first request waits this long.
const FIRST_REQUEST_MS: u64 = 50;
/// How long a peer has before another is asked.
const NEXT_REQUEST_MS: u64 = 200;
/// The most blocks in one answer.
const ANSWER_BLOCKS: usize = 32;

impl Attempts {
    /// Whether to ask now, and if so how often it has been asked for before.
    fn due(&mut self, clock: &Clock) -> Option<u32> {
        let wait_ms = if self.count == 0 { FIRST_REQUEST_MS } else { NEXT_REQUEST_MS };
        clock.passed(self.since_ms, wait_ms).then(|| {
            clock.wake_in(NEXT_REQUEST_MS);
            let next = Self { count: self.count.saturating_add(1), since_ms: clock.now_ms };
            std::mem::replace(self, next).count
        })
    }
}

impl Core {
    /// As [`crate::chain::Chain::link`], and a block that is missing will be fetched.
    pub(super) fn link(&mut self, tip: BlockId) -> Result<Vec<BlockId>, Gap> {
        let path = self.chain.link(tip);
        if let Err(Gap::Missing(id)) = path {
            let attempts = Attempts { count: 0, since_ms: self.clock.now_ms };
            self.missing_blocks.entry(id).or_insert((attempts, true)).1 = true;
        }
        path
    }

    /// Asks for the blocks that this step missed, and forgets those that it did not.
    pub(super) fn fetch_blocks(&mut self) {
        self.missing_blocks.retain(|_, (_, missed)| std::mem::take(missed));
        let leader = Some(self.turn.leader).filter(|&leader| self.peers.heard().contains(leader));
        for (&id, (attempts, _)) in &mut self.missing_blocks {
            let Some(before) = attempts.due(&self.clock) else { continue };
            let peer =
                leader.filter(|_| before == 0).or_else(|| pick(&mut self.rng, self.peers.heard()));
            if let Some(peer) = peer {
                let request = Message::BlocksRequest(id, self.chain.height());
                self.outbox.send(Recipient::One(peer), request);
            }
        }
    }

    pub(super) fn on_blocks_request(&mut self, from: MemberId, block: BlockId, above: Height) {
        let ancestry = self.chain.ancestry(block).take_while(|(id, _)| id.height > above);
        let blocks: Vec<_> =
            ancestry.take(ANSWER_BLOCKS).map(|(_, node)| node.block.clone()).collect();
        let bytes = blocks.iter().map(|block| size_of_val(&block.bundles[..])).sum();
        if !blocks.is_empty() && self.budgets.afford(from, bytes) {
            self.answer(from, bytes, Message::Blocks(blocks));
        }
    }

    /// A block proves itself: the first by the hash that was asked for, the rest as its ancestors.
    pub(super) fn on_blocks(&mut self, blocks: Vec<Arc<Block>>) {
        let mut parent = None;
        for block in blocks.into_iter().take(ANSWER_BLOCKS) {
            let id = block.id();
            let is_wanted = parent == Some(id) || self.missing_blocks.contains_key(&id);
            parent = Some(block.parent);
            match Node::new(block).filter(|_| is_wanted && id.height > self.chain.height()) {
                Some(node) => self.chain.insert(id, node),
                None => return,
            }
        }
    }

    /// Completes a linked block from what is at hand, and asks for the rest. Says whether it is
    /// complete, and if so begins its checks.
    pub(super) fn gather(&mut self, id: BlockId) -> bool {
        let node = self.chain.get_mut(&id).expect("it is linked");
        if !node.is_complete() {
            for place in node.empty_places() {
                if let Some(bundle) = self.pool.get(&node.block.bundles[place]) {
                    node.fill(place, bundle);
                }
            }
            let round = node.block.round.as_ref();
            let inbox = round.and_then(|round| self.inboxes.get(&round.round));
            node.inbox = inbox.filter(|inbox| Some(&inbox.round.header) == round).cloned();
        }
        if !node.is_complete() {
            self.request_contents(id);
            return false;
        }
        if !node.unproven.is_empty() {
            let unproven = std::mem::take(&mut node.unproven);
            node.forged = !self.judge.all(unproven.iter().map(|bundle| bundle.authorship()));
            for bundle in
                unproven.iter().filter(|_| !node.forged && id.height > self.joining.goal_height())
            {
                if bundle.name().lane != self.me && self.pool.get(bundle.name()) != Some(bundle) {
                    self.pool.note_fetched(*bundle.name(), self.clock.now_ms);
                }
            }
        }
        self.begin_checks(id);
        true
    }

    fn request_contents(&mut self, id: BlockId) {
        let node = self.chain.get_mut(&id).expect("it is linked");
        let attempts =
            node.fetches.get_or_insert(Attempts { count: 0, since_ms: self.clock.now_ms });
        let Some(before) = attempts.due(&self.clock) else { return };
        // Until a block has a QC, only its leader is sure to have everything.
        let heard = self.peers.heard();
        let high = self.signer.high_qc();
        let holders = match id.height <= high.ballot.block.height {
            true => high.signers,
            false => [leaders::leader(&self.committee, node.block.view)].into_iter().collect(),
        };
        let likely = pick(&mut self.rng, heard.intersection(holders)).filter(|_| before % 2 == 0);
        // Blocks are sequenced in order, so asking at random would let liars delay nearly all.
        let proven = self
            .last_server
            .filter(|&peer| heard.contains(peer) && before == u32::from(!holders.contains(peer)));
        if let Some(peer) = proven.or(likely).or_else(|| pick(&mut self.rng, heard)) {
            let places: Vec<_> = node.empty_places().iter().map(|&place| place as u16).collect();
            let bytes = Load::BLOCK_LIMIT.bytes.min(places.len() * Load::BUNDLE_LIMIT.bytes);
            let inbox_bytes = if node.lacks_inbox() { Inbox::MAX_BYTES } else { 0 };
            self.budgets.credit(peer, bytes + inbox_bytes + places.len() * MESSAGE_BYTES);
            let request = Message::ContentsRequest(id, places, node.lacks_inbox());
            self.outbox.send(Recipient::One(peer), request);
        }
    }

    pub(super) fn on_contents_request(
        &mut self,
        from: MemberId,
        id: BlockId,
        places: &[u16],
        inbox: bool,
    ) {
        let Some(node) = self.chain.get_mut(&id) else { return };
        let is_repeat = node.asked_by.contains(from);
        node.asked_by.insert(from);
        let inbox = node.inbox.clone().filter(|_| inbox).map(|inbox| {
            let bytes = inbox.entries.transactions().iter().map(|tx| tx.bytes().len()).sum();
            (bytes, Message::FetchedInbox(inbox))
        });
        let places = BTreeSet::from_iter(places.iter().take(node.block.bundles.len()));
        let bundles = places.into_iter().filter_map(|&place| node.bundle(place.into()));
        let bundles = bundles.map(|it| (it.load().bytes, Message::FetchedBundle(id, it.clone())));
        for (bytes, message) in Vec::from_iter(inbox.into_iter().chain(bundles)) {
            // F1: an honest member may lack any block, but seldom asks one peer for it twice.
            if !is_repeat || self.budgets.afford(from, MESSAGE_BYTES + bytes) {
                self.answer(from, bytes, message);
            }
        }
    }

    pub(super) fn on_fetched_bundle(&mut self, from: MemberId, id: BlockId, bundle: &Arc<Bundle>) {
        if let Some(node) = self.chain.get_mut(&id).filter(|node| node.fetches.is_some())
            && let Some(place) = node.block.bundles.iter().position(|name| name == bundle.name())
            && node.fill(place, bundle)
        {
            node.unproven.push(bundle.clone());
            self.last_server = Some(from);
        }
    }

    /// A round proves itself by the ledger's signature, whoever brings it.
    pub(super) fn on_inbox(&mut self, from: Option<MemberId>, inbox: Arc<Inbox>) {
        let (round, absorbed) = (inbox.round.header.round, self.chain.root().round);
        let is_near = round > absorbed && round <= absorbed.plus(Status::INBOX_WINDOW);
        if !is_near || self.inboxes.contains_key(&round) {
            return;
        }
        if inbox.round.verify(&self.committee).is_ok() {
            self.inboxes.insert(round, inbox);
        } else if let Some(peer) = from {
            self.blame(peer, "a round that the ledger did not sign");
        }
    }
}
