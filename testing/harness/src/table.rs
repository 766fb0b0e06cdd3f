//! Reads the CSV files that describe a run, one record at a time.

use std::{
    io::{Read, Take},
    str::FromStr,
};

use crate::Error;

/// The most that is read in search of one record, as the file may be a device that never ends.
const MAX_RECORD_BYTES: u64 = 1 << 20;

/// A CSV file. Its header line is optional, as are empty fields at the end of a line.
pub(crate) struct Table<R> {
    name: String,
    first_column: &'static str,
    reader: csv::Reader<Take<R>>,
    record: csv::StringRecord,
}

impl<R: Read> Table<R> {
    /// A line that starts with `first_column` is the header. `name` goes into error messages.
    pub(crate) fn new(name: &str, first_column: &'static str, input: R) -> Self {
        let mut builder = csv::ReaderBuilder::new();
        builder.has_headers(false).flexible(true).comment(Some(b'#')).buffer_capacity(1 << 16);
        let (reader, record) = (builder.from_reader(input.take(0)), csv::StringRecord::new());
        Self { name: name.to_owned(), first_column, reader, record }
    }

    /// Moves to the next record, and says whether there is one.
    pub(crate) fn advance(&mut self) -> Result<bool, Error> {
        self.reader.get_mut().set_limit(MAX_RECORD_BYTES);
        while self.read_record()? {
            let blank = self.record.iter().all(|field| field.trim().is_empty());
            if !blank && self.text(0) != self.first_column {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn read_record(&mut self) -> Result<bool, Error> {
        let found = self.reader.read_record(&mut self.record).map_err(|error| self.error(error))?;
        if self.reader.get_ref().limit() == 0 {
            return Err(self.error("it has more than 1 MiB"));
        }
        Ok(found)
    }

    pub(crate) fn width(&self) -> usize {
        self.record.len()
    }

    pub(crate) fn text(&self, column: usize) -> &str {
        self.record.get(column).unwrap_or_default().trim()
    }

    pub(crate) fn number<T: FromStr>(&self, column: usize, name: &str) -> Result<T, Error> {
        let invalid = |_| self.error(format!("field {} is not a valid {name}", column + 1));
        self.text(column).parse().map_err(invalid)
    }

    /// An error that points at the current record. `problem` must not quote it, as the file may be a
    /// key that was given by mistake.
    pub(crate) fn error(&self, problem: impl std::fmt::Display) -> Error {
        let line = self.record.position().map_or(0, csv::Position::line);
        Error::Input(format!("{}, line {line}: {problem}", self.name))
    }
}
