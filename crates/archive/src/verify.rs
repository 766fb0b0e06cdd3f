//! Checking a range of an archive against the committee file, and any closing proofs (X6).

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use larkspur_chain::Validator;
use larkspur_proof::{Batch, Committees, Digest, FinalRound, Header, Height, Round, RoundHeader};

use crate::{
    Archive, Chunk, Error, Fault, Object,
    error::About,
    layout::{Row, SettlingRound},
    read::CHUNKS_AHEAD,
};

/// So many chunks beyond the end are looked for one by one. That is over five minutes of the fastest
/// log, so a longer gap shows in the age of the last batch.
const CHUNKS_BEYOND: u64 = 512;
const PROBES_AT_ONCE: usize = 32;

/// What [`Archive::verify`] found to be good.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    /// How many batches verified.
    pub batches: u64,
    /// How many transactions they have.
    pub transactions: u64,
    /// The length of their data.
    pub bytes: u64,
    /// The last of their headers.
    pub last: Option<Header>,
    /// How many rounds verified.
    pub rounds: u64,
    /// The last of them, which names those before it. On Ethereum, check it against a node.
    pub last_round: Option<FinalRound>,
    /// The last of their heights that a final round settles.
    pub settled: Option<Height>,
    /// How many faults were found. Unless it is 0, the range is not whole.
    pub faults: u64,
}

impl Archive {
    /// Checks the heights from `from` to `to`, or to the archive's end, and the rounds that settle them.
    /// It passes each fault to `found` and goes on. It fails only if the store cannot be reached.
    pub async fn verify(
        &self,
        from: Height,
        to: Option<Height>,
        found: impl FnMut(&Error),
    ) -> Result<Report, Error> {
        // It forgets the closing proofs that earlier calls have read, so that it checks them too.
        let archive = &Self::new(self.store.clone(), Committees::clone(&self.given));
        let mut check = Check::new(archive, found);
        let head = check.note(archive.head().await)?;
        let head_height = head.as_ref().map_or(Height(0), |it| it.certified.header.height);
        // Rounds first, so that a running writer has stored all the chunks that absorb them.
        check.last_round =
            archive.last_round(head.as_ref().map_or(Round(0), |it| it.round)).await?;
        let from = from.max(Height(1));
        let (whole_to, end) = match to {
            Some(to) => (head_height, to),
            None => check.find_end(head_height).await?,
        };
        let heights = from..=to.unwrap_or(end.max(from));

        let chunks = stream::iter(Chunk::of(from).0..=Chunk::of(*heights.end()).0).map(Chunk);
        let read = async |chunk| (chunk, archive.verified_chunk(chunk).await);
        let (mut chunks, mut next) = (chunks.map(read).buffered(CHUNKS_AHEAD), Chunk::of(from));
        while let Some((chunk, batches)) = chunks.next().await {
            let may_be_unwritten = chunk.first() > whole_to;
            if let Err(Error { object: Object::Headers(_), fault: Fault::Missing }) = batches
                && may_be_unwritten
                && to.is_none()
                && chunk > Chunk::of(from)
            {
                break;
            }
            next = chunk.next();
            let Some(batches) = check.note(batches)? else {
                if may_be_unwritten {
                    break;
                }
                check.chain = None;
                continue;
            };
            for (batch, bytes) in
                batches.iter().filter(|it| heights.contains(&it.0.header().height))
            {
                check.batch(batch, *bytes).await?;
                let claimed = head.as_ref().map(|it| &it.certified.header);
                if claimed
                    .is_some_and(|it| it.height == batch.header().height && it != batch.header())
                {
                    check.fault(Fault::foreign("it is on another chain").of(Object::Head));
                }
            }
        }
        while to.is_none() && check.report.last.is_some() && check.read_round().await? {}
        // A round is written only after the chunk that absorbs it (X5).
        let last = check.report.last.as_ref().filter(|it| it.height.next() == next.first());
        if to.is_none() && last.is_some_and(|it| it.round() < check.last_round) {
            check.fault(Fault::Missing.of(Object::Headers(next)));
        }
        // Rounds may lag, but only a head that reaches `to` tells that from a copy that was cut short.
        if to > Some(head_height) {
            check.require_absorbed_rounds();
        }
        Ok(check.report)
    }

    /// A chunk's headers, with their certificates and any closing proof checked.
    pub(crate) async fn verified_rows(&self, chunk: Chunk) -> Result<Vec<Row>, Error> {
        let rows = self.rows(chunk).await?;
        let epochs = rows.iter().filter_map(|row| row.certified.header.epoch_of_child());
        self.learn_committee(epochs.map(|(epoch, _)| epoch).max().unwrap_or(0)).await?;
        // The caller's closing proofs must not hide that the archive lacks its own.
        for row in rows.iter().filter(|row| row.certified.header.closes_epoch()) {
            self.learn_closing(row.certified.header.epoch).await?;
        }
        let verify = move |archive: &Self| {
            rows.iter().try_for_each(|it| archive.verify_certificate(&it.certified)).map(|()| rows)
        };
        self.off_thread(verify).await.map_err(Fault::foreign).about(Object::Headers(chunk))
    }

    /// Checks all that needs no other chunk. Each batch comes with the length of its data.
    pub async fn verified_chunk(&self, chunk: Chunk) -> Result<Vec<(Batch, u32)>, Error> {
        let (rows, object) = (self.verified_rows(chunk).await?, Object::Batches(chunk));
        let mut bodies = self.contents(object).await?;
        let verify = move |_: &Self| {
            if rows.iter().map(|row| row.body_bytes as usize).sum::<usize>() != bodies.len() {
                return Err(Fault::foreign("its length is not what its headers list").of(object));
            }
            let batches = rows.iter().map(|row| {
                let batch = row.batch(bodies.split_to(row.body_bytes as usize)).about(object)?;
                Ok((batch, row.body_bytes))
            });
            batches.collect()
        };
        self.off_thread(verify).await
    }
}

/// Walks the batches and the rounds side by side, and holds one round at a time.
struct Check<'a, F> {
    archive: &'a Archive,
    found: F,
    report: Report,
    /// `None` before the first batch, and after a fault.
    chain: Option<Validator>,
    /// The last round that is known to have been written.
    last_round: Round,
    /// The round to read next. It is `None` before the first batch, and after the archive's last round.
    next_round: Option<Round>,
    /// The round after the archive's last, once that has been looked for.
    unwritten: Option<Round>,
    /// The newest round that verified.
    round: Option<SettlingRound>,
    /// The digests of the rounds that have been read, until the log absorbs them.
    unabsorbed: BTreeMap<Round, Digest>,
}

impl<'a, F: FnMut(&Error)> Check<'a, F> {
    fn new(archive: &'a Archive, found: F) -> Self {
        let (report, chain, last_round, next_round, round, unabsorbed) = Default::default();
        let unwritten = None;
        Self { archive, found, report, chain, last_round, next_round, unwritten, round, unabsorbed }
    }

    /// Looks beyond the head, which may be old. Returns the height up to which no chunk can be on its
    /// way any more (X1), and the last height that the archive has.
    async fn find_end(&mut self, head: Height) -> Result<(Height, Height), Error> {
        let found = self.archive.search(head.0 / Chunk::LEN, |it| Object::Headers(Chunk(it)));
        let mut end = found.await?.map_or(head, |it| Chunk(it).last());
        let (archive, next) = (self.archive, end.0 / Chunk::LEN);
        let probe = |chunk| async move {
            archive.has(Object::Headers(chunk)).await.map(|has| has.then(|| chunk.last()))
        };
        let chunks = stream::iter(next..next + CHUNKS_BEYOND).map(Chunk);
        let mut probes = chunks.map(probe).buffered(PROBES_AT_ONCE);
        while let Some(last) = probes.try_next().await? {
            end = last.unwrap_or(end);
        }
        Ok((head.max(Height(end.0.saturating_sub(Chunk::WRITTEN_AT_ONCE * Chunk::LEN))), end))
    }

    /// Reports each round beyond the archive's last that the batches absorb.
    fn require_absorbed_rounds(&mut self) {
        let absorbed = self.report.last.as_ref().map_or(Round(0), Header::round);
        let read = self.report.last_round.as_ref().map_or(Round(0), |it| it.header.round);
        let first = self.unwritten.unwrap_or(self.last_round.max(read).next());
        for round in (first.0..=absorbed.0).map(Round) {
            self.fault(Fault::Missing.of(Object::Round(round)));
        }
    }

    fn fault(&mut self, error: Error) {
        self.report.faults += 1;
        (self.found)(&error);
    }

    /// Turns a fault into `None`, unless it is the store's.
    fn note<T>(&mut self, result: Result<T, Error>) -> Result<Option<T>, Error> {
        match result {
            Ok(value) => return Ok(Some(value)),
            Err(error @ Error { fault: Fault::Unavailable(_), .. }) => return Err(error),
            Err(error) => self.fault(error),
        }
        Ok(None)
    }

    async fn batch(&mut self, batch: &Batch, bytes: u32) -> Result<(), Error> {
        let (header, committee) = (batch.header(), &*self.archive.committee(batch.header().epoch));
        let chain = self.chain.get_or_insert_with(|| Validator::after(committee, None));
        if let Err(discontinuity) = chain.extend(committee, batch) {
            *chain = Validator::after(committee, Some(batch));
            let why = format!("at height {}, {discontinuity}", header.height);
            self.fault(Fault::Foreign(why).of(Object::Headers(Chunk::of(header.height))));
        }
        if self.report.last.is_none() {
            // No round settles a header of the segment that it opens, or of a later one.
            self.next_round = Some(header.round().max(Round(1)));
        }
        let is_unsettled = |it: &SettlingRound| it.header().settled_height < header.height;
        while self.round.as_ref().is_none_or(is_unsettled) && self.read_round().await? {}
        self.compare_with_rounds(header);
        self.report.batches += 1;
        self.report.transactions += batch.entries.live().count() as u64;
        self.report.bytes += u64::from(bytes);
        self.report.last = Some(header.clone());
        Ok(())
    }

    fn compare_with_rounds(&mut self, header: &Header) {
        if self.unabsorbed.remove(&header.round()).is_some_and(|digest| digest != header.inbox) {
            let why = format!("height {} absorbs another round of that number", header.height);
            self.fault(Fault::Foreign(why).of(Object::Round(header.round())));
        }
        let Some(round) = &self.round else { return };
        let RoundHeader { round: number, settled_height, settled_digest, .. } = *round.header();
        let last = (header.height == settled_height).then_some(settled_digest);
        match last.or(round.digest_at(header.height)) {
            Some(digest) if digest == header.digest() => self.report.settled = Some(header.height),
            Some(_) => {
                // A fork differs at every later height too, so the rounds have no more to tell.
                (self.round, self.next_round) = (None, None);
                let why = format!("round {number} settles another header at {}", header.height);
                self.fault(Fault::Foreign(why).of(Object::Headers(Chunk::of(header.height))));
            }
            None => {}
        }
    }

    /// Reads the next round. Returns false if there is none.
    async fn read_round(&mut self) -> Result<bool, Error> {
        let Some(number) = self.next_round.take() else { return Ok(false) };
        let read = self.archive.round(number).await;
        if number > self.last_round && matches!(read, Err(Error { fault: Fault::Missing, .. })) {
            self.unwritten = Some(number);
            return Ok(false);
        }
        let Some(round) = self.note(read)? else {
            self.next_round = (number < self.last_round).then(|| number.next());
            return Ok(true);
        };
        let previous = self.round.as_ref().map(SettlingRound::header);
        let expected = match previous.filter(|it| it.round.next() == number) {
            Some(it) => Some((it.digest(), it.settled_height.0, it.settled_root)),
            None => (number == Round(1)).then(Default::default),
        };
        let found = (round.header().parent, round.before.count(), round.before.root());
        if expected.is_some_and(|(parent, count, _)| parent == found.0 && count < found.1) {
            self.fault(Fault::partial_round().of(Object::Round(number)));
        } else if expected.is_some_and(|expected| expected != found) {
            self.fault(
                Fault::foreign("it does not follow the round before").of(Object::Round(number)),
            );
        }
        self.unabsorbed.insert(number, round.header().digest());
        self.report.last_round = Some(round.inbox.round.clone());
        (self.round, self.next_round) = (Some(round), Some(number.next()));
        self.report.rounds += 1;
        Ok(true)
    }
}
