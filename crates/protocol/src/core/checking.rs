//! Sharing the work of checking clients' signatures.
//!
//! Whether a signature is good is a fact, the same for everyone, so consensus need not wait for
//! it. A member learns the fact while the block commits: by its own check, or from f+1 others, of
//! whom one at least is honest.

use larkspur_proof::{Digest, Height, MemberId, MemberSet};

use super::Core;
use crate::{
    Action, BlockId, Check, Checked, Message, Recipient, clock::Clock, node::Node, outbox::Outbox,
    tally::ByHeight,
};

/// With this many checks under way, no more are started.
const MAX_RUNNING: usize = 32;

pub struct Checking {
    /// The block, and the lanes in it, that each member says are good.
    claims: ByHeight<(Digest, MemberSet)>,
    running: usize,
    /// This member's own claims, and since when they have waited to be sent.
    unsent: Vec<Message>,
    unsent_since_ms: u64,
}

impl Checking {
    pub fn new(sequenced: Height) -> Self {
        Self {
            claims: ByHeight::new(sequenced),
            running: 0,
            unsent: Vec::new(),
            unsent_since_ms: 0,
        }
    }

    pub fn note(&mut self, from: MemberId, block: BlockId, lanes: MemberSet) {
        if let Some(claims) = self.claims.at_mut(block.height) {
            let known = claims.get(&from).filter(|(digest, _)| *digest == block.digest);
            let known = known.map_or(0, |(_, known)| known.0);
            claims.insert(from, (block.digest, MemberSet(known | lanes.0)));
        }
    }

    pub fn forget_up_to(&mut self, sequenced: Height) {
        self.claims.raise_floor(sequenced);
    }

    /// Sends this member's claims with the next broadcast, or alone if none comes soon.
    pub fn announce(&mut self, clock: &Clock, linger_ms: u64, outbox: &mut Outbox) {
        if !self.unsent.is_empty()
            && (outbox.is_broadcasting() || clock.passed(self.unsent_since_ms, linger_ms))
        {
            self.unsent.drain(..).for_each(|claim| outbox.send(Recipient::All, claim));
        }
    }
}

impl Core {
    /// K1: starts on this member's share of a complete block. A lane is checked by its own member,
    /// when it takes transactions in, and by the next few working members after it.
    pub(super) fn check_share(&mut self, id: BlockId) {
        let node = self.chain.get_mut(&id).expect("it is complete");
        if node.checks.shared_ms.is_some() || self.checking.running >= MAX_RUNNING {
            return;
        }
        node.checks.shared_ms = Some(self.clock.now_ms);
        let (size, lanes) = (self.committee.size(), node.lanes());
        let mut wanted = self.committee.max_faulty().saturating_add(self.tuning.spare_checkers);
        let mut share = MemberSet::default();
        for lane in (1..size).map(|back| MemberId(((self.me.index() + size - back) % size) as u8)) {
            if wanted > 0 {
                share.insert(lane);
                wanted -= usize::from(self.peers.is_working(lane, self.clock.now_ms));
            }
        }
        if lanes.contains(self.me) && !node.forged {
            node.checks.started.insert(self.me);
            node.checks.good.insert(self.me);
        }
        self.start_check(id, lanes.intersection(share));
    }

    /// K3: checks for itself whatever a committed block still lacks, once the others have had time
    /// for their shares. Across a continent, committing takes longer than that anyway.
    pub(super) fn check(&mut self) {
        for id in self.committed.clone() {
            if self.gather(id) && self.checking.running < MAX_RUNNING {
                let node = self.chain.get(&id).expect("it is complete");
                let open = self.undecided_lanes(id, node).0 & !node.checks.started.0;
                let is_late = |since_ms| self.clock.passed(since_ms, self.tuning.check_grace_ms);
                if open != 0 && node.checks.shared_ms.is_some_and(is_late) {
                    self.start_check(id, MemberSet(open));
                }
            }
        }
    }

    fn start_check(&mut self, block: BlockId, lanes: MemberSet) {
        let node = self.chain.get_mut(&block).expect("it is complete");
        node.checks.started.0 |= lanes.0;
        let bundles = node.bundles().filter(|bundle| lanes.contains(bundle.name().lane));
        let bundles: Vec<_> = bundles.cloned().collect();
        if bundles.is_empty() {
            self.claim(block);
        } else {
            self.checking.running += 1;
            self.outbox.act(Action::Check(Check { block, bundles }));
        }
    }

    pub(super) fn on_own_check(&mut self, checked: &Checked) {
        self.checking.running -= 1;
        if let Some(node) = self.chain.get_mut(&checked.block) {
            node.checks.good.0 |= checked.good.0;
            node.checks.bad.0 |= checked.bad.0;
            // Unless the leader made the bundles up, it was their members who forged.
            for lane in checked.bad.iter().filter(|_| !node.forged) {
                self.pool.bar(lane, self.clock.now_ms);
            }
            self.claim(checked.block);
        }
    }

    fn claim(&mut self, block: BlockId) {
        let good = self.chain.get(&block).expect("it was just checked").checks.good;
        if !good.is_empty() {
            if self.checking.unsent.is_empty() {
                self.checking.unsent_since_ms = self.clock.now_ms;
            }
            self.checking.unsent.push(Message::Checked(block, good));
        }
    }

    /// K2: a lane is decided once this member has checked it, or f+1 others say it is good.
    pub(super) fn undecided_lanes(&self, id: BlockId, node: &Node) -> MemberSet {
        let claims = self.checking.claims.at(id.height);
        let claims: Vec<_> = claims.filter(|(_, (digest, _))| *digest == id.digest).collect();
        let is_open = |&lane: &MemberId| {
            let witnesses = claims.iter().filter(|(_, (_, lanes))| lanes.contains(lane));
            witnesses.count() <= self.committee.max_faulty()
        };
        let unchecked = MemberSet(node.lanes().0 & !node.checks.good.0 & !node.checks.bad.0);
        unchecked.iter().filter(is_open).collect()
    }
}
