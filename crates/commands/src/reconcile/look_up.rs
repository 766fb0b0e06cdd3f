//! Asking the ledger and the members about one item of the list.

use std::time::UNIX_EPOCH;

use larkspur_client::{Client, Code, Error, Fate, Inclusion, Key, Order};
use larkspur_proof::{CertifiedHeader, TxId};

use super::{
    list::Listed,
    report::{Finding, Status},
};
use crate::{
    common::{Result, while_busy},
    user::{self, Held, Promise},
};

/// It fails if a saved proof is false, or the answer contradicts one.
pub async fn look_up(client: &Client, listed: &Listed) -> Result<Finding> {
    let id = listed.held.id();
    let fate = match &listed.held {
        Held::Transaction(transaction) => ask(async || client.fate(transaction).await).await?,
        Held::Id(_) => None,
    };
    let (mut inclusion, absence) = match fate {
        Some(Fate::Settled(inclusion)) => (Some(*inclusion), None),
        Some(Fate::Dead(proof)) => (None, Some(proof)),
        Some(Fate::Unknown) | None => (inclusion_of(client, id).await?, None),
    };
    for (path, position) in &listed.proofs {
        if inclusion.as_ref().is_some_and(|it| it.position() == *position) {
            continue;
        }
        let saved = user::decode_proof(path, user::read_unwrapped(path)?)?;
        user::learn_epoch_of(&saved, client).await?;
        match client.verify_inclusion(&saved).await {
            // A retired key has signed it, and the ledger cannot confirm it.
            Err(error) if matches!(error.code(), Some(Code::NotFound | Code::Pruned)) => continue,
            Err(Error::FalseProof(flaw)) => return Err(user::invalid(path, &flaw)),
            verified => _ = verified.map_err(user::explain)?,
        }
        if inclusion.is_none() && absence.is_none() {
            inclusion = by_position(client, &saved).await?;
        }
        let promise = Promise(Some(saved));
        inclusion.iter().try_for_each(|it| promise.check(it))?;
        absence.iter().try_for_each(|it| promise.check_absence(it))?;
    }
    let is_ledger_only = matches!(&listed.held, Held::Transaction(it) if it.is_ledger_only())
        || listed.order.as_ref().is_some_and(|it| it.is_ledger_only);
    let finding = match (inclusion, absence) {
        (Some(inclusion), _) => Finding::by(&inclusion, is_ledger_only),
        (None, Some(_)) => Finding::of(id, Status::Dead),
        (None, None) => Finding::of(id, Status::Unknown),
    };
    Ok(match (&listed.held, &listed.order) {
        (Held::Transaction(transaction), _) => finding.with(transaction),
        (_, Some(order)) => finding.with_payload(order.sender, &order.payload),
        (Held::Id(_), None) => finding,
    })
}

/// The attempt that has a position or a slot, or else the last that can have been sent.
pub async fn attempt_to_report(
    client: &Client,
    order: &Order,
    is_placed: impl Fn(&TxId) -> bool,
) -> Result<TxId> {
    // An attempt is signed only once the one before it has expired (O3).
    let latest_ms = UNIX_EPOCH.elapsed()?.as_millis() as u64 + CertifiedHeader::MAX_CLOCK_ERROR_MS;
    let steps = latest_ms
        .checked_sub(order.deadline_ms)
        .map(|late_ms| late_ms / u64::from(order.step_ms) + 1);
    let last = steps.unwrap_or(0).min(u64::from(order.tries - 1)) as u32;
    let ids = (0..=last).map(|number| order.attempt_id(number));
    if let Some(id) = ids.clone().find(is_placed) {
        return Ok(id);
    }
    for id in ids.take(last as usize) {
        if inclusion_of(client, id).await?.is_some() {
            return Ok(id);
        }
    }
    Ok(order.attempt_id(last))
}

/// It fails if the ledger does not answer, as a member cannot say that something has not settled. If no member
/// answers, what the ledger lacks is unknown.
async fn inclusion_of(client: &Client, id: TxId) -> Result<Option<Inclusion>> {
    let ledger = ask(async || client.ledger_inclusion(Key::Id(id)).await).await?;
    if let Some(Some(found)) = &ledger
        && (found.is_final() || found.header().is_some())
    {
        return Ok(ledger.flatten());
    }
    let certified = match while_busy(async || client.lookup(Key::Id(id)).await).await {
        Err(Error::Refused(_)) => None,
        answer => answer.map_err(user::explain)?.map(Inclusion::Certified),
    };
    match (ledger, certified) {
        (None, Some(certified)) => by_position(client, &certified).await,
        (ledger, certified) => Ok(certified.or(ledger.flatten())),
    }
}

/// What has become of a verified proof. The ledger forgets ids sooner than positions.
async fn by_position(client: &Client, held: &Inclusion) -> Result<Option<Inclusion>> {
    match held {
        Inclusion::Certified(held) => ask(async || client.check(held).await).await,
        Inclusion::Accepted(receipt) => {
            let at_slot =
                async || match client.ledger_inclusion(Key::Position(held.position())).await {
                    // It has an earlier position, which only its id could find.
                    Err(error) if error.code() == Some(Code::Void) => Ok(None),
                    found => found,
                };
            Ok(ask(at_slot).await?.flatten().filter(|it| *it.id() == receipt.id))
        }
        _ => Ok(Some(held.clone())),
    }
}

async fn ask<T>(question: impl AsyncFnMut() -> std::result::Result<T, Error>) -> Result<Option<T>> {
    unless_unanswerable(while_busy(question).await)
}

/// One transaction must not cost the report of all the others: one that is too old to ask about, or that
/// only the ledger could prove dead, while a follower is in its place.
fn unless_unanswerable<T>(answer: std::result::Result<T, Error>) -> Result<Option<T>> {
    match answer {
        Err(error) if matches!(error.code(), Some(Code::Pruned | Code::ReadOnly)) => Ok(None),
        answer => answer.map(Some).map_err(user::explain),
    }
}

#[cfg(test)]
mod tests {
    use larkspur_client::Refusal;

    use super::*;

    #[test]
    fn a_question_that_the_server_cannot_answer_leaves_only_its_own_line_unknown() {
        let after = |code: Code| unless_unanswerable::<()>(Err(Refusal::from(code).into())).ok();
        let codes = [Code::Pruned, Code::ReadOnly, Code::Unreachable];
        assert_eq!(codes.map(after), [Some(None), Some(None), None]);
    }
}
