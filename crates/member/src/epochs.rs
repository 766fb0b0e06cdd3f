//! The committees that a member knows of. It keeps their closing proofs, and asks for those that it
//! has missed.

#[cfg(test)]
mod known_issues;
mod own_log;
mod rivals;

use std::{
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use larkspur_api::{
    Channel, Code, MAX_CLOSINGS_BYTES, Refusal,
    tasks::Tasks,
    v1::{ClosingsRequest, epochs_client::EpochsClient},
};
use larkspur_base::BaseLedger;
pub use larkspur_base::peers::dial;
use larkspur_proof::{ClosingProof, Committee, Committees};
use larkspur_protocol::Halt;
use larkspur_store::Reader;
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use tokio::{
    sync::watch,
    task::spawn_blocking,
    time::{Instant, sleep, timeout},
};

use crate::{RunError, Status};

/// How often the member looks whether its log has grown.
const WATCH_PERIOD: Duration = Duration::from_millis(100);
/// While a plan is being carried out, a log that stands still for this long may have missed its end.
const PATIENCE_WITH_A_PLAN: Duration = Duration::from_millis(300);
/// For one page of closing proofs.
const ANSWER_TIME: Duration = Duration::from_secs(5);
/// About twice as many as begin in [`ANSWER_TIME`]. A call beyond these is skipped.
const MAX_CALLS: usize = 64;

/// The pinned committee, and all that the closing proofs on this member's disk lead to.
pub struct Epochs {
    known: watch::Sender<Arc<Committees>>,
    log: Reader,
    /// Held while a closing proof is checked and saved.
    learning: Mutex<()>,
    /// The last epoch that has closed by the ledger's word.
    suspected: AtomicU64,
    ledger: Option<Arc<dyn BaseLedger>>,
    /// The ledger has settled this member's closing header of every earlier epoch.
    open_epoch: AtomicU64,
}

impl Epochs {
    /// Reads each copy of the file as far as it is intact, and then the log. The rest is fetched again.
    pub fn load(pinned: Arc<Committee>, log: Reader) -> Result<Self, larkspur_store::Error> {
        let (mut known, copies) = (Committees::from(pinned), log.closing_proofs()?);
        for copy in &copies {
            if let Err(error) = known.learn_file(copy.clone())
                && known.rivals().is_none()
            {
                tracing::warn!(%error, "a closing proof on the disk is damaged");
            }
        }
        while let Some(proof) = own_log::closing_proof(&log, known.newest().epoch())
            && known.learn(&proof) == Ok(true)
        {
            tracing::warn!(epoch = proof.header().epoch, "took a closing proof from the log");
        }
        let whole = known.closing_proofs();
        if !whole.is_empty() && known.rivals().is_none() {
            log.save_closing_proofs(&whole)?;
        }
        Ok(Self {
            open_epoch: known.pinned().epoch().into(),
            ledger: None,
            known: watch::Sender::new(Arc::new(known)),
            log,
            learning: Mutex::default(),
            suspected: 0.into(),
        })
    }

    pub fn known(&self) -> Arc<Committees> {
        self.known.borrow().clone()
    }

    pub fn subscribe(&self) -> watch::Receiver<Arc<Committees>> {
        self.known.subscribe()
    }

    /// Has the member ask for the closing proof of `epoch` even while its log grows, as old disks
    /// may have gone on with that epoch.
    pub fn suspect_closed(&self, epoch: u64) {
        self.suspected.store(epoch, Relaxed);
    }

    /// Waits for the closing proof of `epoch`.
    pub async fn closing_of(&self, epoch: u64) -> ClosingProof {
        let mut known = self.subscribe();
        let known = known.wait_for(|known| known.newest().epoch() > epoch).await;
        known.expect("this has the sender").closings_from(epoch)[0].clone()
    }

    /// Entering (N6): nothing acts on a closing proof until it is synced. It blocks until then, and
    /// returns false for a proof that does not verify.
    pub fn learn(&self, proof: &ClosingProof) -> Result<bool, RunError> {
        let _learning = self.learning.lock();
        self.require_no_rival()?;
        let mut known = Committees::clone(&self.known());
        match known.learn(proof) {
            Ok(true) => self.log.save_closing_proofs(&known.closing_proofs())?,
            Ok(false) => return Ok(true),
            Err(_) if known.rivals().is_none() => return Ok(false),
            Err(_) => {
                let (height, rival) = (proof.header().height, Some(proof.certified.clone()));
                return Err(Halt::Forked { height, rival }.into());
            }
        }
        let (epoch, height) = (proof.header().epoch, proof.header().height.0);
        tracing::info!(epoch, height, next = %known.newest().fingerprint(), "an epoch has closed");
        self.known.send_replace(Arc::new(known));
        Ok(true)
    }

    /// A sleeper (N12): asks the ledger and one member for closing proofs at the start, and then for
    /// as long as the log has stood still for `patience`, or its own are in doubt.
    pub async fn keep_up(
        self: Arc<Self>,
        ledger_url: String,
        patience: Duration,
        status: watch::Receiver<Status>,
    ) -> Infallible {
        let newest = || self.log.heights().map(|heights| *heights.end());
        // A server that hangs holds up no other, and its calls time out.
        let (mut calls, mut reads) = (Tasks::new(MAX_CALLS), Tasks::new(1));
        loop {
            let known = self.known();
            let member = known.newest().file().members.choose(&mut rand::rng());
            if let Some(member) = member {
                calls.try_spawn(self.clone().ask(member.url.clone(), None));
            }
            calls.try_spawn(self.clone().ask(ledger_url.clone(), self.first_in_doubt()));
            reads.try_spawn(self.clone().look_in_log());
            let (mut height, mut since) = (newest(), Instant::now());
            // A plan is submitted only to those that have seats, so a joiner cannot tell when.
            let is_closing = || {
                let status = status.borrow();
                status.plan.is_some_and(|plan| plan.is_submitted || status.standby().is_some())
            };
            while since.elapsed() < if is_closing() { PATIENCE_WITH_A_PLAN } else { patience } {
                sleep(WATCH_PERIOD).await;
                if height != newest()
                    && self.suspected.load(Relaxed) < known.newest().epoch()
                    && self.first_in_doubt().is_none()
                {
                    (height, since) = (newest(), Instant::now());
                }
                calls.forget_ended();
                reads.forget_ended();
            }
        }
    }

    /// The log may have a proof that could not be verified until an earlier one had been fetched.
    async fn look_in_log(self: Arc<Self>) -> Option<()> {
        let look = move || {
            let proof = own_log::closing_proof(&self.log, self.known().newest().epoch())?;
            self.try_to_learn(&proof).then_some(())
        };
        spawn_blocking(look).await.ok()?
    }

    fn try_to_learn(&self, proof: &ClosingProof) -> bool {
        let learnt = self.learn(proof);
        learnt
            .inspect_err(|error| tracing::error!(%error, "cannot keep a closing proof"))
            .unwrap_or(false)
    }

    /// Asks for later closing proofs than the member's, and for rivals of those from `in_doubt` on.
    async fn ask(self: Arc<Self>, url: String, in_doubt: Option<u64>) -> Option<()> {
        let source = dial(url).await.ok()?;
        let mut after = in_doubt.unwrap_or(self.known().newest().epoch());
        let learn =
            if in_doubt.is_some() { Self::learn_from_the_ledger } else { Self::try_to_learn };
        loop {
            let (page, epochs) = (closings(source.clone(), after).await.ok()?, self.clone());
            after = page.last()?.header().epoch + 1;
            let learn_all = move || page.iter().all(|proof| learn(&epochs, proof));
            spawn_blocking(learn_all).await.ok()?.then_some(())?;
        }
    }
}

/// One page of the closing proofs that `source` has from epoch `after` on. They are not verified.
pub async fn closings(source: Channel, after: u64) -> Result<Vec<ClosingProof>, Refusal> {
    let mut source = EpochsClient::new(source).max_decoding_message_size(2 * MAX_CLOSINGS_BYTES);
    let page = timeout(ANSWER_TIME, source.closings(ClosingsRequest { after })).await;
    let page = page.map_err(|_| Code::Unreachable)??.into_inner().closing_proofs;
    let proofs = ClosingProof::all_from_bytes(page)?.into_iter().zip(after..);
    Ok(proofs
        .map_while(|(proof, epoch)| (proof.header().epoch == epoch).then_some(proof))
        .collect())
}
