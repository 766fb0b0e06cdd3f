//! The checkers that take turns from admission: on the pool's threads they check signatures, look ids
//! up, and hand what is new to the replica. Every client needs them, so they leave the disk to `resubmissions`.

use std::{
    mem,
    ops::RangeInclusive,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use larkspur_api::Code;
use larkspur_logserver::Host;
use larkspur_proof::Transaction;
use larkspur_protocol::{
    LaneKind, Load,
    admission::{self, TURN_TRANSACTIONS},
    batch_check,
};
use tokio::{
    sync::mpsc::{self, error::TrySendError},
    time::{Instant, sleep_until},
};

use super::{
    answers::{self, Submission},
    intake::Destination,
    resubmissions,
    shared::Shared,
};
use crate::pool::{Pool, Work};

/// Signatures are several times cheaper in a batch, so a turn that was not full is followed by a gap of
/// this much for each of its transactions, within [`TURN_GAPS`]. Under 8,000 a second the least gap
/// applies, and a transaction that finds the checker idle does not wait (journal 2402).
const GAP_EACH: Duration = Duration::from_micros(125);
const TURN_GAPS: RangeInclusive<Duration> = Duration::from_millis(2)..=Duration::from_millis(8);
/// A transaction that has waited longer than this for its turn was in a backlog. Credit comes with each
/// block, so a backlog that is cut to this length still uses all of it.
const BACKLOG_WAIT: Duration = Duration::from_millis(50);

type Replica = mpsc::Sender<(LaneKind, Vec<Transaction>)>;
type Slice = admission::Slice<Submission>;

/// One checker, which runs until the intake is closed. It keeps its thread while its turns are full.
pub(super) async fn run(shared: Arc<Shared>, pool: Pool, replica: Replica) {
    while shared.intake.until_turn().await {
        let (shared, replica) = (shared.clone(), replica.clone());
        let turns = pool.run(Work::Admission, move || {
            loop {
                let began = Instant::now();
                let gap = take_turn(&shared, &replica)?;
                if !gap.is_zero() {
                    return Some(began + gap);
                }
            }
        });
        if let Some(next) = turns.await {
            sleep_until(next).await;
        }
    }
}

/// Takes a turn if there is one, and says how long after its start the next may begin.
fn take_turn(shared: &Arc<Shared>, replica: &Replica) -> Option<Duration> {
    let (destination, mut slices) = shared.intake.begin_turn()?;
    let places: usize = slices.iter().map(|it| it.items.len() * it.places_each()).sum();
    let has_refused = destination == Destination::Lane && refuse_expiring(shared, &mut slices);
    find_forgers(&mut slices);
    shared.intake.wait_until_next(destination, &slices);
    // The honest go first, as finding which signatures are forged takes several times longer.
    let (mut forgers, honest): (Vec<_>, _) = slices.iter_mut().partition(|it| it.has_forgery);
    hand_over(shared, replica, honest);
    if !forgers.is_empty() {
        forgers.iter_mut().for_each(|slice| refuse_forgeries(slice));
        hand_over(shared, replica, forgers);
    }
    shared.intake.end_turn(destination, &slices);
    Some(match places >= TURN_TRANSACTIONS || has_refused {
        true => Duration::ZERO,
        false => (GAP_EACH * places as u32).clamp(*TURN_GAPS.start(), *TURN_GAPS.end()),
    })
}

/// Refuses what a backlog has left too little time to reach a block, and says whether there was any.
/// A backlog is first in, first out, so all that the lane carried could otherwise expire on the way.
fn refuse_expiring(shared: &Arc<Shared>, slices: &mut [Slice]) -> bool {
    let horizon_ms = shared.expiry_horizon_ms.load(Relaxed);
    let is_expiring = |it: &mut Submission| {
        it.transaction.id().expiry_ms() < horizon_ms && it.ticket.arrived.elapsed() > BACKLOG_WAIT
    };
    let mut has_refused = false;
    for slice in slices {
        let expiring = Vec::from_iter(slice.items.extract_if(.., is_expiring));
        has_refused |= !expiring.is_empty();
        look_up(shared, expiring, Some(Code::Overloaded));
    }
    has_refused
}

/// Marks the slices that have a bad signature. Known forgers are checked apart, so that they cannot
/// spoil the others' check again.
fn find_forgers(slices: &mut [Slice]) {
    let (forgers, mut others): (Vec<_>, Vec<_>) = slices.iter_mut().partition(|it| it.is_suspect);
    check_together(&mut others);
    forgers.into_iter().for_each(|forger| check_together(&mut [forger]));
}

/// Checks the slices as one batch. If that fails, then each slice.
fn check_together(slices: &mut [&mut Slice]) {
    match slices {
        _ if all_signed(slices.iter().flat_map(|slice| &slice.items)) => {}
        [slice] => slice.has_forgery = true,
        _ => slices.chunks_mut(1).for_each(check_together),
    }
}

/// Refuses the wrongly signed, and leaves the rest in the slice, in order.
fn refuse_forgeries(slice: &mut Slice) {
    let forged = slice.items.extract_if(.., |submission| !all_signed([&*submission]));
    answers::refuse(forged.map(|submission| submission.ticket), Code::BadSignature);
}

fn all_signed<'a>(submissions: impl IntoIterator<Item = &'a Submission>) -> bool {
    let transactions = submissions.into_iter().map(|submission| &submission.transaction);
    batch_check::transactions(transactions, &mut rand::rng())
}

/// Gives the replica whatever has no position yet and may get one, and sees to the rest.
fn hand_over(shared: &Arc<Shared>, replica: &Replica, mut slices: Vec<&mut Slice>) {
    slices.sort_by_key(|slice| slice.lane as usize);
    for slices in slices.chunk_by_mut(|a, b| a.lane == b.lane) {
        let (place, lane) = (reserve(shared, replica), slices[0].lane);
        let refusing = place.as_ref().err().copied();
        let mut fresh = Vec::new();
        for slice in slices {
            let its = look_up(shared, mem::take(&mut slice.items), refusing);
            slice.handed_over += its.iter().map(Load::of).sum();
            fresh.extend(its);
        }
        if let Ok(place) = place
            && !fresh.is_empty()
        {
            place.send((lane, fresh));
        }
    }
}

/// Answers those of one connection's submissions that have a position or have expired. It refuses the
/// rest if it is `refusing`, and otherwise returns them.
fn look_up(
    shared: &Arc<Shared>,
    submissions: Vec<Submission>,
    refusing: Option<Code>,
) -> Vec<Transaction> {
    let Some(connection) = submissions.first().map(|first| first.ticket.connection().clone())
    else {
        return Vec::new();
    };
    let log_time_ms = shared.waiters.matched().log_time_ms;
    let (mut old, submissions): (Vec<_>, _) =
        submissions.into_iter().partition(|it| it.transaction.id().expiry_ms() < log_time_ms);
    let (index_of, committee) = (|id: &_| shared.log.index_of(id), shared.committee());
    let admitted =
        shared.waiters.admit(index_of, &committee, submissions, refusing, shared.behind());
    old.extend(admitted.late);
    resubmissions::answer_expired(shared, &connection, old);
    resubmissions::answer_resubmissions(shared, &connection, admitted.certified);
    admitted.fresh
}

/// A place in the replica's queue, taken first so that no waiter is added in vain.
fn reserve<'a>(
    shared: &Shared,
    replica: &'a Replica,
) -> Result<mpsc::Permit<'a, (LaneKind, Vec<Transaction>)>, Code> {
    shared.turning_away().map_or(Ok(()), Err)?;
    replica.try_reserve().map_err(|error| match error {
        TrySendError::Full(()) => Code::Overloaded,
        TrySendError::Closed(()) => Code::ShuttingDown,
    })
}
