//! Early certificates (C7 to C10) with at most f faults: do they agree with the commits, and can a
//! commit make an honest member halt?
//!
//! An early share changes nothing that the voting rules read, so the worst that a member can do is
//! to send every share as soon as it may. Its log is not part of the state either: it may lag by
//! any amount, so every commit is tried as its tip, with every run of tentative headers above that.

use stateright::Property;

use super::{
    Rule, Voting,
    block::Block,
    conformance::signer_shares_early,
    state::{Blocks, SafetyState, State},
};

/// What any member could have been shown.
struct Known {
    /// The committed blocks, the genesis among them.
    committed: Blocks,
    /// The blocks that have a QC, and their ancestors.
    under_qcs: Blocks,
}

impl Voting {
    fn known(&self, state: &State) -> Known {
        let (blocks, qcs) = (state.blocks(), self.qcs(state));
        let below = |tips: &[Block]| -> Blocks {
            let blocks = blocks.iter().copied();
            blocks.filter(|&block| tips.iter().any(|tip| tip.extends(block))).collect()
        };
        Known {
            committed: below(&self.committed(state, &qcs)),
            under_qcs: if self.keeps(Rule::TentativeOnAQc) { below(&qcs) } else { blocks.clone() },
        }
    }

    /// Tentative headers (C7): whether a member's chain can run from `tip` to `head`.
    fn may_run_ahead(&self, known: &Known, tip: Block, head: Block) -> bool {
        let mut tentative = (tip.height() + 1..=head.height()).map(|height| head.up_to(height));
        head.extends(tip)
            && known.under_qcs.contains(&head)
            && self.obeys(Rule::NoTentativeTc, !tentative.any(Block::has_tc))
    }

    /// Early shares (C8), for a header of the member's chain.
    fn may_share_early(&self, me: SafetyState, block: Block) -> bool {
        self.may_sign(me)
            && self.obeys(Rule::RecordBeforeEarlyShare, block.rank() <= me.high)
            && self.obeys(Rule::NoEarlyShareAfterTimeout, block.view() > me.timed_out)
    }

    /// Abandoning (C9). By B7 a block's TC is for the view before its own, and names no rank above
    /// its parent's.
    fn may_abandon(&self, head: Block, rival: Block) -> bool {
        self.keeps(Rule::Abandon) && rival.has_tc() && rival.view() > head.view()
    }

    /// Every member signs all that it may. A share that completes a certificate is credited to all,
    /// as it no longer matters who sent it.
    pub(super) fn send_early_shares(&self, state: &mut State) {
        let known = self.known(state);
        for &block in &known.under_qcs[1..] {
            if !known.committed.iter().any(|&tip| self.may_run_ahead(&known, tip, block)) {
                continue;
            }
            for member in &mut state.members {
                if self.may_share_early(member.safety_state, block) {
                    member.sent.early_share(block);
                }
            }
            if self.is_certified_early(state, block) {
                state.members.iter_mut().for_each(|member| member.sent.early_share(block));
            }
        }
    }

    fn is_certified_early(&self, state: &State, block: Block) -> bool {
        state.early_signers(block) >= self.honest_quorum(Rule::QuorumOfEarlyShares)
    }

    fn early_certificates(&self, state: &State) -> Blocks {
        let blocks = state.blocks().into_iter();
        blocks.filter(|&block| self.is_certified_early(state, block)).collect()
    }

    /// Whether some member could have tentative headers up to a `head`, then find a `rival` of the
    /// first of them committed, and `wanted(head, rival)`.
    fn meets_a_rival(&self, state: &State, wanted: impl Fn(Block, Block) -> bool) -> bool {
        let known = self.known(state);
        known.committed[1..].iter().any(|&rival| {
            known.under_qcs.iter().any(|&head| {
                head != rival.parent()
                    && !head.extends(rival)
                    && self.may_run_ahead(&known, rival.parent(), head)
                    && wanted(head, rival)
            })
        })
    }

    pub(super) fn early_shares_match_signer(&self, state: &State, me: SafetyState) -> bool {
        let agrees = |&block| signer_shares_early(me, block) == self.may_share_early(me, block);
        state.blocks()[1..].iter().all(agrees)
    }

    pub(super) fn early_properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always("early certificates agree with commits", |model: &Self, state| {
                let (early, known) = (model.early_certificates(state), model.known(state));
                let all = || early.iter().chain(&known.committed);
                early.iter().all(|&a| all().all(|&b| a.extends(b) || b.extends(a)))
            }),
            Property::always("no commit halts a member", |model: &Self, state| {
                !model.meets_a_rival(state, |head, rival| !model.may_abandon(head, rival))
            }),
        ];
        // A planted bug must do harm, and not merely leave evidence that it could.
        if self.without.is_empty() {
            properties.push(Property::always(
                "no TC contradicts an early certificate",
                |model: &Self, state| {
                    model.early_certificates(state).iter().all(|block| {
                        model.weakest_tc(state, block.view()).is_none_or(|it| it >= block.rank())
                    })
                },
            ));
            properties.extend(Self::early_situations());
        }
        properties
    }

    fn early_situations() -> [Property<Self>; 3] {
        [
            Property::sometimes(
                "a skip is signed early before any commit",
                |model: &Self, state| {
                    let skips = |block: &Block| block.view() > block.parent().view() + 1;
                    model.known(state).committed.len() == 1
                        && state.blocks().iter().any(|it| skips(it) && state.early_signers(*it) > 0)
                },
            ),
            Property::sometimes("a view begun by a TC certifies early", |model: &Self, state| {
                model.early_certificates(state).iter().any(|block| block.parent().has_tc())
            }),
            Property::sometimes("shares of two views are abandoned", |model: &Self, state| {
                model.meets_a_rival(state, |head, rival| {
                    head.up_to(rival.height()).view() < head.view() && state.early_signers(head) > 0
                })
            }),
        ]
    }
}
