//! The two ends of an epoch: starting at its origin (N6, N7), and leaving it (N5).

use larkspur_chain::{BlockId, Halt, HeldBatch, Recovered};
use larkspur_proof::{Batch, ClosingProof, Committees, Header, Height, MemberId};

use super::Safety;
use crate::Misbehaviour;

impl Safety {
    /// The height of the header that closed the epoch before, or 0 in a network's first epoch.
    pub fn origin_height(&self) -> Height {
        self.authenticator.origin().map_or(Height(0), |origin| origin.header.height)
    }

    /// The newest certified batch of the log.
    pub fn last_certified(&self) -> Option<&HeldBatch> {
        self.last_certified.as_ref()
    }

    /// The proof that this epoch has closed, once the member has it.
    pub fn closing_proof(&self) -> Option<&ClosingProof> {
        self.closing_proof.as_ref()
    }

    /// Takes that proof from elsewhere. Its certificate vouches for every batch in the log, if that
    /// has reached the closing header.
    pub fn on_closing_proof(
        &mut self,
        from: MemberId,
        proof: ClosingProof,
    ) -> Result<(), Misbehaviour> {
        let header = proof.header();
        let is_good = header.closes_epoch()
            && header.epoch == self.committee.epoch()
            && proof.certified.voucher.is_none()
            && Batch::checkpoint_digest(&proof.checkpoint) == header.checkpoint
            && self.authenticator.certified(&proof.certified);
        if !is_good {
            return Err(self.authenticator.blame(from, &proof.certified, "a bad closing proof"));
        }
        self.on_certificate(from, &proof.certified)?;
        self.closing_proof.get_or_insert(proof);
        Ok(())
    }

    /// What the disk and the index of ids hold, for whoever takes them over while they stay open.
    /// `None` while a write or a claim of ids is waiting or under way. Of the blocks, only the payloads
    /// are of use once the epoch has closed, and only with fewer copies (S9).
    pub fn disk_at_rest(&self) -> Option<Recovered> {
        let syncs = self.writes.syncs_if_idle().filter(|_| self.ahead.given_to_index() == 0)?;
        let closed = self.closing_proof.as_ref().map_or(Height(0), |it| it.header().height);
        let is_relied_on = |(id, _): &(&BlockId, _)| {
            (self.log.last().height.next()..=closed).contains(&id.height)
                && self.has_fewer_copies_at(id.height)
        };
        let blocks = self.tree.written().chain(self.earlier_blocks.iter()).filter(is_relied_on);
        Some(Recovered {
            bodies: blocks.filter_map(|(id, contents)| contents.payloads_as_body(*id)).collect(),
            safety_state: Some(self.signer.safety_state()),
            certified: self.last_certified.clone(),
            uncertified: self.log.uncertified().iter().cloned().collect(),
            floor: self.index_floor,
            syncs,
        })
    }

    /// Entering (N6): nobody will certify the last epoch's batches again. So its closing certificate
    /// vouches for those that the log has (C4), and the member must fetch the rest before it joins.
    pub(super) fn aim_at_origin(&mut self) {
        let origin = self.authenticator.origin();
        if let Some(origin) = origin.filter(|it| it.header.height > self.log.certified_height()) {
            self.certifier.set_highest_shown(origin);
        }
    }
}

/// Checks that the last header of a log lies in one of the epochs that the member knows.
pub(crate) fn check_epoch(committees: &Committees, recovered: &Recovered) -> Result<(), Halt> {
    let uncertified = recovered.uncertified.last().map(|batch| &batch.header);
    let check = |last: &Header| match committees.of(last) {
        Ok(_) => Ok(()),
        Err(error) if error.needs_closing_proofs() => Err(Halt::LaterEpoch(last.epoch)),
        Err(_) => {
            let closing = committees.closings_from(last.epoch).first();
            let rival = closing.or(committees.last_closing()).map(|it| it.certified.clone());
            Err(Halt::Forked { height: last.height, rival })
        }
    };
    uncertified.or(recovered.certified.as_ref().map(HeldBatch::header)).map_or(Ok(()), check)
}
