//! The production replica behind an attacker, as an engine for the production member.

use std::collections::BTreeMap;

use larkspur_member::Engine;
use larkspur_proof::{Batch, Height, MemberId, MemberSet, Transaction};
use larkspur_protocol::{Action, Event, Halt, Message, Now, Reason, Recipient, Replica, Status};
use larkspur_sim::Attacker;
use rand::seq::IndexedRandom;

use crate::floods::Flooder;

/// How often it acts unprompted.
pub const TICK_MS: u64 = 50;
/// It says that it lacks any batch older than this many.
const KEPT_BATCHES: usize = 4_096;

/// What an attacker does with its clients' transactions, while it says that it is ready for more.
#[derive(Clone, Copy, clap::ValueEnum)]
pub enum ClientAttack {
    /// Refuses every transaction, with a random reason
    RefuseClients,
    /// Accepts transactions and never answers
    IgnoreClients,
}

pub struct ByzantineEngine {
    replica: Replica,
    peers: MemberSet,
    attacker: Attacker,
    flooder: Option<Flooder>,
    client_attack: Option<ClientAttack>,
    /// It attacks unprompted, and says that it is not ready until the log has a transaction.
    is_taking_head_start: bool,
    /// `None` until the first transaction. So the committee starts, and then meets the attack
    /// under load, with nobody banned yet.
    tick_ms: Option<u64>,
    /// When the attacker will next release a message that it is holding back.
    output_due_ms: Option<u64>,
    /// The member serves batches straight from its disk, where the attacker could not falsify them.
    batches: BTreeMap<Height, Batch>,
    actions: Vec<Action>,
}

impl ByzantineEngine {
    pub fn new(
        replica: Replica,
        peers: MemberSet,
        attacker: Attacker,
        flooder: Option<Flooder>,
        client_attack: Option<ClientAttack>,
        is_taking_head_start: bool,
    ) -> Self {
        let (tick_ms, output_due_ms, batches, actions) = Default::default();
        Self {
            replica,
            peers,
            attacker,
            flooder,
            client_attack,
            is_taking_head_start,
            tick_ms,
            output_due_ms,
            batches,
            actions,
        }
    }

    fn refuse(&mut self, transactions: &[Transaction]) {
        use Reason::*;
        let reasons =
            [CatchingUp, Stalled, Overloaded, SegmentFull, Expired, LifetimeTooLong, Unfit];
        let reason = *reasons.choose(&mut rand::rng()).expect("there are reasons");
        let ids = transactions.iter().map(|transaction| *transaction.id());
        self.actions.push(Action::Refuse(reason, ids.collect()));
    }

    fn filter(&mut self, action: Action) {
        match action {
            Action::Send(Recipient::One(to), message) => self.attacker.on_send(to, message),
            Action::Send(many, message) => {
                let peers = self.peers.iter().filter(|&peer| many.includes(peer));
                peers.for_each(|to| self.attacker.on_send(to, message.clone()));
            }
            Action::Serve { to, from, count, .. } => self.serve(to, from, count),
            Action::Publish(batch) => {
                self.is_taking_head_start &= batch.header().count == 0;
                self.batches.extend(batch.whole().map(|it| (it.header().height, it.clone())));
                if self.batches.len() > KEPT_BATCHES {
                    self.batches.pop_first();
                }
                self.actions.push(Action::Publish(batch));
            }
            _ => self.actions.push(action),
        }
    }

    fn serve(&mut self, to: MemberId, from: Height, count: u8) {
        for height in (0..count).map(|step| from.plus(step.into())) {
            match self.batches.get(&height) {
                Some(batch) => self.attacker.on_send(to, Message::Batch(batch.clone())),
                None => return self.attacker.on_send(to, Message::Lacking(height)),
            }
        }
    }

    fn flush_attacker(&mut self, now: Now) {
        let (messages, transactions) = self.attacker.take_output(now.unix_ms);
        let wait_ms = self.attacker.next_output_in_ms();
        self.output_due_ms = wait_ms.map(|wait_ms| now.steady_ms + wait_ms);
        let send = |(to, message)| Action::Send(Recipient::One(to), message);
        self.actions.extend(messages.into_iter().map(send));
        if !transactions.is_empty() {
            self.replica.handle(self.attacker.submit(transactions), now);
        }
    }

    fn tick(&mut self, now: Now) {
        self.tick_ms = Some(now.steady_ms + TICK_MS);
        let status = self.replica.status();
        self.attacker.on_tick(status, now.unix_ms);
        if let Some(flooder) = &mut self.flooder {
            let (messages, transactions) = flooder.on_tick(status, now);
            let send = |message| Action::Send(Recipient::All, message);
            self.actions.extend(messages.into_iter().map(send));
            self.replica.handle(self.attacker.submit(transactions), now);
        }
    }
}

impl Engine for ByzantineEngine {
    fn handle(&mut self, mut event: Event, now: Now) {
        // The attacker may answer any event, even one that the replica never sees.
        self.output_due_ms = Some(now.steady_ms);
        // The attack begins with the load. An empty bundle only tells of a start (R12).
        let is_load = match &event {
            Event::Message(_, Message::Bundle(bundle)) => !bundle.transactions().is_empty(),
            event => matches!(event, Event::Submit(_) | Event::SubmitBulk(_)),
        };
        if is_load {
            self.tick_ms.get_or_insert(now.steady_ms);
        }
        if let Some(flooder) = &mut self.flooder {
            flooder.on_event(&event);
        }
        match (&event, self.client_attack) {
            (
                Event::Submit(transactions) | Event::SubmitBulk(transactions),
                Some(ClientAttack::RefuseClients),
            ) => self.refuse(transactions),
            (Event::Submit(_) | Event::SubmitBulk(_), Some(ClientAttack::IgnoreClients)) => {}
            _ => {
                if self.tick_ms.is_none() || self.attacker.on_event(&mut event, now.unix_ms) {
                    self.replica.handle(event, now);
                }
            }
        }
    }

    fn step(&mut self, now: Now) -> Result<Vec<Action>, Halt> {
        self.output_due_ms = None;
        if self.is_taking_head_start && self.replica.status().connected == self.peers {
            self.tick_ms.get_or_insert(now.steady_ms);
        }
        let Some(tick_ms) = self.tick_ms else { return self.replica.step(now).map(Vec::from_iter) };
        if tick_ms <= now.steady_ms {
            self.tick(now);
        }
        for event in self.attacker.take_postponed(now.unix_ms) {
            self.replica.handle(event, now);
        }
        self.flush_attacker(now);
        self.replica.step(now)?.into_iter().for_each(|action| self.filter(action));
        self.flush_attacker(now);
        Ok(std::mem::take(&mut self.actions))
    }

    fn wake_ms(&self) -> u64 {
        [self.tick_ms, self.output_due_ms]
            .into_iter()
            .flatten()
            .fold(self.replica.wake_ms(), u64::min)
    }

    fn status(&self) -> Status {
        let status = self.replica.status();
        let refusing = status.refusing.or(self.is_taking_head_start.then_some(Reason::CatchingUp));
        Status { refusing, ..status }
    }

    fn inherit(&mut self, lane: larkspur_protocol::OldLane) {
        self.replica.inherit(lane);
    }

    fn leave(self) -> larkspur_protocol::Departure {
        self.replica.leave()
    }
}

#[cfg(test)]
mod tests {
    use larkspur_proof::{TxId, fixtures::Fixture};
    use larkspur_protocol::{
        IdIndex, IndexFailure, Keys, Recovered, Setup, Tuning, Verifier, initial_safety_state,
    };
    use larkspur_sim::{Attack, AttackerSetup};

    use super::*;

    const NOW: Now = Now { steady_ms: 0, unix_ms: 1_800_000_000_000 };
    const VICTIM: MemberId = MemberId(0);

    struct NoIds;

    impl IdIndex for NoIds {
        fn are_known(&self, ids: &[&TxId]) -> Result<Vec<bool>, IndexFailure> {
            Ok(vec![false; ids.len()])
        }

        fn claim(&self, _: &TxId, _: u64) -> Result<bool, IndexFailure> {
            Ok(true)
        }

        fn may_forget_before(&self, _: u64) {}
    }

    fn running(attack: Attack) -> ByzantineEngine {
        let (fixture, me) = (Fixture::new(4), MemberId(1));
        let (identity, certifying) = (&fixture.identities[1], &fixture.certifiers[1]);
        let keys = || Box::new(Keys { identity: identity.clone(), certifying: certifying.clone() });
        let committee = || fixture.committee.clone();
        let honest = committee().ids().filter(|&member| member != me).collect();
        let attacker = Attacker::new(AttackerSetup {
            committee: committee(),
            me,
            keys: keys(),
            well_signed: crate::well_signed,
            attacks: &[attack],
            rules: &[],
            honest,
            victims: [VICTIM].into_iter().collect(),
            seed: 0,
        });
        let setup = Setup {
            is_first_start: true,
            committees: committee().into(),
            me,
            tuning: Tuning::default(),
            keys: keys(),
            verify: Box::new(Verifier::new(committee(), [0; 32])),
            ids: Box::new(NoIds),
            recovered: Recovered {
                safety_state: Some(initial_safety_state()),
                ..Recovered::default()
            },
            seed: [0; 32],
        };
        ByzantineEngine::new(Replica::new(setup, NOW).unwrap(), honest, attacker, None, None, false)
    }

    fn time_told_ms(engine: &mut ByzantineEngine) -> Option<u64> {
        engine.handle(Event::Message(VICTIM, Message::TimeRequest(0)), NOW);
        engine.step(NOW).unwrap().into_iter().find_map(|action| match action {
            Action::Send(Recipient::One(VICTIM), Message::Time(_, unix_ms, _)) => Some(unix_ms),
            _ => None,
        })
    }

    /// Real members withstand an honest one too, so their tests cannot show that it attacks.
    #[test]
    fn it_attacks_from_the_first_transaction_on() {
        let mut engine = running(Attack::FalseClock);
        engine.handle(Event::LinkUp(VICTIM), NOW);
        assert_eq!(time_told_ms(&mut engine), Some(NOW.unix_ms));
        engine.handle(Event::Submit(Vec::new()), NOW);
        assert!(time_told_ms(&mut engine) > Some(NOW.unix_ms));
    }
}
