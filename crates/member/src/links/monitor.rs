//! Watches all links together. It tells the replica whose payload connections are stuck (T11), and
//! the budget for backlogs when this member's uplink has a queue. It also times each link's choice of
//! congestion control.

use std::{sync::Arc, time::Duration};

use larkspur_api::budget::Budget;
use larkspur_proof::{MemberId, MemberSet};
use larkspur_protocol::Event;
use parking_lot::Mutex;
use tokio::{
    sync::mpsc,
    time::{Instant, sleep},
};

use super::{
    channel::Channel,
    queue::Queue,
    vitals::Vitals,
    wire::{PIECE_BYTES, Signal},
};
use crate::input::Input;

/// Time is counted in ticks, so that a pause of this process does not make its links look stuck.
const TICK: Duration = Duration::from_millis(50);
/// A read count may wait for two of the peer's ticks. It is given as many again beyond the round trip.
const READ_COUNT_TICKS: u32 = 4;
/// How often a round trip is measured: ordinarily, and while payloads or the budget's senders wait.
const PROBE_INTERVALS: [Duration; 2] = [Duration::from_secs(2), Duration::from_millis(100)];
/// A confirmation passes through about four members' uplinks in turn. So queues this long add 40 ms.
const LONGEST_QUEUE: Duration = Duration::from_millis(10);

pub struct Monitor {
    /// By member number.
    pub links: Vec<(Arc<Queue>, Arc<Mutex<Vitals>>)>,
    pub max_faulty: usize,
    /// A connection is not stuck sooner than a peer counts as silent.
    pub silence: Duration,
    pub budget: Budget,
}

impl Monitor {
    pub async fn run(self, inputs: mpsc::Sender<Input>) -> Option<()> {
        let mut reported = MemberSet::default();
        loop {
            sleep(TICK).await;
            let stuck = self.tick(Instant::now());
            if std::mem::replace(&mut reported, stuck) != stuck {
                tracing::debug!(?stuck, "the peers that read no payloads have changed");
                inputs.send(Event::Stuck(stuck).into()).await.ok()?;
            }
        }
    }

    /// Sends the signals that are due, and returns the peers whose payload connections are stuck.
    fn tick(&self, now: Instant) -> MemberSet {
        let is_limiting = self.budget.is_limiting();
        let (mut stuck, mut measured, mut queueing) = (MemberSet::default(), 0, 0);
        for (peer, (queue, vitals)) in (0..).map(MemberId).zip(&self.links) {
            let mut vitals = vitals.lock();
            if !queue.is_open() {
                continue;
            }
            let read_count = vitals.tick(now, queue.waiting_bytes() / PIECE_BYTES);
            let interval = PROBE_INTERVALS[usize::from(is_limiting || vitals.is_behind(now))];
            let probe = vitals.begin_probe(now, interval).then_some(Signal::Probe);
            read_count.into_iter().chain(probe).for_each(|it| queue.signal(Channel::Control, it));
            if let Some(to) = vitals.switch.as_mut().and_then(|it| it.tick(now)) {
                tracing::info!(%peer, ?to, "a link has changed its congestion control");
            }
            let patience = vitals.least_trip().unwrap_or_default() + READ_COUNT_TICKS * TICK;
            if TICK * vitals.stuck_ticks() >= patience.max(self.silence) {
                stuck.insert(peer);
            }
            measured += usize::from(vitals.queueing().is_some());
            queueing += usize::from(vitals.queueing() > Some(LONGEST_QUEUE));
        }
        // A queue on the uplink delays every link. Faulty peers can neither fake that nor hide it.
        if queueing > self.max_faulty && measured - queueing <= self.max_faulty {
            self.budget.back_off();
        }
        stuck
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRIP: Duration = Duration::from_millis(40);

    /// Of member 0 of four.
    fn monitor() -> Monitor {
        let link = |peer| {
            let queue = Queue::new(usize::MAX);
            queue.reset(peer > 0);
            (Arc::new(queue), Arc::default())
        };
        let (silence, budget) = (Duration::from_millis(300), Budget::adaptive());
        Monitor { links: (0..4).map(link).collect(), max_faulty: 1, silence, budget }
    }

    #[test]
    fn a_connection_is_stuck_only_while_none_of_its_pieces_is_read() {
        let (monitor, now) = (monitor(), Instant::now());
        let vitals = |peer: usize| monitor.links[peer].1.lock();
        // Peer 1 reads nothing, peer 2 reads slowly, and peer 3 is sent nothing.
        [1, 2].into_iter().for_each(|peer| vitals(peer).on_sent(100));
        let stuck = Vec::from_iter((1..=20).map(|tick| {
            vitals(2).on_read_count(tick / 4);
            monitor.tick(now).0
        }));
        assert_eq!(stuck, [[0; 5].as_slice(), &[0b10; 15]].concat());
        vitals(1).on_read_count(100);
        assert!(monitor.tick(now).is_empty());
    }

    /// A piece takes 400 ms at 40 KB/s.
    #[test]
    #[should_panic(expected = "a connection that is being read looks stuck")]
    fn known_issue_a_very_slow_connection_looks_stuck() {
        let (monitor, now) = (monitor(), Instant::now());
        let vitals = || monitor.links[1].1.lock();
        vitals().on_sent(100);
        for tick in 1..=20 {
            vitals().on_read_count(tick / 8);
            assert!(monitor.tick(now).is_empty(), "a connection that is being read looks stuck");
        }
    }

    #[test]
    fn a_read_count_gets_a_write_of_its_own_only_if_no_other_took_one() {
        let mut vitals = Vitals::default();
        vitals.on_received();
        assert_eq!(vitals.take_read_count(), Some(Signal::read_count(1)));
        vitals.on_received();
        assert_eq!(
            [(); 3].map(|()| vitals.tick(Instant::now(), 0)),
            [None, Some(Signal::read_count(2)), None]
        );
    }

    /// Whether the budget's rate falls once round trips to the three peers have grown by so much.
    async fn backs_off(delays_ms: &[[u64; 3]]) -> bool {
        let monitor = monitor();
        let greedy = async {
            loop {
                monitor.budget.spend(1 << 20).await;
            }
        };
        let watch = async {
            let mut has_fallen = false;
            for delays_ms in [[0; 3]; 10].iter().chain(delays_ms).chain(&[[0; 3]]) {
                sleep(PROBE_INTERVALS[1]).await;
                let (now, before) = (Instant::now(), monitor.budget.bytes_per_second());
                monitor.tick(now);
                has_fallen |= monitor.budget.bytes_per_second() < before;
                for ((_, vitals), &ms) in monitor.links[1..].iter().zip(delays_ms) {
                    vitals.lock().on_echo(now + TRIP + Duration::from_millis(ms));
                }
            }
            has_fallen
        };
        tokio::select! {
            never = greedy => never,
            has_fallen = watch => has_fallen,
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_lasting_queue_that_most_links_share_lowers_the_budget() {
        assert!(backs_off(&[[20, 20, 0]; 2]).await);
        assert!(!backs_off(&[[50, 0, 0]; 5]).await);
        assert!(!backs_off(&[[5; 3]; 5]).await);
        assert!(!backs_off(&[[50; 3], [0; 3], [50; 3]]).await);
    }
}
