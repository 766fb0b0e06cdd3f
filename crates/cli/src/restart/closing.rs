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

use super::{Ledger, invalid, refused, survivors::survivors};
use crate::{
    common::{Advise, Exit, Failure, Result},
    user::explain,
};

pub const NEW_PLAN: &str = "begin again from step 1 of docs/operate/restart.md, with a new plan. What \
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
    /// The last plan that was announced after this one.
    pub later_plan: Option<Digest>,
    /// The plan's own.
    pub window: Window,
    pub summary: Summary,
    offered: Offered,
}

/// What a bridge is built from.
struct Offered {
    base: Option<Batch>,
    presented: Vec<Preconfirmation>,
    survivors: Vec<PartialBatch>,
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
    /// Kept transactions that were signed to follow one which is not kept.
    without_predecessor: Vec<(Position, TxId)>,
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
        let presented = presented(ledger, &current, last.settled_head.round, last.round).await;
        let survivors = survivors(plan, &current)?;
        let headers = presented.iter().map(|it| it.header());
        let headers = headers.chain(survivors.iter().map(|it| it.header()));
        let latest_ms = headers.map(|it| it.log_time_ms).max().unwrap_or(0);
        let window = windows[nth].clone();
        if window.is_voided_by(latest_ms) {
            let error = anyhow!("the notice is void: the committee confirmed something after it");
            return Err(refused(error).advise(format!("stop every member, and {NEW_PLAN}")));
        }
        let has_base = |it: &Window| {
            it.last.as_ref().is_none_or(|it| it.settled_height == last.settled_height)
        };
        let earlier = windows[..nth].iter().find(|it| has_base(it) && !it.is_voided_by(latest_ms));

        let offered = Offered { base, presented, survivors };
        let (bridge, mut summary) = offered.bridge(ledger, &current, |_| ()).await?;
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
        let later_plan = windows[nth + 1..].last().map(|it| it.terms.digest());
        let base = last.settled_height;
        Ok(Self { base, batches, seal, newest, earlier_plan, later_plan, window, summary, offered })
    }

    /// How many transactions this restart drops and a new plan would keep (Z10), if that had these batches
    /// too, and all that was presented since the window. Those that conflict do not count.
    pub async fn would_keep_more(&self, ledger: &Ledger, more: Vec<PartialBatch>) -> Result<usize> {
        let (current, Offered { base, presented: in_time, survivors }) =
            (ledger.committee(), &self.offered);
        let last = self.window.last.as_ref().expect("the window has ended");
        // From the start, as a presentation's pieces may lie on both sides of the window's end.
        let presented =
            presented(ledger, &current, last.settled_head.round, self.newest.round).await;
        if presented.len() == in_time.len() && more.is_empty() {
            return Ok(0);
        }
        let offered =
            Offered { base: base.clone(), presented, survivors: [survivors, &more[..]].concat() };
        let mut gained = BTreeSet::new();
        offered.bridge(ledger, &current, |id| _ = gained.insert(*id)).await?;
        self.batches
            .iter()
            .flat_map(|it| it.entries.slots())
            .for_each(|it| _ = gained.remove(it.id()));
        Ok(gained.len())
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

/// The genuine pre-confirmations that were presented after the base's `round` and by the `last`, in the
/// ledger's order. Any from before the base's segment are of positions that have settled.
async fn presented(
    ledger: &Ledger,
    current: &Committee,
    round: Round,
    last: Round,
) -> Vec<Preconfirmation> {
    let (mut reader, mut verifier) = (Presentations::default(), Verifier::new(current.clone()));
    let (mut seen, mut all) = (BTreeSet::new(), Vec::new());
    let mut rounds = rounds_after(ledger, round, last);
    while let Some(inbox) = rounds.next().await {
        for held in reader.read(&inbox).into_iter().flat_map(|it| it.0) {
            let name = (held.position(), held.id);
            let is_whole = held.transaction.is_some() || held.entry < held.header().forced;
            if is_whole && !seen.contains(&name) && verifier.verify(&held).is_ok() {
                seen.insert(name);
                // A copy, so as not to keep the rest of a presentation, which may be junk.
                let transaction = held.transaction.as_ref().map(Transaction::detached);
                all.push(Preconfirmation { transaction, ..held });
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

impl Offered {
    /// Keeping positions (Z8): what holders have presented comes first, and then the surviving batches.
    /// `on_kept` gets each transaction that is kept and was not forced.
    async fn bridge<'a>(
        &self,
        ledger: &Ledger,
        current: &'a Committee,
        mut on_kept: impl FnMut(&TxId),
    ) -> Result<(Bridge<'a>, Summary)> {
        let (base, presented, survivors) = (self.base.as_ref(), &self.presented, &self.survivors);
        let last = base.map_or_else(|| Header::genesis(current), |it| it.header().clone());
        let presented = presented.iter().filter(|it| it.position() >= last.end());
        let survivors = survivors.iter().filter(|it| it.header().end() > last.end());
        let headers =
            presented.clone().map(|it| it.header()).chain(survivors.clone().map(|it| it.header()));
        let furthest = headers.map(Header::round).max().unwrap_or_default();
        // No honest member signs a segment whose round is not final, and such a round would never come.
        let furthest = furthest.min(ledger.status().await?.0.round);
        let rounds: Vec<_> = rounds_after(ledger, last.round(), furthest).collect().await;

        let forced =
            rounds.iter().flat_map(|it| it.entries.slots()).filter(|it| !it.is_ledger_only());
        let surviving = survivors.clone().flat_map(|it| it.entries().live().map(|(_, id)| *id));
        let ids =
            forced.map(|it| *it.id()).chain(presented.clone().map(|it| it.id)).chain(surviving);
        let whole = survivors
            .clone()
            .flat_map(|it| (0..it.header().count).filter_map(|entry| it.slot(entry)));
        let whole = whole.chain(presented.clone().filter_map(|it| it.transaction.as_ref()));
        let ids = ids.chain(whole.filter_map(Transaction::after));
        let latest_ms = Bridge::latest_expiry_ms(current, base);
        let ids = BTreeSet::from_iter(ids.filter(|id| id.expiry_ms() <= latest_ms));
        let settled = ledger.settled_among(ids.into_iter().collect(), last.height).await?;
        let mut bridge = Bridge::new(current, base, rounds, &settled)
            .with_context(|| format!("the ledger's log is not in epoch {}", current.epoch()))
            .advise("post the rest of the epoch before, with `larkspur restart gather`")?;

        let mut keep = |header: &Header, slot @ (entry, id): (u32, &TxId), transaction| {
            let is_kept = bridge.keep(header, slot, transaction) == Outcome::Kept;
            if is_kept && entry >= header.forced {
                on_kept(id);
            }
            is_kept
        };
        let mut summary = Summary::default();
        for held in presented {
            match keep(held.header(), (held.entry, &held.id), held.transaction.as_ref()) {
                true => summary.presented_kept += 1,
                false => summary.presented_dropped.push((held.position(), held.id)),
            }
        }
        for batch in survivors {
            for slot @ (entry, _) in batch.entries().live() {
                match keep(batch.header(), slot, batch.slot(entry)) {
                    true => summary.surviving_kept += 1,
                    false => summary.surviving_dropped += 1,
                }
            }
        }
        summary.without_predecessor = bridge.without_predecessors();
        Ok((bridge, summary))
    }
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
        list(f, presented_dropped)?;
        if let count @ 1.. = self.without_predecessor.len() {
            writeln!(
                f,
                "  the signed order of {count} kept transactions, whose predecessors are lost"
            )?;
        }
        list(f, &self.without_predecessor)
    }
}

fn list(f: &mut fmt::Formatter<'_>, slots: &[(Position, TxId)]) -> fmt::Result {
    slots
        .iter()
        .take(SHOWN)
        .try_for_each(|(position, id)| writeln!(f, "    {id} at {position}"))?;
    match slots.len().saturating_sub(SHOWN) {
        0 => Ok(()),
        more => writeln!(f, "    and {more} more, which --json lists"),
    }
}
