//! Telling an archive from the place where its volume should be mounted (X14, X15).

use std::{io, path::Path};

use larkspur_store::small_file::{self, Writing};
use object_store::ObjectStoreExt;

use crate::{Archive, Chunk, Error, Fault, Object, error::About, location::create_durably};

/// Records an operator's word that this directory is the archive, and no mount point without its volume.
/// It makes the directory if that is missing, and replaces a file that a follower of 0.2.0 has left.
pub fn mark(directory: &Path) -> io::Result<()> {
    create_durably(&std::path::absolute(directory)?)?;
    let marker = directory.join(Archive::MARKER);
    match marker.metadata() {
        Ok(found) if found.is_file() && found.len() == 0 => small_file::sync(&marker),
        _ => small_file::write(&marker, b"", Writing::REPLACING),
    }
}

impl Archive {
    /// The name of the object that marks it. In a directory only an empty one counts: followers of
    /// 0.2.0 wrote text there, whether or not the volume was mounted.
    pub const MARKER: &str = "mounted";

    /// Whether an operator has marked this directory, or a writer has been in this bucket.
    pub async fn is_present(&self) -> Result<bool, Error> {
        // Release 0.2.0 made no marker.
        if self.directory.is_none()
            && (self.has(Object::Head).await? || self.has(Object::Headers(Chunk(0))).await?)
        {
            return Ok(true);
        }
        Ok(self.marker_bytes().await?.is_some_and(|bytes| bytes == 0 || self.directory.is_none()))
    }

    /// Whether anything has the marker's name, even if it does not count as a mark.
    pub async fn has_marker(&self) -> Result<bool, Error> {
        Ok(self.marker_bytes().await?.is_some())
    }

    async fn marker_bytes(&self) -> Result<Option<u64>, Error> {
        match self.store.head(&Self::MARKER.into()).await.about(Object::Head) {
            Err(Error { fault: Fault::Missing, .. }) => Ok(None),
            found => found.map(|it| Some(it.size)),
        }
    }

    /// A writer's first step. It makes a bucket [present](Self::is_present), and leaves a directory alone.
    pub async fn mark_bucket(&self) -> Result<(), Error> {
        if self.directory.is_none() && !self.is_present().await? {
            self.store.put(&Self::MARKER.into(), "present\n".into()).await.about(Object::Head)?;
        }
        Ok(())
    }

    /// Fails for a directory that is not marked, as a volume may yet hide all that it has.
    pub async fn require_mark(&self) -> Result<(), Error> {
        match self.directory().map(Path::display) {
            Some(path) if !self.is_present().await? => Err(absent(
                Object::Head,
                format!(
                    "it is not marked. Mount its volume, or run `larkspur archive mark {path}`"
                ),
            )),
            _ => Ok(()),
        }
    }

    /// `error`, except that an archive which is not present lacks nothing: it cannot be reached.
    pub async fn unless_absent(&self, error: Error) -> Error {
        let Fault::Missing = error.fault else { return error };
        // The volume may have been mounted since the read.
        let lacks = async { Ok(self.is_present().await? && !self.has(error.object).await?) };
        match lacks.await {
            Ok(true) => error,
            Ok(false) => absent(
                error.object,
                "its volume was not mounted or marked, or its writer had yet to write that".into(),
            ),
            Err(outage) => outage,
        }
    }
}

fn absent(object: Object, why: String) -> Error {
    let error = object_store::Error::Generic { store: "archive", source: why.into() };
    Fault::Unavailable(error.into()).of(object)
}
