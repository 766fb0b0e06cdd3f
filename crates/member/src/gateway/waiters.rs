//! Submissions that wait for a certificate.
//!
//! Every id is either in a batch at or below [`Table::head`], where a look-up finds it, or will
//! be met when a later batch is matched. Waiters are added under the lock that moves the head, so
//! none can fall between the two.

use std::{
    iter, mem,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use hashbrown::{HashMap, hash_map::Entry};
use larkspur_api::{Code, Refusal};
use larkspur_chain::rules::LOG_TIME_AHEAD_MS;
use larkspur_logserver::log::{Head, Log};
use larkspur_proof::{CertificateKind, Committee, Transaction, TxId};
use larkspur_protocol::{EarlyBatch, HeldBatch};
use parking_lot::{Mutex, MutexGuard};

use super::answers::{self, Submission, Ticket};

/// The table, and whether a new waiter wants a final certificate.
pub(super) struct Waiters(Mutex<Table>, AtomicBool);

struct Table {
    /// Bounded by what may be in flight.
    by_id: HashMap<TxId, Waiter>,
    /// The last batch that has been matched.
    head: Head,
    /// No waiter gives up before this.
    earliest_give_up_ms: u64,
}

/// All who wait for one id. Nearly always there is one, which then needs no allocation.
struct Waiter {
    first: Ticket,
    others: Vec<Ticket>,
    /// Once log time is past this, the id will get no position.
    give_up_ms: u64,
}

impl Waiter {
    fn tickets(self) -> impl Iterator<Item = Ticket> {
        iter::once(self.first).chain(self.others)
    }
}

/// What [`Waiters::admit`] leaves for its caller to do.
#[derive(Default)]
pub(super) struct Admitted {
    /// To give to the replica, in this order.
    pub(super) fresh: Vec<Transaction>,
    /// To answer from the log: each has the running index of its entry.
    pub(super) certified: Vec<(u64, Ticket)>,
    /// Expired by log time, with no position in this log.
    pub(super) late: Vec<Submission>,
}

impl Waiters {
    pub(super) fn new(head: Head) -> Self {
        Self(
            Mutex::new(Table { by_id: HashMap::new(), head, earliest_give_up_ms: u64::MAX }),
            AtomicBool::new(false),
        )
    }

    /// Decides what becomes of submissions that are correctly signed, or expired. A position comes
    /// before any refusal. Expiry is judged by certified log time, so that a wrong clock here
    /// cannot make a client give up on a live transaction.
    pub(super) fn admit(
        &self,
        mut index_of: impl FnMut(&TxId) -> Result<Option<u64>, Refusal>,
        committee: &Committee,
        submissions: Vec<Submission>,
        refusing: Option<Code>,
        behind: Option<Code>,
    ) -> Admitted {
        let mut admitted = Admitted::default();
        let (mut table, indexes) = match self.look_up_and_lock(&submissions, &mut index_of) {
            Ok(found) => found,
            Err(failure) => {
                answers::refuse(submissions.into_iter().map(|failed| failed.ticket), failure);
                return admitted;
            }
        };
        let head = table.head;
        let lifetime_ms = committee.parameters().max_lifetime_ms;
        let latest_ms = now_ms().max(head.log_time_ms).saturating_add(lifetime_ms.into());
        let mut refused = HashMap::<Code, Vec<Ticket>>::new();
        let mut refuse = |code, ticket| refused.entry(code).or_default().push(ticket);
        for (submission, index) in submissions.into_iter().zip(indexes) {
            let Submission { transaction, ticket, refusing: on_arrival, predecessor } = submission;
            let wants_final = ticket.kind == CertificateKind::Final;
            let (id, expiry_ms) = (*transaction.id(), transaction.id().expiry_ms());
            match (index, on_arrival.or(refusing)) {
                (Some(index), _) if index < head.end_index => {
                    admitted.certified.push((index, ticket));
                }
                // Its certificate is still to come, so the client must not give up.
                (Some(_), Some(_)) => refuse(Code::Pending, ticket),
                (None, Some(code)) => refuse(code, ticket),
                // Sequenced, and only its certificate is missing.
                (Some(_), None) => table.add(id, ticket, u64::MAX),
                _ if expiry_ms < head.log_time_ms => {
                    admitted.late.push(Submission::new(transaction, ticket, None));
                }
                // A member that is behind may have missed a plan that raised the limit.
                _ if expiry_ms > latest_ms => {
                    refuse(behind.unwrap_or(Code::LifetimeTooLong), ticket);
                }
                _ if let Err(code) = predecessor => refuse(code, ticket),
                _ => {
                    table.add(id, ticket, expiry_ms);
                    admitted.fresh.push(transaction);
                    if wants_final {
                        self.1.store(true, Relaxed);
                    }
                }
            }
        }
        drop(table);
        refused.into_iter().for_each(|(code, tickets)| answers::refuse(tickets, code));
        admitted
    }

    /// Each submission's index, correct as of the head of the table that is returned locked.
    /// Look-ups may read the disk, so they are made unlocked, and made again if the head moves.
    /// An id that had expired by then is not looked up twice. It can only be forced, and R7 does not
    /// ask a member to know of what was certified after the client asked.
    fn look_up_and_lock(
        &self,
        submissions: &[Submission],
        mut index_of: impl FnMut(&TxId) -> Result<Option<u64>, Refusal>,
    ) -> Result<(MutexGuard<'_, Table>, Vec<Option<u64>>), Refusal> {
        let mut indexes = vec![None; submissions.len()];
        let (mut head, mut final_before_ms) = (self.0.lock().head, 0);
        loop {
            for (index, Submission { transaction, .. }) in indexes.iter_mut().zip(submissions) {
                if index.is_none() && transaction.id().expiry_ms() >= final_before_ms {
                    *index = index_of(transaction.id())?;
                }
            }
            let table = self.0.lock();
            if table.head.end_index == head.end_index {
                return Ok((table, indexes));
            }
            (head, final_before_ms) = (table.head, head.log_time_ms);
        }
    }

    pub(super) fn take_final_wanted(&self) -> bool {
        self.1.swap(false, Relaxed)
    }

    /// The last batch that has been matched.
    pub(super) fn matched(&self) -> Head {
        self.0.lock().head
    }

    /// Answers those whom `batch` confirms.
    pub(super) fn match_batch(&self, batch: &HeldBatch) {
        let mut table = self.0.lock();
        let mut confirmed = Vec::new();
        for (entry, id) in batch.live_ids() {
            if table.by_id.is_empty() {
                break;
            }
            if let Some(waiter) = table.by_id.remove(id) {
                confirmed.extend(waiter.tickets().map(|ticket| (entry, ticket)));
            }
        }
        table.head = Head::of(batch.header());
        drop(table);
        answers::confirm(batch, confirmed);
    }

    /// Answers those whom `batch` confirms, and who did not ask for a final certificate. The head
    /// stays where it is, so whoever is missed here is met when the batch comes again as a final one.
    pub(super) fn match_early(&self, batch: &EarlyBatch) {
        let mut table = self.0.lock();
        let mut confirmed = Vec::new();
        for (entry, id) in batch.entries.live() {
            if table.by_id.is_empty() {
                break;
            }
            table.take_early(id, |ticket| confirmed.push((entry, ticket)));
        }
        drop(table);
        let (tree, id_of) = (batch.entries.tree(), |entry| batch.entries.ids().get(entry as usize));
        answers::confirm_with(&batch.certified.clone().into(), tree, id_of, confirmed);
    }

    /// The last batch matched, if a waiter's expiry is before its log time.
    pub(super) fn head_if_any_has_expired(&self) -> Option<Head> {
        let mut table = self.0.lock();
        let head = table.head;
        if table.earliest_give_up_ms < head.log_time_ms {
            let earliest = table.by_id.values().map(|waiter| waiter.give_up_ms).min();
            table.earliest_give_up_ms = earliest.unwrap_or(u64::MAX);
        }
        (table.earliest_give_up_ms < head.log_time_ms).then_some(head)
    }

    /// Refuses those whose expiry is before the log time of `head`.
    pub(super) fn expire(&self, head: Head, code: Code) {
        let late = self.0.lock().take_expired(head.log_time_ms);
        refuse_late(late, code, head);
    }

    /// Refuses one submission for each of these ids, unless it has been sequenced after all. The
    /// replica got a copy for every submission, and the others may still be in its lane.
    /// What would be called `expired` waits for [`Self::expire`], as that takes a quorum's answer (R7).
    pub(super) fn dropped(&self, log: &Log, ids: &[TxId], code: Code) {
        let now_ms = now_ms();
        let ids =
            ids.iter().filter(|id| code != Code::Expired || blames_a_clock(id.expiry_ms(), now_ms));
        let unknown: Vec<_> = ids.filter(|id| log.index_of(id) == Ok(None)).collect();
        let mut table = self.0.lock();
        let take = |id: &TxId| table.take_dropped(id, code);
        let tickets: Vec<_> = unknown.into_iter().filter_map(take).collect();
        drop(table);
        answers::refuse(
            tickets,
            if code == Code::Expired { clock_ahead(log.head()) } else { code.into() },
        );
    }

    pub(super) fn refuse_all(&self, code: Code) {
        answers::refuse(self.0.lock().by_id.drain().flat_map(|(_, waiter)| waiter.tickets()), code);
    }
}

impl Table {
    fn add(&mut self, id: TxId, ticket: Ticket, give_up_ms: u64) {
        self.earliest_give_up_ms = self.earliest_give_up_ms.min(give_up_ms);
        match self.by_id.entry(id) {
            Entry::Occupied(waiter) => {
                let waiter = waiter.into_mut();
                waiter.others.push(ticket);
                waiter.give_up_ms = waiter.give_up_ms.max(give_up_ms);
            }
            Entry::Vacant(slot) => {
                slot.insert(Waiter { first: ticket, others: Vec::new(), give_up_ms });
            }
        }
    }

    /// Hands over the tickets for `id` that an early certificate answers, and keeps the others.
    fn take_early(&mut self, id: &TxId, mut take: impl FnMut(Ticket)) {
        let Some(waiter) = self.by_id.remove(id) else { return };
        let give_up_ms = waiter.give_up_ms;
        for ticket in waiter.tickets() {
            match ticket.kind {
                CertificateKind::Early => take(ticket),
                CertificateKind::Final => self.add(*id, ticket, give_up_ms),
            }
        }
    }

    /// The ticket of the copy that was dropped. A batch leaves out the oldest copy in the lane, and
    /// a later one may still get a position. A lane that takes nothing turns away the newest.
    fn take_dropped(&mut self, id: &TxId, code: Code) -> Option<Ticket> {
        let Waiter { first, others, .. } = self.by_id.get_mut(id)?;
        let other = if matches!(code, Code::OutOfOrder | Code::SegmentFull) && !others.is_empty() {
            Some(mem::replace(first, others.remove(0)))
        } else {
            others.pop()
        };
        other.or_else(|| self.by_id.remove(id).map(|waiter| waiter.first))
    }

    /// Each with its expiry.
    fn take_expired(&mut self, log_time_ms: u64) -> Vec<(u64, Ticket)> {
        let expired = self.by_id.extract_if(|_, waiter| waiter.give_up_ms < log_time_ms);
        expired
            .flat_map(|(id, waiter)| waiter.tickets().map(move |it| (id.expiry_ms(), it)))
            .collect()
    }
}

/// Whether log time can have passed this expiry only if some clock is wrong. Right ones let it lead (V7).
fn blames_a_clock(expiry_ms: u64, now_ms: u64) -> bool {
    expiry_ms > now_ms + LOG_TIME_AHEAD_MS
}

/// Refuses tickets, each with its expiry. The code `expired` needs this member's clock to agree, and
/// waits for that unless a clock is wrong. Call it on the runtime.
pub(super) fn refuse_late(mut tickets: Vec<(u64, Ticket)>, code: Code, head: Head) {
    let now_ms = now_ms();
    let is_near = |expiry_ms| expiry_ms > now_ms && !blames_a_clock(expiry_ms, now_ms);
    let near = Vec::from_iter(tickets.extract_if(.., |it| code == Code::Expired && is_near(it.0)));
    if let Some(latest_ms) = near.iter().map(|it| it.0).max() {
        tokio::spawn(async move {
            tokio::time::sleep(Duration::from_millis(latest_ms - now_ms + 1)).await;
            refuse_by_the_clock(near, code, head);
        });
    }
    refuse_by_the_clock(tickets, code, head);
}

fn refuse_by_the_clock(mut tickets: Vec<(u64, Ticket)>, code: Code, head: Head) {
    if code == Code::Expired && !tickets.is_empty() {
        let now_ms = now_ms();
        let unexpired = tickets.extract_if(.., |(expiry_ms, _)| *expiry_ms > now_ms);
        answers::refuse(unexpired.map(|it| it.1), clock_ahead(head));
    }
    answers::refuse(tickets.into_iter().map(|it| it.1), code);
}

fn clock_ahead(head: Head) -> Refusal {
    let message = format!(
        "Log time is ahead of this member's clock: it takes no expiry before Unix time {} ms.",
        head.log_time_ms
    );
    Refusal::new(Code::ClockAhead, message)
}

pub(super) fn now_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_millis() as u64)
}

#[cfg(test)]
mod tests {
    use larkspur_proof::fixtures::Fixture;

    use super::*;

    /// As when a stream sends a transaction again, now behind its predecessor.
    #[test]
    fn a_refusal_goes_to_the_submission_whose_copy_was_dropped() {
        use CertificateKind::{Early as OLDER, Final as NEWER};
        for (code, refused) in
            [(Code::OutOfOrder, OLDER), (Code::SegmentFull, OLDER), (Code::Overloaded, NEWER)]
        {
            let (waiters, id) = (Waiters::new(Head::default()), TxId([1; _]));
            let mut table = waiters.0.lock();
            for kind in [OLDER, NEWER] {
                let mut ticket = Submission::dummy().ticket;
                ticket.kind = kind;
                table.add(id, ticket, u64::MAX);
            }
            let kinds = Vec::from_iter(iter::from_fn(|| Some(table.take_dropped(&id, code)?.kind)));
            assert_eq!((kinds[0], kinds.len()), (refused, 2), "{code:?}");
        }
    }

    #[test]
    fn a_batch_that_is_matched_during_a_look_up_is_not_missed() {
        let waiters = Waiters::new(Head::default());
        let submissions = [Submission::dummy()];
        let batch = Fixture::new(4).log().append(1, vec![submissions[0].transaction.clone()]);
        let mut claimed = None;
        let overtaken = |_: &TxId| {
            let seen = claimed.replace(0);
            waiters.match_batch(&batch.clone().into());
            Ok(seen)
        };
        assert_eq!(waiters.look_up_and_lock(&submissions, overtaken).unwrap().1, [Some(0)]);
    }
}
