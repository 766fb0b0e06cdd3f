//! What a member is waiting for.

use std::{convert::Infallible, time::Duration};

use larkspur_api::Code;
use larkspur_base::{
    Base,
    stall::{self, Lack},
};
use larkspur_proof::{Height, RoundHeader};
use larkspur_store::{Reader, Repairer};
use tokio::sync::watch;

use crate::Status;

const PERIOD: Duration = Duration::from_secs(10);

/// `followed` is the last round that the member has read.
pub async fn watch(
    (log, repairer): (Reader, Repairer),
    Base { ledger, batches: sources }: Base,
    followed: watch::Receiver<Option<RoundHeader>>,
    status: watch::Sender<Status>,
) -> Infallible {
    let lacks = || {
        let next = log.heights().map_or(Height(1), |held| held.end().next());
        let is_behind = status.borrow().unready() == Some(Code::CatchingUp.name());
        let damaged = repairer.wanted(Height(u64::MAX), 1).map(|(height, _)| Lack::Repair(height));
        let unread = log.newest_position().map(|newest| newest.round.next()).filter(|&round| {
            ledger.kept_round().is_some_and(|last_final| last_final.header.round >= round)
                && followed.borrow().as_ref().is_none_or(|read| read.round < round)
        });
        let lacks = [is_behind.then_some(Lack::NextBatch(next)), damaged, unread.map(Lack::Round)];
        lacks.into_iter().flatten().collect()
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
