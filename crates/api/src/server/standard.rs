//! What stock tools expect of any server: gRPC health and reflection, and HTTP's 404 and 405.

use std::{sync::Arc, time::Duration};

use axum::{
    Router,
    http::{HeaderMap, header::CONTENT_TYPE},
    response::IntoResponse,
};
use futures::{
    FutureExt, StreamExt,
    future::{self, BoxFuture},
    stream::{self, BoxStream},
};
use tonic::{Request, Response, Result, Status, server::NamedService};
use tonic_health::pb::{
    HealthCheckRequest, HealthCheckResponse,
    health_check_response::ServingStatus,
    health_server::{self, HealthServer},
};

use crate::{Code, Refusal, v1::epochs_server};

/// How often a `Watch` call looks for a change.
const WATCH_PERIOD: Duration = Duration::from_millis(250);
const DESCRIPTORS: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/descriptors.bin"));

/// Answers an unknown path with 404, and a wrong method with 405. Call it after adding all routes.
pub fn with_fallbacks<S: Clone + Send + Sync + 'static>(router: Router<S>) -> Router<S> {
    router
        .fallback(unknown_path)
        .method_not_allowed_fallback(async || Refusal::from(Code::WrongMethod))
}

/// A gRPC client cannot read a refusal in JSON, so it gets a gRPC status.
async fn unknown_path(headers: HeaderMap) -> axum::response::Response {
    if headers.get(CONTENT_TYPE).is_some_and(|it| it.as_bytes().starts_with(b"application/grpc")) {
        let message =
            "no such gRPC method here: is a ledger's URL in a member's place, or the reverse?";
        return Status::from(Refusal::new(Code::UnknownPath, message)).into_http();
    }
    Refusal::from(Code::UnknownPath).into_response()
}

/// The standard `grpc.health.v1` and `grpc.reflection` (v1 and v1alpha) services, for a server
/// whose own gRPC service has the full name `service`.
pub fn health_and_reflection(
    service: &'static str,
    is_ready: impl Fn() -> bool + Send + Sync + 'static,
) -> Router {
    awaited_health_and_reflection(service, move || future::ready(is_ready()))
}

/// The same for a server that must ask others whether it is ready.
pub fn awaited_health_and_reflection<F: Future<Output = bool> + Send + 'static>(
    service: &'static str,
    is_ready: impl Fn() -> F + Send + Sync + 'static,
) -> Router {
    let is_ready = move || is_ready().boxed();
    let reflection = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(DESCRIPTORS)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
            .with_service_name(service)
            .with_service_name(epochs_server::SERVICE_NAME)
            .with_service_name(health_server::SERVICE_NAME)
    };
    const VALID: &str = "the descriptors were compiled with this crate";
    let health = HealthServer::new(Health { service, is_ready: Arc::new(is_ready) });
    let (v1, v1alpha) = (reflection().build_v1(), reflection().build_v1alpha());
    let (v1, v1alpha) = (v1.expect(VALID), v1alpha.expect(VALID));
    Router::new()
        .route_service(&path_of(&health), health)
        .route_service(&path_of(&v1), v1)
        .route_service(&path_of(&v1alpha), v1alpha)
}

fn path_of<S: NamedService>(_: &S) -> String {
    format!("/{}/{{method}}", S::NAME)
}

#[derive(Clone)]
struct Health {
    service: &'static str,
    is_ready: Arc<dyn Fn() -> BoxFuture<'static, bool> + Send + Sync>,
}

impl Health {
    /// The empty name stands for the whole server.
    async fn status_of(&self, name: &str) -> ServingStatus {
        if !name.is_empty() && name != self.service {
            return ServingStatus::ServiceUnknown;
        }
        if (self.is_ready)().await { ServingStatus::Serving } else { ServingStatus::NotServing }
    }
}

#[tonic::async_trait]
impl health_server::Health for Health {
    type WatchStream = BoxStream<'static, Result<HealthCheckResponse>>;

    async fn check(
        &self,
        request: Request<HealthCheckRequest>,
    ) -> Result<Response<HealthCheckResponse>> {
        match self.status_of(&request.get_ref().service).await {
            ServingStatus::ServiceUnknown => Err(Status::not_found("There is no such service.")),
            status => Ok(Response::new(HealthCheckResponse { status: status.into() })),
        }
    }

    async fn watch(
        &self,
        request: Request<HealthCheckRequest>,
    ) -> Result<Response<Self::WatchStream>> {
        let start = (self.clone(), request.into_inner().service, None);
        let changes = stream::unfold(start, async |(health, name, sent)| {
            loop {
                let status = health.status_of(&name).await;
                if sent != Some(status) {
                    let response = HealthCheckResponse { status: status.into() };
                    return Some((Ok(response), (health, name, Some(status))));
                }
                tokio::time::sleep(WATCH_PERIOD).await;
            }
        });
        Ok(Response::new(changes.boxed()))
    }
}
