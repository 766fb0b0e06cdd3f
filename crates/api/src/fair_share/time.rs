//! Fair shares of the time of a server's network threads, by deficit round robin (Shreedhar and
//! Varghese, 1995).
//!
//! Each party has an [`Account`]. Its tasks are polled only while the balance is positive, and the
//! duration of each poll is deducted. A party that has run out gets one more [`QUANTUM`] each time
//! that the runtime has run everything else and looked for new input. So a party that is alone
//! loses almost nothing, and a light party waits for one turn of each busy party, however many
//! connections and calls those have.

use std::{
    cell::Cell,
    sync::atomic::{AtomicI64, Ordering::Relaxed},
    task::{Context, Poll},
    time::{Duration, Instant},
};

use tokio::{sync::Mutex, task::yield_now};

/// Long beside the system call that it takes to look for new input, and short beside any latency
/// that a client would notice.
pub const QUANTUM: Duration = Duration::from_micros(500);

thread_local! {
    /// When the [`Account::spend`] that is running on this thread began.
    static TURN_BEGAN: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// One party's balance of time.
pub struct Account {
    balance_ns: AtomicI64,
    /// The party's tasks wait here in order of arrival, so the runtime's queue holds only the first.
    queue: Mutex<()>,
}

impl Default for Account {
    fn default() -> Self {
        Self { balance_ns: AtomicI64::new(nanoseconds(QUANTUM)), queue: Mutex::default() }
    }
}

impl Account {
    /// Waits until the party may spend time.
    pub async fn turn(&self) {
        let _first = self.queue.lock().await;
        while self.balance_ns.load(Relaxed) <= 0 {
            yield_now().await;
            self.balance_ns.fetch_add(nanoseconds(QUANTUM), Relaxed);
        }
    }

    /// Runs `work`, and deducts the time that it takes. Any loop in it whose length a client
    /// decides must call [`preempt_after`].
    pub fn spend<T>(&self, work: impl FnOnce() -> T) -> T {
        let began = Instant::now();
        TURN_BEGAN.set(Some(began));
        let result = work();
        TURN_BEGAN.set(None);
        self.balance_ns.fetch_sub(nanoseconds(began.elapsed()), Relaxed);
        result
    }
}

/// Pending, with the task woken again, if the current [`Account::spend`] has lasted for `length`.
pub fn preempt_after(length: Duration, context: &Context<'_>) -> Poll<()> {
    if TURN_BEGAN.get().is_some_and(|began| began.elapsed() >= length) {
        context.waker().wake_by_ref();
        return Poll::Pending;
    }
    Poll::Ready(())
}

fn nanoseconds(duration: Duration) -> i64 {
    duration.as_nanos() as i64
}
