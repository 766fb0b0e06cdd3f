//! Telling the archive that a node has seen from another that a writer has begun in its place (X15).

use std::{
    convert::Infallible,
    future::pending,
    path::{self, Path},
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use object_store::ObjectStoreExt;
use tokio::{sync::Mutex, time::sleep};

use crate::{Archive, Archives, Error, Fault, Location, Object, error::About, note::Note};

/// Between two looks for an archive that the node has yet to see.
const PAUSE: Duration = Duration::from_secs(1);
/// A longer marker is no writer's, and is not read.
const MAX_MARKER_BYTES: u64 = 1 << 10;
/// Stands for the marker of an archive that has none. A write that races with an unmount leaves one too.
const UNMARKED: &[u8] = b"unmarked";

/// What `mounted` says: a name, and perhaps a round. The writer gives the ledger's newest as it
/// begins. An archive without a marker has that of its `head`.
fn parse(marker: &[u8]) -> (&[u8], Option<u64>) {
    let mut words = marker.splitn(2, |&byte| byte == b' ');
    let name = words.next().unwrap_or_default();
    (name, words.next().and_then(|it| str::from_utf8(it).ok()?.parse().ok()))
}

/// Whether a node that has accepted `known` may go on with `found`. What lies under a mount point was
/// begun while the true archive was away, and so is the later of the two.
fn may_replace(found: &[u8], known: &[u8]) -> bool {
    let ((name, begun), (known_name, known_round)) = (parse(found), parse(known));
    let is_earlier = begun.zip(known_round).is_some_and(|(begun, known)| begun < known);
    let is_upgraded = known_name == UNMARKED && name.starts_with(Archive::UPGRADED.as_bytes());
    found.is_empty() || name == known_name || is_earlier || is_upgraded
}

/// The marker of the archive that a node last accepted in one place.
#[derive(Debug)]
pub(crate) struct Identity {
    note: Note,
    accepted: Mutex<Option<Vec<u8>>>,
}

impl Archive {
    /// How the id begins that a writer gives to an archive which it finds without a marker.
    pub const UPGRADED: &str = "upgraded-";

    /// For a node that lets batches go by it, and has the directories `own`. If `location` is a
    /// directory, the node notes there which archive that holds.
    #[must_use]
    pub fn remembered_in<'a>(
        mut self,
        own: impl IntoIterator<Item = &'a Path>,
        location: &Location,
    ) -> Self {
        if let Location::Directory(place) = location {
            let place = path::absolute(place).unwrap_or_else(|_| place.clone());
            let hash = crc32fast::hash(place.as_os_str().as_encoded_bytes());
            let paths = own.into_iter().map(|dir| dir.join(format!("archive-{hash:08x}")));
            let note = Note(paths.collect());
            self.identity = Some(Arc::new(Identity { note, accepted: Mutex::default() }));
        }
        self
    }

    /// Fails if a writer has begun this archive where the node has seen another. Otherwise it returns
    /// the marker, which is empty if it is the operator's word.
    pub(crate) async fn check_identity(&self) -> Result<Vec<u8>, Error> {
        let Some(identity) = &self.identity else { return Ok(Vec::new()) };
        let marker = self.marker().await?;
        let mut accepted = identity.accepted.lock().await;
        if accepted.as_ref().is_some_and(|it| parse(it).0 == parse(&marker).0) {
            return Ok(marker);
        }
        let known = if accepted.is_some() { accepted.clone() } else { identity.note.read().await };
        if known.as_ref().is_some_and(|it| !may_replace(&marker, it)) {
            return Err(refusal(
                "a follower has begun anew where another archive was. Mount that one's volume, or \
                 if this is the archive to keep, give it an empty file `mounted`",
            ));
        }
        let noted = match known {
            _ if marker != UNMARKED => marker.clone(),
            Some(known) => known,
            // It may be a copy that has yet to get its marker, whose round is before that of its head.
            None => match self.head().await {
                Ok(head) => [UNMARKED, format!(" {}", head.round.0).as_bytes()].concat(),
                Err(_) => return Ok(marker),
            },
        };
        identity.note.write(accepted.insert(noted).clone()).await;
        Ok(marker)
    }

    async fn marker(&self) -> Result<Vec<u8>, Error> {
        // Release 0.2.0 made no marker. A writer makes it first, so it is looked for last.
        let is_present = self.is_present().await?;
        match self.store.get(&Self::MARKER.into()).await.about(Object::Head) {
            Err(Error { fault: Fault::Missing, .. }) if is_present => Ok(UNMARKED.into()),
            Ok(found) if found.meta.size > MAX_MARKER_BYTES => {
                Err(refusal("its file `mounted` is too long. Empty that"))
            }
            found => Ok(found?.bytes().await.about(Object::Head)?.trim_ascii().to_vec()),
        }
    }
}

impl Archives {
    /// Notes each archive as soon as it is there, as the first chunk may not be due for a week.
    pub(crate) async fn note_identities(&self) -> Infallible {
        join_all(Vec::from_iter(self.all.iter().map(until_noted))).await;
        pending().await
    }
}

async fn until_noted(archive: &Archive) {
    let Some(identity) = &archive.identity else { return };
    while archive.check_identity().await.is_err() || identity.accepted.lock().await.is_none() {
        sleep(PAUSE).await;
    }
}

fn refusal(why: &'static str) -> Error {
    let error = object_store::Error::Generic { store: "archive", source: why.into() };
    Fault::Unavailable(error.into()).of(Object::Head)
}
