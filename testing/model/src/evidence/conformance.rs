//! Holds the model to the real signer, as `voting/conformance.rs` does.
//!
//! The signer is restarted from its safety state before every step, so it has only its disk.

use std::{cell::RefCell, collections::HashMap};

use larkspur_proof::{self as proof, CertificateKind};
use larkspur_safety::{Signer, VotingMessage};

use super::{
    Blame, SafetyState, State, Step,
    header::{Header, Rank},
};
use crate::signer::{COMMITTEE, new_signer, qc_at, rank, restarted, share, tc, view};

impl Blame {
    /// Offers the member every step, and compares the real signer's answer with the model's. What
    /// is offered depends on the safety state and the headers so far, so each pair is tried once.
    pub(super) fn matches_signer(&self, state: &State) -> bool {
        type Key = (Vec<super::Rule>, SafetyState, Step);
        thread_local!(static ASKED: RefCell<HashMap<Key, bool>> = RefCell::default());
        self.steps(state).into_iter().all(|step| {
            let ask = |(_, me, step): &Key| match (self.after(me, step), take(me, step)) {
                (Some(after), Some(signer)) => self.is_in_state(signer, me, &after),
                (after, signer) => after.is_none() && signer.is_none(),
            };
            let key = (self.without.clone(), state.me.clone(), step);
            ASKED.with_borrow_mut(|asked| *asked.entry(key).or_insert_with_key(ask))
        })
    }

    /// Whether the signer is in the state `after`, going by all that it says and will sign. It is
    /// also asked for shares on the headers that it had `before`.
    fn is_in_state(&self, mut signer: Signer, before: &SafetyState, after: &SafetyState) -> bool {
        let agrees_on = |signer: &mut Signer, header: Header| {
            let (real, may_share) = (real(&header), self.may_share_early(after, &header));
            let message = CertificateKind::Early.message(&real.digest());
            let expected =
                VotingMessage::EarlyShare(real.rank(), real.digest(), Some(share(&message)));
            let is_tip = header == after.tip;
            signer.early_share(&real).as_ref().map(|it| it.peek()) == may_share.then_some(&expected)
                && signer.shares([&real].into_iter()).len() == usize::from(is_tip)
        };
        let notices =
            |at: Rank| signer.has_forgotten_early(rank(at)) == self.has_forgotten(after, at);
        (1..=self.views).all(|view| (1..=self.headers as u8).all(|at| notices((view, at))))
            && signer.head() == rank((after.head.view(), self.reported_height(after)))
            && (signer.timed_out(), signer.high_qc().ballot.rank())
                == (view(after.timed_out), rank(after.high))
            && before.head.chain().chain(after.head.chain()).all(|it| agrees_on(&mut signer, it))
    }
}

/// The real signer after the step, or `None` if it refuses or halts.
fn take(me: &SafetyState, step: &Step) -> Option<Signer> {
    let mut signer = new_signer(true);
    let steps = [Step::Record(me.high), Step::TimeOut(me.timed_out)].into_iter();
    let chain = me.head.chain().map(|header| match me.tip.extends(&header) {
        true => Step::Commit(header),
        false => Step::Tentative(header),
    });
    for step in steps.chain(chain).chain([Step::Crash, step.clone(), Step::Crash]) {
        match step {
            Step::Record(at) => drop(signer.record(&qc_at(at))),
            Step::TimeOut(given_up) => drop(signer.time_out(view(given_up), None)),
            Step::Tentative(header) => {
                signer.extend_tentatively(&real(&header), header.tc().is_some()).then_some(())?;
            }
            Step::Commit(header) => {
                let tc = header.tc().map(|(given_up, high)| tc(given_up, high));
                signer.extend(&real(&header), tc.as_ref()).ok()?;
            }
            Step::Crash => signer = restarted(&signer),
            Step::CopyDisk => {}
        }
    }
    Some(signer)
}

fn real(header: &Header) -> proof::Header {
    header.chain().fold(proof::Header::genesis(&COMMITTEE), |parent, header| {
        let link = header.link();
        let mut real = proof::Header { view: view(link.view), ..parent.clone() };
        (real.height, real.parent) = (parent.height.next(), parent.digest());
        real.checkpoint.0[..3].copy_from_slice(&[
            link.opening as u8,
            link.closes.into(),
            link.contents,
        ]);
        real
    })
}
