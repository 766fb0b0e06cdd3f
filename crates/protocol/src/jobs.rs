//! Hands out the jobs that derive and index batches, and times how long blocks wait for them (L6).

use larkspur_chain::Halt;
use larkspur_safety::{Finished, JobKind, Safety};

use crate::context::Context;

#[derive(Default)]
pub struct Jobs {
    deriver: Thread,
    indexer: Thread,
}

impl Jobs {
    pub fn begin(&mut self, cx: &mut Context, safety: &mut Safety) -> Result<(), Halt> {
        for job in safety.begin_jobs()? {
            self.thread(job.kind()).begin(cx.clock.now_ms);
            cx.outbox.run(job);
        }
        Ok(())
    }

    pub fn on_finished(&mut self, cx: &Context, safety: &mut Safety, finished: Finished) {
        self.thread(finished.kind()).ended_ms = Some(cx.clock.now_ms);
        safety.on_finished(finished);
    }

    /// How long a block queues for the two threads together.
    pub fn queue_ms(&self, now_ms: u64) -> u64 {
        self.deriver.queue_ms(now_ms) + self.indexer.queue_ms(now_ms)
    }

    fn thread(&mut self, kind: JobKind) -> &mut Thread {
        if kind == JobKind::Derive { &mut self.deriver } else { &mut self.indexer }
    }
}

/// A job that finds its thread idle is no queue, however long it takes.
#[derive(Default)]
struct Thread {
    /// When its last job began, and how long that had waited for the one before.
    began_ms: u64,
    waited_ms: u64,
    /// When that job ended, if it has.
    ended_ms: Option<u64>,
}

impl Thread {
    fn begin(&mut self, now_ms: u64) {
        let has_waited = self.ended_ms.take() == Some(now_ms);
        self.waited_ms = if has_waited { now_ms - self.began_ms } else { 0 };
        self.began_ms = now_ms;
    }

    fn queue_ms(&self, now_ms: u64) -> u64 {
        if self.ended_ms.is_none_or(|ended_ms| ended_ms == now_ms) { self.waited_ms } else { 0 }
    }
}
