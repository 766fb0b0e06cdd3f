//! One budget of bytes for all that a member sends from its backlog: old batches to readers, and
//! posts to the ledger. TCP alone would fill the uplink's queue with them, and votes would wait there.
//!
//! No operator need know the uplink's speed. The rate rises while it holds a sender back, and falls
//! when the member sees a queue, as with LEDBAT (RFC 6817).

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// The rate at the start, and the least, in bytes a second. It is a third of 100 Mbit/s.
const LEAST_RATE: f64 = (4 << 20) as f64;
/// What is left of the rate after a queue has been seen.
const BACK_OFF: f64 = 0.7;
/// A change of the rate takes this long to show in the queue, so it is left alone meanwhile.
const SETTLING: Duration = Duration::from_millis(300);
/// The time in which the rate doubles: ordinarily, and soon after a queue.
const DOUBLING: [Duration; 2] = [Duration::from_millis(250), Duration::from_secs(4)];
const SOON: Duration = Duration::from_secs(30);
/// The budget counts as limiting for this long after a sender has had to wait.
const LATELY: Duration = Duration::from_secs(2);
/// A sender may be ahead by what the rate allows in this time, which covers a timer's lateness.
const BURST: Duration = Duration::from_millis(5);
/// A sender that has not tried again after this long has given up.
const LATEST_RETRY: Duration = Duration::from_millis(50);
/// One send should take no more than this much of the rate, as all of it joins the uplink's queue.
const LARGEST_SEND: Duration = Duration::from_millis(50);
/// Each byte of a new batch earns this many beyond the rate. So posting and a reader can both keep up
/// with the log, whatever else fills the uplink.
const EARNED_PER_NEW_BYTE: f64 = 2.0;
/// Each byte that a member has of a new partial batch lets it fetch this much beyond the rate. An average
/// member can then gather a third of the log for feeds, and no link carries much more than it did.
const FETCHED_PER_HELD_BYTE: f64 = 0.25;
/// The most of that which can be saved up. It is the size of the largest batch.
const MOST_FETCH_CREDIT: f64 = (16 << 20) as f64;

/// Clones share one budget. The default has no limit.
#[derive(Clone, Default)]
pub struct Budget(Option<Arc<Shared>>);

struct Shared {
    state: Mutex<State>,
    /// Readers wait here in order.
    turn: tokio::sync::Mutex<()>,
    /// The first of them and the poster then wait here, and so alternate.
    front: tokio::sync::Mutex<()>,
    /// Fetches are paid for in this order.
    fetching: tokio::sync::Mutex<()>,
}

struct State {
    rate: f64,
    /// Bytes that have been spent, and not yet earned as of `updated`.
    debt: f64,
    updated: Instant,
    /// Bytes that may be fetched beyond the rate.
    fetch_credit: f64,
    /// When a sender last had to wait, and when the rate last fell.
    limited: Option<Instant>,
    backed_off: Option<Instant>,
}

fn is_within(span: Duration, of: Option<Instant>) -> bool {
    of.is_some_and(|at| at.elapsed() < span)
}

impl State {
    /// Brings the debt and the rate up to date.
    fn advance(&mut self) {
        let now = Instant::now();
        let passed = now - std::mem::replace(&mut self.updated, now);
        self.debt -= (self.rate * passed.as_secs_f64()).min(self.debt.max(0.0));
        // A higher rate would have been used only while a sender waited.
        if is_within(LATEST_RETRY, self.limited) && !is_within(SETTLING, self.backed_off) {
            let doubling = DOUBLING[usize::from(is_within(SOON, self.backed_off))];
            self.rate *= passed.div_duration_f64(doubling).exp2();
        }
    }

    /// Pays as much of what is `owed` as partial batches have earned, and returns the rest.
    fn take_fetch_credit(&mut self, owed: &mut f64) -> f64 {
        let paid = self.fetch_credit.min(owed.max(0.0));
        (self.fetch_credit, *owed) = (self.fetch_credit - paid, *owed - paid);
        *owed
    }

    /// Spends `bytes` unless too much is owed. The caller then tries again after [`BURST`].
    fn try_spend(&mut self, bytes: usize) -> bool {
        self.advance();
        let has_room = self.debt <= self.rate * BURST.as_secs_f64();
        if has_room {
            self.debt += bytes as f64;
        } else {
            self.limited = Some(self.updated);
        }
        has_room
    }
}

impl Budget {
    /// A budget that starts low, and finds what the uplink can spare.
    pub fn adaptive() -> Self {
        let (updated, limited, backed_off) = (Instant::now(), None, None);
        let state =
            State { rate: LEAST_RATE, debt: 0.0, updated, fetch_credit: 0.0, limited, backed_off };
        let (turn, front, fetching) = Default::default();
        Self(Some(Arc::new(Shared { state: Mutex::new(state), turn, front, fetching })))
    }

    /// Waits until `bytes` may be sent, behind all who came before.
    pub async fn spend(&self, bytes: usize) {
        let Some(shared) = &self.0 else { return };
        let _turn = shared.turn.lock().await;
        self.spend_out_of_turn(bytes).await;
    }

    /// The same, but it competes only with the first in line. Posting uses this, so that no number of
    /// readers can hold up settlement.
    pub async fn spend_out_of_turn(&self, bytes: usize) {
        let Some(shared) = &self.0 else { return };
        let _front = shared.front.lock().await;
        while !shared.state.lock().try_spend(bytes) {
            sleep(BURST).await;
        }
    }

    /// Waits until `bytes` that were fetched on a reader's behalf are paid for, behind all who came before.
    /// Whole batches earn nothing toward that, as they arrive on the same link and may already fill it.
    pub async fn pay_for_fetch(&self, bytes: usize) {
        let Some(shared) = &self.0 else { return };
        let (_turn, mut owed) = (shared.fetching.lock().await, bytes as f64);
        while shared.state.lock().take_fetch_credit(&mut owed) > 0.0 {
            let began = Instant::now();
            sleep(BURST).await;
            let mut state = shared.state.lock();
            state.advance();
            state.limited = Some(state.updated);
            owed -= state.rate * began.elapsed().as_secs_f64();
        }
    }

    /// Says that the log has grown by a batch with bare parts, of which this many bytes are here.
    pub fn note_partial_batch(&self, bytes: usize) {
        let Some(shared) = &self.0 else { return };
        let credit = &mut shared.state.lock().fetch_credit;
        *credit = (*credit + FETCHED_PER_HELD_BYTE * bytes as f64).min(MOST_FETCH_CREDIT);
    }

    /// Says that the log has grown by a batch of this size.
    pub fn note_new_batch(&self, bytes: usize) {
        let Some(shared) = &self.0 else { return };
        let (mut state, earned) = (shared.state.lock(), EARNED_PER_NEW_BYTE * bytes as f64);
        state.debt = (state.debt - earned).max(state.debt.min(-earned));
    }

    /// Says that the uplink has a queue. That counts only while the budget is what limits the senders.
    pub fn back_off(&self) {
        let Some(shared) = self.0.as_ref().filter(|_| self.is_limiting()) else { return };
        let mut state = shared.state.lock();
        if !is_within(SETTLING, state.backed_off) {
            state.rate = (state.rate * BACK_OFF).max(LEAST_RATE);
            state.backed_off = Some(Instant::now());
        }
    }

    /// Whether a sender has lately had to wait.
    pub fn is_limiting(&self) -> bool {
        self.0.as_ref().is_some_and(|it| is_within(LATELY, it.state.lock().limited))
    }

    /// The most that a sender with a choice should send at once.
    pub fn burst_bytes(&self) -> usize {
        let is_tight = self.is_limiting();
        if is_tight {
            (self.bytes_per_second() * LARGEST_SEND.as_secs_f64()) as usize
        } else {
            usize::MAX
        }
    }

    /// The rate, without what new batches earn.
    pub fn bytes_per_second(&self) -> f64 {
        self.0.as_ref().map_or(f64::INFINITY, |it| it.state.lock().rate)
    }
}

#[cfg(test)]
mod known_issues;

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::join_all;
    use tokio::time::timeout;

    use super::*;

    const BATCH_BYTES: usize = 128 << 10;

    /// Plays 60 s of senders that never run out, on an uplink of so many bytes a second. Returns the
    /// MB a second that the readers and the poster sent, and the share of the time with a queue of 50 ms.
    async fn play(uplink: f64, (readers, posters): (usize, usize), new_bytes: usize) -> [f64; 3] {
        let (budget, queue) = (&Budget::adaptive(), &Cell::new(0.0));
        let (sent, mut congested) = (&[Cell::new(0.0), Cell::new(0.0)], 0.0);
        let send = async |is_poster: bool| loop {
            match is_poster {
                true => budget.spend_out_of_turn(BATCH_BYTES).await,
                false => budget.spend(BATCH_BYTES).await,
            }
            queue.update(|it| it + BATCH_BYTES as f64);
            sent[usize::from(is_poster)].update(|it| it + BATCH_BYTES as f64);
            // TCP takes no more while the queue is full.
            while queue.get() > uplink / 5.0 {
                sleep(Duration::from_millis(1)).await;
            }
        };
        let senders = join_all((0..readers + posters).map(|nth| send(nth >= readers)));
        let link = async {
            let mut seen = [0.0; 20];
            loop {
                sleep(Duration::from_millis(10)).await;
                queue.update(|it: f64| (it - uplink / 100.0).max(0.0));
                budget.note_new_batch(new_bytes / 100);
                congested += f64::from(queue.get() > uplink / 20.0);
                // The member learns of a queue 200 ms later.
                seen.rotate_left(1);
                if std::mem::replace(&mut seen[19], queue.get()) > uplink / 100.0 {
                    budget.back_off();
                }
            }
        };
        _ = timeout(Duration::from_secs(60), futures::future::join(senders, link)).await;
        [sent[0].get() / 60e6, sent[1].get() / 60e6, congested / 6_000.0]
    }

    #[tokio::test(start_paused = true)]
    async fn readers_get_most_of_any_uplink_and_seldom_fill_its_queue() {
        for uplink in [12.5, 125.0, 1_250.0] {
            let [read, _, congested] = play(uplink * 1e6, (36, 0), 0).await;
            assert!(read > 0.6 * uplink && congested < 0.1, "{read} of {uplink}, {congested}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn fetches_for_readers_get_only_the_least_rate_while_the_link_has_a_queue() {
        for (has_queue, mebibytes) in [(true, 36..44), (false, 1_000..u32::MAX)] {
            let (budget, mut fetched) = (Budget::adaptive(), 0);
            let reader = async {
                loop {
                    budget.pay_for_fetch(1 << 20).await;
                    fetched += 1;
                }
            };
            let log = async {
                for _ in 0..333 {
                    sleep(Duration::from_millis(30)).await;
                    budget.note_new_batch(4 << 20);
                    has_queue.then(|| budget.back_off());
                }
            };
            tokio::select! {
                never = reader => never,
                () = log => {}
            }
            assert!(mebibytes.contains(&fetched), "{fetched}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn many_readers_do_not_hold_up_posting() {
        let [read, posted, _] = play(12.5e6, (64, 1), 0).await;
        assert!(posted > read / 2.0 && read > 0.0, "{posted} and {read}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_reader_outruns_the_log_even_if_the_uplink_always_has_a_queue() {
        let (budget, mut read) = (Budget::adaptive(), 0);
        let reader = async {
            loop {
                budget.spend(4 << 20).await;
                read += 1;
            }
        };
        let log = async {
            for _ in 0..1_000 {
                sleep(Duration::from_millis(30)).await;
                budget.note_new_batch(4 << 20);
                budget.back_off();
            }
        };
        tokio::select! {
            never = reader => never,
            () = log => {}
        }
        assert!((1_900..2_200).contains(&read), "{read}");
    }
}
