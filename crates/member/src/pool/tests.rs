use std::sync::{
    Barrier,
    mpsc::{SyncSender, sync_channel},
};

use futures::executor::block_on;
use prometheus_client::{encoding::text::encode, registry::Registry};

use super::*;
use crate::metrics::Metrics;

pub fn pool(cores: usize) -> Pool {
    Pool::of_size(Sizing::for_cores(cores), &QueueTimes::default()).unwrap()
}

/// Keeps every thread that `work` may have busy, each until its sender is dropped.
pub fn occupy(pool: &Pool, work: Work) -> Vec<SyncSender<()>> {
    let hold = |_| {
        let (release, released) = sync_channel(0);
        pool.spawn(work, move || released.iter().for_each(drop));
        release.send(()).unwrap();
        release
    };
    (0..work.most_threads(&pool.shared().sizing)).map(hold).collect()
}

#[test]
fn no_other_work_waits_for_checks_or_for_whole_batches() {
    for cores in [1, 2, 4, 8, 64] {
        let pool = pool(cores);
        let _busy = [Work::Check, Work::DecodeBulk, Work::Index].map(|it| occupy(&pool, it));
        let shared = pool.shared();
        assert_eq!(shared.state.lock().free_threads(Work::Check, &shared.sizing), 0);
        for work in [Work::Derive, Work::Decode, Work::Admission] {
            assert_eq!(block_on(pool.run(work, move || work)), work);
        }
    }
}

#[test]
fn jobs_begin_in_order_and_run_even_if_the_pool_is_dropped() {
    let (pool, (began, order)) = (pool(1), sync_channel(3));
    let busy = occupy(&pool, Work::Check);
    for nth in 0..3 {
        let began = began.clone();
        pool.spawn(Work::Check, move || began.send(nth).unwrap());
    }
    drop((began, pool, busy));
    assert_eq!(Vec::from_iter(order), [0, 1, 2]);
}

#[cfg(target_os = "linux")]
#[test]
fn only_checks_have_a_lower_priority() {
    let niceness = || rustix::process::getpriority_process(None).unwrap();
    let (pool, own) = (pool(4), niceness());
    let lower = (own + NICENESS).min(19);
    let nicenesses = Work::ALL.map(|work| block_on(pool.run(work, niceness)));
    assert_eq!((nicenesses, niceness()), ([own, own, own, own, lower, lower], own));
}

#[test]
fn parts_run_together_if_threads_are_free_and_in_turn_if_none_is() {
    let pool = pool(4);
    let barrier = Arc::new(Barrier::new(3));
    let together = vec![barrier; 3];
    assert!(pool.all(Work::Check, together, |all| Some(all.wait()).is_some()));
    let _busy = occupy(&pool, Work::Check);
    assert!(pool.all(Work::Check, vec![true; 5], |it| it));
    assert!(!pool.all(Work::Check, vec![true, false, true], |it| it));
}

#[test]
fn each_job_is_timed_while_it_waits_and_while_it_runs() {
    let (mut registry, mut text) = (Registry::default(), String::new());
    let pool = Pool::of_size(Sizing::for_cores(1), &Metrics::new(&mut registry).queues).unwrap();
    pool.spawn(Work::Derive, || ());
    block_on(pool.run(Work::Derive, || ()));
    let _third = occupy(&pool, Work::Derive);
    encode(&mut text, &registry).unwrap();
    assert!(text.contains("larkspur_work_wait_seconds_count{work=\"derive\"} 3"), "{text}");
    assert!(text.contains("larkspur_work_seconds_count{work=\"derive\"} 2"), "{text}");
}
