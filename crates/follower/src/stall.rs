//! What a follower is waiting for.

use std::{
    convert::Infallible,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use larkspur_base::stall::{self, Lack};
use larkspur_proof::{Height, Round};
use larkspur_store::Repairer;

use crate::{archiving::supply::Anyone, catch_up::STALL, config::Upstream, shared::Shared};

pub async fn watch(shared: &Arc<Shared>, repairer: Repairer) -> Infallible {
    let lacks = || {
        let (next, awaited) = (shared.log.head().height.next(), shared.awaited_round.load(Relaxed));
        // The settled log stands still for a whole round.
        let settled = shared.final_round.read().as_ref().map(|it| it.header.settled_height);
        let is_due =
            shared.config.upstream != Upstream::Ledger || settled.is_none_or(|it| it >= next);
        let lacks = [
            is_due.then_some(Lack::NextBatch(next)),
            repairer.wanted(Height(u64::MAX), 1).map(|(height, _)| Lack::Repair(height)),
            (awaited > 0).then_some(Lack::Round(Round(awaited))),
        ];
        lacks.into_iter().flatten().collect()
    };
    stall::watch(STALL, lacks, &Anyone(shared.clone()), |it| *shared.stall.lock() = it).await
}
