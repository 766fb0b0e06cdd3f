//! Getting the blocks, bundles and rounds that this member lacks, and serving those it has (L7).

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use larkspur_chain::{Block, BlockId, Bundle, BundleRef, leader};
use larkspur_proof::{Height, Inbox, MemberId, MemberSet};
use larkspur_safety::{BlockTree, Gap, Safety};

use super::bundle_requests::{BundleRequests, Sources};
use crate::{
    Recipient,
    clock::Clock,
    context::{Context, pick},
    mempool::{Mempool, OPTIMISTIC_BYTES},
    message::NonVoting,
    peers::PROOF_TOKENS,
};

/// A block or a round that is missing is usually on its way, so the first request waits this long.
const FIRST_REQUEST_MS: u64 = 50;
/// How long the peers that were asked have, before more are.
const NEXT_REQUEST_MS: u64 = 200;
/// The most blocks in one answer.
const ANSWER_BLOCKS: usize = 28;

/// The requests so far for one missing block or round.
#[derive(Clone, Copy, Debug)]
struct Attempts {
    count: u32,
    /// When it was last asked for, or else when it was found missing.
    since_ms: u64,
    asked: MemberSet,
}

impl Attempts {
    fn none(clock: &Clock) -> Self {
        Self { count: 0, since_ms: clock.now_ms, asked: MemberSet::default() }
    }

    fn is_due(&self, clock: &Clock) -> bool {
        clock
            .passed(self.since_ms, if self.count == 0 { FIRST_REQUEST_MS } else { NEXT_REQUEST_MS })
    }

    /// Whom to ask now: one peer, then two more and then four at a time, and nobody again until all
    /// have been asked. They are taken from the `likely` holders first, the likeliest first.
    fn next_peers(&mut self, cx: &mut Context, likely: &[MemberSet]) -> MemberSet {
        let (heard, mut peers) = (cx.peers.heard(), MemberSet::default());
        if heard.0 & !self.asked.0 == 0 {
            self.asked = MemberSet::default();
        }
        for _ in 0..1 << self.count.min(2) {
            let mut fresh = likely.iter().chain([&heard]).map(|it| it.0 & heard.0 & !self.asked.0);
            let fresh = MemberSet(fresh.find(|&members| members != 0).unwrap_or(0));
            let Some(peer) = pick(&mut cx.rng, fresh) else { break };
            peers.insert(peer);
            self.asked.insert(peer);
        }
        (self.count, self.since_ms) = (self.count.saturating_add(1), cx.clock.now_ms);
        cx.clock.wake_in(NEXT_REQUEST_MS);
        peers
    }
}

pub struct Fetcher {
    /// Blocks being fetched, each with whether the current step has missed it.
    missing_blocks: BTreeMap<BlockId, (Attempts, bool)>,
    /// Blocks that were found to lack their round.
    missing_rounds: BTreeMap<BlockId, Attempts>,
    bundles: BundleRequests,
    /// The bundles that the current step has left to the leader, and their size.
    left_to_leader: (BTreeSet<BundleRef>, usize),
}

impl Fetcher {
    pub fn new(size: usize) -> Self {
        Self {
            missing_blocks: BTreeMap::new(),
            missing_rounds: BTreeMap::new(),
            bundles: BundleRequests::new(size),
            left_to_leader: Default::default(),
        }
    }

    pub fn missing_blocks(&self) -> usize {
        self.missing_blocks.len()
    }

    pub fn is_missing(&self, id: BlockId) -> bool {
        self.missing_blocks.contains_key(&id)
    }

    /// Has a block fetched, for as long as each step says again that it is missing.
    pub fn on_missing(&mut self, clock: &Clock, id: BlockId) {
        self.missing_blocks.entry(id).or_insert((Attempts::none(clock), true)).1 = true;
    }

    /// The valid chain from the log to `tip`, if it is here. A missing block will be fetched.
    pub fn link(
        &mut self,
        cx: &Context,
        safety: &mut Safety,
        tip: BlockId,
    ) -> Option<Vec<BlockId>> {
        let path = safety.tree_mut().link(tip);
        if let Err(Gap::Missing(id)) = path {
            self.on_missing(&cx.clock, id);
        }
        path.ok()
    }

    /// Asks for the blocks that this step missed, and forgets all that it did not miss.
    pub fn end_step(&mut self, cx: &mut Context, safety: &Safety, leader: MemberId) {
        self.bundles.end_step();
        self.left_to_leader = Default::default();
        self.missing_blocks.retain(|_, (_, missed)| std::mem::take(missed));
        for (&id, (attempts, _)) in &mut self.missing_blocks {
            if attempts.is_due(&cx.clock) {
                let likely = [safety.voters_for(id), MemberSet::from_iter([leader])];
                for peer in attempts.next_peers(cx, &likely).iter() {
                    let request = NonVoting::BlocksRequest(id, safety.tree().height());
                    cx.outbox.send(Recipient::One(peer), request);
                }
            }
        }
    }

    /// A block proves itself: the first by the hash that was asked for, the rest as its ancestors.
    pub fn on_blocks(&self, tree: &mut BlockTree, blocks: Vec<Arc<Block>>) {
        let mut parent = None;
        for block in blocks.into_iter().take(ANSWER_BLOCKS) {
            let id = block.id();
            let is_wanted = parent == Some(id) || self.is_missing(id);
            if !is_wanted || id.height <= tree.height() || !block.is_within_limits() {
                return;
            }
            parent = Some(block.parent);
            tree.insert(block);
        }
    }

    /// Completes a linked block from the mempool, asks for the rest, and says whether it is complete.
    /// Call it for older blocks first.
    pub fn gather(
        &mut self,
        cx: &mut Context,
        safety: &mut Safety,
        mempool: &Mempool,
        (id, deadline_ms): (BlockId, u64),
    ) -> bool {
        let is_complete =
            |tree: &BlockTree| tree.get(&id).expect("it is linked").contents().is_complete();
        if !is_complete(safety.tree()) {
            let round = safety.tree().state(&id).expect("it is linked").round;
            safety.tree_mut().fill(id, |name| mempool.bundle(name), mempool.inbox(round));
        }
        if is_complete(safety.tree()) {
            safety.authenticate(id);
            return true;
        }
        self.request_bundles(cx, safety, mempool, (id, deadline_ms));
        self.request_round(cx, safety, id);
        false
    }

    fn request_bundles(
        &mut self,
        cx: &mut Context,
        safety: &Safety,
        mempool: &Mempool,
        (id, deadline_ms): (BlockId, u64),
    ) {
        let contents = safety.tree().get(&id).expect("it is linked").contents();
        let (block, heard) = (contents.block(), cx.peers.heard());
        let leader = MemberSet::from_iter([leader(&cx.committee, block.view)]);
        let (voters, mut requests) = (safety.voters_for(id), BTreeMap::<_, Vec<_>>::new());
        for name in contents.empty_places().into_iter().map(|place| block.bundles[place]) {
            let mut holders = MemberSet(mempool.holders(&name).0 | voters.0);
            // If all but the leader may be lying, it may be optimistic, and the leader answers for it.
            // Only so much can be (L8), so beyond that the others are asked all the same.
            let others = MemberSet(holders.0 & !leader.0);
            if others.len() <= cx.committee.max_faulty() {
                let (names, bytes) = &mut self.left_to_leader;
                if *bytes + name.load.bytes <= OPTIMISTIC_BYTES && names.insert(name) {
                    *bytes += name.load.bytes;
                }
                holders = if names.contains(&name) || others.is_empty() { leader } else { others };
            }
            let sources = || Sources { holders, likely: safety.signer().high_qc().signers };
            let asked = self.bundles.want(&cx.clock, (name, deadline_ms), (cx.me, heard), sources);
            asked.into_iter().for_each(|peer| requests.entry(peer).or_default().push(name));
        }
        for (peer, names) in requests {
            names.iter().for_each(|name| cx.buckets.refund(peer, name.load.bytes));
            cx.outbox.send(Recipient::One(peer), NonVoting::ContentsRequest(id, names, false));
        }
    }

    fn request_round(&mut self, cx: &mut Context, safety: &Safety, id: BlockId) {
        let contents = safety.tree().get(&id).expect("it is linked").contents();
        if !contents.lacks_inbox() {
            return;
        }
        let attempts = self.missing_rounds.entry(id).or_insert(Attempts::none(&cx.clock));
        if attempts.is_due(&cx.clock) {
            let leader = [leader(&cx.committee, contents.block().view)].into_iter().collect();
            for peer in attempts.next_peers(cx, &[safety.voters_for(id), leader]).iter() {
                cx.buckets.refund(peer, Inbox::MAX_BYTES);
                cx.outbox.send(Recipient::One(peer), NonVoting::ContentsRequest(id, vec![], true));
            }
        }
    }

    /// A lane's own member has sent a bundle, so its next one is probably on its way too.
    pub fn on_direct_bundle(&mut self, lane: MemberId) {
        self.bundles.on_direct(lane);
    }

    /// Takes a bundle that was asked for. If f+1 members have acknowledged it, an honest one had it
    /// from its lane's own member. Otherwise that member's signature must show so (V7).
    pub fn on_bundle(
        &mut self,
        cx: &Context,
        (tree, mempool): (&mut BlockTree, &mut Mempool),
        from: MemberId,
        (id, bundle): (BlockId, &Arc<Bundle>),
    ) {
        if !self.bundles.on_fetched(from, bundle.name(), cx.clock.now_ms) {
            return;
        }
        mempool.on_fetched(bundle);
        if mempool.holders(bundle.name()).len() > cx.committee.max_faulty() {
            tree.fill(id, |name| (name == bundle.name()).then_some(bundle), None);
        } else {
            tree.fill_relayed(id, bundle);
        }
    }

    pub fn forget_dropped_blocks(&mut self, tree: &BlockTree) {
        self.missing_rounds.retain(|id, _| tree.get(id).is_some());
    }
}

/// Answers a request for a block's contents, from that block or from the mempool.
pub fn serve_contents(
    cx: &mut Context,
    (tree, mempool): (&BlockTree, &mut Mempool),
    to: MemberId,
    (id, names, wants_inbox): (BlockId, Vec<BundleRef>, bool),
) {
    if !cx.buckets.servable().contains(to) {
        return;
    }
    let contents = tree.get(&id).map(|node| node.contents());
    if let Some(inbox) = contents.and_then(|it| it.inbox()).filter(|_| wants_inbox) {
        let bytes = inbox.entries.transactions().iter().map(|tx| tx.bytes().len()).sum();
        cx.serve(to, bytes, NonVoting::FetchedInbox(inbox.clone()));
    }
    let mut names = BTreeSet::from_iter(names);
    let in_block = contents.iter().flat_map(|it| it.bundles()).filter(|it| names.remove(it.name()));
    let mut bundles = Vec::from_iter(in_block.cloned());
    bundles.extend(names.iter().filter_map(|name| mempool.bundle(name)).cloned());
    for bundle in bundles {
        mempool.on_served(cx, bundle.name());
        cx.serve(to, bundle.load().bytes, NonVoting::FetchedBundle(id, bundle));
    }
}

/// Answers a request for a block and its ancestors above a height.
pub fn serve_blocks(cx: &mut Context, safety: &Safety, to: MemberId, id: BlockId, above: Height) {
    let ancestry = safety.tree().ancestry(id).take_while(|(id, _)| id.height > above);
    let blocks = Vec::from_iter(ancestry.take(ANSWER_BLOCKS).map(|(_, it)| it.block().clone()));
    let bytes =
        PROOF_TOKENS + blocks.iter().map(|block| size_of_val(&block.bundles[..])).sum::<usize>();
    if !blocks.is_empty() {
        cx.serve(to, bytes, NonVoting::Blocks(blocks, safety.progress()));
    }
}
