//! What a member does about a disk that is short of room, be it its own or its peers' (W32).
//!
//! A backlog is pruned only once a batch that absorbs a later round has settled (R18). So to get out
//! of a long stall of the ledger, a quorum must have kept room for a few more batches.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::join_all;
use larkspur_api::{
    Channel, Code,
    v1::{StatusRequest, member_client::MemberClient},
};
use larkspur_base::BaseLedger;
use larkspur_chain::{HistoryBound, Write};
use larkspur_proof::{Committee, Height, MemberId, MemberSet};
use larkspur_store::{Reader, Room};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use crate::{Status, background::DISK_WATCH_INTERVAL, epochs::dial};

/// On a full disk the log goes no further than this beyond the settled height. So the idle batches of
/// a stall cannot use up the room that its end will need.
const MAX_UNSETTLED_BATCHES: u64 = 256;
/// Peers are asked each time that the log has grown by this fraction of the member's own minimum.
const ASKS_A_MINIMUM: u64 = 16;
/// Peers may have a far lower or higher minimum than this member.
const GROWTH_BYTES: [u64; 2] = [1 << 20, 64 << 20];
/// How long a peer has to answer, and the pause between two questions while any is short.
const ASK_TIME: Duration = Duration::from_secs(1);

/// Whether the log may take a write that would leave this much `room`.
pub fn may_append(room: Room, log: &Reader, ledger: &dyn BaseLedger) -> bool {
    room > Room::Full || room == Room::Full && is_settling(log, ledger)
}

fn is_settling(log: &Reader, ledger: &dyn BaseLedger) -> bool {
    let settled = ledger.kept_round().map_or(Height(0), |it| it.header.settled_height);
    log.heights().is_none_or(|held| *held.end() <= settled.plus(MAX_UNSETTLED_BATCHES))
}

/// Decides when a replica's log may grow. The last margin of an exhausted disk is kept until the ledger
/// has closed a round that puts the whole log below the history bound, and is then spent to absorb it.
pub struct AppendGate {
    committee: Arc<Committee>,
    /// The close of such a round, for the log as it was when it began to wait.
    released_at_ms: Option<u64>,
}

impl AppendGate {
    pub fn new(committee: Arc<Committee>) -> Self {
        Self { committee, released_at_ms: None }
    }

    pub fn admits(&mut self, write: &Write, log: &Reader, ledger: &dyn BaseLedger) -> bool {
        if may_append(log.make_room_for(write), log, ledger) {
            self.released_at_ms = None;
            return true;
        }
        self.released_at_ms = self.released_at_ms.or_else(|| {
            let newest = log.header(*log.heights()?.end()).ok()??;
            Some(HistoryBound::released_at_ms(&self.committee, &newest))
        });
        let closed_ms = ledger.kept_round().map(|it| it.header.closed_ms);
        closed_ms.zip(self.released_at_ms).is_some_and(|(closed_ms, due_ms)| closed_ms >= due_ms)
            && is_settling(log, ledger)
            && log.fits(write)
    }
}

/// Finds out whether the members that have room are still a quorum.
#[derive(Clone, Default)]
pub struct PeersRoom(Arc<AtomicBool>);

impl PeersRoom {
    /// Whether the committee depends on members that are short of disk. Transactions that this member
    /// took would then fill their disks.
    pub fn is_lacking(&self) -> bool {
        self.0.load(Relaxed)
    }

    /// A peer that says that it is short counts as absent, so a liar gains nothing over silence.
    pub async fn watch(
        self,
        log: Reader,
        min_free_bytes: u64,
        status: watch::Receiver<Status>,
    ) -> Infallible {
        let growth_bytes =
            (min_free_bytes / ASKS_A_MINIMUM).clamp(GROWTH_BYTES[0], GROWTH_BYTES[1]);
        let committee = status.borrow().committee.clone();
        let (mut channels, mut short) =
            (BTreeMap::<MemberId, Channel>::new(), MemberSet::default());
        loop {
            let due_bytes = log.appended_bytes() + growth_bytes;
            sleep(if short.is_empty() { DISK_WATCH_INTERVAL } else { ASK_TIME }).await;
            while short.is_empty() && log.appended_bytes() < due_bytes {
                sleep(DISK_WATCH_INTERVAL).await;
            }
            let linked = status.borrow().connected;
            for (peer, entry) in committee.ids().zip(&committee.file().members) {
                if linked.contains(peer)
                    && !channels.contains_key(&peer)
                    && let Ok(channel) = dial(entry.url.clone()).await
                {
                    channels.insert(peer, channel);
                }
            }
            let asked = channels.iter().filter(|(peer, _)| linked.contains(**peer));
            let answers = asked.map(async |(&peer, channel)| (peer, is_short(channel).await));
            let answers = BTreeMap::from_iter(join_all(Vec::from_iter(answers)).await);
            // A peer that gives no answer is as it was.
            let is_short = |peer: &MemberId| {
                answers.get(peer).copied().flatten().unwrap_or(short.contains(*peer))
            };
            short = committee.ids().filter(is_short).collect();
            let with_room = 1 + linked.iter().filter(|&peer| !short.contains(peer)).count();
            let is_lacking = !short.is_empty() && with_room < committee.quorum();
            if !self.0.swap(is_lacking, Relaxed) && is_lacking {
                let short = Vec::from_iter(short.iter().map(|peer| peer.0));
                tracing::warn!(?short, "no quorum has room on its disks: refusing transactions");
            }
        }
    }
}

async fn is_short(peer: &Channel) -> Option<bool> {
    let mut peer = MemberClient::new(peer.clone());
    let status = timeout(ASK_TIME, peer.status(StatusRequest {})).await.ok()?.ok()?.into_inner();
    Some(status.refusing.is_some_and(|it| it.code == Code::DiskFull.name()))
}
