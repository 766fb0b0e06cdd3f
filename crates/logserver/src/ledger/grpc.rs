//! The calls of `ledger.proto` that only read.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream::BoxStream};
use larkspur_api::{
    UNSIGNED_HEADER,
    server::Connection,
    v1::{self, follow_response, standing::Proof},
};
use larkspur_proof::{CommitteeFile, Round, codec::Codec};
use tonic::{Request, Response, Result};

use super::{HeaderPaths, Inclusion, Item, SettledLog, Status, heights_to_settle};

/// Answers `Rounds`.
pub fn rounds(
    ledger: &Arc<impl SettledLog>,
    request: &Request<v1::RoundsRequest>,
) -> Result<Response<BoxStream<'static, Result<v1::RoundsResponse>>>> {
    let (connection, from) = (Connection::of(request)?, Round(request.get_ref().from_round));
    let message = |inbox| v1::RoundsResponse { inbox: encode(&inbox) };
    Ok(Response::new(ledger.round_feed(connection, from, message)?.err_into().boxed()))
}

/// Answers `Follow`.
pub fn follow(
    ledger: &Arc<impl SettledLog>,
    request: &Request<v1::FollowRequest>,
) -> Result<Response<BoxStream<'static, Result<v1::FollowResponse>>>> {
    let connection = Connection::of(request)?;
    let v1::FollowRequest { from, headers_only, stride } = *request.get_ref();
    let message: fn(Item) -> _ = match request.metadata().contains_key(UNSIGNED_HEADER) {
        true => on_wire_unsigned,
        false => on_wire,
    };
    let feed = ledger.log_feed(connection, from.map(Into::into), stride, headers_only, message)?;
    Ok(Response::new(feed.err_into().boxed()))
}

fn on_wire(item: Item) -> v1::FollowResponse {
    v1::FollowResponse {
        item: Some(match item {
            Item::Round(round) => follow_response::Item::FinalRound(encode(round)),
            Item::Batch(_, Some(batch)) => follow_response::Item::Batch(batch),
            Item::Batch(header, None) => follow_response::Item::CertifiedHeader(encode(header)),
        }),
    }
}

fn on_wire_unsigned(item: Item) -> v1::FollowResponse {
    match item {
        Item::Batch(header, None) => on_wire(Item::Batch(&header.without_long_certificate(), None)),
        other => on_wire(other),
    }
}

/// Answers `Lookup`.
pub async fn lookup(
    ledger: &Arc<impl SettledLog>,
    request: Request<v1::LookupRequest>,
) -> Result<Response<v1::Standing>> {
    let connection = &Connection::of(&request)?;
    let proof = match ledger.look_up(connection, request.into_inner().try_into()?).await? {
        Inclusion::Settled(proof) => Proof::SettlementProof(encode(&*proof)),
        Inclusion::SettledAhead(proof) => Proof::ForcedProof(encode(&*proof)),
        Inclusion::Accepted(receipt) => Proof::Receipt(encode(&receipt)),
        Inclusion::Posted(preconfirmation) => Proof::Preconfirmation(encode(&preconfirmation)),
    };
    Ok(Response::new(v1::Standing { proof: Some(proof) }))
}

/// Answers `Settle`.
pub async fn settle(
    ledger: &Arc<impl SettledLog>,
    request: Request<v1::SettleRequest>,
) -> Result<Response<v1::SettleResponse>> {
    let connection = &Connection::of(&request)?;
    let heights = heights_to_settle(request.into_inner().heights)?;
    let HeaderPaths { round, paths } = ledger.header_paths(connection, heights).await?;
    let header_paths = paths.iter().map(encode).collect();
    Ok(Response::new(v1::SettleResponse { final_round: encode(&round), header_paths }))
}

/// It reports no damage.
impl From<Status> for v1::LedgerStatus {
    fn from(status: Status) -> Self {
        Self {
            posted_height: status.posted.height.0,
            final_round: status.final_round.as_ref().map(encode).unwrap_or_default(),
            settled_ahead: status.settled_ahead,
            round_ms: status.round_ms,
            committee_file_version: CommitteeFile::VERSION_WITH_SCHEMES.into(),
            ..Self::default()
        }
    }
}

/// A value's encoding, for a field of a message.
pub fn encode(value: &impl Codec) -> Bytes {
    value.to_bytes().into()
}
