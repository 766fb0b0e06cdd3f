//! Matches answers to the rows that were sent, and writes the history.

use std::{
    collections::BTreeMap,
    path::Path,
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};

use hashbrown::HashMap;
use larkspur_client::Answer;
use larkspur_proof::{ConfirmedHeader, Height, Preconfirmation, codec::Codec};
use tokio::sync::mpsc;

use super::{InFlight, Kind, Share, signer::Signed};
use crate::{
    Error,
    history::{Ended, Outcome, Record, Run, ShortId, Writer},
};

/// An older certificate that comes up again is merely written again.
const CERTIFICATES_KEPT: usize = 4096;

pub(super) enum Event {
    Sent(Vec<Sent>),
    Answered(Vec<Answer>),
    Forced { token: u64, at: Instant, outcome: Outcome },
}

/// A row that is waiting for its answer. Its number is its token.
pub(super) struct Sent {
    number: u64,
    kind: Kind,
    origin: Kind,
    client: u8,
    id: ShortId,
    due_us: u64,
    at: Instant,
}

impl Sent {
    pub(super) fn of(row: &Signed, at: Instant) -> Self {
        let &Signed { number, kind, origin, client, due_us, .. } = row;
        Self { number, kind, origin, client, id: row.transaction.id().into(), due_us, at }
    }
}

pub(super) struct Recorder {
    writer: Writer,
    start: Instant,
    in_flight: InFlight,
    /// Bounded by what the SDK lets be in flight.
    waiting: HashMap<u64, Sent>,
    /// The newest that are in the history, each with the longest path measured under it.
    certificates: BTreeMap<Height, (ConfirmedHeader, Option<usize>)>,
    rows: u64,
    max_preconfirmation_bytes: u64,
}

impl Recorder {
    pub(super) fn create(
        path: &Path,
        run: Run,
        shares: Vec<Share>,
        start: Instant,
        in_flight: InFlight,
    ) -> Result<Self, Error> {
        let mut writer = Writer::create(path)?;
        writer.write(&Record::Start { run, shares })?;
        let (waiting, certificates, rows, max_preconfirmation_bytes) = Default::default();
        Ok(Self {
            writer,
            start,
            in_flight,
            waiting,
            certificates,
            rows,
            max_preconfirmation_bytes,
        })
    }

    /// Records events until nobody is left to send any.
    pub(super) fn run(mut self, mut events: mpsc::Receiver<Event>) -> Result<(), Error> {
        while let Some(event) = events.blocking_recv() {
            match event {
                Event::Sent(rows) => {
                    self.rows += rows.len() as u64;
                    self.waiting.extend(rows.into_iter().map(|row| (row.number, row)));
                }
                Event::Answered(answers) => {
                    answers.into_iter().try_for_each(|it| self.answer(it))?
                }
                Event::Forced { token, at, outcome } => self.end(token, at, outcome)?,
            }
        }
        for token in self.waiting.keys().copied().collect::<Vec<_>>() {
            self.end(token, Instant::now(), Outcome::Unanswered)?;
        }
        let Self { rows, max_preconfirmation_bytes, .. } = self;
        self.writer.write(&Record::End { rows, max_preconfirmation_bytes })
    }

    fn answer(&mut self, Answer { token, at, outcome, .. }: Answer) -> Result<(), Error> {
        let outcome = match outcome {
            larkspur_client::Outcome::Confirmed(confirmed) => self.confirmed(&confirmed)?,
            larkspur_client::Outcome::Refused(refusal) => {
                Outcome::Refused(refusal.code.to_string())
            }
            larkspur_client::Outcome::Unknown { last_refusal } => {
                Outcome::Unknown(last_refusal.map(|code| code.to_string()))
            }
        };
        self.end(token, at, outcome)
    }

    fn confirmed(&mut self, confirmed: &Preconfirmation) -> Result<Outcome, Error> {
        let (certified, height) = (&confirmed.certified, confirmed.header().height);
        if self.certificates.get(&height).is_none_or(|(known, _)| known != certified) {
            self.writer.write(&Record::Certificate(certified.to_bytes().into()))?;
            if self.certificates.len() == CERTIFICATES_KEPT {
                self.certificates.pop_first();
            }
            self.certificates.insert(height, (certified.clone(), None));
        }
        let path_len = Some(confirmed.path.0.len());
        if let Some((_, longest)) = self.certificates.get_mut(&height).filter(|it| it.1 < path_len)
        {
            *longest = path_len;
            let bytes = confirmed.to_bytes().len() as u64;
            self.max_preconfirmation_bytes = self.max_preconfirmation_bytes.max(bytes);
        }
        Ok(Outcome::Confirmed { height, entry: confirmed.entry })
    }

    fn end(&mut self, token: u64, at: Instant, outcome: Outcome) -> Result<(), Error> {
        let sent = self.waiting.remove(&token).expect("the SDK answers each submission once");
        let Sent { number, kind, origin, client, id, due_us, .. } = sent;
        self.in_flight.0.fetch_sub(u64::from(kind == Kind::Submit), Relaxed);
        let due = self.start + Duration::from_micros(due_us);
        let [late_us, latency_us] = [sent.at, at].map(|time| (time - due).as_micros() as u64);
        let row = Ended { number, kind, origin, client, id, due_us, late_us, latency_us, outcome };
        self.writer.write(&Record::Row(row))
    }
}
