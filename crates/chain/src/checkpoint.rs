//! The state that every batch commits to, which makes any certified batch a place to start from.

use std::sync::Arc;

use bytes::Bytes;
use larkspur_proof::{Committee, Header, Tc, codec::Codec, codec_of_fields, merkle::History};

use crate::{ChainState, HeaderChain, RecoveryNonce};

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
}

codec_of_fields!(Checkpoint { tc, state, recovery_nonces, history, earlier_expiry_ms });

impl Checkpoint {
    /// Reads a batch's checkpoint, if it agrees with the header. `committee` cannot carry on from
    /// a header of another epoch, or from one that closes its own.
    pub fn of(committee: &Committee, header: &Header, bytes: &Bytes) -> Option<Self> {
        Self::from_bytes(bytes.clone()).ok().filter(|Self { state, history, .. }| {
            (header.epoch == committee.epoch() && !header.closes_epoch())
                && state.cursors.len() == committee.size()
                && (state.ballot.rank(), state.log_time_ms) == (header.rank(), header.log_time_ms)
                && (state.round, state.inbox) == (header.round(), header.inbox)
                && state.closed_ms <= state.log_time_ms
                && history.root() == header.history_root
        })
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
    use larkspur_proof::{Batch, Digest, MemberId, Rank, View, fixtures::Fixture};

    use super::*;
    use crate::rules::BLOCK_RECOVERY_NONCES;

    #[test]
    fn a_committee_carries_on_only_from_an_open_header_of_its_own_epoch() {
        let committee = &Fixture::new(4).committee;
        let checkpoint = Checkpoint {
            tc: None,
            state: Arc::new(ChainState::genesis(committee)),
            recovery_nonces: Vec::new(),
            history: History::default(),
            earlier_expiry_ms: 0,
        };
        let (own, bytes) = (Header::genesis(committee), checkpoint.to_bytes().into());
        let headers = [
            Header { epoch: 2, ..own.clone() },
            Header { next: Digest([1; 32]), ..own.clone() },
            own,
        ];
        let read = headers.map(|header| Checkpoint::of(committee, &header, &bytes).is_some());
        assert_eq!(read, [false, false, true]);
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
        };
        let peaks_bytes = u64::BITS as usize * size_of::<Digest>();
        assert!(checkpoint.to_bytes().len() + peaks_bytes <= Batch::MAX_CHECKPOINT_BYTES);
    }
}
