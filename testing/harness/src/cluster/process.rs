//! Child processes that never outlive their cluster.

use std::{
    ffi::OsString,
    fs::{self, File},
    os::unix::process::{CommandExt, ExitStatusExt},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    time::Duration,
};

use rustix::process::{Pid, Signal};

use super::throttle::Throttle;
use crate::{Error, error::Doing};

const LOG_LINES_SHOWN: usize = 12;

/// A shell script that runs when this is dropped, or when our process dies in any way at all: it
/// waits for the end of a pipe that only we hold.
pub(super) struct ExitGuard(Child);

impl ExitGuard {
    /// The script leads a process group of its own, which a terminal's Ctrl-C does not reach.
    pub(super) fn new(script: &str, arguments: &[&Path]) -> Result<Self, Error> {
        let script = format!("trap '' HUP INT TERM; read -r _; {script}");
        let mut shell = Command::new("sh");
        shell.args(["-c", &script, "sh"]).args(arguments).process_group(0);
        shell.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        shell.spawn().map(Self).doing("start sh")
    }

    /// A guard that kills every process that was started in its [`group`](Self::group).
    pub(super) fn that_kills_its_group() -> Result<Self, Error> {
        Self::new("kill -s KILL 0", &[])
    }

    pub(super) fn group(&self) -> i32 {
        self.0.id() as i32
    }
}

impl Drop for ExitGuard {
    fn drop(&mut self) {
        // Waiting closes the pipe first.
        let _ = self.0.wait();
    }
}

/// Runs a system tool to its end.
pub(crate) fn run(command: &mut Command) -> Result<(), Error> {
    output_of(command).map(drop)
}

/// The same, and returns what it printed.
pub(super) fn output_of(command: &mut Command) -> Result<Vec<u8>, Error> {
    let output = command.output().doing(&format!("run {command:?}"))?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    let failure = || Error::Cluster(format!("{command:?} failed: {}", complaint.trim()));
    output.status.success().then_some(output.stdout).ok_or_else(failure)
}

/// What a process has used, over all its starts.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// User and system time.
    pub cpu: Duration,
    /// The most resident memory.
    pub max_rss_kib: u64,
}

impl Usage {
    /// Of a process by its name in `/proc`: its number, or `self`.
    pub fn of(process: &str) -> Option<Self> {
        let stat = fs::read_to_string(format!("/proc/{process}/stat")).ok()?;
        let times = stat.rsplit_once(") ")?.1.split(' ').skip(11).take(2);
        let ticks: u64 = times.map(|ticks| ticks.parse::<u64>().ok()).sum::<Option<_>>()?;
        let cpu = Duration::from_millis(ticks * 1000 / rustix::param::clock_ticks_per_second());
        let status = fs::read_to_string(format!("/proc/{process}/status")).ok()?;
        let peak = status.split_once("VmHWM:")?.1.split_whitespace().next()?;
        Some(Self { cpu, max_rss_kib: peak.parse().ok()? })
    }

    fn then(self, later: Self) -> Self {
        Self { cpu: self.cpu + later.cpu, max_rss_kib: self.max_rss_kib.max(later.max_rss_kib) }
    }
}

/// A member or the ledger, whether or not it is running now.
pub(super) struct Process {
    name: String,
    /// The program, then its arguments.
    command: Vec<OsString>,
    log: PathBuf,
    group: i32,
    running: Option<Running>,
    /// The share of the time for which it may run.
    cpu_percent: u8,
    /// What it used before this start, with what the member that it replaced had used.
    pub(super) earlier: Usage,
    /// Whether its keys were made by this program, and have not run yet.
    pub(super) is_new: bool,
    /// Where a ledger keeps its run note, so that it leaves nothing elsewhere.
    pub(super) note_dir: Option<PathBuf>,
}

struct Running {
    child: Child,
    paused: bool,
    /// While it is slowed, and not paused.
    throttle: Option<Throttle>,
    /// As last seen, since an exit takes the figures with it.
    usage: Usage,
}

impl Process {
    pub(super) fn new(name: String, command: Vec<OsString>, logs: &Path, group: i32) -> Self {
        let log = logs.join(format!("{name}.log"));
        Self {
            name,
            command,
            log,
            group,
            running: None,
            cpu_percent: 100,
            earlier: Usage::default(),
            is_new: false,
            note_dir: None,
        }
    }

    /// Does nothing if it is running.
    pub(super) fn start(&mut self) -> Result<(), Error> {
        if self.running.is_none() {
            let open = || File::options().create(true).append(true).open(&self.log);
            let [out, err] = [open(), open()].map(|file| file.doing_to("open", &self.log));
            let mut command = Command::new(&self.command[0]);
            command.args(&self.command[1..]).process_group(self.group);
            command.env(larkspur_member::FIRST_START, std::mem::take(&mut self.is_new).to_string());
            command.envs(self.note_dir.iter().map(|dir| ("LARKSPUR_NOTE_DIR", dir)));
            let child = command.stdin(Stdio::null()).stdout(out?).stderr(err?).spawn();
            let child = child.doing_to("start", Path::new(&self.command[0]))?;
            self.running =
                Some(Running { child, paused: false, throttle: None, usage: Usage::default() });
            self.set_cpu_percent(self.cpu_percent)?;
        }
        Ok(())
    }

    /// It holds from now on, through pauses and restarts.
    pub(super) fn set_cpu_percent(&mut self, percent: u8) -> Result<(), Error> {
        self.cpu_percent = percent;
        if let Some(running) = &mut self.running {
            // The old one ends first, as its last signal would undo the first of the new one.
            running.throttle = None;
            let is_slowed = percent < 100 && !running.paused;
            let throttle = is_slowed.then(|| Throttle::new(&running.child, percent));
            running.throttle = throttle.transpose().doing("slow a process")?;
        }
        Ok(())
    }

    pub(super) fn is_running(&self) -> bool {
        self.running.is_some()
    }

    pub(super) fn is_awake(&self) -> bool {
        self.running.as_ref().is_some_and(|running| !running.paused)
    }

    pub(super) fn pid(&self) -> Option<u32> {
        self.running.as_ref().map(|running| running.child.id())
    }

    /// Does not wait for the signal's effect, so that many can be hit at the same moment.
    pub(super) fn signal(&mut self, signal: Signal) {
        if let Some(running) = &mut self.running {
            running.throttle = None;
            // We have not reaped the child, so the number is still its own, and this cannot fail.
            let _ = rustix::process::kill_process(Pid::from_child(&running.child), signal);
            running.paused = signal == Signal::STOP;
        }
    }

    /// Ends a pause.
    pub(super) fn resume(&mut self) -> Result<(), Error> {
        self.signal(Signal::CONT);
        self.set_cpu_percent(self.cpu_percent)
    }

    /// Whether every thread has stopped, so that none is still writing.
    pub(super) fn is_frozen(&self) -> bool {
        let threads = self.pid().and_then(|pid| fs::read_dir(format!("/proc/{pid}/task")).ok());
        threads.into_iter().flatten().flatten().all(|thread| {
            let stat = fs::read_to_string(thread.path().join("stat")).unwrap_or_default();
            stat.rsplit_once(") ").is_none_or(|(_, state)| state.starts_with(['T', 'Z']))
        })
    }

    pub(super) fn usage(&mut self) -> Usage {
        let Some(running) = &mut self.running else { return self.earlier };
        running.usage = Usage::of(&running.child.id().to_string()).unwrap_or(running.usage);
        self.earlier.then(running.usage)
    }

    /// If it has ended since the last call: its exit code or the negative of its signal, and the
    /// same in words with the end of its log.
    pub(super) fn reap(&mut self) -> Option<(i32, String)> {
        let running = self.running.as_mut()?;
        let status = running.child.try_wait().ok()??;
        (self.earlier, self.running) = (self.earlier.then(running.usage), None);
        let log = fs::read(&self.log).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let mut last: Vec<_> = log.lines().rev().take(LOG_LINES_SHOWN).collect();
        last.reverse();
        let report = format!("{} ended ({status}). Its log ends:\n{}", self.name, last.join("\n"));
        Some((status.code().unwrap_or(-status.signal().unwrap_or_default()), report))
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        if let Some(Running { child, .. }) = &mut self.running {
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slowed_process_stops_and_goes_on_by_turns_but_stays_paused_when_it_is_paused() {
        let (logs, guard) =
            (tempfile::tempdir().unwrap(), ExitGuard::that_kills_its_group().unwrap());
        let command = ["sleep", "600"].map(OsString::from);
        let mut process =
            Process::new("sleeper".into(), command.into(), logs.path(), guard.group());
        let until_frozen_is = |process: &Process, wanted| {
            while process.is_frozen() != wanted {
                std::thread::yield_now();
            }
        };
        let takes_turns =
            |process: &Process| [true, false, true].map(|it| until_frozen_is(process, it));
        let stays = |process: &Process, frozen| {
            until_frozen_is(process, frozen);
            for _ in 0..50 {
                std::thread::sleep(Duration::from_millis(1));
                assert_eq!(process.is_frozen(), frozen);
            }
        };
        process.set_cpu_percent(50).unwrap();
        process.start().unwrap();
        takes_turns(&process);
        process.signal(Signal::STOP);
        process.set_cpu_percent(40).unwrap();
        stays(&process, true);
        process.resume().unwrap();
        takes_turns(&process);
        process.set_cpu_percent(100).unwrap();
        stays(&process, false);
    }

    #[test]
    fn the_guard_kills_even_a_paused_process_and_its_end_is_reported() {
        let (logs, guard) =
            (tempfile::tempdir().unwrap(), ExitGuard::that_kills_its_group().unwrap());
        let command = ["sh", "-c", "echo last words; exec sleep 600"].map(OsString::from);
        let mut process =
            Process::new("sleeper".into(), command.into(), logs.path(), guard.group());
        process.start().unwrap();
        while fs::read(&process.log).unwrap().is_empty() {
            std::thread::yield_now();
        }
        process.signal(Signal::STOP);
        while !process.is_frozen() {
            std::thread::yield_now();
        }
        assert!(process.usage().max_rss_kib > 0 && process.reap().is_none());

        drop(guard);
        let (status, end) = std::iter::repeat_with(|| process.reap()).flatten().next().unwrap();
        assert_eq!(status, -9);
        assert!(end.contains("sleeper") && end.ends_with("last words"), "{end}");
    }
}
