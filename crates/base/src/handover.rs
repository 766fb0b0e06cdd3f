//! Handing closing proofs to a node that cannot ask for them, as all the members that it knows have
//! left (N12). A closing proof verifies by itself, so anyone may bring one.

use std::{sync::Arc, time::Duration};

use axum::Router;
use futures::{FutureExt, future::BoxFuture};
use larkspur_api::{
    Code, MAX_CLOSINGS_BYTES, Refusal,
    server::Connection,
    v1::{
        OfferRequest, OfferResponse,
        handover_client::HandoverClient,
        handover_server::{Handover, HandoverServer, SERVICE_NAME},
    },
};
use larkspur_proof::{ClosingProof, Committees, codec::Codec};
use tokio::time::timeout;
use tonic::{Request, Response};

use crate::peers::dial;

const ANSWER_TIME: Duration = Duration::from_secs(5);

/// Gives the node at `url` each closing proof that it lacks.
pub async fn offer(url: String, known: &Committees) -> Result<(), Refusal> {
    let (mut node, mut offered) = (HandoverClient::new(dial(url).await?), None::<&ClosingProof>);
    loop {
        let closing_proof = offered.map(Codec::to_bytes).unwrap_or_default().into();
        let answer = timeout(ANSWER_TIME, node.offer(OfferRequest { closing_proof })).await;
        let epoch = answer.map_err(|_| Code::Unreachable)??.into_inner().epoch;
        let last = offered.map(|it| it.header().epoch);
        offered = known.closings_from(epoch).first().filter(|it| Some(it.header().epoch) > last);
        if offered.is_none() {
            return Ok(());
        }
    }
}

/// Serves `Handover`. `learn` is given only a verified proof that closes the newest `known` epoch.
pub fn router<S: Clone + Send + Sync + 'static, F: Future + Send + 'static>(
    known: impl Fn() -> Committees + Send + Sync + 'static,
    learn: impl Fn(ClosingProof) -> F + Send + Sync + 'static,
) -> Router<S> {
    let service =
        Service { known: Arc::new(known), learn: Box::new(move |it| learn(it).map(drop).boxed()) };
    let service = HandoverServer::new(service).max_decoding_message_size(MAX_CLOSINGS_BYTES);
    Router::new().route_service(&format!("/{SERVICE_NAME}/{{method}}"), service)
}

struct Service {
    known: Arc<dyn Fn() -> Committees + Send + Sync>,
    learn: Box<dyn Fn(ClosingProof) -> BoxFuture<'static, ()> + Send + Sync>,
}

#[tonic::async_trait]
impl Handover for Service {
    async fn offer(
        &self,
        request: Request<OfferRequest>,
    ) -> tonic::Result<Response<OfferResponse>> {
        let (connection, known) = (Connection::of(&request)?, self.known.clone());
        let bytes = request.into_inner().closing_proof;
        if !bytes.is_empty() {
            let verify = move || {
                let (proof, mut known) = (ClosingProof::from_bytes(bytes)?, known());
                let is_next = proof.header().epoch == known.newest().epoch();
                Ok((is_next && known.learn(&proof)?).then_some(proof))
            };
            if let Some(proof) = connection.work(verify).await? {
                (self.learn)(proof).await;
            }
        }
        Ok(Response::new(OfferResponse { epoch: (self.known)().newest().epoch() }))
    }
}
