//! Hands each of one client's rows to the SDK when it falls due.

#![expect(clippy::disallowed_types, reason = "a test chooses how many tasks it starts")]

use std::{
    mem,
    sync::atomic::Ordering::Relaxed,
    thread,
    time::{Duration, Instant},
};

use futures::StreamExt;
use larkspur_client::{Client, Code, Forced, Submission, Submitter};
use larkspur_proof::{Transaction, codec::Codec};
use tokio::{sync::mpsc, task::JoinSet, time::timeout};
use tokio_stream::wrappers::ReceiverStream;
use tokio_util::sync::CancellationToken;

use super::{
    InFlight, Kind, MAX_IN_FLIGHT,
    recorder::{Event, Sent},
    signer::{Ahead, Signed},
};
use crate::{Error, history::Outcome};

/// Rows that fall due within one tick go out together, as they would from any busy client. They
/// go out late, never early.
const TICK: Duration = Duration::from_millis(1);
/// The longest sleep between looks at whether to stop.
const MAX_SLEEP: Duration = Duration::from_millis(100);
/// A burst is handed over in pieces, so that the SDK starts on it at once.
const MAX_ROWS_AT_ONCE: usize = 8192;
/// Calls to the ledger that one share has open. Later ones queue.
const FORCED_AT_ONCE: usize = 256;

/// One SDK instance: it sends one client's rows of one share.
pub(super) struct Dispatcher {
    submitter: Submitter,
    forcer: mpsc::Sender<(u64, Transaction)>,
}

impl Dispatcher {
    /// Starts the `listeners` that pass the client's answers on as `events`. They end when the
    /// dispatcher is dropped and all is answered.
    pub(super) fn open(
        client: Client,
        deadline: Duration,
        events: &mpsc::Sender<Event>,
        listeners: &mut JoinSet<()>,
    ) -> Self {
        let ((submitter, mut answers), answered) = (client.bulk(), events.clone());
        listeners.spawn(async move {
            while let Some(answers) = answers.next().await {
                // If the recorder has stopped, its own error says why.
                let _ = answered.send(Event::Answered(answers)).await;
            }
        });
        let ((forcer, queue), forced) = (mpsc::channel(MAX_IN_FLIGHT as usize), events.clone());
        listeners.spawn(async move {
            let one = async |(token, transaction)| {
                let outcome = timeout(deadline, force(&client, &transaction)).await;
                let outcome = outcome.unwrap_or(Outcome::Unknown(None));
                let _ = forced.send(Event::Forced { token, at: Instant::now(), outcome }).await;
            };
            ReceiverStream::new(queue).for_each_concurrent(FORCED_AT_ONCE, one).await;
        });
        Self { submitter, forcer }
    }
}

async fn force(client: &Client, transaction: &Transaction) -> Outcome {
    match client.force(transaction).await {
        Ok(Forced::Accepted(receipt)) => Outcome::Accepted(receipt.to_bytes().into()),
        Ok(Forced::Settled(proof)) => Outcome::AlreadySettled(proof.to_bytes().into()),
        Err(larkspur_client::Error::Refused(refusal)) if refusal.code != Code::Unreachable => {
            Outcome::Refused(refusal.code.name().into())
        }
        Err(_) => Outcome::Unknown(None),
    }
}

pub(super) struct Pacer {
    pub start: Instant,
    /// One for each share.
    pub dispatchers: Vec<Dispatcher>,
    pub events: mpsc::Sender<Event>,
    pub in_flight: InFlight,
    pub stop: CancellationToken,
}

impl Pacer {
    pub(super) fn run(self, ahead: Ahead) -> Result<(), Error> {
        let (mut due_rows, mut woke) = (Vec::new(), None);
        for chunk in ahead.into_chunks() {
            for row in chunk? {
                let due = self.start + Duration::from_micros(row.due_us);
                if woke.is_none_or(|woke| due > woke) {
                    self.send(mem::take(&mut due_rows));
                    woke = self.sleep_until(woke.map_or(due, |woke| due.max(woke + TICK)));
                    if woke.is_none() {
                        return Ok(());
                    }
                } else if due_rows.len() == MAX_ROWS_AT_ONCE {
                    self.send(mem::take(&mut due_rows));
                }
                due_rows.push(row);
            }
            self.send(mem::take(&mut due_rows));
        }
        Ok(())
    }

    /// The time on waking, or `None` if the load has been called off.
    fn sleep_until(&self, time: Instant) -> Option<Instant> {
        while !self.stop.is_cancelled() && !self.events.is_closed() {
            let now = Instant::now();
            if now >= time {
                return Some(now);
            }
            thread::sleep(MAX_SLEEP.min(time - now));
        }
        None
    }

    fn send(&self, rows: Vec<Signed>) {
        let submits = rows.iter().filter(|row| row.kind == Kind::Submit).count();
        self.in_flight.0.fetch_add(submits as u64, Relaxed);
        // The recorder hears of a row before it can hear of its answer.
        let at = Instant::now();
        let sent = Event::Sent(rows.iter().map(|row| Sent::of(row, at)).collect());
        if self.events.blocking_send(sent).is_err() {
            return;
        }
        let mut submissions = vec![Vec::new(); self.dispatchers.len()];
        for Signed { number: token, kind, share, route, transaction, .. } in rows {
            if kind.goes_to_ledger() {
                let _ = self.dispatchers[share].forcer.blocking_send((token, transaction));
            } else {
                submissions[share].push(Submission { transaction, token, route });
            }
        }
        for (dispatcher, submissions) in self.dispatchers.iter().zip(submissions) {
            dispatcher.submitter.submit_blocking(submissions);
        }
    }
}
