//! Keeping to an archive's directory once an operator has marked it (X15).

use std::{fs, future::pending, io::ErrorKind, path::Path};

use larkspur_archive::Archive;

use super::{Archiver, Failure};
use crate::{error::Error, files, shared::Shared};

/// A file in the follower's own directory, with the path of the mark that it has seen, if any.
const RECORD: &str = "archive-marker";

impl Archiver {
    /// Fails if the mark has gone, so that the follower does not fill the disk under a mount point. When it
    /// first finds the mark it never returns, and the archiver must begin again.
    pub(super) async fn check_volume(&self) -> Result<(), Failure> {
        let Some(directory) = self.archive().directory() else { return Ok(()) };
        let _turn = self.checking_volume.lock().await;
        let (marker, is_marked) =
            (directory.join(Archive::MARKER), self.archive().is_present().await?);
        // A file from 0.2.0 is no mark. But the follower goes on writing where it is, and nowhere else.
        let (path, has_marker) = (marker.clone(), is_marked || self.archive().has_marker().await?);
        let recall = move |it: &Shared| recall(&it.config.data, &path, has_marker);
        let had_marker = self.shared.off_thread(recall).await?;
        if (had_marker && !has_marker) || (*self.is_marked.borrow() && !is_marked) {
            return Err(Failure::Unmounted(marker));
        }
        if is_marked && !self.is_marked.send_replace(true) {
            return pending().await;
        }
        Ok(())
    }
}

/// Whether the follower has seen this mark before. It records one that `is_there`, and blocks.
fn recall(data: &Path, marker: &Path, is_there: bool) -> Result<bool, Error> {
    let (record, name) = (data.join(RECORD), marker.as_os_str().as_encoded_bytes());
    match fs::read(&record) {
        Ok(recorded) if recorded == name => Ok(true),
        Err(error) if error.kind() != ErrorKind::NotFound => Err(Error::File(record, error)),
        _ if is_there => files::write(data, RECORD, name).map(|()| false),
        _ => Ok(false),
    }
}
