//! One stream of submissions to one member. Nothing that the member says leaves here unverified.

use std::{
    convert::Infallible,
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};

use hashbrown::HashMap;
use larkspur_api::{Code, HEARTBEAT_INTERVAL, HEARTBEATS_HEADER, MAX_SUBMIT_BYTES, Refusal, v1};
use larkspur_proof::{
    CertificateKind, Committee, ConfirmedHeader, Error, Preconfirmation, Transaction, codec::Codec,
    merkle::Path,
};
use tokio::sync::mpsc;
use tokio_stream::wrappers::ReceiverStream;
use tonic::metadata::MetadataValue;

use crate::{Token, network::Network, roster::Server};

/// The most that protobuf adds to a transaction in a request.
const FRAMING_BYTES: usize = 4;
/// What the kind of certificate adds to a request.
const KIND_BYTES: usize = 2;
/// The largest transaction that fits in a request.
pub const MAX_TRANSACTION_BYTES: usize = MAX_SUBMIT_BYTES - KIND_BYTES - FRAMING_BYTES;
/// A member answers only whole requests, so on a slow link a larger one would make it look silent.
/// A transaction that is larger goes alone.
const REQUEST_BYTES: usize = 64 << 10;
/// Honest responses stay far below it. One made of empty items takes 40 times its size to decode.
const MAX_RESPONSE_BYTES: usize = 4 << 20;
const YIELD_AFTER_PATHS: usize = 32;
const PING_EVERY: Duration = Duration::from_secs(2);
/// The round trip is the least of this many pings, since queues only ever add to it.
const PINGS_KEPT: usize = 16;

/// What a session tells the router. Transactions are numbered from 0, in the order sent.
pub enum Event {
    /// The member answered a ping. No transaction is sent before the first of these.
    Pong { round_trip: Duration, refusing: Option<Refusal> },
    /// The member says that it is still at work on what it holds.
    Heartbeat,
    /// Verified pre-confirmations, all of one batch.
    Confirmed(Vec<(u64, Preconfirmation)>),
    /// The member's word that it did not take these.
    Refused { numbers: Vec<u64>, refusal: Refusal },
    /// The member refused this one, and we have seen for ourselves that it is invalid.
    Invalid { number: u64, refusal: Refusal },
    /// The session is over.
    Ended(Fault),
}

/// Why a session ended.
#[derive(Debug, thiserror::Error)]
pub enum Fault {
    #[error("its stream broke ({0})")]
    Broken(Refusal),
    #[error("it sent a false proof ({0})")]
    FalseProof(#[from] Error),
    #[error("it {0}")]
    Misbehaved(&'static str),
    #[error("it runs with another committee file")]
    OtherCommittee,
    #[error("it stopped confirming")]
    Silent,
}

impl From<Refusal> for Fault {
    fn from(refusal: Refusal) -> Self {
        Self::Broken(refusal)
    }
}

impl From<tonic::Status> for Fault {
    fn from(status: tonic::Status) -> Self {
        Self::Broken(status.into())
    }
}

/// How long a member that is shutting down has to name its successors.
const SUCCESSORS_TIME: Duration = Duration::from_secs(1);

const BEFORE_THE_PINNED_EPOCH: &str =
    "It was confirmed in an earlier epoch than that of the committee file.";

/// An event, with the link and the session that it belongs to.
pub struct Report {
    pub link: usize,
    pub session: u64,
    pub event: Event,
}

pub struct Session {
    pub network: Arc<Network>,
    pub member: Server,
    pub link: usize,
    pub number: u64,
    pub reports: mpsc::Sender<Report>,
    /// Bounded by the link's window.
    pub unanswered: Mutex<HashMap<u64, Transaction>>,
}

impl Session {
    /// Sends what comes from `outbox`, until the member fails.
    pub async fn run(self, outbox: mpsc::Receiver<Vec<Transaction>>) {
        let Err(fault) = self.converse(outbox).await;
        self.report(Event::Ended(fault)).await;
    }

    async fn converse(
        &self,
        outbox: mpsc::Receiver<Vec<Transaction>>,
    ) -> Result<Infallible, Fault> {
        // The first call also pays for connecting, so it says nothing about the round trip.
        self.status().await?;
        let mut round_trips = [Duration::MAX; PINGS_KEPT];
        self.ping(&mut round_trips).await?;
        let (requests, stream) = mpsc::channel(16);
        let mut call = tonic::Request::new(ReceiverStream::new(stream));
        call.metadata_mut().insert(HEARTBEATS_HEADER, MetadataValue::from_static("1"));
        // A token that is not fit for a header goes in the first request, and is refused there.
        let shown = self.token().and_then(|token| {
            call.metadata_mut().insert("authorization", format!("Bearer {token}").parse().ok()?);
            Some(token)
        });
        tokio::select! {
            ended = self.write(outbox, requests, shown) => ended,
            ended = self.read(call) => ended,
            ended = self.keep_pinging(round_trips) => ended,
        }
    }

    fn token(&self) -> Option<Arc<str>> {
        self.network.options.token.as_ref().map(Token::current)
    }

    async fn status(&self) -> Result<v1::MemberStatus, Fault> {
        let status = self.member.client()?.status(v1::StatusRequest {}).await?.into_inner();
        let ours = self.network.recognises(&status.fingerprint, &self.member).await;
        if ours { Ok(status) } else { Err(Fault::OtherCommittee) }
    }

    async fn ping(&self, round_trips: &mut [Duration]) -> Result<(), Fault> {
        let started = Instant::now();
        let refusing = self.status().await?.refusing.map(Refusal::from);
        round_trips.rotate_right(1);
        round_trips[0] = started.elapsed();
        let round_trip = round_trips.iter().copied().fold(Duration::MAX, Duration::min);
        self.report(Event::Pong { round_trip, refusing }).await;
        Ok(())
    }

    async fn keep_pinging(&self, mut kept: [Duration; PINGS_KEPT]) -> Result<Infallible, Fault> {
        // The first pings come quickly, since one alone may have met a busy moment.
        let mut pause = PING_EVERY / 64;
        loop {
            tokio::time::sleep(pause).await;
            pause = PING_EVERY.min(pause * 2);
            // One that meets a connection which is being drained is lost, though the stream lives.
            if self.ping(&mut kept).await.is_err() {
                self.ping(&mut kept).await?;
            }
        }
    }

    async fn write(
        &self,
        mut outbox: mpsc::Receiver<Vec<Transaction>>,
        requests: mpsc::Sender<v1::SubmitRequest>,
        mut shown: Option<Arc<str>>,
    ) -> Result<Infallible, Fault> {
        let mut next_number = 0;
        while let Some(transactions) = outbox.recv().await {
            let packed = pack(&transactions, self.network.options.certificate);
            let count = transactions.len() as u64;
            self.unanswered().extend((next_number..).zip(transactions));
            next_number += count;
            let renewed = self.token().filter(|token| shown.as_ref() != Some(token));
            let renewal = renewed.map(|token| v1::SubmitRequest {
                token: shown.insert(token).to_string(),
                ..Default::default()
            });
            for request in renewal.into_iter().chain(packed) {
                // If the stream is gone, the reader is about to learn why.
                _ = requests.send(request).await;
            }
        }
        std::future::pending().await
    }

    async fn read(
        &self,
        call: tonic::Request<ReceiverStream<v1::SubmitRequest>>,
    ) -> Result<Infallible, Fault> {
        let mut member = self.member.client()?.max_decoding_message_size(MAX_RESPONSE_BYTES);
        let (mut next_heartbeat_at, mut has_asked_why) = (Instant::now(), false);
        let mut responses = member.submit(call).await?.into_inner();
        while let Some(response) = responses.message().await? {
            if response.confirmed.is_empty() && response.refused.is_empty() {
                // Otherwise a member could keep the driver busy without end. The margin is for clocks.
                if next_heartbeat_at > Instant::now() {
                    return Err(Fault::Misbehaved("sent too many heartbeats"));
                }
                next_heartbeat_at += HEARTBEAT_INTERVAL / 2;
                self.report(Event::Heartbeat).await;
            }
            has_asked_why &= response.confirmed.is_empty();
            for batch in response.confirmed {
                self.confirmed(batch).await?;
            }
            for refused in response.refused {
                let is_leaving =
                    |it: &v1::Refusal| Code::from_name(&it.code).is_some_and(Code::is_departure);
                // It may have lost its seat, as may all the others. Its status then leads to their
                // successors, before the transactions have run out of members to try.
                if refused.refusal.as_ref().is_some_and(is_leaving)
                    && !std::mem::replace(&mut has_asked_why, true)
                {
                    _ = tokio::time::timeout(SUCCESSORS_TIME, self.status()).await;
                }
                self.refused(refused).await?;
            }
        }
        Err(Fault::Broken(Code::ShuttingDown.into()))
    }

    async fn confirmed(&self, batch: v1::ConfirmedInBatch) -> Result<(), Fault> {
        // Otherwise a member could have us check certificates without end.
        if batch.entries.is_empty() {
            return Err(Fault::Misbehaved("sent a certificate that confirms nothing"));
        }
        let claimed = ConfirmedHeader::from_bytes(batch.certified_header)?;
        // The pinned file cannot verify an earlier epoch, so that is only the member's word.
        if claimed.header().epoch < self.network.pinned.epoch() {
            let numbers = batch.entries.iter().map(|it| it.number).collect();
            let refusal = Refusal::new(Code::AlreadySequenced, BEFORE_THE_PINNED_EPOCH);
            return self.refused(v1::Refused { numbers, refusal: Some(refusal.into()) }).await;
        }
        if claimed.kind() < self.network.options.certificate {
            return Err(Error::NotFinal.into());
        }
        // If that fails, so does the next step, and the transactions go to another member.
        _ = self.network.catch_up(claimed.header().epoch, self.member.channel()?).await;
        let certified = self.network.certificates.adopt(claimed).await?;
        let committee = self.network.certificates.nearest(certified.header());
        certified.check_clock(crate::network::now_ms())?;
        let verify = |v1::Confirmed { number, entry, path }| {
            let (transaction, path) = (self.answered(number)?, Path::from_bytes(path)?);
            transaction.check_slot(entry < certified.header().forced)?;
            let (id, certified) = (*transaction.id(), certified.clone());
            let proof = Preconfirmation { certified, id, entry, path, transaction: None };
            proof.verify_entry(&committee)?;
            Ok((number, proof))
        };
        let is_long = batch.entries.len() >= YIELD_AFTER_PATHS;
        let confirmed = batch.entries.into_iter().map(verify).collect::<Result<_, Fault>>()?;
        self.report(Event::Confirmed(confirmed)).await;
        if is_long {
            // If one session kept the thread, the others' members would look silent.
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    async fn refused(&self, v1::Refused { numbers, refusal }: v1::Refused) -> Result<(), Fault> {
        // Otherwise a member could keep the driver busy without end.
        if numbers.is_empty() {
            return Err(Fault::Misbehaved("sent a refusal of nothing"));
        }
        let refusal = refusal.map_or(Code::Internal.into(), Refusal::from);
        if !CHECKABLE.contains(&refusal.code) {
            numbers.iter().try_for_each(|&number| self.answered(number).map(drop))?;
            self.report(Event::Refused { numbers, refusal }).await;
            return Ok(());
        }
        for number in numbers {
            let (transaction, committee) =
                (self.answered(number)?, &*self.network.certificates.newest());
            let flaw = plain_flaw(&transaction, committee)
                .or_else(|| transaction.verify_signed(committee).err().map(Refusal::from));
            let event = match (flaw, transaction.check_fits(committee)) {
                (Some(refusal), _) => Event::Invalid { number, refusal },
                // A later committee may allow its size, so that takes more than f members.
                (None, Err(unfit)) => {
                    Event::Refused { numbers: vec![number], refusal: unfit.into() }
                }
                (None, Ok(())) => {
                    return Err(Fault::Misbehaved("called a valid transaction invalid"));
                }
            };
            self.report(event).await;
        }
        Ok(())
    }

    fn answered(&self, number: u64) -> Result<Transaction, Fault> {
        self.unanswered().remove(&number).ok_or(Fault::Misbehaved("answered what it was not asked"))
    }

    fn unanswered(&self) -> MutexGuard<'_, HashMap<u64, Transaction>> {
        self.unanswered.lock().expect("only this session's task takes the lock")
    }

    async fn report(&self, event: Event) {
        // If the driver is gone, it has aborted this task.
        _ = self.reports.send(Report { link: self.link, session: self.number, event }).await;
    }
}

/// The refusals whose truth a client can see for itself.
const CHECKABLE: [Code; 4] =
    [Code::BadSignature, Code::Oversized, Code::WrongNetwork, Code::LedgerOnly];

/// Why no member of any epoch would take this transaction, without checking its signature.
pub fn plain_flaw(transaction: &Transaction, committee: &Committee) -> Option<Refusal> {
    let unfit = match transaction.check_fits(committee) {
        Err(larkspur_proof::Error::Oversized {
            bytes: ..=Transaction::MAX_PAYLOAD_BYTES, ..
        }) => None,
        checked => checked.err().map(Refusal::from),
    };
    unfit.or_else(|| transaction.is_ledger_only().then(|| Code::LedgerOnly.into()))
}

/// As few requests as will hold these transactions, in order.
fn pack(transactions: &[Transaction], kind: CertificateKind) -> Vec<v1::SubmitRequest> {
    let (mut requests, mut room) = (Vec::<v1::SubmitRequest>::new(), 0);
    for bytes in transactions.iter().map(Transaction::bytes) {
        let needed = bytes.len() + FRAMING_BYTES;
        match requests.last_mut() {
            Some(request) if needed <= room => request.transactions.push(bytes.clone()),
            _ => {
                requests.push(v1::SubmitRequest::of(vec![bytes.clone()]).asking_for(kind));
                room = REQUEST_BYTES;
            }
        }
        room = room.saturating_sub(needed);
    }
    requests
}
