//! Noticing that the directory is an old copy (G22). Nothing in the directory can tell, but any
//! caller may show a round or a receipt that the ledger has signed.

use std::sync::Arc;

use axum::{
    Extension,
    extract::{Request, State},
    http::HeaderMap,
    middleware::Next,
    response::{IntoResponse, Response},
};
use base64::{Engine, prelude::BASE64_STANDARD};
use larkspur_api::{Code, Refusal, server::Connection, v1};
use larkspur_proof::{FinalRound, ForcedReceipt, Position, Round, RoundHeader, codec::Codec};

use super::{
    Ledger,
    release::end_of,
    witnesses::Call,
    writer::{Command, Holder, Offer, Tip},
};
use crate::{
    draft::Draft,
    excerpt::{Excerpt, SignedSlots},
    witness::Seen,
};

/// The header in which a caller shows the newest [`FinalRound`] that it has, in base64.
pub const SEEN_ROUND_HEADER: &str = "larkspur-seen-round";
/// The header in which a caller shows a [`ForcedReceipt`], in base64.
pub const SEEN_RECEIPT_HEADER: &str = "larkspur-seen-receipt";

/// What the ledger makes of its own signature, unless that stops it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Shown {
    /// The directory has it, or will before the ledger signs anything (G22f).
    Known,
    /// It is from a copy of the directory that has been abandoned (G22c), or by a retired key (H7). An
    /// honest witness may hold either, so its call is answered.
    Disowned,
}

/// Compares what a request shows with the directory, before the request is served.
pub(super) async fn check_shown(
    State(ledger): State<Arc<Ledger>>,
    Extension(connection): Extension<Connection>,
    request: Request,
    next: Next,
) -> Response {
    match ledger.check_headers(&connection, request.headers()).await {
        Ok(()) => next.run(request).await,
        Err(refusal) if request.uri().path().starts_with("/v1/") => refusal.into_response(),
        Err(refusal) => tonic::Status::from(refusal).into_http(),
    }
}

fn shown<T: Codec>(headers: &HeaderMap, name: &str) -> Result<Option<T>, Refusal> {
    let Some(value) = headers.get(name) else { return Ok(None) };
    let malformed = |_| Refusal::new(Code::Malformed, format!("{name} is not base64"));
    Ok(Some(T::from_bytes(BASE64_STANDARD.decode(value).map_err(malformed)?)?))
}

impl Ledger {
    async fn check_headers(
        self: &Arc<Self>,
        connection: &Connection,
        headers: &HeaderMap,
    ) -> Result<(), Refusal> {
        // The service is about to stop, and must give out nothing more under that key (H7).
        if self.key.is_retired_by(&self.committee()) {
            return Err(Code::ShuttingDown.into());
        }
        if let Some(round) = shown(headers, SEEN_ROUND_HEADER)? {
            self.check_round(connection, round).await?;
        }
        if let Some(receipt) = shown(headers, SEEN_RECEIPT_HEADER)? {
            self.check_receipt(connection, receipt).await?;
        }
        Ok(())
    }

    /// A round reaches the tip before anyone sees it, so a true one is never beyond the tip.
    pub(super) async fn check_round(
        self: &Arc<Self>,
        connection: &Connection,
        shown: FinalRound,
    ) -> Result<Shown, Refusal> {
        // Release (G22h): what is shown has left already, perhaps before this start.
        let is_newest = self.tip.borrow().final_round.as_ref() == Some(&shown);
        if is_newest {
            self.release.raise(end_of(shown.header.round));
            return Ok(Shown::Known);
        }
        let (number, seen) =
            (shown.header.round, Seen { round: Some(shown.clone()), ..Seen::default() });
        let header = shown.header.clone();
        let verify = move |ledger: &Self| Ok(shown.signed_by(&ledger.committee()).is_present()?);
        let is_present = self.blocking(connection, verify).await?;
        let judge = move |ledger: &Self| {
            let tip = ledger.tip.borrow().clone();
            if tip.is_final(number) && ledger.rounds.header(number)? == header {
                return Ok(Some(Shown::Known));
            }
            Ok((!is_present || ledger.is_abandoned(&tip, &header)?).then_some(Shown::Disowned))
        };
        let judge = || self.blocking(connection, judge.clone());
        let judged = self.judge_or_catch_up(seen, judge, format!("round {number}")).await?;
        if judged == Shown::Known && is_present {
            self.release.raise(end_of(number));
        }
        Ok(judged)
    }

    pub(super) async fn check_receipt(
        self: &Arc<Self>,
        connection: &Connection,
        shown: ForcedReceipt,
    ) -> Result<Shown, Refusal> {
        let (id, seen) = (shown.id, Seen { receipt: Some(shown.clone()), ..Seen::default() });
        let slot = shown.position;
        let verify = move |ledger: &Self| Ok(shown.signed_by(&ledger.committee()).is_present()?);
        let is_present = self.blocking(connection, verify).await?;
        let judge_by_rounds = move |ledger: &Self| {
            let tip = ledger.tip.borrow().clone();
            if tip.is_final(slot.round) {
                let entries = ledger.rounds.inbox(slot.round)?.entries;
                if entries.transactions().get(slot.offset as usize).is_some_and(|it| *it.id() == id)
                {
                    return Ok(Some(Shown::Known));
                }
            }
            Ok((!is_present || ledger.is_decided(&tip, slot.round)).then_some(Shown::Disowned))
        };
        let judge = || async {
            // The slot first: if the writer has forgotten it, the tip that is read next has its round.
            if self.ask(|to| Command::Slot(id, to)).await? == Some(slot) {
                return Ok(Some(Shown::Known));
            }
            self.blocking(connection, judge_by_rounds).await
        };
        let judged =
            self.judge_or_catch_up(seen, judge, format!("a receipt for slot {slot}")).await?;
        if judged == Shown::Known && is_present {
            self.release.raise(slot.plus(1));
        }
        Ok(judged)
    }

    /// The draft that a caller shows, unless a retired key has signed it (H7). No other goes into a [`Call`].
    pub(super) async fn believed_draft(
        self: &Arc<Self>,
        connection: &Connection,
        shown: Option<Draft>,
    ) -> Result<Option<Draft>, Refusal> {
        let Some(draft) = shown else { return Ok(None) };
        let verify =
            |ledger: &Self| Ok(draft.signed_by(&ledger.committee()).is_present()?.then_some(draft));
        self.blocking(connection, verify).await
    }

    /// Has the directory catch up with a verified draft if it must (G22f).
    pub(super) async fn check_draft(
        self: &Arc<Self>,
        connection: &Connection,
        holder: Holder,
        draft: Draft,
    ) -> Result<(), Refusal> {
        if self.witnesses.is_own(&draft) {
            return Ok(());
        }
        let check = |ledger: &Self| Ok(ledger.may_lead_to(&draft)?.then_some(draft));
        if let Some(draft) = self.blocking(connection, check).await? {
            self.ask(|to| Command::Drafted(holder, Box::new(draft), to)).await?;
        }
        Ok(())
    }

    /// Whether nothing that the directory has closed rules out a draft. One that is ruled out must not
    /// begin a catch-up, which would stop forcing until a quorum calls.
    fn may_lead_to(&self, draft: &Draft) -> Result<bool, Refusal> {
        let tip = self.tip.borrow().clone();
        // Each header names the one before, so the last that can be compared decides.
        let agrees = match draft.rounds.iter().rfind(|it| it.round <= tip.round().next()) {
            Some(it) if tip.is_final(it.round) => self.rounds.header(it.round)? == *it,
            Some(it) => tip.final_round.as_ref().is_none_or(|own| own.header.digest() == it.parent),
            None => true,
        };
        Ok(agrees && !self.is_decided(&tip, draft.last_round()))
    }

    /// Whether the directory has gone on without a verified draft. That has promised nothing, so it is
    /// disowned, and never stops the ledger (G22h). Call it only while the ledger is not catching up.
    pub(super) async fn disowns_draft(
        self: &Arc<Self>,
        connection: &Connection,
        draft: Option<&Draft>,
    ) -> Result<bool, Refusal> {
        let earlier = draft.filter(|it| !self.witnesses.is_own(it));
        let Some(&Draft { end, digest, .. }) = earlier else { return Ok(false) };
        let lacks = move |ledger: &Self| {
            let written = ledger.tip.borrow().written;
            Ok(end > written || ledger.chain_before(end)? != Some(digest))
        };
        self.blocking(connection, lacks).await
    }

    /// What `judge` neither knows nor disowns is beyond the directory, or else contradicts it.
    async fn judge_or_catch_up<F: Future<Output = Result<Option<Shown>, Refusal>>>(
        &self,
        shown: Seen,
        judge: impl Fn() -> F,
        what: String,
    ) -> Result<Shown, Refusal> {
        if let Some(judged) = judge().await? {
            return Ok(judged);
        }
        if self.ask(|to| Command::Lacks(Box::new(shown), to)).await? {
            return Ok(Shown::Known);
        }
        // It may have been restored in the meantime.
        match judge().await? {
            Some(judged) => Ok(judged),
            None => Err(self.halt(what).await),
        }
    }

    /// Catching up (G22f): hands the writer what is signed, and not of an abandoned copy.
    /// Returns where the offered slots end.
    pub(super) async fn restore(
        self: &Arc<Self>,
        connection: &Connection,
        offered: v1::Excerpt,
        (holder, call): (Holder, &Call),
    ) -> Result<Option<Position>, Refusal> {
        if self.tip.borrow().wanted.is_none() {
            return Ok(None);
        }
        let check = move |ledger: &Self| {
            let (tip, mut kept) = (ledger.tip.borrow().clone(), Vec::new());
            // Such a round is abandoned, unless a batch of a torn backup names its digest.
            let is_decided = |round| ledger.is_decided(&tip, round);
            let Excerpt { rounds, mut slots } =
                Excerpt::verified(offered, &ledger.committee(), is_decided)?;
            for round in rounds {
                if !ledger.is_abandoned(&tip, &round.header)? {
                    kept.push(round);
                }
            }
            slots.retain(|slots| !ledger.is_decided(&tip, slots.first.round));
            Ok(Excerpt { rounds: kept, slots })
        };
        let excerpt = self.blocking(connection, check).await?;
        let end = excerpt.slots.last().map(SignedSlots::end);
        self.ask(|to| Command::Restore(Offer::by(holder, call, excerpt), to)).await.map(|()| end)
    }

    /// Abandoned copies (G22c): the committee has absorbed this directory's round of that number, or
    /// the operator has chosen this directory.
    pub(super) fn is_decided(&self, tip: &Tip, round: Round) -> bool {
        round <= tip.posted.round().max(self.disowned_through)
    }

    /// Abandoned copies (G22c), for a round that the directory lacks. One that cannot descend from the
    /// last round that the posted log has absorbed can never be absorbed itself.
    pub(super) fn is_abandoned(&self, tip: &Tip, later: &RoundHeader) -> Result<bool, Refusal> {
        let number = tip.posted.round();
        // The batches of a torn backup name the rounds that it lacks (G29).
        if (tip.round().max(self.disowned_through).next()..=number).contains(&later.round) {
            return Ok(
                self.batches.absorbing(later.round, tip.posted.height)?.inbox != later.digest()
            );
        }
        if self.is_decided(tip, later.round) || !tip.is_final(number) {
            return Ok(self.is_decided(tip, later.round));
        }
        let absorbed = self.rounds.header(number)?;
        Ok(later.closed_ms <= absorbed.closed_ms
            || later.settled_height < absorbed.settled_height
            || (later.round == number.next() && later.parent != absorbed.digest()))
    }

    /// Stops the writer for good, and with it the service.
    async fn halt(&self, shown: String) -> Refusal {
        _ = self.commands.send(Command::Halt(shown)).await;
        Code::ShuttingDown.into()
    }
}
