//! Reading objects. Nothing that the store says is believed, not even a length.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use futures::{
    StreamExt, TryStreamExt,
    future::try_join_all,
    stream,
    stream::{BoxStream, FuturesUnordered},
};
use larkspur_api::{Code, Refusal};
use larkspur_proof::{
    Batch, CertifiedHeader, ClosingProof, Committees, Error as Flaw, FinalRound, Header, Height,
    Round, codec::Codec,
};
use object_store::ObjectStoreExt;

use crate::{
    Archive, Chunk, Error, Fault, Head, Object,
    error::{About, is_io_error},
    layout::{self, Row, SettlingRound},
};

/// How many chunks a reader fetches and checks at once.
pub(crate) const CHUNKS_AHEAD: usize = 4;
/// A search reaches 2^30 objects ahead, which is twenty years of chunks.
const SEARCH_BITS: u32 = 30;
/// A file that opens, and then fails so many reads in a row, has a bad sector.
const READ_ATTEMPTS: usize = 3;

impl Archive {
    /// How far the archive says that it reaches. The header's certificate is verified.
    pub async fn head(&self) -> Result<Head, Error> {
        let contents = self.contents(Object::Head).await?;
        let head = Head::from_bytes(contents).map_err(Fault::foreign).about(Object::Head)?;
        self.learn_committee(head.certified.header.epoch).await?;
        self.verify_certificate(&head.certified).map_err(Fault::foreign).about(Object::Head)?;
        if head.round > head.certified.header.round() {
            return Err(Fault::foreign("its header has not absorbed its round").of(Object::Head));
        }
        Ok(head)
    }

    /// Whether the store has anything under this name.
    pub async fn has(&self, object: Object) -> Result<bool, Error> {
        match self.store.head(&object.path()).await.about(object) {
            Err(Error { fault: Fault::Missing, .. }) => Ok(false),
            found => found.map(|_| true),
        }
    }

    /// The last chunk that has headers, since the head may be old or missing. It is at least `known`.
    /// It fails if those headers are another network's.
    pub async fn last_chunk(&self, known: Option<Chunk>) -> Result<Option<Chunk>, Error> {
        let from = known.map_or(0, |it| it.next().0);
        let found = self.search(from, |it| Object::Headers(Chunk(it))).await?.map(Chunk);
        let Some(last) = found else { return Ok(known) };
        match self.rows(last).await {
            Err(error) if !error.fault.is_repairable() => Err(error),
            _ => Ok(found),
        }
    }

    /// The last round that has an object. It is at least `known`.
    pub async fn last_round(&self, known: Round) -> Result<Round, Error> {
        Ok(self.search(known.next().0, |it| Object::Round(Round(it))).await?.map_or(known, Round))
    }

    /// One archive's part of [`crate::Archives::list_rounds`].
    pub(crate) async fn list_rounds(&self, near: Option<Round>) -> Result<Vec<Round>, Error> {
        let object = Object::Round(near.unwrap_or_default());
        let directory = object.path().parts().take(if near.is_some() { 2 } else { 1 }).collect();
        let listed = self.store.list_with_delimiter(Some(&directory)).await.about(object)?;
        let paths = listed.objects.iter().map(|it| &it.location).chain(&listed.common_prefixes);
        Ok(paths.filter_map(Object::round_at).collect())
    }

    /// The highest number from `from` on whose object it finds. It probes at doubling distances, and
    /// goes on from the furthest hit, so a gap does not end the search.
    pub(crate) async fn search(
        &self,
        mut from: u64,
        name: fn(u64) -> Object,
    ) -> Result<Option<u64>, Error> {
        let mut last = None;
        // That is enough for any honest store.
        for _ in 0..SEARCH_BITS {
            let distances = (0..4).chain((2..SEARCH_BITS).map(|bit| 1 << bit));
            let numbers = Vec::from_iter(distances.map(|it| from.saturating_add(it)));
            let hits = try_join_all(numbers.iter().map(|&it| self.has(name(it)))).await?;
            let Some(furthest) = hits.iter().rposition(|&hit| hit) else { break };
            (last, from) = (Some(numbers[furthest]), numbers[furthest].saturating_add(1));
        }
        Ok(last)
    }

    /// `count` batches from `from` on, or those before the first that cannot be read and then why.
    /// Their data is checked against their headers. **Their certificates are not checked.**
    pub fn batches(&self, from: Height, count: u32) -> BoxStream<'static, Result<Batch, Error>> {
        let (archive, from) = (self.clone(), from.max(Height(1)));
        let end = from.plus(count.into());
        let chunks = (Chunk::of(from).0..).map(Chunk);
        let read = move |chunk: Chunk| {
            let row = |height: Height| height.0.saturating_sub(chunk.first().0).min(Chunk::LEN);
            archive.clone().read_rows(chunk, row(from) as usize..row(end) as usize)
        };
        let mut has_failed = false;
        stream::iter(chunks.take_while(move |chunk| chunk.first().max(from) < end))
            .map(read)
            .buffered(CHUNKS_AHEAD)
            .map_ok(stream::iter)
            .try_flatten()
            .take_while(move |read| {
                std::future::ready(!std::mem::replace(&mut has_failed, read.is_err()))
            })
            .boxed()
    }

    /// The header at `height`, which is above 0. **Its certificate is not checked.**
    pub async fn header(&self, height: Height) -> Result<Arc<CertifiedHeader>, Error> {
        match self.rows(Chunk::of(height)).await {
            Ok(mut rows) => Ok(rows.swap_remove(layout::row_of(height)).certified),
            Err(lost) => {
                self.require_remnant(height, lost).await?;
                Ok(self.remnant(height).await?.certified)
            }
        }
    }

    /// A chunk's headers. **Nothing shows that they are certified.**
    pub async fn headers(&self, chunk: Chunk) -> Result<Vec<Header>, Error> {
        Ok(self.rows(chunk).await?.iter().map(|row| row.certified.header.clone()).collect())
    }

    /// If the chunk's headers are lost, it reads the remnants (X18), or else its bodies by another
    /// archive's headers (X16).
    async fn read_rows(
        self,
        chunk: Chunk,
        selected: Range<usize>,
    ) -> Result<Vec<Result<Batch, Error>>, Error> {
        let lost = match self.rows(chunk).await {
            Ok(rows) => return self.read_bodies(chunk, rows, selected).await,
            Err(error) if error.fault.is_repairable() => error,
            Err(error) => return Err(error),
        };
        let height = |row: usize| chunk.first().plus(row as u64);
        let Err(lost) = self.require_remnant(height(selected.start), lost).await else {
            return Ok(stream::iter(selected)
                .then(|row| self.remnant(height(row)))
                .collect()
                .await);
        };
        if !lost.fault.is_repairable()
            || self.others.is_empty()
            || !self.has(Object::Batches(chunk)).await?
        {
            return Err(lost);
        }
        let mut others = FuturesUnordered::from_iter(self.others.iter().map(|it| it.rows(chunk)));
        while let Some(rows) = others.next().await {
            let Ok(rows) = rows else { continue };
            match self.read_bodies(chunk, rows, selected.clone()).await {
                Ok(batches) if batches.first().is_some_and(Result::is_ok) => return Ok(batches),
                Err(error) if !error.fault.is_repairable() => return Err(error),
                // The other may have another side of a fork.
                _ => {}
            }
        }
        Err(lost)
    }

    /// It fetches only the selected bodies, so damage to one batch costs no other.
    pub(crate) async fn read_bodies(
        &self,
        chunk: Chunk,
        rows: Vec<Row>,
        selected: Range<usize>,
    ) -> Result<Vec<Result<Batch, Error>>, Error> {
        let (object, range) = (Object::Batches(chunk), layout::body_range(&rows, selected.clone()));
        let mut bodies = match self.store.get_range(&object.path(), range).await.about(object) {
            Err(Error { fault: Fault::Unavailable(error), .. }) if is_io_error(&error) => {
                return Err(unreadable(object));
            }
            // A store refuses a range beyond an object's end.
            Err(error @ Error { fault: Fault::Unavailable(_), .. }) => {
                let cut = self.check_length(chunk, &rows).await.err();
                return Err(cut.filter(|it| it.fault.is_repairable()).unwrap_or(error));
            }
            read => read?,
        };
        let decode = move |row: &Row| {
            let body = bodies.split_to(bodies.len().min(row.body_bytes as usize));
            row.batch(body).about(object)
        };
        Ok(self.off_thread(move |_| rows[selected].iter().map(decode).collect()).await)
    }

    /// Fails unless the chunk's batches have the length that `rows` list.
    pub(crate) async fn check_length(&self, chunk: Chunk, rows: &[Row]) -> Result<(), Error> {
        let object = Object::Batches(chunk);
        if self.store.head(&object.path()).await.about(object)?.size != layout::batches_bytes(rows)
        {
            return Err(Fault::damaged("its length is not what its headers list").of(object));
        }
        Ok(())
    }

    /// Takes over the committees that the node has verified, so that no read of a later epoch needs the
    /// archive's own closing proofs, which may be lost or in cold storage.
    pub fn adopt(&self, known: &Committees) {
        let mut committees = self.committees.write();
        if known.rivals().is_none() && known.newest().epoch() > committees.newest().epoch() {
            committees.clone_from(known);
        }
    }

    /// Follows the archive's closing proofs until the committee of `epoch` is known.
    pub(crate) async fn learn_committee(&self, epoch: u64) -> Result<(), Error> {
        loop {
            let known = self.committee(epoch).epoch();
            if known >= epoch {
                return Ok(());
            }
            self.learn_closing(known).await?;
        }
    }

    /// Verifies the archive's closing proof of `epoch`, whose committee must be known.
    pub(crate) async fn learn_closing(&self, epoch: u64) -> Result<(), Error> {
        let proof = self.closing_proof(epoch).await?;
        let learn = move |archive: &Self| archive.committees.write().learn(&proof).map(drop);
        self.off_thread(learn).await.map_err(Fault::foreign).about(Object::Epoch(epoch))
    }

    /// The closing proof of `epoch`. **It is not verified.**
    pub async fn closing_proof(&self, epoch: u64) -> Result<ClosingProof, Error> {
        let object = Object::Epoch(epoch);
        let proof = ClosingProof::from_bytes(self.contents(object).await?);
        let proof = proof.map_err(Fault::foreign).about(object)?;
        if proof.header().epoch != epoch {
            return Err(Fault::foreign("it closes another epoch").of(object));
        }
        Ok(proof)
    }

    /// A chunk's headers, whose certificates are not verified.
    pub(crate) async fn rows(&self, chunk: Chunk) -> Result<Vec<Row>, Error> {
        let object = Object::Headers(chunk);
        layout::rows(chunk, self.contents(object).await?).about(object)
    }

    /// A round that the stand-in signed, with the digests that it commits to. **On Ethereum, the
    /// caller must check it against a node.**
    pub async fn round(&self, round: Round) -> Result<SettlingRound, Error> {
        let stored = self.unverified_round(round).await?;
        match self.verify_round(&stored.inbox.round).await? {
            Ok(()) | Err(Flaw::NeedsChain) => Ok(stored),
            Err(error) => Err(Fault::foreign(error).of(Object::Round(round))),
        }
    }

    /// The verdict on the ledger's signature, once the closing proofs that its key needs have been read.
    pub(crate) async fn verify_round(&self, round: &FinalRound) -> Result<Result<(), Flaw>, Error> {
        loop {
            let newest = self.committee(u64::MAX);
            let verdict = round.verify(&newest);
            if verdict != Err(Flaw::UnknownLedgerKey) {
                return Ok(verdict);
            }
            match self.learn_closing(newest.epoch()).await {
                Err(Error { fault: Fault::Missing, .. }) => return Ok(verdict),
                learnt => learnt?,
            }
        }
    }

    /// A round with the digests that it commits to. **Nothing shows that the ledger closed it.**
    pub async fn unverified_round(&self, round: Round) -> Result<SettlingRound, Error> {
        self.decode_round(round, self.contents(Object::Round(round)).await?).await
    }

    /// The same for a node's private copy, in which a round may have any length.
    pub async fn private_round(&self, round: Round) -> Result<SettlingRound, Error> {
        self.decode_round(round, self.contents_up_to(Object::Round(round), u64::MAX).await?).await
    }

    /// Reads and verifies the rounds that are absorbed from `from` to the end of its chunk. Without
    /// those, no ledger can be restored beyond the chunk. Nor can it beyond remnants, so they need none.
    pub async fn check_rounds_from(&self, from: Height) -> Result<(), Error> {
        match self.rows(Chunk::of(from)).await {
            Ok(rows) => self.check_rounds(&rows[layout::row_of(from)..]).await,
            Err(lost) => self.require_remnant(from, lost).await,
        }
    }

    pub(crate) async fn check_rounds(&self, rows: &[Row]) -> Result<(), Error> {
        let mut checked = Round(0);
        // The batch that absorbs a round is one of those at the start of its segment.
        for header in rows.iter().map(|it| &it.certified.header).filter(|it| it.first.offset == 0) {
            let round = header.round();
            if std::mem::replace(&mut checked, round) != round
                && self.round(round).await?.header().digest() != header.inbox
            {
                let why = format!("height {} absorbs another round of that number", header.height);
                return Err(Fault::Foreign(why).of(Object::Round(round)));
            }
        }
        Ok(())
    }

    async fn decode_round(&self, round: Round, contents: Bytes) -> Result<SettlingRound, Error> {
        let decode = move |_: &Self| {
            let stored = SettlingRound::from_bytes(contents).map_err(Fault::foreign)?;
            if stored.header().round != round {
                return Err(Fault::foreign("it is another round"));
            }
            if !stored.is_consistent() {
                return Err(Fault::foreign("its digests are not those that the round settles"));
            }
            Ok(stored)
        };
        self.off_thread(decode).await.about(Object::Round(round))
    }

    /// What is inside an object's frame, if that is intact and of this network.
    pub(crate) async fn contents(&self, object: Object) -> Result<Bytes, Error> {
        self.contents_up_to(object, object.max_bytes()).await
    }

    async fn contents_up_to(&self, object: Object, max_bytes: u64) -> Result<Bytes, Error> {
        let (bytes, network) = (self.framed(object, max_bytes).await?, self.network());
        self.off_thread(move |_| object.unframe(network, &bytes)).await.about(object)
    }

    /// An object's bytes. **Nothing is checked.**
    pub(crate) async fn framed(&self, object: Object, max_bytes: u64) -> Result<Bytes, Error> {
        for _ in 0..READ_ATTEMPTS {
            let found = self.store.get(&object.path()).await.about(object)?;
            if found.meta.size > max_bytes {
                return Err(Fault::damaged("it is too long").of(object));
            }
            match found.bytes().await {
                Err(error) if is_io_error(&error) => {}
                read => return read.about(object),
            }
        }
        Err(unreadable(object))
    }
}

fn unreadable(object: Object) -> Error {
    Fault::damaged("its disk cannot read it").of(object)
}

/// What an unreachable store says may name its address, so only the operator is told that.
impl From<Error> for Refusal {
    fn from(error: Error) -> Self {
        let code = match error.fault {
            Fault::Unavailable(_) => {
                tracing::warn!(%error, "cannot read an archive");
                return Self::new(Code::Internal, "the archive cannot be reached");
            }
            Fault::Missing => Code::NotFound,
            Fault::Cold => Code::Internal,
            Fault::Damaged(_) | Fault::Foreign(_) | Fault::Rival(_) => Code::BadData,
        };
        Self::new(code, format!("the archive's {error}"))
    }
}
