//! Bounds the memory that requests hold, from their first byte to their answer.

use std::{
    sync::{Arc, Mutex, PoisonError},
    time::Duration,
};

use axum::{
    Extension, Router,
    body::Body,
    extract::{Request, State},
    middleware::{Next, from_fn_with_state},
    response::{IntoResponse, Response},
};
use futures::StreamExt;
use larkspur_api::{Code, Refusal, server::Connection};
use tokio::time::timeout;
use tonic::Status;

use super::quota::Quota;

const POST_PATH: &str = "/larkspur.v1.Ledger/Post";
/// The largest request but a post: the largest transaction, as text.
const MAX_REQUEST_BYTES: usize = 512 << 10;
/// So that nobody keeps a part of a quota by sending slowly.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

/// Posts have a quota to themselves, so that a flood of them cannot keep forcing out.
#[derive(Clone)]
struct Quotas {
    post_bytes: Quota,
    other_bytes: Quota,
}

pub(super) fn bound(router: Router) -> Router {
    let quotas = Quotas { post_bytes: Quota::new(768 << 20), other_bytes: Quota::new(128 << 20) };
    router.layer(from_fn_with_state(quotas, admit))
}

async fn admit(
    State(quotas): State<Quotas>,
    Extension(connection): Extension<Connection>,
    request: Request,
    next: Next,
) -> Response {
    let content_type = request.headers().get("content-type");
    let is_grpc =
        content_type.is_some_and(|value| value.as_bytes().starts_with(b"application/grpc"));
    match run_charged(&quotas, connection, request, next).await {
        Ok(response) => response,
        Err(refusal) if is_grpc => Status::from(refusal).into_http(),
        Err(refusal) => refusal.into_response(),
    }
}

async fn run_charged(
    quotas: &Quotas,
    connection: Connection,
    request: Request,
    next: Next,
) -> Result<Response, Refusal> {
    // The charge for being there at all also bounds the queue of signatures to check.
    let (quota, entry_bytes, mut left_bytes) = match request.uri().path() {
        POST_PATH => (&quotas.post_bytes, 1 << 20, larkspur_api::MAX_MESSAGE_BYTES),
        _ => (&quotas.other_bytes, 8 << 10, MAX_REQUEST_BYTES),
    };
    let portion = quota.take(connection.address.ip(), entry_bytes)?;
    let charge = Arc::new(Mutex::new((portion, None)));
    let request = request.map(|body| {
        let charge = charge.clone();
        Body::from_stream(body.into_data_stream().map(move |chunk| {
            let chunk = chunk?;
            let (portion, refused) = &mut *charge.lock().unwrap_or_else(PoisonError::into_inner);
            let left = left_bytes.checked_sub(chunk.len()).ok_or(Code::Oversized.into());
            left_bytes = left
                .and_then(|left| portion.grow(chunk.len()).map(|()| left))
                .map_err(|refusal| axum::Error::new(refused.insert(refusal).clone()))?;
            Ok::<_, axum::Error>(chunk)
        }))
    });
    let response =
        timeout(REQUEST_TIMEOUT, next.run(request)).await.map_err(|_| Code::Overloaded)?;
    // The handler saw only a body that broke off, and would not say why.
    let refused = charge.lock().unwrap_or_else(PoisonError::into_inner).1.take();
    refused.map_or(Ok(response), Err)
}
