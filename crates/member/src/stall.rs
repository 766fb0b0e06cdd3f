//! What a member is waiting for.

use std::{convert::Infallible, sync::Arc, time::Duration};

use larkspur_api::Code;
use larkspur_base::{
    Batches,
    stall::{self, Lack},
};
use larkspur_proof::Height;
use larkspur_store::{Reader, Repairer};
use tokio::sync::watch;

use crate::Status;

const PERIOD: Duration = Duration::from_secs(10);

pub async fn watch(
    (log, repairer): (Reader, Repairer),
    sources: Arc<dyn Batches>,
    status: watch::Sender<Status>,
) -> Infallible {
    let lacks = || {
        let next = log.heights().map_or(Height(1), |held| held.end().next());
        let is_behind = status.borrow().unready() == Some(Code::CatchingUp.name());
        let damaged = repairer.wanted(Height(u64::MAX), 1).map(|(height, _)| Lack::Repair(height));
        is_behind.then_some(Lack::NextBatch(next)).into_iter().chain(damaged).collect()
    };
    let report = |stall: Option<String>| {
        status.send_if_modified(|status| {
            let linked = Vec::from_iter(status.connected.iter().map(|it| it.0));
            let stall = stall.map(|it| format!("{it}; it asks members {linked:?} on its links"));
            std::mem::replace(&mut status.stall, stall.clone()) != stall
        });
    };
    stall::watch(PERIOD, lacks, &*sources, report).await
}
