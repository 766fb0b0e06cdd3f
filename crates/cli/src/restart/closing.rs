//! Working out a restart's batches from the ledger's final rounds (Z2 to Z4, Z8). Each signer does so
//! for itself, and all come to the same.

use std::{collections::BTreeSet, fmt};

use anyhow::{Context, anyhow};
use futures::StreamExt;
use larkspur_chain::{Bridge, Outcome, PartialBatch, UncertifiedBatch};
use larkspur_commands::present::describe;
use larkspur_proof::{
    Batch, Committee, Digest, Header, Height, Inbox, Position, Preconfirmation, Round, RoundHeader,
    Transaction, TxId, Verifier,
    restart::{Presentations, RestartPlan, Seal, Window},
};
use serde::Serialize;

use super::{Ledger, invalid, plan::survivors, refused};
use crate::{
    common::{Advise, Exit, Failure, Result},
    user::explain,
};

const NEW_PLAN: &str = "begin again from step 1 of docs/operate/restart.md, with a new plan. What \
    holders have presented still counts";
const SHOWN: usize = 20;

/// All that a restart's signers sign.
pub struct Closing {
    /// The last batch that the window's last round has settled, or 0.
    pub base: Height,
    /// The bridge, and then the closing batch.
    pub batches: Vec<UncertifiedBatch>,
    pub seal: Seal,
    /// The ledger's newest round. It has settled the base, or one of these batches.
    pub newest: RoundHeader,
    /// Another plan whose notice came first, and is not void.
    pub earlier_plan: Option<Digest>,
    pub summary: Summary,
}

/// What a restart keeps, and what it gives up.
#[derive(Default, Serialize)]
pub struct Summary {
    base_height: Height,
    base_head: Position,
    closing_height: Height,
    closing: Digest,
    presented_kept: usize,
    surviving_kept: usize,
    /// Transactions of the surviving batches that nobody has the payloads of, or that conflict.
    surviving_dropped: usize,
    fillers: usize,
    /// Presented pre-confirmations that conflict with the ledger, or with an earlier one.
    presented_dropped: Vec<(Position, TxId)>,
}

impl Closing {
    /// It fails unless the plan's window has ended, and its notice is not void.
    pub async fn of(plan: &RestartPlan, ledger: &Ledger) -> Result<Self> {
        let current = ledger.committee();
        let next = plan.next(&current).map_err(invalid)?;
        let windows = ledger.client.restart_windows().await.map_err(explain)?;
        let (nth, last) = ended_window(plan, &windows)?;
        let base = match last.settled_height {
            Height(0) => None,
            height => Some(ledger.client.settled_batch(height).await.map_err(explain)?),
        };
        let presented = presented(ledger, &current, last).await;
        let survivors = survivors(plan, &current)?;
        let is_void = |window: &Window| {
            let end = window.last.as_ref().unwrap_or(last).round;
            let mut in_time = presented.iter().take_while(|(round, _)| *round <= end);
            in_time.any(|(_, held)| window.is_voided_by(held.header().log_time_ms))
        };
        let window = &windows[nth];
        if is_void(window)
            || survivors.iter().any(|it| window.is_voided_by(it.header().log_time_ms))
        {
            let error = anyhow!("the notice is void: the committee confirmed something after it");
            return Err(refused(error).advise(format!("stop every member, and {NEW_PLAN}")));
        }
        let has_base = |it: &Window| {
            it.last.as_ref().is_none_or(|it| it.settled_height == last.settled_height)
        };
        let earlier = windows[..nth].iter().find(|it| has_base(it) && !is_void(it));

        let presented = Vec::from_iter(presented.into_iter().map(|(_, held)| held));
        let (bridge, mut summary) =
            bridge(ledger, &current, base.as_ref(), (&presented, &survivors)).await?;
        let batches = bridge.finish((&next, plan.next_file.clone()), &last.digest());
        let (closing, before) = batches.split_last().expect("there is a closing batch");
        let bridge = before.iter().map(|it| it.header.digest()).collect();
        let seal = Seal { bridge, closing: closing.header.clone() };
        let newest = ledger.status().await?.0;
        if seal.is_ruled_out_by(&newest) {
            let error = anyhow!("the notice is void: a batch has settled since its window ended");
            return Err(refused(error).advise(NEW_PLAN));
        }
        let filler = Bridge::filler_key().public();
        let slots = batches.iter().flat_map(|it| it.entries.slots());
        summary.fillers = slots.filter(|it| it.sender() == filler).count();
        (summary.base_height, summary.base_head) = (last.settled_height, last.settled_head);
        (summary.closing_height, summary.closing) = (seal.closing.height, seal.closing.digest());
        let earlier_plan = earlier.map(|it| it.terms.digest());
        Ok(Self { base: last.settled_height, batches, seal, newest, earlier_plan, summary })
    }
}

/// The number of the plan's window among `windows`, and its last round.
fn ended_window<'a>(plan: &RestartPlan, windows: &'a [Window]) -> Result<(usize, &'a RoundHeader)> {
    let nth = (windows.iter().position(|it| it.terms == plan.terms))
        .context("this plan has not been announced, or the committee has worked since")
        .map_err(refused)
        .advise("see `larkspur status`, and then `larkspur restart announce`")?;
    match &windows[nth].last {
        Some(last) => Ok((nth, last)),
        None => {
            let error = anyhow!("it is too early. {}", describe(&windows[nth]).1);
            Err(Failure::new(Exit::Unknown, error).advise("run this again once it has ended"))
        }
    }
}

/// The genuine pre-confirmations that were presented by the window's `last` round, in the ledger's
/// order, each with its round. Any from before the base's segment are of positions that have settled.
async fn presented(
    ledger: &Ledger,
    current: &Committee,
    last: &RoundHeader,
) -> Vec<(Round, Preconfirmation)> {
    let (mut reader, mut verifier) = (Presentations::default(), Verifier::new(current.clone()));
    let (mut seen, mut all) = (BTreeSet::new(), Vec::new());
    let mut rounds = rounds_after(ledger, last.settled_head.round, last.round);
    while let Some(inbox) = rounds.next().await {
        for held in reader.read(&inbox).into_iter().flat_map(|it| it.0) {
            let name = (held.position(), held.id);
            let is_whole = held.transaction.is_some() || held.entry < held.header().forced;
            if is_whole && !seen.contains(&name) && verifier.verify(&held).is_ok() {
                seen.insert(name);
                // A copy, so as not to keep the rest of a presentation, which may be junk.
                let transaction = held.transaction.as_ref().map(Transaction::detached);
                all.push((inbox.round.header.round, Preconfirmation { transaction, ..held }));
            }
        }
    }
    all
}

fn rounds_after(
    ledger: &Ledger,
    round: Round,
    last: Round,
) -> impl StreamExt<Item = Inbox> + Unpin {
    ledger.client.rounds(round.next()).take(last.0.saturating_sub(round.0) as usize)
}

/// Keeping positions (Z8): what holders have presented comes first, and then the surviving batches.
async fn bridge<'a>(
    ledger: &Ledger,
    current: &'a Committee,
    base: Option<&Batch>,
    (presented, survivors): (&[Preconfirmation], &[PartialBatch]),
) -> Result<(Bridge<'a>, Summary)> {
    let last = base.map_or_else(|| Header::genesis(current), |it| it.header().clone());
    let presented = presented.iter().filter(|it| it.position() >= last.end());
    let survivors = survivors.iter().filter(|it| it.header().end() > last.end());
    let headers =
        presented.clone().map(|it| it.header()).chain(survivors.clone().map(|it| it.header()));
    let furthest = headers.map(Header::round).max().unwrap_or_default();
    // No honest member signs a segment whose round is not final, and such a round would never come.
    let furthest = furthest.min(ledger.status().await?.0.round);
    let rounds: Vec<_> = rounds_after(ledger, last.round(), furthest).collect().await;

    let forced = rounds.iter().flat_map(|it| it.entries.slots()).filter(|it| !it.is_ledger_only());
    let surviving = survivors.clone().flat_map(|it| it.entries().live().map(|(_, id)| *id));
    let ids = forced.map(|it| *it.id()).chain(presented.clone().map(|it| it.id)).chain(surviving);
    let latest_ms = Bridge::latest_expiry_ms(current, base);
    let ids = BTreeSet::from_iter(ids.filter(|id| id.expiry_ms() <= latest_ms));
    let settled = ledger.settled_among(ids.into_iter().collect(), last.height).await?;
    let mut bridge = Bridge::new(current, base, rounds, &settled)
        .with_context(|| format!("the ledger's log is not in epoch {}", current.epoch()))
        .advise("post the rest of the epoch before, with `larkspur restart gather`")?;

    let mut summary = Summary::default();
    for held in presented {
        match bridge.keep(held.header(), (held.entry, &held.id), held.transaction.as_ref()) {
            Outcome::Kept => summary.presented_kept += 1,
            _ => summary.presented_dropped.push((held.position(), held.id)),
        }
    }
    for batch in survivors {
        for slot @ (entry, _) in batch.entries().live() {
            match bridge.keep(batch.header(), slot, batch.slot(entry)) {
                Outcome::Kept => summary.surviving_kept += 1,
                _ => summary.surviving_dropped += 1,
            }
        }
    }
    Ok((bridge, summary))
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { base_height, base_head, closing_height, closing, presented_kept, .. } = self;
        let Self { surviving_kept, surviving_dropped, fillers, presented_dropped, .. } = self;
        writeln!(f, "The epoch closes with batch {closing_height}, whose digest is {closing}.")?;
        writeln!(
            f,
            "\nKept:\n  all that has settled: up to batch {base_height}, and before {base_head}"
        )?;
        writeln!(f, "  {presented_kept} pre-confirmations that holders have presented")?;
        writeln!(f, "  {surviving_kept} transactions of the plan's surviving batches")?;
        writeln!(
            f,
            "\nGIVEN UP:\n  every other confirmation from {base_head} on. Nobody can know how many there are"
        )?;
        writeln!(f, "  {fillers} slots between the kept ones, which get empty transactions")?;
        writeln!(
            f,
            "  {surviving_dropped} transactions of the surviving batches, which lack their payloads or conflict"
        )?;
        writeln!(
            f,
            "  {} presented pre-confirmations, which conflict with others",
            presented_dropped.len()
        )?;
        let mut shown = presented_dropped.iter().take(SHOWN);
        shown.try_for_each(|(position, id)| writeln!(f, "    {id} at {position}"))
    }
}
