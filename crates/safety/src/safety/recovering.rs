//! Noticing a lost or old disk, and coming back from it (R2 to R4, R15, R17).

use larkspur_chain::Statement;
use larkspur_proof::{Batch, CertificateKind, CertifiedHeader, Height, MemberId, MemberSet};

use super::{Safety, WRITE_BATCHES};
use crate::{EarlyShare, Misbehaviour, Standing, Timeout, Verified, Vote};

impl Safety {
    /// Takes the highest certificate that a peer or the ledger knows of. R2: it may hold a share of
    /// this member's that is newer than its disk.
    pub fn on_certificate(
        &mut self,
        from: MemberId,
        certified: &CertifiedHeader,
    ) -> Result<(), Misbehaviour> {
        let is_first = self.highest_shown().is_none() && self.posted != Some(Height(0));
        if from == self.me {
            self.posted = self.posted.max(Some(certified.header.height));
        }
        if certified.header.height <= self.highest_shown_height().max(self.log.certified_height()) {
            return Ok(());
        }
        if !self.authenticator.certified(certified) {
            return Err(Misbehaviour::by(from, "a bad certificate"));
        }
        let height = self.certifier.set_highest_shown(certified);
        if certified.certificate.signers.contains(self.me) && height > self.signer.tip_height() {
            self.begin_recovery();
        }
        // A late first certificate (R4): with nothing fetched or derived, the member is free to
        // join again, as after a restart, and now has a goal for the search for its start.
        if is_first && self.has_lost_its_log() && self.ahead.batches().is_empty() {
            self.has_joined = false;
        }
        Ok(())
    }

    /// Takes the ledger's word that it has no batch.
    pub fn on_nothing_posted(&mut self) {
        self.posted.get_or_insert(Height(0));
    }

    /// Old disk (R2): looks for a vote or a timeout of this member's own that is newer than its
    /// disk.
    pub fn on_own_signatures(
        &mut self,
        from: MemberId,
        vote: Option<Vote>,
        timeout: Option<Timeout>,
    ) -> Result<(), Misbehaviour> {
        let vote = vote.filter(|vote| self.signer.has_forgotten(vote.ballot.rank()));
        let timeout = timeout.filter(|timeout| timeout.view > self.signer.timed_out());
        let forgotten = (vote.map(|it| (self.me, Statement::Vote(it.ballot), it.signature)))
            .or(timeout.map(|it| (self.me, Statement::Timeout(it.view, it.high), it.signature)));
        if let Some(own) = forgotten.filter(|_| !self.signer.is_recovering()) {
            if !self.authenticator.all_signed([own]) {
                return Err(Misbehaviour::by(from, "a forgery of this member's signature"));
            }
            self.begin_recovery();
        }
        Ok(())
    }

    /// Old disk (R2): the same for an early share.
    pub fn on_own_early_share(
        &mut self,
        from: MemberId,
        EarlyShare { header, share }: &EarlyShare,
    ) -> Result<(), Misbehaviour> {
        if self.signer.has_forgotten_early(header.rank()) && !self.signer.is_recovering() {
            let message = CertificateKind::Early.message(&header.digest());
            // The same key may have signed for another network or epoch.
            let is_ours = header.check(&self.committee).is_ok();
            if !(is_ours && self.authenticator.is_share_of(self.me, &message, *share)) {
                return Err(Misbehaviour::by(from, "a forgery of this member's share"));
            }
            self.begin_recovery();
        }
        Ok(())
    }

    pub(super) fn begin_recovery(&mut self) {
        if !self.signer.is_recovering() {
            self.signer.begin_recovery();
            self.recovery.draw_nonce();
            self.writes.save_safety_state();
        }
    }

    /// Whether the log is empty because it was lost, and not because the network is new or a power
    /// cut tore its first writes. A member that has kept its disk must not start midway (R4), as
    /// it would then sign for ids that it has never seen.
    pub fn has_lost_its_log(&self) -> bool {
        self.log.last().height == Height(0)
            && (self.signer.is_recovering() || self.signer.tip_height().0 > 2 * WRITE_BATCHES)
    }

    /// Where an empty log starts (R4): if the member has lost its log, begins the search for where
    /// its log starts. `goal` is the highest certified height that a quorum showed. The search
    /// never aims below the height up to which the index of ids may be ahead of the log (R9).
    pub fn search_for_start(&mut self, goal: Height) {
        let goal = goal.max(self.index_floor);
        if self.has_lost_its_log() && goal > Height(0) && !self.has_joined {
            self.signer.set_floor(goal);
            self.recovery.begin_search(goal);
        }
    }

    /// A lost batch (R17): stops waiting for the batches that are not posted, so that the member can
    /// help to derive them again. Its highest QC must be as high as their certificate, which its
    /// timeouts then protect.
    pub fn stop_waiting_for_unposted_batches(&mut self) {
        let high = self.signer.high_qc().ballot.rank();
        if self.highest_shown().is_some_and(|shown| shown.header.rank() <= high) {
            self.overdue = self.highest_shown_height();
            // Nothing is settled, so the log starts at its beginning, and lacks no id.
            if self.posted == Some(Height(0)) && self.has_lost_its_log() && !self.has_joined {
                self.signer.set_floor(self.index_floor);
                self.recovery.start_at_the_beginning();
            }
            self.search_for_start(self.awaited_height());
        }
    }

    /// The height of the batch that the search needs next, while there is a search.
    pub fn wanted_probe(&self) -> Option<Height> {
        self.recovery.wanted_probe()
    }

    /// Gives the search that batch. It panics for a batch of any other height.
    pub fn probe(&mut self, batch: &Verified<Batch>) {
        // A member that remembers its last header must reach it, so it starts no later (R4).
        let tip = self.signer.tip_height();
        let latest = if tip > Height(0) { tip.next() } else { Height(u64::MAX) };
        let committee = self.authenticator.committees().nearest(batch.header().epoch);
        self.recovery.probe(committee, batch, latest);
    }

    /// Goes on without that batch. If no start is left, it searches again from the newest certificate.
    pub fn pass_over_probe(&mut self) {
        if !self.recovery.pass_over_probe() {
            self.search_for_start(self.highest_shown_height());
        }
    }

    /// Recovery nonce (R3): lets a recovering member sign again if its nonce has been committed.
    /// Until then, it returns the nonce, which the member should ask the leader to propose.
    pub fn recover(&mut self) -> Option<u128> {
        if !self.signer.is_recovering() {
            return None;
        }
        if self.recovery.committed_at().is_some_and(|rank| self.signer.recover(rank)) {
            self.writes.save_safety_state();
        }
        self.recovery.pending_nonce()
    }

    /// Roll call (R15): the number that a recovering member should ask with, and who has answered.
    pub fn open_roll_call(&self) -> Option<(u128, MemberSet)> {
        self.recovery.roll_call.open_round().filter(|_| self.signer.is_recovering())
    }

    /// Whether a roll call of this member's has succeeded.
    pub fn knows_survivors(&self) -> bool {
        self.recovery.roll_call.survivors().is_some()
    }

    /// This member's answer to a peer's roll call.
    pub fn standing(&self) -> Standing {
        let recovery_nonce = self.signer.is_recovering().then(|| self.recovery.nonce());
        Standing { recovery_nonce, horizon: self.signer.horizon() }
    }

    /// Takes a peer's answer to this member's. It is not signed, so `from` must come from the link.
    pub fn on_standing(&mut self, from: MemberId, number: u128, standing: Standing) {
        assert!(self.committee.member(from).is_some(), "only a member can be a survivor");
        if from != self.me && self.signer.is_recovering() {
            self.recovery.roll_call.add(&self.committee, from, number, standing);
        }
    }
}
