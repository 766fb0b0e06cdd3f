//! The `Forensics` service of `member.proto`, which gives what evidence needs. It answers in every
//! state, as a server that has seen one side of a fork is usually stalled or halted.

use std::sync::Arc;

use axum::Router;
use bytes::Bytes;
use larkspur_api::{
    Code,
    server::Connection,
    v1::{
        self,
        forensics_server::{Forensics, ForensicsServer},
    },
};
use larkspur_proof::{Digest, Height, Opening, View, codec::Codec};
use tonic::{Request, Response, Status, server::NamedService};

use crate::log::Log;

/// No request has more than a number and a digest.
const MAX_REQUEST_BYTES: usize = 1 << 10;

/// Serves it. `find_opening` says where the chain that ends with a header went past a view, if that
/// batch is not in `log`.
pub fn router<S: Clone + Send + Sync + 'static>(
    log: Arc<Log>,
    find_opening: impl Fn(View, &Digest) -> Option<Opening> + Send + Sync + 'static,
) -> Router<S> {
    let path = format!("/{}/{{method}}", ForensicsServer::<Service>::NAME);
    let service = ForensicsServer::new(Service { log, find_opening: Arc::new(find_opening) });
    Router::new().route_service(&path, service.max_decoding_message_size(MAX_REQUEST_BYTES))
}

type FindOpening = dyn Fn(View, &Digest) -> Option<Opening> + Send + Sync;

struct Service {
    log: Arc<Log>,
    find_opening: Arc<FindOpening>,
}

#[tonic::async_trait]
impl Forensics for Service {
    async fn header(
        &self,
        request: Request<v1::HeaderRequest>,
    ) -> Result<Response<v1::HeaderResponse>, Status> {
        let connection = Connection::of(&request)?;
        let v1::HeaderRequest { height, with_checkpoint } = request.into_inner();
        let (height, payer) = (Height(height).min(self.log.head().height), connection.clone());
        if height == Height(0) {
            return Err(Code::NotFound.into());
        }
        let read = move |log: &Log| {
            let certified_header = log.certified(height)?.to_bytes().into();
            // A copy, as a slice would keep the whole batch in memory.
            let copy = || log.batch(height).map(|it| Bytes::copy_from_slice(&it.checkpoint));
            let checkpoint = if with_checkpoint { payer.hold(copy()?) } else { Bytes::new() };
            Ok(v1::HeaderResponse { certified_header, checkpoint })
        };
        Ok(Response::new(self.log.read(&connection, read).await?))
    }

    async fn opening(
        &self,
        request: Request<v1::OpeningRequest>,
    ) -> Result<Response<v1::OpeningResponse>, Status> {
        let connection = Connection::of(&request)?;
        let v1::OpeningRequest { view, rival } = request.into_inner();
        let (find_opening, payer) = (self.find_opening.clone(), connection.clone());
        let find = move || {
            let opening = find_opening(View(view), &Digest::from_bytes(rival)?);
            Ok(payer.hold(opening.ok_or(Code::NotFound)?.to_bytes().into()))
        };
        Ok(Response::new(v1::OpeningResponse { opening: connection.work(find).await? }))
    }
}
