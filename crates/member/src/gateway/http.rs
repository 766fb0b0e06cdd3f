//! The HTTP/JSON API, and its OpenAPI document.

use std::{convert::Infallible, slice, sync::Arc, time::Duration};

use axum::{
    Extension, Json, Router,
    body::Body,
    extract::{
        DefaultBodyLimit, Path, Query, State,
        rejection::{BytesRejection, PathRejection, QueryRejection},
    },
    http::{StatusCode, header::CONTENT_TYPE},
    response::IntoResponse,
    routing::{get, post},
};
use bytes::Bytes;
use futures::StreamExt;
use larkspur_api::{
    Code, ErrorBody, MAX_SUBMIT_BYTES, Refusal,
    json::{FeedLine, FeedQuery, from_base64, malformed},
    v1,
};
use larkspur_proof::{Preconfirmation, Transaction, codec::Codec};
use tokio::time::timeout;
use tower_http::cors::CorsLayer;
use utoipa::OpenApi;

use super::{
    Shared, explorer,
    feed::{self, Cursor},
    json::{Confirmation, MemberStatus, SubmitBody},
    lookup::{self, Key},
    shares::Client,
    submit::Stream,
};

/// How long a POST waits for its certificate.
const SUBMIT_PATIENCE: Duration = Duration::from_secs(10);

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Larkspur member API",
        version = "1",
        description = "Submit a signed transaction, and get a pre-confirmation to verify offline.",
        license(name = "MIT OR Apache-2.0")
    ),
    paths(submit, by_id, by_position, follow, status, committee)
)]
struct Document;

/// The OpenAPI document of the HTTP API.
pub fn openapi_json() -> String {
    Document::openapi().to_pretty_json().expect("the document is valid JSON") + "\n"
}

pub(super) fn router(shared: &Arc<Shared>) -> Router {
    let document = ([(CONTENT_TYPE, "application/json")], Bytes::from(openapi_json()));
    Router::new()
        .route("/v1/transactions", post(submit))
        .route("/v1/transactions/{id}", get(by_id))
        .route("/v1/positions/{position}", get(by_position))
        .route("/v1/feed", get(follow))
        .route("/v1/status", get(status))
        .route("/v1/committee", get(committee))
        .route("/v1/openapi.json", get(document))
        .merge(explorer::router())
        .fallback(async || malformed("No such path. See /v1/openapi.json."))
        .method_not_allowed_fallback(async || malformed("Wrong method. See /v1/openapi.json."))
        .layer(DefaultBodyLimit::max(MAX_SUBMIT_BYTES))
        // Nothing here depends on who asks, so any page may.
        .layer(CorsLayer::permissive().max_age(Duration::from_secs(3_600)))
        .with_state(shared.clone())
}

/// Submit a transaction
///
/// Waits for its pre-confirmation. Sending the same bytes again is always safe, and gives the same
/// position.
#[utoipa::path(post, path = "/v1/transactions", tag = "member", request_body = SubmitBody, responses(
    (status = 200, description = "It has a position.", body = Confirmation),
    (status = "default", description = "Refused here, or still pending.", body = ErrorBody),
))]
async fn submit(
    State(shared): State<Arc<Shared>>,
    Extension(client): Extension<Arc<Client>>,
    body: Result<Bytes, BytesRejection>,
) -> Result<Json<Confirmation>, Refusal> {
    let body = body.map_err(|rejection| match rejection.status() {
        StatusCode::PAYLOAD_TOO_LARGE => Code::Oversized.into(),
        _ => malformed(rejection),
    })?;
    let SubmitBody { transaction } = serde_json::from_slice(&body).map_err(malformed)?;
    let transaction = Bytes::from(from_base64(&transaction)?);
    let mut stream = Stream::new(shared, client);
    stream.submit(slice::from_ref(&transaction));
    let answer = timeout(SUBMIT_PATIENCE, stream.answers()).await.map_err(|_| Code::Pending)?;
    Ok(Json(preconfirmation(answer, transaction)?.into()))
}

/// The outcome of a stream's only transaction.
fn preconfirmation(
    mut answer: v1::SubmitResponse,
    transaction: Bytes,
) -> Result<Preconfirmation, Refusal> {
    if let Some(refusal) = answer.refused.pop().and_then(|refused| refused.refusal) {
        return Err(refusal.into());
    }
    let mut batch = answer.confirmed.pop().ok_or(Code::Internal)?;
    let v1::Confirmed { entry, path, .. } = batch.entries.pop().ok_or(Code::Internal)?;
    let transaction = Transaction::from_bytes(transaction)?;
    Ok(Preconfirmation {
        certified: Codec::from_bytes(batch.certified_header)?,
        id: *transaction.id(),
        entry,
        path: Codec::from_bytes(path)?,
        transaction: Some(transaction),
    })
}

/// Look a transaction up by its id
#[utoipa::path(get, path = "/v1/transactions/{id}", tag = "member",
    params(("id" = String, Path, description = "The id: 40 bytes in hexadecimal.")),
    responses(
        (status = 200, description = "It has a position.", body = Confirmation),
        (status = "default", description = "Not found, pruned or refused.", body = ErrorBody),
    ),
)]
async fn by_id(
    State(shared): State<Arc<Shared>>,
    Extension(client): Extension<Arc<Client>>,
    id: Result<Path<String>, PathRejection>,
) -> Result<Json<Confirmation>, Refusal> {
    let key = Key::Id(id.map_err(malformed)?.parse()?);
    Ok(Json(lookup::lookup(&shared, &client, key).await?.into()))
}

/// Look a transaction up by its position
#[utoipa::path(get, path = "/v1/positions/{position}", tag = "member",
    params(("position" = String, Path, description = "Written like `1042.17`.")),
    responses(
        (status = 200, description = "A transaction has it.", body = Confirmation),
        (status = "default", description = "Not found, void, pruned or refused.", body = ErrorBody),
    ),
)]
async fn by_position(
    State(shared): State<Arc<Shared>>,
    Extension(client): Extension<Arc<Client>>,
    position: Result<Path<String>, PathRejection>,
) -> Result<Json<Confirmation>, Refusal> {
    let key = Key::Position(position.map_err(malformed)?.parse()?);
    Ok(Json(lookup::lookup(&shared, &client, key).await?.into()))
}

/// Follow the certified log
///
/// One JSON object a line, without end. With no `height` or `position`, it starts at the newest
/// batch. To resume, ask any member for the height after the last one received.
#[utoipa::path(get, path = "/v1/feed", tag = "member", params(FeedQuery), responses(
    (status = 200, description = "The feed.", body = FeedLine, content_type = "application/x-ndjson"),
    (status = "default", description = "Pruned or refused.", body = ErrorBody),
))]
async fn follow(
    State(shared): State<Arc<Shared>>,
    Extension(client): Extension<Arc<Client>>,
    query: Result<Query<FeedQuery>, QueryRejection>,
) -> Result<impl IntoResponse, Refusal> {
    let Query(query) = query.map_err(malformed)?;
    let (from, headers_only) = (query.start(Cursor::Height, Cursor::Position)?, query.headers_only);
    let encode = |item| FeedLine::from(item).encode();
    let lines = feed::open(shared, client, from, headers_only, encode).await?.map(|line| {
        Ok::<_, Infallible>(line.unwrap_or_else(|end| FeedLine::Error(end.into()).encode()))
    });
    Ok(([(CONTENT_TYPE, "application/x-ndjson")], Body::from_stream(lines)))
}

/// What this member says of itself
#[utoipa::path(get, path = "/v1/status", tag = "member", responses(
    (status = 200, description = "Its status.", body = MemberStatus),
))]
async fn status(State(shared): State<Arc<Shared>>) -> Json<MemberStatus> {
    Json((&*shared).into())
}

/// The committee file that this member runs with
///
/// A member could lie about it. Compare its fingerprint with one from a source that you trust.
#[utoipa::path(get, path = "/v1/committee", tag = "member", responses(
    (status = 200, description = "The committee file.", body = Object),
))]
async fn committee(State(shared): State<Arc<Shared>>) -> impl IntoResponse {
    Json(shared.committee.file()).into_response()
}
