//! Telling an archive's directory from the empty place where its volume should be mounted.

use std::{fs, io::ErrorKind, path};

use super::Failure;
use crate::{config::Config, error::Error, files};

/// An empty file in the archive's directory.
const MARKER: &str = "mounted";
/// A file in the follower's own directory, with the path of the marker that it has made.
const RECORD: &str = "archive-marker";

/// Marks the archive's directory on first use, and from then on fails if the marker is gone. It blocks.
/// If the follower `had_log`, its archive may be elsewhere, so an empty place is not marked.
pub fn check(config: &Config, had_log: bool) -> Result<(), Failure> {
    let Some(directory) = &config.archive_directory else { return Ok(()) };
    let failed = |error| Error::File(directory.clone(), error);
    let (marker, record) =
        (path::absolute(directory.join(MARKER)).map_err(failed)?, config.data.join(RECORD));
    let is_marked = marker.try_exists().map_err(failed)?;
    let name = marker.as_os_str().as_encoded_bytes();
    match fs::read(&record) {
        Ok(recorded) if recorded == name && is_marked => Ok(()),
        Ok(recorded) if recorded == name => Err(Failure::Unmounted(marker)),
        Err(error) if error.kind() != ErrorKind::NotFound => Err(Error::File(record, error).into()),
        _ => {
            if had_log && !is_marked && !directory.join("headers").try_exists().map_err(failed)? {
                return Err(Failure::Unmounted(marker));
            }
            files::write(directory, MARKER, b"")?;
            Ok(files::write(&config.data, RECORD, name)?)
        }
    }
}
