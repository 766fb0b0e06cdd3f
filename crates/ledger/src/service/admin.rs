//! The operator's port: health, metrics, and stalling. It has no authentication: keep it private.

use std::sync::Arc;

use axum::{
    Router,
    extract::State,
    http::header::CONTENT_TYPE,
    response::IntoResponse,
    routing::{get, post},
};
use larkspur_api::{Code, Refusal};
use prometheus_client::{
    encoding::prometheus_text,
    metrics::{counter::Counter, gauge::ConstGauge},
    registry::Registry,
};

use super::{Ledger, writer::Command};

/// What is counted since the start. All else is read from the tip when asked for.
#[derive(Default)]
pub(super) struct Metrics {
    pub(super) post_bytes: Counter,
    pub(super) repeated_batches: Counter,
    pub(super) refused_posts: Counter,
    pub(super) forced: Counter,
}

pub(super) fn router(ledger: Arc<Ledger>) -> Router {
    Router::new()
        .route("/livez", get(async || "alive\n"))
        .route("/readyz", get(ready))
        .route("/metrics", get(metrics))
        .route("/stall", post(|ledger| stall(ledger, true)))
        .route("/resume", post(|ledger| stall(ledger, false)))
        .with_state(ledger)
}

impl Ledger {
    /// A stalled ledger is ready: it still takes posts and forced transactions.
    pub(super) fn is_ready(&self) -> bool {
        !self.commands.is_closed()
    }
}

async fn ready(State(ledger): State<Arc<Ledger>>) -> Result<&'static str, Refusal> {
    if ledger.is_ready() { Ok("ready\n") } else { Err(Code::ShuttingDown.into()) }
}

/// Once a stall is answered no round closes. Once a resume is answered, one has.
async fn stall(State(ledger): State<Arc<Ledger>>, stalled: bool) -> Result<&'static str, Refusal> {
    ledger.ask(|to| Command::Stall(stalled, to)).await?;
    tracing::warn!(stalled, "the operator has stalled or resumed the ledger");
    Ok(if stalled { "stalled\n" } else { "running\n" })
}

async fn metrics(State(ledger): State<Arc<Ledger>>) -> Result<impl IntoResponse, Refusal> {
    let mut registry = Registry::with_prefix("larkspur_ledger");
    let (tip, counted) = (ledger.tip.borrow().clone(), &ledger.metrics);
    for (name, help, counter) in [
        ("post_bytes", "Bytes of batches received, repeats included", &counted.post_bytes),
        ("repeated_batches", "Batches posted that were already stored", &counted.repeated_batches),
        ("refused_posts", "Posts that were refused", &counted.refused_posts),
        ("forced_transactions", "Transactions given a forced slot", &counted.forced),
    ] {
        registry.register(name, help, counter.clone());
    }
    let damaged = ledger.batches.repairer.missing_batches();
    let closed_ms = tip.final_round.as_ref().map_or(0, |round| round.header.closed_ms);
    for (name, help, value) in [
        ("round", "The last final round", tip.round().0),
        ("round_closed_timestamp_seconds", "When the last round closed", closed_ms / 1_000),
        ("posted_height", "The last batch posted", tip.posted.height.0),
        ("posted_entries", "Entries in all posted batches", tip.posted.end_index()),
        ("settled_height", "The last batch settled", tip.settled_height().0),
        ("settled_ahead_transactions", "Forced, final, and ahead of the head", tip.settled_ahead),
        ("stalled", "1 while the operator has stalled the ledger", tip.stalled.into()),
        ("free_disk_bytes", "Free space on the data disk", ledger.batches.free_bytes()?),
        ("damaged_batches", "Batches that await repair", damaged),
    ] {
        registry.register(name, help, ConstGauge::new(value));
    }
    let mut text = String::new();
    prometheus_text::encode(&mut text, &registry).map_err(|_| Code::Internal)?;
    Ok(([(CONTENT_TYPE, prometheus_text::CONTENT_TYPE)], text))
}
