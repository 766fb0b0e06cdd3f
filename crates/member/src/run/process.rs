//! The parts of a member that outlast an epoch, and the loop that goes from one epoch to the next.

use std::{io, sync::Arc, time::Duration};

use futures::FutureExt;
use larkspur_api::budget::Budget;
use larkspur_archive::Custody;
use larkspur_base::{Base, Node, WholeBatches};
use larkspur_proof::{Committee, Committees, Height};
use larkspur_protocol::{Load, OldLane, Recovered};
use larkspur_store::{Ids, OpeningsFile, Reader, Store, Writer};
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use tokio::{
    net::TcpListener,
    runtime::{self, Handle, Runtime},
    sync::{mpsc, watch},
};
use tokio_util::sync::CancellationToken;

use super::{Member, RunError, Start};
use crate::{
    Engine, Status, background,
    connector::Connector,
    driver::Submissions,
    epochs::Epochs,
    feeds::Feeds,
    gateway::{self, Gateway},
    holders::Holders,
    keys::{KeyRing, Seat},
    links::Port,
    metrics::{Metrics, UnmirroredBatches},
    plans::Plans,
    pool::Pool,
    reload,
    sizing::Sizing,
    upgrade,
    witnessing::Reports,
    witnessing::StandbyAnswer,
};

/// Chunks of checked transactions on their way to the replica. Beyond this, the gateway refuses. The
/// checker makes 500 a second, which must all fit while they are held for a new replica.
const WAITING_SUBMISSIONS: usize = 2_048;

/// How long clients wait while a member that seems to have no seat reads its keys again.
const KEYS_WAIT: Duration = Duration::from_millis(500);

/// What one epoch hands to the next.
pub(super) struct Handover {
    pub recovered: Recovered,
    pub submissions: Submissions,
    /// What the member had taken in, and is not sequenced yet.
    pub lane: Option<OldLane>,
    /// Whether this process has kept its log up to the end of the epoch before. It then waits neither
    /// for the ledger, nor turns clients away.
    pub is_level: bool,
}

pub(super) struct Process<'a> {
    pub member: &'a Member<'a>,
    pub stop: &'a CancellationToken,
    /// Runs the links.
    pub main: &'a Handle,
    /// Runs all that must never hold up a vote.
    pub side: &'a Handle,
    pub pool: Pool,
    pub budget: Budget,
    pub writer: Arc<Mutex<Writer>>,
    pub reader: Reader,
    pub holders: Arc<Holders>,
    pub whole: WholeBatches,
    pub ids: Ids,
    pub openings: Arc<OpeningsFile>,
    pub base: Base,
    pub epochs: Arc<Epochs>,
    pub plans: Arc<Plans>,
    pub gateway: Arc<Gateway>,
    /// Keeps clients from a log that the first replica may yet find to be forked (C1).
    pub shutter: CancellationToken,
    pub status: watch::Sender<Status>,
    pub metrics: Arc<Metrics>,
    pub standby_answer: StandbyAnswer,
}

impl Member<'_> {
    /// Returns only once every thread has ended, and the store is unlocked.
    pub(super) fn run<E: Engine>(
        &self,
        store: Store,
        stop: &CancellationToken,
        start: &Start<'_, E>,
    ) -> Result<(), RunError> {
        let Self { config, pinned, settings, .. } = self;
        let main = threads("links", Sizing::of(config).link_threads, 1)?;
        let side = threads("background", 1, 2)?;
        let (main, side) = (main.handle(), side.handle());
        let openings = self.openings(&store)?;
        let Store { writer, reader, ids, recovered } = store;
        let epochs = Epochs::load(pinned.clone(), reader.clone())?;
        epochs.require_no_rival()?;
        let mut registry = Registry::default();
        let metrics = Arc::new(Metrics::new(&mut registry));
        registry.register_collector(Box::new(UnmirroredBatches(reader.clone())));
        let pool = Pool::start(config, &metrics.queues)?;
        let (submitter, queue) = mpsc::channel(WAITING_SUBMISSIONS);
        let newest = epochs.known().newest().clone();
        let seat = self.keys.seat_in(&newest).map(|seat| seat.me);
        let owed_in_store = (reader.owed_batches(), Height(0));
        let status = watch::Sender::new(Status { owed_in_store, ..Status::new(newest, seat) });

        let listed_url = epochs.known().newest().file().ledger.url.clone();
        let ledger_url = config.ledger_url.clone().unwrap_or(listed_url);
        let budget = Budget::adaptive();
        let base = self.connect(side, &ledger_url, budget.clone())?;
        let (epochs, stop) =
            (Arc::new(epochs.with_ledger(base.ledger.clone())), &stop.child_token());
        let (rival, halt) = (epochs.clone().until_rival(), stop.clone());
        side.spawn(rival.map(move |()| halt.cancel()));
        let listener = main.block_on(TcpListener::bind(config.peer_listen));
        let listener = listener.map_err(|error| RunError::Listen(config.peer_listen, error))?;
        let plans = Arc::new(Plans {
            epochs: epochs.clone(),
            connector: Connector {
                port: Port::open(listener),
                runtime: main.clone(),
                pool: pool.clone(),
                budget: budget.clone(),
                pinned: pinned.clone(),
                settings: (*settings).clone(),
                metrics: metrics.clone(),
                ahead: Mutex::default(),
            },
            keys: Mutex::new(self.keys.clone()),
            status: status.clone(),
            nonce: self.nonce.lock().get(),
            submitted: watch::Sender::default(),
            changing: Mutex::default(),
        });
        let shutter = CancellationToken::new();
        let gateway::Routes { public, admin, .. } = plans.routes();
        let public = public.merge(crate::handover::router(&epochs, base.ledger.clone()));
        let public = public.merge(crate::holders::router(reader.clone(), budget.clone()));
        let holders = Arc::new(Holders::default());
        let whole = WholeBatches::new(reader.clone(), holders.clone());
        let gateway = Arc::new(Gateway::start(gateway::Context {
            committees: epochs.subscribe(),
            config: (*config).clone(),
            batches: whole.clone(),
            ids: ids.clone(),
            openings: openings.kept().clone(),
            submissions: submitter,
            budget: budget.clone(),
            pool: pool.clone(),
            status: status.subscribe(),
            registry,
            routes: gateway::Routes { public, admin, shutter: Some(shutter.clone()) },
        })?);
        side.spawn(reload::apply((*settings).clone(), gateway.reloader()));
        side.spawn(plans.clone().watch());
        side.spawn(crate::handover::run(
            epochs.clone(),
            config.ledger_url.clone(),
            status.subscribe(),
        ));
        side.spawn(epochs.clone().keep_up(ledger_url, self.quiet(), status.subscribe()));
        let writer = Arc::new(Mutex::new(writer));
        let submissions = Submissions { queue, received: Load::default() };
        let process = Process {
            member: self,
            standby_answer: StandbyAnswer::default(),
            stop,
            main,
            side,
            pool,
            budget,
            writer,
            reader,
            holders,
            whole,
            ids,
            openings,
            base,
            epochs: epochs.clone(),
            plans,
            gateway,
            shutter,
            status,
            metrics,
        };
        let ended =
            process.run(Handover { recovered, submissions, lane: None, is_level: false }, start);
        epochs.require_no_rival()?;
        ended
    }

    fn connect(&self, runtime: &Handle, url: &str, budget: Budget) -> Result<Base, RunError> {
        let _inside = runtime.enter();
        let member = self.keys.seat_in(&self.pinned).map(|seat| (seat.me, seat.keys.identity()));
        let node = Node { committee: &self.pinned, dir: &self.config.data, url, member, budget };
        let base = self.backend.connect(node)?;
        let batches = base.ledger.certified_batches().unwrap_or(base.batches);
        Ok(Base { batches: self.archives.behind(batches), ledger: base.ledger })
    }

    /// The longest time between two batches of a working committee, with one failed view.
    pub(super) fn quiet(&self) -> Duration {
        Duration::from_millis(self.config.tuning.idle_ms + 2 * self.config.tuning.timeout_ms)
    }
}

impl Process<'_> {
    /// A replica sees only its own epoch. So the member takes part in the newest one that it knows
    /// of, or stands by if it has no seat there, until that has closed too.
    fn run<E: Engine>(&self, mut handover: Handover, start: &Start<'_, E>) -> Result<(), RunError> {
        let mut told_ledger = 1;
        loop {
            self.plans.forget();
            let known = self.epochs.known();
            let (epoch, seat) = (known.newest().epoch(), self.seat_in(known.newest())?);
            let me = seat.as_ref().map(|seat| seat.me);
            self.status.send_modify(|status| status.enter(known.newest().clone(), me));
            self.gateway.set_lane_limit(Load::lane_limit(known.newest()));
            self.base.ledger.note_newest(known.newest().clone());
            // Keys that come late may yet give it a seat in the newest.
            let told = (known.all().len() - usize::from(seat.is_none())).max(told_ledger);
            for committee in &known.all()[std::mem::replace(&mut told_ledger, told)..] {
                let seat = self.plans.keys.lock().seat_in(committee);
                let seat = seat.map(|seat| (seat.me, seat.keys.identity()));
                self.base.ledger.add_epoch(committee.clone(), seat);
            }
            let protocol = upgrade::protocol_of(known.newest());
            let config = self.member.settings.borrow().clone();
            let is_staged = || upgrade::check_staged(&config, None, known.newest()).is_ok();
            let next = match seat {
                _ if larkspur_protocol::epoch_of_disk(&handover.recovered) > epoch => {
                    tracing::warn!(epoch, "the data is of a later epoch: fetching closing proofs");
                    self.wait_for_the_end_of(epoch).map(|()| handover)
                }
                // A leaver needs no later binary to see its last batch settled.
                _ if protocol > upgrade::protocol() && (seat.is_some() || is_staged()) => {
                    upgrade::check_staged(&config, None, known.newest())?;
                    self.inform_the_next_binary(&known);
                    return Err(RunError::Superseded(config.next_binary.unwrap_or_default()));
                }
                Some(_) if protocol < upgrade::protocol() => {
                    tracing::warn!(
                        epoch,
                        protocol,
                        "this binary is too new: waiting for a later epoch"
                    );
                    self.wait_for_the_end_of(epoch).map(|()| handover)
                }
                Some(seat) => self.take_part(&known, &seat, handover, start)?,
                None => {
                    self.shutter.cancel();
                    self.stand_by(&known, handover)?
                }
            };
            let Some(next) = next else { return Ok(()) };
            handover = next;
        }
    }

    /// The next binary is told only whether this process is informed (R19). So this counts what
    /// would have informed its next replica: its nonce in the closing block, or the ledger's answer.
    fn inform_the_next_binary(&self, known: &Committees) {
        let has_heard =
            known.last_closing().is_some_and(|it| self.standby_answer.is_covered_by(it));
        if has_heard || self.member.nonce.lock().is_first_start(known) {
            self.member.informed.set();
        }
    }

    /// If its keys are slow to come, the member stands by until they have.
    fn seat_in(&self, committee: &Arc<Committee>) -> io::Result<Option<Seat>> {
        let plans = Arc::downgrade(&self.plans);
        if self.plans.keys.lock().seat_in(committee).is_none() {
            let (done, is_done) = std::sync::mpsc::sync_channel::<()>(0);
            let config = self.member.settings.borrow().clone();
            std::thread::Builder::new().name("keys".into()).spawn(move || {
                // Until then it must not keep the store open.
                if let Some((read, plans)) = KeyRing::load_again(&config).zip(plans.upgrade()) {
                    plans.keys.lock().extend(read);
                }
                drop(done);
            })?;
            _ = is_done.recv_timeout(KEYS_WAIT);
        }
        Ok(self.plans.keys.lock().seat_in(committee))
    }

    /// `None` if the member is stopped first.
    pub fn wait_for_the_end_of(&self, epoch: u64) -> Option<()> {
        self.shutter.cancel();
        self.main.block_on(self.stop.run_until_cancelled(self.epochs.closing_of(epoch))).map(drop)
    }

    pub fn feeds(&self, known: &Arc<Committees>) -> Feeds {
        Feeds::new(known.clone(), self.base.batches.clone(), self.member.quiet())
    }

    pub fn custody(&self) -> Custody {
        let Member { pinned, archives, config, .. } = self.member;
        Custody::of_member(pinned, archives.clone(), config.archive_copies.map_or(1, usize::from))
    }

    pub fn upkeep<'a>(
        &'a self,
        known: &'a Arc<Committees>,
        witness: Reports,
    ) -> background::Context<'a> {
        let writer = self.writer.lock();
        let (repairer, completer) = (writer.repairer(), writer.completer());
        drop(writer);
        background::Context {
            committees: known,
            config: self.member.config,
            base: Base { batches: Arc::new(self.feeds(known)), ..self.base.clone() },
            settled: &self.base.batches,
            archives: &self.member.archives,
            witness,
            reader: &self.reader,
            holders: &self.holders,
            whole: &self.whole,
            repairer,
            completer,
            custody: self.custody(),
            budget: &self.budget,
            status: &self.status,
            metrics: &self.metrics,
        }
    }
}

fn threads(name: &str, workers: usize, blocking: usize) -> io::Result<Runtime> {
    let mut builder = runtime::Builder::new_multi_thread();
    builder.thread_name(name).worker_threads(workers).max_blocking_threads(blocking);
    builder.enable_all().build()
}
