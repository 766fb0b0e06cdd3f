//! What each thread of a process has used, as the kernel's scheduler counts it.

use std::{collections::BTreeMap, ffi::OsString, fs};

use crate::events::ThreadUsage;

/// The threads that one process has at one moment, by their numbers.
#[derive(Default)]
pub(super) struct Threads(BTreeMap<OsString, Thread>);

#[derive(Default)]
struct Thread {
    name: String,
    ran_ns: u64,
    waited_ns: u64,
}

impl Threads {
    pub(super) fn of(pid: u32) -> Self {
        let read = |task: fs::DirEntry| {
            let text = |file| fs::read_to_string(task.path().join(file)).ok();
            let (name, times) = (text("comm")?.trim().to_owned(), text("schedstat")?);
            let mut times = times.split(' ').map(|ns| ns.parse().ok());
            let thread = Thread { name, ran_ns: times.next()??, waited_ns: times.next()?? };
            Some((task.file_name(), thread))
        };
        let tasks = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
        Self(tasks.filter_map(read).collect())
    }

    /// What the threads of each name have used since `before`. One that has ended is left out.
    pub(super) fn since(&self, before: &Self) -> BTreeMap<String, ThreadUsage> {
        let (mut by_name, unborn) = (BTreeMap::<_, ThreadUsage>::new(), Thread::default());
        for (number, now) in &self.0 {
            let then = before.0.get(number).unwrap_or(&unborn);
            let cpu_us = now.ran_ns.saturating_sub(then.ran_ns) / 1_000;
            let usage = by_name.entry(now.name.clone()).or_default();
            usage.cpu_us += cpu_us;
            usage.waited_us += now.waited_ns.saturating_sub(then.waited_ns) / 1_000;
            usage.busiest_us = usage.busiest_us.max(cpu_us);
        }
        by_name
    }
}
