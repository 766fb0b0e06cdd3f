//! What a whole machine has done, as the kernel counts it.

use std::{collections::BTreeMap, fs};

use rustix::thread::{CpuSet, sched_getaffinity};

use crate::events::MachineUsage;

const SECTOR_BYTES: u64 = 512;

/// The counters at one moment. One that cannot be read is 0.
pub(super) struct MachineCounters {
    /// Clock ticks that were busy, idle and stolen.
    cpu: [u64; 3],
    /// Bytes received and sent, by device.
    links: BTreeMap<String, [u64; 2]>,
    /// Sectors written and milliseconds busy, by device.
    disks: BTreeMap<String, [u64; 2]>,
}

impl MachineCounters {
    /// It counts only the cores that this process may use.
    pub(super) fn read() -> Self {
        let text = |path| fs::read_to_string(path).unwrap_or_default();
        let allowed = sched_getaffinity(None).unwrap_or_default();
        let (stat, links, disks) =
            (text("/proc/stat"), text("/proc/thread-self/net/dev"), text("/proc/diskstats"));
        Self::parse(&stat, &links, &disks, |core| core < CpuSet::MAX_CPU && allowed.is_set(core))
    }

    fn parse(stat: &str, links: &str, disks: &str, is_ours: impl Fn(usize) -> bool) -> Self {
        let mut cpu = [0; 3];
        for (name, ticks) in rows(stat, 0) {
            if let Some(Ok(core)) = name.strip_prefix("cpu").map(str::parse)
                && let [user, nice, system, idle, iowait, irq, softirq, steal, ..] = ticks[..]
                && is_ours(core)
            {
                let [busy, waiting, stolen] = cpu;
                let working = user + nice + system + irq + softirq;
                cpu = [busy + working, waiting + idle + iowait, stolen + steal];
            }
        }
        let columns = |[a, b]: [usize; 2]| {
            move |(name, it): (&str, Vec<u64>)| Some((name.to_owned(), [*it.get(a)?, *it.get(b)?]))
        };
        let links = links.replace(':', " ");
        let links = rows(&links, 0).filter(|(name, _)| *name != "lo");
        let disks = rows(disks, 2).filter(|(name, _)| !name.starts_with("loop"));
        Self {
            cpu,
            links: links.filter_map(columns([0, 8])).collect(),
            disks: disks.filter_map(columns([6, 9])).collect(),
        }
    }

    /// For links and disks, each figure is that of the busiest device, as one may stand for another.
    pub(super) fn since(&self, before: &Self) -> MachineUsage {
        let tick_us = 1_000_000 / rustix::param::clock_ticks_per_second();
        let [busy_us, idle_us, stolen_us] =
            [0, 1, 2].map(|it| self.cpu[it].saturating_sub(before.cpu[it]) * tick_us);
        let [received_bytes, sent_bytes] = greatest_rises(&self.links, &before.links);
        let [sectors, disk_busy_ms] = greatest_rises(&self.disks, &before.disks);
        let (written_bytes, disk_busy_us) = (sectors * SECTOR_BYTES, disk_busy_ms * 1_000);
        MachineUsage {
            busy_us,
            idle_us,
            stolen_us,
            received_bytes,
            sent_bytes,
            written_bytes,
            disk_busy_us,
        }
    }
}

/// The lines that have a name after `skipped` words, and then only numbers.
fn rows(text: &str, skipped: usize) -> impl Iterator<Item = (&str, Vec<u64>)> {
    text.lines().filter_map(move |line| {
        let mut words = line.split_whitespace().skip(skipped);
        Some((words.next()?, words.map(|it| it.parse().ok()).collect::<Option<_>>()?))
    })
}

fn greatest_rises(
    now: &BTreeMap<String, [u64; 2]>,
    before: &BTreeMap<String, [u64; 2]>,
) -> [u64; 2] {
    let both = now.iter().filter_map(|(name, now)| Some((now, before.get(name)?)));
    [0, 1].map(|it| {
        both.clone().map(|(now, then)| now[it].saturating_sub(then[it])).max().unwrap_or(0)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_our_cores_and_the_busiest_real_devices_count() {
        let at = |n: u64| {
            let stat = format!(
                "cpu {n} 0 0 0 0 0 0 0\ncpu0 {n} 0 0 0 0 0 0 0\ncpu1 {n} 0 {n} {n} 0 0 {n} {n}0 0 0"
            );
            let links = format!(
                "face |bytes\n lo: {n}00 0 0 0 0 0 0 0 {n}00\n eth0:{n} 0 0 0 0 0 0 0 {n}0"
            );
            let disks = format!(
                "7 0 loop0 0 0 0 0 0 0 {n}00 0 0 {n}00\n8 0 sda 0 0 0 0 0 0 {n} 0 0 {n}0\n8 1 sda1 0 0 0 0 0 0 {n} 0 0 {n}"
            );
            MachineCounters::parse(&stat, &links, &disks, |core| core == 1)
        };
        let usage = at(3).since(&at(1));
        assert_eq!([usage.busy_us, usage.idle_us, usage.stolen_us], [60_000, 20_000, 200_000]);
        assert_eq!([usage.received_bytes, usage.sent_bytes], [2, 20]);
        assert_eq!([usage.written_bytes, usage.disk_busy_us], [1_024, 20_000]);
    }
}
