//! Giving the ledger its archives' rounds and batches. An archive may hold the losing side of a fork,
//! so each round comes first, and says which batches to take.

use std::time::Duration;

use futures::{
    FutureExt, StreamExt, TryStreamExt,
    stream::{self, FuturesUnordered},
};
use larkspur_archive::{Archive, Chunk, Error, Fault, Object, SettlingRound};
use larkspur_proof::{Batch, ClosingProof, Committees, Header, Height};
use tokio::{
    task::spawn_blocking,
    time::{sleep, timeout},
};

use super::sources::{Sources, weight};
use crate::{
    Rejection,
    disk::DiskError,
    excerpt::Excerpt,
    service::{
        Ledger, ServiceError,
        writer::{Command, Offer},
    },
};

const CHUNKS_AHEAD: usize = 4;
/// How much longer than another an archive may take for unsettled batches.
const PATIENCE: Duration = Duration::from_secs(5);
/// Between two looks at the room on the disks.
pub(super) const ROOM_PAUSE: Duration = Duration::from_millis(100);
/// It warns each time that it has waited for room for this many pauses.
const PAUSES_A_WARNING: u64 = 100;

impl Ledger {
    pub(super) async fn feed(&self, sources: &Sources) -> Result<(), ServiceError> {
        loop {
            let tip = self.tip.borrow().clone();
            if tip.round() >= sources.round {
                return self.feed_unsettled(sources).await;
            }
            let round = sources.first(|it| it.round(tip.round().next())).await?;
            self.require_winning_side(&round).await?;
            let excerpt = Excerpt { rounds: vec![round.inbox.round.clone()], ..Excerpt::default() };
            let offer = |to| Command::Restore(Offer::from(excerpt), to);
            self.ask(offer).await.map_err(ServiceError::Refused)?;
            let inbox = |to| Command::Archived(round.inbox.clone().into(), to);
            self.ask(inbox).await.map_err(ServiceError::Refused)?;
            self.feed_settled(sources, &round).await?;
            if self.tip.borrow().round() == tip.round() {
                return Ok(());
            }
        }
    }

    /// Fails if the next round settles rivals of the unsettled batches.
    async fn require_winning_side(&self, round: &SettlingRound) -> Result<(), ServiceError> {
        let (tip, header) = (self.tip.borrow().clone(), round.header());
        let (settled, height) =
            (tip.settled_height(), tip.posted.height.min(header.settled_height));
        let follows = tip.final_round.is_none_or(|it| it.header.digest() == header.parent);
        let batches = self.batches.clone();
        if let Some(listed) = round.digest_at(height).filter(|_| follows)
            && listed != spawn_blocking(move || batches.digest(height)).await??
        {
            return Err(DiskError::LosingSide(header.round, settled).into());
        }
        Ok(())
    }

    fn posted_header(&self) -> Header {
        self.tip.borrow().posted.clone()
    }

    /// Each chunk comes from whichever archive gives it. One whose batches prove false is left out.
    async fn feed_settled(
        &self,
        sources: &Sources,
        round: &SettlingRound,
    ) -> Result<(), ServiceError> {
        let (mut sources, last) = (sources.clone(), round.header().settled_height);
        while self.posted_header().height < last {
            let (from, asked) = (self.posted_header().height.next(), sources.clone());
            let read = |chunk: Chunk| {
                let heights = (chunk.first().max(from), chunk.last().min(last));
                asked.first_with_number(move |it| read_settled(it, heights, round))
            };
            let chunks = (Chunk::of(from).0..=Chunk::of(last).0).map(Chunk);
            let mut reads = stream::iter(chunks).map(read).buffered(CHUNKS_AHEAD);
            while let Some((number, batches)) = reads.try_next().await? {
                let chunk = Chunk::of(self.posted_header().height.next());
                match self.take(batches).await {
                    Err(ServiceError::Archive(_)) if sources.archives.len() > 1 => {
                        sources.archives.remove(number);
                        sources = sources.with(sources.archives.clone());
                    }
                    taken => taken?,
                }
                // What was read ahead would leave a gap.
                if self.posted_header().height < chunk.last() {
                    break;
                }
            }
        }
        Ok(())
    }

    /// No round vouches for these, so it stops where two archives differ. It also stops before the end
    /// of an epoch, whose members the running ledger must hear first (G22f).
    async fn feed_unsettled(&self, sources: &Sources) -> Result<(), ServiceError> {
        let mut archives = sources.archives.clone();
        while self.posted_header().height < sources.height {
            let (posted, round) = (self.posted_header(), self.tip.borrow().round());
            let reads = read_from_all(&mut archives, posted.height.next()).await;
            let (mut runs, reads): (Vec<_>, Vec<_>) = reads.into_iter().map(until_failure).unzip();
            runs.retain(|run| run.first().is_some_and(|it| it.header().follows(&posted)));
            let Some(longest) = runs.iter().max_by_key(|run| run.len()) else {
                let failure = reads.into_iter().filter_map(Result::err).max_by_key(weight);
                // A writer may not have finished one of its last chunks (X1).
                let is_gap = |it: &Error| {
                    matches!(it, Error { object: Object::Headers(_), fault: Fault::Missing })
                };
                return failure.filter(|it| !is_gap(it)).map_or(Ok(()), |it| Err(it.into()));
            };
            let is_agreed = |&(at, batch): &(usize, &Batch)| {
                let mut others = runs.iter().filter_map(|run| run.get(at));
                batch.header().round() <= round
                    && ClosingProof::of(batch).is_none()
                    && others.all(|it| it.header() == batch.header())
            };
            let agreed = Vec::from_iter(
                longest.iter().enumerate().take_while(is_agreed).map(|it| it.1.clone()),
            );
            if agreed.is_empty() {
                break;
            }
            self.take(agreed).await?;
        }
        Ok(())
    }

    /// Posts the batches, if they are certified and continue the log. It waits for room (W32).
    async fn take(&self, batches: Vec<Batch>) -> Result<(), ServiceError> {
        let (mut known, mut last) = (Committees::clone(&self.committees()), self.posted_header());
        let verify = move || {
            for batch in &batches {
                let header = batch.header();
                if !header.follows(&std::mem::replace(&mut last, header.clone())) {
                    return Err(foreign(header, "it does not continue the ledger's log"));
                }
                verify_and_learn(batch, &mut known)?;
            }
            Ok(batches)
        };
        let (mut batches, mut pauses) = (spawn_blocking(verify).await??, 0_u64);
        loop {
            let taken = self.ask(|to| Command::Post(batches.clone(), to)).await;
            match taken.map_err(ServiceError::Refused)? {
                Err(Rejection::DiskFull) => pauses += 1,
                taken => return taken.map(drop).map_err(|it| ServiceError::Refused(it.into())),
            }
            if pauses.is_multiple_of(PAUSES_A_WARNING) {
                tracing::warn!(
                    "a disk is full, and pruning has made no room yet. If this lasts, grow the disk, \
                     or give the ledger's own --archive-copies and --min-free-disk-mib"
                );
            }
            sleep(ROOM_PAUSE).await;
            let posted = self.posted_header().height;
            batches.retain(|batch| batch.header().height > posted);
        }
    }
}

/// The settled batches from `first` to `last`, or those before the first that cannot be read, if any.
async fn read_settled(
    archive: &Archive,
    (first, last): (Height, Height),
    round: &SettlingRound,
) -> Result<Vec<Batch>, Error> {
    let count = (last.next().0 - first.0) as u32;
    let (batches, read) = until_failure(archive.batches(first, count).collect().await);
    match batches.last() {
        Some(last) => require_settled(archive, last.header(), round).await?,
        None => read?,
    }
    Ok(batches)
}

/// A chunk's worth from each archive. It drops those that hang after another has given some.
async fn read_from_all(
    archives: &mut Vec<Archive>,
    from: Height,
) -> Vec<Vec<Result<Batch, Error>>> {
    let (mut open, mut reads) = (FuturesUnordered::new(), Vec::new());
    for archive in std::mem::take(archives) {
        let read = archive.batches(from, Chunk::LEN as u32).collect::<Vec<_>>();
        open.push(read.map(|read| (archive, read)));
    }
    let mut patience = Duration::MAX;
    while let Ok(Some((archive, read))) = timeout(patience, open.next()).await {
        if read.first().is_some_and(Result::is_ok) {
            patience = PATIENCE;
        }
        archives.push(archive);
        reads.push(read);
    }
    reads
}

/// Verifies the batch's certificate. If it closes its epoch, `known` gains the next committee.
pub(super) fn verify_and_learn(batch: &Batch, known: &mut Committees) -> Result<(), Error> {
    let verified = known.of(batch.header()).and_then(|it| batch.certified.verify(it));
    let learn = |()| ClosingProof::of(batch).map_or(Ok(()), |it| known.learn(&it).map(drop));
    verified.and_then(learn).map_err(|error| foreign(batch.header(), error))
}

/// Fails if `round` settles another header than the archive's. A round that does not list that height
/// names its last header at least.
pub(super) async fn require_settled(
    archive: &Archive,
    header: &Header,
    round: &SettlingRound,
) -> Result<(), Error> {
    let is_settled = match round.digest_at(header.height) {
        Some(listed) => listed == header.digest(),
        None => {
            let last = archive.header(round.header().settled_height).await?;
            last.header.digest() == round.header().settled_digest
        }
    };
    if is_settled { Ok(()) } else { Err(foreign(header, "another header is settled")) }
}

pub(super) fn foreign(header: &Header, why: impl std::fmt::Display) -> Error {
    let fault = Fault::Foreign(format!("at height {}, {why}", header.height));
    Error { object: Object::Headers(Chunk::of(header.height)), fault }
}

fn until_failure(reads: Vec<Result<Batch, Error>>) -> (Vec<Batch>, Result<(), Error>) {
    let mut batches = Vec::new();
    let read = reads.into_iter().try_for_each(|read| read.map(|batch| batches.push(batch)));
    (batches, read)
}
