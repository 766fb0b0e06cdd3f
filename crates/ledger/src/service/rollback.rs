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
use larkspur_api::{Code, Refusal, server::Connection};
use larkspur_proof::{FinalRound, ForcedReceipt, Round, RoundHeader, codec::Codec};

use super::{Ledger, writer::Command};

/// The header in which a caller shows the newest [`FinalRound`] that it has, in base64.
pub const SEEN_ROUND_HEADER: &str = "larkspur-seen-round";
/// The header in which a caller shows a [`ForcedReceipt`], in base64.
pub const SEEN_RECEIPT_HEADER: &str = "larkspur-seen-receipt";

/// What the ledger makes of its own signature, unless that stops it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Shown {
    /// The directory has it.
    Known,
    /// It is from a copy of the directory that has been abandoned (G22c).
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
        if self.tip.borrow().final_round.as_ref() == Some(&shown) {
            return Ok(Shown::Known);
        }
        let number = shown.header.round;
        let judge = move |ledger: &Self| {
            shown.verify(&ledger.committee)?;
            if ledger.is_final(number) && ledger.rounds.get(number)?.header == shown.header {
                return Ok(Some(Shown::Known));
            }
            let is_abandoned = ledger.is_decided(number) || ledger.log_excludes(&shown.header)?;
            Ok(is_abandoned.then_some(Shown::Disowned))
        };
        match self.blocking(connection, judge).await? {
            Some(shown) => Ok(shown),
            None => Err(self.halt(format!("round {number}")).await),
        }
    }

    pub(super) async fn check_receipt(
        self: &Arc<Self>,
        connection: &Connection,
        shown: ForcedReceipt,
    ) -> Result<Shown, Refusal> {
        let id = shown.id;
        let verify = move |ledger: &Self| Ok(shown.verify(&ledger.committee)?);
        let slot = self.blocking(connection, verify).await?;
        // The slot first: if the writer has forgotten it, the tip that is read next has its round.
        if self.ask(|to| Command::Slot(id, to)).await? == Some(slot) {
            return Ok(Shown::Known);
        }
        let is_known = move |ledger: &Self| {
            if !ledger.is_final(slot.round) {
                return Ok(false);
            }
            let entries = ledger.rounds.inbox(slot.round)?.entries;
            Ok(entries.transactions().get(slot.offset as usize).is_some_and(|it| *it.id() == id))
        };
        match self.blocking(connection, is_known).await? {
            true => Ok(Shown::Known),
            false if self.is_decided(slot.round) => Ok(Shown::Disowned),
            false => Err(self.halt(format!("a receipt for slot {slot}")).await),
        }
    }

    /// Abandoned copies (G22c): the committee has absorbed this directory's round of that number, or
    /// the operator has chosen this directory.
    fn is_decided(&self, round: Round) -> bool {
        round <= self.tip.borrow().posted.round().max(self.disowned_through)
    }

    /// Abandoned copies (G22c): `later` cannot descend from the last round that the posted log has
    /// absorbed, so the committee can never absorb it.
    fn log_excludes(&self, later: &RoundHeader) -> Result<bool, Refusal> {
        let number = self.tip.borrow().posted.round();
        if !self.is_final(number) {
            return Ok(false);
        }
        let absorbed = self.rounds.get(number)?.header;
        Ok(later.closed_ms <= absorbed.closed_ms
            || later.settled_height < absorbed.settled_height
            || (later.round == number.next() && later.parent != absorbed.digest()))
    }

    fn is_final(&self, round: Round) -> bool {
        (Round(1)..=self.tip.borrow().round()).contains(&round)
    }

    /// Stops the writer for good, and with it the service.
    async fn halt(&self, shown: String) -> Refusal {
        _ = self.commands.send(Command::Halt(shown)).await;
        Code::ShuttingDown.into()
    }
}
