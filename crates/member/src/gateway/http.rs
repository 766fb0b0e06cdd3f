//! The HTTP/JSON API, and its OpenAPI document.

use std::{slice, sync::Arc, time::Duration};

use axum::{
    Extension, Json, Router,
    extract::State,
    http::{HeaderMap, header::CONTENT_TYPE},
    routing::{get, post},
};
use bytes::Bytes;
use larkspur_api::{
    Code, ErrorBody, Refusal,
    json::{from_base64, malformed},
    server::{Connection, with_fallbacks},
    v1,
};
use larkspur_logserver::{http as reads, json::Confirmation};
use larkspur_proof::{Preconfirmation, Transaction, codec::Codec};
use tokio::time::timeout;
use tower_http::cors::{AllowHeaders, CorsLayer};
use utoipa::OpenApi;

use super::{
    json::{MemberStatus, SubmitBody},
    shared::Shared,
    stream::Stream,
};

/// How long a POST waits for its certificate.
const SUBMIT_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Larkspur member API",
        version = "1",
        description = "Submit a signed transaction, and get a pre-confirmation to verify offline.",
        license(name = "MIT OR Apache-2.0")
    ),
    paths(
        submit,
        reads::by_id,
        reads::by_position,
        reads::follow,
        status,
        reads::committee,
        larkspur_api::server::epochs::closings
    )
)]
struct Document;

/// The OpenAPI document of the HTTP API.
pub fn openapi_json() -> String {
    Document::openapi().to_pretty_json().expect("the document is valid JSON") + "\n"
}

pub(super) fn router(shared: &Arc<Shared>) -> Router {
    let document = ([(CONTENT_TYPE, "application/json")], Bytes::from(openapi_json()));
    let routes = Router::new()
        .route("/v1/transactions", post(submit))
        .route("/v1/status", get(status))
        .route("/v1/openapi.json", get(document))
        .merge(reads::router(shared.clone()));
    with_fallbacks(routes)
        // A browser never sends a bearer token unasked, so any page may call. A wildcard among the
        // allowed headers would not cover `authorization`.
        .layer(
            CorsLayer::permissive()
                .allow_headers(AllowHeaders::mirror_request())
                .max_age(Duration::from_secs(3_600)),
        )
        .with_state(shared.clone())
}

/// Submit a transaction
///
/// Waits for its pre-confirmation. Sending the same bytes again is always safe, and gives the same
/// position. A client with a token sends it as `authorization: Bearer`.
#[utoipa::path(post, path = "/v1/transactions", tag = "member", request_body = SubmitBody, responses(
    (status = 200, description = "It has a position.", body = Confirmation),
    (status = "default", description = "Refused here, or still pending.", body = ErrorBody),
))]
async fn submit(
    State(shared): State<Arc<Shared>>,
    Extension(connection): Extension<Connection>,
    mut headers: HeaderMap,
    body: Bytes,
) -> Result<Json<Confirmation>, Refusal> {
    let SubmitBody { transaction, certificate } =
        serde_json::from_slice(&body).map_err(malformed)?;
    let transaction = Bytes::from(from_base64(&transaction)?);
    // There is only one response, so it cannot be a heartbeat.
    headers.remove(larkspur_api::HEARTBEATS_HEADER);
    let mut stream = Stream::new(shared, connection, &headers);
    stream.submit(slice::from_ref(&transaction), certificate);
    let answer = timeout(SUBMIT_TIMEOUT, stream.answers()).await.map_err(|_| Code::Pending)?;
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

/// What this member says of itself
#[utoipa::path(get, path = "/v1/status", tag = "member", responses(
    (status = 200, description = "Its status.", body = MemberStatus),
))]
async fn status(State(shared): State<Arc<Shared>>) -> Json<MemberStatus> {
    Json((&*shared).into())
}
