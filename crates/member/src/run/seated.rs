//! One epoch in which the member has a seat: its replica, and all that ends with it.

use std::{sync::Arc, thread, time::Duration};

use larkspur_api::uptime::Uptime;
use larkspur_proof::{Committee, Committees, MemberId};
use larkspur_protocol::{Departure, Event, Kept, Load, Recovered, Setup};
use tokio::{
    runtime,
    sync::mpsc,
    time::{Instant, sleep, timeout},
};

use super::{
    FIRST_START, RunError, Start,
    process::{Handover, Process},
};
use crate::{
    Engine,
    background::Background,
    connector::Connected,
    driver::{Clocks, Disk, Driver},
    hold::{HOLD_MS, Hold},
    input::Input,
    keys::Seat,
    progress::Progress,
    remote_shares::{self, RemoteShares},
    sums::PooledSums,
    witnessing,
    workers::Workers,
};

/// How long the links of a closed epoch stay up, so that its closing proof reaches slower peers (N5).
const LINGER: Duration = Duration::from_secs(5);
/// How often a member with an empty log checks which batches it may skip.
const CUSTODY_INTERVAL: Duration = Duration::from_secs(1);
/// With the stand-in, it waits this long for an answer to that while it has links to a quorum.
const CUSTODY_PATIENCE: Duration = Duration::from_secs(10);

impl Process<'_> {
    /// Runs the newest epoch's replica until the epoch has closed, or else until the member is stopped.
    pub(super) fn take_part<E: Engine>(
        &self,
        known: &Arc<Committees>,
        seat: &Seat,
        Handover { recovered, submissions, lane, is_level }: Handover,
        start: &Start<'_, E>,
    ) -> Result<Option<Handover>, RunError> {
        let Self { base, status, metrics, .. } = self;
        let (committee, me) = (known.newest(), seat.me);
        crate::check_copies(self.member.config, committee)?;
        let (epoch, fingerprint) = (committee.epoch(), committee.fingerprint());
        tracing::info!(member = %me, epoch, %fingerprint, "starting");

        let tasks = crate::tasks::Tasks::on(self.side);
        let (witness, mut posted) =
            witnessing::start(&tasks, (committee, Some(me)), &*base.ledger, self.reader.clone());
        if !is_level {
            self.side.block_on(posted.wait_for_the_first());
        }
        let clocks = Clocks::start();
        let verify = PooledSums::new(committee.clone(), self.pool.clone());
        let summed = verify.summed();
        let mut replica = start(self.setup(known, seat, verify, recovered), clocks.now())?;
        self.shutter.cancel();
        replica.handle(Event::Kept(self.custody().kept()), clocks.now());
        lane.into_iter().for_each(|lane| replica.inherit(lane));
        let earlier = self.standby_answer.event().filter(|_| !self.member.informed.is_set());
        earlier
            .into_iter()
            .chain(posted.take())
            .for_each(|event| replica.handle(event, clocks.now()));

        let Connected { links, inputs, input_sender, tasks: link_tasks } =
            self.plans.connector.connect(committee, seat);
        let (later, epochs) = (posted.until_later_than(epoch), self.epochs.clone());
        tasks.spawn(async move { later.await.map(|()| epochs.suspect_closed(epoch)) });
        tasks.spawn(posted.pass_on(input_sender.clone()));
        tasks.spawn(self.plans.clone().pass_on(epoch, input_sender.clone()));
        tasks.spawn(self.report_kept(committee.clone(), me, input_sender.clone()));
        tasks.spawn(self.member.informed.clone().report(status.clone(), input_sender.clone()));
        let peers = (me, &links, &input_sender);
        let background = Background::start(
            &tasks,
            self.upkeep(known, witness),
            peers,
            replica.status().absorbed,
        );
        let (log, ledger, openings) = (
            (self.writer.clone(), self.reader.clone()),
            base.ledger.clone(),
            self.openings.clone(),
        );
        let gate = crate::room::AppendGate::new(committee.clone());
        let (disk, disk_threads) =
            Disk::start(log, gate, ledger, openings, input_sender.clone(), metrics.clone())?;
        let signer = RemoteShares::start(&seat.keys, &tasks, input_sender.clone(), status.clone());
        let workers = Workers::new(self.pool.clone(), input_sender, metrics.clone());
        let mut driver = Driver {
            me,
            replica,
            clocks,
            inputs,
            submissions,
            lane_limit: Load::lane_limit(committee),
            links,
            gates: Default::default(),
            stuck: Default::default(),
            disk,
            data: self.member.config.data.clone(),
            workers,
            summed,
            signer,
            background,
            gateway: self.gateway.clone(),
            status: status.clone(),
            status_lifetime: Duration::from_millis(self.member.config.tuning.status_lifetime_ms()),
            metrics: metrics.clone(),
            is_clock_wrong: false,
            hold: if is_level { Hold::AT_A_SWITCH } else { Hold::default() },
            informed: self.member.informed.clone(),
            failed_views: 0,
            speeds_due_ms: 0,
            closing_proof: None,
            progress: Progress::if_wanted(),
        };
        let (stop, timers) =
            (self.stop.clone(), runtime::Builder::new_current_thread().enable_time().build()?);
        let running = thread::Builder::new().name("replica".into()).spawn(move || {
            let ended = timers.block_on(driver.run(stop));
            let Driver { replica, submissions, inputs, workers, .. } = { driver };
            (ended, replica, submissions, inputs, workers)
        })?;
        let ran = running.join().expect("a panic ends the process");
        let (ended, replica, submissions, mut inputs, workers) = ran;
        let is_level = status.borrow().refusing.is_none();
        if is_level && matches!(ended, Ok(Some(_))) {
            self.hold_clients();
        }
        tasks.cancel();
        self.main.spawn(async move {
            _ = timeout(LINGER, async { while inputs.recv().await.is_some() {} }).await;
            link_tasks.cancel();
        });
        disk_threads.into_iter().for_each(|it| it.join().expect("a panic ends the process"));
        workers.finish();

        let Some(proof) = ended? else { return Ok(None) };
        if !self.epochs.learn(&proof)? {
            return Err(RunError::NoSuccessor(epoch));
        }
        let Departure { recovered, lane } = replica.leave();
        Ok(Some(Handover { recovered, submissions, lane: Some(lane), is_level }))
    }

    /// Tells the replica which batches it may skip (R4), until its log has begun.
    fn report_kept(
        &self,
        committee: Arc<Committee>,
        me: MemberId,
        inputs: mpsc::Sender<Input>,
    ) -> impl Future<Output = ()> + use<> {
        let (mut custody, log) = (self.custody(), self.reader.clone());
        let status = self.status.subscribe();
        async move {
            let mut linked_since = None;
            while log.heights().is_none() {
                let is_linked = status.borrow().connected.len() + 1 >= committee.quorum();
                linked_since = is_linked.then(|| linked_since.unwrap_or_else(Instant::now));
                let is_overdue = linked_since.is_some_and(|it| it.elapsed() >= CUSTODY_PATIENCE);
                let mut kept = custody.check(&committee, Some(me)).await;
                if kept == Kept::Unknown && is_overdue {
                    tracing::warn!("neither its archives nor its peers' URLs say what is archived");
                    kept = Kept::at_start(&committee);
                }
                _ = inputs.send(Event::Kept(kept).into()).await;
                sleep(CUSTODY_INTERVAL).await;
            }
        }
    }

    /// Takes transactions in until the next replica has a status of its own.
    pub(super) fn hold_clients(&self) {
        let until = Uptime::now() + Duration::from_millis(HOLD_MS);
        self.status.send_modify(|status| {
            (status.refusing, status.stale_at) = (None, Some(until));
            status.fresh_until = Some(Uptime::now());
        });
    }

    fn setup(
        &self,
        known: &Committees,
        Seat { me, keys }: &Seat,
        verify: PooledSums,
        recovered: Recovered,
    ) -> Setup {
        if recovered.safety_state.is_none() {
            tracing::warn!(
                "the disk holds no safety state: this member will sign nothing until it has recovered"
            );
        }
        let is_new_network = known.last_closing().is_none()
            && std::env::var_os(FIRST_START).is_some_and(|it| it == "true");
        Setup {
            committees: known.clone(),
            me: *me,
            tuning: self.member.config.tuning,
            keys: remote_shares::for_replica(keys),
            verify: Box::new(verify),
            ids: Box::new(self.ids.clone()),
            recovered,
            is_first_start: self.member.nonce.lock().is_first_start(known) || is_new_network,
            seed: rand::random(),
        }
    }
}
