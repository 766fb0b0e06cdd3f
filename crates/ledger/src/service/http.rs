//! The ledger's HTTP/JSON API, and its OpenAPI document. Posting is by gRPC only.

use std::sync::Arc;

use axum::{
    Extension, Json, Router,
    extract::State,
    http::header::CONTENT_TYPE,
    routing::{get, post},
};
use bytes::Bytes;
use larkspur_api::{
    ErrorBody, Refusal,
    server::{Connection, epochs, with_fallbacks},
};
use larkspur_logserver::ledger::{http as reads, json::InclusionBody};
use utoipa::OpenApi;

use super::{
    Ledger,
    json::{AbsenceBody, TransactionBody},
};

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Larkspur ledger API",
        description = "Force a transaction past the committee, and get proofs of settlement.",
        license(name = "MIT OR Apache-2.0")
    ),
    paths(
        force,
        reads::by_id,
        reads::by_position,
        reads::settle,
        absence,
        reads::round,
        reads::follow,
        reads::status,
        epochs::closings
    )
)]
struct Document;

pub(super) fn router(ledger: Arc<Ledger>) -> Router {
    let document = Document::openapi().to_pretty_json().expect("the document is valid JSON") + "\n";
    let known = ledger.clone();
    let routes = reads::router()
        .route("/v1/forced", post(force))
        .route("/v1/absences", post(absence))
        .merge(epochs::router(move || known.committees()))
        .route(
            "/v1/openapi.json",
            get(([(CONTENT_TYPE, "application/json")], Bytes::from(document))),
        );
    with_fallbacks(routes).with_state(ledger)
}

/// Force a transaction
///
/// Gives it a slot in the open round (`accepted`), unless it is `settled` already. Sending the
/// same bytes again is always safe, and never takes a second slot.
#[utoipa::path(post, path = "/v1/forced", tag = "ledger", request_body = TransactionBody, responses(
    (status = 200, description = "It has a slot, or is settled.", body = InclusionBody),
    (status = "default", description = "Refused.", body = ErrorBody),
))]
async fn force(
    State(ledger): State<Arc<Ledger>>,
    Extension(connection): Extension<Connection>,
    body: Bytes,
) -> Result<Json<InclusionBody>, Refusal> {
    let transaction = TransactionBody::decode(&body)?;
    Ok(Json(ledger.force(&connection, &transaction).await?.into()))
}

/// Prove that a transaction is dead
///
/// It takes the signed transaction, since a mistyped id would be absent too, and it changes nothing.
/// It is `not_found` while the transaction can still settle, and `already_sequenced` if it has a slot.
#[utoipa::path(post, path = "/v1/absences", tag = "ledger", request_body = TransactionBody, responses(
    (status = 200, description = "It has no position, and can never get one.", body = AbsenceBody),
    (status = "default", description = "Too early, present, or refused.", body = ErrorBody),
))]
async fn absence(
    State(ledger): State<Arc<Ledger>>,
    Extension(connection): Extension<Connection>,
    body: Bytes,
) -> Result<Json<AbsenceBody>, Refusal> {
    Ok(Json(ledger.prove_absence(&connection, &TransactionBody::decode(&body)?).await?.into()))
}
