//! A code with its message, and the three forms that it takes on the wire.

use std::{borrow::Cow, error::Error as _, iter};

use axum::{
    Extension, Json,
    http::header::RETRY_AFTER,
    response::{IntoResponse, Response},
};
use larkspur_proof::Error;
use serde::{Deserialize, Serialize};
use tonic::{Status, metadata::MetadataValue};

use crate::{Code, v1};

pub(crate) const CODE_TRAILER: &str = "larkspur-code";
const RETRY_AFTER_TRAILER: &str = "larkspur-retry-after-ms";

/// A server did not accept the request. That never proves that a transaction was not sequenced.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{code}: {message}")]
pub struct Refusal {
    /// The stable, machine-readable code.
    pub code: Code,
    /// A human-readable description.
    pub message: Cow<'static, str>,
    /// How long to wait before retrying this server. 0 if waiting would not help.
    pub retry_after_ms: u32,
}

impl Refusal {
    /// A refusal that says more than its code's meaning does.
    pub fn new(code: Code, message: impl Into<Cow<'static, str>>) -> Self {
        let retry_after_ms = match code {
            Code::Overloaded | Code::RateLimited => 100,
            Code::Stalled => 250,
            Code::CatchingUp
            | Code::LedgerMismatch
            | Code::ShuttingDown
            | Code::NoSeat
            | Code::SegmentFull
            | Code::InboxFull => 1_000,
            Code::DiskFull => 10_000,
            _ => 0,
        };
        Self { code, message: message.into(), retry_after_ms }
    }
}

impl From<Code> for Refusal {
    fn from(code: Code) -> Self {
        Self::new(code, code.meaning())
    }
}

impl From<Error> for Refusal {
    fn from(error: Error) -> Self {
        let code = match error {
            Error::Malformed(_)
            | Error::Version { .. }
            | Error::Committee(_)
            | Error::Premature
            | Error::NeedsChain
            | Error::NoConflict => Code::Malformed,
            Error::WrongNetwork { .. } | Error::WrongEpoch { .. } => Code::WrongNetwork,
            Error::Oversized { .. } => Code::Oversized,
            Error::BadSignature("transaction") => Code::BadSignature,
            Error::BadSignature(_)
            | Error::TooFewSigners { .. }
            | Error::NotFinal
            | Error::NotOnChain
            | Error::RetiredKey
            | Error::UnknownLedgerKey
            | Error::OutsideEpoch { .. }
            | Error::RivalClosing { .. } => Code::BadCertificate,
            Error::Mismatch(_) | Error::OutsideLifetime { .. } | Error::FutureTime { .. } => {
                Code::BadData
            }
        };
        Self::new(code, error.to_string())
    }
}

impl From<Refusal> for v1::Refusal {
    fn from(Refusal { code, message, retry_after_ms }: Refusal) -> Self {
        Self { code: code.name().to_owned(), message: message.into_owned(), retry_after_ms }
    }
}

impl From<v1::Refusal> for Refusal {
    fn from(v1::Refusal { code, message, retry_after_ms }: v1::Refusal) -> Self {
        match Code::from_name(&code) {
            Some(code) => Self { code, message: message.into(), retry_after_ms },
            None => Self::new(Code::Internal, format!("{code}: {message}")),
        }
    }
}

impl From<Refusal> for Status {
    fn from(refusal: Refusal) -> Self {
        let mut status = Self::new(refusal.code.grpc_code(), refusal.message);
        let trailers = status.metadata_mut();
        trailers.insert(CODE_TRAILER, MetadataValue::from_static(refusal.code.name()));
        trailers.insert(RETRY_AFTER_TRAILER, refusal.retry_after_ms.into());
        status
    }
}

impl From<Code> for Status {
    fn from(code: Code) -> Self {
        Refusal::from(code).into()
    }
}

/// A status without our trailer came from the transport, and becomes [`Code::Unreachable`].
impl From<Status> for Refusal {
    fn from(status: Status) -> Self {
        let trailer = |name| status.metadata().get(name)?.to_str().ok();
        let message = status.message().to_owned();
        let Some(code) = trailer(CODE_TRAILER).map(str::to_owned) else {
            let cause = iter::successors(status.source(), |&error| error.source()).last();
            return Self::new(Code::Unreachable, cause.map_or(message, ToString::to_string));
        };
        let retry_after_ms = trailer(RETRY_AFTER_TRAILER).and_then(|ms| ms.parse().ok());
        v1::Refusal { code, message, retry_after_ms: retry_after_ms.unwrap_or(0) }.into()
    }
}

/// The body of every HTTP answer that is not a success.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct ErrorBody {
    /// A stable code from `docs/integrate/errors.md`.
    #[schema(example = "overloaded")]
    pub code: String,
    /// What happened, for people.
    pub message: String,
    /// Whether to send the request again: `never`, `elsewhere` or `later`.
    #[schema(example = "elsewhere")]
    pub retry: String,
    /// How long to wait before retrying this server. 0 if waiting would not help.
    pub retry_after_ms: u32,
    /// What to do, for people.
    pub advice: String,
}

impl From<Refusal> for ErrorBody {
    fn from(Refusal { code, message, retry_after_ms }: Refusal) -> Self {
        Self {
            code: code.name().to_owned(),
            message: message.into_owned(),
            retry: code.retry().name().to_owned(),
            retry_after_ms,
            advice: code.advice().to_owned(),
        }
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let seconds = self.retry_after_ms.div_ceil(1_000);
        let retry_after = (seconds > 0).then_some([(RETRY_AFTER, seconds)]);
        // The extension tells the server whether the request was garbage.
        let code = self.code;
        (code.http_status(), retry_after, Extension(code), Json(ErrorBody::from(self)))
            .into_response()
    }
}
