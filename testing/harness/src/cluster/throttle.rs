//! Gives a process only a share of the time, as a slower machine would.
//!
//! It stops and continues the whole process a hundred times a second. Unlike a cgroup's quota, that
//! needs no privilege, and slows the busiest thread by as much as the others.

use std::{
    io,
    os::fd::OwnedFd,
    process::Child,
    sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender},
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

/// Far below a member's shortest deadline, so that the process looks slow, and not paused.
const PERIOD: Duration = Duration::from_millis(10);

/// Dropping it leaves the process running at full speed.
pub(super) struct Throttle {
    stop: SyncSender<()>,
    thread: Option<JoinHandle<()>>,
}

impl Throttle {
    /// Lets `child` run for `percent` of the time.
    pub(super) fn new(child: &Child, percent: u8) -> io::Result<Self> {
        // Unlike its number, this names no other process once the child has been reaped.
        let process = pidfd_open(Pid::from_child(child), PidfdFlags::empty())?;
        let ((stop, stopped), cycle) = (mpsc::sync_channel(1), DutyCycle::new(percent));
        let work = move || run(&process, cycle, &stopped);
        Ok(Self { stop, thread: Some(thread::Builder::new().name("throttle".into()).spawn(work)?) })
    }
}

impl Drop for Throttle {
    fn drop(&mut self) {
        _ = self.stop.send(());
        _ = self.thread.take().map(JoinHandle::join);
    }
}

fn run(process: &OwnedFd, mut cycle: DutyCycle, stopped: &Receiver<()>) {
    let hold = |signal, time| {
        let began = Instant::now();
        pidfd_send_signal(process, signal).ok()?;
        (stopped.recv_timeout(time) == Err(RecvTimeoutError::Timeout)).then(|| began.elapsed())
    };
    while let Some(ran) = hold(Signal::CONT, cycle.time_to_run())
        && let Some(stood) = hold(Signal::STOP, cycle.time_to_stand(ran))
    {
        cycle.stood(stood);
    }
    _ = pidfd_send_signal(process, Signal::CONT);
}

/// Keeps the share exact, although each sleep ends late on a busy machine.
struct DutyCycle {
    /// For how long the process must stand still for each second that it runs.
    stand_ratio: f64,
    /// For how long it has yet to stand still. Negative if it has stood too long.
    owed_seconds: f64,
}

impl DutyCycle {
    fn new(percent: u8) -> Self {
        Self { stand_ratio: 100.0 / f64::from(percent) - 1.0, owed_seconds: 0.0 }
    }

    fn time_to_run(&self) -> Duration {
        let credit_seconds = (-self.owed_seconds).max(0.0) / self.stand_ratio;
        PERIOD.div_f64(1.0 + self.stand_ratio) + Duration::from_secs_f64(credit_seconds)
    }

    fn time_to_stand(&mut self, ran: Duration) -> Duration {
        self.owe(ran.as_secs_f64() * self.stand_ratio);
        Duration::from_secs_f64(self.owed_seconds.max(0.0))
    }

    fn stood(&mut self, time: Duration) {
        self.owe(-time.as_secs_f64());
    }

    /// The bound keeps one long stall of this thread from being repaid as a long pause.
    fn owe(&mut self, seconds: f64) {
        let most = 3.0 * PERIOD.as_secs_f64();
        self.owed_seconds = (self.owed_seconds + seconds).clamp(-most, most);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_share_holds_though_every_sleep_ends_late() {
        for (percent, late_us) in [(10, 500), (50, 0), (50, 3_000), (90, 3_000)] {
            let (mut cycle, late) = (DutyCycle::new(percent), Duration::from_micros(late_us));
            let (mut running, mut all) = (Duration::ZERO, Duration::ZERO);
            for _ in 0..1_000 {
                let ran = cycle.time_to_run() + late;
                let stood = cycle.time_to_stand(ran) + late;
                cycle.stood(stood);
                (running, all) = (running + ran, all + ran + stood);
            }
            let share = 100.0 * running.div_duration_f64(all);
            assert!((share - f64::from(percent)).abs() < 0.1, "{share} for {percent}");
        }
    }
}
