//! Hands out the jobs that derive and index batches, and times them (L6).

use larkspur_chain::{Halt, Load};
use larkspur_safety::{Finished, JobKind, Safety};

use crate::context::Context;

/// A job of a full block or more that takes this long shows that its thread may be the bottleneck.
const SLOW_MS: u64 = 100;
/// The limit then holds for this long. If it is still needed, the next slow job brings it back.
const LIMITED_MS: u64 = 10_000;

#[derive(Default)]
pub struct Jobs {
    /// By [`JobKind`].
    threads: [Thread; 2],
}

impl Jobs {
    pub fn begin(&mut self, cx: &mut Context, safety: &mut Safety) -> Result<(), Halt> {
        for job in safety.begin_jobs()? {
            self.thread(job.kind()).begin(job.transactions(), cx.clock.now_ms);
            cx.outbox.run(job);
        }
        Ok(())
    }

    pub fn on_finished(&mut self, cx: &Context, safety: &mut Safety, finished: Finished) {
        self.thread(finished.kind()).end(cx.clock.now_ms);
        safety.on_finished(finished);
    }

    /// How long a block queues for the two threads together.
    pub fn queue_ms(&self, now_ms: u64) -> u64 {
        self.threads.iter().map(|thread| thread.queue_ms(now_ms)).sum()
    }

    /// How many transactions the member should take on in a millisecond, if a thread has lately been
    /// slow. It is a little under the best rate of that thread, so that no queue stands in the chain,
    /// and half of it until such a queue is gone.
    pub fn limit_per_ms(&self, now_ms: u64) -> Option<usize> {
        let limited = self.threads.iter().filter(|it| now_ms < it.limited_until_ms);
        let tenths = |it: &Thread| if it.queue_ms(now_ms) > SLOW_MS / 2 { 5 } else { 9 };
        limited.map(|it| (it.best_per_ms * tenths(it)).div_ceil(10)).min()
    }

    fn thread(&mut self, kind: JobKind) -> &mut Thread {
        &mut self.threads[kind as usize]
    }
}

/// A job that finds its thread idle is no queue, however long it takes.
#[derive(Default)]
struct Thread {
    /// When its last job began, its size, and how long it had waited for the one before.
    began_ms: u64,
    transactions: usize,
    waited_ms: u64,
    /// When that job ended, if it has.
    ended_ms: Option<u64>,
    limited_until_ms: u64,
    /// The best rate of a job since the limit began. A stall makes only some jobs slow, so it sets none.
    best_per_ms: usize,
}

impl Thread {
    fn begin(&mut self, transactions: usize, now_ms: u64) {
        let has_waited = self.ended_ms.take() == Some(now_ms);
        self.waited_ms = if has_waited { now_ms - self.began_ms } else { 0 };
        (self.began_ms, self.transactions) = (now_ms, transactions);
    }

    fn end(&mut self, now_ms: u64) {
        let took_ms = now_ms - self.began_ms;
        let is_slow = took_ms >= SLOW_MS && self.transactions >= Load::BASE_BLOCK.transactions;
        if is_slow && self.limited_until_ms <= now_ms {
            (self.limited_until_ms, self.best_per_ms) = (now_ms + LIMITED_MS, 0);
        }
        let per_ms = self.transactions.div_ceil(took_ms.max(1) as usize);
        (self.best_per_ms, self.ended_ms) = (self.best_per_ms.max(per_ms), Some(now_ms));
    }

    fn queue_ms(&self, now_ms: u64) -> u64 {
        if self.ended_ms.is_none_or(|ended_ms| ended_ms == now_ms) { self.waited_ms } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The limit after jobs of these sizes and durations, one after another.
    fn limit_after(jobs: &[(usize, u64)], pause_ms: u64) -> Option<usize> {
        let (mut all, mut now_ms) = (Jobs::default(), 0);
        for &(transactions, took_ms) in jobs {
            all.thread(JobKind::Index).begin(transactions, now_ms);
            now_ms += took_ms;
            all.thread(JobKind::Index).end(now_ms);
        }
        all.limit_per_ms(now_ms + pause_ms)
    }

    #[test]
    fn only_a_large_and_slow_job_sets_a_limit_and_any_faster_one_raises_it() {
        assert_eq!(limit_after(&[(100, 500), (20_000, 99)], 0), None);
        assert_eq!(limit_after(&[(20_000, 200), (100, 30), (100, 30)], 0), Some(90));
        assert_eq!(limit_after(&[(20_000, 200), (5_000, 5), (20_000, 400)], 0), Some(900));
        assert_eq!(limit_after(&[(20_000, 200)], LIMITED_MS), None);
    }
}
