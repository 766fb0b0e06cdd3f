//! Each member's newest complaint, and when to send this member's own.

use larkspur_proof::{MemberId, MemberSet};

use crate::{Complaint, clock::Clock};

/// The least time between two of a member's complaints. Peers can make its contents change.
const LEAST_INTERVAL_MS: u64 = 20;
/// A complaint is repeated while it stands, and forgotten after this many repeats are missed.
const BELIEVED_REPEATS: u64 = 3;

pub struct Complaints {
    me: MemberId,
    repeat_ms: u64,
    /// Each member's newest, this member's included, and when it came.
    newest: Vec<(Complaint, u64)>,
    /// For each member, when each member last listed it as down.
    listed_ms: Vec<Vec<Option<u64>>>,
    /// What was last sent, and when.
    sent: (Complaint, Option<u64>),
}

impl Complaints {
    pub fn new(me: MemberId, size: usize, repeat_ms: u64) -> Self {
        let (newest, listed_ms) = (vec![Default::default(); size], vec![vec![None; size]; size]);
        Self { me, repeat_ms, newest, listed_ms, sent: Default::default() }
    }

    pub fn on_complaint(&mut self, from: MemberId, complaint: Complaint, now_ms: u64) {
        self.newest[from.index()] = (complaint, now_ms);
        for (member, listed_ms) in (0..).map(MemberId).zip(&mut self.listed_ms) {
            if complaint.down.contains(member) {
                listed_ms[from.index()] = Some(now_ms);
            }
        }
    }

    /// Forgets what a peer said over an earlier link, and returns what to tell it.
    pub fn on_link_up(&mut self, peer: MemberId) -> Complaint {
        self.newest[peer.index()] = Default::default();
        self.sent.0
    }

    /// Counts this member's own complaint, and returns it if it has changed or is due again.
    /// A new suspicion of the `leader` does not wait, as clients wait for a quorum's (T9).
    /// Nor does a request for a handover (T10), of which there is one in a view, or a new deputy (T12).
    pub fn publish(
        &mut self,
        clock: &Clock,
        own: Complaint,
        leader: MemberId,
    ) -> Option<Complaint> {
        self.on_complaint(self.me, own, clock.now_ms);
        let (sent, sent_ms) = self.sent;
        let is_urgent = own.suspected.contains(leader) && !sent.suspected.contains(leader);
        let is_urgent = is_urgent
            || own.slow > sent.slow
            || (own.deputy.is_some() && own.deputy != sent.deputy);
        let wait_ms = match (is_urgent, own == sent) {
            (true, _) => 0,
            (false, false) => LEAST_INTERVAL_MS,
            (false, true) => self.repeat_ms,
        };
        let has_news = own != sent || own != Complaint::default();
        (has_news && sent_ms.is_none_or(|sent_ms| clock.passed(sent_ms, wait_ms))).then(|| {
            self.sent = (own, Some(clock.now_ms));
            own
        })
    }

    /// The members whose complaint is one that `wanted` accepts.
    pub fn by(&self, now_ms: u64, wanted: impl Fn(&Complaint) -> bool) -> MemberSet {
        let members = (0..).map(MemberId).zip(&self.newest);
        members
            .filter(|(_, (it, at_ms))| self.is_believed(*at_ms, now_ms) && wanted(it))
            .map(|it| it.0)
            .collect()
    }

    /// Each member's complaint, or an empty one if none is believed.
    pub fn all(&self, now_ms: u64) -> impl Iterator<Item = Complaint> {
        let believed = move |&(it, at_ms)| self.is_believed(at_ms, now_ms).then_some(it);
        self.newest.iter().map(believed).map(Option::unwrap_or_default)
    }

    /// The members that have listed `member` as down in a complaint that could have been believed
    /// at `since_ms` or later, even if they have withdrawn it.
    pub fn have_listed(&self, member: MemberId, since_ms: u64) -> MemberSet {
        let members = (0..).map(MemberId).zip(&self.listed_ms[member.index()]);
        members
            .filter(|(_, at_ms)| at_ms.is_some_and(|at_ms| self.is_believed(at_ms, since_ms)))
            .map(|it| it.0)
            .collect()
    }

    fn is_believed(&self, received_ms: u64, now_ms: u64) -> bool {
        now_ms < received_ms + BELIEVED_REPEATS * self.repeat_ms
    }
}
