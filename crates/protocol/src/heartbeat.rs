//! A leader's heartbeats (T9). After a block with bundles it keeps broadcasting for a while, so voters
//! notice that it has frozen without waiting for the round trip of a ping.
//!
//! Only the leader's own block makes voters expect them. If other members' work did, Byzantine
//! members could give work to all but an honest leader, and so have it suspected.

use crate::{Recipient, context::Context, message::NonVoting};

/// How long after such a block has come a voter expects heartbeats.
pub const EXPECTED_MS: u64 = 250;
/// They go on for longer, as the block may have been delayed.
const SENT_MS: u64 = 2 * EXPECTED_MS;

#[derive(Default)]
pub struct Heartbeat {
    until_ms: u64,
    broadcast_ms: u64,
}

impl Heartbeat {
    /// Call it when a step has sent all else, as any small broadcast serves.
    pub fn send_if_due(&mut self, cx: &mut Context) {
        let (now_ms, every_ms) = (cx.clock.now_ms, (cx.tuning.silence_ms / 8).max(1));
        if cx.outbox.is_proposing_bundles() {
            self.until_ms = now_ms + SENT_MS;
        }
        if now_ms < self.until_ms && cx.should_broadcast(self.broadcast_ms, every_ms) {
            if !cx.outbox.is_broadcasting() {
                cx.outbox.send(Recipient::All, NonVoting::Pong);
            }
            self.broadcast_ms = now_ms;
            cx.clock.wake_in(every_ms);
        }
    }
}
