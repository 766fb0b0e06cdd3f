//! What clients sent and got back. The format is specified in `docs/spec/history.md`.

use std::{
    fs::File,
    io::{BufReader, ErrorKind, Read, Write},
    path::{Path, PathBuf},
};

use bytes::Bytes;
use larkspur_proof::{Digest, Height, TxId, codec};
use serde::{Deserialize, Serialize};

use crate::{
    Error,
    error::Doing,
    load::{Kind, Share},
};

const MAGIC: &[u8; 5] = b"LKHI\x02";
/// A frame is written once it is this long, and a reader refuses one of twice the length.
const FRAME_BYTES: usize = 1 << 18;

/// The longest run. A tally keeps each of its seconds, so a file that claims more is refused.
pub const MAX_SECONDS: u64 = 24 * 3600;

/// What every share of one run has in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    /// Of the committee file.
    pub fingerprint: Digest,
    /// What a row's `due_us` counts from.
    pub start_unix_us: u64,
    /// No row is due later than this.
    pub duration_us: u64,
    /// Fixes the accounts' keys, the payloads and the default traffic.
    pub seed: u64,
}

impl Run {
    /// Its duration, rounded up.
    pub(crate) fn seconds(&self) -> u64 {
        self.duration_us.div_ceil(1_000_000)
    }

    pub(crate) fn has_duration_in_range(&self) -> bool {
        (1..=MAX_SECONDS * 1_000_000).contains(&self.duration_us)
    }
}

/// One item of a history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Record {
    /// The first record.
    Start {
        /// The run.
        run: Run,
        /// Which of its rows this history holds.
        shares: Vec<Share>,
    },
    /// A `ConfirmedHeader`, recorded before the first row that it confirms.
    Certificate(Bytes),
    /// A row of the trace, and how it ended.
    Row(Ended),
    /// The last record.
    End {
        /// How many rows were sent.
        rows: u64,
        /// The largest pre-confirmation received, without its transaction.
        max_preconfirmation_bytes: u64,
    },
}

/// A row of the trace, and how it ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ended {
    /// Its place in the trace.
    pub number: u64,
    /// Its kind.
    pub kind: Kind,
    /// The kind of the row that first made these bytes, which tells whether they are valid.
    pub origin: Kind,
    /// The client that sent it.
    pub client: u8,
    /// The transaction.
    pub id: ShortId,
    /// When it was due, from the start of the run.
    pub due_us: u64,
    /// From when it was due until it was sent.
    pub late_us: u64,
    /// From when it was due until its outcome was known and verified.
    pub latency_us: u64,
    /// How it ended.
    pub outcome: Outcome,
}

/// The first half of a transaction's hash, which is enough to tell any two apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ShortId(pub [u8; 16]);

impl From<&TxId> for ShortId {
    fn from(id: &TxId) -> Self {
        Self(std::array::from_fn(|at| id.0[8 + at]))
    }
}

/// How a row ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// A verified pre-confirmation.
    Confirmed {
        /// Of its batch.
        height: Height,
        /// Its place in the batch.
        entry: u32,
    },
    /// An explicit refusal, with its code.
    Refused(String),
    /// The SDK gave up. It has the code of the last refusal that it heard, if it heard any.
    Unknown(Option<String>),
    /// The SDK never said.
    Unanswered,
    /// The ledger's `ForcedReceipt`.
    Accepted(Bytes),
    /// The ledger's `SettlementProof`.
    AlreadySettled(Bytes),
}

/// Writes a history as it happens.
pub struct Writer {
    path: PathBuf,
    file: File,
    frame: Vec<u8>,
}

impl Writer {
    /// Creates the file, replacing any that is there.
    pub fn create(path: &Path) -> Result<Self, Error> {
        let mut file = File::create(path).doing_to("create", path)?;
        file.write_all(MAGIC).doing_to("write", path)?;
        Ok(Self { path: path.to_owned(), file, frame: Vec::new() })
    }

    /// Appends a record. `End` also writes out all that is buffered.
    pub fn write(&mut self, record: &Record) -> Result<(), Error> {
        postcard::to_io(record, &mut self.frame).expect("every record can be encoded");
        if self.frame.len() >= FRAME_BYTES || matches!(record, Record::End { .. }) {
            let len = codec::length(self.frame.len()).to_be_bytes();
            self.file.write_all(&len).doing_to("write", &self.path)?;
            self.file.write_all(&self.frame).doing_to("write", &self.path)?;
            self.frame.clear();
        }
        Ok(())
    }
}

/// Calls `visit` with each record of a history, holding one frame in memory at a time.
pub fn read(path: &Path, mut visit: impl FnMut(Record) -> Result<(), Error>) -> Result<(), Error> {
    let mut file = BufReader::new(File::open(path).doing_to("open", path)?);
    let mut fill = |buffer: &mut [u8]| match file.read_exact(buffer) {
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => {
            Err(malformed(path, "it stops before its end: its load did not finish"))
        }
        result => result.doing_to("read", path),
    };
    let (mut magic, mut len, mut frame) = ([0; MAGIC.len()], [0; 4], Vec::new());
    fill(&mut magic)?;
    if magic != *MAGIC {
        return Err(malformed(path, "it is not a history of version 2"));
    }
    loop {
        fill(&mut len)?;
        let len = u32::from_be_bytes(len) as usize;
        if len > 2 * FRAME_BYTES {
            return Err(malformed(path, "a frame is too long"));
        }
        frame.resize(len, 0);
        fill(&mut frame)?;
        let mut rest = &frame[..];
        while !rest.is_empty() {
            let record: Record;
            (record, rest) = postcard::take_from_bytes(rest).map_err(|why| malformed(path, why))?;
            if matches!(record, Record::End { .. }) {
                return visit(record);
            }
            visit(record)?;
        }
    }
}

pub(crate) fn malformed(path: &Path, why: impl std::fmt::Display) -> Error {
    Error::Input(format!("cannot use the history {}: {why}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn row(number: u64) -> Record {
        Record::Row(Ended {
            number,
            kind: Kind::Resubmit,
            origin: Kind::Submit,
            client: 3,
            id: ShortId([0xab; 16]),
            due_us: 300,
            late_us: 5,
            latency_us: 150_000,
            outcome: Outcome::Confirmed { height: Height(2), entry: 7 },
        })
    }

    #[test]
    fn a_row_has_the_bytes_that_the_specification_shows() {
        let expected = [&[2, 9, 1, 0, 3][..], &[0xab; 16], &[0xac, 2, 5, 0xf0, 0x93, 9, 0, 2, 7]];
        assert_eq!(postcard::to_stdvec(&row(9)).unwrap(), expected.concat());
    }

    #[test]
    fn a_history_reads_back_only_if_it_is_whole() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let end = Record::End { rows: 30_000, max_preconfirmation_bytes: 0 };
        let records: Vec<_> = (0..30_000).map(row).chain([end]).collect();
        let mut writer = Writer::create(file.path()).unwrap();
        records.iter().for_each(|record| writer.write(record).unwrap());

        let mut expected = records.into_iter();
        let compare = |record| {
            assert_eq!(Some(record), expected.next());
            Ok(())
        };
        read(file.path(), compare).unwrap();
        assert_eq!(expected.next(), None);

        file.as_file().set_len(500_000).unwrap();
        assert!(read(file.path(), |_| Ok(())).unwrap_err().to_string().contains("did not finish"));
    }
}
