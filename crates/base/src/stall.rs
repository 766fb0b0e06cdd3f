//! A node that waits for history without progress says what it lacks, and whom it has asked.

use std::{convert::Infallible, time::Duration};

use futures::StreamExt;
use larkspur_proof::{Height, Round};
use tokio::time::{Instant, sleep, timeout};

use crate::Batches;

/// For the sources' answers.
const ANSWER_TIME: Duration = Duration::from_secs(10);
/// The pause between two warnings of one stall.
const WARNING_PAUSE: Duration = Duration::from_secs(60);

/// What a node is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lack {
    /// The batch after its newest.
    NextBatch(Height),
    /// A good copy of a damaged batch.
    Repair(Height),
    /// A round that is final.
    Round(Round),
}

/// Looks at `lacks` once a `period`, and reports those that it also had at the look before.
pub async fn watch(
    period: Duration,
    lacks: impl Fn() -> Vec<Lack>,
    sources: &dyn Batches,
    report: impl Fn(Option<String>),
) -> Infallible {
    let (mut before, mut next_warning) = (lacks(), Instant::now());
    loop {
        sleep(period).await;
        let (now, mut lines) = (lacks(), Vec::new());
        for &lack in &now {
            if before.contains(&lack) {
                let line = describe(lack, sources).await;
                lines.extend(lacks().contains(&lack).then_some(line));
            }
        }
        let text = (!lines.is_empty()).then(|| lines.join("; "));
        if let Some(text) = text.as_ref().filter(|_| Instant::now() >= next_warning) {
            next_warning = Instant::now() + WARNING_PAUSE;
            tracing::warn!("{text}");
        }
        report(text);
        before = now;
    }
}

async fn describe(lack: Lack, sources: &dyn Batches) -> String {
    let (what, height) = match lack {
        Lack::Round(round) => return format!("it lacks round {round}: asked the ledger"),
        Lack::NextBatch(height) => ("the log stands still, and lacks", height),
        Lack::Repair(height) => ("it cannot repair", height),
    };
    let answers = match timeout(ANSWER_TIME, sources.read(height, 1).next()).await {
        Ok(Some(Ok(_))) => "a source has a certified one, which this node has not taken".into(),
        Ok(Some(Err(refusal))) => refusal.message,
        Ok(None) | Err(_) => "asked the ledger, its archives and peers, and some are silent".into(),
    };
    format!("{what} batch {height}: {answers}")
}
