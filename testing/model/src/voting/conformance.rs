//! Holds the model to the real signer.
//!
//! In every state that the checker visits, each member is offered every step, allowed or not. The
//! production `Signer` must sign exactly when the model does, and end in the same safety state. So
//! the runs explored are the real signer's runs, and what is proved of them is proved of it.

use std::{cell::RefCell, collections::HashMap, sync::Arc};

use larkspur_chain::{self as chain, Ballot, ChainState};
use larkspur_proof::{Header, Height};
use larkspur_safety::{Signer, Unsynced, VotingMessage};

use super::{
    block::{Block, Rank},
    state::{Disk, MAX_VIEWS, SafetyState, Step},
};
use crate::signer::{COMMITTEE, new_signer, qc, qc_at, rank, tc, view};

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
    type Outcome = Option<(bool, Ballot, chain::View, chain::Rank, chain::View)>;
    thread_local!(static ASKED: RefCell<HashMap<(Offer, Option<SafetyState>), bool>> = RefCell::default());
    let ask = || {
        let summary = |signer: Signer| {
            let high = signer.high_qc().ballot.rank();
            (signer.is_recovering(), *signer.voted(), signer.timed_out(), high, signer.horizon())
        };
        let expected: Outcome = expected.map(|me| {
            let is_recovering = matches!(me.disk, Disk::Lost(_));
            (is_recovering, ballot(me.voted), view(me.timed_out), rank(me.high), view(me.horizon()))
        });
        take(offer).map(summary) == expected
    };
    ASKED.with_borrow_mut(|asked| *asked.entry((offer, expected)).or_insert_with(ask))
}

/// Whether the real signer would sign the block's header early, if that were its tip.
pub fn signer_shares_early(me: SafetyState, block: Block) -> bool {
    thread_local!(static ASKED: RefCell<HashMap<(SafetyState, Block), bool>> = RefCell::default());
    let ask = || {
        let (mut signer, mut tip) = (signer_in(me)?, Header::genesis(&COMMITTEE));
        for height in 1..=block.height() {
            let chain::Rank { view, height } = rank(block.up_to(height).rank());
            tip = Header { view, height, parent: tip.digest(), ..tip };
            signer.extend(&tip, None).ok()?;
        }
        signer.early_share(&tip)
    };
    ASKED.with_borrow_mut(|asked| *asked.entry((me, block)).or_insert_with(|| ask().is_some()))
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
        Step::Record(block) => signer.record(&qc(ballot(block))),
        Step::TimeOut(given_up) => {
            let timeout = sent(signer.time_out(view(given_up), None))?;
            let named = (signer.timed_out(), rank(me.high));
            matches!(timeout, VotingMessage::Timeout(it, _) if (it.view, it.high) == named)
        }
        Step::CallRoll(_) => true,
        Step::Follow(given_up, high) => {
            let timeout = signer.follow_survivors(view(given_up), view(me.last_bound_view?), None);
            let named = (view(given_up), rank(high));
            matches!(timeout.peek(), VotingMessage::Timeout(it, _) if (it.view, it.high) == named)
        }
        Step::Wipe => return Some(new_signer(false)),
        Step::Recover { nonce_block, qc: recorded } => {
            let height = Height(nonce_block.height().into());
            signer.extend(&Header { height, ..Header::genesis(&COMMITTEE) }, None).ok()?;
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
    if me.last_bound_view.is_some() {
        signer.follow_survivors(view(me.timed_out), view(u8::MAX), None);
    }
    signer.record(&qc_at(me.high));
    Some(signer)
}

/// Its TC, if it needs one, always keeps B7. The signer is offered the TCs that exist instead.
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
        tc: block.has_tc().then(|| Arc::clone(&tc(link.view - 1, block.parent().rank()))),
        plan: None,
    }
}

fn ballot(block: Block) -> Ballot {
    if block == Block::GENESIS { Ballot::GENESIS } else { real(block).ballot() }
}
