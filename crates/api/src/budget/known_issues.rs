//! Open bugs of the budget. `docs/known-issues.md` describes each.

use std::{cell::Cell, pin::pin, time::Duration};

use futures::{future::join, poll};
use tokio::time::{sleep, timeout};

use super::Budget;

const BATCH_BYTES: usize = 128 << 10;

/// Whether `other` ends within a minute, while a client's call waits for a debt of 250 ms. The server
/// polls that call only in its connection's turn, which the client delays (see `server::in_own_task`).
async fn ends_beside_a_delayed_call(budget: &Budget, other: impl Future<Output = ()>) -> bool {
    budget.spend(1 << 20).await;
    let mut call = pin!(budget.spend(BATCH_BYTES));
    assert!(poll!(&mut call).is_pending());
    timeout(Duration::from_secs(60), other).await.is_ok()
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "posting waits for a stranger's connection")]
async fn known_issue_a_strangers_delayed_call_holds_up_posting() {
    let budget = Budget::adaptive();
    let has_posted = ends_beside_a_delayed_call(&budget, budget.spend_out_of_turn(BATCH_BYTES));
    assert!(has_posted.await, "posting waits for a stranger's connection");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "a reader waits for a stranger's connection")]
async fn known_issue_a_strangers_delayed_call_stops_every_other_reader() {
    let budget = Budget::adaptive();
    let has_read = ends_beside_a_delayed_call(&budget, budget.spend(BATCH_BYTES));
    assert!(has_read.await, "a reader waits for a stranger's connection");
}

/// Plays a reader on a link of so many bytes a second. The member backs off whenever that has a queue of
/// 10 ms. Returns the share of the time with a queue of 50 ms.
async fn read(budget: &Budget, link: f64, seconds: u32) -> f64 {
    let (queue, mut congested) = (Cell::new(0.0), 0.0);
    let reader = async {
        loop {
            budget.spend(BATCH_BYTES).await;
            queue.update(|it| it + BATCH_BYTES as f64);
            // TCP takes no more while the queue is full.
            while queue.get() > link / 5.0 {
                sleep(Duration::from_millis(1)).await;
            }
        }
    };
    let drain = async {
        loop {
            sleep(Duration::from_millis(10)).await;
            queue.update(|it: f64| (it - link / 100.0).max(0.0));
            congested += f64::from(queue.get() > link / 20.0);
            if queue.get() > link / 100.0 {
                budget.back_off();
            }
        }
    };
    _ = timeout(Duration::from_secs(seconds.into()), join(reader, drain)).await;
    congested / f64::from(seconds * 100)
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "readers fill the uplink's queue")]
async fn known_issue_one_fast_reader_turns_off_the_budget_for_good() {
    let (uplink, lan) = (12.5e6, 1_250e6);
    assert!(read(&Budget::adaptive(), uplink, 60).await < 0.1);
    let budget = Budget::adaptive();
    read(&budget, lan, 3).await;
    sleep(Duration::from_secs(35)).await;
    let congested = read(&budget, uplink, 60).await;
    assert!(congested < 0.1, "readers fill the uplink's queue for {congested} of the time");
}
