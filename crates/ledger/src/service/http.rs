//! The ledger's HTTP/JSON API, and its OpenAPI document. Posting is by gRPC only.

use std::{convert::Infallible, sync::Arc};

use axum::{
    Extension, Json, Router,
    body::Body,
    extract::{
        Path, Query, State,
        rejection::{PathRejection, QueryRejection},
    },
    http::header::CONTENT_TYPE,
    response::IntoResponse,
    routing::{get, post},
};
use bytes::Bytes;
use futures::StreamExt;
use larkspur_api::{
    Code, ErrorBody, Refusal,
    json::{BatchSummary, FeedLine, FeedQuery, malformed},
    server::{Connection, epochs, with_fallbacks},
};
use larkspur_proof::Round;
use utoipa::OpenApi;

use super::{
    Ledger,
    feeds::{Item, Start},
    json::{AbsenceBody, InclusionBody, LedgerStatus, RoundBody, TransactionBody},
};

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Larkspur ledger API",
        version = "1",
        description = "Force a transaction past the committee, and get proofs of settlement.",
        license(name = "MIT OR Apache-2.0")
    ),
    paths(force, by_id, by_position, absence, round, follow, status, epochs::closings)
)]
struct Document;

pub(super) fn router(ledger: Arc<Ledger>) -> Router {
    let document = Document::openapi().to_pretty_json().expect("the document is valid JSON") + "\n";
    let known = ledger.clone();
    let routes = Router::new()
        .route("/v1/forced", post(force))
        .route("/v1/transactions/{id}", get(by_id))
        .route("/v1/positions/{position}", get(by_position))
        .route("/v1/absences", post(absence))
        .route("/v1/rounds/{round}", get(round))
        .route("/v1/feed", get(follow))
        .route("/v1/status", get(status))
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

/// Look a transaction up by its id
#[utoipa::path(get, path = "/v1/transactions/{id}", tag = "ledger",
    params(("id" = String, Path, pattern = "^[0-9a-fA-F]{80}$",
        description = "The id: 40 bytes in hexadecimal.")),
    responses(
        (status = 200, description = "Its strongest proof.", body = InclusionBody),
        (status = "default", description = "Not found or refused.", body = ErrorBody),
    ),
)]
async fn by_id(
    State(ledger): State<Arc<Ledger>>,
    Extension(connection): Extension<Connection>,
    id: Result<Path<String>, PathRejection>,
) -> Result<Json<InclusionBody>, Refusal> {
    Ok(Json(ledger.look_up_id(&connection, id.map_err(malformed)?.parse()?).await?.into()))
}

/// Look a transaction up by its position
///
/// A forced slot is found once its round is final.
#[utoipa::path(get, path = "/v1/positions/{position}", tag = "ledger",
    params(("position" = String, Path, pattern = "^[0-9]+[:.][0-9]+$",
        description = "Written like `1042:17`.")),
    responses(
        (status = 200, description = "Its transaction's strongest proof.", body = InclusionBody),
        (status = "default", description = "Not found, void or refused.", body = ErrorBody),
    ),
)]
async fn by_position(
    State(ledger): State<Arc<Ledger>>,
    Extension(connection): Extension<Connection>,
    position: Result<Path<String>, PathRejection>,
) -> Result<Json<InclusionBody>, Refusal> {
    Ok(Json(
        ledger.look_up_position(&connection, position.map_err(malformed)?.parse()?).await?.into(),
    ))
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

/// A final round, with its forced transactions
#[utoipa::path(get, path = "/v1/rounds/{round}", tag = "ledger",
    params(("round" = u64, Path, description = "Its number, from 1.")),
    responses(
        (status = 200, description = "The round.", body = RoundBody),
        (status = "default", description = "Not final yet, or refused.", body = ErrorBody),
    ),
)]
async fn round(
    State(ledger): State<Arc<Ledger>>,
    Extension(connection): Extension<Connection>,
    round: Result<Path<u64>, PathRejection>,
) -> Result<impl IntoResponse, Refusal> {
    let round = Round(round.map_err(malformed)?.0);
    ledger.wait_before_denying(|tip| round > tip.round()).await?;
    if !(Round(1)..=ledger.tip.borrow().round()).contains(&round) {
        return Err(Refusal::new(Code::NotFound, format!("round {round} is not final")));
    }
    // As a feed of one, so that an answer of megabytes counts against the limit on feeds.
    let encode = |inbox| serde_json::to_vec(&RoundBody::from(inbox)).expect("it is valid JSON");
    let body = ledger.inboxes(connection, round, encode)?.take(1);
    Ok(([(CONTENT_TYPE, "application/json")], Body::from_stream(body)))
}

/// Follow the settled log
///
/// One JSON object a line, without end. With no `height` or `position`, it starts at the newest
/// settled batch. A batch comes after a round that settles it.
#[utoipa::path(get, path = "/v1/feed", tag = "ledger", params(FeedQuery), responses(
    (status = 200, description = "The feed.", body = FeedLine, content_type = "application/x-ndjson"),
    (status = "default", description = "Refused.", body = ErrorBody),
))]
async fn follow(
    State(ledger): State<Arc<Ledger>>,
    Extension(connection): Extension<Connection>,
    query: Result<Query<FeedQuery>, QueryRejection>,
) -> Result<impl IntoResponse, Refusal> {
    let Query(query) = query.map_err(malformed)?;
    let (start, headers_only) = (query.start(Start::Height, Start::Position)?, query.headers_only);
    let encode = |item: Item| match item {
        Item::Round(round) => FeedLine::Round(round.into()).encode(),
        Item::Batch(header, batch) => {
            FeedLine::Batch(BatchSummary::new(header, batch.as_deref())).encode()
        }
    };
    let lines = ledger.follow(connection, start, 1, headers_only, encode)?.map(|line| {
        Ok::<_, Infallible>(line.unwrap_or_else(|end| FeedLine::Error(end.into()).encode()))
    });
    Ok((larkspur_api::server::FEED_HEADERS, Body::from_stream(lines)))
}

/// The ledger's status
#[utoipa::path(get, path = "/v1/status", tag = "ledger", responses(
    (status = 200, description = "Its status.", body = LedgerStatus),
    (status = "default", description = "Refused.", body = ErrorBody),
))]
async fn status(State(ledger): State<Arc<Ledger>>) -> Result<Json<LedgerStatus>, Refusal> {
    ledger.wait_for_start_delay().await?;
    Ok(Json((&*ledger).into()))
}
