//! What can be wrong with an object.

use std::sync::Arc;

use larkspur_proof::CertifiedHeader;
use object_store::RetryError;

use crate::Object;

/// Why an object could not be read or written.
#[derive(Debug, thiserror::Error)]
#[error("{object} {fault}")]
pub struct Error {
    /// Which object.
    pub object: Object,
    /// What is wrong with it.
    pub fault: Fault,
}

/// What is wrong with an object.
#[derive(Debug, thiserror::Error)]
pub enum Fault {
    /// The store failed or refused, which says nothing of the object.
    #[error("cannot be reached: {0}")]
    Unavailable(Box<object_store::Error>),
    /// The store says that there is no such object.
    #[error("is missing")]
    Missing,
    /// The store has it in a storage class that cannot be read until its owner restores it.
    #[error("is in cold storage")]
    Cold,
    /// It is not what any writer stored under this name. A writer replaces it.
    #[error("is damaged: {0}")]
    Damaged(String),
    /// It is intact, but of another network, log or version. A writer never replaces it.
    #[error("is not of this log: {0}")]
    Foreign(String),
    /// It has this certified header, and the writer's log has another at that height.
    #[error("has a rival header at height {}", .0.header.height)]
    Rival(Arc<CertifiedHeader>),
}

impl Fault {
    /// Its name in JSON.
    pub fn kind(&self) -> &'static str {
        match self {
            Self::Unavailable(_) => "unavailable",
            Self::Missing => "missing",
            Self::Cold => "cold",
            Self::Damaged(_) => "damaged",
            Self::Foreign(_) => "foreign",
            Self::Rival(_) => "rival",
        }
    }

    /// Whether writing the object again would destroy nothing.
    pub fn is_repairable(&self) -> bool {
        matches!(self, Self::Missing | Self::Damaged(_))
    }

    /// That of a round which was written while some of its headers were lost (X11).
    pub fn partial_round() -> Self {
        Self::damaged("it lists only some of the headers that it settles")
    }

    pub(crate) fn damaged(why: impl ToString) -> Self {
        Self::Damaged(why.to_string())
    }

    pub(crate) fn foreign(why: impl ToString) -> Self {
        Self::Foreign(why.to_string())
    }

    pub(crate) fn of(self, object: Object) -> Error {
        Error { object, fault: self }
    }
}

impl From<object_store::Error> for Fault {
    fn from(error: object_store::Error) -> Self {
        match error {
            object_store::Error::NotFound { .. } if is_about_the_object(&error) => Self::Missing,
            error if has_s3_code(&error, "InvalidObjectState") => Self::Cold,
            // The library lets no other store make S3's errors.
            #[cfg(feature = "fixtures")]
            error if matches!(cause(&error), Some(Self::Cold)) => Self::Cold,
            error => Self::Unavailable(error.into()),
        }
    }
}

/// A gateway with no route answers 404 too, and so does S3 for a bucket that does not exist.
fn is_about_the_object(not_found: &object_store::Error) -> bool {
    cause::<RetryError>(not_found).is_none() || has_s3_code(not_found, "NoSuchKey")
}

/// Whether an S3 server answered with this error code.
fn has_s3_code(error: &object_store::Error, code: &str) -> bool {
    let body = cause(error).and_then(RetryError::body);
    body.is_some_and(|it| it.contains(&format!("<Code>{code}</Code>")))
}

/// Whether a disk failed as it does at a bad sector.
pub(crate) fn is_io_error(error: &object_store::Error) -> bool {
    const EIO: i32 = 5;
    cause(error).and_then(std::io::Error::raw_os_error) == Some(EIO)
}

fn cause<T: std::error::Error + 'static>(error: &object_store::Error) -> Option<&T> {
    let first: &(dyn std::error::Error + 'static) = error;
    std::iter::successors(Some(first), |it| it.source()).find_map(|it| it.downcast_ref())
}

/// Names the object that a result is about.
pub(crate) trait About<T> {
    fn about(self, object: Object) -> Result<T, Error>;
}

impl<T, E: Into<Fault>> About<T> for Result<T, E> {
    fn about(self, object: Object) -> Result<T, Error> {
        self.map_err(|error| error.into().of(object))
    }
}
