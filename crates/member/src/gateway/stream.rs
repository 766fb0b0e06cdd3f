//! One stream of submissions: what is refused on arrival, and what is queued for the checkers.

use std::{net::IpAddr, sync::Arc, time::Instant};

use axum::http::{HeaderMap, header::AUTHORIZATION};
use bytes::Bytes;
use larkspur_api::{Code, Refusal, server::Connection, token, v1};
use larkspur_logserver::Host;
use larkspur_proof::{CertificateKind, Committee, Transaction, codec::Codec};
use larkspur_protocol::{
    Load,
    admission::{Excess, Flow},
};

use super::{
    answers::{self, AnswerQueue, Submission, Ticket},
    credentials::Credential,
    intake::Destination,
    predecessors::PredecessorCheck,
    resubmissions::{self, Finding},
    shared::Shared,
    waiters::now_ms,
};

/// A stream is garbage once it is mostly malformed. One bad transaction must not cost the good ones
/// around it their answers (P4).
const MAX_EXCESS_MALFORMED: u32 = 32;

/// Numbers a client's transactions, and gives each exactly one answer.
pub(super) struct Stream {
    shared: Arc<Shared>,
    answers: Arc<AnswerQueue>,
    credential: Credential,
    /// Known from its first submission on.
    flow: Option<Flow>,
    predecessors: PredecessorCheck,
    received: u64,
    answered: u64,
    /// By how many its malformed transactions have lately outnumbered the others.
    excess_malformed: u32,
    /// Whether any of its transactions is answered by its id, with no check of its signature.
    pub(super) has_unchecked: bool,
    /// When the next heartbeat is due, if the client has asked for them.
    heartbeat_at: Option<tokio::time::Instant>,
}

impl Stream {
    pub(super) fn new(shared: Arc<Shared>, connection: Connection, headers: &HeaderMap) -> Self {
        let answers = AnswerQueue::new(connection, shared.intake.clone(), shared.metrics.clone());
        let credential = Credential::default();
        let heartbeat_at =
            headers.contains_key(larkspur_api::HEARTBEATS_HEADER).then(tokio::time::Instant::now);
        let mut stream = Self {
            shared,
            answers,
            credential,
            flow: None,
            predecessors: PredecessorCheck::default(),
            received: 0,
            answered: 0,
            excess_malformed: 0,
            has_unchecked: false,
            heartbeat_at,
        };
        if let Some(token) = headers.get(AUTHORIZATION).and_then(|it| token::bearer(it.as_bytes()))
        {
            stream.show_token(token);
        }
        stream
    }

    /// Replaces the stream's token. A false one is garbage.
    pub(super) fn show_token(&mut self, token: &[u8]) {
        if !self.credential.show(&self.shared.policy, token, now_ms()) {
            self.connection().dismiss();
        }
    }

    pub(super) fn connection(&self) -> &Connection {
        self.answers.connection()
    }

    /// Queues what is admitted, and refuses the rest without checking its signatures.
    pub(super) fn submit(&mut self, transactions: &[Bytes], kind: CertificateKind) {
        let numbers = self.received..self.received + transactions.len() as u64;
        if let Err(refusal) = self.admit(transactions, kind)
            && !numbers.is_empty()
        {
            self.answers.refuse(numbers.clone().collect(), refusal);
        }
        self.received = numbers.end;
    }

    /// Fails, having answered none, if the stream's token allows it nothing.
    fn admit(&mut self, transactions: &[Bytes], kind: CertificateKind) -> Result<(), Refusal> {
        let Self { shared, answers, credential, received, excess_malformed, .. } = self;
        let (client, terms) = credential.terms(&shared.policy, now_ms())?;
        let connection = answers.connection();
        let flow = Flow { client, address: bits(connection.origin()), connection: connection.id };
        self.flow = Some(flow);
        let (arrived, refusing) = (Instant::now(), shared.refusing());
        let route = (refusing.map_or(Destination::Lane, |_| Destination::LookUp), flow);
        let (count, excess) =
            shared.intake.admit(route, terms, transactions.iter().map(Bytes::len));
        let (committee, mut queued) = (shared.committee(), Vec::with_capacity(count));
        for (number, bytes) in (*received..).zip(&transactions[..count]) {
            let ticket = Ticket::new(answers, route, number, bytes.len(), (arrived, kind));
            match parse(bytes, &committee) {
                Ok(transaction) => {
                    *excess_malformed = excess_malformed.saturating_sub(1);
                    queued.push((Submission::new(transaction, ticket, refusing), bytes.len()));
                }
                // It may have missed a plan that raised the limit.
                Err(refusal)
                    if refusal.code == Code::Oversized
                        && let Some(code) = shared.behind() =>
                {
                    answers::refuse([ticket], code);
                }
                Err(refusal) => {
                    *excess_malformed =
                        excess_malformed.saturating_add(refusal.code.is_garbage().into());
                    if *excess_malformed > MAX_EXCESS_MALFORMED {
                        connection.dismiss();
                    }
                    answers::refuse([ticket], refusal);
                }
            }
        }
        let diverted = resubmissions::divert(shared, connection, &mut queued);
        if diverted.transactions > 0 {
            self.has_unchecked = true;
            shared.intake.divert(route, diverted);
        }
        self.predecessors.enqueue(shared, (route, queued));
        let surplus = (*received..).zip(transactions).skip(count);
        match excess {
            None => {}
            Some(Excess::Rate) => {
                answers.refuse(surplus.map(|it| it.0).collect(), Code::RateLimited.into());
            }
            Some(Excess::Backlog) => self.shed(surplus, flow, (arrived, kind), refusing),
        }
        Ok(())
    }

    /// Refuses numbered transactions that the lane has no room for. Those that the log answers need
    /// no room there, so a repeat gets its position in an overload too.
    fn shed<'a>(
        &mut self,
        surplus: impl Iterator<Item = (u64, &'a Bytes)>,
        flow: Flow,
        arrival: (Instant, CertificateKind),
        refusing: Option<Code>,
    ) {
        let Self { shared, answers, .. } = self;
        let (recognise, committee) = (resubmissions::recogniser(shared), shared.committee());
        let (mut refused, mut unproved, mut repeats) = (Vec::new(), Vec::new(), Vec::new());
        for (number, bytes) in surplus {
            let load = Load { transactions: 1, bytes: bytes.len() };
            match Transaction::from_bytes(bytes.clone()).ok().and_then(|it| recognise(it.id())) {
                Some(_) if shared.intake.admit_to_disk(flow, load) => {
                    let route = (Destination::Disk, flow);
                    let ticket = Ticket::new(answers, route, number, load.bytes, arrival);
                    match parse(bytes, &committee) {
                        Ok(transaction) => {
                            repeats
                                .push((Submission::new(transaction, ticket, refusing), load.bytes));
                        }
                        Err(refusal) => answers::refuse([ticket], refusal),
                    }
                }
                Some(Finding::Certified(_)) => unproved.push(number),
                _ => refused.push(number),
            }
        }
        let code = refusing.unwrap_or(Code::Overloaded);
        for (numbers, code) in [(refused, code), (unproved, Code::AlreadySequenced)] {
            if !numbers.is_empty() {
                answers.refuse(numbers, code.into());
            }
        }
        self.has_unchecked |= !repeats.is_empty();
        resubmissions::divert(shared, answers.connection(), &mut repeats);
        answers::refuse(repeats.into_iter().map(|(submission, _)| submission.ticket), code);
    }

    /// Takes back what is still queued, for a client that has hung up. It will have sent that
    /// elsewhere, and whatever it sends next on this connection would have to wait behind it.
    pub(super) fn abandon(&self) {
        if let Some(flow) = self.flow.filter(|_| !self.is_answered()) {
            drop(self.shared.intake.withdraw(flow, |it| it.ticket.is_for(&self.answers)));
        }
    }

    /// Whether every transaction so far has had its answer.
    pub(super) fn is_answered(&self) -> bool {
        self.answered == self.received
    }

    /// Waits for at least one answer, or for a heartbeat, which is a response with none. It may be
    /// cancelled without losing any.
    pub(super) async fn answers(&mut self) -> v1::SubmitResponse {
        let response = loop {
            let Some(due) = self.heartbeat_at.filter(|_| !self.is_answered()) else {
                break self.answers.next().await;
            };
            if let Ok(response) = tokio::time::timeout_at(due, self.answers.next()).await {
                break response;
            }
            if self
                .shared
                .contact
                .is_in_touch(&self.shared.committee(), tokio::time::Instant::now())
            {
                break v1::SubmitResponse::default();
            }
            self.put_off_heartbeat();
        };
        self.put_off_heartbeat();
        let confirmed = response.confirmed.iter().map(|group| group.entries.len());
        let refused = response.refused.iter().map(|group| group.numbers.len());
        self.answered += confirmed.chain(refused).sum::<usize>() as u64;
        response
    }

    fn put_off_heartbeat(&mut self) {
        if let Some(due) = &mut self.heartbeat_at {
            *due = tokio::time::Instant::now() + larkspur_api::HEARTBEAT_INTERVAL;
        }
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.answers.close();
    }
}

fn bits(address: IpAddr) -> u128 {
    match address {
        IpAddr::V4(address) => address.to_ipv6_mapped().to_bits(),
        IpAddr::V6(address) => address.to_bits(),
    }
}

/// Makes the checks that need no signature, clock or log.
fn parse(bytes: &[u8], committee: &Committee) -> Result<Transaction, Refusal> {
    // A copy, so that a small transaction cannot keep a large request in memory.
    let transaction = Transaction::from_bytes(Bytes::copy_from_slice(bytes))?;
    transaction.check_fits(committee)?;
    if transaction.is_ledger_only() { Err(Code::LedgerOnly.into()) } else { Ok(transaction) }
}
