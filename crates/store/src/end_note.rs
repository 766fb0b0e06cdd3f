//! A note of where the log ends, which covers the one frame that the safety state cannot (W3).
//!
//! The safety state is written at the same time as a frame, so it can vouch only for the frames
//! before. The note is written after the frame's sync and is not synced itself, so it costs no
//! time. A power loss may leave it behind, but it never says anything false.

use std::{fs::File, os::unix::fs::FileExt, path::PathBuf};

use bytes::Bytes;
use larkspur_proof::codec::Codec;

use crate::{
    checksum::{seal, unseal},
    directory::{Directory, END_NOTE},
    error::{At, Error},
    frame::LogId,
    reads::read_file,
    safety::LogPosition,
};

pub struct EndNote {
    file: File,
    path: PathBuf,
    log_id: LogId,
}

impl EndNote {
    /// Fails if the note is missing, damaged or about another log.
    pub fn read(directory: &Directory, log_id: &LogId) -> Result<LogPosition, Error> {
        let path = directory.named(END_NOTE);
        let sealed = read_file(&path)?;
        let end = unseal(&sealed).and_then(|note| note.strip_prefix(log_id));
        let end = end.and_then(|end| LogPosition::from_bytes(Bytes::copy_from_slice(end)).ok());
        end.ok_or_else(|| Error::damaged(&path, "bad checksum, or it is another log's"))
    }

    /// Replaces the note durably, because a damaged log may now end before what it said.
    pub fn create(directory: &Directory, log_id: LogId, end: LogPosition) -> Result<Self, Error> {
        let path = directory.named(END_NOTE);
        directory.replace(&path, &encode(&log_id, end))?;
        Ok(Self { file: File::options().write(true).open(&path).at(&path)?, path, log_id })
    }

    pub fn write(&self, end: LogPosition) -> Result<(), Error> {
        self.file.write_all_at(&encode(&self.log_id, end), 0).at(&self.path)
    }
}

fn encode(log_id: &LogId, end: LogPosition) -> Vec<u8> {
    seal([&log_id[..], &end.to_bytes()].concat())
}
