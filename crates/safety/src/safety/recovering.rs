//! Noticing a lost or old disk, and coming back from it (R2 to R4, R15, R17).

use larkspur_chain::{LogStart, StartSearch, Statement};
use larkspur_proof::{CertificateKind, CertifiedHeader, Height, MemberId, MemberSet};

use super::{Safety, WRITE_BATCHES};
use crate::{EarlyShare, Misbehaviour, Standing, Timeout, Vote, phase::Transition};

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
            return Err(self.authenticator.blame(from, certified, "a bad certificate"));
        }
        let height = self.certifier.set_highest_shown(certified);
        if certified.certificate.signers.contains(self.me) && height > self.signer.tip_height() {
            self.begin_recovery();
        }
        // A late first certificate (R4): with nothing fetched or derived, the member is free to
        // join again, as after a restart, and now has a goal for the search for its start.
        if is_first && self.has_lost_its_log() && self.ahead.batches().is_empty() {
            self.phase.take(Transition::LateFirstCertificate);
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
            if !(is_ours && self.authenticator.is_share_of(self.me, &message, share)) {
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

    /// The greatest height that the log's next batch may have (R4). A member that remembers its last
    /// header must reach it, so it starts no later than just after that.
    pub(super) fn latest_start(&self) -> Height {
        match self.signer.tip_height() {
            _ if !self.has_lost_its_log() => self.log.certified_height().next(),
            Height(0) => Height(u64::MAX),
            tip => tip.next(),
        }
    }

    /// The floor (R4): a member that has lost its log, and has not joined, will derive nothing up to
    /// `goal`, the highest certified height that a quorum showed. It gets a search for its start from
    /// there. The floor is never below the height up to which the index of ids may be ahead (R9).
    #[must_use]
    pub fn aim_at(&mut self, goal: Height) -> Option<LogStart> {
        let goal = goal.max(self.index_floor);
        (self.has_lost_its_log() && goal > Height(0) && self.phase.is_joining()).then(|| {
            self.signer.set_floor(goal);
            LogStart::Searching(StartSearch::new(goal))
        })
    }

    /// A lost batch (R17): stops waiting for the batches that are not posted, so that the member can
    /// help to derive them again. Its highest QC must be as high as their certificate, which its
    /// timeouts then protect. An empty log may then start elsewhere, which is returned.
    #[must_use]
    pub fn stop_waiting_for_unposted_batches(&mut self) -> Option<LogStart> {
        let high = self.signer.high_qc().ballot.rank();
        self.overdue =
            self.highest_shown().filter(|shown| shown.header.rank() <= high)?.header.height;
        // Nothing is settled, so the log starts at its beginning, and lacks no id.
        let is_whole =
            self.posted == Some(Height(0)) && self.has_lost_its_log() && self.phase.is_joining();
        if is_whole {
            self.signer.set_floor(self.index_floor);
        }
        self.aim_at(self.awaited_height()).or(is_whole.then_some(LogStart::At(Height(1))))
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
