//! Where each transaction of a batch is on the disk, so that one can be read without the rest.

use std::{collections::VecDeque, fs::File, ops::Range, sync::Mutex};

use larkspur_chain::Source;
use larkspur_proof::{
    Batch, Height, Transaction,
    codec::{self, Codec},
    codec_of_fields,
};

use crate::{
    block_file::file_bytes,
    checksum::CHECKSUM_BYTES,
    directory::{Directory, Kind},
    error::{Error, NO_PANIC},
    frame::Extent,
    log::{Log, Stored},
    metadata::BatchMetadata,
    reads::read_exact,
    record::BatchRef,
};

/// No log file has this number.
const REPLACEMENT: u64 = 0;
/// More than wait for their certificates, or share a sync, on a node that keeps up.
const RECENT_BATCHES: usize = 64;

/// The start of the bytes that a batch's transactions are in.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Blob {
    /// The number of a log file, or [`REPLACEMENT`] for the batch's own file.
    file: u64,
    offset: u64,
}

codec_of_fields!(Blob { file, offset });

/// One transaction in a [`Blob`].
#[derive(Clone, Copy)]
pub(super) struct Location {
    start: u32,
    len: u32,
    /// The leaf covers all of a transaction but its signature.
    signature_checksum: u32,
}

codec_of_fields!(Location { start, len, signature_checksum });

impl Blob {
    fn at(Extent { file, offset, .. }: Extent) -> Self {
        Self { file, offset }
    }

    /// The caller must check the id. It goes through the page cache, unlike the reads of whole batches.
    pub(super) fn read(
        &self,
        directory: &Directory,
        height: Height,
        at: &Location,
    ) -> Option<Transaction> {
        let path = match self.file {
            REPLACEMENT => directory.numbered(Kind::Replacement, height.0),
            number => directory.numbered(Kind::Log, number),
        };
        let mut bytes = vec![0; Batch::MAX_BYTES.min(at.len as usize)];
        let offset = self.offset.checked_add(at.start.into())?;
        read_exact(&File::open(&path).ok()?, &path, &mut bytes, offset).ok()?;
        Transaction::from_bytes(bytes)
            .ok()
            .filter(|it| signature_checksum(it) == at.signature_checksum)
    }
}

/// One for each slot of a batch.
#[derive(Default)]
pub(super) struct Locations {
    pub(super) blob: Blob,
    pub(super) each: Vec<Location>,
}

impl Locations {
    /// `None` if `batch` is empty, or the store does not have it.
    pub(super) fn of(log: &Log, batch: &Batch) -> Result<Option<Self>, Error> {
        let (header, bytes) = (batch.header(), batch.entries.bytes());
        if header.count == 0 {
            return Ok(None);
        }
        log.read(header.height, |stored| match stored {
            Stored::InLog(certified) => {
                let (data, spans) = (certified.batch.data, spans_of(log, &certified.batch)?);
                Ok(Self::within(Blob::at(data), spans.into_iter(), batch))
            }
            Stored::Replaced(_) => {
                // The transactions end the batch's encoding.
                let end = file_bytes(&log.directory.numbered(Kind::Replacement, header.height.0))?;
                let offset = end.saturating_sub((bytes + CHECKSUM_BYTES) as u64);
                let whole = std::iter::once(0..codec::length(bytes));
                Ok(Self::within(Blob { file: REPLACEMENT, offset }, whole, batch))
            }
        })
    }

    /// The transactions fill `spans` of the blob, one after another.
    fn within(blob: Blob, spans: impl Iterator<Item = Range<u32>>, batch: &Batch) -> Self {
        let (mut spans, mut rest) = (spans.filter(|span| !span.is_empty()), 0..0);
        let locate = |transaction: &Transaction| {
            if rest.is_empty() {
                rest = spans.next().unwrap_or_default();
            }
            let (start, len) = (rest.start, codec::length(transaction.bytes().len()));
            rest.start = start.saturating_add(len);
            Location { start, len, signature_checksum: signature_checksum(transaction) }
        };
        Self { blob, each: batch.entries.slots().map(locate).collect() }
    }
}

/// The parts of its data blob that a batch's transactions fill.
type Spans = Vec<Range<u32>>;

/// Those of the batches that were written last, each by where its metadata is. So the tree of a new batch
/// takes no read of the disk.
#[derive(Default)]
pub(crate) struct RecentSpans(Mutex<VecDeque<(Blob, Spans)>>);

impl RecentSpans {
    /// Notes a batch that has been added to a frame.
    pub(crate) fn note(&self, batch: &BatchRef, source: &Source) {
        let span = |range: &Range<usize>| codec::length(range.start)..codec::length(range.end);
        let spans = match source {
            Source::Inline => Vec::from([span(&(0..batch.data.len as usize))]),
            Source::Body(_, ranges) => ranges.iter().map(span).collect(),
        };
        let mut recent = self.0.lock().expect(NO_PANIC);
        recent.truncate(RECENT_BATCHES - 1);
        recent.push_front((Blob::at(batch.metadata), spans));
    }
}

fn spans_of(log: &Log, batch: &BatchRef) -> Result<Spans, Error> {
    let mut recent = log.recent_spans.0.lock().expect(NO_PANIC);
    let at = recent.iter().position(|(metadata, _)| *metadata == Blob::at(batch.metadata));
    if let Some((_, spans)) = at.and_then(|at| recent.remove(at)) {
        return Ok(spans);
    }
    drop(recent);
    let metadata: BatchMetadata = log.value(batch.metadata)?;
    Ok(metadata.spans.iter().map(|span| span.range()).collect())
}

fn signature_checksum(transaction: &Transaction) -> u32 {
    crc32fast::hash(&transaction.signature().0)
}
