//! The one task that owns the router, and carries out what it decides.

use std::{
    mem,
    sync::Arc,
    time::{Duration, Instant},
};

use larkspur_api::{Code, Refusal};
use larkspur_proof::Transaction;
use tokio::{
    runtime::Handle,
    sync::mpsc,
    sync::watch,
    time::{sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use super::{
    link::{Link, State},
    router::Router,
    session::{MAX_TRANSACTION_BYTES, Report, Session, plain_flaw},
    submission::{Answer, Submission},
};
use crate::{network::Network, roster::Roster};

const TICK: Duration = Duration::from_millis(10);
/// With nothing in flight, a tick only reopens links.
const IDLE_TICK: Duration = Duration::from_millis(250);
/// The longest that `ready` waits for members that neither answer nor fail.
const READY_WITHIN: Duration = Duration::from_secs(1);
/// Of each of the driver's queues, in messages. A sender waits at the bound.
const QUEUE: usize = 1024;

type Reply = mpsc::Sender<Vec<Answer>>;

pub struct Request {
    pub submissions: Vec<Submission>,
    pub reply: Reply,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Gauges {
    pub ready: bool,
    pub in_flight: usize,
}

/// The task ends when every handle is dropped and every submission has ended.
pub struct Driver {
    pub(super) requests: mpsc::Sender<Request>,
    pub(super) gauges: watch::Receiver<Gauges>,
}

impl Driver {
    pub fn start(network: Arc<Network>, runtime: &Handle) -> Self {
        let (requests, request_queue) = mpsc::channel(QUEUE);
        let (reports, report_queue) = mpsc::channel(QUEUE);
        let (gauges, gauge_reader) = watch::channel(Gauges::default());
        let (started_at, first_turn) = (Instant::now(), rand::random::<u16>().into());
        let roster = network.roster();
        let router = Router::new(&roster.committee, &network.options, first_turn, started_at);
        let sessions = router.links.iter().map(|_| None).collect();
        let task = Task {
            network,
            roster,
            router,
            sessions,
            reports,
            gauges,
            started_at,
            may_send: false,
        };
        runtime.spawn(task.run(request_queue, report_queue));
        Self { requests, gauges: gauge_reader }
    }
}

struct Task {
    network: Arc<Network>,
    /// The members that the router's links lead to.
    roster: Arc<Roster>,
    router: Router<(Reply, u64)>,
    /// One for each of the router's links that is not closed.
    sessions: Vec<Option<Running>>,
    reports: mpsc::Sender<Report>,
    gauges: watch::Sender<Gauges>,
    started_at: Instant,
    /// Whether the ledger's head start is over.
    may_send: bool,
}

struct Running {
    number: u64,
    outbox: mpsc::Sender<Vec<Transaction>>,
    _task: AbortOnDropHandle<()>,
}

impl Task {
    async fn run(
        mut self,
        mut requests: mpsc::Receiver<Request>,
        mut reports: mpsc::Receiver<Report>,
    ) {
        let (mut new_requests, mut new_reports) = (Vec::new(), Vec::new());
        let mut timer = std::pin::pin!(sleep(Duration::ZERO));
        let (mut accepting, mut ticked_at) = (true, self.started_at);
        // Links connect meanwhile.
        let network = self.network.clone();
        let mut head_start = std::pin::pin!(network.give_the_ledger_a_head_start());
        while accepting || self.router.in_flight() > 0 {
            tokio::select! {
                count = requests.recv_many(&mut new_requests, QUEUE), if accepting && self.may_send => {
                    accepting = count > 0;
                }
                _ = reports.recv_many(&mut new_reports, QUEUE) => {}
                () = &mut timer => {}
                () = &mut head_start, if !self.may_send => self.may_send = true,
            }
            // No member is judged while its answers lie unread in our own queue.
            new_reports.extend(std::iter::from_fn(|| reports.try_recv().ok()).take(QUEUE));
            let now = Instant::now();
            new_reports.drain(..).for_each(|report| self.take_report(report, now));
            self.follow_committee(&mut reports, now);
            new_requests.drain(..).for_each(|request| self.take_request(request, now));
            if now - ticked_at >= TICK {
                self.router.tick(now);
                if self.router.is_cut_off() {
                    self.network.suspect_a_change();
                }
                ticked_at = now;
            }
            self.router.place(now);
            self.feed_sessions();
            self.publish(now);
            let due = ticked_at + if self.router.in_flight() > 0 { TICK } else { IDLE_TICK };
            if timer.deadline() != due.into() {
                timer.as_mut().reset(due.into());
            }
        }
    }

    /// Turns to the newest committee's members. If they are others, it starts afresh, with a new
    /// queue for reports, so that none of an old session's is taken for a new link's.
    fn follow_committee(&mut self, queue: &mut mpsc::Receiver<Report>, now: Instant) {
        let before = mem::replace(&mut self.roster, self.network.roster());
        let [old, new] = [&before, &self.roster].map(|it| it.members.iter().map(|it| &it.url));
        if Arc::ptr_eq(&before, &self.roster) || old.eq(new) {
            return;
        }
        let router =
            self.router.change_committee(&self.roster.committee, &self.network.options, now);
        let (reports, new_queue) = mpsc::channel(QUEUE);
        let old = Self {
            network: self.network.clone(),
            roster: before,
            router,
            sessions: mem::replace(
                &mut self.sessions,
                self.router.links.iter().map(|_| None).collect(),
            ),
            reports: mem::replace(&mut self.reports, reports),
            gauges: watch::Sender::default(),
            started_at: self.started_at,
            may_send: self.may_send,
        };
        tokio::spawn(old.drain(mem::replace(queue, new_queue)));
    }

    /// Waits for the answers to what was pinned to the members of an earlier committee.
    async fn drain(mut self, mut reports: mpsc::Receiver<Report>) {
        let mut new_reports = Vec::new();
        while self.router.in_flight() > 0 {
            self.feed_sessions();
            _ = timeout(TICK, reports.recv_many(&mut new_reports, QUEUE)).await;
            let now = Instant::now();
            new_reports.drain(..).for_each(|report| self.take_report(report, now));
            self.router.tick(now);
            self.publish(now);
        }
    }

    fn take_report(&mut self, Report { link, session, event }: Report, now: Instant) {
        if self.router.links[link].current_session() == Some(session) {
            self.router.handle(link, event, now);
        }
    }

    fn take_request(&mut self, Request { submissions, reply }: Request, now: Instant) {
        let (committee, options) = (&self.roster.committee, &self.network.options);
        let stopped = self.network.check_running().err();
        let stopped = stopped.map(|error| Refusal::new(Code::Fork, error.to_string()));
        for Submission { transaction, token, route } in submissions {
            let tag = (reply.clone(), token);
            let unchecked =
                options.send_invalid && transaction.bytes().len() <= MAX_TRANSACTION_BYTES;
            match plain_flaw(&transaction, committee).filter(|_| !unchecked).or(stopped.clone()) {
                Some(flaw) => self.router.reject(*transaction.id(), route, tag, flaw),
                None => self.router.submit(transaction, route, tag, now),
            }
        }
    }

    /// Starts and stops sessions to match the links, and hands each what it is to send.
    fn feed_sessions(&mut self) {
        for (index, link) in self.router.links.iter_mut().enumerate() {
            let (running, wanted) = (&mut self.sessions[index], link.current_session());
            if running.as_ref().map(|running| running.number) != wanted {
                *running = wanted
                    .map(|_| start(&self.network, &self.roster, index, link, self.reports.clone()));
            }
            // What a busy session cannot take now stays in the outbox for a later turn.
            if let Some(running) = running
                && link.state == State::Open
                && !link.outbox.is_empty()
                && let Ok(room) = running.outbox.try_reserve()
            {
                room.send(mem::take(&mut link.outbox));
            }
        }
    }

    fn publish(&mut self, now: Instant) {
        let measured = !self.router.routed().iter().any(Link::is_untried);
        let ready = self.may_send && (measured || now - self.started_at >= READY_WITHIN);
        let gauges = Gauges { ready, in_flight: self.router.in_flight() };
        self.gauges.send_if_modified(|old| mem::replace(old, gauges).ready != ready);

        self.network.keep_streamed(std::mem::take(&mut self.router.streamed));
        let mut ended = self.router.ended.drain(..).peekable();
        let mut answers = Vec::new();
        while let Some(((reply, token), id, outcome)) = ended.next() {
            answers.push(Answer { token, id, at: now, outcome });
            if ended.peek().is_none_or(|((next, _), ..)| !next.same_channel(&reply)) {
                // The channel is never full, so this fails only if nobody wants the answers.
                _ = reply.try_send(mem::take(&mut answers));
            }
        }
    }
}

fn start(
    network: &Arc<Network>,
    roster: &Roster,
    index: usize,
    link: &Link,
    reports: mpsc::Sender<Report>,
) -> Running {
    let (outbox, outbox_queue) = mpsc::channel(16);
    let session = Session {
        network: network.clone(),
        member: roster.members[link.member.index()].clone(),
        link: index,
        number: link.session,
        reports,
        unanswered: Default::default(),
    };
    let task = AbortOnDropHandle::new(tokio::spawn(session.run(outbox_queue)));
    Running { number: link.session, outbox, _task: task }
}
