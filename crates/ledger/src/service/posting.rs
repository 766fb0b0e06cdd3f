//! The checks of a post that can run in parallel, before it reaches the writer. Cheapest first.

use std::{
    ops::Range,
    sync::{Arc, MutexGuard},
    time::Duration,
};

use bytes::Bytes;
use larkspur_api::{Code, Refusal, fair_share::Party, server::Connection};
use larkspur_proof::{
    Batch, CertifiedHeader, ClosingProof, Height, MemberId,
    codec::{Codec, length},
};
use larkspur_store::Room;
use tokio::{
    sync::oneshot,
    time::{Instant, timeout},
};

use super::{Ledger, assignments::Assignments, writer::Command};
use crate::{MAX_POST_BATCHES, Rejection};

/// How long a post that has overtaken earlier ones waits for them, unless a round is shorter.
const GAP_TIMEOUT: Duration = Duration::from_secs(5);
/// The same while posts are assigned. Dozens then overtake each other, and each that gave up would be
/// uploaded again over a link that is already full. A poster waits for 30 s.
const ASSIGNED_GAP_TIMEOUT: Duration = Duration::from_secs(20);

/// A post that has been checked. Its caller may leave at any moment, and its heights are then awaited again.
struct Arrival<'a>(&'a Ledger, Range<Height>);

impl Drop for Arrival<'_> {
    fn drop(&mut self) {
        self.0.assignments().depart(&self.1);
    }
}

fn member(party: Party) -> Option<MemberId> {
    if let Party::Member(member) = party { Some(member) } else { None }
}

impl Ledger {
    pub(super) fn assignments(&self) -> MutexGuard<'_, Assignments> {
        self.assignments.lock().expect("nothing panics while it is held")
    }

    /// Striped posting (G15a): whether `party` should ask for assignments.
    pub(super) fn is_assigning(&self, party: Party) -> bool {
        member(party).is_some() && self.assignments().is_active(Instant::now())
    }

    /// The heights up to `newest` that `party` should post now. There may be none. It first takes back
    /// the assignment that has the height `declined`.
    pub(super) fn assign(&self, party: Party, newest: Height, declined: Height) -> Range<Height> {
        let (committee, mut assignments) = (self.committee(), self.assignments());
        // Read under the lock, so that a post which has just been stored is not taken for missing.
        let posted = self.tip.borrow().posted.height;
        let assign = |member| {
            self.metrics.declined_assignments.inc_by(assignments.decline(member, declined).into());
            assignments.assign(&committee, (member, newest), posted, Instant::now())
        };
        let heights = member(party).and_then(assign).unwrap_or_default();
        self.metrics.assigned_batches.inc_by(heights.end.0 - heights.start.0);
        heights
    }

    /// Takes encoded batches from anyone, and says how many it already had.
    pub(super) async fn post(
        self: &Arc<Self>,
        connection: &Connection,
        encodings: Vec<Bytes>,
    ) -> Result<u32, Refusal> {
        if encodings.len() > MAX_POST_BATCHES {
            let message = format!("a post holds at most {MAX_POST_BATCHES} batches");
            return Err(Refusal::new(Code::Oversized, message));
        }
        let sizes = Vec::from_iter(encodings.iter().map(Bytes::len));
        let (count, bytes) = (sizes.len(), sizes.iter().sum::<usize>());
        self.metrics.post_bytes.inc_by(bytes as u64);
        let mut batches = self.blocking(connection, |ledger| ledger.check(encodings)).await?;
        if member(connection.party).is_some() {
            self.assignments().note_post(bytes, Instant::now());
        }
        if let Some(closing) = batches.iter().position(|it| self.awaits_leavers(it)) {
            batches.truncate(closing);
            self.enqueue(connection.party, batches).await?;
            return Err(Rejection::CatchingUp.into());
        }
        let repeats =
            length(count - batches.len()) + self.enqueue(connection.party, batches).await?;
        self.metrics.repeated_batches.inc_by(repeats.into());
        let new = sizes.iter().skip(repeats as usize);
        self.assignments().note_stored(new.len(), new.sum(), Instant::now());
        Ok(repeats)
    }

    /// Valid certificate and data (G1): the batches that the ledger does not have, with their
    /// certificates and data checked.
    fn check(&self, encodings: Vec<Bytes>) -> Result<Vec<Batch>, Refusal> {
        let posted = self.tip.borrow().posted.height;
        let (mut batches, mut expected, mut known) = (Vec::new(), None, self.committees());
        for encoding in encodings {
            let certified = CertifiedHeader::read(&mut encoding.clone())?;
            let height = certified.header.height;
            if expected.replace(height.next()).is_some_and(|expected| height != expected) {
                return Err(Refusal::new(Code::Gap, "the post's heights are not consecutive"));
            }
            // Consecutive heights (G2): a repeat costs one read, and no hashing.
            let stored =
                (Height(1)..=posted).contains(&height).then(|| self.batches.header(height));
            let is_posted = stored.transpose()?.is_some_and(|it| it == certified.header);
            if is_posted && !self.batches.stores.wants(height) {
                continue;
            }
            // Epochs (G26): it has overtaken the post that closes the epoch before.
            let epoch = certified.header.epoch;
            if epoch > known.newest().epoch() && height > posted.next() {
                return Err(Rejection::Gap { found: height, posted }.into());
            }
            certified.verify(known.nearest(epoch))?;
            let batch = Batch::from_bytes(encoding)?;
            if let Some(proof) =
                ClosingProof::of(&batch).filter(|_| epoch == known.newest().epoch())
            {
                Arc::make_mut(&mut known).learn(&proof)?;
            }
            if is_posted {
                // Repair (G17): a damaged or lost batch is replaced by a copy from anyone.
                self.batches.stores.repair(std::slice::from_ref(&batch))?;
            } else {
                batches.push(batch);
            }
        }
        // The rest of the disk is kept for forced transactions and rounds.
        if !batches.is_empty() && self.batches.stores.room() <= Room::Short {
            return Err(Code::DiskFull.into());
        }
        Ok(batches)
    }

    /// Queues checked batches behind those before them, and waits for the writer's answer.
    async fn enqueue(&self, party: Party, batches: Vec<Batch>) -> Result<u32, Refusal> {
        let (Some(first), Some(last)) = (batches.first(), batches.last()) else { return Ok(0) };
        let (first, last) = (first.header().height, last.header().height);
        let longest_wait = match self.is_assigning(party) {
            true => ASSIGNED_GAP_TIMEOUT,
            false => GAP_TIMEOUT.min(self.round_length),
        };
        self.assignments().arrive(first..last.next(), member(party), Instant::now());
        let _arrival = Arrival(self, first..last.next());
        let mut accepted = self.accepted.clone();
        let in_order = async { accepted.wait_for(|it| it.next() >= first).await.is_ok() };
        if timeout(longest_wait, in_order).await.is_err() {
            let posted = self.tip.borrow().posted.height;
            return Err(Rejection::Gap { found: first, posted }.into());
        }
        let (to, answer) = oneshot::channel();
        self.commands.send(Command::Post(batches, to)).await.map_err(|_| Code::ShuttingDown)?;
        let answer = answer.await.map_err(|_| Code::ShuttingDown)?;
        if let Err(rejection) = &answer
            && !matches!(rejection, Rejection::CatchingUp | Rejection::DiskFull)
        {
            // This takes more than f faulty members, or damage to the ledger's own disk.
            tracing::error!(%rejection, "rejected a certified batch");
        }
        Ok(answer?)
    }
}
