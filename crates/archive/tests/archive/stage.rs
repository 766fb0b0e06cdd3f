//! A certified log with its rounds, and an archive to put them in.

use std::sync::Arc;

use bytes::Bytes;
use larkspur_archive::{Archive, Chunk, EncodedChunk, Head, Object, Report, fixtures::FaultyStore};
use larkspur_proof::{
    Batch, Digest, Height, Inbox, Round,
    codec::Codec,
    fixtures::{Fixture, Log},
    merkle::History,
};

/// A round closes after every this many batches, and the next batch absorbs it.
pub const BATCHES_PER_ROUND: usize = 20;

#[derive(Clone)]
pub struct Chain {
    pub fixture: Fixture,
    pub log: Log,
    pub batches: Vec<Batch>,
    pub rounds: Vec<Inbox>,
    /// Tells the transactions of a fork apart.
    pub salt: u64,
}

impl Chain {
    pub fn new(fixture: Fixture) -> Self {
        Self { log: fixture.log(), fixture, batches: Vec::new(), rounds: Vec::new(), salt: 0 }
    }

    pub fn of(heights: usize) -> Self {
        Self::new(Fixture::new(4)).grown_to(heights)
    }

    /// Batches have up to two transactions, and each round forces one.
    pub fn grown_to(mut self, heights: usize) -> Self {
        for before in self.batches.len()..heights {
            let time_ms = 1_000 * (before as u64 + 1);
            let transaction = |at| self.fixture.transaction(self.salt + at, time_ms + 5_000);
            let batch = if before > 0 && before % BATCHES_PER_ROUND == 0 {
                let parent = self.rounds.last().map_or(Digest::ZERO, |it| it.round.header.digest());
                let round = Round(self.rounds.len() as u64 + 1);
                self.rounds.push(self.log.round(round, time_ms, parent, vec![transaction(0)]));
                self.log.absorb(time_ms, self.rounds.last().unwrap(), Vec::new())
            } else {
                self.log.append(time_ms, (0..before as u64 % 3).map(transaction).collect())
            };
            self.batches.push(batch);
        }
        self
    }

    /// The same so far, and with other transactions from here on.
    pub fn fork(&self) -> Self {
        Self { salt: self.salt + 100, ..self.clone() }
    }

    pub fn chunk(&self, number: u64) -> EncodedChunk {
        let batches = self.batches.chunks(Chunk::LEN as usize).nth(number as usize).unwrap();
        let batches = batches.iter().map(|batch| batch.to_bytes().into()).collect();
        EncodedChunk::new(Chunk(number), batches).unwrap()
    }

    /// Writes every whole chunk, the rounds that they absorb, and the head.
    pub async fn write(&self, archive: &Archive) -> Result<(), larkspur_archive::Error> {
        let chunks = self.batches.len() as u64 / Chunk::LEN;
        for number in 0..chunks {
            archive.write_chunk(&self.chunk(number)).await?;
        }
        let certified = self.chunk(chunks - 1).last().clone();
        let (round, mut history) = (certified.header.round(), History::default());
        for inbox in &self.rounds[..round.0 as usize] {
            history = archive.write_round(inbox.clone(), history).await?;
        }
        archive.write_head(&Head { certified, round }).await
    }
}

pub struct Stage {
    pub store: Arc<FaultyStore>,
    pub archive: Archive,
}

impl Stage {
    pub fn empty(chain: &Chain) -> Self {
        let store = FaultyStore::new();
        Self { archive: Archive::new(store.clone(), chain.fixture.committee.clone()), store }
    }

    pub async fn with(chain: &Chain) -> Self {
        let stage = Self::empty(chain);
        chain.write(&stage.archive).await.unwrap();
        stage
    }

    /// The report, and each fault's object and kind.
    pub async fn verify(
        &self,
        from: u64,
        to: Option<u64>,
    ) -> (Report, Vec<(Object, &'static str)>) {
        let mut faults = Vec::new();
        let found =
            |error: &larkspur_archive::Error| faults.push((error.object, error.fault.kind()));
        let report = self.archive.verify(Height(from), to.map(Height), found).await.unwrap();
        assert_eq!(report.faults, faults.len() as u64);
        (report, faults)
    }

    pub async fn faults(&self) -> Vec<(Object, &'static str)> {
        self.verify(1, None).await.1
    }

    /// The bytes of each of [`objects`].
    pub async fn contents(&self) -> Vec<Option<Bytes>> {
        futures::future::join_all(objects().map(|object| self.store.peek(object))).await
    }

    pub async fn edit(&self, object: Object, edit: impl FnOnce(&mut Vec<u8>)) {
        let mut bytes = self.store.peek(object).await.unwrap().to_vec();
        edit(&mut bytes);
        self.store.poke(object, Some(bytes.into())).await;
    }

    /// An edit by somebody who also puts the checksum right.
    pub async fn forge(&self, object: Object, edit: impl FnOnce(&mut Vec<u8>)) {
        let forge = |bytes: &mut Vec<u8>| {
            bytes.truncate(bytes.len() - 4);
            edit(bytes);
            let checksum = crc32fast::hash(&[object.to_string().as_bytes(), bytes].concat());
            bytes.extend(checksum.to_be_bytes());
        };
        self.edit(object, forge).await;
    }
}

/// All the objects of a chain of 96 heights.
pub fn objects() -> impl Iterator<Item = Object> {
    let chunks = (0..3).flat_map(|it| [Object::Batches(Chunk(it)), Object::Headers(Chunk(it))]);
    chunks.chain((1..=4).map(|it| Object::Round(Round(it)))).chain([Object::Head])
}
