//! Recovering when too many members have forgotten for a quorum to commit their nonces (R15).
//!
//! Every QC, TC and commit takes a quorum. So while the forgetful and the Byzantine members together
//! are fewer than a quorum, each has an honest signer that remembers it. Nobody knows which member
//! that is, so a recovering member asks all of them.

use std::collections::BTreeMap;

use larkspur_chain::{View, rules::max_skipped_views};
use larkspur_proof::{Committee, MemberId, MemberSet, codec_of_fields};

/// A member's answer to a roll call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Standing {
    /// Its recovery nonce, if it is recovering.
    pub recovery_nonce: Option<u128>,
    /// The last view that a QC or TC with its signature can have begun.
    pub horizon: View,
}

codec_of_fields!(Standing { recovery_nonce, horizon });

/// What a roll call has found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Survivors {
    /// The members that were not recovering. Every quorum has an honest one of them.
    pub members: MemberSet,
    /// The last view that anything which this member has forgotten can bind it in.
    pub last_bound_view: View,
}

pub struct RollCall {
    /// The answers to the current round must repeat this.
    number: u128,
    answers: BTreeMap<MemberId, Standing>,
    /// The answers to the round before.
    earlier: BTreeMap<MemberId, Standing>,
    survivors: Option<Survivors>,
}

impl RollCall {
    /// `number` must be random, so that every answer was given after the loss.
    pub fn new(number: u128) -> Self {
        Self { number, answers: BTreeMap::new(), earlier: BTreeMap::new(), survivors: None }
    }

    pub fn survivors(&self) -> Option<Survivors> {
        self.survivors
    }

    /// The number of the current round and the members that have answered it, until there is a result.
    pub fn open_round(&self) -> Option<(u128, MemberSet)> {
        self.survivors.is_none().then(|| (self.number, self.answers.keys().copied().collect()))
    }

    /// Takes an answer. A round ends when all the other members have given one.
    pub fn add(&mut self, committee: &Committee, from: MemberId, number: u128, answer: Standing) {
        if number == self.number && self.survivors.is_none() {
            self.answers.insert(from, answer);
            if self.answers.len() + 1 == committee.size() {
                self.survivors = self.result(committee);
                self.earlier = std::mem::take(&mut self.answers);
                self.number = self.number.wrapping_add(1);
            }
        }
    }

    fn result(&self, committee: &Committee) -> Option<Survivors> {
        let remembering = || self.answers.iter().filter(|(_, it)| it.recovery_nonce.is_none());
        let members: MemberSet = remembering().map(|(&member, _)| member).collect();
        // Otherwise members that recover in turn could add up to more than ever were at one time.
        let are_simultaneous = self.answers.iter().all(|(member, answer)| {
            let earlier = self.earlier.get(member).and_then(|it| it.recovery_nonce);
            answer.recovery_nonce.is_none() || answer.recovery_nonce == earlier
        });
        let is_needed = members.len() < committee.quorum();
        let meets_every_quorum = members.len() + committee.quorum() > committee.size();
        // This member may have voted in the view of the horizon, for a block that skips further ones.
        let horizon = remembering().map(|(_, it)| it.horizon).max()?;
        let last_bound_view = horizon.plus(max_skipped_views(committee) as u64);
        (are_simultaneous && is_needed && meets_every_quorum)
            .then_some(Survivors { members, last_bound_view })
    }
}

#[cfg(test)]
mod tests {
    use larkspur_proof::fixtures::Fixture;

    use super::*;

    /// Member 0 of seven hears these rounds. Each has the others' nonces, with 0 for none, and each
    /// member's horizon is its number.
    fn after(rounds: &[&[u128]]) -> Option<Survivors> {
        let (committee, mut call) = (Fixture::new(7).committee, RollCall::new(0));
        for (number, nonces) in (0..).zip(rounds) {
            for (member, &nonce) in (1..).zip(*nonces) {
                let recovery_nonce = (nonce > 0).then_some(nonce);
                let answer = Standing { recovery_nonce, horizon: View(member.into()) };
                call.add(&committee, MemberId(member), number, answer);
            }
        }
        call.survivors()
    }

    #[test]
    fn it_succeeds_only_if_from_f_plus_one_to_2f_members_are_recovering() {
        for recovering in 1..=7 {
            let round = Vec::from_iter((1..7).map(|member| u128::from(member < recovering)));
            assert_eq!(after(&[&round, &round]).is_some(), (3..=4).contains(&recovering));
        }
    }

    #[test]
    fn the_member_is_bound_for_as_long_as_a_block_of_the_furthest_horizon_can_skip() {
        let round = [0, 0, 0, 0, 1, 1];
        let survivors = Survivors { members: MemberSet(0b11110), last_bound_view: View(4 + 4) };
        assert_eq!(after(&[&round, &round]), Some(survivors));
    }

    #[test]
    fn it_needs_every_member_and_two_rounds_that_agree_on_who_is_recovering() {
        let round: &[_] = &[1, 1, 0, 0, 0, 0];
        assert_eq!(after(&[round]), None);
        assert_eq!(after(&[round, &round[..5]]), None);
        assert_eq!(after(&[&round[..5], round, round]), None);
        assert_eq!(after(&[&[1, 0, 1, 0, 0, 0], round]), None);
        assert_eq!(after(&[&[1, 2, 0, 0, 0, 0], round]), None);
        assert!(after(&[&[1, 2, 0, 0, 0, 0], round, round]).is_some());
    }
}
