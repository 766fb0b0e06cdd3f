//! The member as a witness of the ledger (G22a), and the ledger as a witness of the member: what
//! has been posted shows a member that its disk is old (R2, R5).

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use larkspur_base::{BaseLedger, Finding, MEMBER_PAUSE, Monitor};
use larkspur_proof::{CertifiedHeader, Committee, MemberId};
use larkspur_protocol::Event;
use larkspur_store::Reader;
use tokio::{
    runtime::Handle,
    sync::{mpsc, watch},
    time::timeout,
};

use crate::input::Input;

/// How long a start waits for the ledger. The committee must be able to restart without it.
const FIRST_ANSWER_TIME: Duration = Duration::from_secs(2);

/// What the witness reports.
pub struct Reports {
    pub finding: watch::Receiver<Finding>,
    /// Set once the ledger's first answer is among the replica's inputs.
    pub first_answer: Arc<OnceLock<()>>,
}

/// Starts the witness. Joining (R5): it returns once the ledger's last posted header is in `inputs`,
/// or the ledger has taken too long.
pub fn start(
    runtime: &Handle,
    (committee, me): (&Committee, MemberId),
    ledger: &dyn BaseLedger,
    log: Reader,
    inputs: mpsc::Sender<Input>,
) -> Reports {
    let peers = committee.ids().filter(|&id| id != me).filter_map(|id| committee.member(id));
    let monitor = Monitor {
        log,
        peers: peers.map(|peer| peer.url.clone()).collect(),
        pause: MEMBER_PAUSE,
        finding: watch::Sender::default(),
        posted: watch::Sender::default(),
    };
    let reports = Reports { finding: monitor.finding.subscribe(), first_answer: Arc::default() };
    let first_answer = reports.first_answer.clone();
    let mut posted = Posted { answers: monitor.posted.subscribe(), inputs, first_answer };
    runtime.spawn(ledger.run_monitor(monitor));
    if runtime.block_on(async { timeout(FIRST_ANSWER_TIME, posted.pass_on()).await }).is_err() {
        tracing::warn!("the ledger does not answer, so this member joins by its peers alone");
    }
    runtime.spawn(async move { while posted.pass_on().await.is_some() {} });
    reports
}

struct Posted {
    answers: watch::Receiver<Option<CertifiedHeader>>,
    inputs: mpsc::Sender<Input>,
    first_answer: Arc<OnceLock<()>>,
}

impl Posted {
    /// Waits for the ledger's next answer, and gives its header to the replica.
    async fn pass_on(&mut self) -> Option<()> {
        self.answers.changed().await.ok()?;
        let header = self.answers.borrow_and_update().clone().map(Box::new);
        self.inputs.send(header.map_or(Event::NothingPosted, Event::Posted).into()).await.ok()?;
        _ = self.first_answer.set(());
        Some(())
    }
}
