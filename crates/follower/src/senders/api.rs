//! The feed of chosen senders, and the pages of their entries, over gRPC and HTTP.

use std::{convert::Infallible, future::ready, sync::Arc};

use axum::{
    Extension, Router,
    body::Body,
    extract::{Query, State, rejection::QueryRejection},
    http::header::CONTENT_TYPE,
    response::IntoResponse,
    routing::get,
};
use bytes::Bytes;
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use larkspur_api::{
    Code, ErrorBody, PARTS_HEADER, Refusal,
    json::{RoundSummary, base64, malformed},
    server::{Connection, FEED_HEADERS},
    v1::{
        self,
        follow_request::From,
        follow_response::Item,
        follower_server::{Follower, FollowerServer, SERVICE_NAME},
    },
};
use larkspur_client::{Excerpt, Page, Senders};
use larkspur_logserver::parts;
use larkspur_proof::{CertifiedHeader, FinalRound, Height, PublicKey, codec::Codec};
use serde::{Deserialize, Serialize};
use tonic::{Request, Response, Status};
use utoipa::{IntoParams, ToSchema};

use super::feed::open;
use crate::shared::Shared;

pub fn router(shared: &Arc<Shared>) -> Router<Arc<Shared>> {
    let service = FollowerServer::new(Service(shared.clone()));
    Router::new()
        .route_service(&format!("/{SERVICE_NAME}/{{method}}"), service)
        .route("/v1/excerpts", get(excerpts))
        .route("/v1/entries", get(entries))
}

fn senders_in(
    keys: impl Iterator<Item = Result<PublicKey, larkspur_proof::Error>>,
) -> Result<Senders, Refusal> {
    let keys: Result<Vec<_>, _> = keys.take(Senders::MAX + 1).collect();
    Senders::new(keys.map_err(|_| malformed("A sender's key has 32 bytes, or 64 hex digits."))?)
}

struct Service(Arc<Shared>);

#[tonic::async_trait]
impl Follower for Service {
    type FollowSendersStream = BoxStream<'static, Result<v1::FollowResponse, Status>>;

    async fn follow_senders(
        &self,
        request: Request<v1::FollowSendersRequest>,
    ) -> Result<Response<Self::FollowSendersStream>, Status> {
        let connection = Connection::of(&request)?;
        let in_parts = request.metadata().contains_key(PARTS_HEADER);
        let v1::FollowSendersRequest { feed, senders } = request.into_inner();
        let senders = senders_in(senders.into_iter().map(PublicKey::from_bytes))?;
        let feed = feed.unwrap_or_default();
        if feed.headers_only {
            return Err(malformed("Give either senders or headers_only.").into());
        }
        let items = open(self.0.clone(), connection, feed, senders, Excerpt::to_bytes).await?;
        let responses = move |item| stream::iter(parts::responses(item, in_parts).map(Ok));
        Ok(Response::new(items.map_err(Status::from).map_ok(responses).try_flatten().boxed()))
    }

    async fn find_entries(
        &self,
        request: Request<v1::FindEntriesRequest>,
    ) -> Result<Response<v1::EntriesPage>, Status> {
        let connection = Connection::of(&request)?;
        let v1::FindEntriesRequest { senders, since_ms, until_ms, height } = request.into_inner();
        let senders = senders_in(senders.into_iter().map(PublicKey::from_bytes))?;
        let (until_ms, from) = (until_ms.unwrap_or(u64::MAX), Height(height));
        let charged = connection.clone();
        let encode = move |page: Page, newest: &CertifiedHeader| v1::EntriesPage {
            excerpts: page.excerpts.iter().map(|it| charged.hold(it.to_bytes().into())).collect(),
            next_height: page.next_height.0,
            searched_until_ms: page.searched_until_ms,
            is_last: page.is_last,
            certified_header: charged.hold(newest.to_bytes().into()),
        };
        let query = larkspur_client::Query { senders, since_ms, until_ms, from };
        Ok(Response::new(self.0.page(&connection, query, encode).await?))
    }
}

/// What is asked of a feed of chosen senders.
#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ExcerptsQuery {
    /// From 1 to 100 public keys in hexadecimal, with commas between them.
    #[param(pattern = "^[0-9a-fA-F]{64}(,[0-9a-fA-F]{64}){0,99}$")]
    senders: String,
    /// Start at this height, instead of at the newest batch.
    height: Option<u64>,
}

/// One line of a feed of chosen senders.
#[derive(Serialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
enum ExcerptLine {
    /// The next batch, even if those senders have nothing in it. Heights are consecutive.
    Batch {
        /// Its height.
        height: u64,
        /// Its log time, in Unix milliseconds.
        log_time_ms: u64,
        /// The `Excerpt`, in base64.
        #[schema(format = Byte)]
        excerpt: String,
    },
    /// The newest final round: sent first, and whenever a newer one is known.
    Round(RoundSummary),
    /// Why the feed ends here.
    Error(ErrorBody),
}

impl ExcerptLine {
    fn encode(&self) -> Vec<u8> {
        let mut line = serde_json::to_vec(self).expect("strings and numbers are valid JSON");
        line.push(b'\n');
        line
    }
}

/// Follow chosen senders
///
/// As `/v1/feed`, but each batch has only these senders' entries, with a proof of them. Nothing
/// proves that none is left out.
#[utoipa::path(get, path = "/v1/excerpts", tag = "follower", params(ExcerptsQuery), responses(
    (status = 200, description = "The feed.", body = ExcerptLine, content_type = "application/x-ndjson"),
    (status = "default", description = "Pruned or refused.", body = ErrorBody),
))]
pub async fn excerpts(
    State(shared): State<Arc<Shared>>,
    Extension(connection): Extension<Connection>,
    query: Result<Query<ExcerptsQuery>, QueryRejection>,
) -> Result<impl IntoResponse, Refusal> {
    let Query(ExcerptsQuery { senders, height }) = query.map_err(malformed)?;
    let senders = senders_in(senders.split(',').map(str::parse))?;
    let encode = |excerpt: &Excerpt| {
        let (height, log_time_ms) = (excerpt.header().height.0, excerpt.header().log_time_ms);
        ExcerptLine::Batch { height, log_time_ms, excerpt: base64(excerpt) }.encode()
    };
    let request = v1::FollowRequest::of(height.map(From::Height), false);
    let lines =
        open(shared, connection, request, senders, encode).await?.and_then(|it| ready(line_of(it)));
    // An error is the last line.
    let body = stream::unfold(Some(lines.boxed()), async |lines| {
        let mut lines = lines?;
        Some(match lines.next().await? {
            Ok(line) => (line, Some(lines)),
            Err(end) => (ExcerptLine::Error(end.into()).encode().into(), None),
        })
    });
    Ok((FEED_HEADERS, Body::from_stream(body.map(Ok::<_, Infallible>))))
}

fn line_of(item: Item) -> Result<Bytes, Refusal> {
    match item {
        Item::Batch(line) => Ok(line),
        Item::FinalRound(round) => {
            Ok(ExcerptLine::Round((&FinalRound::from_bytes(round)?).into()).encode().into())
        }
        Item::CertifiedHeader(_) | Item::BatchPart(_) => Err(Code::Internal.into()),
    }
}

/// What is asked of the index of senders.
#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct EntriesQuery {
    /// From 1 to 100 public keys in hexadecimal, with commas between them.
    #[param(pattern = "^[0-9a-fA-F]{64}(,[0-9a-fA-F]{64}){0,99}$")]
    senders: String,
    /// The earliest log time, in Unix milliseconds.
    since_ms: Option<u64>,
    /// The log time at which to stop. It is not included.
    until_ms: Option<u64>,
    /// The lowest height. For the next page, give `next_height`.
    height: Option<u64>,
}

/// Part of what some senders have in a span of log time.
#[derive(Serialize, ToSchema)]
struct EntriesPage {
    /// An `Excerpt` in base64 for each batch that has such entries, by rising height. Verify these.
    excerpts: Vec<String>,
    /// Where the next page, or a feed, goes on.
    next_height: u64,
    /// The search has covered all log times before this.
    searched_until_ms: u64,
    /// Whether it has reached `until_ms`, or the time of the request if that is earlier.
    is_last: bool,
    /// The follower's newest `CertifiedHeader`, in base64. Verify it, and that its log time is at least
    /// `searched_until_ms` less 1.
    #[schema(format = Byte)]
    certified_header: String,
}

/// Find the entries of chosen senders
///
/// One page of them. Ask again with `next_height` until `is_last`, also after an empty page. Nothing
/// proves that none is left out.
#[utoipa::path(get, path = "/v1/entries", tag = "follower", params(EntriesQuery), responses(
    (status = 200, description = "A page.", body = EntriesPage),
    (status = "default", description = "Pruned, behind the end of the span, or refused.", body = ErrorBody),
))]
pub async fn entries(
    State(shared): State<Arc<Shared>>,
    Extension(connection): Extension<Connection>,
    query: Result<Query<EntriesQuery>, QueryRejection>,
) -> Result<impl IntoResponse, Refusal> {
    let Query(EntriesQuery { senders, since_ms, until_ms, height }) = query.map_err(malformed)?;
    let query = larkspur_client::Query {
        senders: senders_in(senders.split(',').map(str::parse))?,
        since_ms: since_ms.unwrap_or(0),
        until_ms: until_ms.unwrap_or(u64::MAX),
        from: Height(height.unwrap_or(1)),
    };
    let charged = connection.clone();
    let encode = move |page, newest: &CertifiedHeader| {
        let Page { excerpts, next_height, searched_until_ms, is_last } = page;
        let (excerpts, next_height) = (excerpts.iter().map(base64).collect(), next_height.0);
        let certified_header = base64(newest);
        let json = serde_json::to_vec(&EntriesPage {
            excerpts,
            next_height,
            searched_until_ms,
            is_last,
            certified_header,
        });
        charged.hold(json.expect("strings and numbers are valid JSON").into())
    };
    Ok(([(CONTENT_TYPE, "application/json")], shared.page(&connection, query, encode).await?))
}
