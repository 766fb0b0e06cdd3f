//! The state that every batch commits to, which makes any certified batch a place to start from.

use std::sync::Arc;

use bytes::Bytes;
use larkspur_proof::{
    ClosingProof, Committee, Error, Header, Tc,
    codec::{self, Codec},
    codec_of_fields,
    merkle::History,
};

use crate::{Ballot, Block, ChainState, Closing, Cursor, HeaderChain, RecoveryNonce};

/// What a member needs beside the log to carry on from a batch. The header commits to it.
#[derive(Clone, Debug)]
pub struct Checkpoint {
    /// The TC that the batch's block contains. It comes first, where a verifier of evidence reads it.
    pub tc: Option<Arc<Tc>>,
    /// The chain's state after the batch's block.
    pub state: Arc<ChainState>,
    /// The recovery nonces of the batch's block.
    pub recovery_nonces: Vec<RecoveryNonce>,
    /// All headers before the batch's own.
    pub(crate) history: History,
    /// The latest expiry in all batches before this one. It tells a follower that starts midway
    /// which ids it may have missed. Members go by the [`crate::HistoryBound`], which no signer can move.
    pub earlier_expiry_ms: u64,
    /// The next committee file, if the batch closes its epoch (N3).
    pub(crate) next_file: NextFile,
}

codec_of_fields!(Checkpoint { tc, state, recovery_nonces, history, earlier_expiry_ms, next_file });

/// Nothing, or a file and then its length, which end the checkpoint.
#[derive(Clone, Debug, Default)]
pub(crate) struct NextFile(pub Option<Bytes>);

impl NextFile {
    pub fn of(block: &Block) -> Self {
        Self(block.plan.as_ref().map(|plan| plan.next_file.clone()))
    }
}

impl Codec for NextFile {
    fn write(&self, out: &mut Vec<u8>) {
        self.0.iter().for_each(|file| out.extend(ClosingProof::checkpoint(&[], file)));
    }

    fn read(input: &mut Bytes) -> Result<Self, Error> {
        let is_whole =
            |(file, length): &(&[u8], _)| codec::length(file.len()).to_be_bytes().eq(*length);
        let file = input.split_last_chunk::<4>().filter(is_whole);
        let file = file.map(|(file, _)| input.slice_ref(file));
        Ok(Self(file.inspect(|_| input.clear())))
    }
}

impl Checkpoint {
    /// Reads a batch's checkpoint, if it agrees with the header, as `committee` carries on from it.
    /// The lanes and nonces of an earlier epoch are not that committee's, and are left out.
    pub fn of(committee: &Committee, header: &Header, bytes: &Bytes) -> Option<Self> {
        let is_earlier = header.epoch < committee.epoch();
        let mut checkpoint = Self::from_bytes(bytes.clone()).ok().filter(|it| {
            let Self { state, history, next_file, .. } = it;
            let is_own =
                (header.epoch, state.cursors.len()) == (committee.epoch(), committee.size());
            (is_own || is_earlier)
                && next_file.0.is_some() == header.closes_epoch()
                && (state.ballot.rank(), state.log_time_ms) == (header.rank(), header.log_time_ms)
                && (state.round, state.inbox) == (header.round(), header.inbox)
                && state.closed_ms <= state.log_time_ms
                && history.root() == header.history_root
        })?;
        let state = Arc::make_mut(&mut checkpoint.state);
        if !is_earlier {
            state.closing = Closing(header.next);
            return Some(checkpoint);
        }
        // The origin (N7): lanes start afresh.
        state.cursors = vec![Cursor::default(); committee.size()];
        if header.closes_epoch() {
            state.ballot = Ballot::origin(header);
        }
        checkpoint.recovery_nonces.clear();
        Some(checkpoint)
    }

    /// All headers before the batch's own.
    pub fn history(&self) -> &History {
        &self.history
    }

    /// The chain that ends with `header`, whose checkpoint this is.
    pub fn chain(&self, header: Header) -> HeaderChain {
        let mut history = self.history.clone();
        history.push(&header.digest());
        HeaderChain::resume(header, history)
    }
}

#[cfg(test)]
mod tests {
    use larkspur_proof::{Batch, Digest, Height, MemberId, Rank, View, fixtures::Fixture};

    use super::*;
    use crate::rules::BLOCK_RECOVERY_NONCES;

    #[test]
    fn a_closing_header_ends_its_own_committees_chain_and_is_the_origin_of_the_next() {
        let old = Fixture::new(4);
        let new = old.successor(0..7, |_| ());
        let mut state = ChainState::genesis(&old.committee);
        state.ballot.block.height = Height(1);
        let open = Header { height: Height(1), ..Header::genesis(&old.committee) };
        let closing = Header { next: new.committee.fingerprint(), ..open.clone() };
        let read = |fixture: &Fixture, header: &Header, has_file: bool| {
            let checkpoint = Checkpoint {
                tc: None,
                state: Arc::new(state.clone()),
                recovery_nonces: vec![RecoveryNonce { member: MemberId(0), nonce: 0 }],
                history: History::default(),
                earlier_expiry_ms: 0,
                next_file: NextFile(has_file.then(|| new.json().into())),
            };
            Checkpoint::of(&fixture.committee, header, &checkpoint.to_bytes().into())
        };
        assert!(read(&old, &Header { epoch: 2, ..open.clone() }, false).is_none());
        assert!(read(&old, &closing, false).is_none() && read(&old, &open, true).is_none());
        assert!(!read(&old, &open, false).unwrap().state.is_closed());
        assert!(read(&old, &closing, true).unwrap().state.is_closed());
        let Checkpoint { state, recovery_nonces, .. } = read(&new, &closing, true).unwrap();
        assert!(!state.is_closed() && recovery_nonces.is_empty());
        assert_eq!((state.ballot, state.cursors.len()), (Ballot::origin(&closing), 7));
    }

    #[test]
    fn the_largest_checkpoint_fits_in_a_batch() {
        let fixture = Fixture::new(100);
        let nonce = RecoveryNonce { member: MemberId(0), nonce: 0 };
        let checkpoint = Checkpoint {
            tc: Some(Arc::new(fixture.tc(View(1), Rank::default(), 0..100))),
            state: Arc::new(ChainState::genesis(&fixture.committee)),
            recovery_nonces: vec![nonce; BLOCK_RECOVERY_NONCES],
            history: History::default(),
            earlier_expiry_ms: 0,
            next_file: NextFile::default(),
        };
        let peaks_bytes = u64::BITS as usize * size_of::<Digest>();
        assert!(checkpoint.to_bytes().len() + peaks_bytes <= Batch::MAX_CHECKPOINT_BYTES);
    }
}
