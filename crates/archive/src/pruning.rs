//! When a node may prune: what it no longer needs, once that is proved to be kept elsewhere (X4, X10).

use std::{convert::Infallible, ops::RangeInclusive, pin::pin, time::Duration};

use futures::{StreamExt, future::ready, stream, stream::FuturesUnordered};
use larkspur_chain::Kept;
use larkspur_proof::{Committees, Header, Height};
use larkspur_store::{Proof, Reader};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use crate::{
    Archive, Archives, Chunk, Error,
    archives::require_digest,
    layout::{self, Row},
    read::CHUNKS_AHEAD,
};

/// Between two looks for files that are due.
const PERIOD: Duration = Duration::from_millis(100);
/// After a chunk has not been found, the pause doubles from the first of these to the second.
const PAUSES: [Duration; 2] = [Duration::from_millis(250), Duration::from_secs(15)];
/// One proof takes files until they have this many batches. So it is fresh, and keeps several checks busy.
const BATCHES_A_PROOF: u64 = 16 * Chunk::LEN;
/// The longest rest after one chunk, as the proof ages meanwhile.
const MAX_REST: Duration = Duration::from_secs(4);

/// The batches that a node has no more use for: those that meet the first three conditions.
#[derive(Clone, Copy, Default)]
pub struct Unneeded {
    /// They are at or below this height.
    pub settled: Height,
    /// Their log time is before this.
    pub before_log_time_ms: u64,
    /// Their ids expire before this.
    pub before_expiry_ms: u64,
    /// Who must have them before they go.
    pub keeper: Keeper,
    /// Whether the node needs the room, so that the checks are not paced.
    pub is_urgent: bool,
}

/// Who keeps the batches that a node prunes (X13).
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Keeper {
    /// The node's archives, which are checked for each file.
    #[default]
    Archives,
    /// For a node that has none to prune by: whoever [`crate::Custody`] has found to keep this much.
    Others(Kept),
    /// The stand-in, for a member whose disk is filling, whatever its archives lack (journal 1461).
    StandInAlone,
}

/// How a node checks its archives.
pub struct Checks<'a, H> {
    /// They may be none, if no [`Keeper`] will name them.
    pub archives: &'a Archives,
    /// How many of them must have a chunk.
    pub copies: usize,
    /// Gives the node's own header at a height. Until it does, that chunk is not checked.
    pub own_header: H,
}

/// The only way by which a node's log files are deleted.
pub struct PruningGate {
    stores: Vec<Reader>,
    unneeded: watch::Sender<Unneeded>,
    awaited: watch::Sender<Option<Chunk>>,
}

impl PruningGate {
    /// All of `stores` must hold the same log.
    pub fn new(stores: impl IntoIterator<Item = Reader>) -> Self {
        let (unneeded, awaited) = Default::default();
        Self { stores: Vec::from_iter(stores), unneeded, awaited }
    }

    /// Takes the place of what was released before. Does not block.
    pub fn release(&self, unneeded: Unneeded) {
        self.unneeded.send_modify(|old| {
            let Unneeded { settled, before_log_time_ms, before_expiry_ms, .. } = unneeded;
            for store in &self.stores {
                store.release(settled, before_log_time_ms, before_expiry_ms);
            }
            *old = unneeded;
        });
    }

    /// Waits until the batch with this header is unneeded, and so are ids with this expiry.
    pub async fn until_unneeded(&self, last: &Header, expiry_ms: u64) {
        let is_unneeded = |it: &Unneeded| {
            last.height <= it.settled
                && last.log_time_ms < it.before_log_time_ms
                && expiry_ms < it.before_expiry_ms
        };
        // It fails only without a sender, and `self` has that.
        _ = self.unneeded.subscribe().wait_for(is_unneeded).await;
    }

    /// The last height of the chunk that too few archives have, or else 0. Their writers ask for it (X12).
    pub fn awaited(&self) -> Height {
        self.awaited.borrow().map_or(Height(0), Chunk::last)
    }

    /// Proves the oldest files as they fall due, and so has them deleted.
    pub async fn run<F: Future<Output = Option<Header>>>(
        &self,
        checks: Checks<'_, impl Fn(Height) -> F>,
    ) -> Infallible {
        let (mut changes, mut pause) = (self.unneeded.subscribe(), PAUSES[0]);
        loop {
            let all_due = self.stores.iter().filter_map(|it| it.due(BATCHES_A_PROOF));
            let Some(due) = all_due.min_by_key(|it| *it.start()) else {
                self.awaited.send_replace(None);
                sleep(PERIOD).await;
                continue;
            };
            let unneeded = *changes.borrow_and_update();
            let prune = async {
                let (proof, is_whole) = self.prove(due, unneeded, &checks).await;
                self.stores.iter().for_each(|store| store.prune(&proof));
                if self.awaited.borrow().is_some() {
                    sleep(pause).await;
                    pause = PAUSES[1].min(pause * 2);
                } else {
                    pause = PAUSES[0];
                    sleep(if is_whole { Duration::ZERO } else { PERIOD }).await;
                }
            };
            // An archive that hangs must not hold up a disk that has begun to fill.
            tokio::select! {
                () = prune => {}
                _ = changes.wait_for(|it| it.keeper != unneeded.keeper) => {}
            }
        }
    }

    /// Proves as much of `due` as is kept elsewhere, and says whether that is all.
    async fn prove<F: Future<Output = Option<Header>>>(
        &self,
        due: RangeInclusive<Height>,
        Unneeded { settled, keeper, is_urgent, .. }: Unneeded,
        checks: &Checks<'_, impl Fn(Height) -> F>,
    ) -> (Proof, bool) {
        let (first, last) = due.into_inner();
        let (kept, awaited) = match keeper {
            Keeper::Others(kept) => (kept.of_settled(settled), None),
            Keeper::StandInAlone => (settled, None),
            Keeper::Archives => {
                // The node no longer serves what any store has pruned, so nobody could archive it again.
                let starts = self.stores.iter().filter_map(|it| Some(*it.heights()?.start()));
                let from = starts.fold(first, Height::max);
                let awaited = self.awaited.borrow().filter(|it| it.last() >= from);
                checks.last_archived(from..=last, (settled, is_urgent), awaited).await
            }
        };
        self.awaited.send_replace(awaited);
        #[expect(clippy::disallowed_methods, reason = "this is the one function that proves")]
        (Proof::new(first..=kept.min(last)), kept >= last)
    }
}

impl<F: Future<Output = Option<Header>>, H: Fn(Height) -> F> Checks<'_, H> {
    /// How far into `heights` enough archives have every chunk, and the chunk after that if they lack it.
    /// It checks nothing else while they lack the one that was `awaited`.
    async fn last_archived(
        &self,
        heights: RangeInclusive<Height>,
        (settled, is_urgent): (Height, bool),
        awaited: Option<Chunk>,
    ) -> (Height, Option<Chunk>) {
        let (first, last) = heights.into_inner();
        let check = async |chunk: Chunk| {
            let from = first.max(chunk.first());
            if chunk.last() > settled {
                return None;
            }
            let (last, began) = ((self.own_header)(chunk.last()).await?, Instant::now());
            let has = self.archives.have(self.copies, from, &last).await;
            if has && !is_urgent {
                let since_ms = (self.own_header)(from).await.map_or(u64::MAX, |it| it.log_time_ms);
                let span = Duration::from_millis(last.log_time_ms.saturating_sub(since_ms));
                sleep(rest(began.elapsed(), span)).await;
            }
            Some(has)
        };
        let mut kept = Height(first.0 - 1);
        if kept >= last {
            return (kept, None);
        }
        if let Some(chunk) = awaited
            && check(chunk).await == Some(false)
        {
            return (kept, awaited);
        }
        let chunks = stream::iter(Chunk::of(first).0..=Chunk::of(last).0).map(Chunk);
        let mut answers = pin!(chunks.map(&check).buffered(CHUNKS_AHEAD));
        while let Some(answer) = answers.next().await {
            let chunk = Chunk::of(kept.next());
            if answer != Some(true) {
                return (kept, answer.map(|_| chunk));
            }
            kept = chunk.last();
        }
        (kept, None)
    }
}

/// A round makes its files due on every node at once, so each spreads its checks out. After a chunk whose
/// check took `work`, it rests for so long that all its checks together run half of the time, unless they
/// would then go slower than twice the log. The chunk covers `span` of log time.
fn rest(work: Duration, span: Duration) -> Duration {
    let at_once = CHUNKS_AHEAD as u32;
    (work * (2 * at_once - 1)).min((span * at_once / 2).saturating_sub(work)).min(MAX_REST)
}

impl Archives {
    /// Has each [`Archive::adopt`] the node's committees.
    pub fn adopt(&self, known: &Committees) {
        self.all.iter().for_each(|archive| archive.adopt(known));
    }

    /// Whether `copies` of them have the chunk that ends with `last` intact, from the height `oldest` on.
    pub(crate) async fn have(&self, copies: usize, oldest: Height, last: &Header) -> bool {
        let from = oldest.max(Chunk::of(last.height).first());
        let checks = FuturesUnordered::new();
        for (number, archive) in self.all.iter().enumerate() {
            checks.push(async move {
                let check = archive.check_chunk(from, last);
                let Err(error) = check.await else { return true };
                tracing::warn!(archive = number, %error, "an archive lacks what is due for pruning");
                false
            });
        }
        checks.filter(|&has| ready(has)).take(copies).count().await == copies
    }
}

impl Archive {
    /// It looks for the mark before and after, as a volume may be mounted or unmounted meanwhile.
    async fn check_chunk(&self, from: Height, last: &Header) -> Result<(), Error> {
        self.require_mark().await?;
        self.check_rounds(&self.check_rows(from, last).await?).await?;
        self.require_mark().await
    }

    /// Verifies the batches from `from` to `last`, which is the node's own header at the end of that chunk.
    pub async fn check_batches(&self, from: Height, last: &Header) -> Result<(), Error> {
        self.check_rows(from, last).await.map(drop)
    }

    /// Each header names the one before, so the node's own `last` vouches for the whole chunk. Damage
    /// before `from` is no reason to keep later batches. Returns the rows from there on, of which
    /// remnants (X18) have none.
    async fn check_rows(&self, from: Height, last: &Header) -> Result<Vec<Row>, Error> {
        let (chunk, mut digest) = (Chunk::of(last.height), last.digest());
        let first = layout::row_of(from);
        let mut rows = match self.rows(chunk).await {
            Ok(rows) => rows,
            Err(lost) => {
                self.require_remnant(from, lost).await?;
                return self.check_remnants(from, last).await.map(|()| Vec::new());
            }
        };
        for row in rows.iter().rev() {
            require_digest(&row.certified.header, digest)?;
            digest = row.certified.header.parent;
        }
        self.check_length(chunk, &rows).await?;
        if first == 0 {
            self.verified_chunk(chunk).await?;
        } else {
            self.verified_rows(chunk).await?;
            let batches = self.read_bodies(chunk, rows.clone(), first..rows.len()).await?;
            batches.into_iter().try_for_each(|batch| batch.map(drop))?;
        }
        Ok(rows.split_off(first))
    }
}

/// How long a node keeps batches that it does not need. It yields to a disk that is filling.
pub struct Retention {
    configured_ms: u64,
    current_ms: u64,
    wanted_free_bytes: u64,
}

impl Retention {
    /// It tries to keep twice `min_free_bytes`, below which the node refuses new data.
    pub fn new(seconds: u64, min_free_bytes: u64) -> Self {
        let ms = seconds.saturating_mul(1_000);
        Self {
            configured_ms: ms,
            current_ms: ms,
            wanted_free_bytes: min_free_bytes.saturating_mul(2),
        }
    }

    /// Call it a few times a second, with the age of the oldest batch. While the disk is filling, each
    /// call gives up an eighth, so that little more goes than must.
    pub fn update(&mut self, free_bytes: u64, oldest_age_ms: u64) -> u64 {
        self.current_ms = match free_bytes < self.wanted_free_bytes {
            true => self.current_ms.min(oldest_age_ms) / 8 * 7,
            false => self.configured_ms,
        };
        self.current_ms
    }

    /// Whether the disk was filling at the last update.
    pub fn is_yielding(&self) -> bool {
        self.current_ms < self.configured_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn checks_take_half_of_the_time_but_keep_twice_the_pace_of_the_log() {
        let ms = Duration::from_millis;
        for (work_ms, span_ms, rest_ms) in
            [(50, 1_600, 350), (500, 1_600, 2_700), (4_000, 1_600, 0), (9_000, 32_000, 4_000)]
        {
            assert_eq!(rest(ms(work_ms), ms(span_ms)), ms(rest_ms));
        }
    }

    #[test]
    fn retention_yields_step_by_step_and_only_while_the_disk_is_filling() {
        let mut retention = Retention::new(3_600, 100);
        let kept_ms = [200, 199, 199, 200].map(|free_bytes| retention.update(free_bytes, 64_000));
        assert_eq!(kept_ms, [3_600_000, 56_000, 49_000, 3_600_000]);
    }
}
