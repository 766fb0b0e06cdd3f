//! Submissions that wait for a checker: one line for each connection, served by start-time fair
//! queueing over the time that checking them really took.
//!
//! A refusal is of use only if it is prompt. So a line is cut short as submissions arrive, and what
//! has joined it is not refused for having waited, unless its client forges.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
    time::{Duration, Instant},
};

use larkspur_api::Code;
use parking_lot::{Condvar, Mutex};

use super::{
    ramp::Ramp,
    shares::{Client, Resource},
    submit::{self, Submission},
};

/// The most that a checker takes at once. Larger turns save little, and keep others waiting.
const TURN: usize = 256;
/// How much of a turn a forger gets, as each of its signatures may need a check of its own.
const FORGER_TURN: usize = 64;
/// How long a forger's submission may wait.
const PATIENCE: Duration = Duration::from_millis(500);
/// How long a line may be, if its client has lately been told that the member is overloaded, or
/// the member takes nothing.
const SHORT_LINE: usize = 16 * TURN;
const LATELY: Duration = Duration::from_secs(1);
/// Overload that goes on for this long is no burst. Its client may then have in flight only what
/// it has had confirmed `LATELY`, and a turn more, so that the lane holds about a second of work.
const LASTING: Duration = Duration::from_secs(5);

/// How a client has used the checkers.
#[derive(Default)]
pub(super) struct Record {
    /// The line of the client that has spent least goes next.
    spent: Duration,
    /// When it was first and last told `overloaded`, with no pause longer than `LATELY` between.
    overloaded: Option<(Instant, Instant)>,
    forged_at: Option<Instant>,
    /// Its confirmations, each fading with age, as of when.
    confirmed: Option<(f64, Instant)>,
}

impl Record {
    pub(super) fn note_overload(&mut self, now: Instant) {
        self.overloaded = Some((self.overloading_since(now).unwrap_or(now), now));
    }

    pub(super) fn note_confirmed(&mut self, count: usize, now: Instant) {
        self.confirmed = Some((self.confirmed_lately(now) + count as f64, now));
    }

    pub(super) fn note_forgery(&mut self, now: Instant) {
        self.forged_at = Some(now);
    }

    fn is_forger(&self, now: Instant) -> bool {
        self.forged_at.is_some_and(|at| now - at < LATELY)
    }

    fn overloading_since(&self, now: Instant) -> Option<Instant> {
        self.overloaded.filter(|&(_, last)| now - last < LATELY).map(|(first, _)| first)
    }

    fn is_overloading(&self, now: Instant) -> bool {
        self.overloading_since(now).is_some()
    }

    /// At a steady rate, this is what is confirmed in `LATELY`.
    fn confirmed_lately(&self, now: Instant) -> f64 {
        self.confirmed
            .map_or(0.0, |(count, at)| count * (-(now - at).div_duration_f64(LATELY)).exp())
    }

    /// The most that it may have in flight, besides being within its share.
    fn allowance(&self, now: Instant) -> usize {
        match self.overloading_since(now) {
            Some(since) if now - since >= LASTING => TURN + self.confirmed_lately(now) as usize,
            _ => usize::MAX,
        }
    }
}

/// The front of one client's line.
pub(super) struct Slice {
    pub(super) client: Arc<Client>,
    pub(super) submissions: Vec<Submission>,
    /// It has lately sent a bad signature.
    pub(super) forger: bool,
    /// The checker's time that it has taken.
    pub(super) cost: Duration,
}

struct Line {
    client: Arc<Client>,
    /// Bounded by the client's share of what may be in flight.
    waiting: VecDeque<Submission>,
    /// A checker has its front. No other may take more, or a stream could lose its order.
    busy: bool,
}

struct Lines {
    by_connection: HashMap<u64, Line>,
    /// What the client last served had spent. A line opens no lower, so idling earns no credit.
    floor: Duration,
    /// One for all lines, or more connections would bring a faster rise.
    ramp: Ramp,
    closed: bool,
}

pub(super) struct Queue {
    lines: Mutex<Lines>,
    work: Condvar,
}

impl Queue {
    pub(super) fn new(rise_per_s: f64) -> Self {
        let ramp = Ramp::new(rise_per_s, Instant::now());
        let lines =
            Lines { by_connection: HashMap::new(), floor: Duration::ZERO, ramp, closed: false };
        Self { lines: Mutex::new(lines), work: Condvar::new() }
    }

    /// How many more `client` may queue. A long line and a full lane absorb a burst, but under
    /// lasting overload they would only make every answer late, other clients' included.
    pub(super) fn room(&self, client: &Client, is_refusing: bool, now: Instant) -> usize {
        let allowance = match &*client.record.lock() {
            record if is_refusing || record.is_overloading(now) => record.allowance(now),
            _ => return usize::MAX,
        };
        let lines = self.lines.lock();
        let line = lines.by_connection.get(&client.connection.id);
        let in_line = SHORT_LINE.saturating_sub(line.map_or(0, |line| line.waiting.len()));
        in_line.min(allowance.saturating_sub(client.holds(Resource::Transactions)))
    }

    /// Adds one client's submissions to the end of its line.
    pub(super) fn push(&self, submissions: Vec<Submission>) {
        let Some(client) = submissions.first().map(|first| first.ticket.client().clone()) else {
            return;
        };
        let mut lines = self.lines.lock();
        if lines.closed {
            return refuse(submissions, Code::ShuttingDown);
        }
        let floor = lines.floor;
        let line = lines.by_connection.entry(client.connection.id).or_insert_with(|| {
            let mut record = client.record.lock();
            record.spent = record.spent.max(floor);
            Line { client: client.clone(), waiting: VecDeque::new(), busy: false }
        });
        line.waiting.extend(submissions);
        drop(lines);
        self.work.notify_one();
    }

    /// Waits for a turn's worth of work, to be handed to [`Self::end_turn`]. `None` once closed.
    pub(super) fn begin_turn(&self) -> Option<Vec<Slice>> {
        let mut lines = self.lines.lock();
        while !lines.closed {
            let now = Instant::now();
            lines.shed_stale(now);
            if let Some(wait) = lines.ramp.wait(now) {
                self.work.wait_for(&mut lines, wait);
                continue;
            }
            let slices = lines.take_turn(now);
            if !slices.is_empty() {
                lines.ramp.note_taken(slices.iter().map(|it| it.submissions.len()).sum());
                return Some(slices);
            }
            self.work.wait(&mut lines);
        }
        None
    }

    /// Charges each client for its slice, and says whether a full turn's work is still waiting.
    pub(super) fn end_turn(&self, slices: Vec<Slice>) -> bool {
        let mut lines = self.lines.lock();
        let mut backlog = false;
        for Slice { client, cost, .. } in slices {
            // An origin's connections divide one share among them.
            client.record.lock().spent += cost * client.siblings() as u32;
            if let Some(line) = lines.by_connection.get_mut(&client.connection.id) {
                line.busy = false;
                backlog |= line.waiting.len() >= FORGER_TURN;
            }
        }
        backlog
            || lines.by_connection.values().map(|line| line.waiting.len()).sum::<usize>() >= TURN
    }

    /// Refuses what waits.
    pub(super) fn shed_all(&self, code: Code) {
        let mut lines = self.lines.lock();
        refuse(lines.by_connection.values_mut().flat_map(|line| line.waiting.drain(..)), code);
    }

    /// Refuses what waits, and all that comes later.
    pub(super) fn close(&self) {
        let mut lines = self.lines.lock();
        lines.closed = true;
        refuse(lines.by_connection.drain().flat_map(|(_, line)| line.waiting), Code::ShuttingDown);
        self.work.notify_all();
    }
}

impl Lines {
    /// Refuses what forgers have had waiting too long, and forgets empty lines.
    fn shed_stale(&mut self, now: Instant) {
        self.by_connection.retain(|_, Line { client, waiting, busy }| {
            let stale = waiting.partition_point(|queued| now - queued.ticket.arrived > PATIENCE);
            if stale > 0 && client.record.lock().is_forger(now) {
                client.record.lock().note_overload(now);
                refuse(waiting.drain(..stale), Code::Overloaded);
            }
            *busy || !waiting.is_empty()
        });
    }

    fn take_turn(&mut self, now: Instant) -> Vec<Slice> {
        let free = self.by_connection.values_mut().filter(|line| !line.busy);
        let spent = |line: &Line| line.client.record.lock().spent;
        let mut free: Vec<_> = free.map(|line| (spent(line), line)).collect();
        free.sort_by_key(|&(spent, _)| spent);
        self.floor = free.first().map_or(self.floor, |&(spent, _)| spent.max(self.floor));
        let (mut slices, mut left) = (Vec::new(), TURN);
        for (_, line) in free {
            let forger = line.client.record.lock().is_forger(now);
            let weight = if forger { TURN / FORGER_TURN } else { 1 };
            let count = line.waiting.len().min(left / weight);
            if count == 0 {
                break;
            }
            (line.busy, left) = (true, left - count * weight);
            let (client, submissions) =
                (line.client.clone(), line.waiting.drain(..count).collect());
            slices.push(Slice { client, submissions, forger, cost: Duration::ZERO });
        }
        slices
    }
}

fn refuse(submissions: impl IntoIterator<Item = Submission>, code: Code) {
    submit::refuse(submissions.into_iter().map(|submission| submission.ticket), code);
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::gateway::shares::tests::{client, shares};

    const RISE_PER_S: f64 = 8_000.0;

    /// Plays `turns` turns, and says how many of each client's submissions were checked.
    fn served(queue: &Queue, clients: &[(Arc<Client>, u32)], turns: usize) -> Vec<usize> {
        let mut served = vec![0; clients.len()];
        for _ in 0..turns {
            let mut slices = queue.lines.lock().take_turn(Instant::now());
            for slice in &mut slices {
                let at = clients.iter().position(|(it, _)| Arc::ptr_eq(it, &slice.client)).unwrap();
                served[at] += slice.submissions.len();
                slice.cost = Duration::from_micros(slice.submissions.len() as u64) * clients[at].1;
            }
            queue.end_turn(slices);
        }
        served
    }

    fn backlog(queue: &Queue, clients: &[(Arc<Client>, u32)], count: u64) {
        clients
            .iter()
            .for_each(|(it, _)| queue.push(Submission::dummies(it, count, Instant::now())));
    }

    #[test]
    fn clients_share_the_checkers_time_not_its_count() {
        let (queue, shares) = (Queue::new(RISE_PER_S), shares());
        let cheap_and_costly = [(client(&shares, 1, 1), 1), (client(&shares, 2, 1), 4)];
        backlog(&queue, &cheap_and_costly, 5_000);
        assert_eq!(served(&queue, &cheap_and_costly, 10), [8 * TURN, 2 * TURN]);
    }

    #[test]
    fn an_origin_gains_nothing_by_opening_more_connections() {
        let (queue, shares) = (Queue::new(RISE_PER_S), shares());
        let clients =
            [(1, 1), (2, 1), (2, 2), (2, 3)].map(|(h, port)| (client(&shares, h, port), 1));
        backlog(&queue, &clients, 2_000);
        assert_eq!(served(&queue, &clients, 12), [6 * TURN, 2 * TURN, 2 * TURN, 2 * TURN]);
    }

    #[test]
    fn a_newcomer_goes_ahead_of_a_backlog_but_has_saved_nothing_up() {
        let (queue, shares) = (Queue::new(RISE_PER_S), shares());
        let clients = [(client(&shares, 1, 1), 1), (client(&shares, 2, 1), 1)];
        backlog(&queue, &clients[..1], 5_000);
        served(&queue, &clients, 10);
        backlog(&queue, &clients[1..], 5_000);
        assert_eq!(served(&queue, &clients, 1), [0, TURN]);
        assert_eq!(served(&queue, &clients, 4), [2 * TURN, 2 * TURN]);
    }

    #[test]
    fn a_flood_over_many_connections_is_let_in_no_faster_than_the_ramp_allows() {
        let (start, queue, shares) = (Instant::now(), Queue::new(RISE_PER_S), shares());
        let clients = Vec::from_iter((0..8).map(|port| (client(&shares, 1, port), 1)));
        backlog(&queue, &clients, 2 * TURN as u64);
        for _ in 0..16 {
            queue.end_turn(queue.begin_turn().unwrap());
        }
        assert_eq!(shares.used(Resource::Transactions), 0);
        assert!(start.elapsed() > Duration::from_millis(200));
    }

    #[test]
    fn a_line_is_kept_short_for_as_long_as_its_client_is_being_refused() {
        let (queue, client, start) =
            (Queue::new(RISE_PER_S), client(&shares(), 1, 1), Instant::now());
        queue.push(Submission::dummies(&client, 96, start));
        client.record.lock().note_overload(start);
        assert_eq!(queue.room(&client, false, start), SHORT_LINE - 96);
        assert_eq!(queue.room(&client, false, start + LATELY), usize::MAX);
        assert_eq!(queue.room(&client, true, start + LATELY), SHORT_LINE - 96);
    }

    #[test]
    fn a_client_that_is_refused_for_long_may_have_in_flight_what_it_gets_confirmed_in_a_second() {
        let (queue, client, start) =
            (Queue::new(RISE_PER_S), client(&shares(), 1, 1), Instant::now());
        let _in_the_lane = Submission::dummies(&client, 1_000, start);
        let room_at = |ms| {
            let now = start + Duration::from_millis(ms);
            client.record.lock().note_overload(now);
            client.record.lock().note_confirmed(20, now);
            queue.room(&client, false, now)
        };
        assert!((0..5_000).step_by(10).all(|ms| room_at(ms) == SHORT_LINE));
        assert!((room_at(5_000) + 1_000 - TURN).abs_diff(2_000) < 20);
        assert_eq!(room_at(6_000), SHORT_LINE, "after a pause, it is a new burst");
    }

    #[test]
    fn only_a_forger_is_refused_for_having_waited() {
        let (queue, shares, start) = (Queue::new(RISE_PER_S), shares(), Instant::now());
        let (flooding, forging) = (client(&shares, 1, 1), client(&shares, 2, 1));
        queue.push(Submission::dummies(&flooding, 1, start));
        queue.push(Submission::dummies(&forging, 10, start));
        flooding.record.lock().note_overload(start);
        forging.record.lock().note_forgery(start);
        for (after_ms, left) in [(500, 11), (501, 1), (60_000, 1)] {
            queue.lines.lock().shed_stale(start + Duration::from_millis(after_ms));
            assert_eq!(shares.used(Resource::Transactions), left);
        }
    }
}
