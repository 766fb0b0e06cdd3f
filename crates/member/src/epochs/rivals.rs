//! Finding out that a closing proof on this member's disk is false (N12). Retired keys can forge one,
//! so only the ledger's side counts as a rival: any other would let those keys halt every member.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use larkspur_base::{BaseLedger, handover::Settlement};
use larkspur_proof::{ClosingProof, Committees, codec::Codec};
use larkspur_protocol::Halt;

use super::Epochs;

impl Epochs {
    /// Gives it the rounds that show its own closing proofs to be settled.
    pub fn with_ledger(self, ledger: Arc<dyn BaseLedger>) -> Self {
        let epochs = Self { ledger: Some(ledger), ..self };
        // Now, as the kept round may soon be ahead of the log.
        epochs.settlement();
        epochs
    }

    /// What the kept round settles of this member's log, if that has had a change of committee. It blocks.
    pub fn settlement(&self) -> Option<Settlement> {
        let known = Some(self.known()).filter(|it| it.last_closing().is_some())?;
        let round = self.ledger.as_ref()?.kept_round()?;
        let last = self.log.header(round.header.settled_height).ok()??;
        let settlement = Settlement::of(&known, round, last)?;
        self.open_epoch.fetch_max(settlement.open_epoch(), Relaxed);
        Some(settlement)
    }

    /// The first epoch whose closing proof the ledger's URL may contradict. On Ethereum there is none,
    /// as a follower answers there.
    pub(super) fn first_in_doubt(&self) -> Option<u64> {
        let (epoch, newest) = (self.open_epoch.load(Relaxed), self.known().newest().clone());
        (epoch < newest.epoch() && newest.file().ledger.contract().is_none()).then_some(epoch)
    }

    /// Learns a proof that the ledger has taken, and says whether it could. A rival of the member's own
    /// is saved after those, so that it halts the member at every start too, unless the member has seen its
    /// own settle. It blocks.
    pub fn learn_from_the_ledger(&self, proof: &ClosingProof) -> bool {
        if self.try_to_learn(proof) {
            return true;
        }
        if proof.header().epoch < self.open_epoch.load(Relaxed) {
            return false;
        }
        let _learning = self.learning.lock();
        let mut known = Committees::clone(&self.known());
        if known.rivals().is_none() && known.learn(proof).is_err() && known.rivals().is_some() {
            let both = [known.closing_proofs(), proof.to_bytes()].concat();
            if let Err(error) = self.log.save_closing_proofs(&both) {
                tracing::error!(%error, "cannot save the closing proof that the ledger has taken");
            }
            self.known.send_replace(Arc::new(known));
        }
        false
    }

    /// Waits until [`Self::require_no_rival`] fails.
    pub async fn until_rival(self: Arc<Self>) {
        // It fails only without a sender, and `self` has that.
        _ = self.subscribe().wait_for(|known| known.rivals().is_some()).await;
    }

    /// Fails if the ledger has taken another closing proof than this member.
    pub fn require_no_rival(&self) -> Result<(), Halt> {
        let known = self.known();
        let Some(evidence) = known.rivals() else { return Ok(()) };
        let epoch = evidence.first.certified.header().epoch;
        let own = known.closings_from(epoch)[0].header();
        let mut both = [&evidence.first].into_iter().chain(evidence.second.claim());
        let rival = both.find(|it| it.certified.header() != own);
        let rival = rival.and_then(|it| it.certified.as_final().cloned());
        tracing::error!(epoch, "the ledger has another closing proof: this member's data is false");
        Err(Halt::Forked { height: rival.as_ref().map_or(own, |it| &it.header).height, rival })
    }
}

#[cfg(test)]
mod tests;
