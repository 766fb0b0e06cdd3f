//! The threads that check signatures, look ids up, and hand what is new to the core.

use std::{
    io, mem,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use larkspur_api::Code;
use larkspur_proof::Transaction;
use larkspur_protocol::batch_check;
use tokio::sync::mpsc;

use super::{
    Shared, lookup,
    queue::Slice,
    submit::{self, Submission},
};

/// Turns begin at least this far apart unless work is piling up, because signatures are several
/// times cheaper in company. A transaction that finds the checker idle does not wait.
const TURN_GAP: Duration = Duration::from_millis(2);
/// How long to wait for the core to take more, before refusing.
const CORE_PATIENCE: Duration = Duration::from_millis(250);
/// A group that fails its check is split into this many.
const FAN_OUT: usize = 8;

type Core = mpsc::Sender<Vec<Transaction>>;

/// Starts a checker, which runs until the queue is closed.
pub(super) fn spawn(shared: Arc<Shared>, core: Core) -> io::Result<thread::JoinHandle<()>> {
    thread::Builder::new().name("checker".into()).spawn(move || {
        while let Some(mut slices) = shared.queue.begin_turn() {
            let began = Instant::now();
            check_signatures(&mut slices);
            hand_over(&shared, &core, &mut slices);
            if !shared.queue.end_turn(slices) {
                thread::sleep(TURN_GAP.saturating_sub(began.elapsed()));
            }
        }
    })
}

/// Refuses the wrongly signed, and leaves the rest in their slices, in order. Known forgers are
/// checked apart, so that they cannot spoil the others' check again.
fn check_signatures(slices: &mut [Slice]) {
    let began = Instant::now();
    let trusted = || slices.iter().filter(|slice| !slice.forger);
    let count = trusted().map(|slice| slice.submissions.len()).sum::<usize>();
    let alone = trusted().count() == 1;
    let all_good = all_signed(trusted().flat_map(|slice| &slice.submissions));
    let cost_each = began.elapsed() / count.max(1) as u32;
    for slice in slices {
        let began = Instant::now();
        let good = match slice.forger {
            false if all_good || alone => all_good,
            _ => all_signed(&slice.submissions),
        };
        if !slice.forger {
            slice.cost += cost_each * slice.submissions.len() as u32;
        }
        if !good {
            let mut bad = Vec::new();
            slice.submissions = sift(mem::take(&mut slice.submissions), &mut bad);
            submit::refuse(bad.into_iter().map(|forged| forged.ticket), Code::BadSignature);
            slice.client.record.lock().note_forgery(Instant::now());
        }
        slice.cost += began.elapsed();
    }
}

fn all_signed<'a>(submissions: impl IntoIterator<Item = &'a Submission>) -> bool {
    let transactions = submissions.into_iter().map(|submission| &submission.transaction);
    batch_check::transactions(transactions, &mut rand::rng())
}

/// Splits a group that has failed its check. The good ones are returned in their order.
fn sift(failed: Vec<Submission>, bad: &mut Vec<Submission>) -> Vec<Submission> {
    if failed.len() == 1 {
        bad.extend(failed);
        return Vec::new();
    }
    let part_len = failed.len().div_ceil(FAN_OUT);
    let (mut good, mut rest) = (Vec::new(), failed.into_iter());
    while rest.len() > 0 {
        let part: Vec<_> = rest.by_ref().take(part_len).collect();
        good.extend(if all_signed(&part) { part } else { sift(part, bad) });
    }
    good
}

/// Gives the core whatever has no position yet and may get one, and sees to the rest.
fn hand_over(shared: &Arc<Shared>, core: &Core, slices: &mut [Slice]) {
    let place = shared.refusing().map_or_else(|| reserve(shared, core), Err);
    let refusing = place.as_ref().err().copied();
    let mut fresh = Vec::new();
    for slice in slices {
        let began = Instant::now();
        let submissions = mem::take(&mut slice.submissions);
        let admitted = shared.waiters.admit(&shared.log, &shared.committee, submissions, refusing);
        fresh.extend(admitted.fresh);
        lookup::answer_resubmissions(shared, &slice.client, admitted.certified);
        slice.cost += began.elapsed();
    }
    if let Ok(place) = place
        && !fresh.is_empty()
    {
        place.send(fresh);
    }
}

/// A place in the core's queue. It is taken first, so that no waiter is added in vain.
fn reserve<'a>(
    shared: &Shared,
    core: &'a Core,
) -> Result<mpsc::Permit<'a, Vec<Transaction>>, Code> {
    let reserved = async { tokio::time::timeout(CORE_PATIENCE, core.reserve()).await };
    shared.runtime.block_on(reserved).map_err(|_| Code::Overloaded)?.map_err(|_| Code::ShuttingDown)
}
