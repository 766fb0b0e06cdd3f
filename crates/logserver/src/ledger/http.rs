//! The paths of the ledger's HTTP API that only read. The handlers are public so that a host can
//! list them in its OpenAPI document.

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
    routing::get,
};
use futures::StreamExt;
use larkspur_api::{
    Code, ErrorBody, Refusal,
    json::{BatchSummary, FeedLine, FeedQuery, malformed},
    server::Connection,
};
use larkspur_proof::Round;
use serde::Deserialize;
use utoipa::IntoParams;

use super::{
    Item, Key, SettledLog, Start, heights_to_settle,
    json::{HeaderPathsBody, InclusionBody, LedgerStatus, RoundBody},
};

/// Look-ups, proofs in bulk, rounds, the feed and the status.
pub fn router<L: SettledLog>() -> Router<Arc<L>> {
    Router::new()
        .route("/v1/transactions/{id}", get(by_id::<L>))
        .route("/v1/positions/{position}", get(by_position::<L>))
        .route("/v1/settlements", get(settle::<L>))
        .route("/v1/rounds/{round}", get(round::<L>))
        .route("/v1/feed", get(follow::<L>))
        .route("/v1/status", get(status::<L>))
}

/// What is asked of `/v1/settlements`.
#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct SettleQuery {
    /// From 1 to 256 heights, in rising order, with commas between them.
    #[param(pattern = "^[0-9]+(,[0-9]+)*$", example = "17,18,40")]
    heights: String,
}

/// Settlement proofs in bulk
///
/// A pre-confirmation's header and path, with the round and that header's path from here, make a
/// `SettlementProof`. It is `not_found` if the first height is not settled yet.
#[utoipa::path(get, path = "/v1/settlements", tag = "ledger", params(SettleQuery), responses(
    (status = 200, description = "The first heights are settled.", body = HeaderPathsBody),
    (status = "default", description = "Not settled yet, pruned or refused.", body = ErrorBody),
))]
pub async fn settle<L: SettledLog>(
    State(ledger): State<Arc<L>>,
    Extension(connection): Extension<Connection>,
    query: Result<Query<SettleQuery>, QueryRejection>,
) -> Result<Json<HeaderPathsBody>, Refusal> {
    let Query(SettleQuery { heights }) = query.map_err(malformed)?;
    let heights =
        heights.split(',').map(str::parse).collect::<Result<_, _>>().map_err(malformed)?;
    Ok(Json(ledger.header_paths(&connection, heights_to_settle(heights)?).await?.into()))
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
pub async fn by_id<L: SettledLog>(
    State(ledger): State<Arc<L>>,
    Extension(connection): Extension<Connection>,
    id: Result<Path<String>, PathRejection>,
) -> Result<Json<InclusionBody>, Refusal> {
    let key = Key::Id(id.map_err(malformed)?.parse()?);
    Ok(Json(ledger.look_up(&connection, key).await?.into()))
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
pub async fn by_position<L: SettledLog>(
    State(ledger): State<Arc<L>>,
    Extension(connection): Extension<Connection>,
    position: Result<Path<String>, PathRejection>,
) -> Result<Json<InclusionBody>, Refusal> {
    let key = Key::Position(position.map_err(malformed)?.parse()?);
    Ok(Json(ledger.look_up(&connection, key).await?.into()))
}

/// A final round, with its forced transactions
#[utoipa::path(get, path = "/v1/rounds/{round}", tag = "ledger",
    params(("round" = u64, Path, description = "Its number, from 1.")),
    responses(
        (status = 200, description = "The round.", body = RoundBody),
        (status = "default", description = "Not final yet, or refused.", body = ErrorBody),
    ),
)]
pub async fn round<L: SettledLog>(
    State(ledger): State<Arc<L>>,
    Extension(connection): Extension<Connection>,
    round: Result<Path<u64>, PathRejection>,
) -> Result<impl IntoResponse, Refusal> {
    let round = Round(round.map_err(malformed)?.0);
    if !ledger.is_final(round).await? {
        return Err(Refusal::new(Code::NotFound, format!("round {round} is not final")));
    }
    // As a feed of one, so that an answer of megabytes counts against the limit on feeds.
    let encode = |inbox| serde_json::to_vec(&RoundBody::from(inbox)).expect("it is valid JSON");
    let body = ledger.round_feed(connection, round, encode)?.take(1);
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
pub async fn follow<L: SettledLog>(
    State(ledger): State<Arc<L>>,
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
    let lines = ledger.log_feed(connection, start, 1, headers_only, encode)?.map(|line| {
        Ok::<_, Infallible>(line.unwrap_or_else(|end| FeedLine::Error(end.into()).encode()))
    });
    Ok((larkspur_api::server::FEED_HEADERS, Body::from_stream(lines)))
}

/// The ledger's status
#[utoipa::path(get, path = "/v1/status", tag = "ledger", responses(
    (status = 200, description = "Its status.", body = LedgerStatus),
    (status = "default", description = "Refused.", body = ErrorBody),
))]
pub async fn status<L: SettledLog>(
    State(ledger): State<Arc<L>>,
) -> Result<Json<LedgerStatus>, Refusal> {
    Ok(Json(ledger.status().await?.into()))
}
