//! A cache of verified certificates, so that each header's is checked only once.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use larkspur_proof::{
    CertifiedHeader, ClosingProof, Committee, Committees, ConfirmedHeader, Error, Header, Verifier,
};
use tokio::sync::{Mutex, watch};

/// The closing proofs and recent certificates that have been verified. Clones share them.
#[derive(Clone, Debug)]
pub struct Certificates {
    /// Held through a check, so that other tasks with the same header wait instead of repeating it.
    checking: Arc<Mutex<Verifier>>,
    /// A copy of `checking`, so that a known header never waits behind the check of a new one.
    known: watch::Sender<Verifier>,
    /// The ledger has settled the known closing header of every earlier epoch.
    oldest_open_epoch: Arc<AtomicU64>,
}

impl Certificates {
    /// An empty cache, for a pinned committee or for [`Committees`].
    pub fn new(committees: impl Into<Committees>) -> Self {
        let verifier = Verifier::new(committees);
        let known = watch::Sender::new(verifier.clone());
        Self { known, checking: Arc::new(verifier.into()), oldest_open_epoch: Arc::default() }
    }

    /// Says that a final round has settled the known closing header of every epoch before `epoch`.
    /// A rival of one of those is then refused as false, and no longer stops the verifier.
    pub fn note_settled_before(&self, epoch: u64) {
        self.oldest_open_epoch.fetch_max(epoch, Relaxed);
    }

    /// Goes on after a rival closing proof, if [`Self::note_settled_before`] has since decided its epoch.
    pub async fn resume_if_decided(&self) {
        let rival_epoch = self.read(|it| Some(it.rivals()?.first.certified.header().epoch));
        if rival_epoch.is_none_or(|it| it >= self.oldest_open_epoch.load(Relaxed)) {
            return;
        }
        let (mut verifier, known) = (self.checking.clone().lock_owned().await, self.known.clone());
        off_thread(move || {
            let mut resumed = Committees::from(verifier.committees().pinned().clone());
            if resumed.learn_file(verifier.committees().closing_proofs()).is_ok() {
                *verifier = Verifier::new(resumed);
                known.send_replace(verifier.clone());
            }
        })
        .await;
    }

    pub(crate) fn are_of(&self, committee: &Committee) -> bool {
        self.read(|known| known.pinned().fingerprint() == committee.fingerprint())
    }

    pub(crate) fn read<T>(&self, read: impl FnOnce(&Committees) -> T) -> T {
        read(self.known.borrow().committees())
    }

    pub(crate) fn committees(&self) -> Committees {
        self.read(Committees::clone)
    }

    pub(crate) fn newest(&self) -> Arc<Committee> {
        self.read(|known| known.newest().clone())
    }

    /// As [`Committees::nearest`], for the epoch of `header`.
    pub(crate) fn nearest(&self, header: &Header) -> Arc<Committee> {
        self.read(|known| known.nearest(header.epoch).clone())
    }

    /// As [`Committees::of`].
    pub(crate) fn committee_of(&self, header: &Header) -> Result<Arc<Committee>, Error> {
        self.read(|known| known.of(header).cloned())
    }

    /// As [`Committees::learn`].
    pub(crate) async fn learn(&self, proof: ClosingProof) -> Result<bool, Error> {
        if proof.header().epoch < self.oldest_open_epoch.load(Relaxed)
            && let Err(error @ Error::OutsideEpoch { .. }) = self.committee_of(proof.header())
        {
            return Err(error);
        }
        let (mut verifier, known) = (self.checking.clone().lock_owned().await, self.known.clone());
        off_thread(move || {
            let learnt = verifier.learn(&proof);
            known.send_replace(verifier.clone());
            learnt
        })
        .await
    }

    /// A verified certificate for the header of `claimed`, as by [`Verifier::adopt`].
    pub(crate) async fn adopt(&self, claimed: ConfirmedHeader) -> Result<ConfirmedHeader, Error> {
        if let Some(known) = self.known.borrow().recall(&claimed) {
            return Ok(known);
        }
        let mut verifier = self.checking.clone().lock_owned().await;
        if let Some(known) = verifier.recall(&claimed) {
            return Ok(known);
        }
        let known = self.known.clone();
        off_thread(move || {
            let adopted = verifier.adopt(claimed)?;
            known.send_replace(verifier.clone());
            Ok(adopted)
        })
        .await
    }

    /// [`Self::adopt`], for a final certificate.
    pub(crate) async fn adopt_final(
        &self,
        claimed: Arc<CertifiedHeader>,
    ) -> Result<Arc<CertifiedHeader>, Error> {
        self.adopt(claimed.into()).await?.as_final().cloned().ok_or(Error::NotFinal)
    }
}

/// Runs work of a millisecond or more where it holds up no other task.
pub(crate) async fn off_thread<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    joined(tokio::task::spawn_blocking(work).await).await
}

/// The value of a task that has ended. Its panic becomes ours.
pub(crate) async fn joined<T>(ended: Result<T, tokio::task::JoinError>) -> T {
    match ended.map_err(|error| error.try_into_panic()) {
        Ok(value) => value,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and is about to drop this task too.
        Err(Err(_)) => std::future::pending().await,
    }
}
