//! One epoch in which the member has no seat (N10). It follows the log, serves it and posts it.

use std::{convert::Infallible, sync::Arc, time::Duration};

use futures::StreamExt;
use larkspur_api::{Code, uptime::Uptime};
use larkspur_proof::{Batch, ClosingProof, Committee, Committees, Height, Transaction};
use larkspur_protocol::{Kept, Load, Standby, Verified, Verifier, Wanted, admission::Credit};
use tokio::time::sleep;

use super::{
    RunError,
    process::{Handover, Process},
};
use crate::{
    Role, Status, background, driver::Submissions, feeds::Feeds, status, tasks::Tasks, upgrade,
    witnessing,
};

/// The most batches in one write.
const WRITE_BATCHES: usize = 32;
/// After no source has had what is wanted, and between two looks at the status.
const PAUSE: Duration = Duration::from_millis(250);

impl Process<'_> {
    /// Stands by until the newest epoch has closed or it has a seat, or else until the member is stopped.
    pub(super) fn stand_by(
        &self,
        known: &Arc<Committees>,
        Handover { recovered, mut submissions, lane, is_level }: Handover,
    ) -> Result<Option<Handover>, RunError> {
        let (committee, ids) = (known.newest(), Box::new(self.ids.clone()));
        let verifier = Box::new(Verifier::new(committee.clone(), rand::random()));
        let mut standby = Standby::new(Committees::clone(known), verifier, ids, recovered)?;
        if standby.has_taken_part() {
            let epoch = committee.epoch();
            tracing::error!(
                epoch,
                "the keys with which this data took part are missing: waiting for a later epoch"
            );
            let handover =
                Handover { recovered: standby.leave(), submissions, lane, is_level: false };
            return Ok(self.wait_for_the_end_of(epoch).map(|()| handover));
        }
        tracing::info!(epoch = committee.epoch(), "standing by, with no seat in this epoch");
        self.plans.connector.close_ahead();
        self.write_and_publish(&mut standby, Vec::new())?;
        let had_a_seat = known.all().iter().any(|it| self.plans.keys.lock().seat_in(it).is_some());
        let code = if had_a_seat { Code::NoSeat } else { Code::CatchingUp };
        let feeds = self.feeds(known);
        // The epoch may be long over, and the member may have a seat in a later one. So it says that
        // it has none only while its log is recent, or just after it was in sync as the epoch began.
        let new_until = is_level.then(|| Uptime::now() + self.member.quiet());
        let refusal = |is_recent: bool| {
            let is_current = is_recent || new_until.is_some_and(|until| Uptime::now() < until);
            if is_current { code } else { Code::CatchingUp }
        };
        let refusing = Some(refusal(self.is_log_recent(&feeds)));
        self.status
            .send_modify(|it| (it.refusing, it.must_recover) = (refusing, standby.is_recovering()));
        self.gateway.grant(Credit::UNLIMITED);
        // These may have been sequenced, which only `no_seat` tells their clients.
        lane.iter().for_each(|lane| self.refuse(lane.transactions(), code));

        let tasks = Tasks::on(self.side);
        let (witness, posted) =
            witnessing::start(&tasks, (committee, None), &*self.base.ledger, self.reader.clone());
        tasks.spawn(self.standby_answer.clone().keep(posted));
        background::start_in_standby(&tasks, &self.upkeep(known, witness));
        // This thread has nothing else to do, so it also writes. That never awaits, and so is never cut short.
        let ended = self.main.block_on(self.stop.run_until_cancelled(async {
            tokio::select! {
                biased;
                _ = self.epochs.closing_of(committee.epoch()) => Ok(()),
                () = self.until_seated(committee) => Ok(()),
                ended = self.follow(known, &mut standby, &feeds) => ended,
                () = self.turn_away(&mut submissions, code) => unreachable!("the gateway is running"),
                never = self.report(known, &feeds, refusal) => match never {},
            }
        }));
        tasks.cancel();
        let Some(()) = ended.transpose()? else { return Ok(None) };
        let is_level = standby.newest().is_some_and(|newest| feeds.is_recent(newest));
        if is_level && self.plans.keys.lock().seat_in(self.epochs.known().newest()).is_some() {
            // Nothing more goes to the lane than its replica will allow.
            self.gateway.grant_none(submissions.received);
            self.hold_clients();
        }
        Ok(Some(Handover { recovered: standby.leave(), submissions, lane: None, is_level }))
    }

    /// Returns if keys that were slow to come give the member a seat after all.
    async fn until_seated(&self, committee: &Committee) {
        while self.plans.keys.lock().seat_in(committee).is_none() {
            sleep(PAUSE).await;
        }
    }

    /// Returns once the log has the epoch's closing batch.
    async fn follow(
        &self,
        known: &Committees,
        standby: &mut Standby,
        feeds: &Feeds,
    ) -> Result<(), RunError> {
        // A later protocol's checkpoints may have another form.
        let is_outdated = upgrade::protocol_of(known.newest()) > upgrade::protocol();
        if is_outdated {
            tracing::warn!(
                "the committee speaks a later protocol, whose log this binary cannot follow"
            );
        }
        let closing = known.last_closing().filter(|_| is_outdated);
        let last = closing.map_or(Height(u64::MAX), |closing| closing.header().height);
        let mut custody = self.custody();
        loop {
            let batch = match standby.wanted() {
                Wanted::Newest => match custody.check(known.newest(), None).await {
                    Kept::Unknown => None,
                    kept => {
                        standby.on_kept(kept);
                        feeds.newest(&*self.base.ledger).await
                    }
                },
                Wanted::Probe(height) => feeds.follow(height, 1).next().await,
                Wanted::From(height) => {
                    let count = last.0.saturating_sub(height.0 - 1).try_into().unwrap_or(u32::MAX);
                    let mut runs = feeds.follow(height, count).ready_chunks(WRITE_BATCHES);
                    while let Some(run) = runs.next().await
                        && standby.wanted() == Wanted::From(run[0].header().height)
                    {
                        let bytes = run.iter().map(|batch| batch.data_bytes() as u64).sum();
                        let (log, ledger) = (&self.reader, &*self.base.ledger);
                        while !crate::room::may_append(log.make_room(bytes), log, ledger) {
                            sleep(PAUSE).await;
                        }
                        if self.append(known, standby, run)? {
                            return Ok(());
                        }
                    }
                    None
                }
                Wanted::Repair => None,
            };
            if let Some(batch) = batch {
                standby.take(&batch)?;
            } else {
                standby.pass_over();
                sleep(PAUSE).await;
            }
        }
    }

    /// Writes a run of batches, and says whether it closes the newest epoch.
    fn append(
        &self,
        known: &Committees,
        standby: &mut Standby,
        mut run: Vec<Verified<Batch>>,
    ) -> Result<bool, RunError> {
        run.iter().try_for_each(|batch| standby.take(batch))?;
        run.retain(|batch| Some(batch.header().height) <= standby.newest().map(|it| it.height));
        let epoch = known.newest().epoch();
        let closing = run.last().and_then(|last| ClosingProof::of(last));
        let closing = closing.filter(|proof| proof.header().epoch == epoch);
        // First, so that a start never finds a closing batch without its committee.
        if closing.as_ref().map(|proof| self.epochs.learn(proof)).transpose()? == Some(false) {
            return Err(RunError::NoSuccessor(epoch));
        }
        self.write_and_publish(standby, run.iter().map(|batch| Batch::clone(batch)).collect())?;
        Ok(closing.is_some())
    }

    /// `adopted` are the newest batches of the write. Any before them are read back.
    fn write_and_publish(
        &self,
        standby: &mut Standby,
        adopted: Vec<Batch>,
    ) -> Result<(), RunError> {
        let Some((number, write)) = standby.take_write() else { return Ok(()) };
        let before = self.reader.heights().map_or(0, |heights| heights.end().0);
        self.writer.lock().commit_version(number, &write)?;
        let newest = standby.newest().map_or(Height(0), |newest| newest.height);
        if adopted.is_empty() {
            for height in (before + 1..=newest.0).map(Height) {
                self.reader
                    .partial_batch(height)?
                    .into_iter()
                    .for_each(|it| self.gateway.publish(it));
            }
        }
        adopted.into_iter().for_each(|batch| self.gateway.publish(batch));
        Ok(self.openings.forget_up_to(newest)?)
    }

    /// Refuses what was on its way to the replica when the member lost its seat.
    async fn turn_away(&self, submissions: &mut Submissions, code: Code) {
        while let Some(transactions) = submissions.queue.recv().await {
            transactions.iter().for_each(|it| submissions.received += Load::of(it));
            self.refuse(transactions.iter(), code);
        }
    }

    fn refuse<'a>(&self, transactions: impl Iterator<Item = &'a Transaction>, code: Code) {
        self.gateway.dropped(transactions.map(|it| *it.id()).collect(), code);
    }

    /// Tells a joiner's operator when it may accept a plan, and a leaver's when it may switch off.
    /// `refusal` gives the code for clients, from whether the log is recent.
    async fn report(
        &self,
        known: &Committees,
        feeds: &Feeds,
        refusal: impl Fn(bool) -> Code,
    ) -> Infallible {
        let leaving = async {
            loop {
                // An empty log has nothing to hand over.
                let has_log = self.reader.heights().is_some();
                let standby =
                    if has_log { status::Standby::Leaving } else { status::Standby::Behind };
                self.show(standby, refusal(self.is_log_recent(feeds)));
                sleep(PAUSE).await;
            }
        };
        tokio::select! {
            biased;
            () = self.until_released(known) => {}
            never = leaving => return never,
        }
        loop {
            let waits = !self.member.informed.is_set() && self.standby_answer.event().is_none();
            self.status
                .send_if_modified(|it| std::mem::replace(&mut it.waits_for_ledger, waits) != waits);
            let is_level = self.is_log_recent(feeds);
            let standby = if is_level { status::Standby::Level } else { status::Standby::Behind };
            self.show(standby, refusal(is_level));
            sleep(PAUSE).await;
        }
    }

    /// Returns once the last epoch in which the member had a seat, if any, has settled and is kept (X13).
    async fn until_released(&self, known: &Committees) {
        let has_seat = |epoch| self.plans.keys.lock().seat_in(known.nearest(epoch)).is_some();
        let mut closings = known.closings_from(0).iter().map(ClosingProof::header);
        if let Some(last_signed) = closings.rfind(|it| has_seat(it.epoch)).map(|it| it.height) {
            while self.settled_height() < last_signed {
                sleep(PAUSE).await;
            }
            let oldest = self.reader.heights().map_or(last_signed, |held| *held.start());
            let report = |height| self.status.send_modify(|it| it.awaited_to_leave = height);
            self.custody().until_kept(known.newest(), oldest..=last_signed, report).await;
        }
    }

    fn is_log_recent(&self, feeds: &Feeds) -> bool {
        self.gateway.newest().is_some_and(|it| feeds.is_recent(&it.header))
    }

    fn show(&self, standby: status::Standby, code: Code) {
        let new = (Role::Standby(standby), Some(code));
        let update = |it: &mut Status| {
            let old = (it.role, it.refusing);
            (it.role, it.refusing) = new;
            old != new
        };
        if self.status.send_if_modified(update) {
            tracing::info!(?standby, refusing = code.name(), "the member's status changed");
        }
    }

    fn settled_height(&self) -> Height {
        self.base.ledger.kept_round().map_or(Height(0), |round| round.header.settled_height)
    }
}
