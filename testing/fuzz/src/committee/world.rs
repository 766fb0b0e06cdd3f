//! Four real replicas on a perfect network, with disks that take no time.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    convert::Infallible,
};

use bytes::Bytes;
use larkspur_proof::{
    Batch, Header, Height, MemberId, MemberSet, PublicKey, Signature, TransactionDraft, TxId, Via,
};
use larkspur_protocol::{
    Action, Body, Event, Halt, IdIndex, IndexFailure, Message, Now, Recipient, Record, Recovered,
    Replica, Setup, Tuning, initial_safety_state,
};

use super::keys::FakeSignatures;
use crate::sample::{SAMPLE, START_MS, committee};

/// It leads the first view.
pub const BYZANTINE: MemberId = MemberId(3);
const TICK_MS: u64 = 20;

#[derive(Default)]
struct Ids(parking_lot::Mutex<BTreeSet<TxId>>);

impl IdIndex for Ids {
    fn are_known(&self, ids: &[&TxId]) -> Result<Vec<bool>, IndexFailure> {
        Ok(ids.iter().map(|id| self.0.lock().contains(id)).collect())
    }

    fn claim(&self, id: &TxId, _: u64) -> Result<bool, IndexFailure> {
        Ok(self.0.lock().insert(*id))
    }

    fn may_forget_before(&self, expiry_ms: u64) {
        self.0.lock().retain(|id| id.expiry_ms() >= expiry_ms);
    }
}

pub struct World {
    signatures: FakeSignatures,
    replicas: BTreeMap<MemberId, Replica>,
    events: VecDeque<(MemberId, Event)>,
    now: Now,
    /// The headers that have a certificate of either kind.
    confirmed: BTreeMap<Height, Header>,
    /// Makes each transaction and each start different.
    counter: u64,
    /// The Byzantine member has sent a bundle that did not come from its own replica.
    has_forged_bundle: bool,
    /// Those who do not hear what the Byzantine member's own replica says.
    pub withheld_from: MemberSet,
    /// All that anyone has sent, oldest first.
    pub sent: Vec<Message>,
    pub certified: BTreeMap<Height, Batch>,
    /// The last of each that any member wrote.
    pub safety_state: Bytes,
    pub body: Option<Body>,
}

impl World {
    /// Every member starts from the same disk.
    pub fn new(byzantine: MemberSet, disk: &Recovered) -> Result<Self, Halt> {
        let mut world = Self {
            confirmed: BTreeMap::new(),
            signatures: FakeSignatures::new(byzantine),
            replicas: BTreeMap::new(),
            events: VecDeque::new(),
            now: Now { steady_ms: 0, unix_ms: START_MS },
            counter: 0,
            has_forged_bundle: false,
            withheld_from: MemberSet::default(),
            sent: Vec::new(),
            certified: BTreeMap::new(),
            safety_state: Bytes::new(),
            body: None,
        };
        committee().ids().try_for_each(|member| world.start(member, disk.clone()))?;
        Ok(world)
    }

    pub fn founded() -> Self {
        let disk = Recovered { safety_state: Some(initial_safety_state()), ..Recovered::default() };
        Self::new([BYZANTINE].into_iter().collect(), &disk).expect("the disk is new")
    }

    pub fn start(&mut self, me: MemberId, recovered: Recovered) -> Result<(), Halt> {
        self.counter += 1;
        let short = Tuning {
            term_ms: 100,
            idle_ms: 100,
            timeout_ms: 100,
            silence_ms: 60,
            ..Tuning::default()
        };
        let setup = Setup {
            is_first_start: true,
            committees: committee().clone().into(),
            me,
            tuning: short,
            keys: self.signatures.keys(me),
            verify: Box::new(self.signatures.clone()),
            ids: Box::new(Ids::default()),
            recovered,
            seed: [self.counter as u8; 32],
        };
        self.replicas.insert(me, Replica::new(setup, self.now)?);
        self.events.retain(|(to, _)| *to != me);
        for &peer in self.replicas.keys().filter(|&&peer| peer != me) {
            self.events.extend([(me, Event::LinkUp(peer)), (peer, Event::LinkUp(me))]);
        }
        Ok(())
    }

    pub fn submit(&mut self, member: MemberId) {
        self.counter += 1;
        let (network, expiry_ms) = (committee().network(), self.now.unix_ms + 10_000);
        let draft = TransactionDraft {
            network,
            via: Via::Either,
            expiry_ms,
            salt: self.counter,
            payload: b"pay",
        };
        let transaction = draft.sign_with(PublicKey([0; _]), |_| Signature([0; _]));
        self.events.push_back((member, Event::Submit(vec![transaction])));
    }

    pub fn announce_rounds(&mut self, member: MemberId) {
        self.events.extend(SAMPLE.inboxes.clone().map(|inbox| (member, Event::Inbox(inbox))));
    }

    pub fn inject(&mut self, to: MemberSet, message: &Message) {
        self.has_forged_bundle |=
            matches!(message, Message::Bundle(_) | Message::FetchedBundle(..));
        let recipients =
            committee().ids().filter(|&member| member != BYZANTINE && to.contains(member));
        self.events
            .extend(recipients.map(|member| (member, Event::Message(BYZANTINE, message.clone()))));
    }

    /// Lets time pass. A message takes one tick.
    pub fn run(&mut self, ticks: u8) -> Result<(), Halt> {
        for _ in 0..ticks {
            self.now.steady_ms += TICK_MS;
            self.now.unix_ms += TICK_MS;
            for (to, event) in std::mem::take(&mut self.events) {
                self.replicas.entry(to).and_modify(|replica| replica.handle(event, self.now));
            }
            committee().ids().try_for_each(|member| self.step(member))?;
        }
        Ok(())
    }

    fn step(&mut self, me: MemberId) -> Result<(), Halt> {
        loop {
            let replica = self.replicas.get_mut(&me).expect("every member runs");
            let actions = match replica.step(self.now) {
                // A replica believes what its own key has signed, so a forger's log diverges.
                Err(Halt::Forked { .. }) if me == BYZANTINE && self.has_forged_bundle => {
                    return self.start(me, Recovered::default());
                }
                stepped => stepped?,
            };
            let done: Vec<_> =
                actions.into_iter().filter_map(|action| self.act(me, action)).collect();
            if done.is_empty() {
                return Ok(());
            }
            let replica = self.replicas.get_mut(&me).expect("every member runs");
            done.into_iter().for_each(|event| replica.handle(event, self.now));
        }
    }

    /// Returns what the member learns at once.
    fn act(&mut self, me: MemberId, action: Action) -> Option<Event> {
        match action {
            Action::Send(to, message) => self.send(me, to, message),
            Action::Sync(pending) => {
                let Ok(synced) = pending.sync(|write| {
                    self.safety_state = write.safety_state;
                    for record in write.records {
                        if let Record::Body(body) = record {
                            self.body = Some(body);
                        }
                    }
                    Ok::<_, Infallible>(())
                });
                return Some(Event::Synced(synced));
            }
            Action::Check(check) => {
                let checked =
                    check.run(|all| all.iter().all(|tx| tx.signature() == Signature([0; _])));
                return Some(Event::Checked(checked));
            }
            Action::Run(job) => return Some(Event::Finished(job.run())),
            Action::Serve { to, from, count, .. } => {
                for height in (0..count).map(|later| from.plus(later.into())) {
                    let batch = self.certified.get(&height).cloned();
                    self.send(
                        me,
                        Recipient::One(to),
                        batch.map_or(Message::Lacking(height), Message::Batch),
                    );
                }
            }
            Action::Publish(batch) => {
                self.note_confirmed(batch.header());
                if let Some(batch) = batch.whole() {
                    self.certified.entry(batch.header().height).or_insert(batch.clone());
                }
            }
            Action::PublishEarly(batch) => self.note_confirmed(&batch.certified.header),
            // Its own replica takes a bad signature that it is reminded of for a forgery.
            Action::Blame(
                _,
                "a forgery of this member's signature" | "a forgery of this member's share",
            ) if me == BYZANTINE => {}
            Action::ReportFork(rival) => panic!("{me} reports a fork: {rival:?}"),
            Action::Blame(peer, what) => assert_eq!(peer, BYZANTINE, "{me} blames it for {what}"),
            Action::ReadLedger { .. }
            | Action::Refuse(..)
            | Action::Closed(_)
            | Action::Sign(_)
            | Action::CheckPlan(_) => {}
        }
        None
    }

    fn note_confirmed(&mut self, header: &Header) {
        let first = self.confirmed.entry(header.height).or_insert(header.clone());
        assert_eq!(first, header, "two certificates conflict");
    }

    fn send(&mut self, from: MemberId, to: Recipient, message: Message) {
        for peer in committee().ids().filter(|&peer| peer != from) {
            let is_withheld = from == BYZANTINE && self.withheld_from.contains(peer);
            if to.includes(peer) && !is_withheld {
                self.events.push_back((peer, Event::Message(from, message.clone())));
            }
        }
        self.sent.push(message);
    }
}
