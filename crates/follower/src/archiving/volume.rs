//! Telling an archive's directory from the empty place where its volume should be mounted.

use std::{fs, io::ErrorKind, path, path::Path};

use larkspur_archive::Archive;
use larkspur_proof::Height;
use tokio::time::sleep;

use super::{Archiver, Failure, supply};
use crate::{error::Error, files, shared::Shared};

/// A file in the follower's own directory, with the path of the marker that it has made.
const RECORD: &str = "archive-marker";

impl Archiver {
    /// Fails unless the archive's directory is in its place. An empty one is taken for a new archive
    /// only if nothing shows that there is an older: the follower had no log, and the first batch is
    /// still to be had.
    pub(super) async fn check_volume(&self) -> Result<(), Failure> {
        let Some(directory) = &self.shared.config.archive_directory else { return Ok(()) };
        // A mount that hangs then takes only one of the runtime's threads.
        let _turn = self.checking_volume.lock().await;
        let is_archive = |may_be_empty| {
            let directory = directory.clone();
            let mark = move |it: &Shared| Ok(mark(&directory, &it.config.data, may_be_empty));
            self.shared.off_thread(mark)
        };
        let mut may_be_empty = false;
        while !is_archive(may_be_empty).await?? {
            let is_new =
                if self.archiving.had_log { Some(false) } else { self.has_first_batch().await };
            match is_new {
                Some(true) => may_be_empty = true,
                Some(false) => return Err(Failure::Unmounted(directory.join(Archive::MARKER))),
                None => sleep(self.shared.config.poll_interval).await,
            }
        }
        Ok(())
    }

    /// `None` while the log may not have begun.
    async fn has_first_batch(&self) -> Option<bool> {
        let is_own = async {
            self.shared.tip_when(|tip| tip.height > Height(0)).await;
            self.oldest_own() == Height(1)
        };
        let has_begun = self.shared.tip.borrow().height > Height(0);
        tokio::select! {
            biased;
            true = is_own => Some(true),
            supplied = supply::batches(&self.shared, Height(1), 1) => match supplied {
                Ok(_) => Some(true),
                Err(unsupplied) => (unsupplied.is_lasting || has_begun).then_some(false),
            },
        }
    }
}

/// Marks the directory on first use, and from then on fails if the marker is gone. Returns false if it
/// leaves an empty place unmarked. It blocks.
fn mark(directory: &Path, data: &Path, may_be_empty: bool) -> Result<bool, Failure> {
    let failed = |error| Error::File(directory.into(), error);
    let (marker, record) =
        (path::absolute(directory.join(Archive::MARKER)).map_err(failed)?, data.join(RECORD));
    let is_marked = marker.try_exists().map_err(failed)?;
    let name = marker.as_os_str().as_encoded_bytes();
    match fs::read(&record) {
        Ok(recorded) if recorded == name && is_marked => Ok(true),
        Ok(recorded) if recorded == name => Err(Failure::Unmounted(marker)),
        Err(error) if error.kind() != ErrorKind::NotFound => Err(Error::File(record, error).into()),
        _ if may_be_empty
            || is_marked
            || directory.join("headers").try_exists().map_err(failed)? =>
        {
            files::write(directory, Archive::MARKER, b"")?;
            files::write(data, RECORD, name)?;
            Ok(true)
        }
        _ => Ok(false),
    }
}
