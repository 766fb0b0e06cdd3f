//! Parts from a member's public URL, for a member that has no link to it (W29). Both ends of
//! `holder.proto` are here.

use std::sync::Arc;

use axum::Router;
use bytes::Bytes;
use futures::{
    FutureExt, StreamExt,
    future::BoxFuture,
    stream::{self, BoxStream},
};
use larkspur_api::{
    Channel, Code, MAX_MESSAGE_BYTES, Refusal,
    budget::Budget,
    server::Connection,
    v1::{
        BundlesRequest, BundlesResponse, PartsRequest, PartsResponse,
        holder_client::HolderClient,
        holder_server::{self, HolderServer, SERVICE_NAME},
    },
};
use larkspur_base::peers::dial;
use larkspur_chain::{BlockId, WholePart};
use larkspur_proof::{Height, codec::Codec};
use larkspur_store::Reader;
use tokio::sync::OnceCell;
use tonic::{Request, Response, Status};

use super::gather::Holder;
use crate::serving::read_parts;

/// More than the numbers of all parts of any batch.
const MAX_REQUEST_BYTES: usize = 128 << 10;

/// Clones share one connection, which is made when it is first needed.
#[derive(Clone)]
pub struct AtUrl {
    url: String,
    channel: Arc<OnceCell<Channel>>,
}

impl AtUrl {
    pub fn new(url: String) -> Self {
        Self { url, channel: Arc::default() }
    }

    async fn client(&self) -> Result<HolderClient<Channel>, Refusal> {
        let channel = self.channel.get_or_try_init(|| dial(self.url.clone())).await?;
        Ok(HolderClient::new(channel.clone()).max_decoding_message_size(MAX_MESSAGE_BYTES))
    }

    /// The encoded list of what the member has written of a block whose batch it lacks (W31).
    pub async fn bundles(self, block: BlockId) -> Result<Bytes, Refusal> {
        let request =
            BundlesRequest { height: block.height.0, block: block.digest.to_bytes().into() };
        Ok(self.client().await?.bundles(request).await?.into_inner().bundles)
    }

    /// A failure counts as having nothing.
    async fn call(self, height: Height, numbers: Vec<u32>) -> PartsResponse {
        let call = async {
            let answer =
                self.client().await?.parts(PartsRequest { height: height.0, numbers }).await?;
            Ok::<_, Refusal>(answer.into_inner())
        };
        let log = |refusal: &_| tracing::debug!(self.url, %refusal, "cannot ask for parts");
        call.await.inspect_err(log).unwrap_or_default()
    }
}

impl Holder for AtUrl {
    fn name(&self) -> String {
        self.url.clone()
    }

    fn held(&self, height: Height) -> BoxFuture<'static, Vec<u32>> {
        self.clone().call(height, Vec::new()).map(|answer| answer.held).boxed()
    }

    fn parts(&self, height: Height, numbers: Vec<u32>) -> BoxStream<'static, WholePart> {
        let count = numbers.len();
        let decode = |answer: PartsResponse| Vec::from_bytes(answer.parts).unwrap_or_default();
        let parts = self.clone().call(height, numbers).map(decode);
        parts.map(stream::iter).flatten_stream().take(count).boxed()
    }
}

/// Serves `Holder` from `log`, within the budget for backlogs.
pub fn router(log: Reader, budget: Budget) -> Router {
    let service = HolderServer::new(Service { log, budget });
    let service = service.max_decoding_message_size(MAX_REQUEST_BYTES);
    Router::new().route_service(&format!("/{SERVICE_NAME}/{{method}}"), service)
}

struct Service {
    log: Reader,
    budget: Budget,
}

#[tonic::async_trait]
impl holder_server::Holder for Service {
    async fn parts(&self, call: Request<PartsRequest>) -> Result<Response<PartsResponse>, Status> {
        let (connection, log) = (Connection::of(&call)?, self.log.clone());
        let (PartsRequest { height, numbers }, charged) = (call.into_inner(), connection.clone());
        let read = connection.work(move || {
            let mut answer = PartsResponse::default();
            if numbers.is_empty() {
                let held = log.whole_part_numbers(Height(height)).map_err(|_| Code::Internal)?;
                answer.held = held.unwrap_or_default();
            } else {
                let (parts, _) = read_parts(&log, Height(height), numbers);
                answer.parts = charged.hold(parts.to_bytes().into());
            }
            Ok(answer)
        });
        let answer = read.await?;
        if !answer.parts.is_empty() {
            self.budget.spend(answer.parts.len()).await;
        }
        Ok(Response::new(answer))
    }

    async fn bundles(
        &self,
        call: Request<BundlesRequest>,
    ) -> Result<Response<BundlesResponse>, Status> {
        let (connection, log) = (Connection::of(&call)?, self.log.clone());
        let (BundlesRequest { height, block }, charged) = (call.into_inner(), connection.clone());
        let read = connection.work(move || {
            let block = BlockId { height: Height(height), digest: Codec::from_bytes(block)? };
            let found = Some(log.bundles_of(block)).filter(|it| !it.is_empty());
            Ok(found.map(|it| charged.hold(it.to_bytes().into())).unwrap_or_default())
        });
        let bundles = read.await?;
        if !bundles.is_empty() {
            self.budget.spend(bundles.len()).await;
        }
        Ok(Response::new(BundlesResponse { bundles }))
    }
}
