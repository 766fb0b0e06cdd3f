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
    /// It has a position or a slot that is not final yet.
    Pending,
    /// It has no position, and can never get one.
    Dead,
    /// Nobody has shown either. It may still settle.
    Unknown,
}

impl Status {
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

    pub fn by(inclusion: &Inclusion) -> Self {
        let status = match inclusion {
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
        let payload_base64 = Some(BASE64_STANDARD.encode(transaction.payload()));
        Self { sender: Some(transaction.sender()), payload_base64, ..self }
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
            // Quotes keep a field whole for a spreadsheet that also splits at semicolons.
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
    let text = text.filter(|it| !it.contains(char::is_control));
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
        (!listed_in.is_empty()).then(|| as_text(&listed_in.join(" "))),
    ]
    .map(Option::unwrap_or_default)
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
            (&b"=HYPERLINK(\"x\",\"y\");1"[..], ["'=HYPERLINK(\"x\",\"y\");1", ""]),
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
