//! A model of 31 members in four regions, on which the router runs in simulated time.

use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    sync::Arc,
    time::{Duration, Instant},
};

use larkspur_api::{Code, HEARTBEAT_INTERVAL};
use larkspur_proof::{
    CertifiedHeader, Height, Preconfirmation, Signature, Transaction, TransactionDraft, TxId, Via,
    fixtures::Fixture,
};

use super::Router;
use crate::{
    Options, Outcome, Route,
    submit::{
        link::State,
        session::{Event, Fault},
    },
};

pub const MEMBERS: usize = 31;
/// From the client's region to each region. Member `m` is in region `m % 4`.
const ROUND_TRIP_MS: [u64; 4] = [1, 20, 60, 70];
const BATCH_EVERY_MS: u64 = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Conduct {
    Honest,
    Killed,
    /// Its connection stays open, and nothing comes back.
    Frozen,
    /// It answers pings, takes transactions, and says nothing more.
    CutOff,
    /// The same, but it sends heartbeats.
    Mute,
    /// It sequences nothing, but confirms whatever it holds that others have had sequenced.
    Ignoring,
    /// It confirms one transaction in each batch.
    Dripping,
    Refusing(Code),
}

struct Taken {
    /// When it left its member.
    at_ms: u64,
    session: u64,
    number: u64,
    id: TxId,
    after: Option<TxId>,
}

/// A link that carries one transaction a millisecond, for each connection in turn. A member gets only
/// whole requests.
#[derive(Default)]
pub struct Uplink {
    pub is_paused: bool,
    /// By member: each request with its session.
    requests: [VecDeque<(u64, Vec<Transaction>)>; MEMBERS],
    /// How much of each member's first request has been carried.
    carried: [usize; MEMBERS],
    turn: usize,
}

impl Uplink {
    fn tick(&mut self) {
        let mut in_turn = (1..=MEMBERS).map(|step| (self.turn + step) % MEMBERS);
        if let Some(member) = in_turn.find(|&it| !self.is_paused && !self.requests[it].is_empty()) {
            self.carried[member] += 1;
            self.turn = member;
        }
    }

    /// Takes what the client sends now, and returns what has arrived for the present session.
    fn carry(&mut self, member: usize, session: u64, sent: &[Transaction]) -> Vec<Transaction> {
        let (requests, carried) = (&mut self.requests[member], &mut self.carried[member]);
        requests.extend(sent.chunks(256).map(|request| (session, request.to_vec())));
        let whole = requests.pop_front_if(|(_, request)| request.len() == *carried);
        let whole = whole.inspect(|_| *carried = 0).filter(|(of, _)| *of == session);
        whole.map(|(_, request)| request).unwrap_or_default()
    }
}

pub struct Model {
    pub conduct: [Conduct; MEMBERS],
    /// The most transactions in one batch. Lanes share it equally. 0 stalls the committee.
    pub batch_limit: usize,
    /// Whether each batch is instead filled from one lane after another, as a full block is.
    pub lanes_take_turns: bool,
    /// A member that holds this many refuses more.
    pub lane_limit: usize,
    /// From a member's taking a transaction until a batch can confirm it.
    pub consensus_ms: u64,
    /// These members' transactions take this many times as long.
    pub slower: (Vec<usize>, u64),
    /// These members' uplinks carry only so many of this client's transactions in a millisecond.
    pub narrow: (Vec<usize>, f64),
    /// These members do nothing for now, and lose nothing.
    pub paused: Vec<usize>,
    /// The client's own link, if that is narrow.
    pub uplink: Option<Uplink>,
    /// How many transactions each member has been sent.
    pub sent: [usize; MEMBERS],
    /// When each submission was made, how long it took, and its code unless it was confirmed.
    pub ended: Vec<(u64, u64, Option<Code>)>,
    pub submitted: usize,
    /// The route of new submissions.
    pub route: Route,
    /// Whether each new transaction is signed to follow the one before.
    pub names_previous: bool,
    /// The last transaction that was signed.
    pub previous: Option<TxId>,
    /// Every transaction that was signed, and those that have a position, in order.
    pub signed: Vec<TxId>,
    pub log: Vec<TxId>,
    pub now_ms: u64,
    router: Router<u64>,
    started_at: Instant,
    fixture: Fixture,
    template: Arc<CertifiedHeader>,
    lanes: [VecDeque<Taken>; MEMBERS],
    next_lane: usize,
    /// When each member's uplink will have carried all that it has taken.
    sent_on_ms: [f64; MEMBERS],
    /// Each link's session, and the next number on it.
    sessions: [(u64, u64); MEMBERS],
    /// When each member last sent anything but a pong.
    responded_ms: [u64; MEMBERS],
    positions: HashMap<TxId, Arc<CertifiedHeader>>,
    /// Events on their way to the client, by when they arrive.
    network: BTreeMap<u64, Vec<(usize, u64, Event)>>,
}

impl Model {
    /// A client that has measured its round trips.
    pub fn new() -> Self {
        let (fixture, started_at) = (Fixture::new(MEMBERS), Instant::now());
        let mut model = Self {
            conduct: [Conduct::Honest; MEMBERS],
            batch_limit: 65_536,
            lanes_take_turns: false,
            lane_limit: usize::MAX,
            consensus_ms: 140,
            slower: (Vec::new(), 1),
            narrow: (Vec::new(), f64::INFINITY),
            paused: Vec::new(),
            uplink: None,
            sent: [0; MEMBERS],
            ended: Vec::new(),
            submitted: 0,
            route: Route::Nearest,
            names_previous: false,
            previous: None,
            signed: Vec::new(),
            log: Vec::new(),
            now_ms: 0,
            router: Router::new(&fixture.committee, &Options::default(), 0, started_at),
            started_at,
            template: fixture.log().append(1, Vec::new()).certified,
            fixture,
            lanes: Default::default(),
            next_lane: 0,
            sent_on_ms: [0.0; MEMBERS],
            sessions: Default::default(),
            responded_ms: [0; MEMBERS],
            positions: HashMap::new(),
            network: BTreeMap::new(),
        };
        model.run(100, 0);
        model
    }

    pub fn set(&mut self, members: impl IntoIterator<Item = usize>, conduct: Conduct) {
        for member in members {
            self.conduct[member] = conduct;
            self.lanes[member].clear();
            if conduct == Conduct::Killed {
                self.tell(member, self.sessions[member].0, broken());
            }
        }
    }

    /// Runs for `ms`, with `per_ms` new transactions in each millisecond.
    pub fn run(&mut self, ms: u64, per_ms: usize) {
        for _ in 0..ms {
            self.now_ms += 1;
            self.client_turn(per_ms);
            self.uplink.iter_mut().for_each(Uplink::tick);
            (0..MEMBERS).for_each(|member| self.member_turn(member));
            if self.now_ms.is_multiple_of(BATCH_EVERY_MS) {
                self.certify();
            }
        }
    }

    /// Runs until every submission has ended.
    pub fn finish(&mut self) {
        while self.router.in_flight() > 0 {
            self.run(1, 0);
        }
        assert_eq!(self.ended.len(), self.submitted);
    }

    /// The wait that this share of the submissions since `from_ms` stayed within. All must have
    /// been confirmed.
    pub fn wait_ms(&self, from_ms: u64, share: f64) -> u64 {
        let since = || self.ended.iter().filter(|(at_ms, ..)| *at_ms >= from_ms);
        assert_eq!(since().find_map(|(.., code)| *code), None);
        let mut waits: Vec<_> = since().map(|&(_, wait_ms, _)| wait_ms).collect();
        waits.sort_unstable();
        waits[((waits.len() - 1) as f64 * share) as usize]
    }

    /// Transactions sent for each one submitted.
    pub fn copies(&self) -> f64 {
        self.sent.iter().sum::<usize>() as f64 / self.submitted as f64
    }

    fn client_turn(&mut self, new: usize) {
        let now = self.started_at + Duration::from_millis(self.now_ms);
        for (link, session, event) in self.network.remove(&self.now_ms).unwrap_or_default() {
            if self.router.links[link].current_session() == Some(session) {
                self.router.handle(link, event, now);
            }
        }
        let (network, sender) = (self.fixture.committee.network(), self.fixture.sender.public());
        for _ in 0..new {
            self.submitted += 1;
            let salt = self.submitted as u64;
            let via = self.previous.filter(|_| self.names_previous).map_or(Via::Either, Via::After);
            let draft = TransactionDraft { network, via, expiry_ms: 0, salt, payload: &[] };
            let transaction = draft.sign_with(sender, |_| Signature([0; 64]));
            self.previous = Some(*transaction.id());
            self.signed.push(*transaction.id());
            self.router.submit(transaction, self.route, self.now_ms, now);
        }
        if self.now_ms.is_multiple_of(10) {
            self.router.tick(now);
        }
        self.router.place(now);
        self.ended.extend(self.router.ended.drain(..).map(|(at_ms, _, outcome)| {
            let code = match outcome {
                Outcome::Confirmed(_) => None,
                Outcome::Refused(refusal) => Some(refusal.code),
                Outcome::Unknown { .. } => Some(Code::Unreachable),
            };
            (at_ms, self.now_ms - at_ms, code)
        }));
    }

    fn member_turn(&mut self, member: usize) {
        if self.paused.contains(&member) {
            return;
        }
        let (link, conduct) = (&mut self.router.links[member], self.conduct[member]);
        let session = link.session;
        if link.state == State::Opening && self.sessions[member].0 != session {
            let round_trip = Duration::from_millis(ROUND_TRIP_MS[member % 4]);
            match conduct {
                Conduct::Frozen => return,
                Conduct::Killed => self.tell(member, session, broken()),
                _ => self.tell(member, session, Event::Pong { round_trip, refusing: None }),
            }
            self.sessions[member] = (session, 0);
            return;
        }
        let (at_ms, mut refused) = (self.now_ms, Vec::new());
        let mut arrived = std::mem::take(&mut link.outbox);
        if let Some(uplink) = &mut self.uplink {
            arrived = uplink.carry(member, session, &arrived);
        }
        for transaction in arrived {
            let (id, after) = (*transaction.id(), transaction.after());
            let takes_ms = if self.narrow.0.contains(&member) { 1.0 / self.narrow.1 } else { 0.0 };
            self.sent_on_ms[member] = self.sent_on_ms[member].max(at_ms as f64) + takes_ms;
            let taken = Taken {
                at_ms: self.sent_on_ms[member] as u64,
                session,
                number: self.sessions[member].1,
                id,
                after,
            };
            self.sessions[member].1 += 1;
            self.sent[member] += 1;
            match conduct {
                Conduct::Killed | Conduct::Frozen | Conduct::CutOff | Conduct::Mute => {}
                Conduct::Refusing(_) => refused.push(taken.number),
                _ if self.positions.contains_key(&taken.id) => self.confirm(member, &taken),
                _ if self.lanes[member].len() >= self.lane_limit => refused.push(taken.number),
                _ => self.lanes[member].push_back(taken),
            }
        }
        if !refused.is_empty() {
            let code = if let Conduct::Refusing(code) = conduct { code } else { Code::Overloaded };
            self.tell(member, session, Event::Refused { numbers: refused, refusal: code.into() });
        }
        let is_due = at_ms - self.responded_ms[member] >= HEARTBEAT_INTERVAL.as_millis() as u64;
        let is_in_touch = !matches!(conduct, Conduct::Killed | Conduct::Frozen | Conduct::CutOff);
        let owes_answers = self.lanes[member].iter().any(|it| it.session == session)
            || (conduct == Conduct::Mute && self.sessions[member].1 > 0);
        if is_due && is_in_touch && owes_answers {
            self.tell(member, session, Event::Heartbeat);
        }
    }

    /// Makes one batch, taking from the lanes in turn.
    fn certify(&mut self) {
        let mut certified = (*self.template).clone();
        certified.header.height = Height(self.now_ms);
        let certified = Arc::new(certified);
        let (mut room, mut members) = (self.batch_limit, (0..MEMBERS).collect::<VecDeque<_>>());
        if self.lanes_take_turns {
            members.rotate_left(self.next_lane);
        }
        let ignoring = members.iter().filter(|&&it| self.conduct[it] == Conduct::Ignoring);
        let ignoring: Vec<_> = ignoring.copied().collect();
        members.retain(|member| !self.paused.contains(member) && !ignoring.contains(member));
        while room > 0
            && let Some(member) = members.pop_front()
        {
            let times = if self.slower.0.contains(&member) { self.slower.1 } else { 1 };
            let ripe_ms = self.now_ms.saturating_sub(self.consensus_ms * times);
            let Some(taken) = self.lanes[member].pop_front_if(|it| it.at_ms <= ripe_ms) else {
                continue;
            };
            if taken.after.is_some_and(|id| !self.positions.contains_key(&id)) {
                let (numbers, refusal) = (vec![taken.number], Code::OutOfOrder.into());
                self.tell(member, taken.session, Event::Refused { numbers, refusal });
            } else {
                self.log.extend((!self.positions.contains_key(&taken.id)).then_some(taken.id));
                self.positions.entry(taken.id).or_insert_with(|| certified.clone());
                self.confirm(member, &taken);
            }
            room -= 1;
            if self.lanes_take_turns {
                members.push_front(member);
                self.next_lane = (member + 1) % MEMBERS;
            } else if self.conduct[member] != Conduct::Dripping {
                members.push_back(member);
            }
        }
        for member in ignoring {
            for taken in std::mem::take(&mut self.lanes[member]) {
                match self.positions.contains_key(&taken.id) {
                    true => self.confirm(member, &taken),
                    false => self.lanes[member].push_back(taken),
                }
            }
        }
    }

    fn confirm(&mut self, member: usize, &Taken { session, number, id, .. }: &Taken) {
        let (certified, path) = (self.positions[&id].clone(), Default::default());
        let preconfirmation =
            Preconfirmation { certified: certified.into(), id, entry: 0, path, transaction: None };
        self.tell(member, session, Event::Confirmed(vec![(number, preconfirmation)]));
    }

    fn tell(&mut self, member: usize, session: u64, event: Event) {
        if !matches!(event, Event::Pong { .. }) {
            self.responded_ms[member] = self.now_ms;
        }
        let arrives_ms = self.now_ms + ROUND_TRIP_MS[member % 4];
        self.network.entry(arrives_ms).or_default().push((member, session, event));
    }
}

fn broken() -> Event {
    Event::Ended(Fault::Broken(Code::Unreachable.into()))
}
