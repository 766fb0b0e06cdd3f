//! The ledger's API, as a follower serves it. It has a port of its own, because the ledger's HTTP
//! paths are also the members', with other answers.

use std::{sync::Arc, time::Duration};

use axum::{
    Router,
    http::header::CONTENT_TYPE,
    routing::{get, post},
};
use futures::{StreamExt, TryStreamExt, stream::BoxStream};
use larkspur_api::{
    Code, MAX_SUBMIT_BYTES, Refusal, UNSETTLED_HEADER,
    server::{Connection, epochs, health_and_reflection, with_fallbacks},
    v1::{self, ledger_server},
};
use larkspur_logserver::{
    Host,
    ledger::{
        Feed, HeaderPaths, Inclusion, Item, Key, SettledLog, Start, Status, grpc, http, not_settled,
    },
};
use larkspur_proof::{Height, Inbox, Round};
use tonic::{Request, Response, Result};
use tower_http::cors::CorsLayer;
use utoipa::OpenApi;

use super::Settled;

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Larkspur follower's ledger API",
        description = "The part of the ledger API that reads the settled log.",
        license(name = "MIT OR Apache-2.0")
    ),
    paths(
        http::by_id,
        http::by_position,
        http::settle,
        http::round,
        http::follow,
        http::status,
        epochs::closings
    )
)]
struct Document;

pub(super) fn router(settled: &Arc<Settled>) -> Router {
    let document = Document::openapi().to_pretty_json().expect("the document is valid JSON");
    let (health, known) = (settled.clone(), settled.shared.clone());
    let service = ledger_server::LedgerServer::new(Service(settled.clone()));
    let routes = http::router()
        .route("/v1/forced", post(async || read_only()))
        .route("/v1/absences", post(async || read_only()))
        .route("/v1/openapi.json", get(([(CONTENT_TYPE, "application/json")], document)))
        .merge(epochs::router(move || known.committees()))
        .merge(crate::http::handover_router(&settled.shared))
        .with_state(settled.clone())
        .merge(health_and_reflection(ledger_server::SERVICE_NAME, move || {
            !health.shared.alarms.cast_doubt() && health.is_level()
        }))
        .route_service(
            "/larkspur.v1.Ledger/{call}",
            service.max_decoding_message_size(MAX_SUBMIT_BYTES),
        );
    // Nothing here depends on who asks, so any page may.
    with_fallbacks(routes).layer(CorsLayer::permissive().max_age(Duration::from_secs(3_600)))
}

fn read_only() -> Refusal {
    Refusal::new(Code::ReadOnly, "This is a follower, which signs nothing. Ask the ledger itself.")
}

impl SettledLog for Settled {
    async fn status(&self) -> Result<Status, Refusal> {
        let newest = self.newest.borrow().clone();
        Ok(Status {
            fingerprint: self.shared.known().newest().fingerprint(),
            posted: self.shared.tip.borrow().clone(),
            settled_ahead: newest.as_ref().map_or(0, |it| it.settled_ahead),
            round_ms: match self.shared.config.committee.file().ledger.contract() {
                Some(contract) => u64::from(contract.round_seconds.get()) * 1_000,
                None => newest.as_ref().map_or(0, |it| it.round_ms),
            },
            final_round: newest.map(|it| it.round),
        })
    }

    async fn is_final(&self, round: Round) -> Result<bool, Refusal> {
        self.has_reached(|newest| (Round(1)..=newest.round).contains(&round)).await
    }

    async fn look_up(
        self: &Arc<Self>,
        connection: &Connection,
        key: Key,
    ) -> Result<Inclusion, Refusal> {
        match self.find_or_deny(|| self.inclusion(connection, key)).await {
            Err(behind) if behind.code == Code::CatchingUp => {
                self.forced_in_unchecked_round(key).await?.ok_or(behind)
            }
            answer => answer,
        }
    }

    async fn header_paths(
        self: &Arc<Self>,
        _: &Connection,
        heights: Vec<Height>,
    ) -> Result<HeaderPaths, Refusal> {
        let paths = self.find_or_deny(|| self.paths(&heights)).await;
        paths.map_err(|it| if it.code == Code::NotFound { not_settled(heights[0]) } else { it })
    }

    fn round_feed<T: Send + 'static>(
        self: &Arc<Self>,
        connection: Connection,
        from: Round,
        encode: fn(Inbox) -> T,
    ) -> Result<Feed<T>, Refusal> {
        self.inboxes(connection, from, encode)
    }

    fn log_feed<T: Send + 'static>(
        self: &Arc<Self>,
        connection: Connection,
        start: Option<Start>,
        stride: u32,
        headers_only: bool,
        encode: fn(Item) -> T,
    ) -> Result<Feed<T>, Refusal> {
        self.batches(connection, start, stride, headers_only, encode)
    }
}

struct Service(Arc<Settled>);

#[tonic::async_trait]
impl ledger_server::Ledger for Service {
    type RoundsStream = BoxStream<'static, Result<v1::RoundsResponse>>;
    type FollowStream = BoxStream<'static, Result<v1::FollowResponse>>;
    type ReadStream = BoxStream<'static, Result<v1::ReadResponse>>;

    async fn rounds(
        &self,
        request: Request<v1::RoundsRequest>,
    ) -> Result<Response<Self::RoundsStream>> {
        grpc::rounds(&self.0, &request)
    }

    async fn follow(
        &self,
        request: Request<v1::FollowRequest>,
    ) -> Result<Response<Self::FollowStream>> {
        grpc::follow(&self.0, &request)
    }

    async fn read(&self, request: Request<v1::ReadRequest>) -> Result<Response<Self::ReadStream>> {
        let v1::ReadRequest { from_height, count } = *request.get_ref();
        let (connection, from) = (Connection::of(&request)?, Height(from_height));
        let batches = if request.metadata().contains_key(UNSETTLED_HEADER) && self.0.can_give(from)
        {
            self.0.certified_range(connection, from, count)?
        } else {
            // An empty answer says that the batch is not settled.
            self.0.has_reached(|newest| newest.settled_height >= from).await?;
            self.0.range(connection, from, count)?
        };
        Ok(Response::new(batches.map_ok(|batch| v1::ReadResponse { batch }).err_into().boxed()))
    }

    async fn lookup(&self, request: Request<v1::LookupRequest>) -> Result<Response<v1::Standing>> {
        grpc::lookup(&self.0, request).await
    }

    async fn settle(
        &self,
        request: Request<v1::SettleRequest>,
    ) -> Result<Response<v1::SettleResponse>> {
        grpc::settle(&self.0, request).await
    }

    async fn status(
        &self,
        _: Request<v1::LedgerStatusRequest>,
    ) -> Result<Response<v1::LedgerStatus>> {
        Ok(Response::new(self.0.status().await?.into()))
    }

    async fn post(&self, _: Request<v1::PostRequest>) -> Result<Response<v1::PostResponse>> {
        Err(read_only().into())
    }

    async fn force(&self, _: Request<v1::ForceRequest>) -> Result<Response<v1::ForceResponse>> {
        Err(read_only().into())
    }

    async fn prove_absence(
        &self,
        _: Request<v1::AbsenceRequest>,
    ) -> Result<Response<v1::AbsenceResponse>> {
        Err(read_only().into())
    }

    async fn witness(
        &self,
        _: Request<v1::WitnessRequest>,
    ) -> Result<Response<v1::WitnessResponse>> {
        Err(read_only().into())
    }
}
