//! When a node may prune: what it no longer needs, once its archives have that (X4, X10).

use std::{
    collections::BTreeSet, convert::Infallible, path::Path, pin::pin, sync::Arc, time::Duration,
};

use futures::{FutureExt, StreamExt, future::ready, stream, stream::FuturesUnordered};
use larkspur_proof::{Committees, Header, Height};
use tokio::{
    sync::{Semaphore, watch},
    time::{Instant, sleep},
};

use crate::{
    Archive, Archives, Chunk, Error, Fault, Object,
    archives::require_digest,
    layout::{self, Row},
    note::Note,
    read::CHUNKS_AHEAD,
};

/// After a chunk has not been found, the pause doubles from the first of these to the second.
const PAUSES: [Duration; 2] = [Duration::from_millis(250), Duration::from_secs(15)];
/// A store may show a chunk for a moment and then lose it. So it must be found twice, this far apart.
pub(crate) const SECOND_LOOK: Duration = Duration::from_secs(1);
/// How many chunks may wait for their second look. In each [`SECOND_LOOK`], no more are confirmed.
const CHUNKS_BETWEEN_LOOKS: usize = 64;

/// The batches that a node has no more use for: those that meet all of these.
#[derive(Clone, Copy, Default)]
pub struct Unneeded {
    /// They are at or below this height.
    pub settled: Height,
    /// Their log time is before this.
    pub before_log_time_ms: u64,
    /// Their ids expire before this.
    pub before_expiry_ms: u64,
}

/// Passes on what is unneeded to a store, as far as that is confirmed to be archived.
pub struct PruningGate {
    prune: Box<dyn Fn(Unneeded) + Send + Sync>,
    state: watch::Sender<State>,
    /// The last height that is confirmed, for the next start.
    note: Note,
}

#[derive(Default)]
struct State {
    unneeded: Unneeded,
    /// The last height that is confirmed, and a log time that only batches up to it are before.
    confirmed: Height,
    confirmed_before_ms: u64,
    /// The last height of each chunk that too few archives have. Only a few are looked for at once.
    missed: BTreeSet<Height>,
}

impl PruningGate {
    /// A log file goes only with its last chunk. So after a chunk was missed for this long, the node looks
    /// again for all that it still keeps. A chunk that is due before it is written is missed for less.
    pub const LONG_MISS: Duration = Duration::from_secs(10);

    /// Without an archive, it passes everything on at once. `prune` must not block.
    pub fn new(has_archive: bool, prune: impl Fn(Unneeded) + Send + Sync + 'static) -> Self {
        let confirmed_before_ms = if has_archive { 0 } else { u64::MAX };
        let state = watch::Sender::new(State { confirmed_before_ms, ..State::default() });
        Self { prune: Box::new(prune), state, note: Note::default() }
    }

    /// Has [`Self::run`] note in this directory how far it has got.
    #[must_use]
    pub fn remembered_in(self, dir: &Path) -> Self {
        Self { note: Note(vec![dir.join("archived-height")]), ..self }
    }

    /// Takes the place of what was released before.
    pub fn release(&self, unneeded: Unneeded) {
        self.update(|state| state.unneeded = unneeded);
    }

    /// Waits until the batch with this header is unneeded.
    pub async fn until_due(&self, last: &Header) {
        let is_due = |State { unneeded, .. }: &State| {
            last.height <= unneeded.settled && last.log_time_ms < unneeded.before_log_time_ms
        };
        // It fails only without a sender, and `self` has that.
        _ = self.state.subscribe().wait_for(is_due).await;
    }

    /// Waits until ids with this expiry are unneeded.
    pub async fn until_expired(&self, expiry_ms: u64) {
        _ = self.state.subscribe().wait_for(|it| expiry_ms < it.unneeded.before_expiry_ms).await;
    }

    /// Notes that every batch of the store up to `last` is archived.
    pub fn confirm(&self, last: &Header) {
        self.update(|it| {
            it.missed.retain(|&height| height > last.height);
            if last.height > it.confirmed {
                (it.confirmed, it.confirmed_before_ms) = (last.height, last.log_time_ms + 1);
            }
        });
    }

    /// The last height that is confirmed.
    pub fn confirmed(&self) -> Height {
        self.state.borrow().confirmed
    }

    /// Whether [`Self::run`] waits for a chunk that too few archives have.
    pub fn is_held_up(&self) -> bool {
        self.awaited() > Height(0)
    }

    /// The last height of the first chunk that too few archives have, or else 0. Their writers ask for it (X12).
    pub fn awaited(&self) -> Height {
        self.state.borrow().missed.first().copied().unwrap_or_default()
    }

    fn update(&self, update: impl FnOnce(&mut State)) {
        self.state.send_modify(|state| {
            update(state);
            let before_log_time_ms =
                state.unneeded.before_log_time_ms.min(state.confirmed_before_ms);
            (self.prune)(Unneeded { before_log_time_ms, ..state.unneeded });
        });
    }

    /// Confirms each chunk from that of the log's `oldest` height on, once it is due and `copies` archives
    /// have it at two looks in a row. That is late, because a store may forget what it once showed.
    pub async fn run<F: Future<Output = Option<Header>>>(
        &self,
        (archives, copies): (&Archives, usize),
        oldest: impl Fn() -> Height,
        own_header: impl Fn(Height) -> F,
        reads_whole: impl Fn(Chunk) -> bool,
    ) -> Infallible {
        let (oldest, own_header, reads_whole) = (&oldest, &own_header, &reads_whole);
        // Only the first few chunks that have yet to be found are looked for, and only a few are in memory.
        let [searches, reads] = &[(); 2].map(|()| Arc::new(Semaphore::new(CHUNKS_AHEAD)));
        let take_turn =
            |chunk| searches.clone().acquire_owned().map(move |it| (Chunk(chunk), it.ok()));
        // Gives nothing if the looks must begin again at the start of the log.
        let find = |(chunk, mut search): (Chunk, Option<_>)| async move {
            let is_settled = |state: &State| chunk.last() <= state.unneeded.settled;
            _ = self.state.subscribe().wait_for(is_settled).await;
            let (mut pause, mut was_found, mut first_miss) = (PAUSES[0], false, None);
            loop {
                if let Some(last) = own_header(chunk.last()).await {
                    self.until_due(&last).await;
                    let _read = reads.acquire().await;
                    let (from, began) = (oldest().min(last.height), Instant::now());
                    if !archives.have(copies, (from, &last), reads_whole(chunk)).await {
                        (was_found, first_miss) = (false, first_miss.or(Some(began)));
                        self.update(|state| _ = state.missed.insert(last.height));
                    } else if std::mem::replace(&mut was_found, true) {
                        let is_long = first_miss.is_some_and(|it| it.elapsed() >= Self::LONG_MISS);
                        return (!is_long).then_some((last, first_miss.is_some()));
                    } else {
                        drop(search.take());
                        pause = SECOND_LOOK;
                    }
                } else if oldest() > chunk.last() {
                    // The store was still deleting what had been confirmed before.
                    return None;
                }
                sleep(pause).await;
                pause = PAUSES[1].min(pause * 2);
            }
        };
        let confirm = async {
            let mut next = self.first_unconfirmed(oldest()).await;
            loop {
                let chunks = stream::iter(next.0..).then(take_turn);
                let mut found = pin!(chunks.map(find).buffered(CHUNKS_BETWEEN_LOOKS));
                while let Some(found) = found.next().await {
                    let Some((last, was_missed)) = found else {
                        next = self.first_unconfirmed(oldest()).await;
                        break;
                    };
                    if last.height > self.confirmed() {
                        self.note.write(last.height.0.to_be_bytes().into()).await;
                    }
                    self.confirm(&last);
                    next = next.next();
                    // What was found behind it may have been lost since.
                    if was_missed {
                        break;
                    }
                }
            }
        };
        tokio::select! {
            never = confirm => never,
            never = archives.note_identities() => never,
        }
    }

    /// The chunk of the log's `oldest` height, unless that has been confirmed and pruned in part. It may be
    /// that nobody can write such a chunk again, so to check it anew could only stop pruning for good.
    pub async fn first_unconfirmed(&self, oldest: Height) -> Chunk {
        let (chunk, noted) = (Chunk::of(oldest), self.note.read().await.unwrap_or_default());
        let confirmed =
            Height(noted.try_into().map_or(0, u64::from_be_bytes)).max(self.confirmed());
        if oldest > chunk.first() && confirmed >= chunk.last() { chunk.next() } else { chunk }
    }
}

impl Archives {
    /// Has each [`Archive::adopt`] the node's committees.
    pub fn adopt(&self, known: &Committees) {
        self.all.iter().for_each(|archive| archive.adopt(known));
    }

    /// Whether `copies` of them have the chunk that ends with `last`, from the height `oldest` on.
    pub(crate) async fn have(
        &self,
        copies: usize,
        (oldest, last): (Height, &Header),
        reads_whole: bool,
    ) -> bool {
        let from = oldest.max(Chunk::of(last.height).first());
        let checks = FuturesUnordered::new();
        for (number, archive) in self.all.iter().enumerate() {
            checks.push(async move {
                let check = async {
                    let marker = archive.check_identity().await;
                    let rows = archive.check_rows(from, last, reads_whole).await?;
                    archive.check_rounds(&rows).await?;
                    // A volume may have been mounted or unmounted meanwhile.
                    let is_same = marker? == archive.check_identity().await?;
                    is_same.then_some(()).ok_or(Fault::Missing.of(Object::Head))
                };
                let Err(error) = check.await else { return true };
                tracing::warn!(archive = number, %error, "an archive lacks what is due for pruning");
                false
            });
        }
        checks.filter(|&has| ready(has)).take(copies).count().await == copies
    }
}

impl Archive {
    /// Verifies the batches from `from` to `last`, which is the node's own header at the end of that chunk.
    pub async fn check_batches(&self, from: Height, last: &Header) -> Result<(), Error> {
        self.check_rows(from, last, true).await.map(drop)
    }

    /// Each header names the one before, so the node's own `last` vouches for the whole chunk. Damage
    /// before `from` is no reason to keep later batches. Returns the rows from there on.
    async fn check_rows(
        &self,
        from: Height,
        last: &Header,
        reads_data: bool,
    ) -> Result<Vec<Row>, Error> {
        let (chunk, mut digest) = (Chunk::of(last.height), last.digest());
        let first = layout::row_of(from);
        let mut rows = self.rows(chunk).await?;
        for row in rows.iter().rev() {
            require_digest(&row.certified.header, digest)?;
            digest = row.certified.header.parent;
        }
        self.check_length(chunk, &rows).await?;
        if reads_data && first == 0 {
            self.verified_chunk(chunk).await?;
        } else if reads_data {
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
    fn retention_yields_step_by_step_and_only_while_the_disk_is_filling() {
        let mut retention = Retention::new(3_600, 100);
        let kept_ms = [200, 199, 199, 200].map(|free_bytes| retention.update(free_bytes, 64_000));
        assert_eq!(kept_ms, [3_600_000, 56_000, 49_000, 3_600_000]);
    }
}
