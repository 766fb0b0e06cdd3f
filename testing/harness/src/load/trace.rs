//! A trace: what is sent, and when. Traces are streamed, since one may outgrow memory.

use std::{
    collections::{BTreeMap, HashMap},
    fs::File,
    io::{self, Read},
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use super::Traffic;
use crate::{Error, error::Doing, table::Table};

/// Larger payloads would only exhaust the generator's memory.
const MAX_PAYLOAD_BYTES: u32 = 64 << 20;

/// The mean size of a transaction of the default traffic.
const ORDINARY_BYTES: u64 = 382;

/// A trace numbers its clients from 0 to one less than this.
pub const MAX_CLIENTS: u8 = 16;

/// What a row sends. The order is part of the history's format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// A new valid transaction.
    Submit,
    /// An earlier row's bytes, through another member.
    Resubmit,
    /// A new valid transaction, straight to the ledger.
    Forced,
    /// An earlier row's bytes, straight to the ledger.
    ForcedResubmit,
    /// A well-formed transaction, wrongly signed.
    BadSignature,
    /// A correctly signed transaction whose payload is over the limit.
    Oversized,
    /// A `Submit` that is signed to follow its account's last such row. Only an origin has this
    /// kind: the row itself counts as a `Submit`.
    Ordered,
}

impl Kind {
    fn named(name: &str) -> Option<Self> {
        Some(match name {
            "submit" => Self::Submit,
            "ordered" => Self::Ordered,
            "resubmit" => Self::Resubmit,
            "forced" => Self::Forced,
            "forced_resubmit" => Self::ForcedResubmit,
            "bad_signature" => Self::BadSignature,
            "oversized" => Self::Oversized,
            _ => return None,
        })
    }

    pub(crate) fn repeats(self) -> bool {
        matches!(self, Self::Resubmit | Self::ForcedResubmit)
    }

    pub(crate) fn is_valid(self) -> bool {
        !matches!(self, Self::BadSignature | Self::Oversized)
    }

    pub(crate) fn goes_to_ledger(self) -> bool {
        matches!(self, Self::Forced | Self::ForcedResubmit)
    }
}

/// The row that first made a transaction: with the run's seed, enough to make its bytes again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Origin {
    pub number: u64,
    pub at_us: u64,
    pub account: u64,
    pub payload_bytes: u32,
    pub kind: Kind,
}

/// One row of a trace, with its `ref` resolved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Row {
    pub number: u64,
    pub at_us: u64,
    pub kind: Kind,
    pub origin: Origin,
    /// The client that sends it, which for a repeat need not be the origin's.
    pub client: u8,
    /// Whether a later row sends the same bytes again.
    pub repeated: bool,
}

impl From<Origin> for Row {
    fn from(origin: Origin) -> Self {
        let Origin { number, at_us, kind, .. } = origin;
        let kind = if kind == Kind::Ordered { Kind::Submit } else { kind };
        Self { number, at_us, kind, origin, client: 0, repeated: false }
    }
}

pub(crate) type Rows = Box<dyn Iterator<Item = Result<Row, Error>> + Send>;

/// A trace that has been checked from start to end, and is ready to play.
pub struct Trace {
    source: Source,
    pub(crate) duration_us: u64,
    /// Its mean rate, if its transactions are of the ordinary size.
    pub(crate) bytes_per_s: u64,
    /// For each client that sends anything, the fraction of the rows that it sends.
    pub(crate) clients: BTreeMap<u8, f64>,
}

enum Source {
    Generated(Traffic, u64),
    File {
        name: String,
        path: PathBuf,
        /// How often each row is repeated by later rows.
        repeats: HashMap<u64, u64>,
        /// A pipe can be read only once, so `path` is then this copy of it.
        _copy: Option<NamedTempFile>,
    },
}

impl Trace {
    /// The default traffic.
    pub fn generated(traffic: Traffic, seed: u64) -> Self {
        let (source, duration_us) = (Source::Generated(traffic, seed), traffic.seconds * 1_000_000);
        let bytes_per_s = traffic.rate * ORDINARY_BYTES;
        Self { source, duration_us, bytes_per_s, clients: [(0, 1.0)].into() }
    }

    /// Reads a trace file through once, to check it and to learn which rows are repeated later.
    /// Only those are remembered as it plays, each until its last repeat.
    pub fn open(path: &Path) -> Result<Self, Error> {
        let name = path.display().to_string();
        let copy = copy_if_pipe(path).doing_to("open", path)?;
        let path = copy.as_ref().map_or(path, NamedTempFile::path).to_owned();
        let mut lines = Lines::new(&name, File::open(&path).doing_to("open", &path)?);
        let (mut repeats, mut rows) = (HashMap::new(), [0u64; MAX_CLIENTS as usize]);
        while let Some(line) = lines.next()? {
            let (Line::New(Row { client, .. }) | Line::Repeat { client, .. }) = line;
            rows[usize::from(client)] += 1;
            if let Line::Repeat { of, .. } = line {
                *repeats.entry(of).or_default() += 1;
            }
        }
        let senders = (0..MAX_CLIENTS).zip(rows).filter(|&(_, rows)| rows > 0);
        let clients = senders.map(|(it, rows)| (it, rows as f64 / lines.next_number as f64));
        let duration_us = lines.last_at_us.max(1_000_000);
        Ok(Self {
            duration_us,
            bytes_per_s: lines.next_number * ORDINARY_BYTES / (duration_us / 1_000_000),
            clients: clients.collect(),
            source: Source::File { name, path, repeats, _copy: copy },
        })
    }

    /// All the rows, from the first. Each client reads the trace for itself.
    pub(crate) fn rows(&self) -> Result<Rows, Error> {
        match &self.source {
            Source::Generated(traffic, seed) => Ok(Box::new(traffic.rows(*seed).map(Ok))),
            Source::File { name, path, repeats, .. } => {
                let lines = Lines::new(name, File::open(path).doing_to("open", path)?);
                let (repeats, remembered) = (repeats.clone(), HashMap::new());
                let mut resolver = Resolver { lines, repeats, remembered };
                Ok(Box::new(std::iter::from_fn(move || resolver.next().transpose())))
            }
        }
    }

    /// When its last row is due, and at least a second.
    pub fn duration(&self) -> std::time::Duration {
        std::time::Duration::from_micros(self.duration_us)
    }
}

fn copy_if_pipe(path: &Path) -> io::Result<Option<NamedTempFile>> {
    let mut file = File::open(path)?;
    if file.metadata()?.is_file() {
        return Ok(None);
    }
    let mut copy = NamedTempFile::new()?;
    io::copy(&mut file, &mut copy)?;
    Ok(Some(copy))
}

enum Line {
    New(Row),
    Repeat { number: u64, at_us: u64, kind: Kind, client: u8, of: u64 },
}

struct Lines<R> {
    table: Table<R>,
    next_number: u64,
    last_at_us: u64,
}

impl<R: Read> Lines<R> {
    fn new(name: &str, input: R) -> Self {
        Self { table: Table::new(name, "at_us", input), next_number: 0, last_at_us: 0 }
    }

    fn next(&mut self) -> Result<Option<Line>, Error> {
        if !self.table.advance()? {
            return Ok(None);
        }
        let (table, number) = (&self.table, self.next_number);
        let at_us = table.number(0, "at_us")?;
        if at_us < self.last_at_us {
            return Err(table.error("rows must be sorted by at_us"));
        }
        (self.next_number, self.last_at_us) = (number + 1, at_us);
        let unknown = || table.error("field 4 is not a kind of row");
        let kind = Kind::named(table.text(3)).ok_or_else(unknown)?;
        let client = if table.text(5).is_empty() { 0 } else { table.number(5, "client")? };
        if client >= MAX_CLIENTS {
            return Err(table.error(format!("client must be below {MAX_CLIENTS}")));
        }
        if kind.repeats() {
            let of = table.number(4, "ref")?;
            if of >= number {
                return Err(table.error("ref must name an earlier row"));
            }
            return Ok(Some(Line::Repeat { number, at_us, kind, client, of }));
        }
        let account = table.number(1, "account")?;
        let payload_bytes = table.number(2, "payload_bytes")?;
        if payload_bytes > MAX_PAYLOAD_BYTES {
            return Err(table.error(format!("payload_bytes is over {MAX_PAYLOAD_BYTES}")));
        }
        let origin = Origin { number, at_us, account, payload_bytes, kind };
        Ok(Some(Line::New(Row { client, ..origin.into() })))
    }
}

struct Resolver {
    lines: Lines<File>,
    /// How often each row that is still to be read will be repeated.
    repeats: HashMap<u64, u64>,
    /// Rows already read, each with how many of its repeats are still to come.
    remembered: HashMap<u64, (Origin, u64)>,
}

impl Resolver {
    fn next(&mut self) -> Result<Option<Row>, Error> {
        let mut row = match self.lines.next()? {
            None => return Ok(None),
            Some(Line::New(row)) => row,
            Some(Line::Repeat { number, at_us, kind, client, of }) => {
                let changed = || self.lines.table.error("the file changed while it was played");
                let (origin, left) = self.remembered.remove(&of).ok_or_else(changed)?;
                if left > 1 {
                    self.remembered.insert(of, (origin, left - 1));
                }
                Row { number, at_us, kind, origin, client, repeated: false }
            }
        };
        if let Some(repeats) = self.repeats.remove(&row.number) {
            self.remembered.insert(row.number, (row.origin, repeats));
            row.repeated = true;
        }
        Ok(Some(row))
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    fn read(text: &str) -> Result<Vec<Row>, Error> {
        let mut file = NamedTempFile::new().unwrap();
        file.write_all(text.as_bytes()).unwrap();
        Trace::open(file.path())?.rows()?.collect()
    }

    #[test]
    fn a_repeat_has_the_origin_of_the_row_that_it_names_even_through_other_repeats() {
        let rows = read(
            "at_us,account,payload_bytes,kind,ref\r\n0,7,100,submit,\r\n5,8,64,bad_signature\n\
             9,,,resubmit,0\n9,0,0,forced_resubmit,2\n12,7,100,resubmit,0\n13,1,1,forced,-1\n\
             14,2,9,oversized,\n15,8,64,resubmit,1\n",
        );
        let rows = rows.unwrap();
        let origins: Vec<_> = rows.iter().map(|row| row.origin.number).collect();
        assert_eq!(origins, [0, 1, 0, 0, 0, 5, 6, 1]);
        assert_eq!((rows[3].at_us, rows[3].kind), (9, Kind::ForcedResubmit));
        assert!(rows[3].origin == rows[0].origin && rows[0].repeated && !rows[3].repeated);
        assert_eq!(rows[7].origin.kind, Kind::BadSignature);
    }

    #[test]
    fn each_row_has_its_own_client_which_is_0_by_default() {
        let rows = read("0,1,64,submit\n1,1,64,submit,,15\n2,,,resubmit,1,3\n3,,,resubmit,1,\n");
        assert!(rows.unwrap().iter().map(|row| row.client).eq([0, 15, 3, 0]));
    }

    #[test]
    fn a_bad_row_is_named_by_its_line_before_anything_is_played() {
        for (bad, why) in [
            ("4,1,64,submit,", "sorted"),
            ("6,1,64,send,", "kind"),
            ("6,1,64,resubmit,1", "earlier"),
            ("6,1,64,resubmit,", "ref"),
            ("6,x,64,submit,", "account"),
            ("6,1,64,submit,,16", "client"),
            ("6,1,4000000000,submit,", "payload_bytes"),
        ] {
            let error = read(&format!("5,1,64,submit,\n{bad}\n")).unwrap_err().to_string();
            assert!(error.contains("line 2") && error.contains(why), "{error}");
        }
    }
}
