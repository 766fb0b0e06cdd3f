//! The paths of the HTTP API that read the log. The handlers are public so that a host can list
//! them in its OpenAPI document.

use std::{convert::Infallible, sync::Arc};

use axum::{
    Extension, Json, Router,
    body::Body,
    extract::{
        Path, Query, State,
        rejection::{PathRejection, QueryRejection},
    },
    response::IntoResponse,
    routing::get,
};
use futures::StreamExt;
use larkspur_api::{
    ErrorBody, Refusal,
    json::{FeedLine, FeedQuery, malformed},
    server::{Connection, epochs},
};

use crate::{
    Host,
    encoding::Encoding,
    explorer,
    feed::{self, Cursor, Item, Reader},
    json::Confirmation,
    lookup::{self, Key},
};

/// Look-ups, the feed, the committee file, closing proofs and the explorer.
pub fn router<S: Clone + Send + Sync + 'static>(host: Arc<dyn Host>) -> Router<S> {
    let known = host.clone();
    Router::new()
        .route("/v1/transactions/{id}", get(by_id))
        .route("/v1/positions/{position}", get(by_position))
        .route("/v1/feed", get(follow))
        .route("/v1/committee", get(committee))
        .merge(epochs::router(move || known.committees()))
        .merge(explorer::router(&host.committees().newest().file().ledger.url))
        .with_state(host)
}

/// Look a transaction up by its id
#[utoipa::path(get, path = "/v1/transactions/{id}", tag = "member",
    params(("id" = String, Path, pattern = "^[0-9a-fA-F]{80}$",
        description = "The id: 40 bytes in hexadecimal.")),
    responses(
        (status = 200, description = "It has a position.", body = Confirmation),
        (status = "default", description = "Not found, pruned or refused.", body = ErrorBody),
    ),
)]
pub async fn by_id(
    State(host): State<Arc<dyn Host>>,
    Extension(connection): Extension<Connection>,
    id: Result<Path<String>, PathRejection>,
) -> Result<Json<Confirmation>, Refusal> {
    let key = Key::Id(id.map_err(malformed)?.parse()?);
    Ok(Json(lookup::lookup(&*host, &connection, key).await?.into()))
}

/// Look a transaction up by its position
#[utoipa::path(get, path = "/v1/positions/{position}", tag = "member",
    params(("position" = String, Path, pattern = "^[0-9]+[:.][0-9]+$",
        description = "Written like `1042:17`.")),
    responses(
        (status = 200, description = "A transaction has it.", body = Confirmation),
        (status = "default", description = "Not found, void, pruned or refused.", body = ErrorBody),
    ),
)]
pub async fn by_position(
    State(host): State<Arc<dyn Host>>,
    Extension(connection): Extension<Connection>,
    position: Result<Path<String>, PathRejection>,
) -> Result<Json<Confirmation>, Refusal> {
    let key = Key::Position(position.map_err(malformed)?.parse()?);
    Ok(Json(lookup::lookup(&*host, &connection, key).await?.into()))
}

/// Follow the certified log
///
/// One JSON object a line, without end. With no `height` or `position`, it starts at the newest
/// batch. To resume, ask any member for the height after the last one received.
#[utoipa::path(get, path = "/v1/feed", tag = "member", params(FeedQuery), responses(
    (status = 200, description = "The feed.", body = FeedLine, content_type = "application/x-ndjson"),
    (status = "default", description = "Pruned or refused.", body = ErrorBody),
))]
pub async fn follow(
    State(host): State<Arc<dyn Host>>,
    Extension(connection): Extension<Connection>,
    query: Result<Query<FeedQuery>, QueryRejection>,
) -> Result<impl IntoResponse, Refusal> {
    let Query(query) = query.map_err(malformed)?;
    let (from, headers_only) = (query.start(Cursor::Height, Cursor::Position)?, query.headers_only);
    feed::check_ready(&*host)?;
    let items = feed::open(
        host,
        (connection, Reader::Client),
        from,
        1,
        Encoding { json: true, headers_only },
    )
    .await?;
    let lines = items.map(|item| {
        Ok::<_, Infallible>(match item {
            Ok(Item::Batch(line)) => line,
            Ok(Item::Round(round)) => FeedLine::Round((&*round).into()).encode().into(),
            Err(end) => FeedLine::Error(end.into()).encode().into(),
        })
    });
    Ok((larkspur_api::server::FEED_HEADERS, Body::from_stream(lines)))
}

/// The committee file that this member runs with
///
/// It could be false. Compare its fingerprint with one from a source that you trust.
#[utoipa::path(get, path = "/v1/committee", tag = "member", responses(
    (status = 200, description = "The committee file.", body = Object),
))]
pub async fn committee(State(host): State<Arc<dyn Host>>) -> impl IntoResponse {
    Json(host.committees().pinned().file()).into_response()
}
