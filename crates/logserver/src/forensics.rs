//! The `Forensics` service of `member.proto`, which gives what evidence needs. It answers in every
//! state, as a server that has seen one side of a fork is usually stalled or halted.

use std::sync::{Arc, Mutex};

use axum::Router;
use bytes::Bytes;
use larkspur_api::{
    Code, Refusal,
    server::Connection,
    v1::{
        self,
        forensics_server::{Forensics, ForensicsServer},
    },
};
use larkspur_chain::{Checkpoint, Openings};
use larkspur_proof::{Digest, Height, Rank, View, codec::Codec, merkle::History};
use tonic::{Request, Response, Status, server::NamedService};

use crate::log::Log;

/// No request has more than a number and a digest.
const MAX_REQUEST_BYTES: usize = 1 << 10;

/// Serves it. `openings` has what is above `log`.
pub fn router<S: Clone + Send + Sync + 'static>(
    log: Arc<Log>,
    openings: Arc<Mutex<Openings>>,
) -> Router<S> {
    let path = format!("/{}/{{method}}", ForensicsServer::<Service>::NAME);
    let service = ForensicsServer::new(Service { log, openings });
    Router::new().route_service(&path, service.max_decoding_message_size(MAX_REQUEST_BYTES))
}

struct Service {
    log: Arc<Log>,
    openings: Arc<Mutex<Openings>>,
}

/// The encoding of what `look` finds.
fn find<T: Codec>(
    openings: &Mutex<Openings>,
    look: impl FnOnce(&Openings) -> Option<T>,
) -> Result<Bytes, Refusal> {
    let found = openings.lock().ok().and_then(|openings| look(&openings));
    Ok(found.ok_or(Code::NotFound)?.to_bytes().into())
}

/// The last height of the certified log, and the tree of its headers.
fn history_of(log: &Log) -> Result<(Height, History), Refusal> {
    let height = log.head().height;
    if height == Height(0) {
        return Ok((height, History::default()));
    }
    let header = log.certified(height)?.header.clone();
    // A closing header's checkpoint goes on with the next committee file.
    let chain = Checkpoint::read(&mut log.checkpoint(height)?)?.chain(header);
    Ok((height, chain.history().clone()))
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
            let checkpoint =
                if with_checkpoint { payer.hold(log.checkpoint(height)?) } else { Bytes::new() };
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
        let (openings, payer) = (self.openings.clone(), connection.clone());
        let look = move || {
            let rival = Digest::from_bytes(rival)?;
            Ok(payer.hold(find(&openings, |it| it.find(View(view), &rival))?))
        };
        Ok(Response::new(v1::OpeningResponse { opening: connection.work(look).await? }))
    }

    async fn ancestor(
        &self,
        request: Request<v1::AncestorRequest>,
    ) -> Result<Response<v1::AncestorResponse>, Status> {
        let connection = Connection::of(&request)?;
        let v1::AncestorRequest { height, descendant } = request.into_inner();
        if Height(height) <= self.log.head().height {
            return Err(Code::NotFound.into());
        }
        let openings = self.openings.clone();
        let read = move |log: &Log| {
            let (descendant, certified) = (Digest::from_bytes(descendant)?, history_of(log)?);
            find(&openings, |it| it.ancestor(Height(height), &descendant, certified))
        };
        let ancestor = self.log.read(&connection, read).await?;
        Ok(Response::new(v1::AncestorResponse { ancestor }))
    }

    async fn timeouts(
        &self,
        request: Request<v1::TimeoutsRequest>,
    ) -> Result<Response<v1::TimeoutsResponse>, Status> {
        let connection = Connection::of(&request)?;
        let v1::TimeoutsRequest { view, height } = request.into_inner();
        let rank = Rank { view: View(view), height: Height(height) };
        let (openings, payer) = (self.openings.clone(), connection.clone());
        let look = move || Ok(payer.hold(find(&openings, |it| it.tc_that_drops(rank))?));
        Ok(Response::new(v1::TimeoutsResponse { tc: connection.work(look).await? }))
    }
}
