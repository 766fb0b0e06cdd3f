//! The threads that do a member's work on transactions, so that the replica and the links need not.
//!
//! Each kind of [`Work`] has a queue. What a commit waits for runs at the normal priority. Checks of
//! clients' signatures can fill every core, so they run at a lower one. A thread cannot raise its
//! priority again, and so each priority has its own threads.

use std::{
    collections::VecDeque,
    io,
    sync::Arc,
    thread::{self, Thread},
    time::Instant,
};

use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::{
    Config,
    metrics::{QueueTimes, Times},
    sizing::Sizing,
};

/// A thread that is so much nicer weighs a third of an ordinary one. At 10 it would weigh a tenth,
/// and any other busy process on the machine would starve the member (journal 2460).
const NICENESS: i32 = 5;

/// The kinds of work. Of two that wait for the same thread, the one that is listed first gets it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Work {
    /// Deriving a block's batch.
    Derive,
    /// Indexing a batch's ids.
    Index,
    /// Decoding an urgent message, which hashes its transactions.
    Decode,
    /// The same for any other message, such as a whole batch.
    DecodeBulk,
    /// Checking what this member's own clients have submitted.
    Admission,
    /// Checking the signatures in other members' bundles.
    Check,
}

impl Work {
    const ALL: [Self; 6] = {
        use Work::*;
        [Derive, Index, Decode, DecodeBulk, Admission, Check]
    };

    fn name(self) -> &'static str {
        match self {
            Self::Derive => "derive",
            Self::Index => "index",
            Self::Decode => "decode",
            Self::DecodeBulk => "decode_bulk",
            Self::Admission => "admission",
            Self::Check => "check",
        }
    }

    fn priority(self) -> Priority {
        match self {
            Self::Derive | Self::Index | Self::Decode | Self::DecodeBulk => Priority::Normal,
            Self::Admission | Self::Check => Priority::Low,
        }
    }

    /// Together these leave a thread for every kind, so a short job never waits for a long one of
    /// another kind.
    fn most_threads(self, sizing: &Sizing) -> usize {
        match self {
            Self::Derive | Self::Index => 1,
            Self::Decode | Self::DecodeBulk => sizing.decodes,
            Self::Admission => sizing.checker_threads,
            Self::Check => sizing.checks,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Priority {
    Normal,
    Low,
}

struct Job {
    queued: Instant,
    run: Box<dyn FnOnce() + Send>,
}

/// Whoever queues a job bounds how many of its own wait, so the queues need no bound.
#[derive(Default)]
struct State {
    /// By [`Work`], as is the next.
    queues: [VecDeque<Job>; Work::ALL.len()],
    running: [usize; Work::ALL.len()],
    /// By [`Priority`]. The last to sleep is the first to wake, so a light load stays on a few
    /// threads, whose caches and allocator pages are warm.
    idle: [Vec<Thread>; 2],
    is_closed: bool,
}

impl State {
    fn free_threads(&self, work: Work, sizing: &Sizing) -> usize {
        work.most_threads(sizing) - self.running[work as usize]
    }

    fn next_work(&self, priority: Priority, sizing: &Sizing) -> Option<Work> {
        Work::ALL.into_iter().find(|&work| {
            work.priority() == priority
                && !self.queues[work as usize].is_empty()
                && self.free_threads(work, sizing) > 0
        })
    }

    /// An idle thread, if there is a job that it could begin.
    fn thread_to_wake(&mut self, priority: Priority, sizing: &Sizing) -> Option<Thread> {
        self.next_work(priority, sizing).and_then(|_| self.idle[priority as usize].pop())
    }
}

struct Shared {
    state: Mutex<State>,
    sizing: Sizing,
    /// By [`Work`].
    times: [Times; Work::ALL.len()],
}

impl Shared {
    fn serve(&self, priority: Priority) {
        let (me, mut state) = (thread::current(), self.state.lock());
        loop {
            if let Some(work) = state.next_work(priority, &self.sizing) {
                let job = state.queues[work as usize].pop_front().expect("it is not empty");
                state.running[work as usize] += 1;
                let helper = state.thread_to_wake(priority, &self.sizing);
                drop(state);
                helper.iter().for_each(Thread::unpark);
                self.times[work as usize].time(job.queued, job.run);
                state = self.state.lock();
                state.running[work as usize] -= 1;
            } else if state.is_closed {
                return;
            } else {
                state.idle[priority as usize].push(me.clone());
                drop(state);
                thread::park();
                state = self.state.lock();
                // A thread may wake with no cause, and is then still listed.
                state.idle[priority as usize].retain(|it| it.id() != me.id());
            }
        }
    }
}

struct Handle(Arc<Shared>);

impl Drop for Handle {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.is_closed = true;
        state.idle.iter().flatten().for_each(Thread::unpark);
    }
}

/// A member's worker threads. They end once every clone has been dropped, and every job has run.
#[derive(Clone)]
pub struct Pool(Arc<Handle>);

impl Pool {
    /// Starts as many threads as suit this machine and `config`.
    pub fn start(config: &Config, times: &QueueTimes) -> io::Result<Self> {
        Self::of_size(Sizing::of(config), times)
    }

    pub(crate) fn of_size(sizing: Sizing, times: &QueueTimes) -> io::Result<Self> {
        let times = Work::ALL.map(|work| times.of(work.name()));
        let shared = Arc::new(Shared { state: Mutex::default(), sizing, times });
        let pool = Self(Arc::new(Handle(shared.clone())));
        let normal = Work::ALL.into_iter().filter(|work| work.priority() == Priority::Normal);
        let normal = normal.map(|work| work.most_threads(&sizing)).sum();
        for (name, priority, count) in
            [("work", Priority::Normal, normal), ("check", Priority::Low, sizing.check_threads())]
        {
            for _ in 0..count {
                let shared = shared.clone();
                thread::Builder::new().name(name.into()).spawn(move || {
                    if priority == Priority::Low {
                        lower_priority();
                    }
                    shared.serve(priority);
                })?;
            }
        }
        Ok(pool)
    }

    fn shared(&self) -> &Shared {
        &self.0.0
    }

    /// Queues a job. Those of one kind begin in order, and may end in any.
    pub(crate) fn spawn(&self, work: Work, job: impl FnOnce() + Send + 'static) {
        let (job, shared) = (Job { queued: Instant::now(), run: Box::new(job) }, self.shared());
        let mut state = shared.state.lock();
        state.queues[work as usize].push_back(job);
        let thread = state.thread_to_wake(work.priority(), &shared.sizing);
        drop(state);
        thread.iter().for_each(Thread::unpark);
    }

    /// Queues a job at once, and returns a future of its result. The job runs even if that is dropped.
    pub(crate) fn run<T: Send + 'static, F: FnOnce() -> T + Send + 'static>(
        &self,
        work: Work,
        job: F,
    ) -> impl Future<Output = T> + use<T, F> {
        let (done, result) = oneshot::channel();
        self.spawn(work, move || _ = done.send(job()));
        async { result.await.expect("a panic ends the process") }
    }

    /// Whether every part passes `test`. A job calls this to share its work with other threads. It
    /// takes the parts that they have not begun, so it never waits for a thread to become free.
    pub(crate) fn all<T: Send + 'static>(
        &self,
        work: Work,
        parts: Vec<T>,
        test: fn(T) -> bool,
    ) -> bool {
        let (count, parts) = (parts.len(), Arc::new(Mutex::new(parts)));
        let (passed, results) = std::sync::mpsc::sync_channel(count);
        let test_next = move || {
            let part = parts.lock().pop()?;
            passed.send(test(part)).ok()
        };
        for _ in 1..count {
            let test_next = test_next.clone();
            self.spawn(work, move || _ = test_next());
        }
        while test_next().is_some() {}
        results.iter().take(count).all(|passed| passed)
    }
}

/// Only Linux has a niceness for each thread. Elsewhere this would slow the whole process.
fn lower_priority() {
    if cfg!(target_os = "linux")
        && let Err(error) = rustix::process::nice(NICENESS)
    {
        tracing::warn!(%error, "cannot lower the priority of the threads that check signatures");
    }
}

#[cfg(test)]
pub(crate) mod tests;
