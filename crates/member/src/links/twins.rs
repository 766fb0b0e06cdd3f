//! Noticing that a peer's key runs in two processes at once.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use larkspur_proof::MemberId;
use tokio::time::{Instant, sleep};

use super::handshake::Handshaker;
use crate::metrics::Metrics;

const REMEMBERED_PROCESSES: usize = 8;
const LOG_INTERVAL: Duration = Duration::from_secs(60);
const INTRODUCTION_INTERVAL: Duration = Duration::from_secs(5);

/// The last member dials nobody for a link, so no peer would ever hear of a second copy. It therefore
/// calls the first peer that answers, only to show which process it is.
pub async fn introduce(handshaker: Arc<Handshaker>, peers: Vec<(MemberId, impl Fn() -> String)>) {
    for turn in 0.. {
        sleep(INTRODUCTION_INTERVAL).await;
        for (peer, address) in &peers {
            if handshaker.dial(*peer, &address(), turn).await.is_ok() {
                break;
            }
        }
    }
}

/// The processes that have linked as one peer. After a restart the old one never calls again, but
/// two that are alive keep replacing each other's link. Only the key's holder can set this off.
#[derive(Default)]
pub struct Twins {
    /// The newest first.
    processes: VecDeque<u32>,
    /// How many changes of process in a row were back to an earlier one.
    returns: u8,
    logged: Option<Instant>,
}

impl Twins {
    /// Raises the alarm if this new link shows that two processes take turns.
    pub fn check(&mut self, peer: MemberId, process: u32, metrics: &Metrics) {
        if !self.take_turns(process) {
            return;
        }
        metrics.twin_links.inc();
        if self.logged.is_none_or(|at| at.elapsed() >= LOG_INTERVAL) {
            self.logged = Some(Instant::now());
            tracing::error!(%peer, "a member's key runs in two processes at once");
        }
    }

    /// The last call of a process that was killed may arrive late, and its successor then calls
    /// again. So two returns prove nothing.
    fn take_turns(&mut self, process: u32) -> bool {
        let place = self.processes.iter().position(|&it| it == process);
        if place == Some(0) {
            return false;
        }
        self.processes.retain(|&it| it != process);
        self.processes.push_front(process);
        self.processes.truncate(REMEMBERED_PROCESSES);
        self.returns = if place.is_some() { self.returns.saturating_add(1) } else { 0 };
        self.returns >= 3
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn alarms(processes: &[u32]) -> bool {
        let mut twins = Twins::default();
        processes.iter().any(|&process| twins.take_turns(process))
    }

    #[test]
    fn restarts_and_late_calls_are_not_twins() {
        assert!(!alarms(&[1, 1, 1, 2, 2, 3, 4, 4, 4, 4]));
        assert!(!alarms(&[1, 2, 1, 2, 2, 3, 2, 3, 4, 3, 4]));
    }

    #[test]
    fn processes_that_take_turns_are() {
        assert!(alarms(&[1, 2, 1, 2, 1]));
        assert!(alarms(&[1, 2, 3, 1, 1, 2, 3]));
    }
}
