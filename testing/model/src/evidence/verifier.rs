//! Holds the model to the real check of evidence.
//!
//! Each conflict between two of the member's claims is built with real signatures, and put to
//! `Evidence::verify` with no opening, and with each header of the rival's chain as the opening.

use std::{cell::RefCell, collections::HashMap, sync::LazyLock};

use larkspur_proof::{
    Batch, ConfirmedHeader, Evidence, MemberId, MemberSet, Opening,
    fixtures::Fixture,
    merkle::{Tree, header_leaf},
};

use super::{Blame, Rule, State, header::Header, rules::Claim};
use crate::signer::{rank, view};

static FIXTURE: LazyLock<Fixture> = LazyLock::new(|| Fixture::new(4));

/// The honest member signs both certificates, and Byzantine members alone sign the TCs.
const HONEST: MemberId = MemberId(0);
const LOWER_SIGNERS: [u8; 3] = [0, 1, 2];
const RIVAL_SIGNERS: [u8; 3] = [0, 1, 3];
const TC_SIGNERS: [u8; 3] = [1, 2, 3];

impl Blame {
    /// Whether the real check can name f+1 members for each conflict that it sees, and can name the
    /// honest one exactly when the model does. It knows of no epoch's last header.
    pub(super) fn matches_verifier(&self, state: &State) -> bool {
        type Key = (Vec<Rule>, Claim, Claim);
        thread_local!(static ASKED: RefCell<HashMap<Key, bool>> = RefCell::default());
        let ask = |(_, lower, rival): &Key| {
            verdicts(lower, rival).is_none_or(|verdicts| {
                let names_honest = verdicts.iter().any(|culprits| culprits.contains(HONEST));
                verdicts.iter().any(|culprits| culprits.len() > 1)
                    && names_honest == self.names_common_signers(lower, &rival.header)
            })
        };
        let mut claims = self.claims(state);
        claims.retain(|claim| !claim.header.link().closes);
        let mut pairs = claims.iter().flat_map(|a| claims.iter().map(move |b| (a, b)));
        pairs.all(|(lower, rival)| {
            lower.header.view() > rival.header.view()
                || !lower.header.conflicts_with(&rival.header)
                || ASKED.with_borrow_mut(|asked| {
                    let key = (self.without.clone(), lower.clone(), rival.clone());
                    *asked.entry(key).or_insert_with_key(ask)
                })
        })
    }
}

/// The culprits of every piece of evidence that verifies, unless the two headers hide the conflict.
fn verdicts(lower: &Claim, rival: &Claim) -> Option<Vec<MemberSet>> {
    let (lower_chain, chain) =
        (batches(&lower.header, LOWER_SIGNERS), batches(&rival.header, RIVAL_SIGNERS));
    let certified = |chain: &[Batch], is_early: bool| -> ConfirmedHeader {
        let last = &chain.last().expect("nobody signs the genesis").certified;
        let signers = last.certificate.signers.iter().map(|member| member.0);
        if is_early { FIXTURE.early(&last.header, signers).into() } else { last.clone().into() }
    };
    let bare = Evidence::new(
        certified(&lower_chain, lower.is_early).into(),
        certified(&chain, rival.is_early).into(),
    );
    bare.first.conflict_with(bare.second.claim()?)?;

    let history = &chain[..chain.len() - 1];
    let tree = Tree::new(history.iter().map(|it| header_leaf(&it.header().digest())).collect());
    let opening = |(at, batch): (usize, &Batch)| {
        let parent = at.checked_sub(1).map(|before| chain[before].header().clone());
        let path = if at < history.len() { tree.path(at) } else { Default::default() };
        Some(Opening { path, ..Opening::of(batch, parent) })
    };
    let openings = chain.iter().enumerate().map(opening).chain([None]);
    let verdict = |opening| Evidence { opening, ..bare.clone() }.verify(&FIXTURE.committee).ok();
    Some(openings.filter_map(verdict).map(|verdict| verdict.culprits).collect())
}

/// The chain that ends with `last`, with final certificates by `signers`.
fn batches(last: &Header, signers: [u8; 3]) -> Vec<Batch> {
    let mut log = FIXTURE.log();
    log.signers = signers.into();
    let batch = |header: Header| {
        let sign =
            |(given_up, high)| FIXTURE.tc(view(given_up), rank(high), TC_SIGNERS.into_iter());
        let log_time_ms = log.last.log_time_ms + 1 + u64::from(header.link().contents);
        log.open(view(header.view()), header.tc().map(sign), log_time_ms, Vec::new())
    };
    last.chain().map(batch).collect()
}
