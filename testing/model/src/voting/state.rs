//! What the honest members have signed, and all that they have ever sent.

use arrayvec::ArrayVec;

use super::block::{Block, Height, Rank, View};

pub const MAX_VIEWS: usize = 5;

/// The blocks of one run, and the genesis.
pub type Blocks = ArrayVec<Block, { Block::MAX_HEIGHT + 1 }>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Disk {
    #[default]
    Kept,
    /// In the wipe of this number.
    Lost(u8),
    Recovered,
}

/// What an honest member does next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    /// Votes for a block.
    Vote(Block),
    /// Records a block's QC, and order-votes. Recording alone would only hinder an attack.
    OrderVote(Block),
    /// Records a block's QC, in a view that it has given up. Only a planted bug makes use of that.
    Record(Block),
    /// Gives up a view.
    TimeOut(View),
    /// Loses its disk.
    Wipe,
    /// Signs again.
    Recover {
        /// The block that has its recovery nonce.
        nonce_block: Block,
        /// The newest QC that it has recorded.
        qc: Block,
    },
    /// Ends a roll call, with the last view in which it may be bound.
    CallRoll(View),
    /// Gives up a view as the survivors have, and names the highest rank that they do.
    Follow(View, Rank),
}

/// What is on a member's disk. It is synced before anything is sent, so a crash changes nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SafetyState {
    pub disk: Disk,
    pub voted: Block,
    pub timed_out: View,
    /// The rank of its newest QC.
    pub high: Rank,
    /// What its roll call has found, if it is recovering. This is not on disk.
    pub last_bound_view: Option<View>,
}

impl SafetyState {
    pub fn horizon(&self) -> View {
        self.voted.view_after().max(self.timed_out + 1)
    }
}

/// A member's messages. The network may deliver each to anyone, at any later time, or never.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Sent {
    /// Sorted.
    pub votes: Blocks,
    /// The blocks whose headers it has signed early. Sorted.
    early_shares: Blocks,
    /// For each view, the highest order vote.
    ordered: [Height; MAX_VIEWS],
    /// For each view, the oldest QC named by a timeout that covers it. No other helps an attack.
    oldest_highs: [Option<Rank>; MAX_VIEWS],
}

impl Sent {
    pub fn vote(&mut self, block: Block) {
        insert(&mut self.votes, block);
    }

    pub fn early_share(&mut self, block: Block) {
        insert(&mut self.early_shares, block);
    }

    pub fn order_vote(&mut self, (view, height): Rank) {
        self.ordered[usize::from(view) - 1] = self.ordered(view).max(height);
    }

    pub fn time_out(&mut self, view: View, high: Rank) {
        for oldest in &mut self.oldest_highs[..view.into()] {
            *oldest = Some(oldest.map_or(high, |oldest| oldest.min(high)));
        }
    }

    pub fn ordered(&self, view: View) -> Height {
        self.ordered[usize::from(view) - 1]
    }

    pub fn oldest_high(&self, view: View) -> Option<Rank> {
        self.oldest_highs[usize::from(view) - 1]
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Member {
    pub safety_state: SafetyState,
    pub sent: Sent,
}

/// The three honest members. The Byzantine member needs no state: it has signed everything.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub(super) members: [Member; 3],
    pub(super) wipes: u8,
}

impl State {
    /// The genesis, and every block that has an honest vote. No other can matter.
    pub(super) fn blocks(&self) -> Blocks {
        let mut blocks = Blocks::from_iter([Block::GENESIS]);
        let votes = self.members.iter().flat_map(|member| &member.sent.votes);
        votes.for_each(|&block| insert(&mut blocks, block));
        blocks
    }

    pub(super) fn voters(&self, block: Block) -> usize {
        self.members.iter().filter(|member| member.sent.votes.contains(&block)).count()
    }

    pub(super) fn early_signers(&self, block: Block) -> usize {
        self.members.iter().filter(|member| member.sent.early_shares.contains(&block)).count()
    }

    /// No rule reads a member's number, so states that differ only in the numbering are one.
    pub(super) fn renumbered(&self) -> Self {
        let mut state = self.clone();
        state.members.sort_unstable();
        state
    }
}

fn insert(sorted: &mut Blocks, block: Block) {
    if let Err(at) = sorted.binary_search(&block) {
        sorted.insert(at, block);
    }
}
