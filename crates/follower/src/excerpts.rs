//! The feed of chosen senders. It is the feed of headers, with an excerpt in the place of each.

use std::{convert::Infallible, future::ready, sync::Arc};

use axum::{
    Extension, Router,
    body::Body,
    extract::{Query, State, rejection::QueryRejection},
    response::IntoResponse,
    routing::get,
};
use bytes::Bytes;
use futures::{
    Stream, StreamExt, TryStreamExt,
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
use larkspur_client::{Excerpt, Senders};
use larkspur_logserver::{grpc, parts};
use larkspur_proof::{CertifiedHeader, FinalRound, PublicKey, codec::Codec};
use serde::{Deserialize, Serialize};
use tonic::{Request, Response, Status};
use utoipa::{IntoParams, ToSchema};

use crate::shared::Shared;

pub fn router(shared: &Arc<Shared>) -> Router<Arc<Shared>> {
    let service = FollowerServer::new(Service(shared.clone()));
    Router::new()
        .route_service(&format!("/{SERVICE_NAME}/{{method}}"), service)
        .route("/v1/excerpts", get(excerpts))
}

/// Rounds, and what `encode` makes of each batch's excerpt.
async fn open(
    shared: Arc<Shared>,
    connection: Connection,
    request: v1::FollowRequest,
    senders: Senders,
    encode: fn(&Excerpt) -> Vec<u8>,
) -> Result<impl Stream<Item = Result<Item, Refusal>>, Refusal> {
    let mut headers = Request::new(v1::FollowRequest { headers_only: true, ..request });
    headers.extensions_mut().insert(connection.clone());
    let responses = grpc::follow(shared.clone(), headers).await?.into_inner();
    Ok(responses.then(move |response| {
        let (log, connection, senders) = (shared.log.clone(), connection.clone(), senders.clone());
        async move {
            let height = match response?.item.ok_or(Code::Internal)? {
                Item::CertifiedHeader(bytes) => CertifiedHeader::from_bytes(bytes)?.header.height,
                round => return Ok(round),
            };
            let charged = connection.clone();
            let encoded = log.read(&connection, move |log| {
                Ok(charged.hold(encode(&Excerpt::of(&log.batch(height)?, &senders)).into()))
            });
            encoded.await.map(Item::Batch)
        }
    }))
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
