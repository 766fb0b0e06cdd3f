//! What is known of each transaction, and the report of it in CSV or JSON.

use base64::{Engine, prelude::BASE64_STANDARD};
use chrono::{DateTime, SecondsFormat};
use larkspur_client::Inclusion;
use larkspur_proof::{Header, Position, PublicKey, Transaction, TxId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    /// It is final, at this position.
    Settled,
    /// It is final, at this forced slot or earlier.
    Forced,
    /// It has a position, or the promise of one, that is not final yet.
    Pending,
    /// It has no position, and can never get one.
    Dead,
    /// Nobody has shown either. It may still settle.
    Unknown,
}

impl Status {
    /// A finding gives way only to one that says more.
    pub fn strength(self) -> u8 {
        match self {
            Self::Unknown => 0,
            Self::Pending => 1,
            Self::Forced | Self::Dead => 2,
            Self::Settled => 3,
        }
    }

    pub fn is_final(self) -> bool {
        matches!(self, Self::Settled | Self::Forced | Self::Dead)
    }
}

/// What has been verified of one transaction.
#[derive(Clone, Serialize, Deserialize)]
pub struct Finding {
    pub id: TxId,
    pub status: Status,
    pub position: Option<Position>,
    pub height: Option<u64>,
    pub log_time_ms: Option<u64>,
    pub sender: Option<PublicKey>,
    pub payload_base64: Option<String>,
}

impl Finding {
    pub fn of(id: TxId, status: Status) -> Self {
        let (position, height, log_time_ms, sender, payload_base64) = Default::default();
        Self { id, status, position, height, log_time_ms, sender, payload_base64 }
    }

    pub fn by(inclusion: &Inclusion, is_ledger_only: bool) -> Self {
        let status = match inclusion {
            // The committee may yet give it an earlier position than its slot.
            Inclusion::Accepted(it) if !is_ledger_only => return Self::of(it.id, Status::Pending),
            Inclusion::Settled(_) => Status::Settled,
            Inclusion::SettledAhead(_) => Status::Forced,
            _ => Status::Pending,
        };
        Self::of(*inclusion.id(), status).at(inclusion.position(), inclusion.header())
    }

    pub fn at(self, position: Position, header: Option<&Header>) -> Self {
        let (height, log_time_ms) = header.map(|it| (it.height.0, it.log_time_ms)).unzip();
        Self { position: Some(position), height, log_time_ms, ..self }
    }

    pub fn with(self, transaction: &Transaction) -> Self {
        self.with_payload(transaction.sender(), transaction.payload())
    }

    pub fn with_payload(self, sender: PublicKey, payload: &[u8]) -> Self {
        Self { sender: Some(sender), payload_base64: Some(BASE64_STANDARD.encode(payload)), ..self }
    }
}

/// One line of the report.
#[derive(Serialize)]
pub struct Row<'a> {
    #[serde(flatten)]
    pub finding: &'a Finding,
    /// Empty for an entry that the list lacks.
    pub listed_in: &'a [String],
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Format {
    Csv,
    /// One object a line
    Json,
}

/// Excel's cells hold 32,767 characters, and the rest of a field may become another cell.
const MAX_CELL_BYTES: usize = 32_000;

/// A position is two columns, as a spreadsheet would take `12:34` for a time.
const COLUMNS: [&str; 11] = [
    "id",
    "status",
    "listed",
    "round",
    "offset",
    "height",
    "log_time",
    "sender",
    "payload",
    "payload_base64",
    "listed_in",
];

pub fn encode(rows: &[Row], format: Format) -> anyhow::Result<Vec<u8>> {
    let mut out = Vec::new();
    match format {
        Format::Json => {
            for row in rows {
                serde_json::to_writer(&mut out, row)?;
                out.push(b'\n');
            }
        }
        Format::Csv => {
            // Without a byte order mark, Excel does not read UTF-8.
            out.extend("\u{feff}".as_bytes());
            let mut csv = csv::WriterBuilder::new()
                .quote_style(csv::QuoteStyle::Always)
                .from_writer(&mut out);
            csv.write_record(COLUMNS)?;
            rows.iter().try_for_each(|row| csv.write_record(cells(row)))?;
            csv.flush()?;
        }
    }
    Ok(out)
}

fn cells(Row { finding, listed_in }: &Row) -> [String; COLUMNS.len()] {
    let payload = finding.payload_base64.as_ref().and_then(|it| BASE64_STANDARD.decode(it).ok());
    let text = payload.and_then(|it| String::from_utf8(it).ok());
    let text = text.filter(|it| !it.contains(may_end_a_cell) && it.len() <= MAX_CELL_BYTES);
    [
        Some(finding.id.to_string()),
        Some(format!("{:?}", finding.status).to_lowercase()),
        Some(if listed_in.is_empty() { "no" } else { "yes" }.into()),
        finding.position.map(|it| it.round.to_string()),
        finding.position.map(|it| it.offset.to_string()),
        finding.height.map(|it| it.to_string()),
        finding.log_time_ms.map(time),
        finding.sender.map(|it| it.to_string()),
        text.as_deref().map(as_text),
        finding.payload_base64.as_deref().filter(|_| text.is_none()).map(as_text),
        (!listed_in.is_empty()).then(|| as_text(&places(listed_in))),
    ]
    .map(Option::unwrap_or_default)
}

/// Quotes protect a field only from the separator that stands before them. A spreadsheet that splits at
/// another begins a new cell there, with no apostrophe.
fn may_end_a_cell(character: char) -> bool {
    character.is_control() || matches!(character, ';' | '|' | '\u{2028}' | '\u{2029}')
}

/// A customer may have named a file.
fn places(listed_in: &[String]) -> String {
    let mut text = listed_in.join(" ").replace(may_end_a_cell, "?");
    if text.len() > MAX_CELL_BYTES {
        text.truncate(text.floor_char_boundary(MAX_CELL_BYTES));
        text.push('…');
    }
    text
}

/// A log time in RFC 3339, or the bare number if no calendar reaches that far.
pub fn time(ms: u64) -> String {
    let time = ms.try_into().ok().and_then(DateTime::from_timestamp_millis);
    time.map_or_else(|| ms.to_string(), |it| it.to_rfc3339_opts(SecondsFormat::Millis, true))
}

/// The apostrophe keeps a spreadsheet from taking it for a formula, a number or a date.
fn as_text(text: &str) -> String {
    format!("'{text}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_payload_stays_text_in_the_csv() {
        for (payload, expected) in [
            (&b"=HYPERLINK(\"x\",\"y\")"[..], ["'=HYPERLINK(\"x\",\"y\")", ""]),
            (b"a;=1", ["", "'YTs9MQ=="]),
            (&[b'='; 33_000], ["", &format!("'{}", "PT09".repeat(11_000))]),
            (b"007", ["'007", ""]),
            (b"a\n=1", ["", "'YQo9MQ=="]),
            (b"\xf8\x00", ["", "'+AA="]),
        ] {
            let payload_base64 = Some(BASE64_STANDARD.encode(payload));
            let finding = Finding { payload_base64, ..Finding::of(TxId([1; 40]), Status::Dead) };
            let csv = encode(&[Row { finding: &finding, listed_in: &[] }], Format::Csv).unwrap();
            let record = csv::Reader::from_reader(&csv[..]).records().next().unwrap().unwrap();
            assert_eq!([&record[8], &record[9]], expected);
        }
    }
}
