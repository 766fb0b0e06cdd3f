//! A submission that has not ended, and what may be said of it if it ends now.

use std::time::Instant;

use larkspur_api::{Code, Refusal};
use larkspur_proof::{MemberId, MemberSet, Transaction};

use super::submission::{Outcome, Route};
use crate::network::now_ms;

/// A longer message in a refusal is dropped, so that a member cannot fill memory with them.
const MAX_MESSAGE_BYTES: usize = 256;
/// Log time may be ahead of this machine's clock, but is taken to be so by less than this.
const CLOCK_MARGIN_MS: u64 = 10_000;

/// Numbers submissions in the order of their arrival, and so of their deadlines.
pub type Ticket = u64;

/// `T` is the caller's, and comes back with the outcome.
pub struct Pending<T> {
    pub tag: T,
    pub transaction: Transaction,
    pub route: Route,
    pub submitted_at: Instant,
    /// Since when it has been looking for a member that takes it.
    pub unplaced_since: Option<Instant>,
    /// Since when nothing of its stream has been unconfirmed before it.
    pub in_turn_since: Option<Instant>,
    /// Whether it is signed to follow the one before it in its stream.
    pub names_previous: bool,
    /// The link and the number of the attempt that its stream relies on.
    pub primary: Option<(usize, u64)>,
    /// The members that have it and have not answered.
    pub holders: MemberSet,
    /// The members that refused it in this pass over the committee.
    pub refusers: MemberSet,
    /// Some member may have taken it, and will never tell us.
    pub in_doubt: bool,
    pub last_refusal: Option<Code>,
    /// Who has said that it can never be taken, and why: at most one item for each member.
    final_refusals: Vec<(MemberId, Refusal)>,
}

impl<T> Pending<T> {
    pub fn new(transaction: Transaction, route: Route, tag: T, now: Instant) -> Self {
        Self {
            tag,
            transaction,
            route,
            submitted_at: now,
            unplaced_since: None,
            in_turn_since: Some(now),
            names_previous: false,
            primary: None,
            holders: MemberSet::default(),
            refusers: MemberSet::default(),
            in_doubt: false,
            last_refusal: None,
            final_refusals: Vec::new(),
        }
    }

    pub fn is_pinned(&self) -> bool {
        matches!(self.route, Route::Pinned(_))
    }

    /// The number of its stream.
    pub fn stream(&self) -> Option<u64> {
        if let Route::Stream(number) = self.route { Some(number) } else { None }
    }

    /// Whether to stop sending, once an honest member has said this of a copy sent at that time.
    /// `out_of_order` is final only if no earlier transaction of its stream can have been the cause.
    pub fn is_final(&self, code: Code, sent_at: Instant) -> bool {
        let was_in_turn = self.in_turn_since.is_some_and(|since| since <= sent_at);
        let is_orphan = code == Code::OutOfOrder && self.transaction.after().is_some();
        code.retry().is_final() || (is_orphan && was_in_turn)
    }

    /// The members that there is no point in sending it to.
    pub fn tried(&self) -> MemberSet {
        MemberSet(self.holders.0 | self.refusers.0)
    }

    pub fn may_be_sequenced(&self) -> bool {
        self.in_doubt || !self.holders.is_empty()
    }

    /// Records a member's word that it can never be taken.
    pub fn record_final_refusal(&mut self, member: MemberId, refusal: &Refusal) {
        if !self.final_refusals.iter().any(|&(earlier, _)| earlier == member) {
            let is_short = refusal.message.len() <= MAX_MESSAGE_BYTES;
            self.final_refusals
                .push((member, if is_short { refusal.clone() } else { refusal.code.into() }));
        }
    }

    /// The members that have said that it can never be taken.
    pub fn final_refusers(&self) -> impl Iterator<Item = MemberId> {
        self.final_refusals.iter().map(|&(member, _)| member)
    }

    /// Those of them whose answer a confirmation would prove false.
    pub fn deniers(&self) -> impl Iterator<Item = MemberId> {
        let denials = self.final_refusals.iter().filter(|(_, it)| match it.code {
            // Honest members differ in what they have kept, in their clocks, and in whom they serve.
            Code::AlreadySequenced | Code::LifetimeTooLong | Code::ClockAhead => false,
            Code::TokenMissing | Code::TokenExpired | Code::TokenInvalid => false,
            // Its predecessor may have come in between.
            Code::OutOfOrder => false,
            // An expired transaction may have been forgotten by one member, or forced after its answer.
            Code::Expired => self.transaction.id().expiry_ms() > now_ms() + CLOCK_MARGIN_MS,
            _ => true,
        });
        denials.map(|&(member, _)| member)
    }

    /// The permanent refusal that more than `max_faulty` members agree on, and so an honest one.
    pub fn verdict(&self, max_faulty: usize) -> Option<Code> {
        let codes = || self.final_refusals.iter().map(|(_, refusal)| refusal.code);
        codes().find(|&code| codes().filter(|&other| other == code).count() > max_faulty)
    }

    /// The outcome, if we give up now. `code` is why no member takes it.
    pub fn given_up(&self, code: Code) -> Outcome {
        if self.may_be_sequenced() {
            let has_position = (code == Code::AlreadySequenced).then_some(code);
            Outcome::Unknown { last_refusal: has_position.or(self.last_refusal) }
        } else {
            Outcome::Refused(self.explained(code))
        }
    }

    /// The members' own message is passed on only if all who gave `code` agree on it. It is then
    /// as true as the code is.
    fn explained(&self, code: Code) -> Refusal {
        let said = self.final_refusals.iter().map(|(_, it)| it).filter(|it| it.code == code);
        let mut messages = said.map(|refusal| &refusal.message);
        let agreed = messages.next().filter(|&first| messages.all(|other| other == first));
        agreed.map_or_else(|| code.into(), |message| Refusal::new(code, message.clone()))
    }
}

#[cfg(test)]
mod tests {
    use larkspur_proof::fixtures::Fixture;

    use super::*;

    #[test]
    fn a_confirmation_does_not_contradict_what_an_honest_member_may_say() {
        let (past_ms, future_ms) = (now_ms(), now_ms() + 3_600_000);
        for (code, expiry_ms, is_contradicted) in [
            (Code::Expired, past_ms, false),
            (Code::Expired, future_ms, true),
            (Code::LifetimeTooLong, future_ms, false),
            (Code::ClockAhead, future_ms, false),
            (Code::TokenExpired, future_ms, false),
            (Code::AlreadySequenced, future_ms, false),
            (Code::BadSignature, past_ms, true),
        ] {
            let transaction = Fixture::new(4).transaction(0, expiry_ms);
            let mut pending = Pending::new(transaction, Route::Nearest, (), Instant::now());
            pending.record_final_refusal(MemberId(0), &code.into());
            assert_eq!(pending.deniers().count() == 1, is_contradicted, "{code:?}");
        }
    }

    #[test]
    fn a_refusal_has_the_members_message_only_if_they_agree_on_a_short_one() {
        let (transaction, code) = (Fixture::new(4).transaction(0, 1), Code::TokenInvalid);
        let (long, usual) = ("a".repeat(MAX_MESSAGE_BYTES + 1), code.meaning());
        for (messages, expected) in [
            (["Wrong issuer.", "Wrong issuer."], "Wrong issuer."),
            (["Send me your key.", "Wrong issuer."], usual),
            ([&long, &long], usual),
        ] {
            let mut pending = Pending::new(transaction.clone(), Route::Nearest, (), Instant::now());
            for (member, message) in (0..).zip(messages) {
                pending.record_final_refusal(
                    MemberId(member),
                    &Refusal::new(code, message.to_owned()),
                );
            }
            assert_eq!(
                pending.given_up(code),
                Outcome::Refused(Refusal::new(code, expected.to_owned()))
            );
        }
    }
}
