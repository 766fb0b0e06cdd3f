//! Who leads. A view's leader depends on its number alone, so members at any heights agree on it.
//! Members that failed as leaders, or seem to be down, are skipped by skipping their views.

use larkspur_proof::{Committee, MemberId, codec_of_fields};

use crate::View;

/// For how many turns of the whole committee a failed leader is skipped.
const BENCHED_ROTATIONS: u64 = 8;

/// E1: the leader of a view. The lead goes round in long strides, because members with
/// neighbouring numbers tend to fail together.
pub fn leader(committee: &Committee, view: View) -> MemberId {
    let size = committee.size() as u64;
    let is_coprime =
        |stride: &u64| (2..=*stride).all(|d| !(stride.is_multiple_of(d) && size.is_multiple_of(d)));
    let stride = (size * 3 / 7..).find(is_coprime).expect("size - 1 is coprime to size");
    MemberId((view.0 % size * stride % size) as u8)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Benched {
    member: MemberId,
    until: View,
}

codec_of_fields!(Benched { member, until });

/// The members whose views are skipped, longest there first. It is part of the chain's state.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Bench(Vec<Benched>);

codec_of_fields!(Bench { 0 });

impl Bench {
    /// E2: the leaders of views `first_failed..view` did not hand over, so they are benched. At
    /// most f ever are, so that no few members can keep the lead among themselves.
    pub fn open_view(&mut self, committee: &Committee, first_failed: View, view: View) {
        let size = committee.size() as u64;
        let until = view.plus(BENCHED_ROTATIONS * size);
        self.0.retain(|benched| benched.until > view);
        for failed in first_failed.0.max(view.0.saturating_sub(size))..view.0 {
            let member = leader(committee, View(failed));
            self.0.retain(|benched| benched.member != member);
            self.0.push(Benched { member, until });
        }
        self.0.drain(..self.0.len().saturating_sub(committee.max_faulty()));
    }

    /// E3: a view hands over to the next one whose leader is not benched. While the bench has room,
    /// leaders that `passes_over` picks join it, until their rotation ends.
    pub fn hand_over(
        &mut self,
        committee: &Committee,
        view: View,
        passes_over: impl Fn(View, MemberId) -> bool,
    ) -> View {
        let size = committee.size() as u64;
        let is_next = |&later: &View| {
            let member = leader(committee, later);
            self.0.retain(|benched| benched.until > later);
            if self.0.iter().any(|benched| benched.member == member) {
                return false;
            }
            let is_passed = self.0.len() < committee.max_faulty() && passes_over(later, member);
            if is_passed {
                self.0.push(Benched { member, until: later.plus(size - later.0 % size) });
            }
            !is_passed
        };
        // At most f are skipped in each of the two rotations that these views can touch.
        (1..=size).map(|steps| view.plus(steps)).find(is_next).unwrap_or(view.next())
    }
}

#[cfg(test)]
mod tests {
    use larkspur_proof::{MemberSet, fixtures::Fixture};

    use super::*;

    /// Liars pass over every honest leader that they may.
    #[test]
    fn liars_cannot_keep_the_lead_from_f_plus_one_honest_members_in_any_rotation() {
        let committee = &Fixture::new(31).committee;
        let is_liar = |member: MemberId| member.0 < 10;
        let (mut bench, mut view) = (Bench::default(), View(31));
        let mut honest = [MemberSet::default(); 20];
        while let Some(led) = honest.get_mut(view.0 as usize / 31 - 1) {
            let member = leader(committee, view);
            if !is_liar(member) {
                led.insert(member);
            }
            view = bench.hand_over(committee, view, |_, next| is_liar(member) && !is_liar(next));
        }
        assert_eq!(honest.iter().map(|led| led.len()).min(), Some(11));
    }
}
