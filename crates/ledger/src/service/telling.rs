//! The answer to a witness: what is released, and for a member its backup (G22e) and a draft (G22h).

use std::{sync::Arc, time::Duration};

use futures::FutureExt;
use larkspur_api::{Code, Refusal, fair_share::Party, server::Connection};
use larkspur_proof::{Digest, Position, Round, TxId};
use tokio::time::{sleep, timeout};

use super::{Ledger, release::end_of, witnesses::Call};
use crate::{
    draft::{Draft, StartNumber},
    excerpt::{Excerpt, SignedSlots, Wanted, chain},
    witness::Seen,
};

/// How long a witness's call waits for something new.
const LONGEST_HOLD: Duration = Duration::from_secs(1);
/// The same for a caller that gets no draft, while there is one. At a change of committee it may be a member
/// that has yet to call in its new seat (G26), and that the draft waits for.
const BRIEF_HOLD: Duration = Duration::from_millis(50);
/// Runs of slots in one answer. At 70 ms a round trip that is 5 MB/s, and G10 allows 2.9 on average.
const RUNS_IN_AN_ANSWER: usize = 4;

/// The ledger's answer to a witness.
pub(super) enum Told {
    News(Box<News>),
    /// It is catching up (G22f).
    Lacking(Wanted),
}

pub(super) struct News {
    pub(super) newest: Seen,
    pub(super) draft: Option<Draft>,
    pub(super) start_number: Option<StartNumber>,
    /// It goes no further than the other two, so a member's memory always covers its backup.
    pub(super) excerpt: Excerpt,
    /// The witness must forget what it has shown (G22c).
    pub(super) disowned: bool,
}

impl Ledger {
    /// Answers a witness that has been [heard](Self::hear).
    pub(super) async fn tell(
        self: &Arc<Self>,
        connection: &Connection,
        call: &Call,
        is_disowned: bool,
    ) -> Result<Told, Refusal> {
        let mut may_hold = call.waits;
        // A witness takes an answer without the round that its log has absorbed for a mismatch (G22d).
        // It names that round, unless it shows a later one, which is released if it is not disowned.
        let absorbed = match &call.header {
            Some(certified) => certified.header.round(),
            None => call.seen.number(),
        };
        let needed = || end_of(absorbed.min(self.tip.borrow().round()));
        loop {
            let answerable = async {
                self.wait_while_provisional().await?;
                self.until_noted().await?;
                self.until_released(needed()).await
            };
            self.unless_catching_up(answerable).await?;
            if let Some(wanted) = self.tip.borrow().wanted {
                return Ok(Told::Lacking(wanted));
            }
            // A catch-up has ended just now.
            if needed() > self.release.position() {
                continue;
            }
            let disowned =
                is_disowned || self.disowns_draft(connection, call.draft.as_ref()).await?;
            let news = self.news(connection, call, disowned).await?;
            let has_more = self.reach_of(news.draft.as_ref()) > self.reach(call);
            let number = |it: &Option<StartNumber>| it.as_ref().map(|it| it.number);
            let is_higher = number(&news.start_number) > number(&call.start_number)
                || news.draft.as_ref().is_some_and(|it| it.rank > call.rank());
            let is_new = disowned || has_more || is_higher || !news.excerpt.is_empty();
            if !std::mem::take(&mut may_hold) || is_new {
                return Ok(Told::News(Box::new(news)));
            }
            _ = timeout(LONGEST_HOLD, self.until_news_for(connection.party, call)).await;
        }
    }

    /// A member that has a slot's draft is not woken for its receipt, which would cost it a sync.
    async fn until_news_for(&self, party: Party, call: &Call) {
        let (mut tip, mut released) = (self.tip.clone(), self.release.subscribe());
        let (reach, open) = (self.reach(call), call.seen.number().next());
        let is_told_early = matches!(party, Party::Member(_));
        let written = async {
            _ = tip.wait_for(|tip| tip.written > reach).await;
            if !is_told_early {
                sleep(BRIEF_HOLD).await;
            }
        };
        let mut rank = self.release.rank.subscribe();
        tokio::select! {
            () = written => {}
            _ = rank.wait_for(|&it| it > call.rank()), if is_told_early && call.draft.is_some() => {}
            _ = released.wait_for(|&it| it > reach || it.round > open) => {}
        }
    }

    async fn news(
        self: &Arc<Self>,
        connection: &Connection,
        call: &Call,
        is_disowned: bool,
    ) -> Result<News, Refusal> {
        // Until its own wait is over, this may be an old copy.
        let has_started = matches!(self.wait_for_start_delay().now_or_never(), Some(Ok(())));
        let is_member = matches!(connection.party, Party::Member(_));
        let (released, written) = (self.release.position(), self.tip.borrow().written);
        let released = released.min(written);
        // One that is disowned empties its backup, and would hold a draft without its transactions.
        let limit = match is_member && !is_disowned {
            true => {
                written.min(Position { round: released.round.plus(Draft::MAX_ROUNDS), offset: 0 })
            }
            false => released,
        };
        let wanted = call.wanted.filter(|_| is_member);
        let round = self.round_before(connection, released).await?;
        // The new draft continues the member's last, and takes its place, so it must rank as high.
        let rank = call.rank().max(*self.release.rank.borrow());
        let number = is_member.then(|| self.release.start_number());
        let sign = move |ledger: &Self| {
            let network = ledger.committee().network();
            let start_number = number.map(|it| StartNumber::sign(network, it, &ledger.key));
            let excerpt = wanted.map(|it| ledger.excerpt(it, released, limit)).unwrap_or_default();
            let sent = excerpt.slots.last().map(SignedSlots::end).or(wanted.and_then(|it| it.slot));
            let end = ledger.slots.backed_up(sent, limit).max(released);
            let draft = (end > released).then(|| ledger.draft(released, end, rank)).transpose()?;
            let last = released.offset.checked_sub(1).map(|offset| Position { offset, ..released });
            let sign = |slot| ledger.id_at(slot).map(|id| ledger.receipt(id, slot));
            let receipt = last.map(sign).transpose()?;
            // An earlier start may have released all that is written.
            let newest = Seen { round, receipt, is_complete: has_started && end == written };
            Ok(News { newest, draft, start_number, excerpt, disowned: is_disowned })
        };
        self.blocking(connection, sign).await
    }

    /// The rounds before `released`, and the slots before `end`.
    fn excerpt(&self, wanted: Wanted, released: Position, end: Position) -> Excerpt {
        let oldest = released.round.0.saturating_sub(Excerpt::KEPT_ROUNDS).max(1);
        let rounds = wanted.round.0.max(oldest)..released.round.0;
        // A damaged round must not keep a member from being a witness.
        let rounds = Excerpt::first_rounds(
            rounds.take(Excerpt::MAX_ROUNDS).filter_map(|round| self.rounds.get(Round(round)).ok()),
        );
        let (network, mut slots) = (self.committee().network(), Vec::<SignedSlots>::new());
        for _ in 0..RUNS_IN_AN_ANSWER {
            let Some(from) = slots.last().map(SignedSlots::end).or(wanted.slot) else { break };
            slots.extend(self.slots.sign((from, end), network, &self.key));
        }
        Excerpt { rounds, slots }
    }

    fn draft(&self, released: Position, end: Position, rank: u64) -> Result<Draft, Refusal> {
        let header = |round| self.rounds.header(Round(round));
        let rounds = (released.round.0..end.round.0).map(header).collect::<Result<_, _>>()?;
        let digest = self.chain_before(end)?.ok_or(Code::Internal)?;
        let (network, started_ns) = (self.committee().network(), self.witnesses.started_ns());
        Ok(Draft::sign(network, (started_ns, rank), rounds, (end, digest), &self.key))
    }

    /// The [`chain`] of the slots before a position that is written. `None` if its round has too few.
    pub(super) fn chain_before(&self, end: Position) -> Result<Option<Digest>, Refusal> {
        if let Some(digest) = self.slots.digest_before(end) {
            return Ok(Some(digest));
        }
        let inbox = self.rounds.inbox(end.round)?;
        let (slots, parent) = (inbox.entries.transactions(), inbox.round.header.parent);
        let slots = slots.get(..end.offset as usize);
        Ok(slots.map(|it| it.iter().fold(parent, |digest, next| chain(&digest, next))))
    }

    pub(super) fn id_at(&self, slot: Position) -> Result<TxId, Refusal> {
        match self.slots.id_at(slot) {
            Some(id) => Ok(id),
            None => Ok(self.rounds.prove(slot.round, slot.offset)?.ok_or(Code::Internal)?.id),
        }
    }
}
