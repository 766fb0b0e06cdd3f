//! The member as a witness of the ledger (G22a), and the ledger as a witness of the member: what
//! has been posted shows a member that its disk is old (R2, R5).

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use larkspur_base::{BaseLedger, Finding, LastPosted, MEMBER_PAUSE, Monitor};
use larkspur_proof::{CertifiedHeader, ClosingProof, Committee, MemberId};
use larkspur_protocol::Event;
use larkspur_store::Reader;
use parking_lot::Mutex;
use tokio::{
    sync::{mpsc, watch},
    time::timeout,
};

use crate::{input::Input, tasks::Tasks};

/// How long a start waits for the ledger before it asks its peers, who may inform it instead (R19).
const FIRST_ANSWER_TIME: Duration = Duration::from_secs(2);

/// What the witness reports.
pub struct Reports {
    pub finding: watch::Receiver<Finding>,
    /// Set once the ledger's first answer is among the replica's inputs.
    pub first_answer: Arc<OnceLock<()>>,
}

/// Starts the witness. `me` is `None` in standby.
pub fn start(
    tasks: &Tasks,
    (committee, me): (&Committee, Option<MemberId>),
    ledger: &dyn BaseLedger,
    log: Reader,
) -> (Reports, Posted) {
    let peers = committee.ids().filter(|&id| Some(id) != me).filter_map(|id| committee.member(id));
    let monitor = Monitor {
        log,
        peers: peers.map(|peer| peer.url.clone()).collect(),
        pause: MEMBER_PAUSE,
        finding: watch::Sender::default(),
        posted: watch::Sender::default(),
    };
    let reports = Reports { finding: monitor.finding.subscribe(), first_answer: Arc::default() };
    let first_answer = reports.first_answer.clone();
    let posted = Posted { answers: monitor.posted.subscribe(), first_answer };
    tasks.spawn(ledger.run_monitor(monitor));
    (reports, posted)
}

/// The ledger's last up-to-date answer to a member in standby. It informs the member once that has a
/// seat, even if the ledger is down by then (R19). Clones share their state.
#[derive(Clone, Default)]
pub struct StandbyAnswer(Arc<Mutex<Option<LastPosted>>>);

impl StandbyAnswer {
    /// Keeps each such answer.
    pub async fn keep(self, Posted { mut answers, .. }: Posted) {
        while answers.changed().await.is_ok() {
            let answer = answers.borrow_and_update();
            if answer.is_current && self.0.lock().replace(answer.clone()).is_none() {
                tracing::info!(
                    "the ledger has answered, so this member can take a seat without it"
                );
            }
        }
    }

    /// Whether there is an answer that shows nothing beyond `closing`. A member that has that proof
    /// catches up to it anyway, so the answer's header need not reach its replica.
    pub fn is_covered_by(&self, closing: &ClosingProof) -> bool {
        let last = closing.header();
        let is_covered =
            |it: &CertifiedHeader| it.header.epoch <= last.epoch && it.header.height <= last.height;
        self.0.lock().as_ref().is_some_and(|answer| answer.header.as_ref().is_none_or(is_covered))
    }

    /// What to give a new replica, before any newer answer. That nothing was posted may no longer be so.
    pub fn event(&self) -> Option<Event> {
        let header = self.0.lock().clone()?.header;
        Some(header.map(Box::new).map_or(Event::Informed, Event::Posted))
    }
}

/// The last posted header of each of the ledger's answers.
pub struct Posted {
    answers: watch::Receiver<LastPosted>,
    first_answer: Arc<OnceLock<()>>,
}

impl Posted {
    /// Joining (R5): returns once there is an answer to take, or the ledger has taken too long.
    pub async fn wait_for_the_first(&self) {
        if timeout(FIRST_ANSWER_TIME, self.answers.clone().changed()).await.is_err() {
            tracing::warn!("the ledger does not answer, so this member turns to its peers");
        }
    }

    /// The answer that has come, if any. The caller must give it to the replica before its first step.
    pub fn take(&mut self) -> Vec<Event> {
        if !self.answers.has_changed().unwrap_or(false) {
            return Vec::new();
        }
        let (time, posted) = self.events();
        time.into_iter().chain(posted.inspect(|_| _ = self.first_answer.set(()))).collect()
    }

    /// Resolves once the ledger shows a header of an epoch after this one.
    pub fn until_later_than(&self, epoch: u64) -> impl Future<Output = Option<()>> + use<> {
        let mut answers = self.answers.clone();
        let is_later =
            move |it: &LastPosted| it.header.as_ref().is_some_and(|it| it.header.epoch > epoch);
        async move { answers.wait_for(is_later).await.ok().map(drop) }
    }

    /// Gives the replica each later answer.
    pub async fn pass_on(mut self, inputs: mpsc::Sender<Input>) -> Option<()> {
        loop {
            self.answers.changed().await.ok()?;
            let (time, posted) = self.events();
            if let Some(event) = time {
                inputs.send(event.into()).await.ok()?;
            }
            if let Some(event) = posted {
                inputs.send(event.into()).await.ok()?;
                _ = self.first_answer.set(());
            }
        }
    }

    /// The ledger's time, and what it has posted.
    fn events(&mut self) -> (Option<Event>, Option<Event>) {
        let LastPosted { header, is_current, clock_ms } = self.answers.borrow_and_update().clone();
        let header = header.map(Box::new);
        let posted = match is_current {
            true => Some(header.map_or(Event::NothingPosted, Event::Posted)),
            false => header.map(Event::Shown),
        };
        (clock_ms.map(Event::LedgerTime), posted)
    }
}
