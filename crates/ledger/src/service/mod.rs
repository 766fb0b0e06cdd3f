//! The stand-in ledger as a process: one writer thread, and handlers that check and read.

mod admin;
mod assignments;
mod capacity;
mod clock;
mod feeds;
mod from_archives;
mod grpc;
mod http;
mod inbox_shares;
mod inclusion;
mod json;
mod member_clocks;
mod own_key;
mod posting;
mod progress;
mod pruning;
mod reads;
mod recent_slots;
mod release;
mod restore;
mod rollback;
mod run_note;
mod telling;
mod witnesses;
mod writer;

use std::{
    path::PathBuf,
    sync::{Arc, Mutex, OnceLock},
    time::Duration,
};

use axum::middleware::from_fn_with_state;
use futures::{FutureExt, future::join};
use larkspur_api::{
    Code, Refusal,
    server::{self, Connection, Tls},
};
use larkspur_archive::Archives;
use larkspur_proof::{Committee, Committees, Height, Inbox, LedgerSecret, Round};
use tokio::{
    net::TcpListener,
    sync::{Semaphore, mpsc, oneshot, watch},
    task::{JoinError, spawn_blocking},
    time::{Instant, MissedTickBehavior, interval_at, sleep},
};
use tower_http::cors::CorsLayer;

pub use self::pruning::Pruning;
pub use self::restore::Restored;
pub use self::rollback::{SEEN_RECEIPT_HEADER, SEEN_ROUND_HEADER};
pub use self::witnesses::Waits;
use self::{
    admin::Metrics,
    assignments::Assignments,
    capacity::Capacity,
    clock::Reading,
    member_clocks::MemberClocks,
    recent_slots::RecentSlots,
    release::Release,
    run_note::{Note, NoteFile},
    witnesses::Witnesses,
    writer::{Command, Tip, Writer},
};
use crate::{
    Rejection,
    disk::{Batches, Directories, Disk, DiskError, Origin, Rounds},
};

/// How long a call waits for a catch-up (G22f). It is less than a client waits for an answer.
const LONGEST_CATCH_UP_WAIT: Duration = Duration::from_secs(20);

/// How a ledger is set up.
#[derive(Clone)]
pub struct Config {
    /// The network's first committee. The ledger learns the later ones from the batches that it takes.
    pub committee: Arc<Committee>,
    /// The secret of the committee file's ledger key, or of one that has succeeded it.
    pub key: LedgerSecret,
    /// Its directories, which [`crate::create_directories`] made.
    pub dirs: Directories,
    /// How long a round lasts.
    pub round_length: Duration,
    /// The longest that it waits for witnesses after a start, before it signs anything new (G22b).
    pub signing_delay: Duration,
    /// It is not stopped by what another copy of its directory signed in rounds up to this (G22c).
    /// Set it for one start only: an old copy would also disown what this start signs.
    pub disowned_through: Round,
    /// With less free disk than this, posts are refused, so that forcing and rounds can go on.
    pub min_free_disk_bytes: u64,
    /// Serve the API over TLS.
    pub tls: Option<Tls>,
}

/// Why the ledger cannot start, or has stopped.
#[derive(Debug, thiserror::Error)]
pub enum ServiceError {
    /// Nothing that it signed would verify.
    #[error(
        "the key is not the one that the committee file names for the ledger, nor a successor of it"
    )]
    WrongKey,
    /// The committee of its newest batch would refuse what it signs (H7).
    #[error("the committee of epoch {0} does not accept this key: {1}")]
    KeyNotAccepted(u64, larkspur_proof::Error),
    /// Time is kept in milliseconds.
    #[error("a round must last from a millisecond to a day")]
    RoundLength,
    /// The two would sign rival rounds (G22j).
    #[error("another ledger with this key is running on this machine: it has locked {0}")]
    RunsTwice(PathBuf),
    /// The operator has disowned less than the directories lack (G22c).
    #[error("by its run note the ledger has signed in round {0}, which is not disowned")]
    NotDisowned(Round),
    /// The directories may be a torn copy, whose open round has the slots of later ones (G22j).
    #[error("by the run note, round {0} closed with fewer slots than the directories have in it")]
    SurplusSlots(Round),
    /// See [`DiskError`].
    #[error(transparent)]
    Disk(#[from] DiskError),
    /// The archive that it is being restored from has failed.
    #[error("the archive's {0}")]
    Archive(larkspur_archive::Error),
    /// That archive has a batch that the ledger does not take.
    #[error("the archive does not continue the ledger's log: {0}")]
    Refused(Refusal),
    /// The thread that writes has panicked.
    #[error("the ledger's writer has failed")]
    Writer(#[from] JoinError),
}

/// A ledger that has recovered its directory, and is ready to serve.
pub struct Service {
    ledger: Arc<Ledger>,
    writer: Writer,
    commands: mpsc::Receiver<Command>,
    options: server::Options,
    /// When the last round closed that was not early.
    on_schedule_ms: Option<u64>,
    has_test_controls: bool,
    pruning: Option<Pruning>,
    run_note: Option<(NoteFile, Note)>,
}

impl Service {
    /// Opens the directories, and restores either from the other. It blocks.
    pub fn open(config: Config) -> Result<Self, ServiceError> {
        let service = Self::open_from(config, Origin::LastRun)?;
        service.ledger.check_key_at_start()?;
        Ok(service)
    }

    fn open_from(config: Config, origin: Origin) -> Result<Self, ServiceError> {
        let Config {
            committee,
            key,
            dirs,
            round_length,
            signing_delay,
            disowned_through,
            min_free_disk_bytes,
            tls,
        } = config;
        // An old copy may be more keys behind than a witness's signature carries (H7).
        let committee = Arc::new(key.extend(&committee).ok_or(ServiceError::WrongKey)?);
        if !(1..=86_400_000).contains(&round_length.as_millis()) {
            return Err(ServiceError::RoundLength);
        }
        let (disk, state) = Disk::open(&dirs, &committee, origin, min_free_disk_bytes)?;
        own_key::require_not_retired(&key, state.committees().newest())?;
        let (batches, rounds) = (disk.batches.reader().clone(), disk.rounds().clone());
        rounds.sign_with(key.clone());
        let committee = state.committees().newest().clone();
        let on_schedule_ms = rounds.last_on_schedule_ms(committee.parameters(), round_length)?;
        let witnesses = Witnesses::new(&committee, round_length, signing_delay);
        let release = Release::new(&committee, !signing_delay.is_zero());
        let released = release.subscribe();
        let mut writer = Writer::new(state, disk, key.clone(), round_length, released)?;
        if let Some(target) = writer.resume_catch_up(disowned_through)? {
            release.raise(target.next_slot());
        }
        let (sender, commands) = mpsc::channel(writer::QUEUE_LEN);
        let options = capacity::server_options(writer.committees(), tls);
        let ledger = Ledger {
            capacity: Capacity::new(),
            witnesses,
            member_clocks: writer.member_clocks.clone(),
            release,
            held_bytes: Semaphore::new(Inbox::MAX_BYTES).into(),
            committees: writer.committees(),
            key,
            round_length,
            disowned_through,
            min_free_disk_bytes,
            batches,
            archives: Archives::from_iter([]),
            rounds,
            slots: writer.slots(),
            tip: writer.tip(),
            commands: sender,
            accepted: writer.accepted.subscribe(),
            assignments: Mutex::default(),
            metrics: Metrics::default(),
        };
        Ok(Self {
            ledger: Arc::new(ledger),
            writer,
            commands,
            options,
            on_schedule_ms,
            has_test_controls: false,
            pruning: None,
            run_note: None,
        })
    }

    /// Serves `/stall` and `/resume` on the admin port, with which any caller stops settlement.
    #[must_use]
    pub fn with_test_controls(self, has_test_controls: bool) -> Self {
        Self { has_test_controls, ..self }
    }

    /// Stripes posting at any rate (G15a).
    // Gains tests that do not depend on the machine's speed. Off because members then call the ledger
    // all the time, and only it can make one take over. Turn it on only in tests (journal 981).
    #[must_use]
    pub fn always_assigning(self, is_on: bool) -> Self {
        self.ledger.assignments().ignores_rate = is_on;
        self
    }

    /// Prunes what these archives have, and serves that from them (G28). With none it prunes nothing.
    #[must_use]
    pub fn with_archives(mut self, archives: Archives, pruning: Pruning) -> Self {
        self.pruning = (!archives.is_empty()).then_some(pruning);
        Arc::get_mut(&mut self.ledger).expect("nothing serves yet").archives = archives;
        self
    }

    /// Waits for members for this long, in the place of the defaults.
    #[must_use]
    pub fn with_waits(mut self, waits: Waits) -> Self {
        Arc::get_mut(&mut self.ledger).expect("nothing serves yet").witnesses.waits = waits;
        self
    }

    /// The most connections that it keeps open, from the public and from the present committee.
    pub fn max_connections(&self) -> usize {
        let reserved = self.options.members.as_ref().map_or(0, |it| it.current().connections);
        self.options.limits.connections + reserved
    }

    /// Serves and closes rounds until `stop` resolves, a write fails, the directory proves out of date, or
    /// the committee does not accept the key.
    pub async fn serve(
        self,
        api: TcpListener,
        admin: Option<TcpListener>,
        stop: impl Future<Output = ()>,
    ) -> Result<(), ServiceError> {
        let Self {
            ledger,
            writer,
            commands,
            options,
            on_schedule_ms,
            has_test_controls,
            pruning,
            run_note,
        } = self;
        let writer = spawn_blocking(move || writer.run(commands));
        let refusal = OnceLock::new();
        let stopped = async {
            tokio::select! {
                () = stop => drop(ledger.commands.send(Command::Stop).await),
                error = ledger.until_key_is_refused() => {
                    _ = refusal.set(error);
                    _ = ledger.commands.send(Command::Stop).await;
                }
                _ = join(ledger.report_witnesses(), ledger.close_rounds(on_schedule_ms)) => {}
                _ = ledger.release_without_quorum() => {}
                () = ledger.watch_catch_up() => {}
                () = ledger.keep_run_note(run_note) => {}
                () = ledger.take_from_archives().boxed() => {}
                () = ledger.prune(pruning) => {}
                () = ledger.tick_while_in_doubt() => {}
                () = ledger.commands.closed() => {}
            }
        }
        .shared();
        let router = http::router(ledger.clone())
            .merge(grpc::router(ledger.clone()))
            .layer(from_fn_with_state(ledger.clone(), rollback::check_shown))
            // No request is authorised by a cookie, so any web page may call.
            .layer(CorsLayer::permissive().max_age(Duration::from_secs(3_600)));
        let api = server::serve(api, router, options, stopped.clone());
        let admin = async {
            let Some(listener) = admin else { return };
            let router = admin::router(ledger.clone(), has_test_controls);
            server::serve_admin(listener, router, stopped).await;
        };
        tokio::join!(api, admin);
        writer.await??;
        refusal.into_inner().map_or(Ok(()), Err)
    }
}

/// What all handlers share.
struct Ledger {
    committees: watch::Receiver<Arc<Committees>>,
    key: LedgerSecret,
    round_length: Duration,
    witnesses: Witnesses,
    member_clocks: Arc<MemberClocks>,
    release: Release,
    /// Room for forced transactions that are kept through the wait after a start (G22b).
    held_bytes: Arc<Semaphore>,
    disowned_through: Round,
    min_free_disk_bytes: u64,
    batches: Batches,
    archives: Archives,
    rounds: Arc<Rounds>,
    slots: Arc<RecentSlots>,
    tip: watch::Receiver<Tip>,
    commands: mpsc::Sender<Command>,
    /// See [`Writer::accepted`].
    accepted: watch::Receiver<Height>,
    assignments: Mutex<Assignments>,
    capacity: Capacity,
    metrics: Metrics,
}

impl Ledger {
    /// Those of the posted log.
    fn committees(&self) -> Arc<Committees> {
        self.committees.borrow().clone()
    }

    /// The one whose members are its witnesses, and whose limits apply to forcing.
    fn committee(&self) -> Arc<Committee> {
        self.committees.borrow().newest().clone()
    }

    /// Sends a command to the writer. The answer comes after its next sync.
    async fn ask<T>(
        &self,
        command: impl FnOnce(oneshot::Sender<T>) -> Command,
    ) -> Result<T, Refusal> {
        let (to, answer) = oneshot::channel();
        let command = command(to);
        if command.signs() {
            self.wait_for_start_delay().await?;
        }
        self.commands.send(command).await.map_err(|_| Code::ShuttingDown)?;
        Ok(answer.await.map_err(|_| Code::ShuttingDown)?)
    }

    /// Gives witnesses time to show that the directory is an old copy (G22b), and that time to catch up.
    async fn wait_for_start_delay(&self) -> Result<(), Refusal> {
        // Both waits are within the one limit, or the refusal would come after a client has left.
        let both = async {
            self.witnesses.until_started().await;
            self.wait_while_provisional().await
        };
        tokio::select! {
            biased;
            () = self.commands.closed() => Err(Code::ShuttingDown.into()),
            waited = both => waited,
            refusal = self.refuse_late() => Err(refusal),
        }
    }

    /// Only what an old copy has committed is true, so one that holds more shows nothing (G22b). Nor
    /// does one that is catching up (G22f).
    async fn wait_while_provisional(&self) -> Result<(), Refusal> {
        if self.tip.borrow().is_shown() {
            return Ok(());
        }
        tokio::select! {
            tip = self.tip_when(|_| true) => tip.map(drop),
            refusal = self.refuse_late() => Err(refusal),
        }
    }

    /// Resolves once a call has waited long enough for a catch-up.
    async fn refuse_late(&self) -> Refusal {
        if self.tip.clone().wait_for(|tip| tip.wanted.is_some()).await.is_err() {
            return Code::ShuttingDown.into();
        }
        sleep(LONGEST_CATCH_UP_WAIT).await;
        Rejection::CatchingUp.into()
    }

    /// For the calls that a catch-up needs (G22f): `wait` ends as soon as there is one.
    async fn unless_catching_up(
        &self,
        wait: impl Future<Output = Result<(), Refusal>>,
    ) -> Result<(), Refusal> {
        let mut tip = self.tip.clone();
        tokio::select! {
            waited = wait => waited,
            true = tip.wait_for(|tip| tip.wanted.is_some()).map(|found| found.is_ok()) => Ok(()),
        }
    }

    /// That an old copy `lacks` something must wait for witnesses (G22b).
    async fn wait_before_denying(&self, lacks: impl FnOnce(&Tip) -> bool) -> Result<(), Refusal> {
        self.wait_while_provisional().await?;
        let is_lacking = lacks(&self.tip.borrow());
        if is_lacking { self.wait_for_start_delay().await } else { Ok(()) }
    }

    /// Runs `work` off the network threads, at `connection`'s expense.
    async fn blocking<T: Send + 'static>(
        self: &Arc<Self>,
        connection: &Connection,
        work: impl FnOnce(&Self) -> Result<T, Refusal> + Send + 'static,
    ) -> Result<T, Refusal> {
        let ledger = self.clone();
        connection.work(move || work(&ledger)).await
    }

    /// Lets the clock tell a ledger that is idle from one that was paused (G25).
    async fn tick_while_in_doubt(&self) {
        let mut tip = self.tip.clone();
        while tip.wait_for(|tip| tip.doubts_clock).await.is_ok() {
            sleep(clock::tick(self.round_length)).await;
            _ = self.commands.send(Command::Tick).await;
        }
    }

    /// A restart must not begin the open round again, or repeated restarts could starve forcing.
    async fn close_rounds(&self, last_closed_ms: Option<u64>) {
        let open_ms =
            last_closed_ms.map_or(0, |closed_ms| Reading::now().wall_ms.saturating_sub(closed_ms));
        let left = self.round_length.saturating_sub(Duration::from_millis(open_ms));
        let mut ticks = interval_at(Instant::now() + left, self.round_length);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            ticks.tick().await;
            // Unreleased rounds stay in memory, so they must not pile up while the note's disk hangs.
            _ = self.unless_catching_up(self.until_noted()).await;
            while self.ask(Command::Close).await.is_err() {
                // The ledger is stopping, or else the round closes once it has caught up.
                if self.commands.is_closed() || self.tip_when(|_| true).await.is_err() {
                    return;
                }
                ticks.reset();
            }
        }
    }
}

/// The cause goes only to the operator's log, because it names paths on this machine.
impl From<DiskError> for Refusal {
    fn from(error: DiskError) -> Self {
        tracing::error!(%error, "cannot read the disk");
        Code::Internal.into()
    }
}
