//! Telling an archive's directory from the empty place where its volume should be mounted.

use std::{
    fs,
    hash::{BuildHasher, RandomState},
    io::ErrorKind,
    path,
    path::Path,
};

use larkspur_archive::{Archive, Chunk, Object};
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
            let (directory, had_log) = (directory.clone(), self.archiving.had_log);
            let mark =
                move |it: &Shared| Ok(mark(&directory, &it.config.data, had_log, may_be_empty));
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
fn mark(directory: &Path, data: &Path, had_log: bool, may_be_empty: bool) -> Result<bool, Failure> {
    let failed = |error| Error::File(directory.into(), error);
    let (marker, record) =
        (path::absolute(directory.join(Archive::MARKER)).map_err(failed)?, data.join(RECORD));
    let is_marked = marker.try_exists().map_err(failed)?;
    let name = marker.as_os_str().as_encoded_bytes();
    match fs::read(&record) {
        Ok(recorded) if recorded == name && is_marked => Ok(true),
        Ok(recorded) if recorded == name => Err(Failure::Unmounted(marker)),
        Err(error) if error.kind() != ErrorKind::NotFound => Err(Error::File(record, error).into()),
        _ => {
            // Release 0.2.0 made no marker. But a write that raced with an unmount may have left a
            // later chunk here, and only a follower that has its log knows that it made no marker.
            let sign =
                if had_log { "headers".into() } else { Object::Headers(Chunk(0)).to_string() };
            let is_old = is_marked || directory.join(sign).try_exists().map_err(failed)?;
            if !is_old && !may_be_empty {
                return Ok(false);
            }
            if !is_marked {
                // By this id, nodes that have seen another archive here know that it is not that (X15).
                let id = format!("{:016x}\n", RandomState::new().hash_one(name));
                files::write(directory, Archive::MARKER, if is_old { b"" } else { id.as_bytes() })?;
            }
            files::write(data, RECORD, name)?;
            Ok(true)
        }
    }
}
