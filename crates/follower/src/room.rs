//! What a follower does about a disk that is short of room (W32): its log waits, and it prunes sooner.

use std::{
    convert::Infallible,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use larkspur_archive::{Retention, Unneeded};
use larkspur_chain::Write;
use larkspur_proof::{Header, Height};
use larkspur_store::Room;
use tokio::{sync::watch, time::sleep};

use crate::{error::Error, shared::Shared};

const PERIOD: Duration = Duration::from_millis(200);

impl Shared {
    /// Returns once this commit would leave the minimum free.
    pub(crate) async fn until_room_for(self: &Arc<Self>, write: &Arc<Write>) -> Result<(), Error> {
        loop {
            let write = write.clone();
            let room = self.off_thread(move |it| Ok(it.reader.make_room_for(&write))).await?;
            self.lacks_room.store(room <= Room::Short, Relaxed);
            if room > Room::Short {
                return Ok(());
            }
            sleep(PERIOD).await;
        }
    }

    /// Repeats a write for as long as it fails on a disk that is short of room.
    pub(crate) async fn with_room<F: Future<Output = Result<(), Error>>>(
        &self,
        write: impl Fn() -> F,
    ) -> Result<(), Error> {
        loop {
            // The disk may fill, or get room again, while the write is under way.
            let before = self.reader.room();
            match write().await {
                Err(_) if before.min(self.reader.room()) <= Room::Short => sleep(PERIOD).await,
                written => return written,
            }
        }
    }

    /// While the disk is filling, it shortens the retention in what is `unneeded`.
    pub(crate) async fn yield_to_disk(
        self: &Arc<Self>,
        unneeded: &watch::Sender<Unneeded>,
    ) -> Infallible {
        let seconds = self.config.retention.map_or(u64::MAX, |it| it.as_secs());
        let mut retention = Retention::new(seconds, self.config.min_free_disk_bytes);
        let (mut was_waiting, mut settled) = (false, Height(0));
        loop {
            sleep(PERIOD).await;
            let is_waiting = self.lacks_room.load(Relaxed);
            if !std::mem::replace(&mut was_waiting, is_waiting) && is_waiting {
                tracing::warn!("the disk is short of room: the log waits until some is made");
            }
            let free_bytes = self.reader.free_bytes().unwrap_or(u64::MAX);
            let free_bytes = if is_waiting { 0 } else { free_bytes };
            let tip = self.tip.borrow().clone();
            let is_filling = is_waiting || self.reader.room() < Room::Ample;
            let age_ms = if is_filling { self.oldest_age_ms(&tip).await } else { u64::MAX };
            let kept_ms = retention.update(free_bytes, age_ms);
            if !is_filling || self.config.retention.is_none() || self.alarms.cast_doubt() {
                continue;
            }
            if is_waiting && settled < tip.height && self.is_settled(&tip).await {
                settled = tip.height;
            }
            unneeded.send_modify(|it| {
                it.before_log_time_ms = tip.log_time_ms.saturating_sub(kept_ms);
                // The batch that absorbs the settling round may be more than a disk away. The ids of
                // what is pruned stay, and a watcher posts from the last settled batch (U4).
                if settled == tip.height {
                    it.settled = it.settled.max(Height(settled.0.saturating_sub(1)));
                    it.before_expiry_ms = it.before_expiry_ms.max(tip.log_time_ms);
                }
            });
        }
    }

    async fn oldest_age_ms(self: &Arc<Self>, tip: &Header) -> u64 {
        let oldest = self.off_thread(|Self { reader, .. }| {
            Ok(reader.heights().map(|kept| reader.header(*kept.start())).transpose()?.flatten())
        });
        let oldest = oldest.await.ok().flatten();
        oldest.map_or(u64::MAX, |it| tip.log_time_ms.saturating_sub(it.log_time_ms))
    }

    /// Whether the ledger has settled this very header.
    async fn is_settled(&self, own: &Header) -> bool {
        let settled = self.final_round.read().as_ref().map(|it| it.header.settled_height);
        settled.is_some_and(|it| it >= own.height)
            && (self.archive.certified_in(own.height, &self.known()).await)
                .is_ok_and(|it| it.header == *own)
    }
}
