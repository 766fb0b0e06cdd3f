//! What a chain of blocks adds up to, and so which blocks may extend it.

use bytes::Bytes;
use larkspur_proof::{
    Committee, Digest, Error, Height, Round, Tc,
    codec::{self, Codec},
};

use crate::{
    Ballot, Block, Cursor, Lane, interleave,
    rules::{VIEW_BLOCKS, max_skipped_views},
};

/// The state after a block. It depends on the blocks alone, not on their bundles' contents.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChainState {
    /// The block.
    pub ballot: Ballot,
    /// How many blocks of its view the chain has.
    pub view_blocks: u32,
    /// Its log time.
    pub log_time_ms: u64,
    /// The last round absorbed.
    pub round: Round,
    /// That round's digest.
    pub inbox: Digest,
    /// When that round closed.
    pub closed_ms: u64,
    /// The last height that it settled.
    pub settled_height: Height,
    /// Where each lane goes on, by [`Lane::index`].
    pub cursors: Vec<Cursor>,
    /// Whether this block or an ancestor closes the epoch.
    pub closing: Closing,
}

/// The bit in the count of the light lanes' cursors which says that as many bulk lanes' follow.
const HAS_BULK: u32 = 1 << 31;

/// Bulk lanes are left out while all are at their start. A block without them thus has the header that
/// version 10 of the protocol gave it, and for which a member may have signed before its upgrade (S7).
impl Codec for ChainState {
    fn write(&self, out: &mut Vec<u8>) {
        self.ballot.write(out);
        self.view_blocks.write(out);
        self.log_time_ms.write(out);
        self.round.write(out);
        self.inbox.write(out);
        self.closed_ms.write(out);
        self.settled_height.write(out);
        let (size, has_bulk) = (self.size(), self.has_bulk());
        (codec::length(size) | if has_bulk { HAS_BULK } else { 0 }).write(out);
        self.cursors[..if has_bulk { 2 * size } else { size }].iter().for_each(|it| it.write(out));
    }

    fn read(input: &mut Bytes) -> Result<Self, Error> {
        let mut state = Self {
            ballot: Codec::read(input)?,
            view_blocks: Codec::read(input)?,
            log_time_ms: Codec::read(input)?,
            round: Codec::read(input)?,
            inbox: Codec::read(input)?,
            closed_ms: Codec::read(input)?,
            settled_height: Codec::read(input)?,
            cursors: Vec::new(),
            closing: Closing::default(),
        };
        let count = u32::read(input)?;
        let mut read = || Result::from_iter((0..count & !HAS_BULK).map(|_| Cursor::read(input)));
        state.cursors = read()?;
        state.cursors.extend(match count & HAS_BULK {
            0 => vec![Cursor::default(); state.cursors.len()],
            _ => read()?,
        });
        if state.has_bulk() != (count & HAS_BULK != 0) {
            return Err(Error::Malformed("a state lists bulk lanes that are all at their start"));
        }
        Ok(state)
    }
}

/// The next committee's fingerprint, once a chain has a closing block. It takes no bytes in a
/// checkpoint, as the header has it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Closing(pub(crate) Digest);

impl ChainState {
    /// The state before the first block.
    pub fn genesis(committee: &Committee) -> Self {
        Self {
            ballot: Ballot::GENESIS,
            view_blocks: 0,
            log_time_ms: 0,
            round: Round(0),
            inbox: Digest::ZERO,
            closed_ms: 0,
            settled_height: Height(0),
            cursors: vec![Cursor::default(); 2 * committee.size()],
            closing: Closing::default(),
        }
    }

    /// Where a lane goes on, if the committee has it.
    pub fn cursor(&self, lane: Lane) -> Option<Cursor> {
        self.cursors.get(lane.index(self.size())).copied()
    }

    /// How many members its committee has.
    pub(crate) fn size(&self) -> usize {
        self.cursors.len() / 2
    }

    fn has_bulk(&self) -> bool {
        self.cursors[self.size()..].iter().any(|&cursor| cursor != Cursor::default())
    }

    /// Whether the chain has a closing block, so that no later block becomes a batch (N2).
    pub fn is_closed(&self) -> bool {
        self.closing != Closing::default()
    }

    /// The state after a child, or `None` if the child breaks a rule for blocks (B1 to B4, B6, B7,
    /// N1, N2).
    pub fn after(&self, committee: &Committee, block: &Block) -> Option<Self> {
        let mut state =
            Self { ballot: block.ballot(), log_time_ms: block.log_time_ms, ..self.clone() };

        // View and time (B1): no block is in a view that its parent has left or ended, skips are
        // bounded, and log time rises.
        if block.view < self.ballot.view_after()
            || usize::from(block.views_ended) > 1 + max_skipped_views(committee)
            || block.log_time_ms <= self.log_time_ms
        {
            return None;
        }

        // Opening by a TC (B7): a block has a TC exactly if its view needs one, and the TC allows
        // its parent. Voters verify the signatures (V3).
        let needs_tc = block.view > self.ballot.view_after();
        let fits = |tc: &Tc| tc.view().next() == block.view && tc.high() <= self.ballot.rank();
        if !block.tc.as_ref().map_or(!needs_tc, |tc| needs_tc && fits(tc)) {
            return None;
        }

        // A view's length (B6).
        let earlier_blocks = if block.view == self.ballot.view { self.view_blocks } else { 0 };
        state.view_blocks = (earlier_blocks < VIEW_BLOCKS).then(|| earlier_blocks + 1)?;

        // Interleaving (B2): the lanes are interleaved by a fixed rule.
        if block.bundles != interleave(committee, state.ballot.block.height, &block.bundles) {
            return None;
        }

        // Absorbing rounds (B3): rounds are absorbed in order, and not before log time has reached
        // their close.
        if let Some(round) = &block.round {
            let is_next = round.round == self.round.next() && round.parent == self.inbox;
            if !is_next || !(self.closed_ms..=block.log_time_ms).contains(&round.closed_ms) {
                return None;
            }
            (state.round, state.inbox) = (round.round, round.digest());
            (state.closed_ms, state.settled_height) = (round.closed_ms, round.settled_height);
        }

        // Lane continuity (B4): each lane goes on where it left off.
        for bundle in &block.bundles {
            let cursor = state.cursors.get_mut(bundle.lane.index(self.size()))?;
            *cursor = cursor.admits(bundle.cursor).then(|| bundle.cursor.next())?;
        }

        // Closing (N1, N2): a closing block and its descendants are empty, and only the first has a plan.
        let is_empty = block.bundles.is_empty() && block.round.is_none();
        if self.is_closed() {
            return (is_empty && block.plan.is_none()).then_some(state);
        }
        if let Some(plan) = &block.plan {
            let next = plan.verify(committee, block.log_time_ms).ok().filter(|_| is_empty)?;
            state.closing = Closing(next.fingerprint());
        }
        Some(state)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use larkspur_proof::{MemberId, Rank, View, fixtures::Fixture};

    use super::*;
    use crate::BundleRef;

    fn block_with(lanes: &[Lane]) -> Block {
        Block {
            view: View(1),
            parent: Ballot::GENESIS.block,
            views_ended: 0,
            log_time_ms: 1,
            round: None,
            bundles: lanes.iter().map(|&lane| BundleRef { lane, ..BundleRef::default() }).collect(),
            recovery_nonces: Vec::new(),
            tc: None,
            plan: None,
        }
    }

    #[test]
    fn a_state_has_one_encoding_which_lists_bulk_lanes_only_once_one_has_moved() {
        let committee = &Fixture::new(4).committee;
        let (light, bulk) = (Lane::light(MemberId(2)), Lane::bulk(MemberId(2)));
        let after = |lane| ChainState::genesis(committee).after(committee, &block_with(&[lane]));
        let (short, long) = (after(light).unwrap(), after(bulk).unwrap());
        let (start, next) = (Some(Cursor::default()), Some(Cursor::default().next()));
        assert_eq!([short.cursor(light), short.cursor(bulk)], [next, start]);
        assert_eq!([long.cursor(light), long.cursor(bulk)], [start, next]);
        assert_eq!([Lane::light, Lane::bulk].map(|lane| after(lane(MemberId(4)))), [None, None]);

        let cursors = short.cursors[..4].to_vec().to_bytes();
        assert!(short.to_bytes().ends_with(&cursors));
        assert_eq!(ChainState::from_bytes(short.to_bytes()), Ok(short.clone()));
        assert_eq!(ChainState::from_bytes(long.to_bytes()), Ok(long));
        let mut padded = [short.to_bytes(), vec![0; cursors.len() - 4]].concat();
        padded[short.to_bytes().len() - cursors.len()] |= 0x80;
        assert!(ChainState::from_bytes(padded).is_err());
    }

    #[test]
    fn a_block_has_a_tc_exactly_if_its_view_needs_one() {
        let fixture = Fixture::new(4);
        // The parent has rank (3, 7). How many views it ends, the child's view, the view of the
        // child's TC and the height that it names in view 3, and whether the child is valid.
        let table = [
            (0, 3, None, true),
            (0, 3, Some((2, 7)), false),
            (2, 5, None, true),
            (2, 5, Some((4, 7)), false),
            (1, 5, None, false),
            (1, 5, Some((4, 7)), true),
            (0, 5, Some((4, 6)), true),
            (0, 5, Some((4, 8)), false),
            (0, 5, Some((3, 7)), false),
            (0, 5, Some((5, 7)), false),
        ];
        for row @ (views_ended, view, tc, is_valid) in table {
            let mut parent = ChainState::genesis(&fixture.committee);
            parent.ballot = Ballot { view: View(3), views_ended, ..parent.ballot };
            parent.ballot.block.height = Height(7);
            let tc = tc.map(|(view, height)| {
                let high = Rank { view: View(3), height: Height(height) };
                Arc::new(fixture.tc(View(view), high, 0..3))
            });
            let block = Block {
                view: View(view),
                parent: parent.ballot.block,
                views_ended: 0,
                log_time_ms: 1,
                round: None,
                bundles: Vec::new(),
                recovery_nonces: Vec::new(),
                tc,
                plan: None,
            };
            assert_eq!(parent.after(&fixture.committee, &block).is_some(), is_valid, "{row:?}");
        }
    }
}
