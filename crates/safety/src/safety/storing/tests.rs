//! Member 0 of seven, with four copies. Each block has bundles of lanes 1 and 2.

use std::{convert::Infallible, sync::Arc};

use larkspur_chain::{Block, Bundle, Cursor, Recovered};
use larkspur_proof::{Height, Signature, fixtures::Fixture};

use super::*;
use crate::{
    SyncKind, initial_safety_state,
    safety::tests::{NoIds, member_of},
};

const UNIX_MS: u64 = 1_000;
const BOTH: MemberSet = MemberSet(0b110);
const FIRST: MemberSet = MemberSet(0b010);
const SECOND: MemberSet = MemberSet(0b100);

struct Proposal {
    block: Arc<Block>,
    bundles: Vec<Arc<Bundle>>,
}

struct Member(Safety);

fn fixture() -> Fixture {
    Fixture::new(7).with_copies(4)
}

/// The first blocks of the first view.
fn proposals() -> [Proposal; 3] {
    proposals_of(1, 1)
}

/// The same, with so many bundles of lane 2 in each, of so many transactions.
fn proposals_of<const N: usize>(count: u64, transactions: usize) -> [Proposal; N] {
    let (fixture, mut parent) = (fixture(), Ballot::GENESIS.block);
    let transactions = vec![fixture.transaction(0, 9); transactions];
    std::array::from_fn(|_| {
        let nth = parent.height.0;
        let bundle = |(lane, sequence)| {
            let cursor = Cursor { incarnation: 1, sequence };
            Arc::new(Bundle::new(MemberId(lane), cursor, &transactions, |_| Signature([0; _])))
        };
        let places = (nth * count..(nth + 1) * count).map(|sequence| (2, sequence));
        let bundles = Vec::from_iter(places.chain([(1, nth)]).map(bundle));
        let names = Vec::from_iter(bundles.iter().map(|it| *it.name()));
        let (views_ended, round, recovery_nonces, tc, plan) = Default::default();
        let block = Arc::new(Block {
            view: View(1),
            parent,
            log_time_ms: UNIX_MS + nth,
            bundles: larkspur_chain::interleave(&fixture.committee, parent.height.next(), &names),
            views_ended,
            round,
            recovery_nonces,
            tc,
            plan,
        });
        parent = block.id();
        Proposal { block, bundles }
    })
}

impl Member {
    fn new(me: u8) -> Self {
        let recovered =
            Recovered { safety_state: Some(initial_safety_state()), ..Recovered::default() };
        let mut safety = member_of(fixture(), MemberId(me), NoIds(Height(0)), (recovered, true));
        (0..7).for_each(|peer| safety.on_reach(MemberId(peer), View(1)));
        safety.join();
        Self(safety)
    }

    /// It gets these lanes whole, and the manifests of the others.
    fn receive(&mut self, Proposal { block, bundles }: &Proposal, whole: MemberSet) {
        let tree = self.0.tree_mut();
        let bundle = |name: &_| bundles.iter().find(|it| it.name() == name);
        tree.insert(block.clone());
        tree.fill(block.id(), |name| bundle(name).filter(|_| whole.contains(name.lane)), None);
        tree.fill_manifests(block.id(), |name| bundle(name).map(|it| it.manifest()));
        tree.link(block.id()).unwrap();
    }

    /// The same, and then it signs its vote and syncs.
    fn vote(&mut self, proposal: &Proposal, whole: MemberSet) -> Vec<VotingMessage> {
        self.receive(proposal, whole);
        assert!(self.0.vote(proposal.block.id(), UNIX_MS));
        self.sync()
    }

    fn sync(&mut self) -> Vec<VotingMessage> {
        let Ok(synced) = self.0.begin_sync(SyncKind::Log).sync(|_| Ok::<_, Infallible>(()));
        self.0.finish_sync(synced).into_iter().map(Durable::into_message).collect()
    }

    /// So many of its peers say that they have stored the second lane, and that it is good.
    fn hear(&mut self, proposal: &Proposal, stored: u8, good: u8) {
        (1..=stored).for_each(|it| self.0.on_stored(MemberId(it), proposal.block.id(), SECOND));
        (1..=good).for_each(|it| self.0.on_claim(MemberId(it), proposal.block.id(), SECOND));
    }

    /// The heights of the votes that leave now.
    fn released(&mut self, counts_claims: bool) -> Vec<u64> {
        heights(&Vec::from_iter(
            self.0.release_votes(counts_claims).into_iter().map(Durable::into_message),
        ))
    }
}

fn heights(messages: &[VotingMessage]) -> Vec<u64> {
    let height = |message: &VotingMessage| match message {
        VotingMessage::Vote(vote) => Some(vote.ballot.block.height.0),
        _ => None,
    };
    messages.iter().filter_map(height).collect()
}

#[test]
fn a_vote_without_a_payload_needs_enough_copies_and_a_high_load() {
    let [first, ..] = &proposals();
    for (stored, counts_claims, votes) in [(4, true, true), (3, true, false), (6, false, false)] {
        let mut member = Member::new(0);
        assert_eq!(member.vote(first, FIRST), [VotingMessage::Stored(first.block.id(), FIRST)]);
        member.hear(first, stored, 0);
        assert_eq!(member.released(counts_claims) == [1], votes, "{stored} copies");
    }
}

#[test]
fn votes_go_only_two_blocks_and_a_full_one_past_the_verdicts_on_lanes_that_are_not_here() {
    // The second lane has just over half of the largest block.
    let (mut member, all) = (Member::new(0), &proposals_of::<4>(17, 1_024));
    for proposal in all {
        member.vote(proposal, FIRST);
        member.hear(proposal, 4, 2);
    }
    assert_eq!(member.released(true), [1, 2, 3]);
    member.hear(&all[0], 4, 3);
    assert_eq!(member.released(true), [4]);
}

#[test]
fn a_payload_that_comes_later_is_claimed_and_frees_the_vote_only_after_its_own_sync() {
    let (mut member, [first, ..]) = (Member::new(0), &proposals());
    member.vote(first, FIRST);
    member.receive(first, BOTH);
    member.0.store_more(first.block.id());
    assert_eq!(member.released(true), [0; 0]);
    assert_eq!(member.sync(), [VotingMessage::Stored(first.block.id(), BOTH)]);
    assert_eq!(member.released(false), [1]);
    member.0.store_more(first.block.id());
    assert!(!member.0.writes().is_log_ready(), "nothing is new");
}

#[test]
fn a_vote_for_a_whole_block_waits_for_that_for_its_parent() {
    let (mut member, [first, second, _]) = (Member::new(0), &proposals());
    member.vote(first, FIRST);
    assert_eq!(heights(&member.vote(second, BOTH)), [0; 0]);
    member.hear(first, 4, 3);
    assert_eq!(member.released(true), [1, 2]);
}

#[test]
fn a_qc_frees_the_votes_for_its_block_and_for_those_below() {
    let (mut member, [first, second, _]) = (Member::new(0), &proposals());
    member.vote(first, FIRST);
    member.vote(second, FIRST);
    for peer in 1..=5 {
        let mut voter = Member::new(peer);
        assert_eq!(heights(&voter.vote(first, BOTH)), [1]);
        let Some(VotingMessage::Vote(vote)) = voter.vote(second, BOTH).pop() else { panic!() };
        assert_eq!(member.released(true), [0; 0]);
        member.0.on_vote(MemberId(peer), vote).unwrap();
    }
    assert_eq!(member.released(false), [1, 2]);
}

#[test]
fn a_timeout_does_not_wait_for_a_withheld_vote_and_no_vote_follows_it() {
    let (mut member, [first, ..]) = (Member::new(0), &proposals());
    member.vote(first, FIRST);
    member.0.time_out();
    assert!(matches!(member.sync()[..], [VotingMessage::Timeout(..)]));
    member.hear(first, 6, 6);
    assert_eq!(member.released(true), [0; 0]);
}

/// It takes part in the same view again, which R12 otherwise rules out.
#[test]
fn a_restart_does_not_turn_a_withheld_vote_into_one_that_has_left() {
    let (mut member, [first, second, _]) = (Member::new(0), &proposals());
    member.receive(first, FIRST);
    assert!(member.0.vote(first.block.id(), UNIX_MS));
    let mut recovered = Recovered::default();
    let pending = member.0.begin_sync(SyncKind::Log);
    let Ok(_) = pending.sync(|write| {
        recovered.safety_state = Some(write.safety_state);
        for record in write.records {
            let larkspur_chain::Record::Body(body) = record else { panic!() };
            recovered.bodies.push(body);
        }
        Ok::<_, Infallible>(())
    });
    let mut member =
        Member(member_of(fixture(), MemberId(0), NoIds(Height(0)), (recovered, false)));
    member.0.join();
    member.0.signer.abstain_through(View(0));
    assert_eq!(heights(&member.vote(second, BOTH)), [0; 0]);
    assert_eq!(member.released(true), [0; 0]);
}
