//! Writing objects. A writer replaces only what is damaged (X2), and believes no acknowledgement (X3).

use std::sync::{Arc, atomic::Ordering::Relaxed};

use bytes::Bytes;
use futures::{StreamExt, stream};
use larkspur_proof::{
    Batch, CertifiedHeader, ClosingProof, Committees, Digest, Height, Inbox, NetworkId, Round,
    codec::{self, Codec},
    merkle::History,
};
use object_store::{ObjectStoreExt, PutMode, PutPayload};

use crate::{
    Archive, Chunk, Error, Fault, Head, Object, covered,
    error::About,
    layout::{self, Row, SettlingRound},
};

/// How many of the small objects in `headers/` are fetched at once.
const HEADERS_AHEAD: usize = 16;

/// A chunk of the writer's own log, ready to be stored. Clones share its bytes.
#[derive(Clone)]
pub struct EncodedChunk {
    rows: Arc<[Row]>,
    batches: Framed,
    closings: Arc<[ClosingProof]>,
    headers: Framed,
}

/// An object with its bytes, in parts.
#[derive(Clone)]
struct Framed {
    object: Object,
    parts: PutPayload,
}

impl Framed {
    fn new(object: Object, network: NetworkId, contents: Vec<Bytes>) -> Self {
        Self { object, parts: object.frame(network, contents).into_iter().collect() }
    }

    fn closing(proof: &ClosingProof) -> Self {
        let header = proof.header();
        Self::new(Object::Epoch(header.epoch), header.network, vec![proof.to_bytes().into()])
    }

    fn has_contents(&self, mut contents: &[u8]) -> bool {
        let parts: &[Bytes] = self.parts.as_ref();
        let mut inside_frame = parts[1..parts.len() - 1].iter();
        inside_frame.all(|part| contents.split_off(..part.len()) == Some(part))
            && contents.is_empty()
    }
}

impl EncodedChunk {
    /// `batches` are the encodings of the chunk's batches, which the caller has verified. It
    /// computes the checksum of them all, so call it where that holds up no other task.
    pub fn new(chunk: Chunk, batches: Vec<Bytes>) -> Result<Self, larkspur_proof::Error> {
        let (mut rows, mut bodies, mut closings) = (Vec::new(), batches, Vec::new());
        for body in &mut bodies {
            let row = Row { certified: Codec::read(body)?, body_bytes: codec::length(body.len()) };
            if row.certified.header.closes_epoch() {
                closings.extend(ClosingProof::of(&Batch::from_body(
                    row.certified.clone(),
                    body.clone(),
                )?));
            }
            rows.push(row);
        }
        let headers = || rows.iter().map(|row| &row.certified.header);
        if !headers().map(|it| it.height.0).eq(chunk.first().0..=chunk.last().0)
            || !headers().skip(1).zip(headers()).all(|(next, last)| next.follows(last))
        {
            return Err(larkspur_proof::Error::Malformed("the batches are not one whole chunk"));
        }
        let network = rows[0].certified.header.network;
        Ok(Self {
            batches: Framed::new(Object::Batches(chunk), network, bodies),
            headers: Framed::new(Object::Headers(chunk), network, vec![rows.to_bytes().into()]),
            closings: closings.into(),
            rows: rows.into(),
        })
    }

    /// The same without the certificates of ML-DSA that a later one in the chunk can stand for (X17).
    #[must_use]
    pub fn without_covered_certificates(self, known: &Committees) -> Self {
        let (first, bodies): (_, &[Bytes]) = (&self.rows[0].certified, self.batches.parts.as_ref());
        let Some(before) = covered::history_before(&first.header, bodies[1].clone()) else {
            return self;
        };
        let mut rows = self.rows.to_vec();
        covered::vouch(&mut rows, &before, known);
        let stored = vec![covered::omit(&rows).to_bytes().into()];
        let headers = Framed::new(self.headers.object, first.header.network, stored);
        Self { rows: rows.into(), headers, ..self }
    }

    /// Its last header.
    pub fn last(&self) -> &Arc<CertifiedHeader> {
        &self.rows[self.rows.len() - 1].certified
    }

    fn chunk(&self) -> Chunk {
        Chunk::of(self.last().header.height)
    }
}

impl Archive {
    /// Stores a chunk that is probably new. If it is there already, this is [`Self::confirm_chunk`].
    pub async fn write_chunk(&self, chunk: &EncodedChunk) -> Result<(), Error> {
        let closings = Vec::from_iter(chunk.closings.iter().map(Framed::closing));
        for framed in [&chunk.batches].into_iter().chain(&closings).chain([&chunk.headers]) {
            if !self.create(framed).await? {
                return self.confirm_chunk(chunk).await;
            }
        }
        Ok(())
    }

    /// Succeeds only once it has read the whole chunk back (X4). It first writes whatever is missing
    /// or damaged.
    pub async fn confirm_chunk(&self, chunk: &EncodedChunk) -> Result<(), Error> {
        // The headers are compared first, as they show a fork, and written last (X1).
        let headers = match self.compare_headers(chunk).await {
            Err(error) if !error.fault.is_repairable() => return Err(error),
            headers => headers,
        };
        self.confirm(&chunk.batches, || self.compare(&chunk.batches)).await?;
        for closing in &*chunk.closings {
            self.confirm_closing(closing).await?;
        }
        match headers {
            Ok(()) => Ok(()),
            Err(_) => self.confirm(&chunk.headers, || self.compare_headers(chunk)).await,
        }
    }

    /// For a chunk that nobody has whole: puts these of its batches into its missing or damaged object,
    /// where readers find them. The object keeps its other bytes, and stays damaged. If the chunk's
    /// headers are lost too, each batch becomes a remnant (X18).
    pub async fn salvage(&self, chunk: Chunk, batches: Vec<Batch>) -> Result<(), Error> {
        let (object, rows) = match self.rows(chunk).await {
            Err(lost) if lost.fault.is_repairable() => return self.confirm_remnants(batches).await,
            rows => (Object::Batches(chunk), rows?),
        };
        let found = match self.framed(object, object.max_bytes()).await {
            Err(Error { fault: Fault::Missing, .. }) => Bytes::new(),
            found => found?,
        };
        let patch = move |archive: &Self| {
            if !object.unframe(archive.network(), &found).is_err_and(|it| it.is_repairable()) {
                return None;
            }
            let (mut bytes, mut has_changed) = (found.to_vec(), false);
            bytes.resize(layout::batches_bytes(&rows) as usize, 0);
            for batch in batches {
                let (row, encoded) = (layout::row_of(batch.header().height), batch.to_bytes());
                let body = &encoded[batch.certified.to_bytes().len()..];
                if rows[row].certified.header != *batch.header()
                    || rows[row].body_bytes as usize != body.len()
                {
                    return None;
                }
                let start = layout::body_range(&rows, row..row).start as usize;
                has_changed |= bytes.len() != found.len() || !bytes[start..].starts_with(body);
                bytes[start..][..body.len()].copy_from_slice(body);
            }
            has_changed.then(|| Framed { object, parts: bytes.into() })
        };
        if let Some(patched) = self.off_thread(patch).await {
            self.put(&patched, PutMode::Overwrite).await.about(object)?;
            tracing::warn!(%object, "wrote a part of an object of the archive again");
            self.repairs.fetch_add(1, Relaxed);
        }
        Ok(())
    }

    /// Reads each batch's remnant back, after writing it if it is missing or damaged.
    async fn confirm_remnants(&self, batches: Vec<Batch>) -> Result<(), Error> {
        for batch in batches {
            let (ours, height) = (batch.certified.clone(), batch.header().height);
            let (object, network) = (Object::Remnant(height), self.network());
            let frame = move |_: &Self| Framed::new(object, network, vec![batch.to_bytes().into()]);
            let compare = || async {
                self.compare_certified(object, &self.remnant(height).await?.certified, &ours).await
            };
            self.confirm(&self.off_thread(frame).await, compare).await?;
        }
        Ok(())
    }

    /// Reads a closing proof back, after writing it again if it is missing or damaged.
    pub async fn confirm_closing(&self, closing: &ClosingProof) -> Result<(), Error> {
        self.confirm(&Framed::closing(closing), || self.compare_closing(closing)).await
    }

    /// Stores a round, once the archive has the batch that absorbs it (X5). `before` is the tree of
    /// the headers that earlier rounds settled. Returns that tree for the next round.
    pub async fn write_round(&self, inbox: Inbox, before: History) -> Result<History, Error> {
        let (round, framed, after) = self.encode_round(inbox, before).await?;
        self.create(&framed).await?;
        self.confirm(&framed, || self.compare_round(&round)).await?;
        Ok(after)
    }

    /// Reads a round back, after writing it again if it is missing or damaged.
    pub async fn confirm_round(&self, inbox: Inbox, before: History) -> Result<(), Error> {
        let (round, framed, _) = self.encode_round(inbox, before).await?;
        self.confirm(&framed, || self.compare_round(&round)).await
    }

    /// Either copy may have been written while some of its headers were lost (X11).
    async fn compare_round(&self, ours: &SettlingRound) -> Result<(), Error> {
        let number = ours.header().round;
        let (object, theirs) = (Object::Round(number), self.unverified_round(number).await?);
        if theirs.header() != ours.header() {
            return Err(Fault::foreign("it is intact, and differs from this node's").of(object));
        }
        // The ledger may have signed it again, as with a later key.
        if theirs.inbox != ours.inbox {
            self.verify_round(&theirs.inbox.round).await?.map_err(Fault::foreign).about(object)?;
        }
        if theirs.before.count() > ours.before.count() {
            return Err(Fault::partial_round().of(object));
        }
        if theirs.before.count() == ours.before.count() && theirs.before != ours.before {
            return Err(Fault::foreign("it has other headers before its own").of(object));
        }
        Ok(())
    }

    async fn encode_round(
        &self,
        inbox: Inbox,
        before: History,
    ) -> Result<(SettlingRound, Framed, History), Error> {
        let header = inbox.round.header.clone();
        let object = Object::Round(header.round);
        let (after, digests) = self.extend(before.clone(), header.settled_height).await?;
        if after.root() != header.settled_root {
            return Err(Fault::foreign("it settles other headers than the archive has").of(object));
        }
        let round = SettlingRound { inbox, before, digests };
        let framed = Framed::new(object, header.network, vec![round.to_bytes().into()]);
        Ok((round, framed, after))
    }

    /// Where a writer resumes if the head names `round`: the last intact round up to that, and the
    /// tree of the headers that it settles.
    pub async fn resume_rounds(&self, mut round: Round) -> Result<(Round, History), Error> {
        loop {
            match self.history_after(round).await {
                Err(error) if error.fault.is_repairable() => round = Round(round.0 - 1),
                history => return Ok((round, history?)),
            }
        }
    }

    /// The tree of the headers that `round` settles. It cannot fail for round 0.
    pub async fn history_after(&self, round: Round) -> Result<History, Error> {
        if round == Round(0) {
            return Ok(History::default());
        }
        let stored = self.round(round).await?;
        let (settled, mut history) = (stored.header().settled_height, stored.before);
        stored.digests.iter().for_each(|digest| history.push(digest));
        Ok(self.extend(history, settled).await?.0)
    }

    /// Overwrites a round. It is for a node's private copy: a shared archive takes [`Self::write_round`].
    pub async fn replace_round(&self, round: &SettlingRound) -> Result<(), Error> {
        let object = Object::Round(round.header().round);
        let framed = Framed::new(object, self.network(), vec![round.to_bytes().into()]);
        self.put(&framed, PutMode::Overwrite).await.about(object)
    }

    /// Deletes a round from such a copy.
    pub async fn remove_round(&self, round: Round) -> Result<(), Error> {
        self.store.delete(&Object::Round(round).path()).await.about(Object::Round(round))
    }

    /// Overwrites the head. Read it first, to learn that the archive is not another network's.
    pub async fn write_head(&self, head: &Head) -> Result<(), Error> {
        let contents = vec![head.to_bytes().into()];
        self.put(&Framed::new(Object::Head, self.network(), contents), PutMode::Overwrite)
            .await
            .about(Object::Head)
    }

    /// How many missing or damaged objects this archive and its clones have written again.
    pub fn repairs(&self) -> u64 {
        self.repairs.load(Relaxed)
    }

    /// Adds the archived headers up to `height` to `history`. Also returns their digests, unless
    /// they are too many for a round's object.
    async fn extend(
        &self,
        mut history: History,
        height: Height,
    ) -> Result<(History, Vec<Digest>), Error> {
        let (heights, mut digests) = (Height(history.count()).next()..=height, Vec::new());
        if heights.is_empty() {
            return Ok((history, digests));
        }
        let are_listed = height.0 - history.count() <= SettlingRound::MAX_DIGESTS;
        let chunks = stream::iter(Chunk::of(*heights.start()).0..=Chunk::of(height).0);
        let mut chunks = chunks.map(|chunk| self.rows(Chunk(chunk))).buffered(HEADERS_AHEAD);
        while let Some(rows) = chunks.next().await {
            for row in rows?.iter().filter(|row| heights.contains(&row.certified.header.height)) {
                let digest = row.certified.header.digest();
                history.push(&digest);
                digests.extend(are_listed.then_some(digest));
            }
        }
        Ok((history, digests))
    }

    async fn compare_headers(&self, ours: &EncodedChunk) -> Result<(), Error> {
        let object = ours.headers.object;
        for (theirs, ours) in self.rows(ours.chunk()).await?.iter().zip(&*ours.rows) {
            self.compare_certified(object, &theirs.certified, &ours.certified).await?;
            if theirs.body_bytes != ours.body_bytes {
                return Err(Fault::foreign("it gives a batch another length").of(object));
            }
        }
        Ok(())
    }

    async fn compare_closing(&self, ours: &ClosingProof) -> Result<(), Error> {
        let (object, theirs) =
            (Object::Epoch(ours.header().epoch), self.closing_proof(ours.header().epoch).await?);
        self.compare_certified(object, &theirs.certified, &ours.certified).await?;
        if theirs.checkpoint != ours.checkpoint {
            return Err(Fault::foreign("its checkpoint is not its header's").of(object));
        }
        Ok(())
    }

    /// Two honest writers may hold different certificates for one header.
    async fn compare_certified(
        &self,
        object: Object,
        theirs: &Arc<CertifiedHeader>,
        ours: &CertifiedHeader,
    ) -> Result<(), Error> {
        if **theirs == *ours {
            return Ok(());
        }
        self.learn_committee(theirs.header.epoch).await?;
        let certified = theirs.clone();
        let verified = self.off_thread(move |archive| archive.verify_certificate(&certified)).await;
        verified.map_err(Fault::foreign).about(object)?;
        if theirs.header != ours.header {
            return Err(Fault::Rival(theirs.clone()).of(object));
        }
        Ok(())
    }

    /// Succeeds if `compare` does, at once or after the object has been repaired.
    async fn confirm<F>(&self, ours: &Framed, compare: impl Fn() -> F) -> Result<(), Error>
    where
        F: Future<Output = Result<(), Error>>,
    {
        let Err(error) = compare().await else { return Ok(()) };
        self.repair(ours, error).await?;
        compare().await
    }

    /// For an object that every honest writer encodes alike.
    async fn compare(&self, ours: &Framed) -> Result<(), Error> {
        let (contents, framed) = (self.contents(ours.object).await?, ours.clone());
        if self.off_thread(move |_| framed.has_contents(&contents)).await {
            return Ok(());
        }
        Err(Fault::foreign("it is intact, and differs from this node's").of(ours.object))
    }

    /// Writes an object again, if `error` shows that this destroys nothing. Otherwise returns `error`.
    async fn repair(&self, ours: &Framed, error: Error) -> Result<(), Error> {
        match error.fault {
            _ if error.object != ours.object => return Err(error),
            Fault::Missing => _ = self.create(ours).await?,
            Fault::Damaged(_) => self.put(ours, PutMode::Overwrite).await.about(ours.object)?,
            _ => return Err(error),
        }
        tracing::warn!(%error, "wrote an object of the archive again");
        self.repairs.fetch_add(1, Relaxed);
        Ok(())
    }

    /// Stores an object unless its name is taken, and checks that the store then lists its length.
    /// Returns false if the name was taken.
    async fn create(&self, framed: &Framed) -> Result<bool, Error> {
        let object = framed.object;
        // Some servers ignore the condition of a write. It only settles a race with another writer.
        if self.has(object).await? {
            return Ok(false);
        }
        match self.put(framed, PutMode::Create).await {
            Ok(()) => {}
            Err(object_store::Error::AlreadyExists { .. }) => return Ok(false),
            // That includes "not found", which is then about the bucket.
            Err(error) => return Err(Fault::Unavailable(error.into()).of(object)),
        }
        let stored = self.store.head(&object.path()).await.about(object)?;
        if stored.size != framed.parts.content_length() as u64 {
            return Err(Fault::damaged("it has another length than was written").of(object));
        }
        Ok(true)
    }

    async fn put(&self, framed: &Framed, mode: PutMode) -> object_store::Result<()> {
        let (path, payload) = (framed.object.path(), framed.parts.clone());
        self.store.put_opts(&path, payload, mode.into()).await.map(drop)
    }
}
