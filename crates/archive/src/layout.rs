//! The names and bytes of the objects. No I/O.

use std::{fmt, ops::Range, sync::Arc};

use bytes::Bytes;
use larkspur_proof::{
    Batch, CertifiedHeader, Digest, Height, Inbox, NetworkId, Round, RoundHeader, codec::Codec,
    codec_of_fields, merkle::History,
};
use object_store::path::Path;

use crate::{Fault, covered};

const VERSION: u8 = 1;
/// The letters, the version and the network.
const LABEL_BYTES: usize = 13;
const CHECKSUM_BYTES: usize = 4;
/// No directory has more objects than this, as file systems slow down with millions.
const OBJECTS_PER_DIRECTORY: u64 = 10_000;

/// Consecutive heights that are stored together. Chunk 0 begins at height 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Chunk(pub u64);

impl Chunk {
    /// How many heights each has.
    pub const LEN: u64 = 32;

    /// The most that a writer has begun and not finished (X1).
    pub const WRITTEN_AT_ONCE: u64 = 4;

    /// The chunk that has `height`. The genesis counts as part of the first.
    pub fn of(height: Height) -> Self {
        Self(height.0.saturating_sub(1) / Self::LEN)
    }

    /// Its lowest height.
    pub fn first(self) -> Height {
        Height(self.0.saturating_mul(Self::LEN)).next()
    }

    /// Its highest height.
    pub fn last(self) -> Height {
        self.first().plus(Self::LEN - 1)
    }

    /// The chunk after it.
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

/// The name of an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Object {
    /// A chunk's batches, without their certified headers.
    Batches(Chunk),
    /// A chunk's certified headers. It is written second, and completes the chunk.
    Headers(Chunk),
    /// One batch of a chunk whose headers are lost (X18).
    Remnant(Height),
    /// A final round of the ledger.
    Round(Round),
    /// The closing proof of an epoch, which leads a reader to the next committee.
    Epoch(u64),
    /// How far the archive reaches.
    Head,
}

impl fmt::Display for Object {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (kind, number) = match self {
            Self::Batches(chunk) => ("batches", chunk.0),
            Self::Headers(chunk) => ("headers", chunk.0),
            Self::Remnant(height) => ("remnants", height.0),
            Self::Round(round) => ("rounds", round.0),
            Self::Epoch(epoch) => ("epochs", *epoch),
            Self::Head => return f.write_str("head"),
        };
        let (directory, file) = (number / OBJECTS_PER_DIRECTORY, number % OBJECTS_PER_DIRECTORY);
        write!(f, "{kind}/{directory:08}/{file:04}")
    }
}

impl Object {
    /// Where it is in the store.
    pub fn path(self) -> Path {
        self.to_string().into()
    }

    /// The round that has this path, or that would come first in the directory with this path.
    pub(crate) fn round_at(path: &Path) -> Option<Round> {
        let mut numbers = path.as_ref().strip_prefix("rounds/")?.split('/').map(str::parse::<u64>);
        let first = numbers.next()?.ok()?.checked_mul(OBJECTS_PER_DIRECTORY)?;
        first.checked_add(numbers.next().unwrap_or(Ok(0)).ok()?).map(Round)
    }

    fn letters(self) -> &'static [u8; 4] {
        match self {
            Self::Batches(_) => b"LKAB",
            Self::Headers(_) => b"LKAH",
            Self::Remnant(_) => b"LKAM",
            Self::Round(_) => b"LKAR",
            Self::Epoch(_) => b"LKAE",
            Self::Head => b"LKAT",
        }
    }

    /// A longer object is damaged, and is not fetched.
    pub(crate) fn max_bytes(self) -> u64 {
        const MIB: u64 = 1 << 20;
        match self {
            Self::Batches(_) => Chunk::LEN * Batch::MAX_BYTES as u64,
            Self::Remnant(_) => Batch::MAX_BYTES as u64 + MIB,
            Self::Round(_) => 40 * MIB,
            Self::Headers(_) => 6 * MIB,
            Self::Epoch(_) | Self::Head => MIB,
        }
    }

    /// The checksum covers the name, so an object in another's place is damaged.
    fn checksum<'a>(self, parts: impl IntoIterator<Item = &'a [u8]>) -> [u8; CHECKSUM_BYTES] {
        let mut hasher = crc32fast::Hasher::new();
        hasher.update(self.to_string().as_bytes());
        parts.into_iter().for_each(|part| hasher.update(part));
        hasher.finalize().to_be_bytes()
    }

    /// The object's bytes, in parts: the label, `contents` and the checksum.
    pub(crate) fn frame(self, network: NetworkId, contents: Vec<Bytes>) -> Vec<Bytes> {
        let label = Bytes::from([&self.letters()[..], &[VERSION], &network.0].concat());
        let mut parts = [vec![label], contents].concat();
        let checksum = self.checksum(parts.iter().map(AsRef::as_ref));
        parts.push(Bytes::copy_from_slice(&checksum));
        parts
    }

    /// The contents of the object. Every version has this frame, so no build takes a later one for damage.
    pub(crate) fn unframe(self, network: NetworkId, bytes: &Bytes) -> Result<Bytes, Fault> {
        let end = bytes.len().checked_sub(CHECKSUM_BYTES).filter(|&end| end >= LABEL_BYTES);
        let end = end.ok_or_else(|| Fault::damaged("it is too short"))?;
        if self.checksum([&bytes[..end]]) != bytes[end..] || !bytes.starts_with(self.letters()) {
            return Err(Fault::damaged("its checksum is wrong"));
        }
        let (version, found) = (bytes[4], NetworkId::from_bytes(bytes.slice(5..LABEL_BYTES)));
        let found = found.expect("the label ends with a network");
        if version != VERSION {
            let why = format!("it has version {version}, but this build reads version {VERSION}");
            return Err(Fault::Foreign(why));
        }
        if found != network {
            let why = format!("it was written for network {found}, not for {network}");
            return Err(Fault::Foreign(why));
        }
        Ok(bytes.slice(LABEL_BYTES..end))
    }
}

/// One height in [`Object::Headers`].
#[derive(Clone, Debug)]
pub struct Row {
    pub certified: Arc<CertifiedHeader>,
    /// The length of the rest of its batch, which is in [`Object::Batches`].
    pub body_bytes: u32,
}

codec_of_fields!(Row { certified, body_bytes });

impl Row {
    /// Puts the batch together, and checks its data against its header.
    pub fn batch(&self, body: Bytes) -> Result<Batch, Fault> {
        Batch::from_body(self.certified.clone(), body).map_err(|error| {
            Fault::Damaged(format!("at height {}, {error}", self.certified.header.height))
        })
    }
}

/// The rows of a chunk, if they are for its heights and no batch is too long.
pub fn rows(chunk: Chunk, contents: Bytes) -> Result<Vec<Row>, Fault> {
    let mut rows = Vec::<Row>::from_bytes(contents).map_err(Fault::foreign)?;
    if !rows.iter().map(|row| row.certified.header.height.0).eq(chunk.first().0..=chunk.last().0) {
        return Err(Fault::foreign("it does not have the chunk's heights"));
    }
    if rows.iter().any(|row| row.body_bytes as usize > Batch::MAX_BYTES) {
        return Err(Fault::foreign("it lists a batch that is too large"));
    }
    covered::restore(&mut rows);
    Ok(rows)
}

/// The index of `height` among the rows of its chunk.
pub fn row_of(height: Height) -> usize {
    (height.0.saturating_sub(1) % Chunk::LEN) as usize
}

/// Where the bodies of `rows[selected]` are in [`Object::Batches`].
pub fn body_range(rows: &[Row], selected: Range<usize>) -> Range<u64> {
    let offset = |count: usize| {
        LABEL_BYTES as u64 + rows[..count].iter().map(|it| u64::from(it.body_bytes)).sum::<u64>()
    };
    offset(selected.start)..offset(selected.end)
}

/// The length of the [`Object::Batches`] that `rows` describe.
pub fn batches_bytes(rows: &[Row]) -> u64 {
    body_range(rows, 0..rows.len()).end + CHECKSUM_BYTES as u64
}

/// How far an archive reaches. It is only a hint: objects beyond it may exist, and one below it
/// may have been lost since.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Head {
    /// The last header of a chunk. That chunk and all before it have been written.
    pub certified: Arc<CertifiedHeader>,
    /// This round and all before it have been written. It is 0 before the first, and never after
    /// the header's round.
    pub round: Round,
}

codec_of_fields!(Head { certified, round });

/// The contents of [`Object::Round`]: all that it takes to prove that a header is settled.
#[derive(Clone, Debug)]
pub struct SettlingRound {
    /// The round.
    pub inbox: Inbox,
    /// The tree of the headers that earlier rounds settled.
    pub before: History,
    /// The digests of the headers that this round adds. A shared archive lists none if there are too many.
    pub digests: Vec<Digest>,
}

codec_of_fields!(SettlingRound { inbox, before, digests });

impl SettlingRound {
    /// About six hours of batches. Only the first round after an outage of the ledger has more.
    pub const MAX_DIGESTS: u64 = 1 << 20;

    /// The round's header.
    pub fn header(&self) -> &RoundHeader {
        &self.inbox.round.header
    }

    /// The digest that it lists for `height`.
    pub fn digest_at(&self, height: Height) -> Option<Digest> {
        let index = height.0.checked_sub(self.before.count())?.checked_sub(1)?;
        self.digests.get(usize::try_from(index).ok()?).copied()
    }

    /// Whether `before` and `digests` make the tree that the round settles.
    pub fn is_consistent(&self) -> bool {
        let header = self.header();
        match header.settled_height.0.checked_sub(self.before.count()) {
            None => false,
            Some(added) if added > Self::MAX_DIGESTS && self.digests.is_empty() => true,
            Some(added) => {
                let mut after = self.before.clone();
                self.digests.iter().for_each(|digest| after.push(digest));
                added == self.digests.len() as u64 && after.root() == header.settled_root
            }
        }
    }
}
