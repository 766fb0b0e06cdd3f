//! The other three members. They are a quorum, and sign whatever the input asks for.

use std::sync::Arc;

use larkspur_chain::{
    Ballot, Block, BlockId, Bundle, ChainState, Contents, Cursor, Log, Rank, RecoveryNonce,
    UncertifiedBatch, View, interleave,
};
use larkspur_proof::{
    Batch, Certificate, CertifiedHeader, Committee, Digest, Height, Inbox, MemberId, MemberSet,
    MultiSignature, PublicKey, Signature, Transaction, TransactionDraft, Via,
};
use larkspur_safety::{Qc, Tc, Timeout};

use super::{Choices, ME, disk::Ids};
use crate::sample::SAMPLE;

pub const OTHERS: MemberSet = MemberSet(0b1110);
pub const SIGNED: Signature = Signature([0; _]);

/// A block, all that it names, and what the peers say that it becomes.
pub struct Proposal {
    pub block: Arc<Block>,
    pub bundles: Vec<Arc<Bundle>>,
    pub inbox: Option<Arc<Inbox>>,
    /// `None` if the block is invalid.
    state: Option<Arc<ChainState>>,
    /// The log up to and including its batch. Empty if it has none.
    pub log: Vec<UncertifiedBatch>,
}

#[derive(Clone)]
pub struct Peers {
    pub committee: &'static Arc<Committee>,
    pub proposals: Vec<Arc<Proposal>>,
    /// The recovery nonces that the member has asked for, in any of its lives.
    pub nonces: Vec<u128>,
    /// The headers over which the member has been shown early shares.
    pub signed_early: Vec<Digest>,
    /// The votes that the member has been shown with good signatures.
    votes: Vec<(Ballot, MemberSet)>,
}

impl Peers {
    pub fn new(committee: &'static Arc<Committee>) -> Self {
        let (proposals, nonces, signed_early, votes) = Default::default();
        Self { committee, proposals, nonces, signed_early, votes }
    }

    /// Proposes so many blocks, each after the last that has a batch, and returns that one's height.
    pub fn extend_log(&mut self, blocks: usize, choices: &mut Choices) -> Height {
        let mut last = self.proposals.last().map_or(Ballot::GENESIS, |it| it.block.ballot());
        for _ in 0..blocks {
            let proposal = self.propose(last.block, last.view_after(), choices);
            if !proposal.log.is_empty() {
                last = proposal.block.ballot();
            }
        }
        last.block.height
    }

    pub fn block(&self, id: BlockId) -> Option<&Arc<Proposal>> {
        let is_it = |it: &&Arc<Proposal>| it.block.rank().height == id.height && it.id() == id;
        self.proposals.iter().rev().find(is_it)
    }

    /// The ballots for which the member has been shown a quorum's votes.
    pub fn qcs(&self) -> impl Iterator<Item = Ballot> {
        let quorums =
            self.votes.iter().filter(|(_, voters)| voters.len() >= self.committee.quorum());
        quorums.map(|(ballot, _)| *ballot).chain([Ballot::GENESIS])
    }

    pub fn note_votes(&mut self, ballot: Ballot, voters: MemberSet) {
        match self.votes.iter_mut().find(|(known, _)| *known == ballot) {
            Some((_, known)) => known.0 |= voters.0,
            None => self.votes.push((ballot, voters)),
        }
    }

    /// Makes a child of `parent`, which is usually valid.
    pub fn propose(&mut self, parent: BlockId, view: View, choices: &mut Choices) -> Arc<Proposal> {
        let (before, committee) = (self.block(parent).cloned(), self.committee);
        let step_ms = expiry_step_ms(committee);
        let state = before.as_ref().and_then(|it| it.state.clone());
        let state = state.unwrap_or_else(|| Arc::new(ChainState::genesis(committee)));
        let later_ms =
            state.log_time_ms.saturating_add(1 + step_ms / 4 * u64::from(choices.below(4)));
        let log_time_ms = if choices.one_in(32) { choices.near(later_ms - 1) } else { later_ms };
        let bundles = Vec::from_iter((0..choices.below(3)).map(|nth| {
            let lane = MemberId((nth + choices.below(2) * 2) % 4);
            bundle(committee, lane, state.cursors[lane.index()], log_time_ms, choices)
        }));
        let inbox = choices.one_in(4).then(|| inbox(committee, &state, log_time_ms, choices));
        let names = Vec::from_iter(bundles.iter().map(|bundle| *bundle.name()));
        let nonce = choices.recent(&self.nonces).map(|nonce| RecoveryNonce { member: ME, nonce });
        let needs_tc = state.ballot.view_after() < view;
        let tc = (needs_tc != choices.one_in(32)).then(|| self.tc_for(view, &state, choices));
        let block = Arc::new(Block {
            view,
            parent,
            views_ended: if choices.one_in(5) { 1 + choices.below(3) } else { 0 },
            log_time_ms,
            round: inbox.as_ref().map(|inbox| inbox.round.header.clone()),
            bundles: interleave(committee, parent.height.next(), &names),
            recovery_nonces: nonce.into_iter().collect(),
            tc,
            plan: None,
        });
        let state = state.after(committee, &block).map(Arc::new);
        let mut proposal = Proposal { block, bundles, inbox, state, log: Vec::new() };
        let log = before.map_or_else(Vec::new, |it| it.log.clone());
        proposal.log = proposal.extend(committee, log, choices).unwrap_or_default();
        self.proposals.push(Arc::new(proposal));
        self.proposals.last().expect("it was just added").clone()
    }

    /// A TC for a child of `parent` to open `view` with, which is usually good.
    fn tc_for(&self, view: View, parent: &ChainState, choices: &mut Choices) -> Arc<Tc> {
        let other = choices.one_in(4).then(|| choices.recent(&self.proposals)).flatten();
        let high = other.map_or(parent.ballot.rank(), |it| it.block.rank());
        let signers = if choices.one_in(8) { MemberSet(0b0110) } else { OTHERS };
        tc(View(choices.near(view.0.saturating_sub(1))), high, signers)
    }

    /// A certified batch of that height, from any branch.
    pub fn batch(&self, height: Height, choices: &mut Choices) -> Option<Batch> {
        let all = self.proposals.iter().filter_map(|proposal| proposal.log.last());
        let batch = choices.recent(&Vec::from_iter(all.filter(|it| it.header.height == height)))?;
        Some(certify(batch, OTHERS))
    }
}

impl Proposal {
    pub fn id(&self) -> BlockId {
        self.state.as_ref().map_or_else(|| self.block.id(), |state| state.ballot.block)
    }

    /// Adds the block's batch to `log`. The batch may repeat transactions, or have a checkpoint
    /// whose times are not the block's.
    fn extend(
        &self,
        committee: &Arc<Committee>,
        mut log: Vec<UncertifiedBatch>,
        choices: &mut Choices,
    ) -> Option<Vec<UncertifiedBatch>> {
        let (mut state, mut ids) = (self.state.clone()?, Ids::of(&log));
        match choices.below(16) {
            14 => ids = Ids::default(),
            15 => {
                let state = Arc::make_mut(&mut state);
                state.log_time_ms = state.log_time_ms.saturating_add(3 * expiry_step_ms(committee));
                state.closed_ms = state.log_time_ms;
            }
            _ => {}
        }
        let mut contents = Contents::new(self.block.clone())?;
        for place in contents.empty_places() {
            self.bundles.iter().for_each(|bundle| _ = contents.fill(place, bundle));
        }
        self.inbox.iter().for_each(|inbox| contents.fill_inbox(inbox));
        let last = Vec::from_iter(log.last().cloned().map(Into::into));
        let (end, _) = Log::new(committee.clone(), Box::new(ids), None, last).ok()?;
        let derived = end.deriver(Vec::new()).derive(&contents, state, MemberSet(u128::MAX));
        log.push(derived.ok()?.with_payloads(&contents).0.whole()?);
        Some(log)
    }
}

/// Expiries are multiples of this, so that blocks often repeat a transaction. It is half the greatest
/// lifetime, so that a short log reaches past the history bound (R18).
fn expiry_step_ms(committee: &Committee) -> u64 {
    u64::from(committee.parameters().max_lifetime_ms) / 2
}

pub fn transaction(committee: &Committee, log_time_ms: u64, choices: &mut Choices) -> Transaction {
    let steps = log_time_ms / expiry_step_ms(committee) + u64::from(1 + choices.below(2));
    let draft = TransactionDraft {
        network: committee.network(),
        via: Via::Either,
        expiry_ms: steps.saturating_mul(expiry_step_ms(committee)),
        salt: choices.below(3).into(),
        payload: b"pay",
    };
    draft.sign_with(PublicKey([0; _]), |_| SIGNED)
}

fn bundle(
    committee: &Committee,
    lane: MemberId,
    at: Cursor,
    log_time_ms: u64,
    choices: &mut Choices,
) -> Arc<Bundle> {
    let transactions = [(); 2].map(|()| transaction(committee, log_time_ms, choices));
    let lane = if choices.one_in(128) { MemberId(choices.below(255)) } else { lane };
    Arc::new(Bundle::new(lane, at, &transactions, |_| SIGNED))
}

/// The next round, which settles everything before it.
fn inbox(
    committee: &Committee,
    state: &ChainState,
    closed_ms: u64,
    choices: &mut Choices,
) -> Arc<Inbox> {
    let forced =
        (0..choices.below(3)).map(|_| transaction(committee, state.closed_ms, choices)).collect();
    let mut settled = SAMPLE.fixture.log();
    settled.last.height = state.ballot.block.height;
    Arc::new(settled.round(state.round.next(), closed_ms, state.inbox, forced))
}

pub fn certify(batch: &UncertifiedBatch, signers: MemberSet) -> Batch {
    let certificate = Certificate { signers, signature: MultiSignature::Bls([0; _]) };
    let certified = CertifiedHeader { header: batch.header.clone(), voucher: None, certificate };
    let (checkpoint, entries) = (batch.checkpoint.clone(), batch.entries.clone());
    Batch { certified: Arc::new(certified), checkpoint, entries }
}

pub fn qc(ballot: Ballot, signers: MemberSet) -> Arc<Qc> {
    Arc::new(Qc { ballot, signers, signatures: vec![SIGNED; signers.len()] })
}

pub fn tc(view: View, high: Rank, signers: MemberSet) -> Arc<Tc> {
    let timeout = Timeout { view, high, signature: SIGNED };
    Arc::new(Tc { signers, timeouts: vec![timeout; signers.len()] })
}
