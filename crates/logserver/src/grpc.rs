//! The calls of `member.proto` that read the log.

use std::sync::Arc;

use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use larkspur_api::{Code, PARTS_HEADER, Refusal, STANDBY_HEADER, server::Connection, v1};
use larkspur_proof::{Height, TxId, codec::Codec};
use tonic::{Request, Response, Status};

use crate::{
    Host,
    encoding::Encoding,
    feed::{self, Cursor, Item, Reader},
    lookup::{self, Key},
    parts,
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
    let reader = match request.metadata().contains_key(STANDBY_HEADER) {
        true => Reader::Node,
        false => Reader::Client,
    };
    if reader == Reader::Client {
        feed::check_ready(&*host)?;
    }
    let in_parts = request.metadata().contains_key(PARTS_HEADER);
    let v1::FollowRequest { from, headers_only, stride } = request.into_inner();
    let from = from.map(Cursor::from);
    let feed = feed::open(
        host,
        (connection, reader),
        from,
        stride,
        Encoding { json: false, headers_only },
    )
    .await?;
    let responses =
        move |item| stream::iter(parts::responses(on_wire(item, headers_only), in_parts).map(Ok));
    Ok(Response::new(feed.map_err(Status::from).map_ok(responses).try_flatten().boxed()))
}

fn on_wire(item: Item, headers_only: bool) -> v1::follow_response::Item {
    use v1::follow_response::Item as Wire;
    match item {
        Item::Batch(header) if headers_only => Wire::CertifiedHeader(header),
        Item::Batch(batch) => Wire::Batch(batch),
        Item::Round(round) => Wire::FinalRound(round.to_bytes().into()),
    }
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
