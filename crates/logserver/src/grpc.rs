//! The calls of `member.proto` that read the log.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream::BoxStream};
use larkspur_api::{Code, Refusal, STANDBY_HEADER, server::Connection, v1};
use larkspur_proof::{Height, TxId, codec::Codec};
use tonic::{Request, Response, Status};

use crate::{
    Host,
    encoding::Encoding,
    feed::{self, Cursor, Item},
    lookup::{self, Key},
};

/// Answers `Lookup`.
pub async fn lookup(
    host: &dyn Host,
    request: Request<v1::LookupRequest>,
) -> Result<Response<v1::LookupResponse>, Status> {
    let connection = Connection::of(&request)?;
    let key = request.into_inner().try_into()?;
    let preconfirmation = lookup::lookup(host, &connection, key).await?.to_bytes().into();
    Ok(Response::new(v1::LookupResponse { preconfirmation }))
}

/// Answers `Follow`.
pub async fn follow(
    host: Arc<dyn Host>,
    request: Request<v1::FollowRequest>,
) -> Result<Response<BoxStream<'static, Result<v1::FollowResponse, Status>>>, Status> {
    let connection = Connection::of(&request)?;
    if !request.metadata().contains_key(STANDBY_HEADER) {
        feed::check_ready(&*host)?;
    }
    let v1::FollowRequest { from, headers_only, stride } = request.into_inner();
    let from = from.map(Cursor::from);
    let feed =
        feed::open(host, connection, from, stride, Encoding { json: false, headers_only }).await?;
    let feed = feed.map_ok(move |item| follow_response(item, headers_only));
    Ok(Response::new(feed.map_err(Status::from).boxed()))
}

fn follow_response(item: Item, headers_only: bool) -> v1::FollowResponse {
    use v1::follow_response::Item as Wire;
    let item = match item {
        Item::Batch(header) if headers_only => Wire::CertifiedHeader(header),
        Item::Batch(batch) => Wire::Batch(batch),
        Item::Round(round) => Wire::FinalRound(round.to_bytes().into()),
    };
    v1::FollowResponse { item: Some(item) }
}

impl TryFrom<v1::LookupRequest> for Key {
    type Error = Refusal;

    fn try_from(request: v1::LookupRequest) -> Result<Self, Refusal> {
        match request.by {
            Some(v1::lookup_request::By::Id(id)) => Ok(Self::Id(TxId::from_bytes(id)?)),
            Some(v1::lookup_request::By::Position(position)) => Ok(Self::Position(position.into())),
            None => Err(Refusal::new(Code::Malformed, "Give an id or a position.")),
        }
    }
}

impl From<v1::follow_request::From> for Cursor {
    fn from(from: v1::follow_request::From) -> Self {
        match from {
            v1::follow_request::From::Height(height) => Self::Height(Height(height)),
            v1::follow_request::From::Position(position) => Self::Position(position.into()),
        }
    }
}
