//! The follower's ports. Nothing on them is secret, and it verifies everything that it receives.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use axum::{
    Extension, Json, Router,
    body::Bytes,
    extract::{Path, State},
    http::{StatusCode, header::CONTENT_TYPE},
    response::IntoResponse,
    routing::{get, post},
};
use base64::{Engine, prelude::BASE64_STANDARD};
use larkspur_api::{
    Code, Refusal,
    server::{Connection, with_fallbacks},
};
use larkspur_proof::{Preconfirmation, Verifier, codec::Codec};
use parking_lot::Mutex;
use prometheus_client::{
    encoding::prometheus_text, metrics::gauge::ConstGauge, registry::Registry,
};
use serde_json::{Value, json};
use tower_http::cors::CorsLayer;

use crate::{claims::Finding, error::Error, reads, shared::Shared};

struct Api {
    shared: Arc<Shared>,
    /// It remembers the certificates that it has checked. Nobody waits for it, as an attacker may have it.
    verifier: Mutex<Verifier>,
}

pub fn router(shared: &Arc<Shared>) -> Router {
    let verifier = Mutex::new(Verifier::new(shared.config.committee.clone()));
    let routes = Router::new()
        .route("/v1/preconfirmations", post(check_submitted))
        .route("/v1/alarms/{file}", get(alarm_file))
        .with_state(Arc::new(Api { shared: shared.clone(), verifier }))
        .merge(admin_router(shared))
        .merge(reads::router(shared));
    with_fallbacks(routes)
        // Nothing here depends on who asks, so any page may.
        .layer(CorsLayer::permissive().max_age(Duration::from_secs(3_600)))
}

/// Takes closing proofs from members. They call the port that is in the ledger's place.
pub fn handover_router<S: Clone + Send + Sync + 'static>(shared: &Shared) -> Router<S> {
    let (known, learner) = (shared.client.clone(), shared.client.clone());
    let learn = move |proof| {
        let client = learner.clone();
        async move { client.learn(proof).await }
    };
    larkspur_base::handover::router(shared.ledger.clone(), move || known.committees(), learn)
}

/// Health checks and metrics, which both ports serve.
pub fn admin_router(shared: &Arc<Shared>) -> Router {
    Router::new()
        .route("/metrics", get(metrics))
        .route("/livez", get("ok\n"))
        .route("/readyz", get(readyz))
        .with_state(shared.clone())
}

impl From<Error> for Refusal {
    fn from(error: Error) -> Self {
        tracing::error!(?error, "cannot answer a client");
        Code::Internal.into()
    }
}

async fn check_submitted(
    State(api): State<Arc<Api>>,
    Extension(connection): Extension<Connection>,
    body: Bytes,
) -> Result<(StatusCode, Json<Value>), Refusal> {
    let shared = api.shared.clone();
    let verify = move || {
        let proof = Preconfirmation::from_bytes(body)?;
        let (known, epoch) = (api.shared.known(), proof.header().epoch);
        if epoch > known.newest().epoch() {
            let why = format!("This follower does not know the committee of epoch {epoch} yet.");
            return Err(Refusal::new(Code::CatchingUp, why));
        }
        // Only the epoch's keys count here. A header that lies outside its epoch is evidence.
        let committee = known.nearest(epoch);
        match api.verifier.try_lock().filter(|_| epoch == known.newest().epoch()) {
            Some(mut verifier) => {
                if verifier.committees().pinned().epoch() != epoch {
                    *verifier = Verifier::new(committee.clone());
                }
                verifier.verify(&proof)?
            }
            None => proof.verify(committee)?,
        };
        Ok(proof)
    };
    let proof = connection.work(verify).await?;
    let (status, answer) = match shared.check_submitted(proof.into()).await? {
        Finding::Refused(refusal) => return Err(refusal),
        Finding::Consistent => (StatusCode::OK, json!({ "finding": "consistent" })),
        Finding::Ahead => (StatusCode::ACCEPTED, json!({ "finding": "held" })),
        Finding::Conflict(evidence, verdict) => {
            let answer = json!({
                "finding": "conflict",
                "conflict": verdict.conflict.kind(),
                "culprits": Vec::from_iter(verdict.culprits.iter()),
                "evidence_base64": BASE64_STANDARD.encode(evidence.to_bytes()),
            });
            (StatusCode::CONFLICT, answer)
        }
    };
    Ok((status, Json(answer)))
}

async fn readyz(State(shared): State<Arc<Shared>>) -> impl IntoResponse {
    let stall = shared.stall.lock().as_ref().map(|it| format!("{it}\n")).unwrap_or_default();
    match shared.trouble().map(|why| why.code) {
        None => (StatusCode::OK, format!("ok\n{stall}")),
        Some(Code::Fork) => (StatusCode::SERVICE_UNAVAILABLE, format!("{}\n", Code::Fork)),
        Some(code) => (StatusCode::SERVICE_UNAVAILABLE, format!("{code}\n{stall}")),
    }
}

/// Only a name that an alarm lists is ever opened.
async fn alarm_file(
    State(api): State<Arc<Api>>,
    Extension(connection): Extension<Connection>,
    Path(name): Path<String>,
) -> Result<Bytes, Refusal> {
    if !api.shared.alarms.all().iter().any(|alarm| alarm.files.contains(&name)) {
        return Err(Refusal::new(Code::NotFound, "no alarm has such a file"));
    }
    let payer = connection.clone();
    connection.work(move || Ok(payer.hold(api.shared.alarms.file(&name)?.into()))).await
}

async fn metrics(State(shared): State<Arc<Shared>>) -> Result<impl IntoResponse, Refusal> {
    let tip = shared.tip.borrow().clone();
    let mut registry = Registry::with_prefix(format!("larkspur_{}", shared.config.role.name()));
    registry.register("conflicts", "Conflicts seen, repeats included", shared.alarms.seen.clone());
    for (name, help, value) in [
        ("alarms", "Safety violations on record", shared.alarms.all().len() as u64),
        ("height", "The newest batch on disk", tip.height.0),
        ("log_timestamp_seconds", "Log time of the newest batch", tip.log_time_ms / 1_000),
        ("checked_round", "The last round checked in full", shared.checked_round.load(Relaxed)),
        ("ready", "1 while it is in sync and has no alarm", shared.trouble().is_none().into()),
        (
            "waits_for_history",
            "1 while it lacks a batch or round",
            shared.stall.lock().is_some().into(),
        ),
        ("feeds", "Open feeds", shared.feeds.used() as u64),
        ("members_answering", "Sources that answer", shared.answering.lock().len() as u64),
        ("held_preconfirmations", "Handed in, and ahead of the chain", shared.held.len() as u64),
    ] {
        registry.register(name, help, ConstGauge::new(value));
    }
    for gauge in shared.ledger.gauges() {
        registry.register(gauge.name, gauge.help, ConstGauge::new(gauge.value));
    }
    if let Some(archiving) = &shared.archiving {
        archiving.register_metrics(&shared, &mut registry);
    }
    let mut text = String::new();
    prometheus_text::encode(&mut text, &registry).map_err(|_| Code::Internal)?;
    Ok(([(CONTENT_TYPE, prometheus_text::CONTENT_TYPE)], text))
}
