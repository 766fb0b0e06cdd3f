//! Sending this member's own bundles again, to the peers that have lost them (L4).
//!
//! No timer can tell a lost bundle from one that waits in the queue of a slow link, which copies
//! would lengthen. So the member asks. Its question travels behind the bundles on their connection,
//! so whatever has not come by then is lost, and only that is sent again.

use larkspur_chain::Cursor;
use larkspur_proof::MemberId;

use super::{dispersal::Dispersal, lane::OwnLane, pool::PooledLane};
use crate::{Recipient, context::Context, message::NonVoting};

#[derive(Clone, Copy, Default)]
struct Peer {
    /// How often it has been sent copies. An answer to an earlier question knows nothing of the last.
    attempt: u64,
    /// The newest bundle that it has been asked about since.
    asked_through: Option<Cursor>,
}

pub struct Retransmission {
    peers: Vec<Peer>,
}

impl Retransmission {
    pub fn new(size: usize) -> Self {
        Self { peers: vec![Peer::default(); size] }
    }

    /// Asks a peer about the bundles that it has not acknowledged in the form in which they were sent, if
    /// one was sent by `then_ms`.
    pub fn ask(
        &mut self,
        cx: &mut Context,
        (lane, dispersal, pooled): (&OwnLane, &Dispersal, &PooledLane),
        to: MemberId,
        then_ms: u64,
    ) {
        let names = lane.sent().map(|bundle| bundle.name()).filter(|name| {
            let will_do = dispersal.is_manifest_for(to, name.cursor);
            let tally = pooled.availability.tally(name);
            tally.is_none_or(|it| !if will_do { it.acknowledged } else { it.whole }.contains(to))
        });
        let mut names = names.peekable();
        if names.peek().is_some_and(|oldest| pooled.arrived_ms(oldest) <= Some(then_ms)) {
            let (peer, cursors) =
                (&mut self.peers[to.index()], Vec::from_iter(names.map(|it| it.cursor)));
            peer.asked_through = cursors.last().copied();
            cx.outbox.send(Recipient::One(to), NonVoting::Unacknowledged(peer.attempt, cursors));
        }
    }

    /// Sends the copies, once for each question at most. They count as served (F4), so a peer that
    /// lies gets no more than it could fetch.
    pub fn on_lost(
        &mut self,
        cx: &mut Context,
        (lane, dispersal): (&OwnLane, &Dispersal),
        from: MemberId,
        (attempt, cursors): (u64, &[Cursor]),
    ) {
        let peer = &mut self.peers[from.index()];
        let Some(last) = peer.asked_through.take_if(|_| attempt == peer.attempt) else { return };
        peer.attempt += 1;
        for bundle in lane.sent().take_while(|bundle| bundle.name().cursor <= last) {
            if cursors.binary_search(&bundle.name().cursor).is_ok() {
                cx.serve(from, bundle.load().bytes, dispersal.copy_for(from, bundle));
            }
        }
    }
}
