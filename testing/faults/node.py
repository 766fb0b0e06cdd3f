"""A member, the follower or the ledger: one process, with its own network namespace, disks and clock."""

import json
import os
import re
import signal
import struct
import threading
import time
from collections import Counter
from pathlib import Path

from network import address, enter_new_namespace
from system import DIES_WITH_US, http, now_ms, shared_memory

BASE_PORT = 10000
ADMIN_PORT = BASE_PORT + 1
# The fields of `control` in shim.c.
SHIM_FIELDS = ["skew_ms", "sync_ms", "read_us"]


class Node:
    # A member's or a spare's configuration, and the entry that has its newest keys.
    config: Path
    entry: Path
    command: list[str]
    url: str

    def __init__(self, cluster, index, name, disks):
        self.cluster, self.index, self.name, self.disks = cluster, index, name, disks
        # As the schedule and the event log name it. The follower comes after the last member or spare.
        self.id = "ledger" if name == "ledger" else index
        self.ip = address(index)
        self.admin = f"http://{self.ip}:{ADMIN_PORT}"
        self.namespace, self.tun = enter_new_namespace(index)
        # Put before a command, so that it runs at this node's address.
        self.inside = ["nsenter", f"--net=/proc/{os.getpid()}/fd/{self.namespace}", *DIES_WITH_US]
        self.shim_path = f"{cluster.memory}/{name}.shim"
        self.shim = shared_memory(self.shim_path, 8 * len(SHIM_FIELDS))
        self.command = []
        self.lock = threading.RLock()
        self.process = None
        self.restart_at = None
        # The faults that are in force. It counts as down until there are none and /readyz has answered.
        self.faults = set()
        self.ready = False
        # Rises with each fault and start, so that an answer from before one is not taken for readiness.
        self.generation = 0
        self.lacks_safety_state = False
        self.had_seat = False
        # A disk whose old contents are kept until the node answers, and put back if it refuses to start.
        self.replaced_disk = None
        self.refused_disks = 0
        # Of the running process, and the sums of those before it.
        self.counters, self.earlier_counters = Counter(), Counter()
        self.max_rss_mib = 0

    def log(self, event, **fields):
        self.cluster.log_event(self.id, event, **fields)

    def go_down(self, why, fault):
        with self.lock:
            self.ready = False
            self.generation += 1
            if fault:
                self.faults.add(fault)
            self.log("down", why=why)

    def spawn(self, *command):
        """Runs a command at this node's address, with this node's log."""
        with open(f"{self.cluster.out}/logs/{self.name}.log", "ab") as log:
            return self.cluster.spawn([*self.inside, *command], stdout=log, stderr=log)

    def start(self):
        with self.lock:
            self.faults.discard("dead")
            if self.process:
                return
            self.restart_at = None
            self.generation += 1
            self.earlier_counters += self.counters
            self.counters = Counter()
            self.log("start")
            shim = [f"LD_PRELOAD={self.cluster.tools}/shim.so", f"SHIM_CONTROL={self.shim_path}"]
            first = f"LARKSPUR_FIRST_START={str(self.generation == 1).lower()}"
            self.process = self.spawn("taskset", "-c", self.cluster.node_cpus, "env", first, *shim, *self.command)

    def signal(self, number):
        with self.lock:
            if self.process:
                self.process.send_signal(number)

    def kill(self, power_loss=False):
        with self.lock:
            self.restart_at = None
            self.faults -= {"frozen", "stalled"}
            self.signal(signal.SIGKILL)
            cut = self.disks if power_loss else []
            for disk in cut:
                disk.cut_power()
            if self.process:
                self.process.wait()
                self.process = None
            for disk in cut:
                disk.restore_power()

    def set_shim(self, field, value):
        struct.pack_into("q", self.shim, 8 * SHIM_FIELDS.index(field), value)

    def last_said(self, words):
        with open(f"{self.cluster.out}/logs/{self.name}.log", "rb") as log:
            # A line of advice follows the error.
            return any(words.encode() in line for line in log.read().splitlines()[-2:])

    def has_refused_its_disk(self):
        """Whether its last words were that a replaced directory may have the last copy of something (G23a)."""
        return self.last_said("may have its last copy")

    def has_refused_its_archive(self):
        """A writer with no log takes a directory that it cannot make for a mistyped one. It is still down from its wipe."""
        archive, is_new = self.cluster.archive, not (self.disks[0].data / "log").exists()
        return archive and is_new and self.last_said(f"cannot use the directory {archive.path}: Not a directory")

    def watch(self):
        """Restarts it a second after it ends by itself, as systemd would, and notes when it is ready."""
        measured_at = 0
        while not self.cluster.is_over:
            time.sleep(0.05)
            with self.lock:
                if self.process and "dead" not in self.faults and (status := self.process.poll()) is not None:
                    self.process, self.ready, self.restart_at = None, False, time.time() + 1
                    if self.replaced_disk and self.has_refused_its_disk():
                        # It is still down from the kill before, so the audit needs no event.
                        self.replaced_disk.restore()
                        self.replaced_disk = None
                        self.refused_disks += 1
                    elif not (status == 1 and self is self.cluster.archiver and self.has_refused_its_archive()):
                        self.log("exit", status=status)
                if self.restart_at and time.time() > self.restart_at:
                    self.start()
                for disk in self.disks:
                    if disk.is_kept_full:
                        disk.fill(0)
                process, generation = self.process, self.generation
                may_be_ready = process and not self.faults and not self.ready
            # A member that abstains serves clients, so it must not excuse a slow answer.
            status, reason = http(f"{self.admin}/readyz") if may_be_ready else (0, "")
            if status == 200 or reason.strip() in ("abstaining", "standby"):
                with self.lock:
                    if generation == self.generation and not self.faults:
                        self.ready, self.lacks_safety_state = True, False
                        self.replaced_disk = None
                        self.log("ready")
            if process and not self.faults & {"dead", "frozen"} and time.time() > measured_at + 2:
                measured_at = time.time()
                self.measure(process)

    def measure(self, process):
        status, text = http(f"{self.admin}/metrics", timeout=0.3)
        values = Counter()
        for name, value in re.findall(r"^larkspur_(\w+)(?:\{.*\})? (\S+)$", text if status == 200 else "", re.M):
            if not name.endswith("_bucket"):
                values[name] += float(value)
        try:
            with open(f"/proc/{process.pid}/status") as file:
                values["rss_mib"] = int(re.search(r"VmRSS:\s+(\d+)", file.read())[1]) >> 10
            ticks = Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()[11:13]
            values["cpu_seconds"] = sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")
        except (OSError, TypeError):
            return  # It has just ended.
        self.max_rss_mib = max(self.max_rss_mib, values["rss_mib"])
        if process is self.process and status == 200:
            self.counters = Counter({name: value for name, value in values.items() if name.endswith("_total")})
        self.cluster.write("metrics", json.dumps({"at_ms": now_ms(), "node": self.id, **values}))
