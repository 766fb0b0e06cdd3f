//! Closing proofs, by `epochs.proto` and by HTTP. Members, followers and the ledger all serve them.

use std::sync::Arc;

use axum::{
    Json, Router,
    extract::{Query, State, rejection::QueryRejection},
    routing::get,
};
use base64::{Engine, prelude::BASE64_STANDARD};
use larkspur_proof::{ClosingProof, Committees, codec::Codec};
use serde::{Deserialize, Serialize};
use tonic::{Request, Response, server::NamedService};
use utoipa::{IntoParams, ToSchema};

use crate::{
    ErrorBody, MAX_CLOSINGS_BYTES, Refusal,
    json::malformed,
    v1::{
        self,
        epochs_server::{Epochs, EpochsServer},
    },
};

/// No request has more than a number.
const MAX_REQUEST_BYTES: usize = 1 << 10;

const _: () = assert!(ClosingProof::MAX_BYTES + MAX_REQUEST_BYTES <= 2 * MAX_CLOSINGS_BYTES);

/// Gives the committees that a server knows now.
#[derive(Clone)]
pub struct Known(Arc<dyn Fn() -> Arc<Committees> + Send + Sync>);

/// Serves the closing proofs that `known` has at each request.
pub fn router<S: Clone + Send + Sync + 'static>(
    known: impl Fn() -> Arc<Committees> + Send + Sync + 'static,
) -> Router<S> {
    let known = Known(Arc::new(known));
    let grpc = EpochsServer::new(known.clone()).max_decoding_message_size(MAX_REQUEST_BYTES);
    Router::new()
        .route_service(&format!("/{}/{{method}}", EpochsServer::<Known>::NAME), grpc)
        .route("/v1/epochs", get(closings))
        .with_state(known)
}

impl Known {
    /// As many closing proofs from epoch `after` on as fit in one answer, and at least one.
    fn page(&self, after: u64) -> Vec<u8> {
        let mut page = Vec::new();
        for proof in self.0().closings_from(after).iter().map(Codec::to_bytes) {
            if !page.is_empty() && page.len() + proof.len() > MAX_CLOSINGS_BYTES {
                break;
            }
            page.extend(proof);
        }
        page
    }
}

#[tonic::async_trait]
impl Epochs for Known {
    async fn closings(
        &self,
        request: Request<v1::ClosingsRequest>,
    ) -> tonic::Result<Response<v1::ClosingsResponse>> {
        let closing_proofs = self.page(request.get_ref().after).into();
        Ok(Response::new(v1::ClosingsResponse { closing_proofs }))
    }
}

/// What is asked of `/v1/epochs`.
#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ClosingsQuery {
    /// The newest epoch whose committee you know. Without it, the answer starts at the first.
    #[serde(default)]
    #[param(format = "uint64", maximum = 18446744073709551615u64)]
    after: u64,
}

/// The way from one committee to later ones.
#[derive(Serialize, ToSchema)]
pub struct Closings {
    /// A `.lkcp` file of at most 256 KiB, in base64. It is empty if no later epoch is known.
    #[schema(format = Byte)]
    closing_proofs: String,
}

/// The closing proofs that lead to later committees
///
/// Verify them in order, starting from a committee file that you trust. Then ask again after the
/// newest epoch, until there are none.
#[utoipa::path(get, path = "/v1/epochs", tag = "epochs", params(ClosingsQuery), responses(
    (status = 200, description = "The closing proofs.", body = Closings),
    (status = "default", description = "Refused.", body = ErrorBody),
))]
pub async fn closings(
    State(known): State<Known>,
    query: Result<Query<ClosingsQuery>, QueryRejection>,
) -> Result<Json<Closings>, Refusal> {
    let page = known.page(query.map_err(malformed)?.after);
    Ok(Json(Closings { closing_proofs: BASE64_STANDARD.encode(page) }))
}
