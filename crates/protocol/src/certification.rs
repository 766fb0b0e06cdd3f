//! The timing of certificates: how long a batch waits for its own quorum (C4), when shares are
//! repeated (C6), and when certificates count as late.

use larkspur_chain::{Halt, HeldBatch};
use larkspur_proof::Height;
use larkspur_safety::Safety;

use crate::{clock::Repeat, context::Context, disk::is_backed_up};

/// How long a height waits for its own quorum, once a later one could vouch for it.
const VOUCH_AFTER_MS: u64 = 300;

#[derive(Default)]
pub struct Certification {
    /// When the certified log last grew, or else when the member joined.
    advanced_ms: u64,
    /// Since when it has had something to wait for, and not grown.
    waiting_since_ms: Option<u64>,
    /// The height that could vouch for the oldest uncertified batch, and since when.
    voucher: Option<(Height, u64)>,
    shares: Repeat,
}

impl Certification {
    pub fn advanced_ms(&self) -> u64 {
        self.advanced_ms
    }

    pub fn on_joined(&mut self, now_ms: u64) {
        self.advanced_ms = now_ms;
    }

    /// Certifies and publishes every batch that can be.
    pub fn certify(&mut self, cx: &mut Context, safety: &mut Safety) -> Result<(), Halt> {
        loop {
            let batch = safety.certify(|later| {
                self.voucher.take_if(|(known, _)| *known != later);
                let (_, since_ms) = self.voucher.get_or_insert((later, cx.clock.now_ms));
                cx.clock.passed(*since_ms, VOUCH_AFTER_MS)
            })?;
            cx.blame(safety.take_bad_signers());
            let Some(batch) = batch else { return Ok(()) };
            self.publish(cx, batch);
        }
    }

    /// Signs early all that may be (C8), and publishes every early certificate that has formed.
    pub fn certify_early(cx: &mut Context, safety: &mut Safety) -> Result<(), Halt> {
        safety.sign_early()?;
        while let Some(batch) = safety.certify_early() {
            cx.outbox.publish_early(batch);
        }
        cx.blame(safety.take_bad_signers());
        Ok(())
    }

    /// Lets clients be told of the next certified batch.
    pub fn publish(&mut self, cx: &mut Context, batch: HeldBatch) {
        (self.advanced_ms, self.waiting_since_ms) = (cx.clock.now_ms, None);
        cx.outbox.publish(batch);
    }

    /// Whether a block has had a QC, or a batch a header, for too long with no new certificate.
    pub fn is_late(&mut self, cx: &Context, safety: &Safety) -> bool {
        let newest = safety.signer().high_qc().ballot.block.height.max(safety.log().last().height);
        let wait_ms = cx.tuning.silence_ms + cx.disk_delay_ms();
        newest > safety.log().certified_height()
            && cx.clock.passed(*self.waiting_since_ms.get_or_insert(cx.clock.now_ms), wait_ms)
    }

    /// Repeating shares (C6): shares are repeated until their heights are certified, also after a
    /// restart.
    pub fn repeat_shares(&mut self, cx: &Context, safety: &mut Safety) {
        if safety.has_joined()
            && self.is_late(cx, safety)
            && !is_backed_up(safety.writes())
            && self.shares.due(&cx.clock, cx.tuning.timeout_ms)
        {
            safety.repeat_shares();
        }
    }
}
