//! The voter and the proposer of one member of seven, in view 1, with what they work with.

use std::sync::Arc;

use larkspur_chain::{Ballot, Block, IdIndex, IndexFailure, Recovered, View, leader};
use larkspur_proof::{MemberId, MemberSet, TxId, fixtures::Fixture};
use larkspur_safety::{Keys, Safety, SafetySetup, Verifier, initial_safety_state};
use rand_chacha::{ChaCha20Rng, rand_core::SeedableRng};

use crate::{
    Action, Complaint, Message, Now, Tuning,
    clock::Clock,
    context::Context,
    mempool::Mempool,
    pace::Pace,
    pacemaker::Pacemaker,
    peers::{Buckets, Peers},
    proposer::{Proposer, Timing},
    relief::Relief,
    sync::Fetcher,
    volunteering::Volunteering,
    voter::Voter,
};

pub const SIZE: usize = 7;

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

pub struct Member {
    pub cx: Context,
    pub safety: Safety,
    pub voter: Voter,
    pub proposer: Proposer,
    pub pacemaker: Pacemaker,
    pub mempool: Mempool,
    fetcher: Fetcher,
}

impl Member {
    /// The member that leads this view of the first rotation.
    pub fn leader_of(view: u64) -> Self {
        Self::of(Fixture::new(SIZE), view)
    }

    /// The same in another committee of seven.
    pub fn of(
        Fixture { committee, mut identities, mut certifiers, .. }: Fixture,
        view: u64,
    ) -> Self {
        let (me, tuning) = (leader(&committee, View(view)), Tuning::default());
        let (identity, certifying) = (identities.remove(me.index()), certifiers.remove(me.index()));
        let setup = SafetySetup {
            is_first_start: true,
            committees: committee.clone().into(),
            me,
            keys: Box::new(Keys { identity, certifying }),
            verify: Box::new(Verifier::new(committee.clone(), [0; 32])),
            ids: Box::new(NoIds),
            recovered: Recovered {
                safety_state: Some(initial_safety_state()),
                ..Recovered::default()
            },
            rng: ChaCha20Rng::from_seed([0; 32]),
        };
        let mut safety = Safety::new(setup).unwrap();
        committee.ids().for_each(|peer| safety.on_reach(peer, View(1)));
        safety.join();
        Self {
            safety,
            voter: Voter::new(&committee, View(1)),
            proposer: Proposer::default(),
            pacemaker: Pacemaker::new(committee.clone(), me, tuning, (View(1), 0)),
            mempool: Mempool::new(&committee, 0),
            fetcher: Fetcher::new(&committee, me),
            cx: Context {
                is_informed: true,
                readiness: Default::default(),
                clock: Clock::new(Now::default()),
                rng: ChaCha20Rng::from_seed([0; 32]),
                scale: Default::default(),
                manifest_mode: Default::default(),
                aside: Default::default(),
                log_rate: crate::sync::LogRate::new(tuning.high_rate_mbit()),
                relief: Relief::new(committee.size()),
                held_lanes: Volunteering::new(committee.size()),
                pace: Pace::new(tuning.prompt_ms),
                cadence: Default::default(),
                final_demand: Default::default(),
                disk: Default::default(),
                round_trip_ms: 0,
                distance: Default::default(),
                peers: Peers::new(me, SIZE),
                buckets: Buckets::new(&committee, 0),
                outbox: Default::default(),
                committee,
                me,
                tuning,
            },
        }
    }

    pub fn set_time(&mut self, now_ms: u64) {
        self.cx.clock = Clock::new(Now { steady_ms: now_ms, unix_ms: now_ms });
    }

    /// So many members say that just the leaders of `views` are down. The others speak first, then
    /// view 1's leader, and last those that are listed.
    pub fn hear_down(&mut self, members: usize, views: &[u64]) {
        let leader = |view: u64| -> MemberId { leader(&self.cx.committee, View(view)) };
        let down = MemberSet::from_iter(views.iter().copied().map(leader));
        let mut speakers = Vec::from_iter(self.cx.committee.ids());
        speakers.sort_by_key(|&it| (down.contains(it), it == leader(1)));
        for from in speakers.into_iter().take(members) {
            let complaint = Complaint { down, ..Complaint::default() };
            self.pacemaker.on_complaint(from, complaint, self.cx.clock.now_ms);
        }
    }

    /// Is sent the first block of view 1, and says whether it votes for it.
    pub fn votes_for_block(&mut self, views_ended: u8) -> bool {
        self.votes_for_block_with(views_ended, None)
    }

    /// The same for a block that may close the epoch.
    pub fn votes_for_block_with(
        &mut self,
        views_ended: u8,
        plan: Option<Arc<larkspur_proof::Plan>>,
    ) -> bool {
        let Self { cx, safety, voter, fetcher, pacemaker, mempool, .. } = self;
        let (view, parent, unix_ms) = (View(1), Ballot::GENESIS.block, cx.clock.unix_ms);
        let (round, bundles, recovery_nonces, tc) = Default::default();
        let log_time_ms = unix_ms + 1;
        let block = Block {
            view,
            parent,
            views_ended,
            log_time_ms,
            round,
            bundles,
            recovery_nonces,
            tc,
            plan,
        };
        let id = block.id();
        voter.accept(cx, safety, fetcher, Arc::new(block));
        let Some(path) = fetcher.link(safety, id) else { return false };
        fetcher.gather(cx, safety, mempool, id);
        voter.vote(cx, safety, pacemaker, &path, unix_ms);
        safety.signer().voted().block == id
    }

    /// The blocks that it proposes now.
    pub fn propose(&mut self) -> Vec<Arc<Block>> {
        let Self { cx, safety, voter, fetcher, pacemaker, mempool, proposer } = self;
        let timing = Timing { pacemaker, unix_ms: cx.clock.unix_ms, is_retiring: false };
        proposer.propose(cx, safety, (mempool, voter, fetcher), timing);
        let proposal = |action| match action {
            Action::Send(_, Message::Proposal(block, _)) => Some(block),
            _ => None,
        };
        cx.outbox.take().into_iter().filter_map(proposal).collect()
    }
}
