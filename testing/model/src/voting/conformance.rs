//! Holds the model to the real signer.
//!
//! In every state that the checker visits, each member is offered every step, allowed or not. The
//! production `Signer` must sign exactly when the model does, and end in the same safety state. So
//! the runs explored are the real signer's runs, and what is proved of them is proved of it.

use std::{
    cell::RefCell,
    collections::HashMap,
    sync::{Arc, LazyLock},
};

use larkspur_chain::{self as chain, Ballot, ChainState};
use larkspur_proof::{
    Committee, Digest, Header, Height, MemberId, MemberSet, MultiSignature, Share, Signature,
    fixtures::Fixture,
};
use larkspur_safety::{
    Authenticator, Qc, Sign, Signer, Tc, Timeout, Unsynced, Verified, Verify, VotingMessage,
    initial_safety_state,
};

use super::{
    block::{Block, Rank, View},
    state::{Disk, MAX_VIEWS, SafetyState, Step},
};

static COMMITTEE: LazyLock<Arc<Committee>> = LazyLock::new(|| Fixture::new(4).committee);

/// A step that a member is offered, with all the proofs that it could be shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Offer {
    pub me: SafetyState,
    pub step: Step,
    /// For a vote: whether the block's parent has a QC.
    pub parent_has_qc: bool,
    /// For a vote: the lowest QC that a TC for each view can name as its highest.
    pub tcs: [Option<Rank>; MAX_VIEWS],
}

/// Whether the real signer refuses the offer when `expected` is `None`, and otherwise takes it
/// and ends in that state. Few offers differ, so each is put to the signer only once.
pub fn signer_agrees(offer: Offer, expected: Option<SafetyState>) -> bool {
    type Outcome = Option<(bool, Ballot, chain::View, chain::Rank)>;
    thread_local!(static ASKED: RefCell<HashMap<(Offer, Option<SafetyState>), bool>> = RefCell::default());
    let ask = || {
        let summary = |signer: Signer| {
            let high = signer.high_qc().ballot.rank();
            (signer.is_recovering(), *signer.voted(), signer.timed_out(), high)
        };
        let expected: Outcome = expected.map(|me| {
            let is_recovering = matches!(me.disk, Disk::Lost(_));
            (is_recovering, ballot(me.voted), view(me.timed_out), rank(me.high))
        });
        take(offer).map(summary) == expected
    };
    ASKED.with_borrow_mut(|asked| *asked.entry((offer, expected)).or_insert_with(ask))
}

/// The real signer after the step, or `None` if it refuses, or sends something else.
fn take(Offer { me, step, parent_has_qc, tcs }: Offer) -> Option<Signer> {
    let mut signer = signer_in(me)?;
    let sent = |message: Option<Unsynced>| message.map(|message| message.peek().clone());
    let has_stepped = match step {
        Step::Vote(block) => {
            let (proposed, parent) = (real(block), ballot(block.parent()));
            let state = ChainState { ballot: parent, ..ChainState::genesis(&COMMITTEE) };
            state.after(&COMMITTEE, &proposed)?;
            let qc = parent_has_qc.then(|| qc(parent));
            let tcs = (1..).zip(tcs).filter_map(|(view, high)| Some(tc(view, high?)));
            let mut tcs = tcs.map(Some).chain([None]);
            let vote = tcs.find_map(|tc| signer.vote(&proposed, qc.as_ref(), tc.as_ref()));
            matches!(sent(vote)?, VotingMessage::Vote(vote) if vote.ballot == ballot(block))
        }
        Step::OrderVote(block) => {
            signer.record(&qc(ballot(block)));
            sent(signer.order_vote())? == VotingMessage::OrderVote(rank(block.rank()))
        }
        Step::TimeOut(given_up) => {
            let timeout = sent(signer.time_out(view(given_up), None))?;
            let named = (signer.timed_out(), rank(me.high));
            matches!(timeout, VotingMessage::Timeout(it, _) if (it.view, it.high) == named)
        }
        Step::Wipe => return Some(new_signer(false)),
        Step::Recover { nonce_block, qc: recorded } => {
            let height = Height(nonce_block.height().into());
            signer.extend(&Header { height, ..Header::genesis(&COMMITTEE) }).ok()?;
            signer.record(&qc(ballot(recorded)));
            signer.recover(rank(nonce_block.rank()))
        }
    };
    has_stepped.then_some(signer)
}

/// A real signer, led into the model's state through its own methods, if it can be.
fn signer_in(me: SafetyState) -> Option<Signer> {
    let mut signer = new_signer(!matches!(me.disk, Disk::Lost(_)));
    let time_out = |signer: &mut Signer| drop(signer.time_out(view(me.timed_out), None));
    if me.timed_out < me.voted.view() {
        time_out(&mut signer);
    }
    if me.voted != Block::GENESIS {
        let parent = Ballot { view: view(me.voted.view()), ..ballot(me.voted.parent()) };
        signer.vote(&real(me.voted), Some(&qc(parent)), None)?;
    }
    if me.timed_out >= me.voted.view() {
        time_out(&mut signer);
    }
    let mut high = Ballot::GENESIS;
    (high.view, high.block.height) = (rank(me.high).view, rank(me.high).height);
    signer.record(&qc(high));
    Some(signer)
}

fn new_signer(has_disk: bool) -> Signer {
    let on_disk = has_disk.then(initial_safety_state);
    Signer::new(COMMITTEE.clone(), Box::new(NoKeys), on_disk, &mut authenticator())
        .expect("the state is readable")
}

fn real(block: Block) -> chain::Block {
    let link = block.link();
    chain::Block {
        view: view(link.view),
        parent: ballot(block.parent()).block,
        views_ended: link.views_ended,
        log_time_ms: 1 + 16 * u64::from(link.wipes) + u64::from(link.contents),
        round: None,
        bundles: Vec::new(),
        recovery_nonces: Vec::new(),
    }
}

fn ballot(block: Block) -> Ballot {
    if block == Block::GENESIS { Ballot::GENESIS } else { real(block).ballot() }
}

fn view(view: View) -> chain::View {
    chain::View(view.into())
}

fn rank((in_view, height): Rank) -> chain::Rank {
    chain::Rank { view: view(in_view), height: Height(height.into()) }
}

const QUORUM: MemberSet = MemberSet(0b111);
const SIGNATURE: Signature = Signature([0; 64]);

fn qc(ballot: Ballot) -> Verified<Qc> {
    let qc = Qc { ballot, signers: QUORUM, signatures: vec![SIGNATURE; 3] };
    authenticator().qc(Arc::new(qc)).expect("it has a quorum")
}

fn tc(given_up: View, high: Rank) -> Verified<Tc> {
    let timeout = Timeout { view: view(given_up), high: rank(high), signature: SIGNATURE };
    let tc = Tc { signers: QUORUM, timeouts: vec![timeout; 3] };
    authenticator().tc(Arc::new(tc)).expect("it has a quorum")
}

fn authenticator() -> Authenticator {
    Authenticator::new(COMMITTEE.clone(), Box::new(NoKeys))
}

/// The model decides which QCs and TCs exist, so signatures carry no information here.
struct NoKeys;

impl Sign for NoKeys {
    fn sign(&self, _: &Digest) -> Signature {
        SIGNATURE
    }

    fn share(&self, _: &Digest) -> Share {
        unreachable!("the model has no headers")
    }
}

impl Verify for NoKeys {
    fn signatures(&mut self, _: &[(MemberId, Digest, Signature)]) -> bool {
        true
    }

    fn sum(&mut self, _: &[Share]) -> Option<MultiSignature> {
        None
    }

    fn signed(&mut self, _: MemberSet, _: &Digest, _: &MultiSignature) -> bool {
        false
    }
}
