//! Faults that change a whole machine: its routes, its bandwidth, its clock and its free disk space.
//! They need root, and a machine that is used for nothing else.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io::ErrorKind,
    net::{IpAddr, ToSocketAddrs},
    path::{Path, PathBuf},
    process::Command,
    time::{Duration, SystemTime},
};

use rustix::{
    fs::{FallocateFlags, fallocate},
    io::Errno,
    time::{ClockId, clock_settime},
};
use serde::{Deserialize, Serialize};

use super::{process::run, shaping::Shaping};
use crate::{
    Error,
    error::{Doing, failed},
    events::Node,
};

/// Dropping it undoes every change.
pub(super) struct Machine {
    addresses: BTreeMap<Node, IpAddr>,
    changes: Changes,
    /// A copy of `changes`, so that the next runner can undo them if this one is killed.
    changes_file: PathBuf,
    /// The file that takes up the disk's free space.
    filler: PathBuf,
}

#[derive(Default, Serialize, Deserialize)]
struct Changes {
    skew_ms: i64,
    blackholes: BTreeSet<IpAddr>,
    shaping: Option<Shaping>,
}

impl Machine {
    /// Undoes whatever an earlier runner left. `hosts` are the names of the other nodes' machines.
    pub(super) fn take_over(
        hosts: impl Iterator<Item = (Node, String)>,
        changes_file: PathBuf,
        filler: PathBuf,
    ) -> Result<Self, Error> {
        let addresses = hosts.map(|(node, host)| Ok((node, resolve(&host)?)));
        let addresses = addresses.collect::<Result<_, Error>>()?;
        let changes = match fs::read(&changes_file) {
            Ok(json) => serde_json::from_slice(&json).map_err(failed)?,
            Err(error) if error.kind() == ErrorKind::NotFound => Changes::default(),
            Err(error) => return Err(error).doing_to("read", &changes_file),
        };
        let mut machine = Self { addresses, changes, changes_file, filler };
        machine.undo()?;
        Ok(machine)
    }

    fn undo(&mut self) -> Result<(), Error> {
        self.set_skew(0)?;
        self.drop_packets_to(|_| false)?;
        // A power cut has removed any cap by itself.
        if let Err(error) = self.cap_link(0) {
            tracing::warn!(%error, "a cap on this machine's link could not be removed");
        }
        self.free_disk()
    }

    /// Caps the device through which the other nodes are reached. 0 lifts the cap.
    pub(super) fn cap_link(&mut self, mbit_per_s: u32) -> Result<(), Error> {
        if let Some(shaping) = self.changes.shaping.take() {
            shaping.undo().and(self.save())?;
        }
        if mbit_per_s == 0 {
            return Ok(());
        }
        let peer = self.addresses.values().find(|it| !self.changes.blackholes.contains(it));
        let &peer = peer.ok_or(Error::Input("a muted member's link cannot be capped".into()))?;
        let applied = self.changes.shaping.insert(Shaping::towards(peer)?).apply(mbit_per_s);
        applied.and(self.save())
    }

    /// Silently drops all that is sent to the nodes for which `is_dropped` holds, and nothing else.
    pub(super) fn drop_packets_to(
        &mut self,
        is_dropped: impl Fn(Node) -> bool,
    ) -> Result<(), Error> {
        let wanted = self.addresses.iter().filter(|&(&node, _)| is_dropped(node));
        let (wanted, now): (BTreeSet<_>, _) =
            (wanted.map(|it| *it.1).collect(), &self.changes.blackholes);
        let added = wanted.difference(now).map(|to| format!("route replace blackhole {to}\n"));
        let removed =
            now.difference(&wanted).map(|to| format!("route flush type blackhole {to}\n"));
        let commands: String = added.chain(removed).collect();
        if commands.is_empty() {
            return Ok(());
        }
        // One batch, so that all the routes change at nearly the same moment.
        let batch = self.changes_file.with_extension("routes");
        fs::write(&batch, commands).doing_to("write", &batch)?;
        run(Command::new("ip").arg("-batch").arg(&batch))?;
        self.changes.blackholes = wanted;
        self.save()
    }

    pub(super) fn skew_ms(&self) -> i64 {
        self.changes.skew_ms
    }

    /// Sets the wall clock this far ahead of the true time.
    pub(super) fn set_skew(&mut self, skew_ms: i64) -> Result<(), Error> {
        if skew_ms == self.changes.skew_ms {
            return Ok(());
        }
        let step = Duration::from_millis(skew_ms.abs_diff(self.changes.skew_ms));
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let time = if skew_ms > self.changes.skew_ms { now + step } else { now - step };
        clock_settime(ClockId::Realtime, time.try_into().map_err(failed)?)
            .doing("set the clock")?;
        self.changes.skew_ms = skew_ms;
        self.save()
    }

    pub(super) fn is_disk_full(&self) -> bool {
        self.filler.exists()
    }

    /// Takes all free space. It is called again and again, since pruning frees more.
    pub(super) fn fill_disk(&self) -> Result<(), Error> {
        let path = &self.filler;
        let file = File::options().create(true).append(true).open(path).doing_to("open", path)?;
        let mut step_bytes = 1 << 28;
        while step_bytes >= 4096 {
            let length = file.metadata().doing_to("measure", path)?.len();
            match fallocate(&file, FallocateFlags::empty(), length, step_bytes) {
                Err(Errno::NOSPC) => step_bytes /= 16,
                result => result.doing_to("grow", path)?,
            }
        }
        Ok(())
    }

    pub(super) fn free_disk(&self) -> Result<(), Error> {
        remove_if_there(&self.filler)
    }

    fn save(&self) -> Result<(), Error> {
        let json = serde_json::to_vec(&self.changes).map_err(failed)?;
        fs::write(&self.changes_file, json).doing_to("write", &self.changes_file)
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        if let Err(error) = self.undo() {
            tracing::error!(%error, "a fault is still in force on this machine");
        }
    }
}

fn remove_if_there(path: &Path) -> Result<(), Error> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.doing_to("remove", path),
    }
}

fn resolve(host: &str) -> Result<IpAddr, Error> {
    let mut addresses = (host, 0).to_socket_addrs().doing(&format!("resolve {host}"))?;
    let shared = || Error::Input(format!("{host} is this machine, which is then not dedicated"));
    addresses.next().map(|it| it.ip()).filter(|ip| !ip.is_loopback()).ok_or_else(shared)
}
