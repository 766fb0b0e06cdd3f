//! The members' read API, as a follower serves it, and what a follower says of itself.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use axum::{
    Json, Router,
    extract::State,
    http::header::CONTENT_TYPE,
    routing::{get, post},
};
use futures::stream::BoxStream;
use larkspur_api::{
    Code, ErrorBody, Refusal,
    json::{BatchSummary, RoundSummary},
    server::{Feeds, health_and_reflection},
    uptime::Uptime,
    v1::{
        self,
        member_server::{Member, MemberServer},
    },
};
use larkspur_chain::rules::LOG_TIME_AHEAD_MS;
use larkspur_client::IN_SYNC_WITHIN;
use larkspur_logserver::{Host, forensics, grpc, http, log::Log};
use larkspur_proof::{FinalRound, codec::Codec};
use serde::Serialize;
use tonic::{Request, Response, Status, Streaming, server::NamedService};
use utoipa::{OpenApi, ToSchema};

use crate::{alarms::Alarm, config::Upstream, shared::Shared};

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Larkspur follower API",
        description = "The part of the member API that reads the log.",
        license(name = "MIT OR Apache-2.0")
    ),
    paths(
        http::by_id,
        http::by_position,
        http::follow,
        crate::senders::api::excerpts,
        crate::senders::api::entries,
        status,
        http::committee,
        larkspur_api::server::epochs::closings
    )
)]
struct Document;

pub fn router(shared: &Arc<Shared>) -> Router {
    let document = Document::openapi().to_pretty_json().expect("the document is valid JSON");
    let grpc_path = format!("/{}/{{method}}", MemberServer::<Service>::NAME);
    let health = shared.clone();
    health_and_reflection(MemberServer::<Service>::NAME, move || health.trouble().is_none())
        .with_state(())
        .route_service(&grpc_path, MemberServer::new(Service(shared.clone())))
        .route("/v1/transactions", post(async || Refusal::from(Code::ReadOnly)))
        .route("/v1/submissions", post(async || Refusal::from(Code::ReadOnly)))
        .route("/v1/status", get(status))
        .route("/v1/openapi.json", get(([(CONTENT_TYPE, "application/json")], document)))
        .merge(crate::senders::api::router(shared))
        .merge(http::router(shared.clone()))
        .merge(forensics::router(shared.log.clone(), Arc::default()))
        .with_state(shared.clone())
}

impl Host for Shared {
    fn committees(&self) -> Arc<larkspur_proof::Committees> {
        Arc::new(self.known())
    }

    fn log(&self) -> &Arc<Log> {
        &self.log
    }

    fn feeds(&self) -> &Feeds {
        &self.feeds
    }

    fn final_round(&self) -> Option<FinalRound> {
        let known = [self.final_round.read().clone(), self.ledger.kept_round()];
        known.into_iter().flatten().max_by_key(|round| round.header.round)
    }

    /// A source could withhold batches while it claims to be in sync, so only log time counts.
    fn behind(&self) -> Option<Code> {
        if self.staleness() <= IN_SYNC_WITHIN {
            // On an old copy of its directory, it lacks batches that it served before it started.
            // A leader may have put their log time ahead (V7).
            let started = SystemTime::now() - Uptime::now().since(self.started);
            let made_after_ms = self.log.head().log_time_ms.saturating_sub(LOG_TIME_AHEAD_MS);
            let made_after = UNIX_EPOCH + Duration::from_millis(made_after_ms);
            return (made_after < started).then_some(Code::CatchingUp);
        }
        let is_recent = |at| Uptime::now().since(at) <= IN_SYNC_WITHIN;
        let advances = self.published_at.lock().is_some_and(is_recent);
        Some(if advances { Code::CatchingUp } else { Code::Stalled })
    }

    /// What it has stored is useful to a reader however far behind it is.
    fn refuses_feeds(&self) -> Option<Code> {
        None
    }

    /// The settled log stands still for a whole round.
    fn ends_idle_feeds(&self) -> Option<Code> {
        self.behind().filter(|_| self.config.upstream != Upstream::Ledger)
    }

    /// After an alarm nobody knows which side will settle, so readers must turn to the ledger.
    fn check_serving(&self) -> Result<(), Refusal> {
        if !self.alarms.cast_doubt() {
            return Ok(());
        }
        let message = "This follower has seen a conflict. GET /v1/status lists the evidence.";
        Err(Refusal::new(Code::Fork, message))
    }

    fn unseen_ids_before_ms(&self) -> u64 {
        self.unseen_ids_before_ms.get().copied().unwrap_or(u64::MAX)
    }
}

impl Shared {
    /// How far behind the newest batch that it serves is.
    pub(crate) fn staleness(&self) -> Duration {
        self.client.staleness(self.log.head().log_time_ms)
    }

    /// Why a reader should prefer another server.
    pub(crate) fn trouble(&self) -> Option<Refusal> {
        let lacks_room = self.lacks_room.load(Relaxed).then_some(Code::DiskFull);
        self.check_serving()
            .err()
            .or_else(|| lacks_room.or_else(|| self.behind()).map(Refusal::from))
    }
}

/// What a follower says of itself.
#[derive(Serialize, ToSchema)]
struct FollowerStatus {
    /// `follower` or `watcher`.
    role: &'static str,
    /// The fingerprint of its committee file, in hexadecimal.
    fingerprint: String,
    /// Why it is not in sync, or serves nothing. Null while all is well.
    refusing: Option<ErrorBody>,
    /// Its newest certified batch. Null before the first.
    certified: Option<BatchSummary>,
    /// The newest final round that it knows. Null before the first.
    settled: Option<RoundSummary>,
    /// The lowest height that it still serves.
    oldest_height: u64,
    /// The newest batch on its disk.
    height: u64,
    /// The log time of that batch, in Unix milliseconds.
    log_time_ms: u64,
    /// The newest batch in its index of senders.
    indexed_height: u64,
    /// How far its log is behind its clock, or behind a source's certified header if that is later.
    staleness_ms: u64,
    /// The last round of the ledger that it has checked in full.
    checked_round: u64,
    /// The URLs of the members or followers that it reads from, and that answer.
    sources_answering: Vec<String>,
    /// The numbers of those members. Absent if it was given sources of its own.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    members_answering: Option<Vec<usize>>,
    /// Open feeds.
    feeds: usize,
    /// Pre-confirmations that were handed in, and are ahead of its log.
    held: usize,
    /// The conflicts that it has seen.
    alarms: Vec<Alarm>,
}

/// What this follower says of itself
#[utoipa::path(get, path = "/v1/status", tag = "member", responses(
    (status = 200, description = "Its status.", body = FollowerStatus),
))]
async fn status(State(shared): State<Arc<Shared>>) -> Json<FollowerStatus> {
    let (tip, sources) = (shared.tip.borrow().clone(), shared.sources.read().clone());
    let answering: Vec<_> = shared.answering.lock().iter().copied().collect();
    Json(FollowerStatus {
        role: shared.config.role.name(),
        fingerprint: shared.known().newest().fingerprint().to_string(),
        refusing: shared.trouble().map(Into::into),
        certified: shared.log.newest().map(|newest| BatchSummary::new(&newest, None)),
        settled: shared.final_round().as_ref().map(Into::into),
        oldest_height: shared.log.oldest_height().0,
        height: tip.height.0,
        log_time_ms: tip.log_time_ms,
        indexed_height: shared.senders.height().0,
        staleness_ms: shared.staleness().as_millis() as u64,
        checked_round: shared.checked_round.load(Relaxed),
        sources_answering: answering.iter().flat_map(|&it| sources.urls.get(it)).cloned().collect(),
        members_answering: (shared.config.upstream == Upstream::Members).then_some(answering),
        feeds: shared.feeds.used(),
        held: shared.held.len(),
        alarms: shared.alarms.all(),
    })
}

struct Service(Arc<Shared>);

#[tonic::async_trait]
impl Member for Service {
    type SubmitStream = BoxStream<'static, Result<v1::SubmitResponse, Status>>;
    type FollowStream = BoxStream<'static, Result<v1::FollowResponse, Status>>;

    async fn submit(
        &self,
        _: Request<Streaming<v1::SubmitRequest>>,
    ) -> Result<Response<Self::SubmitStream>, Status> {
        Err(Code::ReadOnly.into())
    }

    async fn lookup(
        &self,
        request: Request<v1::LookupRequest>,
    ) -> Result<Response<v1::LookupResponse>, Status> {
        grpc::lookup(&*self.0, request).await
    }

    async fn follow(
        &self,
        request: Request<v1::FollowRequest>,
    ) -> Result<Response<Self::FollowStream>, Status> {
        grpc::follow(self.0.clone(), request).await
    }

    /// The fields about voting keep their defaults.
    async fn status(
        &self,
        _: Request<v1::StatusRequest>,
    ) -> Result<Response<v1::MemberStatus>, Status> {
        let shared = &self.0;
        let newest = shared.log.newest().map(|it| it.to_bytes());
        Ok(Response::new(v1::MemberStatus {
            fingerprint: shared.known().newest().fingerprint().to_bytes().into(),
            refusing: shared.trouble().map(Into::into),
            certified_header: newest.unwrap_or_default().into(),
            final_round: shared.final_round().map(|it| it.to_bytes()).unwrap_or_default().into(),
            oldest_height: shared.log.oldest_height().0,
            epoch: shared.known().newest().epoch(),
            ..Default::default()
        }))
    }
}
