//! A member's threads for deriving and indexing. A job reads and changes the index of ids at one
//! moment, and its result arrives at a later one. Anything may happen before each, a crash too.

use larkspur_protocol::{Event, Job};

use super::{Scheduled, World};
use crate::Fault;

impl World<'_> {
    pub(super) fn begin_job(&mut self, host: usize, job: Job) {
        let slowed_ms = self.faults_of(host).filter_map(|fault| match fault {
            Fault::SlowJobs(most_ms) => Some(most_ms),
            _ => None,
        });
        let most_ms = slowed_ms.max().unwrap_or(self.scenario.work_ms / 2);
        let work_ms = job.transactions() as u64 * self.scenario.job_us / 1_000;
        let takes_ms = work_ms + self.job_rng.within(0..=most_ms);
        let (run_ms, life) = (self.job_rng.within(0..=takes_ms), self.hosts[host].life);
        self.after(run_ms, Scheduled::Job { host, life, job, left_ms: takes_ms - run_ms });
    }

    pub(super) fn run_job(&mut self, host: usize, life: u32, job: Job, left_ms: u64) {
        if self.hosts[host].life == life {
            self.send_event(left_ms, host, Event::Finished(job.run()));
        }
    }
}
