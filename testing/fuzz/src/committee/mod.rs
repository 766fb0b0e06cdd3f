//! Fuzzes the messages that a member reads from its peers, and the state that it reads from its
//! disk.

pub mod keys;
mod samples;
mod world;

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use larkspur_proof::{Batch, MemberId, MemberSet, codec::Codec, codec_of_fields};
use larkspur_protocol::{Block, Body, Message, Recovered};

use self::world::World;
use crate::{
    Target, decode_steps, encode_steps, flip,
    formats::canonical,
    sample::{SAMPLE, committee},
};

const RUN: u8 = 0;
const SUBMIT: u8 = 1;
const ROUNDS: u8 = 2;
const WITHHOLD: u8 = 3;
const WIPE: u8 = 4;
const REPEAT: u8 = 5;
const SAY: u8 = 6;

/// One thing that happens to a committee with a Byzantine member in it.
#[derive(Default)]
struct Step {
    kind: u8,
    /// The members that it concerns.
    members: u8,
    /// A number of ticks, or how far back to look for a message to repeat.
    amount: u8,
    /// A message that is repeated has `bytes` flipped from here on. One that is said is `bytes`.
    at: u16,
    bytes: Bytes,
}

codec_of_fields!(Step { kind, members, amount, at, bytes });

impl Step {
    fn new(kind: u8, members: u8, amount: u8) -> Self {
        Self { kind, members, amount, ..Self::default() }
    }

    fn play(&self, world: &mut World) {
        let members = MemberSet((self.members % 16).into());
        let bytes = match self.kind % 7 {
            RUN => {
                return world
                    .run(self.amount % 32)
                    .expect("one Byzantine member halts nobody else");
            }
            SUBMIT => return members.iter().for_each(|member| world.submit(member)),
            ROUNDS => return members.iter().for_each(|member| world.announce_rounds(member)),
            WITHHOLD => return world.withheld_from = members,
            WIPE => return world.start(MemberId(0), Recovered::default()).expect("it is empty"),
            REPEAT => {
                let Some(message) = world.sent.iter().nth_back(self.amount.into()) else {
                    return;
                };
                let mut bytes = message.to_bytes();
                let at = usize::from(self.at) % bytes.len();
                flip(&mut bytes, at, &self.bytes);
                bytes.into()
            }
            _ => self.bytes.clone(),
        };
        if let Ok(message) = Message::from_bytes(bytes) {
            world.inject(members, &message);
        }
    }
}

/// Runs in which the Byzantine member is honest, leaves a member out, stays silent and then repeats
/// itself, or sees a member lose its disk.
fn scenarios() -> [Vec<Step>; 4] {
    let (all, step) = (0b1111, Step::new);
    let scenario = |middle: Vec<Step>| {
        let opening =
            [step(RUN, 0, 4), step(ROUNDS, 1 << world::BYZANTINE.0, 0), step(SUBMIT, all, 0)];
        opening.into_iter().chain(middle).chain([step(RUN, 0, 30)]).collect()
    };
    let repeat = |back| Step { bytes: vec![0; 8].into(), ..step(REPEAT, all, back) };
    let silence = [step(WITHHOLD, all, 0), step(RUN, 0, 1)];
    [
        scenario(Vec::new()),
        scenario(vec![step(WITHHOLD, 0b0010, 0), step(SUBMIT, all, 0), step(RUN, 0, 20)]),
        scenario(silence.into_iter().chain((0..8).map(repeat)).collect()),
        scenario(vec![step(RUN, 0, 20), step(WIPE, 0, 0), step(RUN, 0, 30)]),
    ]
}

fn played(steps: &[Step]) -> World {
    let mut world = World::founded();
    steps.iter().for_each(|step| step.play(&mut world));
    world
}

/// The last message of each kind in the scenarios, and samples of the other kinds.
pub fn messages() -> Vec<Vec<u8>> {
    let sent = scenarios().into_iter().flat_map(|scenario| played(&scenario).sent);
    let by_tag: BTreeMap<_, _> =
        sent.map(|message| message.to_bytes()).map(|bytes| (bytes[0], bytes)).collect();
    by_tag.into_values().chain(samples::rare_messages().iter().map(Codec::to_bytes)).collect()
}

pub const MESSAGE: Target =
    Target { name: "message", seeds: messages, run: |input| canonical::<Message>(input).is_some() };

/// One member sends any message, validly signed. Nobody may panic, no honest member
/// may halt or be blamed, and certificates must agree.
pub const BYZANTINE: Target = Target {
    name: "byzantine_member",
    seeds: || {
        let say = |message: Vec<u8>| {
            let said = Step { bytes: message.into(), ..Step::new(SAY, 0b1111, 0) };
            encode_steps(&[Step::new(RUN, 0, 4), said, Step::new(RUN, 0, 30)])
        };
        scenarios()
            .iter()
            .map(|scenario| encode_steps(scenario))
            .chain(messages().into_iter().map(say))
            .collect()
    },
    run: |input| !played(&decode_steps(input, 32)).certified.is_empty(),
};

/// What the store hands to the replica without understanding it.
struct Disk {
    safety_state: Bytes,
    /// The newest batch's.
    header: larkspur_proof::Header,
    checkpoint: Bytes,
    transactions: Vec<larkspur_proof::Transaction>,
    body: Bytes,
}

codec_of_fields!(Disk { safety_state, header, checkpoint, transactions, body });

impl Disk {
    fn recovered(self) -> Option<Recovered> {
        let id = Block::read(&mut self.body.clone()).ok()?.id();
        let entries = Arc::new(larkspur_proof::Entries::new(self.transactions, Vec::new()));
        let mut batch = Batch { checkpoint: self.checkpoint, entries, ..SAMPLE.fork.clone() };
        Arc::make_mut(&mut batch.certified).header = self.header;
        Some(Recovered {
            safety_state: Some(self.safety_state),
            certified: Some(batch.into()),
            uncertified: Vec::new(),
            bodies: vec![Body { height: id.height, key: id.digest, parts: vec![self.body] }],
            ..Recovered::default()
        })
    }
}

/// The whole committee restarts from any safety state, checkpoint and block body, with every
/// signature in them good. It may halt, but not panic.
pub const RESTART: Target = Target {
    name: "restart",
    seeds: || {
        let disk = |scenario: &Vec<Step>| {
            let world = played(scenario);
            let (_, batch) = world.certified.last_key_value().expect("every scenario certifies");
            let body = world.body.expect("a block came first").parts.concat().into();
            let (header, checkpoint) = (batch.header().clone(), batch.checkpoint.clone());
            let transactions = batch.entries.transactions().to_vec();
            Disk { safety_state: world.safety_state, header, checkpoint, transactions, body }
                .to_bytes()
        };
        scenarios().iter().map(disk).collect()
    },
    run: |input| {
        let Some(disk) = canonical(input).and_then(Disk::recovered) else { return false };
        World::new(committee().ids().collect(), &disk).and_then(|mut world| world.run(20)).is_ok()
    },
};

#[cfg(test)]
mod tests {
    use larkspur_protocol::leader;

    use super::*;

    /// Leaders are shuffled. A Byzantine member that led no early view would have no block to
    /// falsify.
    #[test]
    fn the_byzantine_member_proposes_before_any_other_in_every_scenario() {
        for scenario in scenarios() {
            let proposer = played(&scenario).sent.iter().find_map(|message| match message {
                Message::Proposal(block, _) => Some(leader(committee(), block.view)),
                _ => None,
            });
            assert_eq!(proposer, Some(world::BYZANTINE));
        }
    }
}
