//! Telling an archive's directory from the empty place where its volume should be mounted.

use std::{
    fs,
    hash::{BuildHasher, RandomState},
    io::{self, ErrorKind},
    path,
    path::Path,
    time::Duration,
};

use larkspur_archive::{Archive, Chunk, Object};
use larkspur_proof::Height;
use tokio::time::{sleep, timeout};

use super::{Archiver, Failure, supply};
use crate::{config::Config, error::Error, files, shared::Shared};

/// A file in the follower's own directory, with the path of the marker that it has made, if any.
const RECORD: &str = "archive-marker";
/// A new archive waits no longer for its date, as it may be what the ledger is to be restored from.
const LEDGER_TIMEOUT: Duration = Duration::from_secs(3);

/// Writes the empty record before the follower can store its first batch. A log without a record is
/// taken for one of release 0.2.0, which already has an archive. It does not touch the volume, which may hang.
pub fn record_first_start(config: &Config, had_log: bool) -> Result<(), Error> {
    if had_log || config.archive_directory.is_none() || config.data.join(RECORD).exists() {
        return Ok(());
    }
    files::write(&config.data, RECORD, b"")
}

impl Archiver {
    /// Fails unless the archive's directory is in its place. An empty one is taken for a new archive
    /// only if nothing shows that there is an older: the follower has had no archive, and the first
    /// batch is still to be had.
    pub(super) async fn check_volume(&self) -> Result<(), Failure> {
        let Some(directory) = &self.shared.config.archive_directory else { return Ok(()) };
        // A mount that hangs then takes only one of the runtime's threads.
        let _turn = self.checking_volume.lock().await;
        let is_archive = |new_marker: Option<String>| {
            let (directory, had_log) = (directory.clone(), self.archiving.had_log);
            let mark =
                move |it: &Shared| Ok(mark(&directory, &it.config.data, had_log, new_marker));
            self.shared.off_thread(mark)
        };
        let mut new_marker = None;
        while !is_archive(new_marker.take()).await?? {
            let may_have_one = self.archiving.had_log && !self.has_yet_to_mark().await?;
            let is_new = if may_have_one { Some(false) } else { self.has_first_batch().await };
            match is_new {
                Some(true) => new_marker = Some(self.new_marker().await),
                Some(false) => return Err(Failure::Unmounted(directory.join(Archive::MARKER))),
                None => sleep(self.shared.config.poll_interval).await,
            }
        }
        Ok(())
    }

    /// Whether its first run was stopped before it had found or made a marker.
    async fn has_yet_to_mark(&self) -> Result<bool, Failure> {
        let is_empty =
            |it: &Shared| fs::read(it.config.data.join(RECORD)).is_ok_and(|it| it.is_empty());
        Ok(self.shared.off_thread(move |it: &Shared| Ok(is_empty(it))).await?)
    }

    /// A random id, and the ledger's newest round if that is known. By those, nodes tell this archive
    /// from one that was here before (X15). A round that is too low could pass it off as the earlier.
    async fn new_marker(&self) -> String {
        let (id, ledger) = (random_id(), &self.shared.ledger);
        let newest = async {
            ledger.is_current().await.ok()?.then_some(())?;
            Some(ledger.newest_round().await.ok()?.map_or(0, |it| it.header.round.0))
        };
        match timeout(LEDGER_TIMEOUT, newest).await {
            Ok(Some(round)) => format!("{id} {round}\n"),
            _ => format!("{id}\n"),
        }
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
/// leaves an empty place unmarked, for want of a `new_marker`. It blocks.
fn mark(
    directory: &Path,
    data: &Path,
    had_log: bool,
    new_marker: Option<String>,
) -> Result<bool, Failure> {
    let failed = |error| Error::File(directory.into(), error);
    let (marker, record) =
        (path::absolute(directory.join(Archive::MARKER)).map_err(failed)?, data.join(RECORD));
    let is_marked = marker.try_exists().map_err(failed)?;
    let name = marker.as_os_str().as_encoded_bytes();
    match fs::read(&record) {
        Ok(recorded) if recorded == name && is_marked => Ok(true),
        Ok(recorded) if recorded == name => Err(Failure::Unmounted(marker)),
        Err(error) if error.kind() != ErrorKind::NotFound => Err(Error::File(record, error).into()),
        recorded => {
            if !is_marked {
                let may_be_upgraded = had_log && recorded.is_err();
                let old_marker = old_marker(directory, may_be_upgraded).map_err(failed)?;
                let Some(contents) = old_marker.or(new_marker) else { return Ok(false) };
                files::write(directory, Archive::MARKER, contents.as_bytes())?;
            }
            files::write(data, RECORD, name)?;
            Ok(true)
        }
    }
}

/// The marker for an archive of release 0.2.0, which made none, if the directory seems to hold one. It
/// may hold only what a write left as it raced with an unmount, so the marker is never the operator's
/// word, and only a follower that is upgraded with its log goes by a later chunk.
fn old_marker(directory: &Path, may_be_upgraded: bool) -> io::Result<Option<String>> {
    let has = |name: String| directory.join(name).try_exists();
    let has_first_chunk = has(Object::Headers(Chunk(0)).to_string())?;
    let date = if has_first_chunk && has(Object::Head.to_string())? { " 0" } else { "" };
    let is_old = has_first_chunk || (may_be_upgraded && has("headers".into())?);
    Ok(is_old.then(|| format!("{}{}{date}\n", Archive::UPGRADED, random_id())))
}

fn random_id() -> String {
    format!("{:016x}", RandomState::new().hash_one(()))
}
