//! Whether any member's client waits for a final certificate (Q5), so that final shares must not wait
//! for the next vote. A Byzantine member can always say so, which costs one more sync for each block.

use larkspur_chain::Load;

use crate::{Recipient, context::Context, message::NonVoting};

/// How long a member's word counts. It repeats it halfway through, if it has more such clients.
const BELIEVED_MS: u64 = 1_000;
/// Beside a block this large, one more sync costs little.
const LARGE_BLOCK_BYTES: usize = 1 << 20;

#[derive(Default)]
pub struct FinalDemand {
    until_ms: u64,
    repeat_ms: u64,
}

impl FinalDemand {
    pub fn exists(&self, now_ms: u64) -> bool {
        now_ms < self.until_ms
    }

    pub fn note(&mut self, now_ms: u64) {
        self.until_ms = now_ms + BELIEVED_MS;
    }

    /// Only so many blocks may lack a final certificate (E2), so under a high load every client waits for them.
    pub fn on_sequenced(&mut self, block: Load, now_ms: u64) {
        if block.bytes >= LARGE_BLOCK_BYTES {
            self.note(now_ms);
        }
    }

    /// Peers hear of it two message delays or more before the client's block can commit.
    pub fn on_own_client(cx: &mut Context) {
        let now_ms = cx.clock.now_ms;
        cx.final_demand.note(now_ms);
        if cx.final_demand.repeat_ms <= now_ms {
            cx.final_demand.repeat_ms = now_ms + BELIEVED_MS / 2;
            cx.outbox.send(Recipient::All, NonVoting::FinalWanted);
        }
    }
}
