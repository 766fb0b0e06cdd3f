//! Telling an archive that lacks an object from the empty place where one should be mounted (X14).

use object_store::ObjectStoreExt;

use crate::{Archive, Chunk, Error, Fault, Object, error::About};

impl Archive {
    /// The name of the object that a writer makes before any other.
    pub const MARKER: &str = "mounted";

    /// Whether a writer has been here. Release 0.2.0 made no marker.
    pub async fn is_present(&self) -> Result<bool, Error> {
        if self.has(Object::Head).await? || self.has(Object::Headers(Chunk(0))).await? {
            return Ok(true);
        }
        match self.store.head(&Self::MARKER.into()).await.about(Object::Head) {
            Err(Error { fault: Fault::Missing, .. }) => Ok(false),
            found => found.map(|_| true),
        }
    }

    /// Makes it [present](Self::is_present). The marker is not empty, which would be the operator's word
    /// (X15), as a directory's volume may have been unmounted just now.
    pub async fn mark_present(&self) -> Result<(), Error> {
        if !self.is_present().await? {
            self.store.put(&Self::MARKER.into(), "present\n".into()).await.about(Object::Head)?;
        }
        Ok(())
    }

    /// `error`, except that an archive which is not present lacks nothing: it cannot be reached.
    pub async fn unless_absent(&self, error: Error) -> Error {
        let Fault::Missing = error.fault else { return error };
        // The volume may have been mounted since the read.
        let lacks = async { Ok(self.is_present().await? && !self.has(error.object).await?) };
        match lacks.await {
            Ok(true) => error,
            Ok(false) => {
                let source =
                    "its volume was not mounted, or its writer had yet to write that".into();
                let absent = object_store::Error::Generic { store: "archive", source };
                Fault::Unavailable(absent.into()).of(error.object)
            }
            Err(outage) => outage,
        }
    }
}
