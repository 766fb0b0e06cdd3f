//! Letting another member lead a view whose leader cannot (T12).
//!
//! To give up such a view takes a sync and a message delay, and several can come in a row. No rule of
//! safety depends on who proposes a view's blocks, so members can instead follow someone else at once.

use larkspur_proof::MemberId;

use super::{Observations, Pacemaker};
use crate::{Deputy, clock::Clock};

impl Pacemaker {
    /// Who leads the current view, if that is not its leader.
    pub fn deputy(&self) -> Option<Deputy> {
        (self.deputies.len() < self.committee.max_faulty())
            .then_some(Deputy { view: self.view, member: self.leader })
    }

    /// A member only ever moves on in the order, so all that move end up with the same deputy.
    pub(super) fn find_deputy(&mut self, clock: &Clock, seen: &Observations) {
        // One of f+1 is honest. So a member that comes late follows the rest, even if the leader is back.
        let is_followed = |&member: &MemberId| {
            let deputy = Some(Deputy { view: self.view, member });
            self.complaints.by(clock.now_ms, |it| it.deputy == deputy).len()
                > self.committee.max_faulty()
        };
        if let Some(place) = self.deputies.iter().rposition(is_followed) {
            self.follow(place);
        }
        let may_move = seen.has_joined && !seen.has_block && !seen.has_timed_out;
        while may_move && !self.deputies.is_empty() && self.is_leader_gone(clock, seen) {
            self.follow(0);
        }
    }

    fn follow(&mut self, place: usize) {
        self.leader = self.deputies[place];
        self.deputies.drain(..=place);
    }

    /// Whether the view would be given up at once because its leader is down (T7) or frozen (T9), or
    /// is a deputy that has only just come back.
    fn is_leader_gone(&self, clock: &Clock, seen: &Observations) -> bool {
        let is_down = || {
            let mut witnesses =
                self.complaints.by(clock.now_ms, |it| it.down.contains(self.leader));
            witnesses.insert(self.me);
            seen.down.contains(self.leader) && witnesses.len() > self.committee.max_faulty()
        };
        // A member that stood aside comes back just when others die (R22), and members hear of that at
        // different moments. They agree on whether it was down a moment ago.
        let was_down = || {
            let witnesses = self.complaints.have_listed(self.leader, clock.now_ms);
            self.deputy().is_some() && witnesses.len() > self.committee.max_faulty()
        };
        self.may_skip(clock, seen.down)
            && (is_down() || was_down() || self.frozen(clock, seen).contains(self.leader))
    }
}
